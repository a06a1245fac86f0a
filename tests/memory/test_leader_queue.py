"""Queued jobs keep no large submission, and a large result does not hold up a small job."""

import asyncio
import gc
import itertools
import json
import weakref
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

import fewround
from fewround.coordinator.core import admission
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.jobs import execution, job_memory, job_results, service
from fewround.coordinator.memory_account import MemoryKind, Reservation, get_memory_account
from fewround.errors import create_reason
from fewround.passes.registry import decode_request
from fewround.protocol.api import ScoringSubmission
from fewround.protocol.messages import Contribution, Scan, Task
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import ModelSpecification
from fewround.store import job_repository
from fewround.store.sqlite import SqliteStore
from tests.support.designs import create_table
from tests.support.leaders import answer_scan, run_leader, wait_until
from tests.support.rows import compute_reply, create_source
from tests.support.stores import SUBMISSION, run_in_event_loop

GENERATOR = np.random.default_rng(0)
TABLE = create_table(
    y=GENERATOR.poisson(2, 100), a=GENERATOR.normal(size=100), b=GENERATOR.normal(size=100)
)


class Design(dict):
    """Unlike a `dict`, it allows a weak reference."""


@asynccontextmanager
async def run_worker(directory):
    """Yield a leader, and an event without which its worker answers no task."""
    source, may_reply = create_source(TABLE), asyncio.Event()

    async def answer_message(message):
        if isinstance(message, Scan):
            answer_scan(leader, connection, message, "a")
        elif isinstance(message, Task):
            await may_reply.wait()
            aggregate = compute_reply(decode_request(message.request), source)
            reply = Contribution(message.token, message.index, 100, 0.0, aggregate)
            leader.handle_message(connection, reply, 0)

    def send_message(message, *_):
        tasks.append(asyncio.create_task(answer_message(message)))
        return 0

    async with asyncio.timeout(120), run_leader(SqliteStore(directory)) as (leader, connection):
        connection.send_message, tasks = send_message, []
        yield SimpleNamespace(leader=leader, jobs=leader.jobs, may_reply=may_reply)


def create_submission(formula, index=0, **fields):
    model = ModelSpecification(formula=formula, where=f"y < {99 + index}")
    return replace(SUBMISSION, model=model, **fields)


async def load_document(jobs, job_id):
    await jobs.wait_for_job(job_id, None)
    return json.loads(await jobs.load_result(job_id))


@pytest.mark.parametrize("model", [None, "registered"])
@run_in_event_loop
async def test_queued_job_keeps_no_large_submission(tmp_path, monkeypatch, model):
    monkeypatch.setattr(service, "_MINIMUM_RELOADED_BYTES", 0)
    fit = fewround.fit(TABLE.to_pandas(), "y ~ a").result
    async with run_worker(tmp_path) as cluster:
        jobs, runs = cluster.jobs, cluster.leader.driver.core.jobs
        for index in range(MAXIMUM_RUNNING_JOB_COUNT):
            await jobs.submit_job(create_submission("y ~ a", index))
        await wait_until(
            lambda: sum(x.is_started for x in runs.values()) == MAXIMUM_RUNNING_JOB_COUNT
        )
        start = replace(extract_saved_fit(fit), design=Design(fit.design))
        reference = weakref.ref(start.design)
        job = await jobs.submit_job(create_submission("y ~ a", start=start), model=model)
        del start
        await wait_until(lambda: job.job_id in runs)
        gc.collect()
        is_freed = reference() is None
        cluster.may_reply.set()
        document = await load_document(jobs, job.job_id)
    expected = [entry.estimate for entry in fit.coefficients]
    assert [x["estimate"] for x in document["coefficients"]] == pytest.approx(expected, abs=1e-3)
    assert is_freed


@run_in_event_loop
async def test_queued_scoring_job_keeps_no_large_fit(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "_MINIMUM_RELOADED_BYTES", 0)
    monkeypatch.setattr(admission, "MAXIMUM_RUNNING_JOB_COUNT", 0)
    fit = extract_saved_fit(fewround.fit(TABLE.to_pandas(), "y ~ a").result)
    reference = weakref.ref((fit := replace(fit, design=Design(fit.design))).design)
    async with run_worker(tmp_path) as cluster:
        job = await cluster.jobs.submit_job(
            ScoringSubmission(dataset="claims", fit=fit, output_dataset="prices")
        )
        del fit
        await wait_until(lambda: job.job_id in cluster.leader.driver.core.jobs)
        gc.collect()
        assert reference() is None


@run_in_event_loop
async def test_job_that_has_waited_for_memory_waits_for_its_turn(tmp_path, monkeypatch):
    """Otherwise its step could run beside that of a suspect, which would get the blame."""
    monkeypatch.setattr(execution, "resume_program", resume := Mock(wraps=execution.resume_program))
    monkeypatch.setattr(service, "estimate_fit_bytes", lambda _: 2**32)
    async with run_worker(tmp_path) as cluster:
        jobs, runs = cluster.jobs, cluster.leader.driver.core.jobs
        with Reservation(get_memory_account(), MemoryKind.JOB) as holder:
            await holder.reserve_bytes(2**32)
            job_id = (await jobs.submit_job(create_submission("y ~ a"))).job_id
            await wait_until(lambda: job_id in runs and runs[job_id].waits_for_memory)
            jobs.attempts._is_gated = True
        await wait_until(lambda: job_id in jobs.attempts._waiters or resume.called)
        resume.assert_not_called()


@pytest.mark.parametrize("delayed_index", [0, 1, 2])
@run_in_event_loop
async def test_delayed_job_that_gave_up_its_memory_has_the_same_estimate(
    tmp_path, monkeypatch, delayed_index
):
    monkeypatch.setattr(job_memory, "_DELAY_POLL_SECONDS", 0.01)
    monkeypatch.setattr(service, "estimate_fit_bytes", lambda _: 2**32)
    run_exchange, exchange_indices = execution.Execution._run_exchange, itertools.count()
    reason = create_reason("unreachable_blocks", "A worker is down.")

    async def delay_exchange(self, exchange):
        if next(exchange_indices) == delayed_index:
            cluster.may_reply.clear()
            run = self.get_core_job()
            run.delay_reason, run._update_delay_reason = reason, Mock()
        return await run_exchange(self, exchange)

    monkeypatch.setattr(execution.Execution, "_run_exchange", delay_exchange)
    async with run_worker(tmp_path) as cluster:
        jobs = cluster.jobs
        cluster.may_reply.set()
        job_id = (await jobs.submit_job(create_submission("y ~ a + b"))).job_id
        await wait_until(lambda: jobs.is_delayed(job_id))
        with Reservation(get_memory_account(), MemoryKind.JOB) as waiter:
            await waiter.reserve_bytes(2**32)
            assert get_memory_account().used_bytes == 2**32
        cluster.may_reply.set()
        document = await load_document(jobs, job_id)
    expected = fewround.fit(TABLE.to_pandas(), "y ~ a + b").params.tolist()
    assert [x["estimate"] for x in document["coefficients"]] == pytest.approx(expected, abs=1e-3)
    assert fewround.Fit(document).verify() == []


@run_in_event_loop
async def test_finished_job_is_freed_without_a_garbage_collection(tmp_path, monkeypatch):
    """A busy leader postpones full collections, and a large result has hundreds of megabytes."""
    monkeypatch.setattr(service, "schedule_preparation", lambda *_: None)
    async with run_worker(tmp_path) as cluster:
        job_id = (await cluster.jobs.submit_job(create_submission("y ~ a"))).job_id
        await wait_until(lambda: cluster.jobs.active[job_id].execution)
        reference = weakref.ref(cluster.jobs.active[job_id].execution)
        gc.disable()
        try:
            cluster.may_reply.set()
            await load_document(cluster.jobs, job_id)
            assert reference() is None
        finally:
            gc.enable()


@run_in_event_loop
async def test_small_fit_ends_while_a_large_result_is_being_saved(tmp_path, monkeypatch):
    monkeypatch.setattr(job_results, "_MINIMUM_OWN_LOG_PARAMETER_COUNT", 3)
    compress_blob, is_saving, may_save = (
        job_repository.compress_blob,
        *(asyncio.Event() for _ in range(2)),
    )

    async def compress_slowly(content, *arguments):
        if b"y ~ a + b" in content and b'"covariance":[' in content:
            is_saving.set()
            await may_save.wait()
        return await compress_blob(content, *arguments)

    monkeypatch.setattr(job_repository, "compress_blob", compress_slowly)
    async with run_worker(tmp_path) as cluster:
        jobs = cluster.jobs
        cluster.may_reply.set()
        first = await jobs.submit_job(create_submission("y ~ b"))
        await jobs.wait_for_job(first.job_id, None)
        large = await jobs.submit_job(create_submission("y ~ a + b"))
        await is_saving.wait()
        small = await jobs.submit_job(create_submission("y ~ a"))
        try:
            assert (await jobs.wait_for_job(small.job_id, 60)).assignment_log == first.job_id
        finally:
            may_save.set()
        document = await load_document(jobs, large.job_id)
        await jobs.delete_job(large.job_id)
        for each in (document, await load_document(jobs, small.job_id)):
            assert each["manifest"]["rounds"][-1]["contributions"][0]["blocks"] == [0]
