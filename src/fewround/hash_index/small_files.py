"""Files that are too small to have sampled rows, and that another file contains whole.

The `lowest_hashes` of each are *search hashes*, which workers look for in every row of the new
files. One at or below the `maximum_hash` of the new files' samples is looked up in those instead.
"""

from collections import defaultdict
from collections.abc import Collection

import numpy as np

from fewround.hash_index.index import BlockPairs, Comparison, HashIndex
from fewround.hash_index.runs import Entries, list_entries, merge_entries, merge_samples
from fewround.protocol.hash_samples import HASH_LIMIT, LOWEST_HASH_COUNT, Hashes, HashSample

# A file with this expected sample size is not small. Its sample has 10 entries, which exceed the
# collisions of any dataset, with a probability above 1 - 1e-9.
_SUFFICIENT_SAMPLE_SIZE = 50
_MAXIMUM_DENSE_SAMPLE_SIZE = 2**21  # of all new files, if their sampling rate is raised


def compute_small_row_limit(maximum_hash: int) -> int:
    """Return the row count below which a file is small."""
    return _SUFFICIENT_SAMPLE_SIZE * HASH_LIMIT // maximum_hash


def list_search_hashes(index: HashIndex, maximum_hash: int, row_limit: int) -> Hashes:
    """Return the search hashes above `maximum_hash` in ascending order, with duplicates."""
    lowest = index.list_unsampled_lowest(maximum_hash)
    return lowest.hashes[index.get_records(lowest.blocks)["row_count"] < row_limit]


def list_undecided_hashes(new: HashIndex, committed: HashIndex) -> Entries:
    """Return the search hashes of the new blocks whose samples are too small to show a copy.

    A sampled row that no committed block has shows that its block is not inside one of them.
    """
    lowest = new.get_column("lowest_hash")
    is_undecided = new.get_column("size") < LOWEST_HASH_COUNT
    sampled = np.flatnonzero(is_undecided & (lowest <= new.maximum_hash))
    sampled = sampled[np.argsort(lowest[sampled])]
    is_undecided[sampled] = committed.count_blocks(lowest[sampled]) > 0
    entries = new.list_unsampled_lowest(0)
    return entries.select(is_undecided[entries.blocks])


def needs_second_search(index: HashIndex, searched_hash: int, has_other_blocks: bool) -> bool:
    """Return whether search hashes above `searched_hash` could show one block inside another.

    They cannot if each block that has any also has a sampled hash that no other block has. That is
    unknown with `has_other_blocks`, which says that some new blocks are not yet in `index`.
    """
    blocks = index.list_unsampled_lowest(searched_hash).blocks
    lowest = np.sort(index.get_records(blocks)["lowest_hash"])
    return index.block_count > 1 and bool(
        (has_other_blocks and len(blocks))
        or (lowest > index.maximum_hash).any()
        or (index.count_blocks(lowest) > 1).any()
    )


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


def list_unindexed_hashes(samples: Collection[HashSample], maximum_hash: int) -> Entries:
    """Return the found hashes, and the sampled ones above `maximum_hash`, of each of `samples`."""
    found = list_entries([sample.found_hashes for sample in samples])
    if all(sample.maximum_hash <= maximum_hash for sample in samples):
        return found
    return merge_entries([found, merge_samples(samples, maximum_hash + 1, HASH_LIMIT)])


def find_contained_small_files(comparison: Comparison, repeated: Entries) -> BlockPairs:
    """Find files whose `lowest_hashes` are all in other, new files.

    `repeated` has the sampled entries that several rows have, numbered as in `BlockPairs`.
    """
    new = comparison.new
    repeated = repeated.select(repeated.blocks < new.block_count)
    indexes, found = (new, comparison.committed), comparison.unindexed
    tails = [list_search_hashes(x, new.maximum_hash, comparison.small_row_limit) for x in indexes]
    found = merge_entries([repeated, found.select(np.isin(found.hashes, np.concatenate(tails)))])
    hashes = np.unique(found.hashes)
    for index, offset in zip(indexes, (0, new.block_count), strict=True):
        lowest = index.find_lowest(hashes)
        if index is not new:
            lowest = lowest.select(comparison.mark_kept(lowest.blocks))
        blocks, counts = np.unique(lowest.blocks, return_counts=True)
        records = index.get_records(blocks)
        is_complete = counts == records["lowest_count"]
        is_complete &= records["row_count"] < comparison.small_row_limit
        lowest = lowest.select(np.isin(lowest.blocks, blocks[is_complete]))
        holders: defaultdict[int, list[set[int]]] = defaultdict(list)
        starts, stops = (found.hashes.searchsorted(lowest.hashes, x) for x in ("left", "right"))
        for block, start, stop in zip(lowest.blocks.tolist(), starts, stops, strict=True):
            holders[block + offset].append(
                set(found.blocks[start:stop].tolist()) - {block + offset}
            )
        for block, groups in holders.items():
            if all(groups):
                yield from ((holder, block) for holder in set[int]().union(*groups))
