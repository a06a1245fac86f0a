"""The rows of one task on one core, from files and from segments."""

import math
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from fewround.blocks.caches.block_results import BlockResults
from fewround.blocks.reading.merging import iterate_block_batches, iterate_merged_batches
from fewround.blocks.reading.reader import BlockReader
from fewround.passes.contract import SegmentFilter, SegmentSelection, SegmentSource
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.rows import Batch
from fewround.worker.priority import QueueEntry
from fewround.worker.segments.task_segments import TaskSegments


@dataclass(frozen=True, slots=True)
class TaskRows(SegmentSource):
    """The `BlockSource` of one task."""

    reader: BlockReader
    dataset: str
    ranges: Sequence[RowRange]
    row_count: int
    entry: QueueEntry
    check_interrupt: Callable[[], None]
    advance_scan: Callable[[int], None]
    results_directory: Path
    borrowed_block_ids: Sequence[str]
    new_block_ids: Sequence[str]
    next_range: RowRange | None = None
    segments: TaskSegments | None = None

    def split_rows(self, can_use: SegmentFilter) -> tuple[list[SegmentSelection], "TaskRows"]:
        if self.segments is None:
            return [], self
        selections, others = self.segments.select_segments(self.ranges, can_use, self.guard_disk)
        if not selections:
            return [], self
        return selections, replace(self.select_ranges(others, None), segments=None)

    def select_ranges(self, ranges: Sequence[RowRange], next_range: RowRange | None) -> "TaskRows":
        return replace(self, ranges=ranges, row_count=count_rows(ranges), next_range=next_range)

    def open_results(self, purpose: bytes, key: bytes) -> BlockResults:
        is_held = partial(self.reader.has_unchanged_rows, self.dataset)
        return BlockResults(
            self.results_directory, self.dataset.encode() + purpose, key, lambda x: is_held(*x)
        )

    def start_read(self) -> None:
        self.entry.reading_since = math.inf
        self.check_interrupt()
        self.entry.reading_since = time.monotonic()

    @contextmanager
    def guard_disk(self) -> Iterator[None]:
        """Wait for the core, and apply the timeout of a read to the body."""
        self.start_read()
        try:
            yield
        finally:
            self.entry.reading_since = math.inf

    def iterate_batches(self, column_names: Sequence[str], merges_blocks: bool) -> Iterator[Batch]:
        self.entry.reading_since = time.monotonic()
        if self.next_range:
            self.reader.prefetch_rows(self.dataset, *self.next_range, column_names)
        iterate = iterate_merged_batches if merges_blocks else iterate_block_batches
        for batch in iterate(self.reader, self.dataset, self.ranges, column_names):
            self.entry.reading_since = math.inf
            yield batch
            if column_names:
                self.advance_scan(batch.row_count)
            self.check_interrupt()
            self.entry.reading_since = time.monotonic()
        self.entry.reading_since = math.inf
