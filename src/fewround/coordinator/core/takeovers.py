"""Divides the parts of many absent workers among the other holders, by groups of equal holders."""

from collections.abc import Sequence, Set
from itertools import pairwise

import numpy as np

from fewround.coordinator.core.block_index import pack_text_ids
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.parts import Part


def lend_parts(
    parts: Sequence[Part], locations: BlockLocations, ready: Set[str], preferred: Set[str]
) -> dict[str, Part]:
    """Return borrowed parts by worker, which tile `parts`. The name "" has the remaining ranges.

    A range goes to a `preferred` holder if it has any, and otherwise to a `ready` one. The choice
    among several depends only on the range, so each exchange repeats it.
    """
    index, records = (
        locations.update_index(),
        np.concatenate([part.get_records() for part in parts]),
    )
    blocks = index.find_ids(records["id"])
    is_whole = (index.records["key"][blocks] == records["key"]) & (records["start"] == 0)
    if len(split := index.find_ids(pack_text_ids(locations.list_split_ids()))):
        is_whole &= ~np.isin(blocks, split)
    positions, holders = index.workers.expand_sets(index.holders[blocks] * is_whole)
    workers = np.zeros(len(records), np.int32)
    for names in (ready, preferred):
        is_eligible = index.workers.mark_workers(names)[holders]
        counts = np.bincount(positions[is_eligible], minlength=len(records))
        held = np.flatnonzero(counts)
        ranks = (records["key"][held] >> np.uint64(1)).astype(np.int64) % counts[held]
        workers[held] = holders[is_eligible][(counts.cumsum() - counts)[held] + ranks]
    order = np.lexsort((records["key"], workers)).astype(np.int32)
    bounds = np.flatnonzero(np.diff(workers[order], prepend=-1, append=-1)).tolist()
    keys, row_counts = records["key"][order], (records["stop"] - records["start"])[order]
    lent = {}
    for start, stop in pairwise(bounds):
        indices, row_count = order[start:stop], int(row_counts[start:stop].sum())
        part = Part.from_indices(records, indices, keys[start:stop], row_count)
        part.set_marks()
        lent[index.workers.names[workers[order[start]]]] = part
    return lent
