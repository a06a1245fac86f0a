"""The held blocks that differ from the latest snapshot even if nothing happens to them."""

from collections.abc import Container, Iterable, Iterator, Set
from itertools import chain, islice

from msgspec.structs import replace

from fewround.datasets.copies import hash_path
from fewround.datasets.replicas import locate_blocks
from fewround.datasets.truncation import truncate_locations
from fewround.key_index import KeyIndex
from fewround.packed_map import PackedMap
from fewround.protocol.commit import BlockLocation
from fewround.store.records import HeldBlock

_BATCH_SIZE = 2**15  # blocks that are objects at once
_LISTED_COUNT = 1000  # every commit sends them to its client, and a refit stores them


class SettledBlocks:
    """Tombstoned copies, renamed blocks, and blocks with a silent holder.

    A commit examines only those that it concerns. This is a function of the arguments other than
    `previous`, which must have had a subset of `committed_ids`. Without those, nothing is settled.
    """

    def __init__(
        self,
        whole: PackedMap[HeldBlock],
        latest: PackedMap[HeldBlock],
        committed_ids: Set[str] = frozenset(),
        silent_workers: Iterable[str] = (),
        previous: "SettledBlocks | None" = None,
    ) -> None:
        self._whole, self._silent_workers = whole, frozenset(silent_workers)
        # `whole` without `tombstones`, with the former locations and silent holders of `latest`.
        self.entries = whole
        self.tombstones: PackedMap[HeldBlock] = PackedMap(HeldBlock)
        self._listed: list[BlockLocation] | None = None
        self._by_former_location = KeyIndex(16)
        self._extended: PackedMap[bool] = PackedMap(bool)  # the entries with a silent holder
        if not committed_ids:
            return
        keys: Iterator[str] = (
            key
            for key, committed, held in whole.compare_entries(latest)
            if (
                self._settle_block(held, committed) is not held
                if committed
                else key in committed_ids
            )
        )
        if previous and previous.entries != previous._whole:
            self.entries, self.tombstones = previous.entries, previous.tombstones
            self._listed, self._by_former_location = previous._listed, previous._by_former_location
            self._extended = previous._extended
            changes = chain(
                whole.compare_entries(previous._whole), latest.compare_entries(self.entries)
            )
            has_returned = not previous._silent_workers <= self._silent_workers
            keys = chain((key for key, _, _ in changes), self._extended if has_returned else ())
        while batch := list(islice(keys, _BATCH_SIZE)):
            self._update_blocks(batch, latest, committed_ids)

    def list_tombstones(self) -> list[BlockLocation]:
        """Return the first in path order."""
        if self._listed is None:
            self._listed = _list_first(locate_blocks(x for _, x in self.tombstones.iterate_items()))
        return self._listed

    def find_renamed(self, location: str) -> list[str]:
        """Return at least the held blocks that have `location` among their `former_locations`."""
        return list(map(bytes.hex, self._by_former_location.find_values(hash_path(location))))

    def _settle_block(self, held: HeldBlock | None, committed: HeldBlock) -> HeldBlock | None:
        silent_holders = self._silent_workers.intersection(committed.holders)
        if not (held and (committed.former_locations or silent_holders)):
            return held
        holders = tuple(sorted(silent_holders.union(held.holders)))
        locations = held.locations and tuple(
            sorted({*held.locations, *list_worker_locations(committed, silent_holders)})
        )
        return replace(
            held, holders=holders, locations=locations, former_locations=committed.former_locations
        )

    def _update_blocks(
        self, keys: list[str], latest: PackedMap[HeldBlock], committed_ids: Set[str]
    ) -> None:
        entries: dict[str, HeldBlock | None] = {}
        tombstones: dict[str, HeldBlock | None] = {}
        extended: dict[str, bool | None] = {}
        for key in keys:
            entry = held = self._whole.get(key)
            tombstone = None
            if committed := latest.get(key):
                entry = self._settle_block(held, committed)
            elif key in committed_ids:
                entry, tombstone = None, held
            if entry != self.entries.get(key):
                entries[key] = entry
            if (is_extended := bool(entry) and entry.holders != held.holders) != (
                key in self._extended
            ):
                extended[key] = is_extended or None
            if tombstone != self.tombstones.get(key):
                tombstones[key] = tombstone
        self._update_entries(entries, latest)
        self._extended = self._extended.apply_changes(extended.items())
        if self._listed is None or any(key in self.tombstones for key in tombstones):
            self._listed = None
        elif tombstones:
            added = locate_blocks(filter(None, tombstones.values()))
            self._listed = _list_first(chain(self._listed, added))
        self.tombstones = self.tombstones.apply_changes(tombstones.items())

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
        if len(changes) > _BATCH_SIZE // 2:  # a large change, which `latest` may not have yet
            self.entries = self.entries.share_buckets(self._whole)


def list_worker_locations(block: HeldBlock, workers: Container[str]) -> list[str]:
    """Return the worker-local locations of `block` that are on `workers`."""
    return [location for location in block.locations if location.partition(":")[0] in workers]


def _list_first(locations: Iterator[BlockLocation]) -> list[BlockLocation]:
    return truncate_locations(locations).list_items()[:_LISTED_COUNT]
