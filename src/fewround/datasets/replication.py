"""The committed blocks that have too few copies. No I/O.

Each function takes time only for the blocks that differ from the snapshot or lack a copy.
"""

from collections.abc import Container, Iterator
from itertools import chain

from fewround.datasets.difference import Difference
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.settled import SettledBlocks
from fewround.protocol.block_table import PackedBlocks
from fewround.store.records import HeldBlock


def iterate_under_replicated(blocks: Container[str], replicas: ReplicaIndex) -> Iterator[str]:
    """Yield the identities in `blocks` that have any copy, and fewer than `replica_count`."""
    pieces, replica_count = replicas.pieces, replicas.dataset.replica_count
    yield from (x for x in replicas.copies.under_replicated if x not in pieces and x in blocks)
    yield from (x for x in pieces if x in blocks and replicas.count_replicas(x) < replica_count)


def count_under_replicated(difference: Difference) -> int:
    """Count those of the next snapshot. Only a block that it may lack needs a look-up."""
    replicas, blocks = difference.replicas, difference.blocks
    keys, pieces = replicas.copies.under_replicated, replicas.pieces
    tombstones = difference.settled.tombstones if keys else ()
    examined = keys.intersection(chain(difference.left_out, tombstones)).union(pieces)
    counts = (replicas.count_replicas(key) for key in examined if key in blocks)
    replica_count = replicas.dataset.replica_count
    return len(keys) - len(keys & examined) + sum(count < replica_count for count in counts)


def iterate_incomplete(
    blocks: PackedBlocks[HeldBlock], replicas: ReplicaIndex, settled: SettledBlocks
) -> Iterator[str]:
    """Like `iterate_under_replicated`, but include the blocks that have no copy."""
    yield from iterate_under_replicated(blocks, replicas)
    for key, _, held in settled.entries.compare_entries(blocks.entries):
        if not held and key not in replicas.pieces:
            yield key
