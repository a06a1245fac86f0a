"""The sampled hashes of a commit's new blocks that other rows have too.

The tests for repeated rows read only these and the totals of the index, so they take no time for
the committed blocks that share nothing with the delivery.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.hash_index import MAXIMUM_COPIES, HashIndex, RepeatStatistics
from fewround.datasets.hash_runs import Entries, Indices, concatenate_entries, number_values
from fewround.protocol.hash_samples import Hashes
from fewround.store.records import HeldBlock

# A new block, and one that has some of its rows. The committed blocks follow the new ones.
BlockPairs = Iterator[tuple[int, int]]


@dataclass(frozen=True)
class Comparison:
    """`committed` has at least the blocks that stay, at the sampling rate of `new`."""

    blocks: Mapping[str, HeldBlock]  # of the next snapshot
    committed: HashIndex
    statistics: RepeatStatistics  # of `committed`
    dropped: Indices  # the blocks of `committed` that do not stay
    new: HashIndex
    small_row_limit: int  # see `small_files`
    unindexed: Entries  # of the new blocks: at least their search hashes that `new` lacks

    def mark_kept(self, blocks: NDArray[np.integer[Any]]) -> NDArray[np.bool_]:
        return ~np.isin(blocks, self.dropped)

    def get_ids(self, blocks: Indices) -> list[str]:
        """Return the ids of ascending `blocks`, which are numbered as in `BlockPairs`."""
        new, committed = np.split(blocks, [blocks.searchsorted(self.new.block_count)])
        return self.new.get_ids(new) + self.committed.get_ids(committed - self.new.block_count)


@dataclass(frozen=True)
class Matches:
    """A *value* is a distinct hash of the new blocks that more than one row has."""

    comparison: Comparison
    new: Entries  # those with a value
    value_indices: Indices  # of each of them
    values: Hashes
    new_row_counts: Indices  # this and the next three arrays are indexed by value
    row_counts: Indices
    block_counts: Indices
    committed_counts: Indices  # the committed blocks with the value, whether or not they stay
    kept_values: Indices  # with `kept_blocks`, the committed entries that stay and have a value
    kept_blocks: NDArray[np.int32]

    @cached_property
    def sizes(self) -> Indices:
        return self.comparison.new.get_column("size").astype(np.int64)

    @cached_property
    def repeated_counts(self) -> Indices:
        """For each new block, the values that several of its own rows have."""
        return np.bincount(self.new.blocks[self.new.counts > 1], minlength=len(self.sizes))

    @cached_property
    def shared_counts(self) -> Indices:
        """For each new block, its values that another block has too."""
        is_shared = self.block_counts[self.value_indices] > 1
        return np.bincount(self.new.blocks[is_shared], minlength=len(self.sizes))

    @cached_property
    def blocks(self) -> Indices:
        """The new blocks, and the kept ones with a value, numbered as in `BlockPairs`."""
        new_count = len(self.sizes)
        return np.concatenate([np.arange(new_count), np.unique(self.kept_blocks) + new_count])

    @cached_property
    def entries(self) -> tuple[Indices, Indices]:
        """The value of each new or kept entry, and the index of its block in `blocks`."""
        kept = self.blocks.searchsorted(self.kept_blocks + len(self.sizes))
        return np.r_[self.value_indices, self.kept_values], np.r_[self.new.blocks, kept]

    @cached_property
    def all_sizes(self) -> Indices:
        """The size of each of `blocks`."""
        kept = self.blocks[len(self.sizes) :] - len(self.sizes)
        sizes: Indices = np.r_[self.sizes, self.comparison.committed.get_records(kept)["size"]]
        return sizes

    @property
    def total_size(self) -> int:
        return self.comparison.new.entry_count + self.comparison.committed.entry_count

    def count_entries(self, is_counted: NDArray[np.bool_]) -> Indices:
        """Return, for each of `blocks`, its entries whose value `is_counted`."""
        values, blocks = self.entries
        return np.bincount(blocks[is_counted[values]], minlength=len(self.blocks))


def match_samples(comparison: Comparison) -> Matches:
    committed, parts, count_parts = comparison.committed, [], []
    for entries in comparison.new.iterate_partitions():
        counts = committed.count_blocks(entries.hashes)
        is_repeated = entries.mark_shared() | (entries.counts > 1) | (counts > 0)
        parts.append(entries.select(is_repeated))
        count_parts.append(counts[is_repeated])
    new = concatenate_entries(parts)
    value_indices = number_values(new.hashes)
    is_first = np.diff(value_indices, prepend=-1) > 0
    values, committed_counts = new.hashes[is_first], np.concatenate(count_parts)[is_first]
    new_row_counts = np.bincount(value_indices, new.counts).astype(np.int64)
    kept = committed.find_entries(values[committed_counts > 0], MAXIMUM_COPIES)
    kept = kept.select(comparison.mark_kept(kept.blocks))
    kept_values = values.searchsorted(kept.hashes)
    kept_row_counts = np.bincount(kept_values, kept.counts, len(values)).astype(np.int64)
    return Matches(
        comparison,
        new,
        value_indices,
        values,
        new_row_counts,
        row_counts=new_row_counts + kept_row_counts,
        block_counts=np.bincount(value_indices) + np.bincount(kept_values, minlength=len(values)),
        committed_counts=committed_counts,
        kept_values=kept_values,
        kept_blocks=kept.blocks,
    )
