"""The arguments of `bs` and `cr` in a formula."""

import ast
from typing import Literal

from fewround.expressions.nodes import Expression
from fewround.expressions.splines import MAXIMUM_SPLINE_DEGREE
from fewround.expressions.syntax import (
    UnsupportedSyntaxError,
    bind_arguments,
    get_function_name,
    read_flag,
    read_items,
    read_literal,
    read_number,
    translate_node,
)
from fewround.model.design.design import SplineOptions

MAXIMUM_SPLINE_WIDTH = 50

_PARAMETERS = {  # in the order of `formulaic`
    "bs": ["df", "knots", "degree", "include_intercept", "lower_bound", "upper_bound"],
    "cr": ["df", "knots", "lower_bound", "upper_bound", "constraints"],
}


def parse_spline(call: ast.Call) -> tuple[Expression, SplineOptions]:
    function: Literal["bs", "cr"] = "bs" if get_function_name(call) == "bs" else "cr"
    arguments = bind_arguments(call, ["x"], [*_PARAMETERS[function], "extrapolation"])
    argument = translate_node(arguments["x"])
    arguments = {key: node for key, node in arguments.items() if ast.unparse(node) != "None"}
    if "df" in arguments and "knots" in arguments:
        raise UnsupportedSyntaxError("pass df or knots, not both")
    if function == "cr" and arguments.keys().isdisjoint(["df", "knots"]):
        raise UnsupportedSyntaxError("pass df or knots, as in cr(x, df=5)")
    degree = _read_integer(arguments, "degree", 0, MAXIMUM_SPLINE_DEGREE, 3)
    is_centered = "constraints" in arguments
    if is_centered and ast.unparse(arguments["constraints"]) != "'center'":
        raise UnsupportedSyntaxError("the only value of constraints is 'center'")
    spans_constant = read_flag(arguments.get("include_intercept"), False)
    width = degree + spans_constant  # without inner knots
    if function == "cr":
        spans_constant, width = not is_centered, 2 - is_centered
    df = _read_integer(arguments, "df", max(width, 1), MAXIMUM_SPLINE_WIDTH, width)
    items = read_items(arguments["knots"]) if "knots" in arguments else []
    knots = sorted(float(read_number(item)) for item in items)
    if not 1 <= df + len(knots) <= MAXIMUM_SPLINE_WIDTH:
        raise UnsupportedSyntaxError(f"a spline has 1 to {MAXIMUM_SPLINE_WIDTH} columns")
    lower, upper = (
        float(read_number(arguments[key])) if key in arguments else None
        for key in ("lower_bound", "upper_bound")
    )
    if lower is not None and upper is not None and lower >= upper:
        raise UnsupportedSyntaxError("lower_bound must be less than upper_bound")
    is_extended = function == "cr"
    if "extrapolation" in arguments:
        if (mode := read_literal(arguments["extrapolation"])) not in ("clip", "extend"):
            raise UnsupportedSyntaxError("extrapolation must be 'clip' or 'extend'")
        is_extended = mode == "extend"
    return argument, SplineOptions(
        function=function,
        degree=degree,
        inner_knots=tuple(knots),
        quantile_count=df - width,
        lower_bound=lower,
        upper_bound=upper,
        spans_constant=spans_constant,
        is_centered=is_centered,
        extrapolation="extend" if is_extended else "clip",
    )


def _read_integer(
    arguments: dict[str, ast.expr], name: str, minimum: int, maximum: int, default: int
) -> int:
    if name not in arguments:
        return default
    value = read_number(arguments[name])
    if type(value) is not int or not minimum <= value <= maximum:
        raise UnsupportedSyntaxError(f"{name} must be an integer from {minimum} to {maximum}")
    return value
