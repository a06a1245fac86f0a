import decimal
import itertools
import os
import resource
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from fewround.storage import reader as reader_module
from fewround.storage import timed_loads
from fewround.storage.disk_cache import DiskCache
from fewround.storage.merging import iterate_merged_batches
from fewround.storage.reader import BlockReader, BlockUnavailableError
from fewround.storage.stored_columns import get_disk_keys
from tests.support.blocks import DATASET, DataDirectory, expand_column

ROW_COUNT = 40_000
NAMES = ["area", "age"]


class Worker:
    """Files whose columns are saved on disk, and a count of the decoded columns."""

    def __init__(self, root, monkeypatch):
        self.data, self.directory, self.decoded_count = DataDirectory(root), root / "cache", 0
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

    def restart(self, cache_bytes=0, capacity_bytes=None):
        disk_cache = DiskCache(self.directory, capacity_bytes)
        self.reader = BlockReader(self.data.scanner, cache_bytes, disk_cache=disk_cache)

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

    def save_columns(self):
        self.count_decoded_columns()
        self.reader.save_columns(lambda: None)


@pytest.fixture
def worker(tmp_path, monkeypatch):
    worker = Worker(tmp_path, monkeypatch)
    worker.write_files()
    worker.restart()
    return worker


@pytest.fixture
def slow_device(monkeypatch):
    """Each load reads from the device, and waits for 60 ms of a simulated clock."""
    device, load_value = SimpleNamespace(load_count=0), DiskCache.load_value

    def load_slowly(*arguments):
        value = load_value(*arguments)
        device.load_count += value is not None
        return value

    clock = SimpleNamespace(perf_counter=lambda: 0.06 * device.load_count, thread_time=lambda: 0)
    monkeypatch.setattr(DiskCache, "load_value", load_slowly)
    monkeypatch.setattr(timed_loads, "time", clock)
    monkeypatch.setattr(
        resource, "getrusage", lambda _: SimpleNamespace(ru_inblock=device.load_count)
    )
    return device


@pytest.mark.parametrize("cache_bytes", [0, 2**30])
@pytest.mark.parametrize(("file_count", "row_count"), [(2, ROW_COUNT), (20, 2000)])
def test_saved_columns_are_not_decoded_after_a_restart(worker, cache_bytes, file_count, row_count):
    worker.write_files(file_count, row_count)
    worker.restart(cache_bytes)
    assert worker.count_decoded_columns() > 0
    assert not worker.directory.exists()  # a task writes nothing
    worker.save_columns()
    worker.restart(cache_bytes)
    assert worker.count_decoded_columns() == 0


@pytest.mark.parametrize("damage", ["flip", "truncate", "zero", "remove"])
def test_a_damaged_column_is_decoded_and_saved_again(worker, damage):
    worker.save_columns()
    path = max(worker.directory.iterdir(), key=os.path.getsize)
    content = bytearray(path.read_bytes())
    content[100_000] ^= 1
    path.write_bytes({"flip": content, "truncate": content[:4096]}.get(damage, bytes(len(content))))
    if damage == "remove":
        shutil.rmtree(worker.directory)
    assert worker.count_decoded_columns() == (4 if damage == "remove" else 1)
    worker.save_columns()
    assert worker.count_decoded_columns() == 0


def test_an_interrupted_build_is_continued(worker):
    def interrupt_build():
        if worker.directory.exists():
            raise InterruptedError

    worker.count_decoded_columns()
    with pytest.raises(InterruptedError):
        worker.reader.save_columns(interrupt_build)
    assert worker.count_decoded_columns() == 3
    worker.save_columns()
    assert worker.count_decoded_columns() == 0


def test_a_full_or_unwritable_cache_leaves_columns_to_be_decoded(worker):
    worker.restart(capacity_bytes=700_000)
    worker.save_columns()
    assert 0 < worker.count_decoded_columns() < 4
    shutil.rmtree(worker.directory)
    worker.directory.write_text("not a directory")
    worker.restart()
    worker.save_columns()
    assert worker.count_decoded_columns() == 4


def test_a_rewritten_file_is_never_answered_from_its_saved_columns(worker):
    worker.save_columns()
    old_ranges = worker.ranges
    worker.data.write_file("00.parquet", {"area": ["C"], "age": [1.0]})
    with pytest.raises(BlockUnavailableError):
        list(worker.reader.iterate_batches(DATASET, *old_ranges[0], NAMES))
    worker.write_files(seed=1)
    assert worker.count_decoded_columns() == 4


def test_a_file_that_is_removed_before_the_build_is_skipped(worker):
    worker.count_decoded_columns()
    (worker.data.directory / "00.parquet").unlink()
    worker.reader.save_columns(lambda: None)
    assert len(list(worker.directory.iterdir())) == 2


def test_only_a_read_only_reader_shares_the_caches(worker):
    worker.restart(2**30)
    assert worker.count_decoded_columns(worker.reader.create_read_only_reader()) == 4
    assert worker.reader.cache.used_bytes == 0
    worker.save_columns()
    assert worker.count_decoded_columns(worker.reader.create_read_only_reader()) == 0
    assert worker.count_decoded_columns(worker.reader.create_uncached_reader()) == 4


def test_a_slow_device_is_abandoned_and_tried_again_later(worker, slow_device):
    worker.save_columns()
    assert worker.count_decoded_columns() == 2
    assert worker.count_decoded_columns() == 4
    clock = iter(range(0, 1000, 10))
    with pytest.MonkeyPatch.context() as patch:  # each column takes 10 s to decode
        patch.setattr(reader_module, "time", SimpleNamespace(thread_time=lambda: next(clock)))
        assert worker.count_decoded_columns() < 4


def test_columns_are_prefetched_only_from_a_device(worker, monkeypatch):
    worker.write_files(file_count=3)
    worker.save_columns()
    keys = []
    monkeypatch.setattr(DiskCache, "prefetch_value", lambda _, *key: keys.append(key))
    usage = SimpleNamespace(ru_inblock=0)
    monkeypatch.setattr(resource, "getrusage", lambda _: usage)
    worker.count_decoded_columns()
    assert not keys
    counts = (SimpleNamespace(ru_inblock=count) for count in itertools.count())
    monkeypatch.setattr(resource, "getrusage", lambda _: next(counts))
    worker.count_decoded_columns()
    assert sorted(keys) == sorted(get_disk_keys(worker.ranges[2], name) for name in NAMES)


def test_columns_beyond_the_page_cache_are_not_saved_on_a_slow_device(
    worker, slow_device, monkeypatch
):
    monkeypatch.setattr(timed_loads, "read_memory_limit", lambda: 2**20)
    worker.save_columns()
    assert slow_device.load_count == len(list(worker.directory.iterdir())) == 2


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
