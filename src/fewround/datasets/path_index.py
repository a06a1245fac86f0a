"""The blocks of a snapshot by path. No I/O."""

from collections.abc import Iterator

import xxhash

from fewround.key_index import KeyIndex
from fewround.protocol.block_table import PackedBlocks
from fewround.store.changelog import NO_BLOCKS
from fewround.store.records import HeldBlock

_IDENTITY_BYTES = 16


class PathIndex:
    """Has each block with rows, under its path and its worker-local locations.

    With `previous`, it takes time only for the blocks that differ.
    """

    def __init__(
        self, blocks: PackedBlocks[HeldBlock], previous: "PathIndex | None" = None
    ) -> None:
        self.blocks = blocks
        known = previous.blocks if previous else NO_BLOCKS
        index = previous._index if previous else KeyIndex(_IDENTITY_BYTES)
        removed, added = bytearray(), bytearray()
        for key, old, new in blocks.entries.compare_entries(known.entries):
            new_names = _list_names(new)
            if old:
                old_names = _list_names(old)
                for name in old_names - new_names:
                    removed += _hash_name(name) + bytes.fromhex(key)
                new_names -= old_names
            for name in new_names:
                added += _hash_name(name) + bytes.fromhex(key)
        self._index: KeyIndex = index.remove_records(removed).add_records(added)
        self._repeated_hashes = self._index.find_repeated_keys(added)

    def find_blocks(self, name: str) -> list[HeldBlock]:
        """Return the blocks whose path or location is `name`."""
        blocks = self._find_hashed(_hash_name(name))
        return [block for block in blocks if name in _list_names(block)]

    def iterate_shared_paths(self) -> Iterator[list[HeldBlock]]:
        """Yield the blocks of each path that has several, and that has gained one."""
        for name_hash in self._repeated_hashes:
            blocks = self._find_hashed(name_hash)
            if len({block.path for block in blocks}) < len(blocks):  # not a collision of hashes
                yield blocks

    def _find_hashed(self, name_hash: bytes) -> list[HeldBlock]:
        return [self.blocks[key.hex()] for key in self._index.find_values(name_hash)]


def _list_names(block: HeldBlock | None) -> set[str]:
    return {block.path, *block.locations} if block and block.row_count else set()


def _hash_name(name: str) -> bytes:
    return xxhash.xxh3_64_digest(name.encode())
