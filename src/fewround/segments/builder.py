"""Builds a segment in one pass over batches, in bounded memory."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import count_column_bytes, slice_column
from fewround.protocol.rows import Batch, Column
from fewround.segments.buffers import OutputFile
from fewround.segments.codes import (
    check_types,
    is_packable,
    join_columns,
)
from fewround.segments.format import ColumnPlan, Segment, SegmentHints, SegmentMismatchError
from fewround.segments.packer import Packer, PackerSettings
from fewround.segments.roles import SAMPLE_ROW_COUNT, choose_roles
from fewround.segments.scratch import Scratch

DEFAULT_MEMORY_BYTES = 2**31
_MAXIMUM_SAMPLE_BYTES = 2**26  # of the first batches, apart from the last of them


class SegmentBuilder:
    """Merges best if each period's sources follow the previous period's.

    It is unusable after any exception but `SegmentMismatchError`.
    """

    def __init__(
        self,
        file: OutputFile,
        sparse_file: OutputFile,
        hints: SegmentHints = SegmentHints(),  # noqa: B008
        memory_bytes: int = DEFAULT_MEMORY_BYTES,
        expected_row_count: int = 0,
        check_interrupt: Callable[[], None] = lambda: None,
        plan: ColumnPlan | None = None,
        scratch: Scratch | None = None,
    ) -> None:
        """`expected_row_count` only makes the sizes of the parts even.

        Another segment's `plan` replaces `hints` if it suits the first rows, so that `add_segment`
        can join the two.
        Consecutive builders save page faults if they share a `scratch`.
        """
        self._settings = PackerSettings(
            file,
            sparse_file,
            memory_bytes,
            expected_row_count,
            check_interrupt,
            scratch or Scratch(),
        )
        self._hints = hints
        self._plan = plan
        self._first_batches: list[Batch] = []  # until they are enough to choose the roles
        self._first_bytes = 0
        self._first_types: Mapping[str, Column] = {}
        self._packer: Packer | None = None

    @property
    def row_count(self) -> int:
        counts = (batch.row_count for batch in self._first_batches)
        return self._packer.row_count if self._packer else sum(counts)

    def add_batch(self, batch: Batch) -> None:
        """Add rows. Adjacent ranges of one block become one source."""
        if self._packer is None and self._start_with_plan(batch):
            return
        if self._packer is None and self._keep_first_batch(batch):
            if self.row_count >= SAMPLE_ROW_COUNT or self._first_bytes >= _MAXIMUM_SAMPLE_BYTES:
                self._get_packer()
        else:
            packer = self._get_packer()
            packer.check_size()
            packer.add_batch(batch)

    def add_segment(self, segment: Segment, is_selected: NDArray[np.bool_]) -> None:
        """Add the selected sources, of which there must be one. Add older segments first."""
        if self._packer is None and not self._first_batches:
            self._packer = Packer(self._settings, segment.plan, segment.column_names)
        self._get_packer().add_segment(segment, is_selected)

    def finish(self) -> None:
        """Complete both files. The builder must have rows."""
        self._get_packer().finish()

    def _start_with_plan(self, batch: Batch) -> bool:
        """Add the first `batch` if the given plan suits it, and return whether it does."""
        plan, self._plan = self._plan, None
        if plan:
            with suppress(SegmentMismatchError):
                packer = Packer(self._settings, plan, batch.column_names)
                packer.add_batch(batch)
                self._packer = packer
        return self._packer is not None

    def _keep_first_batch(self, batch: Batch) -> bool:
        """Return False if `batch` differs in its columns from those that are kept."""
        first = self._first_batches[0] if self._first_batches else batch
        if tuple(batch.column_names) != tuple(first.column_names):
            return False
        names = [name for name, column in first.columns.items() if is_packable(column)]
        try:
            self._first_types = check_types(self._first_types, batch.columns, names)
        except SegmentMismatchError:
            return False
        self._first_batches.append(batch)
        self._first_bytes += sum(map(count_column_bytes, batch.columns.values()))
        return True

    def _get_packer(self) -> Packer:
        if self._packer is None:
            batches, self._first_batches = self._first_batches, []
            plan = self._choose_plan(batches)
            self._packer = Packer(self._settings, plan, batches[0].column_names)
            for batch in batches:
                self._packer.add_batch(batch)
        return self._packer

    def _choose_plan(self, batches: Sequence[Batch]) -> ColumnPlan:
        hints, counts = self._hints, [min(item.row_count, SAMPLE_ROW_COUNT) for item in batches]
        columns = {
            name: join_columns(
                [slice_column(b.columns[name], 0, n) for b, n in zip(batches, counts, strict=True)]
            )
            for name in batches[0].columns
            if name in hints.list_names() or not hints.omits_other_columns
            if is_packable(batches[0].columns[name])
        }
        sizes = [stop - start for batch in batches for _, start, stop in batch.list_ranges()]
        starts = np.cumsum(sizes)
        return choose_roles(columns, starts[starts < sum(counts)], hints)
