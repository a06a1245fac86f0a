"""The choice of `alpha` by cross-validation along a path of penalties."""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.penalty import Penalty
from fewround.programs.newton.driver import Iteration, State, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.selection.cross_validation import (
    FoldResult,
    Setting,
    describe_folds,
    fit_folds,
)
from fewround.programs.selection.folds import add_fold_factor
from fewround.programs.selection.submodels import (
    ROUND_LIMIT,
    SubmodelSource,
    share_estimates,
    split_submodels,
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
    objective: Objective, tolerance: float
) -> Steps[tuple[Objective, CrossValidation]]:
    """Return the objective of the alpha with the least held-out deviance, and the whole path."""
    specification, penalty = objective.design.specification, objective.penalty
    if penalty is None or not (penalty.net_weights + penalty.fusion_weights).any():
        message = "`alpha` penalizes no term of the model, so it has no best value. Omit it."
        raise RefusalError("invalid_model", message, ["alpha"])
    design = yield from add_fold_factor(objective.design)
    null = yield from _fit_unpenalized_terms(objective, penalty)
    alphas = _list_alphas(specification.alpha, penalty, null)
    penalties = [replace(penalty, alpha=alpha) for alpha in alphas]
    settings: list[Setting] = []
    for batch in split_submodels(design, penalties):
        settings += yield from _find_starts(objective, batch, null.sums)
    fits = yield from fit_folds(
        design, settings, tolerance, [*range(specification.folds or 0), None]
    )
    path = list(map(_describe_point, alphas, fits))
    index = int(np.argmin([point.held_out_deviance for point in path]))
    specification = structs.replace(specification, alpha=alphas[index])
    design = structs.replace(objective.design, specification=specification)
    folds = describe_folds(design, fits[index][:-1], objective.totals.saturated_log_likelihood)
    validation = structs.replace(folds, path=path)
    return replace(objective, design=design, penalty=penalties[index]), validation


def _fit_unpenalized_terms(objective: Objective, penalty: Penalty) -> Steps[NewtonStep]:
    """Return the last step of the fit in which every coefficient of the elastic net is zero."""
    unbounded = replace(penalty, alpha=_UNBOUNDED_ALPHA, l1_ratio=1.0)
    objective = replace(objective, penalty=unbounded)
    iteration = Iteration(
        objective, objective.compute_null_estimate() * objective.has_free_constant
    )
    yield from run_newton(SubmodelSource("path"), [iteration], _assess_null_step, ROUND_LIMIT)
    if iteration.state is State.CONVERGED and iteration.step is not None:
        return iteration.step
    message = "The terms that `alpha` does not penalize have no finite estimate. Fit them alone."
    raise RefusalError("not_converged", message, ["alpha"])


def _list_alphas(requested: object, penalty: Penalty, null: NewtonStep) -> list[float]:
    """Return the path in descending order."""
    if isinstance(requested, tuple):
        return sorted(map(float, set(requested)), reverse=True)
    sums = null.sums
    score = (sums.gradient - sums.hessian @ (null.estimate - sums.estimate)) @ penalty.to_parameters
    unit = replace(penalty, alpha=1.0, l1_ratio=penalty.l1_ratio or _RIDGE_L1_RATIO)
    slopes = unit.lasso_weights - penalty.fusion_strengths
    largest = float((np.abs(score[slopes > 0]) / slopes[slopes > 0]).max()) or 1.0
    return list(np.geomspace(largest, largest * _SMALLEST_ALPHA_SHARE, POINT_COUNT).tolist())


def _find_starts(
    objective: Objective, penalties: Sequence[Penalty], sums: RoundSums
) -> Steps[list[Setting]]:
    """Bring every penalty's estimate near its fit to all rows, from the `sums` of one round."""
    objectives = [replace(objective, penalty=penalty) for penalty in penalties]
    # Each iteration has a copy of its penalty, so that the settings keep no cached matrix.
    iterations = [
        Iteration(replace(objective, penalty=replace(x)), sums.estimate) for x in penalties
    ]
    source = SubmodelSource("path", is_path=True, first_sums=sums)
    yield from run_newton(source, iterations, _assess_start_step, ROUND_LIMIT)
    dispersions = [
        _estimate_dispersion(objective, item.step.sums) for item in iterations if item.step
    ]
    points = share_estimates(iterations, [_START_ERROR * math.sqrt(x) for x in dispersions])
    return list(map(Setting, objectives, points, dispersions))


def _estimate_dispersion(objective: Objective, sums: RoundSums) -> float:
    """It is only the unit of the bounds, so it ignores the effective degrees of freedom."""
    row_count = objective.totals.observation_count
    return sums.pearson / row_count if objective.has_estimated_dispersion else 1.0


def _assess_null_step(iteration: Iteration, step: NewtonStep) -> Verdict:
    return Verdict(step.bound_change() < 1e-3)


def _assess_start_step(iteration: Iteration, step: NewtonStep) -> Verdict:
    """The error after a Newton step is about its length times half its change of a predictor."""
    error = math.sqrt(step.compute_squared_length()) * step.bound_change() / 2
    dispersion = _estimate_dispersion(step.objective, step.sums)
    return Verdict(error <= _START_ERROR * math.sqrt(dispersion))


def _describe_point(alpha: float, results: Sequence[FoldResult]) -> PathPoint:
    *fold_deviances, deviance = (result.figures.deviance for result in results)
    return PathPoint(
        alpha=alpha,
        deviance=deviance,
        held_out_deviance=sum(fold_deviances),
        fold_deviances=fold_deviances,
        drift_bound=max(result.figures.drift_bound for result in results),
        coefficients=results[-1].coefficients.tolist(),
    )
