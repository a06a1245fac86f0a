"""The binomial row functions of the probit and cloglog links, and their curvature rates.

Beyond each limit below, a row on the side of its response adds less than 1e-120 to any sum, so the
rate at the limit covers all larger predictors.
"""

import functools
import math
from typing import Any

import numpy as np

from fewround.model.families.row_math import (
    TINY,
    RowTerms,
    evaluate_polynomial,
    log,
    multiply_lazily,
)

_PROBIT_LIMIT = 30.0
_HAZARD_LIMIT = 300.0
_LOG_HAZARD_RANGE = (-300.0, 100.0)
MILLS_SCALE, _MILLS_DEGREE = 4.0, 21  # the relative error is below 1e-14
_SERIES_LIMIT = 0.25
# Of t / (exp(t) - 1) - 1 + t / 2, over t**2, in powers of t**2.
_HAZARD_SERIES = (1 / 12, -1 / 720, 1 / 30240, -1 / 1209600, 1 / 47900160)


def evaluate_probit(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    """The tail is the less probable outcome, and a ratio is the density over a probability."""
    predictor = predictor + multiply_lazily(
        _indicate_positive(_get_magnitude(exposure - 1.0)), lambda: log(exposure)
    )
    distance, is_positive = _get_magnitude(predictor), _indicate_positive(predictor)
    tail_share = is_positive * (1.0 - response) + (1.0 - is_positive) * response
    body_share = 1.0 - tail_share
    reciprocal = 1.0 / (distance + MILLS_SCALE)
    position = 1.0 - 2.0 * MILLS_SCALE * reciprocal
    mills_ratio = reciprocal * evaluate_polynomial(fit_mills_ratio(), position)
    limited = np.minimum(distance, _PROBIT_LIMIT)
    density = np.exp(-0.5 * limited * limited) * (1.0 / math.sqrt(math.tau))
    tail = density * mills_ratio
    tail_ratio, body_ratio = 1.0 / mills_ratio, density / (1.0 - tail)
    score = (2.0 * is_positive - 1.0) * (body_share * body_ratio - tail_share * tail_ratio)
    # The limits are those of the exact value, which cancels far in the tail.
    tail_information = np.minimum(np.maximum(tail_ratio * (tail_ratio - distance), 0.6), 1.0)
    observed = body_share * body_ratio * (body_ratio + limited) + tail_share * tail_information
    tail_loss = multiply_lazily(
        tail_share, lambda: 0.5 * (distance * distance + math.log(math.tau)) + log(tail_ratio)
    )
    loss = _compute_negative_entropy(response) + tail_loss - body_share * log(1.0 - tail)
    residual = tail_share - tail
    pearson = residual / (tail * (1.0 - tail)) * residual
    return score, observed, body_ratio * tail_ratio, 2.0 * loss, pearson


def evaluate_cloglog(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    """With the hazard t, a failure has the score -t, and a success t / (exp(t) - 1)."""
    raised = np.maximum(predictor, _LOG_HAZARD_RANGE[0])
    hazard = exposure * np.exp(np.minimum(raised, _LOG_HAZARD_RANGE[1])) + TINY
    limited, small = np.minimum(hazard, _HAZARD_LIMIT), np.minimum(hazard, _SERIES_LIMIT)
    large, is_large = np.maximum(limited, _SERIES_LIMIT), _indicate_positive(hazard - _SERIES_LIMIT)
    series = small * small * evaluate_polynomial(_HAZARD_SERIES, small * small)
    large_score = multiply_lazily(is_large, lambda: large / (np.exp(large) - 1.0))
    success_score = large_score + (1.0 - is_large) * (1.0 - 0.5 * small + series)
    excess = large_score + is_large * (large - 1.0) + (1.0 - is_large) * (0.5 * small + series)
    failure, total = 1.0 - response, hazard + success_score  # the mean is hazard / total
    score = response * success_score - failure * hazard
    observed = response * success_score * excess + failure * hazard
    loss = multiply_lazily(response, lambda: log(total / hazard) + (raised - predictor))
    loss = loss + failure * hazard + _compute_negative_entropy(response)
    expected = limited * success_score
    return score, observed, expected, 2.0 * loss, score / (hazard * success_score) * score


def bound_probit_rate(lower: float, upper: float) -> float:
    return min(max(-lower, upper), _PROBIT_LIMIT) + 0.35


def bound_cloglog_rate(_lower: float, upper: float) -> float:
    return math.exp(min(max(upper, 0.0), math.log(_HAZARD_LIMIT)))


def _get_magnitude(value: Any) -> Any:
    return np.maximum(value, 0.0 - value)


def _indicate_positive(value: Any) -> Any:
    return np.minimum(np.maximum(value, 0.0), 2.0**-1000) * 2.0**1000


def _compute_negative_entropy(response: Any) -> Any:
    failure = 1.0 - response
    return multiply_lazily(
        response * failure,
        lambda: log(response) / (failure + TINY) + log(failure) / (response + TINY),
    )


@functools.cache
def fit_mills_ratio() -> list[float]:
    """Return (x + s) (1 - Φ(x)) / φ(x) as a polynomial in (x - s) / (x + s), for all x >= 0."""
    from scipy.special import erfcx

    def compute_value(position: Any) -> Any:
        x = MILLS_SCALE * (1 + position) / (1 - position)
        return (x + MILLS_SCALE) * math.sqrt(math.pi / 2) * erfcx(x / math.sqrt(2))

    series = np.polynomial.chebyshev.chebinterpolate(compute_value, _MILLS_DEGREE)
    return list(map(float, np.polynomial.chebyshev.cheb2poly(series)))
