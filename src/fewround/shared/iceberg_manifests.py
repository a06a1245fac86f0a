"""The live files of an Iceberg snapshot, each with the deletes that apply to it."""

import sys
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain
from typing import Any, NamedTuple

from pyiceberg.avro.file import AvroFile
from pyiceberg.manifest import (
    DATA_FILE_TYPE,
    MANIFEST_ENTRY_SCHEMAS,
    DataFile,
    DataFileContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestFile,
    read_manifest_list,
)
from pyiceberg.table.snapshots import Snapshot

from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.sources import PERMANENT_CAUSES, Deletion
from fewround.shared.iceberg_io import LoadedFile
from fewround.shared.loading import read_position_deletes

_FORMAT_VERSION = 3  # its entries have the fields of the earlier versions too
_FIELD_INDICES = {field.name: n for n, field in enumerate(DATA_FILE_TYPE[_FORMAT_VERSION].fields)}
_PATH_FIELD_ID = 2147483546  # of a position delete file's `file_path`
_SYNC_MARKER_BYTES = 16
_VECTOR_FRAME_BYTES = 8  # the length and the checksum, which Puffin counts in a blob's size
_THREAD_COUNT = 8
_TOTAL_KEYS = ("total-data-files", "total-delete-files")
_ADDED_KEYS = ("added-data-files", "added-delete-files")
_REMOVED_KEYS = ("deleted-data-files", "removed-delete-files")
_REWRITE_REMEDY = "Rewrite the table's data files, as with Spark's rewrite_data_files."


@dataclass(frozen=True, slots=True)
class LiveEntry:
    """A manifest's entry, without its statistics."""

    path: str  # as the manifest spells it
    content: int
    file_format: str
    size: int
    row_count: int
    sequence: int  # the data sequence number
    snapshot_id: int  # of the snapshot that has added the file
    partition: tuple[int, tuple[Any, ...]]  # the id of the partition spec, and its values
    referenced_path: str | None  # the only data file of a delete file, if the entry states one
    vector_range: tuple[int | None, int | None]  # the offset and the size in a Puffin file


class _Manifest(NamedTuple):
    entries: list[LiveEntry]
    removed_paths: list[str]  # of its entries with the status `DELETED`


class ManifestReader:
    """Manifests never change, so it keeps those of the last snapshot, and reads only new ones."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._manifests: dict[tuple[object, ...], _Manifest] = {}
        self._deleted_paths: dict[LiveEntry, list[str]] = {}  # by position delete file

    def list_entries(
        self, table_id: str, snapshot: Snapshot, parent: Snapshot | None
    ) -> list[LiveEntry]:
        """A manifest list has no stated length, so only the summary or `parent` shows a cut."""
        manifests = self._load_manifests(table_id, snapshot)
        entries = _list_live_entries(manifests.values())
        if len(entries) < (stated_count := _count_stated_files(snapshot, _TOTAL_KEYS)):
            evidence = (
                f"the snapshot's total-data-files and total-delete-files count {stated_count:,}"
            )
            raise _create_truncation_error(snapshot, f"has {len(entries):,} files, but {evidence}")
        if not stated_count:
            _check_additions(snapshot, entries)
            kept = self._list_parent_entries(table_id, parent) if parent else []
            _check_removals(snapshot, manifests.values(), kept)
        self._manifests = manifests
        return entries

    def _load_manifests(
        self, table_id: str, snapshot: Snapshot
    ) -> dict[tuple[object, ...], _Manifest]:
        manifest_list = snapshot.manifest_list
        with _check_avro_file(manifest_list):
            size = self._storage.get_info(manifest_list).size
            manifests = list(read_manifest_list(self._load_avro_file(manifest_list, size)))
        keys = [
            (table_id, x.manifest_path, x.manifest_length, x.sequence_number) for x in manifests
        ]
        known = self._manifests
        new = {key: x for key, x in zip(keys, manifests, strict=True) if key not in known}
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            known |= zip(new, executor.map(self._read_manifest, new.values()), strict=True)
        return {key: known[key] for key in keys}

    def _list_parent_entries(self, table_id: str, parent: Snapshot) -> list[LiveEntry]:
        try:
            return _list_live_entries(self._load_manifests(table_id, parent).values())
        except StorageError as error:
            if error.cause in PERMANENT_CAUSES:  # an expiry may have deleted its files
                return []
            raise

    def match_deletes(
        self, entries: Iterable[LiveEntry]
    ) -> Iterator[tuple[LiveEntry, tuple[Deletion, ...]]]:
        """Yield each data file with its deletes, by the specification's rules of scan planning."""
        data_files, delete_files = _partition_entries(entries)
        deletes = self._index_deletes(delete_files, data_files)
        for entry in data_files:
            found = [x for x in deletes.get(entry.path, ()) if entry.sequence <= x.sequence]
            vectors = [item for item in found if item.file_format == "PUFFIN"]
            if len(vectors) > 1:
                message = f"The table has two deletion vectors for {entry.path}."
                raise StorageError("invalid", message)
            items = sorted(vectors or found, key=lambda x: x.path)  # a vector replaces the others
            yield entry, tuple(_describe_deletion(item, entry, self._storage) for item in items)

    def _index_deletes(
        self, delete_files: Sequence[LiveEntry], data_files: Sequence[LiveEntry]
    ) -> Mapping[str, list[LiveEntry]]:
        """Return the delete files by data file. One whose entry names no live file is read."""
        partitions = {entry.path: repr(entry.partition) for entry in data_files}
        first_sequences: dict[str, int] = {}  # by partition
        for entry in sorted(data_files, key=lambda item: item.sequence) if delete_files else ():
            first_sequences.setdefault(partitions[entry.path], entry.sequence)
        deletes, unnamed = defaultdict[str, list[LiveEntry]](list), list[LiveEntry]()
        for entry in delete_files:
            if entry.referenced_path in partitions:
                deletes[entry.referenced_path].append(entry)
            elif entry.file_format == "PUFFIN" and entry.referenced_path:
                continue  # its data file has been removed
            elif entry.sequence >= first_sequences.get(repr(entry.partition), 2**63):
                unnamed.append(entry)
        new = [entry for entry in unnamed if entry not in self._deleted_paths]
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            self._deleted_paths |= zip(new, executor.map(self._read_paths, new), strict=True)
        self._deleted_paths = {entry: self._deleted_paths[entry] for entry in unnamed}
        for entry, paths in self._deleted_paths.items():
            partition = repr(entry.partition)
            for path in paths:
                if partitions.get(path) == partition:
                    deletes[path].append(entry)
        return deletes

    def _read_paths(self, entry: LiveEntry) -> list[str]:
        """Return the data files in which the delete file `entry` has positions."""
        _check_delete_file(entry)
        try:
            table = read_position_deletes(self._storage, entry.path, entry.row_count)
        except ValueError as error:
            raise StorageError("invalid", f"{error}. Restore it.") from None
        return [sys.intern(x) for x in table["file_path"].unique().to_pylist()]

    def _load_avro_file(self, uri: str, size: int) -> LoadedFile:
        """pyiceberg would read a truncated file as a shorter one."""
        file = LoadedFile(uri, self._storage.read_bytes(uri, size=size))
        with AvroFile[Any](file) as reader:
            if file.content[-_SYNC_MARKER_BYTES:] != reader.header.sync:
                raise ValueError
        return file

    def _read_manifest(self, manifest: ManifestFile) -> _Manifest:
        uri = manifest.manifest_path
        if manifest.key_metadata:
            raise create_feature_error("encryption", "Write its rows to a table without it.")
        with _check_avro_file(uri):
            file = self._load_avro_file(uri, manifest.manifest_length)
            schema = MANIFEST_ENTRY_SCHEMAS[_FORMAT_VERSION]
            with AvroFile[ManifestEntry](file, schema, {-1: ManifestEntry, 2: DataFile}) as reader:
                entries = list(reader)
            live = [entry for entry in entries if entry.status != ManifestEntryStatus.DELETED]
            counts = manifest.added_files_count, manifest.existing_files_count
            if None not in counts and len(live) != sum(filter(None, counts)):
                raise ValueError
            if None in counts and len(file) < manifest.manifest_length:
                raise ValueError
            removed = (x for x in entries if x.status == ManifestEntryStatus.DELETED)
            paths = [entry.data_file.file_path for entry in removed]
            return _Manifest([_convert_entry(entry, manifest) for entry in live], paths)


def _list_live_entries(manifests: Iterable[_Manifest]) -> list[LiveEntry]:
    return list(chain.from_iterable(manifest.entries for manifest in manifests))


def _count_stated_files(snapshot: Snapshot, keys: Iterable[str]) -> int:
    """Return the sum of the summary's `keys`, all of which are optional."""
    counts = snapshot.summary.additional_properties if snapshot.summary else {}
    return sum(int(counts.get(key, 0)) for key in keys)


def _check_additions(snapshot: Snapshot, entries: Iterable[LiveEntry]) -> None:
    added_count = sum(entry.snapshot_id == snapshot.snapshot_id for entry in entries)
    if added_count < (stated_count := _count_stated_files(snapshot, _ADDED_KEYS)):
        problem = f"has {added_count:,} new files, but the snapshot has added {stated_count:,}"
        raise _create_truncation_error(snapshot, problem)


def _check_removals(
    snapshot: Snapshot, manifests: Collection[_Manifest], parent_entries: Iterable[LiveEntry]
) -> None:
    """Refuse `manifests` if they lack files of the parent, and no entry or count removes those.

    A writer may omit a delete file that applies to no data file any more.
    """
    entries = _list_live_entries(manifests)
    paths = {entry.path for entry in entries}
    first_sequence = min((x.sequence for x in entries if not x.content), default=2**63)
    replaced = {entry.referenced_path for entry in entries if entry.file_format == "PUFFIN"}
    absent = {
        entry.path
        for entry in parent_entries
        if entry.path not in paths
        if not entry.content
        or (
            entry.sequence >= first_sequence
            and (not (path := entry.referenced_path) or (path in paths and path not in replaced))
        )
    }
    lost = absent.difference(*(manifest.removed_paths for manifest in manifests))
    if lost and len(absent) > _count_stated_files(snapshot, _REMOVED_KEYS):
        problem = f"lacks {len(lost):,} files of the previous snapshot, without their removal"
        raise _create_truncation_error(snapshot, problem)


def _create_truncation_error(snapshot: Snapshot, problem: str) -> StorageError:
    return StorageError(
        "invalid",
        f"{snapshot.manifest_list} {problem}. Restore the manifest list if it is truncated, and "
        "otherwise write the rows to a new table.",
    )


def _partition_entries(entries: Iterable[LiveEntry]) -> tuple[list[LiveEntry], list[LiveEntry]]:
    """Return the data files and the files of position deletes. Refuse any other that applies."""
    by_content = defaultdict[int, list[LiveEntry]](list)
    for entry in entries:
        by_content[entry.content].append(entry)
    data_files = by_content.pop(DataFileContent.DATA, [])
    first_sequence = min((entry.sequence for entry in data_files), default=2**63)
    if any(
        x.sequence > first_sequence for x in by_content.pop(DataFileContent.EQUALITY_DELETES, ())
    ):
        raise create_feature_error("equality deletes", _REWRITE_REMEDY)
    delete_files = by_content.pop(DataFileContent.POSITION_DELETES, [])
    for content in by_content:
        raise create_feature_error(f"files of the content type {content}", _REWRITE_REMEDY)
    for entry in data_files:
        if entry.file_format != "PARQUET":
            raise create_feature_error(f"{entry.file_format} data files", _REWRITE_REMEDY)
    return data_files, delete_files


def create_feature_error(feature: str, remedy: str) -> StorageError:
    message = f"The Iceberg table has {feature}, which fewround does not read. {remedy}"
    return StorageError("unsupported", message)


def _check_delete_file(entry: LiveEntry) -> None:
    if entry.file_format not in ("PARQUET", "PUFFIN"):
        raise create_feature_error(f"{entry.file_format} delete files", _REWRITE_REMEDY)
    if entry.file_format == "PUFFIN" and None in (entry.referenced_path, *entry.vector_range):
        message = f"The entry of {entry.path} lacks its data file or its offset."
        raise StorageError("invalid", message)


def _describe_deletion(entry: LiveEntry, data_file: LiveEntry, storage: Storage) -> Deletion:
    uri, (offset, size) = storage.check_uri(entry.path), entry.vector_range
    _check_delete_file(entry)
    if entry.file_format == "PARQUET":
        return Deletion("positions", uri, row_count=entry.row_count, content=data_file.path)
    assert offset is not None and size is not None
    return Deletion("vector", uri, offset, size - _VECTOR_FRAME_BYTES, entry.row_count)


def _convert_entry(entry: ManifestEntry, manifest: ManifestFile) -> LiveEntry:
    file, sequence = entry.data_file, entry.sequence_number
    if file.key_metadata:
        raise create_feature_error("encryption", "Write its rows to a table without it.")
    if sequence is None:
        if manifest.sequence_number and entry.status != ManifestEntryStatus.ADDED:
            raise ValueError
        sequence = manifest.sequence_number or 0
    referenced, offset, size = (
        file[_FIELD_INDICES[name]]
        for name in ("referenced_data_file", "content_offset", "content_size_in_bytes")
    )
    lower, upper = ((x or {}).get(_PATH_FIELD_ID) for x in (file.lower_bounds, file.upper_bounds))
    if not referenced and lower and lower == upper:  # as Spark names the file in format 2
        referenced = lower.decode(errors="replace")
    return LiveEntry(
        file.file_path,
        int(file.content or 0),
        str(file.file_format).upper(),
        file.file_size_in_bytes,
        file.record_count,
        sequence,
        entry.snapshot_id or manifest.added_snapshot_id or 0,
        (manifest.partition_spec_id, tuple(file.partition[n] for n in range(len(file.partition)))),
        referenced or None,
        (offset, size),
    )


@contextmanager
def _check_avro_file(uri: str) -> Iterator[None]:
    try:
        yield
    except (StorageError, MemoryError):
        raise
    except ImportError:
        message = f"{uri} has the Avro codec snappy. Run `pip install 'pyiceberg[snappy]'`."
        raise StorageError("unsupported", message) from None
    except Exception:  # pyiceberg's decoder and its codecs raise many types
        message = f"{uri} is truncated, or is not a valid Iceberg manifest. Restore it."
        raise StorageError("invalid", message) from None
