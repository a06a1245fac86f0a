"""The deliveries of a producer that does not know of a revert. No I/O.

Such a producer still has the blocks that the revert has dropped, and lacks those that it restored.
"""

from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass
from posixpath import dirname
from typing import Any

from msgspec.structs import replace

from fewround.datasets.globs import list_committed_names, list_unmatched_globs, match_globs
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
            or any(copy.block_id in names for copy in delivery.removed_copies)
            or any(
                item.block_id in names or item.path in names or dirname(item.path) in names
                for item in delivery.additions
            )
            or len(list_unmatched_globs(globs, paths)) < len(globs)
        )

    @cached_property
    def dropped_ids(self) -> set[str]:
        return {block.id for block in self.dropped}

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


def select_reverts(
    reverts: Sequence[RevertedBlocks], deliveries: Sequence[Delivery], latest: PackedBlocks[Any]
) -> list[RevertedBlocks]:
    """Return the effective changes of those of `reverts` that `deliveries` affect.

    `reverts` are in order. One that drops what an earlier one has restored is merged with that one.
    """
    selected = list[RevertedBlocks]()
    for revert in reverts:
        earlier = [x for x in selected if any(b.id in revert.dropped_ids for b in x.restored)]
        if earlier or any(map(revert.is_affected_by, deliveries)):
            selected = [item for item in selected if item not in earlier]
            dropped = {(b.id, b.path): b for x in (*earlier, revert) for b in x.dropped}
            restored = {(b.id, b.path): b for x in (*earlier, revert) for b in x.restored}
            selected.append(RevertedBlocks(revert.name, [*dropped.values()], [*restored.values()]))
    return [revert.select_effective(latest) for revert in selected]


def adapt_deliveries(
    deliveries: Sequence[Delivery], reverts: Sequence[RevertedBlocks]
) -> list[Delivery]:
    """Return `deliveries` as changes to the snapshot in which `reverts` are effective.

    A removal that a revert has made is omitted. A restored block is removed if a delivery adds or
    removes its id, or if it is one of `_iterate_replaced_ids`.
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
        removed = _select_removed(delivery, dropped)
        absent_ids = {block.id for block in removed} - restored.keys()
        named_ids = added_ids.union(
            (block.id for block in removed), _iterate_replaced_ids(delivery, reverts)
        )
        removals = [key for key in delivery.removals if key not in absent_ids]
        removals += (key for key in restored if key in named_ids and key not in removed_ids)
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


def check_dropped_blocks(
    deliveries: Sequence[Delivery], revert: RevertedBlocks, blocks: PackedBlocks[Any]
) -> list[Obstacle]:
    """Return an obstacle if `deliveries`, which give `blocks`, add what `revert` has dropped."""
    has_full_list = any(delivery.is_full_list for delivery in deliveries)
    if not (has_full_list or any(delivery.additions for delivery in deliveries)):
        return []  # a scan has its own rules for removed blocks
    globs = tuple(glob for delivery in deliveries for glob in delivery.reinstate)
    renamed_ids = {block.id for block in revert.restored}
    added = (
        blocks[x.id]
        for x in revert.dropped
        if x.row_count and (_has_block(blocks, x) if x.id in renamed_ids else x.id in blocks)
    )
    return report_examples(
        "out_of_order",
        f"The {'full list' if has_full_list else 'delivery'} would undo the changes of "
        f"{revert.name!r} to",
        (describe_path(x.path) for x in added if not match_globs(globs, list_committed_names(x))),
        "Have the producer correct these files.",
    )


def check_omitted_blocks(
    full_list: Delivery, revert: RevertedBlocks, blocks: PackedBlocks[Any]
) -> list[Obstacle]:
    """Return an obstacle if `full_list` repeats a reverted delivery that only removed blocks."""
    omitted = (x for x in revert.restored if not (revert.dropped or x.id in blocks))
    return report_examples(
        "out_of_order",
        f"The full list would undo the changes of {revert.name!r} to",
        (describe_path(x.path) for x in omitted if not match_globs(full_list.reinstate, [x.path])),
        "Have the producer correct these files.",
    )


def check_kept_blocks(
    deliveries: Sequence[Delivery],
    revert: RevertedBlocks,
    blocks: PackedBlocks[Any],
    settled_ids: Container[str],
) -> tuple[list[Obstacle], set[str]]:
    """Return an obstacle if `deliveries` affect a block of `revert`, and a restored block stays.

    Also return the ids of those affected blocks, which an answer adds to `settled_ids`.
    """
    additions = [addition for delivery in deliveries for addition in delivery.additions]
    added_ids, added_paths = {x.block_id for x in additions}, {x.path for x in additions}
    kept = [x for x in revert.restored if x.id not in added_ids and _has_block(blocks, x)]
    if not kept:
        return [], set()
    globs = tuple(glob for delivery in deliveries for glob in delivery.replaced_globs)
    directories = set(map(dirname, added_paths)) - {""}
    affected = [
        *(x for delivery in deliveries for x in _select_removed(delivery, revert.dropped)),
        *(x for x in revert.dropped if x.path in added_paths),
        *(x for x in kept if dirname(x.path) in directories or match_globs(globs, [x.path])),
    ]
    affected_ids = {block.id for block in affected if block.id not in settled_ids}
    held = [blocks[block.id] for block in kept if affected_ids]
    remedy = "Pass --remove GLOB for those that it replaces, and only for those."
    if any(block.locations for block in held):  # a glob would match that path on every worker
        remedy = 'Add a line {"remove": ID} to its file for each one that it replaces.'
    obstacles = report_examples(
        "invalid_change",
        f"The delivery does not state whether it replaces these files, which {revert.name!r} has "
        "restored",
        (([x.path], (), f"{x.locations[0]} ({x.id})" if x.locations else x.path) for x in held),
        remedy,
    )
    return obstacles, affected_ids


def _iterate_replaced_ids(delivery: Delivery, reverts: Sequence[RevertedBlocks]) -> Iterator[str]:
    """Yield the restored blocks that `delivery` selects by `replaced_globs` or overwrites.

    A path may be that of another producer's file. So only a delivery without parts selects any,
    and only those of a revert all of whose dropped blocks it removes.
    """
    added_paths = {addition.path for addition in delivery.additions}
    for revert in reverts if delivery.part_count == 1 else ():
        if revert.dropped and len(_select_removed(delivery, revert.dropped)) == len(revert.dropped):
            paths = added_paths.intersection(block.path for block in revert.dropped)
            for block in revert.restored:
                if block.path in paths or match_globs(delivery.replaced_globs, [block.path]):
                    yield block.id


def _select_removed(delivery: Delivery, blocks: Sequence[Block]) -> list[Block]:
    removed_ids, globs = set(delivery.removals), delivery.remove_globs
    copies = {(copy.block_id, copy.path) for copy in delivery.removed_copies}
    return [
        x
        for x in blocks
        if x.id in removed_ids or (x.id, x.path) in copies or match_globs(globs, [x.path])
    ]


def _has_block(blocks: PackedBlocks[Any], block: Block) -> bool:
    found = blocks.get(get_identity(block.id, block.path, block.row_count))
    return found is not None and found.path == block.path
