"""Each family's row function, compiled to a loop over a tile."""

import functools
from typing import Any

from numba import types
from numba.core import cgutils

from fewround.kernels.intrinsics import Pointer, define_intrinsic
from fewround.kernels.jit import compile_callback
from fewround.kernels.tile import (
    COLUMN_STRIDE,
    EXPECTED,
    EXPOSURE,
    OBSERVED,
    PREDICTOR,
    RESPONSE,
    SCORE,
    WEIGHTS,
)
from fewround.kernels.tracing import FLOATS, TRACED_LANE_COUNT, Traced
from fewround.kernels.vector_ir import FLOAT, add_lanes, emit_loop, load_vector, store_vector
from fewround.model.families import FAMILIES

TOTAL_COUNT = 4  # the score, observed information, deviance and Pearson term
_POINTER = types.CPointer(types.float64)
_SIGNATURE = types.void(_POINTER, types.intp, types.float64, _POINTER)


@functools.cache
def compile_loss(family_name: str) -> Any:
    """Return the callback `(tile, row_count, parameter, totals)` of a family.

    It writes the weighted score and information of each row, and zeros up to the next multiple of
    `TRACED_LANE_COUNT`. It adds the sums of the rows to `totals`.
    """
    family_index = [family.name for family in FAMILIES].index(family_name)

    def evaluate_tile(tile: Pointer, count: int, parameter: float, totals: Pointer) -> None:
        _evaluate_tile(family_index, tile, count, parameter, totals)

    return compile_callback(evaluate_tile, family_name, _SIGNATURE)


@define_intrinsic(prefer_literal=True)
def _evaluate_tile(
    _: Any, family_index: Any, _tile: Any, _count: Any, _parameter: Any, _totals: Any
) -> Any:
    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        _trace_tile(builder, FAMILIES[family_index.literal_value].row_function, *arguments[1:])

    return _SIGNATURE.return_type(family_index, *_SIGNATURE.args), generate


def _trace_tile(
    builder: Any, row_function: Any, tile: Any, count: Any, parameter: Any, output: Any
) -> None:
    def locate(column: int, row: Any) -> Any:
        return builder.gep(tile, [builder.add(row, row.type(column * COLUMN_STRIDE))])

    lanes = Traced(builder, FLOATS(list(map(float, range(TRACED_LANE_COUNT)))))
    parameters = Traced(builder, lanes.convert(parameter))
    totals = [cgutils.alloca_once_value(builder, FLOATS(0.0)) for _ in range(TOTAL_COUNT)]
    with emit_loop(builder, count.type(0), count, TRACED_LANE_COUNT) as row:
        response, predictor, exposure, weight = (
            Traced(builder, load_vector(builder, locate(column, row), FLOAT, TRACED_LANE_COUNT))
            for column in (RESPONSE, PREDICTOR, EXPOSURE, WEIGHTS)
        )
        terms = row_function(response, predictor, exposure, parameters)
        is_row = lanes < builder.sitofp(builder.sub(count, row), parameter.type)
        is_counted = is_row & (exposure != 0.0) & (weight != 0.0)
        # A selection, not a product: the terms of a row that adds nothing may be infinite.
        score, observed, expected, deviance, pearson = (
            is_counted.select(weight * term, 0.0).value for term in terms
        )
        for column, value in ((SCORE, score), (OBSERVED, observed), (EXPECTED, expected)):
            store_vector(builder, locate(column, row), value)
        for total, value in zip(totals, (score, observed, deviance, pearson), strict=True):
            builder.store(builder.fadd(builder.load(total), value), total)
    for index, total in enumerate(totals):
        target = builder.gep(output, [count.type(index)])
        builder.store(
            builder.fadd(builder.load(target), add_lanes(builder, builder.load(total))), target
        )
