"""The deliveries of a producer that does not know of a revert. No I/O.

Such a producer still has the blocks that the revert has dropped, and lacks those that it restored.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from posixpath import dirname
from typing import Any

from msgspec.structs import replace

from fewround.datasets.globs import list_unmatched_globs, match_globs
from fewround.datasets.obstacles import describe_path, report_examples
from fewround.properties import cached_property
from fewround.protocol.block_table import Block, PackedBlocks, get_identity
from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Delivery


@dataclass(frozen=True)
class RevertedBlocks:
    """The changes of the revert `name`. A block that it renamed is in both lists."""

    name: str
    dropped: list[Block]
    restored: list[Block]

    def is_affected_by(self, delivery: Delivery) -> bool:
        """Return whether `delivery` names any of the blocks. It does not visit each of them."""
        names, paths = self._index
        globs = *delivery.remove_globs, *delivery.replaced_globs
        return (
            delivery.is_full_list
            or not names.isdisjoint(delivery.removals)
            or any(
                item.block_id in names or item.path in names or dirname(item.path) in names
                for item in delivery.additions
            )
            or len(list_unmatched_globs(globs, paths)) < len(globs)
        )

    @cached_property
    def _index(self) -> tuple[set[str], list[str]]:
        """The blocks' ids, paths and directories, and the paths in order."""
        blocks = *self.dropped, *self.restored
        paths = sorted(block.path for block in blocks)
        return {*paths, *filter(None, map(dirname, paths)), *(block.id for block in blocks)}, paths

    def select_effective(self, latest: PackedBlocks[Any]) -> "RevertedBlocks":
        """Return the changes that no later commit has undone."""
        dropped = [block for block in self.dropped if not _has_block(latest, block)]
        restored = [block for block in self.restored if _has_block(latest, block)]
        return RevertedBlocks(self.name, dropped, [x for x in restored if x.row_count])


def adapt_deliveries(
    deliveries: Sequence[Delivery], reverts: Sequence[RevertedBlocks]
) -> list[Delivery]:
    """Return `deliveries` as changes to the snapshot in which `reverts` are effective.

    A removal that a revert has made is omitted. A restored block is removed if a delivery adds
    its path or its id, or has selected blocks of the same revert by a glob that matches it too.
    """
    dropped = [block for revert in reverts for block in revert.dropped]
    restored = {block.id: block for revert in reverts for block in revert.restored}
    adapted = []
    for delivery in deliveries:
        if delivery.is_full_list:  # it states what becomes of every block
            restored = {}
        if not (dropped or restored) or (delivery.is_full_list and not delivery.removals):
            adapted.append(delivery)
            continue
        removed_ids, globs = set(delivery.removals), delivery.remove_globs
        added_ids = {addition.block_id for addition in delivery.additions}
        added_paths = {addition.path for addition in delivery.additions}
        removed = [x for x in dropped if x.id in removed_ids or match_globs(globs, [x.path])]
        rewritten_paths = added_paths.intersection(block.path for block in removed)
        absent_ids = {block.id for block in removed} - restored.keys()
        renamed_ids = {block.id for block in removed} - absent_ids
        own = (item for item in reverts if not removed_ids.isdisjoint(x.id for x in item.dropped))
        own_ids = {block.id for item in own for block in item.restored}
        replaced_ids = [
            key
            for key, block in restored.items()
            if key in added_ids
            or key in renamed_ids
            or block.path in rewritten_paths
            or (key in own_ids and match_globs(delivery.replaced_globs, [block.path]))
        ]
        removals = [key for key in delivery.removals if key not in absent_ids]
        removals += (key for key in replaced_ids if key not in removed_ids)
        matched = set(globs).difference(list_unmatched_globs(globs, (x.path for x in removed)))
        optional_globs = (*delivery.optional_globs, *matched)
        adapted.append(replace(delivery, removals=tuple(removals), optional_globs=optional_globs))
        gone_ids = set(removals)
        dropped = [block for block in dropped if block.id not in added_ids]
        restored = {
            key: block
            for key, block in restored.items()
            if not (key in gone_ids or match_globs(globs, [block.path]))
        }
    return adapted


def check_revert(
    deliveries: Sequence[Delivery], revert: RevertedBlocks, blocks: PackedBlocks[Any]
) -> list[Obstacle]:
    """Return an obstacle if `deliveries`, which give `blocks`, may contradict `revert`."""
    if full_lists := [delivery for delivery in deliveries if delivery.is_full_list]:
        reinstated = full_lists[-1].reinstate
        undone = [x for x in revert.dropped if x.row_count and _has_block(blocks, x)]
        undone += (x for x in revert.restored if not (revert.dropped or x.id in blocks))
        return report_examples(
            "out_of_order",
            f"The full list would undo the changes of {revert.name!r} to",
            (describe_path(x.path) for x in undone if not match_globs(reinstated, [x.path])),
            "Have the producer correct these files.",
        )
    added_ids = {addition.block_id for delivery in deliveries for addition in delivery.additions}
    kept = [x for x in revert.restored if x.id not in added_ids and _has_block(blocks, x)]
    return report_examples(
        "invalid_change",
        f"The delivery does not state whether it replaces these files, which {revert.name!r} has "
        "restored",
        (describe_path(block.path) for block in _iterate_contested(deliveries, revert, kept)),
        "If it does, commit it with --remove GLOB for them.",
    )


def _iterate_contested(
    deliveries: Sequence[Delivery], revert: RevertedBlocks, kept: Sequence[Block]
) -> Iterator[Block]:
    """Yield each of `kept` whose replacement in the reverted delivery is replaced again.

    That is the file at its path, else the files in its directory, and else any unpaired file.
    If the reverted delivery has emptied its directory, a new file there may replace it too.
    """
    if not kept:
        return
    removed_ids = {key for delivery in deliveries for key in delivery.removals}
    globs = tuple(glob for delivery in deliveries for glob in delivery.remove_globs)
    added_paths = {addition.path for delivery in deliveries for addition in delivery.additions}
    paths = {block.path for block in revert.dropped}
    replaced_paths = (paths & added_paths).union(
        x.path for x in revert.dropped if x.id in removed_ids or match_globs(globs, [x.path])
    )
    restored_paths = {block.path for block in revert.restored}
    directories = set(map(dirname, paths - restored_paths))
    replaced_directories = set(map(dirname, replaced_paths - restored_paths))
    unpaired = replaced_directories.difference(map(dirname, restored_paths - paths))
    selecting_globs = tuple(glob for delivery in deliveries for glob in delivery.replaced_globs)
    refilled = set(map(dirname, added_paths)) - {""}
    for block in kept:
        if block.path in paths:
            is_contested = block.path in replaced_paths
        elif dirname(block.path) in directories:
            is_contested = dirname(block.path) in replaced_directories
        else:
            is_contested = bool(unpaired) or dirname(block.path) in refilled
        if is_contested or match_globs(selecting_globs, [block.path]):
            yield block


def _has_block(blocks: PackedBlocks[Any], block: Block) -> bool:
    found = blocks.get(get_identity(block.id, block.path, block.row_count))
    return found is not None and found.path == block.path
