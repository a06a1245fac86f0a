"""An immutable map of blocks: columns that its versions share, and each version's changes.

A small map has no columns, so a client that uses one imports neither NumPy nor Arrow.
"""

import re
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from itertools import chain, filterfalse, islice
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec
from msgspec import Struct

if TYPE_CHECKING:
    from fewround.block_ids import Positions
    from fewround.protocol.block_columns import BlockColumns

# A map merges its changes with its columns when they exceed this share of it, within these limits.
_RECENT_SHARE, _MINIMUM_RECENT_COUNT, _MAXIMUM_RECENT_COUNT = 1 / 16, 2**12, 2**16
_BATCH_SIZE = 2**11  # blocks that one call decodes. More would not stay in the processor's cache
_MINIMUM_BATCH_SIZE = 48  # fewer are found faster one by one
_UNCHANGED: Any = object()
_encode = msgspec.msgpack.Encoder().encode


class Block(Struct, frozen=True, array_like=True, gc=False):
    id: str
    path: str
    row_count: int


_Block = TypeVar("_Block", bound=Block)
_Other = TypeVar("_Other", bound=Block)
_Change = tuple[str, Any, Any]  # a key, and its old and new blocks or None


class _Version:
    """The entries of a map and of its views."""

    def __init__(
        self,
        block_type: type[Block],
        columns: "BlockColumns | None",
        recent: dict[str, Any],
        count: int,
    ) -> None:
        self.block_type, self.columns, self.count = block_type, columns, count
        self.recent = recent  # it overrides `columns`. None removes one of their blocks
        self.token = object()
        self.last_comparison: tuple[object, list[_Change]] | None = None  # with the other's token

    @property
    def recent_limit(self) -> int:
        share = int(_RECENT_SHARE * self.count)
        return min(max(share, _MINIMUM_RECENT_COUNT), _MAXIMUM_RECENT_COUNT)

    def list_merged_blocks(self, keys: Sequence[str]) -> list[Any]:
        """Return the block of each key in `columns`, or None."""
        if self.columns is None:
            return [None] * len(keys)
        if len(keys) < _MINIMUM_BATCH_SIZE:
            return list(map(self.columns.find_block, keys))
        return self.columns.find_blocks(keys)

    def list_blocks(self, keys: Sequence[str]) -> list[Any]:
        if self.columns is None:
            return list(map(self.recent.get, keys))
        merged = list(filterfalse(self.recent.__contains__, keys))
        if len(merged) == len(keys):
            return self.list_merged_blocks(keys)
        blocks = dict(zip(merged, self.list_merged_blocks(merged), strict=True))
        return list(map(self.recent.get, keys, map(blocks.get, keys)))

    def iterate_merged_items(self, positions: "Positions") -> Iterator[tuple[str, Any]]:
        """Yield those entries of `columns` at `positions` that `recent` does not override."""
        return chain.from_iterable(self._iterate_batches(positions))

    def _iterate_batches(self, positions: "Positions") -> Iterator[Iterable[tuple[str, Any]]]:
        assert self.columns is not None
        for start in range(0, len(positions), _BATCH_SIZE):
            items = self.columns.list_items(positions[start : start + _BATCH_SIZE])
            yield [item for item in items if item[0] not in self.recent] if self.recent else items

    def iterate_differences(
        self, other: "_Version", projection: Callable[[Any], Hashable] | None = None
    ) -> Iterator[_Change]:
        ours, theirs = self.recent, other.recent
        if self.columns is other.columns:
            keys: Iterator[str] = chain(
                [key for key, block in ours.items() if theirs.get(key, _UNCHANGED) is not block],
                filterfalse(ours.__contains__, theirs),
            )
        else:
            first, second = (self.columns, other.columns) if self.columns else (other.columns, None)
            recent = ours | theirs
            different = first.iterate_different_keys(second, projection) if first else ()
            keys = chain(recent, filterfalse(recent.__contains__, different))
        while batch := list(islice(keys, _BATCH_SIZE)):
            changes = zip(batch, other.list_blocks(batch), self.list_blocks(batch), strict=True)
            yield from [change for change in changes if change[1] != change[2]]


class BlockMap(Mapping[str, _Block]):
    """Blocks by identity. Updates and differences take time for the changed entries only.

    An update that merges the changes with the columns, and the first comparison across it, visit
    all entries in NumPy and Arrow.
    """

    def __init__(self, block_type: type[_Block], columns: "BlockColumns | None" = None) -> None:
        self._block_type = block_type
        self._version = _Version(block_type, columns or None, {}, len(columns or ()))

    def __len__(self) -> int:
        return self._version.count

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, BlockMap):
            return super().__eq__(other)
        return len(self) == len(other) and next(self._compare_versions(other), None) is None

    def __hash__(self) -> int:
        return len(self)

    def __contains__(self, key: Any) -> bool:
        version = self._version
        if (block := version.recent.get(key, _UNCHANGED)) is not _UNCHANGED:
            return block is not None
        return version.columns is not None and version.columns.has_key(key)

    def __getitem__(self, key: str) -> _Block:
        block: _Block | None = self.get(key)
        if block is None:
            raise KeyError(key)
        return block

    def get(self, key: str, default: Any = None) -> Any:
        version = self._version
        if (block := version.recent.get(key, _UNCHANGED)) is _UNCHANGED:
            block = None if version.columns is None else version.columns.find_block(key)
        if block is None:
            return default
        return block if self._block_type is version.block_type else _reduce_block(block)

    def __iter__(self) -> Iterator[str]:
        recent, columns = self._version.recent, self._version.columns
        merged = filterfalse(recent.__contains__, columns.iterate_keys() if columns else ())
        return chain(merged, sorted(key for key, block in recent.items() if block))

    @property
    def columns(self) -> "BlockColumns":
        """All entries. This takes time for each, unless the map has no changes to its columns."""
        version = self._version
        if version.columns is not None and not version.recent:
            return version.columns
        return _merge_changes(version, [])

    def list_blocks(self, keys: Sequence[str]) -> list[_Block | None]:
        """Return `get` of each key, several times faster."""
        blocks = self._version.list_blocks(keys)
        return list(map(_reduce_block, blocks)) if self._is_reduced else blocks

    def mark_keys(self, keys: Sequence[str]) -> list[bool]:
        """Return whether the map has each of the identities `keys`."""
        columns, recent = self._version.columns, self._version.recent
        merged = columns.mark_keys(keys) if columns and keys else [False] * len(keys)
        return list(map(bool, map(recent.get, keys, merged)))

    def iterate_items(self, *texts: str, path_prefix: str = "") -> Iterator[tuple[str, _Block]]:
        """Yield the entries, or at least those with one of `texts` in a string.

        A text in a path counts only if that begins with `path_prefix`.
        """
        version = self._version
        recent = [(key, block) for key, block in version.recent.items() if block]
        if texts := texts if all(texts) else ():
            search = re.compile(b"|".join(re.escape(text.encode()) for text in texts)).search
            recent = [item for item in recent if search(_encode(item[1]))]
        merged: Iterable[tuple[str, Any]] = ()
        if (columns := version.columns) is not None:
            merged = version.iterate_merged_items(columns.search_texts(texts, path_prefix))
        return self._convert_items(chain(merged, sorted(recent)))

    def list_path_keys(self, paths: Collection[str]) -> list[str]:
        """Return the identities of the entries that have one of `paths`."""
        if not paths:
            return []
        recent, columns = self._version.recent, self._version.columns
        merged = filterfalse(recent.__contains__, columns.list_path_keys(paths) if columns else ())
        return [*merged, *(key for key, block in recent.items() if block and block.path in paths)]

    def list_directories(self, minimum_row_count: int = 0) -> set[str]:
        """Return the parent directories of the blocks with at least `minimum_row_count` rows."""
        recent, columns = self._version.recent, self._version.columns
        blocks = (x for x in recent.values() if x and x.row_count >= minimum_row_count)
        directories = {block.path.rpartition("/")[0] for block in blocks}
        if columns is not None:
            positions = columns.locate_others(recent)
            is_selected = columns.row_counts[positions] >= minimum_row_count
            directories.update(columns.list_directories(positions[is_selected]))
        return directories

    def iterate_large_blocks(self, minimum_row_count: int) -> Iterator[_Block]:
        version = self._version
        merged: Iterable[tuple[str, Any]] = ()
        if (columns := version.columns) is not None:
            merged = version.iterate_merged_items(
                (columns.row_counts >= minimum_row_count).nonzero()[0]
            )
        recent = (item for item in version.recent.items() if item[1])
        items = self._convert_items(chain(merged, recent))
        return (block for _, block in items if block.row_count >= minimum_row_count)

    def divide_entries(self) -> "tuple[BlockColumns | None, Positions | None, dict[str, _Block]]":
        """Return the columns, the positions of their current entries, and all other entries."""
        version = self._version
        recent = dict(self._convert_items(item for item in version.recent.items() if item[1]))
        columns = version.columns
        return columns, None if columns is None else columns.locate_others(version.recent), recent

    def select_items(self, keys: Collection[str]) -> Iterator[tuple[str, _Block]]:
        """Yield the entries of `keys`, all of which the map must have, sorted within batches."""
        if len(keys) == len(self):
            yield from self.iterate_items()
            return
        remaining = iter(keys)
        while batch := sorted(islice(remaining, _MAXIMUM_RECENT_COUNT)):
            for start in range(0, len(batch), _BATCH_SIZE):
                part = batch[start : start + _BATCH_SIZE]
                yield from zip(part, self.list_blocks(part), strict=True)

    def apply_changes(self, changes: Iterable[tuple[str, _Block | None]]) -> "BlockMap[_Block]":
        """Return the map with each key set to its block, or removed if that is None."""
        version, remaining = self._version, iter(changes)
        batch = dict(islice(remaining, limit := version.recent_limit))
        if (following := next(remaining, None)) or len(version.recent | batch) > limit:
            remaining = chain([following] if following else [], remaining)
            batches = iter(lambda: dict(islice(remaining, 4 * _BATCH_SIZE)), {})
            columns = _merge_changes(version, chain([batch], batches))
            return self._replace_version(
                _Version(version.block_type, columns or None, {}, len(columns))
            )
        recent, count, made = version.recent.copy(), version.count, list[_Change]()
        for key, merged in zip(batch, version.list_merged_blocks(list(batch)), strict=True):
            old, new = recent.get(key, merged), batch[key]
            if old != new:
                made.append((key, old, new))
                count += (old is None) - (new is None)
                if new == merged:
                    del recent[key]
                else:
                    recent[key] = new
        if not made:
            return self
        result = _Version(version.block_type, version.columns, recent, count)
        result.last_comparison = version.token, made
        return self._replace_version(result)

    def compare_entries(
        self, previous: "BlockMap[Any]"
    ) -> Iterator[tuple[str, _Block | None, _Block | None]]:
        """Yield each key whose entries differ, with its block in `previous` and in this map."""
        if not previous:
            return ((key, None, block) for key, block in self.iterate_items())
        changes = self._compare_versions(previous)
        if not self._is_reduced:
            return changes
        return (
            (key, old and _reduce_block(old), new and _reduce_block(new))
            for key, old, new in changes
        )

    def compare_original_entries(self, previous: "BlockMap[Any]") -> Iterator[tuple[str, Any, Any]]:
        """Return `compare_entries`, but with blocks of the type that they were added with."""
        return self.create_view(self._version.block_type).compare_entries(previous)

    def compare_keys(
        self, previous: "BlockMap[Any]", projection: Callable[[Any], Hashable] | None = None
    ) -> Iterator[str]:
        """Yield the keys of `compare_entries`. Those with an equal `projection` may be omitted."""
        if not previous:
            return iter(self)
        if projection:
            changes = self._version.iterate_differences(previous._version, projection)
            return (key for key, _, _ in changes)
        return (key for key, _, _ in self._compare_versions(previous))

    def has_same_columns(self, other: "BlockMap[Any]") -> bool:
        return self._version.columns is other._version.columns

    def share_columns(self, other: "BlockMap[Any]") -> "BlockMap[_Block]":
        """Return an equal map with the columns of `other`, if it differs little from those."""
        version, columns = self._version, other._version.columns
        if columns is None or columns is version.columns:
            return self
        shared, limit = (
            _Version(version.block_type, columns, {}, len(columns)),
            version.recent_limit // 2,
        )
        if version.columns and len(version.columns.compare_columns(columns)) > limit:
            return self
        changes = list(islice(version.iterate_differences(shared), limit + 1))
        if len(changes) > limit:
            return self
        shared.recent, shared.count = {key: new for key, _, new in changes}, version.count
        shared.token, shared.last_comparison = version.token, version.last_comparison
        return self._replace_version(shared)

    def create_view(self, block_type: type[_Other]) -> "BlockMap[_Other]":
        """Return the same entries as `Block`, or else as the type that they were added with."""
        view = BlockMap(block_type)
        view._version = self._version
        return view

    @property
    def _is_reduced(self) -> bool:
        return self._block_type is not self._version.block_type

    def _convert_items(self, items: Iterable[tuple[str, Any]]) -> Iterator[tuple[str, _Block]]:
        return (
            ((key, _reduce_block(block)) for key, block in items)
            if self._is_reduced
            else iter(items)
        )

    def _compare_versions(self, previous: "BlockMap[Any]") -> Iterator[_Change]:
        """A commit, its log entry and the next plan all compare the same two versions."""
        version, earlier = self._version, previous._version
        if version.token is earlier.token:
            return iter(())
        if (known := version.last_comparison) and known[0] is earlier.token:
            return iter(known[1])
        remaining = version.iterate_differences(earlier)
        changes = list(islice(remaining, _MAXIMUM_RECENT_COUNT))
        if len(changes) < _MAXIMUM_RECENT_COUNT:
            version.last_comparison = earlier.token, changes
        return chain(changes, remaining)

    def _replace_version(self, version: _Version) -> "BlockMap[_Block]":
        result = BlockMap(self._block_type)
        result._version = version
        return result


def _reduce_block(block: Any) -> Any:
    return block and Block(block.id, block.path, block.row_count)


def _merge_changes(version: _Version, batches: Iterable[dict[str, Any]]) -> "BlockColumns":
    from fewround.protocol.block_columns import (  # see the module's docstring
        BlockColumns,
        BlockRows,
    )

    parts: list[BlockRows] = [] if version.columns is None else [version.columns]
    parts += map(BlockRows.from_blocks, chain([version.recent], batches))
    return BlockColumns.merge_rows(parts, version.block_type)
