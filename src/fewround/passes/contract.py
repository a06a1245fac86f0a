"""What a pass provides: the rows that it reads, and how a batch of them adds to its result.

A pass never iterates, starts a thread or keeps state between requests; `passes.execution` and the
worker do. They choose which batches share a result: those of one block, or of many. A pass that
ends with a step on a sample is a `passes.pilot.sampling.SampleRequest`.

A worker may also have some of a task's rows in packed segments. A pass that can read them
overrides the methods of `SegmentRequest`.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from fewround.model.design.design import Design, EncodedBatch, Roles
from fewround.model.design.selection import ColumnPlan
from fewround.model.sketch import SketchKey
from fewround.passes.segment_hints import create_design_hints, list_expressions, list_required_names
from fewround.passes.shared_cache import SharedCache
from fewround.protocol.aggregate import Aggregate, Result, pack_result
from fewround.protocol.exchange import Request
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.rows import Batch, RowSource
from fewround.segments.format import Segment, SegmentHints

Rows = TypeVar("Rows")


@dataclass(frozen=True, slots=True, eq=False)
class SegmentSelection:
    """The sources of `segment` that belong to a task. At least one is selected."""

    segment: Segment
    is_selected: NDArray[np.bool_]  # by source
    segment_id: str = ""  # equal only for segments with equal content, so it can be a cache key
    slots_id: bytes = b""  # likewise for all but the sparse table and the sources; empty if unknown

    @property
    def ranges(self) -> list[RowRange]:
        return list(compress(self.segment.sources, self.is_selected.tolist()))

    @property
    def row_count(self) -> int:
        return count_rows(self.ranges)


SegmentFilter = Callable[[SegmentSelection], bool]


class SegmentSource:
    """The base class of a `RowSource` that may have segments."""

    __slots__ = ()

    def split_rows(self, can_use: SegmentFilter) -> tuple[list[SegmentSelection], RowSource]:
        raise NotImplementedError


def split_rows(
    source: RowSource, can_use: SegmentFilter
) -> tuple[list[SegmentSelection], RowSource]:
    """Return the selections that `can_use` accepts, and the other rows, which may be none.

    Together they have each row of `source` once. Without a selection, the other rows are `source`
    itself. Two calls may divide the rows differently, since a worker builds segments at any time.
    """
    return source.split_rows(can_use) if isinstance(source, SegmentSource) else ([], source)


class SegmentRequest(Request[Result], frozen=True):
    """A pass that may read packed segments instead of files."""

    def get_segment_hints(self) -> SegmentHints | None:
        """Return how the pass uses its columns, or None if it never calls `split_rows`.

        The worker keeps each segment whole in the steps of such a task, and packs the rows of
        which no segment has these columns.
        """
        return None

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        """Return whether `add_segments` accepts `selection`. Otherwise its files are read."""
        return False

    def add_segments(
        self,
        result: Result,
        selections: Sequence[SegmentSelection],
        check_interrupt: Callable[[], None],
    ) -> None:
        """Add the rows of `selections` to the empty `result`, as `accumulate` would.

        After a `RefusalError`, their files are read instead, so that the error can name one.
        """
        raise NotImplementedError

    def read_segments(
        self, selections: Sequence[SegmentSelection], check_interrupt: Callable[[], None]
    ) -> Aggregate:
        """Return the packed result of `selections`. It may replace `add_segments`."""
        self.add_segments(result := self.create_result(), selections, check_interrupt)
        return pack_result(result)


def get_segment_hints(request: Request[Any]) -> SegmentHints | None:
    """Return None unless a worker offers segments to `request`."""
    if isinstance(request, SegmentRequest) and request.uses_column_cache:
        return request.get_segment_hints()
    return None


class BatchRequest(SegmentRequest[Result], Generic[Result, Rows], frozen=True):
    """A pass defines `add_batch`, or `accumulate` if its batches share scratch state."""

    def add_batch(self, result: Result, batch: Rows) -> None:
        raise NotImplementedError

    def get_selecting_design(self) -> Design | None:
        """Return a design if the pass ignores the order of the rows, and all that it excludes.

        If that design reads only rows of a segment's sparse table, the batches have no others.
        """
        return None

    def get_selecting_roles(self) -> Roles | None:
        """Return the roles that decide which rows the pass needs, if it has any."""
        design = self.get_selecting_design()
        return design.roles if design else None

    def get_segment_hints(self) -> SegmentHints | None:
        design = self.get_selecting_design()
        return create_design_hints(design) if design and list_required_names(design.roles) else None

    @contextmanager
    def accumulate(self, result: Result, row_count: int) -> Iterator[Callable[[Rows], None]]:
        """Yield the function that takes each batch, of at most `row_count` rows in all.

        `result` must be complete when the context exits.
        """
        yield partial(self.add_batch, result)


PassRunner = Callable[[Request[Any]], Aggregate]  # over the rows of a task, with their cache


class JointRequest(BatchRequest[Result, Batch], frozen=True):
    """Several passes that share an exchange. They select the rows of `get_selecting_design`."""

    def run_passes(self, source: RowSource, run_pass: PassRunner) -> Aggregate:
        raise NotImplementedError


class ColumnRequest(BatchRequest[Result, Batch], frozen=True):
    """A pass over stored columns."""

    @property
    def merges_blocks(self) -> bool:
        """False keeps small files out of merged batches, so that `Batch.block_id` is a block's."""
        return True

    def list_columns(self) -> Sequence[str] | None:
        """Return the names of the columns to read, or None for all."""
        raise NotImplementedError

    def bind_key(self, get_key: Callable[[], SketchKey]) -> "ColumnRequest[Result]":
        """Return the request that a worker runs. `get_key` reads the key that workers share."""
        return self

    def read_cached_result(self, source: RowSource, cache: SharedCache) -> Aggregate | None:
        """Return the result from what earlier jobs have left, or None to read all batches."""
        return None


class DesignRequest(BatchRequest[Result, EncodedBatch], frozen=True):
    """A pass over the selected rows of a bound design, in batches that are not empty."""

    design: Design

    def get_selecting_design(self) -> Design | None:
        return self.design if self.uses_column_cache else None

    def list_columns(self) -> Sequence[str]:
        return ColumnPlan(self.design.roles, list_expressions(self.design)).names

    @property
    def keeps_zero_rows(self) -> bool:
        """Whether a row with a zero exposure or weight adds nothing, whatever its other values."""
        return False
