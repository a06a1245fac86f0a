"""One pass over rows: the sums that a Newton step needs."""

import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.accumulation import accumulate_products
from fewround.kernels.columns import (
    ABSENT,
    FORMAT,
    describe_columns,
    get_descriptor,
    load_numbers,
    prefetch_rows,
    resolve_descriptors,
)
from fewround.kernels.expansion import expand_tables
from fewround.kernels.intrinsics import Pointer, advance_pointer, call_callback, get_pointer
from fewround.kernels.jit import define_helper, define_kernel, define_reduction
from fewround.kernels.layout import Plan, choose_cell_limit, get_layout
from fewround.kernels.losses import compile_loss
from fewround.kernels.predictor import (
    INVALID_LEVEL_MESSAGE,
    add_effects,
    compute_effects,
    create_tile,
    load_features,
)
from fewround.kernels.tile import (
    DEVIANCE,
    EXPECTED,
    EXPOSURE,
    OBSERVED,
    OFFSET,
    PEARSON,
    PREDICTOR,
    RESPONSE,
    SCORE,
    TILE_ROW_COUNT,
    WEIGHTS,
    allocate_aligned,
    get_column,
)
from fewround.model.design import Design, EncodedBatch
from fewround.model.families import Family
from fewround.protocol.aggregate import FloatArray

PF = int(os.environ.get("PF", 1))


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

    loss_address: int
    family_parameter: float
    has_null_model: bool
    null_intercept: float
    effects: FloatArray
    tile: FloatArray
    observed_tables: FloatArray
    expected_tables: FloatArray  # empty unless needed
    totals: FloatArray  # the deviance, the Pearson statistic and the fields of `NullSums`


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

    `row_count` is the approximate number of rows in an iterator; it affects only the speed.
    `with_expected` requests `Sums.expected_hessian`, and `null_intercept` requests `Sums.null`.
    """
    if isinstance(batches, Sequence):
        row_count = sum(batch.row_count for batch in batches)
    layout = get_layout(design, choose_cell_limit(row_count))
    has_expected_tables = with_expected and not family.is_canonical
    state = _Pass(
        compile_loss(family.row_function).address,
        float(family.parameter),
        null_intercept is not None,
        float(null_intercept or 0.0),
        compute_effects(design, layout, estimate),
        create_tile(layout),
        allocate_aligned(layout.table_size),
        allocate_aligned(layout.table_size) if has_expected_tables else np.empty(0),
        np.zeros(5),
    )
    row_count = 0
    for batch in batches:
        variables = [batch.variables[index] for index in layout.variable_indices]
        descriptors, _arrays = describe_columns(
            [batch.factors[index] for index in layout.factor_indices],
            [*variables, batch.response, batch.exposure, batch.offset, batch.weights],
            batch.row_count,
        )
        if not _accumulate_batch(layout.plan, state, descriptors, int(batch.row_count)):
            raise ValueError(INVALID_LEVEL_MESSAGE)
        row_count += batch.row_count
    gradient, hessian = expand_tables(layout.plan, state.observed_tables, len(estimate))
    expected = hessian if with_expected else None
    if has_expected_tables:
        _, expected = expand_tables(layout.plan, state.expected_tables, len(estimate))
    deviance, pearson, *null_totals = state.totals.tolist()
    null = NullSums(*null_totals) if state.has_null_model else None
    return Sums(row_count, gradient, hessian, expected, deviance, pearson, null)


@define_kernel
def _accumulate_batch(
    plan: Plan, state: _Pass, descriptor_array: NDArray[np.int64], row_count: int
) -> bool:
    descriptors, tile = get_pointer(descriptor_array), get_pointer(state.tile)
    input_count = len(plan.inputs)
    resolve_descriptors(descriptors, input_count + 4, input_count - plan.score_lane + 1)
    row_descriptors = get_descriptor(descriptors, input_count)
    _fill_defaults(tile)
    for start in range(0, row_count, TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, row_count - start)
        if not load_features(plan, descriptors, start, count, tile):
            return False
        for column in (RESPONSE, EXPOSURE, OFFSET, WEIGHTS):
            descriptor = get_descriptor(row_descriptors, column)
            load_numbers(descriptor, start, count, get_column(tile, column), (0.0, 1.0))
        if PF:
            prefetch_rows(descriptors, input_count + 4, start + PF * TILE_ROW_COUNT, TILE_ROW_COUNT)
        if state.has_null_model:
            _accumulate_null_model(state, tile, count)
        offset, predictor = get_column(tile, OFFSET), get_column(tile, PREDICTOR)
        add_effects(plan, get_pointer(state.effects), tile, count, offset, predictor)
        call_callback(state.loss_address, tile, count, state.family_parameter)
        state.totals[0] += _sum_column(get_column(tile, DEVIANCE), count)
        state.totals[1] += _sum_column(get_column(tile, PEARSON), count)
        for column, tables in ((OBSERVED, state.observed_tables), (EXPECTED, state.expected_tables)):
            if len(tables):
                accumulate_products(plan, tile, count, get_column(tile, column), get_pointer(tables))
    return True


@define_helper
def _fill_defaults(tile: Pointer) -> None:
    """Write the values of the columns that a batch may lack."""
    for row in range(TILE_ROW_COUNT):
        get_column(tile, EXPOSURE)[row] = get_column(tile, WEIGHTS)[row] = 1.0
        get_column(tile, OFFSET)[row] = 0.0


@define_helper
def _accumulate_null_model(state: _Pass, tile: Pointer, count: int) -> None:
    for row in range(count):
        get_column(tile, PREDICTOR)[row] = get_column(tile, OFFSET)[row] + state.null_intercept
    call_callback(state.loss_address, tile, count, state.family_parameter)
    state.totals[2] += _sum_column(get_column(tile, SCORE), count)
    state.totals[3] += _sum_column(get_column(tile, OBSERVED), count)
    state.totals[4] += _sum_column(get_column(tile, DEVIANCE), count)


@define_reduction
def _sum_column(values: Pointer, count: int) -> float:
    """A total that grows by one term per tile keeps 13 digits over billions of rows."""
    total = 0.0
    for row in range(count):
        total += values[row]
    return total
