"""The Parquet files that one core writes for one task, in its job's staging directory."""

import os
import secrets
from base64 import b64encode
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.protocol.outputs import OutputFile

STAGED_SUFFIX = ".tmp"  # so that no search for Parquet files finds a lost attempt
TEXT_TYPE = pa.dictionary(pa.int32(), pa.string())  # in memory; readers get plain text
_MINIMUM_GROUP_ROW_COUNT = 2**16
_MAXIMUM_FILE_ROW_COUNT = 2**24
_MAXIMUM_BATCH_BYTES = 2**26  # at 8 bytes for each value
_MAXIMUM_CHUNK_COUNT = 2**16  # of a file, whose writer keeps about 1 KiB for each column chunk


class PartWriter:
    def __init__(self, directory: Path, schema: pa.Schema) -> None:
        self.files: list[OutputFile] = []
        self._directory, self._file_schema = directory, schema
        self._schema = pa.schema(
            x.with_type(TEXT_TYPE) if x.type == pa.string() else x for x in schema
        )
        self.row_limit = max(_MAXIMUM_BATCH_BYTES // (8 * len(schema)), 1)  # of `add_rows`
        self._batches: list[pa.RecordBatch] = []
        self._buffered_row_count = self._chunk_count = 0
        self._open: tuple[BinaryIO, pq.ParquetWriter] | None = None

    def add_rows(self, arrays: list[pa.Array]) -> None:
        self._batches.append(batch := pa.RecordBatch.from_arrays(arrays, schema=self._schema))
        self._buffered_row_count += len(batch)
        if self._buffered_row_count >= min(_MINIMUM_GROUP_ROW_COUNT, self.row_limit):
            self._write_group()

    def close(self) -> None:
        """Make the content of `files` durable."""
        if self._batches:
            self._write_group()
        self._close_file()

    def delete_files(self) -> None:
        for part in reversed(self._open or ()):
            with suppress(OSError, ValueError, pa.ArrowException):
                part.close()
        for file in self.files:
            self._get_path(file).unlink(missing_ok=True)

    def _get_path(self, file: OutputFile) -> Path:
        return self._directory / (file.name + STAGED_SUFFIX)

    def _write_group(self) -> None:
        if self._open is None:
            self.files.append(OutputFile(f"part-{secrets.token_hex(16)}.parquet", 0, 0))
            self._directory.mkdir(exist_ok=True)
            file = self._get_path(self.files[-1]).open("xb")
            self._open = file, self._create_writer(file)
        self._open[1].write_table(pa.Table.from_batches(self._batches))
        self.files[-1].row_count += self._buffered_row_count
        self._batches, self._buffered_row_count = [], 0
        self._chunk_count += len(self._schema)
        is_full = self._chunk_count >= _MAXIMUM_CHUNK_COUNT
        if is_full or self.files[-1].row_count >= _MAXIMUM_FILE_ROW_COUNT:
            self._close_file()

    def _create_writer(self, file: BinaryIO) -> pq.ParquetWriter:
        writer = pq.ParquetWriter(
            file,
            self._schema,
            use_dictionary=[field.name for field in self._schema if field.type == TEXT_TYPE],
            write_statistics=[field.name for field in self._schema if field.type != TEXT_TYPE],
            write_batch_size=2**14,
            store_schema=False,  # it would make each text column a categorical
        )
        writer.add_key_value_metadata({"ARROW:schema": b64encode(self._file_schema.serialize())})
        return writer

    def _close_file(self) -> None:
        if self._open:
            file, writer = self._open
            writer.close()
            file.flush()
            os.fsync(file.fileno())
            self.files[-1].byte_count = file.tell()
            file.close()
            self._open, self._chunk_count = None, 0
