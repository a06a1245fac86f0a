"""The blocks of a snapshot by path. No I/O."""

from collections.abc import Iterable, Iterator
from itertools import chain, islice

import numpy as np

from fewround.block_ids import NO_IDS, pack_ids, unpack_ids
from fewround.protocol.block_table import PackedBlocks
from fewround.store.records import HeldBlock

_MAXIMUM_RECENT_COUNT = 2**16  # with more new names, the arrays are made again
_BATCH_SIZE = 2**15  # names that are objects at once


class PathIndex:
    """Has each block with rows, under its path and its worker-local locations.

    With `previous`, it takes time only for the blocks that differ. It may keep the names that a
    block has lost, so each look-up compares them with `blocks`.
    """

    def __init__(
        self, blocks: PackedBlocks[HeldBlock], previous: "PathIndex | None" = None
    ) -> None:
        self.blocks = blocks
        self._hashes, self._ids = np.zeros(0, np.int64), NO_IDS  # in the order of the names' hashes
        self._recent: dict[str, tuple[str, ...]] = {}  # by name, further identities
        self._shared_paths: list[list[HeldBlock]] = []
        if previous and previous.blocks:
            limit = _MAXIMUM_RECENT_COUNT - len(previous._recent)
            added = list(islice(_iterate_new_names(blocks, previous.blocks), limit + 1))
            if len(added) <= limit:
                self._extend_index(previous, added)
                return
        self._index_all_blocks()
        if previous and previous.blocks:
            known = previous.blocks
            self._shared_paths = [
                group
                for group in self._shared_paths
                if any(block.path not in _list_names(known.get(block.id)) for block in group)
            ]

    def find_blocks(self, name: str) -> list[HeldBlock]:
        """Return the blocks whose path or location is `name`."""
        hashes, keys, name_hash = self._hashes.data, self._recent.get(name, ()), hash(name)
        start = stop = int(self._hashes.searchsorted(name_hash))
        while stop < len(hashes) and hashes[stop] == name_hash:
            stop += 1
        if stop > start:
            keys += tuple(unpack_ids(self._ids[start:stop]))
        blocks = map(self.blocks.get, sorted(set(keys)))
        return [block for block in blocks if name in _list_names(block)]

    def iterate_shared_paths(self) -> Iterator[list[HeldBlock]]:
        """Yield the blocks of each path that has several, and that has gained one."""
        return iter(self._shared_paths)

    def _extend_index(self, previous: "PathIndex", added: list[tuple[str, str]]) -> None:
        self._hashes, self._ids = previous._hashes, previous._ids
        self._recent = recent = previous._recent.copy() if added else previous._recent
        for name, key in added:
            recent[name] = *recent.get(name, ()), key
        names = list(dict(added))
        hashes = np.fromiter(map(hash, names), np.int64, len(names))
        counts = self._hashes.searchsorted(hashes, "right") - self._hashes.searchsorted(hashes)
        pairs = zip(names, counts.tolist(), strict=True)
        self._record_shared_paths(name for name, count in pairs if count + len(recent[name]) > 1)

    def _index_all_blocks(self) -> None:
        columns, positions, recent = self.blocks.entries.divide_entries()
        hashes, ids = [self._hashes], [self._ids]
        items: Iterable[tuple[str, HeldBlock]] = recent.items()
        if columns is not None and positions is not None:
            has_locations = columns.mark_details(lambda block: bool(block.locations))[positions]
            located, plain = positions[has_locations], positions[~has_locations]
            plain = plain[columns.row_counts[plain] > 0]
            for start in range(0, len(plain), _BATCH_SIZE):
                paths = columns.list_paths(plain[start : start + _BATCH_SIZE])
                hashes.append(np.fromiter(map(hash, paths), np.int64, len(paths)))
            ids.append(columns.ids[plain])
            batches = (located[at : at + _BATCH_SIZE] for at in range(0, len(located), _BATCH_SIZE))
            items = chain(items, chain.from_iterable(map(columns.list_items, batches)))
        names = ((name, key) for key, block in items for name in _list_names(block))
        while batch := list(islice(names, _BATCH_SIZE)):
            hashes.append(np.array([hash(name) for name, _ in batch], np.int64))
            ids.append(pack_ids(key for _, key in batch))
        order = (all_hashes := np.concatenate(hashes)).argsort()
        self._hashes, self._ids = all_hashes[order], np.concatenate(ids)[order]
        repeated = unpack_ids(self._ids[1:][self._hashes[1:] == self._hashes[:-1]])
        self._record_shared_paths(
            {block.path for _, block in self.blocks.entries.select_items(set(repeated))}
        )

    def _record_shared_paths(self, names: Iterable[str]) -> None:
        groups = (
            [block for block in self.find_blocks(name) if block.path == name]
            for name in sorted(names)
        )
        self._shared_paths = [group for group in groups if len(group) > 1]


def _iterate_new_names(
    blocks: PackedBlocks[HeldBlock], previous: PackedBlocks[HeldBlock]
) -> Iterator[tuple[str, str]]:
    """Yield each name that a block has gained, with the block's identity."""
    for key, old, new in blocks.entries.compare_entries(previous.entries):
        if new:
            yield from ((name, key) for name in _list_names(new) - _list_names(old))


def _list_names(block: HeldBlock | None) -> set[str]:
    return {block.path, *block.locations} if block and block.row_count else set()
