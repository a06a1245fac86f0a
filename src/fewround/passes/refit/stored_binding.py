"""A pass of the binding, from the stored results of the blocks."""

from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from fewround.columns.text import match_unicode_forms
from fewround.model.design.design import Design, Input
from fewround.model.design.selection import create_selection_roles
from fewround.passes.binding.levels import InputQuery
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.binding.totals import LevelTotalsRequest
from fewround.passes.contract import SegmentSelection
from fewround.passes.execution import run_request
from fewround.passes.row_cache import RowCache
from fewround.passes.stored_results import BlockRequest, ReadRows
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import (
    Aggregate,
    DataError,
    FloatArray,
    Label,
    merge_aggregates,
    pack_result,
    unpack_result,
)
from fewround.protocol.rows import RowSource
from fewround.segments.format import SegmentHints

_UNVALIDATED_LABEL = DataError(
    "invalid_value",
    "",
    "A worker's level totals have a label that the validation of the same rows did not find."
    " Check that all workers have the same time zone database, and refit again.",
)


@dataclass(slots=True)
class StoredBindingResult:
    result: Any
    read: ReadRows = field(default_factory=ReadRows)


class BindingEntry(Struct, array_like=True):
    aggregate: Aggregate  # of a `LevelTotalsRequest`, only its errors
    # By factor index and label, so that a label that appears later leaves the entry valid.
    level_totals: list[tuple[tuple[int, Label], FloatArray]] = []


class StoredBindingRequest(BlockRequest[StoredBindingResult, BindingEntry], frozen=True):
    request: SegmentLevelsRequest | LevelTotalsRequest

    @property
    def shares_entries(self) -> bool:
        return True

    def get_segment_hints(self) -> SegmentHints | None:
        return self.request.get_segment_hints()

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        return self.request.can_use_segment(selection)

    def create_result(self) -> StoredBindingResult:
        return StoredBindingResult(self.request.create_result())

    def get_entry_type(self) -> type[BindingEntry]:
        return BindingEntry

    def get_key(self) -> Any:
        if isinstance(self.request, SegmentLevelsRequest):
            return self.request, list_zone_rules(self.request.roles)
        design = self.request.design
        factors = tuple(replace(x, levels=()) for x in design.factors)
        return replace(design, factors=factors), list_zone_rules(design.roles)

    def compute_entry(self, source: RowSource) -> tuple[BindingEntry, bool]:
        if isinstance(self.request, SegmentLevelsRequest):
            entry = BindingEntry(run_request(self.request, source, RowCache()))
        else:
            entry = _sum_by_label(self.request.design, source)
        return entry, not entry.aggregate.errors

    def merge_entries(self, entries: Sequence[BindingEntry]) -> BindingEntry | None:
        merged = _add_entries(entries)
        return merged if merged.aggregate.is_finite() else None

    def combine_entries(
        self, entries: Iterable[tuple[str, Hashable, BindingEntry]], read: ReadRows
    ) -> Aggregate:
        merged, result = _add_entries([x for _, _, x in entries]), self.request.create_result()
        if merged.aggregate.errors:
            return merged.aggregate
        if isinstance(self.request, SegmentLevelsRequest):
            return pack_result(StoredBindingResult(unpack_result(merged.aggregate, result), read))
        totals = self.request.create_result()
        for index, factor in enumerate(self.request.design.factors):
            found = {label: sums for (key, label), sums in merged.level_totals if key == index}
            indices = {label: level_index for level_index, label in enumerate(factor.levels)}
            labels = match_unicode_forms(found, factor.levels, factor.float32_labels)
            for label, sums in zip(labels, found.values(), strict=True):
                if label not in indices:
                    return Aggregate(errors=[_UNVALIDATED_LABEL])
                totals[index][:, indices[label]] += sums
        return pack_result(StoredBindingResult(totals, read))


def _sum_by_label(design: Design, source: RowSource) -> BindingEntry:
    """Use the labels of `source`, since the key lacks the levels of `design`."""
    queries = tuple(InputQuery(Input(x.name, x.expression), "factor", True) for x in design.factors)
    validation = SegmentLevelsRequest(
        design.specification, create_selection_roles(design.roles), queries
    )
    if (aggregate := run_request(validation, source, RowCache())).errors:
        return BindingEntry(aggregate)
    summaries = unpack_result(aggregate, validation.create_result()).summaries
    factors = tuple(
        replace(x, levels=tuple({x.missing_label if y is None else y for y in summary.levels}))
        for x, summary in zip(design.factors, summaries, strict=True)
    )
    request = LevelTotalsRequest(replace(design, factors=factors))
    if (aggregate := run_request(request, source, RowCache())).errors:
        return BindingEntry(aggregate)
    tables = unpack_result(aggregate, request.create_result())
    level_totals = [
        ((index, label), totals)
        for index, factor in enumerate(factors)
        for label, totals in zip(factor.levels, tables[index].T, strict=True)
    ]
    return BindingEntry(Aggregate(), level_totals)


def _add_entries(entries: Sequence[BindingEntry]) -> BindingEntry:
    level_totals: dict[tuple[int, Label], FloatArray] = {}
    for entry in entries:
        for key, totals in entry.level_totals:
            level_totals[key] = level_totals.get(key, 0.0) + totals
    return BindingEntry(merge_aggregates([x.aggregate for x in entries]), [*level_totals.items()])
