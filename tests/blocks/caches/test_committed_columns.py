"""Which columns of a commit that packs no segment stay in the column cache."""

import decimal

import numpy as np
import pytest

from fewround.blocks.reading.merging import iterate_merged_batches
from fewround.blocks.reading.reader import BlockReader
from tests.support.blocks import DATASET, DataDirectory, expand_column

ROW_COUNT = 40_000
NAMES = ["area", "age"]


class Worker:
    """Files, and a count of the decoded columns."""

    def __init__(self, root, monkeypatch):
        self.data, self.decoded_count = DataDirectory(root), 0
        self.expected = {name: [] for name in NAMES}
        add_decoded_column = BlockReader.add_decoded_column

        def count_column(*arguments):
            self.decoded_count += 1
            add_decoded_column(*arguments)

        monkeypatch.setattr(BlockReader, "add_decoded_column", count_column)

    def write_files(self, file_count=2, row_count=ROW_COUNT, seed=0, **options):
        random = np.random.default_rng(seed)
        self.expected = {name: [] for name in NAMES}
        for index in range(file_count):
            columns = {
                "area": random.choice(["A", "B", None], row_count).tolist(),
                "age": random.random(row_count).tolist(),
            }
            other = [decimal.Decimal(10**20 + 1) / 100] * row_count
            self.data.write_file(f"{index:02d}.parquet", columns | {"other": other}, **options)
            for name in NAMES:
                self.expected[name] += columns[name]
        entries = sorted(self.data.scan_files().items())
        self.ranges = [(entry.block_id, 0, entry.row_count) for _, entry in entries]

    def restart(self, cache_bytes=0):
        self.reader = BlockReader(self.data.scanner, cache_bytes)

    def count_decoded_columns(self, reader=None, names=NAMES):
        """Read all rows, check their values, and return how many columns had to be decoded."""
        count, values = self.decoded_count, {name: [] for name in NAMES}
        for batch in iterate_merged_batches(reader or self.reader, DATASET, self.ranges, names):
            for name in NAMES:
                values[name] += expand_column(batch.columns[name])
        assert values == self.expected
        return self.decoded_count - count

    def hash_files(self):
        reader = self.reader.create_uncached_reader({})
        for rows in self.ranges:
            list(reader.iterate_batches(DATASET, *rows, [*NAMES, "other"]))


@pytest.fixture
def worker(tmp_path, monkeypatch):
    worker = Worker(tmp_path, monkeypatch)
    worker.write_files()
    worker.restart()
    return worker


def test_only_a_read_only_reader_shares_the_cache(worker):
    worker.restart(2**30)
    assert worker.count_decoded_columns(worker.reader.create_read_only_reader()) == 4
    assert worker.count_decoded_columns() == 4
    assert worker.count_decoded_columns(worker.reader.create_read_only_reader()) == 0
    assert worker.count_decoded_columns(worker.reader.create_uncached_reader()) == 4


@pytest.mark.parametrize("options", [{}, {"use_dictionary": False}, {"compression": "gzip"}])
def test_a_commit_keeps_its_decoded_columns_apart_from_digests(worker, options):
    worker.write_files(**options)
    worker.restart(2**30)
    worker.hash_files()
    assert worker.count_decoded_columns() == (2 if "compression" in options else 0)
    assert worker.count_decoded_columns(names=[*NAMES, "other"]) == 0


def test_a_first_commit_keeps_no_identifier(worker):
    worker.data.write_file("00.parquet", {"age": np.arange(ROW_COUNT), "area": ["A"] * ROW_COUNT})
    worker.ranges = [(worker.data.scan_files()["00.parquet"].block_id, 0, ROW_COUNT)]
    worker.restart(2**30)
    worker.hash_files()
    assert [(*worker.ranges[0], name) in worker.reader.cache for name in NAMES] == [True, False]


def test_a_commit_keeps_only_used_columns_and_evicts_none(worker):
    worker.restart(2**30)
    list(worker.reader.iterate_batches(DATASET, *worker.ranges[0], ["area"]))
    worker.hash_files()
    assert worker.count_decoded_columns() == 2
    worker.restart(worker.reader.cache.used_bytes)
    worker.count_decoded_columns()
    old_ranges, old_values = worker.ranges, worker.expected
    worker.data.write_file("new.parquet", {"age": np.arange(ROW_COUNT) / 3})
    worker.ranges = [(worker.data.scan_files()["new.parquet"].block_id, 0, ROW_COUNT)]
    worker.hash_files()
    worker.ranges, worker.expected = old_ranges, old_values
    assert worker.count_decoded_columns() == 0
