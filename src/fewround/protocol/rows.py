"""Rows as computations receive them on a worker. These types never cross the network."""

from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, Protocol

import numpy as np
from numpy.typing import NDArray

from fewround.protocol.schema import ColumnDefinition

ColumnKind = Literal["integer", "float", "boolean", "string", "date", "timestamp", "unsupported"]

ConditionMasks = dict[Hashable, NDArray[np.uint8]]  # by `where` condition: a bit for each row

UTC_ZONE = "UTC"
MERGED_ID_PREFIX = "merged:"  # of the `block_id` of a merged batch, which names no block


@dataclass(frozen=True, slots=True)
class Column:
    """One column of a batch, in a compact lossless form. Arrays are contiguous and not modified.

    Without `dictionary`, `values` has each row's value in any integer or float dtype. With it,
    `values` has uint8, uint16 or uint32 indices into `dictionary`. Strings always have a
    dictionary, of dtype object. Booleans are uint8, dates are days and
    timestamps are microseconds since 1970. A null row holds an arbitrary valid value or index,
    and the kind of a column whose rows are all null is arbitrary too.
    """

    kind: ColumnKind
    values: NDArray[Any]
    dictionary: NDArray[Any] | None = None
    nulls: NDArray[np.bool_] | None = None  # None if no row is null
    # True if every dictionary entry occurs in a row that is not null.
    is_dictionary_exact: bool = False
    # The exact minimum and maximum of a column without dictionary, nulls or NaN, if known.
    bounds: tuple[int | float, int | float] | None = None
    # True for the value of a Hive directory. Its kind is "integer" if `str(value)` is the text in
    # the path, otherwise "string". `convert_to_type` gives it its logical type.
    is_partition: bool = False
    # Of timestamps that are instants. Text has one only in a model of release 0.2.0.
    time_zone: str | None = None
    # The writer's name of a type that means more than `kind`. `interpret_column` honours or refuses
    # it, so no later code sees it. See `logical_types.py`.
    stored_type: str = ""
    is_digest: bool = False  # the integers stand for text, in row hashes only
    is_decimal_text: bool = False  # the text stands for decimals, of which float64 would round some
    # Of an "unsupported" column that is not UTF-8: the bytes or None for each index in `values`.
    binary_entries: NDArray[Any] | None = None
    # Only `convert_to_type` and `interpret_column` set these.
    exact_texts: NDArray[Any] | None = None  # the decimal that each entry of `dictionary` rounds
    order: tuple[str, ...] = ()  # see `ColumnType.order`


@dataclass(frozen=True, slots=True)
class Categories:
    labels: tuple[Any, ...]
    is_ordered: bool


@dataclass(frozen=True, slots=True)
class Batch:
    """Rows `start` to `start + row_count` of a block. `row_count` is positive.

    A worker may merge small blocks into one batch, which has a `block_id` of its own.
    """

    block_id: str
    start: int
    row_count: int
    columns: Mapping[str, Column]  # the requested columns that the block has
    column_names: Sequence[str]  # every column that the block has
    masks: ConditionMasks = field(default_factory=dict)  # a cache that later passes may share
    categories: Mapping[str, Categories] = field(default_factory=dict)  # of a data frame's columns
    declarations: Mapping[str, ColumnDefinition] = field(default_factory=dict)  # likewise
    merged_ranges: Sequence[tuple[str, int, int]] = ()  # of a merged batch, in order
    file_schema: bytes = b""  # the encoded `Schema` of a worker's file; empty in a merged batch

    def list_ranges(self) -> Sequence[tuple[str, int, int]]:
        return self.merged_ranges or [(self.block_id, self.start, self.start + self.row_count)]


class RowSource(Protocol):
    """The rows of one task. They may exceed memory, so a pass holds one batch at a time."""

    @property
    def row_count(self) -> int: ...

    def iterate_batches(self, column_names: Sequence[str], merges_blocks: bool) -> Iterator[Batch]:
        """Yield every row once, in the same order on each call."""

    def check_interrupt(self) -> None:
        """Block while a task of higher priority runs, and raise if this task is cancelled.

        `iterate_batches` calls it; a loop over cached rows calls it between batches.
        """
