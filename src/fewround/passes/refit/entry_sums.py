"""Sums of any values of a segment's rows for each of its entries, and so for each file.

A merged row is evaluated once for each *class*: the entries that agree in the columns of a design.
Its values are added to the nodes of its history, and each node passes them on to its entries.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import select_rows
from fewround.columns.row_loops import find_true_indices, gather_entries, view_bits
from fewround.jit import define_kernel
from fewround.kernels.node_sums import NodeSums
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.passes.merged_rows import iterate_encoded_rows
from fewround.passes.sparse_rows import list_role_names
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, Column
from fewround.segments.codes import repeat_row
from fewround.segments.format import LANE_COUNT, SPARSE_ROLES, Histories, Part, Segment
from fewround.segments.memory_account import Reservation
from fewround.segments.reader import classify_entries, iterate_slice_ranges
from fewround.segments.statistics import Mask


def find_entry_classes(
    segment: Segment, is_entry_selected: Mask, names: Sequence[str]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Group the selected entries by their values in the entry columns of `names`.

    Return the result of `classify_entries`, and its distinct values for the selected entries.
    """
    columns = [segment.entries.columns[name] for name in list_role_names(segment, names, "entry")]
    classes = classify_entries(columns, is_entry_selected)
    return classes, np.unique(classes[is_entry_selected])


def sum_by_entry(
    segment: Segment,
    is_entry_selected: Mask,
    design: Design,
    list_values: Callable[[EncodedBatch], Sequence[NDArray[Any]]],
    check_interrupt: Callable[[], None],
    checks_values: bool = True,
    stride: int = 1,
) -> FloatArray | None:
    """Return for each entry the sum of each of `list_values`, and then the number of its rows.

    The rows are those that `design` selects, with default values in the sparse columns. Without
    any, the result is None. Only every `stride`-th merged row counts. It may raise
    `MemoryLimitError`.
    """
    names, table = [x for x in Encoder(design).column_names if x in segment.roles], None
    key_names = list_role_names(segment, names, "key")
    fills = {x: segment.fill_columns[x] for x in list_role_names(segment, names, *SPARSE_ROLES)}
    classes, first_entries = find_entry_classes(segment, is_entry_selected, names)

    def iterate_values(
        part: Part, is_in_class: Mask, constants: dict[str, Column]
    ) -> Iterator[tuple[list[NDArray[Any]], list[NDArray[Any]]]]:
        """Yield the nodes and the values of each batch of slots."""
        histories = part.histories
        is_node_live = histories.sum_by_node(is_in_class.astype(np.float64)) > 0
        for slices in iterate_slice_ranges(part) if is_node_live.any() else ():
            check_interrupt()
            nodes = [codes[slices.first_slot : slices.stop_slot] for codes in histories.codes]
            is_live = np.logical_or.reduce([gather_entries(is_node_live, x) for x in nodes])
            if not len(slots := np.ascontiguousarray(find_true_indices(is_live)[::stride])):
                continue
            columns = {name: slices.read_column(name, slots) for name in key_names}
            columns |= {name: repeat_row(x, len(slots)) for name, x in constants.items()}
            batch = Batch("", 0, len(slots), columns, segment.column_names)
            for _, rows, selected in iterate_encoded_rows(design, [(batch, slots)], checks_values):
                values = [*list_values(rows), np.ones(rows.row_count, np.uint8)]
                yield [gather_entries(item, selected) for item in nodes], values

    for first in first_entries[:, np.newaxis]:
        is_in_class = classes == first
        constants = fills | {
            name: select_rows(segment.entries.columns[name], first)
            for name in list_role_names(segment, names, "entry")
        }
        for part in segment.parts:
            batches = iterate_values(part, is_in_class, constants)
            if (sums := _sum_part(part.histories, len(classes), batches)) is not None:
                sums[~is_in_class] = 0.0
                table = sums if table is None else np.add(table, sums, out=table)
    return table


def _sum_part(
    histories: Histories,
    entry_count: int,
    batches: Iterable[tuple[list[NDArray[Any]], list[NDArray[Any]]]],
) -> FloatArray | None:
    node_count, node_sums = len(histories.parents), None
    with Reservation() as reservation:
        for nodes, values in batches:
            if node_sums is None:  # the nodes' table is copied, and the caller has the entries' too
                reservation.add_bytes(
                    2 * 8 * (node_count + entry_count) * (len(values) + LANE_COUNT)
                )
                node_sums = NodeSums(node_count, len(values))
            node_sums.add_rows(nodes, values)
        if node_sums is None:
            return None
        totals = node_sums.get_totals()
        sums = np.zeros((entry_count, totals.shape[1]))
        trie = view_bits(histories.parents), view_bits(histories.entry_indices)
        _add_to_entries(*trie, totals, sums)
        return sums


@define_kernel
def _add_to_entries(
    parents: NDArray[np.uint32],
    entry_indices: NDArray[np.uint32],
    node_sums: FloatArray,
    sums: FloatArray,
) -> None:
    """A node's parent has a smaller index, so each node is complete before its turn."""
    for node in range(len(parents) - 1, 0, -1):
        for index in range(sums.shape[1]):
            sums[entry_indices[node], index] += node_sums[node, index]
            node_sums[parents[node], index] += node_sums[node, index]


def compile_entry_sums() -> None:
    indices, sums = np.zeros(0, np.uint32), np.zeros((0, 0))
    NodeSums(1, 1).add_rows([np.zeros(1, np.uint8)], [np.zeros(1)])
    _add_to_entries(view_bits(indices), view_bits(indices), sums, sums)
