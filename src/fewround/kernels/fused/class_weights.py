"""The total weight of each class of entries in each node of a part's histories."""

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_kernel
from fewround.kernels.fused.driver import freeze_array
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import Histories
from fewround.segments.memory_account import Reservation


def sum_class_weights(
    histories: Histories,
    weights: FloatArray,
    classes: NDArray[np.intp],
    width: int,
    reservation: Reservation,
) -> FloatArray:
    """Return a row of `width` totals for each node. `weights` and `classes` are by entry."""
    reservation.add_bytes(8 * len(histories.parents) * width)
    table = np.empty((len(histories.parents), width))
    trie = freeze_array(histories.parents), freeze_array(histories.entry_indices)
    _fill_table(*trie, weights, classes, table)
    return table


@define_kernel
def _fill_table(
    parents: NDArray[np.uint32],
    entry_indices: NDArray[np.uint32],
    weights: FloatArray,
    classes: NDArray[np.intp],
    table: FloatArray,
) -> None:
    table[0] = 0.0
    for node in range(1, len(table)):
        parent, entry = parents[node], entry_indices[node]
        for column in range(table.shape[1]):
            table[node, column] = table[parent, column]
        table[node, classes[entry]] += weights[entry]


def compile_class_weights() -> None:
    words = freeze_array(np.zeros(1, np.uint32))
    _fill_table(words, words, np.zeros(1), np.zeros(1, np.intp), np.zeros((1, 1)))
