"""The sums of segments.

The slots of a segment stand for all of its rows, as if the sparse columns were zero. The rows of
the sparse table are then added with their true values, and subtracted with those zeros. Such a
*cleared row* need not be a row of the model, so binding has not validated it. If it is invalid, its
two copies can differ, as the placeholders of a null do, and the files must be read instead.
"""

import functools
from collections.abc import Callable, Hashable, Iterable
from contextlib import suppress
from dataclasses import replace
from weakref import ref

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.kernels.fused.execution import Execution
from fewround.kernels.fused.plain_runs import PlainRun, encode_rows, expand_part
from fewround.kernels.fused.plan import UnsupportedModelError
from fewround.kernels.fused.runs import (
    FusedRun,
    Run,
    count_run_bytes,
    excludes_slots,
    is_zero,
    plan_runs,
)
from fewround.kernels.sums import Sums, SumsAccumulator, SumsOptions, add_sums, create_zero_sums
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.model.design.selection import ColumnPlan
from fewround.model.families.families import Family, get_family
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.codec import encode_value
from fewround.segments.codes import repeat_row
from fewround.segments.format import Part, Segment
from fewround.segments.memory_account import (
    CachedValue,
    MemoryLimitError,
    Reservation,
    get_memory_account,
)
from fewround.segments.reader import iterate_sparse_batches

# The most that the sums of the slots may exceed the result by. `MERGING_FACTOR` covers it.
_MAXIMUM_CANCELLATION = 2.0
# The score of a zero response is at most of the order of the mean, which the plain kernel subtracts
# too. With another link, a well predicted event can have a far larger one.
_LINKS_WITH_BOUNDED_SCORE = ("log", "identity", "logit")


def can_sum_segment(design: Design, segment: Segment, is_precise: bool = False) -> bool:
    """Precise sums allow no subtraction, and the bounds of a subtracted row need its predictors."""
    inputs = [item.expression for items in (design.factors, design.variables) for item in items]
    if not segment.roles.keys() >= set(names := ColumnPlan(design.roles, inputs).names):
        return False
    checked_names = names if is_precise else list_columns(*inputs)
    if segment.fill_columns.keys().isdisjoint(checked_names):
        return True
    with suppress(RefusalError):
        return excludes_slots(design, get_family(design.specification), segment.fill_columns)
    return False


class SegmentAccumulator:
    """Like a `SumsAccumulator`, for the segments that `can_sum_segment` accepts.

    A `RefusalError` means that the rows must be read from their files: to name the file of an
    error, because a cleared row is invalid, or because the subtraction of the cleared rows has
    overflowed or cancelled too many digits.
    """

    def __init__(
        self, design: Design, family: Family, estimate: FloatArray, options: SumsOptions
    ) -> None:
        self._design, self._family = design, family
        self._estimate, self._options = estimate, options
        self._encoder = Encoder(design, checks_values=False)
        create_total = functools.partial(_Total, design, family, estimate, options)
        self._slots, self._added, self._subtracted = (create_total() for _ in range(3))
        self._differences = create_total(subtracts_zeros=True)
        # It has the segments whose gradient needs the Hessian for the test of the cancellation.
        self._tested: SegmentAccumulator | None = None

    @cached_property
    def _design_key(self) -> bytes:
        family = self._family
        return encode_value((self._design, family.name, family.link, family.parameter))

    @cached_property
    def _validating_encoder(self) -> Encoder:
        return Encoder(self._design)

    def add_segment(
        self,
        segment: Segment,
        is_selected: NDArray[np.bool_],
        check_interrupt: Callable[[], None] = lambda: None,
    ) -> None:
        """Add the rows of each source that `is_selected`."""
        names, fills = self._encoder.column_names, segment.fill_columns
        sparse_names = [name for name in names if name in fills]
        has_slots = not excludes_slots(self._design, self._family, fills)
        is_difference = has_slots and _zeroes_only_response(self._design, segment)
        is_bounded = is_difference and self._family.link in _LINKS_WITH_BOUNDED_SCORE
        if has_slots and sparse_names and not (is_bounded or self._options.with_hessian):
            options = self._options._replace(with_hessian=True)
            arguments = self._design, self._family, self._estimate, options
            self._tested = self._tested or SegmentAccumulator(*arguments)
            self._tested.add_segment(segment, is_selected, check_interrupt)
            return
        if has_slots:
            self._add_parts(segment, is_selected, is_difference, check_interrupt)
        row_count = sum(len(chunk.row_offsets) for chunk in segment.sparse_chunks)
        total = self._differences if is_difference else self._added
        for batch in iterate_sparse_batches(segment, is_selected, names, sparse_names):
            total.add_batches(encode_rows(self._encoder, batch), row_count, check_interrupt)
            if has_slots and not is_difference:
                zeros = {name: repeat_row(fills[name], batch.row_count) for name in sparse_names}
                rows = replace(batch, columns={**batch.columns, **zeros}, masks={})
                self._subtracted.add_batches(
                    encode_rows(self._validating_encoder, rows), row_count, check_interrupt
                )

    def _add_parts(
        self,
        segment: Segment,
        is_selected: NDArray[np.bool_],
        has_zero_response: bool,
        check_interrupt: Callable[[], None],
    ) -> None:
        design = self._design
        if has_zero_response:  # also if it is null, whose placeholder is any value
            design = structs.replace(design, roles=structs.replace(design.roles, response=None))
        key = ref(segment), self._design_key, is_selected.tobytes()
        for part in segment.parts:
            if self._options.is_precise or not self._add_planned_part(
                segment, part, is_selected, key, check_interrupt
            ):
                batches = expand_part(design, segment, part, is_selected)
                self._slots.add_batches(batches, segment.merged_row_count, check_interrupt)

    def _add_planned_part(
        self,
        segment: Segment,
        part: Part,
        is_selected: NDArray[np.bool_],
        key: Hashable,
        check_interrupt: Callable[[], None],
    ) -> bool:
        """Like `_add_runs`. Runs that are in use are charged to a reservation, not to the cache."""
        account = get_memory_account()
        with Reservation() as reservation:
            try:
                if cached := account.part_cache.pop_value(part, key):
                    reservation.add_bytes(cached.byte_count)
                else:
                    runs = self._plan_part(segment, part, is_selected, reservation)
                    cached = CachedValue(
                        runs, sum(map(count_run_bytes, runs or ())), self._design_key
                    )
            except MemoryLimitError:
                return False
            is_added = cached.value is not None and self._add_runs(
                part, cached.value, check_interrupt
            )
        account.part_cache.put_value(part, key, cached)
        account.charge_part_cache()
        return is_added

    def _plan_part(
        self, segment: Segment, part: Part, is_selected: NDArray[np.bool_], reservation: Reservation
    ) -> list[Run] | None:
        """Return None if the part needs `expand_part`, however much memory is free."""
        names = self._encoder.column_names
        entries = {name: item for name, item in segment.entries.columns.items() if name in names}
        arguments = part, entries, segment.select_entries(is_selected), segment.fill_columns
        try:
            return plan_runs(self._design, self._family, *arguments, reservation)
        except MemoryLimitError:
            raise
        except (UnsupportedModelError, RefusalError):
            return None

    def _add_runs(self, part: Part, runs: list[Run], check_interrupt: Callable[[], None]) -> bool:
        """Return False, and add nothing, if the reader's rows must decide the sums or the error."""
        try:
            results = [
                Execution(run, self._estimate, self._options).compute_sums(part, check_interrupt)
                for run in runs
                if isinstance(run, FusedRun)
            ]
        except (UnsupportedModelError, RefusalError):
            return False
        if not all(map(_is_finite, results)):
            return False
        for item in results:
            self._slots.add_sums(item)
        for run in runs:
            if isinstance(run, PlainRun):
                self._slots.add_batches(run.iterate_batches(part), part.slot_count, check_interrupt)
        return True

    def compute_gradient(self) -> FloatArray:
        return self.compute_sums().gradient

    def compute_sums(self) -> Sums:
        """Return sums without a row count. Without `with_hessian`, only the gradient is valid."""
        slots, added, subtracted = (
            total.compute_sums() for total in (self._slots, self._added, self._subtracted)
        )
        corrections = add_sums(self._differences.compute_sums(), add_sums(added, subtracted, -1.0))
        sums = add_sums(slots, corrections)
        if self._subtracted.has_rows or self._differences.has_rows:
            pairs = zip(*map(_list_positive_sums, (slots, sums)), strict=True)
            is_cancelled = self._options.with_hessian and any(
                (magnitudes > _MAXIMUM_CANCELLATION * results).any()
                for magnitudes, results in pairs
            )
            if is_cancelled or not _is_finite(sums):
                raise RefusalError("invalid_value", "The sparse rows dominate the sums.")
        if self._tested:
            sums = replace(sums, gradient=sums.gradient + self._tested.compute_gradient())
        return sums


class _Total:
    """Adds the sums of runs pairwise, and has one plain accumulator for batches."""

    def __init__(
        self,
        design: Design,
        family: Family,
        estimate: FloatArray,
        options: SumsOptions,
        **settings: bool,
    ) -> None:
        self._options, self._parameter_count = options, len(estimate)
        self._create_plain: Callable[[int], SumsAccumulator] = functools.partial(
            SumsAccumulator, design, family, estimate, **options._asdict(), **settings
        )
        self._plain: SumsAccumulator | None = None
        self._pending: list[Sums] = []  # of 2**k runs each, for descending k
        self._run_count = 0

    @property
    def has_rows(self) -> bool:
        return bool(self._plain or self._pending)

    def add_sums(self, sums: Sums) -> None:
        self._run_count += 1
        for _ in range((self._run_count & -self._run_count).bit_length() - 1):
            sums = add_sums(self._pending.pop(), sums)
        self._pending.append(sums)

    def add_batches(
        self, batches: Iterable[EncodedBatch], row_count: int, check_interrupt: Callable[[], None]
    ) -> None:
        """`row_count` is an estimate, which selects the size of the plain kernel's tables."""
        for batch in batches:
            check_interrupt()
            self._plain = self._plain or self._create_plain(row_count)
            self._plain.add_batch(batch)

    def compute_sums(self) -> Sums:
        total = create_zero_sums(self._parameter_count, self._options)
        if self._plain and self._options.with_hessian:
            total = self._plain.compute_sums()
        elif self._plain:
            total = replace(total, gradient=self._plain.compute_gradient())
        return functools.reduce(add_sums, reversed(self._pending), total)


def _zeroes_only_response(design: Design, segment: Segment) -> bool:
    """Return whether the slots have a zero response, and the true value of every other input."""
    response, fills = design.roles.response, segment.fill_columns
    names = ColumnPlan(structs.replace(design.roles, response=None), ()).names
    return bool(
        response and fills.keys().isdisjoint(names) and is_zero(design, response.expression, fills)
    )


def _list_positive_sums(sums: Sums) -> list[FloatArray]:
    matrices = (item for item in (sums.hessian, sums.expected_hessian) if item is not None)
    scalars = sums.deviance, sums.pearson, sums.null.hessian if sums.null else 0.0
    return [np.array(scalars), *map(np.diagonal, matrices)]


def _is_finite(sums: Sums) -> bool:
    items = (
        sums.gradient,
        sums.hessian,
        sums.expected_hessian,
        sums.deviance,
        sums.pearson,
        sums.null,
    )
    return all(np.isfinite(item).all() for item in items if item is not None)
