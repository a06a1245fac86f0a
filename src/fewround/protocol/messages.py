"""Messages on the WebSocket between a worker and a coordinator."""

import math
from collections.abc import Iterable, Sequence, Set
from typing import Annotated, Literal

from msgspec import Meta, Raw, Struct
from msgspec.structs import replace

from fewround.configuration import Zone
from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.attachments import find_attachment
from fewround.protocol.codec import create_decoder
from fewround.protocol.datasets import FileEntry, FileGroup, Inventory, StoreRevision, TableFiles
from fewround.protocol.datasets import RowRange as RowRange
from fewround.protocol.outputs import OutputFile
from fewround.protocol.packing import PackedRanges
from fewround.protocol.schema import DatasetName
from fewround.protocol.shares import Failure, ItemState, Listing, ListingQuery, ShareItem
from fewround.protocol.sources import TableSchema

CONNECT_PATH = "/v1/workers/connect"
# A ping is sent after this many idle seconds; a connection without a reply is closed.
PING_SECONDS = 10.0
MAXIMUM_RECONNECT_SECONDS = 0.75
IDLE_HEARTBEAT_SECONDS = 1.0
MINIMUM_UPLOAD_BYTES = 2**19  # a `Contribution` of this size waits for an `UploadGrant`
_CHUNK_BYTES = 2**19  # of an attachment


class Token(Struct, frozen=True, array_like=True, gc=False):
    """Identifies one exchange. `digest` covers the snapshot, the design and the estimate."""

    epoch: int
    job_id: str
    exchange_index: int
    digest: str

    def __str__(self) -> str:
        return f"{self.epoch}/{self.job_id}/{self.exchange_index}/{self.digest}"


class _Message(Struct, frozen=True, array_like=True, tag=True):
    pass


class RegistrationRequest(_Message, frozen=True):
    """The coordinator now leads. The worker replies with `Registration`."""


class HeartbeatRequest(_Message, frozen=True):
    """A probe of the connection. The worker replies with `Heartbeat`."""

    sent_at: float | None = None  # by the clock of a leader's core


class LeaderState(_Message, frozen=True):
    """The store's position, and the jobs whose state a worker should keep."""

    store_revision: StoreRevision
    active_job_ids: frozenset[str]


class RevisionRequest(_Message, frozen=True):
    """Asks a worker to save the store's revision on its disk, and to reply with `RevisionReply`."""

    store_revision: StoreRevision


class RevisionReply(_Message, frozen=True):
    revision: int


class LeaderStateRequest(_Message, frozen=True):
    """A worker's probe of its leader, which replies with `LeaderState` if it serves requests."""


class Scan(_Message, frozen=True):
    """A request to list a dataset's directory."""

    scan_id: int  # increases within a leadership
    dataset: DatasetName
    known_version: str | None
    job_id: str | None
    leader_state: LeaderState | None = None  # replaces a separate `LeaderState` message
    table_version: int | None = None  # of a Delta table, whose files the reply must have too
    known_groups: tuple[FileGroup, ...] = ()  # of the worker's files, from before this connection
    is_commit: bool = False  # a task that hashes the new files will probably follow
    table_mappings: dict[str, tuple[bytes, ...]] = {}  # the dataset's `TableState.mappings`


class Task(_Message, frozen=True):
    token: Token
    index: int  # unique within the exchange
    rank: tuple[int, float]  # the lowest rank runs first
    dataset: DatasetName
    ranges: tuple[RowRange, ...]
    request: Raw
    packed_ranges: PackedRanges | None = None  # replaces `ranges` and their marks on the wire
    # Blocks that usually belong to another worker. They must not displace this worker's own.
    borrowed_block_ids: tuple[str, ...] = ()
    new_block_ids: tuple[str, ...] = ()  # those of `Exchange.new_block_ids` that `ranges` has
    is_streaming: bool = False  # set by the worker: the whole task exceeds its column cache
    core_ranges: tuple[
        tuple[RowRange, ...], ...
    ] = ()  # likewise: the rows that each core must read
    is_summable: bool = False  # it asks for a `SummableContribution`
    is_request_packed: bool = False  # on the wire; see `RequestDeltas`


class PreparationRequest(_Message, frozen=True):
    """Stored passes for a worker to compute in idle time, for the next refit of a job's result."""

    job_id: str
    dataset: DatasetName
    requests: tuple[Raw, ...]
    # A registered model's results are never evicted, and are computed ahead of ordinary jobs.
    model: DatasetName | None = None
    used_requests: tuple[Raw, ...] = ()  # of a model: the stored passes of the job itself
    model_names: frozenset[str] | None = None  # all registered ones; others lose that protection


class PlannedRows(_Message, frozen=True):
    """The worker's rows in a dataset's next job, after another worker has left or returned."""

    dataset: DatasetName
    packed_ranges: PackedRanges


class Cancellation(_Message, frozen=True):
    token: Token
    index: int


class UploadRequest(_Message, frozen=True):
    """Announces a large `Contribution`, and replaces the connection's earlier request.

    The process that has the socket answers it, so it is no `WorkerMessage`.
    """

    upload_id: int
    byte_count: Annotated[int, Meta(ge=0, le=MAXIMUM_MESSAGE_BYTES)]  # 0 announces nothing


class UploadGrant(_Message, frozen=True):
    upload_id: int


class AttachmentRequest(_Message, frozen=True):
    """Asks for the bytes from `offset` of an attachment that a request refers to."""

    digest: str
    offset: Annotated[int, Meta(ge=0)]


class AttachmentChunk(_Message, frozen=True):
    request: AttachmentRequest
    content: bytes  # empty if the coordinator lacks the attachment
    is_last: bool

    @classmethod
    def from_request(cls, request: AttachmentRequest) -> "AttachmentChunk":
        attachment, stop = find_attachment(request.digest), request.offset + _CHUNK_BYTES
        content = attachment.content if attachment else b""
        return cls(request, content[request.offset : stop], stop >= len(content))


class Registration(_Message, frozen=True):
    store_revision: StoreRevision | None
    cached_block_ids: tuple[str, ...]  # without those of `OwnRanges`
    cache_row_count: int | None = None  # the rows of a typical model that fit in its cache
    zone: Zone | None = None
    core_count: Annotated[int, Meta(ge=1)] = 1
    allowed_locations: tuple[str, ...] = ()
    shared_datasets: tuple[DatasetName, ...] = ()  # those of which it has a share


class OwnRanges(_Message, frozen=True):
    """How the worker's rows in a dataset's last job differ from its connection's earlier reports.

    It opens a connection. Only standbys get later ones, so that they have the leader's assignment.
    """

    dataset: DatasetName
    added: tuple[RowRange, ...]
    removed: tuple[RowRange, ...]
    added_ids: bytes = b""  # the 16-byte block ids of further added ranges, which start at row 0

    def __post_init__(self) -> None:
        if len(self.added_ids) % 16:
            raise ValueError("added_ids must have 16 bytes for each block")

    @classmethod
    def from_ranges(cls, dataset: str, ranges: Set[RowRange], known: Set[RowRange]) -> "OwnRanges":
        """Return the report of `ranges`, after reports that add up to `known`."""
        added = ranges - known
        ids = bytes.fromhex("".join([block_id for block_id, start, _ in added if not start]))
        return cls(dataset, tuple(rows for rows in added if rows[1]), tuple(known - ranges), ids)


class TaskProgress(Struct, frozen=True, array_like=True, gc=False):
    job_id: str
    exchange_index: int
    index: int
    seconds: Annotated[float, Meta(ge=0, le=1e9)]  # without time spent waiting for other tasks
    # The finished rows. It stays 0 for a task that runs as one step.
    row_count: Annotated[int, Meta(ge=0)]


class Heartbeat(_Message, frozen=True):
    tasks: tuple[TaskProgress, ...] = ()
    is_warming_up: bool = False  # it has restarted, and is decoding its rows again
    probed_at: Annotated[float, Meta(ge=0, le=1e12)] | None = None  # `HeartbeatRequest.sent_at`
    is_uploading: bool = False  # the receiver made it, since a part of a large message has arrived


class InventoryDelta(Struct, frozen=True, array_like=True):
    base_version: str | None  # None for the files of `Scan.known_groups`
    removed_paths: tuple[str, ...]
    digest: int  # `compute_files_digest` of all files of the new version
    # The indices of the `known_groups` that differ. The inventory has all files of these.
    replaced_groups: tuple[Annotated[int, Meta(ge=0)], ...] = ()


class ScanReply(_Message, frozen=True):
    scan_id: int
    dataset: DatasetName
    job_id: str | None
    version: str
    inventory: Inventory | None  # None if `version` is the scan's `known_version`
    delta: InventoryDelta | None = None  # on the wire: `inventory` has only the added files
    stated_version: TableFiles | None = None  # for `Scan.table_version`
    seconds: Annotated[float, Meta(ge=0)] = 0.0  # of the scan that found `version`


class Contribution(_Message, frozen=True):
    token: Token
    index: int
    row_count: int
    seconds: float  # of computation, without time spent waiting for other tasks
    aggregate: Aggregate
    saved_row_count: int = 0  # by segments: the work was that of `row_count` less this many rows

    def __post_init__(self) -> None:
        numbers = (self.seconds, *self.aggregate.maxima)
        if not all(map(math.isfinite, numbers)):
            raise ValueError("contribution has a value that is not finite")
        if pattern := self.aggregate.pattern:
            pattern.check_values(self.aggregate.sums)


class SummableContribution(Contribution, frozen=True):
    """A relay may keep its sums, since the leader accepts or discards it on arrival."""


def merge_contributions(replies: Sequence[Contribution], seconds: float) -> Contribution:
    """Return the reply of a task whose parts gave `replies`."""
    if len(replies) == 1:
        return replace(replies[0], seconds=seconds)
    return replace(
        replies[0],
        row_count=sum(reply.row_count for reply in replies),
        seconds=seconds,
        aggregate=merge_aggregates([reply.aggregate for reply in replies]),
        saved_row_count=sum(reply.saved_row_count for reply in replies),
    )


class TaskFailure(_Message, frozen=True):
    token: Token
    index: int
    block_id: str | None  # the block that the worker cannot read; None for any other cause
    message: str
    is_crash: bool = False  # processes have ended too often during the job, for an unknown cause


class TaskRequest(_Message, frozen=True):
    """Asks for a task with explicit ranges, because the worker's inventory has changed."""

    token: Token
    index: int


class ListingRequest(_Message, frozen=True):
    """Asks for the files of a shared location. The reply omits them if they have `known_digest`."""

    request_id: int
    dataset: DatasetName
    query: ListingQuery
    known_digest: str


class ListingReply(_Message, frozen=True):
    request_id: int
    listing: Listing | None
    failure: Failure | None = None


class ShareUpdate(_Message, frozen=True):
    """Changes the worker's share of a dataset in shared storage. `ShareReport` answers."""

    dataset: DatasetName
    sequence: int
    items: dict[bytes, ShareItem | None] = {}  # by encoded source; None drops it
    schemas: dict[str, TableSchema] = {}  # those that this connection has not had, by key
    retries_failures: bool = False
    is_first: bool = False  # the next report must be whole
    is_released: bool = False  # the dataset has no shared location any more


class ShareReport(_Message, frozen=True):
    """The changes of a share, after each update and while its sources are being loaded."""

    dataset: DatasetName
    sequence: int  # of the last update
    is_whole: bool
    states: dict[bytes, ItemState | None]  # None for a source that it has dropped


class OutputRequest(_Message, frozen=True):
    """A step of the commit of a scoring job's files. `OutputReply` answers."""

    request_id: int
    store_revision: StoreRevision  # a worker ignores the request of an earlier leader
    step: Literal["inspect", "prepare", "publish", "remove", "finish"]
    name: DatasetName
    job_id: DatasetName  # likewise a path component
    job_ids: tuple[DatasetName, ...]  # the unfinished jobs whose directory `name` it may delete
    attempt_id: str = ""
    workers: list[str] = []  # all that have files
    files: list[OutputFile] = []  # those of this worker
    overwrite: bool = False  # it may replace the directory of any job
    is_required: bool = False  # the worker may have the directory, so it must have access to it
    replaced_job_id: str = ""  # the job whose directory it may replace even without `overwrite`
    dataset: str = ""
    snapshot: str = ""


class OutputReply(_Message, frozen=True):
    request_id: int
    outcome: Literal["done", "lost", "exists", "failed"]
    message: str = ""  # the path of the directory if it is "done", and otherwise the cause
    has_output: bool = False  # a job has written that directory
    # For "inspect", if the directory is that of the request's job.
    finished_attempt_id: str = ""  # its attempt, if the worker has received "finish"
    workers: tuple[str, ...] = ()  # all that have files of that attempt


class DirectoryRequest(_Message, frozen=True):
    """Asks what the worker has besides the files of declared datasets. `DirectoryReply` answers."""

    request_id: int
    dataset: DatasetName | None = None  # the one that is being erased


class HeldOutput(Struct, frozen=True, array_like=True):
    """A directory with scored rows. The other fields are those of its manifest."""

    path: str  # relative to `output_directory`
    job_id: str
    dataset: str
    snapshot: str


class DirectoryReply(_Message, frozen=True):
    request_id: int
    datasets: tuple[DatasetName, ...]  # the directories in `data_directory`
    other_directories: tuple[str, ...]  # those with files, whose name no dataset can have
    staging_paths: dict[str, tuple[str, ...]]  # by dataset, the directories with staged files
    outputs: tuple[HeldOutput, ...] = ()
    owns_outputs: bool = False  # if not, it may have further outputs, as on an unmounted volume
    # These describe `DirectoryRequest.dataset`.
    vacuumed_files: tuple[FileEntry, ...] = ()  # those that a `block vacuum` has hidden from scans
    change_data_paths: tuple[str, ...] = ()  # the directory of a Delta table's change data feed
    linked_ids: dict[str, tuple[str, ...]] = {}  # by path, the file's other ids in other datasets


CoordinatorMessage = (
    RegistrationRequest
    | HeartbeatRequest
    | LeaderState
    | RevisionRequest
    | Scan
    | Task
    | Cancellation
    | PreparationRequest
    | PlannedRows
    | ListingRequest
    | ShareUpdate
    | UploadGrant
    | OutputRequest
    | DirectoryRequest
    | AttachmentChunk
)
WorkerMessage = (
    Registration
    | OwnRanges
    | Heartbeat
    | LeaderStateRequest
    | RevisionReply
    | ScanReply
    | Contribution
    | SummableContribution
    | TaskFailure
    | TaskRequest
    | ListingReply
    | ShareReport
    | OutputReply
    | DirectoryReply
    | AttachmentRequest
)

decode_coordinator_message = create_decoder(CoordinatorMessage).decode
decode_worker_message = create_decoder(WorkerMessage).decode


def count_rows(ranges: Iterable[RowRange]) -> int:
    return sum([stop - start for _, start, stop in ranges])
