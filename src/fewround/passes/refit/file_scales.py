"""The magnitudes of columns in a delivery, and their extremes over any number of its files."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.expressions.nodes import create_column
from fewround.model.design.design import Design, EncodedBatch, Input, create_unscaled_variable
from fewround.model.design.selection import ColumnPlan, Selection, create_selection_roles
from fewround.passes.contract import SegmentSelection
from fewround.passes.entry_conditions import apply_entry_conditions
from fewround.passes.magnitudes import Magnitudes, compute_logarithms, sample_logarithms
from fewround.passes.refit.entry_sums import sum_by_entry
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.rows import Batch

MINIMUM_UNIT_ROW_COUNT = 1000  # fewer values of a skewed column may all be small
# A segment's sample has at least this many merged rows, and this many rows of each larger file.
_SEGMENT_SAMPLE_COUNT, _FILE_SAMPLE_COUNT = 2**18, 2**8


@dataclass(slots=True)
class FileScales:
    magnitudes: Magnitudes = field(default_factory=Magnitudes)  # only the count and the total
    # The mean logarithm of each file with enough values, or of the part that one core has read.
    file_logarithms: Range = field(default_factory=Range)

    def add_files(self, logarithm_totals: FloatArray, value_counts: FloatArray) -> None:
        self.magnitudes.logarithm_total += float(logarithm_totals.sum())
        self.magnitudes.value_count += float(value_counts.sum())
        if (is_large := value_counts >= MINIMUM_UNIT_ROW_COUNT).any():
            means = logarithm_totals[is_large] / value_counts[is_large]
            self.file_logarithms.extend(means.min(), means.max())


@contextmanager
def accumulate_scales(
    results: Sequence[FileScales], design: Design, names: Sequence[str]
) -> Iterator[Callable[[Batch], None]]:
    """Yield the function that takes each batch, which must have the id of its block."""
    plan = ColumnPlan(create_selection_roles(design.roles), ())
    sums = defaultdict[str, FloatArray](lambda: np.zeros((len(names), 2)))  # by block id

    def add_batch(batch: Batch) -> None:
        selection = Selection(batch, plan, False)
        for index, name in enumerate(names):
            logarithms, weights = sample_logarithms(batch, name, plan, selection)
            sums[batch.block_id][index] += weights @ logarithms, weights.sum()

    yield add_batch
    for index, result in enumerate(results if sums else ()):
        result.add_files(*np.transpose([item[index] for item in sums.values()]))


def add_segment_scales(
    results: Sequence[FileScales],
    design: Design,
    names: Sequence[str],
    selection: SegmentSelection,
    check_interrupt: Callable[[], None],
) -> None:
    """Like `accumulate_scales`. Only the response of `design` may read a sparse column."""
    segment, roles = selection.segment, create_selection_roles(design.roles)
    row_count = min(stop - start for _, start, stop in selection.ranges)
    stride = min(
        segment.merged_row_count // _SEGMENT_SAMPLE_COUNT,
        max(row_count, MINIMUM_UNIT_ROW_COUNT) // _FILE_SAMPLE_COUNT,
    )
    stride |= 1  # so that it visits every lane
    condition_names = ColumnPlan(roles, ()).condition_names
    for is_condition in (False, True):
        indices = [i for i, x in enumerate(names) if (x in condition_names) == is_condition]
        if not indices:
            continue
        reading = replace(roles, where=None, multipliers=()) if is_condition else roles
        is_read, reading = apply_entry_conditions(selection, reading)
        inputs = (Input(names[index], create_column(names[index])) for index in indices)
        variables = tuple(map(create_unscaled_variable, inputs))
        columns = replace(design, factors=(), variables=variables, terms=(), roles=reading)
        table = sum_by_entry(
            segment, is_read, columns, _list_values, check_interrupt, False, stride
        )
        if table is not None:
            totals = np.zeros((len(segment.sources), table.shape[1]))
            np.add.at(totals, segment.entries.source_indices, stride * table)
            for position, index in enumerate(indices):
                results[index].add_files(*totals.T[2 * position : 2 * position + 2])


def _list_values(rows: EncodedBatch) -> list[NDArray[Any]]:
    return [array for column in rows.variables for array in compute_logarithms(column)]
