"""Which rows of a late task an idle holder computes too (journal/where-time-goes.md).

Such a task is an *offer*. Only once it has a reply is the late worker asked to release its rows.
A holder's time for a row varies 200-fold with its caches, which the leader cannot see. In this
order, a holder that turns out to be slow delays no exchange.
"""

from collections.abc import Collection, Iterator, Set

from fewround.coordinator.core.assignments import Assignment, RangeGroup
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.protocol.file_series import compute_series_key, group_series
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.packing import get_file_range

_TRANSFER_SECONDS = 0.05  # of the messages and ticks that move rows to another worker
_MINIMUM_REMAINING_SECONDS = 0.12  # below it, a transfer saves less than `_TRANSFER_SECONDS`
_MINIMUM_RANGE_ROWS = 100_000  # smaller files are cached in groups, which a transfer would break
_OFFER_SHARE = 0.05  # of a task's rows. A holder that has answered gets a further offer
_MAXIMUM_TASK_COUNT = 24  # that get offers in one tick; each costs the coordinator some messages
_MAXIMUM_GROUPING_COUNT = 6  # in one tick; the groups of 400 files take 4 ms


def choose_offers(
    tasks: Collection[Assignment],
    busy_workers: Set[str],
    registry: WorkerRegistry,
    locations: BlockLocations,
) -> Iterator[tuple[Assignment, str, list[RowRange]]]:
    """Yield the last rows of the longest tasks, each with a holder that has no task of any job."""
    stragglers = [
        (seconds, entry)
        for entry in tasks
        if entry.progress and entry.progress.row_count and not entry.is_duplicated
        if entry.part.largest_row_count >= _MINIMUM_RANGE_ROWS
        if (seconds := entry.estimate_remaining_seconds(registry.now)) > _MINIMUM_REMAINING_SECONDS
    ]
    if not stragglers:
        return
    stragglers.sort(key=lambda item: item[0], reverse=True)
    idle_workers = set(registry.list_active_workers()) - busy_workers
    idle_workers = {name for name in idle_workers if not registry.is_suspect(name)}
    grouping_count = 0
    for seconds, entry in stragglers[:_MAXIMUM_TASK_COUNT]:
        if not idle_workers or seconds < stragglers[0][0] / 2:
            break  # this task does not end the exchange
        if entry.unoffered_groups is None:
            if (grouping_count := grouping_count + 1) > _MAXIMUM_GROUPING_COUNT:
                continue
            entry.unoffered_groups = _group_files(entry, locations)
        for holder, ranges in _take_groups(entry, idle_workers).items():
            idle_workers.remove(holder)
            yield entry, holder, ranges


def _take_groups(entry: Assignment, idle_workers: Set[str]) -> dict[str, list[RowRange]]:
    """Remove the last groups that an idle worker holds from `entry`, and return them by holder."""
    assert entry.progress and entry.unoffered_groups is not None
    rows_per_second = entry.progress.row_count / max(entry.progress.seconds, 1e-3)
    started_row_count = entry.progress.row_count + _TRANSFER_SECONDS * rows_per_second
    row_limit = _OFFER_SHARE * entry.part.row_count
    offers: dict[str, list[RowRange]] = {}
    kept: list[RangeGroup] = []
    for group in entry.unoffered_groups:
        if group.preceding_row_count < started_row_count:
            break
        names = [x for x in group.holders if x in idle_workers]
        if name := next((x for x in names if count_rows(offers.get(x, ())) < row_limit), None):
            offers.setdefault(name, []).extend(group.ranges)
        else:
            kept.append(group)
    entry.unoffered_groups = kept
    return offers


def _group_files(entry: Assignment, locations: BlockLocations) -> list[RangeGroup]:
    """Return the task's series and other large files, beginning with those that it computes last.

    A worker merges the rows of a series, so a part of one costs both workers as much as the whole.
    """
    own_ranges = set(entry.part)
    files = locations.inventories[entry.worker].files
    paths = {rows: file.path for file in files if (rows := get_file_range(file)) in own_ranges}
    ranges, names = list(paths), list(paths.values())
    holders = dict(locations.find_holders(ranges))
    groups: list[RangeGroup] = []
    row_count = 0
    for positions in group_series(names):
        series = [ranges[position] for position in positions]
        for members in [series] if compute_series_key(names[positions[0]]) else zip(series):
            by_holders: dict[tuple[str, ...], list[RowRange]] = {}
            for rows in members:
                if rows in holders and rows[2] - rows[1] >= _MINIMUM_RANGE_ROWS:
                    by_holders.setdefault(tuple(holders[rows]), []).append(rows)
            groups += [RangeGroup(items, key, row_count) for key, items in by_holders.items()]
            row_count += count_rows(members)
    return groups[::-1]
