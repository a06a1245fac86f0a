"""The hash samples of many blocks, as a few runs. A look-up takes time only for its hashes."""

import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.hash_index.runs import (
    BLOCK_RECORD,
    BlockRecords,
    Entries,
    HashRun,
    Indices,
    compute_filter_masks,
    expand_ranges,
    iterate_partitions,
    locate_values,
    merge_entries,
    merge_runs,
)
from fewround.properties import cached_property
from fewround.protocol.block_table import Block
from fewround.protocol.hash_samples import HASH_LIMIT, Hashes

MAXIMUM_COPIES = 8  # the blocks with one hash or digest that a refusal names

# A new block, and one that has some of its rows. The committed blocks follow the new ones.
BlockPairs = Iterator[tuple[int, int]]

# Repeating m of N rows whose residuals average one standard deviation moves an estimate by
# m / sqrt(N) standard errors. This rate samples 10 of the rows that move it by 0.1.
_SAMPLED_ROWS_PER_ROOT = 100
_MINIMUM_SAMPLED_ROWS = 2**18
_MAXIMUM_MERGED_WEIGHT = 2**22  # bounds the memory and the writes of a merge, or of a removal
_MERGE_RATIO = 3  # a run is merged with the later ones once they are this much larger


def compute_maximum_hash(row_count: int) -> int:
    """Return the hash up to which a snapshot of `row_count` rows must be sampled."""
    sampled_count = max(_SAMPLED_ROWS_PER_ROOT * math.isqrt(row_count), _MINIMUM_SAMPLED_ROWS)
    return min(HASH_LIMIT * sampled_count // max(row_count, 1), HASH_LIMIT - 1)


@dataclass(frozen=True, eq=False)
class HashIndex:
    """Blocks are numbered in the order of `runs`, all of which have the index's `maximum_hash`.

    Queried hashes ascend, and are at most `maximum_hash`.
    """

    maximum_hash: int = HASH_LIMIT - 1
    runs: tuple[HashRun, ...] = ()  # oldest first

    @cached_property
    def offsets(self) -> list[int]:
        return [0, *accumulate(len(run.blocks) for run in self.runs)]

    @property
    def block_count(self) -> int:
        return self.offsets[-1]

    @property
    def entry_count(self) -> int:
        return sum(len(run.entries.hashes) for run in self.runs)

    def add_runs(self, runs: Sequence[HashRun]) -> "HashIndex":
        """Return the index with the new blocks of `runs`, at the lowest of the sampling rates."""
        maximum_hash = min([self.maximum_hash, *(run.maximum_hash for run in runs)])
        merged: list[HashRun] = []
        for run in HashIndex(maximum_hash, (*self.runs, *runs)).truncate(maximum_hash).runs:
            merged.append(run)
            weight = 0  # of the runs after `start`
            for start in reversed(range(len(merged))):
                if (total := weight + merged[start].weight) > _MAXIMUM_MERGED_WEIGHT:
                    break
                if weight >= _MERGE_RATIO * merged[start].weight:
                    merged[start:] = [merge_runs(merged[start:])]
                weight = total
        return HashIndex(maximum_hash, tuple(merged))

    def truncate(self, maximum_hash: int) -> "HashIndex":
        return self.remove_blocks(np.zeros(0, np.int64), maximum_hash)

    def remove_blocks(self, blocks: Indices, maximum_hash: int = HASH_LIMIT) -> "HashIndex":
        maximum_hash = min(maximum_hash, self.maximum_hash)
        runs = (run.remove_blocks(indices, maximum_hash) for run, _, indices in self._split(blocks))
        return HashIndex(maximum_hash, tuple(run for run in runs if len(run.blocks)))

    def iterate_partitions(self) -> Iterator[Entries]:
        for entries in iterate_partitions([run.entries for run in self.runs], self.offsets):
            for run in self.runs:
                run.storage.release_pages()
            yield entries

    def count_blocks(self, hashes: Hashes) -> Indices:
        """Return the number of blocks that have each of `hashes`."""
        counts, masks = np.zeros(len(hashes), np.int64), compute_filter_masks(hashes)
        for run, _ in self._read_runs() if len(hashes) else ():
            indices, _, sizes = run.locate_hashes(hashes, masks)
            counts[indices] += sizes
        return counts

    def find_entries(self, hashes: Hashes, limit: int) -> Entries:
        """Return the newest `limit` entries of each of the distinct `hashes`."""
        return merge_entries(reversed(list(self.iterate_entries(hashes, limit))))

    def iterate_entries(self, hashes: Hashes, limit: int) -> Iterator[Entries]:
        """Yield the entries of `find_entries` in each run, from the newest, for any `hashes`."""
        if not len(hashes):
            return
        remaining, masks = np.full(len(hashes), limit), compute_filter_masks(hashes)
        for run, offset in self._read_runs(reverse=True):
            indices, starts, sizes = run.locate_hashes(hashes, masks)
            sizes = np.minimum(sizes, remaining[indices])
            remaining[indices] -= sizes
            yield run.entries.select(expand_ranges(starts, sizes)).shift_blocks(offset)

    def find_lowest(self, hashes: Hashes) -> Entries:
        """Return the blocks' `lowest_hashes` that are among the distinct `hashes`, of any size."""
        return merge_entries(
            run.lowest.select(
                expand_ranges(*locate_values(run.lowest.hashes, hashes))
            ).shift_blocks(offset)
            for run, offset in self._read_runs()
        )

    def list_unsampled_lowest(self, maximum_hash: int) -> Entries:
        """Return the blocks' `lowest_hashes` above `maximum_hash`."""
        return merge_entries(
            run.lowest.select(
                slice(len(run.lowest.truncate(maximum_hash).hashes), None)
            ).shift_blocks(offset)
            for run, offset in self._read_runs()
        )

    def find_blocks(self, block_ids: Iterable[str]) -> Indices:
        """Return the blocks that the index has among the distinct `block_ids`, ascending."""
        parts, ids = [np.zeros(0, np.int64)], np.sort(np.fromiter(block_ids, BLOCK_RECORD["id"]))
        for run, offset in self._read_runs():
            positions = expand_ranges(*locate_values(run.blocks["id"], ids, run.id_order))
            parts.append(np.sort(run.id_order[positions]) + offset)
        return np.concatenate(parts)

    def get_records(self, blocks: NDArray[np.integer[Any]]) -> BlockRecords:
        records = np.zeros(len(blocks), BLOCK_RECORD)
        for run, offset in self._read_runs():
            is_inside = (blocks >= offset) & (blocks < offset + len(run.blocks))
            records[is_inside] = run.blocks[blocks[is_inside] - offset]
        return records

    def get_ids(self, blocks: NDArray[np.integer[Any]]) -> list[str]:
        return list(map(bytes.decode, self.get_records(blocks)["id"].tolist()))

    def get_column(self, name: str) -> NDArray[Any]:
        """Return a field of `BLOCK_RECORD` for all blocks."""
        column = np.empty(self.block_count, BLOCK_RECORD[name])
        for run, offset in self._read_runs():
            column[offset : offset + len(run.blocks)] = run.blocks[name]
        return column

    def _split(self, blocks: Indices) -> Iterator[tuple[HashRun, int, Indices]]:
        """Yield each run, its first block, and its indices of `blocks`."""
        for run, offset in self._read_runs():
            is_inside = (blocks >= offset) & (blocks < offset + len(run.blocks))
            yield run, offset, blocks[is_inside] - offset

    def _read_runs(self, reverse: bool = False) -> Iterator[tuple[HashRun, int]]:
        """Yield each run and its first block, so that only one run is resident at a time."""
        for index in sorted(range(len(self.runs)), reverse=reverse):
            yield self.runs[index], self.offsets[index]
            self.runs[index].storage.release_pages()


@dataclass(frozen=True)
class Comparison:
    """The samples of a commit. `committed` has the blocks that stay, at the rate of `new`."""

    blocks: Mapping[str, Block]  # of the next snapshot
    committed: HashIndex
    dropped: Collection[str]  # the ids of the blocks of `committed` that do not stay
    new: HashIndex
    small_row_limit: int  # see `small_files`
    unindexed: Entries  # of the new blocks: at least their search hashes that `new` lacks
    kept_hashes: Hashes  # the `KeptHashSearch.found_hashes` of the samples of `new`

    def mark_kept(self, blocks: NDArray[np.integer[Any]]) -> NDArray[np.bool_]:
        """Return whether each of `blocks` stays. It looks up the smaller of the two sets."""
        if len(blocks) >= len(self.dropped):
            return ~np.isin(blocks, self.committed.find_blocks(self.dropped))
        distinct = np.unique(blocks)
        is_dropped = list(map(self.dropped.__contains__, self.committed.get_ids(distinct)))
        return ~np.isin(blocks, distinct[np.array(is_dropped, np.bool_)])

    def get_ids(self, blocks: Indices) -> list[str]:
        """Return the ids of ascending `blocks`, which are numbered as in `BlockPairs`."""
        new, committed = np.split(blocks, [blocks.searchsorted(self.new.block_count)])
        return self.new.get_ids(new) + self.committed.get_ids(committed - self.new.block_count)
