"""New files that repeat rows of other files more often than the data explains.

Rows without an identifying column repeat by chance, and the same policy can have equal rows in
many months. Shared rows therefore count only if they exceed both what independent files could
share, given the repeats within files, and what the dataset's other files share.
journal/repeated-rows.md derives the tests and has their error rates.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.difference import Difference, list_committed_names, match_globs
from fewround.datasets.equal_files import find_compactions, find_equal_files
from fewround.datasets.independence import (
    FALSE_REFUSAL_PROBABILITY,
    REQUIRED_EVIDENCE,
    find_overlapping_files,
    measure_underdispersion,
)
from fewround.datasets.obstacles import create_obstacle
from fewround.datasets.sample_index import SampleIndex, expand_ranges, number_values
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle
from fewround.store.changelog import BlockTable

_MINIMUM_MATCH_COUNT = 3  # fewer can be collisions of the hash function
_MAXIMUM_TESTED_COPIES = 4  # rows with more copies are common values, and carry little evidence
_MAXIMUM_EXPANDED_ENTRIES = 8  # of one hash in the committed index

Counts = NDArray[np.int64]
Partners = defaultdict[str, set[str]]  # by new block, the blocks that have some of its rows


@dataclass(frozen=True)
class _Matches:
    """The distinct hashes of the new blocks, called values, with their copies in kept blocks."""

    new: SampleIndex
    committed: SampleIndex
    value_indices: Counts  # of each entry of `new`
    new_row_counts: Counts  # by value, like the next two
    row_counts: Counts
    block_counts: Counts
    kept_values: Counts  # with `kept_blocks`, the entries of `committed` that have a value
    kept_blocks: NDArray[np.int32]

    @property
    def sample_ratio(self) -> float:
        """The factor that scales counts of `committed` to the sampling rate of `new`."""
        return self.new.maximum_hash / self.committed.maximum_hash


def check_repeated_rows(
    difference: Difference, committed: SampleIndex, new: SampleIndex
) -> Iterator[Obstacle]:
    """`committed` has at least the blocks that stay, at no lower a sampling rate than `new`."""
    blocks, key_columns = difference.blocks, difference.dataset.key_columns
    partners = find_repeats(blocks, committed, new, bool(key_columns))
    examples, named = [], []
    for key, others in partners.items():
        if not match_globs(difference.request.allow_repeats, list_committed_names(blocks[key])):
            paths = abbreviate_names(sorted(blocks[other].path for other in others), 3)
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
    blocks: BlockTable, committed: SampleIndex, new: SampleIndex, has_key: bool
) -> Partners:
    """Return the blocks of `new` that repeat rows of other `blocks`."""
    partners: Partners = defaultdict(set)
    digests = {**committed.digests, **new.digests}
    pairs = list(find_equal_files(blocks, digests, new.block_ids, has_key))
    is_unique = False
    if len(new.hashes):
        matches = _match_samples(blocks, committed, new)
        is_unique = new.counts.max() == 1 and not committed.statistics.value_counts.any()
        if (matches.block_counts > 1).any():
            _add_partners(partners, matches, _test_blocks(matches, has_key, is_unique))
            if not has_key:
                pairs += find_overlapping_files(blocks, committed, new)
    if new.block_ids and not is_unique:
        pairs += find_compactions(blocks, digests, new.block_ids)
    for key, other in pairs:
        partners[key].add(other)
    return partners


def _match_samples(blocks: BlockTable, committed: SampleIndex, new: SampleIndex) -> _Matches:
    value_indices = number_values(new.hashes)
    values = np.empty(value_indices[-1] + 1, np.uint64)
    values[value_indices] = new.hashes
    new_row_counts = np.bincount(value_indices, new.counts).astype(np.int64)
    starts = committed.hashes.searchsorted(values)
    found = np.flatnonzero(starts < len(committed.hashes))
    found = found[committed.hashes[starts[found]] == values[found]]
    sizes = committed.hashes.searchsorted(values[found], "right") - starts[found]
    sizes = np.minimum(sizes, _MAXIMUM_EXPANDED_ENTRIES)
    entries = expand_ranges(starts[found], sizes)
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
    )


def _test_blocks(matches: _Matches, has_key: bool, is_unique: bool) -> NDArray[np.bool_]:
    """Return whether each new block shares more rows than the data explains."""
    new, block_count = matches.new, len(matches.new.block_ids)
    entry_block_counts = matches.block_counts[matches.value_indices]
    sizes = np.bincount(new.block_indices, minlength=block_count)
    shared_counts = np.bincount(new.block_indices[entry_block_counts > 1], minlength=block_count)
    match_count = int(np.count_nonzero(matches.block_counts > 1))
    committed_size = len(matches.committed.hashes) * matches.sample_ratio
    total_size = committed_size + len(new.hashes)
    if has_key:
        collision_probability = len(new.hashes) * total_size / new.maximum_hash
        is_exact = collision_probability < FALSE_REFUSAL_PROBABILITY
        return (shared_counts > 0) & (is_exact or match_count >= _MINIMUM_MATCH_COUNT)

    # The share of rows that recur: in two committed files, or in three files with a new one.
    recurring_share = max(
        matches.committed.statistics.shared_entry_count / max(len(matches.committed.hashes), 1),
        np.count_nonzero(entry_block_counts > 2) / total_size,
    )

    def exceeds_recurrence(shared_count: Counts, size: Counts) -> NDArray[np.bool_]:
        expected = 2 * recurring_share * size
        return np.asarray(shared_count > expected + 5 * np.sqrt(expected))

    block_evidence, delivery_evidence = _measure_excess(matches)
    if is_unique and match_count >= _MINIMUM_MATCH_COUNT:
        # A chance repeat would as well lie within one new file, or among the committed ones.
        other_share = (committed_size**2 + np.square(sizes, dtype=float).sum()) / total_size**2
        evidence = -match_count * math.log1p(-min(other_share, 1 - 1e-9))
        delivery_evidence = max(delivery_evidence, 1.5 * evidence)  # a probability of 1e-4
    is_repeated = block_evidence > REQUIRED_EVIDENCE + math.log(block_count)
    is_repeated &= exceeds_recurrence(shared_counts, sizes)
    if delivery_evidence > REQUIRED_EVIDENCE:
        is_repeated |= exceeds_recurrence(shared_counts, sizes) & (
            2 * shared_counts * sizes.sum() >= sizes * shared_counts.sum()
        )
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
        # With many blocks, each expects too few repeats within itself, but their total does not.
        total, expected_total = table[:-1, 2:].sum(), expected[:-1, 2:].sum() / 2
        if total < expected_total:
            deficit = expected_total - total + total * math.log(max(total, 1) / expected_total)
            delivery_evidence = max(delivery_evidence, deficit)
        delivery_evidence = max(delivery_evidence, float(evidence[-1]))
    return block_evidence, delivery_evidence


def _add_partners(partners: Partners, matches: _Matches, is_repeated: NDArray[np.bool_]) -> None:
    """Add the blocks that have a notable part of the rows that each repeated block shares."""
    if not is_repeated.any():
        return
    new, block_ids = matches.new, matches.new.block_ids + matches.committed.block_ids
    values = np.concatenate([matches.value_indices, matches.kept_values])
    holders = np.concatenate([new.block_indices, matches.kept_blocks + len(new.block_ids)])
    is_shared = matches.block_counts[values] > 1
    order = np.argsort(values[is_shared], kind="stable")
    values, holders = values[is_shared][order], holders[is_shared][order].astype(np.int64)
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
        partners[block_ids[block]].add(block_ids[other])
