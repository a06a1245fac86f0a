"""The search of a hash index for repeated rows. journal/repeated-rows.md has its derivation."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import permutations
from typing import NamedTuple

import numpy as np

from fewround.hash_index.equal_files import (
    MINIMUM_DISTINCT_ROWS,
    find_equal_files,
    find_reloaded_files,
)
from fewround.hash_index.index import MAXIMUM_COPIES, BlockPairs, Comparison, HashIndex
from fewround.hash_index.runs import (
    Entries,
    concatenate_entries,
    locate_values,
    mark_members,
    merge_entries,
)
from fewround.hash_index.small_files import find_contained_small_files
from fewround.protocol.deliveries import RowIdentity
from fewround.protocol.hash_samples import HASH_LIMIT

_COLLISION_PROBABILITY = 1e-6  # that hash collisions alone refuse a commit
# Independent files share at most as many rows as they repeat themselves, on average. They share
# this many more than twice that number with a probability below 1e-11.
_SHARED_ROW_MARGIN = 50
# Of the smaller file's sampled rows. Aggregated files share some rows, and repeat none themselves.
_MINIMUM_OVERLAP_SHARE = 1 / 4
Partners = defaultdict[str, set[str]]  # by new block, the blocks that have some of its rows


class IdentityChoice(NamedTuple):
    identity: RowIdentity
    repeated_share: float  # of the sampled rows, those that have an equal one


def choose_row_identity(index: HashIndex) -> IdentityChoice:
    """Return "none" if most rows of `index` have an equal one, and otherwise "all_columns"."""
    single_count = repeated_count = value_count = 0
    for entries in index.iterate_partitions():
        is_repeated = entries.mark_shared() | (entries.counts > 1)
        single_count += int(np.count_nonzero(~is_repeated))
        repeated_count += int(entries.counts[is_repeated].sum())
        value_count += len(np.unique(entries.hashes[is_repeated]))
    # The sample can lack all of a few common values, so compare it with its expected size.
    expected_count = int(index.get_column("row_count").sum()) * index.maximum_hash / HASH_LIMIT
    if 2 * single_count < expected_count:
        return IdentityChoice("none", 1 - single_count / expected_count)
    if value_count <= count_collisions(index.entry_count**2 // 2, index.maximum_hash):
        return IdentityChoice("all_columns", 0.0)
    return IdentityChoice("all_columns", repeated_count / (repeated_count + single_count))


def find_repeats(
    comparison: Comparison,
    identity: RowIdentity | None,
    found_pairs: Iterable[tuple[str, str]] = (),
) -> Partners:
    """Return the new blocks that repeat rows.

    A key counts as "all_columns", since only its columns are hashed. None is for a commit that
    chooses the identity by rows that repeat: it refuses only what a second export leaves.
    Each of `found_pairs` is a new block, and a kept one in which a search has found its rows.
    """
    new, committed = comparison.new, comparison.committed
    partners: Partners = defaultdict(set)
    if not new.runs:
        return partners
    has_distinct_rows = identity == "all_columns"
    pairs = [
        *find_equal_files(comparison, has_distinct_rows),
        *find_reloaded_files(comparison, has_distinct_rows),
    ]
    if has_distinct_rows:
        repeated = _list_repeated_entries(comparison)
        pair_count = new.entry_count * (new.entry_count // 2 + committed.entry_count)
        if len(np.unique(repeated.hashes)) > count_collisions(pair_count, new.maximum_hash):
            pairs += _pair_entries(repeated, new.block_count)
        pairs += find_contained_small_files(comparison, repeated)
        for key, other_key in found_pairs:
            partners[key].add(other_key)
    elif identity is None:
        repeated = _list_repeated_entries(comparison)
        twins = _select_twins(repeated)
        pairs += _find_doubled_files(new, twins)
        copies = {block for block, _ in pairs}  # their originals repeat nothing
        pairs += filter(copies.isdisjoint, _find_overlapping_files(new, repeated, twins))
    blocks = np.unique(np.array(pairs, np.int64))
    block_ids = dict(zip(blocks.tolist(), comparison.get_ids(blocks), strict=True))
    for block, other in pairs:
        partners[block_ids[block]].add(block_ids[other])
    return partners


def count_collisions(pair_count: int, maximum_hash: int) -> int:
    """Return the most equal hashes that `pair_count` pairs of distinct rows can explain.

    Their number is Poisson, so it exceeds n with a probability below mean^(n + 1) / (n + 1)!.
    """
    mean = bound = pair_count / (maximum_hash + 1)
    collision_count = 0
    while bound > _COLLISION_PROBABILITY:
        collision_count += 1
        bound *= mean / (collision_count + 1)
    return collision_count


def _list_repeated_entries(comparison: Comparison) -> Entries:
    """Return the new and kept entries of each hash that a new row and another row have."""
    new, committed, parts = comparison.new, comparison.committed, []
    for entries in new.iterate_partitions():
        is_committed = mark_members(entries.hashes, comparison.kept_hashes)
        kept = committed.find_entries(np.unique(entries.hashes[is_committed]), MAXIMUM_COPIES)
        kept = kept.select(comparison.mark_kept(kept.blocks))
        is_repeated = entries.mark_shared() | (entries.counts > 1)
        is_repeated[is_committed] |= locate_values(kept.hashes, entries.hashes[is_committed])[1] > 0
        parts.append(
            merge_entries([entries.select(is_repeated), kept.shift_blocks(new.block_count)])
        )
    return concatenate_entries(parts)


def _pair_entries(repeated: Entries, new_count: int) -> BlockPairs:
    """Pair each new block with itself if its own rows repeat, and with blocks of the same hash."""
    hashes, blocks = repeated.hashes, repeated.blocks.astype(np.int64)
    codes = [blocks[repeated.counts > 1] * (2**32 + 1)]
    for distance in range(1, MAXIMUM_COPIES):
        is_pair = hashes[distance:] == hashes[:-distance]
        first, second = blocks[:-distance][is_pair], blocks[distance:][is_pair]
        codes += [np.unique(first << 32 | second), np.unique(second << 32 | first)]
    pairs = np.unique(np.concatenate(codes))
    yield from (divmod(code, 2**32) for code in pairs[pairs >> 32 < new_count].tolist())


def _select_twins(repeated: Entries) -> Entries:
    """Return the entries of the hashes that exactly two rows have."""
    starts, sizes = locate_values(repeated.hashes, repeated.hashes)
    totals = np.r_[0, np.cumsum(repeated.counts, dtype=np.int64)]
    return repeated.select(totals[starts + sizes] - totals[starts] == 2)


def _find_doubled_files(new: HashIndex, twins: Entries) -> BlockPairs:
    """Find the blocks of which every sampled row occurs exactly twice.

    An export that ran twice leaves them, so they are no evidence that rows may repeat.
    """
    twin_counts = np.bincount(twins.blocks, minlength=new.block_count)
    is_doubled = (twin_counts == new.get_column("size")) & (twin_counts >= MINIMUM_DISTINCT_ROWS)
    if is_doubled.any():
        yield from (pair for pair in _pair_entries(twins, new.block_count) if is_doubled[pair[0]])


def _find_overlapping_files(new: HashIndex, repeated: Entries, twins: Entries) -> BlockPairs:
    """Find two blocks that largely share `twins`, beyond what the other repeats explain.

    The others are the hashes that repeat within a block, or that over two blocks have.
    """
    pairs = np.sort(twins.blocks[twins.counts == 1].astype(np.int64).reshape(-1, 2))
    other_count = len(np.unique(repeated.hashes)) - len(pairs)
    codes, shared_counts = np.unique(pairs[:, 0] << 32 | pairs[:, 1], return_counts=True)
    sizes = new.get_column("size")
    smaller_sizes = np.minimum(sizes[codes >> 32], sizes[codes % 2**32])
    is_overlap = shared_counts > 2 * other_count + _SHARED_ROW_MARGIN
    is_overlap &= shared_counts >= _MINIMUM_OVERLAP_SHARE * smaller_sizes
    for code in codes[is_overlap].tolist():
        yield from permutations(divmod(code, 2**32), 2)
