"""The blocks that may be lost with a worker."""

from collections.abc import Iterator, Set
from itertools import chain

from fewround.datasets.copies import get_file_identity, is_active
from fewround.datasets.disk_changes import DiskChanges
from fewround.placement.holders import list_segment_holders
from fewround.placement.table_logs import LOG_PATH, list_log_holders, list_needed_logs
from fewround.protocol.commit import BlockLocation
from fewround.protocol.placement import LastCopies
from fewround.protocol.truncation import truncate_locations

_LISTED_BLOCK_COUNT = 1000


def iterate_needed_keys(changes: DiskChanges, worker: str, needed_ids: Set[str]) -> Iterator[str]:
    """Yield the blocks on `worker` that a snapshot needs. `needed_ids` has the unexpired ones'."""
    for file in changes.replicas.files.get(worker, ()):
        key = get_file_identity(file)
        if key in changes.blocks or (file.row_count and key in needed_ids):
            yield key


def iterate_earlier_keys(changes: DiskChanges) -> Iterator[str]:
    """Yield the blocks on any worker that only earlier snapshots have."""
    inactive = changes.replicas.inactive
    for key in chain(changes.get_keys("removed"), inactive.whole, inactive.pieces):
        if key not in changes.blocks and key in changes.committed_ids:
            yield key


def find_last_copies(
    changes: DiskChanges, worker: str, leaving_workers: Set[str], needed_ids: Set[str]
) -> LastCopies:
    """Return the blocks with rows that `worker` may have, and no answering worker that stays has.

    They are those of unexpired snapshots, the new files that a commit would add, and a table's log.
    The files of a silent worker are unknown, so it may have any such block of the latest snapshot.
    An unmounted disk looks empty, so another worker may have those that it had at the last commit.
    """
    replicas, leaving = changes.replicas, {worker, *leaving_workers}
    if worker in replicas.workers:
        degraded = changes.iterate_committed("degraded")
        unknown = {key for key, block in degraded if worker in block.holders}
        active_keys = map(get_file_identity, filter(is_active, replicas.files[worker]))
        keys = {*unknown, *iterate_needed_keys(changes, worker, needed_ids)}
        keys.update(filter(changes.get_keys("new").__contains__, active_keys))
    else:
        unknown = keys = {*changes.get_keys("degraded")}
        keys.update(key for name in leaving for key in iterate_needed_keys(changes, name, set()))
    found = truncate_locations()
    for key in keys:
        segments = list_segment_holders(replicas, key)
        if any(names <= leaving and (worker in names or key in unknown) for names in segments):
            block = changes.blocks.get(key) or replicas.blocks[key]
            holders = tuple(sorted(set().union(*segments)))
            if block.row_count:
                found.add_item(BlockLocation(block.path, block.id, block.row_count, holders))
    for log in list_needed_logs(replicas, worker):
        if (log_holders := list_log_holders(replicas, log)) <= leaving:
            found.add_item(BlockLocation(LOG_PATH, log.table_id, 0, tuple(sorted(log_holders))))
    return LastCopies(found.item_count, found.list_items()[:_LISTED_BLOCK_COUNT])
