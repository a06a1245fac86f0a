"""The options of `bounded()`."""

import ast
import math
from collections.abc import Mapping

from fewround.expressions.syntax import UnsupportedSyntaxError, get_function_name, read_number
from fewround.model.design.design import CoefficientBounds

BOUND_OPTIONS = ("lower", "upper")
_MAXIMUM_BOUND = 1e30


def read_bounds(arguments: Mapping[str, ast.expr], is_factor: bool) -> CoefficientBounds:
    """Return the `BOUND_OPTIONS` among `arguments`."""
    lower, upper = (_read_bound(arguments.get(name)) for name in BOUND_OPTIONS)
    lower, upper = -math.inf if lower is None else lower, math.inf if upper is None else upper
    finite = [abs(value) for value in (lower, upper) if math.isfinite(value)]
    if not lower < upper:
        raise UnsupportedSyntaxError("lower must be less than upper; offset() fixes an effect")
    if not finite or max(finite) > _MAXIMUM_BOUND:
        raise UnsupportedSyntaxError("bounded() needs lower, upper or both, from -1e30 to 1e30")
    has_logarithm = any(isinstance(arguments.get(name), ast.Call) for name in BOUND_OPTIONS)
    if is_factor and 0 < lower <= 1 <= upper < math.inf and not has_logarithm:
        raise UnsupportedSyntaxError(
            "bounds apply to coefficients, and the reference has 0. To bound relativities, write"
            f" lower=log({lower:g}), upper=log({upper:g})"
        )
    return CoefficientBounds(*(value if math.isfinite(value) else None for value in (lower, upper)))


def _read_bound(node: ast.expr | None) -> float | None:
    match node:
        case None | ast.Constant(None):
            return None
        case ast.Call(args=[argument], keywords=[]) if get_function_name(node) == "log":
            if not (ratio := read_number(argument)) > 0:
                raise UnsupportedSyntaxError("log() of a bound needs a positive number")
            return math.log(ratio)
        case ast.Name("inf") | ast.UnaryOp(ast.USub(), ast.Name("inf")):
            return math.inf if isinstance(node, ast.Name) else -math.inf
        case ast.Call() | ast.BinOp():
            raise UnsupportedSyntaxError("a bound is a number, or log() of a number")
    return float(read_number(node))
