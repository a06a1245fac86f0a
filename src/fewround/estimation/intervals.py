"""The choice of the sampling interval: the cheapest sample for the number of rounds it buys."""

import math

import numpy as np

from fewround.estimation.accuracy import MAXIMUM_LOG_ERROR
from fewround.estimation.certificate import certify_step
from fewround.estimation.problem import Problem
from fewround.estimation.sampling import Sampling
from fewround.estimation.settings import Settings

# Drawing and fitting a sample costs about this many passes over it, so a sample denser than one
# row in this many costs more than the second round that it can save.
_BREAK_EVEN_INTERVAL = 16
_MAXIMUM_INTERVAL = 128
# A pooled sample of this many rows is enough to certify in the second round.
_TWO_ROUND_SAMPLE_ROW_COUNT = 200_000
# The variance of an unsampled pilot around the pooled estimate, in squared standard errors.
_PILOT_VARIANCE = 0.02
_SAFETY_FACTOR = 0.8
_DRAW_COUNT = 3


def choose_sampling(settings: Settings, row_count: int) -> Sampling:
    """Return the sampling of the summary, when only the number of rows is known."""
    return Sampling(
        interval=settings.sampling_interval or _choose_initial_interval(row_count),
        pooled_row_count=row_count,
        minimum_row_count=settings.minimum_sample_row_count,
        leaf_count=2**settings.order,
    )


def _choose_initial_interval(row_count: int) -> int:
    """Aim at one round if that is likely to be affordable, and otherwise at two.

    The bound after one round is proportional to interval / sqrt(row_count). The constant is that
    of a typical frequency model, for which `revise_interval` then keeps the summary's sample.
    """
    one_round_interval = math.sqrt(row_count) / 4000
    if one_round_interval >= 2 * _BREAK_EVEN_INTERVAL:
        return min(round(one_round_interval), _MAXIMUM_INTERVAL)
    return min(max(row_count // _TWO_ROUND_SAMPLE_ROW_COUNT, 1), _MAXIMUM_INTERVAL)


def revise_interval(problem: Problem, interval: int, tolerance: float) -> int:
    """Return the largest interval up to `interval` that is expected to need only one round.

    Return `interval` if no affordable one is.
    """
    smallest = max(_BREAK_EVEN_INTERVAL, problem.summary.minimum_interval)
    if problem.family.curvature_rate == 0 or not problem.claim_decomposition.is_well_conditioned:
        return interval
    if interval <= smallest or not _predict_one_round(problem, smallest, tolerance):
        return interval
    while interval > smallest and not _predict_one_round(problem, interval, tolerance):
        interval = max(int(interval * 0.75), smallest)
    return interval


def _predict_one_round(problem: Problem, interval: int, tolerance: float) -> bool:
    """Certify random steps of the size that the sampling error of the pilot would have."""
    summary = problem.summary
    claim_count = min(summary.side_counts)
    claim_share = claim_count / summary.informative_row_count
    variance = _PILOT_VARIANCE + (interval - 1) * min(1.3 * claim_share, 1.0)
    hessian = summary.side_grams[summary.side_counts.index(claim_count)]
    root = problem.claim_decomposition.inverse_root
    generator = np.random.default_rng(0)
    for _ in range(_DRAW_COUNT):
        step = root @ generator.normal(0.0, math.sqrt(variance), len(root))
        certificate = certify_step(problem.geometry, hessian, root, step)
        if (
            certificate is None
            or certificate.distance > _SAFETY_FACTOR * tolerance
            or certificate.log_weight_change / 2 > MAXIMUM_LOG_ERROR
        ):
            return False
    return True
