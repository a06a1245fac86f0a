"""Turns records into a `Part`."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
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
    gather_words,
    list_group_codes,
    order_slots,
)
from fewround.segments.codes import Coder, DictionaryCoder, replace_rows
from fewround.segments.entries import EntryTable
from fewround.segments.format import LANE_COUNT, Histories, Part
from fewround.segments.histories import IRREGULAR_BIT, Trie
from fewround.segments.records import (
    HISTORY_WORD_COUNT,
    Field,
    RecordFormat,
    Words,
)
from fewround.segments.roles import MAXIMUM_CLASS_COUNT
from fewround.segments.staging import Staging

_CHUNK_SLOT_COUNT = 2**18


def pack_records(
    staging: Staging,
    trie: Trie,
    record_format: RecordFormat,
    coders: Mapping[str, Coder],
    factor_names: Sequence[str],
    entries: EntryTable,
    check_interrupt: Callable[[], None],
) -> Part:
    """Return the records of `staging` as a part, whose arrays are valid until it gets new ones.

    The cells have the first `factor_names` that fit.
    """
    code_counts = {
        name: coder.code_count
        for name in factor_names
        if isinstance(coder := coders[name], DictionaryCoder)
    }
    groups = choose_groups(code_counts, staging.record_count)
    slot_names = [name for name in coders if not any(name in group for group in groups)]
    words = {
        field.word
        for (name, _), fields in record_format.fields.items()
        if name in slot_names
        for field in fields
    }
    words = words.union(range(HISTORY_WORD_COUNT)) & staging.planes.keys()
    slices = order_slots(staging, record_format, groups, words, check_interrupt)
    slot_records = slices.slot_records[: slices.step_starts[-1] * LANE_COUNT]
    histories = _pack_histories(staging, trie, slot_records, check_interrupt)
    for word, plane in staging.planes.items():
        staging.planes[word] = output = staging.allocate_plane()
        for rows in _iterate_chunks(len(slot_records), check_interrupt):
            gather_words(plane, slot_records[rows], output[rows])
        staging.release_plane(plane)
    staging.release_plane(slices.slot_records)
    columns = {}
    for name in slot_names:
        check_interrupt()
        arrays = [
            _extract_codes(staging, record_format, (name, index), len(slot_records), dtype)
            for index, dtype in enumerate(coders[name].list_dtypes())
        ]
        columns[name] = coders[name].decode_column(arrays, may_expand=True)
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
        staging.record_count,
    )


def _iterate_chunks(count: int, check_interrupt: Callable[[], None]) -> Iterator[slice]:
    for start in range(0, count, _CHUNK_SLOT_COUNT):
        check_interrupt()
        yield slice(start, min(start + _CHUNK_SLOT_COUNT, count))


def _pack_histories(
    staging: Staging, trie: Trie, slot_records: Words, check_interrupt: Callable[[], None]
) -> Histories:
    """Return the histories of the slots, and release their planes."""
    planes = [staging.planes.pop(w) for w in range(HISTORY_WORD_COUNT) if w in staging.planes]
    is_used = np.zeros(trie.node_count, np.bool_)
    for plane in planes:
        mark_nodes(plane[: staging.record_count], is_used)
    node_indices, parents, entry_indices = trie.extract_nodes(is_used)
    all_codes, nodes = [], np.empty(_CHUNK_SLOT_COUNT, np.uint32)
    for plane in planes:
        codes = staging.allocate_plane().view(select_index_dtype(len(parents)))[: len(slot_records)]
        for rows in _iterate_chunks(len(codes), check_interrupt):
            gather_words(plane, slot_records[rows], nodes)
            renumber_nodes(nodes, slot_records[rows], node_indices)
            codes[rows] = nodes[: rows.stop - rows.start]
        all_codes.append(codes)
        staging.release_plane(plane)
    return Histories(tuple(all_codes), parents, entry_indices)


def _extract_codes(
    staging: Staging,
    record_format: RecordFormat,
    key: tuple[str, int],
    count: int,
    dtype: np.dtype[Any],
) -> NDArray[Any]:
    match record_format.fields[key]:
        case [Field(word, 0, 0, 32)] if word in staging.planes and dtype == np.uint32:
            return staging.planes[word][:count]
    plane = staging.allocate_plane().view(dtype)
    codes = plane[:count] if len(plane) >= count else np.empty(count, dtype)
    record_format.extract_codes(staging.planes, *key, codes)
    return codes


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
    """Return the entry columns that differ between slots, but within no slot's history.

    A kernel is faster with a period of few values as an entry.
    """
    columns = {}
    first_codes = histories.codes[0]
    for name, coder in entries.coders.items():
        node_codes = entries.get_codes(name)[histories.entry_indices]
        node_codes[0] = node_codes[1]
        class_count = len(np.unique(node_codes))
        if class_count <= (1 if name in entries.measure_names else MAXIMUM_CLASS_COUNT):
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
def mark_nodes(nodes: Words, is_used: NDArray[np.bool_]) -> None:
    for node in nodes:
        is_used[np.uint32(node & ~IRREGULAR_BIT)] = True


@define_kernel
def renumber_nodes(nodes: Words, slot_records: Words, node_indices: Words) -> None:
    """The history of a padding slot becomes empty."""
    for slot in range(len(slot_records)):
        node = np.uint32(nodes[slot] & ~IRREGULAR_BIT)
        nodes[slot] = node_indices[node] * (slot_records[slot] < PADDING_BIT)
