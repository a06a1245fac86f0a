"""The choice of cheapest sample and score for the rounds that they save."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec import structs

from fewround.model.design.design import Design
from fewround.model.design.penalty import is_penalized
from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.families.families import get_family
from fewround.passes.pilot.sampling import Sampling, compute_whole_event_share
from fewround.passes.pilot.settings import Settings
from fewround.programs.newton.accuracy import MAXIMUM_LOG_ERROR
from fewround.programs.newton.certificate import certify_step
from fewround.programs.newton.objective import Objective
from fewround.programs.pilot.summary import Summary
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import QUORUM_SHARE

# Drawing and fitting a sample costs about this many passes over it, so a sample denser than one
# row in this many costs more than the second round that it can save.
BREAK_EVEN_INTERVAL = 16
_MAXIMUM_INTERVAL = 128
# The rows, and the events, that a task draws of its segments if their exact score follows: at
# least this many, and for each parameter.
_SEGMENT_ROW_COUNT, _SEGMENT_ROWS_PER_PARAMETER = 2**16, 512
# Smaller tasks share one such sample: its cost would exceed what it can save of their first round.
_SEGMENT_TASK_ROW_COUNT = 50_000_000
# With fewer rows, the noise of the local fits themselves often costs a second round.
_MINIMUM_EXACT_SCORE_ROW_COUNT = 5_000_000_000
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
# A smaller one costs less than the exchange does anyway, and leaves no margin for similar rows.
_MINIMUM_SCORE_SHARE = 1 / 32
_TRIAL_VARIANCE = 0.01  # of the steps from which the largest certified one is extrapolated
_DRAW_COUNT = 3


def choose_quorum_share(sampling: Sampling) -> float:
    """Return the summary's. If no partial score may follow, few of its rows can be missing."""
    is_final = sampling.interval <= round(_compute_one_round_interval(sampling.pooled_row_count))
    return 1 / (1 + _PILOT_VARIANCE) if is_final or sampling.has_exact_score else QUORUM_SHARE


def request_exact_score(sampling: Sampling, design: Design) -> Sampling:
    """Have the summary of segments sum their score, if a round can then follow it at once."""
    family = get_family(design.specification)
    has_score = family.is_canonical and family.curvature_rate > 0
    is_large = sampling.pooled_row_count >= _MINIMUM_EXACT_SCORE_ROW_COUNT
    return structs.replace(sampling, has_exact_score=has_score and is_large)


def choose_sampling(settings: Settings, row_count: int) -> Sampling:
    """Return the sampling of the summary, when only the number of rows is known."""
    return Sampling(
        interval=settings.sampling_interval or _choose_initial_interval(row_count),
        pooled_row_count=row_count,
        minimum_row_count=settings.minimum_sample_row_count,
        subsample_count=2**settings.order,
    )


def limit_segment_rows(sampling: Sampling, design: Design) -> Sampling:
    """Return `sampling` with a smaller sample of segments, if a score will remove its noise."""
    has_score = not is_penalized(design) and not design.specification.estimates_family_parameter
    if has_score and sampling.interval >= BREAK_EVEN_INTERVAL:
        row_count = max(
            _SEGMENT_ROWS_PER_PARAMETER * len(design.parameter_names), _SEGMENT_ROW_COUNT
        )
        return structs.replace(
            sampling,
            segment_row_count=min(row_count, sampling.segment_row_count),
            segment_task_row_count=min(sampling.pooled_row_count, _SEGMENT_TASK_ROW_COUNT),
        )
    return sampling


def _choose_initial_interval(row_count: int) -> int:
    """Aim at one round without a partial score, if that is likely to be affordable."""
    one_round_interval = _compute_one_round_interval(row_count)
    if one_round_interval >= 2 * BREAK_EVEN_INTERVAL:
        return min(round(one_round_interval), _MAXIMUM_INTERVAL)
    return min(max(row_count // _TWO_ROUND_SAMPLE_ROW_COUNT, 1), _MAXIMUM_INTERVAL)


def _compute_one_round_interval(row_count: int) -> float:
    """The bound after one round is proportional to interval / sqrt(row_count).

    The constant is that of a typical frequency model.
    """
    return math.sqrt(row_count) / 4500


@dataclass(frozen=True, slots=True)
class PilotNoise:
    """The causes of a pilot's error besides sampling."""

    covered_share: float = 1.0  # of the rows
    anchor_count: int = 0  # of the tasks that had their own anchor
    sampling_share: float = 1.0  # of the sample's variance, which their exact scores have left

    @property
    def variance(self) -> float:
        """From the missing rows, in squared standard errors."""
        return max(1 / self.covered_share - 1, 0.0)


class ScorePlan(NamedTuple):
    share: float  # of the rows of each task
    quorum_share: float  # of the rows, whose tasks must reply


@dataclass(frozen=True, slots=True)
class RoundForecast:
    """Predicts from the summary after which steps a round certifies `tolerance`."""

    objective: Objective
    summary: Summary
    tolerance: float
    noise: PilotNoise = PilotNoise()

    def plan_score(self, estimate: FloatArray) -> ScorePlan | None:
        """Return the score that should correct the pilot's `estimate`, with the sample's Hessian.

        There is none if the next round is expected to certify `tolerance` without that step,
        or not to certify it even with that step.
        """
        summary, bounds = self.summary, self.objective.bounds
        if self.objective.family.curvature_rate == 0 or not bounds.has_constant:
            return None
        interval = summary.measure_interval(bounds)
        sampling = structs.replace(summary.sampling, interval=interval)
        if interval < BREAK_EVEN_INTERVAL or not summary.event_decomposition.is_well_conditioned:
            return None
        errors = _SamplingErrors(bounds, summary, interval, _INFORMATION_SPREAD, self.noise)
        steps = (errors.draw_first_step() for _ in range(_DRAW_COUNT))
        if all(self.predict_certificate(step) for step in steps):
            return None
        predictor_variance = summary.measure_variance(bounds, estimate)
        spread = _INFORMATION_SPREAD * math.exp(min(predictor_variance, 20.0))
        errors = _SamplingErrors(bounds, summary, interval, spread, self.noise)
        steps = (_HESSIAN_ERROR_MARGIN * errors.draw_second_step() for _ in range(_DRAW_COUNT))
        if not all(self.predict_certificate(step) for step in steps):
            return None
        steps = (errors.draw_sampled_step(_TRIAL_VARIANCE) for _ in range(_DRAW_COUNT))
        scale = min(self._compute_largest_scale(step) for step in steps)
        variance = _TRIAL_VARIANCE * (scale / _PARTIAL_ERROR_MARGIN) ** 2
        # One in k rows gives the step the variance (k - 1) * row_variance, in squared errors.
        event_share = min(summary.class_counts) / summary.sampling.pooled_row_count
        has_whole_events = event_share < _SAFETY_FACTOR * compute_whole_event_share(sampling)
        row_variance = min(spread * event_share, 1.0) if has_whole_events else 1.0
        share = max(row_variance / (row_variance + variance), _MINIMUM_SCORE_SHARE)
        spare_variance = _PARTIAL_ERROR_MARGIN**2 * variance - row_variance * (1 / share - 1)
        return ScorePlan(share, 1 / (1 + spare_variance))

    def predict_certificate(self, step: FloatArray) -> bool:
        """Return whether a round that takes `step` is expected to be the last."""
        return self._compute_largest_scale(step) >= 1

    def _compute_largest_scale(self, step: FloatArray) -> float:
        """Estimate the largest multiple of `step` at which a round certifies `tolerance`.

        The events' cross products approximate the information.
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
        self,
        bounds: PredictorBounds,
        summary: Summary,
        interval: int,
        information_spread: float,
        noise: PilotNoise,
    ) -> None:
        self._bounds, self._summary, self._noise = bounds, summary, noise
        self._event_counts = np.maximum(bounds.sum_cells(summary.event_gram @ bounds.constant), 1.0)
        self._generator = np.random.default_rng(0)
        event_share = min(summary.class_counts) / summary.sampling.pooled_row_count
        self._score_variance = (interval - 1) * min(information_spread * event_share, 1.0)
        self._score_variance *= noise.sampling_share
        # The relative variance of the sample's total information.
        self._total_variance = (
            (interval - 1) * information_spread / summary.sampling.pooled_row_count
        )
        # A cell's error from the tasks' own anchors: the noise of one event in each task, and a
        # bias where tasks have few of its events. See journal/three-exchanges.md.
        self._anchor_errors = math.sqrt(noise.anchor_count) / self._event_counts
        if noise.anchor_count:
            self._anchor_errors += 1 / (12 + (self._event_counts / noise.anchor_count) ** 3 / 9)
        weights = bounds.sum_cells(summary.gram @ bounds.constant) / summary.weight_total
        self._cell_shares = np.maximum(weights, 1 / summary.sampling.pooled_row_count)
        # The deviation of a cell's sampling error, relative to that at `interval`: 0 if kept whole.
        intervals = bounds.sum_cells(summary.interval_sums) / summary.weight_total
        ratios = np.clip(intervals / self._cell_shares / (interval - 1), 0.0, 1.0)
        self._cell_scales = np.sqrt(ratios)

    def draw_first_step(self) -> FloatArray:
        """Return the error of a pilot."""
        noise = self._noise
        step = self._draw_step(noise.variance + (0.0 if noise.anchor_count else _PILOT_VARIANCE))
        step += self.draw_sampled_step(self._score_variance)
        if noise.anchor_count:
            step += self._draw_cell_errors(self._anchor_errors)
        return step

    def draw_second_step(self) -> FloatArray:
        """Return the error that remains if the first step is taken with the sample's Hessian.

        A cell's own error is its first step times the relative error of its information. That
        product has a long tail, which few draws would miss, so only its sign is random.
        """
        variance = _LARGEST_PILOT_VARIANCE + self._noise.variance + self._score_variance
        variance *= self._total_variance
        deviations = np.sqrt(variance / (self._event_counts * self._cell_shares))
        sizes = _CELL_ERROR_DEVIATIONS * self._cell_scales * deviations
        step = self._draw_cell_errors(sizes)
        return step + self.draw_sampled_step(len(step) * variance)

    def _draw_cell_errors(self, sizes: FloatArray) -> FloatArray:
        errors = np.sign(self._generator.standard_normal(len(sizes))) * sizes
        return self._bounds.combine_cells(self._bounds.center_cells(errors, self._cell_shares))

    def _draw_step(self, variance: float) -> FloatArray:
        root = self._summary.event_decomposition.inverse_root
        return root @ self._generator.normal(0.0, math.sqrt(max(variance, 0.0)), len(root))

    def draw_sampled_step(self, variance: float) -> FloatArray:
        step = self._draw_step(variance)
        bounds = self._bounds
        shifts = bounds.center_cells(bounds.gather_cells(step), self._cell_shares)
        return step + bounds.combine_cells(shifts * (self._cell_scales - 1))
