"""An immutable map of millions of entries that has no Python object for any of them."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, compress, islice, repeat
from operator import is_not, ne
from typing import Any, TypeVar
from zlib import crc32

import msgspec

_Value = TypeVar("_Value")
_Other = TypeVar("_Other")
# A bucket has one line for each entry, in key order: a newline, the key, a tab, the value as JSON.
_Page = tuple[bytes, ...]

_FAN_OUT = 256  # pages in a map, and buckets in a page
_EMPTY_PAGE: _Page = (b"",) * _FAN_OUT
_BATCH_SIZE = 2**18  # changes that are in memory at once
_encode_value = msgspec.json.Encoder().encode


class PackedMap(Mapping[str, _Value]):
    """A hash table whose versions share their unchanged buckets.

    Updates and differences take time for the changed entries only. Keys have no tab or newline.
    Values are decoded as `value_type` on each access, and are never None.
    """

    def __init__(self, value_type: Any) -> None:
        self._decode = msgspec.json.Decoder(value_type).decode
        self._pages: tuple[_Page, ...] = (_EMPTY_PAGE,) * _FAN_OUT
        self._entry_count = 0

    def __len__(self) -> int:
        return self._entry_count

    def __eq__(self, other: object) -> bool:
        return (
            self._pages == other._pages if isinstance(other, PackedMap) else super().__eq__(other)
        )

    def __hash__(self) -> int:
        return self._entry_count

    def __contains__(self, key: object) -> bool:
        if not isinstance(key, str):
            return False
        prefix = f"\n{key}\t".encode()
        index = crc32(prefix)
        return prefix in self._pages[index >> 8 & 255][index & 255]

    def __getitem__(self, key: str) -> _Value:
        value: _Value | None = self.get(key)
        if value is None:
            raise KeyError(key)
        return value

    def get(self, key: str, default: Any = None) -> Any:
        prefix = f"\n{key}\t".encode()
        index = crc32(prefix)
        _, found, rest = self._pages[index >> 8 & 255][index & 255].partition(prefix)
        return self._decode(rest.partition(b"\n")[0]) if found else default

    def __iter__(self) -> Iterator[str]:
        for bucket in self._iterate_buckets():
            yield from bucket.decode().replace("\t", "\n").split("\n")[1::2]

    def iterate_items(self, text: str = "") -> Iterator[tuple[str, _Value]]:
        """Yield at least the entries that have a string that contains `text`."""
        content, decode = _encode_value(text)[1:-1], self._decode
        for bucket in self._iterate_buckets():
            if content in bucket:
                for line in bucket.split(b"\n")[1:]:
                    if content in line:
                        key, _, value = line.partition(b"\t")
                        yield key.decode(), decode(value)

    def apply_changes(self, changes: Iterable[tuple[str, _Value | None]]) -> "PackedMap[_Value]":
        """Return the map with each key set to its value, or removed if that is None."""
        pages, entry_count, remaining = list(self._pages), self._entry_count, iter(changes)
        while batch := _group_changes(islice(remaining, _BATCH_SIZE)):
            changed_pages = {index: list(pages[index]) for index in {key >> 8 for key in batch}}
            while batch:
                index, lines = batch.popitem()
                page = changed_pages[index >> 8]
                bucket = page[index & 255]
                page[index & 255] = merged = _merge_lines(bucket, lines)
                entry_count += merged.count(b"\n") - bucket.count(b"\n")
            for index, page in changed_pages.items():
                pages[index] = tuple(page)
        return self._replace_pages(tuple(pages), entry_count)

    def compare_entries(
        self, previous: "PackedMap[Any]"
    ) -> Iterator[tuple[str, _Value | None, _Value | None]]:
        """Yield each key whose entries differ, with its value in `previous` and in this map."""
        decode = self._decode
        pages = zip(previous._pages, self._pages, strict=True)
        for old_page, page in compress(pages, map(is_not, previous._pages, self._pages)):
            for index in compress(range(_FAN_OUT), map(ne, old_page, page)):
                old_lines, lines = set(old_page[index].split(b"\n")), set(page[index].split(b"\n"))
                old = dict(line.split(b"\t") for line in sorted(old_lines - lines))
                for line in sorted(lines - old_lines):
                    key, _, value = line.partition(b"\t")
                    old_value = old.pop(key, None)
                    yield key.decode(), decode(old_value) if old_value else None, decode(value)
                for key, value in old.items():
                    yield key.decode(), decode(value), None

    def share_buckets(self, other: "PackedMap[Any]") -> "PackedMap[_Value]":
        """Return an equal map that takes no memory for the buckets that `other` also has."""
        pages = list(self._pages)
        for page_index in compress(range(_FAN_OUT), map(is_not, pages, other._pages)):
            ours, theirs = pages[page_index], other._pages[page_index]
            if ours != theirs:
                shared = list(theirs)
                for index in compress(range(_FAN_OUT), map(ne, ours, theirs)):
                    shared[index] = ours[index]
                theirs = tuple(shared)
            pages[page_index] = theirs
        return self._replace_pages(tuple(pages), self._entry_count)

    def create_view(self, value_type: type[_Other]) -> "PackedMap[_Other]":
        """Return the same entries, decoded as `value_type`."""
        view = PackedMap[_Other](value_type)
        view._pages, view._entry_count = self._pages, self._entry_count
        return view

    def _iterate_buckets(self) -> Iterator[bytes]:
        pages = compress(self._pages, map(is_not, self._pages, repeat(_EMPTY_PAGE)))
        return filter(None, chain.from_iterable(pages))

    def _replace_pages(self, pages: tuple[_Page, ...], entry_count: int) -> "PackedMap[_Value]":
        result: PackedMap[_Value] = object.__new__(PackedMap)
        result._decode, result._pages, result._entry_count = self._decode, pages, entry_count
        return result


def _group_changes(changes: Iterable[tuple[str, object]]) -> dict[int, dict[bytes, bytes]]:
    """Return, by bucket and by the prefix of a line, its new content; empty for a removal."""
    groups: defaultdict[int, dict[bytes, bytes]] = defaultdict(dict)
    for key, value in changes:
        prefix = f"\n{key}\t".encode()
        line = b"" if value is None else prefix[1:] + _encode_value(value)
        groups[crc32(prefix) & 0xFFFF][prefix] = line
    return groups


def _merge_lines(bucket: bytes, lines: Mapping[bytes, bytes]) -> bytes:
    for prefix in lines:
        if (start := bucket.find(prefix)) >= 0:
            stop = bucket.find(b"\n", start + 1)
            bucket = bucket[:start] + bucket[stop:] if stop >= 0 else bucket[:start]
    return b"\n".join(sorted([*bucket.split(b"\n"), *filter(None, lines.values())]))
