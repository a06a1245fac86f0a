"""Committed blocks that are gone from some of their last holders, and are still held. No I/O.

The cause is a lost disk, a move, or a rewrite under new names whose deletions have missed a copy.
Only the last one counts rows twice. journal/commit-rules.md compares the cases.
"""

from collections import defaultdict
from collections.abc import Iterable, Set
from posixpath import dirname

from msgspec import Struct

from fewround.coordinator.commit_survey import Survey
from fewround.storage.partitions import parse_partitions
from fewround.store.changelog import BlockTable
from fewround.store.records import HeldBlock


class Deletion(Struct, frozen=True):
    block: HeldBlock  # with its present holders
    path: str  # at the last commit
    workers: frozenset[str]  # the members that have lost it
    is_explained: bool  # by a single empty disk, or by a move
    is_under_replicated: bool


def find_deletions(
    previous: BlockTable, keys: Iterable[str], survey: Survey
) -> dict[str, Deletion]:
    """Return the deletions among the committed and held identities `keys`."""
    members = set(survey.dataset.members)
    readable = (members & survey.workers) - {file.worker for file in survey.unreadable}
    empty_disks = {
        worker
        for worker in readable
        if not any(file.block_id in previous for file in survey.inventories[worker].files)
    }
    deletions = {}
    for key in keys:
        block, last_holders = survey.blocks[key], set(previous[key].holders)
        lost = last_holders.difference(block.holders) & readable
        if not (lost and block.row_count):
            continue
        silent_count = len(last_holders.intersection(survey.silent_workers))
        is_replicated = survey.count_replicas(key) + silent_count >= survey.dataset.replica_count
        new_holders = set(block.holders) - last_holders
        is_moved = is_replicated and bool(new_holders)
        if is_moved and new_holders <= members:  # any other worker may have an old disk
            continue
        is_explained = is_moved or (len(lost) == 1 and lost <= empty_disks)
        deletions[key] = Deletion(
            block, previous[key].path, frozenset(lost), is_explained, not is_replicated
        )
    return deletions


def select_possible_rewrites(
    deletions: Iterable[Deletion], additions: Iterable[HeldBlock]
) -> list[Deletion]:
    """Return the `deletions` whose rows one of `additions` may repeat."""
    holders_by_directory: defaultdict[str, set[str]] = defaultdict(set)
    for block in additions:
        holders_by_directory[dirname(block.path)].update(block.holders)
    partitions = _PartitionIndex(holders_by_directory.keys())
    return [
        deletion
        for deletion in deletions
        if not deletion.workers.isdisjoint(holders_by_directory.get(dirname(deletion.path), ()))
        or (not deletion.is_explained and partitions.has_overlap(dirname(deletion.path)))
    ]


class _PartitionIndex:
    """Two directories can have the same rows unless they differ in a partition column's value."""

    def __init__(self, directories: Set[str]) -> None:
        self._partitions = [_parse_directory(directory) for directory in directories]
        self._values_by_names: dict[
            frozenset[str], dict[tuple[str, ...], set[tuple[str, ...]]]
        ] = {}

    def has_overlap(self, directory: str) -> bool:
        values = _parse_directory(directory)
        names = frozenset(values)
        if names not in self._values_by_names:
            index = self._values_by_names[names] = {}
            for partition in self._partitions:
                shared = tuple(sorted(names.intersection(partition)))
                index.setdefault(shared, set()).add(tuple(partition[name] for name in shared))
        return any(
            tuple(values[name] for name in shared) in known
            for shared, known in self._values_by_names[names].items()
        )


def _parse_directory(directory: str) -> dict[str, str]:
    return {name: text or "" for name, text in parse_partitions(f"{directory}/file")}
