"""A coordinator through its periods as leader and as standby."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

import structlog
from msgspec.structs import replace

from fewround.configuration import CoordinatorConfiguration
from fewround.coordinator.access.audit import RejectionLog, audit_logger
from fewround.coordinator.access.tokens import (
    Submitter,
    authenticate_worker,
    list_tokens,
    select_listed_tokens,
)
from fewround.coordinator.background import LEADERSHIP_ERRORS, repeat_after_errors
from fewround.coordinator.connections.connection import WorkerConnection
from fewround.coordinator.connections.rejected_workers import RejectedWorkers
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.errors import ApiError
from fewround.coordinator.leadership.handover import Handover
from fewround.coordinator.leadership.leader import Access, Leader
from fewround.coordinator.leadership.live_terms import observe_terms
from fewround.coordinator.leadership.replica_checks import check_replicas
from fewround.coordinator.leadership.retention import expire_jobs, write_checkpoints
from fewround.coordinator.leadership.standby import DatasetCaches
from fewround.node import add_redacted_tokens, sleep_before_retry
from fewround.protocol.api import ClusterStatus
from fewround.protocol.datasets import StoreRevision
from fewround.protocol.messages import (
    OwnRanges,
    RegistrationRequest,
    WorkerMessage,
)
from fewround.store.interface import (
    LeadershipLostError,
    Store,
    StoreFormatError,
)
from fewround.store.repository import Repository
from fewround.store.revision_file import REVISION_FILE_NAME, RevisionFile

_TERM_RETRY_SECONDS = 0.2
_IDLE_POLL_SECONDS = 0.25
_SUBMISSION_SECONDS = 2.5  # a submission that has waited for the same scan is then a job

logger = structlog.get_logger()


class Coordinator:
    """Workers connect to standbys too, so a new leader needs no new connections."""

    def __init__(self, configuration: CoordinatorConfiguration, store: Store) -> None:
        self.configuration = configuration
        self.leader: Leader | None = None
        self.rejections = RejectionLog()
        self.rejected_workers = RejectedWorkers()
        self._store = store
        self._revision_file = RevisionFile(Path(configuration.state_directory, REVISION_FILE_NAME))
        self._connections: dict[str, WorkerConnection] = {}
        self._listening_since = time.monotonic()
        self._live_terms: dict[str, StoreRevision] = {}
        self._caches = DatasetCaches(Path(configuration.state_directory), self._connections)
        self._handover = Handover(store, self._connections)

    async def run(self) -> NoReturn:
        """Lead whenever the store allows it. Raise `StoreFormatError` if it is unusable."""
        try:
            while True:
                await self._run_term()
                await sleep_before_retry(_TERM_RETRY_SECONDS)
        except ExceptionGroup as errors:
            error: Exception | None = errors.subgroup(StoreFormatError)
            if error is None:
                raise
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None

    def is_idle(self) -> bool:
        leader = self.leader
        return leader is None or not (
            leader.jobs.active or any(lock.locked() for lock in leader.commit_locks.values())
        )

    def get_leader(self, access: Access = Access.CURRENT) -> Leader:
        """Return the current `Leader`, or raise `ApiError` if this coordinator must not answer."""
        if self.leader is None:
            raise ApiError("not_leader", "a standby, or without a connection to the store")
        self.leader.check_serving(access)
        return self.leader

    def describe_cluster(self, leader: Leader, submitter: Submitter) -> ClusterStatus:
        """Return the status with the rejected workers, and with only the submitter's datasets."""
        status = replace(
            leader.describe_cluster(), rejected_workers=self.rejected_workers.list_workers()
        )
        counts = {
            key: {name: x for name, x in getattr(status, key).items() if submitter.can_access(name)}
            for key in (
                "under_replicated_counts",
                "missing_counts",
                "single_zone_counts",
                "key_versions",
            )
        }
        jobs = [job for job in status.jobs if submitter.can_access(job.dataset)]
        datasets = list(filter(submitter.can_access, status.datasets))
        if submitter.datasets is not None:
            own = {x for name in datasets for x in leader.repository.datasets[name].members}
            hidden = leader.list_members() - own
            workers = [worker for worker in status.workers if worker.name not in hidden]
            rejected = [worker for worker in status.rejected_workers if worker.name in own]
            status = replace(status, workers=workers, rejected_workers=rejected)
        return replace(status, jobs=jobs, datasets=datasets, **counts)

    def replace_tokens(self, configuration: CoordinatorConfiguration) -> None:
        """Accept the tokens of `configuration`, and disconnect the workers that have another."""
        if configuration == self.configuration:
            return
        add_redacted_tokens(list_tokens(configuration))
        changed = set(self.configuration.named_tokens) ^ set(configuration.named_tokens)
        self.configuration = configuration
        names = sorted({named.name for named in changed})
        audit_logger.info("tokens_reloaded", submitter=None, changed_names=names)
        for connection in list(self._connections.values()):
            self._drop_revoked_connection(connection)

    def retain_tokens(self, text: str) -> None:
        """Revoke the tokens that `text`, the content of an invalid file, no longer has."""
        self.replace_tokens(select_listed_tokens(self.configuration, text))

    def check_worker_name(self, name: str, instance_id: str) -> None:
        """Reject a second live process with a connected worker's name."""
        other = self._connections.get(name)
        if other is None or other.instance_id == instance_id:
            return
        if time.monotonic() - other.last_message_time < SILENT_SECONDS:
            raise ApiError(
                "conflict",
                f"Another worker named {name!r} is connected from {other.credentials.address}. "
                "Give each worker its own name.",
            )

    async def serve_worker(self, connection: WorkerConnection) -> None:
        if previous := self._connections.get(connection.name):
            self._drop_connection(previous)
        self._connections[connection.name] = connection
        connection.share_files(self._caches.checkpoints.files[connection.name])
        logger.info("worker_connected", worker=connection.name)
        self._drop_revoked_connection(connection)  # its handshake may precede a reload
        if self.leader:
            connection.send_message(RegistrationRequest())

        def handle_message(message: WorkerMessage, byte_count: int) -> None:
            if self._connections.get(connection.name) is not connection:
                return
            if self._caches.queries.handle_message(connection.name, message):
                return
            if self.leader:
                self.leader.handle_message(connection, message, byte_count)
            elif isinstance(message, OwnRanges):
                self._caches.plans.record_own_ranges(connection.name, message)

        try:
            await connection.receive_messages(handle_message)
        finally:
            self._drop_connection(connection)

    def close_connections(self) -> None:
        for connection in list(self._connections.values()):
            self._drop_connection(connection)
        self._listening_since = time.monotonic()

    def extend_reconnect_grace(self) -> None:
        """Restart the time that workers have to report, because some cannot connect yet."""
        self._listening_since = time.monotonic()
        if self.leader:
            self.leader.listening_since = self._listening_since

    async def _run_term(self) -> None:
        try:
            await self._wait_as_standby()
            await self._run_leadership(await self._caches.open_repository(self._store))
        except* LEADERSHIP_ERRORS as errors:
            logger.warning("leadership_ended", error=repr(errors.exceptions[0]))

    async def _wait_as_standby(self) -> None:
        """Only etcd has standbys that can keep an index of their own."""
        async with asyncio.TaskGroup() as tasks:
            following = []
            if self.configuration.etcd_endpoints:
                following = [
                    tasks.create_task(_log_failure(self._caches.follow_store(self._store))),
                    tasks.create_task(_repeat_loop(self._update_checkpoints)),
                    tasks.create_task(observe_terms(self._store, self._live_terms)),
                ]
            await self._store.acquire_leadership(
                self.configuration.name, self._handover.accept_offer
            )
            for task in following:
                task.cancel()

    async def _update_checkpoints(self) -> NoReturn:
        await self._caches.update_checkpoints(self.is_idle)

    async def _prepare_datasets(self, leader: Leader) -> None:
        """Do what the first commit and job would, unless one of them has come first."""
        repository = leader.repository
        for name in list(repository.datasets):
            while leader.jobs.active or not leader.is_serving:
                await asyncio.sleep(_IDLE_POLL_SECONDS)
            dataset = repository.datasets.get(name)  # None if it was deleted during a wait
            if not (dataset and (snapshot_id := dataset.latest_snapshot)):
                continue
            try:
                await self._prepare_dataset(leader, name, snapshot_id)
            except KeyError:
                if (dataset := repository.datasets.get(name)) and snapshot_id in dataset.snapshots:
                    raise
        names = [name for name, dataset in repository.datasets.items() if dataset.latest_snapshot]
        await asyncio.gather(*map(leader.jobs.prepare_assignment_log, names))

    async def _prepare_dataset(self, leader: Leader, name: str, snapshot_id: str) -> None:
        """Raise `KeyError` if the dataset is deleted meanwhile."""
        repository, driver = leader.repository, leader.driver
        if not driver.core.get_locations(name).inventories:
            await driver.scan_dataset(name, frozenset(repository.datasets[name].members))
        leader.prepare_snapshot(name, snapshot_id)
        await asyncio.sleep(_SUBMISSION_SECONDS)
        while leader.jobs.active:  # the threads of `prepare_commit` would slow the jobs
            await asyncio.sleep(_IDLE_POLL_SECONDS)
        inventories = dict(driver.core.get_locations(name).inventories)
        async with leader.commit_locks[name]:
            dataset = repository.datasets[name]
            task = await self._caches.prepare_commit(repository, dataset, inventories, driver)
        await asyncio.wait([task])
        await leader.jobs.lineage.list_holds(name, snapshot_id)

    async def _run_leadership(self, repository: Repository) -> None:
        name = self.configuration.name
        leader = Leader(
            name,
            repository,
            self._connections,
            self._listening_since,
            self._revision_file,
            self._caches,
            self._live_terms,
        )
        logger.info("leadership_started", epoch=repository.epoch)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._watch_leadership())
                if self.configuration.etcd_endpoints:
                    tasks.create_task(self._handover.offer_leadership(leader.list_members))
                tasks.create_task(_log_failure(self._prepare_datasets(leader)))
                tasks.create_task(_repeat_loop(partial(write_checkpoints, leader)))
                tasks.create_task(_repeat_loop(self._update_checkpoints))
                tasks.create_task(_repeat_loop(partial(check_replicas, leader)))
                if days := self.configuration.retention_days:
                    expiry = partial(expire_jobs, leader, days)
                    tasks.create_task(repeat_after_errors("job_expiry", expiry))
                self.leader = leader
                await leader.run()
        except asyncio.CancelledError:
            await leader.jobs.attempts.record_clean_end()
            raise
        finally:
            self.leader = None
            self._live_terms[repository.store_revision.term_id] = repository.store_revision
            leader.driver.abort_scans()
            self.close_connections()  # the workers then cancel this leadership's tasks

    async def _watch_leadership(self) -> None:
        await self._store.wait_for_leadership_loss()
        raise LeadershipLostError("the leadership has expired")

    def _drop_revoked_connection(self, connection: WorkerConnection) -> None:
        try:
            authenticate_worker(connection.credentials.authorization, self.configuration)
        except ApiError:
            self._drop_connection(connection)

    def _drop_connection(self, connection: WorkerConnection) -> None:
        connection.close()
        if self._connections.get(connection.name) is connection:
            del self._connections[connection.name]
            logger.info("worker_disconnected", worker=connection.name)
        if self.leader:
            self.leader.drop_connection(connection)


async def _repeat_loop(run_loop: Callable[[], Awaitable[NoReturn]]) -> NoReturn:
    """`run_loop` must begin with a sleep."""
    while True:
        await _log_failure(run_loop())


async def _log_failure(preparation: Awaitable[None]) -> None:
    """A commit or a job does the same work again, and reports the error to its client."""
    try:
        await preparation
    except (ApiError, LeadershipLostError):
        pass
    except StoreFormatError as error:
        logger.error("store_corrupt", error=str(error))
    except Exception:
        logger.exception("preparation_failed")
