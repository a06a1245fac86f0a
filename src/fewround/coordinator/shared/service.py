"""One leadership's datasets in shared storage."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from msgspec.structs import replace

from fewround.coordinator.background import repeat_after_errors
from fewround.coordinator.core.events import JobOpened
from fewround.coordinator.driver import Driver
from fewround.coordinator.shared.distributor import Distributor
from fewround.coordinator.shared.uncommitted import describe_unlisted_location, find_changes
from fewround.coordinator.shared.workers import NO_WORKER, ListedFiles, SharedWorkers
from fewround.errors import Reason
from fewround.protocol.messages import (
    CoordinatorMessage,
    ListingReply,
    Registration,
    ShareReport,
    ShareUpdate,
)
from fewround.protocol.shares import Failure, ListingQuery
from fewround.store.repository import Repository

_POLL_SECONDS = 0.02
_RETRY_SECONDS = 2.0


class SharedDatasets:
    def __init__(
        self,
        repository: Repository,
        driver: Driver,
        send_message: Callable[[str, CoordinatorMessage], object],
        create_task: Callable[[Coroutine[Any, Any, Any]], asyncio.Task[Any]],
        check_serving: Callable[[], None],
    ) -> None:
        self.workers = SharedWorkers(driver.core.registry, send_message)
        self._repository, self._driver = repository, driver
        self._create_task, self.check_serving = create_task, check_serving
        # By dataset, with its task and `DatasetRecord.deleted_sequence`.
        self._distributors: dict[str, tuple[Distributor, asyncio.Task[Any], int]] = {}
        self._unchecked_shares: dict[str, tuple[str, ...]] = {}  # by worker, its datasets

    def add_worker(self, name: str, registration: Registration) -> None:
        self.workers.add_worker(name, registration)
        self._unchecked_shares[name] = registration.shared_datasets

    def remove_worker(self, name: str) -> None:
        del self.workers.candidates[name]
        self._unchecked_shares.pop(name, None)
        for distributor, *_ in self._distributors.values():
            distributor.remove_worker(name)

    def handle_message(self, worker: str, message: ListingReply | ShareReport) -> None:
        if isinstance(message, ListingReply):
            self.workers.record_listing(message)
        elif message.dataset in self._distributors:
            self._distributors[message.dataset][0].record_report(worker, message)

    def update_datasets(self) -> None:
        """Follow the store's datasets. Only a leader whose store is current may call this."""
        datasets = self._repository.datasets
        shared = {name: item.deleted_sequence for name, item in datasets.items() if item.shared}
        for name, (distributor, task, sequence) in list(self._distributors.items()):
            if shared.get(name) != sequence:
                task.cancel()
                del self._distributors[name]
                self._driver.core.get_locations(name).is_shared = False
                for worker in distributor.links:
                    self.workers.send_message(worker, ShareUpdate(name, 0, is_released=True))
        while self._unchecked_shares:
            worker, names = self._unchecked_shares.popitem()
            for name in set(names).difference(shared):
                self.workers.send_message(worker, ShareUpdate(name, 0, is_released=True))
        for name in shared.keys() - self._distributors.keys():
            self._driver.core.get_locations(name).is_shared = True
            distributor = Distributor(name, self._repository, self._driver, self.workers)
            self._distributors[name] = (
                distributor,
                self._create_task(repeat_after_errors("distributor", distributor.run)),
                shared[name],
            )

    def get_distributor(self, name: str) -> Distributor | None:
        self.update_datasets()
        return self._distributors[name][0] if name in self._distributors else None

    def prepare_job(self, job: JobOpened) -> JobOpened:
        """Have the job's blocks loaded, and return `job` with the explanation of absent ones."""
        if (distributor := self.get_distributor(job.snapshot.dataset)) is None:
            return job
        if not job.is_commit:
            distributor.require_snapshot(job.snapshot)
            distributor.retry_failures()
        return replace(job, explain_rows=distributor.explain_rows, get_latest_commit=None)

    async def list_files(
        self,
        distributor: Distributor,
        version: int | str | None = None,
        allow_rollback: bool = False,
    ) -> ListedFiles | Failure:
        name = distributor.name
        while self.workers.is_awaiting_reconnection(distributor.get_dataset().members):
            await asyncio.sleep(_POLL_SECONDS)
            self.check_serving()
        shared = distributor.get_dataset().shared
        assert shared
        committed = None if allow_rollback else shared.table
        query = ListingQuery(shared.uri, shared.iceberg_table, version, committed)
        known, members = distributor.last_listing, distributor.get_dataset().members
        result = await self.workers.list_location(name, members, query, known, self.check_serving)
        if isinstance(result, ListedFiles):
            distributor.last_listing = result
        return result

    async def check_location(self, name: str, delay_timeout: float) -> Reason | None:
        """Return a refusal if the location has changes that no commit has, or cannot be listed.

        A listing whose failure may pass is repeated for `delay_timeout` seconds.
        """
        deadline = time.monotonic() + delay_timeout
        while distributor := self.get_distributor(name):
            dataset = distributor.get_dataset()
            listed = await distributor.checks.get_result(partial(self.list_files, distributor))
            if listed is NO_WORKER:  # as for local files, the check covers the workers that answer
                return None
            if isinstance(listed, Failure):
                if listed.is_permanent or time.monotonic() + _RETRY_SECONDS > deadline:
                    return describe_unlisted_location(dataset, listed)
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            committed = await distributor.load_committed_items(dataset)
            reason = await find_changes(dataset, committed, listed)
            if not reason or distributor.get_dataset() is dataset:  # otherwise a commit has ended
                return reason
        return None
