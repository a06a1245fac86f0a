"""The link functions, which map a mean to the linear predictor. They import SciPy on first use."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np


@dataclass(frozen=True, slots=True)
class Link:
    apply: Callable[[Any], Any]
    invert: Callable[[Any], Any]
    compute_slope: Callable[[float], float]  # d mean / d predictor, given the mean


def _apply_probit(mean: Any) -> Any:
    from scipy.special import ndtri

    return ndtri(mean)


def _invert_probit(predictor: Any) -> Any:
    from scipy.special import ndtr

    return ndtr(predictor)


LINKS = {
    "identity": Link(lambda mean: mean, lambda predictor: predictor, lambda _: 1.0),
    "log": Link(np.log, np.exp, lambda mean: mean),
    "logit": Link(
        lambda mean: np.log(mean) - np.log1p(-mean),
        lambda predictor: np.exp(-np.logaddexp(0.0, -predictor)),
        lambda mean: mean * (1 - mean),
    ),
    "probit": Link(
        _apply_probit,
        _invert_probit,
        lambda mean: math.exp(-(_apply_probit(mean) ** 2) / 2) / math.sqrt(math.tau),
    ),
    "cloglog": Link(
        lambda mean: np.log(-np.log1p(-mean)),
        lambda predictor: -np.expm1(-np.exp(np.minimum(predictor, 100.0))),
        lambda mean: (mean - 1) * math.log1p(-mean),
    ),
}
