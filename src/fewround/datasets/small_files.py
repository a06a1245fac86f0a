"""Files that are too small to have sampled rows, and that a new file contains whole.

The `lowest_hashes` of each are *search hashes*, which workers look for in every row of the new
files. One at or below the `maximum_hash` of the new files' samples is looked up in those instead.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain

import numpy as np
from msgspec.structs import replace

from fewround.datasets.equal_files import BlockPairs
from fewround.datasets.hash_index import BlockDigest
from fewround.protocol.hash_samples import HASH_LIMIT, Hashes, HashSample
from fewround.store.changelog import BlockTable

# A file with this expected sample size is not small: it is twice what `repeats.py` needs.
_SUFFICIENT_SAMPLE_SIZE = 200
_MAXIMUM_DENSE_SAMPLE_SIZE = 2**21  # of all new files, if their sampling rate is raised


def list_small_ids(blocks: BlockTable, maximum_hash: int) -> set[str]:
    row_limit = _SUFFICIENT_SAMPLE_SIZE * HASH_LIMIT // maximum_hash
    return {key for key, block in blocks.items() if 0 < block.row_count < row_limit}


def list_search_hashes(samples: Sequence[HashSample | BlockDigest]) -> Hashes:
    """Return the `lowest_hashes` of all `samples` in ascending order, with duplicates."""
    search_hashes = chain.from_iterable([sample.lowest_hashes for sample in samples])
    return np.sort(np.fromiter(search_hashes, np.uint64))


def plan_hash_search(
    search_hashes: Hashes, maximum_hash: int, row_count: int, worker_count: int
) -> tuple[int, tuple[int, ...]]:
    """Return the maximum hash for the samples of `row_count` new rows, and the hashes to send.

    It is at least `maximum_hash`, and minimizes the hashes that `worker_count` workers receive
    and send in total.
    """
    candidates = np.r_[np.uint64(maximum_hash), search_hashes[search_hashes > maximum_hash]]
    sample_sizes = candidates * (row_count / HASH_LIMIT)
    costs = sample_sizes + worker_count * np.arange(len(candidates))[::-1]
    candidate_count = max(int(sample_sizes.searchsorted(_MAXIMUM_DENSE_SAMPLE_SIZE)), 1)
    chosen = int(candidates[costs[:candidate_count].argmin()])
    return chosen, tuple(np.unique(search_hashes[search_hashes > chosen]).tolist())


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
    blocks: BlockTable,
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
