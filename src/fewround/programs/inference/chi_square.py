"""The upper tail of a weighted sum of squared standard normal variables."""

import cmath
import math

import numpy as np
from scipy.special import chdtrc

from fewround.protocol.aggregate import FloatArray

# Steeper than 45 degrees, so that the integrand falls both near the saddlepoint and far from it.
_CONTOUR_DIRECTION = cmath.exp(0.4j * math.pi)
_EQUAL_WEIGHT_SHARE = 1 - 1e-9


def compute_tail_probability(value: float, weights: FloatArray) -> float:
    """Return the probability that Σ `weights` z² exceeds `value`. A weight must be positive.

    It inverts the moment generating function along a ray from the saddlepoint, where nothing
    cancels, so small probabilities have a small relative error too.
    """
    from scipy.integrate import quad  # 0.2 s, which tests without a penalty do not need
    from scipy.optimize import brentq

    value, weights = value / weights.max(), weights / weights.max()
    if weights.min() >= _EQUAL_WEIGHT_SHARE:
        return float(chdtrc(len(weights), value))
    if value < 1e-12 or not chdtrc(len(weights), value):
        return float(value < 1)

    def compute_exponent(point: complex) -> complex:
        return complex(-np.log(1 - 2 * point * weights).sum() / 2 - point * value - np.log(point))

    def compute_slope(point: float) -> float:
        return float((weights / (1 - 2 * point * weights)).sum() - value - 1 / point)

    # Below the mean, the saddlepoint left of the pole at 0 gives the lower tail.
    is_upper = value > weights.sum()
    interval = (1e-12, 0.5 - 1e-15) if is_upper else (-(len(weights) + 2) / value, -1e-12)
    center = brentq(compute_slope, *interval)
    curvature = 2 * np.square(weights / (1 - 2 * center * weights)).sum() + center**-2
    direction, peak = _CONTOUR_DIRECTION / math.sqrt(curvature), compute_exponent(complex(center))

    def compute_integrand(length: float) -> float:
        return (cmath.exp(compute_exponent(center + length * direction) - peak) * direction).imag

    tail = math.exp(peak.real) * quad(compute_integrand, 0, math.inf, epsabs=0, epsrel=1e-8)[0]
    return float(tail / math.pi if is_upper else 1 - tail / math.pi)
