"""Where a commit finds a dataset's files: on the workers' disks, or in shared storage."""

import asyncio
import re
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from fewround.coordinator.commits.transaction import commit_dataset, is_decided_by_name
from fewround.coordinator.core.worker_registry import Liveness
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.shared.commits import scan_location
from fewround.coordinator.shared.distributor import Distributor
from fewround.coordinator.shared.resolver import SharedCommit
from fewround.coordinator.shared.service import SharedDatasets
from fewround.datasets.list_resolver import has_all_hashes
from fewround.datasets.outcome import create_unchanged_outcome
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Inventory
from fewround.store.repository import Repository

_VERSION_NUMBER = re.compile("0*[0-9]{1,19}")  # as text, it has leading zeros
_POLL_SECONDS = 0.01


class _LateWorkerAnsweredError(Exception):
    """The attempt's inventories lack a worker that is not absent after all."""


class CommitInventories(Protocol):
    async def __call__(
        self, inventories: dict[str, Inventory], shared: SharedCommit | None = None
    ) -> CommitOutcome: ...


class FileSource(Protocol):
    async def commit_files(
        self, request: CommitRequest, commit_inventories: CommitInventories
    ) -> CommitOutcome:
        """Make one attempt to commit `request` with the present files, under the commit lock."""


class DiskSource:
    """Serves one request, whose later attempts reuse the outcome of unchanged inventories."""

    def __init__(self, repository: Repository, driver: Driver, name: str) -> None:
        self._repository, self._driver, self._name = repository, driver, name
        # The state of the last attempt, and its inventories, which keep their `id` values unique.
        self._examined: tuple[object, object] | None = None
        self._outcome: CommitOutcome | None = None
        self._late_workers: set[str] = set()  # that the latest scan has not waited for

    async def commit_files(
        self, request: CommitRequest, commit_inventories: CommitInventories
    ) -> CommitOutcome:
        """A delivery is checked without the late workers, and again if one of them answers."""
        _check_disk_options(request)
        if request.deliveries:
            with suppress(_LateWorkerAnsweredError):
                inventories = await self._scan_workers(request, waits_for_late_workers=False)
                return await self._commit_scan(request, commit_inventories, inventories)
        inventories = await self._scan_workers(request)
        return await self._commit_scan(request, commit_inventories, inventories)

    async def confirm_absences(self) -> None:
        """Return once each worker that the scan has omitted is lost, or else end the attempt.

        So a brief stall never makes an outcome report a silent worker, or too few replicas.
        """
        registry = self._driver.core.registry
        while self._late_workers:
            if not self._late_workers.isdisjoint(registry.list_workers(Liveness.READY)):
                self._examined = None
                raise _LateWorkerAnsweredError
            late = self._late_workers.intersection(registry.list_workers(Liveness.LATE))
            if all(map(registry.is_lost, late)):
                return
            await asyncio.sleep(_POLL_SECONDS)

    async def _commit_scan(
        self,
        request: CommitRequest,
        commit_inventories: CommitInventories,
        inventories: dict[str, Inventory],
    ) -> CommitOutcome:
        state = self._repository.datasets[self._name].sequence, list(map(id, inventories.values()))
        if not (self._outcome and self._examined and state == self._examined[0]):
            self._examined = state, inventories
            self._outcome = await commit_inventories(inventories)
        if self._outcome.status == "refused" and (absent := self._list_absent(inventories)):
            inventories = await self._scan_workers(request, absent.union(inventories))
            if not absent.isdisjoint(inventories):
                self._outcome = await commit_inventories(inventories)
        return self._outcome

    async def _scan_workers(
        self,
        request: CommitRequest,
        awaited: frozenset[str] = frozenset(),
        waits_for_late_workers: bool = True,
    ) -> dict[str, Inventory]:
        """Return fresh inventories. Unless `request` names its blocks, await silent members."""
        inventories = await self._driver.scan_dataset(
            self._name, awaited, waits_for_late_workers=waits_for_late_workers, is_commit=True
        )
        connected = self._driver.core.registry.list_workers(Liveness.READY, Liveness.LATE)
        self._late_workers = set() if waits_for_late_workers else connected - inventories.keys()
        dataset, absent = self._repository.datasets[self._name], self._list_absent(inventories)
        is_stated = request.deliveries or has_all_hashes(request)
        if not (awaited or is_stated or absent.isdisjoint(dataset.members)):
            inventories = await self._driver.scan_dataset(self._name, absent.union(inventories))
        return await self._driver.scan_stated_versions(dataset, request, inventories)

    def _list_absent(self, inventories: dict[str, Inventory]) -> frozenset[str]:
        """Return the workers that `inventories` lacks, and that may still return."""
        core, members = self._driver.core, self._repository.datasets[self._name].members
        workers = core.registry.list_known_workers().union(members)
        workers -= inventories.keys() | core.get_locations(self._name).retired_workers
        return frozenset(filter(core.registry.is_recently_heard, workers))


@dataclass(frozen=True, slots=True)
class SharedSource:
    """The repetition of a delivery's name needs no access to the shared location."""

    repository: Repository
    service: SharedDatasets
    distributor: Distributor

    async def commit_files(
        self, request: CommitRequest, commit_inventories: CommitInventories
    ) -> CommitOutcome:
        repository, name = self.repository, self.distributor.name
        shared = self.distributor.get_dataset().shared
        label = shared.label if shared else ""
        if await asyncio.to_thread(is_decided_by_name, repository, name, request):
            outcome = await commit_dataset(repository, name, request, {})
        else:
            scan = await scan_location(self.service, self.distributor, repository, request)
            if isinstance(scan, list):
                dataset = repository.datasets[name]
                outcome = create_unchanged_outcome(dataset, dataset.latest_snapshot)
                return replace(outcome, status="refused", obstacles=scan)
            commit, inventories = scan
            outcome = await commit_inventories(inventories, commit)
            if outcome.status == "dry_run" and (table := commit.listed.listing.table):
                return replace(outcome, table_versions={label: table.version})
        dataset = repository.datasets[name]
        table = dataset.shared.table if dataset.shared else None
        if table and outcome.status != "refused" and outcome.snapshot == dataset.latest_snapshot:
            return replace(outcome, table_versions={label: table.version})
        return outcome


def select_source(
    repository: Repository, service: SharedDatasets, name: str, disks: DiskSource
) -> FileSource:
    """Return the source for the next attempt, before which the dataset may have been replaced."""
    # This also releases the shares of a deleted dataset, before a scan could count them.
    distributor = service.get_distributor(name)
    return SharedSource(repository, service, distributor) if distributor else disks


def _check_disk_options(request: CommitRequest) -> None:
    versions = map(str, request.table_versions.values())
    if request.allow_rollback or not all(map(_VERSION_NUMBER.fullmatch, versions)):
        raise ApiError(
            "invalid_request",
            "--allow-rollback, tags and branches need a dataset in shared storage. For a table on "
            "the workers' disks, pass a version's number, and --table to roll it back.",
        )
