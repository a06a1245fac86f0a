"""Requests and responses of the HTTP API about a dataset's past, its retention and its settings."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from fewround.protocol.api import ColumnName, KeyVersion, RequestId, WorkerCount
from fewround.protocol.commit import Change
from fewround.protocol.datasets import BlockId
from fewround.protocol.deliveries import (
    RETAINED_DIRECTORY,
    DeliveryName,
    RowIdentity,
    check_delivery_name,
)
from fewround.protocol.saved_fits import Identifier
from fewround.protocol.schema import RowCount

MAXIMUM_TAG_COUNT = 1_000  # of one dataset
MAXIMUM_QUERIED_BLOCK_COUNT = 50_000
# `block vacuum` hides files here before it deletes them. No delivery's name begins with a dot.
VACUUM_DIRECTORY = f"{RETAINED_DIRECTORY}/.vacuum"

BlockState = Literal["needed", "expired", "unknown"]


class HistoryEntry(Struct, frozen=True, kw_only=True, gc=False):
    snapshot: str
    committed_at: float  # Unix seconds
    submitter: str | None
    block_count: int
    row_count: int
    previous_row_count: int
    deliveries: list[str]  # the names that give this snapshot
    superseded: list[str]  # the earlier deliveries of its backlog
    reverts: str | None  # the snapshot whose changes it undoes
    tags: list[str]
    is_expired: bool


class History(Struct, frozen=True):
    dataset: str
    snapshots: list[HistoryEntry]  # newest first


class ListedFile(Struct, frozen=True, omit_defaults=True, gc=False):
    path: str
    id: str
    row_count: int
    locations: tuple[str, ...] = ()  # with worker-local paths, each as `WORKER:PATH`


class SnapshotDifference(Struct, frozen=True, kw_only=True):
    dataset: str
    previous_snapshot: str | None
    snapshot: str
    previous_row_count: int
    row_count: int
    changes: list[Change]  # in path order
    # By column whose type differs, that of `previous_snapshot` and that of `snapshot`.
    column_types: dict[str, tuple[str | None, str | None]]


class TagRequest(Struct, frozen=True, forbid_unknown_fields=True):
    name: DeliveryName
    snapshot: Identifier


class RevertRequest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    delivery: Identifier  # a delivery's name, or a snapshot's id or tag
    name: DeliveryName | None = None  # of the new delivery; by default "revert-" and `delivery`
    dry_run: bool = False
    expect_rows: RowCount | None = None
    allow_repeats: tuple[str, ...] = ()
    column_types: dict[ColumnName, str] = {}
    parent: Identifier | None = None
    request_id: RequestId | None = None

    def __post_init__(self) -> None:
        check_delivery_name(self.name)


class VacuumRequest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    keep: Annotated[int, Meta(ge=1, le=2**53)] | None = None  # the number of latest snapshots
    expire_results: bool = False  # published and held results keep no snapshot beyond `keep`
    erase: Annotated[tuple[str, ...], Meta(max_length=1000)] = ()  # globs of removed files
    dry_run: bool = False
    parent: Identifier | None = None  # `keep` counts from it, so a delayed request expires no more

    def __post_init__(self) -> None:
        if self.keep is None and (self.expire_results or not self.erase):
            raise ValueError("A vacuum needs `keep`, unless it only has `erase`")


class RemainingFile(Struct, frozen=True, gc=False):
    worker: str
    path: str


class VacuumOutcome(Struct, frozen=True, kw_only=True):
    dataset: str
    dry_run: bool
    expired: list[str]  # the snapshots that this request has expired, oldest first
    kept_count: int  # of all snapshots that are not expired
    kept: dict[str, list[str]]  # each snapshot beyond `keep`, with the references that keep it
    overridden: dict[str, list[str]]  # each of `expired` that has references, with them
    # The other fields are only set with `erase`, and say where its rows may remain.
    remaining_files: list[RemainingFile] = []  # nothing needs them
    omitted_count: int = 0  # of `remaining_files`
    kept_files: list[RemainingFile] = []  # a snapshot or a later commit may need them
    omitted_kept_count: int = 0
    remaining_outputs: list[RemainingFile] = []  # each path is in the worker's `output_directory`
    caching_workers: list[str] = []  # those that have not yet dropped a copy from shared storage
    silent_workers: list[str] = []  # those that may have others
    former_workers: list[str] = []  # the same, but retired, or no members of a shared dataset


class BlockQuery(Struct, frozen=True, forbid_unknown_fields=True):
    ids: Annotated[list[BlockId], Meta(max_length=MAXIMUM_QUERIED_BLOCK_COUNT)]


class DatasetAlteration(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Each field that is None keeps its setting."""

    worker_count: WorkerCount | None = None
    replica_count: WorkerCount | None = None
    require_deliveries: bool | None = None
    key_columns: Annotated[tuple[ColumnName, ...], Meta(max_length=100)] | None = None
    row_identity: RowIdentity | None = None
    key_version: KeyVersion | None = None  # if set, the settings change only from this version
