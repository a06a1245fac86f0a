"""The reasons for which the cluster's state delays or refuses a job."""

from collections.abc import Iterable, Mapping, Sequence, Set

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.errors import Reason, abbreviate_names, create_reason
from fewround.protocol.datasets import Snapshot
from fewround.protocol.file_table import find_file
from fewround.protocol.messages import RowRange, count_rows

_MAXIMUM_EXAMINED_PATH_COUNT = 16  # each is looked up in every worker's inventory


def list_block_paths(snapshot: Snapshot, block_ids: Iterable[str]) -> list[str]:
    return sorted(block.path for block in map(snapshot.get_block, block_ids) if block)


def count_description_lookups(ranges: Sequence[RowRange], locations: BlockLocations) -> int:
    """Return the cost of `describe_unreachable_rows`, in visits of blocks."""
    return len(ranges) + min(len(ranges), _MAXIMUM_EXAMINED_PATH_COUNT) * len(locations.inventories)


def summarize_unreachable_rows(ranges: Sequence[RowRange]) -> Reason:
    """Return a provisional reason, which needs no look-up."""
    message = (
        f"No reachable worker can read at least {count_rows(ranges):,} rows, and their holders are "
        "still changing. `fewround status` lists the workers."
    )
    return create_reason("unreachable_blocks", message, [])


def describe_unreachable_rows(
    snapshot: Snapshot,
    ranges: Sequence[RowRange],
    locations: BlockLocations,
    problem_workers: Set[str],
    failure_messages: Mapping[str, str],
    excluded_workers: Set[str] = frozenset(),
) -> Reason:
    """Only the inventories of `problem_workers` are recent enough to show a damaged file."""
    paths = list_block_paths(snapshot, {block_id for block_id, _, _ in ranges})
    holders = sorted({name for _, names in locations.find_holders(ranges) for name in names})
    path_set = set(paths)
    problems = [
        f"{problem.path} on {worker} ({problem.message})"
        for worker in sorted(problem_workers)
        for problem in locations.inventories[worker].problems
        if problem.path in path_set
    ]
    failures = [
        f"{name} ({failure_messages[name]})" for name in holders if name in failure_messages
    ]
    message = (
        f"No reachable worker can read {count_rows(ranges):,} rows of {abbreviate_names(paths)}."
    )
    if holders:
        message += f" Last held by: {abbreviate_names(holders)}."
    if excluded := [name for name in holders if name in excluded_workers]:
        message += (
            f" Drained or retired workers get no scored rows: {abbreviate_names(excluded)}."
            " `fewround worker drain NAME --undo` ends that."
        )
    if problems or failures:
        message += f" Unreadable: {abbreviate_names(problems + failures, limit=3)}."
    examined_paths = set(paths[:_MAXIMUM_EXAMINED_PATH_COUNT])
    replaced = {
        path
        for inventory in locations.inventories.values()
        for path in examined_paths
        if (file := find_file(inventory.files, path)) and not snapshot.has_block(file.block_id)
    }
    if replaced:
        message += (
            f" The workers have other versions of {abbreviate_names(sorted(replaced))} than "
            f"snapshot {snapshot.id}. To fit those, commit them if they are not committed, and "
            "pass `--snapshot latest`. Otherwise restore the snapshot's versions on any worker."
        )
    if replaced != examined_paths:
        message += (
            " Restart the workers that hold these files, or restore the committed files on any "
            f"worker; `fewround dataset show {snapshot.dataset}` lists their hashes. If a later "
            f"commit than snapshot {snapshot.id} removed them, pass `--snapshot latest`."
        )
    return create_reason("unreadable_block" if problems else "unreachable_blocks", message, paths)


def describe_crashes(snapshot: Snapshot, ranges: Sequence[RowRange], error: str) -> Reason:
    """A worker cannot tell whether the job or anything else has ended its process."""
    paths = list_block_paths(snapshot, {block_id for block_id, _, _ in ranges})
    message = (
        f"{error}. No other worker can read {abbreviate_names(paths)}. If the worker ran out of "
        "memory, give it more or use a smaller model. Otherwise submit the job again."
    )
    return create_reason("unreachable_blocks", message, paths)


def describe_removed_blocks(snapshot: Snapshot, block_ids: Iterable[str]) -> Reason:
    paths = list_block_paths(snapshot, block_ids)
    message = (
        f"A later commit has replaced or removed these files of snapshot {snapshot.id}, and no "
        f"worker has them any more: {abbreviate_names(paths)}. Restore those versions on any "
        "worker, or run the job on the current rows with `--snapshot latest`."
    )
    return create_reason("unreachable_blocks", message, paths)
