"""The row counts that a commit's deliveries state, compared with their results. No I/O."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Delivery


class DeliveryResult(NamedTuple):
    delivery: Delivery
    row_count: (
        int | None
    )  # None if one of its blocks is on no worker, since a later one replaces it
    is_corrected: bool = False  # a later delivery of the backlog removes a block that it adds
    glob_obstacles: Sequence[Obstacle] = ()  # those that only a compared row count excuses


def check_row_counts(
    results: Sequence[DeliveryResult], expected_count: int | None
) -> list[Obstacle]:
    """Return an obstacle for the first delivery that would be refused alone for its row count.

    A later delivery makes up for that only as a full list, as a correction with a count, or by
    stating the same count and reaching it.
    """
    *earlier, last = results
    messages = list(_iterate_mismatches(last, "The snapshot", expected_count))
    later_counts = {last.delivery.row_count} - {None}  # those that are compared
    for result in () if last.delivery.is_full_list else reversed(earlier):
        delivery, is_counted = result.delivery, bool(later_counts) or expected_count is not None
        if result.glob_obstacles and not is_counted:
            return list(result.glob_obstacles)
        if not ((is_counted and result.is_corrected) or delivery.row_count in later_counts):
            messages[:0] = _iterate_mismatches(result, f"After {delivery.name!r}, the snapshot")
        if delivery.is_full_list:
            break
        if None not in (delivery.row_count, result.row_count):
            later_counts.add(delivery.row_count)
    return [Obstacle("unexpected_row_count", message) for message in messages[:1]]


def _iterate_mismatches(
    result: DeliveryResult, subject: str, expected_count: int | None = None
) -> Iterator[str]:
    delivery, row_count = result.delivery, result.row_count
    counts = [count for count in (delivery.row_count, expected_count) if count is not None]
    if delivery.is_full_list and row_count == 0 and not counts:
        yield (
            f"{subject} would be empty: the full list has no rows, as after a failed export. To "
            "empty the dataset, commit that list alone with --expect-rows 0."
        )
    for count in counts:
        if row_count is None and delivery.lacks_end_line:
            yield (
                f"{subject} must have {count:,} rows, which no worker can confirm, because a later "
                "delivery has replaced its files. State the backlog's result with --expect-rows N."
            )
        elif row_count not in (None, count):
            yield (
                f"{subject} would have {row_count:,} rows, but the stated count is {count:,}. "
                "Finish the delivery, or have the producer count its rows again."
            )
