"""The commit rule that a delivery must have finished."""

import re
from collections.abc import Iterator
from functools import cache
from itertools import chain
from posixpath import dirname

from fewround.datasets.difference import (
    Difference,
    find_conflicts,
)
from fewround.datasets.evidence import (
    is_change_stated,
    list_emptied_new_members,
    may_skip_silent_delivery,
)
from fewround.datasets.key_sets import subtract_keys
from fewround.datasets.obstacles import (
    create_block_obstacle,
    create_deletion_obstacle,
    create_file_obstacle,
    create_obstacle,
    describe_versions,
    report_blocks,
)
from fewround.protocol.commit import Obstacle

# Names of unfinished files and directories that do not begin with "." or "_", so scans read them.
_TEMPORARY_PATH = re.compile(
    r"\.(te?mp|_COPYING_|inprogress|part|partial|filepart|crdownload|tmp\.parquet)(/|$)"
)


def check_finished_delivery(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles for unfinished files, unanswered scans and missing replicas."""
    replicas = difference.replicas
    # Temporary files are accepted only if --files lists every file with its hash.
    if not difference.has_all_hashes and (
        temporary_files := [(*file, "") for file in _list_temporary_files(difference)]
    ):
        yield create_file_obstacle("temporary_files", temporary_files)
    if (replicas.silent_workers or replicas.stalled) and (
        may_skip_silent_delivery(difference) or not is_change_stated(difference)
    ):
        yield from _check_silent_workers(difference)
    yield from _check_empty_members(difference)
    if not difference.is_result_stated:
        yield from _check_workers(difference)
        previous = difference.previous
        partial = (x for x in difference.partial - difference.tombstones if x not in previous)
        yield from report_blocks("incomplete_pieces", map(replicas.blocks.__getitem__, partial))
        if difference.files is None:
            yield from _check_partial_deletions(difference)
    if difference.files is None:
        yield from _check_replica_counts(difference)
    if conflicts := find_conflicts(difference):
        yield create_obstacle(
            "conflicting_versions",
            paths=conflicts,
            workers=(name for blocks in conflicts.values() for b in blocks for name in b.holders),
            examples=(f"{path} ({describe_versions(b)})" for path, b in conflicts.items()),
        )


def _list_temporary_files(difference: Difference) -> Iterator[tuple[str, str]]:
    """Yield each path and worker.

    Whatever its name, a file is finished if it was once committed or if a Delta log lists it, and a
    directory if it has a committed file.
    """
    replicas = difference.replicas

    @cache
    def has_committed_file(prefix: str) -> bool:
        items = difference.latest.entries.iterate_items(prefix)
        return any(block.path.startswith(prefix) for _, block in items)

    for worker in replicas.inventories:
        yield from ((path, worker) for path in difference.list_temporary_paths(worker))
    yield from ((x.path, x.worker) for x in replicas.unreadable if _TEMPORARY_PATH.search(x.path))
    for key, held in replicas.blocks.select_items(difference.held):
        block = replicas.whole.get(key) if key in replicas.pieces else held
        if block and not difference.was_committed(key):
            for path in filter(_TEMPORARY_PATH.search, replicas.list_paths(block)):
                *_, match = _TEMPORARY_PATH.finditer(path)
                if not (match[2] and has_committed_file(path[: match.end()])):
                    yield from (
                        (path, x) for x in block.holders if not replicas.inventories[x].table
                    )


def _check_silent_workers(difference: Difference) -> Iterator[Obstacle]:
    dataset, replicas = difference.dataset, difference.replicas
    if silent := set(replicas.silent_workers) - replicas.inventories.keys():
        yield create_obstacle("silent_members", workers=silent)
    if stalled := [
        scan.worker
        for scan in replicas.stalled
        if scan.worker in dataset.members or dataset.latest_snapshot is None
    ]:
        yield create_obstacle("stalled_scans", workers=stalled)


def _check_empty_members(difference: Difference) -> Iterator[Obstacle]:
    """A member without its volume hides, like a silent one, that the other replica lags."""
    replicas = difference.replicas
    if workers := list_emptied_new_members(difference):
        yield create_obstacle("empty_members", workers=workers)
    elif (
        difference.is_result_stated
        and replicas.empty_members
        and difference.added
        and not is_change_stated(difference)
        and any(
            key in difference.latest and key not in difference.dropped
            for key in replicas.copies.under_replicated
        )
    ):
        yield create_obstacle("empty_members", workers=replicas.empty_members)


def _check_workers(difference: Difference) -> Iterator[Obstacle]:
    dataset, replicas = difference.dataset, difference.replicas
    if dataset.latest_snapshot is None and len(replicas.workers_with_files) < dataset.worker_count:
        yield create_obstacle(
            "too_few_workers",
            workers=replicas.workers - replicas.workers_with_files,
            found=len(replicas.workers_with_files),
            expected=dataset.worker_count,
        )
    if replicas.unreadable:
        files = [(file.path, file.worker, file.message) for file in replicas.unreadable]
        yield create_file_obstacle("unreadable_files", files)


def _check_partial_deletions(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles for blocks that were deleted from only some of their holders.

    If a rewrite has changed the rows, no other rule detects the remaining copy.
    """
    if not difference.latest:
        return
    blocks, members = difference.replicas.blocks, set(difference.dataset.members)
    members.difference_update(difference.dataset.new_members)  # these may have an old disk
    replaced = difference.predecessors
    grown_directories = {
        (worker, dirname(blocks[key].path))
        for key in difference.added
        if key not in replaced
        or blocks[key].row_count > difference.previous[replaced[key]].row_count
        for worker in blocks[key].holders
    }
    removals, rewrites = [], set()
    for key in subtract_keys(difference.kept, difference.superseded):
        previous, lost_holders = difference.previous[key], difference.list_lost_holders(key)
        new_holders = set(blocks[key].holders).difference(previous.holders)
        if lost_holders and difference.matches_remove(key):
            removals.append(key)
        elif (
            # The block has not moved to other members.
            len(new_holders & members) < len(lost_holders)
            and len(blocks[key].holders) == 1  # only one copy remains
            and any((name, dirname(previous.path)) in grown_directories for name in lost_holders)
        ):
            rewrites.add(key)
    # The holder that has lost its copy may be one that no commit has recorded.
    # While a file is unreadable or a member is silent, its copies cannot be counted.
    is_countable = not (difference.replicas.unreadable or difference.replicas.silent_workers)
    directories = {directory for _, directory in grown_directories if is_countable}
    # An unchanged block has the same holders in `replicas` and in the next snapshot.
    for key in chain(difference.replicas.copies.under_replicated, difference.previous):
        if (
            directories
            and (block := difference.blocks.get(key))
            and len(block.holders) < difference.dataset.replica_count
            and dirname(block.path) in directories
            and key not in difference.added
            and key not in difference.superseded
            and not (key in difference.previous and difference.matches_remove(key))
        ):
            rewrites.add(key)
    if removals:
        yield create_deletion_obstacle(difference, "incomplete_removal", removals)
    # Otherwise the --expect-rows obstacle lists them.
    if rewrites and difference.request.expect_rows is None:
        yield create_deletion_obstacle(difference, "incomplete_rewrite", sorted(rewrites))


def _check_replica_counts(difference: Difference) -> Iterator[Obstacle]:
    dataset, replicas = difference.dataset, difference.replicas
    silent_count = len(replicas.silent_workers)
    if dataset.latest_snapshot is None:
        silent_count = max(0, dataset.worker_count - len(replicas.workers))
    required = dataset.replica_count - silent_count
    candidates = (replicas.copies.under_replicated | set(replicas.pieces)) & difference.added
    if keys := [key for key in candidates if replicas.count_replicas(key) < required]:
        blocks = [difference.blocks[key] for key in keys]
        yield create_block_obstacle("under_replicated", blocks, expected=required)
