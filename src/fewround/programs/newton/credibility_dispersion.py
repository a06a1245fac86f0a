"""The dispersion at which `credibility=auto` estimates its strengths (journal/penalties.md).

The Pearson dispersion of a fit falls as sparse levels overfit, and a lower dispersion lowers their
strength. The REML dispersion has no such feedback, but is too low for a heavy-tailed response.
So the result is the REML dispersion, unless the Pearson dispersion is significantly larger.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fewround.model.families import dispersion_grid as grid
from fewround.passes.encoded_rows import create_null_design
from fewround.passes.inference.likelihood import LikelihoodRequest
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.penalized_step import PenalizedStep
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.newton.steps import get_variance_power
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# The grid's range of log(dispersion / information of one event). Below it, the saddlepoint
# approximation of the likelihood is accurate.
_LOG_DISPERSION_RANGE = (-6.0, 5.0)
_SIGNIFICANCE = 2.0  # in standard errors of the Pearson dispersion
_MAXIMUM_LOG_CORRECTION = 3.0


class FitFigures(NamedTuple):
    """Of a penalized fit."""

    deviance: float
    pearson: float
    penalty_square: float  # θ'Sθ for the quadratic penalty S
    degrees_of_freedom: float
    free_count: int  # of the parameters with a flat prior


def has_dispersion_feedback(objective: Objective) -> bool:
    """Return whether estimated strengths depend on a Pearson dispersion that depends on them.

    With a heavy-tailed response they can have several fixed points, so such a fit takes no start.
    """
    has_strength = objective.penalty is not None and objective.penalty.has_estimated_strength
    return (
        has_strength and objective.has_estimated_dispersion and objective.family.curvature_rate > 0
    )


def add_saturated_likelihoods(objective: Objective) -> Steps[Objective]:
    """Run one exchange if the fit estimates a strength and a gamma or Tweedie dispersion."""
    if not has_dispersion_feedback(objective):
        return objective
    return (yield from sum_saturated_likelihoods(objective))


def sum_saturated_likelihoods(objective: Objective) -> Steps[Objective]:
    """Return `objective` with the totals that the REML dispersion of its family needs."""
    family = objective.family
    is_estimated = objective.has_estimated_dispersion and family.curvature_rate > 0
    if not (is_estimated and family.has_dispersion_parameter):
        return objective
    indices = _list_grid_indices(objective)
    request = LikelihoodRequest(
        create_null_design(objective.design), indices.start, len(indices), None
    )
    sums = yield from run_exchange("likelihood", request)
    values = None if sums.overflow_count else sums.saturated_log_likelihoods
    return replace(objective, totals=replace(objective.totals, saturated_log_likelihoods=values))


def estimate_credibility_dispersion(
    objective: Objective, sums: RoundSums, step: PenalizedStep
) -> float:
    """Return the dispersion for the strengths of `step`, which starts from `sums`."""
    if not objective.has_estimated_dispersion:
        return 1.0
    if sums.is_sampled:  # before a round, the information of one event is the best estimate
        return objective.event_information
    matrix = step.penalty.matrix
    figures = FitFigures(
        deviance=sums.deviance - step.deviance_decrease,
        pearson=sums.pearson,
        penalty_square=float(step.point @ matrix @ step.point),
        degrees_of_freedom=float(step.degrees_of_freedom.sum()),
        free_count=int(np.count_nonzero(step.is_active & (matrix.diagonal() == 0))),
    )
    return estimate_dispersion(objective, figures)


def estimate_dispersion(objective: Objective, figures: FitFigures) -> float:
    """Return the dispersion for the strengths behind `figures`, which are of all rows."""
    if not objective.has_estimated_dispersion:
        return 1.0
    row_count = objective.totals.observation_count
    deviance, degrees_of_freedom = figures.deviance, figures.degrees_of_freedom
    if not objective.family.curvature_rate:
        return (deviance + figures.penalty_square) / max(row_count - figures.free_count, 1.0)
    residual_count = max(row_count - degrees_of_freedom, 1.0)
    power = get_variance_power(objective.family) or 1.0
    information = objective.event_information * objective.totals.event_count
    pearson = figures.pearson / residual_count
    # The Pearson statistic's posterior mean exceeds its value at the mode by about this factor.
    predictor_variance = pearson * degrees_of_freedom / information
    pearson *= math.exp(min(power**2 * predictor_variance / 2, _MAXIMUM_LOG_CORRECTION))
    if objective.totals.saturated_log_likelihoods is None:
        # Quasi-likelihood. The second term is near 1 for sparse counts, and 0 for dense responses.
        sparsity = objective.event_information * (1 - objective.totals.event_count / row_count)
        return max(pearson, min(sparsity, 1.0))
    reml = _maximize_reml(objective, objective.totals.saturated_log_likelihoods, figures)
    relative_variance = power * (2 * power - 1) * reml / information + 2 / row_count
    return max(reml, pearson * math.exp(-_SIGNIFICANCE * math.sqrt(relative_variance)))


def _list_grid_indices(objective: Objective) -> range:
    center, spacing = math.log(objective.event_information), grid.get_grid_spacing(objective.family)
    return range(*(round((center + offset) / spacing) for offset in _LOG_DISPERSION_RANGE))


def _maximize_reml(objective: Objective, saturated: FloatArray, figures: FitFigures) -> float:
    """Return the dispersion that maximizes the marginal likelihood at given strengths."""
    spacing, free_count = grid.get_grid_spacing(objective.family), figures.free_count
    penalized_deviance = max(figures.deviance + figures.penalty_square, 0.0)
    logs = spacing * np.array(_list_grid_indices(objective))
    values = saturated + (free_count * logs - penalized_deviance * np.exp(-logs)) / 2
    best, margin = int(values.argmax()), grid.POINT_COUNT // 2
    if best <= margin:
        return penalized_deviance / max(objective.totals.event_count - free_count, 1.0)
    offset = grid.interpolate_maximum(values, best)[0] if best < len(logs) - margin - 1 else 0.0
    return math.exp(logs[best] + spacing * offset)
