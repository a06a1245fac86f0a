"""The hash samples of many blocks, merged in the order of their hashes."""

import math
from collections.abc import Mapping, Set
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fewround.protocol.hash_samples import HASH_LIMIT, Hashes, HashSample

# Repeating m of N rows whose residuals average one standard deviation moves an estimate by
# m / sqrt(N) standard errors. This rate samples 10 of the rows that move it by 0.1.
_SAMPLED_ROWS_PER_ROOT = 100
_MINIMUM_SAMPLED_ROWS = 2**18
_BUCKETS_PER_ENTRY = 8


def compute_maximum_hash(row_count: int) -> int:
    """Return the hash up to which a snapshot of `row_count` rows must be sampled."""
    sampled_count = max(_SAMPLED_ROWS_PER_ROOT * math.isqrt(row_count), _MINIMUM_SAMPLED_ROWS)
    return min(HASH_LIMIT * sampled_count // max(row_count, 1), HASH_LIMIT - 1)


class BlockDigest(NamedTuple):
    digest: int
    residue_mask: int
    has_identifier: bool
    lowest_hashes: tuple[int, ...]
    found_hashes: tuple[int, ...]


class RepeatStatistics(NamedTuple):
    """How often the rows of an index repeat."""

    value_counts: NDArray[np.int64]  # at index n, the distinct hashes that have n > 1 rows
    sizes: NDArray[np.int64]  # the entries of each block
    shared_counts: NDArray[np.int64]  # those whose hash is also in another block


@dataclass(frozen=True)
class HashIndex:
    """An entry is a hash in a block. Arrays have one element for each entry, and are constant."""

    maximum_hash: int
    hashes: Hashes  # ascending
    counts: NDArray[np.uint8]
    block_indices: NDArray[np.int32]  # into `block_ids`
    block_ids: list[str]
    digests: Mapping[str, BlockDigest]  # by block id

    @classmethod
    def from_samples(cls, samples: Mapping[str, HashSample], maximum_hash: int) -> Self:
        """Index `samples`, by block id, up to the lowest of their maxima and `maximum_hash`."""
        maximum_hash = min([maximum_hash, *(sample.maximum_hash for sample in samples.values())])
        parts = [sample.truncate(maximum_hash) for sample in samples.values()]
        hashes = np.frombuffer(b"".join(part.packed_hashes for part in parts), "<u8")
        counts = np.frombuffer(b"".join(part.packed_counts for part in parts), np.uint8)
        sizes = np.array([len(part.packed_counts) for part in parts], np.int64)
        block_indices = np.repeat(np.arange(len(parts), dtype=np.int32), sizes)
        order = np.argsort(hashes, kind="stable")  # merges the sorted runs
        digests = {
            key: BlockDigest(
                s.digest, s.residue_mask, s.has_identifier, s.lowest_hashes, s.found_hashes
            )
            for key, s in samples.items()
        }
        return cls(
            maximum_hash, hashes[order], counts[order], block_indices[order], [*samples], digests
        )

    def merge(self, other: Self, retained_ids: Set[str]) -> Self:
        """Return this index's blocks that are in `retained_ids`, and the new blocks of `other`."""
        maximum_hash = min(self.maximum_hash, other.maximum_hash)
        is_retained = np.array([key in retained_ids for key in self.block_ids], np.bool_)
        block_ids = [key for key in self.block_ids if key in retained_ids]
        size, other_size = self.count_entries(maximum_hash), other.count_entries(maximum_hash)
        is_kept = is_retained[self.block_indices[:size]]
        hashes = self.hashes[:size][is_kept]
        renumbered = np.cumsum(is_retained, dtype=np.int32) - 1
        block_indices = renumbered[self.block_indices[:size][is_kept]]
        positions = hashes.searchsorted(other.hashes[:other_size])
        return type(self)(
            maximum_hash,
            np.insert(hashes, positions, other.hashes[:other_size]),
            np.insert(self.counts[:size][is_kept], positions, other.counts[:other_size]),
            np.insert(block_indices, positions, other.block_indices[:other_size] + len(block_ids)),
            block_ids + other.block_ids,
            {key: self.digests[key] for key in block_ids} | dict(other.digests),
        )

    def count_entries(self, maximum_hash: int) -> int:
        return int(self.hashes.searchsorted(np.uint64(maximum_hash), "right"))

    def group_hashes(self, block_ids: Set[str], maximum_hash: int) -> dict[str, set[int]]:
        """Return the hashes up to `maximum_hash` of each of `block_ids` that the index has."""
        groups: dict[str, set[int]] = {key: set() for key in block_ids & self.digests.keys()}
        if groups:
            is_named = np.array([key in groups for key in self.block_ids], np.bool_)
            indices = self.block_indices[: self.count_entries(maximum_hash)]
            entries = np.flatnonzero(is_named[indices])
            hashes = self.hashes[entries].tolist()
            for index, value in zip(indices[entries].tolist(), hashes, strict=True):
                groups[self.block_ids[index]].add(value)
        return groups

    def find_hashes(self, hashes: Hashes) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the indices of the ascending `hashes` that occur, and their first entries."""
        buckets = (hashes // self._bucket_width).astype(np.int64)
        is_occupied = self.occupied_buckets[buckets >> 3] >> (buckets & 7) & 1
        candidates = np.flatnonzero(is_occupied)
        starts = np.minimum(self.hashes.searchsorted(hashes[candidates]), len(self.hashes) - 1)
        is_found = self.hashes[starts] == hashes[candidates]
        return candidates[is_found], starts[is_found]

    @property
    def _bucket_width(self) -> np.uint64:
        return np.uint64(self.maximum_hash // (_BUCKETS_PER_ENTRY * len(self.hashes) + 1) + 1)

    @cached_property
    def occupied_buckets(self) -> NDArray[np.uint8]:
        """Whether each interval of hashes has an entry. It avoids most searches in `hashes`."""
        is_occupied = np.zeros(_BUCKETS_PER_ENTRY * len(self.hashes) + 1, np.bool_)
        is_occupied[(self.hashes // self._bucket_width).view(np.int64)] = True
        return np.packbits(is_occupied, bitorder="little")

    @cached_property
    def statistics(self) -> RepeatStatistics:
        is_equal = self.hashes[1:] == self.hashes[:-1]
        is_shared = np.zeros(len(self.hashes), np.bool_)
        is_shared[1:] = is_equal
        is_shared[:-1] |= is_equal
        repeated = np.flatnonzero(is_shared | (self.counts > 1))
        totals = np.bincount(number_values(self.hashes[repeated]), self.counts[repeated])
        value_counts = np.bincount(np.minimum(totals, 255).astype(np.int64), minlength=256)
        sizes = np.bincount(self.block_indices, minlength=len(self.block_ids))
        shared_counts = np.bincount(self.block_indices[is_shared], minlength=len(self.block_ids))
        return RepeatStatistics(value_counts, sizes, shared_counts)


def number_values(hashes: Hashes) -> NDArray[np.int64]:
    """Return the rank of each of the ascending `hashes` among the distinct ones."""
    ranks = np.zeros(len(hashes), np.int64)
    np.cumsum(hashes[1:] != hashes[:-1], out=ranks[1:])
    return ranks


def expand_ranges(starts: NDArray[np.int64], sizes: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the concatenation of `range(start, start + size)` for each start and size."""
    indices = np.repeat(starts - (np.cumsum(sizes) - sizes), sizes)
    indices += np.arange(len(indices))
    return indices


EMPTY_INDEX = HashIndex.from_samples({}, HASH_LIMIT - 1)
