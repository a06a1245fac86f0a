"""Datasets, snapshots, jobs and results: the coordinator's durable state for one leadership."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Coroutine, Iterator, Mapping, Set
from contextlib import nullcontext, suppress
from functools import partial, wraps
from itertools import islice
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

import msgspec
from msgspec.structs import asdict, replace

from fewround.errors import suggest_match
from fewround.lru import LruCache
from fewround.protocol.api import FINAL_STATES, AnySubmission, DatasetCreation, JobStatus
from fewround.protocol.block_table import OrderedBlocks, PackedBlocks
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Snapshot, StoreRevision, TableVersion
from fewround.protocol.schema import Schema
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
from fewround.store.fenced_store import FencedStore, compress_blob
from fewround.store.identities import IdentitySet
from fewround.store.interface import (
    ConflictError,
    Store,
    StoreCorruptionError,
    StoreFormatError,
    StoreFullError,
    StoreUnavailableError,
)
from fewround.store.records import (
    ASSIGNMENT_PREFIX,
    ATTEMPT_PREFIX,
    CHANGE_PREFIX,
    COMMIT_PREFIX,
    DATASET_PREFIX,
    FAILURE_PREFIX,
    IDENTITY_PREFIX,
    JOB_PREFIX,
    REFUSAL_PREFIX,
    REQUEST_PREFIX,
    RESULT_PREFIX,
    SNAPSHOT_PREFIX,
    SUBMISSION_PREFIX,
    AttemptRecord,
    DatasetRecord,
    HeldBlock,
    KeyedCommit,
    RefusedCommit,
    SnapshotRecord,
    format_commit_key,
    format_request_key,
    format_sequence_key,
)
from fewround.store.refusals import RefusalLog, remove_messages
from fewround.store.verification import attach_snapshots

_CACHED_ASSIGNMENT_BYTES = 2**20
_MAXIMUM_RESERVE_WRITE_COUNT = 32  # for requests; deletions and elections need the remainder
_UNSAVED_REQUEST_ID = "*"  # stands for the ids that a full store could not save
_CACHED_SNAPSHOT_COUNT = 8
_CACHED_BLOCK_COUNT = 2**21  # of snapshots that were replayed, and so may share no memory
# This many changed blocks replace a fifth of the buckets that two block tables share.
_LARGE_CHANGE_COUNT = 2**14

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Method = Callable[Concatenate["Repository", _Parameters], Coroutine[Any, Any, _Result]]


def _serialize_write(method: _Method[_Parameters, _Result]) -> _Method[_Parameters, _Result]:
    """Run calls one at a time, in order, and to their end even if the caller is cancelled."""

    @wraps(method)
    async def run_shielded(
        self: "Repository", /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs
    ) -> _Result:
        async def run_locked() -> _Result:
            async with self._write_lock:
                return await method(self, *arguments, **keywords)

        write = asyncio.create_task(run_locked())
        # After a cancellation nobody else retrieves an error, which asyncio would then print.
        write.add_done_callback(lambda _: write.cancelled() or write.exception())
        return await asyncio.shield(write)

    return run_shielded


class Repository:
    """The state in memory changes only after the write is durable.

    An unknown dataset, snapshot or job raises `KeyError`.
    """

    def __init__(
        self,
        store: FencedStore,
        datasets: dict[str, DatasetRecord],
        jobs: dict[str, JobStatus],
        commits: dict[str, KeyedCommit],
        previous: "Repository | None",
    ) -> None:
        self._store = store
        self._datasets = datasets
        self._jobs = jobs
        self._commits = commits  # by `format_commit_key`
        self._failure_times: dict[str, float] = {}  # by dataset/cause
        self.attempts = AttemptRecord()
        self.refusals = RefusalLog({})
        self._request_ids: dict[str, set[str]] = {}  # by job id, besides that of its status
        self._marked_job_ids: set[str] = set()  # given `_UNSAVED_REQUEST_ID` in this leadership
        self._reserve_write_count = 0  # consecutive ones of `_save_request_record`
        self._write_lock = asyncio.Lock()
        self._cache_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._blocks: dict[str, tuple[int, PackedBlocks[HeldBlock]]] = {}  # with their sequence
        self._committed_ids: dict[str, IdentitySet] = {}
        self._snapshots = LruCache[tuple[str, str], Snapshot](_CACHED_SNAPSHOT_COUNT)
        self._replayed = LruCache[tuple[str, str], Snapshot](_CACHED_BLOCK_COUNT, _compute_size)
        self._large_change_sequences: dict[str, int] = {}  # by dataset, of the last such commit
        # Entries of assignment logs by key, so that a new job's full manifest needs no read.
        self._assignments = LruCache[str, bytes](_CACHED_ASSIGNMENT_BYTES, len)
        # What an earlier object had loaded, with its sequence. Only later entries are replayed.
        self._earlier: dict[str, tuple[int, PackedBlocks[HeldBlock], IdentitySet]] = {}
        if previous and store.has_revision(previous.store_revision):
            self._earlier = previous._earlier | {
                name: (sequence, blocks, previous._committed_ids[name])
                for name, (sequence, blocks) in previous._blocks.items()
                if name in previous._committed_ids
            }
            self._snapshots = previous._snapshots

    @classmethod
    async def open(cls, store: Store, previous: "Repository | None" = None) -> Self:
        """Begin a leadership. This process must have acquired the leadership of `store`.

        `previous` saves time if `store` has developed from its state, and is ignored otherwise.
        """
        fenced_store = await FencedStore.begin(store)
        datasets, jobs, commits, failure_times, attempts, refusals = await asyncio.gather(
            _read_datasets(fenced_store),
            fenced_store.read_records(JOB_PREFIX, JobStatus),
            fenced_store.read_records(COMMIT_PREFIX, KeyedCommit),
            fenced_store.read_records(FAILURE_PREFIX, float),
            fenced_store.read_records(ATTEMPT_PREFIX, AttemptRecord),
            fenced_store.read_records(REFUSAL_PREFIX, RefusedCommit),
        )
        request_ids = await fenced_store.read_records(REQUEST_PREFIX, str)
        await fenced_store.confirm_leadership()  # no other leader wrote between the reads
        await fenced_store.add_checksums()
        jobs = {job.job_id: job for job in sorted(jobs.values(), key=lambda x: x.submitted_at)}
        commits = {COMMIT_PREFIX + key: commit for key, commit in commits.items()}
        repository = cls(fenced_store, datasets, jobs, commits, previous)
        repository._failure_times = failure_times
        repository.refusals = RefusalLog(refusals)
        for key, request_id in request_ids.items():
            repository._request_ids.setdefault(key.partition("/")[0], set()).add(request_id)
        repository.attempts = attempts.get("jobs/", AttemptRecord())
        return repository

    @classmethod
    async def read(cls, store: Store, previous: "Repository | None" = None) -> Self:
        """Return the datasets with their latest blocks, for a standby. It must not write."""
        first = await FencedStore.observe(store)
        repository = cls(first, await _read_datasets(first), {}, {}, previous)
        for dataset in repository.datasets.values():
            await repository.load_blocks(dataset)
            await repository.load_committed_ids(dataset.name)
        # This revision includes every write that the reads have seen.
        repository._store = await FencedStore.observe(store)
        if not repository._store.has_revision(first.store_revision):
            raise StoreUnavailableError("The store was replaced while it was being read.")
        return repository

    @property
    def epoch(self) -> int:
        return self._store.head.epoch

    @property
    def store_revision(self) -> StoreRevision:
        return self._store.store_revision

    @property
    def datasets(self) -> Mapping[str, DatasetRecord]:
        return self._datasets

    @property
    def jobs(self) -> Mapping[str, JobStatus]:
        return self._jobs

    def is_behind(self, store_revision: StoreRevision) -> bool:
        """Return whether `store_revision` is not in this store's history, e.g. a later leader's."""
        return self._store.is_behind(store_revision)

    def has_revision(self, store_revision: StoreRevision) -> bool:
        """Return whether this store has developed from that state, without a restore."""
        return self._store.has_revision(store_revision)

    def is_restored_since(self, unix_time: float) -> bool:
        return self._store.head.is_restored and self._store.head.created_at > unix_time

    async def confirm_leadership(self) -> None:
        """Return only if this object's state was current at some time during the call."""
        await self._store.confirm_leadership()

    @_serialize_write
    async def save_newer_node(self, node: str) -> None:
        """Record for backups that `node` has seen a later state. An empty name clears that."""
        await self._store.save_newer_node(node)

    def get_failure_time(self, name: str, cause: str) -> float | None:
        return self._failure_times.get(f"{name}/{cause}")

    @_serialize_write
    async def save_failure_time(self, name: str, cause: str) -> None:
        """Record the present time. Its record has a fixed size, so it may use the reserve."""
        self._failure_times[key := f"{name}/{cause}"] = now = time.time()
        with suppress(StoreFullError):
            await self._store.write({FAILURE_PREFIX + key: now}, {}, use_reserve=True)

    @_serialize_write
    async def create_dataset(self, creation: DatasetCreation) -> None:
        """Create a dataset. After its first snapshot, only its key can be replaced."""
        settings = asdict(creation)
        existing = self._datasets.get(creation.name)
        if creation.key_columns is None:
            settings["key_columns"] = existing.key_columns if existing else ()
        settings["key_version"] = existing.key_version if existing else 0
        if existing and settings["key_columns"] != existing.key_columns:
            if creation.key_version not in (None, existing.key_version):
                raise ConflictError(
                    f"Another request has set the key of dataset {creation.name!r} to "
                    f"{list(existing.key_columns)} since this one began. To override, repeat it."
                )
            settings["key_version"] += 1
        if existing is None or existing.latest_snapshot is None:
            members = existing.members if existing else ()
            await self._save_dataset(DatasetRecord(**settings, members=members))
            return
        dataset = replace(
            existing, **{name: settings[name] for name in ("key_columns", "key_version")}
        )
        if dataset != replace(existing, **settings):
            raise ConflictError(
                f"Dataset {creation.name!r} exists with worker_count={existing.worker_count}, "
                f"replica_count={existing.replica_count} and "
                f"worker_local_paths={existing.worker_local_paths}. Choose another name."
            )
        if dataset != existing:
            await self._save_dataset(dataset)

    @_serialize_write
    async def add_members(self, name: str, workers: Set[str], *, is_new: bool = False) -> None:
        """With `is_new`, the added workers are also `new_members`."""
        dataset = self._datasets[name]
        if added := workers - set(dataset.members):
            members = tuple(sorted({*dataset.members, *added}))
            new_members = tuple(sorted({*dataset.new_members, *(added if is_new else ())}))
            await self._save_dataset(replace(dataset, members=members, new_members=new_members))

    @_serialize_write
    async def retire_worker(self, name: str, worker: str) -> None:
        dataset = self._datasets[name]
        if worker not in dataset.members:
            raise KeyError(
                f"Worker {worker!r} is not a member of dataset {name!r}."
                + suggest_match(worker, dataset.members)
            )
        members = tuple(member for member in dataset.members if member != worker)
        await self._save_dataset(replace(dataset, members=members))

    @_serialize_write
    async def save_refusal(self, request_id: str, outcome: CommitOutcome) -> None:
        key, record = self.refusals.create_record(request_id, outcome)
        short_record = remove_messages(record)
        is_whole = await self._save_request_record(REFUSAL_PREFIX + key, record, short_record)
        self.refusals.records[key] = record if is_whole else short_record

    async def _save_request_record(self, key: str, record: object, short_record: object) -> bool:
        """Return False if the store is full, and `short_record` was saved in its reserve."""
        try:
            await self._store.write({key: record}, {})
        except StoreFullError:
            if self._reserve_write_count >= _MAXIMUM_RESERVE_WRITE_COUNT:
                raise
            self._reserve_write_count += 1
            await self._store.write({key: short_record}, {}, use_reserve=True)
            return False
        self._reserve_write_count = 0
        return True

    def find_commit(self, name: str, idempotency_key: str) -> KeyedCommit | None:
        """Return the accepted commit with this key, whether or not it made its snapshot."""
        for commit in self._iterate_snapshot_commits(name):
            if commit.idempotency_key == idempotency_key:
                return commit
        return self._commits.get(format_commit_key(name, idempotency_key))

    def list_commits(self, name: str) -> list[KeyedCommit]:
        """Return every commit that `find_commit` finds."""
        prefix = f"{COMMIT_PREFIX}{name}/"
        unchanged = (commit for key, commit in self._commits.items() if key.startswith(prefix))
        return [*self._iterate_snapshot_commits(name), *unchanged]

    def _iterate_snapshot_commits(self, name: str) -> Iterator[KeyedCommit]:
        for record in self._datasets[name].snapshots.values():
            if record.idempotency_key:
                yield KeyedCommit(record.idempotency_key, record.request_digest, record.summary.id)

    @_serialize_write
    async def delete_commit_key(self, name: str, idempotency_key: str) -> None:
        """Free the key for another commit. A concurrent commit would conflict."""
        dataset, key = self._datasets[name], format_commit_key(name, idempotency_key)
        if key in self._commits:
            await self._store.write({}, {}, [key])
            del self._commits[key]
        elif commit := self.find_commit(name, idempotency_key):
            record = replace(dataset.snapshots[commit.snapshot_id], idempotency_key=None)
            key = format_sequence_key(SNAPSHOT_PREFIX, name, record.sequence)
            await self._store.write({key: record}, {})
            snapshots = dataset.snapshots | {commit.snapshot_id: record}
            self._datasets[name] = replace(dataset, snapshots=snapshots)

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
                if earlier and first <= earlier[0] <= dataset.sequence:
                    first, blocks = earlier[0] + 1, earlier[1]
                blocks = await self._replay_log(dataset.name, first, dataset.sequence, blocks)
                _check_blocks(dataset, dataset.latest_snapshot, blocks)
                self._blocks.setdefault(dataset.name, (dataset.sequence, blocks))
            return blocks

    async def load_snapshot(self, name: str, snapshot_id: str) -> Snapshot:
        """Return a snapshot: the same object while it is among those used most recently."""
        dataset = self._datasets[name]
        record = dataset.snapshots[snapshot_id]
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
                blocks = await asyncio.to_thread(blocks.share_memory, self._blocks[name][1])
            snapshot = _create_snapshot(dataset, snapshot_id, blocks)
            self._replayed.put_value((name, snapshot_id), snapshot)
            return snapshot

    async def load_committed_ids(self, name: str) -> Set[str]:
        """Return every identity and path key committed so far, as an immutable object."""
        return await self._load_identity_set(name)

    async def load_changes(self, name: str, sequence: int) -> bytes:
        """Return the encoded `BlockChanges` of the log entry `sequence`."""
        return (await self._read_log(CHANGE_PREFIX, name, sequence, sequence))[0]

    async def load_new_ids(self, name: str, sequence: int) -> Set[str]:
        """Return the ids that the log entry `sequence` has added to the committed ids."""
        [content] = await self._read_log(IDENTITY_PREFIX, name, sequence, sequence)
        return await asyncio.to_thread(IdentitySet(b"").merge_new, content)

    @_serialize_write
    async def commit_snapshot(
        self,
        expected: DatasetRecord,
        blocks: BlockTable,
        members: Collection[str],
        *,
        change_times: Mapping[str, float] | None = None,
        idempotency_key: str | None = None,
        request_digest: str = "",
        schema: Schema | None = None,
        submitter: str | None = None,
        path_keys: Set[str] = frozenset(),
        request_id: str | None = None,
        table_versions: Mapping[str, TableVersion] | None = None,
        is_compaction: bool = False,
    ) -> DatasetRecord:
        """Advance the dataset from `expected`, or raise `ConflictError` if it has changed.

        There is a new snapshot only if `blocks` differs in more than its holders, or with a
        `schema`, which is given only if it changes. `path_keys` are added to the committed ids.
        Members that were added since `expected` stay. If `request_id` is a job's id, that job
        must not be final, and its status gets the new snapshot in the same transaction.
        """
        name, current = expected.name, self._datasets[expected.name]
        added = set(current.members).difference(expected.members)
        all_members = tuple(sorted(added.union(expected.members)))
        if current != replace(expected, members=all_members, new_members=current.new_members):
            raise ConflictError(f"Dataset {name!r} changed during the commit. Commit again.")
        if (job := self._jobs.get(request_id or "")) and job.status in FINAL_STATES:
            raise ConflictError(f"Job {job.job_id} is already {job.status}.")
        expected = current
        previous, blocks = await self.load_blocks(expected), pack_blocks(blocks)
        dataset = replace(
            expected,
            members=tuple(sorted(added.union(members))),
            new_members=tuple(sorted(added.difference(members))),
            change_times=dict(change_times or {}),
            table_versions=dict(table_versions or {}),
        )
        commits = {}  # saved unless a new snapshot records the key
        if idempotency_key and expected.latest_snapshot:
            commit = KeyedCommit(
                idempotency_key,
                request_digest,
                expected.latest_snapshot,
                request_id,
            )
            commits[format_commit_key(name, idempotency_key)] = commit
        is_unchanged = dataset == expected and blocks.entries == previous.entries
        if is_unchanged and expected.latest_snapshot and not schema:
            if commits:
                await self._store.write(commits, {})
                self._commits |= commits
            return expected
        committed_ids = await self._load_identity_set(name)
        self._evict_unshared_snapshots(expected)
        is_large_change = await asyncio.to_thread(_is_large_change, previous, blocks)
        entry = await asyncio.to_thread(
            create_entry,
            dataset,
            previous,
            blocks,
            committed_ids,
            time.time(),
            idempotency_key,
            request_digest,
            schema,
            submitter,
            path_keys,
            is_compaction,
            request_id,
        )
        commits = commits if entry.snapshot is None else {}
        committed_ids = await asyncio.to_thread(committed_ids.merge_new, entry.new_identities)
        audit = audit_write(  # here, because a cancelled job does not wait for this write
            "snapshot_committed",
            submitter=submitter,
            dataset=name,
            snapshot=entry.dataset.latest_snapshot,
            row_count=blocks.row_count,
        )
        with audit if entry.snapshot else nullcontext():
            await self._save_entry(entry, blocks, commits, job)
        if expected.latest_snapshot:  # a refit compares the new snapshot with it
            self._cache_snapshot(expected, expected.latest_snapshot, previous)
        if is_large_change:
            self._large_change_sequences[name] = entry.dataset.sequence
        self._committed_ids[name] = committed_ids
        return entry.dataset

    @_serialize_write
    async def write_checkpoint(self, name: str) -> None:
        """Shorten the log that loads the latest blocks. A concurrent commit would conflict."""
        dataset = self._datasets[name]
        blocks = await self.load_blocks(dataset)
        await self._save_entry(
            await asyncio.to_thread(create_checkpoint, dataset, blocks), blocks, {}
        )

    @_serialize_write
    async def save_job(self, status: JobStatus, submission: AnySubmission) -> None:
        """Save an unfinished job. A job that has finished in the meantime stays as it is."""
        if self._is_final(status.job_id):
            return
        blobs = {}
        if status.job_id not in self._jobs:
            content = msgspec.json.encode(submission)
            blobs[f"{SUBMISSION_PREFIX}{status.job_id}/"] = await compress_blob(content)
        await self._save_status(status, blobs)

    def has_request_id(self, job: JobStatus, request_id: str) -> bool:
        """Return whether a submission with `request_id` has returned `job`."""
        return request_id == job.request_id or request_id in self._request_ids.get(job.job_id, ())

    @_serialize_write
    async def save_request_id(self, job_id: str, request_id: str) -> None:
        """It may use the reserve, so that a repeated key returns its job from a full store too."""
        if (job := self._jobs.get(job_id)) and not self.has_request_id(job, request_id):
            key = format_request_key(job_id, request_id)
            try:
                await self._save_request_record(key, request_id, request_id)
            except StoreFullError:
                if job.status in FINAL_STATES:  # only the number of unfinished jobs is bounded
                    raise
                if job_id not in self._marked_job_ids:
                    key = format_request_key(job_id, _UNSAVED_REQUEST_ID)
                    await self._store.write({key: _UNSAVED_REQUEST_ID}, {}, use_reserve=True)
                    self._marked_job_ids.add(job_id)
            self._request_ids.setdefault(job_id, set()).add(request_id)

    def has_lost_request_ids(self, job_id: str) -> bool:
        """Return whether an earlier leadership kept a `request_id` of the job only in memory."""
        return _UNSAVED_REQUEST_ID in self._request_ids.get(job_id, ())

    @_serialize_write
    async def save_attempts(self, attempts: AttemptRecord) -> None:
        await self._store.write({f"{ATTEMPT_PREFIX}jobs/": attempts}, {})
        self.attempts = attempts

    async def load_submission(self, job_id: str) -> AnySubmission:
        content = await self._read_job_blob(SUBMISSION_PREFIX, job_id)
        submission: AnySubmission = msgspec.json.decode(content, type=AnySubmission)
        return submission

    @_serialize_write
    async def finish_job(
        self, status: JobStatus, result: bytes, assignments: Mapping[int, bytes] | None = None
    ) -> None:
        """Save a job's final status with its result, which can never be replaced.

        `assignments` are new entries of `status.assignment_log`, by index.
        """
        job_id = status.job_id
        if self._is_final(job_id):
            raise ConflictError(f"Job {job_id} is already {self._jobs[job_id].status}.")
        if not status.snapshot and job_id in self._jobs:  # its commit may have just been saved
            status = replace(status, snapshot=self._jobs[job_id].snapshot)
        # A result this large is mostly covariance digits, for which level 1 is faster and smaller.
        level = 1 if len(result) > 2**21 else 3
        blobs = {f"{RESULT_PREFIX}{job_id}/": await compress_blob(result, level)}
        format_key = partial(format_sequence_key, ASSIGNMENT_PREFIX, status.assignment_log)
        entries = {format_key(index): entry for index, entry in (assignments or {}).items()}
        blobs |= {key: await compress_blob(entry) for key, entry in entries.items()}
        await self._save_status(status, blobs, f"{SUBMISSION_PREFIX}{job_id}/")
        for key, entry in entries.items():
            self._assignments.put_value(key, entry)

    async def load_result(self, job_id: str) -> bytes:
        return await self._read_job_blob(RESULT_PREFIX, job_id)

    async def load_assignments(self, job: JobStatus) -> list[bytes]:
        """Return the entries of the job's assignment log, up to the last that it uses."""
        last = max(job.assignment_indices)
        format_key = partial(format_sequence_key, ASSIGNMENT_PREFIX, job.assignment_log)
        cached = [x for i in range(last + 1) if (x := self._assignments.get_value(format_key(i)))]
        if len(cached) > last:
            return cached
        try:
            return await self._read_log(ASSIGNMENT_PREFIX, job.assignment_log, 0, last)
        except StoreFormatError:
            await self._read_job_blob(RESULT_PREFIX, job.job_id)  # raises if it was just deleted
            raise

    @_serialize_write
    async def delete_job(self, job_id: str) -> None:
        """Delete a job, and its assignment log unless another uses it, even in a full store."""
        log_id = self._jobs[job_id].assignment_log
        prefixes = [f"{key}{job_id}/" for key in (JOB_PREFIX, SUBMISSION_PREFIX, RESULT_PREFIX)]
        if log_id and sum(job.assignment_log == log_id for job in self._jobs.values()) == 1:
            prefixes.append(f"{ASSIGNMENT_PREFIX}{log_id}/")
        if job_id in self._request_ids:
            prefixes.append(f"{REQUEST_PREFIX}{job_id}/")
        await self._store.write({}, {}, prefixes)
        del self._jobs[job_id]
        self._request_ids.pop(job_id, None)
        self._marked_job_ids.discard(job_id)

    def _is_final(self, job_id: str) -> bool:
        return job_id in self._jobs and self._jobs[job_id].status in FINAL_STATES

    async def _save_status(
        self, status: JobStatus, blobs: Mapping[str, bytes], *deleted_prefixes: str
    ) -> None:
        status = replace(status, progress=None)
        # Only a finished job can be deleted, so a full store must accept a cancellation.
        records, use_reserve = (
            {f"{JOB_PREFIX}{status.job_id}/": status},
            status.status == "cancelled",
        )
        await self._store.write(records, blobs, deleted_prefixes, use_reserve=use_reserve)
        self._jobs[status.job_id] = status

    async def _save_entry(
        self,
        entry: LogEntry,
        blocks: PackedBlocks[HeldBlock],
        commits: dict[str, KeyedCommit],
        job: JobStatus | None = None,
    ) -> None:
        name, sequence = entry.dataset.name, entry.dataset.sequence
        records = _create_dataset_records(entry.dataset)
        if entry.snapshot is not None:
            records[format_sequence_key(SNAPSHOT_PREFIX, name, sequence)] = entry.snapshot
        contents = ((CHANGE_PREFIX, entry.changes), (IDENTITY_PREFIX, entry.new_identities))
        blobs = {
            format_sequence_key(prefix, name, sequence): await compress_blob(content)
            for prefix, content in contents
        }
        jobs = {job.job_id: replace(job, snapshot=entry.dataset.latest_snapshot)} if job else {}
        records |= {f"{JOB_PREFIX}{job_id}/": status for job_id, status in jobs.items()}
        await self._store.write(records | commits, blobs)
        self._jobs |= jobs
        self._commits |= commits
        self._datasets[name] = entry.dataset
        self._blocks[name] = (sequence, blocks)

    async def _save_dataset(self, dataset: DatasetRecord) -> None:
        await self._store.write(_create_dataset_records(dataset), {})
        self._datasets[dataset.name] = dataset

    async def _read_job_blob(self, prefix: str, job_id: str) -> bytes:
        if job_id in self._jobs:
            key = f"{prefix}{job_id}/"
            if blobs := await self._store.read_blobs(key, key):
                return blobs[0]
            await self.confirm_leadership()  # a later leader may have deleted it
        raise KeyError(job_id)

    async def _read_log(self, prefix: str, name: str, first: int, last: int) -> list[bytes]:
        if last < first:
            return []
        entries = await self._store.read_blobs(
            format_sequence_key(prefix, name, first), format_sequence_key(prefix, name, last)
        )
        if len(entries) != last - first + 1:
            raise StoreFormatError(
                f"The store has {len(entries)} of the entries {first} to {last} of "
                f"{prefix}{name}. Restore a backup."
            )
        return entries

    async def _replay_log(
        self, name: str, first: int, last: int, blocks: PackedBlocks[HeldBlock] = NO_BLOCKS
    ) -> PackedBlocks[HeldBlock]:
        entries = await self._read_log(CHANGE_PREFIX, name, first, last)
        return await asyncio.to_thread(replay_entries, entries, blocks)

    def _cache_snapshot(
        self, dataset: DatasetRecord, snapshot_id: str, blocks: PackedBlocks[HeldBlock]
    ) -> Snapshot:
        if not (snapshot := self._snapshots.get_value((dataset.name, snapshot_id))):
            snapshot = _create_snapshot(dataset, snapshot_id, blocks)
            self._snapshots.put_value((dataset.name, snapshot_id), snapshot)
        return snapshot

    def _evict_unshared_snapshots(self, dataset: DatasetRecord) -> None:
        """Each snapshot that precedes a large change holds its own copy of the block table."""
        first_sequence = self._large_change_sequences.get(dataset.name, 0)
        for name, snapshot_id in self._snapshots.list_keys():
            record = dataset.snapshots.get(snapshot_id)
            if name == dataset.name and record and record.sequence < first_sequence:
                self._snapshots.pop_value((name, snapshot_id))

    async def _load_identity_set(self, name: str) -> IdentitySet:
        async with self._cache_locks[IDENTITY_PREFIX + name]:
            if name not in self._committed_ids:
                known, _, identities = self._earlier.get(name, (0, None, IdentitySet(b"")))
                last = self._datasets[name].sequence
                content = b"".join(await self._read_log(IDENTITY_PREFIX, name, known + 1, last))
                self._committed_ids[name] = await asyncio.to_thread(identities.merge_new, content)
            return self._committed_ids[name]


def _create_snapshot(
    dataset: DatasetRecord, snapshot_id: str, blocks: PackedBlocks[HeldBlock]
) -> Snapshot:
    schema = dataset.get_schema(snapshot_id)
    return Snapshot(dataset.name, snapshot_id, OrderedBlocks(blocks), schema)


def _check_blocks(
    dataset: DatasetRecord, snapshot_id: str | None, blocks: PackedBlocks[HeldBlock]
) -> None:
    """Compare replayed `blocks` with the counts that the snapshot's commit recorded."""
    record = dataset.snapshots.get(snapshot_id or "")
    expected = (record.summary.block_count, record.summary.row_count) if record else (0, 0)
    if (len(blocks), blocks.row_count) != expected:
        cause = f"it does not give the blocks and rows of snapshot {snapshot_id}"
        raise StoreCorruptionError(CHANGE_PREFIX + dataset.name, cause)


def _is_large_change(previous: PackedBlocks[HeldBlock], blocks: PackedBlocks[HeldBlock]) -> bool:
    return any(islice(blocks.entries.compare_entries(previous.entries), _LARGE_CHANGE_COUNT, None))


def _compute_size(snapshot: Snapshot) -> int:
    minimum = _CACHED_BLOCK_COUNT // _CACHED_SNAPSHOT_COUNT
    return min(max(snapshot.block_count, minimum), _CACHED_BLOCK_COUNT)


async def _read_datasets(store: FencedStore) -> dict[str, DatasetRecord]:
    """Another leader may commit between the two reads."""
    datasets = await store.read_records(DATASET_PREFIX, DatasetRecord)
    attach_snapshots(datasets, await store.read_records(SNAPSHOT_PREFIX, SnapshotRecord))
    return datasets


def _create_dataset_records(dataset: DatasetRecord) -> dict[str, object]:
    return {DATASET_PREFIX + dataset.name: replace(dataset, snapshots={})}
