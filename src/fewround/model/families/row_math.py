"""The operations that row functions share. They accept arrays and the kernels' traced values."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

RowTerms = tuple[Any, Any, Any, Any, Any]  # see `model.families`

# The lower limit on means and on arguments of `log`, so that 0 * log(0) is 0.
TINY = 1e-300


def log(value: Any) -> Any:
    return np.log(np.maximum(value, TINY))


@functools.singledispatch
def multiply_lazily(factor: Any, compute: Callable[[], Any]) -> Any:
    """Return `factor * compute()`. Kernels skip `compute` for runs of rows whose factor is zero."""
    return factor * compute()


def evaluate_polynomial(coefficients: Sequence[float], x: Any) -> Any:
    """Estrin's scheme: its chain of dependent instructions is logarithmic in the degree."""
    terms: list[Any] = list(coefficients)
    while len(terms) > 1:
        pairs = [low + high * x for low, high in zip(terms[::2], terms[1::2], strict=False)]
        terms, x = pairs + terms[2 * len(pairs) :], x * x
    return terms[0]
