"""The 95% interval of a group's actual over expected total, with the expected one as known."""

import math
from dataclasses import dataclass

from scipy.special import gammaincinv

from fewround.protocol.results import NORMAL_QUANTILE

_TAIL = 0.025


@dataclass(frozen=True, slots=True)
class RatioIntervals:
    family: str
    dispersion: float

    def compute_interval(
        self, actual: float, expected: float, unit_variance: float
    ) -> tuple[float, float] | None:
        """`unit_variance` is that of `actual` at a dispersion of 1, if the model is right.

        A total that can be 0 counts as a multiple of a Poisson variable with that variance, and has
        Garwood's exact interval. Normal intervals would flag most sparse cells with a claim.
        """
        variance = self.dispersion * unit_variance
        if not (expected and 0 < variance < math.inf):
            return None
        ratio, count = actual / expected, expected * (expected / variance)
        if self.family == "gaussian":
            margin = NORMAL_QUANTILE * math.sqrt(variance) / abs(expected)
            ends = ratio - margin, ratio + margin
        elif self.family == "gamma":
            lower, upper = (_find_quantile(count, x) or math.nan for x in (_TAIL, 1 - _TAIL))
            ends = ratio * count / upper, ratio * count / lower
        elif count:
            lower = _find_quantile(ratio * count, _TAIL) if ratio else 0.0
            ends = lower / count, _find_quantile(ratio * count + 1, 1 - _TAIL) / count
        else:
            return None
        return ends if all(map(math.isfinite, ends)) else None


def _find_quantile(shape: float, probability: float) -> float:
    return float(gammaincinv(shape, probability))
