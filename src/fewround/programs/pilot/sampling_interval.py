"""The choice of cheapest sample and score for the rounds that they save."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.passes.pilot.sampling import Sampling, compute_whole_event_share
from fewround.passes.pilot.settings import Settings
from fewround.programs.newton.accuracy import MAXIMUM_LOG_ERROR
from fewround.programs.newton.certificate import certify_step
from fewround.programs.newton.objective import Objective
from fewround.programs.pilot.summary import Summary
from fewround.protocol.aggregate import FloatArray

# Drawing and fitting a sample costs about this many passes over it, so a sample denser than one
# row in this many costs more than the second round that it can save.
_BREAK_EVEN_INTERVAL = 16
_MAXIMUM_INTERVAL = 128
# A pooled sample of this many rows is enough to certify in the second round.
_TWO_ROUND_SAMPLE_ROW_COUNT = 200_000
# The variance of an unsampled pilot around the pooled estimate, in squared standard errors.
_PILOT_VARIANCE = 0.02
# Its value if every worker has few events per parameter.
_LARGEST_PILOT_VARIANCE = 0.2
# The mean square of a row's information over its squared mean, in a typical frequency model.
_INFORMATION_SPREAD = 1.3
_SAFETY_FACTOR = 0.8
# A third round costs several times what a sampled Hessian saves, so its error needs a margin.
_HESSIAN_ERROR_MARGIN = 2.0
_CELL_ERROR_DEVIATIONS = 1.5
_PARTIAL_ERROR_MARGIN = 1.2  # on the largest of the drawn steps; see journal/shared-work.md
_TRIAL_VARIANCE = 0.01  # of the steps from which the largest certified one is extrapolated
_DRAW_COUNT = 3


def choose_sampling(settings: Settings, row_count: int) -> Sampling:
    """Return the sampling of the summary, when only the number of rows is known."""
    return Sampling(
        interval=settings.sampling_interval or _choose_initial_interval(row_count),
        pooled_row_count=row_count,
        minimum_row_count=settings.minimum_sample_row_count,
        subsample_count=2**settings.order,
    )


def _choose_initial_interval(row_count: int) -> int:
    """Aim at one round if that is likely to be affordable, and otherwise at two.

    The bound after one round is proportional to interval / sqrt(row_count). The constant is that
    of a typical frequency model, whose pilot then needs no correction by a partial score.
    """
    one_round_interval = math.sqrt(row_count) / 4500
    if one_round_interval >= 2 * _BREAK_EVEN_INTERVAL:
        return min(round(one_round_interval), _MAXIMUM_INTERVAL)
    return min(max(row_count // _TWO_ROUND_SAMPLE_ROW_COUNT, 1), _MAXIMUM_INTERVAL)


@dataclass(frozen=True, slots=True)
class RoundForecast:
    """Predicts from the summary which steps let a round earn a certificate."""

    objective: Objective
    summary: Summary
    tolerance: float

    def choose_score_share(self, estimate: FloatArray) -> float:
        """Return the share of the rows whose score should correct the pilot's `estimate`.

        That step uses the sample's Hessian, and lets the next round earn a certificate. The share
        is 0 if the round is expected to earn one without it, or not to earn one even with it.
        """
        summary, bounds, interval = (
            self.summary,
            self.objective.bounds,
            self.summary.sampling.interval,
        )
        is_curved = self.objective.family.curvature_rate != 0
        is_predictable = is_curved and summary.event_decomposition.is_well_conditioned
        if interval < _BREAK_EVEN_INTERVAL or not is_predictable or not bounds.has_constant:
            return 0.0
        errors = _SamplingErrors(bounds, summary, _INFORMATION_SPREAD)
        steps = (errors.draw_first_step(_PILOT_VARIANCE) for _ in range(_DRAW_COUNT))
        if all(self.predict_certificate(step) for step in steps):
            return 0.0
        scores = summary.gram @ estimate / summary.weight_total
        predictor_variance = float(estimate @ scores - (bounds.constant @ scores) ** 2)
        spread = _INFORMATION_SPREAD * math.exp(min(predictor_variance, 20.0))
        errors = _SamplingErrors(bounds, summary, spread)
        steps = (_HESSIAN_ERROR_MARGIN * errors.draw_second_step() for _ in range(_DRAW_COUNT))
        if not all(self.predict_certificate(step) for step in steps):
            return 0.0
        steps = (errors.draw_sampled_step(_TRIAL_VARIANCE) for _ in range(_DRAW_COUNT))
        scale = min(self._compute_largest_scale(step) for step in steps)
        variance = _TRIAL_VARIANCE * (scale / _PARTIAL_ERROR_MARGIN) ** 2
        # One in k rows gives the step the variance (k - 1) * row_variance, in squared errors.
        event_share = min(summary.class_counts) / summary.sampling.pooled_row_count
        has_whole_events = event_share < _SAFETY_FACTOR * compute_whole_event_share(
            self.summary.sampling
        )
        row_variance = min(spread * event_share, 1.0) if has_whole_events else 1.0
        return row_variance / (row_variance + variance)

    def predict_certificate(self, step: FloatArray) -> bool:
        """Return whether a round that takes `step` is expected to be the last."""
        return self._compute_largest_scale(step) >= 1

    def _compute_largest_scale(self, step: FloatArray) -> float:
        """Estimate the largest multiple of `step` that earns a certificate.

        The events' cross products stand for the information.
        """
        bounds, curvature_rate = self.objective.bounds, self.objective.family.curvature_rate
        root = self.summary.event_decomposition.inverse_root
        certificate = certify_step(bounds, curvature_rate, self.summary.event_gram, root, step)
        if certificate is None:
            return 0.0
        excess = max(
            math.sqrt(certificate.distance / (_SAFETY_FACTOR * self.tolerance)),
            certificate.log_weight_change / (2 * MAXIMUM_LOG_ERROR),
        )
        return 1 / excess if excess else math.inf


class _SamplingErrors:
    """Random Newton steps with the distribution that the summary's sample should cause."""

    def __init__(
        self, bounds: PredictorBounds, summary: Summary, information_spread: float
    ) -> None:
        interval = summary.sampling.interval
        self._bounds, self._summary = bounds, summary
        self._generator = np.random.default_rng(0)
        event_share = min(summary.class_counts) / summary.sampling.pooled_row_count
        self._score_variance = (interval - 1) * min(information_spread * event_share, 1.0)
        # The relative variance of the sample's total information.
        self._total_variance = (
            (interval - 1) * information_spread / summary.sampling.pooled_row_count
        )
        weights = bounds.sum_cells(summary.gram @ bounds.constant) / summary.weight_total
        self._cell_shares = np.maximum(weights, 1 / summary.sampling.pooled_row_count)
        # The deviation of a cell's sampling error, relative to that at `interval`: 0 if kept whole.
        intervals = bounds.sum_cells(summary.interval_sums) / summary.weight_total
        ratios = np.clip(intervals / self._cell_shares / (interval - 1), 0.0, 1.0)
        self._cell_scales = np.sqrt(ratios)

    def draw_first_step(self, pilot_variance: float) -> FloatArray:
        """Return the error of a pilot, which has `pilot_variance` even without sampling."""
        return self._draw_step(pilot_variance) + self.draw_sampled_step(self._score_variance)

    def draw_second_step(self) -> FloatArray:
        """Return the error that remains if the first step is taken with the sample's Hessian.

        A cell's own error is its first step times the relative error of its information. That
        product has a long tail, which few draws would miss, so only its sign is random.
        """
        bounds, gram = self._bounds, self._summary.event_gram
        event_counts = np.maximum(bounds.sum_cells(gram @ bounds.constant), 1.0)
        variance = (_LARGEST_PILOT_VARIANCE + self._score_variance) * self._total_variance
        deviations = np.sqrt(variance / (event_counts * self._cell_shares))
        signs = np.sign(self._generator.standard_normal(len(deviations)))
        cell_errors = _CELL_ERROR_DEVIATIONS * signs * self._cell_scales * deviations
        step = self.draw_sampled_step(len(gram) * variance)
        return step + bounds.combine_cells(bounds.center_cells(cell_errors, self._cell_shares))

    def _draw_step(self, variance: float) -> FloatArray:
        root = self._summary.event_decomposition.inverse_root
        return root @ self._generator.normal(0.0, math.sqrt(max(variance, 0.0)), len(root))

    def draw_sampled_step(self, variance: float) -> FloatArray:
        step = self._draw_step(variance)
        bounds = self._bounds
        shifts = bounds.center_cells(bounds.gather_cells(step), self._cell_shares)
        return step + bounds.combine_cells(shifts * (self._cell_scales - 1))
