"""The check for a forgotten commit, which precedes the acceptance of a job."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from fewround.coordinator import catalog
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.driver import Driver
from fewround.coordinator.inventories.new_files import NewFileFinder
from fewround.coordinator.inventories.uncommitted import (
    Uncommitted,
    describe_uncommitted,
    find_plain_changes,
    find_table_changes,
    has_other_logs,
)
from fewround.errors import Reason, create_reason
from fewround.node import shield_operation
from fewround.protocol.datasets import Inventory
from fewround.protocol.messages import MAXIMUM_RECONNECT_SECONDS
from fewround.store.repository import Repository

_RECONNECTION_SECONDS = MAXIMUM_RECONNECT_SECONDS + 0.25
_POLL_SECONDS = 0.02
_CLOCK_POLL_SECONDS = 0.25


@dataclass(frozen=True, slots=True)
class CheckResult:
    scanned_workers: frozenset[str] | None = None  # None if no check was needed
    refusal: Reason | None = None
    # With uncommitted changes, the scans that show them, and the snapshot that lacks them.
    inventories: Mapping[str, Inventory] | None = None
    snapshot_id: str | None = None


class SubmissionCheck:
    """It covers the workers that answer. An accepted job has its snapshot, whatever follows."""

    def __init__(self, repository: Repository, driver: Driver) -> None:
        self._repository, self._driver = repository, driver
        self._created_at = time.monotonic()
        # By dataset and `deleted_sequence`, since a deletion resets the committed ids.
        self._finders: defaultdict[tuple[str, int], NewFileFinder] = defaultdict(NewFileFinder)
        self._scan_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by dataset
        self._next_scans: dict[str, asyncio.Task[dict[str, Inventory]]] = {}  # not yet begun

    async def check_dataset(self, name: str, delay_timeout: float) -> CheckResult:
        """Return a refusal if a worker has a new file, or a later version of a table."""
        dataset = self._repository.datasets[name]
        if dataset.require_deliveries or dataset.latest_snapshot is None:
            return CheckResult()
        if dataset.shared and self._driver.shared:
            return CheckResult(
                refusal=await self._driver.shared.check_location(name, delay_timeout)
            )
        await self._wait_for_reconnections(set(dataset.members))
        if (scanned := await self._wait_for_scan(name, SILENT_SECONDS + delay_timeout)) is None:
            message = (
                f"Workers are still listing and hashing the files of dataset {name!r}. Check their "
                f"disks, or pass `--snapshot {dataset.latest_snapshot}` to fit without the check "
                "for uncommitted files."
            )
            return CheckResult(refusal=create_reason("unreachable_blocks", message, [name]))
        inventories = {worker: item for worker, item in scanned.items() if not item.stall_reason}
        return await self._check_inventories(name, inventories)

    async def update_result(self, name: str, result: CheckResult) -> CheckResult:
        """Return `result` for the latest snapshot, since a commit may have followed its refusal."""
        while result.inventories and result.snapshot_id != self._get_latest_snapshot(name):
            result = await self._check_inventories(name, result.inventories)
        return result

    async def _wait_for_scan(self, name: str, timeout: float) -> dict[str, Inventory] | None:
        """Return None after `timeout` on the core's clock, which omits this process's pauses."""
        registry = self._driver.core.registry
        scan, deadline = asyncio.create_task(self._scan_dataset(name)), registry.now + timeout
        try:
            while not scan.done() and registry.now <= deadline:
                await asyncio.wait([scan], timeout=_CLOCK_POLL_SECONDS)
            return scan.result() if scan.done() else None
        finally:
            scan.cancel()

    async def _scan_dataset(self, name: str) -> dict[str, Inventory]:
        """Return a scan that begins after this call. The calls during one scan share the next."""

        async def run_next_scan() -> dict[str, Inventory]:
            async with self._scan_locks[name]:
                del self._next_scans[name]
                return await self._driver.scan_dataset(name, waits_for_late_workers=False)

        if name not in self._next_scans:
            self._next_scans[name] = asyncio.create_task(run_next_scan())
        return await shield_operation(self._next_scans[name])

    def _get_latest_snapshot(self, name: str) -> str | None:
        return catalog.get_dataset(self._repository, name).latest_snapshot

    async def _check_inventories(
        self, name: str, inventories: Mapping[str, Inventory]
    ) -> CheckResult:
        snapshot_id = self._get_latest_snapshot(name)
        refusal = await self._find_changes(name, inventories)
        return CheckResult(
            frozenset(inventories), refusal, inventories if refusal else None, snapshot_id
        )

    async def _wait_for_reconnections(self, members: set[str]) -> None:
        """A running worker connects to a restarted coordinator within `_RECONNECTION_SECONDS`."""
        registry = self._driver.core.registry
        while time.monotonic() - self._created_at < _RECONNECTION_SECONDS:
            if members <= registry.list_known_workers():
                return
            await asyncio.sleep(_POLL_SECONDS)

    async def _find_changes(self, name: str, inventories: Mapping[str, Inventory]) -> Reason | None:
        dataset = catalog.get_dataset(self._repository, name)
        snapshot = await self._repository.load_snapshot(name, dataset.latest_snapshot or "")
        committed_ids = await self._repository.load_committed_ids(name)
        finder = self._finders[name, dataset.deleted_sequence]
        candidates = await finder.list_new_files(inventories, committed_ids, snapshot)
        has_new_logs = has_other_logs(dataset.table_state, inventories)
        if not (candidates or has_new_logs or any(item.problems for item in inventories.values())):
            return None
        dataset = catalog.get_dataset(self._repository, name)  # a commit may have just ended
        blocks = await self._repository.load_blocks(dataset)
        committed_ids = await self._repository.load_committed_ids(name)

        def list_changes() -> list[Uncommitted]:
            changes = find_plain_changes(dataset, blocks, committed_ids, inventories, candidates)
            return changes + (
                find_table_changes(dataset, blocks, inventories) if has_new_logs else []
            )

        changes = await asyncio.to_thread(list_changes)
        return describe_uncommitted(dataset, changes) if changes else None
