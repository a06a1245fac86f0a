"""The files that may be lost with a worker."""

from collections.abc import Container, Iterable, Iterator, Sequence, Set

from fewround.datasets.copies import get_file_identity
from fewround.datasets.disk_changes import DiskChanges
from fewround.placement.holders import is_temporary, list_segment_holders
from fewround.placement.needed_copies import NeededCopies
from fewround.placement.table_logs import LOG_PATH, list_log_holders, list_needed_logs
from fewround.protocol.commit import BlockLocation
from fewround.protocol.datasets import FileEntry
from fewround.protocol.file_table import find_file
from fewround.protocol.placement import LastCopies
from fewround.protocol.truncation import truncate_locations
from fewround.store.records import HeldBlock

_LISTED_BLOCK_COUNT = 1000
_SAVED_PATH_COUNT = 3  # one record of the store has those of all workers


def may_hide_files(changes: DiskChanges, worker: str) -> bool:
    """Return whether `worker` is silent, or its scan suggests an unmounted or unreadable volume."""
    replicas = changes.replicas
    if worker not in replicas.workers:
        return True
    if not all(problem.is_content_invalid for problem in replicas.inventories[worker].problems):
        return True
    if not replicas.files[worker]:
        return worker in replicas.dataset.list_holders()
    degraded = changes.iterate_committed("degraded")
    has_mount_points = bool(replicas.inventories[worker].empty_directories)
    return has_mount_points and any(worker in block.holders for _, block in degraded)


def find_last_copies(
    changes: DiskChanges,
    worker: str,
    leaving_workers: Set[str],
    needed_ids: Container[str],
    earlier_blocks: Iterable[tuple[str, HeldBlock]] = (),
    last_files: Iterable[FileEntry] = (),
    reported_paths: Sequence[str] = (),
) -> LastCopies:
    """Return the needed files that `worker` may have, and no answering worker that stays has.

    The files of a silent worker are unknown, so it may have any block of an unexpired snapshot.
    An unmounted disk looks empty, so another worker may have those that it had at a commit.
    `earlier_blocks` are those that the latest snapshot lacks, if `may_hide_files` is true.
    `last_files` are those of the worker's last scan, if it is silent.
    `reported_paths` may have rows that the scan does not show.
    """
    replicas, leaving = changes.replicas, {worker, *leaving_workers}
    needed, is_silent = NeededCopies(changes, needed_ids), worker not in replicas.workers
    found, uncommitted_paths = truncate_locations(), set(reported_paths)

    def check_block(key: str, block: HeldBlock, is_unknown: bool) -> None:
        segments = list_segment_holders(replicas, key)
        is_last = any(names <= leaving and (is_unknown or worker in names) for names in segments)
        if is_last and block.row_count:
            holders = tuple(sorted(set().union(*segments)))
            found.add_item(BlockLocation(block.path, block.id, block.row_count, holders))
            if key not in changes.committed_ids:
                uncommitted_paths.add(block.path)

    degraded = changes.iterate_committed("degraded")
    unknown = {key for key, block in degraded if is_silent or worker in block.holders}
    for name in leaving if is_silent else ():
        keys = map(get_file_identity, replicas.files.get(name, ()))
        unknown.update(filter(changes.blocks.__contains__, keys))
    keys_to_check = unknown.union(map(get_file_identity, needed.iterate_files(worker)))
    is_plan_target = worker in replicas.dataset.other_holders
    for key, block in earlier_blocks:
        if is_silent or is_plan_target or worker in block.holders:
            keys_to_check.discard(key)
            check_block(key, block, is_unknown=True)
    uncommitted = {get_file_identity(x): x for x in filter(needed.is_uncommitted, last_files)}
    for key, file in uncommitted.items():
        check_block(key, HeldBlock(file.block_id, file.path, file.row_count, ()), is_unknown=True)
    for key in keys_to_check:
        check_block(key, changes.blocks.get(key) or replicas.blocks[key], key in unknown)
    for log in list_needed_logs(replicas, worker):
        if (log_holders := list_log_holders(replicas, log)) <= leaving:
            found.add_item(BlockLocation(LOG_PATH, log.table_id, 0, tuple(sorted(log_holders))))
    paths = (
        [] if is_silent else [*reported_paths, *_iterate_unknown_paths(changes, worker, leaving)]
    )
    return LastCopies(
        found.item_count,
        found.list_items()[:_LISTED_BLOCK_COUNT],
        sorted(paths)[:_LISTED_BLOCK_COUNT],
        sorted(uncommitted_paths.union(paths))[:_SAVED_PATH_COUNT],
    )


def _iterate_unknown_paths(changes: DiskChanges, worker: str, leaving: Set[str]) -> Iterator[str]:
    """Yield the temporary and the unreadable paths, unless their rows are elsewhere."""
    replicas, inventory = changes.replicas, changes.replicas.inventories[worker]
    temporary = [x for x in inventory.files if is_temporary(inventory, x.path)]
    for path in inventory.temporary_paths:
        keys = [get_file_identity(x) for x in temporary if f"{x.path}/".startswith(f"{path}/")]
        segments = (names for key in keys for names in list_segment_holders(replicas, key))
        if not keys or any(names <= leaving for names in segments):
            yield path
    paths = {problem.path for problem in inventory.problems}
    if inventory.is_table and not inventory.table_log:
        yield LOG_PATH  # it may have versions that no commit has
    if inventory.is_table or not paths:  # a table's log lists its files
        return
    for _, block in changes.iterate_committed("degraded"):
        for name in block.get_locations() if worker in block.holders else ():
            names = replicas.get_path(name).split("/")
            paths.discard(".")  # as of a failed disk, whose committed blocks are checked
            paths.difference_update("/".join(names[: x + 1]) for x in range(len(names)))
    others = (
        [] if replicas.has_local_paths else [replicas.files[x] for x in replicas.workers - leaving]
    )
    yield from (x for x in paths if not any(find_file(files, x) for files in others))
