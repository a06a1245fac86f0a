"""Row-weighted averages of local coefficients, which the product does not offer."""

from dataclasses import dataclass

import numpy as np
from msgspec import structs

from fewround.passes.encoded_rows import compute_cross_products, find_response_classes
from fewround.passes.pilot.local_fits import EXTRAPOLATION_WEIGHTS, LocalFitter
from fewround.passes.pilot.settings import Settings

# The ridge is only what keeps a fit finite when its unpenalised estimate does not exist.
LOCAL_SETTINGS = Settings(order=2, ridge=0.1, decrement_limit=1e-3, pass_limit=20)


@dataclass(frozen=True)
class Averages:
    """Each list has an entry for each order: for blocks, halves and quarters."""

    estimates: list[np.ndarray]
    pass_counts: list[float]  # over all rows, for that order and the lower ones
    failure_rates: list[float]  # fits without a unique finite unpenalised estimate


def compute_averages(objective, sampling, initial_estimate, blocks):
    """Fit all rows of every block, its halves and its quarters, and extrapolate coefficients."""
    # A pooled row count of 1 lifts the memory limit of the sample, so that it has every row.
    sampling = structs.replace(sampling, interval=1, subsample_count=4, pooled_row_count=1)
    fitter = LocalFitter(
        objective.design,
        objective.family,
        objective.bounds,
        initial_estimate,
        LOCAL_SETTINGS,
        objective.event_information,
        lambda: None,
    )
    row_count = sum(block.row_count for block in blocks)
    means, pass_counts, failure_rates = (
        np.zeros((3, len(initial_estimate))),
        np.zeros(3),
        np.zeros(3),
    )
    for block in blocks:
        subsamples = block.draw_sample(objective.design, sampling).subsamples
        level_counts = np.array(
            [count_level_rows(objective, subsample) for subsample in subsamples]
        )
        tree = fitter.fit_tree(subsamples, fitter.evaluate_subsamples(subsamples, initial_estimate))
        for depth, fits in enumerate(tree):
            share = block.row_count / row_count / len(fits)
            is_level_empty = level_counts.reshape(len(fits), -1, level_counts.shape[1]).sum(1) < 0.5
            for fit, has_failed in zip(fits, is_level_empty.any(axis=1), strict=True):
                means[depth] += share * complete_fit(fitter, fit, depth)
                pass_counts[depth] += share * (fit.pass_count - (depth > 0))
                failure_rates[depth] += has_failed / len(fits) / len(blocks)
    estimates = [np.array(weights) @ means[: len(weights)] for weights in EXTRAPOLATION_WEIGHTS]
    return Averages(estimates, np.cumsum(pass_counts).tolist(), failure_rates.tolist())


def complete_fit(fitter, fit, depth):
    """Take the last Newton step, which a pair does not need but a coefficient does."""
    penalty = LOCAL_SETTINGS.ridge / 2**depth * fitter.event_information
    if fitter.family.curvature_rate == 0:
        penalty *= 1e-3
    gradient = fit.gradients.sum(axis=0) - penalty * (fit.estimate - fitter.initial_estimate)
    hessian = fit.hessians.sum(axis=0) + penalty * np.eye(len(gradient))
    return fit.estimate + (np.linalg.solve(hessian, gradient) if fit.is_converged else 0.0)


def count_level_rows(objective, subsample):
    """Return the number of rows with a claim in each level."""
    is_indicator = objective.bounds.is_indicator
    if subsample is None:
        return np.zeros(is_indicator.sum())
    is_claim = 1.0 * find_response_classes(objective.family, subsample.batch)[0]
    sums = compute_cross_products(objective.design, subsample.batch, subsample.intervals, is_claim)
    return objective.bounds.sum_cells(sums.gradient)[is_indicator]
