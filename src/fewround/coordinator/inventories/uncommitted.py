"""The new files and table versions that show a forgotten commit. No I/O."""

from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from fewround.blocks.partitions import list_staged_columns
from fewround.datasets.copies import get_file_identity
from fewround.datasets.table_copies import TableCopies
from fewround.datasets.table_resolver import has_conflict, resolve_tables
from fewround.errors import Reason, abbreviate_names, create_reason
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.tables import TableState
from fewround.store.records import DatasetRecord, HeldBlock

# A search for one path reads the snapshot's table as text, about 50 times faster than decoding it.
_MAXIMUM_PATH_SEARCH_COUNT = 32
_LOG_PATH = "_delta_log"


class Uncommitted(NamedTuple):
    path: str
    description: str
    is_readable: bool = True


def find_plain_changes(
    dataset: DatasetRecord,
    blocks: PackedBlocks[HeldBlock],
    committed_ids: Container[str],
    inventories: Mapping[str, Inventory],
    candidates: Mapping[str, Sequence[FileEntry]],
) -> list[Uncommitted]:
    """Return the `candidates` that no snapshot has had, and the unreadable files at new paths.

    At a committed path, an unreadable file is a damaged copy, which another holder can replace.
    """
    columns = set(dataset.get_schema(dataset.latest_snapshot) or ())
    changes = [
        Uncommitted(file.path, f"{file.path} on {worker}")
        for worker, files in sorted(candidates.items())
        for file in sorted(files, key=lambda file: file.path)
        if get_file_identity(file) not in committed_ids
        and columns.issuperset(list_staged_columns(file.path))
    ]
    problems = [
        (worker, problem)
        for worker, inventory in sorted(inventories.items())
        for problem in inventory.problems
        if problem.path == "." or not inventory.is_table
        if columns.issuperset(list_staged_columns(problem.path))
    ]
    has_tables = (changes or problems) and dataset.table_state.tables
    if has_tables and all(block.table for block in blocks.iterate_blocks()):  # only logs add files
        changes, problems = [], [item for item in problems if item[1].path == "."]
    committed = _list_locations(blocks, {problem.path for _, problem in problems})
    prefix = "{}:" if dataset.worker_local_paths else ""
    return changes + [
        Uncommitted(
            problem.path, f"{problem.path} on {worker} ({problem.message.rstrip('.')})", False
        )
        for worker, problem in problems
        if prefix.format(worker) + problem.path not in committed
    ]


def has_other_logs(state: TableState, inventories: Mapping[str, Inventory]) -> bool:
    """Return whether a log has other files than its committed version, and does not just lag."""
    copies = TableCopies(state, CommitRequest(), inventories)
    return bool(copies.unknown) or any(
        not (table.record and copies.logs[worker].has_same_files(table.base))
        for table in copies.tables.values()
        for worker in table.current
    )


def find_table_changes(
    dataset: DatasetRecord, blocks: PackedBlocks[HeldBlock], inventories: Mapping[str, Inventory]
) -> list[Uncommitted]:
    """Return what the logs would change. A delivery file may have committed their files already."""
    resolution = resolve_tables(dataset, blocks, CommitRequest(), inventories)
    changes = []
    if delivery := resolution.delivery:
        changes += [Uncommitted(addition.path, addition.path) for addition in delivery.additions]
        paths = sorted(blocks[identity].path for identity in delivery.removals)
        changes += [Uncommitted(path, f"the removal of {path}") for path in paths]
    if changes or not has_conflict(resolution):
        return changes
    workers = sorted({worker for obstacle in resolution.obstacles for worker in obstacle.workers})
    return [Uncommitted(_LOG_PATH, f"{_LOG_PATH} on {abbreviate_names(workers) or 'a worker'}")]


def describe_uncommitted(dataset: DatasetRecord, changes: Sequence[Uncommitted]) -> Reason:
    message = f"Dataset {dataset.name!r} has files that are not committed"
    if readable := [change.description for change in changes if change.is_readable]:
        message += (
            f": {abbreviate_names(readable)}. Run `fewround dataset commit {dataset.name}` to "
            "include them"
        )
    if unreadable := [change.description for change in changes if not change.is_readable]:
        message += f". No commit can include {abbreviate_names(unreadable, limit=3)}. Correct them"
    message += f", or pass `--snapshot {dataset.latest_snapshot}` to fit without them."
    return create_reason("uncommitted_changes", message, sorted({item.path for item in changes}))


def _list_locations(blocks: PackedBlocks[HeldBlock], paths: set[str]) -> set[str]:
    """Return at least the committed paths, or worker-local locations, that have one of `paths`."""
    texts = paths if len(paths) <= _MAXIMUM_PATH_SEARCH_COUNT else [""]
    items = (item for text in texts for item in blocks.entries.iterate_items(text))
    return {location for _, block in items for location in block.get_locations()}
