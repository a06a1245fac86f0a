"""One scan of a dataset on every worker."""

from collections.abc import Iterator, Mapping, Set

from msgspec.structs import replace

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import Send
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.datasets import Inventory, TableFiles
from fewround.protocol.messages import Scan, ScanReply

RETRANSMISSION_SECONDS = 10.0
_MAXIMUM_WAIT_SECONDS = 60.0  # for an awaited worker that keeps reconnecting, and never answers


class InventoryScan:
    """Tracks which workers have scanned the dataset since its creation."""

    def __init__(
        self,
        dataset: str,
        job_id: str | None,
        registry: WorkerRegistry,
        locations: BlockLocations,
        scan_ids: Iterator[int],
        awaited_workers: Set[str] = frozenset(),
        table_versions: Mapping[str, int] | None = None,
        waits_for_late_workers: bool = True,
        is_commit: bool = False,
    ) -> None:
        self.dataset = dataset
        self.pending: dict[str, float] = {}  # by worker, when its scan was first requested
        self.answered: set[str] = set()
        self._job_id, self._is_commit = job_id, is_commit
        self._registry = registry
        self._locations = locations
        self._scan_ids = scan_ids
        self.first_scan_id = next(scan_ids)
        self._awaited_workers = awaited_workers
        self._awaited_states = (Liveness.READY, *[Liveness.LATE] * waits_for_late_workers)
        self._table_versions = table_versions or {}
        self._version_scan_ids: set[int] = set()  # of the requests that have a `table_version`
        self._stated_versions: dict[str, TableFiles | None] = {}  # by worker
        self._created_at = self._retransmitted_at = registry.now

    def expect_reply(self, worker: str) -> None:
        """Wait for the worker's next scan of the dataset, whichever `InventoryScan` requests it."""
        if worker not in self.answered:
            self.pending.setdefault(worker, self._registry.now)

    def request_scan(self, worker: str) -> Send:
        self.expect_reply(worker)
        version = self._locations.versions.get(worker)
        scan_id, table_version = next(self._scan_ids), self._table_versions.get(worker)
        if table_version is not None:
            self._version_scan_ids.add(scan_id)
        fields = scan_id, self.dataset, version, self._job_id, None, table_version
        return Send(worker, Scan(*fields, is_commit=self._is_commit))

    def needs_own_request(self, worker: str) -> bool:
        """Return whether the reply to another scan's request would lack the table's version."""
        return worker in self._table_versions and worker in self.pending

    def list_inventories(self) -> dict[str, Inventory]:
        """Return those of the workers that have answered."""
        known = self._locations.inventories
        return {worker: known[worker] for worker in sorted(self.answered)} | {
            worker: replace(known[worker], stated_version=files)
            for worker, files in self._stated_versions.items()
        }

    def request_all_scans(self) -> list[Send]:
        return [self.request_scan(worker) for worker in self._registry.list_workers(*Liveness)]

    def request_missing_scans(self) -> list[Send]:
        """Return a request for each worker that has neither answered nor been asked."""
        workers, answered = self._registry.list_workers(*Liveness), self.answered
        return [
            self.request_scan(x) for x in workers if x not in answered and x not in self.pending
        ]

    def record_reply(self, worker: str, reply: ScanReply) -> bool:
        """Count the worker as answered if `reply` is a fresh one, and return whether it is.

        A reply counts as lost unless `locations` has its version of the inventory.
        """
        is_fresh = reply.dataset == self.dataset and reply.scan_id > self.first_scan_id
        is_known = reply.version == self._locations.versions.get(worker)
        if not (is_fresh and is_known and worker in self.pending):
            return False
        if worker in self._table_versions:
            if reply.scan_id not in self._version_scan_ids:
                return False
            self._stated_versions[worker] = reply.stated_version
        self.answered.add(worker)
        del self.pending[worker]
        return True

    def check_timeouts(self) -> list[Send]:
        self._registry.await_replies(self.pending)
        if self._registry.now - self._retransmitted_at <= RETRANSMISSION_SECONDS:
            return []
        self._retransmitted_at = self._registry.now
        return [self.request_scan(worker) for worker in self.pending]

    def is_complete(self) -> bool:
        """Return whether only silent workers have not answered, and no awaited one may return."""
        if self.is_waiting_for(*self._awaited_states):
            return False
        return self._registry.now - self._created_at > _MAXIMUM_WAIT_SECONDS or not any(
            map(self._registry.is_recently_heard, self._awaited_workers - self.answered)
        )

    def is_waiting_for(self, *states: Liveness) -> bool:
        return any(self._registry.get_liveness(worker) in states for worker in self.pending)
