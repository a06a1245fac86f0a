"""The log-likelihood of a solution, and its total of actual over expected responses."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fewround.model.families import dispersion_grid as grid
from fewround.model.families.families import Family
from fewround.passes.encoded_rows import create_null_design
from fewround.passes.inference.likelihood import LikelihoodRequest, LikelihoodResult
from fewround.programs.newton.accuracy import Solution
from fewround.programs.newton.objective import Objective
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

_SEARCH_RADIUS = 2.0  # of the log dispersion in one exchange
_EXCHANGE_LIMIT = 12


@dataclass(frozen=True, slots=True)
class GoodnessOfFit:
    log_likelihood: float | None = None  # None if it is unbounded, as for an exact Gaussian fit
    log_likelihood_error: float | None = None
    likelihood_dispersion: float | None = None
    actual_over_expected: float | None = None  # None if the expected total is not positive


@dataclass(frozen=True, slots=True)
class FittedEstimate:
    """What the likelihood needs of a fit that has no `Solution`."""

    estimate: FloatArray
    deviance: float
    deviance_error_bound: float
    is_exact_fit: bool = False


@dataclass(frozen=True, slots=True)
class KnownLikelihood:
    """The sums on the grid `indices`, and the totals at the solution, from a refit's rounds."""

    indices: range
    sums: LikelihoodResult
    actual: float
    expected: float


def predict_grid(family: Family, pearson_dispersion: float) -> range:
    """Return a grid that usually has the likelihood's maximum, before the deviance is known."""
    if family.has_fixed_dispersion:
        return range(1)
    return _center_grid(
        family, pearson_dispersion if 0 < pearson_dispersion < math.inf else 1.0, 2 * _SEARCH_RADIUS
    )


def assess_fit(
    objective: Objective, solution: Solution | FittedEstimate, known: KnownLikelihood | None = None
) -> Steps[GoodnessOfFit]:
    """A family with a canonical link and no dispersion parameter needs no exchange."""
    family = objective.family
    # The score equation of the intercept makes the totals equal under a canonical link.
    is_balanced = family.is_canonical and objective.has_free_constant
    estimate = None if is_balanced else solution.estimate
    indices = _choose_grid(objective, solution)
    sums = None
    if known:
        indices = indices and known.indices
        sums = replace(known.sums, actual=known.actual, expected=known.expected)
    elif indices or not is_balanced:
        sums = yield from _run_pass(objective, indices, estimate)
    ratio = 1.0 if is_balanced else None
    if sums is not None and sums.expected > 0:
        ratio = sums.actual / sums.expected
    figures = GoodnessOfFit()
    if not family.has_dispersion_parameter:
        value = objective.totals.saturated_log_likelihood - solution.deviance / 2
        figures = GoodnessOfFit(value, solution.deviance_error_bound / 2, 1.0)
    elif sums is not None and indices:
        figures = yield from _maximize_likelihood(objective, solution, indices, sums)
    return replace(figures, actual_over_expected=ratio)


def profile_dispersion(objective: Objective, deviance: float) -> Steps[GoodnessOfFit]:
    """Return the log-likelihood of any means that have `deviance`, at its best dispersion."""
    solution = FittedEstimate(np.zeros(0), deviance, 0.0)
    if not (indices := _choose_grid(objective, solution)):
        return GoodnessOfFit()
    sums = yield from _run_pass(objective, indices, None)
    return (yield from _maximize_likelihood(objective, solution, indices, sums))


def _choose_grid(objective: Objective, solution: Solution | FittedEstimate) -> range:
    """Center the grid on the saddlepoint estimate: the deviance per row that has a density."""
    family = objective.family
    if not family.has_dispersion_parameter:
        return range(0)
    if family.has_fixed_dispersion:
        return range(1)
    if solution.is_exact_fit or not solution.deviance > 0:
        return range(0)
    dispersion = solution.deviance / max(objective.totals.class_counts[0], 1)
    return _center_grid(family, dispersion, _SEARCH_RADIUS)


def _center_grid(family: Family, dispersion: float, log_radius: float) -> range:
    spacing = grid.get_grid_spacing(family)
    center, radius = round(math.log(dispersion) / spacing), math.ceil(log_radius / spacing)
    return range(center - radius, center + radius + 1)


def _run_pass(
    objective: Objective, indices: range, estimate: FloatArray | None
) -> Steps[LikelihoodResult]:
    design = create_null_design(objective.design) if estimate is None else objective.design
    request = LikelihoodRequest(design, indices.start, len(indices), estimate)
    return (yield from run_exchange("likelihood", request))


def _maximize_likelihood(
    objective: Objective,
    solution: Solution | FittedEstimate,
    indices: range,
    sums: LikelihoodResult,
) -> Steps[GoodnessOfFit]:
    """Move the grid until the maximum over the dispersion is inside it."""
    spacing, margin = grid.get_grid_spacing(objective.family), grid.POINT_COUNT // 2
    for _ in range(_EXCHANGE_LIMIT):
        if sums.overflow_count:
            break
        dispersions = np.exp(spacing * np.array(indices))
        values = sums.saturated_log_likelihoods - solution.deviance / (2 * dispersions)
        best = int(values.argmax())
        if objective.family.has_fixed_dispersion:
            offset, value, error = 0.0, float(values[best]), 0.0
        elif margin < best < len(indices) - margin - 1:
            offset, value, error = grid.interpolate_maximum(values, best)
        else:
            shift = (len(indices) - 4 * margin) * (1 if best > margin else -1)
            indices = range(indices.start + shift, indices.stop + shift)
            sums = yield from _run_pass(objective, indices, None)
            continue
        dispersion = math.exp(spacing * (indices[best] + offset))
        error += sums.interpolation_errors[best] + solution.deviance_error_bound / (2 * dispersion)
        return GoodnessOfFit(value, float(error), dispersion)
    return GoodnessOfFit()
