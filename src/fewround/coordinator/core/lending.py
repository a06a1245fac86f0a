"""Marks the rows that a plan gives to a replica only because their owner is absent.

A replica that took them for its own would pack them beside its own rows, and report them as its
own to the next leader (journal/hedges.md).
"""

import copy
from collections.abc import Set

import numpy as np

from fewround.coordinator.core.assignment_table import AssignmentTable
from fewround.coordinator.core.parts import Part

_MINIMUM_LENT_ROW_COUNT = 100_000  # the ids of smaller files would cost more than their move


def mark_borrowed_rows(
    table: AssignmentTable, absent_workers: Set[str], has_unknown_files: bool
) -> dict[str, Part]:
    """Return copies of the parts that have rows of `absent_workers`, by worker.

    With `has_unknown_files`, one of those may also own any range that has no owner.
    """
    index, marked = table.index, dict[str, Part]()
    if not absent_workers:
        return marked
    is_absent = index.workers.mark_workers(absent_workers)
    is_absent[0] = has_unknown_files
    workers = table.get_workers()
    lent = np.flatnonzero(is_absent[index.owners[: len(workers)]] & (workers != 0)).astype(np.int32)
    lent = lent[index.count_rows(lent) >= _MINIMUM_LENT_ROW_COUNT]
    block_ids: dict[str, list[str]] = {}
    for range_index, rows in zip(lent.tolist(), index.list_ranges(lent), strict=True):
        if range_index not in table.partial_indices:
            block_ids.setdefault(index.workers.names[workers[range_index]], []).append(rows[0])
    for name, ids in block_ids.items():
        marked[name] = copy.copy(table.parts[name])
        marked[name].borrowed_block_ids = tuple(ids)
    return marked
