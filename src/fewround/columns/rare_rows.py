"""The few rows in which a nearly constant column, such as one of claims, has another value."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.columns.row_loops import view_bits
from fewround.jit import define_kernel
from fewround.protocol.rows import Column

_LINE_WORD_COUNT = 8

RareRows = Mapping[str, NDArray[np.uint32]]  # by column name, the `rows` of a `RareColumn`


class RareColumn(NamedTuple):
    """All but `rows` have the *common* value. No row is null."""

    compact: Column  # with a dictionary: one row for each of `rows`, and then the common value
    rows: NDArray[np.uint32]  # ascending
    row_count: int

    def expand_rows(self) -> Column:
        indices = self.compact.values
        values = allocate_array(self.row_count, indices.dtype)
        values.fill(indices[-1])
        values[self.rows] = indices[:-1]
        return replace(self.compact, values=values)


def expand_column(column: Column | RareColumn) -> Column:
    return column.expand_rows() if isinstance(column, RareColumn) else column


@dataclass(frozen=True, eq=False)
class CompactColumns(Mapping[str, Column]):
    """A commit's columns, of which a `RareColumn` is expanded only if it is looked up.

    Fifty columns of claims would otherwise take most of a batch's memory.
    """

    compact: Mapping[str, Column]  # each has the type and the set of values of its whole column
    rare_rows: RareRows = field(default_factory=dict)
    row_count: int = 0
    _expanded: dict[str, Column] = field(default_factory=dict)  # shared with `select_columns`

    def __getitem__(self, name: str) -> Column:
        column = self.compact[name]
        if name not in self.rare_rows:
            return column
        if name not in self._expanded:
            rare = RareColumn(column, self.rare_rows[name], self.row_count)
            self._expanded[name] = rare.expand_rows()
        return self._expanded[name]

    def __contains__(self, name: object) -> bool:
        return name in self.compact

    def __iter__(self) -> Iterator[str]:
        return iter(self.compact)

    def __len__(self) -> int:
        return len(self.compact)

    def select_columns(self, names: Iterable[str]) -> "CompactColumns":
        return replace(self, compact={name: self.compact[name] for name in names})


def collect_columns(columns: Mapping[str, Column | RareColumn], row_count: int) -> CompactColumns:
    compact = {name: x.compact if isinstance(x, RareColumn) else x for name, x in columns.items()}
    rare_rows = {name: x.rows for name, x in columns.items() if isinstance(x, RareColumn)}
    return CompactColumns(compact, rare_rows, row_count)


def view_compactly(columns: Mapping[str, Column]) -> CompactColumns:
    return columns if isinstance(columns, CompactColumns) else CompactColumns(columns)


def list_other_rows(values: NDArray[Any], bits: int, rows: NDArray[np.uint32]) -> int:
    """Set the first of `rows` to the indices of the `values` without these `bits`."""
    unsigned = view_bits(values)
    word_count = len(values) * values.itemsize // 8
    words = unsigned[: word_count * 8 // values.itemsize].view(np.uint64)
    pattern = np.uint64(bits * ((2**64 - 1) // (2 ** (8 * values.itemsize) - 1)))
    return _list_other_rows(unsigned, words, pattern, rows)


@define_kernel
def _list_other_rows(
    values: NDArray[Any], words: NDArray[Any], pattern: Any, rows: NDArray[np.uint32]
) -> int:
    """`words` are the bytes of `values`. A cache line of `pattern` is skipped at once."""
    word_size, count = 8 // values.itemsize, np.uintp(0)
    value = pattern >> np.uint64(64 - 8 * values.itemsize)
    line_count = len(words) // _LINE_WORD_COUNT
    for line in range(line_count):
        mask = np.uint8(0)
        for word in range(_LINE_WORD_COUNT):
            is_other = words[np.uintp(line * _LINE_WORD_COUNT + word)] != pattern
            mask = np.uint8(mask | is_other << word)
        while mask:
            first_row = (line * _LINE_WORD_COUNT + trailing_zeros(mask)) * word_size
            for row in range(first_row, first_row + word_size):
                rows[count] = row
                count += np.uintp(values[np.uintp(row)] != value)
            mask = np.uint8(mask & mask - 1)
    for row in range(line_count * _LINE_WORD_COUNT * word_size, len(values)):
        rows[count] = row
        count += np.uintp(values[row] != value)
    return int(count)
