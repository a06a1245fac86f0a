"""The types of a segment: a lossless copy, except for their order, of the rows of its sources.

A source row is divided into three:

- Its *key* is its values in the key columns. Rows with equal keys merge into one *slot*.
- Its *entry* is its source and its values in the entry columns, which have few values but change
  between a policy's months, such as the period and the exposure. A slot's *history* is the
  multiset of its rows' entries, so any subset of the sources or the periods can be selected.
- Its values in the sparse columns. Slots stand for all rows, as if those were zero, or null. The
  *sparse table* has a second, unmerged copy of each row in which one of them is not.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import gather_entries, view_bits
from fewround.jit import define_kernel
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Column

LANE_COUNT = 8
MAXIMUM_HEIGHT = 32
MAXIMUM_NODE_DEPTH = 1024  # the entries of one node
INNER_CODE_COUNT = 2**8
OUTER_CODE_COUNT = 2**16

# Outside the sparse table, a "sparse" column is zero and a "sparse_null" column is null.
Role = Literal["key", "entry", "sparse", "sparse_null"]
SPARSE_ROLES = ("sparse", "sparse_null")


class SegmentMismatchError(Exception):
    """The rows need another segment. The builder that raises it is unchanged."""


@dataclass(frozen=True)
class SegmentHints:
    """How models use columns. Hints change which requests a segment serves, and no result."""

    key_names: frozenset[str] = frozenset()  # predictors, and the columns of conditions
    measure_names: frozenset[str] = frozenset()  # exposures and weights
    response_names: frozenset[str] = frozenset()
    numeric_names: frozenset[str] = frozenset()  # the `key_names` that no model uses as a factor
    omits_other_columns: bool = False

    def list_names(self) -> frozenset[str]:
        return self.key_names | self.measure_names | self.response_names


@dataclass
class ColumnPlan:
    """What a builder has chosen for the columns that it does not omit."""

    roles: dict[str, Role] = field(default_factory=dict)
    dictionary_names: set[str] = field(default_factory=set)  # the keys that get a dictionary
    factor_names: list[str] = field(default_factory=list)  # for the cells, by descending priority
    measure_names: set[str] = field(default_factory=set)  # the entry columns that are no periods
    period_names: list[str] = field(default_factory=list)  # those that are constant in a source

    def list_names(self, *roles: Role) -> list[str]:
        return [name for name, role in self.roles.items() if role in roles]


@dataclass(frozen=True, eq=False)
class Entries:
    """The entries of a segment. Each array and column has one row for each."""

    source_indices: NDArray[np.uint32]
    row_counts: NDArray[np.int64]  # of the source rows with this entry
    columns: dict[str, Column]


@dataclass(frozen=True)
class Histories:
    """A slot's history is the union of its nodes: one in each array of `codes`.

    Node 0 is empty. Any other has the entries of its parent, whose index is smaller, and one more.
    """

    codes: tuple[NDArray[Any], ...]  # one to three arrays of uint8, uint16 or uint32, by slot
    parents: NDArray[np.uint32]  # by node
    entry_indices: NDArray[np.uint32]  # by node

    def sum_by_node(self, entry_values: FloatArray) -> FloatArray:
        """Return `table`, so that a slot's sum over its rows is that of `table[codes[k][slot]]`."""
        table = np.empty(len(self.parents))
        values = np.array(entry_values, np.float64)
        _sum_by_node(view_bits(self.parents), view_bits(self.entry_indices), values, table)
        return table

    def sum_by_slot(self, table: FloatArray, start: int, stop: int) -> FloatArray:
        """Return the sums of slots `start` to `stop`, given the result of `sum_by_node`."""
        sums = gather_entries(table, self.codes[0][start:stop])
        for codes in self.codes[1:]:
            sums += gather_entries(table, codes[start:stop])
        return sums


@dataclass(frozen=True, eq=False)
class Part:
    """Slots, grouped into *cells* with equal values in the columns of the groups.

    A *partition* has the cells with one code of the outer group. A *slice* has `LANE_COUNT`
    pieces of cells of one partition, one in each lane, and a *step* has one slot of each lane:
    `slot = LANE_COUNT * step + lane`. A padding slot has an empty history, and the values of
    another slot. A group maps each of its columns to a `Column` with one row for each code.

    Parts of one segment may differ in their groups, dictionaries and dtypes. Each has every key
    column, in a group or in `columns`. It may also have an entry column that none of its slots'
    histories changes.
    """

    outer_group: dict[str, Column]
    inner_groups: tuple[dict[str, Column], ...]
    partition_codes: NDArray[np.uint16]  # of the partitions that are not empty
    slice_starts: NDArray[np.int64]  # by partition, and then the number of slices
    step_starts: NDArray[np.int64]  # likewise
    heights: NDArray[np.uint8]  # the steps of each slice, descending within a partition
    lane_codes: NDArray[np.uint8]  # by slice, inner group and lane
    columns: dict[str, Column]  # by slot
    histories: Histories
    merged_row_count: int  # the slots that are not padding

    @property
    def slot_count(self) -> int:
        return int(self.step_starts[-1]) * LANE_COUNT

    def has_column(self, name: str) -> bool:
        return any(name in item for item in (self.columns, self.outer_group, *self.inner_groups))


@dataclass(frozen=True)
class SparseColumn:
    row_indices: NDArray[np.uint32]  # ascending, in its chunk
    column: Column  # of those rows, which are not zero (or not null, for the role "sparse_null")


@dataclass(frozen=True)
class SparseChunk:
    """Unmerged rows of the sparse table. A null or a NaN is not zero."""

    source_indices: NDArray[np.uint32]
    row_offsets: NDArray[np.uint32]  # from the start of the source
    columns: Mapping[str, Column]  # every key column and entry column
    sparse_columns: Mapping[str, SparseColumn]  # those with a row in this chunk


@dataclass(frozen=True, eq=False)
class Segment:
    """Its read-only arrays are from two or three buffers; see `segments.buffers`.

    Each access to a part or a sparse chunk may read it from a file, so keep only one at a time.
    """

    sources: tuple[RowRange, ...]
    column_names: tuple[str, ...]  # of every source's block
    first_source: RowRange  # when it was built; it seeds the draws of slots
    plan: ColumnPlan
    entries: Entries
    merged_row_count: int  # of all parts
    parts: Sequence[Part]
    sparse_chunks: Sequence[SparseChunk]
    fill_columns: Mapping[str, Column]  # one row with the zero or the null of each sparse column
    type_columns: Mapping[str, Column]  # one row of each column that is not always null

    @property
    def roles(self) -> Mapping[str, Role]:
        """Those of the columns that are not omitted."""
        return self.plan.roles

    @property
    def row_count(self) -> int:
        return sum(stop - start for _, start, stop in self.sources)

    def select_entries(self, is_selected: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return which entries belong to a source that `is_selected`."""
        return is_selected[self.entries.source_indices]


@define_kernel
def _sum_by_node(
    parents: NDArray[np.uint32],
    entry_indices: NDArray[np.uint32],
    entry_values: FloatArray,
    table: FloatArray,
) -> None:
    table[0] = 0.0
    for node in range(1, len(table)):
        table[node] = table[parents[node]] + entry_values[entry_indices[node]]
