"""A closed-form estimate from a sample's sums. Local fits start there, and are shrunk toward it."""

import numpy as np
from numpy.typing import NDArray

from fewround.model.design.design import Design
from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.families.families import Family, get_family
from fewround.model.families.links import LINKS
from fewround.model.matrices import Decomposition
from fewround.passes.pilot.sample_sums import SampleSums
from fewround.protocol.aggregate import FloatArray

# The most that the numeric columns of the estimate may add to a predictor, outliers included.
_VARIABLE_LIMIT = 20.0


def compute_anchor(
    design: Design,
    bounds: PredictorBounds,
    summary: SampleSums,
    offset_center: float,
    ridge: FloatArray | None = None,
) -> FloatArray:
    """Regress each cell's marginal effect, and the linearised response, on the main effects.

    `ridge` is added to the diagonal of the cross products.
    """
    family, total = get_family(design.specification), summary.weight_total
    gram = summary.gram if ridge is None else summary.gram + np.diag(ridge)
    if family.link == "identity":
        return Decomposition(gram).solve(summary.response_sums - summary.offset_sums)
    if not bounds.has_constant:
        return np.zeros(len(bounds.constant))
    mean, column_weights = summary.compute_mean(family), gram @ bounds.constant
    slope = LINKS[family.link].compute_slope(mean)
    targets = (summary.response_sums - mean * column_weights) / slope
    cell_weights = np.maximum(bounds.sum_cells(column_weights), 0.0)
    effects = _compute_cell_effects(family, bounds, summary, cell_weights)
    effects = bounds.center_cells(effects, cell_weights)
    has_parameter = bounds.is_indicator & (bounds.cell_parameters >= 0)
    targets[bounds.cell_parameters[has_parameter]] = (cell_weights * effects)[has_parameter]
    targets -= summary.offset_sums - column_weights * summary.offset_total / total

    is_main = _find_main_effects(design, bounds.constant)
    estimate = np.zeros(len(targets))
    decomposition = Decomposition(gram[np.ix_(is_main, is_main)])
    estimate[is_main] = decomposition.solve(targets[is_main])
    if ridge is not None:
        # Marginal effects need not lie in the range of singular cross products, and the rest would
        # be divided by `ridge`. The fitted values do lie in it, so solve again for those.
        estimate[is_main] = decomposition.solve((summary.gram @ estimate)[is_main])
    estimate = _limit_variables(bounds, estimate)
    estimate -= bounds.constant * (estimate @ column_weights / total)
    if family.link == "log":
        # log E[exp(x'θ)] is half the variance of a normal predictor whose mean is zero.
        estimate -= bounds.constant * (estimate @ gram @ estimate / (2 * total))
    return estimate + bounds.constant * summary.compute_null_intercept(family, offset_center)


def _compute_cell_effects(
    family: Family, bounds: PredictorBounds, summary: SampleSums, cell_weights: FloatArray
) -> FloatArray:
    """Return each cell's marginal effect on the predictor, shrunk by half an event."""
    counts = [bounds.sum_cells(gram @ bounds.constant) for gram in summary.class_grams]
    event_counts = np.maximum(np.min(counts, axis=0), 0.0)
    with np.errstate(all="ignore"):
        means = bounds.sum_cells(summary.response_sums) / cell_weights
        effects = family.apply_link(means) - family.apply_link(summary.compute_mean(family))
    return np.asarray(
        np.where(np.isfinite(effects), effects, 0.0) * event_counts / (event_counts + 0.5)
    )


def _find_main_effects(design: Design, constant: FloatArray) -> NDArray[np.bool_]:
    """Return the parameters of terms with one input, and those that form `constant`."""
    is_main = constant > 0
    for term in design.terms:
        if len(term.factor_indices) + (term.variable_index is not None) == 1:
            is_main[[index for index in term.parameter_indices if index >= 0]] = True
    return is_main


def _limit_variables(bounds: PredictorBounds, estimate: FloatArray) -> FloatArray:
    indices = bounds.cell_parameters[~bounds.is_indicator & (bounds.cell_parameters >= 0)]
    part = np.zeros(len(estimate))
    part[indices] = estimate[indices]
    extent = bounds.bound_above(part)
    return estimate - part * (1 - _VARIABLE_LIMIT / max(extent, _VARIABLE_LIMIT))
