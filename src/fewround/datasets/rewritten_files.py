"""Keyless files that equal another one except for partition values and load timestamps."""

import numpy as np

from fewround.datasets.equal_files import MAXIMUM_NAMED_COPIES, mark_distinct_files
from fewround.datasets.hash_runs import locate_values, mark_members
from fewround.datasets.matches import BlockPairs, Matches
from fewround.storage.partitions import parse_partitions

# Two periods of a smaller portfolio can be equal, if neither has a claim.
_MINIMUM_PERIOD_ROW_COUNT = 1000
_MAXIMUM_REPEATED_SHARE = 0.1  # of the distinct rows of a file that is no table of common values


def find_rewritten_files(matches: Matches) -> BlockPairs:
    """Compare each new file's `content_digest`, which is 0 in a dataset with a key."""
    comparison = matches.comparison
    new, committed = comparison.new, comparison.committed
    digests = new.get_column("content_digest")
    tested = np.flatnonzero(mark_distinct_files(new) & (digests != 0))
    if not len(tested):
        return
    committed_digests = committed.get_column("content_digest")
    kept = np.flatnonzero(mark_members(committed_digests, digests[tested]))
    kept = kept[comparison.mark_kept(kept)]
    blocks = np.r_[kept + new.block_count, np.arange(new.block_count)]
    all_digests = np.r_[committed_digests[kept], digests]
    order = np.argsort(all_digests, kind="stable")
    starts, sizes = locate_values(all_digests[order], digests)
    is_common = matches.repeated_counts > _MAXIMUM_REPEATED_SHARE * matches.sizes
    for block in tested[sizes[tested] > 1].tolist():
        group = order[starts[block] : starts[block] + min(sizes[block], MAXIMUM_NAMED_COPIES)]
        copies = np.union1d(blocks[group], [block])
        files = dict(
            zip(
                copies.tolist(),
                map(comparison.blocks.__getitem__, comparison.get_ids(copies)),
                strict=True,
            )
        )
        file = files.pop(block)
        partitions = parse_partitions(file.path)
        for other, other_file in files.items():
            other_partitions = parse_partitions(other_file.path)
            may_be_period = is_common[block] or (
                partitions and other_partitions and file.row_count < _MINIMUM_PERIOD_ROW_COUNT
            )
            if partitions == other_partitions or not may_be_period:
                yield block, other
