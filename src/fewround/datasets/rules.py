"""The four rules of a commit. Each is a function of the difference, and yields its obstacles.

`repeats.py` has the part of the second rule that compares rows. journal/commit-rules.md has the
alternatives.
"""

import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from posixpath import dirname

from fewround.datasets.difference import Difference, list_committed_names, match_globs
from fewround.datasets.obstacles import create_block_obstacle, create_file_obstacle, create_obstacle
from fewround.protocol.commit import Obstacle, ObstacleCode
from fewround.protocol.datasets import Snapshot
from fewround.store.records import HeldBlock

# Names of unfinished files and directories that do not begin with "." or "_", so scans read them.
_TEMPORARY_PATH = re.compile(
    r"\.(tmp|_COPYING_|inprogress)(/|$)|\.(temp|part|partial|filepart|crdownload|tmp\.parquet)$"
)


def find_obstacles(difference: Difference) -> list[Obstacle]:
    rules = (check_order, check_finished_delivery, check_repeated_files, check_stated_loss)
    return [obstacle for rule in rules for obstacle in rule(difference)]


def check_order(difference: Difference) -> Iterator[Obstacle]:
    """A delayed or repeated commit never undoes a later one."""
    parent, latest = difference.request.parent, difference.dataset.latest_snapshot
    if parent not in (None, latest or "none") and (
        changes := {*difference.added, *difference.dropped, *_list_renamed(difference)}
    ):
        paths = [(difference.blocks.get(key) or difference.previous[key]).path for key in changes]
        yield create_obstacle(
            "stale_parent", paths=paths, examples=paths, expected=parent, found=latest or "none"
        )
    if (files := difference.files) is None:
        return
    silent_workers = set(difference.replicas.silent_workers)
    unlisted = []
    for key in difference.dropped:
        block = difference.previous[key]
        is_held = key in difference.held and key not in difference.partial
        if (
            (is_held or not silent_workers.isdisjoint(block.holders))
            and files.keys().isdisjoint(list_committed_names(block))
            and not difference.find_successor(block.former_locations)
            and not difference.matches_remove(key)
        ):
            unlisted.append(difference.replicas.blocks[key] if is_held else block)
    yield from _report_blocks("unlisted_files", unlisted)


def check_rollback(difference: Difference, earlier: Snapshot) -> Iterator[Obstacle]:
    """A list of an `earlier` snapshot's files is outdated, even if the later ones are now lost."""
    if {(block.path, block.id) for block in earlier.blocks} == {
        (block.path, block.id) for block in difference.blocks.values()
    }:
        yield from _report_blocks("unlisted_files", list_unconfirmed_removals(difference))


def list_unconfirmed_removals(difference: Difference) -> list[HeldBlock]:
    """Return the blocks that a list without new files drops, and that --remove does not match."""
    if difference.files is None or difference.added:
        return []
    keys = (key for key in difference.dropped if not difference.matches_remove(key))
    return [difference.previous[key] for key in keys]


def check_repeated_files(difference: Difference) -> Iterator[Obstacle]:
    """No file is a copy of another, or stays beside its own replacement."""
    blocks = difference.replicas.blocks
    new_blocks = (blocks[key] for key in difference.added)
    yield from _report_blocks(
        "duplicate_files",
        (block for block in new_blocks if len(difference.list_selected_paths(block)) > 1),
    )
    if not difference.is_result_stated and difference.files is None:
        conflicts = _find_conflicts(difference).keys() if difference.superseded else set()
        yield from _report_blocks(
            "superseded_copies",
            (
                blocks[key]
                for key in difference.superseded
                if conflicts.isdisjoint(difference.get_locations(key))
            ),
        )


def check_stated_loss(difference: Difference) -> Iterator[Obstacle]:
    """Rows are lost, rolled back or left out only if the request states the result."""
    yield from _check_dropped_blocks(difference)
    yield from _check_replacements(difference)
    if not difference.is_result_stated:
        yield from _check_omitted_files(difference)
    elif not difference.row_count:  # a failed export states this result too
        lost = (key for key in difference.dropped if not difference.matches_remove(key))
        blocks = (difference.previous[key] for key in lost)
        yield from _report_blocks("no_rows", (block for block in blocks if block.row_count))
    if entries := difference.unmatched_entries:
        examples = (_describe_entry(difference, name) for name in entries)
        yield create_obstacle("missing_listed_files", paths=entries, examples=examples)
    if difference.request.expect_rows not in (None, difference.row_count):
        yield _create_row_count_obstacle(difference)


def check_finished_delivery(difference: Difference) -> Iterator[Obstacle]:
    """No writer is at work, every worker has answered, and every copy has arrived."""
    replicas = difference.replicas
    # A row count cannot show that a restatement has finished, but the hashes of all files do.
    files = difference.request.files
    if not (files and difference.is_list_exact and all(files.values())) and (
        temporary_files := [(*file, "") for file in _list_temporary_files(difference)]
    ):
        yield create_file_obstacle("temporary_files", temporary_files)
    if not difference.is_result_stated:
        yield from _check_workers(difference)
        partial = difference.partial - difference.tombstones - difference.previous.keys()
        yield from _report_blocks("incomplete_pieces", map(replicas.blocks.__getitem__, partial))
        if difference.files is None:
            yield from _check_partial_deletions(difference)
    if difference.files is None:
        yield from _check_replica_counts(difference)
    if conflicts := _find_conflicts(difference):
        yield create_obstacle(
            "conflicting_versions",
            paths=conflicts,
            workers=(name for blocks in conflicts.values() for b in blocks for name in b.holders),
            examples=(f"{path} ({_describe_versions(b)})" for path, b in conflicts.items()),
        )


def _list_temporary_files(difference: Difference) -> Iterator[tuple[str, str]]:
    """Yield each path and worker. A file that was once committed is finished, whatever its name."""
    replicas = difference.replicas
    for worker, inventory in replicas.inventories.items():
        yield from ((path, worker) for path in inventory.temporary_paths)
    visible = [(file.path, file.worker) for file in replicas.unreadable]
    once_committed = {*difference.previous, *difference.tombstones, *difference.reinstated}
    for key in (difference.held - once_committed) & replicas.whole.keys():
        block = replicas.whole[key]
        visible += itertools.product(replicas.list_paths(block), block.holders)
    yield from (file for file in visible if _TEMPORARY_PATH.search(file[0]))


def _report_blocks(code: ObstacleCode, blocks: Iterable[HeldBlock]) -> Iterator[Obstacle]:
    if listed := list(blocks):
        yield create_block_obstacle(code, listed)


def _list_renamed(difference: Difference) -> list[str]:
    kept = difference.selected - difference.added
    return [key for key in kept if difference.blocks[key].path != difference.previous[key].path]


def _check_dropped_blocks(difference: Difference) -> Iterator[Obstacle]:
    tombstones: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for key in difference.tombstones:
        for location in difference.get_locations(key):
            tombstones[location].append(difference.replicas.blocks[key])
    missing, outdated, files = [], [], difference.files
    for key in difference.dropped:
        block = difference.previous[key]
        if (
            difference.replicas.count_replicas(key)
            or difference.find_successor(block.get_locations())
            or difference.matches_remove(key)
            or (files is not None and files.keys().isdisjoint(list_committed_names(block)))
        ):
            continue
        versions = [version for name in block.get_locations() for version in tombstones[name]]
        outdated += versions
        if not (
            versions or difference.is_result_stated or difference.replicas.has_empty_file(block)
        ):
            missing.append(block)
    if missing:
        yield create_block_obstacle("missing_blocks", missing, "last on")
    yield from _report_blocks("tombstoned_versions", outdated)


def _check_replacements(difference: Difference) -> Iterator[Obstacle]:
    """A list of paths does not state which version of a file is meant."""
    request, smaller, older = difference.request, [], []
    is_total_stated = difference.row_count == request.expect_rows
    for key in difference.dropped:
        old = difference.previous[key]
        successor = difference.find_successor(old.get_locations())
        if successor is None or difference.is_hash_listed(successor):
            continue
        new = difference.replicas.blocks[successor]
        if match_globs(request.reinstate, difference.replicas.list_names(successor)):
            continue
        if new.modified_at < old.modified_at:
            if not (is_total_stated and new.row_count != old.row_count):
                older.append(new)
        elif new.row_count < old.row_count and not (
            is_total_stated or difference.matches_remove(key)
        ):
            smaller.append((new, f"{new.path} ({new.row_count:,} rows, not {old.row_count:,})"))
    if smaller:
        yield create_obstacle(
            "fewer_rows",
            paths=(location for block, _ in smaller for location in block.get_locations()),
            workers=(worker for block, _ in smaller for worker in block.holders),
            examples=(example for _, example in smaller),
        )
    yield from _report_blocks("older_versions", older)


def _check_omitted_files(difference: Difference) -> Iterator[Obstacle]:
    """Report the files that have arrived since the last commit, and that add no rows."""
    replicas, change_times = difference.replicas, difference.dataset.change_times
    default_time = -math.inf if change_times else math.inf  # format version 1 recorded no times
    # The rule for dropped blocks reports a tombstone that has displaced the current version.
    displaced = {
        location
        for key in difference.dropped
        if not difference.find_successor(difference.previous[key].get_locations())
        for location in difference.previous[key].get_locations()
    }
    omitted = {
        key
        for key, worker, changed_at in replicas.iterate_copies(difference.tombstones)
        if changed_at > change_times.get(worker, default_time)
        and displaced.isdisjoint(difference.get_locations(key))
    }
    for key in (
        difference.selected - difference.added - difference.superseded
    ) & replicas.whole.keys():
        previous, paths = difference.previous[key], set(replicas.list_paths(replicas.whole[key]))
        known = map(replicas.get_path, (*previous.locations, *previous.former_locations))
        if len(paths) > 1 and paths - {previous.path, *known}:
            omitted.add(key)
    yield from _report_blocks("omitted_files", map(replicas.blocks.__getitem__, omitted))


def _describe_entry(difference: Difference, name: str) -> str:
    if keys := difference.unmatched_entries[name]:
        versions = _describe_versions(difference.replicas.blocks[key] for key in keys)
        return f"{name} with hash {(difference.files or {})[name]} ({versions})"
    hint = " (only a tombstoned version, which needs --reinstate)"
    return name + hint * (name in difference.tombstoned_names)


def _create_row_count_obstacle(difference: Difference) -> Obstacle:
    """Name the partly deleted files if there are too many rows, since they are the likely cause."""
    found, expected = difference.row_count, difference.request.expect_rows or 0
    kept = difference.selected - difference.added if found > expected else ()
    keys = list(filter(difference.list_lost_holders, kept))
    obstacle = create_obstacle("unexpected_row_count", found=found, expected=expected)
    if not keys:
        return obstacle
    cause = _create_deletion_obstacle(difference, "incomplete_rewrite", keys)
    return Obstacle(
        obstacle.code, f"{obstacle.message} {cause.message}", cause.paths, cause.workers
    )


def _check_workers(difference: Difference) -> Iterator[Obstacle]:
    dataset, replicas = difference.dataset, difference.replicas
    if silent := set(replicas.silent_workers) - replicas.inventories.keys():
        yield create_obstacle("silent_members", workers=silent)
    if stalled := [
        scan.worker
        for scan in replicas.stalled
        if scan.worker in dataset.members or dataset.latest_snapshot is None
    ]:
        yield create_obstacle("stalled_scans", workers=stalled)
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
    """A rewrite that changes its rows leaves only this trace if its deletion misses a copy."""
    blocks, members = difference.replicas.blocks, set(difference.dataset.members)
    replaced = {
        difference.find_successor(difference.previous[key].get_locations()): key
        for key in difference.dropped
    }
    grown_directories = {
        (worker, dirname(blocks[key].path))
        for key in difference.added
        if key not in replaced
        or blocks[key].row_count > difference.previous[replaced[key]].row_count
        for worker in blocks[key].holders
    }
    removals, rewrites = [], set()
    for key in difference.selected - difference.added - difference.superseded:
        previous, lost_holders = difference.previous[key], difference.list_lost_holders(key)
        new_holders = set(blocks[key].holders).difference(previous.holders)
        if lost_holders and difference.matches_remove(key):
            removals.append(key)
        elif (
            len(new_holders & members) < len(lost_holders)  # it has not moved
            and len(blocks[key].holders) == 1  # it has not just lost a spare copy
            and any((name, dirname(previous.path)) in grown_directories for name in lost_holders)
        ):
            rewrites.add(key)
    # The holder that has lost its copy may be one that no commit has recorded.
    # While a file is unreadable or a member is silent, its copies cannot be counted.
    is_countable = not (difference.replicas.unreadable or difference.replicas.silent_workers)
    directories = {directory for _, directory in grown_directories if is_countable}
    for key, block in difference.blocks.items() if directories else ():
        if (
            len(block.holders) < difference.dataset.replica_count
            and dirname(block.path) in directories
            and key not in difference.added
            and key not in difference.superseded
            and not (key in difference.previous and difference.matches_remove(key))
        ):
            rewrites.add(key)
    if removals:
        yield _create_deletion_obstacle(difference, "incomplete_removal", removals)
    if rewrites and difference.request.expect_rows is None:  # the total's obstacle names them
        yield _create_deletion_obstacle(difference, "incomplete_rewrite", sorted(rewrites))


def _create_deletion_obstacle(
    difference: Difference, code: ObstacleCode, keys: list[str]
) -> Obstacle:
    def describe_loss(key: str) -> str:
        if key in difference.previous and (workers := difference.list_lost_holders(key)):
            return f"gone from {', '.join(sorted(workers))}"
        return f"fewer than {difference.dataset.replica_count} copies"

    blocks = [difference.replicas.blocks[key] for key in keys]
    return create_obstacle(
        code,
        paths=(location for block in blocks for location in block.get_locations()),
        workers=(worker for block in blocks for worker in block.holders),
        examples=(
            f"{' = '.join(block.get_locations())} ({describe_loss(key)}; "
            f"still on {', '.join(block.holders)})"
            for key, block in zip(keys, blocks, strict=True)
        ),
    )


def _check_replica_counts(difference: Difference) -> Iterator[Obstacle]:
    dataset, replicas = difference.dataset, difference.replicas
    silent_count = len(replicas.silent_workers)
    if dataset.latest_snapshot is None:
        silent_count = max(0, dataset.worker_count - len(replicas.workers))
    required = dataset.replica_count - silent_count
    if keys := [key for key in difference.added if replicas.count_replicas(key) < required]:
        blocks = [difference.blocks[key] for key in keys]
        yield create_block_obstacle("under_replicated", blocks, expected=required)


def _find_conflicts(difference: Difference) -> dict[str, list[HeldBlock]]:
    """Return the versions of each selected location that has more than one."""
    versions: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for key in sorted(difference.held - difference.tombstones):
        for location in difference.get_locations(key):
            if difference.files is None or location in difference.files:
                versions[location].append(difference.replicas.blocks[key])
    return {location: blocks for location, blocks in versions.items() if len(blocks) > 1}


def _describe_versions(versions: Iterable[HeldBlock]) -> str:
    return "; ".join(sorted(f"{block.id} on {', '.join(block.holders)}" for block in versions))
