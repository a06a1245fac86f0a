"""A coordinator's copy of a worker's files, and the difference between two versions of them."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import chain
from operator import attrgetter
from os.path import commonprefix
from typing import Any, NamedTuple

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import astuple

from fewround.protocol.datasets import FileEntry, Piece

_CHUNK_SIZE = 32  # files; a chunk has fewer than twice as many


class FileChanges(NamedTuple):
    """A file whose entry has changed in any field is both removed and added."""

    removed: Sequence[FileEntry]
    added: Sequence[FileEntry]


class _Chunk(Struct, frozen=True, gc=False):
    first_path: str
    content: bytes  # the encoded `_Columns`


class _Columns(Struct, array_like=True, gc=False):
    """The fields of a chunk's files. Each path omits the prefix that all of them have."""

    prefix: str
    paths: list[str]
    block_ids: bytes
    row_counts: list[int]
    pieces: list[Piece | None]
    schema_indices: list[int]
    live_flags: list[bool | None]
    removal_flags: list[bool]


_encode = msgspec.msgpack.Encoder().encode
_decode_columns = msgspec.msgpack.Decoder(_Columns).decode
_get_path = attrgetter("path")
_get_first_path = attrgetter("first_path")


class FileTable(Sequence[FileEntry]):
    """Immutable files in path order, encoded in chunks that its later versions share.

    Iteration decodes every file, and so does an access by index.
    """

    def __init__(self, files: Iterable[FileEntry] = ()) -> None:
        ordered = sorted(files, key=_get_path)
        self._chunks = _create_chunks(ordered)
        self._file_count = len(ordered)
        self.digest = compute_files_digest(ordered)
        self._version = object()
        self._last_changes: tuple[object, FileChanges] | None = None  # with the version before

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
        chunks, removed = list(self._chunks), []
        for index in sorted(changes, reverse=True):
            files, by_path = _decode_chunk(chunks[index]) if chunks else [], changes[index]
            removed += [file for file in files if file.path in by_path]
            files = [file for file in files if file.path not in by_path]
            files += filter(None, by_path.values())
            chunks[index : index + 1] = _create_chunks(sorted(files, key=_get_path))
        table = FileTable()
        table._chunks, table._file_count = chunks, len(self) - len(removed) + len(added)
        table.digest = (
            self.digest - compute_files_digest(removed) + compute_files_digest(added)
        ) % 2**64
        if len(removed) + len(added) <= 2 * _CHUNK_SIZE:  # more would take too much memory
            table._last_changes = self._version, FileChanges(removed, added)
        return table

    def estimate_prefix_count(self, prefix: str) -> int:
        """Return about how many paths start with `prefix`, without decoding any."""
        return _CHUNK_SIZE * len(self._select_chunks(prefix)[1:])

    def list_prefixed_files(self, prefix: str) -> list[FileEntry]:
        files = chain.from_iterable(map(_decode_chunk, self._select_chunks(prefix)))
        return [file for file in files if file.path.startswith(prefix)]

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
    return sum(map(xxhash.xxh3_64_intdigest, map(_encode, files))) % 2**64


def _subtract_files(files: Iterable[FileEntry], others: Collection[FileEntry]) -> list[FileEntry]:
    return [file for file in files if file not in others]


def _list_unshared_files(table: FileTable, other: FileTable) -> list[FileEntry]:
    shared = {chunk.content for chunk in other._chunks}
    return [
        x for chunk in table._chunks if chunk.content not in shared for x in _decode_chunk(chunk)
    ]


def _create_chunks(files: Sequence[FileEntry]) -> list[_Chunk]:
    size = _CHUNK_SIZE if len(files) >= 2 * _CHUNK_SIZE else 2 * _CHUNK_SIZE
    return [_create_chunk(files[start : start + size]) for start in range(0, len(files), size)]


def _create_chunk(files: Sequence[FileEntry]) -> _Chunk:
    paths, block_ids, *others = zip(*map(astuple, files), strict=True)
    prefix = commonprefix([paths[0], paths[-1]])  # noqa: RUF071, any common characters will do
    suffixes = [path[len(prefix) :] for path in paths]
    packed_ids = bytes.fromhex("".join(block_ids))
    content = _encode((prefix, suffixes, packed_ids, *others))
    # A copy, because the encoder leaves spare capacity in its result.
    return _Chunk(paths[0], bytes(memoryview(content)))


def _find_in_chunk(chunk: _Chunk, path: str) -> FileEntry | None:
    prefix, suffixes, packed_ids, *others = astuple(_decode_columns(chunk.content))
    index = bisect_left(suffixes, path[len(prefix) :])
    if index == len(suffixes) or prefix + suffixes[index] != path:
        return None
    block_id = packed_ids[16 * index : 16 * index + 16].hex()
    return FileEntry(path, block_id, *[column[index] for column in others])


def _decode_chunk(chunk: _Chunk) -> list[FileEntry]:
    prefix, suffixes, packed_ids, *others = astuple(_decode_columns(chunk.content))
    block_ids = packed_ids.hex(" ", 16).split()
    return list(map(FileEntry, map(prefix.__add__, suffixes), block_ids, *others))
