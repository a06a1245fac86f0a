"""The part of the repository that has datasets: their settings, members and delivery names."""

import asyncio
from collections.abc import Callable, Mapping, Set

from msgspec.structs import replace

from fewround.protocol.api import DatasetCreation
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.deliveries import DeliveryRecord
from fewround.protocol.sources import SharedLocation
from fewround.store.dataset_index import DatasetIndex
from fewround.store.fenced_store import FencedStore
from fewround.store.interface import (
    ConflictError,
)
from fewround.store.job_repository import JobRepository
from fewround.store.migration import migrate_dataset
from fewround.store.record_repository import serialize_write
from fewround.store.records import (
    COMMIT_PREFIX,
    DATASET_PREFIX,
    DELIVERY_PREFIX,
    REFUSAL_PREFIX,
    SNAPSHOT_PREFIX,
    DatasetRecord,
    KeyedCommit,
    SnapshotRecord,
    format_sequence_key,
)
from fewround.store.refusals import RefusalLog, remove_messages
from fewround.store.verification import attach_snapshots
from fewround.uris import parse_location

# The settings that a repeated `create_dataset` cannot change after the first snapshot.
FIXED_SETTINGS = ("name", "worker_count", "replica_count", "worker_local_paths")


class DatasetRepository(JobRepository):
    """An unknown dataset raises `KeyError`."""

    def __init__(self, store: FencedStore) -> None:
        super().__init__(store)
        self.refusals = RefusalLog({})
        self._datasets = DatasetIndex()

    @property
    def datasets(self) -> Mapping[str, DatasetRecord]:
        return self._datasets

    @serialize_write
    async def create_dataset(self, creation: DatasetCreation) -> None:
        """Create a dataset. After its first snapshot, its counts and kind of paths are fixed."""
        settings = {name: getattr(creation, name) for name in FIXED_SETTINGS}
        existing = self._datasets.get(creation.name)
        settings |= _create_shared_settings(creation, existing)
        known = existing or self._datasets.deleted.get(creation.name)
        dataset = (
            replace(known, **settings, is_deleted=False) if known else DatasetRecord(**settings)
        )
        if creation.key_columns is not None or creation.row_identity:
            key = creation.key_columns or (), creation.row_identity
            dataset = replace(dataset, key_columns=key[0], row_identity=key[1])
            if existing and key != (existing.key_columns, existing.row_identity):
                if creation.key_version not in (None, existing.key_version):
                    raise ConflictError(
                        f"Another request has set the key of dataset {creation.name!r} to "
                        f"{list(existing.key_columns)} since this one began. To override, "
                        "repeat it."
                    )
                dataset = replace(dataset, key_version=existing.key_version + 1)
        if creation.require_deliveries is not None:
            dataset = replace(dataset, require_deliveries=creation.require_deliveries)
        if existing and existing.latest_snapshot and bool(existing.shared) != bool(dataset.shared):
            location = f"in {existing.shared.label}" if existing.shared else "on the workers' disks"
            raise ConflictError(
                f"Dataset {creation.name!r} has its files {location}. Choose another name."
            )
        settings["shared"] = existing and existing.shared  # a new location needs no new dataset
        if existing and existing.latest_snapshot and replace(existing, **settings) != existing:
            raise ConflictError(
                f"Dataset {creation.name!r} exists with worker_count={existing.worker_count}, "
                f"replica_count={existing.replica_count} and "
                f"worker_local_paths={existing.worker_local_paths}. Choose another name, "
                "or change the counts with `fewround dataset alter`."
            )
        if dataset != existing:
            await self._save_dataset(dataset)

    @serialize_write
    async def update_dataset(
        self, name: str, update: Callable[[DatasetRecord], DatasetRecord]
    ) -> DatasetRecord:
        """Save `update` of the current record. Its `snapshots` and `deliveries` must stay."""
        if (dataset := update(self._datasets[name])) != self._datasets[name]:
            await self._save_dataset(dataset)
        return dataset

    def find_delivery(self, dataset: str, name: str) -> DeliveryRecord | None:
        return self._datasets[dataset].deliveries.get(name)

    @serialize_write
    async def add_members(
        self,
        name: str,
        workers: Set[str],
        *,
        is_new: bool = False,
        has_committed_files: bool = False,
    ) -> None:
        """With `is_new`, the added workers are also `new_members`.

        With `has_committed_files`, all of `workers` become `committed_members`, unless retired.
        """
        dataset = self._datasets[name]
        active = workers - set(dataset.retired_members)
        added = active - set(dataset.members)
        is_promoted = has_committed_files and active - set(dataset.committed_members or ())
        if (added or is_promoted) and not dataset.is_deleted:
            members = tuple(sorted({*dataset.members, *added}))
            new_members = tuple(sorted({*dataset.new_members, *(added if is_new else ())}))
            if has_committed_files:
                committed = tuple(sorted({*(dataset.committed_members or ()), *active}))
                dataset = replace(dataset, committed_members=committed)
            await self._save_dataset(replace(dataset, members=members, new_members=new_members))

    @serialize_write
    async def add_holders(self, name: str, workers: Set[str]) -> None:
        """Record that `workers` may have files of the dataset. No commit waits for them."""
        dataset = self._datasets[name]
        # A commit from shared storage replaces the members, although they may keep their copies.
        known = dataset.other_holders if dataset.shared else dataset.list_holders()
        added = workers - {*known, *dataset.retired_members}
        if added and not dataset.is_deleted:
            holders = tuple(sorted({*dataset.other_holders, *added}))
            await self._save_dataset(replace(dataset, other_holders=holders))

    @serialize_write
    async def retire_worker(self, name: str, worker: str) -> None:
        dataset = self._datasets[name]
        if worker not in dataset.list_holders():
            raise KeyError(f"Worker {worker!r} is not a member of dataset {name!r}.")
        dataset = replace(
            dataset,
            members=_omit_name(dataset.members, worker),
            other_holders=_omit_name(dataset.other_holders, worker),
            retired_members=tuple(sorted({*dataset.retired_members, worker})),
        )
        await self._save_dataset(dataset)

    @serialize_write
    async def undo_retirements(self, worker: str) -> list[str]:
        """Return the datasets from which `worker` was retired. A scan may add it to them again."""
        names = [name for name, item in self._datasets.items() if worker in item.retired_members]
        for dataset in map(self._datasets.__getitem__, names):
            dataset = replace(
                dataset,
                retired_members=_omit_name(dataset.retired_members, worker),
                other_holders=tuple(sorted({*dataset.other_holders, worker})),
                committed_members=_omit_name(dataset.committed_members or (), worker),
            )
            await self._save_dataset(dataset)
        return names

    @serialize_write
    async def save_refusal(self, request_id: str, outcome: CommitOutcome) -> None:
        key, record = self.refusals.create_record(request_id, outcome)
        short_record = remove_messages(record)
        is_whole = await self._save_request_record(REFUSAL_PREFIX + key, record, short_record)
        self.refusals.records[key] = record if is_whole else short_record

    @serialize_write
    async def expire_commit_key(self, name: str, delivery_name: str) -> None:
        """Let the idempotency key of a resolver's delivery make another commit."""
        dataset = self._datasets[name]
        if (delivery := dataset.deliveries[delivery_name]).is_resolved:
            delivery = replace(delivery, is_key_expired=True)
            key = format_sequence_key(DELIVERY_PREFIX, name, delivery.sequence)
            await self._store.write({key: [delivery]}, {})
            deliveries = dataset.deliveries | {delivery_name: delivery}
            self._datasets[name] = replace(dataset, deliveries=deliveries)

    async def _save_dataset(self, dataset: DatasetRecord) -> None:
        await self._store.write(create_dataset_records(dataset), {})
        self._datasets[dataset.name] = dataset


async def read_datasets(store: FencedStore) -> DatasetIndex:
    """Return the datasets in the current format. Another leader may commit between the reads."""
    datasets = await store.read_records(DATASET_PREFIX, DatasetRecord)
    snapshots, commits, backlogs = await asyncio.gather(
        store.read_records(SNAPSHOT_PREFIX, SnapshotRecord),
        store.read_records(COMMIT_PREFIX, KeyedCommit),
        store.read_records(DELIVERY_PREFIX, list[DeliveryRecord]),
    )
    attach_snapshots(datasets, snapshots)
    for name, dataset in datasets.items():
        keyed = (commit for key, commit in commits.items() if key.startswith(f"{name}/"))
        datasets[name] = migrate_dataset(dataset, keyed)
    for key, backlog in backlogs.items():
        owner = datasets.get(key.partition("/")[0])
        if owner and backlog[0].snapshot in owner.snapshots:
            owner.deliveries.update((item.name, item) for item in backlog)
    return DatasetIndex(datasets)


def create_dataset_records(dataset: DatasetRecord) -> dict[str, object]:
    record = replace(dataset, snapshots={}, deliveries={}, deleted_snapshots={})
    return {DATASET_PREFIX + dataset.name: record}


def _omit_name(names: tuple[str, ...], omitted_name: str) -> tuple[str, ...]:
    return tuple(name for name in names if name != omitted_name)


def _create_shared_settings(
    creation: DatasetCreation, existing: DatasetRecord | None
) -> dict[str, object]:
    """A commit in shared storage needs one holder of each file, and no number of workers."""
    if creation.worker_count is not None:
        return {"shared": None}
    shared = replace(
        (existing and existing.shared) or SharedLocation(),
        uri=parse_location(creation.location) if creation.location else "",
        iceberg_table=creation.iceberg_table or "",
        copy_count=creation.replica_count,
    )
    return {"shared": shared, "worker_count": 1, "replica_count": 1}
