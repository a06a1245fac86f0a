"""The validation, levels, ranges and quantiles of a snapshot's inputs, from earlier jobs.

A snapshot is immutable, so a formula whose inputs have all been bound needs no exchange for that.
"""

from typing import Any

from fewround.limits import MAXIMUM_WIDE_LEVEL_COUNT
from fewround.lru import LruCache
from fewround.passes.binding.level_entries import join_entries, list_entry_keys, split_result
from fewround.passes.binding.levels import LevelsRequest, LevelsResult
from fewround.passes.merged_rows import MergedRowsRequest
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result, unpack_result
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Exchange

_MAXIMUM_ENTRY_BYTES = 2**26  # of all entries
_MINIMUM_ENTRY_BYTES = 2**14
_MAXIMUM_REPLY_BYTES = 2**25
_KEY_BYTES = 64

CachedRequest = LevelsRequest | MergedRowsRequest[Any]


def get_cached_request(exchange: Exchange) -> CachedRequest | None:
    """Without a specification, an unreported error in one input may affect other summaries."""
    request = exchange.request if exchange.block_ids is None else None
    if isinstance(request, LevelsRequest):
        return request if request.specification else None
    return request if isinstance(request, MergedRowsRequest) else None


class LevelsCache:
    """An entry is the result of a `LevelsRequest` with one query or none."""

    def __init__(self) -> None:
        self._entries = LruCache[bytes, LevelsResult](_MAXIMUM_ENTRY_BYTES, _count_entry_bytes)
        self._replies = LruCache[tuple[str, str, bytes], Aggregate](
            _MAXIMUM_REPLY_BYTES, _count_bytes
        )

    def find_reply(self, snapshot: Snapshot, request: CachedRequest) -> Aggregate | None:
        if isinstance(request, MergedRowsRequest):
            reply = self._replies.get_value((snapshot.dataset, snapshot.id, request.compute_key()))
            return reply and merge_aggregates([reply])  # a copy, which a program may change
        keys = list_entry_keys(request, snapshot.dataset, snapshot.id)
        entries = [entry for key in keys if (entry := self._entries.get_value(key))]
        return pack_result(join_entries(entries)) if len(entries) == len(keys) else None

    def add_reply(self, snapshot: Snapshot, request: CachedRequest, reply: Aggregate) -> None:
        """A reply with an error is ignored, since the error may hide the results of any query.

        So is one that depends on time zone rules, which a worker's restart can change.
        """
        roles = request.roles if isinstance(request, LevelsRequest) else request.design.roles
        if reply.errors or list_zone_rules(roles):
            return
        if isinstance(request, MergedRowsRequest):
            key = snapshot.dataset, snapshot.id, request.compute_key()
            self._replies.put_value(key, merge_aggregates([reply]))
            return
        keys = list_entry_keys(request, snapshot.dataset, snapshot.id)
        entries = split_result(request, unpack_result(reply, request.create_result()))
        for entry_key, entry in zip(keys, entries, strict=True):
            if all(len(x.levels) <= MAXIMUM_WIDE_LEVEL_COUNT for x in entry.summaries):
                self._entries.put_value(entry_key, entry)


def _count_entry_bytes(entry: LevelsResult) -> int:
    return _MINIMUM_ENTRY_BYTES + pack_result(entry).estimate_bytes()


def _count_bytes(reply: Aggregate) -> int:
    return _KEY_BYTES + reply.estimate_bytes()
