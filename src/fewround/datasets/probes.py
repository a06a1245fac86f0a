"""Files that are too small to have sampled rows, and that a new file contains whole.

Each lends its lowest hashes as probes, which workers look for in every row of the new files. A
probe below the maximum hash of the new files' samples is not sent: the samples show who has it.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain

import numpy as np
from msgspec.structs import replace

from fewround.datasets.equal_files import BlockPairs
from fewround.datasets.sample_index import BlockDigest
from fewround.protocol.samples import HASH_LIMIT, Hashes, RowSample
from fewround.store.changelog import BlockTable

# The expected entries of a file that needs no probes: twice what `repeats.py` needs to find it.
_SUFFICIENT_SAMPLE_SIZE = 200
_MAXIMUM_DENSE_SAMPLE_SIZE = 2**21  # of all new files, if their sampling rate is raised


def list_small_ids(blocks: BlockTable, maximum_hash: int) -> set[str]:
    row_limit = _SUFFICIENT_SAMPLE_SIZE * HASH_LIMIT // maximum_hash
    return {key for key, block in blocks.items() if 0 < block.row_count < row_limit}


def list_probes(samples: Sequence[RowSample | BlockDigest]) -> Hashes:
    """Return the probes in ascending order. Those that files share are repeated."""
    probes = chain.from_iterable([sample.lowest_hashes for sample in samples])
    return np.sort(np.fromiter(probes, np.uint64))


def plan_probe_search(
    probes: Hashes, maximum_hash: int, row_count: int, worker_count: int
) -> tuple[int, tuple[int, ...]]:
    """Return the maximum hash for the samples of `row_count` new rows, and the probes above it.

    It is at least `maximum_hash`, and minimizes the hashes that `worker_count` workers receive
    and send in total.
    """
    candidates = np.r_[np.uint64(maximum_hash), probes[probes > maximum_hash]]
    sample_sizes = candidates * (row_count / HASH_LIMIT)
    costs = sample_sizes + worker_count * np.arange(len(candidates))[::-1]
    candidate_count = max(int(sample_sizes.searchsorted(_MAXIMUM_DENSE_SAMPLE_SIZE)), 1)
    chosen = int(candidates[costs[:candidate_count].argmin()])
    return chosen, tuple(np.unique(probes[probes > chosen]).tolist())


def add_sampled_probes(
    samples: Mapping[str, RowSample], probes: Hashes, maximum_hash: int
) -> dict[str, RowSample]:
    """Add the `probes` that each sample has to its `found_probes`, and then truncate it."""
    results = {}
    for key, sample in samples.items():
        if len(probes):
            hashes = sample.hashes[: sample.hashes.searchsorted(probes[-1], "right")]
            found = hashes[probes[probes.searchsorted(hashes)] == hashes].tolist()
            sample = replace(sample, found_probes=tuple(sorted({*found, *sample.found_probes})))
        results[key] = sample.truncate(maximum_hash)
    return results


def find_probed_files(
    blocks: BlockTable,
    digests: Mapping[str, BlockDigest],
    new_ids: Sequence[str],
    minimum_count: int,
) -> BlockPairs:
    """Find the files whose probes, at least `minimum_count`, are all in other, new files."""
    finders: defaultdict[int, set[str]] = defaultdict(set)
    for key in new_ids:
        for probe in digests[key].found_probes:
            finders[probe].add(key)
    for key, entry in digests.items() if finders else ():
        probes = entry.lowest_hashes
        if len(probes) >= minimum_count and probes[0] in finders and key in blocks:
            holders = [finders.get(probe, set()) - {key} for probe in probes]
            if all(holders):
                yield from ((holder, key) for holder in set().union(*holders))
