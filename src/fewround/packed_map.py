"""An immutable map of millions of entries that has no Python object for any of them."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import cache
from itertools import chain, compress, groupby, islice, starmap
from operator import is_not, ne
from typing import Any, TypeVar
from zlib import crc32

import msgspec

_Value = TypeVar("_Value")
_Other = TypeVar("_Other")
# A bucket has one line for each entry, in key order: a newline, the key, a tab, the value as JSON.
# An array whose first item is the key omits it, and so begins with a comma.
# The 65,536 buckets are the leaves of a tree of tuples. An operation on a tuple touches each of
# its items in memory, so the lowest tuples are short.
_Node = tuple[Any, ...]
_Change = tuple[bytes, bytes, bytes]  # a key, and its old and new values; empty if it has none
_Lines = dict[bytes, bytes]  # by the prefix of a line, its new content; empty for a removal

PARTITION_COUNT = 64
_EMPTY_PAGE: _Node = (b"",) * 16
_EMPTY_BRANCH: _Node = (_EMPTY_PAGE,) * 64
_EMPTY_ROOT: _Node = (_EMPTY_BRANCH,) * PARTITION_COUNT
_BATCH_SIZE = 2**16  # changes that are in memory at once
_CACHED_CHANGE_COUNT = 2**12
_DECODED_ENTRY_COUNT = 2**8
_COMMA = ord(",")
_encode_value = msgspec.json.Encoder().encode


class PackedMap(Mapping[str, _Value]):
    """A hash table whose versions share their unchanged buckets.

    Updates and differences take time for the changed entries only. Keys have no tab or newline.
    Values are decoded as `value_type` on each access, and are never None.
    """

    def __init__(self, value_type: Any) -> None:
        self._decode = msgspec.json.Decoder(value_type).decode
        self._decode_list = _create_list_decoder(value_type)
        self._root = _EMPTY_ROOT
        self._entry_count = 0
        self._last_comparison: list[tuple[_Node, list[_Change]]] = []  # shared with views
        self._last_entries: tuple[_Node, list[Any]] | None = None  # the same, decoded

    def __len__(self) -> int:
        return self._entry_count

    def __eq__(self, other: object) -> bool:
        return self._root == other._root if isinstance(other, PackedMap) else super().__eq__(other)

    def __hash__(self) -> int:
        return self._entry_count

    def __contains__(self, key: object) -> bool:
        if not isinstance(key, str):
            return False
        prefix = f"\n{key}\t".encode()
        index = crc32(prefix)
        return prefix in self._root[index >> 10 & 63][index >> 4 & 63][index & 15]

    def __getitem__(self, key: str) -> _Value:
        value: _Value | None = self.get(key)
        if value is None:
            raise KeyError(key)
        return value

    def get(self, key: str, default: Any = None) -> Any:
        if not self._entry_count:
            return default
        prefix = f"\n{key}\t".encode()
        index = crc32(prefix)
        bucket = self._root[index >> 10 & 63][index >> 4 & 63][index & 15]
        if (start := bucket.find(prefix)) < 0:
            return default
        start += len(prefix)
        stop = bucket.find(b"\n", start)
        return self._decode_value(prefix[1:-1], bucket[start:stop] if stop > 0 else bucket[start:])

    def __iter__(self) -> Iterator[str]:
        return chain.from_iterable(map(_list_keys, self._iterate_buckets()))

    def iterate_items(self, text: str = "") -> Iterator[tuple[str, _Value]]:
        """Yield at least the entries that have a string that contains `text`."""
        buckets, content = self._iterate_buckets(), _encode_value(text)[1:-1]
        if content:
            buckets = (
                b"".join([b"\n" + line for line in bucket.split(b"\n") if content in line])
                for page in self._list_pages()
                for bucket in page
                if content in bucket
            )
        return chain.from_iterable(map(self._decode_bucket, buckets))

    def select_items(self, keys: Collection[str]) -> Iterator[tuple[str, _Value]]:
        """Yield the entries of `keys`, all of which the map must have, in the order of the buckets.

        Only `_BATCH_SIZE` keys are sorted at a time.
        """
        if len(keys) == len(self):
            return self.iterate_items()
        remaining = iter(keys)
        batches = iter(lambda: sorted(islice(remaining, _BATCH_SIZE), key=_locate_key), [])
        return ((key, self[key]) for batch in batches for key in batch)

    def apply_changes(self, changes: Iterable[tuple[str, _Value | None]]) -> "PackedMap[_Value]":
        """Return the map with each key set to its value, or removed if that is None."""
        root, entry_count, remaining = self._root, self._entry_count, iter(changes)
        made: list[_Change] | None = None  # if they are few, they spare the next comparison
        while batch := _group_changes(islice(remaining, _BATCH_SIZE)):
            is_small = sum(map(len, batch.values())) < _CACHED_CHANGE_COUNT
            made = [] if is_small and root is self._root else None
            branches = list(root)
            for branch_index, in_branch in groupby(sorted(batch), lambda index: index >> 10):
                pages = list(branches[branch_index])
                for page_index, in_page in groupby(in_branch, lambda index: index >> 4 & 63):
                    buckets = list(pages[page_index])
                    for index in in_page:
                        bucket, lines = buckets[index & 15], batch.pop(index)
                        if made is not None:
                            made += _list_line_changes(bucket, lines)
                        buckets[index & 15], count = _merge_lines(bucket, lines)
                        entry_count += count
                    pages[page_index] = tuple(buckets)
                branches[branch_index] = tuple(pages)
            root = tuple(branches)
        result = self._replace_root(root, entry_count)
        if made is not None:
            result._last_comparison.append((self._root, made))
        return result

    def compare_entries(
        self, previous: "PackedMap[Any]"
    ) -> Iterator[tuple[str, _Value | None, _Value | None]]:
        """Yield each key whose entries differ, with its value in `previous` and in this map."""
        if not previous:
            for key, value in self.iterate_items():
                yield key, None, value
            return
        if self._last_entries and self._last_entries[0] is previous._root:
            yield from self._last_entries[1]
            return
        decode = self._decode_value
        remaining = (
            (key.decode(), decode(key, old) if old else None, decode(key, new) if new else None)
            for key, old, new in self._compare_lines(previous._root)
        )
        entries = list(islice(remaining, _CACHED_CHANGE_COUNT))
        if len(entries) < _CACHED_CHANGE_COUNT:
            self._last_entries = previous._root, entries
        yield from chain(entries, remaining)

    def compare_keys(self, previous: "PackedMap[Any]") -> Iterator[str]:
        """Yield the keys of `compare_entries`, without decoding their values."""
        if not previous:
            return iter(self)
        return (key.decode() for key, _, _ in self._compare_lines(previous._root))

    def share_buckets(self, other: "PackedMap[Any]") -> "PackedMap[_Value]":
        """Return an equal map that takes no memory for the buckets that `other` also has."""
        result = self._replace_root(_share_nodes(self._root, other._root), self._entry_count)
        result._last_comparison, result._last_entries = self._last_comparison, self._last_entries
        return result

    def create_view(self, value_type: type[_Other]) -> "PackedMap[_Other]":
        """Return the same entries, decoded as `value_type`."""
        view = PackedMap[_Other](value_type)
        view._root, view._entry_count = self._root, self._entry_count
        view._last_comparison = self._last_comparison
        return view

    def _compare_lines(self, previous: _Node) -> Iterator[_Change]:
        """A commit, its log entry and the next plan all compare the same two versions."""
        for root, changes in self._last_comparison:
            if root is previous:
                yield from changes
                return
        remaining = _iterate_changes(previous, self._root)
        changes = list(islice(remaining, _CACHED_CHANGE_COUNT))
        if len(changes) < _CACHED_CHANGE_COUNT:
            self._last_comparison[:] = [(previous, changes)]
        yield from chain(changes, remaining)

    def _decode_value(self, key: bytes, content: bytes) -> _Value:
        value: _Value = self._decode(
            b'["%b"%b' % (key, content) if content[0] == _COMMA else content
        )
        return value

    def _decode_bucket(self, bucket: bytes) -> Iterable[tuple[str, _Value]]:
        keys = _list_keys(bucket)
        if bucket.count(b"\t,") == len(keys):  # one call decodes arrays that omit their keys
            content = bucket.replace(b"\t", b'"').replace(b"\n", b',["')
            return zip(keys, self._decode_list(b"[%b]" % content[1:]), strict=True)
        lines = (line.split(b"\t") for line in bucket.split(b"\n")[1:])
        return zip(keys, starmap(self._decode_value, lines), strict=True)

    def _list_pages(self) -> list[_Node]:
        branches = (branch for branch in self._root if branch is not _EMPTY_BRANCH)
        return [page for page in chain.from_iterable(branches) if page is not _EMPTY_PAGE]

    def _iterate_buckets(self) -> Iterator[bytes]:
        """Yield consecutive buckets as one, of about `_DECODED_ENTRY_COUNT` entries."""
        pages = self._list_pages()
        step = 1 + len(pages) * _DECODED_ENTRY_COUNT // (self._entry_count + 1)
        groups = (pages[start : start + step] for start in range(0, len(pages), step))
        return filter(None, (b"".join(map(b"".join, group)) for group in groups))

    def _replace_root(self, root: _Node, entry_count: int) -> "PackedMap[_Value]":
        if root is self._root:
            return self
        result: PackedMap[_Value] = object.__new__(PackedMap)
        result._decode, result._root, result._entry_count = self._decode, root, entry_count
        result._decode_list, result._last_comparison = self._decode_list, []
        result._last_entries = None
        return result


def find_partition(key: str) -> int:
    """Return a number below `PARTITION_COUNT`. Changes are fastest in the order of these."""
    return _locate_key(key) >> 10


def _locate_key(key: str) -> int:
    return crc32(f"\n{key}\t".encode()) & 0xFFFF


@cache
def _create_list_decoder(value_type: Any) -> Any:
    return msgspec.json.Decoder(list[value_type]).decode


def _list_keys(bucket: bytes) -> list[str]:
    return bucket.decode().replace("\t", "\n").split("\n")[1::2]


def _iterate_changes(previous: _Node, root: _Node) -> Iterator[_Change]:
    for old_bucket, bucket in _pair_different_buckets(previous, root):
        old_lines, lines = old_bucket.split(b"\n"), bucket.split(b"\n")
        different = set(old_lines).symmetric_difference(lines)
        old = dict(line.split(b"\t") for line in filter(different.__contains__, old_lines))
        for line in filter(different.__contains__, lines):
            key, _, value = line.partition(b"\t")
            yield key, old.pop(key, b""), value
        for key, value in old.items():
            yield key, value, b""


def _pair_different_buckets(first: _Node, second: _Node) -> Iterator[tuple[bytes, bytes]]:
    for branches in compress(zip(first, second, strict=True), map(is_not, first, second)):
        for pages in compress(zip(*branches, strict=True), map(is_not, *branches)):
            yield from compress(zip(*pages, strict=True), map(ne, *pages))


def _share_nodes(node: _Node, other: _Node) -> _Node:
    """Return a node that equals `node`, made of the parts of `other` wherever those are equal."""
    shared, is_page = list(other), isinstance(node[0], bytes)
    for index in compress(range(len(node)), map(ne if is_page else is_not, node, other)):
        shared[index] = node[index] if is_page else _share_nodes(node[index], other[index])
    return next((x for x in (other, node) if not any(map(is_not, shared, x))), tuple(shared))


def _group_changes(changes: Iterable[tuple[str, object]]) -> dict[int, _Lines]:
    groups: defaultdict[int, _Lines] = defaultdict(dict)
    for key, value in changes:
        prefix = f"\n{key}\t".encode()
        line = b""
        if value is not None:
            content = _encode_value(value)
            if content.startswith(b'["%b",' % prefix[1:-1]):
                content = content[len(prefix) + 1 :]
            line = prefix[1:] + content
        groups[crc32(prefix) & 0xFFFF][prefix] = line
    return groups


def _list_line_changes(bucket: bytes, lines: _Lines) -> list[_Change]:
    changes = []
    for prefix, line in lines.items():
        old, new = bucket.partition(prefix)[2].partition(b"\n")[0], line[len(prefix) - 1 :]
        if old != new:
            changes.append((prefix[1:-1], old, new))
    return changes


def _merge_lines(bucket: bytes, lines: _Lines) -> tuple[bytes, int]:
    """Return the new bucket, and the change in its number of entries."""
    count = 0
    for prefix in filter(bucket.__contains__, lines):
        before, _, rest = bucket.partition(prefix)
        _, newline, after = rest.partition(b"\n")
        bucket, count = before + newline + after, count - 1
    added = list(filter(None, lines.values()))
    return b"\n".join(sorted(bucket.split(b"\n") + added)), count + len(added)
