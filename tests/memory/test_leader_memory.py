"""The leader bounds the memory of jobs, labels, tables and saved results before it takes it."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from fewround.coordinator import catalog
from fewround.coordinator.access import quotas
from fewround.coordinator.core import reply_sums
from fewround.coordinator.core.events import JobOpened
from fewround.coordinator.core.reply_sums import ReplySums
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http import review_routes
from fewround.coordinator.jobs import levels_cache
from fewround.coordinator.jobs.execution import Execution
from fewround.coordinator.jobs.levels_cache import LevelsCache
from fewround.coordinator.memory_account import get_memory_account
from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_WIDE_LEVEL_COUNT
from fewround.passes.binding import levels
from fewround.passes.registry import decode_request
from fewround.passes.wide.level_counts import LevelCounts
from fewround.programs.review import groupings
from fewround.programs.review.description import describe_dataset
from fewround.protocol.aggregate import (
    EXCESS_LABELS,
    list_label_limits,
    merge_aggregates,
    pack_result,
    unpack_result,
)
from fewround.protocol.api import DescriptionSubmission
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import run_exchange
from fewround.protocol.messages import Contribution, Scan, Task, Token
from fewround.protocol.specification import ModelSpecification
from fewround.segments.derived import load_derived
from fewround.store.sqlite import SqliteStore
from tests.support.designs import create_levels_request, create_table
from tests.support.leaders import answer_scan, run_leader, wait_until
from tests.support.rows import compute_reply, create_source, run_program
from tests.support.saved_fits import SAVED_FIT
from tests.support.stores import SUBMISSION, run_in_event_loop

SNAPSHOT = Snapshot("claims", "1", ())
LEVELS_REQUEST = create_levels_request("y ~ C(a)")


def compute_levels(labels):
    table = create_table(y=np.ones(len(labels)), a=labels)
    return compute_reply(LEVELS_REQUEST, create_source(table))


def create_dense_submission(index):
    sums = ["+".join(f"{name}{x}" for x in range(count)) for name, count in (("a", 27), ("b", 74))]
    formula = "y ~ ({}):({})".format(*sums)
    return replace(SUBMISSION, model=ModelSpecification(formula=formula, where=f"y < {9 + index}"))


@run_in_event_loop
async def test_fits_of_1999_parameters_compute_one_at_a_time_beside_a_small_fit(tmp_path):
    """Each takes about 1 GiB of the leader's 3 GiB. The worker answers no request for a matrix."""
    generator = np.random.default_rng(0)
    names = [f"{name}{index}" for name in "ab" for index in range(74)]
    columns = {name: generator.normal(size=100) for name in names}
    source, blocked_ids = create_source(create_table(y=generator.poisson(2, 100), **columns)), []

    def answer_message(message):
        if isinstance(message, Scan):
            answer_scan(leader, connection, message, "a")
        elif isinstance(message, Task):
            request = decode_request(message.request)
            if pack_result(request.create_result()).sums.size > 10**6:
                blocked_ids.append(message.token.job_id)
                return
            reply = Contribution(
                message.token, message.index, 100, 0.0, compute_reply(request, source)
            )
            leader.handle_message(connection, reply, 0)

    def send_message(message, *_):
        asyncio.get_running_loop().call_soon(answer_message, message)
        return 0

    async with asyncio.timeout(300), run_leader(SqliteStore(tmp_path)) as (leader, connection):
        connection.send_message, runs = send_message, leader.driver.core.jobs
        for index in range(3):
            await leader.jobs.submit_job(create_dense_submission(index))
        await wait_until(
            lambda: blocked_ids and sum(x.waits_for_memory for x in runs.values()) == 2
        )
        assert [leader.jobs.get_status(x).status for x in runs if x not in blocked_ids] == [
            "queued"
        ] * 2
        small = replace(SUBMISSION, model=ModelSpecification(formula="y ~ a0"))
        job = await leader.jobs.submit_job(small)
        assert (await leader.jobs.wait_for_job(job.job_id, None)).status == "complete"
        for count in range(1, 4):
            await wait_until(lambda count=count: len(blocked_ids) >= count)
            assert len(blocked_ids) == count
            await leader.jobs.cancel_job(blocked_ids[-1])
        await wait_until(lambda: not leader.jobs.active)
        assert get_memory_account().used_bytes == 0


def add_replies(template, replies):
    sums = ReplySums(0, list_label_limits(template))
    for index, reply in enumerate(replies):
        sums.add_reply(Contribution(Token(1, "job", 0, ""), index, 1, 0.0, reply), 0)
    return merge_aggregates(replies)


def test_union_of_labels_stops_growing_beyond_the_level_limit():
    count, template = MAXIMUM_WIDE_LEVEL_COUNT // 2, LEVELS_REQUEST.create_result()
    replies = [compute_levels(np.arange(x * count, (x + 1) * count)) for x in range(5)]
    result = unpack_result(add_replies(template, replies), template)
    assert len(result.summaries[0].levels) == MAXIMUM_WIDE_LEVEL_COUNT + 2


@run_in_event_loop
async def test_exchange_of_a_job_has_the_label_limits_of_its_request(tmp_path):
    submission = replace(SUBMISSION, model=ModelSpecification(formula="y ~ C(a)"))
    source = create_source(create_table(y=np.arange(100), a=np.arange(100) % 3))
    async with run_leader(SqliteStore(tmp_path)) as (leader, connection):
        job = await leader.jobs.submit_job(submission)
        answer_scan(leader, connection, await connection.scans.get(), "a")
        runs = leader.driver.core.jobs
        while True:
            await wait_until(lambda: runs[job.job_id].exchange)
            exchange = runs[job.job_id].exchange
            (task,) = (entry.task for entry in exchange.outstanding.values())
            if isinstance(request := decode_request(task.request), type(LEVELS_REQUEST)):
                break
            reply = Contribution(task.token, task.index, 100, 0.0, compute_reply(request, source))
            leader.handle_message(connection, reply, 0)
    assert exchange.sums._label_limits == list_label_limits(request.create_result()) != {}


def test_union_of_heavy_cells_stops_growing_where_the_search_is_repeated():
    parts = [set(range(x * 300_000, (x + 1) * 300_000)) for x in range(4)]
    template = LevelCounts(())
    merged = add_replies(template, [pack_result(LevelCounts((), cells=x)) for x in parts])
    assert 4 * MAXIMUM_WIDE_LEVEL_COUNT < len(unpack_result(merged, template).cells) < 600_000


def test_labels_of_all_factors_have_a_limit_on_the_leader_and_on_a_worker(monkeypatch):
    replies = [compute_levels(np.arange(x * 500, (x + 1) * 500)) for x in range(4)]
    for module in (reply_sums, levels):
        monkeypatch.setattr(module, "MAXIMUM_LABEL_BYTES", 2**17)
    assert add_replies(LEVELS_REQUEST.create_result(), replies).errors == [EXCESS_LABELS]
    assert not any(reply.labels for reply in replies)
    assert compute_levels(np.arange(2000)).errors == [EXCESS_LABELS]


def test_cache_of_a_segment_counts_the_labels_of_a_summary():
    segment, summary = Mock(row_count=0), levels.InputSummary(levels=set(range(100_000)))
    compute = Mock(return_value=summary)
    for _ in range(2):
        assert load_derived(segment, "levels", compute) is summary
    assert compute.call_count == 2  # it exceeds the capacity of 1 MiB


def test_cache_of_levels_evicts_by_bytes(monkeypatch):
    monkeypatch.setattr(levels_cache, "_MAXIMUM_ENTRY_BYTES", 2**20)
    cache, snapshots = LevelsCache(), [Snapshot("claims", str(x), ()) for x in range(3)]
    for snapshot in snapshots:
        cache.add_reply(snapshot, LEVELS_REQUEST, compute_levels(np.arange(3000)))
    assert [bool(cache.find_reply(x, LEVELS_REQUEST)) for x in snapshots] == [False, True, True]


def test_labels_beyond_the_level_limit_are_not_cached():
    parts = np.array_split(np.arange(MAXIMUM_WIDE_LEVEL_COUNT + 1), 2)
    cache = LevelsCache()
    cache.add_reply(SNAPSHOT, LEVELS_REQUEST, merge_aggregates(list(map(compute_levels, parts))))
    is_cached = cache.find_reply(SNAPSHOT, LEVELS_REQUEST) is not None
    assert not is_cached


def test_one_way_tables_count_toward_the_cell_limit(monkeypatch):
    monkeypatch.setattr(groupings, "MAXIMUM_TOTAL_CELL_COUNT", 10)
    table = create_table(**{name: list("pqrstuvw") for name in "abc"})
    program = describe_dataset(DescriptionSubmission(dataset="claims", by=("a", "b", "c")))
    with pytest.raises(RefusalError, match="cells"):
        run_program(program, [create_source(table)])


@run_in_event_loop
async def test_queued_job_does_not_bind_its_design_from_cached_levels():
    cache, bound_levels = LevelsCache(), []
    cache.add_reply(SNAPSHOT, LEVELS_REQUEST, compute_levels([1, 2]))

    def bind_design():
        bound_levels.append((yield from run_exchange("levels", LEVELS_REQUEST)))
        yield from run_exchange("other", create_levels_request("y ~ C(b)"))

    driver = MagicMock(wait_for_start=AsyncMock(side_effect=asyncio.CancelledError))
    driver.byte_counts = {"job": 0}
    log = Mock(load_exchanges=AsyncMock(), has_replayable_exchanges=False)
    job = JobOpened(job_id="job", snapshot=SNAPSHOT, priority=0, submitted_at=0, delay_timeout=1)
    with suppress(asyncio.CancelledError):  # the job is cancelled while it is queued
        await Execution(driver, job, bind_design(), AsyncMock(), set(), cache, log).run_job(
            AsyncMock()
        )
    assert len(bound_levels) == 0


@run_in_event_loop
async def test_component_fits_are_not_loaded_beyond_the_submission_limit(tmp_path, monkeypatch):
    for name in ("_MAXIMUM_SUBMISSION_BYTES", "_MAXIMUM_UNFINISHED_BYTES"):
        monkeypatch.setattr(quotas, name, 2**16)
    load_fit = AsyncMock(return_value=replace(SAVED_FIT, design={"levels": list(range(1000))}))
    monkeypatch.setattr(catalog, "load_fit", load_fit)
    models = {f"m{index}": f"{index:016x}" for index in range(60)}
    submission = replace(SUBMISSION, model=replace(SUBMISSION.model, models=models))
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        with pytest.raises(ApiError):
            await leader.jobs.submit_job(submission)
    assert load_fit.await_count <= 2


@run_in_event_loop
async def test_export_does_not_hold_the_fits_of_any_number_of_jobs(monkeypatch):
    monkeypatch.setattr(review_routes, "_load_result", load_result := AsyncMock())
    query = "&".join(f"times={index:016x}" for index in range(120))
    request = make_mocked_request("GET", f"/?format=sql&{query}", match_info={"job_id": "f" * 16})
    leader = Mock(repository=Mock(measure_result=AsyncMock(return_value=20 * 2**20)))
    with pytest.raises(ApiError, match="the limit is 384 MiB"):
        await review_routes._get_export(request, leader)
    assert load_result.await_count == 0
