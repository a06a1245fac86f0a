"""The probes of connected workers."""

import pytest

from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.messages import Heartbeat


def test_worker_that_disconnects_before_the_tick_is_not_probed():
    registry = WorkerRegistry()
    for name in ("leaving", "staying"):
        registry.add_worker(name)
    registry.advance_clock(0.5)
    for name in ("leaving", "staying"):
        registry.await_replies({name: 0.0})
    registry.remove_worker("leaving")
    assert registry.start_probes() == ["staying"]


@pytest.mark.parametrize(("delays", "is_late"), [([3.0, 3.0, 0.0] * 3, True), ([1.5] * 9, False)])
def test_pauses_do_not_raise_the_timeout_of_a_link_but_its_own_delay_does(delays, is_late):
    registry = WorkerRegistry()
    registry.add_worker("worker")
    for seconds in delays:
        probed_at = registry.now
        registry.advance_clock(seconds)
        registry.record_heartbeat("worker", Heartbeat(probed_at=probed_at))
    for _ in range(20):
        registry.advance_clock(0.025)
        registry.await_replies({"worker": 0.0})
        registry.start_probes()
    assert (registry.get_liveness("worker") is Liveness.LATE) == is_late
