"""The parts from which `results.full_manifests` builds the full form of a result."""

from collections import Counter
from collections.abc import Sequence

from msgspec import Raw, Struct

Slot = tuple[str, int]  # a worker, and the rank among its contributions by row count

BLOCK_END = b',"workers":[]}'  # no JSON string can contain it


class BlockList(Struct, frozen=True):
    """A snapshot's blocks in the order of a manifest. All of its jobs share this part."""

    digest: str = ""  # empty if the job has no snapshot
    chunks: list[bytes] = []  # Zstandard frames of JSON arrays of blocks without workers


class BlockAssignment(Struct, frozen=True):
    """Which contribution of an exchange has covered each block of a `BlockList`."""

    slots: list[Slot]
    # A Zstandard frame with a little-endian uint32 for each block: the index into `slots` of its
    # first row, or `len(slots)` if it has no rows.
    slot_numbers: bytes
    tails: list[tuple[int, int, int, int]]  # other ranges, ascending: block, start, stop, slot


class Expansion(Struct, frozen=True):
    """What a full result has besides the compact one and the blocks."""

    block_list_digest: str
    assignments: list[BlockAssignment]
    assignment_indices: list[int]  # for each exchange that lists contributions
    listed_indices: list[int]  # in the `BlockList`, of each block of the compact manifest


class SplitResult(Struct, frozen=True):
    """Without an `expansion`, `result` is already the full form."""

    result: Raw
    expansion: Expansion | None = None


def assign_slots(contributions: Sequence[tuple[str, int]]) -> list[Slot]:
    """Return the slot of each contribution, given its worker and row count."""
    counts, slots = Counter[str](), {}
    for index in sorted(range(len(contributions)), key=lambda index: -contributions[index][1]):
        worker = contributions[index][0]
        slots[index] = worker, counts[worker]
        counts[worker] += 1
    return [slots[index] for index in range(len(contributions))]
