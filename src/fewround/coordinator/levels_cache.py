"""The validation and the levels of each input of a snapshot, from earlier jobs.

A snapshot is immutable, so a formula whose inputs have all been validated needs no exchange.
"""

from collections.abc import Sequence
from dataclasses import replace

from msgspec import structs

from fewround.expressions.nodes import list_columns
from fewround.lru import LruCache
from fewround.model.design.column_types import list_column_types
from fewround.model.design.selection import ColumnPlan, restrict_column_types
from fewround.model.families.families import get_family
from fewround.passes.binding.levels import InputSummary, LevelsRequest, LevelsResult
from fewround.passes.shared_cache import compute_key
from fewround.protocol.aggregate import Aggregate, pack_result, unpack_result
from fewround.protocol.datasets import Snapshot

_MAXIMUM_ENTRY_COUNT = 1024


class LevelsCache:
    """Each entry is the result of a request with the same roles, and with one query or none."""

    def __init__(self) -> None:
        self._entries = LruCache[bytes, LevelsResult](_MAXIMUM_ENTRY_COUNT)

    def find_reply(self, snapshot: Snapshot, request: LevelsRequest) -> Aggregate | None:
        keys = _list_keys(snapshot, request)
        entries = [entry for key in keys if (entry := self._entries.get_value(key))]
        if len(entries) < len(keys):
            return None
        result = replace(
            entries[0],
            summaries=tuple(summary for entry in entries for summary in entry.summaries),
            present_columns=set().union(*(entry.present_columns for entry in entries)),
            absent_columns=set().union(*(entry.absent_columns for entry in entries)),
        )
        return pack_result(result)

    def add_reply(self, snapshot: Snapshot, request: LevelsRequest, reply: Aggregate) -> None:
        """A reply with an error is ignored, since the error may hide the results of any query."""
        if reply.errors:
            return
        result = unpack_result(reply, request.create_result())
        entries = [_create_entry(result, (), ColumnPlan(request.roles, []).names)]
        for query, summary in zip(request.queries, result.summaries, strict=True):
            entries.append(_create_entry(result, (summary,), list_columns(query.input.expression)))
        for key, entry in zip(_list_keys(snapshot, request), entries, strict=True):
            self._entries.put_value(key, entry)


def _list_keys(snapshot: Snapshot, request: LevelsRequest) -> list[bytes]:
    """Return the key of the roles, then that of each query. Only errors have a query's name."""
    assert request.specification is not None
    family = get_family(request.specification)
    roles = restrict_column_types(request.roles)
    key = compute_key(snapshot.dataset, snapshot.id, roles, family.name, family.parameter)
    queries = (structs.replace(x, input=structs.replace(x.input, name="")) for x in request.queries)
    return [
        key,
        *(
            compute_key(key, x, list_column_types(request.roles, x.input.expression))
            for x in queries
        ),
    ]


def _create_entry(
    result: LevelsResult, summaries: tuple[InputSummary, ...], names: Sequence[str]
) -> LevelsResult:
    return replace(
        result,
        summaries=summaries,
        present_columns=result.present_columns.intersection(names),
        absent_columns=result.absent_columns.intersection(names),
    )
