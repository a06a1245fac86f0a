"""A worker's data directory with one dataset, and its rows as Python values."""

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.reading.reader import BlockReader
from fewround.blocks.scanning.scanner import Scanner

DATASET = "claims"


def expand_column(column):
    """Return the value of each row, after checking what `Column` promises."""
    assert column.values.flags.c_contiguous
    values = column.values if column.dictionary is None else column.dictionary[column.values]
    if column.dictionary is not None:
        assert column.values.dtype.kind == "u"
    if column.is_dictionary_exact:
        present = column.values if column.nulls is None else column.values[~column.nulls]
        assert set(present.tolist()) == set(range(len(column.dictionary)))
    if column.bounds is not None:
        assert column.nulls is None
        assert column.bounds == (values.min().item(), values.max().item())
    if column.nulls is None:
        return values.tolist()
    assert column.nulls.any()
    pairs = zip(values.tolist(), column.nulls.tolist(), strict=True)
    return [None if is_null else value for value, is_null in pairs]


class DataDirectory:
    def __init__(self, root, cache_bytes=2**30):
        self.root = root
        self.directory = root / "data" / DATASET
        self.directory.mkdir(parents=True, exist_ok=True)
        self.scanner = Scanner(root / "data", root / "state")
        self.reader = BlockReader(self.scanner, cache_bytes)

    def write_file(self, path, columns, **options):
        file = self.directory / path
        file.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns), file, **options)
        return file

    def scan_files(self):
        return {entry.path: entry for entry in self.scanner.scan_dataset(DATASET).files}

    def scan_problems(self):
        return {
            problem.path: problem.message for problem in self.scanner.scan_dataset(DATASET).problems
        }

    def iterate_batches(self, entry, names, start=0, stop=None):
        stop = entry.row_count if stop is None else stop
        return self.reader.iterate_batches(DATASET, entry.block_id, start, stop, names)

    def read_values(self, entry, name, start=0, stop=None):
        values = []
        for batch in self.iterate_batches(entry, [name], start, stop):
            assert batch.start == start + len(values)
            assert batch.row_count == len(batch.columns[name].values) > 0
            values += expand_column(batch.columns[name])
        return values
