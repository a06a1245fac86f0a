"""The blocks of a snapshot by identity, with totals that each update maintains."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from copy import copy
from heapq import merge
from itertools import islice
from types import GenericAlias
from typing import Any, Generic, Self, TypeVar

import msgspec
import xxhash

from fewround.properties import cached_property
from fewround.protocol.block_map import Block as Block
from fewround.protocol.block_map import BlockMap

_SORTED_RUN_LENGTH = 2**15  # one `sorted` call holds the interpreter lock throughout
_ENCODED_BLOCK_COUNT = 2**8
_encode = msgspec.msgpack.Encoder().encode


_Block = TypeVar("_Block", bound=Block)


def get_identity(block_id: str, path: str, row_count: int) -> str:
    """Return a block's unique key in a snapshot.

    Empty files with one schema have equal bytes, so their identity includes the path.
    """
    return block_id if row_count else xxhash.xxh3_128_hexdigest(f"{block_id}/{path}".encode())


def hash_row_prefix(block_id: str, row_count: int) -> int:
    """Hash a block's first rows. A range's hash is a difference of two, so adjacent ones add up."""
    return xxhash.xxh3_64_intdigest(block_id.encode(), row_count) if row_count else 0


class PackedBlocks(Mapping[str, _Block], Generic[_Block]):
    """Immutable. `digest` is the sum of a hash of each block's id, row count and path."""

    def __init__(self, block_type: type[_Block]) -> None:
        self.entries = BlockMap(block_type)
        self.row_count = 0
        self.digest = 0
        self.row_digest = 0  # the sum of `hash_row_prefix`, modulo 2**64; paths do not matter
        self.empty_ids = Counter[str]()  # the ids of the blocks without rows
        self.table_block_count = 0  # of the entries that name a Delta table

    def __len__(self) -> int:
        return len(self.entries)

    def __contains__(self, identity: object) -> bool:
        return identity in self.entries

    def __getitem__(self, identity: str) -> _Block:
        return self.entries[identity]

    def get(self, identity: str, default: Any = None) -> Any:
        return self.entries.get(identity, default)

    def __iter__(self) -> Iterator[str]:
        return iter(self.entries)

    def iterate_blocks(self) -> Iterator[_Block]:
        return (block for _, block in self.entries.iterate_items())

    def apply_changes(self, changes: Iterable[tuple[str, _Block | None]]) -> Self:
        """Return the table with each identity set to its block, or removed if that is None."""
        return self.replace_entries(self.entries.apply_changes(changes))

    def replace_entries(self, entries: BlockMap[_Block]) -> Self:
        """Return the table of `entries`, in time proportional to their difference from these."""
        table = copy(self)
        table.entries, table.empty_ids = entries, self.empty_ids.copy()
        for _, previous, block in entries.compare_entries(self.entries):
            if previous:
                table._add_to_totals(previous, -1)
            if block:
                table._add_to_totals(block, 1)
        table.empty_ids = +table.empty_ids
        table.digest, table.row_digest = table.digest % 2**128, table.row_digest % 2**64
        return table

    def share_memory(self, other: BlockMap[Any]) -> Self:
        """Return an equal table that takes memory only where it differs from `other`."""
        table = copy(self)
        table.entries = self.entries.share_columns(other)
        return table

    def _add_to_totals(self, block: Block, sign: int) -> None:
        term = xxhash.xxh3_128_intdigest(f"{block.id}/{block.row_count}/{block.path}".encode())
        self.digest += sign * term
        self.row_digest += sign * hash_row_prefix(block.id, block.row_count)
        self.row_count += sign * block.row_count
        if getattr(block, "table", ""):
            self.table_block_count += sign
        if not block.row_count:
            self.empty_ids[block.id] += sign


class OrderedBlocks(Sequence[Block]):
    """The blocks of `table` in the order of path and id. The first access to one sorts them all."""

    def __init__(self, table: PackedBlocks[Any]) -> None:
        self.table: PackedBlocks[Block] = copy(table)
        self.table.entries = table.entries.create_view(Block)

    def __len__(self) -> int:
        return len(self.table)

    def __getitem__(self, index: Any) -> Any:
        return self._blocks[index]

    def __iter__(self) -> Iterator[Block]:
        return iter(self._blocks)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and self._blocks == tuple(other)

    def __hash__(self) -> int:
        return self.table.digest

    @cached_property
    def _blocks(self) -> tuple[Block, ...]:
        return tuple(sort_blocks(self.table.iterate_blocks()))


def sort_blocks(blocks: Iterable[_Block]) -> Iterator[_Block]:
    """Yield `blocks` in the order of path and id. In a thread, it never blocks the event loop."""
    remaining, runs = iter(blocks), list[Iterable[_Block]]()
    while run := sorted(islice(remaining, _SORTED_RUN_LENGTH), key=get_sort_key):
        runs.append(_encode_run(run) if len(run) == _SORTED_RUN_LENGTH else run)
    return iter(merge(*runs, key=get_sort_key))


def _encode_run(run: list[_Block]) -> Iterator[_Block]:
    """Return an iterator over `run` that takes a third of its memory, and frees that as it goes."""
    starts = reversed(range(0, len(run), _ENCODED_BLOCK_COUNT))
    # Copies, because the encoder leaves spare capacity in its result.
    parts = [bytes(memoryview(_encode(run[x : x + _ENCODED_BLOCK_COUNT]))) for x in starts]
    decode = msgspec.msgpack.Decoder(GenericAlias(list, type(run[0]))).decode
    return (block for _ in range(len(parts)) for block in decode(parts.pop()))


def get_sort_key(block: Block) -> str:
    return f"{block.path}\0{block.id}"
