"""The distinct values or the extremes of a segment's key columns, in any subset of its entries.

They need no row if all entries are selected, and otherwise one scan of the histories.
"""

from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import slice_column
from fewround.columns.operations import RowIndices, get_entries, index_column, select_rows
from fewround.columns.row_loops import find_true_indices, find_used_entries, gather_entries
from fewround.protocol.rows import Column
from fewround.segments.codes import join_columns, replace_rows
from fewround.segments.derived import hash_mask, load_slot_derived
from fewround.segments.format import LANE_COUNT, Part, Segment

Mask = NDArray[np.bool_]

_PREFIX_LENGTH = 2**17


@dataclass(frozen=True, slots=True)
class ColumnValues:
    """Each row of `column` is a value of a selected row. It has a null or a NaN if they have."""

    column: Column
    is_complete: bool  # whether it has every value; otherwise it has the minimum and the maximum


def list_key_values(segment: Segment, is_entry_selected: Mask) -> dict[str, ColumnValues]:
    """Return the values of each key column. At least one selected entry must have a row."""
    key = "values", hash_mask(is_entry_selected)
    return load_slot_derived(segment, key, partial(_list_key_values, segment, is_entry_selected))


def find_first_steps(part: Part) -> NDArray[np.int64]:
    """Return the first step of each slice."""
    steps = np.cumsum(part.heights, dtype=np.int64)
    steps -= part.heights
    return steps


def _list_key_values(segment: Segment, is_entry_selected: Mask) -> dict[str, ColumnValues]:
    names = [name for name, role in segment.roles.items() if role == "key"]
    parts = [_list_part_values(part, is_entry_selected, names) for part in segment.parts]
    values = {}
    for name in names:
        items = [by_name[name] for by_name in parts if by_name]
        column = _list_distinct(index_column(join_columns([item.column for item in items])))
        values[name] = ColumnValues(column, all(item.is_complete for item in items))
    return values


def _list_part_values(
    part: Part, is_entry_selected: Mask, names: list[str]
) -> dict[str, ColumnValues]:
    """Return no column if `part` has no selected row."""
    is_node_live = part.histories.sum_by_node(is_entry_selected.astype(np.float64)) > 0
    if not is_node_live.any():
        return {}
    outer_codes = part.partition_codes
    lane_codes = part.lane_codes.view(f"u{LANE_COUNT}")[..., 0].T  # a word for each slice
    is_live, dead_slots = None, _list_dead_slots(part, is_node_live)
    if len(dead_slots):
        is_live = part.histories.codes[0] != 0
        is_live[dead_slots] = False
        words = is_live.view(f"u{LANE_COUNT}")  # one for each step
        lanes = np.bitwise_or.reduceat(words, find_first_steps(part))
        if not lanes.any():
            return {}
        outer_codes = outer_codes[np.bitwise_or.reduceat(lanes, part.slice_starts[:-1]) != 0]
        index, lane = divmod(int(lanes.view(np.bool_).argmax()), LANE_COUNT)
        fills = part.lane_codes[index, :, lane].repeat(LANE_COUNT).view(lanes.dtype)
        mask = lanes * 255  # each other lane gets the codes of that live one
        lane_codes = (lane_codes & mask) | (fills[:, np.newaxis] & ~mask)
    groups: list[tuple[dict[str, Column], NDArray[Any]]] = [(part.outer_group, outer_codes)]
    for group, codes in zip(part.inner_groups, lane_codes, strict=False):
        code_count = len(next(iter(group.values())).values)
        is_used = find_used_entries(np.ascontiguousarray(codes).view(np.uint8), code_count)
        groups.append((group, find_true_indices(is_used)))
    values = {
        name: ColumnValues(_list_distinct(index_column(select_rows(column, codes))), True)
        for group, codes in groups
        for name, column in group.items()
    }
    for name in names:
        if name not in values:
            values[name] = _list_slot_values(part.columns[name], is_live, dead_slots)
    return values


def _list_dead_slots(part: Part, is_node_live: Mask) -> RowIndices:
    """Return the slots that have rows, but no selected one."""
    is_node_dead = ~is_node_live
    is_node_dead[0] = False
    if not is_node_dead.any():
        return np.zeros(0, np.uint32)
    slots = find_true_indices(gather_entries(is_node_dead, part.histories.codes[0]))
    for codes in part.histories.codes[1:]:
        slots = slots[~is_node_live[gather_entries(codes, slots)]]
    return slots


def _list_slot_values(column: Column, is_live: Mask | None, dead_slots: RowIndices) -> ColumnValues:
    """`is_live` is None if there are no `dead_slots`."""
    if column.dictionary is not None:
        if is_live is None:
            return ColumnValues(_list_distinct(column), True)
        # The first rows usually have every value, which saves a copy of the others.
        prefix = slice_column(column, 0, min(_PREFIX_LENGTH, len(column.values)))
        found = _list_distinct(_select_live_rows(prefix, is_live[: len(prefix.values)]))
        if len(found.values) < len(column.dictionary) + (column.nulls is not None):
            found = _list_distinct(_select_live_rows(column, is_live))
        return ColumnValues(found, True)
    if column.nulls is None and column.bounds:
        extremes = np.array(column.bounds, column.values.dtype)
        if not np.isin(gather_entries(column.values, dead_slots), extremes).any():
            return ColumnValues(replace_rows(column, extremes), False)
    column = _select_live_rows(column, is_live)
    values = column.values if column.nulls is None else column.values[~column.nulls]
    extremes = np.array([values.min(), values.max()]) if len(values) else values
    return ColumnValues(_list_entries(column, extremes), False)


def _select_live_rows(column: Column, is_live: Mask | None) -> Column:
    if is_live is None:
        return column
    nulls = None if column.nulls is None else column.nulls[is_live]
    return replace_rows(column, column.values[is_live], column.dictionary, nulls)


def _list_distinct(column: Column) -> Column:
    """Return a row for each value of `column`, which has a dictionary, and one for its nulls."""
    entries = get_entries(column)
    if not column.is_dictionary_exact:
        indices = column.values if column.nulls is None else column.values[~column.nulls]
        entries = entries[find_used_entries(indices, len(entries))]
    return _list_entries(column, entries)


def _list_entries(column: Column, entries: NDArray[Any]) -> Column:
    """Return a row for each of `entries`, and a null if `column` has one."""
    indices = np.arange(len(entries) + (column.nulls is not None), dtype=np.uint32)
    nulls = indices == len(entries)
    indices[nulls] = 0
    return replace_rows(
        column, indices, entries if len(entries) else get_entries(column)[:1], nulls
    )
