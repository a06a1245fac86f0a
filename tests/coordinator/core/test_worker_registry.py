"""The probes of connected workers."""

from fewround.coordinator.core.worker_registry import WorkerRegistry


def test_worker_that_disconnects_before_the_tick_is_not_probed():
    registry = WorkerRegistry()
    for name in ("leaving", "staying"):
        registry.add_worker(name)
    registry.advance_clock(0.5)
    for name in ("leaving", "staying"):
        registry.await_replies({name: 0.0})
    registry.remove_worker("leaving")
    assert registry.start_probes() == ["staying"]
