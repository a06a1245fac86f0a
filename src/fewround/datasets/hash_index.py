"""The hash samples of many blocks, as a few runs. A look-up takes time only for its hashes."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.hash_runs import (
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
    number_values,
)
from fewround.datasets.input_orders import InputOrders
from fewround.protocol.hash_samples import HASH_LIMIT, Hashes
from fewround.store.records import HeldBlock

MAXIMUM_COPIES = 8  # no test distinguishes higher numbers of rows or blocks with one hash

# Repeating m of N rows whose residuals average one standard deviation moves an estimate by
# m / sqrt(N) standard errors. This rate samples 10 of the rows that move it by 0.1.
_SAMPLED_ROWS_PER_ROOT = 100
_MINIMUM_SAMPLED_ROWS = 2**18
_MAXIMUM_MERGED_WEIGHT = 2**22  # bounds the memory and the writes of a merge, or of a removal
_BATCH_SIZE = 2**14  # blocks that are Python objects at once
_MERGE_RATIO = 3  # a run is merged with the later ones once they are this much larger


def compute_maximum_hash(row_count: int) -> int:
    """Return the hash up to which a snapshot of `row_count` rows must be sampled."""
    sampled_count = max(_SAMPLED_ROWS_PER_ROOT * math.isqrt(row_count), _MINIMUM_SAMPLED_ROWS)
    return min(HASH_LIMIT * sampled_count // max(row_count, 1), HASH_LIMIT - 1)


@dataclass(frozen=True)
class RepeatStatistics:
    """How often the rows of an index repeat."""

    # At index n, the distinct hashes that have n > 1 rows, up to `MAXIMUM_COPIES`.
    value_counts: tuple[int, ...] = (0,) * (MAXIMUM_COPIES + 1)
    shared_count: int = 0  # the entries whose hash is also in another block

    def add_entries(self, entries: Entries, sign: int = 1) -> "RepeatStatistics":
        """`entries` must have all entries of each of their hashes, or `MAXIMUM_COPIES` of them."""
        is_shared = entries.mark_shared()
        repeated = entries.select(is_shared | (entries.counts > 1))
        totals = np.bincount(number_values(repeated.hashes), repeated.counts).astype(np.int64)
        counts = np.bincount(np.minimum(totals, MAXIMUM_COPIES), minlength=MAXIMUM_COPIES + 1)
        return RepeatStatistics(
            tuple((sign * counts + self.value_counts).tolist()),
            self.shared_count + sign * int(is_shared.sum()),
        )


@dataclass(frozen=True, eq=False)
class HashIndex:
    """Blocks are numbered in the order of `runs`, all of which have the index's `maximum_hash`.

    Queried hashes ascend, and are at most `maximum_hash`.
    """

    maximum_hash: int = HASH_LIMIT - 1
    runs: tuple[HashRun, ...] = ()  # oldest first
    input_orders: InputOrders | None = None  # the result of `order_inputs`, if it is known

    @cached_property
    def offsets(self) -> list[int]:
        return [0, *accumulate(len(run.blocks) for run in self.runs)]

    @property
    def block_count(self) -> int:
        return self.offsets[-1]

    @property
    def entry_count(self) -> int:
        return sum(len(run.entries.hashes) for run in self.runs)

    def has_common_rows(self) -> bool:
        """Return whether most `lowest_hashes` of the largest run are in several blocks."""
        run = max(self.runs, key=lambda run: len(run.blocks))
        is_shared = run.lowest.mark_shared()
        run.storage.release_pages()
        return 2 * int(is_shared.sum()) > len(is_shared)

    def order_inputs(self, blocks: Mapping[str, HeldBlock]) -> InputOrders:
        """Leave out the blocks that `blocks` lacks. This visits all others."""
        batches = np.array_split(np.arange(self.block_count), self.block_count // _BATCH_SIZE + 1)
        return InputOrders(
            (list(map(blocks.get, self.get_ids(x))) for x in batches), self.get_column("digest")
        )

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

    def compute_statistics(self) -> RepeatStatistics:
        statistics = RepeatStatistics()
        for entries in self.iterate_partitions():
            statistics = statistics.add_entries(entries)
        return statistics

    def extend_statistics(
        self, statistics: RepeatStatistics, partitions: Iterable[Entries], sign: int = 1
    ) -> RepeatStatistics:
        """Add to `statistics` the effect of adding other blocks to this index, times `sign`."""
        for entries in partitions:
            values = entries.hashes[np.diff(number_values(entries.hashes), prepend=-1) > 0]
            known = self.find_entries(values, MAXIMUM_COPIES)
            statistics = statistics.add_entries(known, -sign)
            statistics = statistics.add_entries(merge_entries([known, entries]), sign)
        return statistics

    def count_blocks(self, hashes: Hashes) -> Indices:
        """Return the number of blocks that have each of `hashes`."""
        counts, masks = np.zeros(len(hashes), np.int64), compute_filter_masks(hashes)
        for run, _ in self._read_runs():
            indices, _, sizes = run.locate_hashes(hashes, masks)
            counts[indices] += sizes
        return counts

    def find_entries(self, hashes: Hashes, limit: int) -> Entries:
        """Return the newest `limit` entries of each of the distinct `hashes`."""
        remaining, masks, parts = np.full(len(hashes), limit), compute_filter_masks(hashes), []
        for run, offset in self._read_runs(reverse=True):
            indices, starts, sizes = run.locate_hashes(hashes, masks)
            sizes = np.minimum(sizes, remaining[indices])
            remaining[indices] -= sizes
            parts.append(run.entries.select(expand_ranges(starts, sizes)).shift_blocks(offset))
        return merge_entries(reversed(parts))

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

    def select_entries(self, blocks: Indices) -> Entries:
        """Return the entries of `blocks`. This reads every run that has one of them."""
        parts = []
        for run, offset, indices in self._split(blocks):
            if len(indices):
                is_selected = np.zeros(len(run.blocks), np.bool_)
                is_selected[indices] = True
                entries = run.entries.select(np.flatnonzero(is_selected[run.entries.blocks]))
                parts.append(entries.shift_blocks(offset))
        return merge_entries(parts)

    def find_blocks(self, block_ids: Iterable[str]) -> Indices:
        """Return the blocks that the index has among the distinct `block_ids`, ascending."""
        return self._find_values("id", np.fromiter(block_ids, BLOCK_RECORD["id"]))

    def find_digests(self, digests: Hashes) -> Indices:
        """Return the blocks that have one of the distinct `digests`, ascending."""
        return self._find_values("digest", digests)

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

    def _find_values(self, name: str, values: NDArray[Any]) -> Indices:
        parts, values = [np.zeros(0, np.int64)], np.sort(values)
        for run, offset in self._read_runs():
            order = run.id_order if name == "id" else run.digest_order
            positions = expand_ranges(*locate_values(run.blocks[name], values, order))
            parts.append(np.sort(order[positions]) + offset)
        return np.concatenate(parts)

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
