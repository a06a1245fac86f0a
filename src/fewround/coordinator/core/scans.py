"""The scans in progress, and which jobs share one. See journal/leader-messages.md."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Mapping, Set

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
    InventoriesRequested,
    JobOpened,
    ReportInventories,
    Send,
)
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.messages import ScanReply

# The jobs of a dataset send this many scan requests at once, and as many in each further second.
# Beyond that rate, a job shares the latest scan.
_REQUESTS_PER_SECOND = 100


class Scans:
    """A job's scan only finds holders, so a recent one serves it until some rows have none."""

    def __init__(self, registry: WorkerRegistry, locations: Mapping[str, BlockLocations]) -> None:
        self.by_job: dict[str, InventoryScan] = {}
        # By dataset and worker, the highest scan id that it has answered on its connection.
        self.answered_ids: defaultdict[str, dict[str, int]] = defaultdict(dict)
        self._registry = registry
        self._locations = locations
        self._scan_ids = itertools.count(1)
        self._requested: dict[str, InventoryScan] = {}  # by request id; they belong to no job
        self._job_counts: Counter[InventoryScan] = Counter()  # of the values of `by_job`
        self._latest: dict[str, InventoryScan] = {}  # by dataset, the last one of all workers
        self._partial: dict[str, InventoryScan] = {}  # likewise, of those that another has missed
        self._omitted_workers: dict[str, set[str]] = {}  # by dataset, of its last requested scan
        self._exhausted_until: defaultdict[str, float] = defaultdict(float)  # by dataset
        # By job whose scan began before it opened, a scan id from the time of its opening.
        self._opening_ids: dict[str, int] = {}

    def request_inventories(self, event: InventoriesRequested) -> list[Send]:
        scan = self._requested[event.request_id] = InventoryScan(
            event.dataset,
            None,
            self._registry,
            self._locations[event.dataset],
            self._scan_ids,
            event.awaited_workers,
            event.table_versions,
            event.waits_for_late_workers,
            event.is_commit,
        )
        return scan.request_all_scans()

    def add_job(self, job: JobOpened) -> list[Send]:
        job_id, dataset = job.job_id, job.snapshot.dataset
        scan = self._latest.get(dataset)
        if job.is_commit:
            self._assign_scan(job_id, self._create_scan(dataset, job_id))
            return []
        if (scanned := self._list_scanned_workers(job)) is not None:
            scan = self._partial.get(dataset)
            if not (scan and scan in self._job_counts and scan.answered == scanned):
                scan = self._partial[dataset] = self._create_scan(dataset, job_id)
                scan.answered.update(scanned)
        elif scan and self._exhausted_until[dataset] > self._registry.now + 1:
            self._opening_ids[job_id] = next(self._scan_ids)
        else:
            scan = self._create_whole_scan(dataset, job_id)
        self._assign_scan(job_id, scan)
        return scan.request_missing_scans()

    def has_earlier_scan(self, job_id: str) -> bool:
        return job_id in self._opening_ids

    def renew_scan(self, job_id: str) -> list[Send]:
        """Give a job that `has_earlier_scan` one that began after its opening."""
        dataset, opening_id = self.by_job[job_id].dataset, self._opening_ids[job_id]
        scan = self._latest.get(dataset)
        if scan is None or scan.first_scan_id < opening_id:
            scan = self._create_whole_scan(dataset, job_id)
        self.remove_job(job_id)
        self._assign_scan(job_id, scan)
        return scan.request_missing_scans()

    def remove_job(self, job_id: str) -> None:
        self._opening_ids.pop(job_id, None)
        self._job_counts[scan := self.by_job.pop(job_id)] -= 1
        if not self._job_counts[scan]:
            del self._job_counts[scan]

    def add_worker(self, worker: str) -> list[Send]:
        """One request for each dataset serves all scans, except those of a table's version."""
        awaited = [*self._requested.values(), *self._job_counts]
        for scan in awaited:
            scan.expect_reply(worker)
        by_dataset = {scan.dataset: scan for scan in awaited}
        scans = [scan for scan in self._requested.values() if scan.needs_own_request(worker)]
        scans += [scan for scan in by_dataset.values() if scan not in scans]
        return [scan.request_scan(worker) for scan in scans]

    def remove_worker(self, worker: str) -> None:
        """No later job shares a scan that it has answered, since it may return with other files."""
        for scan in self._list_scans():
            scan.pending.pop(worker, None)
        for scan_ids in self.answered_ids.values():
            scan_ids.pop(worker, None)
        self._latest = {key: x for key, x in self._latest.items() if worker not in x.answered}

    def record_reply(self, worker: str, reply: ScanReply) -> bool:
        """Return whether a scan may have ended, since it now waits only for suspects."""
        locations = self._locations[reply.dataset]
        self._registry.version += locations.record_scan(worker, reply)
        if worker not in locations.inventories:
            return False
        scan_ids, may_have_ended = self.answered_ids[reply.dataset], False
        scan_ids[worker] = max(reply.scan_id, scan_ids.get(worker, 0))
        for scan in self._list_scans():
            if worker in scan.pending and scan.record_reply(worker, reply):
                may_have_ended |= all(map(self._registry.is_suspect, scan.pending))
        return may_have_ended

    def check_timeouts(self) -> list[Send]:
        scans = (*self._requested.values(), *self._job_counts)
        return [request for scan in scans for request in scan.check_timeouts()]

    def report_complete_scans(self) -> list[ReportInventories]:
        complete = [key for key, scan in self._requested.items() if scan.is_complete()]
        for scan in map(self._requested.__getitem__, complete):
            self._omitted_workers[scan.dataset] = set(scan.pending)
        return [ReportInventories(x, self._requested.pop(x).list_inventories()) for x in complete]

    def is_awaiting_members(self, dataset: str) -> bool:
        """Return whether a requested scan of `dataset` waits only for unresponsive workers."""
        scans = (scan for scan in self._requested.values() if scan.dataset == dataset)
        return any(not scan.is_waiting_for(Liveness.READY) for scan in scans)

    def _list_scanned_workers(self, job: JobOpened) -> Set[str] | None:
        if job.scanned_workers is not None or not job.is_scanned:
            return job.scanned_workers
        connected = self._registry.list_workers(Liveness.READY, Liveness.LATE)
        scanned = self._locations[job.snapshot.dataset].inventories.keys() & connected
        return scanned.difference(self._omitted_workers.get(job.snapshot.dataset, ()))

    def _create_scan(self, dataset: str, job_id: str) -> InventoryScan:
        locations = self._locations[dataset]
        return InventoryScan(dataset, job_id, self._registry, locations, self._scan_ids)

    def _create_whole_scan(self, dataset: str, job_id: str) -> InventoryScan:
        start = max(self._exhausted_until[dataset], self._registry.now)
        request_count = len(self._registry.list_workers(*Liveness))
        self._exhausted_until[dataset] = start + max(request_count, 1) / _REQUESTS_PER_SECOND
        scan = self._latest[dataset] = self._create_scan(dataset, job_id)
        return scan

    def _assign_scan(self, job_id: str, scan: InventoryScan) -> None:
        self.by_job[job_id] = scan
        self._job_counts[scan] += 1

    def _list_scans(self) -> tuple[InventoryScan, ...]:
        """One may occur twice."""
        return *self._requested.values(), *self._job_counts, *self._latest.values()
