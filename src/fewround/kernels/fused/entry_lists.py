"""Lists of each node's distinct exposures and offsets, for a loss that is not linear in them."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_allocating_kernel
from fewround.kernels.fused.driver import freeze_array
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import Histories
from fewround.segments.memory_account import Reservation

_ITEM_BYTES = 32  # the three arrays of `EntryLists`, and then their copies or two operands


class EntryLists(NamedTuple):
    """Linked lists. A node's first item has its index, and a zero weight only in an empty list."""

    weights: FloatArray  # by item
    kinds: NDArray[np.int32]
    successors: NDArray[np.int32]  # 0 after the last item


def create_entry_lists(
    histories: Histories, weights: FloatArray, kinds: NDArray[np.intp], reservation: Reservation
) -> EntryLists:
    """Return the total of `weights` for each of `kinds` in each node. Both are by entry."""
    depths = histories.sum_by_node((weights != 0).astype(np.float64))
    capacity = len(depths) + int(np.minimum(depths, kinds.max() + 1).sum())
    reservation.add_bytes(_ITEM_BYTES * capacity)
    trie = freeze_array(histories.parents), freeze_array(histories.entry_indices)
    return EntryLists(*_link_items(*trie, weights, kinds, capacity))


@define_allocating_kernel
def _link_items(
    parents: NDArray[np.uint32],
    entry_indices: NDArray[np.uint32],
    entry_weights: FloatArray,
    entry_kinds: NDArray[np.intp],
    capacity: int,
) -> Any:
    """A node's list begins with its own kind, and shares the rest of its parent's where it can."""
    weights, kinds = np.zeros(capacity), np.zeros(capacity, np.int32)
    successors, count = np.zeros(capacity, np.int32), len(parents)
    for node in range(1, len(parents)):
        parent, entry = np.intp(parents[node]), entry_indices[node]
        if entry_weights[entry] == 0.0:
            weights[node], kinds[node], successors[node] = (
                weights[parent],
                kinds[parent],
                successors[parent],
            )
            continue
        weights[node], kinds[node] = entry_weights[entry], entry_kinds[entry]
        item = match = parent if weights[parent] != 0.0 else 0
        while match and kinds[match] != kinds[node]:
            match = successors[match]
        last = node
        if match:
            weights[node] += weights[match]
            while item != match:
                weights[count], kinds[count], successors[last] = weights[item], kinds[item], count
                last, item, count = count, successors[item], count + 1
            item = successors[match]
        successors[last] = item
    return weights[:count].copy(), kinds[:count].copy(), successors[:count].copy()


def compile_entry_lists() -> None:
    words = freeze_array(np.zeros(1, np.uint32))
    _link_items(words, words, np.zeros(1), np.zeros(1, np.intp), 1)
