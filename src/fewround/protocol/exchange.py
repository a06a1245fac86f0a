"""The interface between statistical programs and the cluster that runs them.

A program is a generator. In `run_exchange`, it has every row of the snapshot added to the result
of a request exactly once. It returns the result of its job or raises `RefusalError`.
If a result has data errors, the coordinator refuses the job and does not resume the program,
unless the exchange is optional.
"""

from collections.abc import Generator
from dataclasses import dataclass, field, replace
from typing import Any, Generic, Protocol

from msgspec import Struct

from fewround.errors import RefusalError
from fewround.protocol import results
from fewround.protocol.aggregate import Aggregate, Label, Result, unpack_result
from fewround.protocol.schema import ColumnTypes

ROUND_NAME = "round"  # of the exchanges that are listed under `manifest.rounds`
QUORUM_SHARE = 0.75


class Request(Struct, Generic[Result], frozen=True, tag=True):
    """The parameters of a pass (see `passes.contract`): msgspec types or `FloatArray`."""

    def create_result(self) -> Result:
        """Return the result of no rows, whose arrays have the shapes of every other result."""
        raise NotImplementedError

    @property
    def is_divisible(self) -> bool:
        """Whether a worker may run a long task in steps, and release the steps that remain.

        The pass must have a small result, and keep nothing for the next pass over the same task.
        """
        return False

    @property
    def is_warming(self) -> bool:
        """Whether it reads every column of a model, so that repeating it fills the column cache."""
        return False

    @property
    def is_stored(self) -> bool:
        """Whether workers keep a result for each block, and read only the blocks without one."""
        return False

    @property
    def uses_column_cache(self) -> bool:
        return True

    @property
    def hashed_types(self) -> ColumnTypes | None:
        """The logical types in which a commit hashes its columns, or None for any other pass."""
        return None

    @property
    def is_divided_by_segment(self) -> bool:
        """Whether a worker gives each segment whole to one core, which keeps its columns."""
        return False

    @property
    def has_next_task(self) -> bool:
        """Whether the job usually sends another task at once, for which a core stays reserved."""
        return True

    @property
    def is_idle_work(self) -> bool:
        """Whether it only speeds up later jobs, so that it adds nothing to the column cache."""
        return False

    @property
    def waits_for_core(self) -> bool:
        """Whether its task pauses between batches while a task of a lower rank is running."""
        return True


class ExchangeDetails(Struct, omit_defaults=True):
    """Fields of an exchange's manifest entry. A program may set them after it has the replies."""

    estimate: list[float] | None = None  # of a round, as coefficients
    name: str | None = None  # replaces that of the exchange
    read_blocks: set[Label] | None = None  # the ids of the blocks that had no stored result
    read_row_count: int | None = None


@dataclass(frozen=True, slots=True)
class Exchange:
    """One broadcast and its replies."""

    name: str  # the phase that users see
    request: Request[Any]
    accepts_quorum: bool = False  # True lets the exchange close without the rows of late workers
    quorum_share: float = QUORUM_SHARE  # of the snapshot's rows: the minimum with `accepts_quorum`
    details: ExchangeDetails = field(default_factory=ExchangeDetails)
    block_ids: frozenset[str] | None = None  # the snapshot's blocks to cover; None covers all
    # Blocks that a stored pass sums separately. Each worker is told only of its own.
    new_block_ids: frozenset[str] = frozenset()
    # The program gets a reply with data errors too. In a run, `block_ids` may then have replaced
    # blocks, and one that is gone is such an error.
    is_optional: bool = False


# A part of a program, which `yield from` runs.
Steps = Generator[Exchange, Aggregate, Result]
# The coordinator sets the job id of the returned result and completes its manifest.
Program = Generator[Exchange, Aggregate, results.Result]


def run_exchange(name: str, request: Request[Result], **options: Any) -> Steps[Result]:
    """Return the result of `request` over all rows. `options` are fields of `Exchange`."""
    aggregate = yield Exchange(name, request, **options)
    return unpack_result(aggregate, request.create_result())


def run_optional_steps(steps: Steps[Result]) -> Steps[Result | None]:
    """Return the result of `steps`, or None if their rows would refuse the job."""
    try:
        exchange = next(steps)
        while True:
            reply = yield replace(exchange, is_optional=True)
            if reply.errors and not exchange.is_optional:
                return None
            exchange = steps.send(reply)
    except StopIteration as stop:
        result: Result = stop.value
        return result
    except RefusalError:
        return None


class ExchangeRunner(Protocol):
    """`run_exchange`, or a function that gets the same result from stored results."""

    def __call__(self, name: str, request: Request[Result]) -> Steps[Result]: ...
