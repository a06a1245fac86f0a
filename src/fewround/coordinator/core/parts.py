"""The row ranges of one task, with the forms that are derived from them."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain, compress
from typing import Any
from zlib import crc32

import msgspec

from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.packing import (
    NO_KEYS,
    PackedRanges,
    Packing,
    RangeKeys,
    find_keys,
    hash_ranges,
    pack_ranges,
    update_keys,
)

_BUCKET_COUNT = 64
_MAXIMUM_RECORDED_COUNT = 16  # of the changes from a part's base; more would take much memory
_encode = msgspec.json.Encoder().encode
_decode_ranges = msgspec.json.Decoder(list[RowRange]).decode


class Part(Sequence[RowRange]):
    """Immutable, disjoint rows for one worker, without a Python object for each range.

    Exchanges and jobs share a part, and the next night's shares most of its buckets. A bucket has
    the ranges of some blocks as JSON arrays, each after a comma.
    """

    borrowed_block_ids: tuple[str, ...] = ()  # see `Task`
    row_count = 0
    _keys = NO_KEYS
    _packing: Packing | None = None  # the last of this part or of its base
    # The `_version` of the part that it was derived from, and the added and removed ranges.
    _last_changes: tuple[object, list[RowRange], list[RowRange]] | None = None

    def __init__(self, ranges: Iterable[RowRange] = (), base: "Part | None" = None) -> None:
        self._buckets: dict[int, bytes] = {}
        self._version = object()
        if base:
            self._buckets, self._keys = base._buckets.copy(), base._keys
            self.row_count, self._packing = base.row_count, base._packing
        self._add_ranges(list(ranges))

    def __len__(self) -> int:
        return len(self._keys)

    def __iter__(self) -> Iterator[RowRange]:
        return iter(_decode_bucket(b"".join(self._buckets.values())))

    def __getitem__(self, index: Any) -> Any:
        return self._first_range if index == 0 else list(self)[index]

    @property
    def digest(self) -> int:
        """The sum of `hash_range` over the ranges, modulo 2**64."""
        return int(self._keys.sum())

    @cached_property
    def largest_row_count(self) -> int:
        return max((stop - start for _, start, stop in self), default=0)

    def apply_changes(self, removed: Collection[RowRange], added: Collection[RowRange]) -> "Part":
        """Return another part. This one must have each of `removed`, and none of `added`."""
        part = Part(added, self)
        if removed:
            part._remove_ranges(removed)
        if len(added) + len(removed) <= _MAXIMUM_RECORDED_COUNT:
            part._last_changes = self._version, list(added), list(removed)
        return part

    def has_block(self, block_id: str) -> bool:
        return _encode(block_id) in self._buckets.get(_find_bucket(block_id), b"")

    def find_ranges(self, block_id: str) -> list[RowRange]:
        bucket = self._buckets.get(_find_bucket(block_id), b"")
        _, *rests = bucket.split(b",[%b," % _encode(block_id))
        bounds = (rest.partition(b"]")[0].split(b",") for rest in rests)
        return [(block_id, int(start), int(stop)) for start, stop in bounds]

    def list_missing_ranges(self, ranges: Sequence[RowRange]) -> list[RowRange]:
        _, is_found = find_keys(hash_ranges(ranges), self._keys)
        return list(compress(ranges, ~is_found))

    def iterate_ranges(self, offset: int) -> Iterator[RowRange]:
        """Decode the ranges lazily, from a bucket that `offset` selects."""
        buckets = list(self._buckets.values())
        offset %= len(buckets) or 1
        return chain.from_iterable(map(_decode_bucket, buckets[offset:] + buckets[:offset]))

    def compute_difference(self, earlier: "Part") -> tuple[list[RowRange], list[RowRange]]:
        """Return the added and the removed ranges. Only the buckets that differ are decoded."""
        if self._last_changes and self._last_changes[0] is earlier._version:
            return self._last_changes[1:]
        new, old = (
            _decode_bucket(b"".join([x for key, x in ours.items() if theirs.get(key) != x]))
            for ours, theirs in (
                (self._buckets, earlier._buckets),
                (earlier._buckets, self._buckets),
            )
        )
        common = set(new).intersection(old)
        return [x for x in new if x not in common], [x for x in old if x not in common]

    @property
    def has_packing(self) -> bool:
        """Whether `pack_ranges` has an earlier result to start from."""
        return self._packing is not None

    def pack_ranges(self, file_keys: RangeKeys, version: str) -> PackedRanges:
        last, keys = self._packing, self._keys
        if last and last.keys is keys and last.ranges.version == version:
            return last.ranges
        packed = last and last.extend(keys, file_keys, version)
        self._packing = Packing(
            packed or pack_ranges(self, keys, file_keys, version), keys, file_keys
        )
        return self._packing.ranges

    @cached_property
    def _first_range(self) -> RowRange:
        return _decode_bucket(next(iter(self._buckets.values())))[0]

    def _add_ranges(self, ranges: list[RowRange]) -> None:
        groups: defaultdict[int, list[RowRange]] = defaultdict(list)
        for rows in ranges:
            groups[_find_bucket(rows[0])].append(rows)
        for key, group in groups.items():
            self._buckets[key] = b"%b,%b" % (self._buckets.get(key, b""), _encode(group)[1:-1])
        self._keys = update_keys(self._keys, (), ranges)
        self.row_count += count_rows(ranges)

    def _remove_ranges(self, ranges: Collection[RowRange]) -> None:
        for rows in ranges:
            key, content = _find_bucket(rows[0]), b"," + _encode(rows)
            if content not in self._buckets.get(key, b""):
                raise AssertionError(f"the part lacks the range {rows}")
            self._buckets[key] = self._buckets[key].replace(content, b"")
            if not self._buckets[key]:
                del self._buckets[key]
        self._keys = update_keys(self._keys, list(ranges), ())
        self.row_count -= count_rows(ranges)


def create_part(ranges: Iterable[RowRange], borrowed_block_ids: Iterable[str]) -> Part:
    part = Part(ranges)
    part.borrowed_block_ids = tuple(borrowed_block_ids)
    return part


def borrow_ranges(ranges: Collection[RowRange]) -> Part:
    return create_part(ranges, (block_id for block_id, _, _ in ranges))


def merge_parts(parts: Iterable[tuple[str, Part]]) -> list[tuple[str, Part]]:
    """Return one part for each worker."""
    merged: dict[str, Part] = {}
    for worker, part in parts:
        if other := merged.get(worker):
            borrowed_block_ids = other.borrowed_block_ids + part.borrowed_block_ids
            smaller, larger = sorted((other, part), key=len)
            part = larger.apply_changes((), smaller)
            part.borrowed_block_ids = borrowed_block_ids
        merged[worker] = part
    return list(merged.items())


def _find_bucket(block_id: str) -> int:
    return crc32(block_id.encode()) % _BUCKET_COUNT


def _decode_bucket(content: bytes) -> list[RowRange]:
    return _decode_ranges(b"[%b]" % content[1:])
