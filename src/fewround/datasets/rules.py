"""Four rules of a commit; `schema_rule.py` has the fifth.

Each is a function of the difference, and yields its obstacles.
`loss_rule.py` and `delivery_rule.py` have the two longer rules, and `repeats.py` compares the rows
of files. journal/commit-rules.md has the alternatives.
"""

from collections.abc import Iterator
from itertools import islice

from msgspec.structs import replace

from fewround.datasets.delivery_rule import check_finished_delivery
from fewround.datasets.difference import Difference, find_conflicts
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.loss_rule import check_stated_loss
from fewround.datasets.obstacles import create_block_obstacle, create_obstacle, report_blocks
from fewround.datasets.remedies import add_options
from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT, Obstacle
from fewround.protocol.datasets import Snapshot
from fewround.store.records import HeldBlock

_MAXIMUM_UNLISTED_COUNT = MAXIMUM_LISTED_FILE_COUNT


def find_obstacles(difference: Difference) -> list[Obstacle]:
    rules = (check_order, check_finished_delivery, check_repeated_files, check_stated_loss)
    return [add_options(obstacle, difference) for rule in rules for obstacle in rule(difference)]


def check_order(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles if a delayed or repeated request would undo a later commit."""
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
    yield from report_blocks("unlisted_files", unlisted)


def check_list_omissions(
    latest: PackedBlocks[HeldBlock], request: CommitRequest, replicas: ReplicaIndex
) -> list[Obstacle]:
    """Refuse a list that omits very many files, which a `Difference` would all keep in memory."""
    files = request.files
    if files is None or request.incremental or len(latest) < len(files) + _MAXIMUM_UNLISTED_COUNT:
        return []
    unlisted = (
        block
        for key, block in latest.entries.iterate_items()
        if files.keys().isdisjoint(list_committed_names(block))
        and not match_globs(request.remove, list_committed_names(block))
        and block == replicas.whole.get(key)
        and files.keys().isdisjoint(replicas.list_names(key))
    )
    blocks = list(islice(unlisted, _MAXIMUM_UNLISTED_COUNT))
    if len(blocks) < _MAXIMUM_UNLISTED_COUNT:
        return []
    obstacle = create_block_obstacle("unlisted_files", blocks)
    hint = (
        f"The search ended at {len(blocks):,} files. If the list has only the new files, pass "
        "--incremental. To confirm the removal of the others, pass --remove GLOB."
    )
    return [replace(obstacle, message=f"{obstacle.message} {hint}")]


def check_rollback(difference: Difference, earlier: Snapshot) -> Iterator[Obstacle]:
    """Yield obstacles if the next snapshot would equal `earlier`, and so drop later files."""
    if earlier.table.digest == difference.blocks.digest:
        for obstacle in report_blocks("unlisted_files", list_unconfirmed_removals(difference)):
            yield add_options(obstacle, difference)


def list_unconfirmed_removals(difference: Difference) -> list[HeldBlock]:
    """Return the blocks that a list without new files drops, and that --remove does not match."""
    if difference.files is None or difference.added:
        return []
    keys = (key for key in difference.dropped if not difference.matches_remove(key))
    return [difference.previous[key] for key in keys]


def check_repeated_files(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles for files that copy another, or that stay beside their replacement."""
    blocks = difference.replicas.blocks
    copies = difference.replicas.copies
    keys = difference.added if copies.has_local_paths else copies.duplicated & difference.added
    new_blocks = (blocks[key] for key in keys)
    yield from report_blocks(
        "duplicate_files",
        (block for block in new_blocks if len(difference.list_selected_paths(block)) > 1),
    )
    if not difference.is_result_stated and difference.files is None:
        conflicts = find_conflicts(difference).keys() if difference.superseded else set()
        yield from report_blocks(
            "superseded_copies",
            (
                blocks[key]
                for key in difference.superseded
                if conflicts.isdisjoint(difference.get_locations(key))
            ),
        )


def _list_renamed(difference: Difference) -> list[str]:
    blocks, previous = difference.blocks, difference.previous
    return [key for key in difference.kept if blocks[key].path != previous[key].path]
