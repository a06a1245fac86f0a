"""Responses of the HTTP API to a commit and to a request for a dataset's description."""

from types import NoneType
from typing import Any, Literal

from msgspec import UNSET, Struct, UnsetType, field

from fewround.protocol.deliveries import Delivery, RowIdentity

# In one list of a response. Encoding a longer one would block the leader's event loop.
MAXIMUM_LISTED_FILE_COUNT = 50_000

ObstacleCode = Literal[
    # A delivery
    "conflicting_delivery",
    "out_of_order",
    "stale_parent",
    "invalid_change",
    "missing_blocks",
    "unexpected_row_count",
    # A resolver
    "delivery_required",
    "ambiguous_changes",
    "unfinished_delivery",
    "silent_members",
    "unreadable_files",
    "table_conflict",
    # A shared location
    "forbidden_location",
    "unsupported_table",
    "storage_unavailable",
    # The content
    "repeated_rows",
    "ambiguous_partitions",
    "comparison_failed",
    "column_type",
    "unknown_column",
]
# The same request may pass later without a person, as when files are still arriving.
TRANSIENT_CODES: frozenset[str] = frozenset(
    {"missing_blocks", "unfinished_delivery", "silent_members", "unreadable_files"}
    | {"comparison_failed", "storage_unavailable"}
)


class Obstacle(Struct, frozen=True):
    """A cause of a refused commit. `message` is complete: it has examples and a hint."""

    code: str  # an `ObstacleCode`, or one of an earlier release in a saved refusal or result
    message: str
    paths: tuple[str, ...] = ()
    workers: tuple[str, ...] = ()
    columns: tuple[str, ...] = ()


class BlockLocation(Struct, frozen=True, gc=False):
    """A block or a copy of one. `id` is its hash."""

    path: str
    id: str
    row_count: int
    workers: tuple[str, ...]  # those that hold it now
    last_workers: tuple[str, ...] = ()  # those that held it at the last commit


ChangeKind = Literal["added", "replaced", "removed", "renamed", "reinstated"]


class Change(Struct, frozen=True, gc=False):
    """A difference between two snapshots. A removal has the removed block's id and rows."""

    kind: ChangeKind
    path: str
    id: str
    row_count: int
    previous_path: str | None = None  # of a renamed block
    previous_id: str | None = None  # of the block that this one replaces
    previous_row_count: int | None = None
    locations: tuple[str, ...] | UnsetType = UNSET  # with worker-local paths, as `WORKER:PATH`


def _write_default(value_type: type) -> Any:
    """Return a field that is encoded even at its default, `value_type()`."""
    return field(default_factory=lambda: value_type())


class CommitOutcome(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a commit did. A dry run that would be refused has the status "refused"."""

    status: Literal["committed", "unchanged", "dry_run", "refused"]
    dataset: str
    snapshot: str | None  # the latest after the request, or the one that its key has made
    previous_snapshot: str | None
    block_count: int  # of the new or proposed snapshot
    row_count: int
    previous_row_count: int
    changes: list[Change] = _write_default(list)  # applied only if the status is "committed"
    obstacles: list[Obstacle] = _write_default(list)  # not empty exactly if the status is "refused"
    # Copies of removed or replaced blocks, left out.
    tombstoned: list[BlockLocation] = _write_default(list)
    uncommitted: list[str] = _write_default(list)  # paths of other files that were left out
    # Before release 0.6.0, paths that `remove` matched and that stayed.
    retained: list[str] = _write_default(list)
    silent_workers: list[str] = _write_default(list)
    under_replicated_count: int | None = _write_default(NoneType)  # of the latest snapshot's blocks
    # Of the columns that are new or have another type or order.
    column_types: dict[str, str] = _write_default(dict)
    # Of truncated lists, by name or by kind of change.
    omitted_counts: dict[str, int] = _write_default(dict)
    # The remaining fields are written only if set, so that earlier results keep their checksums.
    delivery: str | None = None  # the name of the delivery, or of a backlog's last one
    superseded: list[str] = []  # the names of a backlog's earlier deliveries
    proposal: Delivery | None = None  # of a dry run: the changes that the disks appear to have
    row_identity: RowIdentity | None = None  # if this commit has chosen it
    repeated_share: float | None = None  # of the sampled rows by which it has chosen
    table_versions: dict[str, int] = {}  # by Delta table, the version that the snapshot has
    single_zone_count: int | None = None  # of blocks in fewer than two zones, if there are zones
    missing_count: int | None = None  # of the under-replicated blocks without a copy, if any


class SnapshotSummary(Struct, frozen=True, gc=False):
    id: str
    committed_at: float  # Unix seconds
    block_count: int
    row_count: int
    submitter: str | None = None  # the name of the commit's token, if it has one


class UnreadableFile(Struct, frozen=True):
    path: str
    worker: str
    message: str


class MissingFile(Struct, frozen=True, gc=False):
    path: str  # on `holder`
    id: str  # of the block
    holder: str | None  # None if no worker that answered has all of the block's rows
    target_path: str | None = None  # on the worker to restore, if it differs from `path`


class MissingFiles(Struct, frozen=True):
    """The files to copy to one worker, in path order."""

    files: list[MissingFile]
    omitted_count: int
    blocked: list[MissingFile] = []  # each would overwrite a file that may be needed
    renamed: list[MissingFile] = []  # each must be copied to its `target_path`


class DatasetDescription(Struct, frozen=True, kw_only=True):
    """A dataset's settings, and its latest snapshot compared with what the workers hold."""

    name: str
    worker_count: int
    replica_count: int
    worker_local_paths: bool
    key_columns: list[str] = []  # empty stands for all columns
    row_identity: RowIdentity | None = None  # without `key_columns`, once it is chosen
    require_deliveries: bool = False
    location: str | None = None  # of a dataset in shared storage
    iceberg_table: str | None = None  # instead of `location`
    table_version: int | None = None  # that of the shared table at the last commit
    column_types: dict[str, str] = {}  # of the latest snapshot, as `--column-type` takes them
    members: list[str]
    silent_workers: list[str]
    snapshot: str | None  # the latest
    block_count: int
    row_count: int
    snapshots: list[SnapshotSummary]  # newest first
    missing: list[BlockLocation]  # some rows are on no worker that answered
    under_replicated: list[BlockLocation]
    single_zone: list[BlockLocation] = []  # in fewer than two zones, if any member has a zone
    uncommitted: list[BlockLocation]
    tombstoned: list[BlockLocation]
    unreadable: list[UnreadableFile]
    omitted_counts: dict[str, int] = {}  # of truncated lists, by name
