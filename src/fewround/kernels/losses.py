"""Each family's row function, compiled to a loop over a tile."""

import functools
import operator
from typing import Any

from numba import types
from numba.core import cgutils

from fewround.jit import compile_callback
from fewround.kernels.intrinsics import Pointer, define_intrinsic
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
from fewround.kernels.vector_ir import (
    FLOAT,
    add_lanes,
    add_to_memory,
    broadcast_scalar,
    emit_cases,
    emit_loop,
    load_vector,
    store_vector,
)
from fewround.model.families.families import FAMILIES, Family

TOTAL_COUNT = 4  # the score, observed information, deviance and Pearson term
# The modes of a loss. LLVM removes the terms that a mode does not use, and with a constant
# predictor, that of the first row, it moves the exponential out of the loop.
ALL_TERMS, SCORE_ONLY, CONSTANT_PREDICTOR, DIFFERENCE = _MODES = range(4)
_POINTER = types.CPointer(types.float64)
_SIGNATURE = types.void(types.intp, _POINTER, types.intp, types.float64, _POINTER)


@functools.cache
def compile_loss(family_name: str, link: str) -> Any:
    """Return the callback `(mode, tile, row_count, parameter, totals)` of a family.

    It writes the weighted score and information of each row, and adds their sums to `totals`. The
    weights must be zero from `row_count` up to the next multiple of `TRACED_LANE_COUNT`.
    `SCORE_ONLY` only writes the score, and `CONSTANT_PREDICTOR` only adds the first three sums.
    `DIFFERENCE` is `ALL_TERMS` less the terms of a zero response.
    """
    family_index = [(family.name, family.link) for family in FAMILIES].index((family_name, link))

    def evaluate_tile(
        mode: int, tile: Pointer, count: int, parameter: float, totals: Pointer
    ) -> None:
        _evaluate_tile(family_index, mode, tile, count, parameter, totals)

    return compile_callback(evaluate_tile, f"{family_name}_{link}", _SIGNATURE)


@define_intrinsic(prefer_literal=True)
def _evaluate_tile(
    _: Any, family_index: Any, _mode: Any, _tile: Any, _count: Any, _parameter: Any, _totals: Any
) -> Any:
    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        for mode in emit_cases(builder, arguments[1], _MODES):
            _trace_tile(builder, FAMILIES[family_index.literal_value], mode, *arguments[2:])

    return _SIGNATURE.return_type(family_index, *_SIGNATURE.args), generate


def _trace_tile(
    builder: Any, family: Family, mode: int, tile: Any, count: Any, parameter: Any, output: Any
) -> None:
    def locate(column: int, row: Any) -> Any:
        return builder.gep(tile, [builder.add(row, row.type(column * COLUMN_STRIDE))])

    def broadcast(scalar: Any) -> Any:
        return Traced(builder, broadcast_scalar(builder, scalar, TRACED_LANE_COUNT))

    constant = broadcast(builder.load(locate(PREDICTOR, count.type(0))))
    columns = [SCORE, OBSERVED] if family.is_canonical else [SCORE, OBSERVED, EXPECTED]
    counts = {SCORE_ONLY: (1, 0), CONSTANT_PREDICTOR: (0, 3)}
    column_count, total_count = counts.get(mode, (len(columns), TOTAL_COUNT))
    totals = [cgutils.alloca_once_value(builder, FLOATS(0.0)) for _ in range(total_count)]
    with emit_loop(builder, count.type(0), count, TRACED_LANE_COUNT) as row:
        response, predictor, exposure, weight = (
            Traced(builder, load_vector(builder, locate(column, row), FLOAT, TRACED_LANE_COUNT))
            for column in (RESPONSE, PREDICTOR, EXPOSURE, WEIGHTS)
        )
        predictor = constant if mode == CONSTANT_PREDICTOR else predictor
        arguments = predictor, exposure, broadcast(parameter)
        terms: Any = family.row_function(response, *arguments)
        if mode == DIFFERENCE:
            terms = map(operator.sub, terms, family.row_function(0.0, *arguments))
        is_counted = (exposure != 0.0) & (weight != 0.0)
        # A selection, not a product: the terms of a row that adds nothing may be infinite.
        values = [is_counted.select(weight * term, 0.0).value for term in terms]
        for column, value in zip(columns[:column_count], values, strict=False):
            store_vector(builder, locate(column, row), value)
        score, observed, _, deviance, pearson = values
        for total, value in zip(totals, (score, observed, deviance, pearson), strict=False):
            builder.store(builder.fadd(builder.load(total), value), total)
    if totals:
        add_to_memory(builder, output, add_lanes(builder, [builder.load(t) for t in totals]))
