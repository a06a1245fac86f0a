"""The passes that describe a dataset without a model."""

import math
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from fewround.columns.operations import get_used_entries, is_entirely_null, mark_nan_as_null
from fewround.model.design.column_types import ConversionError, interpret_column
from fewround.model.design.design import EncodedBatch, Roles
from fewround.passes.contract import ColumnRequest, DesignRequest
from fewround.passes.review.histograms import TOTAL_NAMES, add_rows
from fewround.passes.review.metrics import CHUNK_ROW_COUNT, compute_row_totals, iterate_groupings
from fewround.protocol.aggregate import FloatArray, Label, Range
from fewround.protocol.rows import Batch


class ColumnNamesRequest(ColumnRequest[dict[str, set[Label]]], frozen=True):
    """Returns each column's indices in the files. It reads no values."""

    def create_result(self) -> dict[str, set[Label]]:
        return {}

    def list_columns(self) -> list[str]:
        return []

    def add_batch(self, result: dict[str, set[Label]], batch: Batch) -> None:
        for index, name in enumerate(batch.column_names):
            result.setdefault(name, set()).add(index)


@dataclass(slots=True)
class ColumnProfile:
    kinds: set[Label] = field(default_factory=set)
    extremes: Range = field(default_factory=Range)  # of finite numbers, or of dates in their unit
    null_count: int = 0  # includes NaN, and the rows of files without the column


@dataclass(slots=True)
class Schema:
    columns: tuple[ColumnProfile, ...]
    row_count: int = 0


class SchemaRequest(ColumnRequest[Schema], frozen=True):
    """Covers every row: of `roles` it reads only the column types."""

    roles: Roles
    names: tuple[str, ...]

    def create_result(self) -> Schema:
        return Schema(tuple(ColumnProfile() for _ in self.names))

    def list_columns(self) -> tuple[str, ...]:
        return self.names

    def add_batch(self, result: Schema, batch: Batch) -> None:
        result.row_count += batch.row_count
        for name, profile in zip(self.names, result.columns, strict=True):
            column = batch.columns.get(name)
            if column is not None and (column.kind == "unsupported" or column.extension_name):
                profile.kinds.add("unsupported")
                continue
            with suppress(ConversionError):  # the profile then has each stored kind
                column = column and interpret_column(name, column, self.roles)
            column = column and mark_nan_as_null(column)
            if column is None or is_entirely_null(column):
                profile.null_count += batch.row_count
                continue
            profile.kinds.add(column.kind)
            profile.null_count += 0 if column.nulls is None else int(np.count_nonzero(column.nulls))
            if column.kind not in ("string", "boolean"):
                entries = np.array(column.bounds) if column.bounds else get_used_entries(column)
                if len(entries := entries[np.isfinite(entries)]):
                    profile.extremes.extend(entries.min(), entries.max())


class TablesRequest(DesignRequest[tuple[FloatArray, ...]], frozen=True):
    """Sums `TOTAL_NAMES` in the cells of tables, in row-major order. Nothing is expected.

    The axes are the factors, and then the variables, each banded by its row of `edges`.
    """

    edges: FloatArray
    axis_sizes: tuple[int, ...]  # the last index of a variable is that of its null rows
    tables: tuple[tuple[int, ...], ...]  # the axes of each

    def create_result(self) -> tuple[FloatArray, ...]:
        sizes = (math.prod(self.axis_sizes[axis] for axis in axes) for axes in self.tables)
        return tuple(np.zeros((size, len(TOTAL_NAMES))) for size in sizes)

    def add_batch(self, result: tuple[FloatArray, ...], batch: EncodedBatch) -> None:
        for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
            rows = slice(start, start + CHUNK_ROW_COUNT)
            totals = compute_row_totals(batch, rows, 0.0)
            groupings = zip(
                iterate_groupings(batch, self.edges, rows), self.axis_sizes, strict=True
            )
            indices = [np.minimum(values, size - 1, out=values) for values, size in groupings]
            for table, axes in zip(result, self.tables, strict=True):
                cells = indices[axes[0]] if axes else np.zeros(len(totals), np.uint32)
                for axis in axes[1:]:
                    cells = cells * np.uint32(self.axis_sizes[axis]) + indices[axis]
                add_rows(table, cells, totals)
