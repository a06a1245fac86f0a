"""New files that repeat rows of other files more often than the data explains.

Rows without an identifying column repeat by chance, and the same policy can have equal rows in
many months. Shared rows therefore count only if they exceed both what independent files could
share and what the dataset's other files share, and if they have the shape of a copy.
journal/repeated-rows.md derives the tests and has their error rates.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.difference import Difference, list_committed_names, match_globs
from fewround.datasets.equal_files import BlockPairs, find_compactions, find_equal_files
from fewround.datasets.hash_index import BlockDigest, HashIndex, expand_ranges, number_values
from fewround.datasets.independence import (
    FALSE_REFUSAL_PROBABILITY,
    REQUIRED_EVIDENCE,
    find_overlapping_files,
    measure_underdispersion,
)
from fewround.datasets.obstacles import create_obstacle
from fewround.datasets.small_files import find_contained_small_files
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle
from fewround.store.changelog import BlockTable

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


def check_repeated_rows(
    difference: Difference, committed: HashIndex, new: HashIndex
) -> Iterator[Obstacle]:
    """`committed` has at least the blocks that stay, at no lower a sampling rate than `new`."""
    blocks, key_columns = difference.blocks, difference.dataset.key_columns
    partners = find_repeats(blocks, committed, new, bool(key_columns))
    examples, named = [], []
    for key, others in partners.items():
        if not match_globs(difference.request.allow_repeats, list_committed_names(blocks[key])):
            names = ("itself" if other == key else blocks[other].path for other in others)
            paths = abbreviate_names(sorted(names), 3)
            examples.append(f"{blocks[key].path} (rows of {paths})")
            named += [key, *others]
    if examples:
        yield create_obstacle(
            "repeated_rows",
            paths=(path for key in set(named) for path in blocks[key].get_locations()),
            workers=(worker for key in set(named) for worker in blocks[key].holders),
            examples=examples,
            compared=f"the key ({', '.join(key_columns)})" if key_columns else "all columns",
        )


def find_repeats(
    blocks: BlockTable, committed: HashIndex, new: HashIndex, has_key: bool
) -> Partners:
    """Return the blocks of `new` that repeat rows of other `blocks`."""
    digests = {**committed.digests, **new.digests}
    pairs = list(find_equal_files(blocks, digests, new.block_ids, has_key))
    is_unique = bool((new.counts == 1).all()) and not committed.statistics.value_counts.any()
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
                    shared_pairs = _select_copies(matches, shared_pairs, is_unique)
                pairs += _find_contained_files(matches)
            pairs += shared_pairs
    if has_key or (is_unique and shared_share < _RARE_SHARE):
        is_identified = has_key or _has_identifier(digests.values())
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


def _match_samples(blocks: BlockTable, committed: HashIndex, new: HashIndex) -> _Matches:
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
