"""The committed blocks that have too few copies, and the files that restore a worker. No I/O.

Each function takes time only for the blocks that differ from the snapshot or lack a copy.
"""

from collections import defaultdict
from collections.abc import Container, Iterator
from itertools import chain

from fewround.datasets.copies import get_file_identity
from fewround.datasets.difference import Difference
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.settled import SettledBlocks
from fewround.datasets.truncation import TruncatedList
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import MissingFile, MissingFiles
from fewround.protocol.file_table import find_file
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


def list_missing_files(
    worker: str, blocks: PackedBlocks[HeldBlock], replicas: ReplicaIndex, settled: SettledBlocks
) -> MissingFiles:
    """Return the files to copy to `worker`. None of them overwrites a committed block there.

    A block that had too few holders at the last commit suits any worker, unless its path is
    worker-local: the next delivery to that path on `worker` would replace it.
    """
    own_files, replica_count = replicas.copies.files.get(worker, ()), replicas.dataset.replica_count

    def is_path_free(source: MissingFile) -> bool:
        file = find_file(own_files, source.path) if source.holder else None
        return file is None or get_file_identity(file) not in blocks

    files = TruncatedList[MissingFile](lambda file: f"{file.path}\0{file.id}")
    for key in iterate_incomplete(blocks, replicas, settled):
        block, whole = blocks[key], replicas.whole.get(key)
        holders = whole.holders if whole else ()
        holder_count = len({*block.holders, *holders})
        is_unassigned = holder_count < replica_count and not replicas.has_local_paths
        if worker not in holders and (worker in block.holders or is_unassigned):
            files.add_items(filter(is_path_free, _select_sources(worker, key, block, replicas)))
    return MissingFiles(files.list_items(), files.omitted_count)


def _select_sources(
    worker: str, key: str, block: HeldBlock, replicas: ReplicaIndex
) -> Iterator[MissingFile]:
    """Yield a whole copy, or else each piece that has too few holders."""
    if not replicas.count_replicas(key):
        yield MissingFile(block.path, block.id, None)
        return
    paths_by_piece: defaultdict[object, dict[str, str]] = defaultdict(dict)  # then by holder
    for holder, file in replicas.iterate_files(key):
        if holder not in paths_by_piece[file.piece] or file.path == block.path:
            paths_by_piece[file.piece][holder] = file.path
    for paths in [paths_by_piece[None]] if None in paths_by_piece else paths_by_piece.values():
        if worker not in paths and len(paths) < replicas.dataset.replica_count:
            # It depends on this block alone, so a request during the copying gives the same holder.
            holder = sorted(paths)[int(block.id, 16) % len(paths)]
            yield MissingFile(paths[holder], block.id, holder)
