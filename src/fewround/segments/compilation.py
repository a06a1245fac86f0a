"""Runs each kernel of this package with each of its argument types, which compiles or loads it."""

import numpy as np

from fewround.columns.rare_rows import list_other_rows
from fewround.protocol.rows import Column
from fewround.segments import entries, histories, merging, packing, reader, records, staging
from fewround.segments.codes import Codes, DictionaryCoder
from fewround.segments.scratch import Scratch

_INDEX_DTYPES = (np.uint8, np.uint16, np.uint32)


def _create_tile() -> records.Words:
    tile = records.create_tile(6)
    tile[:, 0] = 0
    return tile


def compile_merging() -> None:
    table, tile = merging.MergeTable(8, 6, Scratch()), _create_tile()
    table.trie.reserve_nodes(2**10)
    nodes = table.trie.add_entries(np.zeros(1, np.uint32), np.ones(1, np.int64))
    for repetition in ("ordered", "unordered"):
        table.append_rows(tile, 1, 1)
        table.log_rows(tile, 1)
        table.log.repetition = repetition
        table.merge_rows(tile, nodes)
    table.remove_records(table.select_records(0, 1))


def compile_packing() -> None:
    record_format, tile, words = records.RecordFormat(), _create_tile(), np.zeros(1, np.uint32)
    for dtype in (*_INDEX_DTYPES, np.uint64):
        indices = np.zeros(1, dtype)
        codes = [Codes(indices, None, 1)]
        if dtype in _INDEX_DTYPES:
            codes.append(Codes(indices, words + 1, 1))
            entries.count_codes(indices, 2)
            packing.has_other_value(words, indices, indices)
        list_other_rows(indices, 0, words.copy())
        record_format.allocate_bits({"": codes})
        records.TileEncoder(record_format, {"": codes}).encode_rows(0, 1, tile)
        record_format.extract_codes(dict(enumerate(tile)), "", 0, indices)
    planes = staging.Staging(Scratch())
    planes.add_records(tile, 1, staging.compact_nodes(tile, 1), 4)
    trie, no_entries = histories.Trie(), entries.EntryTable([], ())
    coder = DictionaryCoder()
    record_format = records.RecordFormat()
    record_format.allocate_bits({"": coder.encode_column(Column("integer", np.arange(2)))})
    planes.planes[records.HISTORY_WORD_COUNT][0] = 0
    part = packing.pack_records(
        planes, trie, record_format, {"": coder}, [""], no_entries, lambda: None
    )
    part.histories.sum_by_node(np.zeros(1))
    list(reader.split_slots(part.histories, 0, np.ones(1), np.zeros(1, np.int64)))
