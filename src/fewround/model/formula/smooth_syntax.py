"""The arguments of `s`, `te` and `ti` in a formula."""

import ast
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Literal, TypeVar

from fewround.expressions.nodes import Expression
from fewround.expressions.syntax import (
    UnsupportedSyntaxError,
    get_function_name,
    read_items,
    read_literal,
    read_number,
    translate_node,
)
from fewround.limits import MAXIMUM_PARAMETER_COUNT
from fewround.model.design.design import SplineOptions
from fewround.model.formula.spline_syntax import MAXIMUM_SPLINE_WIDTH

SMOOTH_FUNCTIONS = ("s", "te", "ti")
MAXIMUM_MARGIN_COUNT = 4

_PARAMETERS = ("k", "bs", "lower_bound", "upper_bound", "strength")
_SURFACE_SIZE = 49  # the default k of s(x, z)
_MINIMUM_KNOT_COUNTS = {"cr": 3, "cc": 4}
_REMEDIES = {  # for the parameters of mgcv that have another form here
    "sp": "write strength=, whose unit is that of the result's `penalty.smooths`",
    "by": "fit each group with `where`, or write an interaction with cr() or bs()",
    "fx": "write cr(x, df=k) for a spline without a penalty",
}

Value = TypeVar("Value")


@dataclass(frozen=True, slots=True)
class Margin:
    text: str
    argument: Expression
    options: SplineOptions


@dataclass(frozen=True, slots=True)
class Smooth:
    margins: tuple[Margin, ...]
    strengths: tuple[float, ...] | None  # of each margin; None estimates them
    is_isotropic: bool = False  # a surface with one strength, whose margins have the same unit

    @property
    def has_main_effects(self) -> bool:
        """Whether the term also spans the functions of fewer margins, as `te` does."""
        return not self.margins[0].options.is_centered


def parse_smooth(call: ast.Call) -> Smooth:
    function, count = get_function_name(call), len(call.args)
    keywords = {str(keyword.arg): keyword.value for keyword in call.keywords}
    if unknown := [name for name in keywords if name not in _PARAMETERS]:
        remedy = _REMEDIES.get(unknown[0], f"its parameters are {', '.join(_PARAMETERS)}")
        raise UnsupportedSyntaxError(f"{function}() has no parameter {unknown[0]}; {remedy}")
    if len(keywords) < len(call.keywords):
        raise UnsupportedSyntaxError("a parameter is repeated")
    if function == "s" and count not in (1, 2):
        raise UnsupportedSyntaxError("expected s(x) or s(x, z); for more numbers, use te()")
    if function == "s" and isinstance(call.args[-1], ast.Constant) and count == 2:
        raise UnsupportedSyntaxError("name the number of knots, as in s(x, k=10)")
    if is_isotropic := function == "s" and count == 2:
        function, keywords = "te", _convert_surface_options(keywords)
    if not 1 <= count <= MAXIMUM_MARGIN_COUNT:
        raise UnsupportedSyntaxError(f"{function}() takes 1 to {MAXIMUM_MARGIN_COUNT} numbers")

    def read_values(name: str, read: Callable[[ast.expr], Value]) -> list[Value | None]:
        """Return the value of the parameter `name` for each margin."""
        node = keywords.get(name, ast.Constant(None))
        nodes = read_items(node) if isinstance(node, ast.List | ast.Tuple) else [node] * count
        if len(nodes) != count:
            raise UnsupportedSyntaxError(f"{name} must be one value, or a list of {count}")
        return [None if ast.unparse(item) == "None" else read(item) for item in nodes]

    options = map(
        partial(_create_options, function, count),
        read_values("k", read_number),
        read_values("bs", _read_basis),
        read_values("lower_bound", read_number),
        read_values("upper_bound", read_number),
    )
    margins = tuple(
        map(Margin, map(ast.unparse, call.args), map(translate_node, call.args), options)
    )
    if len({margin.argument for margin in margins}) < count:
        raise UnsupportedSyntaxError(f"the numbers of {function}() must differ")
    if math.prod(margin.options.quantile_count + 2 for margin in margins) > MAXIMUM_PARAMETER_COUNT:
        raise UnsupportedSyntaxError(f"the product of k must be at most {MAXIMUM_PARAMETER_COUNT}")
    strengths = tuple(filter(None, read_values("strength", _read_strength)))
    if len(strengths) not in (0, count):
        raise UnsupportedSyntaxError("give a strength for every number of the term, or for none")
    return Smooth(margins, strengths[: 1 if is_isotropic else count] or None, is_isotropic)


def _convert_surface_options(keywords: dict[str, ast.expr]) -> dict[str, ast.expr]:
    """Return those of `s(x, z)` as `te` takes them. As in mgcv, its k is that of both numbers."""
    if "bs" in keywords or isinstance(keywords.get("strength"), ast.List | ast.Tuple):
        raise UnsupportedSyntaxError("s(x, z) has one basis and one strength; use te(x, z)")
    size = read_number(keywords["k"]) if "k" in keywords else _SURFACE_SIZE
    limit = math.isqrt(MAXIMUM_PARAMETER_COUNT) ** 2
    if type(size) is not int or not 9 <= size <= limit:
        raise UnsupportedSyntaxError(f"k must be an integer from 9 to {limit}")
    return keywords | {"k": ast.Constant(math.isqrt(size - 1) + 1)}


def _create_options(
    function: str,
    margin_count: int,
    knot_count: float | None,
    basis: Literal["cr", "cc"] | None,
    lower: float | None,
    upper: float | None,
) -> SplineOptions:
    basis = basis or "cr"
    if knot_count is None:
        knot_count = 10 if function == "s" else 5
    minimum = _MINIMUM_KNOT_COUNTS[basis]
    if type(knot_count) is not int or not minimum <= knot_count <= MAXIMUM_SPLINE_WIDTH:
        problem = f"k must be an integer from {minimum} to {MAXIMUM_SPLINE_WIDTH}"
        raise UnsupportedSyntaxError(problem)
    if lower is not None and upper is not None and lower >= upper:
        raise UnsupportedSyntaxError("lower_bound must be less than upper_bound")
    if basis == "cc" and (lower is None) != (upper is None):
        raise UnsupportedSyntaxError("a cycle needs both lower_bound and upper_bound, or neither")
    return SplineOptions(
        function="cr",
        degree=3,
        inner_knots=(),
        quantile_count=knot_count - 2,
        lower_bound=None if lower is None else float(lower),
        upper_bound=None if upper is None else float(upper),
        spans_constant=False,
        is_centered=function != "te" or margin_count == 1,
        extrapolation="clip" if basis == "cc" else "extend",
        smooth_basis=basis,
    )


def _read_basis(node: ast.expr) -> Literal["cr", "cc"]:
    if (name := read_literal(node)) == "re":
        raise UnsupportedSyntaxError("write a random effect as C(x, credibility=auto)")
    if name not in _MINIMUM_KNOT_COUNTS:
        raise UnsupportedSyntaxError("bs must be 'cr' (cubic) or 'cc' (cyclic cubic)")
    return "cr" if name == "cr" else "cc"


def _read_strength(node: ast.expr) -> float:
    if not 1e-30 < (value := float(read_number(node))) < 1e30:
        raise UnsupportedSyntaxError("strength must be a positive number; omit it to estimate it")
    return value
