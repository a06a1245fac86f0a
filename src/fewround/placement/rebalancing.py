"""The copies that give each worker its share of a dataset's rows.

A job's rows go to the least loaded of their holders, so a further copy moves work, and no file
needs to be deleted.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterator, Set
from functools import cache
from itertools import islice

from fewround.datasets.disk_changes import DiskChanges
from fewround.placement.copy_planner import CopyPlanner
from fewround.placement.holders import Copies, iterate_segments, list_copies
from fewround.placement.zones import Zones
from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT
from fewround.protocol.datasets import Piece
from fewround.protocol.placement import CopyPlan

# A worker with this part of its share gets no copies. The scheduler tolerates as much imbalance.
_SUFFICIENT_RATIO = 0.9
_EXAMINED_BLOCK_COUNT = 4 * MAXIMUM_LISTED_FILE_COUNT  # in the order of a hash, so a random sample


def plan_rebalancing(changes: DiskChanges, zones: Zones, leaving_workers: Set[str]) -> CopyPlan:
    """Return the copies from the fullest workers to those that hold less than their share.

    The share is the snapshot's rows times `replica_count`, divided by the workers that stay. It
    does not depend on further copies, so a plan that follows these copies is empty.
    """
    planner = CopyPlanner(changes, zones, leaving_workers)
    row_counts, worker_count = planner.row_counts, len(planner.targets) or 1
    replica_count = min(changes.replicas.dataset.replica_count, worker_count)
    share = changes.blocks.row_count * replica_count / worker_count
    sufficient_count = _SUFFICIENT_RATIO * share
    # Heaps. A source's count excludes the rows that this plan copies from its blocks.
    targets = [(row_counts[x], x) for x in planner.targets if row_counts[x] < sufficient_count]
    heapq.heapify(targets)
    keys = _list_keys_by_holder(changes) if targets else {}
    sources = [(-row_counts[name], name) for name in keys if row_counts[name] > share]
    heapq.heapify(sources)
    copied: defaultdict[tuple[str, Piece | None], list[str]] = defaultdict(list)  # the targets

    @cache
    def iterate_copies(source: str, target: str) -> Iterator[int]:
        """Plan in each step a copy that brings `target` nearer to `share`, and yield its rows."""
        # A file gets a second copy only if the new workers need more rows than the snapshot has.
        for limit, key in ((count, key) for count in range(replica_count) for key in keys[source]):
            if len(copied.get((key, None), ())) > limit:
                continue
            block = changes.blocks[key]
            copies = list_copies(changes.replicas, key, block)
            for piece in _iterate_lacking_pieces(planner, copies, source, target):
                row_count, held_count = (
                    piece.stop - piece.start if piece else block.row_count,
                    row_counts[target],
                )
                known = copied.get((key, piece), ())
                if len(known) > limit or target in known or held_count + row_count / 2 >= share:
                    continue
                if not planner.add_copy(key, block, copies, [piece], target):
                    copied[key, piece].append(target)
                    yield row_counts[target] - held_count
                elif planner.is_table(source) or planner.is_table(target):
                    return  # its other files have the same obstacle

    while targets and not planner.is_full:
        held_count, target = heapq.heappop(targets)
        visited, row_count = list[tuple[int, str]](), 0
        while sources and not row_count and not (visited and held_count >= sufficient_count):
            negative_count, source = heapq.heappop(sources)
            for copied_count in iterate_copies(source, target):  # few pairs need few calls of rsync
                row_count += copied_count
                if (
                    -negative_count - row_count <= share
                    or row_counts[target] >= share
                    or planner.is_full
                ):
                    break
            visited.append((negative_count + row_count, source))
        for entry in visited:
            heapq.heappush(sources, entry)
        if row_count and row_counts[target] < share:
            heapq.heappush(targets, (row_counts[target], target))
    is_limited = planner.is_full or (len(changes.blocks) > _EXAMINED_BLOCK_COUNT and bool(copied))
    has_deficit = any(row_counts[name] < sufficient_count for name in planner.targets)
    return planner.create_plan(is_truncated=is_limited and has_deficit)


def _list_keys_by_holder(changes: DiskChanges) -> dict[str, list[str]]:
    """Return each worker's blocks, first those whose work the fewest holders share."""
    blocks, keys = changes.replicas.active_blocks, defaultdict[str, list[str]](list)
    held = [
        (block.holders, key)
        for key in islice(changes.blocks, _EXAMINED_BLOCK_COUNT)
        if (block := blocks.get(key)) and block.row_count
    ]
    for holders, key in sorted(held, key=lambda item: len(item[0])):
        for holder in holders:
            keys[holder].append(key)
    return dict(keys)


def _iterate_lacking_pieces(
    planner: CopyPlanner, copies: Copies, source: str, target: str
) -> Iterator[Piece | None]:
    """Yield the pieces on `source` of which `target` has no row."""
    held = (x for x in iterate_segments(copies) if target in planner.list_holders(copies, x))
    overlapping = {piece for pieces in held for piece in pieces}
    pieces = [piece for piece in copies if source in copies[piece] and piece not in overlapping]
    return iter([None] if None in pieces else pieces)
