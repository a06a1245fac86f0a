"""Writers and confirmers intersect, whatever the order in which workers leave and return."""

import asyncio
import itertools
import random
from unittest.mock import AsyncMock, Mock

import pytest

from fewround.coordinator.leadership import live_terms, quorums
from fewround.protocol.sources import SharedLocation
from fewround.store.records import DatasetRecord, Head, Quorum
from tests.support.stores import run_in_event_loop


def list_subsets(workers):
    sizes = range(len(workers) + 1)
    return [set(items) for size in sizes for items in itertools.combinations(workers, size)]


@pytest.mark.parametrize("seed", range(120))
def test_no_set_of_workers_confirms_an_image_that_lacks_a_confirmed_write(seed):
    generator = random.Random(seed)
    workers = list("abcdef"[: generator.randint(1, 6)])
    holders = quorums.Holders(frozenset(workers), generator.randint(1, 3))
    if seed >= 40:
        holders = holders._replace(zones={x: generator.choice("xyz") for x in workers})
    images, seen, confirmed = (
        [(quorums.create_quorum(holders.workers, holders),)],
        dict.fromkeys(workers, 0),
        0,
    )
    for _ in range(60):
        followers, saved = {x for x in workers if generator.random() < 0.7}, images[-1]
        savers = {x for x in followers if generator.random() < 0.9}
        if seed >= 80 and generator.random() < 0.2:
            images.append(quorums.plan_shutdown(saved, holders))
        elif len(saved) >= 2 and generator.random() < 0.8:
            seen |= dict.fromkeys(savers, len(images) - 1)
            if quorums.can_confirm_write(saved, savers):
                images.append(saved[1:])
        elif len(saved) == 1 and generator.random() < 0.5:
            if generator.random() < 0.3:  # workers are retired and added
                members = generator.sample(workers, generator.randint(1, len(workers)))
                draining = frozenset(generator.sample(workers, generator.randint(0, 1)))
                holders = holders._replace(workers=frozenset(members), draining_workers=draining)
            images.append((saved[0], quorums.plan_quorum(saved[0], holders, followers)))
        else:
            images.append(saved)
            seen |= dict.fromkeys(savers, len(images) - 1)
            confirmed = len(images) - 1 if quorums.can_confirm_write(saved, savers) else confirmed
        for revision, image in enumerate(images[:confirmed]):
            outdated = {worker for worker in workers if seen[worker] <= revision}
            assert not quorums.can_confirm_store(image, outdated)


@pytest.mark.parametrize(("worker_count", "replica_count"), [(2, 2), (3, 2), (3, 3), (6, 3)])
def test_any_workers_that_could_have_all_rows_confirm_a_write(worker_count, replica_count):
    holders = quorums.Holders(frozenset(range(worker_count)), replica_count)
    quorum = quorums.create_quorum(holders.workers, holders)
    for workers in list_subsets(range(worker_count)):
        if len(workers) * replica_count >= worker_count:
            assert quorums.can_confirm_write([quorum], workers)


def test_writes_continue_without_the_larger_zone_and_without_drained_workers():
    zones = dict(zip("abcdef", "xxxxxy", strict=True))
    holders = quorums.Holders(frozenset(zones), 2, zones)
    assert quorums.can_confirm_write([quorums.create_quorum(holders.workers, holders)], {"f"})
    holders = quorums.Holders(frozenset(zones), 2, draining_workers=frozenset("abcd"))
    quorum = quorums.create_quorum(holders.workers, holders)
    assert quorums.can_confirm_write([quorums.plan_quorum(quorum, holders, set(zones))], {"f"})


@pytest.mark.parametrize("worker_count", [6, 800])
def test_writes_continue_without_a_zone_beside_an_absent_worker(worker_count):
    zones = {worker: "xy"[worker % 2] for worker in range(worker_count)}
    holders, followers = quorums.Holders(frozenset(zones), 2, zones), set(zones) - {0}
    present = quorums.create_quorum(holders.workers, holders)
    planned = quorums.plan_quorum(present, holders, followers)
    assert quorums.plan_quorum(planned, holders, followers) == planned
    for zone in "xy":
        assert quorums.can_confirm_write([planned], {x for x in followers if zones[x] != zone})


def test_most_workers_confirm_the_store_after_all_have_stopped_one_at_a_time():
    holders = quorums.Holders(frozenset(range(6)), 2)
    quorum = quorums.create_quorum(holders.workers, holders)
    for count in range(5, -1, -1):
        quorum = quorums.plan_quorum(quorum, holders, set(range(count)))
    saved = quorums.plan_shutdown((quorum,), holders)
    for workers in list_subsets(holders.workers):
        assert quorums.can_confirm_store(saved, workers) == (len(workers) > 3)


def test_quorum_follows_workers_that_leave_one_at_a_time():
    holders = quorums.Holders(frozenset(range(800)), 2)
    quorum = quorums.create_quorum(holders.workers, holders)
    for count in range(800, 0, -1):
        quorum = quorums.plan_quorum(quorum, holders, set(range(count)))
        assert quorums.can_confirm_write([quorum], set(range(count)))
    assert quorums.plan_quorum(quorum, holders, holders.workers).write_count == 400


@run_in_event_loop
async def test_old_image_does_not_lower_the_revision_that_a_standby_has_followed(monkeypatch):
    heads = [Head(store_id="s", created_at=0, term_id="t", revision=x) for x in (3, 9, 5)]
    read_head = AsyncMock(side_effect=[*heads, asyncio.CancelledError])
    monkeypatch.setattr(live_terms, "read_head", read_head)
    with pytest.raises(asyncio.CancelledError):
        await live_terms.observe_terms(Mock(election_count=1), terms := {})
    assert terms["t"].revision == 9


@run_in_event_loop
async def test_old_image_shows_no_live_leader_to_a_new_standby(monkeypatch):
    heads = [Head(store_id="s", created_at=0, term_id="t", revision=x) for x in (9, *[5] * 40)]
    read_head = AsyncMock(side_effect=[*heads, asyncio.CancelledError])
    monkeypatch.setattr(live_terms, "read_head", read_head)
    monkeypatch.setattr(live_terms, "_POLL_SECONDS", 0)
    with pytest.raises(asyncio.CancelledError):
        await live_terms.observe_terms(Mock(election_count=1), terms := {})
    assert not terms


@pytest.mark.parametrize(("election_interval", "expected"), [(10, []), (100, ["t"])])
@run_in_event_loop
async def test_lease_that_elections_extend_shows_no_live_leader(
    monkeypatch, election_interval, expected
):
    store, polls = Mock(election_count=0), iter(range(60))

    async def read_head(_):
        if (index := next(polls, None)) is None:
            raise asyncio.CancelledError
        store.election_count = index // election_interval
        return Head(store_id="s", created_at=0, term_id="t")

    monkeypatch.setattr(live_terms, "read_head", read_head)
    monkeypatch.setattr(live_terms, "_POLL_SECONDS", 0)
    with pytest.raises(asyncio.CancelledError):
        await live_terms.observe_terms(store, terms := {})
    assert list(terms) == expected


def test_members_that_replaced_all_committed_ones_confirm_the_store():
    counts = {"worker_count": 1, "replica_count": 1, "worker_local_paths": False}
    members = {"members": ("b", "c"), "committed_members": ("a",)}
    dataset = DatasetRecord(name="claims", latest_snapshot="1", **counts, **members)
    assert quorums.list_committed_members([dataset]) == {"b", "c"}


def find_shared_holders(workers):
    counts = {"worker_count": 1, "replica_count": 1, "worker_local_paths": False}
    members = {"members": workers, "committed_members": workers, "shared": SharedLocation()}
    dataset = DatasetRecord(name="claims", latest_snapshot="1", **counts, **members)
    return quorums.find_holders([dataset], {}, frozenset())


def test_write_to_a_shared_dataset_needs_a_worker():
    holders = find_shared_holders(("a", "b"))
    assert not quorums.can_confirm_write([quorums.create_quorum(holders.workers, holders)], set())


@pytest.mark.parametrize("followers", ["abc", "a", "ab", "ad", "abcde", ""])
def test_any_remaining_worker_of_a_shared_dataset_confirms_a_write(followers):
    present, followers = Quorum(frozenset("abc"), 1), set(followers)
    holders = quorums.update_shared_holders(find_shared_holders(tuple("abc")), [present], followers)
    assert not quorums.is_blocked_by_retired_workers([present], holders, followers)
    expected = followers if len(followers) >= 2 else present.workers
    assert quorums.plan_quorum(present, holders, followers) == Quorum(frozenset(expected), 1)


@pytest.mark.parametrize(
    ("members", "draining", "expected"), [("ab", "", "ab"), ("a", "", "a"), ("ab", "b", "a")]
)
def test_last_worker_of_a_shared_dataset_needs_no_drained_or_former_one(
    members, draining, expected
):
    present = Quorum(frozenset("ab"), 1)
    holders = find_shared_holders(tuple(members))._replace(draining_workers=frozenset(draining))
    planned = quorums.update_shared_holders(holders, [present], {"a"})
    assert quorums.plan_quorum(present, planned, {"a"}).workers == set(expected)
    planned = quorums.update_shared_holders(holders, [present], set())
    assert not quorums.is_blocked_by_retired_workers([present], planned, set())


def test_cold_start_after_a_shutdown_needs_no_replaced_worker_of_shared_datasets():
    holders = quorums.Holders(frozenset("abcd"), 1, is_shared=True)
    saved = quorums.plan_shutdown((Quorum(frozenset("cd"), 1),), holders)
    assert quorums.can_confirm_store(saved, set("cd"))


def test_cold_start_after_a_shutdown_needs_no_drained_worker():
    holders = quorums.Holders(frozenset("abcd"), 2, draining_workers=frozenset("cd"))
    saved = quorums.plan_shutdown((Quorum(frozenset("ab"), 1),), holders)
    assert quorums.can_confirm_store(saved, set("ab"))
