"""The certificate of a link whose curvature rate depends on the range of the predictor."""

import math
from dataclasses import replace

import numpy as np

from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Design, Input
from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.design.selection import create_selection_roles
from fewround.model.families.families import Family
from fewround.model.matrices import EPSILON
from fewround.passes.binding.levels import InputQuery
from fewround.programs.binding.column_statistics import summarize_inputs
from fewround.programs.newton.certificate import Certificate, certify_step
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.newton.rounding import bound_rounding
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

# A rate covers predictors within this distance of those at the round's estimate.
_PREDICTOR_MARGIN = 0.25


def bind_offset_range(design: Design, family: Family) -> Steps[Family]:
    """Return `family` with the range of offset + log(exposure), if its rate depends on it."""
    roles = design.roles
    if family.rate_function is None:
        return family
    if roles.offset is None and roles.exposure is None:
        return replace(family, offset_range=(0.0, 0.0))
    offset = roles.offset.expression if roles.offset else create_constant(0)
    if roles.exposure:
        offset = Expression("add", (offset, Expression("log", (roles.exposure.expression,))))
    selection = create_selection_roles(roles)
    queries = [InputQuery(Input("offset", offset), "number")]
    statistics = yield from summarize_inputs(design.specification, selection, queries, "ranges")
    summary = statistics.numbers[offset]
    return replace(family, offset_range=(summary.minimum, summary.maximum))


def bound_curvature_rate(
    family: Family,
    bounds: PredictorBounds,
    estimate: FloatArray,
    predictor_range: tuple[float, float] = (-math.inf, math.inf),
) -> float:
    """Return an M with |f'''| <= M f'' for every row, within `_PREDICTOR_MARGIN` of `estimate`."""
    if family.rate_function is None:
        return family.curvature_rate
    lower = max(predictor_range[0], -bounds.bound_above(-estimate))
    upper = min(predictor_range[1], bounds.bound_above(estimate))
    return family.rate_function(
        family.offset_range[0] + lower - _PREDICTOR_MARGIN,
        family.offset_range[1] + upper + _PREDICTOR_MARGIN,
    )


def certify_within_range(
    objective: Objective,
    sums: RoundSums,
    inverse_root: FloatArray,
    step: FloatArray,
    solver_error: float = 0.0,
) -> Certificate | None:
    """Return the certificate of `step` from `estimate`, if the rate covers its whole region."""
    family, bounds = objective.family, objective.bounds
    predictor_range, row_norm = (-math.inf, math.inf), math.inf
    if sums.row_extremes is not None:
        request, extremes = sums.row_extremes
        error = EPSILON * len(step)  # of a row's sum, as a share of its addends' magnitudes
        if np.array_equal(request.estimate, sums.estimate):
            margin = error * bounds.bound_norm(np.abs(sums.estimate))
            predictors = extremes.predictors
            predictor_range = predictors.minimum - margin, predictors.maximum + margin
        if np.array_equal(request.inverse_root, inverse_root):
            margin = error * bounds.bound_norm(np.linalg.norm(inverse_root, axis=1))
            row_norm = math.sqrt(extremes.squared_norms.maximum) + margin
    rate = bound_curvature_rate(family, bounds, sums.estimate, predictor_range)
    rounding = bound_rounding(objective, sums, inverse_root, step)
    certificate = certify_step(
        bounds,
        rate,
        sums.hessian,
        inverse_root,
        step,
        solver_error=solver_error,
        rounding=rounding,
        maximum_row_norm=row_norm,
    )
    if certificate is None or family.rate_function is None:
        return certificate
    return certificate if certificate.log_weight_change < rate * _PREDICTOR_MARGIN else None
