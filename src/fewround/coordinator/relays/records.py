"""The records between a coordinator and one of its relays."""

from msgspec import Raw, Struct

from fewround.coordinator.connections.worker_socket import Credentials, Rejection
from fewround.coordinator.core.reply_sums import Subtotal
from fewround.protocol.messages import Contribution, Task, Token


class _Record(Struct, array_like=True, tag=True, gc=False):
    pass


class RelayedMessage(_Record):
    """One encoded message from a worker."""

    connection_id: int
    content: memoryview


class Multicast(_Record):
    """One encoded message for each of `connection_ids`."""

    connection_ids: list[int]
    content: memoryview


class ConnectionClosed(_Record):
    connection_id: int


class Handshake(_Record):
    """Asks the coordinator for an `Admission`."""

    connection_id: int
    credentials: Credentials


class ConnectionOpened(_Record):
    """The WebSocket of an admitted worker is open."""

    connection_id: int
    credentials: Credentials


class Admission(_Record):
    connection_id: int
    rejection: Rejection | None


class SharedRequest(_Record):
    """The `request` of the tasks of each later `RelayedTasks`."""

    request: Raw


class RelayedTasks(_Record):
    """Tasks of one job, without their request. `SentTasks` answers."""

    job_id: str
    tasks: list[tuple[int, Task]]  # each with its connection's id


class SentTasks(_Record):
    job_id: str
    byte_count: int  # as the workers receive them


class ValidatedContribution(Contribution, frozen=True, tag=Contribution.__struct_config__.tag):
    """It has the encoding of a `Contribution`, and only a relay's records are decoded as one."""

    def __post_init__(self) -> None:
        """The relay has checked the values."""


class DecodedReply(_Record):
    """A valid reply, whose sums may be in the memory of `shared_sums`."""

    connection_id: int
    reply: ValidatedContribution
    common_labels: bytes  # see `restore_labels`
    byte_count: int  # as the worker has sent it


class UnusedSums(_Record):
    """The leader no longer reads the sums of these `DecodedReply` records."""

    offsets: list[int]


class HeldReply(_Record):
    """A reply without its `size` sums. The connection waits for its `Verdict`."""

    connection_id: int
    reply: Contribution
    size: int
    byte_count: int  # as the worker has sent it


class Verdict(_Record):
    connection_id: int
    is_accepted: bool


class SubtotalRequest(_Record):
    """Ends the subtotal of an exchange. `SubtotalReply` answers, unless it `is_discarded`."""

    token: Token
    is_discarded: bool = False


class SubtotalReply(_Record):
    token: Token
    subtotal: Subtotal | None


RelayRecord = (
    RelayedMessage
    | ConnectionClosed
    | Handshake
    | ConnectionOpened
    | SentTasks
    | DecodedReply
    | HeldReply
    | SubtotalReply
)
CoordinatorRecord = (
    Multicast
    | ConnectionClosed
    | Admission
    | SharedRequest
    | RelayedTasks
    | UnusedSums
    | Verdict
    | SubtotalRequest
)
