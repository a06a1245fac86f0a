"""The orders of the committed blocks in which the inputs of a compaction are adjacent."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.datasets.hash_runs import Indices, locate_values
from fewround.mapped_arrays import MappedArrays
from fewround.protocol.hash_samples import HASH_LIMIT, Hashes
from fewround.store.records import HeldBlock

Inputs = NDArray[np.int32]  # indices of blocks


class InputOrders:
    """The blocks by path, by size and by modification time: all of them, and those of a directory.

    Sorting them takes 10 s for 1.5 million, and a search through one order 0.03 s.
    """

    def __init__(self, batches: Iterable[Sequence[HeldBlock | None]], digests: Hashes) -> None:
        """`batches` have the block of each of `digests`, or None to leave it out."""
        absent = HeldBlock("", "", 0, ())
        columns = (_list_columns([block or absent for block in batch]) for batch in batches)
        paths, row_counts, times, directories = map(np.concatenate, zip(*columns, strict=True))
        by_path = np.argsort(paths, kind="stable").astype(np.int32)
        del paths
        orders = [by_path := by_path[row_counts[by_path] > 0]]
        orders += [by_path[np.argsort(x[by_path], kind="stable")] for x in (row_counts, times)]
        orders += [order[np.argsort(directories[order], kind="stable")] for order in orders]
        self.storage = MappedArrays([row_counts, digests, directories[orders[-1]], *orders])

    def list_latest_blocks(self, count: int) -> Inputs:
        """Return up to `count` blocks with the latest modification times."""
        _, _, _, *orders = self.storage.arrays
        return np.array(orders[2][-count:])

    def find_inputs(
        self, directory: str | None, outputs: Sequence[tuple[int, int]], dropped: Indices
    ) -> Iterator[tuple[int, Inputs]]:
        """Yield an index of `outputs`, and adjacent blocks that add up to its rows and digest."""
        row_counts, digests, directories, *orders = self.storage.arrays
        limit = np.uint64(HASH_LIMIT)
        if directory is not None:
            key = np.array([_hash_directory(directory)], np.uint64)
            (start,), (size,) = locate_values(directories, key)
            orders = [order[start : start + size] for order in orders[3:]]
        for order in orders[:3]:
            inputs = order[~np.isin(order, dropped)] if len(dropped) else order
            rows = np.cumsum(np.r_[0, row_counts[inputs]])
            sums = np.cumsum(np.r_[np.uint64(0), digests[inputs]])
            for index, (row_count, digest) in enumerate(outputs):
                stops = np.minimum(rows.searchsorted(rows[:-1] + row_count), len(inputs))
                is_equal = (sums[stops] - sums[:-1]) % limit == np.uint64(digest)
                if len(starts := np.flatnonzero(is_equal)):
                    start = starts[(sums[stops[starts]] % limit).argmin()]  # any would do
                    yield index, inputs[start : stops[start]]
        self.storage.release_pages()


def _list_columns(blocks: Sequence[HeldBlock]) -> tuple[NDArray[np.generic], ...]:
    directories = [_hash_directory(block.path.rpartition("/")[0]) for block in blocks]
    return (
        np.array([block.path.encode() for block in blocks], np.bytes_),
        np.array([block.row_count for block in blocks], np.int64),
        np.array([block.modified_at for block in blocks], np.float64),
        np.array(directories, np.uint64),
    )


def _hash_directory(directory: str) -> int:
    return xxhash.xxh3_64_intdigest(directory.encode())
