"""The files that hold each row of a block."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.store.records import HeldBlock

Copies = dict[Piece | None, dict[str, str]]  # by piece (None: the whole block) and holder, a path


def list_copies(replicas: ReplicaIndex, key: str, block: HeldBlock) -> Copies:
    """Return the block's copies, without a writer's temporary files, which anyone may delete."""
    files, inventories = replicas.iterate_files(key), replicas.inventories
    return group_copies((x for x in files if not is_temporary(inventories[x[0]], x[1].path)), block)


def group_copies(files: Iterable[tuple[str, FileEntry]], block: HeldBlock) -> Copies:
    """Return one path for each holder of each piece. `block.path` is preferred."""
    paths: defaultdict[Piece | None, dict[str, str]] = defaultdict(dict)
    for holder, file in files:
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
    """Return the holders of each segment of the block. Active files need no look-up by path."""
    if key in replicas.inactive.whole or key in replicas.inactive.pieces:
        copies = list_copies(replicas, key, replicas.blocks[key])
    else:
        whole = replicas.active.whole.get(key)
        copies = {None: dict.fromkeys(whole.holders, whole.path)} if whole else {}
        for worker, path, piece in replicas.active.pieces.get(key, ()):
            copies.setdefault(piece, {})[worker] = path
    return [
        {holder for piece in pieces for holder in copies[piece]}
        for pieces in iterate_segments(copies)
    ]


def is_temporary(inventory: Inventory, path: str) -> bool:
    return any(f"{path}/".startswith(f"{name}/") for name in inventory.temporary_paths)
