"""Marks the rows that a plan gives to a replica only because their owner is absent.

A replica that took them for its own would pack them beside its own rows, and report them as its
own to the next leader (journal/hedges.md).
"""

from collections.abc import Generator, Mapping, Sequence, Set

import numpy as np
from numpy.typing import NDArray

from fewround.coordinator.core.assignment_table import AssignmentTable
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.work_budget import ARRAY_ITEMS_PER_BLOCK

LENDING_SECONDS = 600.0  # after this absence, replicas may take a worker's rows as their own
_MAXIMUM_TAKEN_SHARE = 0.2  # of a replica's rows; its caches and disk quota need room for them
_DECODED_IDS_PER_BLOCK = 32  # they take as long as the assignment of one block

Masks = Mapping[str, NDArray[np.bool_]]  # by worker, an item for each range of its part


def find_borrowed_ranges(
    table: AssignmentTable, absent_workers: Set[str], has_unknown_files: bool
) -> Masks:
    """Return a mask for each part that has rows of `absent_workers`.

    With `has_unknown_files`, one of those may also own any range that has no owner.
    """
    if not absent_workers:
        return {}
    index, workers = table.index, table.get_workers()
    is_absent = index.workers.mark_workers(absent_workers)
    is_absent[0] = has_unknown_files
    is_lent = is_absent[index.owners[: len(workers)]] & (workers != 0)
    is_lent[list(table.partial_indices)] = False
    numbers = np.flatnonzero(np.bincount(workers[is_lent])).tolist()
    names = map(index.workers.names.__getitem__, numbers)
    return {name: is_lent[table.parts[name].indices] for name in names}


def can_take_ranges(table: AssignmentTable, masks: Masks) -> bool:
    """Return whether no replica would be overloaded if it owned the ranges of `masks`."""
    counts = count_borrowed_rows(table, masks).items()
    return all(count <= _MAXIMUM_TAKEN_SHARE * table.parts[x].row_count for x, count in counts)


def count_borrowed_rows(table: AssignmentTable, masks: Masks) -> dict[str, int]:
    indices = {name: table.parts[name].indices[mask] for name, mask in masks.items()}
    return {name: int(table.index.count_rows(items).sum()) for name, items in indices.items()}


def mark_borrowed_ranges(
    parts: Sequence[tuple[str, Part]], masks: Masks
) -> Generator[int, None, list[tuple[str, Part]]]:
    """Return `parts` with the marks of `masks`, in steps of one part."""
    marked = dict(parts)
    for name, mask in masks.items():
        marked[name], decoded_count = marked[name].mark_ranges(mask)
        yield len(mask) // ARRAY_ITEMS_PER_BLOCK**2 + decoded_count // _DECODED_IDS_PER_BLOCK
    return list(marked.items())
