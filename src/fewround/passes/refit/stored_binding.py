"""A pass of the binding, from the stored result of each block."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from fewround.passes.binding.levels import LevelsRequest
from fewround.passes.execution import run_request
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.passes.row_cache import RowCache
from fewround.passes.stored_results import BlockRequest, ReadRows
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result, unpack_result
from fewround.protocol.rows import RowSource


@dataclass(slots=True)
class StoredBindingResult:
    result: Any
    read: ReadRows = field(default_factory=ReadRows)


class StoredBindingRequest(BlockRequest[StoredBindingResult, Aggregate], frozen=True):
    request: LevelsRequest | GroupTotalsRequest

    def create_result(self) -> StoredBindingResult:
        return StoredBindingResult(self.request.create_result())

    def get_entry_type(self) -> type[Aggregate]:
        return Aggregate

    def get_key(self) -> Any:
        return self.request

    def compute_entry(self, source: RowSource) -> tuple[Aggregate, bool]:
        aggregate = run_request(self.request, source, RowCache())
        return aggregate, not aggregate.errors

    def combine_entries(
        self, entries: Iterable[tuple[str, Aggregate]], read: ReadRows
    ) -> Aggregate:
        merged = merge_aggregates([aggregate for _, aggregate in entries])
        if merged.errors:
            return merged
        result = unpack_result(merged, self.request.create_result())
        return pack_result(StoredBindingResult(result, read))
