"""A worker with segments on real files, without a coordinator. Every reply is checked."""

import asyncio
import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import Raw
from msgspec.structs import replace

from fewround.blocks.reading import reader as reader_module
from fewround.blocks.reading.reader import BlockReader
from fewround.passes.inference.dense_sums import DenseSumsRequest
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.hash_samples import HASH_LIMIT, HashSettings
from fewround.protocol.messages import Task, Token, count_rows
from fewround.worker import runner, segment_builds, segment_planner, tasks
from fewround.worker.child import spawn_replacement
from fewround.worker.engine import EngineSettings
from fewround.worker.hash_samples import HashSampleService
from fewround.worker.idle import IdleQueue
from fewround.worker.pool import EnginePool
from fewround.worker.segments import files, groups
from tests.support.blocks import DATASET, DataDirectory
from tests.support.designs import bind_tables

ROW_COUNT = 2**15  # smaller files are read together
FORMULA = "y ~ C(a) + C(b) + C(c) + x"


def draw_month(cohort, month, claim_version=0, row_count=ROW_COUNT):
    """Return the columns of a month. A cohort has the same policies in every month."""
    generator = np.random.default_rng(cohort)
    columns = {name: generator.integers(0, 4, row_count) for name in "abcz"}
    columns["x"] = generator.random(row_count, np.float32)
    columns["policy"] = generator.permutation(row_count) + cohort * row_count
    generator = np.random.default_rng([cohort, month, claim_version])
    columns["y"] = generator.poisson(0.02, row_count)
    return columns


def get_path(cohort, month):
    return f"month={2020 + month // 12}-{month % 12 + 1:02d}/part-{cohort}.parquet"


def record_reads(monkeypatch):
    """Return a list that gets the size of each later read from a segment's file."""
    byte_counts, read_bytes = [], files._DiskBuffer.__getitem__

    def record_and_read(buffer, byte_range):
        byte_counts.append(byte_range.stop - byte_range.start)
        return read_bytes(buffer, byte_range)

    monkeypatch.setattr(files._DiskBuffer, "__getitem__", record_and_read)
    return byte_counts


def count_text_bytes(worker):
    """Return the size of the Python strings of the open buffers, once all their arrays are read."""
    items = [item for file in worker.engine._segments._list_files() for item in file.reader.items]
    return sum(array.object_bytes for item in items for array in item.arrays)


def count_resident_bytes(worker):
    """Return the size of the open buffers, without the items' arrays that no object refers to."""
    return sum(
        file.total_bytes
        - sum(
            x.memory_bytes
            for item in file.reader.items
            for x in item.arrays
            if x not in file.reader._arrays
        )
        for file in worker.engine._segments._list_files()
    )


class SegmentWorker:
    def __init__(self, directory, monkeypatch, core_count=1, **settings):
        for module, name, value in (
            (tasks, "_MINIMUM_STEP_ROWS_PER_CORE", ROW_COUNT),
            (segment_builds, "MINIMUM_ROW_COUNT", 1),
            (segment_planner, "ERASURE_DELAY_SECONDS", 0.0),
            (segment_planner, "_CHECK_INTERVAL_SECONDS", 0.0),
            (groups, "_MINIMUM_CORE_ROW_COUNT", 1),
            (runner, "_QUIET_SECONDS", 0.0),
        ):
            monkeypatch.setattr(module, name, value)
        self.data = DataDirectory(directory, 0)
        self.settings = {"cache_bytes": 2**28, "disk_cache_bytes": None} | settings
        self.core_count = core_count
        self.decoded_row_count = 0  # of the column "x", in this process
        self._is_checking = False
        self._job_ids = map(str, itertools.count())
        self._count_decoded_rows(monkeypatch)
        self.start_process()

    def start_process(self):
        root, scanner = self.data.root, self.data.scanner
        directories = str(root / "data"), str(root / "state")
        settings = EngineSettings(
            "w0", *directories, process_count=self.core_count, **self.settings
        )
        self.reader, self.store = (
            BlockReader(scanner, settings.cache_bytes),
            settings.create_store(),
        )
        if self.core_count > 1:
            processes = [spawn_replacement(settings) for _ in range(self.core_count)]
            self.engine = EnginePool(scanner, settings, processes)
            self.process_ids = [process_id for process_id, _ in processes]
        else:
            self.engine = runner.TaskRunner(self.reader, settings=settings)
        self.queue = IdleQueue(self.engine)
        cache_bytes = self.core_count * settings.cache_bytes
        self.planner = segment_planner.SegmentPlanner(
            self.queue, scanner, self.store, root / "state" / "usage", cache_bytes
        )
        self.service = tasks.TaskService(self.engine, self.core_count, self.planner)
        self.samples = HashSampleService(scanner, root / "state", self.service)

    async def restart_process(self):
        self.planner._writer.shutdown()
        self.start_process()
        await self.planner.resume()

    @property
    def records(self):
        return sorted(self.planner.catalog.records, key=lambda record: record.id)

    def list_segment_directories(self):
        return sorted(self.data.root.glob("state/segments/[!.]*"))

    def write_files(self, columns_by_path, **options):
        """Return the range of each file."""
        for path, columns in columns_by_path.items():
            self.data.write_file(path, columns, **options)
        entries = self.data.scan_files()
        return tuple(
            (entries[path].block_id, 0, entries[path].row_count) for path in columns_by_path
        )

    def write_months(self, cohorts, months, claim_version=0, **options):
        """Write each file, and return their ranges in the order of their paths."""
        keys = [(cohort, month) for month in months for cohort in cohorts]
        return self.write_files(
            {get_path(*key): draw_month(*key, claim_version) for key in keys}, **options
        )

    def create_request(self, formula=FORMULA, **options):
        columns = draw_month(0, 0) | {"earned": np.arange(ROW_COUNT) / ROW_COUNT}
        design = bind_tables(formula, pa.table(columns), **options).design
        estimate = np.linspace(-0.5, 0.2, len(design.parameter_names))
        return SumsRequest(design, None, (Query(estimate),))

    def create_task(self, request, ranges, **fields):
        token, content = Token(1, next(self._job_ids), 1, ""), Raw(encode_value(request))
        return Task(token, 0, (0, 0.0), DATASET, tuple(ranges), content, **fields)

    async def commit_rows(self, ranges, is_large=True):
        """Hash `ranges` as a delivery, and compare the samples with those of a plain pass."""
        row_count = count_rows(ranges) if is_large else 0
        request = HashRequest(HashSettings(1, ()), 2**52, snapshot_row_count=row_count)
        task = self.create_task(request, ranges)
        reply = await self.samples.run_task(task)
        self.end_jobs()
        expected = await self._run_plain_task(task)
        assert not reply.aggregate.errors
        digests = [
            sum(sample.content_digest for _, sample in item.aggregate.samples) % HASH_LIMIT
            for item in (reply, expected)
        ]
        assert digests[0] == digests[1]

    async def run_job(self, ranges, request=None, waits_for_idle_work=True, **fields):
        """Return the rows that the job itself has decoded, after checking its sums."""
        task = self.create_task(request or self.create_request(), ranges, **fields)
        self.reader.cache.retain_blocks(set())
        self.decoded_row_count = 0
        reply = self.reply = await self.service.run_task(task)
        decoded_row_count = self.decoded_row_count
        self.end_jobs()
        if waits_for_idle_work:
            await self.wait_for_idle_work()
        await self.check_reply(task, request or self.create_request(), reply)
        return decoded_row_count

    def end_jobs(self):
        self.engine.retain_jobs(set())
        self.planner.retain_jobs(set())

    async def check_reply(self, task, request, reply):
        """Compare the score with that of the dense oracle, over the files of the same rows."""
        ranges = task.ranges
        dense = DenseSumsRequest(request.design, request.queries[0].estimate)
        content = Raw(encode_value(dense))
        expected = await self._run_plain_task(replace(task, ranges=ranges, request=content))
        assert reply.row_count == expected.row_count == count_rows(ranges)
        actual = unpack_result(reply.aggregate, request.create_result()).queries[0]
        sums = unpack_result(expected.aggregate, dense.create_result())
        np.testing.assert_allclose(actual.gradient, sums.score, 1e-9, 1e-7)

    async def wait_for_idle_work(self):
        async with asyncio.timeout(120):
            while calls := list(self.queue._calls.values()):
                await asyncio.wait(calls)
        await self.planner.refresh_catalog()

    async def remove_files(self, *paths):
        for path in paths:
            (self.data.directory / path).unlink()
        await self.follow_removals()

    async def follow_removals(self):
        block_ids = {entry.block_id for entry in self.data.scan_files().values()}
        await self.planner.retain_blocks(block_ids, {record.id for record in self.records})

    def read_columns(self, path):
        table = pq.ParquetFile(self.data.directory / path).read()
        return {name: table[name].to_numpy().copy() for name in table.column_names}

    async def _run_plain_task(self, task):
        self._is_checking = True
        try:
            return await runner.TaskRunner(self.data.reader).run_task(task)
        finally:
            self._is_checking = False

    def _count_decoded_rows(self, monkeypatch):
        add_decoded_column = reader_module.BlockReader.add_decoded_column

        def count_rows_and_add(reader, rows, name, column):
            if name == "x" and not self._is_checking:
                self.decoded_row_count += len(column.values)
            add_decoded_column(reader, rows, name, column)

        monkeypatch.setattr(reader_module.BlockReader, "add_decoded_column", count_rows_and_add)
