"""Batches of any row range of a block, from the column cache or from its files."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from contextlib import ExitStack, suppress
from pathlib import Path

import pyarrow as pa

from fewround.blocks.caches.column_cache import (
    ColumnCache,
    RowsKey,
    compute_default_capacity,
    get_cache_key,
)
from fewround.blocks.checksums import FileChangedError, VerifiedFile, prefetch_file
from fewround.blocks.decoding.decoder import decode_small_files
from fewround.blocks.decoding.views import ViewDecoder, map_common_names
from fewround.blocks.partitions import check_stored_partition, create_partition_column
from fewround.blocks.reading.block_content import check_unchanged, get_local_path, open_content
from fewround.blocks.reading.file_index import FileIndex
from fewround.blocks.records import MAXIMUM_KEPT_ROW_BYTES, MINIMUM_SEGMENT_ROWS, BlockFile
from fewround.blocks.scanning.scan_records import describe_content_error
from fewround.columns.construction import count_column_bytes, slice_column
from fewround.columns.hashing import is_model_input
from fewround.columns.logical_types import PIECE_TIMESTAMP
from fewround.columns.rare_rows import (
    CompactColumns,
    RareColumn,
    collect_columns,
    expand_column,
    view_compactly,
)
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column
from fewround.protocol.schema import ColumnTypes, decode_schema

_MAXIMUM_PREFETCH_BYTES = 2**26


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
    ) -> None:
        """With `hashed_types`, the columns are valid only as input to `hash_rows`.

        A batch then also has each column that its file stores with another type.
        """
        self._hashed_types = hashed_types
        self.exact_names: Set[str] = frozenset()
        self.cache = ColumnCache(compute_default_capacity() if cache_bytes is None else cache_bytes)
        self._parent: BlockReader | None = None  # of a reader without caches of its own
        self._offered_names: Set[str] | None = None  # to the parent; None is all
        self._used_names: dict[str, set[str]] = {}  # by dataset
        self._scanner = scanner
        self._scanner_generation = scanner.generation

    def list_cached_blocks(self) -> set[str]:
        self._evict_removed_blocks()
        return self.cache.list_block_ids()

    def prefetch_rows(
        self, dataset: str, block_id: str, start: int, stop: int, column_names: Sequence[str]
    ) -> None:
        """Have the kernel read the file, if much of it will be decoded."""
        for file in self._scanner.find_files(dataset, block_id)[:1]:
            names = set(column_names).intersection(file.column_names)
            if not (names and file.start <= start < file.stop):
                return
            index = bisect_right(file.segment_boundaries, start)
            segment_start, segment_stop = file.segment_boundaries[index - 1 : index + 1]
            reader, name = self._get_cached_reader(), min(names)
            segment = block_id, segment_start, segment_stop
            for rows in (segment, (block_id, start, min(stop, segment_stop))):
                if (*rows, name) in reader.cache:
                    return
            if 2 * len(names) >= len(file.column_names) and file.size <= _MAXIMUM_PREFETCH_BYTES:
                prefetch_file(get_local_path(self._scanner.data_directory, dataset, file))

    def iterate_batches(
        self, dataset: str, block_id: str, start: int, stop: int, column_names: Sequence[str]
    ) -> Iterator[Batch]:
        """Yield rows `start` to `stop` in order, from another copy if a read fails."""
        failures: dict[BlockFile, str] = {}
        while start < stop:
            file = self._find_file(dataset, block_id, start, failures)
            self._evict_removed_blocks()
            directory = self._scanner.data_directory
            try:
                with _FilePass(
                    self, dataset, directory, file, column_names, self._hashed_types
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
        """Return a reader that decodes every row. A commit's offers its columns to this cache."""
        reader = BlockReader(self._scanner, 0, hashed_types)
        if hashed_types is not None:
            reader._parent = self
        return reader

    def create_packing_reader(
        self, hashed_types: ColumnTypes, exact_names: Set[str], cached_names: Set[str]
    ) -> "BlockReader":
        """Return a commit's reader that digests no `exact_names`, and offers `cached_names`."""
        reader = self.create_uncached_reader(hashed_types)
        reader.exact_names, reader._offered_names = exact_names, cached_names
        return reader

    def find_files(self, dataset: str, block_id: str) -> list[BlockFile]:
        return self._scanner.find_files(dataset, block_id)

    def record_used_names(self, dataset: str, names: Iterable[str]) -> None:
        """Have later commits leave these columns in the cache."""
        self._used_names.setdefault(dataset, set()).update(names)

    def create_read_only_reader(self) -> "BlockReader":
        """Return a reader that uses this one's cached columns, and adds none."""
        reader = BlockReader(self._scanner, 0)
        reader._parent = self
        return reader

    def find_column(self, rows: RowsKey, name: str) -> Column | None:
        """Return a cached column. The caller has checked the rows' files."""
        return self._get_cached_reader().cache.get_column(get_cache_key(rows, name))

    def add_decoded_column(self, rows: RowsKey, name: str, column: Column | RareColumn) -> None:
        is_plain = self._hashed_types is None  # a commit's reader has no cache
        if is_plain and _is_cacheable(expanded := expand_column(column)):
            self.cache.put_column(get_cache_key(rows, name), expanded)

    def record_columns(self, dataset: str, rows: RowsKey, columns: Mapping[str, Column]) -> None:
        """Note that a task has used `columns`."""
        view = view_compactly(columns)
        names = [name for name, column in view.compact.items() if _is_cacheable(column)]
        if self._parent is None:
            self.record_used_names(dataset, names)
        elif self._hashed_types is not None:
            offered = (x for x in names if self._offered_names is None or x in self._offered_names)
            self._parent._keep_columns(dataset, rows, view.select_columns(offered))

    def _get_cached_reader(self) -> "BlockReader":
        return self._parent if self._parent and self._hashed_types is None else self

    def _keep_columns(self, dataset: str, rows: RowsKey, columns: CompactColumns) -> None:
        """Put the `columns` that a commit has decoded into the cache's free space."""
        used_names, row_bytes, kept_names = self._used_names.get(dataset), 0.0, []
        for name, column in columns.compact.items():
            is_rare = name in columns.rare_rows
            row_count = columns.row_count if is_rare else len(column.values)
            if row_count < MINIMUM_SEGMENT_ROWS or column.is_digest:
                continue  # smaller files are cached merged
            if name in used_names if used_names else is_rare or is_model_input(column):
                kept_names.append(name)
                row_bytes += count_column_bytes(column) / row_count
                row_bytes += is_rare * column.values.itemsize
        if used_names or row_bytes <= MAXIMUM_KEPT_ROW_BYTES:
            for name in kept_names:
                self.cache.offer_column(get_cache_key(rows, name), columns[name])

    def has_unchanged_rows(self, dataset: str, block_id: str, start: int, stop: int) -> bool:
        """Return whether one file has these rows of a block, and is as it was scanned."""
        return any(
            file.start <= start and stop <= file.stop and self._is_unchanged(dataset, file)
            for file in self._scanner.find_files(dataset, block_id)
        )

    def _is_unchanged(self, dataset: str, file: BlockFile) -> bool:
        with suppress(OSError, FileChangedError):
            check_unchanged(self._scanner.data_directory, dataset, file)
            return True
        return False

    def find_unchanged_file(
        self, dataset: str, block_id: str, start: int, stop: int
    ) -> BlockFile | None:
        """Return a file that has exactly these rows of a block, and is as it was scanned."""
        for file in self._scanner.find_files(dataset, block_id):
            if (file.start, file.stop) == (start, stop) and self._is_unchanged(dataset, file):
                return file
        return None

    def can_merge_files(self, files: Sequence[BlockFile], remaining_names: Sequence[str]) -> bool:
        """A commit must read each file alone to convert its types, or to digest `remaining_names`.

        Those are the columns that `decode_files` has left out.
        """
        if (types := self._hashed_types) is None:
            return True
        by_schema = {file.schema: file for file in files}
        return not any(_list_converted_columns(file, types) for file in by_schema.values()) and all(
            dict(file.partitions).keys() >= set(remaining_names) for file in files
        )

    def decode_files(
        self, dataset: str, files: Sequence[BlockFile], column_names: Sequence[str]
    ) -> dict[str, Column]:
        """Return those columns of small `files` that can be decoded together. None is cached.

        A failure only omits columns: `iterate_batches` reports it, or reads another copy.
        """

        def open_files() -> Iterator[tuple[VerifiedFile, int]]:
            for file in files:
                with open_content(self._scanner.data_directory, dataset, file) as content:
                    yield content, file.stop - file.start

        partition_names = {name for file in files for name, _ in file.partitions}
        names = [name for name in column_names if name not in partition_names]
        stored_names = map_common_names(files, names)
        try:
            columns = decode_small_files(open_files(), list(stored_names)) if stored_names else {}
            return {stored_names[name]: column for name, column in columns.items()}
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
            block_ids = {file.block_id for file in self._scanner.list_files()}
            self.cache.retain_blocks(block_ids)


def _is_cacheable(column: Column) -> bool:
    """Return whether every file with the block's id has the same `column`."""
    return column.stored_type != PIECE_TIMESTAMP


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
        reader: BlockReader,
        dataset: str,
        data_directory: Path,
        file: BlockFile,
        column_names: Sequence[str],
        hashed_types: ColumnTypes | None,
    ) -> None:
        super().__init__()
        self._reader = reader
        self._dataset = dataset
        self._data_directory = data_directory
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
            self._digested_names -= reader.exact_names
        self._names = [name for name in self._all_names if name in requested_names]
        self._is_commit = hashed_types is not None
        self._decoder: ViewDecoder | None = None

    def read_batch(self, start: int, stop: int) -> Batch:
        """Return the rows from `start` to `stop` or to the end of its segment."""
        check_unchanged(self._data_directory, self._dataset, self._file)
        index = bisect_right(self._file.segment_boundaries, start)
        segment_start, segment_stop = self._file.segment_boundaries[index - 1 : index + 1]
        stop = min(stop, segment_stop)
        segment = (self._file.block_id, segment_start, segment_stop)
        is_small_part = 2 * (stop - start) <= segment_stop - segment_start
        rows = (self._file.block_id, start, stop) if is_small_part else segment
        # Only a commit's reader, which has no cache, keeps the compact form.
        is_compact = self._is_commit and rows[1:] == (start, stop)
        columns: dict[str, Column | RareColumn] = {}
        used_columns: dict[str, Column | RareColumn] = {}
        for name in self._names:
            if name not in self._stored_names:
                columns[name] = create_partition_column(self._partitions[name], stop - start)
            elif is_compact:
                columns[name] = used_columns[name] = self._decode_column(rows, name)
            elif is_small_part and (column := self._reader.cache.get_column((*segment, name))):
                columns[name] = slice_column(column, start - segment_start, stop - segment_start)
            else:
                if (column := self._reader.find_column(rows, name)) is None:
                    column = expand_column(self._decode_column(rows, name))
                used_columns[name] = column
                columns[name] = slice_column(column, start - rows[1], stop - rows[1])
        used = collect_columns(used_columns, rows[2] - rows[1])
        self._reader.record_columns(self._dataset, rows, used)
        collected = collect_columns(columns, stop - start)
        return Batch(
            self._file.block_id,
            start,
            stop - start,
            collected if is_compact else collected.compact,
            self._all_names,
            file_schema=self._file.schema,
        )

    def _decode_column(self, rows: RowRange, name: str) -> Column | RareColumn:
        file = self._file
        if self._decoder is None:
            content = self.enter_context(open_content(self._data_directory, self._dataset, file))
            directory = self._data_directory / self._dataset
            self._decoder = ViewDecoder(content, file, self._digested_names, directory)
        column = self._decoder.decode_column(name, rows[1], rows[2])
        if name in self._partitions:
            check_stored_partition(name, self._partitions[name], expand_column(column))
        column = column if self._is_commit else expand_column(column)
        self._reader.add_decoded_column(rows, name, column)
        return column
