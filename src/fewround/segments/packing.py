"""Turns records into a `Part`."""

import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import select_index_dtype
from fewround.columns.operations import get_values, select_rows
from fewround.columns.row_loops import find_used_entries
from fewround.jit import define_kernel
from fewround.protocol.rows import Column
from fewround.segments.cells import (
    PADDING_BIT,
    Group,
    choose_groups,
    compute_cell_keys,
    list_group_codes,
    order_slots,
)
from fewround.segments.codes import Coder, DictionaryCoder, replace_rows
from fewround.segments.entries import EntryTable
from fewround.segments.format import Histories, Part
from fewround.segments.merging import MergeTable
from fewround.segments.records import (
    TILE_ROW_COUNT,
    RecordLayout,
    Words,
    create_tile,
    gather_records,
)
from fewround.segments.scratch import Scratch


def pack_records(
    table: MergeTable,
    indices: Words,
    layout: RecordLayout,
    coders: Mapping[str, Coder],
    factor_names: Sequence[str],
    entries: EntryTable,
    scratch: Scratch,
    check_interrupt: Callable[[], None],
) -> Part:
    """Return the records `indices` as a part. Its cells have the first `factor_names` that fit.

    Its arrays are in `scratch`.
    """
    code_counts = {
        name: coder.code_count
        for name in factor_names
        if isinstance(coder := coders[name], DictionaryCoder)
    }
    groups = choose_groups(code_counts, len(indices))
    keys = scratch.get_array("keys", len(indices), np.uint32)
    is_node_used = np.zeros(table.trie.node_count, np.bool_)
    code_count = compute_cell_keys(layout, groups, table.records, indices, is_node_used, keys)
    check_interrupt()
    slices = order_slots(keys, indices, math.prod(groups[0].values()), scratch)
    node_indices, parents, entry_indices = table.trie.extract_nodes(is_node_used)
    slot_count = len(slices.slot_records)
    names = itertools.count()
    arrays = {
        name: [scratch.get_array(next(names), slot_count, dtype) for dtype in coder.list_dtypes()]
        for name, coder in coders.items()
        if not any(name in group for group in groups)
    }
    dtype = select_index_dtype(len(parents))
    node_codes = tuple(scratch.get_array(next(names), slot_count, dtype) for _ in range(code_count))
    histories = Histories(node_codes, parents, entry_indices)
    tile = create_tile(layout.word_count)
    for start in range(0, slot_count, TILE_ROW_COUNT):
        check_interrupt()
        rows = slice(start, start + TILE_ROW_COUNT)
        slot_records = slices.slot_records[rows]
        gather_records(table.records, slot_records, tile)
        renumber_nodes(tile, slot_records, node_indices)
        for word, codes in enumerate(histories.codes):
            codes[rows] = tile[word, : len(slot_records)]
        for name, column_arrays in arrays.items():
            for index, codes in enumerate(column_arrays):
                layout.extract_codes(tile, name, index, codes[rows])
    columns = {name: coders[name].decode_column(arrays.pop(name), True) for name in list(arrays)}
    used_codes = [slices.partition_codes, *slices.lane_codes.transpose(1, 0, 2)]
    outer_group, *inner_groups = (
        _create_group(group, codes, coders) for group, codes in zip(groups, used_codes, strict=True)
    )
    kept = [index for index, group in enumerate(inner_groups) if group]
    return Part(
        outer_group,
        tuple(inner_groups[index] for index in kept),
        slices.partition_codes,
        slices.slice_starts,
        slices.step_starts,
        slices.heights,
        slices.lane_codes if len(kept) == len(inner_groups) else slices.lane_codes[:, kept],
        columns | _promote_entry_columns(entries, histories),
        histories,
        len(indices),
    )


def _create_group(
    group: Group, used_codes: NDArray[Any], coders: Mapping[str, Coder]
) -> dict[str, Column]:
    """A code that no cell has gets the values of one that is used."""
    is_used = np.zeros(math.prod(group.values()), np.bool_)
    if group:
        is_used = find_used_entries(np.ascontiguousarray(used_codes).reshape(-1), len(is_used))
    rows = np.where(is_used, np.arange(len(is_used)), is_used.argmax())
    return {
        name: coders[name].decode_column([codes[rows].astype(coders[name].list_dtypes()[0])])
        for name, codes in list_group_codes(group).items()
    }


def _promote_entry_columns(entries: EntryTable, histories: Histories) -> dict[str, Column]:
    """Return the entry columns that differ between slots, but within no slot's history."""
    columns = {}
    first_codes = histories.codes[0]
    for name, coder in entries.coders.items():
        node_codes = entries.get_codes(name)[histories.entry_indices]
        node_codes[0] = node_codes[1]
        if (node_codes == node_codes[0]).all():
            continue
        parents = histories.parents
        if (node_codes != node_codes[parents])[parents != 0].any() or any(
            has_other_value(node_codes, first_codes, codes) for codes in histories.codes[1:]
        ):
            continue
        by_node = coder.decode_column([node_codes.astype(coder.list_dtypes()[0])])
        if by_node.kind == "string" or by_node.nulls is not None:
            columns[name] = select_rows(by_node, first_codes)
        else:  # it shares the bytes of the histories
            columns[name] = replace_rows(by_node, first_codes, get_values(by_node))
    return columns


@define_kernel
def has_other_value(values: Words, first_codes: NDArray[Any], codes: NDArray[Any]) -> bool:
    for slot in range(len(codes)):
        if codes[slot] and values[codes[slot]] != values[first_codes[slot]]:
            return True
    return False


@define_kernel
def renumber_nodes(tile: Words, slot_records: Words, node_indices: Words) -> None:
    """Move each history's nodes to its first words, and empty the histories of padding slots."""
    for row in range(len(slot_records)):
        mask = np.uint32(0 if slot_records[row] >= PADDING_BIT else 2**32 - 1)
        first = node_indices[tile[0, row] & mask]
        second = node_indices[tile[1, row] & mask]
        third = node_indices[tile[2, row] & mask]
        second, third = (second, third) if second else (third, second)
        tile[0, row] = first if first else second
        tile[1, row] = second if first else third
        tile[2, row] = third if first else 0
