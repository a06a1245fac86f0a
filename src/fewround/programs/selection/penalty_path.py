"""The choice of `alpha` by cross-validation along a path of penalties."""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.penalty import Penalty
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.initial_estimate import compute_null_intercept
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.selection.cross_validation import FoldFit, Setting, describe_folds, fit_folds
from fewround.programs.selection.folds import add_fold_factor
from fewround.programs.selection.submodels import (
    ROUND_LIMIT,
    Descent,
    SubmodelStep,
    create_descent,
    run_shared_rounds,
    share_estimates,
)
from fewround.protocol.exchange import Steps
from fewround.protocol.results import CrossValidation, PathPoint

# The automatic path is glum's: geometric, from the least alpha at which a lasso keeps no column.
POINT_COUNT = 20
_SMALLEST_ALPHA_SHARE = 1e-6
_RIDGE_L1_RATIO = 1e-3  # a ridge has no such alpha, so its path is that of this ratio
_UNBOUNDED_ALPHA = 1e100
# In standard errors: the remaining error of a start, which the folds' own steps far exceed.
_START_ERROR = 0.5


def select_alpha(
    context: FitContext, tolerance: float
) -> Steps[tuple[FitContext, CrossValidation]]:
    """Return the context of the alpha with the least held-out deviance, and the whole path."""
    specification, penalty = context.design.specification, context.penalty
    if penalty is None or not penalty.net_weights.any():
        message = "`alpha` penalizes no term of the model, so it has no best value. Omit it."
        raise RefusalError("invalid_model", message, ["alpha"])
    design = yield from add_fold_factor(context.design)
    null = yield from _fit_unpenalized_terms(context, penalty)
    alphas = _list_alphas(specification.alpha, penalty, null)
    penalties = [replace(penalty, alpha=alpha) for alpha in alphas]
    settings = yield from _find_starts(context, penalties, null.sums)
    fits = yield from fit_folds(context, design, settings, tolerance, fits_all_rows=True)
    path = list(map(_describe_point, alphas, fits))
    index = int(np.argmin([point.held_out_deviance for point in path]))
    specification = structs.replace(specification, alpha=alphas[index])
    design = structs.replace(context.design, specification=specification)
    validation = structs.replace(describe_folds(context, fits[index]), path=path)
    return replace(context, design=design, penalty=penalties[index]), validation


def _fit_unpenalized_terms(context: FitContext, penalty: Penalty) -> Steps[SubmodelStep]:
    """Return the last step of the fit in which every coefficient of the elastic net is zero."""
    estimate = context.bounds.constant * compute_null_intercept(context.family, context.summary)
    unbounded = replace(penalty, alpha=_UNBOUNDED_ALPHA, l1_ratio=1.0)
    descent = create_descent(context, unbounded, estimate * context.has_free_constant)
    descent.compute_penalty = replace(penalty, alpha=0.0).compute_value
    for _ in range(ROUND_LIMIT):
        (sums,) = (yield from run_shared_rounds("path", context.design, [descent.estimate])).rounds
        if (step := descent.add_sums(sums)) and _bound_change(context, step) < 1e-3:
            return step
    message = "The terms that `alpha` does not penalize have no finite estimate. Fit them alone."
    raise RefusalError("not_converged", message, ["alpha"])


def _list_alphas(requested: object, penalty: Penalty, null: SubmodelStep) -> list[float]:
    """Return the path in descending order."""
    if isinstance(requested, tuple):
        return sorted(map(float, set(requested)), reverse=True)
    sums = null.sums
    score = (sums.gradient - sums.hessian @ (null.estimate - sums.estimate)) @ penalty.to_parameters
    slopes = replace(penalty, alpha=1.0, l1_ratio=1.0).lasso_weights
    largest = float((np.abs(score[slopes > 0]) / slopes[slopes > 0]).max()) or 1.0
    largest /= penalty.l1_ratio or _RIDGE_L1_RATIO
    return list(np.geomspace(largest, largest * _SMALLEST_ALPHA_SHARE, POINT_COUNT).tolist())


def _find_starts(
    context: FitContext, penalties: Sequence[Penalty], sums: RoundSums
) -> Steps[list[Setting]]:
    """Bring every penalty's estimate near its fit to all rows, from the `sums` of one round."""
    descents = [create_descent(context, penalty, sums.estimate) for penalty in penalties]
    pending = descents
    rounds: list[RoundSums | None] = [sums] * len(descents)
    for _ in range(ROUND_LIMIT):
        steps = map(Descent.add_sums, pending, rounds)
        pending = [x for x, y in zip(pending, steps, strict=True) if not _is_near(context, y)]
        if not pending:
            break
        points = share_estimates(pending)
        rounds = (yield from run_shared_rounds("path", context.design, points)).rounds
    dispersions = [_estimate_dispersion(context, item.step.sums) for item in descents if item.step]
    points = share_estimates(descents, [_START_ERROR * math.sqrt(x) for x in dispersions])
    return list(map(Setting, penalties, points, dispersions))


def _bound_change(context: FitContext, step: SubmodelStep) -> float:
    change = context.bounds.bound_magnitude(step.estimate - step.sums.estimate)
    return context.family.curvature_rate * change


def _estimate_dispersion(context: FitContext, sums: RoundSums) -> float:
    """It is only the unit of the bounds, so it ignores the effective degrees of freedom."""
    row_count = context.summary.informative_row_count
    return sums.pearson / row_count if context.has_estimated_dispersion else 1.0


def _is_near(context: FitContext, step: SubmodelStep | None) -> bool:
    """The error after a Newton step is about its length times half its change of a predictor."""
    if step is None:
        return False
    error = math.sqrt(step.compute_squared_length()) * _bound_change(context, step) / 2
    return error <= _START_ERROR * math.sqrt(_estimate_dispersion(context, step.sums))


def _describe_point(alpha: float, fits: Sequence[FoldFit]) -> PathPoint:
    *folds, full = fits
    assert full.step is not None and full.step.coefficients is not None
    return PathPoint(
        alpha=alpha,
        deviance=full.deviance,
        held_out_deviance=sum(fit.deviance for fit in folds),
        fold_deviances=[fit.deviance for fit in folds],
        drift_bound=max(fit.drift_bound for fit in fits),
        coefficients=full.step.coefficients.tolist(),
    )
