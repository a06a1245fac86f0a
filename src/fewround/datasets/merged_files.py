"""The merge of all workers' ordinary files by block, in arrays. No I/O."""

from collections.abc import Mapping
from itertools import chain
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fewround.block_ids import NO_IDS, Ids, mark_equal, sort_ids, unpack_ids
from fewround.protocol.block_columns import BlockColumns, BlockRows, encode_details
from fewround.protocol.datasets import FileEntry
from fewround.protocol.file_table import FileTable
from fewround.store.records import HeldBlock

_BATCH_SIZE = 2**18  # paths that are copied at once


class MergedFiles(NamedTuple):
    columns: BlockColumns  # each block at the path of its first file, with the holders at that path
    under_replicated: Ids  # of `columns`, in ascending order
    others: dict[str, list[FileEntry]]  # by worker, the files that `columns` does not reflect


def merge_files(files: Mapping[str, FileTable], replica_count: int) -> MergedFiles:
    """Merge the whole, active files with rows, of a dataset without worker-local paths."""
    names, others = sorted(files), dict[str, list[FileEntry]]()
    id_parts, count_parts, path_parts = (
        [NO_IDS],
        [np.zeros(0, np.int64)],
        [pa.array([], pa.large_string())],
    )
    for name in names:
        ordinary, others[name] = files[name].divide_files()
        id_parts.append(ordinary.pack_block_ids())
        count_parts.append(ordinary.pack_row_counts())
        path_parts.append(_pack_paths(ordinary))
    workers = np.repeat(np.arange(len(names), dtype=np.int32), list(map(len, id_parts[1:])))
    ids, row_counts = np.concatenate(id_parts), np.concatenate(count_parts)
    paths = pa.concat_arrays(path_parts)
    del id_parts, count_parts, path_parts
    order = sort_ids(ids)
    ids, is_first = ids[order], np.ones(len(ids), np.bool_)
    is_first[1:] = ~mark_equal(ids[1:], ids[:-1])
    sources, is_merged = order[is_first], is_first.copy()
    later = np.flatnonzero(~is_first)
    first_files = sources[is_first.cumsum()[later] - 1]
    for start in range(0, len(later), _BATCH_SIZE):
        batch = slice(start, start + _BATCH_SIZE)
        is_equal = pc.equal(paths.take(order[later[batch]]), paths.take(first_files[batch]))
        is_merged[later[batch]] = is_equal.to_numpy(zero_copy_only=False)
    moved = order[~is_merged]
    entries = map(
        FileEntry,
        paths.take(moved).to_pylist(),
        unpack_ids(ids[~is_merged]),
        row_counts[moved].tolist(),
    )
    for number, entry in zip(workers[moved].tolist(), entries, strict=True):
        others[names[number]].append(entry)
    # The holders of each block, as the bytes of their numbers.
    offsets = np.append(np.flatnonzero(is_first[is_merged]), np.count_nonzero(is_merged))
    buffers = [None, pa.py_buffer(4 * offsets), pa.py_buffer(workers[order[is_merged]])]
    groups = pa.Array.from_buffers(pa.large_binary(), len(sources), buffers).dictionary_encode()
    holders = (
        [names[number] for number in memoryview(item).cast("i")]
        for item in groups.dictionary.to_pylist()
    )
    details = encode_details(HeldBlock("", "", 0, tuple(group)) for group in holders)
    ids = ids[is_first]
    rows = BlockRows(
        ids, paths.take(sources), row_counts[sources], groups.indices.to_numpy(), details
    )
    del paths
    pa.default_memory_pool().release_unused()
    return MergedFiles(BlockColumns(rows, HeldBlock), ids[np.diff(offsets) < replica_count], others)


def _pack_paths(files: FileTable) -> pa.LargeStringArray:
    parts, text_type = list(files.iterate_path_parts()), pa.large_string()
    suffixes = pa.array([*chain.from_iterable(group for _, group in parts)], text_type)
    indices = np.repeat(np.arange(len(parts)), [len(group) for _, group in parts])
    prefixes = pa.array([prefix for prefix, _ in parts], text_type).take(indices)
    return pc.binary_join_element_wise(prefixes, suffixes, pa.scalar("", text_type))
