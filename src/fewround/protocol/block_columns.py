"""Millions of blocks as immutable columns, in the order of their identities."""

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from itertools import compress
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import astuple
from numpy.typing import NDArray

from fewround.block_ids import (
    ID_TYPE,
    Ids,
    Positions,
    SortedIds,
    iterate_ids,
    mark_equal,
    pack_ids,
    sort_ids,
    unpack_ids,
)
from fewround.properties import cached_property

_REMOVED = -1  # the row count of a row that stands for a removal
_MAXIMUM_CACHED_DETAIL_COUNT = 2**14  # each takes about 300 bytes when decoded
_encode = msgspec.msgpack.Encoder().encode

Projection = Callable[[Any], Hashable]  # of a block, what a comparison regards


class BlockRows:
    """Blocks in any order. Many have equal *details*, which are all their other fields.

    `details` has encoded blocks without a path and rows. An id that is the identity is omitted.
    """

    def __init__(
        self,
        ids: Ids,
        paths: pa.LargeStringArray,
        row_counts: NDArray[np.int64],
        detail_indices: NDArray[np.int32],
        details: pa.LargeBinaryArray,
    ) -> None:
        self.ids, self.paths, self.row_counts = ids, paths, row_counts
        self.detail_indices, self.details = detail_indices, details

    @classmethod
    def from_blocks(cls, blocks: Mapping[str, Any]) -> "BlockRows":
        """`blocks` are by identity. None is a removal."""
        numbers: dict[tuple[Any, ...], int] = {}
        paths, row_counts, indices = [], [], []
        for key, block in blocks.items():
            fields = (key, "", _REMOVED) if block is None else astuple(block)
            paths.append(fields[1])
            row_counts.append(fields[2])
            detail = "" if fields[0] == key else fields[0], "", 0, *fields[3:]
            indices.append(numbers.setdefault(detail, len(numbers)))
        return cls(
            pack_ids(blocks),
            pa.array(paths, pa.large_string()),
            np.array(row_counts, np.int64),
            np.array(indices, np.int32),
            encode_details(numbers),
        )


class BlockColumns(BlockRows):
    """`ids` are distinct and ascend. `details` are distinct, and decode as `block_type`."""

    def __init__(self, rows: BlockRows, block_type: type[Any]) -> None:
        super().__init__(rows.ids, rows.paths, rows.row_counts, rows.detail_indices, rows.details)
        self.block_type, self.index = block_type, SortedIds(rows.ids)
        self._decode = msgspec.msgpack.Decoder(block_type).decode
        self._token = object()
        self._last_difference: tuple[object, Ids] | None = None  # with the other's `_token`

    def __len__(self) -> int:
        return len(self.ids)

    @classmethod
    def merge_rows(cls, parts: Sequence[BlockRows], block_type: type[Any]) -> "BlockColumns":
        """Return the last row of each identity in `parts`, unless that is a removal."""
        ids = np.concatenate([part.ids for part in parts])
        row_counts = np.concatenate([part.row_counts for part in parts])
        order = sort_ids(ids)
        ids = ids[order]
        is_kept = row_counts[order] != _REMOVED
        is_kept[:-1] &= ~mark_equal(ids[:-1], ids[1:])
        ids, order = ids[is_kept], order[is_kept]
        offsets = np.cumsum([0, *(len(part.details) for part in parts)]).tolist()
        shifted = [part.detail_indices + at for part, at in zip(parts, offsets, strict=False)]
        distinct = pa.concat_arrays([part.details for part in parts]).dictionary_encode()
        indices = distinct.indices.to_numpy()[np.concatenate(shifted)[order]]
        is_used = np.bincount(indices, minlength=len(distinct.dictionary)) > 0
        rows = BlockRows(
            ids,
            pa.concat_arrays([part.paths for part in parts]).take(order),
            row_counts[order],
            (is_used.cumsum(dtype=np.int32) - 1)[indices],
            distinct.dictionary.filter(is_used),
        )
        pa.default_memory_pool().release_unused()
        return cls(rows, block_type)

    @classmethod
    def from_buffers(cls, buffers: Sequence[memoryview], block_type: type[Any]) -> "BlockColumns":
        """Return the columns of `list_buffers`, without a copy."""
        ids, row_counts, indices, *strings = buffers
        paths, details = (
            pa.Array.from_buffers(
                kind, len(offsets) // 8 - 1, [None, *map(pa.py_buffer, (offsets, data))]
            )
            for kind, offsets, data in (
                (pa.large_string(), *strings[:2]),
                (pa.large_binary(), *strings[2:]),
            )
        )
        counts, numbers = np.frombuffer(row_counts, np.int64), np.frombuffer(indices, np.int32)
        return cls(
            BlockRows(np.frombuffer(ids, ID_TYPE), paths, counts, numbers, details), block_type
        )

    def list_buffers(self) -> list[memoryview]:
        arrays = self.ids, self.row_counts, self.detail_indices
        strings = *_get_buffers(self.paths), *_get_buffers(self.details)
        return [array.view(np.uint8).data for array in arrays] + [
            view.cast("B") for view in strings
        ]

    def find_block(self, identity: str) -> Any:
        """Return the block, or None."""
        if (position := self.index.find_id(identity)) < 0:
            return None
        path_offsets, paths, detail_offsets, details, row_counts, indices = self._views
        detail = details[detail_offsets[number := indices[position]] : detail_offsets[number + 1]]
        block_id, _, _, *others = astuple(self._decode(detail))
        path = str(paths[path_offsets[position] : path_offsets[position + 1]], "utf-8")
        return self.block_type(block_id or identity, path, row_counts[position], *others)

    def find_blocks(self, identities: Sequence[str]) -> list[Any]:
        """Return `find_block` of each of `identities`."""
        positions, is_found = self.index.find_ids(pack_ids(identities))
        found = list(compress(identities, is_found.tolist()))
        blocks = self._list_blocks(positions[is_found], found)
        if len(found) == len(identities):
            return blocks
        return list(map(dict(zip(found, blocks, strict=True)).get, identities))

    def find_paths(self, ids: Ids, paths: list[str]) -> tuple[Positions, NDArray[np.bool_]]:
        """Return the position of each block, and whether it is there with its item of `paths`."""
        positions, is_found = self.index.find_ids(ids)
        is_equal = pc.equal(self.paths.take(positions), pa.array(paths, pa.large_string()))
        return positions, is_found & _to_mask(is_equal)

    def mark_keys(self, identities: Sequence[str]) -> list[bool]:
        flags: list[bool] = self.index.find_ids(pack_ids(identities))[1].tolist()
        return flags

    def has_key(self, identity: object) -> bool:
        return isinstance(identity, str) and self.index.find_id(identity) >= 0

    def iterate_keys(self) -> Iterator[str]:
        return iterate_ids(self.ids)

    def list_items(self, positions: Positions) -> Iterable[tuple[str, Any]]:
        identities = unpack_ids(self.ids[positions])
        return zip(identities, self._list_blocks(positions, identities), strict=True)

    def locate_others(self, identities: Iterable[str]) -> Positions:
        """Return the positions of all blocks but those of `identities`."""
        positions, is_found = self.index.find_ids(pack_ids(identities))
        return np.delete(np.arange(len(self)), positions[is_found])

    def mark_details(self, predicate: Callable[[Any], bool]) -> NDArray[np.bool_]:
        """Return `predicate` of each block. It must read neither the id, the path nor the rows."""
        values = map(predicate, map(self._decode, _list_values(self.details)))
        return np.fromiter(values, np.bool_)[self.detail_indices]

    def _list_blocks(self, positions: Positions, identities: Sequence[str]) -> list[Any]:
        if not len(positions):
            return []
        numbers: NDArray[Any] = self.detail_indices[positions]
        if len(self.details) <= _MAXIMUM_CACHED_DETAIL_COUNT:
            block_ids, _, _, *others = self._all_fields
        else:
            distinct, numbers = np.unique(numbers, return_inverse=True)
            block_ids, _, _, *others = self._decode_fields(self.details.take(distinct))
        row_counts = self.row_counts[positions]
        if any(own_ids := block_ids[numbers].tolist()):
            identities = [own or key for own, key in zip(own_ids, identities, strict=True)]
        fields = (field[numbers].tolist() for field in others)
        paths = self.list_paths(positions)
        return list(map(self.block_type, identities, paths, row_counts.tolist(), *fields))

    def _decode_fields(self, details: pa.LargeBinaryArray) -> list[NDArray[np.object_]]:
        """Return an array for each field of `block_type`."""
        blocks = map(astuple, map(self._decode, _list_values(details)))
        return [np.fromiter(field, object, len(details)) for field in zip(*blocks, strict=True)]

    @cached_property
    def _all_fields(self) -> list[NDArray[np.object_]]:
        return self._decode_fields(self.details)

    def list_paths(self, positions: Positions) -> list[str]:
        return _list_values(self.paths.take(positions))

    def list_path_keys(self, paths: Iterable[str]) -> list[str]:
        """Return the identities of the blocks that have one of `paths`."""
        is_listed = pc.is_in(self.paths, pa.array(list(paths), pa.large_string()))
        return unpack_ids(self.ids[_to_mask(is_listed)])

    def list_directories(self, positions: Positions) -> list[str]:
        """Return the distinct parent directories of the blocks at `positions`."""
        counts = np.bincount(self._directories.indices.to_numpy()[positions])
        return _list_values(self._directories.dictionary.take(np.flatnonzero(counts)))

    @cached_property
    def _directories(self) -> pa.DictionaryArray:
        parts = pc.split_pattern(self.paths, "/", max_splits=1, reverse=True)
        is_nested = pc.equal(pc.list_value_length(parts), 2)
        return pc.if_else(is_nested, pc.list_element(parts, 0), "").dictionary_encode()

    def search_texts(self, texts: Iterable[str], path_prefix: str) -> Positions:
        """Return the blocks with one of `texts` in a detail, or in a path with `path_prefix`."""
        if not (contents := [text.encode() for text in texts]):
            return np.arange(len(self))
        # Each byte is escaped, and binary arrays are searched, so no text is a special case.
        pattern = "|".join("".join(f"\\x{byte:02x}" for byte in content) for content in contents)
        is_match = _to_mask(pc.match_substring_regex(self.details, pattern))[self.detail_indices]
        paths, positions = self.paths.view(pa.large_binary()), np.arange(len(self))
        if path_prefix:
            positions = np.flatnonzero(_to_mask(pc.starts_with(self.paths, path_prefix)))
            paths = paths.take(positions)
        is_match[positions] |= _to_mask(pc.match_substring_regex(paths, pattern))
        return np.flatnonzero(is_match)

    def iterate_different_keys(
        self, other: "BlockColumns | None", projection: Projection | None
    ) -> Iterator[str]:
        return iterate_ids(self.compare_columns(other, projection) if other else self.ids)

    def compare_columns(self, other: "BlockColumns", projection: Projection | None = None) -> Ids:
        """Return the identities whose blocks differ, or that only one side has."""
        for first, second in ((self, other), (other, self)) if projection is None else ():
            if (known := first._last_difference) and known[0] is second._token:
                return known[1]
        positions, is_equal = other.index.find_ids(self.ids)
        is_unmatched = np.ones(len(other), np.bool_)
        is_unmatched[positions[is_equal]] = False
        if len(other):
            numbers, other_numbers = self._match_details(other, projection)
            is_equal &= self.row_counts == other.row_counts[positions]
            is_equal &= (
                numbers[self.detail_indices] == other_numbers[other.detail_indices[positions]]
            )
            is_equal &= _to_mask(pc.equal(self.paths, other.paths.take(positions)))
        ids = np.concatenate((self.ids[~is_equal], other.ids[is_unmatched]))
        if projection is None:
            self._last_difference = other._token, ids
        return ids

    def _match_details(
        self, other: "BlockColumns", projection: Projection | None
    ) -> list[NDArray[np.int32]]:
        """Return numbers for the details of both sides, which are equal for equal details."""
        if projection is None:
            numbers = pa.concat_arrays([self.details, other.details]).dictionary_encode().indices
            return np.split(numbers.to_numpy(), [len(self.details)])
        known: dict[Hashable, int] = {}
        sides = (map(side._decode, _list_values(side.details)) for side in (self, other))
        return [
            np.fromiter((known.setdefault(projection(item), len(known)) for item in side), np.int32)
            for side in sides
        ]

    @cached_property
    def _views(self) -> tuple[memoryview, ...]:
        """Python reads a view faster than an array."""
        arrays = self.row_counts.data, self.detail_indices.data
        return *_get_buffers(self.paths), *_get_buffers(self.details), *arrays


def encode_details(details: Iterable[object]) -> pa.LargeBinaryArray:
    return pa.array(list(map(_encode, details)), pa.large_binary())


def _get_buffers(strings: pa.Array) -> tuple[memoryview, memoryview]:
    """Return the offsets and the bytes of an array that is no slice of another."""
    _, offsets, content = strings.buffers()
    offset_view = memoryview(offsets)[: 8 * (len(strings) + 1)].cast("B").cast("q")
    return offset_view, memoryview(content or b"").cast("B")[: offset_view[-1]]


def _list_values(array: pa.Array) -> list[Any]:
    values: list[Any] = array.to_numpy(zero_copy_only=False).tolist()  # faster than `to_pylist`
    return values


def _to_mask(array: pa.BooleanArray) -> NDArray[np.bool_]:
    mask: NDArray[np.bool_] = array.to_numpy(zero_copy_only=False)
    return mask
