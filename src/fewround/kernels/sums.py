"""One pass over rows: the sums that a Newton step needs."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.accumulation import accumulate_products, count_steps
from fewround.kernels.columns import (
    compile_reader,
    get_descriptor,
    resolve_descriptors,
)
from fewround.kernels.expansion import expand_tables
from fewround.kernels.intrinsics import Pointer, advance_pointer, call_address, get_pointer
from fewround.kernels.jit import define_inline, define_kernel
from fewround.kernels.layout import Layout, Plan, get_layout
from fewround.kernels.losses import TOTAL_COUNT, compile_loss
from fewround.kernels.predictor import (
    INVALID_LEVEL_MESSAGE,
    compute_effects,
    describe_batch,
    evaluate_predictor,
    load_features,
)
from fewround.kernels.prefetching import allocate_queue, fill_queue
from fewround.kernels.tile import (
    EXPECTED,
    EXPOSURE,
    FIRST_VARIABLE,
    OBSERVED,
    OFFSET,
    PREDICTOR,
    ROLE_COUNT,
    TILE_ROW_COUNT,
    allocate_aligned,
    create_tile,
    get_column,
)
from fewround.kernels.vectors import combine_columns, fill_column
from fewround.model.design import Design, EncodedBatch
from fewround.model.families import Family
from fewround.protocol.aggregate import FloatArray


class NullSums(NamedTuple):
    """Sums of the model that has only an intercept, the offset and the exposure."""

    gradient: float
    hessian: float
    deviance: float


@dataclass(frozen=True, slots=True)
class Sums:
    """Sums over rows at one estimate, in working parameters and at unit dispersion."""

    row_count: int
    gradient: FloatArray  # the score: the Newton step is solve(hessian, gradient)
    hessian: FloatArray  # the observed information
    expected_hessian: FloatArray | None  # None unless requested
    deviance: float
    pearson: float
    null: NullSums | None  # None unless requested


class _Pass(NamedTuple):
    """The inputs and accumulators that the batches of a pass share."""

    reader_address: int
    loss_address: int
    family_parameter: float
    null_estimate: FloatArray  # empty unless the null model is requested
    effects: FloatArray
    tile: FloatArray
    step_count: int
    queue: NDArray[np.int64]
    tables: FloatArray  # a row for the observed information and, if it differs, the expected
    totals: FloatArray  # a row of `TOTAL_COUNT` for the model, and one for the null model


def compute_sums(
    design: Design,
    family: Family,
    estimate: FloatArray,
    batches: Iterable[EncodedBatch],
    *,
    row_count: int | None = None,
    with_expected: bool = False,
    null_intercept: float | None = None,
) -> Sums:
    """Sum over the rows of `batches`. An estimate that overflows gives non-finite sums.

    `row_count` is the approximate number of rows in an iterator; it only selects the layout.
    `with_expected` requests `Sums.expected_hessian`, and `null_intercept` requests `Sums.null`.
    """
    if isinstance(batches, Sequence):
        row_count = sum(batch.row_count for batch in batches)
    layout = get_layout(design, row_count)
    table_count = 2 if with_expected and not family.is_canonical else 1
    state = _start_pass(layout, family, estimate, table_count, null_intercept)
    row_count = 0
    for batch in batches:
        roles = (batch.response, batch.exposure, batch.offset, batch.weights)
        descriptors, _arrays = describe_batch(layout, batch, roles)
        if not _accumulate_batch(layout.plan, state, descriptors, int(batch.row_count)):
            raise ValueError(INVALID_LEVEL_MESSAGE)
        row_count += batch.row_count
    expansions = [expand_tables(layout.plan, tables, len(estimate)) for tables in state.tables]
    gradient, hessian = expansions[0]
    expected = expansions[-1][1] if with_expected else None
    (_, _, deviance, pearson), null_totals = state.totals.tolist()
    null = None if null_intercept is None else NullSums(*null_totals[:3])
    return Sums(row_count, gradient, hessian, expected, deviance, pearson, null)


def _start_pass(
    layout: Layout,
    family: Family,
    estimate: FloatArray,
    table_count: int,
    null_intercept: float | None,
) -> _Pass:
    step_count = table_count * count_steps(layout.plan)
    return _Pass(
        compile_reader().address,
        compile_loss(family.name).address,
        float(family.parameter),
        np.array([] if null_intercept is None else [null_intercept], np.float64),
        compute_effects(layout, estimate),
        create_tile(layout.column_count),
        step_count,
        allocate_queue(len(layout.plan.inputs) + ROLE_COUNT, step_count),
        allocate_aligned(table_count * layout.table_size).reshape(table_count, -1),
        np.zeros((2, TOTAL_COUNT)),
    )


@define_kernel
def _accumulate_batch(
    plan: Plan, state: _Pass, descriptor_array: NDArray[np.int64], row_count: int
) -> bool:
    """Add a batch to `state`. Return False if it has an invalid level index."""
    descriptors, tile = get_pointer(descriptor_array), get_pointer(state.tile)
    resolve_descriptors(descriptors, len(descriptor_array))
    first_step = fill_queue(state.queue, descriptors, len(descriptor_array), state.step_count)
    for column in range(EXPOSURE, ROLE_COUNT):  # a batch may lack these columns
        fill_column(get_column(tile, column), TILE_ROW_COUNT, 0.0 if column == OFFSET else 1.0)
    for start in range(0, row_count, TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, row_count - start)
        if not load_features(plan, state.reader_address, descriptors, start, count, tile):
            return False
        for column in range(ROLE_COUNT):
            descriptor = get_descriptor(descriptors, len(plan.inputs) + column)
            output = get_column(tile, column)
            call_address(state.reader_address, (descriptor, start, count, output, 0.0, 1.0))
        if len(state.null_estimate):
            offset, ones = get_column(tile, OFFSET), get_column(tile, FIRST_VARIABLE)
            intercept = get_pointer(state.null_estimate)
            combine_columns(get_column(tile, PREDICTOR), count, offset, ones, intercept, 1)
            _evaluate_loss(state, tile, count, TOTAL_COUNT)
        evaluate_predictor(plan, get_pointer(state.effects), tile, count)
        _evaluate_loss(state, tile, count, 0)
        queue = first_step
        for index in range(len(state.tables)):
            information = get_column(tile, EXPECTED if index else OBSERVED)
            tables = advance_pointer(get_pointer(state.tables), index * state.tables.shape[1])
            queue = accumulate_products(plan, tile, count, information, tables, queue)
    return True


@define_inline
def _evaluate_loss(state: _Pass, tile: Pointer, count: int, first_total: int) -> None:
    """A total that grows by one term per tile, not per row, loses few digits on long passes."""
    totals = advance_pointer(get_pointer(state.totals), first_total)
    call_address(state.loss_address, (tile, count, state.family_parameter, totals))
