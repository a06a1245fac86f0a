"""Which worker has which rows cached."""

from collections.abc import Callable, Mapping, Sequence
from itertools import chain

import numpy as np

from fewround.block_ids import ID_TYPE, convert_to_text
from fewround.coordinator.core.block_index import BlockIndex, Indices, pack_text_ids
from fewround.coordinator.core.worker_sets import Members, append_member, remove_member
from fewround.protocol.messages import OwnRanges, RowRange

# A worker, its report, and whether that overrides the owners that the coordinator knows.
Report = tuple[str, OwnRanges, bool]


def list_owners(index: BlockIndex, ranges: Sequence[RowRange]) -> list[str | None]:
    _, starts = index.add_starts(ranges)
    return [index.workers.names[number] or None for number in index.owners[starts].tolist()]


def set_owners(index: BlockIndex, workers: Mapping[RowRange, str]) -> None:
    _, starts = index.add_starts(workers)
    index.owners[starts] = list(map(index.workers.number_worker, workers.values()))


def move_ranges(index: BlockIndex, workers: Mapping[RowRange, str]) -> None:
    """Like `set_owners`, and the next plan assigns those blocks again."""
    if workers:
        set_owners(index, workers)
        index.is_changed[index.add_starts(workers)[0]] = True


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
    ids = [np.frombuffer(report.added_ids, ID_TYPE) for _, report, _ in reports]
    whole = np.split(
        index.add_ids(convert_to_text(np.concatenate(ids))), np.cumsum(list(map(len, ids)))[:-1]
    )
    for position, (worker, _, overrides) in enumerate(reports):
        number, removal = index.workers.number_worker(worker), 2 * position
        added = [
            np.concatenate((arrays[removal + 1], whole[position])) for arrays in (blocks, starts)
        ]
        if overrides:
            _change_reporters(index, blocks[removal], starts[removal], number, remove_member)
            _change_reporters(index, added[0], added[1], number, append_member)
        else:
            _claim_unowned(index, added[1], number)


def _change_reporters(
    index: BlockIndex,
    blocks: Indices,
    starts: Indices,
    worker_number: int,
    change: Callable[[Members, str], Members],
) -> None:
    if not len(starts):
        return
    sets = index.workers.change_sets(index.reporters[starts], worker_number, change)
    known, index.reporters[starts] = index.owners[starts], sets
    owners = np.where(sets, index.workers.get_last_members(sets), known)
    index.owners[starts] = owners
    index.is_changed[blocks[owners != known]] = True


def _claim_unowned(index: BlockIndex, indices: Indices, worker_number: int) -> None:
    index.owners[indices[index.owners[indices] == 0]] = worker_number
