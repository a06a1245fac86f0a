"""Newton's method in the logarithms of estimated strengths, for any marginal likelihood."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fewround.model.design.penalty import Mask, PenaltyGroup
from fewround.protocol.aggregate import FloatArray

_LOG_STEP_LIMIT, LOG_STEP_TOLERANCE = 3.0, 1e-4
_GRADIENT_TOLERANCE = 1e-8  # in degrees of freedom
CRITERION_TOLERANCE = 1e-6  # a smaller difference of the criterion is a tie
_SAME_MAXIMUM_LOG_DISTANCE = 0.2  # a search that comes this near a known maximum ends
_FLAT_CURVATURE = 0.05  # below it, a rising strength takes the longest step
_ITERATION_LIMIT = 60
_CLUSTER_LOG_GAP = 6.0  # between the ratios of information to weight of a smooth term's curves


@dataclass(frozen=True, slots=True)
class Criterion:
    """Minus twice the log marginal likelihood, with its derivatives in the log strengths."""

    logs: FloatArray
    value: float
    gradient: FloatArray
    hessian: FloatArray
    moment_logs: FloatArray  # at which each group's penalty would equal its degrees of freedom


def list_cluster_logs(
    groups: Sequence[PenaltyGroup], ratios: Sequence[FloatArray]
) -> list[list[float]]:
    """Return the median log of each cluster of `ratios`, for each smooth group that has several.

    A curve is shrunk once the strength exceeds its ratio of information to weight. The ratio of an
    outlier's curve is far from the others, and the criterion can have a maximum for each cluster.
    Outliers on both sides can dominate every ratio. A gap in the weights then adds a cluster.
    """
    medians = []
    for group, group_ratios in zip(groups, ratios, strict=True):
        logs = np.sort(np.log(group_ratios))
        clusters = np.split(logs, np.flatnonzero(np.diff(logs) > _CLUSTER_LOG_GAP) + 1)
        weight_gap = np.diff(np.sort(np.log(group.weights))).max(initial=0.0)
        if len(clusters) == 1 and weight_gap > _CLUSTER_LOG_GAP:
            clusters = [logs - weight_gap, logs]
        is_split = group.is_smooth and len(clusters) > 1
        medians.append([float(np.median(cluster)) for cluster in clusters if is_split])
    return medians


def measure_cluster_spreads(cluster_logs: list[list[float]]) -> FloatArray:
    """Return how far each group's lowest cluster is below its highest, which sets the mean."""
    return np.array([logs[-1] - logs[0] if logs else 0.0 for logs in cluster_logs])


class StrengthSearch:
    """A subclass evaluates the criterion."""

    _log_step_tolerance = LOG_STEP_TOLERANCE

    def __init__(self, lower: FloatArray, upper: FloatArray, has_rank: Mask) -> None:
        """Each log strength has a `lower` and an `upper` limit, and `has_rank` if it matters."""
        self._lower, self._upper, self._has_rank = lower, upper, has_rank

    def _evaluate_likelihood(self, logs: FloatArray) -> Criterion | None:
        """Return the criterion at `logs`, clipped to their limits, or None if it has no value."""
        raise NotImplementedError

    def find_highest_maximum(
        self, best: Criterion, start: FloatArray, is_smooth: Mask
    ) -> Criterion:
        """Return the local maximum `best`, or a higher one. `start` shrinks no credibility term."""
        for logs in self._list_starts(start, is_smooth):
            best = self._choose_higher_maximum(best, logs)
        return best

    def search_clusters(self, best: Criterion, cluster_logs: list[list[float]]) -> Criterion:
        """Return `best`, or a higher maximum from a start with one strength at a lower cluster.

        A higher strength gains only the logarithm of the prior, and a round's model cannot judge it
        once an outlier is saturated.
        """
        for index, group_logs in enumerate(cluster_logs):
            for log in group_logs:
                if log < best.logs[index]:
                    logs = best.logs.copy()
                    logs[index] = log
                    best = self._choose_higher_maximum(best, logs)
        return best

    def _choose_higher_maximum(self, best: Criterion, logs: FloatArray) -> Criterion:
        other = self.find_local_maximum(logs, best)
        return other if other and other.value < best.value - CRITERION_TOLERANCE else best

    def _list_starts(self, start: FloatArray, is_smooth: Mask) -> list[FloatArray]:
        """Return moment estimates: of all groups, and without each one that has credibility.

        Groups that can explain the same variation, such as levels and their uncentred slopes, give
        the likelihood a maximum for each explanation.
        """
        points = [start]
        if len(start) > 1:
            points += list(np.where(np.eye(len(start))[~is_smooth], self._upper, start))
        return [
            np.where(criterion.logs == self._upper, self._upper, criterion.moment_logs)
            for criterion in filter(None, map(self._evaluate_likelihood, points))
        ]

    def find_local_maximum(
        self, logs: FloatArray, known: Criterion | None = None
    ) -> Criterion | None:
        if (criterion := self._evaluate_likelihood(logs)) is None:
            return None
        for _ in range(_ITERATION_LIMIT):
            if known and np.abs(criterion.logs - known.logs).max() < _SAME_MAXIMUM_LOG_DISTANCE:
                return known
            if (trial := self._take_step(criterion)) is None:
                break
            criterion = trial
        # The criterion is flat near a variance of 0, so the search can stop anywhere short of it.
        for is_moved in np.diag((criterion.logs < self._upper) & self._has_rank):
            if (criterion.hessian.diagonal()[is_moved] < 1).any():
                trial = self._evaluate_likelihood(np.where(is_moved, self._upper, criterion.logs))
                if trial is not None and trial.value < criterion.value + CRITERION_TOLERANCE:
                    criterion = trial
        return criterion

    def _take_step(self, criterion: Criterion) -> Criterion | None:
        """Return a lower criterion along Newton's step, or None at a minimum."""
        change, changes = self._compute_change(criterion), []
        # Toward a variance of 0 the criterion falls like exp(-log), so Newton's step is only 1.
        is_flat = (np.abs(change - 1) < 0.2) & (criterion.hessian.diagonal() < _FLAT_CURVATURE)
        if is_flat.any():
            changes.append(np.where(is_flat, _LOG_STEP_LIMIT, change))
        while np.abs(change).max() > self._log_step_tolerance:
            changes.append(change)
            change = change / 4
        trials = filter(None, (self._evaluate_likelihood(criterion.logs + x) for x in changes))
        return next((trial for trial in trials if trial.value < criterion.value), None)

    def _compute_change(self, criterion: Criterion) -> FloatArray:
        """Return Newton's step, with negative curvature reversed and limits respected."""
        logs, gradient, change = criterion.logs, criterion.gradient, np.zeros(len(self._lower))
        is_free = np.where(gradient > 0, logs > self._lower + 1e-9, logs < self._upper - 1e-9)
        if (np.abs(gradient) > _GRADIENT_TOLERANCE)[is_free].any():
            values, vectors = np.linalg.eigh(criterion.hessian[np.ix_(is_free, is_free)])
            components = gradient[is_free] @ vectors / np.maximum(np.abs(values), 1e-12)
            change[is_free] = -vectors @ np.clip(components, -_LOG_STEP_LIMIT, _LOG_STEP_LIMIT)
        return change
