"""Files that are too small to have sampled rows, and that a new file contains whole.

Each lends its lowest hashes as probes, which workers look for in every row of the new files.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from fewround.datasets.equal_files import BlockPairs
from fewround.datasets.sample_index import BlockDigest
from fewround.protocol.samples import HASH_LIMIT, RowSample
from fewround.store.changelog import BlockTable

# The expected entries of a file that needs no probes: twice what `repeats.py` needs to find it.
_SUFFICIENT_SAMPLE_SIZE = 200


def list_small_ids(blocks: BlockTable, maximum_hash: int) -> set[str]:
    row_limit = _SUFFICIENT_SAMPLE_SIZE * HASH_LIMIT // maximum_hash
    return {key for key, block in blocks.items() if 0 < block.row_count < row_limit}


def list_probes(samples: Sequence[RowSample | BlockDigest]) -> tuple[int, ...]:
    return tuple(sorted({probe for sample in samples for probe in sample.lowest_hashes}))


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
        if key in blocks and len(entry.lowest_hashes) >= minimum_count:
            holders = [finders.get(probe, set()) - {key} for probe in entry.lowest_hashes]
            if all(holders):
                yield from ((holder, key) for holder in set().union(*holders))
