"""The checks that a producer's statement does not undo a commit of which it did not know."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from fewround.datasets.difference import Difference
from fewround.datasets.obstacles import describe_path, report_examples
from fewround.datasets.reverted_blocks import RevertedBlocks, check_revert
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Addition, Delivery
from fewround.store.repository import Repository


class OrderCheck(NamedTuple):
    obstacles: list[Obstacle]
    settled_reverts: tuple[str, ...]  # as in `DeliveryRecord`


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
) -> OrderCheck:
    """`deliveries` are as they were stated. A stated parent shows that no commit is unknown."""
    request, blocks = difference.request, difference.blocks
    has_parent = any(item.parent for item in deliveries)
    has_full_list = any(item.is_full_list for item in deliveries)
    counts = {request.expect_rows, deliveries[-1].row_count} - {None}
    is_counted = counts == {blocks.row_count} and not has_full_list
    known = {
        name for item in difference.dataset.deliveries.values() for name in item.settled_reverts
    }
    obstacles, settled = list[Obstacle](), list[str]()
    for revert in (item for item in reverts if item.name not in known):
        found = await asyncio.to_thread(check_revert, deliveries, revert, blocks)
        settled += [revert.name] if found or has_full_list else ()
        obstacles += () if is_counted else found
    # A producer may copy the latest id into its header, so only the option confirms kept blocks.
    if request.stated_parent or (has_parent and has_full_list):
        return OrderCheck([], tuple(settled))
    if not (obstacles or has_parent):
        obstacles = await _check_later_commits(repository, deliveries, difference)
    remedy = f"To commit it as it is, pass --parent {difference.dataset.latest_snapshot}."
    return OrderCheck(
        [Obstacle(item.code, f"{item.message} {remedy}", item.paths) for item in obstacles],
        tuple(settled),
    )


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
