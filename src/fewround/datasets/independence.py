"""Tests of whether files can be independent samples, whatever their distributions.

In independent files, the copies of a value that lie in one file, or in one group of files, follow
a mixture of binomials. Copied rows are spread more evenly than that.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.hash_index import HashIndex
from fewround.datasets.hash_runs import Entries, Indices, expand_ranges, locate_values
from fewround.datasets.matches import BlockPairs, Matches

FALSE_REFUSAL_PROBABILITY = 1e-6  # of each test
REQUIRED_EVIDENCE = -math.log(FALSE_REFUSAL_PROBABILITY)  # as a log likelihood ratio

_MAXIMUM_MATCH_COUNT = 2**20  # the commonest hashes are omitted to stay below this count
_REFERENCE_BLOCK_COUNT = 64
_RECURRING_BLOCK_SHARE = 0.1  # overlaps are accepted if this share of the files has one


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


def find_overlapping_files(matches: Matches) -> BlockPairs:
    """Test pairs of files, in which an overlap stands out even if most values are common."""
    comparison = matches.comparison
    new, committed = comparison.new, comparison.committed
    new_pairs, kept_pairs = (_test_pairs(new, matches.new, index) for index in (new, committed))
    kept_pairs = kept_pairs[:, comparison.mark_kept(kept_pairs[1])]
    if not (new_pairs.size or kept_pairs.size):
        return
    # Rows recur if they overlap in three files, two of which are new, or in two committed ones.
    partner_counts = np.bincount(np.r_[new_pairs[0], kept_pairs[0]])
    recurring_count = int(np.count_nonzero(partner_counts[np.unique(new_pairs[0])] > 1))
    if recurring_count >= _RECURRING_BLOCK_SHARE * len(comparison.blocks):
        return
    step = committed.block_count // _REFERENCE_BLOCK_COUNT + 1
    references = np.arange(0, committed.block_count, step)
    reference_pairs = _test_pairs(committed, committed.select_entries(references), committed)
    if len(np.unique(reference_pairs[0])) > _RECURRING_BLOCK_SHARE * len(references):
        return
    kept_pairs[1] += new.block_count
    yield from map(tuple, np.hstack([new_pairs, kept_pairs]).T.tolist())


def _test_pairs(first: HashIndex, entries: Entries, second: HashIndex) -> Indices:
    """Return the overlapping blocks: a row for the `entries` of `first`, and one for `second`."""
    entries = entries.select(entries.counts == 1)
    sizes = second.count_blocks(entries.hashes)
    frequencies = np.bincount(sizes)
    totals = np.cumsum(frequencies * np.arange(len(frequencies)))
    size_limit = int(totals.searchsorted(_MAXIMUM_MATCH_COUNT, "right"))
    entries = entries.select((sizes > 0) & (sizes < size_limit))
    others = second.find_entries(np.unique(entries.hashes), size_limit)
    others = others.select(others.counts == 1)
    starts, sizes = locate_values(others.hashes, entries.hashes)
    codes = np.repeat(entries.blocks.astype(np.int64), sizes) * second.block_count
    codes += others.blocks[expand_ranges(starts, sizes)]
    codes, counts = np.unique(codes, return_counts=True)
    pairs = np.stack(np.divmod(codes, max(second.block_count, 1)))
    is_candidate = (counts > REQUIRED_EVIDENCE) & ((first is not second) | (pairs[0] != pairs[1]))
    pairs, counts = pairs[:, is_candidate], counts[is_candidate]
    if not pairs.size:
        return pairs
    records = first.get_records(pairs[0]), second.get_records(pairs[1])
    table = np.column_stack([records[0]["twin_count"], counts, records[1]["twin_count"]])
    required = REQUIRED_EVIDENCE + math.log(first.block_count * second.block_count)
    return pairs[:, measure_underdispersion(table.astype(float))[0] > required]
