"""Tests of whether files can be independent samples, whatever their distributions.

In independent files, the copies of a value that lie in one file, or in one group of files, follow
a mixture of binomials. Copied rows are spread more evenly than that.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.equal_files import BlockPairs
from fewround.datasets.hash_index import HashIndex, expand_ranges
from fewround.store.changelog import BlockTable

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


def find_overlapping_files(blocks: BlockTable, committed: HashIndex, new: HashIndex) -> BlockPairs:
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
