"""Turns a source into a block: reads its object once, and applies its table's view."""

import os
import secrets
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.blocks.checksums import (
    FileChangedError,
    VerifiedFile,
    check_digest,
    open_regular_file,
)
from fewround.blocks.decoding.views import delete_rows, read_field_ids, select_columns
from fewround.blocks.delta.deletion_vectors import read_vector
from fewround.blocks.partitions import parse_partitions
from fewround.blocks.records import BlockFile, RemoteObject, inspect_file
from fewround.locations.objects import StorageError, create_changed_error
from fewround.locations.storage import Storage
from fewround.protocol.shares import ShareItem
from fewround.protocol.sources import Deletion, Source, TableSchema
from fewround.shared.retained_files import iterate_retained_sources

_POSITION_COLUMNS = ["file_path", "pos"]


class PositionDeletes:
    """The Iceberg position delete files of one batch of loads. Several data files share each."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._tables: dict[str, pa.Table] = {}
        self._locks: dict[str, threading.Lock] = {}

    def read_positions(self, deletion: Deletion) -> NDArray[Any]:
        with self._locks.setdefault(deletion.uri, threading.Lock()):
            if deletion.uri not in self._tables:
                self._tables[deletion.uri] = read_position_deletes(
                    self._storage, deletion.uri, deletion.row_count
                )
        table = self._tables[deletion.uri]
        rows = table.filter(pc.equal(table["file_path"], deletion.content))
        return np.asarray(rows["pos"], np.int64)


def read_position_deletes(storage: Storage, uri: str, row_count: int | None) -> pa.Table:
    """Raise `ValueError` unless the file has `row_count` paths and positions."""
    content = pa.BufferReader(storage.read_bytes(uri, size=storage.get_info(uri).size))
    try:
        file = pq.ParquetFile(content, read_dictionary=["file_path"])
        table = file.read(_POSITION_COLUMNS, use_threads=False)
        is_valid = table.column_names == _POSITION_COLUMNS and len(table) == row_count
    except (OSError, KeyError, pa.ArrowException):
        is_valid = False
    if not is_valid or any(column.null_count for column in table.columns):
        raise ValueError(f"{uri} is not the position delete file that the table lists")
    return table


class SourceLoader:
    """Thread-safe. Each copy in `directory` has a new name, and is never changed."""

    def __init__(self, storage: Storage, directory: Path, on_progress: Callable[[], None]) -> None:
        self._storage, self._directory, self._on_progress = storage, directory, on_progress
        self._deletes = PositionDeletes(storage)

    def release_memory(self) -> None:
        self._deletes = PositionDeletes(self._storage)

    def load_source(
        self,
        source: Source,
        item: ShareItem,
        schemas: Mapping[str, TableSchema],
        known: BlockFile | None,
    ) -> BlockFile:
        """Return the block, whose copy exists, or raise `StorageError`.

        `known` is another block of the same object, whose copy spares a download.
        """
        self._storage.check_uri(source.uri)
        schema = schemas[source.schema_key] if source.schema_key else None
        if known and (file := self._load_copy(source, item, schema, known)):
            return file
        first_error = None
        for uri, version_id in self._iterate_versions(source, item):
            try:
                return self._load_version(source, item, schema, uri, version_id)
            except StorageError as error:
                if not first_error and error.cause not in ("missing", "changed"):
                    raise
                is_transient = error.cause in ("throttled", "unavailable")
                first_error = error if is_transient else first_error or error
        assert first_error
        raise first_error

    def _iterate_versions(self, source: Source, item: ShareItem) -> Iterator[tuple[str, str]]:
        """Yield each URI and version that may have the bytes. A committed id shows which has."""
        yield source.uri, ""
        if item.version_id:
            yield source.uri, item.version_id
        if item.block_id and not source.schema_key:
            location = source.uri[: source.path_start - 1]
            for _, retained in iterate_retained_sources(self._storage, location):
                if (retained.path, retained.size) == (source.path, source.size):
                    yield retained.uri, ""

    def _load_copy(
        self, source: Source, item: ShareItem, schema: TableSchema | None, known: BlockFile
    ) -> BlockFile | None:
        """Return None unless the copy of `known` is intact, and has the bytes of `source`."""
        remote = known.remote
        assert remote
        if not item.block_id and remote.etag != (
            source.etag or self._storage.get_info(source.uri).etag
        ):
            return None
        with suppress(StorageError):
            file = self._inspect_copy(source, item, schema, remote)
            if file.checksums == known.checksums:
                return file
        return None

    def _load_version(
        self, source: Source, item: ShareItem, schema: TableSchema | None, uri: str, version_id: str
    ) -> BlockFile:
        path = self._directory / f"{secrets.token_hex(16)}.parquet"
        try:
            remote, digest = self._download_object(source, item, uri, version_id, path)
            try:
                return self._inspect_copy(source, item, schema, remote)
            finally:  # a damaged copy must become neither a block nor the object's fault
                with _convert_disk_errors(self._directory):
                    check_digest(path, digest)
        except BaseException:
            with suppress(OSError):
                path.unlink()
            raise

    def _download_object(
        self, source: Source, item: ShareItem, uri: str, version_id: str, path: Path
    ) -> tuple[RemoteObject, bytes]:
        """Return the object and its hash. One request reads it, so it has one version."""
        etag, digest = "" if item.block_id else source.etag, xxhash.xxh3_128()
        with self._storage.open_object(uri, etag, version_id, size=source.size) as (info, chunks):
            if info.size != source.size:
                if item.block_id or source.etag:
                    raise create_changed_error(uri)
                message = f"{uri} has {info.size:,} bytes, but its table lists {source.size:,}."
                raise StorageError("invalid", f"{message} Restore it.")
            with _convert_disk_errors(self._directory):
                self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                file = path.open("xb", buffering=0)
            with file:
                for chunk in chunks:
                    digest.update(chunk)
                    with _convert_disk_errors(self._directory):
                        unwritten = memoryview(chunk)
                        while unwritten:
                            unwritten = unwritten[file.write(unwritten) :]
                    self._on_progress()
        allowed_locations = self._storage.allowed_locations
        remote = RemoteObject(uri, info.etag, info.version_id, str(path), allowed_locations)
        return remote, digest.digest()

    def _inspect_copy(
        self, source: Source, item: ShareItem, schema: TableSchema | None, remote: RemoteObject
    ) -> BlockFile:
        try:
            with _convert_disk_errors(self._directory):
                file = self._create_block(source, schema, remote)
        except (ValueError, pa.ArrowException) as error:
            message = f"{source.uri} cannot be used: {str(error).strip().rstrip('.')}."
            raise StorageError("changed" if item.block_id else "invalid", message) from None
        except ImportError as error:
            message = (
                f"The package {error.name} is not installed. Run `pip install "
                f"'fewround[{schema and schema.format}]'`."
            )
            raise StorageError("unsupported", message) from None
        if item.block_id not in ("", file.block_id):
            raise create_changed_error(source.uri)
        return replace(file, path=source.path, remote=remote)

    def _create_block(
        self, source: Source, schema: TableSchema | None, remote: RemoteObject
    ) -> BlockFile:
        partitions = source.partitions if schema else parse_partitions(source.path)
        hashed = () if schema and schema.format == "iceberg" else partitions
        directory, name = os.path.split(remote.copy_path)
        file = inspect_file(Path(directory), name, self._on_progress, lambda _: hashed)
        if file.piece:
            raise ValueError(
                "it is a piece from `block split`, which only a worker's disk may have"
            )
        if schema is None:
            return file
        if source.stored_row_count not in (None, file.stop):
            raise ValueError(
                f"it has {file.stop:,} rows, but its table lists {source.stored_row_count:,}"
            )
        field_ids = {}
        if any(column.field_id is not None for column in schema.columns):
            with open_regular_file(remote.copy_path) as descriptor:
                field_ids = read_field_ids(VerifiedFile(descriptor, file.size, file.checksums))
        file = select_columns(file, schema, field_ids, partitions)
        positions = list(map(partial(self._read_deletion, file.stop), source.deletions))
        return delete_rows(file, np.concatenate(positions)) if positions else file

    def _read_deletion(self, row_count: int, deletion: Deletion) -> NDArray[Any]:
        if deletion.kind == "positions":
            return self._deletes.read_positions(deletion)
        return read_vector(deletion, row_count, self._storage.read_bytes)


@contextmanager
def _convert_disk_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except StorageError:
        raise
    except (OSError, FileChangedError, MemoryError) as error:
        cause = getattr(error, "strerror", None) or type(error).__name__
        message = f"The worker cannot keep a copy in {directory} ({cause}). Check that volume."
        raise StorageError("unavailable", message) from None
