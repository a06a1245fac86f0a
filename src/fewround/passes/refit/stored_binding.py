"""A pass of the binding, from the stored results of the blocks."""

from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from fewround.passes.binding.levels import LevelsRequest
from fewround.passes.execution import run_request
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.passes.row_cache import RowCache
from fewround.passes.stored_results import BlockRequest, ReadRows
from fewround.protocol.aggregate import (
    Aggregate,
    FloatArray,
    Label,
    merge_aggregates,
    pack_result,
    unpack_result,
)
from fewround.protocol.rows import RowSource


@dataclass(slots=True)
class StoredBindingResult:
    result: Any
    read: ReadRows = field(default_factory=ReadRows)


class BindingEntry(Struct, array_like=True):
    aggregate: Aggregate  # of a `GroupTotalsRequest`, only its errors
    # By factor index and label, so that a label that appears later leaves the entry valid.
    level_totals: list[tuple[tuple[int, Label], FloatArray]] = []


class StoredBindingRequest(BlockRequest[StoredBindingResult, BindingEntry], frozen=True):
    request: LevelsRequest | GroupTotalsRequest  # the latter with one table for each factor

    @property
    def uses_segments(self) -> bool:
        return True

    def create_result(self) -> StoredBindingResult:
        return StoredBindingResult(self.request.create_result())

    def get_entry_type(self) -> type[BindingEntry]:
        return BindingEntry

    def get_key(self) -> Any:
        if isinstance(self.request, LevelsRequest):
            return self.request
        design = self.request.design
        return replace(design, factors=tuple(replace(x, levels=()) for x in design.factors))

    def compute_entry(self, source: RowSource) -> tuple[BindingEntry, bool]:
        aggregate = run_request(self.request, source, RowCache())
        if aggregate.errors or isinstance(self.request, LevelsRequest):
            return BindingEntry(aggregate), not aggregate.errors
        tables = unpack_result(aggregate, self.request.create_result()).tables
        level_totals = [
            ((index, label), totals)
            for index, factor in enumerate(self.request.design.factors)
            for label, totals in zip(factor.levels, tables[index], strict=True)
            if totals.any()
        ]
        return BindingEntry(Aggregate(), level_totals), True

    def merge_entries(self, entries: Sequence[BindingEntry]) -> BindingEntry | None:
        merged = _add_entries(entries)
        return merged if merged.aggregate.is_finite() else None

    def combine_entries(
        self, entries: Iterable[tuple[str, Hashable, BindingEntry]], read: ReadRows
    ) -> Aggregate:
        merged, result = _add_entries([x for _, _, x in entries]), self.request.create_result()
        if merged.aggregate.errors:
            return merged.aggregate
        if isinstance(self.request, LevelsRequest):
            return pack_result(StoredBindingResult(unpack_result(merged.aggregate, result), read))
        level_totals, totals = dict(merged.level_totals), self.request.create_result()
        for index, factor in enumerate(self.request.design.factors):
            for level_index, label in enumerate(factor.levels):
                totals.tables[index][level_index] = level_totals.get((index, label), 0.0)
        return pack_result(StoredBindingResult(totals, read))


def _add_entries(entries: Sequence[BindingEntry]) -> BindingEntry:
    level_totals: dict[tuple[int, Label], FloatArray] = {}
    for entry in entries:
        for key, totals in entry.level_totals:
            level_totals[key] = level_totals.get(key, 0.0) + totals
    return BindingEntry(merge_aggregates([x.aggregate for x in entries]), [*level_totals.items()])
