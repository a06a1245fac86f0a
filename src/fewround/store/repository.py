"""The coordinator's durable state for one leadership. This part opens it, and commits."""

import asyncio
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from typing import NamedTuple, Self

from msgspec.structs import replace

from fewround.protocol.api import FINAL_STATES, JobStatus
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.deliveries import DeliveryRecord, RowIdentity
from fewround.protocol.schema import Schema
from fewround.protocol.sources import SharedLocation
from fewround.protocol.tables import TableState
from fewround.store.audit_lines import AuditLine, audit_write
from fewround.store.changelog import (
    NO_BLOCKS,
    BlockTable,
    LogEntry,
    create_checkpoint,
    create_entry,
    pack_blocks,
)
from fewround.store.dataset_index import create_deleted_record
from fewround.store.dataset_repository import (
    FIXED_SETTINGS,
    create_dataset_records,
    read_datasets,
)
from fewround.store.fenced_store import FencedStore, compress_blob
from fewround.store.interface import (
    ConflictError,
    Store,
    StoreUnavailableError,
)
from fewround.store.record_repository import serialize_write
from fewround.store.records import (
    CHANGE_PREFIX,
    COMMIT_PREFIX,
    DELIVERY_PREFIX,
    FAILURE_PREFIX,
    IDENTITY_PREFIX,
    JOB_PREFIX,
    REFUSAL_PREFIX,
    SNAPSHOT_PREFIX,
    DatasetRecord,
    DeferredComparison,
    HeldBlock,
    RefusedCommit,
    format_sequence_key,
)
from fewround.store.refusals import RefusalLog
from fewround.store.snapshot_repository import LoadedTables, SnapshotRepository


class FurtherWrite(NamedTuple):
    """Records of a module that join a write, by whole key."""

    records: Mapping[str, object] = {}
    audit_lines: Sequence[AuditLine] = ()
    record_success: Callable[[], None] = lambda: None  # it is called even after a cancellation


# It gets the dataset as the commit will save it, and the name of the commit's last delivery.
_CreateWrite = Callable[[DatasetRecord, str | None], FurtherWrite]

_COMMIT_EXTENSION = ContextVar[_CreateWrite | None]("_COMMIT_EXTENSION", default=None)


@contextmanager
def extend_commit(create_write: _CreateWrite) -> Iterator[None]:
    """Add records to the write of a commit in this context. An error of theirs prevents it."""
    token = _COMMIT_EXTENSION.set(create_write)
    try:
        yield
    finally:
        _COMMIT_EXTENSION.reset(token)


class Repository(SnapshotRepository):
    """Its base classes have the records of modules, the jobs, the datasets and their snapshots."""

    @classmethod
    async def open(
        cls,
        store: Store,
        previous: Self | None = None,
        saved: Mapping[str, LoadedTables] = {},
    ) -> Self:
        """Begin a leadership. This process must have acquired the leadership of `store`.

        `previous` and `saved` save time if `store` has developed from their state, and are ignored
        otherwise.
        """
        fenced_store = await FencedStore.begin(store)
        repository = cls(fenced_store, previous, saved)
        repository._datasets, refusals, *_ = await asyncio.gather(
            read_datasets(fenced_store),
            fenced_store.read_records(REFUSAL_PREFIX, RefusedCommit),
            repository._read_jobs(),
            repository._read_module_records(),
        )
        await fenced_store.confirm_leadership()  # no other leader wrote between the reads
        await fenced_store.add_checksums()
        repository.refusals = RefusalLog(refusals)
        return repository

    @classmethod
    async def read(
        cls,
        store: Store,
        previous: Self | None = None,
        saved: Mapping[str, LoadedTables] = {},
    ) -> Self:
        """Return the datasets with their latest blocks, for a standby. It must not write."""
        first = await FencedStore.observe(store)
        repository = cls(first, previous, saved)
        repository._datasets = await read_datasets(first)
        for dataset in repository.datasets.values():
            await repository.load_blocks(dataset)
            await repository.load_committed_ids(dataset.name)
        # This revision includes every write that the reads have seen.
        repository._store = await FencedStore.observe(store)
        if not repository._store.has_revision(first.store_revision):
            raise StoreUnavailableError("The store was replaced while it was being read.")
        return repository

    @serialize_write
    async def commit_snapshot(
        self,
        expected: DatasetRecord,
        blocks: BlockTable,
        members: Collection[str],
        *,
        deliveries: Sequence[DeliveryRecord] = (),
        schema: Schema | None = None,
        submitter: str | None = None,
        request_id: str | None = None,
        row_identity: RowIdentity | None = None,
        deferred_comparison: DeferredComparison | None = None,
        allow_repeats: tuple[str, ...] = (),
        table_state: TableState | None = None,
        committed_members: Collection[str] = (),
        shared: SharedLocation | None = None,
    ) -> DatasetRecord:
        """Advance the dataset from `expected`, or raise `ConflictError` if it has changed.

        There is a new snapshot only if `blocks` differs in more than its placement, or with a
        `schema`, which is given only if it changes. `deliveries` get their `snapshot`, `sequence`
        and time here. Members that were added since `expected` stay. If `request_id` is a job's id,
        that job must not be final, and its status gets the snapshot in the same transaction.
        """
        name, current = expected.name, self._datasets[expected.name]
        is_retired = not set(current.members).issuperset(expected.members)
        if current.is_deleted:
            raise ConflictError(f"Dataset {name!r} was deleted during the commit.")
        if is_retired or _get_commit_state(current) != _get_commit_state(expected):
            raise ConflictError(f"Dataset {name!r} changed during the commit. Commit again.")
        if (job := self._jobs.get(request_id or "")) and job.status in FINAL_STATES:
            raise ConflictError(f"Job {job.job_id} is already {job.status}.")
        extension = _COMMIT_EXTENSION.get()
        added = set(current.members).difference(expected.members)
        previous, blocks = await self.load_blocks(current), pack_blocks(blocks)
        dataset = replace(
            current,
            members=tuple(sorted(added.union(members).difference(current.retired_members))),
            new_members=tuple(sorted(added.difference(members))),
            committed_members=tuple(
                sorted({*(current.committed_members or ()), *committed_members})
            ),
            row_identity=current.row_identity or row_identity,
            table_state=table_state or current.table_state,
            shared=shared or current.shared,
        )
        if blocks.entries == previous.entries and current.latest_snapshot and not schema:
            if deliveries or job or dataset != current:
                await self._save_commit(dataset, {}, {}, deliveries, time.time(), job, extension)
            return self._datasets[name]
        committed_ids = await self.load_committed_ids(name)
        self._evict_unshared_snapshots(current)
        entry = await asyncio.to_thread(
            create_entry,
            *(dataset, previous, blocks, committed_ids, time.time(), schema, submitter, request_id),
            deferred_comparison,
            allow_repeats,
        )
        committed_ids = await asyncio.to_thread(committed_ids.add_packed, entry.new_identities)
        audit = audit_write(  # here, because a cancelled job does not wait for this write
            "snapshot_committed",
            submitter=submitter,
            dataset=name,
            snapshot=entry.dataset.latest_snapshot,
            row_count=blocks.row_count,
        )
        with audit if entry.snapshot else nullcontext():
            await self._save_entry(entry, blocks, deliveries, job, extension)
        if current.latest_snapshot:  # a refit compares the new snapshot with it
            self._cache_snapshot(current, current.latest_snapshot, previous)
        if not blocks.entries.has_same_columns(previous.entries):
            self._merge_sequences[name] = entry.dataset.sequence
        self._committed_ids[name] = committed_ids
        self._earlier.pop(name, None)
        return self._datasets[name]

    @serialize_write
    async def write_checkpoint(self, name: str) -> None:
        """Shorten the log that loads the latest blocks. A concurrent commit would conflict."""
        dataset = self._datasets[name]
        blocks = await self.load_blocks(dataset)
        await self._save_entry(await asyncio.to_thread(create_checkpoint, dataset, blocks), blocks)

    @serialize_write
    async def delete_dataset(
        self, name: str, check: Callable[[DatasetRecord], None], other_prefixes: Sequence[str] = ()
    ) -> None:
        """Delete a dataset and the module records `other_prefixes`, unless `check` raises."""
        check(dataset := self._datasets[name])
        deleted = create_deleted_record(dataset)
        prefixes = [f"{key}{name}/" for key in (COMMIT_PREFIX, DELIVERY_PREFIX, FAILURE_PREFIX)]
        # These locks end the loads that would put the deleted dataset's state in a cache.
        async with (
            self._cache_locks[CHANGE_PREFIX + name],
            self._cache_locks[IDENTITY_PREFIX + name],
        ):
            records = create_dataset_records(deleted)
            await self.write_records(records, [*prefixes, *other_prefixes], use_reserve=True)
            self._datasets.deleted[name] = deleted
            for cache in (self._datasets, self._committed_ids, self._earlier):
                cache.pop(name, None)
            self._blocks[name] = (deleted.sequence, NO_BLOCKS)
        times = self._failure_times.items()
        self._failure_times = {key: at for key, at in times if not key.startswith(f"{name}/")}

    async def _save_entry(
        self,
        entry: LogEntry,
        blocks: PackedBlocks[HeldBlock],
        deliveries: Sequence[DeliveryRecord] = (),
        job: JobStatus | None = None,
        extension: _CreateWrite | None = None,
    ) -> None:
        name, sequence = entry.dataset.name, entry.dataset.sequence
        records, committed_at = dict[str, object](), time.time()
        if entry.snapshot is not None:
            records[format_sequence_key(SNAPSHOT_PREFIX, name, sequence)] = entry.snapshot
            committed_at = entry.snapshot.summary.committed_at
        contents = ((CHANGE_PREFIX, entry.changes), (IDENTITY_PREFIX, entry.new_identities))
        blobs = {
            format_sequence_key(prefix, name, sequence): await compress_blob(content)
            for prefix, content in contents
        }
        await self._save_commit(
            entry.dataset, records, blobs, deliveries, committed_at, job, extension
        )
        self._blocks[name] = (sequence, blocks)

    async def _save_commit(
        self,
        dataset: DatasetRecord,
        records: dict[str, object],
        blobs: Mapping[str, bytes],
        deliveries: Sequence[DeliveryRecord],
        committed_at: float,
        job: JobStatus | None,
        extension: _CreateWrite | None,
    ) -> None:
        """Write `dataset`, and give its latest snapshot to `deliveries` and `job`, atomically."""
        snapshot_id = dataset.latest_snapshot
        last = next(reversed(dataset.deliveries.values()), None)
        first_sequence = last.sequence + 1 if last else 0
        saved = [
            replace(item, snapshot=snapshot_id, sequence=sequence, committed_at=committed_at)
            for sequence, item in enumerate(deliveries, first_sequence)
        ]
        if saved:
            records[format_sequence_key(DELIVERY_PREFIX, dataset.name, first_sequence)] = saved
            named = {item.name: item for item in saved}
            dataset = replace(dataset, deliveries=dataset.deliveries | named)
        jobs = {job.job_id: replace(job, snapshot=snapshot_id)} if job else {}
        records |= {f"{JOB_PREFIX}{job_id}/": status for job_id, status in jobs.items()}
        further = FurtherWrite()
        if extension:
            further = extension(dataset, saved[-1].name if saved else None)
        records |= create_dataset_records(dataset) | dict(further.records)
        await self._store.write(records, blobs, further_audit_lines=further.audit_lines)
        self._jobs |= jobs
        self._datasets[dataset.name] = dataset
        self._cache_records(further.records)
        further.record_success()


def _get_commit_state(dataset: DatasetRecord) -> tuple[object, ...]:
    """Return what the checks of a commit have relied on."""
    settings = [getattr(dataset, name) for name in FIXED_SETTINGS]
    return dataset.sequence, len(dataset.deliveries), dataset.key_version, dataset.shared, *settings
