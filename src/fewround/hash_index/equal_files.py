"""New files that have exactly the rows of other files, found by the digests of all their rows.

A digest is the sum of its rows' hashes, so the digests of disjoint files add up.
"""

from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.blocks.partitions import parse_partitions
from fewround.hash_index.index import MAXIMUM_COPIES, BlockPairs, Comparison
from fewround.hash_index.runs import Indices, locate_values, mark_members
from fewround.protocol.hash_samples import HASH_LIMIT, Hashes

MINIMUM_DISTINCT_ROWS = 16  # if rows may repeat, files with fewer can be equal by chance
# In each directory, the last indexed files are searched for the inputs of the largest new ones.
_MAXIMUM_RUN_FILE_COUNT = 2**12
_MAXIMUM_OUTPUT_COUNT = 16


class _Groups(NamedTuple):
    """Groups of blocks, which are numbered as in `BlockPairs`. Each is a slice of `blocks`."""

    digests: Hashes
    starts: Indices
    stops: Indices
    blocks: Indices

    def list_blocks(self, group: int) -> list[int]:
        """Return the blocks of `group`, in ascending order."""
        return list(self.blocks[self.starts[group] : self.stops[group]].tolist())


def find_equal_files(comparison: Comparison, has_distinct_rows: bool) -> BlockPairs:
    """Find each new file, and the new files of each directory, that equal other files.

    The others are one file, the kept or new files of a directory, or a run of a file's neighbours.
    """
    new, committed = comparison.new, comparison.committed
    blocks, digests = np.arange(new.block_count), new.get_column("digest")
    is_tested = _mark_diverse_files(comparison) | has_distinct_rows
    directories = new.get_column("directory")
    new_groups = _list_files(blocks, digests), _sum_directories(blocks, digests, directories)
    kept = np.zeros(0, np.int64)
    # The lowest hash of a group's rows is the lowest of one of its files.
    lowest = committed.find_lowest(np.unique(new.get_column("lowest_hash")[is_tested]))
    if comparison.mark_kept(lowest.blocks).any():
        kept = np.flatnonzero(comparison.mark_kept(np.arange(committed.block_count)))
    columns = (
        np.r_[blocks, kept + new.block_count],
        np.r_[digests, committed.get_column("digest")[kept]] if len(kept) else digests,
        np.r_[directories, committed.get_column("directory")[kept]] if len(kept) else directories,
    )
    whole = _sum_directories(*columns)
    kept_columns = [column[new.block_count :] for column in columns]
    others = [*new_groups, _list_files(*kept_columns[:2]), _sum_directories(*kept_columns), whole]
    for groups in new_groups:
        for other_groups in others:
            for group, other in _match_groups(groups, other_groups):
                if is_tested[outputs := groups.list_blocks(group)].any():
                    yield from _pair_blocks(outputs, other_groups.list_blocks(other))
    lowest_hashes = new.get_column("lowest_hash")
    is_output = locate_values(np.sort(lowest_hashes), lowest_hashes)[1] > 1
    is_output |= np.isin(lowest_hashes, lowest.hashes[comparison.mark_kept(lowest.blocks)])
    yield from _find_runs(comparison, whole, np.flatnonzero(is_output & is_tested))


def _find_runs(comparison: Comparison, directories: _Groups, outputs: Indices) -> BlockPairs:
    """Find the `outputs` that equal a run of files in their directory, by path or by size."""
    new, limit = comparison.new, np.uint64(HASH_LIMIT)
    positions = np.flatnonzero(mark_members(directories.blocks, outputs))
    for group in np.unique(directories.starts.searchsorted(positions, "right") - 1).tolist():
        if group < 0:  # an output that is alone in its directory
            continue
        members = directories.blocks[directories.starts[group] : directories.stops[group]]
        new_members, kept = np.split(members, [members.searchsorted(new.block_count)])
        members = np.sort(np.r_[kept, new_members][-_MAXIMUM_RUN_FILE_COUNT:])
        new_members, kept = np.split(members, [members.searchsorted(new.block_count)])
        records = np.r_[
            new.get_records(new_members), comparison.committed.get_records(kept - new.block_count)
        ]
        paths = [comparison.blocks[key.decode()].path for key in records["id"].tolist()]
        by_path, row_counts, digests = np.argsort(paths), records["row_count"], records["digest"]
        by_size = by_path[np.argsort(row_counts[by_path], kind="stable")]
        candidates = by_size[mark_members(members[by_size], outputs)][-_MAXIMUM_OUTPUT_COUNT:]
        for output, order in product(candidates.tolist(), (by_path, by_size)):
            inputs = order[order != output]
            rows = np.cumsum(np.r_[0, row_counts[inputs]])
            sums = np.cumsum(np.r_[np.uint64(0), digests[inputs]])
            stops = rows.searchsorted(rows[:-1] + row_counts[output]).clip(max=len(inputs))
            is_equal = (sums[stops] - sums[:-1]) % limit == digests[output]
            for start in np.flatnonzero(is_equal)[:1].tolist():
                run = members[inputs[start : stops[start]]]
                yield from _pair_blocks([int(members[output])], run.tolist())


def find_reloaded_files(comparison: Comparison, has_distinct_rows: bool) -> BlockPairs:
    """Find each new file that equals another in its partition, apart from times of day.

    With `has_distinct_rows`, one of the two may lack partition columns of the other.
    """
    new, committed = comparison.new, comparison.committed
    digests = new.get_column("content_digest")  # 0 in a dataset with a key
    tested = np.flatnonzero(_mark_diverse_files(comparison) & (digests != 0))
    if not len(tested):
        return
    committed_digests = committed.get_column("content_digest")
    kept = np.flatnonzero(mark_members(committed_digests, digests[tested]))
    kept = kept[comparison.mark_kept(kept)]
    files = _list_files(tested, digests[tested])
    kept_files = _list_files(kept + new.block_count, committed_digests[kept])
    for others in (files, kept_files):
        for group, other in _match_groups(files, others):
            pair = int(tested[group]), int(others.blocks[other])
            paths = (comparison.blocks[key].path for key in comparison.get_ids(np.sort(pair)))
            first, second = (dict(parse_partitions(path)) for path in paths)
            is_equal = first | second == second | first if has_distinct_rows else first == second
            if is_equal and pair[0] != pair[1]:
                yield pair


def _mark_diverse_files(comparison: Comparison) -> NDArray[np.bool_]:
    """Return whether each new file has too many distinct rows to equal another one by chance."""
    masks = comparison.new.get_column("residue_mask")
    return np.asarray(np.bitwise_count(masks) >= MINIMUM_DISTINCT_ROWS)


def _list_files(blocks: Indices, digests: Hashes) -> _Groups:
    starts = np.arange(len(blocks))
    return _Groups(digests, starts, starts + 1, blocks)


def _sum_directories(blocks: Indices, digests: Hashes, directories: NDArray[np.uint64]) -> _Groups:
    """Return a group for each directory that has several of `blocks`."""
    order = np.argsort(directories, kind="stable")
    _, starts, sizes = np.unique(directories[order], return_index=True, return_counts=True)
    starts, stops = starts[sizes > 1], (starts + sizes)[sizes > 1]
    sums = np.cumsum(np.r_[np.uint64(0), digests[order]])
    totals = (sums[stops] - sums[starts]) % np.uint64(HASH_LIMIT)
    return _Groups(totals, starts, stops, blocks[order])


def _match_groups(groups: _Groups, others: _Groups) -> Iterator[tuple[int, int]]:
    """Yield each of `groups` with up to `MAXIMUM_COPIES` of the `others` that have its digest."""
    order = np.argsort(others.digests)
    starts, sizes = locate_values(others.digests[order], groups.digests)
    # Most groups match only themselves.
    for group in np.flatnonzero(sizes > (groups is others)).tolist():
        matches = order[starts[group] : starts[group] + min(sizes[group], MAXIMUM_COPIES)]
        yield from ((group, other) for other in matches.tolist())


def _pair_blocks(outputs: list[int], inputs: list[int]) -> BlockPairs:
    if set(outputs).isdisjoint(inputs):
        yield from ((output, other) for output in outputs for other in inputs[:MAXIMUM_COPIES])
