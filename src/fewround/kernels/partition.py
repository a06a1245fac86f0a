"""A stable partition of encoded rows into a few groups, in one sequential read of each column.

Selecting each group by its row indices takes three times as long: it reads a column once per group.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.columns.row_loops import view_bits
from fewround.jit import define_kernel
from fewround.kernels.selection import map_batch, slice_rows
from fewround.model.design.design import EncodedBatch
from fewround.protocol.rows import Column


def partition_rows(
    batch: EncodedBatch, groups: NDArray[np.uint8], count: int
) -> list[EncodedBatch]:
    """Return the rows of each group, which may be none. Each of `groups` is below `count`."""
    reorder_column, stops = sort_by_group(groups, count)
    ordered = map_batch(batch, reorder_column, batch.row_count)
    return [slice_rows(ordered, x, y - x) for x, y in zip([0, *stops], stops, strict=False)]


def sort_by_group(groups: NDArray[Any], count: int) -> tuple[Callable[[Column], Column], list[int]]:
    """Return a function that sorts a column by `groups`, and the index after each group."""
    targets, stops = allocate_array(len(groups), np.uint32), np.zeros(count, np.uint32)
    _assign_targets(groups.astype(np.uint16), targets, stops)

    def reorder_array(array: NDArray[Any]) -> NDArray[Any]:
        source, output = view_bits(array), allocate_array(len(array), array.dtype)
        _scatter_values(source, targets, output.view(source.dtype))
        return output

    def reorder_column(column: Column) -> Column:
        nulls = None if column.nulls is None else reorder_array(column.nulls)
        return replace(column, values=reorder_array(column.values), nulls=nulls)

    return reorder_column, stops.tolist()


def compile_partition() -> None:
    columns = tuple(Column("integer", np.zeros(1, f"u{size}")) for size in (1, 2, 4, 8))
    batch = EncodedBatch(1, columns, (), columns[0], None, None, None)
    partition_rows(batch, np.zeros(1, np.uint8), 1)


@define_kernel
def _assign_targets(
    groups: NDArray[np.uint16], targets: NDArray[np.uint32], stops: NDArray[np.uint32]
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
