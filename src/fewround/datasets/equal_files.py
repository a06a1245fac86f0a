"""New files that have exactly the rows of other files, found by the digests of all their rows."""

from collections import defaultdict
from collections.abc import Iterator, Set
from posixpath import dirname

import numpy as np

from fewround.datasets.hash_index import MAXIMUM_COPIES
from fewround.datasets.hash_runs import BlockRecords, Indices, locate_values
from fewround.datasets.matches import BlockPairs, Comparison, Matches
from fewround.protocol.hash_samples import HASH_LIMIT, Hashes

_MINIMUM_DISTINCT_ROWS = 16  # files with fewer can be equal by chance
_MAXIMUM_NAMED_COPIES = 8
_MAXIMUM_SEARCHED_OUTPUTS = 16  # in one directory, whose inputs are searched one by one
_BATCH_SIZE = 2**16  # blocks that are Python objects at once


def find_equal_files(comparison: Comparison, has_key: bool) -> BlockPairs:
    """Compare digests, which cover every row of a file of any size."""
    new, committed = comparison.new, comparison.committed
    digests = new.get_column("digest")
    is_distinct = np.bitwise_count(new.get_column("residue_mask")) >= _MINIMUM_DISTINCT_ROWS
    tested = np.sort(digests[is_distinct | has_key])
    kept = committed.find_digests(tested[np.diff(tested, prepend=np.uint64(HASH_LIMIT)) != 0])
    kept = kept[comparison.mark_kept(kept)]
    blocks = np.r_[kept + new.block_count, np.arange(new.block_count)]
    all_digests = np.r_[committed.get_records(kept)["digest"], digests]
    order = np.argsort(all_digests, kind="stable")
    starts, sizes = locate_values(all_digests[order], all_digests[order])
    for position in np.flatnonzero((sizes > 1) & (blocks[order] < new.block_count)):
        block, start = int(blocks[order[position]]), starts[position]
        if tested.searchsorted(digests[block], "right") > tested.searchsorted(digests[block]):
            copies = blocks[order[start : start + min(sizes[position], _MAXIMUM_NAMED_COPIES)]]
            yield from ((block, other) for other in copies.tolist() if other != block)


def find_compactions(matches: Matches) -> BlockPairs:
    """Find new files with exactly the rows of kept ones, even where every row is a common value.

    A merged file's digest is the sum of its inputs' digests. Inputs are searched among files that
    are adjacent by size, path or modification time.
    """
    comparison = matches.comparison
    if not (candidates := _list_compaction_candidates(matches)):
        return
    digests = comparison.committed.get_column("digest")
    for directory, inputs in _iterate_input_orders(comparison, candidates.keys()):
        sums = np.cumsum(np.r_[np.uint64(0), digests[inputs]]) % np.uint64(HASH_LIMIT)
        for outputs, total in candidates[directory]:
            _, starts, stops = np.intersect1d(
                (sums + total) % np.uint64(HASH_LIMIT), sums, return_indices=True
            )
            if len(starts) and starts[0] < stops[0]:
                named = inputs[starts[0] : stops[0]][:_MAXIMUM_NAMED_COPIES]
                others = (named + comparison.new.block_count).tolist()
                yield from ((output, other) for output in outputs for other in others)


def _list_compaction_candidates(
    matches: Matches,
) -> dict[str | None, list[tuple[list[int], np.uint64]]]:
    """Return groups of new blocks with their total digest, by directory; None stands for all.

    A group has only rows of kept blocks, as far as its sample and its lowest hash show.
    """
    comparison, new = matches.comparison, matches.comparison.new
    is_known = matches.committed_counts >= MAXIMUM_COPIES
    is_known[matches.kept_values] = True
    known_blocks = matches.new.blocks[is_known[matches.value_indices]]
    is_possible = np.bincount(known_blocks, minlength=new.block_count) == matches.sizes
    if not (is_possible.any() and comparison.committed.runs):
        return {}
    blocks = np.arange(new.block_count)
    records, groups = new.get_records(blocks), defaultdict[str | None, list[int]](list)
    for block, key in enumerate(new.get_ids(blocks)):
        groups[dirname(comparison.blocks[key].path)].append(block)
    groups[None] = blocks.tolist()
    candidates = defaultdict(list)
    for directory, group in groups.items():
        singles = [[x] for x in group] if 1 < len(group) <= _MAXIMUM_SEARCHED_OUTPUTS else []
        for outputs in [group, *singles]:
            if is_possible[outputs].all() and _may_be_output(comparison, records[outputs]):
                total = records["digest"][outputs].sum() % np.uint64(HASH_LIMIT)
                candidates[directory].append((outputs, total))
    return candidates


def _may_be_output(comparison: Comparison, records: BlockRecords) -> bool:
    """The lowest hash of a compaction's rows is also the lowest of one input."""
    lowest: Hashes = records["lowest_hash"].min(keepdims=True)
    mask = np.bitwise_or.reduce(records["residue_mask"])
    return np.bitwise_count(mask) >= _MINIMUM_DISTINCT_ROWS and bool(
        comparison.mark_kept(comparison.committed.find_lowest(lowest).blocks).any()
    )


def _iterate_input_orders(
    comparison: Comparison, directories: Set[str | None]
) -> Iterator[tuple[str | None, Indices]]:
    """Yield the kept blocks of each directory in three orders. This visits all of them."""
    committed = comparison.committed
    kept = np.delete(np.arange(committed.block_count), comparison.dropped)
    numbers = {directory: number for number, directory in enumerate(directories)}
    batches = []
    for batch in np.array_split(kept, len(kept) // _BATCH_SIZE + 1):
        blocks = list(map(comparison.blocks.__getitem__, committed.get_ids(batch)))
        batches.append(
            (
                np.array([block.path.encode() for block in blocks]),
                np.array([block.row_count for block in blocks]),
                np.array([block.modified_at for block in blocks]),
                np.array([numbers.get(block.path.rpartition("/")[0], -1) for block in blocks]),
            )
        )
    paths, row_counts, times, block_numbers = map(np.concatenate, zip(*batches, strict=True))
    by_path = np.argsort(paths, kind="stable")
    for directory, number in numbers.items():
        group = by_path if directory is None else by_path[block_numbers[by_path] == number]
        yield directory, kept[group]
        for keys in (row_counts, times):
            yield directory, kept[group[np.argsort(keys[group], kind="stable")]]
