"""New files that repeat rows of other files more often than the data explains.

Rows without an identifying column repeat by chance, and the same policy can have equal rows in
many months. Shared rows therefore count only if they exceed both what independent files could
share and what the dataset's other files share, and if they have the shape of a copy.
journal/repeated-rows.md derives the tests and has their error rates.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.difference import Difference
from fewround.datasets.equal_files import (
    find_compactions,
    find_equal_files,
    find_uncommitted_compactions,
)
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.hash_index import HashIndex, RepeatStatistics
from fewround.datasets.hash_runs import Indices
from fewround.datasets.independence import (
    FALSE_REFUSAL_PROBABILITY,
    REQUIRED_EVIDENCE,
    find_overlapping_files,
    measure_underdispersion,
)
from fewround.datasets.matches import BlockPairs, Comparison, Matches, match_samples
from fewround.datasets.obstacles import create_obstacle
from fewround.datasets.rewritten_files import find_rewritten_files
from fewround.datasets.small_files import find_contained_small_files
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle

_MINIMUM_MATCH_COUNT = 3  # fewer shared hashes can be collisions
_MAXIMUM_TESTED_COPIES = 4  # rows with more copies are common values, and carry little evidence
_COPIED_SHARE = 0.97  # a file is a copy if other files have this share of its rows
# If this share of all rows is in several files, they may be periods of one portfolio.
_RECURRING_SHARE = 0.75
_DOUBLED_SHARE = 0.9  # a file has its content twice if this share of its distinct rows repeats
# If a lower share of all rows is in two files, a small file's matches are not chance.
_RARE_SHARE = 0.01
# A file with fewer index entries can have all of them in another file by chance.
_MINIMUM_CONTAINED_SIZE = 100
# The index entries needed to conclude that rows are distinct.
_MINIMUM_REFERENCE_SIZE = 1000
# Rows count as distinct although up to this share of them has a duplicate. In freMTPL2, whose
# files overlap legitimately, the share is above 0.002.
_DUPLICATE_SHARE = 0.001
_OVERLAP_RATIO = 50  # of a copy's share of a delivery to the share of duplicates

Partners = defaultdict[str, set[str]]  # by new block, the blocks that have some of its rows


def check_repeated_rows(
    difference: Difference, comparison: Comparison, found_pairs: Iterable[tuple[str, str]] = ()
) -> Iterator[Obstacle]:
    """Each of `found_pairs` is a new block, and one in which a search has found its rows."""
    blocks, key_columns = difference.blocks, difference.dataset.key_columns
    partners = find_repeats(comparison, bool(key_columns), found_pairs)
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
            # An inferred type may have merged distinct texts of one file, such as 42 and 042.
            columns=key_columns if all(x == {key} for key, x in partners.items()) else (),
            compared=f"the key ({', '.join(key_columns)})" if key_columns else "all columns",
        )


def compute_required_match_count(
    committed: HashIndex, statistics: RepeatStatistics, has_key: bool
) -> int | None:
    """Return how many distinct rows show that a small file repeats `committed` ones.

    Return None if rows recur so often that a search would show nothing.
    """
    if has_key:
        return 1
    size, duplicate_count = committed.entry_count, sum(statistics.value_counts)
    is_distinct = size >= _MINIMUM_REFERENCE_SIZE and duplicate_count <= _DUPLICATE_SHARE * size
    return _MINIMUM_MATCH_COUNT if is_distinct else None


def find_repeats(
    comparison: Comparison, has_key: bool, found_pairs: Iterable[tuple[str, str]] = ()
) -> Partners:
    """Return the new blocks that repeat rows of other blocks of the next snapshot."""
    new, committed = comparison.new, comparison.committed
    matches = match_samples(comparison)
    pairs = [*find_equal_files(comparison, has_key), *_find_doubled_files(matches, has_key)]
    is_unique = not (matches.new.counts > 1).any() and not any(comparison.statistics.value_counts)
    duplicate_count = int(matches.repeated_counts.sum()) + sum(comparison.statistics.value_counts)
    is_distinct = duplicate_count <= _DUPLICATE_SHARE * matches.total_size
    has_identifier = _has_identifier(committed, new)
    shared_share = 0.0
    if (matches.block_counts > 1).any():
        shared_share = matches.count_entries(matches.block_counts > 1).sum() / matches.total_size
        shared_pairs = list(_list_partners(matches, _test_blocks(matches, has_key, is_unique)))
        if not has_key:
            shared_pairs += find_overlapping_files(matches)
            if shared_pairs and not has_identifier:
                overlap = matches.shared_counts.sum() / matches.sizes.sum()
                is_excess = overlap * matches.total_size >= _OVERLAP_RATIO * duplicate_count
                shared_pairs = _select_copies(matches, shared_pairs, is_distinct and is_excess)
            pairs += _find_contained_files(matches)
        pairs += shared_pairs
    partners: Partners = defaultdict(set)
    if has_key or (is_distinct and shared_share < _RARE_SHARE):
        for key, other_key in found_pairs:
            partners[key].add(other_key)
        minimum_count = 1 if has_key or (has_identifier and is_unique) else _MINIMUM_MATCH_COUNT
        pairs += find_contained_small_files(matches, minimum_count)
    if not (is_unique and new.entry_count):
        pairs += find_compactions(matches)
        pairs += find_uncommitted_compactions(comparison)
    pairs += find_rewritten_files(matches)
    blocks = np.unique(np.array(pairs, np.int64))
    block_ids = dict(zip(blocks.tolist(), comparison.get_ids(blocks), strict=True))
    for block, other in pairs:
        partners[block_ids[block]].add(block_ids[other])
    return partners


def _has_identifier(*indexes: HashIndex) -> bool:
    runs = [run for index in indexes for run in index.runs]
    return sum(2 * run.identifier_count - len(run.blocks) for run in runs) > 0


def _find_doubled_files(matches: Matches, has_key: bool) -> BlockPairs:
    """Pair a block with itself if its own rows repeat, although rows are known to be distinct."""
    comparison, counts = matches.comparison, matches.repeated_counts
    new, committed = comparison.new, comparison.committed
    if not counts.any():
        return
    duplicate_count = sum(comparison.statistics.value_counts)
    is_unique = committed.entry_count >= _MINIMUM_REFERENCE_SIZE and not duplicate_count
    if has_key:
        limits = np.where(_are_collisions_negligible(new, new), 1, _MINIMUM_MATCH_COUNT)
    else:
        share = 0 if is_unique and _has_identifier(committed) else _DOUBLED_SHARE
        limits = np.maximum(share * matches.sizes, _MINIMUM_MATCH_COUNT)
        # The reference is the committed files, and the new ones that are not doubled.
        size = committed.entry_count + matches.sizes[counts < limits].sum()
        duplicate_count += counts[counts < limits].sum()
        if not is_unique and (
            size < _MINIMUM_REFERENCE_SIZE or duplicate_count > _DUPLICATE_SHARE * size
        ):
            return
    yield from ((block, block) for block in np.flatnonzero(counts >= limits).tolist())


def _are_collisions_negligible(first: HashIndex, second: HashIndex) -> bool:
    pair_count = first.entry_count * (first.entry_count + second.entry_count)
    return pair_count < FALSE_REFUSAL_PROBABILITY * first.maximum_hash


def _select_copies(
    matches: Matches, pairs: list[tuple[int, int]], is_distinct: bool
) -> list[tuple[int, int]]:
    """Return the `pairs` that are copies, and not the same policies in another period."""
    comparison, committed = matches.comparison, matches.comparison.committed
    all_sizes, all_counts = matches.all_sizes, matches.count_entries(matches.block_counts > 1)
    # The share of the blocks without an unshared entry.
    shared_share = (all_counts == all_sizes).sum() + sum(x.unsampled_count for x in committed.runs)
    shared_share /= comparison.new.block_count + committed.block_count
    if len(dropped := committed.select_entries(comparison.dropped).hashes):
        # An unfinished overwrite shares more rows than the files that it has replaced.
        share = float(np.mean(committed.count_blocks(dropped) > 1))
        if _exceeds_share(matches.shared_counts.sum(), matches.sizes.sum(), share):
            return pairs
    elif (
        all_counts.sum() >= _RECURRING_SHARE * matches.total_size
        and shared_share < 1 - _DOUBLED_SHARE
    ):
        return []  # nearly every file has unshared rows, so the files are periods, not copies
    if is_distinct:
        return pairs
    # Rows that many other files have too are common values, unless one file has all of them.
    is_copied = 2 * matches.count_entries(matches.block_counts == 2) > all_sizes
    is_copied &= all_counts >= _COPIED_SHARE * all_sizes
    copied = set(matches.blocks[is_copied].tolist())
    shared = set(matches.blocks[all_counts == all_sizes].tolist())
    if 2 * shared_share > 1:  # all values are common, so an overlap is the only sign
        copied |= shared
    copied.update(_find_covered_files(matches, pairs, shared - copied))
    return [pair for pair in pairs if not copied.isdisjoint(pair)]


def _find_covered_files(
    matches: Matches, pairs: list[tuple[int, int]], candidates: set[int]
) -> Iterator[int]:
    """Yield the `candidates` whose rows are all in one of the files paired with them."""
    partners: defaultdict[int, set[int]] = defaultdict(set)
    for block, other in (*pairs, *(pair[::-1] for pair in pairs)):
        if block in candidates:
            partners[block].add(other)
    new, committed = matches.comparison.new, matches.comparison.committed
    blocks = np.fromiter(set(partners).union(*partners.values()), np.int64)
    hashes: defaultdict[int, set[int]] = defaultdict(set)
    for index, offset in ((new, 0), (committed, new.block_count)):
        entries = index.select_entries(blocks - offset).shift_blocks(offset)
        for block, value in zip(entries.blocks.tolist(), entries.hashes.tolist(), strict=True):
            hashes[block].add(value)
    for block, others in partners.items():
        if any(hashes[block] <= hashes[other] for other in others):
            yield block


def _find_contained_files(matches: Matches) -> BlockPairs:
    """Find a file that is spread over so many others that no overlap with one of them stands out.

    An overwrite in another order leaves such a file just after its start, and just before its end.
    """
    sizes, counts = matches.all_sizes, matches.count_entries(matches.block_counts > 1)
    shared_count = max(counts.sum(), matches.comparison.statistics.shared_count)
    if 2 * shared_count > matches.total_size:  # rows recur throughout the dataset
        return
    is_pair = (matches.block_counts == 2) & (matches.row_counts == 2)
    is_contained = (counts >= _COPIED_SHARE * sizes) & (2 * matches.count_entries(is_pair) > sizes)
    is_contained &= sizes >= _MINIMUM_CONTAINED_SIZE
    if is_contained.any():
        values, blocks = (array[is_pair[matches.entries[0]]] for array in matches.entries)
        pairs = blocks[np.lexsort((blocks, values))].reshape(-1, 2)  # the first block is new
        pairs = np.unique(pairs[is_contained[pairs].any(axis=1)], axis=0)
        yield from map(tuple, matches.blocks[pairs].tolist())


def _exceeds_share(shared_count: Indices, size: Indices, share: float) -> NDArray[np.bool_]:
    expected = 2 * share * size
    return np.asarray(shared_count > expected + 5 * np.sqrt(expected))


def _test_blocks(matches: Matches, has_key: bool, is_unique: bool) -> NDArray[np.bool_]:
    """Return whether each new block shares more rows than the data explains."""
    comparison, block_count = matches.comparison, len(matches.sizes)
    entry_block_counts = matches.block_counts[matches.value_indices]
    sizes, shared_counts = matches.sizes, matches.shared_counts
    match_count = int(np.count_nonzero(matches.block_counts > 1))
    committed_size, total_size = comparison.committed.entry_count, matches.total_size
    if has_key:
        is_exact = _are_collisions_negligible(comparison.new, comparison.committed)
        return (shared_counts > 0) & (is_exact or match_count >= _MINIMUM_MATCH_COUNT)

    # The share of rows that recur: in two committed files, or in three files with a new one.
    recurring_share = max(
        comparison.statistics.shared_count / max(committed_size, 1),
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


def _measure_excess(matches: Matches) -> tuple[NDArray[np.float64], float]:
    """Return the evidence against independent files: for each new block, and for all together."""
    new, block_count = matches.new, len(matches.sizes)
    entry_row_counts = matches.row_counts[matches.value_indices]
    block_evidence, delivery_evidence = np.zeros(block_count), 0.0
    for copy_count in range(2, _MAXIMUM_TESTED_COPIES + 1):
        is_value, is_entry = matches.row_counts == copy_count, entry_row_counts == copy_count
        committed_count = matches.comparison.statistics.value_counts[copy_count]
        value_count = np.count_nonzero(is_value) + committed_count
        if not is_value.any():
            continue
        # A row for each block and one for all of them; a column for each number of copies.
        table = np.zeros((block_count + 1, copy_count + 1))
        np.add.at(table, (new.blocks[is_entry], new.counts[is_entry]), 1)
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


def _list_partners(matches: Matches, is_repeated: NDArray[np.bool_]) -> BlockPairs:
    """Pair each block that `is_repeated` with the blocks that have many of its shared rows."""
    if not is_repeated.any():
        return
    block_count = len(matches.blocks)
    values, holders = matches.entries
    is_shared = matches.block_counts[values] > 1
    order = np.argsort(values[is_shared], kind="stable")
    values, holders = values[is_shared][order], holders[is_shared][order]
    pairs = []
    for distance in range(1, _MAXIMUM_TESTED_COPIES):
        is_pair = values[distance:] == values[:-distance]
        first, second = holders[:-distance][is_pair], holders[distance:][is_pair]
        pairs += [first * block_count + second, second * block_count + first]
    codes, counts = np.unique(np.concatenate(pairs), return_counts=True)
    blocks, others = np.divmod(codes, block_count)
    highest_counts = np.zeros(block_count, np.int64)
    np.maximum.at(highest_counts, blocks, counts)
    is_named = np.isin(blocks, np.flatnonzero(is_repeated)) & (8 * counts > highest_counts[blocks])
    named = matches.blocks[blocks[is_named]], matches.blocks[others[is_named]]
    yield from zip(named[0].tolist(), named[1].tolist(), strict=True)
