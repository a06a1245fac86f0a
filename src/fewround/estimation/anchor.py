"""The anchor: a closed-form estimate from the summary, toward which local fits are shrunk."""

import numpy as np
from numpy.typing import NDArray

from fewround.estimation.matrices import Decomposition
from fewround.estimation.problem import Problem
from fewround.protocol.aggregate import FloatArray

# The most that the numeric columns of an anchor may add to a predictor, outliers included.
_VARIABLE_LIMIT = 20.0


def compute_null_intercept(problem: Problem) -> float:
    """Estimate the intercept of the model that has the offset and no other term."""
    summary = problem.summary
    predictor = problem.family.apply_link(_compute_mean(problem))
    return float(predictor - summary.offset_total / summary.weight_total - summary.offset_center)


def compute_anchor(problem: Problem) -> FloatArray:
    """Regress each cell's marginal effect, and the linearised response, on the main effects."""
    summary, geometry = problem.summary, problem.geometry
    if problem.family.link == "identity":
        return Decomposition(summary.gram).solve(summary.response_sums - summary.offset_sums)
    if not geometry.has_constant:
        return np.zeros(len(geometry.constant))
    mean, column_weights = _compute_mean(problem), summary.gram @ geometry.constant
    slope = mean * (1 - mean) if problem.family.link == "logit" else mean
    targets = (summary.response_sums - mean * column_weights) / slope
    cell_weights = np.maximum(geometry.sum_cells(column_weights), 0.0)
    effects = geometry.center_cells(_compute_cell_effects(problem, cell_weights), cell_weights)
    has_parameter = geometry.is_indicator & (geometry.cell_parameters >= 0)
    targets[geometry.cell_parameters[has_parameter]] = (cell_weights * effects)[has_parameter]
    targets -= summary.offset_sums - column_weights * summary.offset_total / summary.weight_total

    is_main = _find_main_effects(problem)
    anchor = np.zeros(len(targets))
    anchor[is_main] = Decomposition(summary.gram[np.ix_(is_main, is_main)]).solve(targets[is_main])
    anchor = _limit_variables(problem, anchor)
    anchor -= geometry.constant * (anchor @ column_weights / summary.weight_total)
    if problem.family.link == "log":
        anchor -= geometry.constant * _compute_log_mean_ratio(problem, anchor, cell_weights)
    return anchor + geometry.constant * compute_null_intercept(problem)


def _compute_mean(problem: Problem) -> float:
    """Return the weighted mean response per unit of base, strictly inside its domain."""
    mean = problem.summary.response_total / problem.summary.weight_total
    if problem.family.link == "identity":
        return mean
    return float(np.clip(mean, 1e-300, problem.family.maximum * (1 - 1e-15)))


def _compute_cell_effects(problem: Problem, cell_weights: FloatArray) -> FloatArray:
    """Return each cell's marginal effect on the predictor, shrunk by half a claim."""
    summary, geometry, family = problem.summary, problem.geometry, problem.family
    counts = [geometry.sum_cells(gram @ geometry.constant) for gram in summary.side_grams]
    claim_counts = np.maximum(np.min(counts, axis=0), 0.0)
    with np.errstate(all="ignore"):
        means = geometry.sum_cells(summary.response_sums) / cell_weights
        effects = family.apply_link(means) - family.apply_link(_compute_mean(problem))
    return np.asarray(
        np.where(np.isfinite(effects), effects, 0.0) * claim_counts / (claim_counts + 0.5)
    )


def _find_main_effects(problem: Problem) -> NDArray[np.bool_]:
    """Return the parameters of terms with one input, and those that form the constant."""
    is_main = problem.geometry.constant > 0
    for term in problem.design.terms:
        if len(term.factor_indices) + (term.variable_index is not None) == 1:
            is_main[[index for index in term.parameter_indices if index >= 0]] = True
    return is_main


def _get_variable_part(problem: Problem, parameters: FloatArray) -> FloatArray:
    geometry = problem.geometry
    indices = geometry.cell_parameters[~geometry.is_indicator & (geometry.cell_parameters >= 0)]
    part = np.zeros(len(parameters))
    part[indices] = parameters[indices]
    return part


def _limit_variables(problem: Problem, anchor: FloatArray) -> FloatArray:
    part = _get_variable_part(problem, anchor)
    extent = problem.geometry.bound_above(part)
    return anchor - part * (1 - _VARIABLE_LIMIT / extent) if extent > _VARIABLE_LIMIT else anchor


def _compute_log_mean_ratio(
    problem: Problem, anchor: FloatArray, cell_weights: FloatArray
) -> float:
    """Approximate log E[exp(x'anchor)] for a predictor whose mean is zero.

    Half the variance is exact for a normal predictor. Each factor's own higher cumulants are
    added, because a few levels with strong effects are far from normal.
    """
    geometry, total = problem.geometry, problem.summary.weight_total
    effects = geometry.center_cells(geometry.gather_cells(anchor), cell_weights)
    effects = np.clip(effects * geometry.is_indicator, -100.0, 100.0)
    shares = cell_weights / total
    excess = np.add.reduceat(shares * np.expm1(effects), geometry.term_starts)
    higher_cumulants = np.log1p(np.maximum(excess, 0.0)).sum() - shares @ effects**2 / 2
    return max(float(anchor @ problem.summary.gram @ anchor / (2 * total) + higher_cumulants), 0.0)
