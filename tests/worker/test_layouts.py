"""When a worker builds, uses and drops row layouts, on real files."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest
from msgspec import Raw
from msgspec.structs import replace

from fewround.passes.inference.dense_sums import DenseSumsRequest
from fewround.passes.newton.sums import Query, SumsRequest, Thinned
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.summary import SummaryRequest
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import ReleaseRequest, Task, TaskFailure, Token
from fewround.storage.disk_cache import DiskCache
from fewround.storage.reader import BlockReader
from fewround.worker import layout_cache, layout_plans, tasks
from fewround.worker.idle import IdleQueue
from fewround.worker.runner import TaskRunner
from fewround.worker.warm_up import WarmUp
from tests.support.blocks import DATASET, DataDirectory
from tests.support.designs import bind_tables, create_levels_request
from tests.support.stores import run_in_event_loop

FILE_COUNT, ROW_COUNT = 8, 40_000
FORMULA = "y ~ C(a) + C(b) + C(c) + C(d) + x"


class Site:
    """Each file is one month of the same policies, or has `month_count` of its own policies."""

    def __init__(self, directory, monkeypatch, month_count=None, cache_bytes=2**28, disk_bytes=0):
        self.data, self.tables = DataDirectory(directory), []
        self.disk_cache = DiskCache(directory / "cache", disk_bytes)
        self.data.reader = BlockReader(self.data.scanner, cache_bytes, disk_cache=self.disk_cache)
        for month in range(FILE_COUNT):
            generator = np.random.default_rng(month if month_count else 0)
            columns = {name: generator.integers(0, 4, ROW_COUNT) for name in "abcdz"}
            columns["x"] = generator.random(ROW_COUNT)
            rows = np.arange(ROW_COUNT) // (month_count or 1)
            columns = {name: values[rows] for name, values in columns.items()}
            columns["y"] = np.random.default_rng([month, 1]).poisson(0.02, ROW_COUNT)
            columns["month"] = np.full(ROW_COUNT, month)
            self.tables.append(pa.table(columns))
            self.data.write_file(f"{month}", columns)
        entries = self.data.scan_files()
        self.ranges = tuple((entries[name].block_id, 0, ROW_COUNT) for name in sorted(entries))
        self.engine, self.plain_engine = TaskRunner(self.data.reader), TaskRunner(self.data.reader)
        warm_up = WarmUp(IdleQueue(self.engine), self.data.scanner, directory / "warm-up", 0)
        self.service = tasks.TaskService(self.engine, 1, warm_up)
        self.layout_row_count = 0  # of the source rows for which layouts have answered
        monkeypatch.setattr(layout_cache, "sum_layouts", self._count_rows(layout_cache.sum_layouts))

    def _count_rows(self, function):
        def call(request, layouts, *arguments):
            self.layout_row_count += sum(layout.source_row_count for layout in layouts)
            return function(request, layouts, *arguments)

        return call

    def create_request(self, formula=FORMULA, **options):
        design = bind_tables(formula, *self.tables[:1], **options).design
        estimate = np.linspace(-0.5, 0.2, len(design.parameter_names))
        return SumsRequest(design, None, (Query(estimate, null_intercept=-3.0),))

    def create_task(self, request, ranges=None):
        encoded = Raw(encode_value(request))
        return Task(Token(1, "job", 1, ""), 0, (0, 0.0), DATASET, ranges or self.ranges, encoded)

    async def check_reply(self, task, reply):
        ranges = tuple(rows for rows in task.ranges if rows not in reply.released_ranges)
        expected = await self.plain_engine.run_task(replace(task, ranges=ranges))
        assert reply.row_count == expected.row_count
        np.testing.assert_allclose(reply.aggregate.sums, expected.aggregate.sums, 1e-9, 1e-7)

    async def count_layout_rows(self, request, ranges=None):
        """Run a task, check its result, and return how many of its rows came from layouts."""
        self.layout_row_count, task = 0, self.create_task(request, ranges)
        await self.check_reply(task, await self.service.run_task(task))
        return self.layout_row_count

    async def build_layouts(self, request, ranges=None):
        await self.count_layout_rows(request, ranges)
        await self.wait_for_builds()

    async def wait_for_builds(self):
        self.engine.retain_jobs(set())
        async with asyncio.timeout(60):
            while self.service._layouts._pending or self.service.warm_up.idle_queue._calls:
                await asyncio.sleep(0.005)


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr(tasks, "_MINIMUM_STEP_ROWS_PER_CORE", ROW_COUNT)
    monkeypatch.setattr(layout_plans, "_MINIMUM_ROW_COUNT", 1)
    monkeypatch.setattr(layout_plans, "_DELAY_SECONDS", 0.0)


@run_in_event_loop
async def test_layout_serves_the_formulas_and_ranges_that_it_covers(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    request, total = site.create_request(), 7 * ROW_COUNT
    await site.build_layouts(request, site.ranges[:7])
    monkeypatch.setattr(layout_plans, "_MINIMUM_ROW_COUNT", 10**9)
    assert await site.count_layout_rows(request) == total
    assert await site.count_layout_rows(site.create_request("y ~ C(a + b) + log(x)")) == total
    part = (site.ranges[0][0], 5, ROW_COUNT)
    assert await site.count_layout_rows(request, (part, *site.ranges[1:])) == 0
    for other in (
        site.create_request("y ~ C(z)"),
        site.create_request(where="z > 0"),
        replace(request, fold_count=2),
        DenseSumsRequest(request.design, request.queries[0].estimate),
    ):
        assert await site.count_layout_rows(other) == 0


@run_in_event_loop
async def test_new_column_and_new_file_extend_the_layout(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    await site.build_layouts(site.create_request(), site.ranges[:7])
    await site.build_layouts(site.create_request("y ~ C(z)"))
    request = site.create_request(f"{FORMULA} + C(z)")
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT


@run_in_event_loop
async def test_column_that_prevents_merging_affects_only_its_formulas(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    monthly = site.create_request(f"{FORMULA} + C(a):I(x * month + z)")  # it cannot use cells
    request = site.create_request()
    for item in (monthly, request, monthly):
        await site.build_layouts(item)
    assert await site.count_layout_rows(monthly) == 0
    assert site.service._layouts._pending is None
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT
    factors = site.create_request("y ~ C(a) + I(month + z)")
    await site.build_layouts(factors)
    assert await site.count_layout_rows(factors) == FILE_COUNT * ROW_COUNT


@run_in_event_loop
async def test_thinned_rows_get_the_exact_score_beside_the_sample(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    request = site.create_request()
    await site.build_layouts(request)
    estimate, options = request.queries[0].estimate, {"minimum_row_count": 1, "subsample_count": 1}
    sampling = Sampling(interval=20, pooled_row_count=10**6, **options)
    results = []
    for engine, rows in ((site.engine, Thinned(0.2)), (site.plain_engine, (0,))):
        queries = Query(estimate, rows, has_hessian=False), Query(estimate, "sample")
        request = SumsRequest(request.design, sampling, queries)
        reply = await engine.run_task(site.create_task(request))
        results.append(unpack_result(reply.aggregate, request.create_result()))
    for actual, expected in zip(*(result.queries for result in results), strict=True):
        np.testing.assert_allclose(actual.gradient, expected.gradient, 1e-9)
    assert results[0].sample_row_count == results[1].sample_row_count > 0


@run_in_event_loop
async def test_changed_file_drops_its_layout(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    request = site.create_request()
    await site.build_layouts(request)
    used_bytes = site.data.reader.cache.used_bytes
    site.data.write_file("3", site.tables[3].slice(1).to_pydict())
    assert isinstance(await site.engine.run_task(site.create_task(request)), TaskFailure)
    assert site.layout_row_count == 0
    assert site.data.reader.cache.used_bytes < used_bytes * 7 / 8


@run_in_event_loop
async def test_file_that_changes_before_the_build_costs_no_other_rows(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    request = site.create_request()
    task = site.create_task(request)
    await site.service.run_task(task)
    site.data.write_file("0", site.tables[1].slice(1).to_pydict())
    await site.wait_for_builds()
    assert await site.count_layout_rows(request, site.ranges[1:]) == 7 * ROW_COUNT


@run_in_event_loop
async def test_file_that_changes_after_its_read_costs_no_other_rows(tmp_path, monkeypatch):
    site, keep_layout = Site(tmp_path, monkeypatch), layout_cache.LayoutCache._keep_layout
    request = site.create_request()

    def change_file(*arguments):
        site.data.write_file("0", site.tables[1].slice(1).to_pydict())
        return keep_layout(*arguments)

    monkeypatch.setattr(layout_cache.LayoutCache, "_keep_layout", change_file)
    await site.service.run_task(site.create_task(request))
    await site.wait_for_builds()
    assert await site.count_layout_rows(request, site.ranges[1:]) == 7 * ROW_COUNT


@run_in_event_loop
async def test_steps_keep_groups_whole_and_ranges_can_be_released(tmp_path, monkeypatch):
    monkeypatch.setattr(layout_cache, "_MAXIMUM_PART_BYTES", 11 * ROW_COUNT)
    site = Site(tmp_path, monkeypatch, month_count=4)
    request = site.create_request()
    await site.build_layouts(request)
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT
    site.layout_row_count, task = 0, site.create_task(request)
    call = asyncio.create_task(site.service.run_task(task))
    await asyncio.sleep(0)
    site.service.release_ranges(ReleaseRequest(task.token, 0, site.ranges[-1:]))
    reply = await call
    assert set(reply.released_ranges) == set(site.ranges[-1:])
    assert site.layout_row_count == 6 * ROW_COUNT  # the rest of the last group has none
    await site.check_reply(task, reply)


@pytest.mark.parametrize("month_count", [1, 2, None])
@run_in_event_loop
async def test_only_a_layout_that_fits_evicts_columns(tmp_path, monkeypatch, month_count):
    site = Site(tmp_path, monkeypatch, month_count, 5 * FILE_COUNT * ROW_COUNT)
    request, cache = site.create_request(), site.data.reader.cache
    await site.build_layouts(request)
    assert cache.used_bytes <= cache.capacity_bytes
    assert await site.count_layout_rows(request) == (not month_count) * FILE_COUNT * ROW_COUNT
    assert site.service._layouts._pending is None  # a rejected layout is not built again


@run_in_event_loop
async def test_scans_beyond_the_cache_do_not_evict_a_compact_layout(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch, cache_bytes=13 * FILE_COUNT * ROW_COUNT)
    request = site.create_request()
    await site.build_layouts(request)
    for _ in range(3):
        await site.plain_engine.run_task(site.create_task(request))
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT


@run_in_event_loop
async def test_core_that_is_never_idle_builds_beside_its_jobs(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    site.engine._queue.add_entry((5, 0.0))  # outranks idle work
    request = site.create_request()
    for _ in range(layout_plans._BUILD_ROUND_COUNT):
        assert await site.count_layout_rows(request) == 0
    await site.wait_for_builds()
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT


def create_independent_site(directory, monkeypatch, bytes_per_row):
    """Its rows fit in the cache and do not merge. The columns of `FORMULA` have 13 bytes."""
    site = Site(directory, monkeypatch, 1, bytes_per_row * FILE_COUNT * ROW_COUNT)
    site.service.warm_up.cache_row_count = FILE_COUNT * ROW_COUNT
    site.plain_engine = TaskRunner(site.data.reader.create_uncached_reader())
    return site


def count_decoded_columns(site, monkeypatch):
    names, add_column = [], site.data.reader.add_decoded_column

    def record_column(rows, name, *arguments):
        names.append(name)
        add_column(rows, name, *arguments)

    monkeypatch.setattr(site.data.reader, "add_decoded_column", record_column)
    return names


@run_in_event_loop
async def test_cells_replace_columns_and_serve_tasks_with_other_ranges(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 17)
    request, cache = site.create_request(), site.data.reader.cache
    await site.build_layouts(request, site.ranges[:7])
    monkeypatch.setattr(layout_plans, "_MINIMUM_ROW_COUNT", 10**9)
    assert cache.used_bytes <= cache.capacity_bytes
    assert any((*rows, "x") not in cache for rows in site.ranges[:7])
    decoded = count_decoded_columns(site, monkeypatch)
    assert await site.count_layout_rows(request, site.ranges[:7]) == 7 * ROW_COUNT
    assert await site.count_layout_rows(request, site.ranges[2:7]) == 5 * ROW_COUNT
    assert not decoded
    assert await site.count_layout_rows(request, site.ranges[1:]) == 6 * ROW_COUNT
    assert await site.count_layout_rows(request, site.ranges[:2]) == 2 * ROW_COUNT
    monkeypatch.setattr(layout_cache, "_MINIMUM_SELECTED_SHARE", 1 / 3)
    assert await site.count_layout_rows(request, site.ranges[:2]) == 0


@run_in_event_loop
async def test_new_interaction_gets_cells_of_its_own(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 100)
    request, interaction = site.create_request(), site.create_request("y ~ C(a) * C(d) + x")
    await site.build_layouts(request)
    assert await site.count_layout_rows(interaction) == 0  # the cached columns are faster
    await site.wait_for_builds()
    for item in (request, interaction):
        assert await site.count_layout_rows(item) == FILE_COUNT * ROW_COUNT


@run_in_event_loop
async def test_cells_give_way_to_the_columns_of_a_model_without_cells(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 17)
    await site.build_layouts(site.create_request())
    slopes = site.create_request("y ~ C(a):x + C(b)")
    for _ in range(layout_cache._MAXIMUM_EXPANSION_COUNT):
        assert await site.count_layout_rows(slopes) == FILE_COUNT * ROW_COUNT
        await site.wait_for_builds()
    assert await site.count_layout_rows(slopes) == 0
    assert all((*rows, "x") in site.data.reader.cache for rows in site.ranges)


@run_in_event_loop
async def test_invalid_value_in_an_excluded_range_does_not_reach_the_sums(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 100)
    await site.build_layouts(site.create_request(f"{FORMULA} + month"))
    monkeypatch.setattr(layout_plans, "_MINIMUM_ROW_COUNT", 10**9)
    request = site.create_request(f"{FORMULA} + I(x / (7 - month))")
    await site.count_layout_rows(request, site.ranges[:7])
    assert await site.count_layout_rows(site.create_request(), site.ranges[:7]) == 7 * ROW_COUNT


@run_in_event_loop
async def test_thinned_rows_beside_a_layout_estimate_the_whole_score(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 100)
    request = site.create_request()
    await site.build_layouts(request, site.ranges[:6])
    estimate, options = request.queries[0].estimate, {"minimum_row_count": 1, "subsample_count": 1}
    sampling = Sampling(interval=20, pooled_row_count=10**6, **options)
    gradients = []
    for engine, rows in ((site.engine, Thinned(0.5)), (site.plain_engine, (0,))):
        request = SumsRequest(request.design, sampling, (Query(estimate, rows, has_hessian=False),))
        reply = await engine.run_task(site.create_task(request))
        gradients.append(
            unpack_result(reply.aggregate, request.create_result()).queries[0].gradient
        )
    assert site.layout_row_count == 6 * ROW_COUNT
    np.testing.assert_allclose(*gradients, atol=0.01 * np.abs(gradients[1]).max())


@run_in_event_loop
async def test_formula_without_the_month_gets_merged_rows_after_cells(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    await site.build_layouts(site.create_request(f"{FORMULA} + month"))
    request = site.create_request()
    await site.build_layouts(request)
    assert site.service._layouts._find_plan(DATASET, request.design).row_share < 0.2
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT


@run_in_event_loop
async def test_moved_file_neither_divides_nor_rebuilds_cells(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 17)
    request = site.create_request()
    await site.build_layouts(request)
    monkeypatch.setattr(layout_plans, "_CHECK_INTERVAL_SECONDS", 0.0)
    plan, decoded = (
        site.service._layouts._find_plan(DATASET, request.design),
        count_decoded_columns(site, monkeypatch),
    )
    plan.next_check_time = 0.0
    for _ in range(2):
        assert await site.count_layout_rows(request, site.ranges[1:]) == 7 * ROW_COUNT
        await site.wait_for_builds()
    assert plan.groups == [site.ranges]
    assert not decoded
    replies = [
        await site.service.run_task(site.create_task(request, site.ranges[i:])) for i in (0, 1)
    ]
    whole, fewer = (reply.row_count - reply.saved_row_count for reply in replies)
    assert 0 < whole == fewer < replies[0].row_count
    site.data.write_file("0", site.tables[0].slice(1).to_pydict())
    await site.build_layouts(request, site.ranges[1:])
    assert plan.groups == [site.ranges[1:]]
    assert await site.count_layout_rows(request, site.ranges[1:]) == 7 * ROW_COUNT


@run_in_event_loop
async def test_cells_alone_wait_for_idle_time(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 100)
    job, request = site.engine._queue.add_entry((5, 0.0)), site.create_request()
    for _ in range(2 * layout_plans._BUILD_ROUND_COUNT):
        assert await site.count_layout_rows(request) == 0
    async with asyncio.timeout(60):
        while site.service._layouts._pending:
            await asyncio.sleep(0.005)
    assert await site.count_layout_rows(request) == 0
    site.engine._queue.release_entry(job)
    await site.wait_for_builds()
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT


@run_in_event_loop
async def test_restarted_worker_is_warm_once_it_has_its_layout_again(tmp_path, monkeypatch):
    monkeypatch.setattr("fewround.worker.warm_up._MINIMUM_ROW_COUNT", 1)
    site = Site(tmp_path, monkeypatch)
    request = site.create_request()

    def start_worker():
        site.engine = TaskRunner(BlockReader(site.data.scanner, 2**28))
        warm_up = WarmUp(IdleQueue(site.engine), site.data.scanner, tmp_path / "warm-up", 2**28)
        site.service = tasks.TaskService(site.engine, 1, warm_up)
        return warm_up

    first = start_worker()
    await site.service.run_task(site.create_task(create_levels_request(FORMULA)))
    await site.build_layouts(request)
    first._writer.shutdown()
    second = start_worker()
    second.resume()
    async with asyncio.timeout(60):
        while second.is_resuming:
            await asyncio.sleep(0.005)
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT


@run_in_event_loop
async def test_formulas_with_the_same_inputs_are_one_request_of_the_warm_up(tmp_path, monkeypatch):
    monkeypatch.setattr("fewround.worker.warm_up._MINIMUM_ROW_COUNT", 1)
    site, records = create_independent_site(tmp_path, monkeypatch, 100), []
    warm_up = site.service.warm_up
    monkeypatch.setattr(warm_up._writer, "submit", lambda *arguments: records.append(arguments[-1]))
    sampling = Sampling(interval=20, pooled_row_count=10**6, minimum_row_count=1, subsample_count=1)
    for formula in ("y ~ C(a) + x", "y ~ C(b)", "y ~ x * C(a, Treatment(reference=2))"):
        request = SummaryRequest(site.create_request(formula).design, sampling)
        warm_up.record_task(site.create_task(request), True)
    assert [len(record.requests) for record in records] == [1, 2]


@run_in_event_loop
async def test_steps_of_several_jobs_before_a_round_do_not_evict_cells(tmp_path, monkeypatch):
    site = create_independent_site(tmp_path, monkeypatch, 17)
    request = site.create_request()
    await site.build_layouts(request)
    for interval in (4, 5, 6):
        sampling = Sampling(
            interval=interval, pooled_row_count=10**6, minimum_row_count=1, subsample_count=1
        )
        await site.service.run_task(site.create_task(SummaryRequest(request.design, sampling)))
        await site.service.run_task(site.create_task(create_levels_request(FORMULA)))
    assert await site.count_layout_rows(request) == FILE_COUNT * ROW_COUNT
