"""The inputs and outputs of the coordinator core."""

from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from msgspec import Struct

from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.reply_sums import ExpectedSubtotal
from fewround.errors import Reason
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.datasets import Inventory, RowRange, Snapshot
from fewround.protocol.messages import (
    Cancellation,
    Contribution,
    Heartbeat,
    HeartbeatRequest,
    PlannedRows,
    Scan,
    ScanReply,
    Task,
    TaskFailure,
    TaskRequest,
    Token,
)
from fewround.protocol.packing import PackedRanges


class DrainingChanged(Struct, frozen=True):
    """`workers` are now those that get only the rows which no other worker can take."""

    workers: frozenset[str]


class WorkerConnected(Struct, frozen=True):
    worker: str
    cached_block_ids: tuple[str, ...] = ()
    cache_row_count: int | None = None


class WorkerDisconnected(Struct, frozen=True):
    worker: str


CoreMessage = Heartbeat | ScanReply | Contribution | TaskFailure | TaskRequest


class MessageReceived(Struct, frozen=True):
    worker: str
    message: CoreMessage


class TimeElapsed(Struct, frozen=True):
    seconds: float


class _HeldBlock(Protocol):
    @property
    def holders(self) -> Sequence[str]: ...


@dataclass(frozen=True, eq=False)
class LatestCommit:
    """A dataset's members, and the blocks of its latest snapshot by identity."""

    members: Sequence[str]
    blocks: Mapping[str, _HeldBlock]
    _is_holder: dict[str, bool] = field(default_factory=dict)

    def has_holder(self, worker: str) -> bool:
        if worker not in self._is_holder:
            items: Iterable[tuple[str, _HeldBlock]] = self.blocks.items()
            if isinstance(self.blocks, PackedBlocks):  # a search that decodes only the matches
                items = self.blocks.entries.iterate_items(worker)
            self._is_holder[worker] = any(worker in block.holders for _, block in items)
        return self._is_holder[worker]


class UnreachableRows(NamedTuple):
    """Why no worker has some rows of a shared location."""

    reason: Reason | None  # None while workers load them, which is no delay
    is_final: bool = False


class JobOpened(Struct, frozen=True, kw_only=True):
    job_id: str
    snapshot: Snapshot
    priority: int
    submitted_at: float
    delay_timeout: float
    client: str = ""  # the clients of a priority get equal shares of the cluster
    expected_share: float = 1.0  # of the work of a fit of `snapshot`
    age: float = 0.0  # of a resumed job: about the fits that each client has had since submission
    first_exchange_index: int = 0  # of a resumed job: the number of its replayed exchanges
    committed_at: float = 0.0  # of `snapshot`, in Unix seconds
    # A function, since a later commit may remove the job's blocks. None if no commit can follow.
    get_latest_commit: Callable[[], LatestCommit] | None = None
    # True for the exchange of a commit. `snapshot` has only the blocks to read, and a scan has
    # just found their holders.
    is_commit: bool = False
    # In shared storage, it explains rows without a holder, or returns None if it knows no cause.
    explain_rows: Callable[[Sequence[RowRange]], UnreachableRows | None] | None = None
    # The workers that must get no task, even for rows without another holder. They may change.
    list_excluded_workers: Callable[[], Set[str]] | None = None
    is_scanned: bool = False  # a commit's scan has just ended, so the job needs none
    scanned_workers: frozenset[str] | None = None  # by the check before its acceptance, if any


class ExchangeRequested(Struct, frozen=True, kw_only=True):
    job_id: str
    request: bytes
    digest: str
    reply_shape: tuple[int, int]  # see `Aggregate.shape`
    accepts_quorum: bool
    quorum_share: float = 0.75  # see `Exchange`
    block_ids: frozenset[str] | None = None  # see `Exchange`
    new_block_ids: frozenset[str] = frozenset()  # see `Exchange`
    measures_speed: bool = True  # False if workers may answer without reading their rows
    allows_subtotals: bool = False  # whether the requester collects `ResumeProgram.subtotals`
    label_limits: Mapping[str, int] = {}  # see `list_label_limits`
    holds_replies: bool = True  # False adds them on arrival, since the leader lacks the memory
    rank: tuple[int, float] = (0, 0.0)  # of its tasks; the core sets it


class JobPaused(Struct, frozen=True):
    """While `is_paused`, the job waits for something other than an exchange, and has no slot."""

    job_id: str
    is_paused: bool
    waits_for_memory: bool = False  # only a job that has started may then take its slot


class SumsDiscarded(Struct, frozen=True):
    """The job's open exchange only waits for its rows. The job must ignore its result."""

    job_id: str


class PriorityRaised(Struct, frozen=True):
    job_id: str
    priority: int


class JobClosed(Struct, frozen=True):
    """The job's program ended or the job was cancelled."""

    job_id: str


class InventoriesRequested(Struct, frozen=True):
    request_id: str
    dataset: str
    awaited_workers: frozenset[str] = frozenset()  # even while briefly silent or disconnected
    table_versions: Mapping[str, int] = {}  # by worker, its `Scan.table_version`
    waits_for_late_workers: bool = True
    is_commit: bool = False  # see `Scan`


class SnapshotCommitted(Struct, frozen=True):
    """A hint that a job on `snapshot` is likely to follow. The core plans it while idle."""

    snapshot: Snapshot


class MembersChanged(Struct, frozen=True):
    """Some of `members` have left or returned. While idle, the core sends `PlannedRows`."""

    snapshot: Snapshot
    members: Sequence[str]


Event = (
    WorkerConnected
    | DrainingChanged
    | WorkerDisconnected
    | MessageReceived
    | TimeElapsed
    | JobOpened
    | ExchangeRequested
    | JobPaused
    | SumsDiscarded
    | PriorityRaised
    | JobClosed
    | InventoriesRequested
    | SnapshotCommitted
    | MembersChanged
)


class Send(Struct, frozen=True):
    worker: str
    message: Scan | Task | Cancellation | HeartbeatRequest | PlannedRows
    packed_ranges: PackedRanges | None = None  # replaces a task's ranges, which are then a `Part`


class AcceptedContribution(Struct, frozen=True):
    worker: str
    token: Token  # as the worker sent it
    ranges: Part
    aggregate: Aggregate
    seconds: float = 0.0  # of the worker's computation


class StartProgram(Struct, frozen=True):
    """The job is admitted, and its first exchange may be requested.

    The holders are known, perhaps from earlier scans. No exchange closes before the job's own.
    """

    job_id: str


class ResumeProgram(Struct, frozen=True):
    """An exchange has closed. `contributions` is in the order in which to add them."""

    job_id: str
    token: Token
    contributions: list[AcceptedContribution]
    row_count: int
    discarded: dict[str, int]
    scanned_workers: list[str]  # those that were scanned before the first exchange closed
    subtotals: Sequence[ExpectedSubtotal] = ()  # `contributions` lack the sums that these have


class RefuseJob(Struct, frozen=True):
    job_id: str
    reason: Reason


class FailJob(Struct, frozen=True):
    job_id: str
    error: str


class ReportError(Struct, frozen=True):
    """An unexpected exception, for the log. If it has a `job_id`, a `FailJob` follows."""

    job_id: str | None
    error: Exception


class ReportInventories(Struct, frozen=True):
    """A fresh inventory of every worker that is not silent."""

    request_id: str
    inventories: dict[str, Inventory]


Instruction = (
    Send | StartProgram | ResumeProgram | RefuseJob | FailJob | ReportError | ReportInventories
)
