"""A coordinator's copy of a worker's files, and the difference between two versions of them."""

from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import chain, compress
from operator import attrgetter
from os.path import commonprefix
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from msgspec import Struct
from msgspec.structs import astuple
from numpy.typing import NDArray

from fewround.block_ids import ID_TYPE, Ids, Mask
from fewround.protocol.datasets import FileEntry, FileGroup, Piece

_CHUNK_SIZE = 32  # files; a chunk has fewer than twice as many
_GROUP_SIZE = 8  # chunks with one digest in a `Scan`


class FileChanges(NamedTuple):
    """A file whose entry has changed in any field is both removed and added."""

    removed: Sequence[FileEntry]
    added: Sequence[FileEntry]


class _Chunk(Struct, frozen=True, array_like=True, gc=False):
    first_path: str
    digest: int  # `compute_files_digest` of its files
    block_ids: bytes
    row_counts: bytes
    has_pieces: bool
    is_ordinary: bool  # each file is whole and active, and has rows
    content: bytes  # the encoded `_Columns`


class _Columns(Struct, array_like=True, gc=False):
    """The other fields of a chunk's files. Each path omits the prefix that all of them have."""

    prefix: str
    paths: list[str]
    pieces: list[Piece | None]
    schema_indices: list[int]
    live_flags: list[bool | None]
    removal_flags: list[bool]


class _Paths(Struct, array_like=True, gc=False):
    """The leading fields of `_Columns`."""

    prefix: str
    paths: list[str]


_encode = msgspec.msgpack.Encoder().encode
_decode_columns = msgspec.msgpack.Decoder(_Columns).decode
_decode_paths = msgspec.msgpack.Decoder(_Paths).decode
_decode_chunks = msgspec.msgpack.Decoder(list[_Chunk]).decode
_get_path = attrgetter("path")
_get_first_path = attrgetter("first_path")


class FileTable(Sequence[FileEntry]):
    """Immutable files in path order, encoded in chunks that its later versions share.

    Iteration decodes every file, and so does an access by index.
    """

    def __init__(self, files: Iterable[FileEntry] = ()) -> None:
        self._set_chunks(_create_chunks(sorted(files, key=_get_path)))

    @classmethod
    def decode_table(cls, content: bytes | memoryview) -> "FileTable":
        """Return the table of `encode_table`. The caller must have verified a checksum."""
        return cls()._set_chunks(_decode_chunks(content))

    def __len__(self) -> int:
        return self._file_count

    def __iter__(self) -> Iterator[FileEntry]:
        return chain.from_iterable(map(_decode_chunk, self._chunks))

    def __getitem__(self, index: Any) -> Any:
        return tuple(self)[index]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and tuple(self) == tuple(other)

    def __hash__(self) -> int:
        return self.digest

    def apply_changes(
        self, removed_paths: Iterable[str], added: Sequence[FileEntry]
    ) -> "FileTable":
        """Return the next version. A file of `added` replaces the one at its path, if any."""
        changes: defaultdict[int, dict[str, FileEntry | None]] = defaultdict(dict)
        for path, file in chain(((x, None) for x in removed_paths), ((x.path, x) for x in added)):
            changes[self._find_chunk(path)][path] = file
        added = list({file.path: file for file in added}.values())
        chunks, removed, digest = list(self._chunks), [], self.digest
        for index in sorted(changes, reverse=True):
            files, by_path = _decode_chunk(chunks[index]) if chunks else [], changes[index]
            removed += [file for file in files if file.path in by_path]
            files = [file for file in files if file.path not in by_path]
            files += filter(None, by_path.values())
            created = _create_chunks(sorted(files, key=_get_path))
            digest += _sum_digests(created) - _sum_digests(chunks[index : index + 1])
            chunks[index : index + 1] = created
        table = FileTable()
        table._chunks, table._file_count = chunks, len(self) - len(removed) + len(added)
        table.digest = digest % 2**64
        if len(removed) + len(added) <= 2 * _CHUNK_SIZE:  # more would take too much memory
            table._last_changes = self._version, FileChanges(removed, added)
        return table

    def encode_table(self) -> bytes:
        return _encode(self._chunks)

    def describe_groups(self) -> tuple[FileGroup, ...]:
        """Return the first path and the digest of each group of consecutive files."""
        return tuple((group[0].first_path, _sum_digests(group)) for group in self._list_groups())

    def list_group_files(self, group_indices: Iterable[int]) -> list[FileEntry]:
        """Return the files of some groups of `describe_groups`."""
        groups = self._list_groups()
        chunks = chain.from_iterable(
            groups[index] for index in group_indices if index < len(groups)
        )
        return list(chain.from_iterable(map(_decode_chunk, chunks)))

    def estimate_change_count(self, previous: Sequence[FileEntry]) -> int:
        """Return an upper bound of the size of `compare_files`, without decoding any file."""
        if previous is self:
            return 0
        if not isinstance(previous, FileTable):
            return len(self) + len(previous)
        if self._last_changes and self._last_changes[0] is previous._version:
            return sum(map(len, self._last_changes[1]))
        chunks = *_list_unshared_chunks(self, previous), *_list_unshared_chunks(previous, self)
        return _count_files(chunks)

    @property
    def has_pieces(self) -> bool:
        return any(map(attrgetter("has_pieces"), self._chunks))

    def divide_files(self) -> tuple["FileTable", list[FileEntry]]:
        """Return most of the whole, active files with rows, and all other files."""
        others = (chunk for chunk in self._chunks if not chunk.is_ordinary)
        ordinary = FileTable()._set_chunks([chunk for chunk in self._chunks if chunk.is_ordinary])
        return ordinary, list(chain.from_iterable(map(_decode_chunk, others)))

    def pack_block_ids(self) -> Ids:
        return np.frombuffer(b"".join(map(attrgetter("block_ids"), self._chunks)), ID_TYPE)

    def pack_row_counts(self) -> NDArray[np.int64]:
        return np.frombuffer(b"".join(map(attrgetter("row_counts"), self._chunks)), np.int64)

    def iterate_path_parts(self) -> Iterator[tuple[str, list[str]]]:
        """Yield a prefix of consecutive files' paths, and the rest of each."""
        return map(astuple, map(_decode_paths, map(attrgetter("content"), self._chunks)))

    def select_files(self, is_selected: Mask) -> list[FileEntry]:
        """Return the files that a mask in path order selects. Only their chunks are decoded."""
        if not is_selected.any():
            return []
        bounds = np.cumsum([0, *(len(chunk.block_ids) // 16 for chunk in self._chunks)])
        files, flags = list[FileEntry](), is_selected.tolist()
        for index in np.flatnonzero(np.logical_or.reduceat(is_selected, bounds[:-1])).tolist():
            files += compress(
                _decode_chunk(self._chunks[index]), flags[bounds[index] : bounds[index + 1]]
            )
        return files

    def list_prefixed_files(self, prefix: str) -> list[FileEntry]:
        files = chain.from_iterable(map(_decode_chunk, self._select_chunks(prefix)))
        return [file for file in files if file.path.startswith(prefix)]

    def _set_chunks(self, chunks: list[_Chunk]) -> "FileTable":
        self._chunks, self._file_count = chunks, _count_files(chunks)
        self.digest = _sum_digests(chunks)
        self._version = object()
        self._last_changes: tuple[object, FileChanges] | None = None  # with the version before
        return self

    def _list_groups(self) -> list[list[_Chunk]]:
        """The last chunk is a group of its own, since new files usually follow all others."""
        chunks, last = self._chunks[:-1], self._chunks[-1:]
        groups = [
            chunks[start : start + _GROUP_SIZE] for start in range(0, len(chunks), _GROUP_SIZE)
        ]
        return [*groups, last] if last else []

    def _select_chunks(self, prefix: str) -> list[_Chunk]:
        stop = bisect_right(self._chunks, prefix, key=lambda x: x.first_path[: len(prefix)])
        return self._chunks[self._find_chunk(prefix) : stop]

    def _find_chunk(self, path: str) -> int:
        return max(bisect_right(self._chunks, path, key=_get_first_path) - 1, 0)


def find_file(files: Sequence[FileEntry], path: str) -> FileEntry | None:
    """`files` must be in path order."""
    if isinstance(files, FileTable) and files:
        return _find_in_chunk(files._chunks[files._find_chunk(path)], path)
    index = bisect_left(files, path, key=_get_path)
    return files[index] if index < len(files) and files[index].path == path else None


def is_unlogged(files: Sequence[FileEntry], path: str) -> bool:
    """Return whether a table's copy has the file `path`, which its log never mentions."""
    file = find_file(files, path)
    return file is not None and file.is_live is False and not file.is_removed


def compare_files(previous: Sequence[FileEntry], files: Sequence[FileEntry]) -> FileChanges:
    """Between versions of one `FileTable`, this takes time for the changed chunks only.

    An entry that another sequence repeats counts once, so successive changes add up.
    """
    if previous is files:
        return FileChanges((), ())
    if not previous and isinstance(files, FileTable):
        return FileChanges((), files)
    if isinstance(previous, FileTable) and isinstance(files, FileTable):
        if files._last_changes and files._last_changes[0] is previous._version:
            return files._last_changes[1]
        old, new = previous, files
        previous, files = _list_unshared_files(old, new), _list_unshared_files(new, old)
    before, after = dict.fromkeys(previous), dict.fromkeys(files)
    return FileChanges(_subtract_files(before, after), _subtract_files(after, before))


def compute_files_digest(files: Iterable[FileEntry]) -> int:
    """Return the sum of the files' hashes, so that a change updates it without the other files."""
    return sum(hash_files(files)) % 2**64


def hash_files(files: Iterable[FileEntry]) -> Iterator[int]:
    return map(xxhash.xxh3_64_intdigest, map(_encode, files))


def find_changed_groups(
    files: Sequence[FileEntry], hashes: NDArray[np.uint64], groups: Sequence[FileGroup]
) -> dict[int, range]:
    """Return, by index in `groups`, the positions of the files whose digest is not the group's.

    `files` are in path order, and `hashes` are their `hash_files`.
    """
    starts = [0, *(bisect_left(files, path, key=_get_path) for path, _ in groups[1:]), len(files)]
    sums = np.r_[np.uint64(0), hashes.cumsum()][starts]
    return {
        index: range(starts[index], starts[index + 1])
        for index, digest in enumerate(np.diff(sums).tolist())
        if digest != groups[index][1]
    }


def _subtract_files(files: Iterable[FileEntry], others: Collection[FileEntry]) -> list[FileEntry]:
    return [file for file in files if file not in others]


def _list_unshared_chunks(table: FileTable, other: FileTable) -> list[_Chunk]:
    shared = dict(zip(map(_get_first_path, other._chunks), other._chunks, strict=True))
    return [chunk for chunk in table._chunks if shared.get(chunk.first_path) != chunk]


def _list_unshared_files(table: FileTable, other: FileTable) -> list[FileEntry]:
    return list(chain.from_iterable(map(_decode_chunk, _list_unshared_chunks(table, other))))


def _count_files(chunks: Iterable[_Chunk]) -> int:
    return sum(map(len, map(attrgetter("block_ids"), chunks))) // 16


def _sum_digests(chunks: Iterable[_Chunk]) -> int:
    total: int = sum(map(attrgetter("digest"), chunks))
    return total % 2**64


def _create_chunks(files: Sequence[FileEntry]) -> list[_Chunk]:
    size = _CHUNK_SIZE if len(files) >= 2 * _CHUNK_SIZE else 2 * _CHUNK_SIZE
    return [_create_chunk(files[start : start + size]) for start in range(0, len(files), size)]


def _create_chunk(files: Sequence[FileEntry]) -> _Chunk:
    paths, block_ids, row_counts, *others = zip(*map(astuple, files), strict=True)
    prefix = commonprefix([paths[0], paths[-1]])  # noqa: RUF071, any common characters will do
    content = _encode((prefix, [path[len(prefix) :] for path in paths], *others))
    has_pieces, live_flags = any(others[0]), others[2]
    return _Chunk(
        paths[0],
        compute_files_digest(files),
        bytes.fromhex("".join(block_ids)),
        array("q", row_counts).tobytes(),
        has_pieces,
        all(row_counts) and not has_pieces and False not in live_flags,
        bytes(memoryview(content)),  # a copy, because the encoder leaves spare capacity
    )


def _find_in_chunk(chunk: _Chunk, path: str) -> FileEntry | None:
    prefix, suffixes, *others = astuple(_decode_columns(chunk.content))
    index = bisect_left(suffixes, path[len(prefix) :])
    if index == len(suffixes) or prefix + suffixes[index] != path:
        return None
    block_id = chunk.block_ids[16 * index : 16 * index + 16].hex()
    row_count = memoryview(chunk.row_counts).cast("q")[index]
    return FileEntry(path, block_id, row_count, *[column[index] for column in others])


def _decode_chunk(chunk: _Chunk) -> list[FileEntry]:
    prefix, suffixes, *others = astuple(_decode_columns(chunk.content))
    block_ids, row_counts = chunk.block_ids.hex(" ", 16).split(), array("q", chunk.row_counts)
    return list(map(FileEntry, map(prefix.__add__, suffixes), block_ids, row_counts, *others))
