"""The choice among the holders of row ranges."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain

from fewround.coordinator.core.balancing import assign_evenly
from fewround.protocol.messages import RowRange, count_rows

# Below this size, a second holder's cost of opening the file outweighs the shorter range.
_MINIMUM_PART_ROWS = 100_000
# Below this share of the assigned rows, reading the new blocks takes longer than any imbalance.
INCREMENT_SHARE = 0.1

Candidate = tuple[RowRange, Sequence[str]]  # a range and the workers that may take it


def assign_ranges(
    candidates: Sequence[Candidate],
    owners: Sequence[str | None],
    row_counts: Mapping[str, int],
    speeds: Mapping[str, float],
) -> list[str]:
    """Return a worker for each candidate: its owner if possible, and otherwise by the loads.

    `row_counts` has the rows that the workers have already.
    """
    counts, workers = Counter(row_counts), [""] * len(candidates)
    for position, ((rows, holders), owner) in enumerate(zip(candidates, owners, strict=True)):
        if len(holders) == 1 or owner in holders:
            name = workers[position] = holders[0] if len(holders) == 1 else owner or ""
            counts[name] += rows[2] - rows[1]
    new = {
        candidates[position][0]: position
        for position, owner in enumerate(owners)
        if not (workers[position] or owner)
    }
    if count_rows(new) < INCREMENT_SHARE * counts.total():  # only these rows must be decoded

        def get_load(name: str) -> tuple[float, str]:
            return counts[name] / speeds.get(name, 1.0), name

        ordered = {rows: sorted(candidates[new[rows]][1], key=get_load) for rows in new}
        for name, ranges in assign_evenly(ordered).items():
            counts[name] += count_rows(ranges)
            for rows in ranges:
                workers[new[rows]] = name
    remaining = [position for position, name in enumerate(workers) if not name]
    sizes = {position: count_rows([candidates[position][0]]) for position in remaining}
    remaining.sort(key=sizes.__getitem__, reverse=True)
    items = ((sizes[position], candidates[position][1]) for position in remaining)
    for position, name in zip(remaining, choose_least_loaded(items, counts, speeds), strict=True):
        workers[position] = name
    return workers


def choose_least_loaded(
    items: Iterable[tuple[int, Sequence[str]]],
    row_counts: Counter[str],
    speeds: Mapping[str, float],
) -> list[str]:
    """Return a holder for each row count, in order, and add the rows to its `row_counts`."""
    workers = []
    for row_count, holders in items:
        lowest_load, worker = math.inf, ""
        for name in holders:
            load = (row_counts[name] + row_count) / speeds.get(name, 1.0)
            if load < lowest_load or (load == lowest_load and name < worker):
                lowest_load, worker = load, name
        row_counts[worker] += row_count
        workers.append(worker)
    return workers


def divide_rows(candidates: Sequence[Candidate]) -> dict[str, list[RowRange]]:
    """Return about equal shares of `candidates`, by worker."""
    holder_count = len(set(chain.from_iterable(holders for _, holders in candidates)))
    share = count_rows(rows for rows, _ in candidates) / max(holder_count, 1)
    candidates, ranges = split_large_ranges(candidates, share), defaultdict(list)
    workers = assign_ranges(candidates, [None] * len(candidates), {}, {})
    for (rows, _), name in zip(candidates, workers, strict=True):
        ranges[name].append(rows)
    return ranges


def get_split_limit(share: float) -> float:
    """Return the row count above which a range is divided, if each worker has `share` rows."""
    return max(share, 2 * _MINIMUM_PART_ROWS)


def split_large_ranges(candidates: Sequence[Candidate], share: float) -> list[Candidate]:
    """Divide each range that exceeds `share`, one worker's rows, equally among its holders."""
    limit, divided = get_split_limit(share), []
    for candidate in candidates:
        (block_id, start, stop), holders = candidate
        if (row_count := stop - start) <= limit:
            divided.append(candidate)
            continue
        part_count = min(len(holders), row_count // _MINIMUM_PART_ROWS)
        for index in range(part_count):
            low = start + row_count * index // part_count
            high = start + row_count * (index + 1) // part_count
            divided.append(((block_id, low, high), holders))
    return divided
