"""The checks that a producer's statement does not undo a commit of which it did not know."""

import asyncio
from collections.abc import Sequence, Set
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fewround.block_ids import ID_TYPE, pack_ids, unpack_ids
from fewround.datasets.difference import Difference
from fewround.datasets.list_resolver import has_all_hashes
from fewround.datasets.obstacles import describe_path, report_examples
from fewround.datasets.reverted_blocks import (
    RevertedBlocks,
    check_dropped_blocks,
    check_kept_blocks,
    check_omitted_blocks,
)
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Addition, Delivery, DeliveryRecord
from fewround.protocol.night_names import has_same_form
from fewround.store.repository import Repository


class OrderCheck(NamedTuple):
    obstacles: list[Obstacle]
    settled_reverts: tuple[str, ...]  # as in `DeliveryRecord`
    settled_ids: bytes


def describe_options(dataset: str, request: CommitRequest) -> Delivery:
    """Return what the options of a list or a scan state, as a delivery file would have it."""
    files = request.files or {}
    return Delivery(
        dataset=dataset,
        previous=request.previous,
        row_count=request.expect_rows,
        is_full_list=request.files is not None and not request.incremental,
        additions=tuple(Addition((key or "").lower(), path) for path, key in files.items()),
        remove_globs=request.remove,
        reinstate=request.reinstate,
    )


async def check_order(
    repository: Repository,
    deliveries: Sequence[Delivery],
    reverts: Sequence[RevertedBlocks],
    difference: Difference,
    has_missing_blocks: bool,
) -> OrderCheck:
    """`deliveries` are as they were stated. A stated parent shows that no commit is unknown.

    If `has_missing_blocks`, the caller refuses the commit, and `difference` lacks those blocks.
    """
    has_parent = any(item.parent for item in deliveries)
    has_full_list = any(item.is_full_list for item in deliveries)
    check = await asyncio.to_thread(
        _check_reverts, deliveries, reverts, difference, has_missing_blocks
    )
    # A producer may copy the latest id into its header, so only the option confirms kept blocks.
    if difference.request.stated_parent or (has_parent and has_full_list):
        return check._replace(obstacles=[])
    obstacles = check.obstacles or await _check_unordered_commit(repository, difference)
    if not (obstacles or has_parent):
        obstacles = await _check_later_commits(repository, deliveries, difference)
    remedy = f"To commit it as it is, pass --parent {difference.dataset.latest_snapshot}."
    return check._replace(
        obstacles=[replace(item, message=f"{item.message} {remedy}") for item in obstacles]
    )


def _check_reverts(
    deliveries: Sequence[Delivery],
    reverts: Sequence[RevertedBlocks],
    difference: Difference,
    has_missing_blocks: bool,
) -> OrderCheck:
    blocks, records = difference.blocks, difference.dataset.deliveries
    full_lists = [item for item in deliveries if item.is_full_list]
    counts = {difference.request.expect_rows, deliveries[-1].row_count} - {None}
    # `blocks.row_count` excludes missing blocks, so a stated count is compared once they arrive.
    may_match_count = bool(counts) if has_missing_blocks else counts == {blocks.row_count}
    obstacles, settled_reverts, settled_ids = list[Obstacle](), list[str](), set[str]()
    for revert in reverts:
        obstacles += check_dropped_blocks(deliveries, revert, blocks)
        later = [item for item in records.values() if item.sequence > records[revert.name].sequence]
        if any(revert.name in item.settled_reverts for item in later):
            continue
        if full_lists:
            obstacles += check_omitted_blocks(full_lists[-1], revert, blocks)
            settled_reverts.append(revert.name)
            continue
        known_ids = np.frombuffer(b"".join(item.settled_ids for item in later), ID_TYPE)
        found, block_ids = check_kept_blocks(deliveries, revert, blocks, set(unpack_ids(known_ids)))
        obstacles += () if may_match_count else found
        settled_ids |= block_ids
    return OrderCheck(obstacles, tuple(settled_reverts), pack_ids(sorted(settled_ids)).tobytes())


async def _check_unordered_commit(repository: Repository, difference: Difference) -> list[Obstacle]:
    """Return an obstacle if a night without hashes would only take a commit that has no order.

    That commit may have this night's files, or those of a later night. A table's version tells them
    apart, and so does a row count that has changed since the last night.
    """
    dataset, request = difference.dataset, difference.request
    night, latest = request.night, dataset.latest_snapshot
    if not night or difference.added or difference.dropped:
        return []
    if request.table_versions or has_all_hashes(request):
        return []

    def is_night(record: DeliveryRecord) -> bool:
        is_named = record.has_stated_name or not record.is_resolved
        return bool(record.night) or (is_named and has_same_form(record.name, night))

    records = dataset.deliveries.values()
    ordered_ids = {item.snapshot for item in records if item.reverts or is_night(item)}
    last_night = max(filter(is_night, records), key=lambda item: item.sequence, default=None)
    if latest in ordered_ids or last_night is None:
        return []
    if request.expect_rows not in (None, dataset.snapshots[last_night.snapshot].summary.row_count):
        return []
    if await _has_only_type_changes(repository, difference, ordered_ids):
        return []
    message = (
        f"Night {night!r} changes no file of snapshot {latest}, whose commit is not named like a "
        "night. If this call is delayed, that snapshot may have a later night's files."
    )
    return [Obstacle("out_of_order", message)]


async def _has_only_type_changes(
    repository: Repository, difference: Difference, base_ids: Set[str]
) -> bool:
    """Return whether the commits since the last of `base_ids` have changed types, and no file."""
    dataset = difference.dataset
    for key, parent_id in pairwise(reversed(dataset.snapshots)):
        if dataset.snapshots[key].schema is None:
            return False
        parent = await repository.load_snapshot(dataset.name, parent_id)
        if parent.table.digest != difference.latest.digest:
            return False
        if parent_id in base_ids:
            return True
    return False


async def _check_later_commits(
    repository: Repository, deliveries: Sequence[Delivery], difference: Difference
) -> list[Obstacle]:
    """Return an obstacle if a glob or a list would undo or repeat a commit after its `previous`.

    Such a commit, as of a scan or a revert, is in no producer's chain.
    """
    dataset, request, undone = difference.dataset, difference.request, list[str]()
    previous = dataset.deliveries.get(deliveries[0].previous or "")
    if not previous or previous.snapshot == dataset.latest_snapshot:
        return []
    has_full_list = any(item.is_full_list for item in deliveries)
    selects_paths = request.files is not None or any(item.remove_globs for item in deliveries)
    suspects = (
        [difference.dropped] if difference.dropped and (has_full_list or selects_paths) else []
    )
    if request.incremental:  # a delivery file that adds a block again is refused too
        suspects.append({addition.block_id for addition in deliveries[0].additions})
    first_sequence = dataset.snapshots[previous.snapshot].sequence
    for record in dataset.snapshots.values() if suspects else ():
        if record.sequence > first_sequence:
            new_ids = await repository.load_new_ids(dataset.name, record.sequence)
            for candidates in suspects:
                keys = filter(
                    new_ids.__contains__, filter(difference.latest.__contains__, candidates)
                )
                undone += (
                    difference.latest[key].path for key in await asyncio.to_thread(list, keys)
                )
    if has_full_list:
        was_committed = difference.committed_ids.__contains__
        keys = filter(was_committed, difference.added)
        undone += (difference.blocks[key].path for key in await asyncio.to_thread(list, keys))
    return report_examples(
        "out_of_order",
        f"Another commit has followed delivery {previous.name!r}, and this one would undo or "
        "repeat its changes to",
        map(describe_path, undone),
        "If it is delayed, discard it.",
    )
