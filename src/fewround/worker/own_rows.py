"""Which of a job's rows are the worker's own, and which it only borrows from another holder."""

from collections.abc import Sequence

from fewround.protocol.messages import RowRange, Task, count_rows


def divide_borrowed_ranges(
    ranges: Sequence[RowRange], borrowed_block_ids: Sequence[str]
) -> tuple[list[RowRange], list[RowRange]]:
    """Return the own ones of `ranges`, and the borrowed ones."""
    if not (borrowed_ids := set(borrowed_block_ids)):
        return list(ranges), []
    own = [rows for rows in ranges if rows[0] not in borrowed_ids]
    return own, [rows for rows in ranges if rows[0] in borrowed_ids]


def choose_own_ranges(known: tuple[RowRange, ...], task: Task) -> tuple[RowRange, ...]:
    """Return a job's own rows, which were `known` before `task`: the most that one task has.

    So neither a hedge nor an exchange over some blocks changes them.
    """
    own = task.ranges
    if task.borrowed_block_ids:
        own = tuple(divide_borrowed_ranges(own, task.borrowed_block_ids)[0])
    return own if own is not known and count_rows(own) > count_rows(known) else known
