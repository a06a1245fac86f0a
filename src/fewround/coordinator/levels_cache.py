"""The validation and the levels of each input of a snapshot, from earlier jobs.

A snapshot is immutable, so a formula whose inputs have all been validated needs no exchange.
"""

from fewround.lru import LruCache
from fewround.passes.binding.level_entries import join_entries, list_entry_keys, split_result
from fewround.passes.binding.levels import LevelsRequest, LevelsResult
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import Aggregate, pack_result, unpack_result
from fewround.protocol.datasets import Snapshot

_MAXIMUM_ENTRY_COUNT = 1024


class LevelsCache:
    """Each entry is the result of a request with the same roles, and with one query or none."""

    def __init__(self) -> None:
        self._entries = LruCache[bytes, LevelsResult](_MAXIMUM_ENTRY_COUNT)

    def find_reply(self, snapshot: Snapshot, request: LevelsRequest) -> Aggregate | None:
        keys = list_entry_keys(request, snapshot.dataset, snapshot.id)
        entries = [entry for key in keys if (entry := self._entries.get_value(key))]
        return pack_result(join_entries(entries)) if len(entries) == len(keys) else None

    def add_reply(self, snapshot: Snapshot, request: LevelsRequest, reply: Aggregate) -> None:
        """A reply with an error is ignored, since the error may hide the results of any query.

        So is one that depends on time zone rules, which a worker's restart can change.
        """
        if reply.errors or list_zone_rules(request.roles):
            return
        keys = list_entry_keys(request, snapshot.dataset, snapshot.id)
        entries = split_result(request, unpack_result(reply, request.create_result()))
        for key, entry in zip(keys, entries, strict=True):
            self._entries.put_value(key, entry)
