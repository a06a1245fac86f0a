"""The leader's part of the full form of a result. It visits all blocks, but only in NumPy."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
import zstandard
from msgspec import Struct

from fewround.coordinator.manifests.assignments import Assignment
from fewround.coordinator.manifests.block_lists import ListedBlocks
from fewround.protocol.manifest_parts import BlockAssignment, Expansion
from fewround.protocol.results import ManifestBlock


class _Manifest(Struct):
    blocks: list[ManifestBlock] = []


class _Document(Struct):
    manifest: _Manifest


def create_expansion(
    saved: bytes,
    listed: ListedBlocks,
    assignments: Mapping[int, Assignment],
    log_indices: Sequence[int],
) -> Expansion:
    """`log_indices` has a key of `assignments` for each exchange that lists contributions."""
    blocks = msgspec.json.decode(saved, type=_Document).manifest.blocks
    return Expansion(
        listed.digest,
        [_encode_assignment(assignment, listed) for assignment in assignments.values()],
        list(map(list(assignments).index, log_indices)),
        listed.find_indices([block.id for block in blocks]),
    )


def _encode_assignment(assignment: Assignment, listed: ListedBlocks) -> BlockAssignment:
    numbers = np.full(listed.block_count, len(assignment.slots), "<u4")
    numbers[listed.indices] = assignment.find_slot_numbers(listed.ids.ids)
    indices = listed.find_indices([rows[0] for _, rows in assignment.tails])
    tails = (
        (index, start, stop, number)
        for index, (number, (_, start, stop)) in zip(indices, assignment.tails, strict=True)
    )
    return BlockAssignment(assignment.slots, zstandard.compress(numbers.data, 1), sorted(tails))
