"""The leader's count of under-replicated blocks between commits."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

import pytest

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.coordinator.leadership import replica_checks
from fewround.protocol.api import CommitRequest
from tests.support.commits import X, Y, Z, create_inventories


def create_leader(dataset, scan_dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    return SimpleNamespace(
        repository=dataset.open_repository(),
        driver=SimpleNamespace(scan_dataset=scan_dataset),
        replicas=ReplicaCache(),
        commit_locks=defaultdict(asyncio.Lock),
        under_replicated_counts={},
        missing_counts={},
        single_zone_counts={},
        workers=SimpleNamespace(zones={}),
    )


def test_a_large_loss_gives_a_lower_bound_without_indexing(dataset, monkeypatch):
    async def scan_dataset(_):
        return create_inventories({"a": [X]})

    monkeypatch.setattr(replica_checks, "_MAXIMUM_INDEXED_LOSS_COUNT", 2)
    leader = create_leader(dataset, scan_dataset)
    leader.replicas = None
    assert dataset.run(replica_checks._update_count(leader, "claims"))
    assert leader.under_replicated_counts == {"claims": 2}
    assert leader.missing_counts == {"claims": 1}


@pytest.mark.parametrize(
    ("files", "expected"), [([X, Y], (0, 0)), ([X], (1, 0)), ([], (2, 0)), (None, (2, 1))]
)
def test_blocks_without_a_copy_are_counted_separately(dataset, files, expected):
    async def scan_dataset(_):
        return create_inventories({"a": [X]} if files is None else {"a": [X, Y], "b": files})

    leader = create_leader(dataset, scan_dataset)
    assert dataset.run(replica_checks._update_count(leader, "claims"))
    assert (leader.under_replicated_counts["claims"], leader.missing_counts["claims"]) == expected


def test_a_scan_that_a_commit_has_overtaken_is_discarded(dataset):
    async def scan_dataset(name):
        delivered = create_inventories({"a": [X, Y, Z], "b": [X, Y, Z]})
        await commit_dataset(leader.repository, name, CommitRequest(), delivered)
        return create_inventories({"a": [X, Y], "b": [X, Y]})

    leader = create_leader(dataset, scan_dataset)
    assert not dataset.run(replica_checks._update_count(leader, "claims"))
    assert leader.under_replicated_counts == {}


def list_count_times(monkeypatch, busy_seconds, admission_seconds=(), announcement_times=None):
    """Return the seconds up to 1,000 at which a count starts."""
    now, count_times = 0, []
    registry = SimpleNamespace(list_workers=lambda *_: ["w0"])
    leader = SimpleNamespace(
        driver=SimpleNamespace(core=SimpleNamespace(registry=registry)),
        repository=SimpleNamespace(datasets={"claims": None}, get_failure_time=lambda *_: None),
        jobs=SimpleNamespace(active={}),
        admission_count=0,
        is_serving=True,
    )

    async def advance_clock(seconds):
        nonlocal now
        if (now := now + int(seconds)) > 1000:
            raise TimeoutError
        leader.jobs.active = {"job": None} if now in busy_seconds else {}
        leader.admission_count += now in admission_seconds

    async def record_count(*_):
        count_times.append(now)
        return True

    async def record_announcement(*_):
        if announcement_times is not None:
            announcement_times.append(now)

    monkeypatch.setattr(replica_checks, "_announce_plan", record_announcement)
    monkeypatch.setattr(replica_checks, "asyncio", SimpleNamespace(sleep=advance_clock))
    monkeypatch.setattr(replica_checks, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(replica_checks, "_update_count", record_count)
    with pytest.raises(TimeoutError):
        replica_checks.check_replicas(leader).send(None)
    return count_times


@pytest.mark.parametrize(
    ("busy_seconds", "admission_seconds", "expected"),
    [
        ((), (), [2, 303, 604, 905]),
        (range(300, 320), (), [2, 320, 621, 922]),
        (range(10, 1001), (), [2, 603]),
        ((), (100,), [2, 101, 402, 703]),
        (range(90, 120), (100,), [2, 120, 421, 722]),
    ],
)
def test_open_jobs_postpone_a_count(monkeypatch, busy_seconds, admission_seconds, expected):
    assert list_count_times(monkeypatch, busy_seconds, admission_seconds) == expected


def test_plan_is_announced_only_after_the_workers_have_changed(monkeypatch):
    list_count_times(monkeypatch, (), (100,), announcement_times := [])
    assert announcement_times == [2, 101]


def test_change_of_workers_is_counted_within_a_minute_while_a_job_stays_open(monkeypatch):
    count_times = list_count_times(monkeypatch, range(100, 1001), admission_seconds=(100,))
    assert [second for second in count_times if 100 <= second <= 160]
