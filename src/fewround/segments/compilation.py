"""Runs each kernel of this package with each of its argument types, which compiles or loads it."""

import numpy as np

from fewround.segments import cells, entries, histories, merging, packing, reader, records
from fewround.segments.codes import Codes
from fewround.segments.format import Histories
from fewround.segments.scratch import Scratch

_INDEX_DTYPES = (np.uint8, np.uint16, np.uint32)


def compile_merging() -> None:
    table = merging.MergeTable(8, 6, Scratch())
    tile = records.create_tile(6)
    tile[:] = 0
    table.trie.reserve_nodes(2**10)
    nodes = table.trie.add_entries(np.zeros(1, np.uint32), np.ones(1, np.int64))
    for repetition in ("none", "ordered", "unordered", "none"):
        table.log.repetition = repetition
        table.add_rows(tile, nodes)
    table.remove_records(table.select_records(1, 1, 0))
    table.select_records(8, 8, 0)


def compile_packing() -> None:
    layout, tile = records.RecordLayout(), records.create_tile(6)
    tile[:] = 0
    words = np.zeros(1, np.uint32)
    for dtype in (*_INDEX_DTYPES, np.uint64):
        indices = np.zeros(1, dtype)
        codes = [Codes(indices, None, 1)]
        if dtype in _INDEX_DTYPES:
            codes.append(Codes(indices, words + 1, 1))
            entries.count_codes(indices, 2)
            packing.has_other_value(words, indices, indices)
        layout.allocate_bits({"": codes})
        records.TileEncoder(layout, {"": codes}).encode_rows(0, 1, tile)
        layout.extract_codes(tile, "", 0, indices)
    is_used, keys, groups = np.zeros(1, np.bool_), words.copy(), cells.choose_groups({}, 1)
    cells.compute_cell_keys(layout, groups, np.zeros((1, 6), np.uint32), words, is_used, keys)
    cells.order_slots(keys, words, 1, Scratch())
    node_indices, parents, entry_indices = histories.Trie().extract_nodes(is_used)
    packing.renumber_nodes(tile, words, node_indices)
    empty = Histories((words,), parents, entry_indices)
    empty.sum_by_node(np.zeros(1))
    list(reader.split_slots(empty, 0, np.ones(1), np.zeros(1, np.int64)))
