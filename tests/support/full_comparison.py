"""The search for repeated rows as one computation over all blocks: the oracle of the index's."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from functools import cached_property, reduce
from itertools import chain
from operator import attrgetter, or_
from posixpath import dirname
from typing import NamedTuple, Self

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.protocol.hash_samples import HASH_LIMIT, Hashes, HashSample
from fewround.store.records import HeldBlock

_BUCKETS_PER_ENTRY = 8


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


_MINIMUM_DISTINCT_ROWS = 16  # files with fewer can be equal by chance
_MAXIMUM_NAMED_COPIES = 8
_MAXIMUM_SEARCHED_OUTPUTS = 16  # in one directory, whose inputs are searched one by one

BlockPairs = Iterator[tuple[str, str]]  # a new block, and one that has some of its rows


def find_equal_files(
    blocks: Mapping[str, HeldBlock],
    digests: Mapping[str, BlockDigest],
    new_ids: Sequence[str],
    has_key: bool,
) -> BlockPairs:
    """Compare digests, which cover every row of a file of any size."""
    new_digests = {
        digests[key].digest for key in new_ids if has_key or _has_distinct_rows([digests[key]])
    }
    equal_ids: defaultdict[int, list[str]] = defaultdict(list)
    for key, entry in digests.items():
        if entry.digest in new_digests and key in blocks:
            equal_ids[entry.digest].append(key)
    for key in new_ids:
        copies = equal_ids[digests[key].digest][:_MAXIMUM_NAMED_COPIES]
        yield from ((key, other) for other in copies if other != key)


def find_compactions(
    blocks: Mapping[str, HeldBlock],
    digests: Mapping[str, BlockDigest],
    new_ids: Sequence[str],
) -> BlockPairs:
    """Find new files with exactly the rows of kept ones, even where every row is a common value.

    A merged file's digest is the sum of its inputs' digests. Inputs are searched among files that
    are adjacent by size, path or modification time.
    """
    is_new = set(new_ids).__contains__
    directories = {dirname(blocks[key].path) for key in new_ids}
    groups: defaultdict[str | None, list[HeldBlock]] = defaultdict(list)
    for block in blocks.values():
        if block.row_count:
            groups[None].append(block)
            if (directory := block.path.rpartition("/")[0]) in directories:
                groups[directory].append(block)
    for group in groups.values():
        outputs = [block.id for block in group if is_new(block.id)]
        candidates = [outputs]
        if 1 < len(outputs) <= _MAXIMUM_SEARCHED_OUTPUTS:
            candidates += [[key] for key in outputs]
        for attribute in ("row_count", "path", "modified_at"):
            ordered = [b.id for b in sorted(group, key=attrgetter(attribute)) if not is_new(b.id)]
            terms = np.array([0, *(digests[key].digest for key in ordered)], np.uint64)
            sums = np.cumsum(terms) % np.uint64(HASH_LIMIT)
            for keys in candidates:
                if not _has_distinct_rows([digests[key] for key in keys]):
                    continue
                total = np.uint64(sum(digests[key].digest for key in keys) % HASH_LIMIT)
                _, starts, stops = np.intersect1d(
                    (sums + total) % np.uint64(HASH_LIMIT), sums, return_indices=True
                )
                if len(starts) and starts[0] < stops[0]:
                    inputs = ordered[starts[0] : stops[0]]
                    yield from (
                        (key, other) for key in keys for other in inputs[:_MAXIMUM_NAMED_COPIES]
                    )


def _has_distinct_rows(digests: Sequence[BlockDigest]) -> bool:
    mask: int = reduce(or_, (digest.residue_mask for digest in digests), 0)
    return mask.bit_count() >= _MINIMUM_DISTINCT_ROWS


# A file with this expected sample size is not small: it is twice what `repeats.py` needs.
_SUFFICIENT_SAMPLE_SIZE = 200


def list_small_ids(blocks: Mapping[str, HeldBlock], maximum_hash: int) -> set[str]:
    row_limit = _SUFFICIENT_SAMPLE_SIZE * HASH_LIMIT // maximum_hash
    return {key for key, block in blocks.items() if 0 < block.row_count < row_limit}


def list_search_hashes(samples: Sequence[HashSample | BlockDigest]) -> Hashes:
    """Return the `lowest_hashes` of all `samples` in ascending order, with duplicates."""
    search_hashes = chain.from_iterable([sample.lowest_hashes for sample in samples])
    return np.sort(np.fromiter(search_hashes, np.uint64))


def add_found_hashes(
    samples: Mapping[str, HashSample], search_hashes: Hashes, maximum_hash: int
) -> dict[str, HashSample]:
    """Add the `search_hashes` in each sample to its `found_hashes`, and then truncate it."""
    results = {}
    for key, sample in samples.items():
        if len(search_hashes):
            hashes = sample.hashes[: sample.hashes.searchsorted(search_hashes[-1], "right")]
            found = hashes[search_hashes[search_hashes.searchsorted(hashes)] == hashes].tolist()
            sample = replace(sample, found_hashes=tuple(sorted({*found, *sample.found_hashes})))
        results[key] = sample.truncate(maximum_hash)
    return results


def find_contained_small_files(
    blocks: Mapping[str, HeldBlock],
    digests: Mapping[str, BlockDigest],
    new_ids: Sequence[str],
    minimum_count: int,
) -> BlockPairs:
    """Find files whose `lowest_hashes`, at least `minimum_count`, are all in other, new files."""
    finders: defaultdict[int, set[str]] = defaultdict(set)
    for key in new_ids:
        for row_hash in digests[key].found_hashes:
            finders[row_hash].add(key)
    for key, entry in digests.items() if finders else ():
        hashes = entry.lowest_hashes
        if len(hashes) >= minimum_count and hashes[0] in finders and key in blocks:
            holders = [finders.get(row_hash, set()) - {key} for row_hash in hashes]
            if all(holders):
                yield from ((holder, key) for holder in set().union(*holders))


FALSE_REFUSAL_PROBABILITY = 1e-6  # of each test
REQUIRED_EVIDENCE = -math.log(FALSE_REFUSAL_PROBABILITY)  # as a log likelihood ratio

_MAXIMUM_MATCH_COUNT = 2**20  # the commonest hashes are omitted to stay below this count
_REFERENCE_BLOCK_COUNT = 64
_RECURRING_BLOCK_SHARE = 0.1  # overlaps are accepted if this share of the files has one

Indices = NDArray[np.int64]


def measure_underdispersion(
    table: NDArray[np.float64],
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Fit a binomial to each row of frequencies. Return the evidence, and the fitted table."""
    trial_count = table.shape[1] - 1
    outcomes, totals = np.arange(trial_count + 1), table.sum(axis=1, keepdims=True)
    means = (table @ outcomes)[:, None] / totals
    probabilities = means / trial_count
    combinations = np.array([math.comb(trial_count, outcome) for outcome in outcomes])
    expected = totals * combinations * probabilities**outcomes
    expected *= (1 - probabilities) ** (trial_count - outcomes)
    ratios = np.divide(table, expected, out=np.ones_like(table), where=(table > 0) & (expected > 0))
    is_underdispersed = ((table - expected) @ outcomes**2) < 0
    return (table * np.log(ratios)).sum(axis=1) * is_underdispersed, expected


def find_overlapping_files(
    blocks: Mapping[str, HeldBlock], committed: HashIndex, new: HashIndex
) -> BlockPairs:
    """Test pairs of files, in which an overlap stands out even if most values are common."""
    is_new = np.ones(len(new.block_ids), np.bool_)
    new_pairs, kept_pairs = (_test_pairs(new, is_new, index) for index in (new, committed))
    is_kept = np.array([key in blocks for key in committed.block_ids], np.bool_)
    kept_pairs = kept_pairs[:, is_kept[kept_pairs[1]]]
    if not (new_pairs.size or kept_pairs.size):
        return
    # Rows recur if they overlap in three files, two of which are new, or in two committed ones.
    partner_counts = np.bincount(np.r_[new_pairs[0], kept_pairs[0]])
    recurring_count = int(np.count_nonzero(partner_counts[np.unique(new_pairs[0])] > 1))
    if recurring_count >= _RECURRING_BLOCK_SHARE * len(blocks):
        return
    is_reference = np.zeros(len(committed.block_ids), np.bool_)
    is_reference[:: len(is_reference) // _REFERENCE_BLOCK_COUNT + 1] = True
    recurring_count = len(np.unique(_test_pairs(committed, is_reference, committed)[0]))
    if recurring_count > _RECURRING_BLOCK_SHARE * np.count_nonzero(is_reference):
        return
    for pairs, index in ((new_pairs, new), (kept_pairs, committed)):
        yield from ((new.block_ids[i], index.block_ids[j]) for i, j in pairs.T.tolist())


def _test_pairs(first: HashIndex, is_tested: NDArray[np.bool_], second: HashIndex) -> Indices:
    """Return the overlapping blocks, as a row of indices into `first` and one into `second`."""
    entries = np.flatnonzero(is_tested[first.block_indices] & (first.counts == 1))
    starts = second.hashes.searchsorted(first.hashes[entries])
    sizes = second.hashes.searchsorted(first.hashes[entries], "right") - starts
    frequencies = np.bincount(sizes)
    totals = np.cumsum(frequencies * np.arange(len(frequencies)))
    sizes[sizes >= totals.searchsorted(_MAXIMUM_MATCH_COUNT, "right")] = 0
    matches = expand_ranges(starts, sizes)
    codes = np.repeat(first.block_indices[entries].astype(np.int64), sizes) * len(second.block_ids)
    codes += second.block_indices[matches]
    codes, counts = np.unique(codes[second.counts[matches] == 1], return_counts=True)
    pairs = np.stack(np.divmod(codes, max(len(second.block_ids), 1)))
    is_candidate = (counts > REQUIRED_EVIDENCE) & ((first is not second) | (pairs[0] != pairs[1]))
    pairs, counts = pairs[:, is_candidate], counts[is_candidate]
    if not pairs.size:
        return pairs
    twin_counts = [
        np.bincount(index.block_indices[index.counts == 2], minlength=len(index.block_ids))[row]
        for index, row in zip((first, second), pairs, strict=True)
    ]
    table = np.column_stack([twin_counts[0], counts, twin_counts[1]]).astype(float)
    test_count = len(first.block_ids) * len(second.block_ids)
    return pairs[:, measure_underdispersion(table)[0] > REQUIRED_EVIDENCE + math.log(test_count)]


_MINIMUM_MATCH_COUNT = 3  # fewer shared hashes can be collisions
_MAXIMUM_TESTED_COPIES = 4  # rows with more copies are common values, and carry little evidence
_MAXIMUM_EXPANDED_ENTRIES = 8  # of one hash in the committed index
_COPIED_SHARE = 0.97  # a file is a copy if other files have this share of its rows
# If this share of all rows is in several files, they may be periods of one portfolio.
_RECURRING_SHARE = 0.75
_DOUBLED_SHARE = 0.9  # a file has its content twice if this share of its distinct rows repeats
# If a lower share of all rows is in two files, a small file's matches are not chance.
_RARE_SHARE = 0.01
# A file with fewer index entries can have all of them in another file by chance.
_MINIMUM_CONTAINED_SIZE = 100
# The committed index entries needed to conclude that rows are distinct.
_MINIMUM_REFERENCE_SIZE = 1000

Counts = NDArray[np.int64]
Partners = defaultdict[str, set[str]]  # by new block, the blocks that have some of its rows


@dataclass(frozen=True)
class _Matches:
    """The distinct hashes of the new blocks, called values, with their copies in kept blocks."""

    new: HashIndex
    committed: HashIndex
    value_indices: Counts  # of each entry of `new`
    new_row_counts: Counts  # this and the next two arrays are indexed by value
    row_counts: Counts
    block_counts: Counts
    kept_values: Counts  # with `kept_blocks`, the entries of `committed` that have a value
    kept_blocks: NDArray[np.int32]
    is_kept: NDArray[np.bool_]  # by block of `committed`

    @cached_property
    def sizes(self) -> Counts:
        return np.bincount(self.new.block_indices, minlength=len(self.new.block_ids))

    @cached_property
    def shared_counts(self) -> Counts:
        """For each new block, its values that another block has too."""
        is_shared = self.block_counts[self.value_indices] > 1
        return np.bincount(self.new.block_indices[is_shared], minlength=len(self.new.block_ids))

    @cached_property
    def entries(self) -> tuple[Counts, Counts]:
        """The value and the block of each entry. The committed blocks follow the new ones."""
        blocks = np.r_[self.new.block_indices, self.kept_blocks + len(self.new.block_ids)]
        return np.r_[self.value_indices, self.kept_values], blocks.astype(np.int64)

    @cached_property
    def all_sizes(self) -> Counts:
        """The sizes of the new and then the committed blocks, at the sampling rate of `new`."""
        committed = self.committed
        indices = committed.block_indices[: committed.count_entries(self.new.maximum_hash)]
        return np.concatenate([self.sizes, np.bincount(indices, minlength=len(self.is_kept))])

    def count_entries(self, is_counted: NDArray[np.bool_]) -> Counts:
        """Return, in the order of `all_sizes`, each block's entries whose value `is_counted`."""
        values, blocks = self.entries
        return np.bincount(blocks[is_counted[values]], minlength=len(self.all_sizes))

    @property
    def sample_ratio(self) -> float:
        """The factor that scales counts of `committed` to the sampling rate of `new`."""
        return self.new.maximum_hash / self.committed.maximum_hash


def find_repeats(
    blocks: Mapping[str, HeldBlock], committed: HashIndex, new: HashIndex, has_key: bool
) -> Partners:
    """Return the blocks of `new` that repeat rows of other `blocks`."""
    digests = {**committed.digests, **new.digests}
    pairs = list(find_equal_files(blocks, digests, new.block_ids, has_key))
    is_unique = bool((new.counts == 1).all()) and not committed.statistics.value_counts.any()
    duplicate_count = (new.counts > 1).sum() + committed.statistics.value_counts.sum()
    is_distinct = duplicate_count <= 0.001 * (len(new.hashes) + len(committed.hashes))
    shared_share = 0.0
    if len(new.hashes):
        pairs += _find_doubled_files(committed, new, has_key)
        matches = _match_samples(blocks, committed, new)
        if (matches.block_counts > 1).any():
            shared_share = matches.count_entries(matches.block_counts > 1).sum()
            shared_share /= matches.all_sizes.sum()
            shared_pairs = list(_list_partners(matches, _test_blocks(matches, has_key, is_unique)))
            if not has_key:
                shared_pairs += find_overlapping_files(blocks, committed, new)
                if shared_pairs and not _has_identifier(digests.values()):
                    overlap = matches.shared_counts.sum() / len(new.hashes)
                    size = len(new.hashes) + len(committed.hashes)
                    is_excess = overlap * size >= 50 * duplicate_count
                    shared_pairs = _select_copies(matches, shared_pairs, is_distinct and is_excess)
                pairs += _find_contained_files(matches)
            pairs += shared_pairs
    if has_key or (is_distinct and shared_share < _RARE_SHARE):
        is_identified = has_key or (is_unique and _has_identifier(digests.values()))
        minimum_count = 1 if is_identified else _MINIMUM_MATCH_COUNT
        pairs += find_contained_small_files(blocks, digests, new.block_ids, minimum_count)
    if new.block_ids and not (is_unique and len(new.hashes)):
        pairs += find_compactions(blocks, digests, new.block_ids)
    partners: Partners = defaultdict(set)
    for key, other in pairs:
        partners[key].add(other)
    return partners


def _has_identifier(digests: Collection[BlockDigest]) -> bool:
    return 2 * sum(digest.has_identifier for digest in digests) > len(digests)


def _find_doubled_files(committed: HashIndex, new: HashIndex, has_key: bool) -> BlockPairs:
    """Pair a block with itself if its own rows repeat, although rows are known to be distinct."""
    counts = np.bincount(new.block_indices[new.counts > 1], minlength=len(new.block_ids))
    if not counts.any():
        return
    if has_key:
        limits = np.where(_are_collisions_negligible(new, new), 1, _MINIMUM_MATCH_COUNT)
    elif len(committed.hashes) < _MINIMUM_REFERENCE_SIZE or committed.statistics.value_counts.any():
        limits = np.maximum(_DOUBLED_SHARE * new.statistics.sizes, _MINIMUM_MATCH_COUNT)
        others = new.counts[(counts < limits)[new.block_indices]]
        size = len(committed.hashes) + len(others)
        duplicate_count = committed.statistics.value_counts.sum() + (others > 1).sum()
        if size < _MINIMUM_REFERENCE_SIZE or duplicate_count > 0.001 * size:
            return
    else:
        share = 0 if _has_identifier(committed.digests.values()) else _DOUBLED_SHARE
        limits = np.maximum(share * new.statistics.sizes, _MINIMUM_MATCH_COUNT)
    yield from ((new.block_ids[index],) * 2 for index in np.flatnonzero(counts >= limits))


def _are_collisions_negligible(first: HashIndex, second: HashIndex) -> bool:
    pair_count = len(first.hashes) * (len(first.hashes) + len(second.hashes))
    return pair_count < FALSE_REFUSAL_PROBABILITY * first.maximum_hash


def _select_copies(
    matches: _Matches, pairs: list[tuple[str, str]], is_unique: bool
) -> list[tuple[str, str]]:
    """Return the `pairs` that are copies, and not the same policies in another period."""
    new, committed = matches.new, matches.committed
    sizes, shared_counts = matches.sizes, matches.shared_counts
    all_sizes, all_counts = matches.all_sizes, matches.count_entries(matches.block_counts > 1)
    if dropped_size := committed.statistics.sizes[~matches.is_kept].sum():
        # An unfinished overwrite shares more rows than the files that it has replaced.
        share = committed.statistics.shared_counts[~matches.is_kept].sum() / dropped_size
        if _exceeds_share(shared_counts.sum(), sizes.sum(), share):
            return pairs
    elif all_counts.sum() >= _RECURRING_SHARE * all_sizes.sum() and (
        np.mean(all_counts == all_sizes) < 1 - _DOUBLED_SHARE
    ):
        return []  # nearly every file has unshared rows, so the files are periods, not copies
    if is_unique:
        return pairs
    block_ids = new.block_ids + committed.block_ids
    # Rows that many other files have too are common values, unless one file has all of them.
    is_copied = 2 * matches.count_entries(matches.block_counts == 2) > all_sizes
    is_copied &= all_counts >= _COPIED_SHARE * all_sizes
    copied = {block_ids[index] for index in np.flatnonzero(is_copied)}
    shared = {block_ids[index] for index in np.flatnonzero(all_counts == all_sizes)}
    if 2 * len(shared) > len(block_ids):  # all values are common, so an overlap is the only sign
        copied |= shared
    copied.update(_find_covered_files(matches, pairs, shared - copied))
    return [pair for pair in pairs if not copied.isdisjoint(pair)]


def _find_covered_files(
    matches: _Matches, pairs: list[tuple[str, str]], candidates: set[str]
) -> Iterator[str]:
    """Yield the `candidates` whose rows are all in one of the files paired with them."""
    partners: Partners = defaultdict(set)
    for key, other in (*pairs, *(pair[::-1] for pair in pairs)):
        if key in candidates:
            partners[key].add(other)
    keys, limit = set(partners).union(*partners.values()), matches.new.maximum_hash
    hashes = matches.committed.group_hashes(keys, limit) | matches.new.group_hashes(keys, limit)
    for key, others in partners.items():
        if any(hashes[key] <= hashes[other] for other in others):
            yield key


def _find_contained_files(matches: _Matches) -> BlockPairs:
    """Find a file that is spread over so many others that no overlap with one of them stands out.

    An overwrite in another order leaves such a file just after its start, and just before its end.
    """
    sizes, counts = matches.all_sizes, matches.count_entries(matches.block_counts > 1)
    shared_count = max(
        counts.sum(), matches.committed.statistics.shared_counts.sum() * matches.sample_ratio
    )
    if 2 * shared_count > sizes.sum():  # rows recur throughout the dataset
        return
    is_pair = (matches.block_counts == 2) & (matches.row_counts == 2)
    is_contained = (counts >= _COPIED_SHARE * sizes) & (2 * matches.count_entries(is_pair) > sizes)
    is_contained &= sizes >= _MINIMUM_CONTAINED_SIZE
    if is_contained.any():
        values, blocks = (array[is_pair[matches.entries[0]]] for array in matches.entries)
        pairs = blocks[np.lexsort((blocks, values))].reshape(-1, 2)  # the first block is new
        block_ids = matches.new.block_ids + matches.committed.block_ids
        for first, second in np.unique(pairs[is_contained[pairs].any(axis=1)], axis=0).tolist():
            yield block_ids[first], block_ids[second]


def _exceeds_share(shared_count: Counts, size: Counts, share: float) -> NDArray[np.bool_]:
    expected = 2 * share * size
    return np.asarray(shared_count > expected + 5 * np.sqrt(expected))


def _match_samples(
    blocks: Mapping[str, HeldBlock], committed: HashIndex, new: HashIndex
) -> _Matches:
    value_indices = number_values(new.hashes)
    values = np.empty(value_indices[-1] + 1, np.uint64)
    values[value_indices] = new.hashes
    new_row_counts = np.bincount(value_indices, new.counts).astype(np.int64)
    found, starts = committed.find_hashes(values)
    sizes = committed.hashes.searchsorted(values[found], "right") - starts
    sizes = np.minimum(sizes, _MAXIMUM_EXPANDED_ENTRIES)
    entries = expand_ranges(starts, sizes)
    is_kept_block = np.array([key in blocks for key in committed.block_ids], np.bool_)
    is_kept = is_kept_block[committed.block_indices[entries]]
    kept_values, entries = np.repeat(found, sizes)[is_kept], entries[is_kept]
    kept_row_counts = np.bincount(kept_values, committed.counts[entries], len(values))
    return _Matches(
        new,
        committed,
        value_indices,
        new_row_counts,
        row_counts=new_row_counts + kept_row_counts.astype(np.int64),
        block_counts=np.bincount(value_indices) + np.bincount(kept_values, minlength=len(values)),
        kept_values=kept_values,
        kept_blocks=committed.block_indices[entries],
        is_kept=is_kept_block,
    )


def _test_blocks(matches: _Matches, has_key: bool, is_unique: bool) -> NDArray[np.bool_]:
    """Return whether each new block shares more rows than the data explains."""
    new, block_count = matches.new, len(matches.new.block_ids)
    entry_block_counts = matches.block_counts[matches.value_indices]
    sizes, shared_counts = matches.sizes, matches.shared_counts
    match_count = int(np.count_nonzero(matches.block_counts > 1))
    committed_size = len(matches.committed.hashes) * matches.sample_ratio
    total_size = committed_size + len(new.hashes)
    if has_key:
        is_exact = _are_collisions_negligible(new, matches.committed)
        return (shared_counts > 0) & (is_exact or match_count >= _MINIMUM_MATCH_COUNT)

    # The share of rows that recur: in two committed files, or in three files with a new one.
    recurring_share = max(
        matches.committed.statistics.shared_counts.sum() / max(len(matches.committed.hashes), 1),
        np.count_nonzero(entry_block_counts > 2) / total_size,
    )
    block_evidence, delivery_evidence = _measure_excess(matches)
    if is_unique and match_count >= _MINIMUM_MATCH_COUNT:
        # A chance repeat would as well lie within one new file, or among the committed ones.
        other_share = (committed_size**2 + np.square(sizes, dtype=float).sum()) / total_size**2
        evidence = -match_count * math.log1p(-min(other_share, 1 - 1e-9))
        # With 1.5, `REQUIRED_EVIDENCE` is a probability of 1e-4.
        delivery_evidence = max(delivery_evidence, 1.5 * evidence)
    is_repeated = block_evidence > REQUIRED_EVIDENCE + math.log(block_count)
    if delivery_evidence > REQUIRED_EVIDENCE:
        is_repeated |= 2 * shared_counts * sizes.sum() >= sizes * shared_counts.sum()
    is_repeated &= _exceeds_share(shared_counts, sizes, recurring_share)
    return is_repeated


def _measure_excess(matches: _Matches) -> tuple[NDArray[np.float64], float]:
    """Return the evidence against independent files: for each new block, and for all together."""
    new, block_count = matches.new, len(matches.new.block_ids)
    entry_row_counts = matches.row_counts[matches.value_indices]
    block_evidence, delivery_evidence = np.zeros(block_count), 0.0
    for copy_count in range(2, _MAXIMUM_TESTED_COPIES + 1):
        is_value, is_entry = matches.row_counts == copy_count, entry_row_counts == copy_count
        committed_count = matches.committed.statistics.value_counts[copy_count]
        value_count = np.count_nonzero(is_value) + committed_count * matches.sample_ratio
        if not is_value.any():
            continue
        # A row for each block and one for all of them; a column for each number of copies.
        table = np.zeros((block_count + 1, copy_count + 1))
        np.add.at(table, (new.block_indices[is_entry], new.counts[is_entry]), 1)
        table[-1] = np.bincount(matches.new_row_counts[is_value], minlength=copy_count + 1)
        table[:, 0] = value_count - table.sum(axis=1)
        evidence, expected = measure_underdispersion(table)
        block_evidence = np.maximum(block_evidence, evidence[:-1])
        # With many blocks, the expected repeats within each are too few to test, so test the sum.
        total, expected_total = table[:-1, 2:].sum(), expected[:-1, 2:].sum() / 2
        if total < expected_total:
            deficit = expected_total - total + total * math.log(max(total, 1) / expected_total)
            delivery_evidence = max(delivery_evidence, deficit)
        delivery_evidence = max(delivery_evidence, float(evidence[-1]))
    return block_evidence, delivery_evidence


def _list_partners(matches: _Matches, is_repeated: NDArray[np.bool_]) -> BlockPairs:
    """Pair each block that `is_repeated` with the blocks that have many of its shared rows."""
    if not is_repeated.any():
        return
    block_ids = matches.new.block_ids + matches.committed.block_ids
    values, holders = matches.entries
    is_shared = matches.block_counts[values] > 1
    order = np.argsort(values[is_shared], kind="stable")
    values, holders = values[is_shared][order], holders[is_shared][order]
    pairs = []
    for distance in range(1, _MAXIMUM_TESTED_COPIES):
        is_pair = values[distance:] == values[:-distance]
        first, second = holders[:-distance][is_pair], holders[distance:][is_pair]
        pairs += [first * len(block_ids) + second, second * len(block_ids) + first]
    codes, counts = np.unique(np.concatenate(pairs), return_counts=True)
    blocks, others = np.divmod(codes, len(block_ids))
    highest_counts = np.zeros(len(block_ids), np.int64)
    np.maximum.at(highest_counts, blocks, counts)
    is_named = np.isin(blocks, np.flatnonzero(is_repeated)) & (8 * counts > highest_counts[blocks])
    for block, other in zip(blocks[is_named].tolist(), others[is_named].tolist(), strict=True):
        yield block_ids[block], block_ids[other]
