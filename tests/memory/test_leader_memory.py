"""Allocations of the leader that no limit bounds yet. The README lists them as known issues."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from fewround.coordinator import catalog
from fewround.coordinator.access import quotas
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.core.events import JobOpened
from fewround.coordinator.core.reply_sums import ReplySums
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http import review_routes
from fewround.coordinator.jobs.execution import Execution
from fewround.coordinator.jobs.levels_cache import LevelsCache
from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_WIDE_LEVEL_COUNT
from fewround.programs.review import groupings
from fewround.programs.review.description import describe_dataset
from fewround.protocol.aggregate import list_label_limits, merge_aggregates, unpack_result
from fewround.protocol.api import DescriptionSubmission
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import run_exchange
from fewround.protocol.messages import Contribution, Token
from fewround.protocol.specification import ModelSpecification
from fewround.store.sqlite import SqliteStore
from tests.support.designs import create_levels_request, create_table
from tests.support.leaders import answer_scan, run_leader
from tests.support.rows import compute_reply, create_source, run_program
from tests.support.saved_fits import SAVED_FIT
from tests.support.stores import SUBMISSION, run_in_event_loop

SNAPSHOT = Snapshot("claims", "1", ())
LEVELS_REQUEST = create_levels_request("y ~ C(a)")


def compute_levels(labels):
    table = create_table(y=np.ones(len(labels)), a=labels)
    return compute_reply(LEVELS_REQUEST, create_source(table))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="admission ignores a model's size")
@run_in_event_loop
async def test_at_most_three_fits_of_1999_parameters_start_together(tmp_path):
    """Each takes about 1 GiB of the leader's 3 GiB."""
    sums = ["+".join(f"{name}{x}" for x in range(count)) for name, count in (("a", 27), ("b", 74))]
    terms = "({}):({})".format(*sums)
    async with asyncio.timeout(120), run_leader(SqliteStore(tmp_path)) as (leader, connection):
        for index in range(MAXIMUM_RUNNING_JOB_COUNT):
            model = ModelSpecification(formula=f"y{index} ~ {terms}")
            await leader.jobs.submit_job(replace(SUBMISSION, model=model))
            answer_scan(leader, connection, await connection.scans.get(), "a")
        started_count = sum(run.is_started for run in leader.driver.core.jobs.values())
    assert started_count <= 3


def test_union_of_labels_stops_growing_beyond_the_level_limit():
    sums = ReplySums(0, list_label_limits(LEVELS_REQUEST.create_result()))
    count = MAXIMUM_WIDE_LEVEL_COUNT // 2
    replies = [compute_levels(np.arange(x * count, (x + 1) * count)) for x in range(5)]
    for index, reply in enumerate(replies):
        sums.add_reply(Contribution(Token(1, "job", 0, ""), index, 1, 0.0, reply), 0)
    result = unpack_result(merge_aggregates(replies), LEVELS_REQUEST.create_result())
    assert len(result.summaries[0].levels) == MAXIMUM_WIDE_LEVEL_COUNT + 2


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
        await Execution(driver, job, bind_design(), set(), cache, log).run_job(AsyncMock())
    assert len(bound_levels) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the size is checked after all loads")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the count of `times` has no limit")
@run_in_event_loop
async def test_export_does_not_hold_the_fits_of_any_number_of_jobs(monkeypatch):
    monkeypatch.setattr(review_routes, "_load_result", load_result := AsyncMock())
    monkeypatch.setattr(review_routes, "_present_result", AsyncMock(return_value=Mock(content=b"")))
    query = "&".join(f"times={index:016x}" for index in range(120))
    request = make_mocked_request("GET", f"/?format=sql&{query}", match_info={"job_id": "f" * 16})
    with suppress(ApiError):
        await review_routes._get_export(request, Mock())
    assert load_result.await_count < 120
