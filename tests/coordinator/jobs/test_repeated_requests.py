"""Requests that are repeated, delayed or cancelled, with a real store and no network."""

import asyncio
import re
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.commits.steps import run_commit
from fewround.coordinator.commits.transaction import RowComparison
from fewround.coordinator.core.worker_registry import BRIEF_SILENCE_SECONDS, WorkerRegistry
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http import placement_routes
from fewround.coordinator.jobs import outputs
from fewround.coordinator.jobs.output_records import is_abandoned
from fewround.coordinator.leadership import retention
from fewround.errors import RefusalError
from fewround.passes.inference.cluster_sketch import read_sketch_key
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import Inventory
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.messages import Registration
from fewround.store.interface import ConflictError, StoreFullError
from fewround.store.records import OUTPUT_PREFIX, OutputRecord
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.commits import X, Y
from tests.support.leaders import (
    REFIT,
    Connection,
    answer_scan,
    commit_files,
    run_leader,
    set_files,
    wait_until,
)
from tests.support.saved_fits import SAVED_FIT
from tests.support.stores import SUBMISSION, create_file, run_in_event_loop

REQUEST_ID, OTHER_REQUEST_ID = "a" * 32, "b" * 32


async def run_job(leader, submission=REFIT):
    return await leader.jobs.wait_for_job((await leader.jobs.submit_job(submission)).job_id, 60)


def patch_full_store(store):
    write_values = store.write

    async def write_to_reserve(*arguments, use_reserve=False):
        if not use_reserve:
            raise StoreFullError("The disk is full.")
        await write_values(*arguments, use_reserve=True)

    return patch.object(store, "write", write_to_reserve)


def connect_worker(leader, name):
    connection = Connection()
    connection.name = name
    leader.handle_message(connection, Registration(None, ()), 0)
    return connection


@pytest.mark.parametrize("key", [None, "monday"])
@run_in_event_loop
async def test_retransmission_of_an_unchanged_commit_ignores_later_files(tmp_path, key):
    request = CommitRequest(idempotency_key=key, request_id=REQUEST_ID)
    for paths in ("a", "ab"):
        async with run_leader(SqliteStore(tmp_path)) as (leader, _):
            set_files(leader, worker=paths)
            assert (await run_commit(leader, "claims", request, None)).status == "unchanged"


@run_in_event_loop
async def test_delivery_waits_for_a_holder_and_lets_other_commits_pass(tmp_path):
    def create_request(path, **options):
        additions = (Addition(create_file(path).block_id, path),)
        delivery = Delivery(dataset="claims", name=path, additions=additions)
        return CommitRequest(deliveries=(delivery,), **options)

    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ac")
        outcome = await run_commit(
            leader, "claims", create_request("b", availability_timeout=0.3), None
        )
        assert [obstacle.code for obstacle in outcome.obstacles] == ["missing_blocks"]
        request = create_request("b", availability_timeout=60, request_id=REQUEST_ID)
        waiting = asyncio.create_task(run_commit(leader, "claims", request, None))
        assert (await run_commit(leader, "claims", create_request("c"), None)).block_count == 2
        assert not waiting.done()
        set_files(leader, worker="abc")
        assert (await waiting).block_count == 3


def test_repeated_creation_keeps_the_members(dataset):
    dataset.create(1)
    dataset.commit({"a": [X], "b": [Y]}, "dry_run", dry_run=True)
    dataset.create(1)
    dataset.expect_refusal("silent_members", {"a": [X]})


def test_delayed_creation_does_not_undo_a_later_key(dataset):
    dataset.create_and_commit({"a": [X]})
    for _ in range(2):
        dataset.create(1, key_columns=("later",), key_version=0)
    with pytest.raises(ConflictError, match="later"):
        dataset.create(1, key_columns=("delayed",), key_version=0)
    dataset.create(1, key_columns=("next",), key_version=1)


@run_in_event_loop
async def test_duplicate_of_a_refused_commit_is_refused(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        request = CommitRequest(expect_rows=200, request_id=REQUEST_ID)
        for paths in ("a", "ab"):
            set_files(leader, worker=paths)
            assert (await run_commit(leader, "claims", request, None)).status == "refused"
        request = replace(request, request_id=OTHER_REQUEST_ID)
        assert (await run_commit(leader, "claims", request, None)).status == "committed"


@run_in_event_loop
async def test_refusals_survive_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr("fewround.store.refusals._RETAINED_COUNT", 3)
    requests = [CommitRequest(expect_rows=200, request_id=letter * 32) for letter in "abcdefg"]
    for request in requests:
        async with run_leader(SqliteStore(tmp_path)) as (leader, _):
            set_files(leader, worker="a")
            refusal = await run_commit(leader, "claims", request, None)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        for request in requests[:-3]:
            with pytest.raises(ConflictError, match="was refused"):
                await run_commit(leader, "claims", request, None)
        for request in requests[-3:]:
            outcome = await run_commit(leader, "claims", request, None)
            assert outcome.status == "refused"
            assert [x.message for x in outcome.obstacles] == [x.message for x in refusal.obstacles]
        assert len(leader.repository.refusals.records) == 3


@run_in_event_loop
async def test_refusal_in_a_full_store_survives_a_restart(tmp_path):
    request, store = CommitRequest(expect_rows=200, request_id=REQUEST_ID), SqliteStore(tmp_path)
    async with run_leader(store) as (leader, _):
        set_files(leader, worker="a")
        with patch_full_store(store):
            assert (await run_commit(leader, "claims", request, None)).status == "refused"
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        assert (await run_commit(leader, "claims", request, None)).status == "refused"


@run_in_event_loop
async def test_repeated_requests_leave_the_reserve_of_a_full_store(tmp_path):
    store = SqliteStore(tmp_path)
    async with run_leader(store) as (leader, _):
        job_id = (await leader.jobs.submit_job(REFIT)).job_id
        await leader.jobs.cancel_job(job_id)
        with patch_full_store(store):
            for index in range(32):
                await leader.repository.save_request_id(job_id, f"request-{index}")
            with pytest.raises(StoreFullError):
                await leader.repository.save_request_id(job_id, REQUEST_ID)
        await leader.repository.save_request_id(job_id, REQUEST_ID)


@run_in_event_loop
async def test_full_store_returns_an_unfinished_job_for_any_number_of_repeats(tmp_path):
    async with run_leader(store := SqliteStore(tmp_path)) as (leader, _):
        job_id = (await leader.jobs.submit_job(REFIT)).job_id
        with patch_full_store(store):
            for index in range(100):
                submission = replace(REFIT, request_id=f"{index:032}")
                assert (await leader.jobs.submit_job(submission)).job_id == job_id


@run_in_event_loop
async def test_retransmitted_commit_reports_its_changes(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        request = CommitRequest(idempotency_key="monday", request_id=REQUEST_ID)
        expected = await run_commit(leader, "claims", request, None)
        assert expected.status == "committed"
        assert await run_commit(leader, "claims", request, None) == expected


@pytest.mark.parametrize("key", [None, "monday"])
@run_in_event_loop
async def test_new_leader_reports_the_changes_of_a_retransmitted_commit(tmp_path, monkeypatch, key):
    request = CommitRequest(
        remove=("b", "c"),
        reinstate=("e",),
        expect_rows=400,
        idempotency_key=key,
        request_id=REQUEST_ID,
    )
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        for paths in ("abce", "abc"):
            set_files(leader, worker=paths)
            await run_commit(
                leader, "claims", CommitRequest(remove=("e",), expect_rows=100 * len(paths)), None
            )
        files = create_file("b", "corrected"), *map(create_file, "de"), create_file("moved", "a")
        leader.driver.scan_dataset.return_value = {"worker": Inventory(files)}
        expected = await run_commit(leader, "claims", request, None)
        assert len({change.kind for change in expected.changes}) == 5
    monkeypatch.setattr("tests.support.leaders.commit_files", AsyncMock())
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="z")
        assert await run_commit(leader, "claims", request, None) == replace(
            expected, under_replicated_count=None
        )


@pytest.mark.parametrize("is_job", [False, True])
@run_in_event_loop
async def test_full_store_reports_32_refusals_and_then_that_it_is_full(tmp_path, is_job):
    async def get_status(index):
        if is_job:
            return (await run_job(leader, replace(REFIT, request_id=f"{index:032}"))).status
        request = CommitRequest(expect_rows=200, request_id=f"{index:032}")
        return (await run_commit(leader, "claims", request, None)).status

    async with run_leader(store := SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="a")
        await run_job(leader)
        with patch_full_store(store):
            assert [await get_status(index) for index in range(32)] == ["refused"] * 32
            with pytest.raises(StoreFullError):
                await get_status(32)
        assert await get_status(32) == "refused"


@run_in_event_loop
async def test_refusal_of_a_restored_job_is_recorded_for_alerts(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        with patch.object(leader.repository, "is_restored_since", return_value=True):
            job_id = (await leader.jobs.submit_job(REFIT)).job_id
            leader.jobs.active[job_id].may_resume.set()
            assert "was restored" in (await leader.jobs.wait_for_job(job_id, 60)).reason.message
        assert leader.repository.get_failure_time("claims", "refused_commit")


@run_in_event_loop
async def test_unsaved_request_id_never_restarts_a_cancelled_job(tmp_path):
    submission = replace(REFIT, request_id=REQUEST_ID)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        job_id = (await leader.jobs.submit_job(REFIT)).job_id
        leader.repository._save_request_record = AsyncMock(side_effect=StoreFullError("Full."))
        assert (await leader.jobs.submit_job(submission)).job_id == job_id
        cancelled = await leader.jobs.cancel_job(job_id)
        assert await leader.jobs.submit_job(submission) == cancelled
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        with pytest.raises(ApiError, match="delayed duplicate"):
            await leader.jobs.submit_job(submission)
        await leader.jobs.delete_job(job_id)
        assert (await leader.jobs.submit_job(submission)).job_id != job_id


@run_in_event_loop
async def test_concurrent_submissions_have_one_job_for_each_key(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        submissions = (replace(REFIT, idempotency_key=key) for key in "abab")
        jobs = await asyncio.gather(*map(leader.jobs.submit_job, submissions))
        assert [job.job_id for job in jobs] == list(leader.repository.jobs) * 2


@run_in_event_loop
async def test_duplicate_submission_does_not_restart_a_cancelled_job(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        submission = replace(REFIT, request_id=REQUEST_ID)
        cancelled = await leader.jobs.cancel_job((await leader.jobs.submit_job(submission)).job_id)
        assert await leader.jobs.submit_job(submission) == cancelled
        repeated = await leader.jobs.submit_job(replace(REFIT, request_id=OTHER_REQUEST_ID))
        assert repeated.job_id != cancelled.job_id


@run_in_event_loop
async def test_duplicate_of_a_second_submission_does_not_restart_a_cancelled_job(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        job_id = (await leader.jobs.submit_job(replace(REFIT, request_id=REQUEST_ID))).job_id
        second = replace(REFIT, request_id=OTHER_REQUEST_ID)
        assert (await leader.jobs.submit_job(second)).job_id == job_id
        cancelled = await leader.jobs.cancel_job(job_id)
        assert await leader.jobs.submit_job(second) == cancelled
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        assert await leader.jobs.submit_job(second) == cancelled
        await leader.jobs.delete_job(job_id)
        assert not await leader.repository._store.read_records("requests/", str)


@pytest.mark.parametrize("is_cancelled_first", [True, False])
@run_in_event_loop
async def test_cancelled_job_names_exactly_the_commit_that_it_made(tmp_path, is_cancelled_first):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        repository, is_released = leader.repository, asyncio.Event()
        first, lock = repository.datasets["claims"].latest_snapshot, repository._write_lock

        async def compare_rows(*_):
            await is_released.wait()
            return RowComparison([])

        set_files(leader, worker="ab")
        leader.hash_samples.compare_rows = compare_rows
        job_id = (await leader.jobs.submit_job(REFIT)).job_id
        async with lock:
            if not is_cancelled_first:
                is_released.set()
                await wait_until(lambda: lock._waiters)
            cancellation = asyncio.create_task(leader.jobs.cancel_job(job_id))
            await wait_until(lambda: lock._waiters)
            is_released.set()
            await wait_until(lambda: len(lock._waiters) == 2)
        status = await cancellation
        async with lock:
            latest = repository.datasets["claims"].latest_snapshot
        assert (status.status, latest == first) == ("cancelled", is_cancelled_first)
        assert status.snapshot == ("" if is_cancelled_first else latest)


@run_in_event_loop
async def test_refused_refit_is_repeated_only_after_a_change_of_files(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        first = await run_job(leader)
        assert (first.reason.code, await run_job(leader)) == ("null_value", first)
        set_files(leader, worker="ac")
        assert "new --idempotency-key" in (await run_job(leader)).reason.message


@run_in_event_loop
async def test_output_of_a_cancelled_job_stays_abandoned_after_its_deletion(tmp_path):
    async with run_leader(store := SqliteStore(tmp_path)) as (leader, _):
        repository, job_id = leader.repository, (await leader.jobs.submit_job(SUBMISSION)).job_id
        await outputs._save_record(repository, OutputRecord("scores", job_id, (), ("w",), True))
        with patch_full_store(store):
            await leader.jobs.cancel_job(job_id)
            await leader.jobs.delete_job(job_id)
            assert is_abandoned(repository, repository.get_records(OUTPUT_PREFIX)["scores/"])


@run_in_event_loop
async def test_copy_of_a_commit_does_not_enter_a_recreated_dataset(tmp_path):
    request = CommitRequest(request_id=REQUEST_ID)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        assert (await run_commit(leader, "claims", request, None)).status == "committed"
        await leader.repository.delete_dataset("claims", lambda _: None)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        with pytest.raises(ApiError, match="before dataset 'claims' was deleted"):
            await run_commit(leader, "claims", request, None)


@run_in_event_loop
async def test_copy_of_a_request_that_joined_a_deleted_job_starts_no_other(tmp_path):
    first, second = (
        replace(SUBMISSION, idempotency_key="monday", request_id=item)
        for item in (REQUEST_ID, OTHER_REQUEST_ID)
    )
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        (job_id,) = {(await leader.jobs.submit_job(item)).job_id for item in (first, second)}
        await leader.jobs.cancel_job(job_id)
        await leader.jobs.delete_job(job_id)
        with pytest.raises(ConflictError, match="An earlier copy"):
            await leader.jobs.submit_job(second)


@run_in_event_loop
async def test_key_of_a_deleted_job_does_not_hide_a_later_delivery(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        await leader.jobs.delete_job((await run_job(leader)).job_id)
        await commit_files(leader.repository, *"abc")
        set_files(leader, worker="abcd")
        assert "new --idempotency-key" in (await run_job(leader)).reason.message


@pytest.mark.parametrize("paths", ["a", "ab"], ids=["unchanged", "committed"])
@run_in_event_loop
async def test_expiry_frees_the_key_of_the_commit(tmp_path, paths):
    store = SqliteStore(tmp_path)
    async with run_leader(store) as (leader, _):
        set_files(leader, worker=paths)
        await retention._expire_job(leader, await run_job(leader))
        assert (await Repository.read(store)).find_delivery("claims", "monday")  # its name stays
        set_files(leader, worker=paths + "c")
        snapshot = await leader.repository.load_snapshot("claims", (await run_job(leader)).snapshot)
        assert snapshot.block_count == len(paths) + 1


@run_in_event_loop
async def test_key_of_another_submitter_does_not_return_its_snapshot(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        for name, paths in (("alice", "ab"), ("bob", "abc")):
            set_files(leader, worker=paths)
            job_id = (await leader.jobs.submit_job(REFIT, Submitter(name, "commit"))).job_id
            job = await leader.jobs.wait_for_job(job_id, 60)
            snapshot = await leader.repository.load_snapshot("claims", job.snapshot)
            assert snapshot.block_count == len(paths)
        assert list(leader.repository.datasets["claims"].deliveries) == [
            "monday@alice",
            "monday@bob",
        ]


@pytest.mark.parametrize("key", ["../fire/night", "a/b", ".hidden", "latest", "é" * 200, "a\n"])
@run_in_event_loop
async def test_key_that_is_no_valid_name_names_no_delivery(tmp_path, key):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader, worker="ab")
        job_id = (await leader.jobs.submit_job(replace(REFIT, idempotency_key=key))).job_id
        await leader.jobs.wait_for_job(job_id, 60)
        [name] = leader.repository.datasets["claims"].deliveries
        assert re.fullmatch("key-[0-9a-f]{32}", name)


@run_in_event_loop
async def test_key_covers_the_content_of_a_saved_fit(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        job_id = (await leader.jobs.submit_job(REFIT)).job_id
        assert (await leader.jobs.submit_job(REFIT)).job_id == job_id
        fit = replace(SAVED_FIT, model=replace(SAVED_FIT.model, where="x < 10"))
        with pytest.raises(ApiError, match="Use a new key"):
            await leader.jobs.submit_job(replace(REFIT, fit=fit))


def test_refusal_for_a_workers_configuration_is_retryable():
    with pytest.raises(RefusalError) as raised:
        read_sketch_key()
    assert raised.value.reason.retryable


@run_in_event_loop
async def test_scan_of_a_job_saves_a_member_unless_it_was_just_retired(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        await leader.jobs.submit_job(SUBMISSION)
        for name, path in (("retired", "a"), ("replica", "a"), ("new", "b")):
            connection = connect_worker(leader, name)
            if name == "retired":
                await leader.repository.add_members("claims", {name})
                await leader.repository.retire_worker("claims", name)
            answer_scan(leader, connection, await connection.scans.get(), path)
        await wait_until(lambda: len(leader.repository.datasets["claims"].members) > 2)
        assert leader.repository.datasets["claims"].members == ("new", "replica", "worker")


@run_in_event_loop
async def test_member_becomes_a_committed_member_once_a_scan_finds_a_committed_file(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        datasets = leader.repository.datasets
        await leader.members.record_inventory("claims", "new", Inventory((create_file("b"),)))
        assert "new" in set(datasets["claims"].members) - set(datasets["claims"].committed_members)
        await leader.members.record_inventory("claims", "new", Inventory((create_file("a"),)))
        assert "new" in datasets["claims"].committed_members


@run_in_event_loop
async def test_worker_that_returns_during_a_commit_is_not_retired(tmp_path):
    names = {"name": "claims", "worker": "worker"}
    request = make_mocked_request("DELETE", "/?if_silent=true", match_info=names)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        set_files(leader)
        with patch.object(placement_routes, "get_submitter", lambda _: SimpleNamespace(name=None)):
            async with (lock := leader.commit_locks["claims"]):
                retirement = asyncio.create_task(placement_routes._retire_worker(request, leader))
                await wait_until(lambda: lock._waiters)
                set_files(leader, worker="ab")
            with pytest.raises(ApiError, match="has returned"):
                await retirement


@run_in_event_loop
async def test_only_a_new_member_may_change_a_dataset_during_a_commit(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        repository = leader.repository
        expected = repository.datasets["claims"]
        blocks = await repository.load_blocks(expected)
        await repository.add_members("claims", {"new"}, is_new=True)
        expected = await repository.commit_snapshot(expected, blocks, expected.members)
        assert (expected.members, expected.new_members) == (("new", "worker"), ("new",))
        creation = DatasetCreation(name="claims", worker_count=1, key_columns=("id",))
        await repository.create_dataset(creation)
        with pytest.raises(ConflictError):
            await repository.commit_snapshot(expected, blocks, expected.members)


@run_in_event_loop
async def test_resumed_commit_waits_for_a_member_that_starts_late(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        await leader.repository.add_members("claims", {"late"})
        job_id = (await leader.jobs.submit_job(REFIT)).job_id
        leader.jobs.active[job_id].task.cancel()
        await wait_until(lambda: not leader.jobs.active)
        set_files(leader, worker="a")
        leader.jobs.resume_jobs()
        await wait_until(lambda: leader.jobs.get_status(job_id).reason)
        assert leader.jobs.get_status(job_id).status == "delayed"
        set_files(leader, worker="a", late="b")
        connect_worker(leader, "late")
        status = await leader.jobs.wait_for_job(job_id, 60)
        assert (await leader.repository.load_snapshot("claims", status.snapshot)).block_count == 2


def test_wait_for_a_worker_begins_at_the_first_connection():
    registry = WorkerRegistry()
    registry.advance_clock(2 * BRIEF_SILENCE_SECONDS)
    registry.add_worker("first")
    assert registry.is_recently_heard("second")
    registry.advance_clock(2 * BRIEF_SILENCE_SECONDS)
    assert not registry.is_recently_heard("second")
