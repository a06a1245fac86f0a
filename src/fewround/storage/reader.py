"""Batches of any row range of a block, from the column cache or from its files."""

import os
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import pyarrow as pa

from fewround.columns.construction import slice_column
from fewround.protocol.rows import Batch, Column
from fewround.protocol.schema import ColumnTypes, decode_schema
from fewround.storage.cache import ColumnCache, compute_default_capacity
from fewround.storage.checksums import (
    FileChangedError,
    VerifiedFile,
    get_signature,
    open_regular_file,
)
from fewround.storage.decoder import FileDecoder, decode_small_files
from fewround.storage.disk_cache import DiskCache
from fewround.storage.file_index import FileIndex
from fewround.storage.partitions import check_stored_partition, create_partition_column
from fewround.storage.records import BlockFile
from fewround.storage.scanner import describe_content_error

_MAXIMUM_PREFETCH_BYTES = 2**26
_PREFETCH_STEP_BYTES = 2**20  # Linux truncates a request to about the device's largest transfer


class BlockUnavailableError(Exception):
    """This worker has no readable file with the requested rows of a block."""

    def __init__(self, block_id: str, message: str) -> None:
        super().__init__(message)
        self.block_id = block_id
        self.message = message


class BlockReader:
    """Thread-safe. `cache_bytes` of None selects a share of the machine's memory."""

    def __init__(
        self,
        scanner: FileIndex,
        cache_bytes: int | None,
        hashed_types: ColumnTypes | None = None,
        disk_cache: DiskCache | None = None,
    ) -> None:
        """With `hashed_types`, the columns are valid only as input to `hash_rows`.

        A batch then also has each column that its file stores with another type.
        """
        self._hashed_types = hashed_types
        self.cache = ColumnCache(compute_default_capacity() if cache_bytes is None else cache_bytes)
        self.disk_cache = disk_cache or DiskCache()
        self._scanner = scanner
        self._scanner_generation = scanner.generation

    def list_cached_blocks(self) -> set[str]:
        self._evict_removed_blocks()
        return self.cache.list_block_ids()

    def prefetch_rows(
        self, dataset: str, block_id: str, start: int, stop: int, column_names: Sequence[str]
    ) -> None:
        """Have the kernel read a file in the background, if much of it will be decoded."""
        for file in self._scanner.find_files(dataset, block_id)[:1]:
            names = set(column_names).intersection(file.column_names)
            if 2 * len(names) < len(file.column_names) or not file.start <= start < file.stop:
                return
            index = bisect_right(file.segment_boundaries, start)
            segment_start, segment_stop = file.segment_boundaries[index - 1 : index + 1]
            name, part_stop = min(names, default=""), min(stop, segment_stop)
            keys = (block_id, segment_start, segment_stop, name), (block_id, start, part_stop, name)
            if file.size > _MAXIMUM_PREFETCH_BYTES or any(key in self.cache for key in keys):
                return
            path = self._scanner.data_directory / dataset / file.path
            with suppress(OSError), open_regular_file(path) as descriptor:
                for offset in range(0, file.size, _PREFETCH_STEP_BYTES):
                    os.posix_fadvise(
                        descriptor, offset, _PREFETCH_STEP_BYTES, os.POSIX_FADV_WILLNEED
                    )

    def iterate_batches(
        self, dataset: str, block_id: str, start: int, stop: int, column_names: Sequence[str]
    ) -> Iterator[Batch]:
        """Yield rows `start` to `stop` in order, from another copy if a read fails."""
        failures: dict[BlockFile, str] = {}
        while start < stop:
            file = self._find_file(dataset, block_id, start, failures)
            self._evict_removed_blocks()
            path = self._scanner.data_directory / dataset / file.path
            try:
                with _FilePass(
                    self.cache, path, file, column_names, self._hashed_types
                ) as file_pass:
                    while start < min(stop, file.stop):
                        batch = file_pass.read_batch(start, stop)
                        start += batch.row_count
                        yield batch
            except MemoryError:
                raise  # Arrow's is also an ArrowException, but the file is valid
            except (FileChangedError, OSError, ValueError, pa.ArrowException) as error:
                failures[file] = self._report_failure(dataset, file, error)

    def create_uncached_reader(self, hashed_types: ColumnTypes | None = None) -> "BlockReader":
        return BlockReader(self._scanner, 0, hashed_types)

    def has_unchanged_rows(self, dataset: str, block_id: str, start: int, stop: int) -> bool:
        """Return whether one file has these rows of a block, and is as it was scanned."""
        return any(
            file.start <= start and stop <= file.stop and self._is_unchanged(dataset, file)
            for file in self._scanner.find_files(dataset, block_id)
        )

    def _is_unchanged(self, dataset: str, file: BlockFile) -> bool:
        with suppress(OSError):
            # A Path would cost three times as much as the system call.
            path = f"{self._scanner.data_directory}/{dataset}/{file.path}"
            return get_signature(os.stat(path)) == file.signature  # noqa: PTH116
        return False

    def find_unchanged_file(
        self, dataset: str, block_id: str, start: int, stop: int
    ) -> BlockFile | None:
        """Return a file that has exactly these rows of a block, and is as it was scanned."""
        for file in self._scanner.find_files(dataset, block_id):
            if (file.start, file.stop) == (start, stop) and self._is_unchanged(dataset, file):
                return file
        return None

    def decode_files(
        self, dataset: str, files: Sequence[BlockFile], column_names: Sequence[str]
    ) -> dict[str, Column]:
        """Return those columns of small `files` that can be decoded together. None is cached.

        A failure only omits columns: `iterate_batches` reports it, or reads another copy.
        """

        def open_files() -> Iterator[tuple[VerifiedFile, int]]:
            for file in files:
                path = f"{self._scanner.data_directory}/{dataset}/{file.path}"
                with open_regular_file(path) as descriptor:
                    row_count = file.stop - file.start
                    yield VerifiedFile(descriptor, file.size, file.checksums), row_count

        partition_names = {name for file in files for name, _ in file.partitions}
        names = [name for name in column_names if name not in partition_names]
        try:
            return decode_small_files(open_files(), names) if names else {}
        except (FileChangedError, OSError, ValueError, pa.ArrowException):
            return {}

    def _find_file(
        self, dataset: str, block_id: str, row: int, failures: dict[BlockFile, str]
    ) -> BlockFile:
        for is_rescan in (False, True):
            if is_rescan:
                self._scanner.scan_dataset(dataset)
            for file in self._scanner.find_files(dataset, block_id):
                if file.start <= row < file.stop and file not in failures:
                    return file
        causes = " ".join(f"{file.path}: {cause}" for file, cause in failures.items())
        raise BlockUnavailableError(block_id, causes or f"No file has row {row} of {block_id}.")

    def _report_failure(self, dataset: str, file: BlockFile, error: Exception) -> str:
        # Arrow reports invalid content as an OSError without an error number.
        if isinstance(error, FileChangedError) or getattr(error, "errno", None):
            self._scanner.invalidate_file(dataset, file)
            if isinstance(error, OSError):
                return f"It cannot be read ({error.strerror})."
            return "It has changed since it was hashed."
        problem = describe_content_error(error)
        self._scanner.invalidate_file(dataset, file, problem)
        return problem

    def _evict_removed_blocks(self) -> None:
        generation = self._scanner.generation
        if generation != self._scanner_generation:
            self._scanner_generation = generation
            self.cache.retain_blocks({file.block_id for file in self._scanner.list_files()})


def _list_converted_columns(file: BlockFile, types: ColumnTypes) -> set[str]:
    return {
        name
        for name, definition in decode_schema(file.schema).items()
        if name in types and not definition.type.has_same_values(types[name])
    }


class _FilePass(ExitStack):
    """One thread's forward pass over a file, which is opened only if a column is not cached."""

    def __init__(
        self,
        cache: ColumnCache,
        path: Path,
        file: BlockFile,
        column_names: Sequence[str],
        hashed_types: ColumnTypes | None,
    ) -> None:
        super().__init__()
        self._cache = cache
        self._path = path
        self._file = file
        self._partitions = dict(file.partitions)
        self._stored_names = set(file.column_names)
        self._all_names = tuple(dict.fromkeys(file.all_names))
        requested_names = set(column_names)
        self._digested_names: set[str] = set()
        if hashed_types is not None and requested_names:
            converted_names = _list_converted_columns(file, hashed_types)
            requested_names |= converted_names
            self._digested_names = self._stored_names - self._partitions.keys() - converted_names
        self._names = [name for name in self._all_names if name in requested_names]
        self._decoder: FileDecoder | None = None

    def read_batch(self, start: int, stop: int) -> Batch:
        """Return the rows from `start` to `stop` or to the end of its segment."""
        if get_signature(self._path.stat()) != self._file.signature:
            raise FileChangedError
        index = bisect_right(self._file.segment_boundaries, start)
        segment_start, segment_stop = self._file.segment_boundaries[index - 1 : index + 1]
        stop = min(stop, segment_stop)
        columns = {
            name: self._read_column(name, start, stop, segment_start, segment_stop)
            for name in self._names
        }
        return Batch(self._file.block_id, start, stop - start, columns, self._all_names)

    def _read_column(
        self, name: str, start: int, stop: int, segment_start: int, segment_stop: int
    ) -> Column:
        if name not in self._stored_names:
            return create_partition_column(self._partitions[name], stop - start)
        block_id = self._file.block_id
        column = self._cache.get_column((block_id, segment_start, segment_stop, name))
        if column is None:
            if 2 * (stop - start) <= segment_stop - segment_start:
                column = self._cache.get_column((block_id, start, stop, name))
                return column or self._decode_column(name, start, stop)
            column = self._decode_column(name, segment_start, segment_stop)
        return slice_column(column, start - segment_start, stop - segment_start)

    def _decode_column(self, name: str, start: int, stop: int) -> Column:
        file = self._file
        if self._decoder is None:
            descriptor = self.enter_context(open_regular_file(self._path))
            verified_file = VerifiedFile(descriptor, file.size, file.checksums)
            self._decoder = FileDecoder(verified_file, self._digested_names)
        column = self._decoder.decode_column(name, start - file.start, stop - file.start)
        if name in self._partitions:
            check_stored_partition(name, self._partitions[name], column)
        self._cache.put_column((file.block_id, start, stop, name), column)
        return column
