"""One pass over rows: the sums that a Newton step needs."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline, define_kernel
from fewround.kernels.accumulation import (
    accumulate_lane_products,
    accumulate_lane_tables,
    accumulate_pair_tables,
    accumulate_scores,
)
from fewround.kernels.columns import (
    get_descriptor,
    resolve_descriptors,
)
from fewround.kernels.compensation import flush_partials, needs_flush
from fewround.kernels.expansion import expand_tables
from fewround.kernels.intrinsics import Pointer, advance_pointer, get_pointer
from fewround.kernels.lowering import BatchLowerer, Lowering
from fewround.kernels.pass_plan import KernelPlan, get_pass_plan
from fewround.kernels.pass_state import (
    PassState,
    evaluate_loss,
    evaluate_null_model,
    expand_effects,
    fill_roles,
    load_roles,
    start_pass,
)
from fewround.kernels.predictor import (
    INVALID_LEVEL_MESSAGE,
    describe_batch,
    evaluate_predictor,
    load_features,
)
from fewround.kernels.prefetching import Queue, advance_queue, fill_queue
from fewround.kernels.tile import (
    OBSERVED,
    WEIGHTS,
    get_column,
)
from fewround.kernels.tracing import TRACED_LANE_COUNT
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import Family
from fewround.model.matrices import get_addend_limit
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


class SumsOptions(NamedTuple):
    """The keyword arguments of `SumsAccumulator`."""

    with_hessian: bool = True
    with_expected: bool = False
    null_intercept: float | None = None
    is_precise: bool = False

    def count_copies(self, family: Family) -> int:
        """Return the number of information matrices that a kernel sums."""
        return self.with_hessian * (2 if self.with_expected and not family.is_canonical else 1)


def create_zero_sums(parameter_count: int, options: SumsOptions) -> Sums:
    """Without `with_hessian`, the matrices are empty."""
    hessian = np.zeros((parameter_count * options.with_hessian,) * 2)
    expected = hessian if options.with_expected else None
    null = None if options.null_intercept is None else NullSums(0.0, 0.0, 0.0)
    return Sums(0, np.zeros(parameter_count), hessian, expected, 0.0, 0.0, null)


def add_sums(left: Sums, right: Sums, sign: float = 1.0) -> Sums:
    """Return `left + sign * right`, without what either of them lacks."""
    null = (
        left.null
        and right.null
        and NullSums(*np.add(left.null, sign * np.array(right.null)).tolist())
    )
    matrices = left.expected_hessian, right.expected_hessian
    return Sums(
        left.row_count + int(sign) * right.row_count,
        left.gradient + sign * right.gradient,
        left.hessian + sign * right.hessian,
        None if matrices[0] is None or matrices[1] is None else matrices[0] + sign * matrices[1],
        left.deviance + sign * right.deviance,
        left.pearson + sign * right.pearson,
        null,
    )


class SumsAccumulator:
    """Adds batches, of about `row_count` rows in all, to the tables of one pass plan.

    `with_expected` requests `Sums.expected_hessian`, and `null_intercept` requests `Sums.null`.
    Without `with_hessian` it takes about half the time, and only `compute_gradient` is valid.
    An estimate that overflows gives non-finite sums.
    `subtracts_zeros` sums what each row adds beyond the same row with a zero response.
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
        is_precise: bool = False,
        subtracts_zeros: bool = False,
    ) -> None:
        # Precise sums are flushed after each short tile, so they use the smallest tables.
        pass_plan = get_pass_plan(design, 0 if is_precise else row_count)
        if (addend_limit := get_addend_limit(is_precise)) < pass_plan.kernel.tile_row_count:
            kernel = pass_plan.kernel._replace(tile_row_count=addend_limit)
            pass_plan = replace(pass_plan, kernel=kernel)
        self._pass_plan = pass_plan
        self._with_expected = with_expected
        self._row_count = 0
        copy_count = SumsOptions(with_hessian, with_expected).count_copies(family)
        if subtracts_zeros:  # only the observed information of some links depends on the response
            copy_count = with_hessian and not family.is_canonical
        options = int(copy_count), null_intercept, addend_limit, subtracts_zeros
        self._state = start_pass(pass_plan, family, estimate, *options)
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
            is_precise=is_precise,
            subtracts_zeros=subtracts_zeros,
        )

    def add_batch(self, batch: EncodedBatch) -> None:
        self._row_count += batch.row_count
        for lowering, part in self._lowerer.iterate_parts(batch):
            if lowering and lowering not in self._lowered:
                self._lowered[lowering] = self._create_lowered(lowering)
            (self._lowered[lowering] if lowering else self)._add_part(part)

    def _add_part(self, batch: EncodedBatch) -> None:
        roles = (batch.response, batch.exposure, batch.offset, batch.weights)
        descriptors, _arrays = describe_batch(self._pass_plan, batch, roles)
        if not _accumulate_batch(
            self._pass_plan.kernel, self._state, descriptors, int(batch.row_count)
        ):
            raise ValueError(INVALID_LEVEL_MESSAGE)

    def _collect_totals(self) -> None:
        for part in (self, *self._lowered.values()):
            part._state.sums.collect_totals()

    def compute_sums(self) -> Sums:
        self._collect_totals()
        totals = sum((part._state.totals for part in self._lowered.values()), self._state.totals)
        zeros = np.broadcast_to(0.0, (self._pass_plan.parameter_count,) * 2)
        expansions = list(map(self._expand_copy, range(self._state.copy_count)))
        gradient, hessian = expansions[0] if expansions else (self.compute_gradient(), zeros)
        expected = None
        if self._with_expected:
            expected = zeros if self._state.subtracts_zeros else expansions[-1][1]
        (_, _, deviance, pearson), null_totals = totals.tolist()
        null = NullSums(*null_totals[:3]) if len(self._state.null_estimate) else None
        return Sums(self._row_count, gradient, hessian, expected, deviance, pearson, null)

    def _expand_copy(self, copy: int) -> tuple[FloatArray, FloatArray]:
        gradient, hessian = expand_tables(self._pass_plan, self._state.tables[copy])
        for lowering, part in self._lowered.items():
            lowered_gradient, lowered_hessian = part._expand_copy(copy)
            gradient += lowered_gradient @ lowering.transform
            half = lowering.transform.T @ lowered_hessian @ lowering.transform / 2
            hessian += half + half.T
        return gradient, hessian

    def compute_gradient(self) -> FloatArray:
        self._collect_totals()
        gradient = expand_effects(self._pass_plan, self._state.tables[0])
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


@define_kernel
def _accumulate_batch(
    plan: KernelPlan, state: PassState, descriptor_array: NDArray[np.int64], row_count: int
) -> bool:
    """Add a batch to `state`. Return False if it has an invalid level index."""
    descriptors, tile = get_pointer(descriptor_array), get_pointer(state.tile)
    resolve_descriptors(descriptors, len(descriptor_array))
    first_step = fill_queue(
        state.queue, descriptors, len(descriptor_array), plan.tile_row_count, state.step_count
    )
    roles = get_descriptor(descriptors, len(plan.inputs))
    fill_roles(tile, plan.tile_row_count)
    for start in range(0, row_count, plan.tile_row_count):
        count = min(plan.tile_row_count, row_count - start)
        if needs_flush(state.sums, count):
            flush_partials(state.sums)
        state.sums.addend_counts[0] += count
        if not load_features(plan, state.reader_address, descriptors, start, count, tile):
            return False
        load_roles(state, roles, start, count, tile)
        for row in range(count, min(count + TRACED_LANE_COUNT, plan.tile_row_count)):
            get_column(tile, WEIGHTS)[row] = 0.0  # so that whole vectors can be processed
        evaluate_null_model(state, roles, tile, count)
        queue = evaluate_predictor(plan, get_pointer(state.effects), tile, count, first_step)
        evaluate_loss(state, tile, count)
        _accumulate_tile(plan, state, tile, count, queue)
        advance_queue(state.queue, first_step, state.step_count)
    return True


@define_inline
def _accumulate_tile(
    plan: KernelPlan, state: PassState, tile: Pointer, count: int, queue: Queue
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
