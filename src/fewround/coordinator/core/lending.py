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

_MINIMUM_LENT_ROW_COUNT = 100_000  # the ids of smaller files would cost more than their move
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
    lent = np.flatnonzero(is_lent).astype(np.int32)
    is_lent[lent] = index.count_rows(lent) >= _MINIMUM_LENT_ROW_COUNT
    numbers = np.flatnonzero(np.bincount(workers[is_lent])).tolist()
    names = map(index.workers.names.__getitem__, numbers)
    return {name: is_lent[table.parts[name].indices] for name in names}


def mark_borrowed_ranges(
    parts: Sequence[tuple[str, Part]], masks: Masks
) -> Generator[int, None, list[tuple[str, Part]]]:
    """Return `parts` with the marks of `masks`, in steps of one part."""
    marked = dict(parts)
    for name, mask in masks.items():
        marked[name], decoded_count = marked[name].mark_ranges(mask)
        yield len(mask) // ARRAY_ITEMS_PER_BLOCK**2 + decoded_count // _DECODED_IDS_PER_BLOCK
    return list(marked.items())
