"""The held blocks that differ from the latest snapshot even if nothing happens to them."""

from collections.abc import Set
from itertools import chain

from msgspec.structs import replace

from fewround.datasets.copies import hash_path
from fewround.datasets.replicas import locate_blocks
from fewround.datasets.truncation import truncate_locations
from fewround.key_index import KeyIndex
from fewround.packed_map import PackedMap
from fewround.protocol.commit import BlockLocation
from fewround.store.records import HeldBlock

_LISTED_COUNT = 1000  # every commit sends them to its client, and a refit stores them


class SettledBlocks:
    """Tombstoned copies and renamed blocks. A commit examines only those that it concerns.

    It is a function of `whole`, `latest` and `committed_ids`. `previous` only saves time, and must
    have had a subset of `committed_ids`. Without `committed_ids`, no block is settled.
    """

    def __init__(
        self,
        whole: PackedMap[HeldBlock],
        latest: PackedMap[HeldBlock],
        committed_ids: Set[str] = frozenset(),
        previous: "SettledBlocks | None" = None,
    ) -> None:
        self._whole = whole
        # `whole` without `tombstones`, and with the `former_locations` of `latest`.
        self.entries = whole
        self.tombstones: PackedMap[HeldBlock] = PackedMap(HeldBlock)
        self.listed_tombstones: list[BlockLocation] = []  # the first in path order
        self._by_former_location = KeyIndex(16)
        if not committed_ids:
            return
        keys = (
            key
            for key, committed, _ in whole.compare_entries(latest)
            if (committed.former_locations if committed else key in committed_ids)
        )
        if previous and (previous.tombstones or previous._by_former_location):
            self.entries, self.tombstones = previous.entries, previous.tombstones
            self.listed_tombstones = previous.listed_tombstones
            self._by_former_location = previous._by_former_location
            changes = chain(
                whole.compare_entries(previous._whole), latest.compare_entries(self.entries)
            )
            keys = (key for key, _, _ in changes)
        entries: dict[str, HeldBlock | None] = {}
        tombstones: dict[str, HeldBlock | None] = {}
        for key in keys:
            held, committed = whole.get(key), latest.get(key)
            tombstone = held if not committed and key in committed_ids else None
            if held and committed and committed.former_locations:
                held = replace(held, former_locations=committed.former_locations)
            if (entry := None if tombstone else held) != self.entries.get(key):
                entries[key] = entry
            if tombstone != self.tombstones.get(key):
                tombstones[key] = tombstone
        self._update_entries(entries, latest)
        self._update_tombstones(tombstones)

    def find_renamed(self, location: str) -> list[str]:
        """Return at least the held blocks that have `location` among their `former_locations`."""
        return list(map(bytes.hex, self._by_former_location.find_values(hash_path(location))))

    def _update_entries(
        self, changes: dict[str, HeldBlock | None], latest: PackedMap[HeldBlock]
    ) -> None:
        removed, added = bytearray(), bytearray()
        for key, block in changes.items():
            for records, entry in ((removed, self.entries.get(key)), (added, block)):
                for location in entry.former_locations if entry else ():
                    records += hash_path(location) + bytes.fromhex(key)
        remaining = self._by_former_location.remove_records(removed)
        self._by_former_location = remaining.add_records(added)
        if changes:
            self.entries = self.entries.apply_changes(changes.items()).share_buckets(latest)

    def _update_tombstones(self, changes: dict[str, HeldBlock | None]) -> None:
        if not changes:
            return
        is_extension = not any(key in self.tombstones for key in changes)
        self.tombstones = self.tombstones.apply_changes(changes.items())
        if is_extension:
            locations = chain(self.listed_tombstones, locate_blocks(filter(None, changes.values())))
        else:
            locations = chain(locate_blocks(x for _, x in self.tombstones.iterate_items()))
        self.listed_tombstones = truncate_locations(locations).list_items()[:_LISTED_COUNT]
