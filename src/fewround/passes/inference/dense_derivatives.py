"""The derivatives of each family's loss, deliberately written a second time for `dense_sums`.

They follow from the variance functions, and share no code with `families.row_functions`.
"""

from typing import Any

import numpy as np

from fewround.errors import RefusalError
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.specification import ModelSpecification

# The families whose derivatives this module has, with their links.
_LINKS = {
    **dict.fromkeys(["poisson", "gamma", "tweedie", "negative_binomial"], ("log",)),
    "binomial": ("logit", "probit", "cloglog"),
    "gaussian": ("identity",),
}
_SATURATED_PREDICTOR = 300.0


def check_family_is_supported(specification: ModelSpecification) -> None:
    if specification.link not in _LINKS.get(specification.family, ()):
        message = (
            f"The recomputation has no formulas for the family {specification.family!r} with the"
            f" link {specification.link!r}. Verify the fit without recomputation."
        )
        raise RefusalError("invalid_model", message, ["family"])


def evaluate_rows(
    specification: ModelSpecification, y: FloatArray, predictor: FloatArray
) -> tuple[Any, Any, Any, Any, Any]:
    """Return each row's score, observed and expected information, deviance and Pearson term."""
    if specification.family == "gaussian":
        return y - predictor, 1.0, 1.0, (y - predictor) ** 2, (y - predictor) ** 2
    if specification.link in ("probit", "cloglog"):
        return _evaluate_binomial_link(specification.link, y, predictor)
    # A mean that underflows at a response of 0 would give 0 / 0.
    predictor = np.where(y == 0, np.maximum(predictor, -_SATURATED_PREDICTOR), predictor)
    if specification.family == "binomial":
        predictor = np.where(y == 1, np.minimum(predictor, _SATURATED_PREDICTOR), predictor)
        mean, complement = 1 / (1 + np.exp(-predictor)), 1 / (1 + np.exp(predictor))
        variance = mean * complement
        deviance = 2 * (_weigh_log_ratio(y, mean) + _weigh_log_ratio(1 - y, complement))
        return y - mean, variance, variance, deviance, (y - mean) ** 2 / variance
    mean = np.exp(predictor)
    variance, elasticity, deviance = _evaluate_log_link(specification, y, mean)
    score, expected = (y - mean) * mean / variance, mean * mean / variance
    # Rounding can cancel this to zero, and a row without information would lose its score.
    observed = np.maximum(expected + score * (elasticity - 1), 1e-15 * expected)
    return score, observed, expected, deviance, (y - mean) ** 2 / variance


def _evaluate_binomial_link(
    link: str, y: FloatArray, predictor: FloatArray
) -> tuple[Any, Any, Any, Any, Any]:
    """Work with the logarithms of the mean, its complement and its derivative, the density."""
    from scipy.special import log_ndtr, xlogy

    if link == "probit":
        log_mean, log_complement = log_ndtr(predictor), log_ndtr(-predictor)
        log_density, density_slope = -(predictor**2 + np.log(2 * np.pi)) / 2, -predictor
    else:
        hazard = np.exp(np.clip(predictor, -600.0, 600.0))
        log_mean, log_complement = np.log(-np.expm1(-hazard)), -hazard
        log_density, density_slope = np.log(hazard) - hazard, 1 - hazard
    rise = np.exp(log_density - log_mean)
    fall = np.exp(log_density - log_complement) if link == "probit" else -log_complement
    score, expected = y * rise - (1 - y) * fall, np.maximum(rise * fall, 1e-300)
    observed = y * rise * (rise - density_slope) + (1 - y) * fall * (fall + density_slope)
    deviance = xlogy(y, y) + xlogy(1 - y, 1 - y) - y * log_mean - (1 - y) * log_complement
    return (
        score,
        np.maximum(observed, 1e-15 * expected),
        expected,
        2 * deviance,
        score**2 / expected,
    )


def _evaluate_log_link(
    specification: ModelSpecification, y: FloatArray, mean: FloatArray
) -> tuple[Any, Any, Any]:
    """Return the variance, d log(variance) / d log(mean), and the unit deviance."""
    if specification.family == "gamma":
        return mean * mean, 2.0, 2 * (y / mean - np.log(y / mean) - 1)
    if isinstance(power := specification.power, int | float):
        variance = mean**power
        saturated = y ** (2 - power) / ((1 - power) * (2 - power))
        fitted = mean / variance * (y / (1 - power) - mean / (2 - power))
        return variance, power, 2 * (saturated - fitted)
    if isinstance(shape := specification.shape, int | float):
        excess = (y - mean) / (mean + shape)  # the ratio of the shifted values, minus 1
        log_ratio = np.where(excess > -0.5, np.log1p(excess), np.log((y + shape) / (mean + shape)))
        deviance = 2 * (_weigh_log_ratio(y, mean) - (y + shape) * log_ratio)
        return mean + mean * mean / shape, 1 + mean / (mean + shape), deviance
    assert specification.family == "poisson"
    return mean, 1.0, 2 * (_weigh_log_ratio(y, mean) - y + mean)


def _weigh_log_ratio(numerator: Any, denominator: Any) -> Any:
    """Return numerator * log(numerator / denominator), which is 0 where `numerator` is."""
    return numerator * np.log(np.where(numerator > 0, numerator / denominator, 1.0))
