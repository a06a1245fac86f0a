"""The files that hold each row of a block."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.datasets import Piece
from fewround.store.records import HeldBlock

Copies = dict[Piece | None, dict[str, str]]  # by piece (None: the whole block) and holder, a path


def list_copies(replicas: ReplicaIndex, key: str, block: HeldBlock) -> Copies:
    """Return one path for each holder of each piece. `block.path` is preferred."""
    paths: defaultdict[Piece | None, dict[str, str]] = defaultdict(dict)
    for holder, file in replicas.iterate_files(key):
        if holder not in paths[file.piece] or file.path == block.path:
            paths[file.piece][holder] = file.path
    return dict(paths)


def iterate_segments(copies: Copies) -> Iterator[list[Piece | None]]:
    """Cut the block at the boundaries of its pieces, and yield those that cover each segment.

    The whole block comes first. A segment that no worker has gives an empty list.
    """
    whole: list[Piece | None] = [None] if None in copies else []
    if not (pieces := [piece for piece in copies if piece]):
        yield whole
        return
    inner_rows = {row for piece in pieces for row in (piece.start, piece.stop)}
    for start, stop in pairwise(sorted({0, pieces[0].parent_row_count, *inner_rows})):
        yield [*whole, *(piece for piece in pieces if piece.start <= start and stop <= piece.stop)]


def list_segment_holders(replicas: ReplicaIndex, key: str) -> list[set[str]]:
    """Return the holders of each segment of the block, without decoding any worker's files."""
    copies: Copies = defaultdict(dict)
    for held in (replicas.active, replicas.inactive):
        if block := held.whole.get(key):
            copies[None].update(dict.fromkeys(block.holders, block.path))
        for worker, path, piece in held.pieces.get(key, ()):
            copies[piece][worker] = path
    return [
        {holder for piece in pieces for holder in copies[piece]}
        for pieces in iterate_segments(copies)
    ]
