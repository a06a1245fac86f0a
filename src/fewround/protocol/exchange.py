"""The interface between statistical programs and the cluster that runs them.

A program is a generator. In `run_exchange`, it has every row of the snapshot added to the result
of a request exactly once. It returns the result of its job or raises `RefusalError`.
If a result has data errors, the coordinator refuses the job and does not resume the program.
"""

from collections.abc import Generator, Mapping
from dataclasses import dataclass, field
from typing import Any, Generic

from msgspec import Struct

from fewround.protocol import results
from fewround.protocol.aggregate import Aggregate, Result, unpack_result

ROUND_NAME = "round"  # of the exchanges that are listed under `manifest.rounds`


class Request(Struct, Generic[Result], frozen=True, tag=True):
    """The parameters of a pass (see `passes.contract`): msgspec types or `FloatArray`."""

    def create_result(self) -> Result:
        """Return the result of no rows, whose arrays have the shapes of every other result."""
        raise NotImplementedError


@dataclass(frozen=True, slots=True)
class Exchange:
    """One broadcast and its replies."""

    name: str  # the phase that users see
    request: Request[Any]
    accepts_quorum: bool = False  # True lets the exchange close without the rows of late workers
    details: Mapping[str, Any] = field(default_factory=dict)  # JSON fields of its manifest entry
    block_ids: frozenset[str] | None = None  # the snapshot's blocks to cover; None covers all


# A part of a program, which `yield from` runs.
Steps = Generator[Exchange, Aggregate, Result]
# The coordinator sets the job id of the returned result and completes its manifest.
Program = Generator[Exchange, Aggregate, results.Result]


def run_exchange(name: str, request: Request[Result], **options: Any) -> Steps[Result]:
    """Return the result of `request` over all rows. `options` are fields of `Exchange`."""
    aggregate = yield Exchange(name, request, **options)
    return unpack_result(aggregate, request.create_result())
