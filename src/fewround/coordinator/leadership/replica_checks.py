"""The leader's count of under-replicated blocks between commits, for its status and metrics.

The same scan lets the workers prepare the registered models for the rows that they gain.
"""

import asyncio
import time
from typing import NoReturn

from fewround.coordinator.core.events import MembersChanged
from fewround.coordinator.core.worker_registry import Liveness
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.models import records

_POLL_SECONDS = 1.0
_SCAN_INTERVAL_SECONDS = 300.0  # a disk can lose files while its worker stays connected
_MAXIMUM_CHANGE_DELAY_SECONDS = 30.0  # longer than a night's jobs, but not than a delayed one
# Indexing the loss of a copy takes 0.1 ms, and so does its return, for which a commit would wait.
_MAXIMUM_INDEXED_LOSS_COUNT = 2**17


async def check_replicas(leader: Leader) -> NoReturn:
    """Count periodically, after a refused commit, and when the workers have changed for two polls.

    Open jobs postpone a periodic count by at most another `_SCAN_INTERVAL_SECONDS`, and any other
    by at most `_MAXIMUM_CHANGE_DELAY_SECONDS`.
    """
    observed: object = None
    checked: dict[str, tuple[object, float]] = {}  # by dataset: the state, and the next scan time
    change_times: dict[str, float] = {}  # by dataset, of the first change since its last count
    start_time = time.monotonic()
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        responsive = leader.driver.core.registry.list_workers(Liveness.READY, Liveness.LATE)
        workers = leader.admission_count, frozenset(responsive)
        is_idle, observed = workers == observed and not leader.jobs.active, workers
        for name in list(leader.repository.datasets):
            known, scan_time = checked.get(name, (None, start_time + _SCAN_INTERVAL_SECONDS))
            scan_time += _SCAN_INTERVAL_SECONDS if leader.jobs.active else 0.0
            state = workers, leader.repository.get_failure_time(name, "refused_commit")
            if state != known:
                change_time = change_times.setdefault(name, time.monotonic())
                scan_time = min(scan_time, change_time + _MAXIMUM_CHANGE_DELAY_SECONDS)
            else:
                change_times.pop(name, None)
            is_due = (is_idle and state != known) or time.monotonic() > scan_time
            if is_due and leader.is_serving and await _update_count(leader, name):
                checked[name] = state, time.monotonic() + _SCAN_INTERVAL_SECONDS
                change_times.pop(name, None)
                if state != known:
                    await _announce_plan(leader, name)


async def _announce_plan(leader: Leader, name: str) -> None:
    repository, dataset = leader.repository, leader.repository.datasets[name]
    if dataset.latest_snapshot and not dataset.shared and records.list_models(repository, name):
        snapshot = await repository.load_snapshot(name, dataset.latest_snapshot)
        if repository.datasets.get(name) is dataset:
            leader.driver.handle_event(MembersChanged(snapshot, dataset.members))


async def _update_count(leader: Leader, name: str) -> bool:
    """Return False if a commit has intervened. No commit waits for this function's scan."""
    repository, dataset = leader.repository, leader.repository.datasets[name]

    def is_current() -> bool:
        return repository.datasets[name] is dataset and not leader.commit_locks[name].locked()

    if not (dataset.latest_snapshot and is_current()):
        return is_current()
    blocks = await repository.load_blocks(dataset)
    inventories = await leader.driver.scan_dataset(name)
    if not is_current():
        return False
    file_count = sum(len(inventory.files) for inventory in inventories.values())
    loss_count = len(blocks) * dataset.replica_count - file_count
    single_zone_count = None
    if loss_count > _MAXIMUM_INDEXED_LOSS_COUNT:
        block_count = -(-loss_count // dataset.replica_count)  # a lower bound
        missing_count = max(len(blocks) - file_count, 0) or None  # likewise
    else:
        changes = await leader.replicas.compare_disks(repository, name, inventories)
        block_count = await asyncio.to_thread(changes.count_under_replicated)
        missing_count = await asyncio.to_thread(changes.count_missing)
        keys = await leader.replicas.find_single_zone_blocks(changes, leader.workers.zones)
        single_zone_count = None if keys is None else len(keys)
    if is_current():
        leader.under_replicated_counts[name] = block_count
        leader.missing_counts[name] = missing_count
        leader.single_zone_counts[name] = single_zone_count
    return is_current()
