"""The workers that must see a write, and those that confirm a store at a cold start. No I/O.

A write needs `write_count` of a quorum's workers, and a cold start needs all but `write_count` - 1
of them. So each set that can confirm a store has a worker that saw each confirmed write.
"""

import math
from collections.abc import Iterable, Sequence, Set
from typing import NamedTuple

from fewround.store.records import DatasetRecord, Quorum

_MINIMUM_SIZE = 2  # with one worker left, its crash would stop all writes
_SHRINK_SHARE = 0.75  # a quorum shrinks to its followers once they are at most this share of it


class Holders(NamedTuple):
    """The workers with committed files on their own disks, and the highest replica count."""

    workers: frozenset[str]
    replica_count: int


def list_committed_members(datasets: Iterable[DatasetRecord]) -> frozenset[str]:
    return frozenset(
        worker
        for dataset in datasets
        for worker in set(dataset.members).intersection(dataset.committed_members or ())
    )


def find_holders(datasets: Iterable[DatasetRecord]) -> Holders:
    """A shared dataset has none, since all of its workers may be replaced at once."""
    local = [dataset for dataset in datasets if dataset.latest_snapshot and not dataset.shared]
    replica_count = max((dataset.replica_count for dataset in local), default=1)
    return Holders(list_committed_members(local), replica_count)


def create_quorum(workers: Set[str], replica_count: int) -> Quorum:
    """A write needs half of `workers`, or fewer if fewer can have a replica of each block."""
    return Quorum(frozenset(workers), math.ceil(len(workers) / max(replica_count, 2)))


def can_confirm_write(quorums: Sequence[Quorum], workers: Set[str]) -> bool:
    return all(len(quorum.workers & workers) >= quorum.write_count for quorum in quorums)


def can_confirm_store(quorums: Sequence[Quorum], workers: Set[str]) -> bool:
    """Only the last of `quorums` has surely seen a revision after the one that saved them."""
    return len(quorums[-1].workers - workers) < max(quorums[-1].write_count, 1)


def plan_quorum(present: Quorum, holders: Holders, followers: Set[str]) -> Quorum:
    """Return the successor of `present`, or `present` if `followers` could not confirm a change."""
    following = holders.workers & followers
    workers = following | (present.workers & holders.workers) or holders.workers
    if _MINIMUM_SIZE <= len(following) <= _SHRINK_SHARE * len(workers):
        workers = following
    planned = create_quorum(workers, holders.replica_count)
    return planned if can_confirm_write((present, planned), followers) else present
