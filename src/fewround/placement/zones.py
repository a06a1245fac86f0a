"""The blocks of a snapshot that would not survive the loss of one zone."""

from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from itertools import chain, islice

from fewround.datasets.disk_changes import DiskChanges
from fewround.key_sets import NO_KEYS
from fewround.placement.holders import list_segment_holders
from fewround.store.records import DatasetRecord

Zones = Mapping[str, str]  # by worker that has a zone

NO_ZONES: Zones = {}
REQUIRED_ZONE_COUNT = 2
_BATCH_SIZE = 2**15  # identities that are objects at once


def collect_zones(workers: Iterable[str], zones: Zones) -> set[str]:
    """Return the zones of `workers`. One without a zone may be in any, so it adds none."""
    return {zones[worker] for worker in workers if worker in zones}


def has_zones(dataset: DatasetRecord, zones: Zones) -> bool:
    """The loss of a zone loses no file of a shared location."""
    return not (dataset.shared or zones.keys().isdisjoint(dataset.members))


class SingleZoneBlocks:
    """The snapshot's blocks with a row that fewer than two zones have.

    With `previous`, it takes time only for the blocks whose files or entries have changed, unless a
    worker with files has changed its zone.
    """

    def __init__(
        self, changes: DiskChanges, zones: Zones, previous: "SingleZoneBlocks | None" = None
    ) -> None:
        self.changes, self._zones = changes, zones
        self.keys = NO_KEYS
        if previous and previous._has_same_zones(zones):
            self.keys, keys = previous.keys, _iterate_changed_keys(changes, previous.changes)
        else:
            keys = self._iterate_candidates()
        while batch := dict.fromkeys(islice(keys, _BATCH_SIZE)):
            updates = {
                key: is_single
                for key in batch
                if (is_single := self._is_single_zone(key)) != (key in self.keys)
            }
            self.keys = self.keys.apply_changes(updates)

    def _has_same_zones(self, zones: Zones) -> bool:
        files = self.changes.replicas.files
        return all(zones.get(name) == self._zones.get(name) for name in files if files[name])

    def _iterate_candidates(self) -> Iterator[str]:
        """Yield a superset of the result. Most blocks have active whole copies in two zones."""
        active, is_spread = self.changes.replicas.active, cache(self._is_spread)
        yield from chain(self.changes.get_keys("absent"), active.pieces)
        yield from (key for key, x in active.whole.iterate_items() if not is_spread(x.holders))

    def _is_spread(self, holders: Iterable[str]) -> bool:
        return len(collect_zones(holders, self._zones)) >= REQUIRED_ZONE_COUNT

    def _is_single_zone(self, key: str) -> bool:
        replicas = self.changes.replicas
        if key not in self.changes.blocks:
            return False
        if (block := replicas.active.whole.get(key)) and self._is_spread(block.holders):
            return False
        return not all(map(self._is_spread, list_segment_holders(replicas, key)))


def _iterate_changed_keys(changes: DiskChanges, previous: DiskChanges) -> Iterator[str]:
    yield from changes.blocks.entries.compare_keys(previous.blocks.entries)
    new, old = changes.replicas, previous.replicas
    for copies, known in ((new.active, old.active), (new.inactive, old.inactive)):
        yield from copies.whole.compare_keys(known.whole)
        for key in chain(copies.pieces, known.pieces):
            if copies.pieces.get(key) is not known.pieces.get(key):
                yield key
