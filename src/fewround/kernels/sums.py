"""One pass over rows: the sums that a Newton step needs."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline, define_kernel
from fewround.kernels.accumulation import (
    accumulate_lane_products,
    accumulate_lane_tables,
    accumulate_pair_tables,
    accumulate_scores,
    count_steps,
)
from fewround.kernels.columns import (
    VALUES,
    compile_reader,
    get_descriptor,
    resolve_descriptors,
)
from fewround.kernels.expansion import expand_tables
from fewround.kernels.intrinsics import Pointer, advance_pointer, call_address, get_pointer
from fewround.kernels.layout import KernelPlan, Layout, get_layout
from fewround.kernels.losses import (
    ALL_TERMS,
    CONSTANT_PREDICTOR,
    SCORE_ONLY,
    TOTAL_COUNT,
    compile_loss,
)
from fewround.kernels.lowering import BatchLowerer, Lowering
from fewround.kernels.predictor import (
    INVALID_LEVEL_MESSAGE,
    compute_effects,
    describe_batch,
    evaluate_predictor,
    load_features,
)
from fewround.kernels.prefetching import Queue, advance_queue, allocate_queue, fill_queue
from fewround.kernels.tile import (
    EXPOSURE,
    OBSERVED,
    OFFSET,
    ONES,
    PREDICTOR,
    ROLE_COUNT,
    WEIGHTS,
    allocate_aligned,
    create_tile,
    get_column,
)
from fewround.kernels.tracing import TRACED_LANE_COUNT
from fewround.kernels.vectors import combine_columns, fill_column
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import Family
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
    copy_count: int  # 1 for the observed information, 2 with the expected, 0 for the gradient
    tables: FloatArray  # a row for each copy; without any, a row of the score of each effect
    totals: FloatArray  # a row of `TOTAL_COUNT` for the model, and one for the null model


class SumsAccumulator:
    """Adds batches, of about `row_count` rows in all, to the tables of one layout.

    `with_expected` requests `Sums.expected_hessian`, and `null_intercept` requests `Sums.null`.
    Without `with_hessian` it takes about half the time, and only `compute_gradient` is valid.
    An estimate that overflows gives non-finite sums.
    """

    def __init__(
        self,
        design: Design,
        family: Family,
        estimate: FloatArray,
        row_count: int | None,
        *,
        with_hessian: bool = True,
        with_expected: bool = False,
        null_intercept: float | None = None,
    ) -> None:
        self._layout = layout = get_layout(design, row_count)
        self._with_expected = with_expected
        self._row_count = 0
        copy_count, tables = 0, np.zeros((1, layout.effect_count))
        if with_hessian:
            copy_count = 2 if with_expected and not family.is_canonical else 1
            tables = allocate_aligned(copy_count * layout.table_size).reshape(copy_count, -1)
        self._state = _start_pass(layout, family, estimate, copy_count, tables, null_intercept)
        self._lowerer = BatchLowerer(design)
        self._lowered: dict[Lowering, SumsAccumulator] = {}
        self._create_lowered: Callable[[Lowering], SumsAccumulator] = lambda item: SumsAccumulator(
            item.convert_design(design),
            family,
            item.transform @ estimate,
            row_count,
            with_hessian=with_hessian,
            with_expected=with_expected,
            null_intercept=null_intercept,
        )

    def add_batch(self, batch: EncodedBatch) -> None:
        self._row_count += batch.row_count
        for lowering, part in self._lowerer.iterate_parts(batch):
            if lowering and lowering not in self._lowered:
                self._lowered[lowering] = self._create_lowered(lowering)
            (self._lowered[lowering] if lowering else self)._add_part(part)

    def _add_part(self, batch: EncodedBatch) -> None:
        roles = (batch.response, batch.exposure, batch.offset, batch.weights)
        descriptors, _arrays = describe_batch(self._layout, batch, roles)
        if not _accumulate_batch(self._layout.plan, self._state, descriptors, int(batch.row_count)):
            raise ValueError(INVALID_LEVEL_MESSAGE)

    def compute_sums(self) -> Sums:
        expansions = [expand_tables(self._layout, copy) for copy in self._state.tables]
        totals = self._state.totals
        for lowering, part in self._lowered.items():
            totals, transform = totals + part._state.totals, lowering.transform
            for (gradient, hessian), copy in zip(expansions, part._state.tables, strict=True):
                lowered_gradient, lowered_hessian = expand_tables(part._layout, copy)
                gradient += lowered_gradient @ transform
                half = transform.T @ lowered_hessian @ transform / 2
                hessian += half + half.T
        gradient, hessian = expansions[0]
        expected = expansions[-1][1] if self._with_expected else None
        (_, _, deviance, pearson), null_totals = totals.tolist()
        null = NullSums(*null_totals[:3]) if len(self._state.null_estimate) else None
        return Sums(self._row_count, gradient, hessian, expected, deviance, pearson, null)

    def compute_gradient(self) -> FloatArray:
        layout = self._layout
        scores = self._state.tables[0].take(layout.effect_indices)
        gradient = np.bincount(layout.effect_parameters, scores, layout.parameter_count)
        parts = (part.compute_gradient() @ key.transform for key, part in self._lowered.items())
        return np.asarray(sum(parts, gradient), np.float64)


def compute_sums(
    design: Design,
    family: Family,
    estimate: FloatArray,
    batches: Iterable[EncodedBatch],
    **options: Any,
) -> Sums:
    """Sum over the rows of `batches`. `options` are those of `SumsAccumulator`."""
    return _add_batches(design, family, estimate, batches, **options).compute_sums()


def compute_gradient(
    design: Design,
    family: Family,
    estimate: FloatArray,
    batches: Iterable[EncodedBatch],
    row_count: int | None = None,
) -> FloatArray:
    """Return `Sums.gradient` alone."""
    sums = _add_batches(design, family, estimate, batches, row_count, with_hessian=False)
    return sums.compute_gradient()


def _add_batches(
    design: Design,
    family: Family,
    estimate: FloatArray,
    batches: Iterable[EncodedBatch],
    row_count: int | None = None,
    **options: Any,
) -> SumsAccumulator:
    if isinstance(batches, Sequence):
        row_count = sum(batch.row_count for batch in batches)
    accumulator = SumsAccumulator(design, family, estimate, row_count, **options)
    for batch in batches:
        accumulator.add_batch(batch)
    return accumulator


def _start_pass(
    layout: Layout,
    family: Family,
    estimate: FloatArray,
    copy_count: int,
    tables: FloatArray,
    null_intercept: float | None,
) -> _Pass:
    step_count = count_steps(layout.plan, copy_count)
    return _Pass(
        compile_reader().address,
        compile_loss(family.name, family.link).address,
        float(family.parameter),
        np.array([] if null_intercept is None else [null_intercept], np.float64),
        compute_effects(layout, estimate),
        create_tile(layout.column_count),
        step_count,
        allocate_queue(len(layout.plan.inputs) + ROLE_COUNT, step_count),
        copy_count,
        tables,
        np.zeros((2, TOTAL_COUNT)),
    )


@define_kernel
def _accumulate_batch(
    plan: KernelPlan, state: _Pass, descriptor_array: NDArray[np.int64], row_count: int
) -> bool:
    """Add a batch to `state`. Return False if it has an invalid level index."""
    descriptors, tile = get_pointer(descriptor_array), get_pointer(state.tile)
    resolve_descriptors(descriptors, len(descriptor_array))
    first_step = fill_queue(
        state.queue, descriptors, len(descriptor_array), plan.tile_row_count, state.step_count
    )
    for column in range(EXPOSURE, ROLE_COUNT):  # a batch may lack these columns
        fill_column(get_column(tile, column), plan.tile_row_count, 0.0 if column == OFFSET else 1.0)
    for start in range(0, row_count, plan.tile_row_count):
        count = min(plan.tile_row_count, row_count - start)
        if not load_features(plan, state.reader_address, descriptors, start, count, tile):
            return False
        for column in range(ROLE_COUNT):
            descriptor = get_descriptor(descriptors, len(plan.inputs) + column)
            output = get_column(tile, column)
            call_address(state.reader_address, (descriptor, start, count, output, 0.0, 1.0))
        for row in range(count, min(count + TRACED_LANE_COUNT, plan.tile_row_count)):
            get_column(tile, WEIGHTS)[row] = 0.0  # so that whole vectors can be processed
        if len(state.null_estimate):
            has_offset = get_descriptor(descriptors, len(plan.inputs) + OFFSET)[VALUES] != 0
            _evaluate_null_model(state, tile, count, has_offset)
        queue = evaluate_predictor(plan, get_pointer(state.effects), tile, count, first_step)
        _evaluate_loss(state, ALL_TERMS if state.copy_count else SCORE_ONLY, tile, count, 0)
        _accumulate_tile(plan, state, tile, count, queue)
        advance_queue(state.queue, first_step, state.step_count)
    return True


@define_inline
def _evaluate_null_model(state: _Pass, tile: Pointer, count: int, has_offset: bool) -> None:
    output, intercept = get_column(tile, PREDICTOR), get_pointer(state.null_estimate)
    output[0] = intercept[0]
    if has_offset:
        combine_columns(
            output, count, get_column(tile, OFFSET), get_column(tile, ONES), intercept, 1
        )
    _evaluate_loss(state, ALL_TERMS if has_offset else CONSTANT_PREDICTOR, tile, count, TOTAL_COUNT)


@define_inline
def _evaluate_loss(state: _Pass, mode: int, tile: Pointer, count: int, first_total: int) -> None:
    """A total that grows by one term per tile, not per row, loses few digits on long passes."""
    totals = advance_pointer(get_pointer(state.totals), first_total)
    call_address(state.loss_address, (mode, tile, count, state.family_parameter, totals))


@define_inline
def _accumulate_tile(
    plan: KernelPlan, state: _Pass, tile: Pointer, count: int, queue: Queue
) -> None:
    tables, table_size = get_pointer(state.tables), state.tables.shape[1]
    if not state.copy_count:
        accumulate_scores(plan, tile, count, tables, queue)
        return
    for copy in range(state.copy_count):
        information = get_column(tile, OBSERVED + copy)
        output = advance_pointer(tables, copy * table_size)
        queue = accumulate_lane_products(plan, tile, count, information, output, queue)
        queue = accumulate_lane_tables(plan, tile, count, information, output, queue)
    accumulate_pair_tables(plan, tile, count, tables, table_size, state.copy_count, queue)
