"""Applies a request's deliveries to the latest snapshot, and checks that workers hold the result.

No I/O. The workers' files only supply row counts and placement, and never select a block.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fewround.block_ids import pack_ids
from fewround.datasets.delivery_changes import apply_delivery, check_uncounted_globs
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.obstacles import Example, describe_path, report_examples
from fewround.datasets.path_index import PathIndex
from fewround.datasets.row_counts import DeliveryResult, check_row_counts
from fewround.protocol.block_table import PackedBlocks, get_identity
from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import ROW_COUNT_TYPE, UNKNOWN_ROW_COUNT, Addition, Delivery
from fewround.store.records import HeldBlock

# With more additions, the next snapshot's table is worth comparing with that of the held blocks.
_MINIMUM_SHARED_COUNT = 2**12


class SupersededChange(NamedTuple):
    """These are fields of `DeliveryRecord`."""

    added_ids: bytes
    removed_ids: bytes
    added_row_counts: bytes
    replaced_sources: bytes = b""


@dataclass(frozen=True, slots=True)
class Candidate:
    """The snapshot that a commit would make. With `obstacles`, it is only a preview."""

    changes: DiskChanges  # relative to the candidate, whose blocks it has
    paths: PathIndex
    obstacles: list[Obstacle]
    superseded: list[SupersededChange]  # of each delivery but the last

    @property
    def added_ids(self) -> list[bytes]:
        return [change.added_ids for change in self.superseded]


def create_candidate(
    deliveries: Sequence[Delivery],
    block_tables: Mapping[str, str],
    changes: DiskChanges,
    paths: PathIndex,
    expected_row_count: int | None,
) -> Candidate:
    """Return the result of `deliveries`, in order. `changes` and `paths` are the parent's."""
    replicas, committed_ids, latest = changes.replicas, changes.committed_ids, changes.blocks
    missing_ids, unlabeled = set[str](), set(block_tables)
    misspelled: list[Example] = []
    held: dict[str, HeldBlock] = {}  # of the next additions

    def prefetch_blocks(block_ids: list[str]) -> None:
        held.clear()
        held.update(replicas.blocks.select_items(block_ids))

    def create_block(addition: Addition) -> HeldBlock:
        """A block without a holder gets one row, so that a later delivery can remove it."""
        block_id, path = addition.block_id, addition.path
        block = held.get(block_id) or replicas.blocks.get(block_id)
        is_split = block_id in replicas.active.pieces or block_id in replicas.inactive.pieces
        if block is None or (is_split and not replicas.blocks.count_replicas(block_id)):
            if block_id in latest.empty_ids or replicas.is_empty_id(block_id):
                block = replicas.blocks.get(get_identity(block_id, path, 0))
                block = block or HeldBlock(block_id, path, 0, ())
            elif not (block := latest.get(block_id)):
                missing_ids.add(block_id)
                return HeldBlock(block_id, path, 1, ())
        locations = block.locations if replicas.has_local_paths else ()
        table = block_tables.get(block_id, block.table)
        if (path, locations, table) == (block.path, block.locations, block.table):
            return block
        unlabeled.discard(block_id)
        if path != block.path and path.replace("\\", "/").removeprefix("./") == block.path:
            misspelled.append(describe_path(path))
        return HeldBlock(block_id, path, block.row_count, block.holders, locations, table)

    blocks, obstacles, superseded = latest, list[Obstacle](), list[SupersededChange]()
    earlier: list[tuple[DeliveryResult, list[str]]] = []  # with its added keys
    for delivery in deliveries:
        parent, applied = (
            blocks,
            apply_delivery(blocks, committed_ids, delivery, create_block, prefetch_blocks),
        )
        blocks, obstacles = applied.blocks, obstacles or applied.obstacles
        if delivery is not deliveries[-1]:
            added_keys, change = _describe_change(parent, blocks, missing_ids)
            superseded.append(change)
            result = DeliveryResult(delivery, blocks.row_count)
            if any(block_id in blocks for block_id in missing_ids):
                glob_obstacles = check_uncounted_globs(parent, delivery)
                result = DeliveryResult(delivery, None, glob_obstacles=glob_obstacles)
            earlier.append((result, added_keys))
    missing = [blocks[block_id] for block_id in missing_ids if block_id in blocks]
    if missing:
        blocks = blocks.apply_changes((block.id, None) for block in missing)
    if unlabeled:
        labeled = ((key, blocks.get(key), block_tables[key]) for key in unlabeled)
        blocks = blocks.apply_changes(
            (key, replace(block, table=table)) for key, block, table in labeled if block
        )
    if sum(len(delivery.additions) for delivery in deliveries) >= _MINIMUM_SHARED_COUNT:
        blocks = _share_placement(blocks, changes)
    changes = DiskChanges(replicas, blocks, committed_ids, changes)
    if changes.get_keys("relocated"):
        blocks = _share_placement(blocks.apply_changes(changes.iterate_placements()), changes)
        changes = DiskChanges(replicas, blocks, committed_ids, changes)
    paths = PathIndex(blocks, paths)
    results = [
        result._replace(is_corrected=not all(blocks.entries.mark_keys(added_keys)))
        for result, added_keys in earlier
    ]
    results += (DeliveryResult(delivery, blocks.row_count) for delivery in deliveries[-1:])
    obstacles = (
        obstacles
        or report_examples(
            "invalid_change",
            "These paths separate their directories with '\\', so no glob could remove them",
            misspelled,
            "Write them with '/'.",
        )
        or _check_paths(paths, changes)
        or _check_availability(missing, changes)
        or (check_row_counts(results, expected_row_count) if results else [])
    )
    return Candidate(changes, paths, obstacles, superseded)


def _describe_change(
    parent: PackedBlocks[HeldBlock], blocks: PackedBlocks[HeldBlock], missing_ids: Container[str]
) -> tuple[list[str], SupersededChange]:
    """Return the added keys too."""
    added_keys, removed_keys, row_counts = [], [], []
    for key, old, new in blocks.entries.compare_entries(parent.entries):
        if new and not old:
            added_keys.append(key)
            row_counts.append(UNKNOWN_ROW_COUNT if key in missing_ids else new.row_count)
        elif not new:
            removed_keys.append(key)
    arrays = pack_ids(added_keys), pack_ids(removed_keys), np.array(row_counts, ROW_COUNT_TYPE)
    return added_keys, SupersededChange(*(array.tobytes() for array in arrays))


def _share_placement(
    blocks: PackedBlocks[HeldBlock], changes: DiskChanges
) -> PackedBlocks[HeldBlock]:
    """Return equal blocks that take no memory where the index of the held ones has them too."""
    return blocks.share_memory(changes.replicas.active.whole)


def _check_paths(paths: PathIndex, changes: DiskChanges) -> list[Obstacle]:
    shared = () if changes.replicas.has_local_paths else paths.iterate_shared_paths()
    return report_examples(
        "invalid_change",
        "These paths would have several blocks",
        (
            ([blocks[0].path], (), f"{blocks[0].path} ({', '.join(sorted(b.id for b in blocks))})")
            for blocks in shared
        ),
        "A correction must also remove the earlier version, as with `delivery create --remove`.",
    )


def _check_availability(missing: Sequence[HeldBlock], changes: DiskChanges) -> list[Obstacle]:
    replicas = changes.replicas

    def iterate_examples() -> Iterator[Example]:
        problems = {file.path: f"{file.worker}: {file.message}" for file in replicas.unreadable}
        for block in missing:
            detail = problems.get(block.path, block.id).rstrip(".")
            yield [block.path], replicas.silent_workers, f"{block.path} ({detail})"

    silent = ", ".join(replicas.silent_workers[:10])
    return report_examples(
        "missing_blocks",
        "No worker that answered holds these added blocks",
        iterate_examples(),
        "Finish copying them, and commit again. If a later delivery has overwritten them, pass "
        "its file too." + (f" These members are silent: {silent}." if silent else ""),
    )
