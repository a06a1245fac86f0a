"""Detects that a job waits for blocks that a later commit has removed, and that no worker has."""

from collections.abc import Mapping, Sequence, Set
from pathlib import PurePosixPath

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import LatestCommit, Send
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.reasons import list_block_paths
from fewround.coordinator.core.worker_registry import (
    BRIEF_SILENCE_SECONDS,
    Liveness,
    WorkerRegistry,
)
from fewround.protocol.datasets import Snapshot
from fewround.protocol.messages import RowRange, Scan
from fewround.store.records import HeldBlock


class RemovalCheck:
    """A removed block is lost if it has no holder both before and after a scan of every member.

    One scan is not enough: it can miss a file that moves from one worker to another.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        committed_at: float,
        answered_ids: Mapping[str, int],
        registry: WorkerRegistry,
        locations: BlockLocations,
    ) -> None:
        """`answered_ids` is the dataset's item of `Scans.answered_ids`."""
        self._answered_ids = answered_ids
        self._snapshot = snapshot
        self._committed_at = committed_at
        self._registry = registry
        self._locations = locations
        self._unreachable: Sequence[RowRange] = ()
        self._commit: LatestCommit | None = None
        self._block_ids: set[str] = set()  # removed, and with rows that have no holder
        self._first_scan_id = 0  # of the scans that were requested after `_block_ids` last grew
        self._grown_at = 0.0  # when `_block_ids` last grew

    @property
    def _scanned_workers(self) -> set[str]:
        """Those that answered a scan from `_first_scan_id` on, on their current connection."""
        return {name for name, x in self._answered_ids.items() if x >= self._first_scan_id}

    def record_unreachable_rows(
        self, unreachable: Sequence[RowRange], commit: LatestCommit, job_scan: InventoryScan
    ) -> list[Send]:
        """`unreachable` must be a new object whenever a holder has changed."""
        if unreachable is self._unreachable and commit is self._commit:
            return []
        self._unreachable, self._commit = unreachable, commit
        removed = (rows for rows in unreachable if rows[0] not in commit.blocks)
        previous_ids = self._block_ids
        self._block_ids = {
            rows[0]
            for rows, holders in self._locations.find_holders(removed)
            if self._locations.retired_workers.issuperset(holders)
        }
        if self._block_ids <= previous_ids:
            return []
        instructions = job_scan.request_all_scans()
        scans = (each.message for each in instructions if isinstance(each.message, Scan))
        self._first_scan_id = min((scan.scan_id for scan in scans), default=0)
        self._grown_at = self._registry.now
        return instructions

    def find_lost_blocks(self) -> Set[str]:
        commit = self._commit
        if not (self._block_ids and commit):
            return frozenset()
        workers = {*commit.members, *self._registry.list_workers(Liveness.READY, Liveness.LATE)}
        if not workers <= self._scanned_workers:
            return frozenset()
        paths = set(list_block_paths(self._snapshot, self._block_ids))
        is_certain = all(self._has_complete_inventory(name, paths, commit) for name in workers)
        return self._block_ids if is_certain else frozenset()

    def _has_complete_inventory(self, worker: str, paths: Set[str], commit: LatestCommit) -> bool:
        """Return False if the worker may have a block of `paths` that its inventory lacks."""
        inventory = self._locations.inventories[worker]
        return (
            self._registry.get_liveness(worker) is Liveness.READY
            and not inventory.stall_reason
            and all(
                problem.is_content_invalid and problem.path not in paths and problem.path != "."
                for problem in inventory.problems
            )
            # A volume that is not mounted looks like an empty directory.
            and (bool(inventory.files) or not commit.has_holder(worker))
            and not self._may_lack_volume(worker, dict(inventory.empty_directories))
        )

    def _may_lack_volume(self, worker: str, empty_directories: Mapping[str, float]) -> bool:
        """Return whether an empty directory above a removed block may be a mount point.

        Deleting a file updates its directory's modification time, so a directory that is older than
        the snapshot never had it. A later one may be a new mount point, so it counts briefly.
        So does an old one of a worker that is no holder: the block may have moved away from it.
        """
        is_recent = self._registry.now - self._grown_at <= BRIEF_SILENCE_SECONDS
        entries = self._snapshot.table.entries.create_view(HeldBlock)
        blocks = map(entries.get, self._block_ids if empty_directories else ())
        return any(
            is_recent or (worker in block.holders and empty_directories[path] < self._committed_at)
            for block in filter(None, blocks)
            for path in empty_directories.keys() & map(str, PurePosixPath(block.path).parents)
        )
