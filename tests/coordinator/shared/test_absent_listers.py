"""A location is forbidden only if no absent worker may be allowed to read it."""

import asyncio
from unittest import mock

import pytest

from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.coordinator.shared.workers import SharedWorkers
from fewround.placement.rendezvous import Candidate
from fewround.protocol.shares import ListingQuery


@pytest.mark.parametrize(("member", "cause"), [("present", "forbidden"), ("absent", "unavailable")])
def test_a_member_that_a_new_leader_has_not_seen_is_awaited(member, cause):
    registry = mock.create_autospec(WorkerRegistry, instance=True)
    registry.list_workers.return_value = ["present"]
    registry.list_known_workers.return_value = frozenset({"present"})
    workers = SharedWorkers(registry, lambda *_: None)
    workers.candidates["present"] = Candidate("present", 1, (), None)
    query = ListingQuery("s3://lake/claims", "")
    failure = asyncio.run(workers.list_location("claims", [member], query, None, lambda: None))
    assert failure.cause == cause
