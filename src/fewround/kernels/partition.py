"""A stable partition of encoded rows into a few groups, in one sequential read of each column.

Selecting each group by its row indices takes three times as long: it reads a column once per group.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_kernel
from fewround.kernels.selection import map_batch, slice_rows
from fewround.model.design.design import EncodedBatch
from fewround.protocol.rows import Column


def partition_rows(
    batch: EncodedBatch, groups: NDArray[np.uint8], count: int
) -> list[EncodedBatch]:
    """Return the rows of each group, which may be none. Each of `groups` is below `count`."""
    targets, stops = np.empty(batch.row_count, np.uint32), np.zeros(count, np.uint32)
    _assign_targets(np.array(groups), targets, stops)

    def reorder_column(column: Column) -> Column:
        source = column.values.view(f"u{column.values.itemsize}")
        source.flags.writeable = False  # so that the loop is compiled once for each item size
        values = np.empty_like(column.values)
        _scatter_values(source, targets, values.view(source.dtype))
        return Column(column.kind, values, column.dictionary)

    ordered, ends = map_batch(batch, reorder_column, batch.row_count), stops.tolist()
    return [slice_rows(ordered, x, y - x) for x, y in zip([0, *ends], ends, strict=False)]


def compile_partition() -> None:
    columns = tuple(Column("integer", np.zeros(1, f"u{size}")) for size in (1, 2, 4, 8))
    batch = EncodedBatch(1, columns, (), columns[0], None, None, None)
    partition_rows(batch, np.zeros(1, np.uint8), 1)


@define_kernel
def _assign_targets(
    groups: NDArray[np.uint8], targets: NDArray[np.uint32], stops: NDArray[np.uint32]
) -> None:
    """Run a counting sort. `stops` begins as zeros, and ends as the index after each group."""
    for group in groups:
        stops[group] += 1
    total = 0
    for index in range(len(stops)):
        stops[index], total = total, total + stops[index]
    for row in range(len(groups)):
        targets[row] = stops[groups[row]]
        stops[groups[row]] += 1


@define_kernel
def _scatter_values(
    values: NDArray[Any], targets: NDArray[np.uint32], output: NDArray[Any]
) -> None:
    for row in range(len(targets)):
        output[targets[row]] = values[row]
