"""The loss of one row and its derivatives, for each family with its default link.

A row function takes `(response, predictor, exposure, parameter)`, where `predictor` includes the
offset but not `log(exposure)`. It returns, for a unit weight and unit dispersion:

    score                  -f'
    observed information   f''
    expected information   E[f'']
    deviance               2 f
    Pearson term           (response - mean)**2 / variance

where the loss f is half the unit deviance and derivatives are in the predictor. Row functions are
NumPy expressions of arithmetic, `exp`, `log`, `minimum` and `maximum`: they accept arrays, and the
kernels compile the same code to vector instructions.
"""

from typing import Any

import numpy as np

from fewround.model.families.row_math import TINY, RowTerms, log, multiply_lazily

_LOGIT_LIMIT = 300.0  # beyond it the binomial loss is linear to rounding
# An outlier's predictor can be beyond this at the estimate, on a side where the loss is linear.
# The score and the deviance stay exact there, and the Pearson term is capped.
_LOG_MEAN_LIMIT = 600.0


def _compute_log_ratio(ratio: Any, excess: Any) -> Any:
    """Return log(`ratio`), with the digits near 1 that only `excess` = `ratio` - 1 retains."""
    return log(ratio) + (np.minimum(excess, 1.0) - (np.minimum(ratio, 2.0) - 1.0))


def evaluate_poisson(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    limited = np.maximum(predictor, -_LOG_MEAN_LIMIT)
    mean = exposure * np.exp(limited) + TINY
    residual = response - mean
    precision = 1.0 / mean
    gain = multiply_lazily(response, lambda: log(response * precision) + (limited - predictor))
    return residual, mean, mean, 2.0 * (gain - residual), residual * precision * residual


def evaluate_binomial(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    limited = np.minimum(np.maximum(predictor, -_LOGIT_LIMIT), _LOGIT_LIMIT)
    odds = exposure * np.exp(limited) + TINY
    complement = 1.0 / (1.0 + odds)
    mean = odds * complement
    variance = mean * complement
    precision = 1.0 / variance
    failure = 1.0 - response
    residual = response * complement - failure * mean  # no cancellation as the mean nears 1
    loss = multiply_lazily(response, lambda: log(response * complement * precision))
    loss = loss + failure * log(failure * (1.0 + odds)) + residual * (limited - predictor)
    return residual, variance, variance, 2.0 * loss, residual * precision * residual


def evaluate_gamma(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    limited = np.minimum(predictor, _LOG_MEAN_LIMIT)
    ratio = response / (exposure * np.exp(limited) + TINY)
    score = ratio - 1.0
    return score, ratio, 1.0, 2.0 * (score - log(ratio) + (predictor - limited)), score * score


def evaluate_tweedie(response: Any, predictor: Any, exposure: Any, power: float) -> RowTerms:
    mean = exposure * np.exp(predictor) + TINY
    order = 2.0 - power
    expected = np.exp(order * (predictor + log(exposure)))  # mean**(2 - power)
    ratio = response / mean
    score = expected * (ratio - 1.0)
    observed = expected * (order + (power - 1.0) * ratio)
    saturated = multiply_lazily(response, lambda: np.exp((1.0 - power) * log(response)))
    deviance = (order * ratio * expected + (power - 1.0) * expected - saturated) * (
        2.0 / (order * (power - 1.0))
    )
    return score, observed, expected, deviance, score * (ratio - 1.0)


def evaluate_gaussian(response: Any, predictor: Any, _exposure: Any, _: float) -> RowTerms:
    residual = response - predictor
    return residual, 1.0, 1.0, residual * residual, residual * residual


def evaluate_negative_binomial(
    response: Any, predictor: Any, exposure: Any, shape: float
) -> RowTerms:
    limited = np.minimum(np.maximum(predictor, -_LOG_MEAN_LIMIT), _LOG_MEAN_LIMIT)
    mean = exposure * np.exp(limited) + TINY
    precision = 1.0 / mean
    reciprocal = 1.0 / (mean + shape)
    ratio = (response + shape) * reciprocal
    residual = response - mean
    score = residual * shape * reciprocal
    expected = mean * shape * reciprocal
    gain = multiply_lazily(response, lambda: log(response * precision / ratio))
    loss = (
        gain
        - shape * _compute_log_ratio(ratio, residual * reciprocal)
        + score * (limited - predictor)
    )
    return score, expected * ratio, expected, 2.0 * loss, score * precision * residual
