"""New files that have exactly the rows of other files, found by the digests of all their rows."""

from collections import defaultdict
from posixpath import dirname

import numpy as np
from numpy.typing import NDArray

from fewround.datasets.hash_index import MAXIMUM_COPIES, HashIndex
from fewround.datasets.hash_runs import BlockRecords, locate_values
from fewround.datasets.input_orders import InputOrders
from fewround.datasets.matches import BlockPairs, Comparison, Matches
from fewround.protocol.hash_samples import HASH_LIMIT, Hashes

_MINIMUM_DISTINCT_ROWS = 16  # files with fewer can be equal by chance
MAXIMUM_NAMED_COPIES = 8
_MAXIMUM_SEARCHED_OUTPUTS = 16  # in one directory, whose inputs are searched one by one
_MAXIMUM_RECENT_INPUTS = 2**12  # committed files that may have been compacted with new ones


def mark_distinct_files(index: HashIndex) -> NDArray[np.bool_]:
    """Return whether each file has too many distinct rows to equal another one by chance."""
    return np.asarray(np.bitwise_count(index.get_column("residue_mask")) >= _MINIMUM_DISTINCT_ROWS)


def find_equal_files(comparison: Comparison, has_key: bool) -> BlockPairs:
    """Compare digests, which cover every row of a file of any size."""
    new, committed = comparison.new, comparison.committed
    digests = new.get_column("digest")
    tested = np.sort(digests[mark_distinct_files(new) | has_key])
    kept = committed.find_digests(tested[np.diff(tested, prepend=np.uint64(HASH_LIMIT)) != 0])
    kept = kept[comparison.mark_kept(kept)]
    blocks = np.r_[kept + new.block_count, np.arange(new.block_count)]
    all_digests = np.r_[committed.get_records(kept)["digest"], digests]
    order = np.argsort(all_digests, kind="stable")
    starts, sizes = locate_values(all_digests[order], all_digests[order])
    for position in np.flatnonzero((sizes > 1) & (blocks[order] < new.block_count)):
        block, start = int(blocks[order[position]]), starts[position]
        if tested.searchsorted(digests[block], "right") > tested.searchsorted(digests[block]):
            copies = blocks[order[start : start + min(sizes[position], MAXIMUM_NAMED_COPIES)]]
            yield from ((block, other) for other in copies.tolist() if other != block)


def find_compactions(matches: Matches) -> BlockPairs:
    """Find new files with exactly the rows of kept ones, even where every row is a common value.

    A merged file's digest is the sum of its inputs' digests. Inputs are searched among files that
    are adjacent by size, path or modification time.
    """
    comparison = matches.comparison
    if not (candidates := _list_compaction_candidates(matches)):
        return
    committed = comparison.committed
    orders = committed.input_orders or committed.order_inputs(comparison.blocks)
    for directory, groups in candidates.items():
        totals = [total for _, total in groups]
        for index, inputs in orders.find_inputs(directory, totals, comparison.dropped):
            others = (inputs[:MAXIMUM_NAMED_COPIES] + comparison.new.block_count).tolist()
            yield from ((output, other) for output in groups[index][0] for other in others)


def find_uncommitted_compactions(comparison: Comparison) -> BlockPairs:
    """Like `find_compactions`, for the largest new files, if some of their inputs are new too."""
    new, committed = comparison.new, comparison.committed
    if new.block_count < 2:
        return
    row_counts, digests, lowest = map(new.get_column, ("row_count", "digest", "lowest_hash"))
    # The lowest hash of a compaction's rows is also the lowest of one input.
    is_possible = locate_values(np.sort(lowest), lowest)[1] > 1
    is_possible |= np.isin(lowest, committed.find_lowest(np.unique(lowest)).hashes)
    is_possible &= mark_distinct_files(new) & (row_counts > row_counts.min())
    if not len(outputs := np.flatnonzero(is_possible)):
        return
    recent = np.zeros(0, np.int32)
    if committed.runs:
        orders = committed.input_orders or committed.order_inputs(comparison.blocks)
        recent = np.sort(orders.list_latest_blocks(_MAXIMUM_RECENT_INPUTS))
    blocks = np.r_[np.arange(new.block_count), recent + new.block_count]
    batches = np.array_split(blocks, len(blocks) // _MAXIMUM_RECENT_INPUTS + 1)
    orders = InputOrders(
        (list(map(comparison.blocks.get, comparison.get_ids(batch))) for batch in batches),
        np.r_[digests, committed.get_records(recent)["digest"]],
    )
    outputs = np.sort(outputs[np.argsort(-row_counts[outputs])[:_MAXIMUM_SEARCHED_OUTPUTS]])
    for output, key in zip(outputs.tolist(), new.get_ids(outputs), strict=True):
        totals = [(int(row_counts[output]), int(digests[output]))]
        for directory in (dirname(comparison.blocks[key].path), None):
            for _, inputs in orders.find_inputs(directory, totals, np.array([output])):
                yield from ((output, x) for x in blocks[inputs[:MAXIMUM_NAMED_COPIES]].tolist())


def _list_compaction_candidates(
    matches: Matches,
) -> dict[str | None, list[tuple[list[int], tuple[int, int]]]]:
    """Return groups of new blocks with their rows and digest, by directory; None stands for all.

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
                row_count, digest = (
                    int(records[x][outputs].sum()) for x in ("row_count", "digest")
                )
                candidates[directory].append((outputs, (row_count, digest % HASH_LIMIT)))
    return candidates


def _may_be_output(comparison: Comparison, records: BlockRecords) -> bool:
    """The lowest hash of a compaction's rows is also the lowest of one input."""
    lowest: Hashes = records["lowest_hash"].min(keepdims=True)
    mask = np.bitwise_or.reduce(records["residue_mask"])
    return np.bitwise_count(mask) >= _MINIMUM_DISTINCT_ROWS and bool(
        comparison.mark_kept(comparison.committed.find_lowest(lowest).blocks).any()
    )
