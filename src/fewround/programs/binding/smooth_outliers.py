"""Smooth terms whose outer knot is an outlier. See journal/smooths.md."""

import math
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_constant
from fewround.expressions.splines import create_spline_expression, evaluate_spline, get_pieces
from fewround.model.design.design import Design, Spline
from fewround.model.formula.parser import parse_model

_OUTLIER_RATIO = 100  # of an outer interval's width to the range of the inner knots
# Beyond it, an outlier that is not yet saturated makes the columns of `remove_inner_line` singular.
_MAXIMUM_SEPARATED_RATIO = 3e8
_NUMERICAL_CODES = ("aliasing", "ill_conditioned", "not_converged")


def find_outlier_caps(spline: Spline) -> dict[str, tuple[float, float]]:
    """Return each outlying outer knot and a bound that removes it, by the parameter of `clip`."""
    knots = spline.knots
    if spline.options.smooth_basis != "cr":
        return {}
    span = knots[-2] - knots[1] or float(np.diff(knots).min())
    digit_count = 1 - math.floor(math.log10(span))
    sides = {"lower": (knots[0], knots[1], -span), "upper": (knots[-1], knots[-2], span)}
    return {
        side: (outer, round(inner + 2 * step, digit_count))
        for side, (outer, inner, step) in sides.items()
        if (outer - inner) / step > _OUTLIER_RATIO
    }


def list_outlier_conditions(spline: Spline) -> list[Expression]:
    """Return the condition of the rows beyond each bound of `find_outlier_caps`."""
    operators = {"lower": "less", "upper": "greater"}
    return [
        Expression(operators[side], (spline.argument, create_constant(bound)))
        for side, (_, bound) in find_outlier_caps(spline).items()
    ]


def remove_inner_line(margin: Spline, number: int) -> Expression | None:
    """Return column `number` of `margin` without its slope between the inner knots, if needed.

    For each outlier, one of the smoothest curves is nearly straight on all other rows. Only the
    outlier tells it from the straight column, unless it is saturated. That column has no penalty,
    so subtracting it keeps the model.
    """
    caps = find_outlier_caps(margin) if margin.has_saturated_outliers else {}
    knots = np.array(margin.knots[("lower" in caps) : len(margin.knots) - ("upper" in caps)])
    if not 1 < number <= 1 + len(caps) or len(knots) < 2:
        return None
    if np.ptp(margin.knots) > _MAXIMUM_SEPARATED_RATIO * np.ptp(knots):
        return None
    line, curve = margin.columns[0], margin.columns[number - 1]
    (line_start, line_end), (start, end) = (
        evaluate_spline(x, knots[[0, -1]]) for x in (line, curve)
    )
    pieces, ratio = get_pieces(curve), (end - start) / (line_end - line_start)
    pieces[:, 1:] -= ratio * get_pieces(line)[:, 1:]
    return create_spline_expression(margin.argument, pieces)


@contextmanager
def explain_outlier_refusals(design: Design) -> Iterator[None]:
    """Replace each numerical refusal that an outlier can cause by one that names the outlier."""
    try:
        yield
    except RefusalError as error:
        if error.reason.code not in _NUMERICAL_CODES or not design.splines:
            raise
        names = error.reason.terms
        for term in (
            x for item in parse_model(design.specification).terms for x in item.components
        ):
            if term.smooth and (not names or any(name.startswith(term.name) for name in names)):
                for margin, spline in zip(term.smooth.margins, term.list_margins(), strict=True):
                    if caps := find_outlier_caps(design.splines[spline.name]):
                        raise _create_refusal(term.name, margin.text, caps) from None
        raise


def _create_refusal(term: str, number: str, caps: dict[str, tuple[float, float]]) -> RefusalError:
    values = " and ".join(f"{value:g}" for value, _ in caps.values())
    bounds = ", ".join(f"{side}={bound:.10g}" for side, (_, bound) in caps.items())
    message = (
        f"{term} cannot be fitted in 64-bit arithmetic, because {number} reaches {values}, far"
        f" beyond its other values. Cap it in every smooth term, as in clip({number}, {bounds})."
    )
    return RefusalError("ill_conditioned", message, [term])
