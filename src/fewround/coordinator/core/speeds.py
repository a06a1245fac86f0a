"""Each worker's speed relative to the median one, by which rows are balanced."""

import math
import statistics
from collections.abc import Mapping

_MAXIMUM_SMOOTHING = 0.25
# Moved rows must be packed again, so noisy samples are smoothed until a speed has this error.
_SPEED_ERROR = 0.03
_NOISE_SMOOTHING = 0.1
_SUDDEN_LOSS_RATIO = 0.25  # to the median speed
_MINIMUM_SCAN_SECONDS = 0.05  # of the median worker; a shorter scan has mostly fixed costs


def adjust_speeds(
    speeds: Mapping[str, float], row_counts: Mapping[str, int], scan_seconds: Mapping[str, float]
) -> Mapping[str, float]:
    """Return `speeds`, lowered for each worker that has just scanned its new rows slowly.

    A scan reads and hashes each new file, so it shows how busy a worker's host is at this moment.
    """
    seconds = {name: scan_seconds[name] for name in row_counts if scan_seconds.get(name)}
    if statistics.median(seconds.values() or [0.0]) < _MINIMUM_SCAN_SECONDS:
        return speeds
    costs = {name: seconds[name] / row_counts[name] for name in seconds}
    median = statistics.median(costs.values())
    lowered = {
        name: min(speeds.get(name, 1.0), max(median / cost, _SUDDEN_LOSS_RATIO))
        for name, cost in costs.items()
        if cost > median
    }
    return {**speeds, **lowered}


class SpeedEstimates:
    def __init__(self) -> None:
        self.speeds: dict[str, float] = {}
        self._last_samples: dict[str, float] = {}  # by worker, the logarithm of a relative speed
        self._noise_variance: float | None = None  # of such a sample
        self._once_fast_workers: set[str] = set()

    def record_rates(self, rows_per_second: Mapping[str, float]) -> None:
        """Add one exchange's samples. A worker's first only helps to measure the noise.

        A sudden loss of speed is left to `SlowWorkers`, since rows that move would not all return.
        """
        median, samples = statistics.median(rows_per_second.values() or [1.0]), {}
        for name, rate in rows_per_second.items():
            if rate >= _SUDDEN_LOSS_RATIO * median:
                self._once_fast_workers.add(name)
            elif name in self._once_fast_workers:
                continue
            samples[name] = math.log(rate / median)
        repeated = samples.keys() & self._last_samples.keys()
        changes = [samples[name] - self._last_samples[name] for name in repeated]
        self._last_samples |= samples
        if changes:
            smoothing = self._update_smoothing(statistics.fmean(item**2 / 2 for item in changes))
        for name, sample in samples.items():
            speed = self.speeds.setdefault(name, 1.0)
            if name in repeated:
                self.speeds[name] *= (math.exp(sample) / speed) ** smoothing

    def _update_smoothing(self, variance: float) -> float:
        """Return the weight of a new sample. With weight w, w / 2 of the variance remains."""
        known = variance if self._noise_variance is None else self._noise_variance
        self._noise_variance = known + _NOISE_SMOOTHING * (variance - known)
        return min(_MAXIMUM_SMOOTHING, 2 * _SPEED_ERROR**2 / max(self._noise_variance, 1e-12))
