"""Assignment of row ranges to their holders."""

import statistics
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from fewround.protocol.messages import RowRange

# Below this size, a second holder's cost of opening the file outweighs the shorter range.
_MINIMUM_PART_ROWS = 100_000
# A range leaves the worker that has it cached only for one with less than this share of its time.
_REBALANCE_RATIO = 0.75
# Decoding a moved row costs more than a fit's passes over it, so a worker stops receiving at
# this share of the median load, except from a straggler. See journal/assignment.md.
_MOVE_SHARE = 0.01
_STRAGGLER_RATIO = 1.5  # to the median load

Candidate = tuple[RowRange, Sequence[str]]  # a range and the workers that may take it
Owners = dict[tuple[str, int], str]  # by block id and start row, the worker that has it cached


def assign_ranges(
    candidates: Sequence[Candidate], speeds: Mapping[str, float], owners: Owners
) -> dict[str, list[RowRange]]:
    """Balance rows per unit of speed, prefer `owners`, and record the choice in `owners`."""
    assigned: defaultdict[str, list[RowRange]] = defaultdict(list)
    workers = {worker for _, holders in candidates for worker in holders}
    row_costs = {worker: 1 / speeds.get(worker, 1.0) for worker in workers}
    loads = dict.fromkeys(workers, 0.0)
    owned: list[tuple[RowRange, Sequence[str], str]] = []
    unowned: list[Candidate] = []

    for row_range, holders in _split_large_ranges(candidates, len(workers)):
        block_id, start, stop = row_range
        if len(holders) == 1:
            assigned[holders[0]].append(row_range)
            loads[holders[0]] += (stop - start) * row_costs[holders[0]]
        elif (owner := owners.get((block_id, start), "")) in holders:
            owned.append((row_range, holders, owner))
            loads[owner] += (stop - start) * row_costs[owner]
        else:
            unowned.append((row_range, holders))

    unowned.sort(key=lambda candidate: candidate[0][1] - candidate[0][2])  # largest first
    for row_range, holders in unowned:
        row_count = row_range[2] - row_range[1]
        _, owner = min((loads[name] + row_count * row_costs[name], name) for name in holders)
        owners[row_range[:2]] = owner
        owned.append((row_range, holders, owner))
        loads[owner] += row_count * row_costs[owner]

    overload = min(loads.values(), default=0.0) / _REBALANCE_RATIO
    median_load = statistics.median(loads.values() or [0.0])
    straggler_load = _STRAGGLER_RATIO * median_load
    move_limits = {name: load + _MOVE_SHARE * median_load for name, load in loads.items()}
    for row_range, holders, owner in owned:
        row_count = row_range[2] - row_range[1]
        for name in holders if loads[owner] > overload else ():
            if (
                loads[name] < _REBALANCE_RATIO * loads[owner]
                and loads[name] + row_count * row_costs[name] < loads[owner]
                and (loads[name] < move_limits[name] or loads[owner] > straggler_load)
            ):
                loads[owner] -= row_count * row_costs[owner]
                loads[name] += row_count * row_costs[name]
                owners[row_range[:2]] = owner = name
        assigned[owner].append(row_range)
    return assigned


def _split_large_ranges(candidates: Sequence[Candidate], worker_count: int) -> Iterator[Candidate]:
    """Divide each range that exceeds one worker's share equally among its holders."""
    row_count = sum([stop - start for (_, start, stop), _ in candidates])
    share = max(row_count / max(worker_count, 1), 2 * _MINIMUM_PART_ROWS)
    for candidate in candidates:
        (block_id, start, stop), holders = candidate
        if stop - start <= share:
            yield candidate
            continue
        part_count = min(len(holders), (stop - start) // _MINIMUM_PART_ROWS)
        for index in range(part_count):
            low = start + (stop - start) * index // part_count
            high = start + (stop - start) * (index + 1) // part_count
            yield (block_id, low, high), holders
