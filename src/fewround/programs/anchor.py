"""The anchor: a closed-form estimate from the summary, toward which local fits are shrunk."""

import numpy as np
from numpy.typing import NDArray

from fewround.model.links import LINKS
from fewround.model.matrices import Decomposition
from fewround.programs.context import FitContext
from fewround.protocol.aggregate import FloatArray

# The most that the numeric columns of an anchor may add to a predictor, outliers included.
_VARIABLE_LIMIT = 20.0


def compute_null_intercept(context: FitContext) -> float:
    """Estimate the intercept of the model that has the offset and no other term."""
    summary = context.summary
    predictor = context.family.apply_link(_compute_mean(context))
    return float(predictor - summary.offset_total / summary.weight_total - summary.offset_center)


def compute_anchor(context: FitContext) -> FloatArray:
    """Regress each cell's marginal effect, and the linearised response, on the main effects."""
    summary, bounds = context.summary, context.bounds
    if context.family.link == "identity":
        return Decomposition(summary.gram).solve(summary.response_sums - summary.offset_sums)
    if not bounds.has_constant:
        return np.zeros(len(bounds.constant))
    mean, column_weights = _compute_mean(context), summary.gram @ bounds.constant
    slope = LINKS[context.family.link].compute_slope(mean)
    targets = (summary.response_sums - mean * column_weights) / slope
    cell_weights = np.maximum(bounds.sum_cells(column_weights), 0.0)
    effects = bounds.center_cells(_compute_cell_effects(context, cell_weights), cell_weights)
    has_parameter = bounds.is_indicator & (bounds.cell_parameters >= 0)
    targets[bounds.cell_parameters[has_parameter]] = (cell_weights * effects)[has_parameter]
    targets -= summary.offset_sums - column_weights * summary.offset_total / summary.weight_total

    is_main = _find_main_effects(context)
    anchor = np.zeros(len(targets))
    anchor[is_main] = Decomposition(summary.gram[np.ix_(is_main, is_main)]).solve(targets[is_main])
    anchor = _limit_variables(context, anchor)
    anchor -= bounds.constant * (anchor @ column_weights / summary.weight_total)
    if context.family.link == "log":
        # log E[exp(x'θ)] is half the variance of a normal predictor whose mean is zero.
        anchor -= bounds.constant * (anchor @ summary.gram @ anchor / (2 * summary.weight_total))
    return anchor + bounds.constant * compute_null_intercept(context)


def _compute_mean(context: FitContext) -> float:
    """Return the weighted mean response per unit of base, strictly inside its domain."""
    mean = context.summary.response_total / context.summary.weight_total
    if context.family.link == "identity":
        return mean
    return float(np.clip(mean, 1e-300, context.family.maximum * (1 - 1e-15)))


def _compute_cell_effects(context: FitContext, cell_weights: FloatArray) -> FloatArray:
    """Return each cell's marginal effect on the predictor, shrunk by half a claim."""
    summary, bounds, family = context.summary, context.bounds, context.family
    counts = [bounds.sum_cells(gram @ bounds.constant) for gram in summary.side_grams]
    claim_counts = np.maximum(np.min(counts, axis=0), 0.0)
    with np.errstate(all="ignore"):
        means = bounds.sum_cells(summary.response_sums) / cell_weights
        effects = family.apply_link(means) - family.apply_link(_compute_mean(context))
    return np.asarray(
        np.where(np.isfinite(effects), effects, 0.0) * claim_counts / (claim_counts + 0.5)
    )


def _find_main_effects(context: FitContext) -> NDArray[np.bool_]:
    """Return the parameters of terms with one input, and those that form the constant."""
    is_main = context.bounds.constant > 0
    for term in context.design.terms:
        if len(term.factor_indices) + (term.variable_index is not None) == 1:
            is_main[[index for index in term.parameter_indices if index >= 0]] = True
    return is_main


def _get_variable_part(context: FitContext, parameters: FloatArray) -> FloatArray:
    bounds = context.bounds
    indices = bounds.cell_parameters[~bounds.is_indicator & (bounds.cell_parameters >= 0)]
    part = np.zeros(len(parameters))
    part[indices] = parameters[indices]
    return part


def _limit_variables(context: FitContext, anchor: FloatArray) -> FloatArray:
    part = _get_variable_part(context, anchor)
    extent = context.bounds.bound_above(part)
    return anchor - part * (1 - _VARIABLE_LIMIT / extent) if extent > _VARIABLE_LIMIT else anchor
