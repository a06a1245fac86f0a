"""Each row's log-likelihood in the saturated model, whose mean is the response.

The functions take `(response, weights, dispersion, parameter)`. They import SciPy on first use to
keep this module light.
"""

import math
from typing import Any

import numpy as np

from fewround.model.families.row_math import log
from fewround.protocol.aggregate import FloatArray

_WRIGHT_LIMIT = 600.0  # on |log| of the argument of the Tweedie series; it overflows at 709


def compute_poisson_likelihood(
    response: FloatArray, weights: Any, _dispersion: float, _: float
) -> Any:
    from scipy.special import gammaln

    return weights * (response * (log(response) - 1.0) - gammaln(response + 1.0))


def compute_binomial_likelihood(
    response: FloatArray, weights: Any, _dispersion: float, _: float
) -> Any:
    from scipy.special import gammaln

    # The weights are trials. The binomial coefficient extends to fractional counts.
    failure = 1.0 - response
    entropy = response * log(response) + failure * log(failure)
    orders = gammaln(weights * response + 1.0) + gammaln(weights * failure + 1.0)
    return weights * entropy + (gammaln(weights + 1.0) - orders)


def compute_gamma_likelihood(
    response: FloatArray, weights: Any, dispersion: float, _: float
) -> Any:
    shape = weights / dispersion
    return 0.5 * log(shape / math.tau) - _compute_stirling_remainder(shape) - log(response)


def _compute_stirling_remainder(value: Any) -> Any:
    """Return log Γ(value) minus Stirling's approximation, without cancellation at large values."""
    from scipy.special import gammaln

    small, reciprocal = np.minimum(value, 100.0), 1.0 / np.maximum(value, 100.0)
    difference = gammaln(small) - (small - 0.5) * log(small) + small - 0.5 * math.log(math.tau)
    series = reciprocal * (1 / 12 - reciprocal**2 * (1 / 360 - reciprocal**2 / 1260))
    return np.where(value < 100.0, difference, series)


def compute_tweedie_likelihood(
    response: FloatArray, weights: Any, dispersion: float, power: float
) -> Any:
    from scipy.special import log_wright_bessel

    shape = (2.0 - power) / (power - 1.0)
    rate = weights * response ** (2.0 - power) / (dispersion * (2.0 - power))
    log_argument = log(rate) + shape * log(rate * shape)
    is_extreme = np.abs(log_argument) > _WRIGHT_LIMIT
    series = log_wright_bessel(shape, 0.0, np.exp(np.where(is_extreme, 0.0, log_argument)))
    is_extreme |= ~np.isfinite(series)  # SciPy overflows for some arguments from a shape of 65
    series[is_extreme] = _sum_wright_series(log_argument[is_extreme], rate[is_extreme], shape)
    return series - rate * (1.0 + shape) - log(response)


def _sum_wright_series(log_argument: FloatArray, peak: FloatArray, shape: float) -> Any:
    """Return log Σ_j argument**j / (j! Γ(shape j)) from the terms around j = `peak`.

    Terms half a standard deviation apart give the sum of a wide, smooth peak to rounding.
    """
    from scipy.special import gammaln

    stride = np.maximum(np.floor(np.sqrt(peak / (1.0 + shape)) / 2.0), 1.0)
    total = np.full(len(peak), -np.inf)
    for distance in range(-32, 33) if len(peak) else ():
        index = np.maximum(np.round(peak) + distance * stride, 0.0)
        term = index * log_argument - gammaln(index + 1.0) - gammaln(shape * index)
        total = np.logaddexp(total, term)
    return total + np.log(stride)


def compute_gaussian_likelihood(
    response: FloatArray, weights: Any, dispersion: float, _: float
) -> Any:
    return np.broadcast_to(-0.5 * log(2.0 * math.pi * dispersion / weights), response.shape)


def compute_negative_binomial_likelihood(
    response: FloatArray, weights: Any, _dispersion: float, shape: float
) -> Any:
    remainder = _compute_stirling_remainder(response + shape) - _compute_stirling_remainder(shape)
    correction = remainder - 0.5 * np.log1p(response / shape)
    return compute_poisson_likelihood(response, weights, 1.0, 0.0) + weights * correction
