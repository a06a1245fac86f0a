"""Which worker has which rows cached."""

from collections.abc import Mapping, Sequence
from itertools import chain

import numpy as np

from fewround.coordinator.core.block_index import BlockIndex, Indices, pack_text_ids
from fewround.coordinator.core.worker_sets import append_member, remove_member
from fewround.protocol.messages import OwnRanges, RowRange

# A worker, its report, and whether that overrides the owners that the coordinator knows.
Report = tuple[str, OwnRanges, bool]


def list_owners(index: BlockIndex, ranges: Sequence[RowRange]) -> list[str | None]:
    _, starts = index.add_starts(ranges)
    return [index.workers.names[number] or None for number in index.owners[starts].tolist()]


def set_owners(index: BlockIndex, workers: Mapping[RowRange, str]) -> None:
    _, starts = index.add_starts(workers)
    index.owners[starts] = list(map(index.workers.number_worker, workers.values()))


def add_owners(index: BlockIndex, workers: Mapping[RowRange, str]) -> None:
    """Set the owners of those ranges that have none."""
    _, starts = index.add_starts(workers)
    numbers = np.fromiter(map(index.workers.number_worker, workers.values()), np.int32)
    index.owners[starts] = np.where(index.owners[starts], index.owners[starts], numbers)


def add_cached_blocks(index: BlockIndex, worker: str, block_ids: Sequence[str]) -> None:
    """Make `worker` the owner of those known blocks that have none."""
    blocks = index.find_ids(pack_text_ids(block_ids))
    _claim_unowned(index, blocks[blocks != 0], index.workers.number_worker(worker))


def apply_reports(index: BlockIndex, reports: Sequence[Report]) -> None:
    """Record the owners that workers report. With overriding reports, the latest reporter owns.

    A replica that has read the rows of a paused worker reports them, and later withdraws them.
    """
    groups = [group for _, report, _ in reports for group in (report.removed, report.added)]
    bounds = np.cumsum(list(map(len, groups)))[:-1]
    blocks, starts = (np.split(array, bounds) for array in index.add_starts(chain(*groups)))
    for position, (worker, _, overrides) in enumerate(reports):
        number, removal, addition = (
            index.workers.number_worker(worker),
            2 * position,
            2 * position + 1,
        )
        if not overrides:
            _claim_unowned(index, starts[addition], number)
            continue
        for group, change in ((removal, remove_member), (addition, append_member)):
            if len(indices := starts[group]):
                sets = index.workers.change_sets(index.reporters[indices], number, change)
                known, index.reporters[indices] = index.owners[indices], sets
                positions, reporters = index.workers.expand_sets(sets)
                index.owners[indices[positions]] = reporters  # the last assignment counts
                index.is_changed[blocks[group][index.owners[indices] != known]] = True


def _claim_unowned(index: BlockIndex, indices: Indices, worker_number: int) -> None:
    index.owners[indices[index.owners[indices] == 0]] = worker_number
