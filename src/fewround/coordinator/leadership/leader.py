"""One leadership: its repository, core and jobs, and the check that its store is current."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Coroutine, Mapping
from contextlib import suppress
from contextvars import Context
from enum import IntEnum, auto
from functools import partial
from itertools import islice
from typing import Any, Literal, TypeVar

import structlog
from msgspec.structs import replace

from fewround import __version__
from fewround.coordinator.background import log_errors
from fewround.coordinator.commits.hashing.deferred import DeferredComparisons
from fewround.coordinator.commits.steps import run_commit
from fewround.coordinator.commits.uploads import Uploads
from fewround.coordinator.connections.connection import WorkerConnection
from fewround.coordinator.connections.worker_settings import WorkerSettings
from fewround.coordinator.core.events import (
    DrainingChanged,
    MessageReceived,
    SnapshotCommitted,
    TimeElapsed,
    WorkerConnected,
    WorkerDisconnected,
)
from fewround.coordinator.core.worker_registry import LATE_SECONDS, Liveness
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.block_states import BlockStates
from fewround.coordinator.inventories.members import MemberRecorder
from fewround.coordinator.jobs.service import JobService
from fewround.coordinator.leadership.acknowledgements import Acknowledgements
from fewround.coordinator.leadership.standby import DatasetCaches
from fewround.coordinator.runs.service import RunService
from fewround.coordinator.shared.service import SharedDatasets
from fewround.errors import abbreviate_names
from fewround.lru import LruCache
from fewround.placement.zones import has_zones
from fewround.protocol.api import FINAL_STATES, ClusterStatus, WorkerStatus
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import StoreRevision
from fewround.protocol.messages import (
    MAXIMUM_RECONNECT_SECONDS,
    AttachmentChunk,
    AttachmentRequest,
    Contribution,
    CoordinatorMessage,
    DirectoryReply,
    Heartbeat,
    LeaderState,
    LeaderStateRequest,
    ListingReply,
    OutputReply,
    OwnRanges,
    Registration,
    RegistrationRequest,
    RevisionReply,
    Scan,
    ScanReply,
    ShareReport,
    WorkerMessage,
)
from fewround.store.interface import StoreError
from fewround.store.repository import Repository
from fewround.store.revision_file import REVISION_FILE_NAME, RevisionFile

_TICK_SECONDS = 0.025
# The core's clock advances by at most this much per tick, so that a busy or paused coordinator
# does not mistake its own delay for the silence of its workers.
_MAXIMUM_TICK_SECONDS = 0.1
_BROADCAST_BATCH_SIZE = 32
_BUSY_BROADCAST_BATCH_SIZE = 12  # while jobs are active, the state may change in every tick
_REFUSED_COMMIT_COUNT = 16
_ACCEPTED_COMMIT_COUNT = 4
_PREPARATION_DELAY_SECONDS = 0.01  # the commit's response is sent first
_STOP_TIMEOUT_SECONDS = 1.0  # for saving the jobs' replies
RECONNECT_GRACE_SECONDS = 2 * MAXIMUM_RECONNECT_SECONDS

_Result = TypeVar("_Result")

logger = structlog.get_logger()


class Access(IntEnum):
    """What a leadership may serve. Only a node that saw a later state can reveal an old store."""

    NONE = auto()
    STATUS = auto()  # only the status: every running worker has had time to report its revision
    CURRENT = auto()  # all requests: a worker or an operator has also confirmed the store


class Leader:
    """`listening_since` is the monotonic time from which workers could connect.

    `live_terms` are the leaderships that this process has held or followed, by term id.
    """

    def __init__(
        self,
        name: str,
        repository: Repository,
        connections: Mapping[str, WorkerConnection],
        listening_since: float,
        revision_file: RevisionFile,
        caches: DatasetCaches,
        live_terms: Mapping[str, StoreRevision] | None = None,
    ) -> None:
        self.repository = repository
        plans = caches.take_plans(repository)
        self.driver = Driver(repository.epoch, self._send_message, plans.locations)
        self.driver.core.planner.inherit_plans(plans.planner)
        self._tasks = asyncio.TaskGroup()
        self.shared = self.driver.shared = SharedDatasets(
            repository, self.driver, self._send_message, self._create_task, self.check_serving
        )
        self.commit_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.deferred_comparisons = DeferredComparisons(
            repository, self.driver, caches.hash_samples, self.commit_locks
        )
        self.jobs = JobService(
            repository,
            self.driver,
            self._create_task,
            partial(run_commit, self),
            self.deferred_comparisons,
        )
        self.runs = RunService(
            repository,
            self.jobs,
            self._create_task,
            partial(run_commit, self),
            self.check_serving,
        )
        for dataset, (_, head) in plans.logs.items():
            self.jobs.begin_assignment_log(dataset, head)
        self.hash_samples = caches.hash_samples
        self.replicas = caches.replicas
        self.under_replicated_counts: dict[str, int] = {}  # by dataset, at its last count
        self.missing_counts: dict[str, int | None] = {}
        self.single_zone_counts: dict[str, int | None] = {}
        self.workers = WorkerSettings(repository)
        self.driver.handle_event(DrainingChanged(self.workers.draining_workers))
        self.refused_commits = LruCache[tuple[str, str], CommitOutcome](_REFUSED_COMMIT_COUNT)
        self.accepted_commits = LruCache[tuple[str, str], CommitOutcome](_ACCEPTED_COMMIT_COUNT)
        self.uploads = Uploads()
        self.block_states = BlockStates(repository)
        self.listing_lock = asyncio.Lock()  # a list of files can take hundreds of megabytes
        self.members = MemberRecorder(repository)
        self.admission_count = 0
        self._name = name
        self._connections = connections
        self._revision_file = revision_file
        self.listening_since = listening_since
        self._admitted: dict[str, WorkerConnection] = {}
        self.acknowledgements = Acknowledgements(
            repository, self.workers, self._list_followers, self._send_message
        )
        self._newer_node = repository.newer_node  # a node that has seen a later state of the store
        self._has_later_revision = bool(self._newer_node)  # or else this leadership has ended
        self._access = Access.NONE
        self._live_terms = live_terms or {}
        self._is_failover = False  # one of `live_terms` has served, and this store continues it
        self._reporting_workers: set[str] = set()  # those that have saved any revision
        self._slow_workers: set[str] = set()  # as last logged
        self._is_ended = False
        self._leader_state: LeaderState | None = None
        # The admitted workers that lack `_leader_state`, from the one that has waited longest.
        self._outdated_workers: dict[str, None] = {}

    async def run(self) -> None:
        """Serve until the store fails or the task is cancelled."""
        async with self._tasks:
            if self._newer_node:
                logger.error("store_behind", newer_node=self._newer_node)
            self._check_revision(self._revision_file.latest, f"coordinator {self._name}")
            for connection in self._connections.values():
                connection.send_message(RegistrationRequest())
            self._create_task(self.acknowledgements.maintain_quorum(lambda: self.is_serving))
            try:
                await self._run_clock()
            except asyncio.CancelledError:
                was_serving, self._is_ended = self.is_serving, True
                with suppress(TimeoutError):
                    await asyncio.wait_for(self.jobs.save_progress(), _STOP_TIMEOUT_SECONDS)
                if was_serving:
                    with suppress(StoreError, TimeoutError):
                        async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                            await self.acknowledgements.save_shutdown_quorum()
                raise
            finally:
                self._is_ended = True

    @property
    def is_serving(self) -> bool:
        return self._is_confirmed and not (self._has_later_revision or self._is_ended)

    def check_serving(self, access: Access = Access.CURRENT) -> None:
        """Raise `ApiError` unless this leadership has `access`."""
        if self._is_ended:
            raise ApiError("not_leader", "the leadership has ended")
        if self._newer_node:
            raise ApiError(
                "store_behind",
                f"The store is older than the state that {self._newer_node} has seen, so it "
                "may lack jobs and commits. Start the coordinator on the current store, or stop "
                "it and run `fewround store restore`. If that node came from another cluster, "
                f"delete {REVISION_FILE_NAME} in its state directory, restart it, and restore "
                "with `--accept-current`.",
            )
        if self._has_later_revision:
            raise ApiError("not_leader", "a node has seen a later state of the store")
        if self._access < access:
            message = "waiting for a quorum of the workers to confirm that the store is current"
            if self._access is Access.STATUS:
                if absent := self.acknowledgements.quorums[-1].workers - self._reporting_workers:
                    message += f"; these have not reported: {abbreviate_names(sorted(absent))}"
                message += "; if no more will connect, run `fewround store confirm`"
            raise ApiError("starting", message)

    async def accept_confirmation(self) -> None:
        """Apply an operator's statement that the store is current, and the absent workers gone."""
        await self.acknowledgements.reset_quorum()
        self.check_serving(Access.STATUS)
        self.confirm_store()

    def confirm_store(self) -> None:
        """Serve everything for the rest of this leadership, unless a node reports a later revision.

        The confirmation is not saved, because an old copy of the store would contain it too.
        """
        if not self._is_confirmed:
            self._access = Access.CURRENT
            logger.info("serving", worker_count=len(self._admitted))
            if self.workers.has_unsaved_zones:
                self._create_task(self.workers.save_zones())
            self.jobs.resume_jobs()
            self.runs.resume_runs()

    def handle_message(
        self, connection: WorkerConnection, message: WorkerMessage, byte_count: int
    ) -> None:
        if self._is_ended:
            return
        is_admitted = self._admitted.get(connection.name) is connection
        if isinstance(message, (Contribution, Heartbeat)):  # the most frequent ones first
            if is_admitted:
                self.driver.handle_message(MessageReceived(connection.name, message), byte_count)
            return
        if is_admitted:  # a worker sends no heartbeat while it sends any other message
            self.driver.core.registry.record_message(connection.name)
        if isinstance(message, RevisionReply):
            if is_admitted:
                self.acknowledgements.record_reply(connection.name, message.revision)
        elif isinstance(message, Registration):
            if not is_admitted:
                self._admit_worker(connection, message)
        elif isinstance(message, OwnRanges):  # it precedes the registration
            self._record_own_ranges(connection.name, message)
        elif isinstance(message, ListingReply | ShareReport):
            if is_admitted:
                self.shared.handle_message(connection.name, message)
        elif isinstance(message, OutputReply | DirectoryReply):
            self.jobs.outputs.record_reply(connection.name, message)
        elif isinstance(message, AttachmentRequest):
            connection.send_message(AttachmentChunk.from_request(message))
        elif isinstance(message, LeaderStateRequest):
            if is_admitted and (leader_state := self._update_leader_state()):
                connection.send_message(leader_state)
        elif is_admitted:
            self.driver.handle_message(MessageReceived(connection.name, message), byte_count)
            if isinstance(message, ScanReply) and self.is_serving:
                self._record_member(message.dataset, connection.name)

    def drop_connection(self, connection: WorkerConnection) -> None:
        if self._admitted.get(connection.name) is connection:
            del self._admitted[connection.name]
            self._outdated_workers.pop(connection.name, None)
            self.shared.remove_worker(connection.name)
            self.acknowledgements.record_disconnection()
            self.driver.handle_event(WorkerDisconnected(connection.name))

    def broadcast_leader_state(self) -> None:
        """Start to tell the workers of a change in the store's revision or in the active jobs.

        One batch is sent now and one in each tick, so that no request waits for all of them.
        """
        if leader_state := self._update_leader_state():
            size = _BUSY_BROADCAST_BATCH_SIZE if self.jobs.active else _BROADCAST_BATCH_SIZE
            for worker in list(islice(self._outdated_workers, size)):
                del self._outdated_workers[worker]
                self._admitted[worker].send_message(leader_state)

    def prepare_snapshot(self, dataset: str, snapshot_id: str) -> None:
        """Start to assign a new snapshot's blocks, while the client submits the job for it."""

        async def prepare_plan() -> None:
            await asyncio.sleep(_PREPARATION_DELAY_SECONDS)
            snapshot = await self.repository.load_snapshot(dataset, snapshot_id)
            self.driver.handle_event(SnapshotCommitted(snapshot))

        if not self._is_ended:
            self._create_task(log_errors("plan", prepare_plan))

    def describe_cluster(self) -> ClusterStatus:
        core = self.driver.core
        task_counts, draining = core.count_tasks(), self.workers.draining_workers
        return ClusterStatus(
            leader=self._name,
            epoch=core.epoch,
            version=__version__,
            is_store_confirmed=self._is_confirmed,
            workers=[
                WorkerStatus(
                    name,
                    _WORKER_STATES[core.registry.get_liveness(name)],
                    task_counts[name],
                    self.workers.zones.get(name),
                    name in draining,
                    name in core.registry.slow_workers,
                    self._admitted[name].credentials.address if name in self._admitted else None,
                    core.registry.get_silent_seconds(name),
                    core.registry.speeds.get(name),
                )
                for name in sorted(self.list_members() | self._admitted.keys())
            ],
            jobs=[
                self.jobs.get_status(job.job_id)
                for job in self.repository.jobs.values()
                if job.status not in FINAL_STATES
            ],
            datasets=sorted(self.repository.datasets),
            under_replicated_counts={
                name: self.under_replicated_counts.get(name)
                for name, dataset in sorted(self.repository.datasets.items())
                if dataset.latest_snapshot
            },
            missing_counts={
                name: self.missing_counts.get(name)
                for name, dataset in sorted(self.repository.datasets.items())
                if dataset.latest_snapshot and not dataset.shared
            },
            single_zone_counts={
                name: self.single_zone_counts.get(name)
                for name, dataset in sorted(self.repository.datasets.items())
                if dataset.latest_snapshot and has_zones(dataset, self.workers.zones)
            },
            key_versions={name: x.key_version for name, x in self.repository.datasets.items()},
        )

    def list_members(self) -> set[str]:
        return {name for dataset in self.repository.datasets.values() for name in dataset.members}

    @property
    def _is_confirmed(self) -> bool:
        return self._access is Access.CURRENT

    def _create_task(self, coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        """Its failure closes `_tasks` at once, whereas `run` resumes in a later iteration."""

        def record_failure(task: asyncio.Task[_Result]) -> None:
            self._is_ended |= not task.cancelled() and task.exception() is not None

        task = self._tasks.create_task(coroutine, context=Context())  # not that of a request
        task.add_done_callback(record_failure)
        return task

    async def _run_clock(self) -> None:
        tick_time = time.monotonic()
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            elapsed, tick_time = time.monotonic() - tick_time, time.monotonic()
            self.driver.handle_event(TimeElapsed(min(elapsed, _MAXIMUM_TICK_SECONDS)))
            if not self._is_confirmed:
                self._update_access()
            if self.is_serving:
                self.shared.update_datasets()
                self.jobs.attempts.record_task_progress(self.driver.core.jobs)
            self.broadcast_leader_state()
            self._log_slow_workers()

    def _log_slow_workers(self) -> None:
        known, self._slow_workers = (
            self._slow_workers,
            self.driver.core.registry.slow_workers.list_workers(),
        )
        for name in self._slow_workers - known:
            logger.warning("worker_slow", worker=name)
        for name in (known - self._slow_workers) & self._admitted.keys():
            logger.info("worker_recovered", worker=name)

    def _admit_worker(self, connection: WorkerConnection, registration: Registration) -> None:
        self._check_revision(registration.store_revision, f"worker {connection.name}")
        if not self._has_later_revision:
            self._admitted[connection.name] = connection
            self.admission_count += 1
            if self.workers.record_zone(connection.name, registration.zone) and self.is_serving:
                self._create_task(self.workers.save_zones())
            # Workers get revisions only from a leader that serves.
            seen = registration.store_revision
            if seen:
                self._reporting_workers.add(connection.name)
            if seen and seen.term_id in self._live_terms:
                followed = self._live_terms.values()
                self._is_failover |= all(map(self.repository.has_revision, followed))
            self.acknowledgements.record_connection(connection.name)
            self._outdated_workers[connection.name] = None
            self.shared.add_worker(connection.name, registration)
            if self.is_serving and registration.shared_datasets:  # before its first scan
                self.shared.update_datasets()
            self.driver.handle_event(
                WorkerConnected(
                    connection.name, registration.cached_block_ids, registration.cache_row_count
                )
            )

    def _record_member(self, name: str, worker: str) -> None:
        if name not in self.repository.datasets:
            return
        inventory = self.driver.core.get_locations(name).inventories.get(worker)
        if inventory and self.members.is_candidate(name, worker, inventory):
            record_inventory = partial(self.members.record_inventory, name, worker, inventory)
            self._create_task(log_errors("members", record_inventory))

    def _record_own_ranges(self, worker: str, report: OwnRanges) -> None:
        """Once this leader has assigned rows, a worker that connects knows no better."""
        locations = self.driver.core.get_locations(report.dataset)
        locations.record_own_ranges(worker, report, overrides=not self._is_confirmed)

    def _check_revision(self, store_revision: StoreRevision | None, node: str) -> None:
        if store_revision and self.repository.is_behind(store_revision):
            self._has_later_revision = True
            self._create_task(self._record_later_revision(node))

    async def _record_later_revision(self, node: str) -> None:
        """Stop serving, or end this leadership if the revision is a later leader's."""
        await self.repository.confirm_leadership()
        for job in self.jobs.active.values():
            job.task.cancel()
        await self.repository.save_newer_node(node)
        if not self._newer_node:
            self._newer_node = self.repository.newer_node
            logger.error("store_behind", newer_node=self._newer_node)

    def _update_access(self) -> None:
        if self._has_later_revision or not self._has_messages_from_running_workers():
            self._access = Access.NONE
        elif not (self._admitted and (self._is_failover or self._has_quorum())):
            self._access = Access.STATUS
        else:
            self.confirm_store()

    def _has_quorum(self) -> bool:
        """Return whether the workers that have reported include one that saved each write.

        A worker that has lost its state directory does not count.
        """
        return self.acknowledgements.can_confirm_store(self._reporting_workers)

    def _list_followers(self) -> set[str]:
        return set(self.driver.core.registry.list_workers(Liveness.READY, Liveness.LATE))

    def _has_messages_from_running_workers(self) -> bool:
        members = self.list_members()
        if members and members <= self._admitted.keys():
            return True
        has_all_replies = len(self._admitted) == len(self._connections)
        return time.monotonic() > self.listening_since + RECONNECT_GRACE_SECONDS and (
            has_all_replies or self.driver.core.registry.now > LATE_SECONDS
        )

    def _update_leader_state(self) -> LeaderState | None:
        """Return None unless the store is known to be current."""
        if not self._is_confirmed or self._has_later_revision:
            return None
        store_revision, job_ids = self.repository.store_revision, self.jobs.active.keys()
        known = self._leader_state
        if (
            known is None
            or known.store_revision != store_revision
            or job_ids != known.active_job_ids
        ):
            self._leader_state = LeaderState(store_revision, frozenset(job_ids))
            self._outdated_workers |= dict.fromkeys(self._admitted)
            self._revision_file.record_revision(store_revision)
        return self._leader_state

    def _send_message(self, worker: str, message: CoordinatorMessage) -> int:
        if isinstance(message, Scan):
            dataset = self.repository.datasets.get(message.dataset)
            if dataset and dataset.table_state.mappings and not dataset.shared:
                message = replace(message, table_mappings=dataset.table_state.mappings)
            leader_state = self._update_leader_state()
            if leader_state and worker in self._outdated_workers:
                del self._outdated_workers[worker]
                message = replace(message, leader_state=leader_state)
        return self._admitted[worker].send_message(message)


_WORKER_STATES: dict[Liveness | None, Literal["ready", "late", "missing"]] = {
    Liveness.READY: "ready",
    Liveness.LATE: "late",
    Liveness.SILENT: "late",
    None: "missing",
}
