"""The workers that must see a write, and those that confirm a store at a cold start. No I/O.

A write needs `write_count` of a quorum's workers, and a cold start needs all but `write_count` - 1
of them. So each set that can confirm a store has a worker that saw each confirmed write.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Sequence, Set
from typing import NamedTuple

from fewround.placement.zones import NO_ZONES, Zones
from fewround.store.records import DatasetRecord, Quorum

_MINIMUM_SIZE = 2  # with one worker left, its crash would stop all writes
_SHRINK_SHARE = 0.75  # a quorum shrinks to its followers once they are at most this share of it


class Holders(NamedTuple):
    """The workers with committed files, and which of them may stop at once."""

    workers: frozenset[str]
    replica_count: int  # the highest of any dataset
    zones: Zones = NO_ZONES
    draining_workers: frozenset[str] = frozenset()
    is_shared: bool = False  # all committed files are in shared storage, so any worker has them


def list_committed_members(datasets: Iterable[DatasetRecord]) -> frozenset[str]:
    """If all of a dataset's committed members are retired, its other members have the files."""
    return frozenset(
        worker
        for dataset in datasets
        if dataset.latest_snapshot
        for worker in set(dataset.members).intersection(dataset.committed_members or ())
        or dataset.members
    )


def find_holders(
    datasets: Collection[DatasetRecord], zones: Zones, draining_workers: frozenset[str]
) -> Holders:
    """The members of shared datasets count only if no worker has committed files on its disk."""
    local = [dataset for dataset in datasets if dataset.latest_snapshot and not dataset.shared]
    if workers := list_committed_members(local):
        replica_count = max(dataset.replica_count for dataset in local)
        return Holders(workers, replica_count, zones, draining_workers)
    workers = list_committed_members(datasets)
    return Holders(workers, 1, zones, draining_workers, is_shared=bool(workers))


def update_shared_holders(
    holders: Holders, quorums: Sequence[Quorum], followers: Set[str]
) -> Holders:
    """If `holders.is_shared`, each follower is a holder, and one of them can confirm a write.

    An absent worker counts as retired if it is draining or had no files at the last commit, or if
    the followers cannot confirm a write, and so have replaced it.
    """
    if not holders.is_shared:
        return holders
    workers = frozenset(followers) or frozenset().union(*(quorum.workers for quorum in quorums))
    if can_confirm_write(quorums, followers):
        workers |= quorums[-1].workers & holders.workers - holders.draining_workers
    return holders._replace(workers=workers, replica_count=len(workers) or 1)


def create_quorum(workers: Set[str], holders: Holders) -> Quorum:
    """A write needs half of `workers`, or fewer if fewer can have a replica of each block.

    It never needs the largest of several zones.
    """
    write_count = min(math.ceil(len(workers) / 2), len(workers) // holders.replica_count or 1)
    remaining_count = _count_outside_largest_zone(workers, holders.zones)
    return Quorum(frozenset(workers), min(write_count, remaining_count or write_count))


def can_confirm_write(quorums: Sequence[Quorum], workers: Set[str]) -> bool:
    return all(len(quorum.workers & workers) >= quorum.write_count for quorum in quorums)


def can_confirm_store(quorums: Sequence[Quorum], workers: Set[str]) -> bool:
    """Only the last of `quorums` has surely seen a revision after the one that saved them."""
    return len(quorums[-1].workers - workers) < max(quorums[-1].write_count, 1)


def is_blocked_by_retired_workers(
    quorums: Sequence[Quorum], holders: Holders, followers: Set[str]
) -> bool:
    """A retirement states that a worker is gone for good, so no write waits for it."""
    retired = frozenset().union(*(quorum.workers for quorum in quorums)) - holders.workers
    is_blocked = not can_confirm_write(quorums, followers)
    return is_blocked and can_confirm_write(quorums, retired | followers)


def plan_quorum(present: Quorum, holders: Holders, followers: Set[str]) -> Quorum:
    """Return the successor of `present`, or `present` if `followers` could not confirm a change."""
    following = holders.workers & followers - holders.draining_workers
    workers = following | (present.workers & holders.workers) or holders.workers
    is_reduced = len(following) <= _SHRINK_SHARE * len(workers)
    if len(following) >= _MINIMUM_SIZE and (
        is_reduced
        or not can_confirm_store([present], followers)
        or _depends_on_zone(workers - holders.draining_workers, holders, following)
    ):
        workers = following
    if len(staying := workers - holders.draining_workers) >= _MINIMUM_SIZE:
        workers = staying
    planned = create_quorum(workers, holders)
    return planned if can_confirm_write((present, planned), followers) else present


def plan_shutdown(saved: tuple[Quorum, ...], holders: Holders) -> tuple[Quorum, ...]:
    """Return the quorums with which any majority of `holders` confirms the next cold start.

    It begins a change like any other, so the next write needs the `saved` quorums too.
    """
    workers = holders.workers - holders.draining_workers  # those may be gone for good
    if holders.is_shared or saved[-1].workers >= workers:  # a shared holder may be replaced
        return saved
    return *saved, Quorum(workers, math.ceil(len(workers) / 2))


def _depends_on_zone(workers: Set[str], holders: Holders, following: Set[str]) -> bool:
    """Return whether a quorum of `workers` needs the largest of the zones of `following`."""
    remaining_count = _count_outside_largest_zone(following, holders.zones)
    return 0 < remaining_count < create_quorum(workers, holders).write_count


def _count_outside_largest_zone(workers: Set[str], zones: Zones) -> int:
    return len(workers) - max(Counter(filter(None, map(zones.get, workers))).values(), default=0)
