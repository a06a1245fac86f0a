"""A round of a refit, with its validation, from the stored sums of each block."""

import math
from collections.abc import Callable, Hashable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from msgspec import Struct, structs

from fewround.errors import RefusalError
from fewround.kernels.fused.accumulator import can_sum_segment
from fewround.model.design.strata import Effects, SumsBasis
from fewround.model.matrices import get_triangle_shape, pack_triangle, unpack_triangle
from fewround.passes.binding.levels import LevelsResult
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.contract import SegmentSelection, split_rows
from fewround.passes.encoded_rows import are_finite
from fewround.passes.refit.deliveries import BlockTotals, DeliveryRequest
from fewround.passes.refit.new_blocks import sum_new_blocks
from fewround.passes.refit.segment_sums import add_segment_strata
from fewround.passes.refit.stratum_sums import (
    DEVIANCE,
    GRADIENT,
    NULL_SUM_COUNT,
    PEARSON,
    Stratum,
    StratumAccumulator,
    exceeds_memory_limit,
)
from fewround.passes.segment_hints import create_design_hints
from fewround.passes.stored_results import (
    MIXED,
    BlockRequest,
    BlockSource,
    ReadRows,
    is_worth_a_pass,
    record_reused_ranges,
)
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import (
    NO_SUMS,
    Aggregate,
    FloatArray,
    Label,
    merge_aggregates,
    pack_result,
    unpack_result,
)
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import MERGED_ID_PREFIX, RowSource
from fewround.segments.format import SegmentHints

# Scaling a stratum's stored sums by exp(shift) multiplies rounding errors by up to exp(|shift|).
_MAXIMUM_SHIFT = 12.0


class BlockSums(Struct, array_like=True):
    validation: Aggregate
    strata: list[Stratum]
    sums: FloatArray  # a row for each stratum
    null_sums: FloatArray
    is_complete: bool  # if False, only `validation` is valid
    is_merged: bool = False  # see `RoundSums`


class PreviousFit(Struct, frozen=True):
    """An estimate near that of the basis, whose expected totals the round also returns."""

    displacement: FloatArray
    effects: Effects


@dataclass(slots=True)
class StoredRoundResult:
    """The gradient and Hessian have the core parameters, and then the columns of the effects."""

    validation: LevelsResult
    gradient: FloatArray
    hessian: FloatArray
    null_sums: FloatArray
    deviance: float = 0.0
    pearson: float = 0.0
    magnitude: float = 0.0  # of the terms of which `deviance` is a difference
    previous_expected: float = 0.0
    new_row_count: int = 0  # with a positive weight and exposure
    new_actual: float = 0.0
    new_expected: float = 0.0
    failure_count: int = 0  # if it is positive, only `validation` and `read` are complete
    unprepared_count: int = 0  # if it is positive, no field is complete
    mixed_count: int = 0  # if it is positive, the totals of the new blocks are incomplete
    segment_count: int = 0  # of the entries that include segments
    read: ReadRows = field(default_factory=ReadRows)
    delivery: BlockTotals | None = None
    delivery_failure_count: int = 0  # if it is positive, `delivery` is incomplete


class StoredRoundRequest(BlockRequest[StoredRoundResult, BlockSums], frozen=True):
    validation: SegmentLevelsRequest
    basis: SumsBasis
    effects: Effects
    previous: PreviousFit | None
    needs_preparation: bool = False  # a worker that has not prepared the basis reads no row
    delivery: DeliveryRequest | None = None  # for the task's new blocks; it saves an exchange

    @property
    def shares_entries(self) -> bool:
        return True

    def get_segment_hints(self) -> SegmentHints | None:
        return create_design_hints(self.basis.design)

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        can_sum = can_sum_segment(self.basis.design, selection.segment)
        return can_sum and self.validation.can_use_segment(selection) and is_worth_a_pass(selection)

    def create_result(self) -> StoredRoundResult:
        size = len(self.basis.estimate) + len(self.effects.columns)
        arrays = np.zeros(size), np.zeros(get_triangle_shape(size)), np.zeros(NULL_SUM_COUNT)
        delivery = self.delivery.create_result() if self.delivery else None
        return StoredRoundResult(self.validation.create_result(), *arrays, delivery=delivery)

    def complete_reply(self, reply: Aggregate, source: BlockSource) -> Aggregate:
        """Add the totals of `delivery`."""
        if self.delivery is None or reply.errors or not source.new_block_ids:
            return reply
        result, is_complete = unpack_result(reply, self.create_result()), False
        if not result.failure_count:
            result.delivery, is_complete = sum_new_blocks(self.delivery, source)
        result.delivery_failure_count = int(not is_complete)
        return pack_result(result)

    def get_entry_type(self) -> type[BlockSums]:
        return BlockSums

    def get_key(self) -> Any:
        rules = list_zone_rules(self.validation.roles)
        return self.validation, self.basis, rules

    def get_purpose(self) -> Any:
        return "round", self.basis.design.specification

    def create_unprepared_reply(self) -> Aggregate | None:
        if not self.needs_preparation:
            return None
        return pack_result(replace(self.create_result(), unprepared_count=1))

    def compute_entry(self, source: RowSource) -> tuple[BlockSums, bool]:
        selections, others = split_rows(source, self.can_use_segment)
        if selections:
            with suppress(RefusalError):
                reused: list[RowRange] = []
                entries = [
                    self._read_segment(x, source.check_interrupt, reused) for x in selections
                ]
                entries += [self._read_rows(others, True)] if others.row_count else []
                if all(x.is_complete for x in entries) and (merged := self.merge_entries(entries)):
                    record_reused_ranges(reused)
                    return merged, True
                # Another label or type is no error, and its files would have no sums either.
                validation = merge_aggregates([item.validation for item in entries])
                if not validation.errors:
                    return BlockSums(validation, [], NO_SUMS, NO_SUMS, False), False
        entry = self._read_rows(source, True)
        if any(error.block_id.startswith(MERGED_ID_PREFIX) for error in entry.validation.errors):
            entry = self._read_rows(source, False)  # so that each error names its file
        return entry, entry.is_complete

    def _read_rows(self, source: RowSource, merges_blocks: bool) -> BlockSums:
        """Validate and sum in one pass, so that no column is decoded twice."""
        result, accumulator = self.validation.create_result(), StratumAccumulator(self.basis)
        is_complete = True
        with self.validation.accumulate(result, source.row_count) as validate_batch:
            for batch in source.iterate_batches(self.validation.list_columns(), merges_blocks):
                validate_batch(batch)
                labels = self._list_labels(result) if is_complete else None
                is_complete = labels is not None and accumulator.add_batch(batch, labels)
        return _create_entry(pack_result(result), accumulator, is_complete)

    def _read_segment(
        self,
        selection: SegmentSelection,
        check_interrupt: Callable[[], None],
        reused_ranges: list[RowRange],
    ) -> BlockSums:
        validation = self.validation.read_segments([selection], check_interrupt)
        labels = self._list_labels(unpack_result(validation, self.validation.create_result()))
        accumulator = StratumAccumulator(self.basis)
        is_complete = labels is not None and add_segment_strata(
            accumulator, selection, labels, check_interrupt, reused_ranges
        )
        return structs.replace(_create_entry(validation, accumulator, is_complete), is_merged=True)

    def _list_labels(self, result: LevelsResult) -> dict[int, set[Label]] | None:
        """Return those of each stratified factor, or None if the rows can have no sums."""
        factors = self.basis.design.factors
        names = {factor.name for factor in factors}
        pairs = list(zip(self.validation.queries, result.summaries, strict=True))
        has_text = any(summary.levels for query, summary in pairs if query.input.name not in names)
        if result.errors or has_text or any(item.truncation_count for item in result.summaries):
            return None
        levels = {query.input.name: x.levels for query, x in pairs if query.kind != "number"}
        return {i: levels.get(factors[i].name, set()) for i in self.basis.stratified_indices}

    def merge_entries(self, entries: Sequence[BlockSums]) -> BlockSums | None:
        by_stratum: dict[Stratum, FloatArray] = {}
        for entry in entries:
            for stratum, sums in zip(entry.strata, entry.sums, strict=True):
                by_stratum[stratum] = by_stratum.get(stratum, 0.0) + sums
            if exceeds_memory_limit(by_stratum):
                return None
        validation = merge_aggregates([entry.validation for entry in entries])
        sums = np.array(list(by_stratum.values()))
        null_sums = np.sum([entry.null_sums for entry in entries], 0)
        if not (validation.is_finite() and are_finite([np.append(sums, null_sums)])):
            return None
        is_merged = any(entry.is_merged for entry in entries)
        return BlockSums(validation, list(by_stratum), sums, null_sums, True, is_merged)

    def combine_entries(
        self, entries: Iterable[tuple[str, Hashable, BlockSums]], read: ReadRows
    ) -> Aggregate:
        result, validations = self.create_result(), []
        by_stratum: dict[tuple[Stratum, bool], FloatArray] = {}  # by (stratum, is_new_block)
        hessian = np.zeros((len(result.gradient),) * 2)

        def flush_strata() -> None:
            for (stratum, is_new), sums in by_stratum.items():
                self._add_stratum(result, hessian, stratum, is_new, sums)
            by_stratum.clear()

        for _, block_class, entry in entries:
            validations.append(entry.validation)
            if not entry.is_complete:
                result.failure_count += 1
                continue
            is_new = block_class is True
            result.mixed_count += block_class == MIXED
            result.null_sums += entry.null_sums
            result.segment_count += entry.is_merged
            if is_new:
                totals = unpack_result(entry.validation, result.validation).totals
                result.new_row_count += totals.row_count
                result.new_actual += totals.response_total
            for stratum, sums in zip(entry.strata, entry.sums, strict=True):
                by_stratum[stratum, is_new] = by_stratum.get((stratum, is_new), 0.0) + sums
            if exceeds_memory_limit(by_stratum):
                flush_strata()
        if (validation := merge_aggregates(validations)).errors:
            return validation
        flush_strata()
        result.hessian = pack_triangle(hessian)
        if not are_finite([pack_result(result).sums]):
            result = self.create_result()
            result.failure_count = 1
        result.validation, result.read = unpack_result(validation, result.validation), read
        return pack_result(result)

    def _add_stratum(
        self,
        result: StoredRoundResult,
        hessian: FloatArray,
        stratum: Stratum,
        is_new: bool,
        sums: FloatArray,
    ) -> None:
        size, shift = len(self.basis.estimate), self.effects.compute_shift(stratum)
        if not abs(shift) <= _MAXIMUM_SHIFT:
            result.failure_count += 1
            return
        gradient = sums[GRADIENT : GRADIENT + size]
        information = unpack_triangle(sums[GRADIENT + size :])
        means = information[0]  # Σ w μ x, since the first column is the intercept
        expected, actual = float(means[0]), float(gradient[0] + means[0])
        growth, decay = math.expm1(shift), math.expm1(-shift)
        # In the stratum's rows, the indicator of each of its labels equals the intercept.
        columns = [size + index for index in self.effects.find_columns(stratum)]
        targets, sources = np.r_[:size, columns].astype(int), [*range(size), *[0] * len(columns)]
        result.gradient[targets] += (gradient - growth * means)[sources]
        hessian[np.ix_(targets, targets)] += math.exp(shift) * information[sources][:, sources]
        result.deviance += sums[DEVIANCE] + 2 * (expected * growth - actual * shift)
        result.magnitude += sums[DEVIANCE] + 2 * (expected * abs(growth) + abs(actual * shift))
        result.pearson += sums[PEARSON] + (sums[PEARSON] + 2 * actual) * decay
        result.pearson += expected * (growth - decay)
        if self.previous:
            step = self.previous.displacement
            total = expected + float((means + information @ step / 2) @ step)
            total *= float(np.exp(self.previous.effects.compute_shift(stratum)))
            result.previous_expected += total
            result.new_expected += is_new * total


def _create_entry(
    validation: Aggregate, accumulator: StratumAccumulator, is_complete: bool
) -> BlockSums:
    sums, null_sums = np.array(list(accumulator.sums.values())), accumulator.null_sums
    is_complete = (
        is_complete and validation.is_finite() and are_finite([np.append(sums, null_sums)])
    )
    return BlockSums(validation, list(accumulator.sums), sums, null_sums, is_complete)
