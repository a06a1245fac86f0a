"""Each family's row function, compiled to a loop over a tile."""

import functools
from collections.abc import Callable
from typing import Any

from numba.extending import overload

from fewround.kernels.elementary import compute_exp, compute_log
from fewround.kernels.intrinsics import CALLBACK_SIGNATURE, Pointer
from fewround.kernels.jit import OPTIONS, compile_callback, define_inline
from fewround.kernels.tile import (
    COLUMN_STRIDE,
    DEVIANCE,
    EXPECTED,
    EXPOSURE,
    OBSERVED,
    PEARSON,
    PREDICTOR,
    RESPONSE,
    SCORE,
    WEIGHTS,
)
from fewround.model import families

_INLINE = {**OPTIONS, "forceinline": True}
overload(families.exp, _INLINE, strict=False)(lambda value: compute_exp)
overload(families.log, _INLINE, strict=False)(lambda value: compute_log)


@functools.cache
def compile_loss(row_function: Callable[..., families.RowTerms]) -> Any:
    """Return a callback that fills a tile's weighted score, information, deviance and Pearson."""
    define_inline(row_function)

    def evaluate_tile(tile: Pointer, count: int, parameter: float) -> None:
        for row in range(count):
            exposure = tile[EXPOSURE * COLUMN_STRIDE + row]
            weight = tile[WEIGHTS * COLUMN_STRIDE + row]
            score, observed, expected, deviance, pearson = row_function(
                tile[RESPONSE * COLUMN_STRIDE + row],
                tile[PREDICTOR * COLUMN_STRIDE + row],
                exposure,
                parameter,
            )
            # A selection, not a product: the terms of a row that adds nothing may be infinite.
            is_counted = (exposure != 0.0) & (weight != 0.0)
            tile[SCORE * COLUMN_STRIDE + row] = weight * score if is_counted else 0.0
            tile[OBSERVED * COLUMN_STRIDE + row] = weight * observed if is_counted else 0.0
            tile[EXPECTED * COLUMN_STRIDE + row] = weight * expected if is_counted else 0.0
            tile[DEVIANCE * COLUMN_STRIDE + row] = weight * deviance if is_counted else 0.0
            tile[PEARSON * COLUMN_STRIDE + row] = weight * pearson if is_counted else 0.0

    return compile_callback(evaluate_tile, row_function.__name__, CALLBACK_SIGNATURE)
