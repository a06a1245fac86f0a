"""A builder's entries: the combinations of a source and values of the entry columns."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import select_index_dtype
from fewround.columns.operations import select_rows
from fewround.columns.row_loops import view_bits
from fewround.jit import define_kernel
from fewround.protocol.rows import Column
from fewround.segments.codes import Codes, DictionaryCoder
from fewround.segments.format import Entries
from fewround.segments.histories import IRREGULAR_BIT, Trie
from fewround.segments.records import Words

_MAXIMUM_DENSE_COUNT = 2**20  # of the combinations that are counted without a sort
_COUNTER_COUNT = 4  # for each combination, so that an increment need not wait for the previous one


@dataclass(frozen=True)
class RowEntries:
    """Some entries of a table, and the rows that have them."""

    entries: Words  # indices, with the `IRREGULAR_BIT`
    row_counts: NDArray[np.int64]
    codes: NDArray[np.intp]  # of `entries`
    row_codes: NDArray[Any]

    def create_node_table(self, trie: Trie) -> Words:
        """Return the node of each code."""
        table = np.zeros(self.codes.max() + 1, np.uint32)
        table[self.codes] = trie.add_entries(self.entries, self.row_counts)
        return table


class EntryTable:
    """Indices ascend with the sources, so that the largest of a history tells its age."""

    def __init__(self, names: Sequence[str], measure_names: Collection[str]) -> None:
        self.coders = {name: DictionaryCoder() for name in names}
        self.measure_names = measure_names
        self.entry_count = 0
        self._measure_columns = [1 + i for i, name in enumerate(names) if name in measure_names]
        self._keys = np.zeros((0, 1 + len(names)), np.uint32)  # a source's index, then the codes
        self._row_counts = np.zeros(0, np.int64)
        self._last_source: dict[tuple[int, ...], int] = {}  # its entries, by key

    def get_codes(self, name: str) -> Words:
        return self._keys[: self.entry_count, 1 + list(self.coders).index(name)]

    def find_source_start(self, row: int) -> int:
        """Return the first entry of the source that has this `row` of the segment."""
        sources = self._keys[: self.entry_count, 0]
        entry = int(np.searchsorted(np.cumsum(self._row_counts[: self.entry_count]), row))
        return int(np.searchsorted(sources, sources[min(entry, self.entry_count - 1)]))

    def add_rows(
        self, columns: Mapping[str, Column], first_source: int, row_counts: Sequence[int]
    ) -> RowEntries:
        """Add a batch, which has `row_counts` rows of consecutive sources."""
        sources = np.arange(first_source, first_source + len(row_counts), dtype=np.uint32)
        dtype = select_index_dtype(len(sources))
        source_indices = np.repeat(np.arange(len(sources), dtype=dtype), row_counts)
        factors = [Codes(source_indices, sources, 0)]
        factors += [coder.encode_column(columns[name])[0] for name, coder in self.coders.items()]
        indices, combinations = _combine_codes(factors)
        counts = count_codes(indices, len(combinations))
        used = np.flatnonzero(counts)
        used = used[np.argsort(combinations[used, 0], kind="stable")]
        keys, counts = combinations[used], counts[used]
        return RowEntries(self._add_keys(keys, counts), counts, used, indices)

    def add_entries(self, entries: Entries, rows: NDArray[np.intp], sources: Words) -> Words:
        """Add these `rows` of `entries`, whose sources become `sources`; see `_add_keys`."""
        codes = [sources]
        for name, coder in self.coders.items():
            (column,) = coder.encode_column(select_rows(entries.columns[name], rows))
            assert column.table is not None
            codes.append(column.table[column.indices])
        return self._add_keys(np.column_stack(codes), entries.row_counts[rows])

    def create_entries(self) -> Entries:
        columns = {
            name: coder.decode_column([self.get_codes(name).astype(coder.list_dtypes()[0])])
            for name, coder in self.coders.items()
        }
        return Entries(
            self._keys[: self.entry_count, 0], self._row_counts[: self.entry_count], columns
        )

    def _add_keys(self, keys: Words, counts: NDArray[np.int64]) -> Words:
        """Return the index and the `IRREGULAR_BIT` of each of `keys`, whose sources ascend."""
        indices = np.full(len(keys), -1)
        is_first, is_last = keys[:, 0] == keys[0, 0], keys[:, 0] == keys[-1, 0]
        indices[is_first] = [self._last_source.get(tuple(k), -1) for k in keys[is_first].tolist()]
        is_new = indices < 0
        start = self.entry_count
        self.entry_count += int(np.count_nonzero(is_new))
        indices[is_new] = np.arange(start, self.entry_count)
        if self.entry_count > len(self._keys):
            self._keys = np.pad(self._keys, ((0, self.entry_count), (0, 0)))
            self._row_counts = np.pad(self._row_counts, (0, self.entry_count))
        self._keys[start : self.entry_count] = keys[is_new]
        np.add.at(self._row_counts, indices, counts)
        if next(iter(self._last_source), (None,))[0] != keys[-1, 0]:
            self._last_source = {}
        last_keys = map(tuple, keys[is_last].tolist())
        self._last_source.update(zip(last_keys, indices[is_last].tolist(), strict=True))
        return indices.astype(np.uint32) | self._mark_irregular(keys, counts)

    def _mark_irregular(self, keys: Words, counts: NDArray[np.int64]) -> Words:
        """Mark the `keys` with other measures than the most common entry of their source."""
        order = np.lexsort((-counts, keys[:, 0]))
        common = order[np.searchsorted(keys[:, 0], keys[:, 0])]
        measures = keys[:, self._measure_columns]
        return np.where((measures != measures[common]).any(axis=1), IRREGULAR_BIT, np.uint32(0))


def count_codes(codes: NDArray[Any], code_count: int) -> NDArray[np.int64]:
    if code_count == 1:
        return np.array([len(codes)])
    counts = np.zeros((code_count, _COUNTER_COUNT), np.uint32)
    _count_indices(view_bits(codes), counts.reshape(-1))
    return np.asarray(counts.sum(axis=1, dtype=np.int64))


def _combine_codes(factors: Sequence[Codes]) -> tuple[NDArray[Any], Words]:
    """Return each row's index into the combinations of the `factors`' codes, and those."""
    indices, combinations = factors[0].indices, np.zeros((1, 0), np.uint32)
    for factor in factors:
        assert factor.table is not None
        table = factor.table[: int(factor.indices.max()) + 1]
        count = len(combinations) * len(table)
        kept = np.arange(count) if count <= _MAXIMUM_DENSE_COUNT else None
        if len(combinations) == 1 and kept is not None:
            indices = factor.indices if count > 1 else indices
        elif kept is None:
            wide = indices.astype(np.int64) * len(table) + factor.indices
            kept, inverse = np.unique(wide, return_inverse=True)
            indices = inverse.astype(np.uint32)
        elif len(table) > 1:
            indices = indices.astype(np.uint32) * np.uint32(len(table)) + factor.indices
        rows, codes = np.divmod(kept, len(table))
        combinations = np.column_stack((combinations[rows], table[codes]))
    return indices, combinations


@define_kernel
def _count_indices(indices: NDArray[Any], counts: Words) -> None:
    for row in range(len(indices)):
        counts[np.uintp(indices[row] * _COUNTER_COUNT + (row & _COUNTER_COUNT - 1))] += 1
