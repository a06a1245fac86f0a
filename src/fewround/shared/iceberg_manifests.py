"""The live files of an Iceberg snapshot, each with the deletes that apply to it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain
from typing import Any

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
from fewround.protocol.sources import Deletion
from fewround.shared.iceberg_io import LoadedFile

_FORMAT_VERSION = 3  # its entries have the fields of the earlier versions too
_FIELD_INDICES = {field.name: n for n, field in enumerate(DATA_FILE_TYPE[_FORMAT_VERSION].fields)}
_PATH_FIELD_ID = 2147483546  # of a position delete file's `file_path`
_SYNC_MARKER_BYTES = 16
_VECTOR_FRAME_BYTES = 8  # the length and the checksum, which Puffin counts in a blob's size
_THREAD_COUNT = 8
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
    partition: tuple[int, tuple[Any, ...]]  # the id of the partition spec, and its values
    path_bounds: tuple[bytes | None, bytes | None]  # of the data files that a delete file names
    vector_range: tuple[int | None, int | None]  # the offset and the size in a Puffin file


class ManifestReader:
    """Manifests never change, so it keeps those of the last snapshot, and reads only new ones."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._entries: dict[tuple[object, ...], list[LiveEntry]] = {}

    def list_entries(self, table_id: str, snapshot: Snapshot) -> list[LiveEntry]:
        manifest_list = snapshot.manifest_list
        with _check_avro_file(manifest_list):
            manifests = list(read_manifest_list(self._load_avro_file(manifest_list)))
        keys = [
            (table_id, x.manifest_path, x.manifest_length, x.sequence_number) for x in manifests
        ]
        new = {key: x for key, x in zip(keys, manifests, strict=True) if key not in self._entries}
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            self._entries |= zip(new, executor.map(self._read_manifest, new.values()), strict=True)
        self._entries = {key: self._entries[key] for key in keys}
        entries = list(chain.from_iterable(self._entries[key] for key in keys))
        with _check_avro_file(manifest_list):
            if len(entries) < _count_stated_files(snapshot):  # it ends after a whole Avro block
                raise ValueError
        return entries

    def _load_avro_file(self, uri: str) -> LoadedFile:
        """pyiceberg would read a truncated file as a shorter one."""
        file = LoadedFile(uri, self._storage.read_bytes(uri))
        with AvroFile[Any](file) as reader:
            if file.content[-_SYNC_MARKER_BYTES:] != reader.header.sync:
                raise ValueError
        return file

    def _read_manifest(self, manifest: ManifestFile) -> list[LiveEntry]:
        uri = manifest.manifest_path
        if manifest.key_metadata:
            raise create_feature_error("encryption", "Write its rows to a table without it.")
        with _check_avro_file(uri):
            file, schema = self._load_avro_file(uri), MANIFEST_ENTRY_SCHEMAS[_FORMAT_VERSION]
            with AvroFile[ManifestEntry](file, schema, {-1: ManifestEntry, 2: DataFile}) as reader:
                live = [entry for entry in reader if entry.status != ManifestEntryStatus.DELETED]
            counts = manifest.added_files_count, manifest.existing_files_count
            if None not in counts and len(live) != sum(filter(None, counts)):
                raise ValueError
            return [_convert_entry(entry, manifest) for entry in live]


def _count_stated_files(snapshot: Snapshot) -> int:
    """Return the number of data and delete files in the summary, whose totals are optional."""
    totals = snapshot.summary.additional_properties if snapshot.summary else {}
    return sum(int(totals.get(name, 0)) for name in ("total-data-files", "total-delete-files"))


def match_deletes(
    entries: Iterable[LiveEntry], storage: Storage
) -> Iterator[tuple[LiveEntry, tuple[Deletion, ...]]]:
    """Yield each data file with its deletes, by the rules of the specification's scan planning."""
    by_content = defaultdict[int, list[LiveEntry]](list)
    for entry in entries:
        by_content[entry.content].append(entry)
    data_files = by_content.pop(DataFileContent.DATA, [])
    first_sequence = min((entry.sequence for entry in data_files), default=2**63)
    if any(
        x.sequence > first_sequence for x in by_content.pop(DataFileContent.EQUALITY_DELETES, ())
    ):
        raise create_feature_error("equality deletes", _REWRITE_REMEDY)
    deletes = defaultdict[object, list[LiveEntry]](list)  # by their one data file, or partition
    for entry in by_content.pop(DataFileContent.POSITION_DELETES, ()):
        lower, upper = entry.path_bounds
        deletes[lower if lower and lower == upper else repr(entry.partition)].append(entry)
    for content in by_content:
        raise create_feature_error(f"files of the content type {content}", _REWRITE_REMEDY)
    for entry in data_files:
        if entry.file_format != "PARQUET":
            raise create_feature_error(f"{entry.file_format} data files", _REWRITE_REMEDY)
        path = entry.path.encode()
        found = (
            [
                item
                for item in (*deletes.get(path, ()), *deletes.get(repr(entry.partition), ()))
                if entry.sequence <= item.sequence
                if (item.path_bounds[0] or path) <= path <= (item.path_bounds[1] or path)
            ]
            if deletes
            else []
        )
        vectors = [item for item in found if item.file_format == "PUFFIN"]
        if len(vectors) > 1:
            raise StorageError("invalid", f"The table has two deletion vectors for {entry.path}.")
        items = sorted(vectors or found, key=lambda item: item.path)  # a vector replaces the others
        yield entry, tuple(_describe_deletion(item, entry, storage) for item in items)


def create_feature_error(feature: str, remedy: str) -> StorageError:
    message = f"The Iceberg table has {feature}, which fewround does not read. {remedy}"
    return StorageError("unsupported", message)


def _describe_deletion(entry: LiveEntry, data_file: LiveEntry, storage: Storage) -> Deletion:
    uri, (offset, size) = storage.check_uri(entry.path), entry.vector_range
    if entry.file_format == "PARQUET":
        return Deletion("positions", uri, row_count=entry.row_count, content=data_file.path)
    if entry.file_format != "PUFFIN":
        raise create_feature_error(f"{entry.file_format} delete files", _REWRITE_REMEDY)
    if offset is None or size is None or len(set(entry.path_bounds) - {None}) != 1:
        raise StorageError("invalid", f"The entry of {uri} lacks its data file or its offset.")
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
    bounds = [(x or {}).get(_PATH_FIELD_ID) for x in (file.lower_bounds, file.upper_bounds)]
    lower, upper = [referenced.encode()] * 2 if referenced else bounds
    return LiveEntry(
        file.file_path,
        int(file.content or 0),
        str(file.file_format).upper(),
        file.file_size_in_bytes,
        file.record_count,
        sequence,
        (manifest.partition_spec_id, tuple(file.partition[n] for n in range(len(file.partition)))),
        (lower, upper),
        (offset, size),
    )


@contextmanager
def _check_avro_file(uri: str) -> Iterator[None]:
    try:
        yield
    except (StorageError, MemoryError):
        raise
    except Exception:  # pyiceberg's decoder and its codecs raise many types
        message = f"{uri} is truncated, or is not a valid Iceberg manifest. Restore it."
        raise StorageError("invalid", message) from None
