"""What a pass provides: the rows that it reads, and how a batch of them adds to its result.

A pass never iterates, starts a thread or keeps state between requests; `passes.execution` and the
worker do. They choose which batches share a result: those of one block, or of many. A pass that
ends with a step on a sample is a `passes.pilot.sampling.SampleRequest`.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Generic, TypeVar

from fewround.model.design.design import Design, EncodedBatch
from fewround.model.sketch import SketchKey
from fewround.passes.shared_cache import SharedCache
from fewround.protocol.aggregate import Aggregate, Result
from fewround.protocol.exchange import Request
from fewround.protocol.rows import Batch, RowSource
from fewround.storage.disk_cache import DiskCache

Rows = TypeVar("Rows")


class BatchRequest(Request[Result], Generic[Result, Rows], frozen=True):
    """A pass defines `add_batch`, or `accumulate` if its batches share scratch state."""

    def add_batch(self, result: Result, batch: Rows) -> None:
        raise NotImplementedError

    @contextmanager
    def accumulate(self, result: Result, row_count: int) -> Iterator[Callable[[Rows], None]]:
        """Yield the function that takes each batch, of at most `row_count` rows in all.

        `result` must be complete when the context exits.
        """
        yield partial(self.add_batch, result)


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

    def read_stored_result(self, source: RowSource, disk_cache: DiskCache) -> Aggregate | None:
        """Return the result of rows that exceed the column cache, or None to read all batches."""
        return None

    def read_cached_result(self, source: RowSource, cache: SharedCache) -> Aggregate | None:
        """Like `read_stored_result`, for rows that fit in the column cache."""
        return None

    def store_batch(self, batch: Batch, disk_cache: DiskCache) -> None:
        """Save what later passes need of a batch of rows that exceed the column cache."""


class DesignRequest(BatchRequest[Result, EncodedBatch], frozen=True):
    """A pass over the selected rows of a bound design, in batches that are not empty."""

    design: Design

    @property
    def keeps_zero_rows(self) -> bool:
        """Whether a row with a zero exposure or weight adds nothing, whatever its other values."""
        return False
