"""The interface between statistical programs and the cluster that runs them.

A program is a generator. It yields an `Exchange`; the coordinator has every row of the snapshot
pass through `request.compute` exactly once, and sends back the merged aggregate. The program
returns the fields of the result document or raises `RefusalError`. If an aggregate has errors,
the coordinator refuses the job with all of them and does not resume the program.
"""

from collections.abc import Generator, Mapping
from dataclasses import dataclass, field
from typing import Any

from msgspec import Struct

from fewround.protocol.aggregate import Aggregate
from fewround.protocol.rows import RowSource


class Request(Struct, frozen=True, tag=True):
    """A declarative computation. Fields are msgspec types or `FloatArray`."""

    def compute(self, source: RowSource) -> Aggregate:
        """Run on a worker, possibly in several threads that each have part of the rows."""
        raise NotImplementedError

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        """Return the name and shape of every array in `Aggregate.sums`."""
        raise NotImplementedError


@dataclass(frozen=True, slots=True)
class Exchange:
    """One broadcast and its replies."""

    name: str  # the phase that users see; "round" is listed under `manifest.rounds`
    request: Request
    accepts_quorum: bool = False  # True lets the exchange close without the rows of late workers
    details: Mapping[str, Any] = field(default_factory=dict)  # JSON fields of its manifest entry


# The coordinator adds its own fields to the returned document and to its "manifest" object.
Program = Generator[Exchange, Aggregate, dict[str, Any]]
