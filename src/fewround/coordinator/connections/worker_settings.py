"""Each worker's zone, and whether it is draining. Both outlast its connection and the leader."""

from contextlib import suppress

from fewround.placement.zones import Zones
from fewround.store.interface import StoreFullError
from fewround.store.record_repository import serialize_write
from fewround.store.records import WORKER_PREFIX, WorkerRecord
from fewround.store.repository import Repository

_RECORD_NAME = "all/"


class WorkerSettings:
    """A worker's registration states its zone, and the store keeps the last one."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self.zones: Zones = _get_record(repository).zones  # replaced, and never modified

    @property
    def draining_workers(self) -> frozenset[str]:
        return _get_record(self._repository).draining_workers

    @property
    def has_unsaved_zones(self) -> bool:
        return self.zones != _get_record(self._repository).zones

    def record_zone(self, worker: str, zone: str | None) -> bool:
        """Return whether the worker's zone has changed."""
        if self.zones.get(worker) == zone:
            return False
        others = {name: known for name, known in self.zones.items() if name != worker}
        self.zones = others | {worker: zone} if zone else others
        return True

    async def save_zones(self) -> None:
        """Of the calls that wait for the same write, only the first writes again."""
        with suppress(StoreFullError):  # the next registration with a new zone tries again
            await _save_record(self._repository, self, {})

    async def save_draining(self, worker: str, is_draining: bool) -> None:
        await _save_record(self._repository, self, {worker: is_draining})

    def get_refused_drain(self, worker: str) -> dict[str, list[str]]:
        """Return the entry of `WorkerRecord.refused_drains`, which is empty without a refusal."""
        return _get_record(self._repository).refused_drains.get(worker, {})

    async def save_refused_drain(self, worker: str, paths: dict[str, list[str]]) -> None:
        """Empty `paths` delete the entry. It completes a saved drain, so it uses the reserve."""
        await _save_record(self._repository, self, {}, {worker: paths})


def list_drained_workers(repository: Repository) -> frozenset[str]:
    """Return the draining workers, except those whose latest check has found last copies."""
    record = _get_record(repository)
    return record.draining_workers.difference(record.refused_drains)


def _get_record(repository: Repository) -> WorkerRecord:
    record: WorkerRecord = repository.get_records(WORKER_PREFIX).get(_RECORD_NAME, WorkerRecord())
    return record


@serialize_write
async def _save_record(
    repository: Repository,
    settings: WorkerSettings,
    draining_flags: dict[str, bool],
    refused_drains: dict[str, dict[str, list[str]]] | None = None,
) -> None:
    known = _get_record(repository)
    flags = dict.fromkeys(known.draining_workers, True) | draining_flags
    draining = frozenset(name for name, is_draining in flags.items() if is_draining)
    entries = (known.refused_drains | (refused_drains or {})).items()
    refused = {name: paths for name, paths in entries if paths and name in draining}
    record = WorkerRecord(
        zones=dict(settings.zones), draining_workers=draining, refused_drains=refused
    )
    if record != known:
        records = {WORKER_PREFIX + _RECORD_NAME: record}
        await repository.write_records(records, use_reserve=refused_drains is not None)
