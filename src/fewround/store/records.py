"""The values that the store holds, encoded as MessagePack, and their keys."""

from itertools import dropwhile
from typing import Any

import xxhash
from msgspec import Raw, Struct

from fewround.protocol.api import JobStatus
from fewround.protocol.block_table import Block
from fewround.protocol.commit import CommitOutcome, SnapshotSummary
from fewround.protocol.deliveries import DeliveryRecord, RowIdentity
from fewround.protocol.models import DatasetHolds, ModelRecord, ModelResult, RunRecord
from fewround.protocol.schema import Schema
from fewround.protocol.sources import SharedLocation
from fewround.protocol.tables import TableState
from fewround.store.table_migration import WorkerTableVersion

STORE_FORMAT_VERSION = 6  # docs/store.md lists what the earlier versions lack

HEAD_KEY = "head"
LEADERSHIP_PREFIX = "terms/"  # + `Head.term_id`: the last revision of a leadership that has ended
JOB_PREFIX = "jobs/"  # + job id/: JobStatus
DATASET_PREFIX = "datasets/"  # + name: DatasetRecord, without `snapshots` and `deliveries`
SNAPSHOT_PREFIX = "snapshots/"  # + name/sequence/: SnapshotRecord
COMMIT_PREFIX = "commits/"  # + name/digest of the key/: KeyedCommit, before format 5
DELIVERY_PREFIX = "deliveries/"  # + name/sequence/: the DeliveryRecord of each name of one commit
REFUSAL_PREFIX = "refusals/"  # + name/index in a ring buffer/: RefusedCommit
REQUEST_PREFIX = "requests/"  # + job id/digest/: a further `request_id` that has returned the job
FAILURE_PREFIX = "failures/"  # + name/cause: the last such failure
ATTEMPT_PREFIX = "attempts/"  # + "jobs/": AttemptRecord
MODEL_PREFIX = "models/"  # + name/: ModelRecord
MODEL_RESULT_PREFIX = "model-results/"  # + model/digest of the delivery's name/: ModelResult
HOLD_PREFIX = "holds/"  # + dataset/: DatasetHolds
RUN_PREFIX = "runs/"  # + dataset/sequence/: RunRecord
OUTPUT_PREFIX = "outputs/"  # + name/: OutputRecord
WORKER_PREFIX = "workers/"  # + "all/": WorkerRecord
QUORUM_PREFIX = "quorums/"  # + "all/": one `Quorum`, or two during a change
RECEIPT_PREFIX = "receipts/"  # + digest/: the time at which a request was handled

# Blobs: compressed, split into chunks under the prefix, and never overwritten.
SUBMISSION_PREFIX = "submissions/"  # + job id/
RESULT_PREFIX = "results/"  # + job id/
ASSIGNMENT_PREFIX = "assignments/"  # + log id/index/: see `coordinator.manifests.assignments`
CHANGE_PREFIX = "changes/"  # + name/sequence/: BlockChanges
IDENTITY_PREFIX = "identities/"  # + name/sequence/: the identities added, 16 bytes each
IMPORT_PREFIX = "imports/"  # + model/digest of the delivery's name and job id/: a result document
EXPIRED_PREFIX = "expired/"  # + model/digest of the delivery's name/: a published ModelResult
# + job id/index/: see `coordinator.jobs.resumption`.
# A full store deletes these, and backups omit them.
EXCHANGE_LOG_PREFIX = "exchange-logs/"

BLOB_PREFIXES = (
    SUBMISSION_PREFIX,
    RESULT_PREFIX,
    ASSIGNMENT_PREFIX,
    CHANGE_PREFIX,
    IDENTITY_PREFIX,
    IMPORT_PREFIX,
    EXPIRED_PREFIX,
    EXCHANGE_LOG_PREFIX,
)


class Head(Struct, frozen=True, kw_only=True):
    """The store's identity and the latest point in its history. Every write replaces it."""

    format_version: int = STORE_FORMAT_VERSION
    store_id: str
    created_at: float
    is_restored: bool = False  # an operator has declared that it supersedes all earlier writes
    is_restoring: bool = False  # a restore has begun and not finished
    term_id: str = ""
    epoch: int = 0
    revision: int = 0
    staged_prefixes: tuple[
        str, ...
    ] = ()  # blobs that no record refers to, as in an unfinished write
    written_at: float = 0.0
    newer_node: str = ""  # a node that has seen a later state, until a restore
    audit_line: dict[str, Any] | None = None  # of the last write; see `audit_lines`
    further_audit_lines: tuple[dict[str, Any], ...] = ()  # of a write that saves several jobs


class AttemptRecord(Struct, frozen=True, kw_only=True):
    """How often unfinished jobs have seen a leader end; see `coordinator.jobs.attempts`."""

    ended_keys: dict[str, tuple[str, ...]] = {}  # by job id, its former leaders' `process_key`
    isolated_keys: dict[str, tuple[str, ...]] = {}  # those that ended while the job ran alone
    exchange_counts: dict[str, int] = {}  # by job id, the most exchanges that its log has had
    task_progress: dict[str, tuple[int, float]] = {}  # by job id, `JobRun.task_progress` at a reset
    isolated_job_id: str = ""  # the job that runs alone now
    process_key: str = ""  # of the leader that wrote the record
    has_ended_cleanly: bool = False


class WorkerRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One record for all workers, so that hundreds of first registrations take few writes."""

    zones: dict[str, str] = {}  # by worker that has one
    draining_workers: frozenset[str] = frozenset()
    # By draining worker and dataset with last copies, that check's `LastCopies.uncommitted_paths`.
    refused_drains: dict[str, dict[str, list[str]]] = {}


class Quorum(Struct, frozen=True):
    """A write is confirmed once `write_count` of `workers` have saved its revision."""

    workers: frozenset[str]
    write_count: int


class OutputRecord(Struct, frozen=True):
    """The name of a scoring job's output. It outlives the job, as the workers' files do."""

    name: str
    job_id: str
    job_ids: tuple[str, ...]  # this job, and the unfinished ones whose directories it replaces
    workers: tuple[str, ...]  # those that may have such a directory
    is_published: bool = False
    dataset: str = ""  # the one that was scored
    replaced: "OutputRecord | None" = None  # it is restored unless the job becomes complete
    backup_workers: tuple[str, ...] = ()  # those that still need the step `finish`


class HeldBlock(Block, frozen=True, array_like=True, gc=False):
    """A block with its placement: the workers that hold it, or held it at the last commit.

    The placement is advisory. It is no part of a snapshot's id, and no delivery depends on it.
    A location is a path, or `worker:path` in a dataset with worker-local paths.
    """

    holders: tuple[str, ...]
    locations: tuple[str, ...] = ()  # of its whole copies; empty stands for `path` alone
    table: str = ""  # the name of the Delta table that has it, if any
    source: bytes = b""  # an encoded `PinnedSource`, in a dataset with a shared location

    def get_locations(self) -> tuple[str, ...]:
        return self.locations or (self.path,)


class BlockChanges(Struct, frozen=True, array_like=True):
    """An entry of a dataset's change log. A checkpoint lists every block."""

    removed: list[str]  # identities
    updated: Raw  # a list of `HeldBlock`
    # More updated blocks, as compressed lists. Millions would not fit in memory as objects.
    batches: list[bytes] = []
    has_tables: bool = False  # before format 5, other fields follow a block's `locations`


class DeferredComparison(Struct, frozen=True, array_like=True):
    """The blocks added since `base_snapshot` may not have been compared with all kept ones."""

    base_snapshot: str
    allow_repeats: tuple[str, ...]  # before format 6, the globs of all commits since
    delivery_globs: tuple[tuple[str, ...], ...] = ()  # those of each delivery of this commit


class SnapshotRecord(Struct, frozen=True, array_like=True):
    """A snapshot is the result of the log entries from `checkpoint_sequence` to `sequence`."""

    summary: SnapshotSummary
    checkpoint_sequence: int
    sequence: int
    idempotency_key: str | None = None  # before format 5, of the commit that made it
    request_digest: str = ""  # before format 5, of that commit's options
    schema: Schema | None = None  # only if it differs from that of the previous snapshot
    is_compaction: bool = False  # unused since format 5
    request_id: str | None = None  # see `CommitRequest`
    deferred_comparison: DeferredComparison | None = (
        None  # see `coordinator.commits.hashing.deferred`
    )
    # It adds a block that an earlier snapshot has had. None if an earlier format has committed it.
    has_restored_blocks: bool | None = None
    allow_repeats: tuple[str, ...] = ()  # the globs of its commit's deliveries


class KeyedCommit(Struct, frozen=True, array_like=True):
    """The key of a commit that made no snapshot. `migration` makes it a delivery's name."""

    idempotency_key: str
    request_digest: str
    snapshot_id: str
    request_id: str | None = None  # see `CommitRequest`


class RefusedCommit(Struct, frozen=True, array_like=True):
    """The outcome that each retransmission of a request that made no snapshot gets."""

    sequence: int  # among the dataset's refusals
    request_id: str
    outcome: CommitOutcome
    evicted_digests: tuple[int, ...] = ()  # of the `request_id` of each earlier record at its key


class Failure(Struct, frozen=True, array_like=True):
    failed_at: float
    message: str = ""


SavedFailure = Failure | float  # formats 1 to 5 have only the time


class DatasetRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    worker_count: int
    replica_count: int
    worker_local_paths: bool
    key_columns: tuple[str, ...] = ()  # empty stands for all columns
    key_version: int = 0  # the number of changes of the key, or by `dataset alter`
    row_identity: RowIdentity | None = None  # without `key_columns`; None until it is chosen
    require_deliveries: bool = False
    members: tuple[str, ...] = ()
    new_members: tuple[str, ...] = ()  # those that a scan has added since the last commit
    retired_members: tuple[str, ...] = ()  # no scan or commit makes them members again
    # Workers that have reported a file or were a plan's target while they were not members.
    other_holders: tuple[str, ...] = ()
    table_state: TableState = TableState()
    shared: SharedLocation | None = None  # None if the files are on the workers' disks
    # The workers that have had files at a commit. They confirm that the store is current.
    committed_members: tuple[str, ...] | None = None
    latest_snapshot: str | None = None
    snapshots: dict[str, SnapshotRecord] = {}  # by id, oldest first
    deliveries: dict[str, DeliveryRecord] = {}  # by name, oldest first
    sequence: int = 0  # of the last log entry; an entry that changes only holders has no snapshot
    checkpoint_sequence: int = 0
    replay_cost: int = 0  # of the log entries after the checkpoint, in blocks
    tags: dict[str, str] = {}  # the snapshot of each
    # The snapshots up to this sequence have expired, except for `kept_snapshots`.
    expired_sequence: int = 0
    kept_snapshots: frozenset[str] = frozenset()
    # Deleted datasets of this name have the log up to this sequence. Their jobs' manifests need it.
    deleted_sequence: int = 0
    deleted_snapshots: dict[str, SnapshotRecord] = {}
    is_deleted: bool = False  # the record only keeps that log
    # By worker, the table of the blocks that it held according to the log entries before format 5.
    legacy_tables: dict[str, str] = {}
    # Fields of the formats before 5, which `migration` converts and clears.
    table_versions: dict[str, WorkerTableVersion] = {}
    change_times: dict[str, float] = {}

    def list_holders(self) -> set[str]:
        """Return the workers that may have files of the dataset, and are not retired."""
        return {*self.members, *self.other_holders}

    def is_expired(self, snapshot_id: str) -> bool:
        sequence = self.snapshots[snapshot_id].sequence
        return sequence <= self.expired_sequence and snapshot_id not in self.kept_snapshots

    def get_snapshot_record(self, snapshot_id: str) -> SnapshotRecord:
        """Return the record of a snapshot, which may be that of a deleted dataset."""
        return self.snapshots.get(snapshot_id) or self.deleted_snapshots[snapshot_id]

    def get_schema(self, snapshot_id: str | None) -> Schema | None:
        """Return None for no snapshot, and for one that a release before 0.4.0 committed."""
        snapshots = self.snapshots if snapshot_id in self.snapshots else self.deleted_snapshots
        records = dropwhile(
            lambda record: record.summary.id != snapshot_id, reversed(snapshots.values())
        )
        return next((record.schema for record in records if record.schema is not None), None)


# The records of other modules, by prefix. `Repository.get_records` has them in memory, and
# `write_records` changes them. Backups, restores and `store verify` need no further entry.
MODULE_RECORD_TYPES: dict[str, Any] = {
    HOLD_PREFIX: DatasetHolds,
    MODEL_PREFIX: ModelRecord,
    MODEL_RESULT_PREFIX: ModelResult,
    OUTPUT_PREFIX: OutputRecord,
    QUORUM_PREFIX: tuple[Quorum, ...],
    RUN_PREFIX: RunRecord,
    WORKER_PREFIX: WorkerRecord,
}
RECORD_TYPES: dict[str, Any] = {
    **MODULE_RECORD_TYPES,
    DELIVERY_PREFIX: list[DeliveryRecord],
    LEADERSHIP_PREFIX: int,
    JOB_PREFIX: JobStatus,
    DATASET_PREFIX: DatasetRecord,
    SNAPSHOT_PREFIX: SnapshotRecord,
    COMMIT_PREFIX: KeyedCommit,
    REFUSAL_PREFIX: RefusedCommit,
    REQUEST_PREFIX: str,
    FAILURE_PREFIX: SavedFailure,
    RECEIPT_PREFIX: float,
    ATTEMPT_PREFIX: AttemptRecord,
}
ALL_PREFIXES = (*RECORD_TYPES, *BLOB_PREFIXES)


def format_commit_key(name: str, idempotency_key: str) -> str:
    return f"{COMMIT_PREFIX}{name}/{xxhash.xxh3_128_hexdigest(idempotency_key.encode())}/"


def format_request_key(job_id: str, request_id: str) -> str:
    return f"{REQUEST_PREFIX}{job_id}/{xxhash.xxh3_128_hexdigest(request_id.encode())}/"


def format_result_key(model: str, delivery: str) -> str:
    return f"{MODEL_RESULT_PREFIX}{model}/{xxhash.xxh3_128_hexdigest(delivery.encode())}/"


def format_import_key(result: ModelResult) -> str:
    digest = xxhash.xxh3_128_hexdigest(f"{result.delivery}/{result.job_id}".encode())
    return f"{IMPORT_PREFIX}{result.model}/{digest}/"


def format_sequence_key(prefix: str, name: str, sequence: int) -> str:
    return f"{prefix}{name}/{sequence:010d}/"
