"""The coordinator's durable state for one leadership. This part has datasets and snapshots."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Mapping, Sequence, Set
from contextlib import nullcontext
from typing import NamedTuple, Self

from msgspec.structs import replace

from fewround.errors import suggest_match
from fewround.key_sets import NO_KEYS, KeySet
from fewround.lru import LruCache
from fewround.protocol.api import FINAL_STATES, DatasetCreation, JobStatus
from fewround.protocol.block_table import OrderedBlocks, PackedBlocks
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Snapshot, StoreRevision
from fewround.protocol.deliveries import DeliveryRecord, RowIdentity
from fewround.protocol.schema import Schema
from fewround.protocol.sources import SharedLocation
from fewround.protocol.tables import TableState
from fewround.store.audit_lines import audit_write
from fewround.store.changelog import (
    NO_BLOCKS,
    BlockTable,
    LogEntry,
    create_checkpoint,
    create_entry,
    pack_blocks,
    replay_entries,
)
from fewround.store.dataset_index import DatasetIndex, create_deleted_record
from fewround.store.fenced_store import FencedStore, compress_blob
from fewround.store.interface import (
    ConflictError,
    Store,
    StoreCorruptionError,
    StoreUnavailableError,
)
from fewround.store.job_repository import JobRepository
from fewround.store.migration import migrate_dataset
from fewround.store.record_repository import serialize_write
from fewround.store.records import (
    CHANGE_PREFIX,
    COMMIT_PREFIX,
    DATASET_PREFIX,
    DELIVERY_PREFIX,
    FAILURE_PREFIX,
    IDENTITY_PREFIX,
    JOB_PREFIX,
    REFUSAL_PREFIX,
    SNAPSHOT_PREFIX,
    DatasetRecord,
    DeferredComparison,
    HeldBlock,
    KeyedCommit,
    RefusedCommit,
    SnapshotRecord,
    format_commit_key,
    format_sequence_key,
)
from fewround.store.refusals import RefusalLog, remove_messages
from fewround.store.verification import attach_snapshots
from fewround.uris import parse_location

_LAYOUT_FIELDS = ("name", "worker_count", "replica_count", "worker_local_paths")
_CACHED_SNAPSHOT_COUNT = 8
_CACHED_BLOCK_COUNT = 2**21  # of snapshots that were replayed, and so may share no memory


class LoadedTables(NamedTuple):
    """A dataset's state after its log entry `sequence`, in any store that has `store_revision`."""

    store_revision: StoreRevision
    sequence: int
    blocks: PackedBlocks[HeldBlock]
    committed_ids: KeySet


class Repository(JobRepository):
    """An unknown dataset or snapshot raises `KeyError`."""

    def __init__(
        self, store: FencedStore, previous: "Repository | None", saved: Mapping[str, LoadedTables]
    ) -> None:
        super().__init__(store)
        self.refusals = RefusalLog({})
        self._datasets = DatasetIndex()
        self._cache_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._blocks: dict[str, tuple[int, PackedBlocks[HeldBlock]]] = {}  # with their sequence
        self._committed_ids: dict[str, KeySet] = {}
        self._snapshots = LruCache[tuple[str, str], Snapshot](_CACHED_SNAPSHOT_COUNT)
        self._replayed = LruCache[tuple[str, str], Snapshot](_CACHED_BLOCK_COUNT, _compute_size)
        self._merge_sequences: dict[
            str, int
        ] = {}  # by dataset, of the last commit with new columns
        # What a checkpoint or an earlier object had. Only later entries are replayed.
        self._earlier = {
            name: item for name, item in saved.items() if store.has_revision(item.store_revision)
        }
        if previous and store.has_revision(previous.store_revision):
            loaded = {name: previous.get_loaded_tables(name) for name in previous.datasets}
            self._earlier |= previous._earlier | {
                name: item for name, item in loaded.items() if item
            }
            self._snapshots = previous._snapshots

    @classmethod
    async def open(
        cls,
        store: Store,
        previous: "Repository | None" = None,
        saved: Mapping[str, LoadedTables] = {},
    ) -> Self:
        """Begin a leadership. This process must have acquired the leadership of `store`.

        `previous` and `saved` save time if `store` has developed from their state, and are ignored
        otherwise.
        """
        fenced_store = await FencedStore.begin(store)
        repository = cls(fenced_store, previous, saved)
        repository._datasets, refusals, *_ = await asyncio.gather(
            _read_datasets(fenced_store),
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
        previous: "Repository | None" = None,
        saved: Mapping[str, LoadedTables] = {},
    ) -> Self:
        """Return the datasets with their latest blocks, for a standby. It must not write."""
        first = await FencedStore.observe(store)
        repository = cls(first, previous, saved)
        repository._datasets = await _read_datasets(first)
        for dataset in repository.datasets.values():
            await repository.load_blocks(dataset)
            await repository.load_committed_ids(dataset.name)
        # This revision includes every write that the reads have seen.
        repository._store = await FencedStore.observe(store)
        if not repository._store.has_revision(first.store_revision):
            raise StoreUnavailableError("The store was replaced while it was being read.")
        return repository

    @property
    def datasets(self) -> Mapping[str, DatasetRecord]:
        return self._datasets

    @serialize_write
    async def create_dataset(self, creation: DatasetCreation) -> None:
        """Create a dataset. After its first snapshot, its counts and kind of paths are fixed."""
        layout = {name: getattr(creation, name) for name in _LAYOUT_FIELDS}
        existing = self._datasets.get(creation.name)
        layout |= _describe_shared_layout(creation, existing)
        known = existing or self._datasets.deleted.get(creation.name)
        dataset = replace(known, **layout, is_deleted=False) if known else DatasetRecord(**layout)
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
            place = f"in {existing.shared.label}" if existing.shared else "on the workers' disks"
            raise ConflictError(
                f"Dataset {creation.name!r} has its files {place}. Choose another name."
            )
        layout["shared"] = existing and existing.shared  # a new location needs no new dataset
        if existing and existing.latest_snapshot and replace(existing, **layout) != existing:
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
        await self._save_dataset(dataset := update(self._datasets[name]))
        return dataset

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
            records = _create_dataset_records(deleted)
            await self.write_records(records, [*prefixes, *other_prefixes], use_reserve=True)
            self._datasets.deleted[name] = deleted
            for cache in (self._datasets, self._committed_ids, self._earlier):
                cache.pop(name, None)
            self._blocks[name] = (deleted.sequence, NO_BLOCKS)
        times = self._failure_times.items()
        self._failure_times = {key: at for key, at in times if not key.startswith(f"{name}/")}

    def find_delivery(self, dataset: str, name: str) -> DeliveryRecord | None:
        return self._datasets[dataset].deliveries.get(name)

    def list_deliveries(self, dataset: str) -> list[DeliveryRecord]:
        """Return the named deliveries in commit order."""
        return list(self._datasets[dataset].deliveries.values())

    @serialize_write
    async def add_members(self, name: str, workers: Set[str], *, is_new: bool = False) -> None:
        """With `is_new`, the added workers are also `new_members`."""
        dataset = self._datasets[name]
        if not dataset.is_deleted and (added := workers - set(dataset.members)):
            members = tuple(sorted({*dataset.members, *added}))
            new_members = tuple(sorted({*dataset.new_members, *(added if is_new else ())}))
            await self._save_dataset(replace(dataset, members=members, new_members=new_members))

    @serialize_write
    async def retire_worker(self, name: str, worker: str) -> None:
        dataset = self._datasets[name]
        if worker not in dataset.members:
            raise KeyError(
                f"Worker {worker!r} is not a member of dataset {name!r}."
                + suggest_match(worker, dataset.members)
            )
        members = tuple(member for member in dataset.members if member != worker)
        await self._save_dataset(replace(dataset, members=members))

    @serialize_write
    async def save_refusal(self, request_id: str, outcome: CommitOutcome) -> None:
        key, record = self.refusals.create_record(request_id, outcome)
        short_record = remove_messages(record)
        is_whole = await self._save_request_record(REFUSAL_PREFIX + key, record, short_record)
        self.refusals.records[key] = record if is_whole else short_record

    @serialize_write
    async def delete_commit_key(self, name: str, idempotency_key: str) -> None:
        """Free the name of a resolver's delivery for another commit, unless a chain has it."""
        dataset = self._datasets[name]
        delivery = dataset.deliveries.get(idempotency_key)
        links = (item.previous for item in dataset.deliveries.values())
        if not delivery or not delivery.is_resolved or delivery.previous or delivery.name in links:
            return
        record, records = dataset.snapshots[delivery.snapshot], {}
        keys = [format_commit_key(name, idempotency_key)]  # its key before format 5
        if record.idempotency_key == idempotency_key:
            record = replace(record, idempotency_key=None)
            records[format_sequence_key(SNAPSHOT_PREFIX, name, record.sequence)] = record
        keys.append(format_sequence_key(DELIVERY_PREFIX, name, delivery.sequence))
        await self._store.write(records, {}, keys)
        self._datasets[name] = replace(
            dataset,
            snapshots=dataset.snapshots | {delivery.snapshot: record},
            deliveries={
                key: item for key, item in dataset.deliveries.items() if item is not delivery
            },
        )

    def get_loaded_tables(self, name: str) -> LoadedTables | None:
        """Return None unless the dataset's latest blocks and committed ids are in memory."""
        sequence, blocks = self._blocks.get(name, (None, NO_BLOCKS))
        if sequence != self._datasets[name].sequence or name not in self._committed_ids:
            return None
        return LoadedTables(self.store_revision, sequence, blocks, self._committed_ids[name])

    def get_latest_blocks(self, name: str) -> BlockTable:
        """Return the latest snapshot's blocks. `load_blocks` must have run in this leadership."""
        return self._blocks[name][1]

    async def load_blocks(self, dataset: DatasetRecord) -> PackedBlocks[HeldBlock]:
        """Return the blocks of `dataset`'s latest snapshot, with their last holders."""
        async with self._cache_locks[CHANGE_PREFIX + dataset.name]:
            sequence, blocks = self._blocks.get(dataset.name, (0, NO_BLOCKS))
            if sequence != dataset.sequence:
                first, blocks = dataset.checkpoint_sequence, NO_BLOCKS
                earlier = self._earlier.get(dataset.name)
                if earlier and first <= earlier.sequence <= dataset.sequence:
                    first, blocks = earlier.sequence + 1, earlier.blocks
                blocks = await self._replay_log(dataset.name, first, dataset.sequence, blocks)
                _check_blocks(dataset, dataset.latest_snapshot, blocks)
                self._blocks.setdefault(dataset.name, (dataset.sequence, blocks))
            return blocks

    async def load_snapshot(self, name: str, snapshot_id: str) -> Snapshot:
        """Return a snapshot: the same object while it is among those used most recently."""
        dataset = self._datasets[name]
        record = dataset.get_snapshot_record(snapshot_id)
        if snapshot_id == dataset.latest_snapshot:
            return self._cache_snapshot(dataset, snapshot_id, await self.load_blocks(dataset))
        if snapshot := self._snapshots.get_value((name, snapshot_id)):
            return snapshot
        if snapshot := self._replayed.get_value((name, snapshot_id)):
            return snapshot
        async with self._cache_locks[SNAPSHOT_PREFIX + name]:
            if snapshot := self._replayed.get_value((name, snapshot_id)):
                return snapshot
            blocks = await self._replay_log(name, record.checkpoint_sequence, record.sequence)
            _check_blocks(dataset, snapshot_id, blocks)
            if name in self._blocks:
                blocks = await asyncio.to_thread(blocks.share_memory, self._blocks[name][1].entries)
            snapshot = _create_snapshot(dataset, snapshot_id, blocks)
            self._replayed.put_value((name, snapshot_id), snapshot)
            return snapshot

    async def iterate_snapshots(
        self, dataset: DatasetRecord, snapshot_ids: Iterable[str]
    ) -> AsyncIterator[Snapshot]:
        """Yield the snapshots, which are in commit order. No log entry is replayed twice."""
        sequence, blocks = 0, NO_BLOCKS
        for snapshot_id in snapshot_ids:
            record = dataset.snapshots[snapshot_id]
            if sequence < record.checkpoint_sequence:
                sequence, blocks = record.checkpoint_sequence - 1, NO_BLOCKS
            blocks = await self._replay_log(dataset.name, sequence + 1, record.sequence, blocks)
            _check_blocks(dataset, snapshot_id, blocks)
            sequence = record.sequence
            yield _create_snapshot(dataset, snapshot_id, blocks)

    async def load_committed_ids(self, name: str) -> KeySet:
        """Return every identity committed so far, as an immutable object."""
        return await self._load_identity_set(name)

    async def load_new_ids(self, name: str, sequence: int) -> Set[str]:
        """Return the ids that the log entry `sequence` has added to the committed ids."""
        [content] = await self._read_log(IDENTITY_PREFIX, name, sequence, sequence)
        return await asyncio.to_thread(NO_KEYS.add_packed, content)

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
        added = set(current.members).difference(expected.members)
        previous, blocks = await self.load_blocks(current), pack_blocks(blocks)
        dataset = replace(
            current,
            members=tuple(sorted(added.union(members))),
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
                await self._save_commit(dataset, {}, {}, deliveries, time.time(), job)
            return self._datasets[name]
        committed_ids = await self._load_identity_set(name)
        self._evict_unshared_snapshots(current)
        entry = await asyncio.to_thread(
            create_entry,
            *(dataset, previous, blocks, committed_ids, time.time(), schema, submitter, request_id),
            deferred_comparison,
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
            await self._save_entry(entry, blocks, deliveries, job)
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

    async def _save_entry(
        self,
        entry: LogEntry,
        blocks: PackedBlocks[HeldBlock],
        deliveries: Sequence[DeliveryRecord] = (),
        job: JobStatus | None = None,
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
        await self._save_commit(entry.dataset, records, blobs, deliveries, committed_at, job)
        self._blocks[name] = (sequence, blocks)

    async def _save_commit(
        self,
        dataset: DatasetRecord,
        records: dict[str, object],
        blobs: Mapping[str, bytes],
        deliveries: Sequence[DeliveryRecord],
        committed_at: float,
        job: JobStatus | None,
    ) -> None:
        """Write `dataset`, and give its latest snapshot to `deliveries` and `job`, atomically."""
        snapshot_id, last = (
            dataset.latest_snapshot,
            next(reversed(dataset.deliveries.values()), None),
        )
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
        await self._store.write(records | _create_dataset_records(dataset), blobs)
        self._jobs |= jobs
        self._datasets[dataset.name] = dataset

    async def _save_dataset(self, dataset: DatasetRecord) -> None:
        await self._store.write(_create_dataset_records(dataset), {})
        self._datasets[dataset.name] = dataset

    async def _replay_log(
        self, name: str, first: int, last: int, blocks: PackedBlocks[HeldBlock] = NO_BLOCKS
    ) -> PackedBlocks[HeldBlock]:
        entries = await self._read_log(CHANGE_PREFIX, name, first, last)
        return await asyncio.to_thread(replay_entries, self._datasets[name], entries, blocks)

    def _cache_snapshot(
        self, dataset: DatasetRecord, snapshot_id: str, blocks: PackedBlocks[HeldBlock]
    ) -> Snapshot:
        if not (snapshot := self._snapshots.get_value((dataset.name, snapshot_id))):
            snapshot = _create_snapshot(dataset, snapshot_id, blocks)
            self._snapshots.put_value((dataset.name, snapshot_id), snapshot)
        return snapshot

    def _evict_unshared_snapshots(self, dataset: DatasetRecord) -> None:
        """The snapshots that precede a merge of the block table hold their own copy of it."""
        first_sequence = self._merge_sequences.get(dataset.name, 0)
        for name, snapshot_id in self._snapshots.list_keys():
            record = dataset.snapshots.get(snapshot_id)
            if name == dataset.name and record and record.sequence < first_sequence:
                self._snapshots.pop_value((name, snapshot_id))

    async def _load_identity_set(self, name: str) -> KeySet:
        async with self._cache_locks[IDENTITY_PREFIX + name]:
            if name not in self._committed_ids:
                dataset, earlier = self._datasets[name], self._earlier.get(name)
                known, identities, last = (
                    dataset.deleted_sequence,
                    NO_KEYS,
                    dataset.sequence,
                )
                if earlier and dataset.deleted_sequence < earlier.sequence <= last:
                    known, identities = earlier.sequence, earlier.committed_ids
                content = b"".join(await self._read_log(IDENTITY_PREFIX, name, known + 1, last))
                self._committed_ids[name] = await asyncio.to_thread(identities.add_packed, content)
            return self._committed_ids[name]


def _describe_shared_layout(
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


def _create_snapshot(
    dataset: DatasetRecord, snapshot_id: str, blocks: PackedBlocks[HeldBlock]
) -> Snapshot:
    schema = dataset.get_schema(snapshot_id)
    return Snapshot(dataset.name, snapshot_id, OrderedBlocks(blocks), schema)


def _check_blocks(
    dataset: DatasetRecord, snapshot_id: str | None, blocks: PackedBlocks[HeldBlock]
) -> None:
    """Compare replayed `blocks` with the counts that the snapshot's commit recorded."""
    record = dataset.get_snapshot_record(snapshot_id) if snapshot_id else None
    expected = (record.summary.block_count, record.summary.row_count) if record else (0, 0)
    if (len(blocks), blocks.row_count) != expected:
        cause = f"it does not give the blocks and rows of snapshot {snapshot_id}"
        raise StoreCorruptionError(CHANGE_PREFIX + dataset.name, cause)


def _compute_size(snapshot: Snapshot) -> int:
    minimum = _CACHED_BLOCK_COUNT // _CACHED_SNAPSHOT_COUNT
    return min(max(snapshot.block_count, minimum), _CACHED_BLOCK_COUNT)


def _get_commit_state(dataset: DatasetRecord) -> tuple[object, ...]:
    """Return what the checks of a commit have relied on."""
    settings = [getattr(dataset, name) for name in _LAYOUT_FIELDS]
    return dataset.sequence, len(dataset.deliveries), dataset.key_version, dataset.shared, *settings


async def _read_datasets(store: FencedStore) -> DatasetIndex:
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
        if (owner := datasets.get(key.partition("/")[0])) and backlog[
            0
        ].snapshot in owner.snapshots:
            owner.deliveries.update((item.name, item) for item in backlog)
    return DatasetIndex(datasets)


def _create_dataset_records(dataset: DatasetRecord) -> dict[str, object]:
    record = replace(dataset, snapshots={}, deliveries={}, deleted_snapshots={})
    return {DATASET_PREFIX + dataset.name: record}
