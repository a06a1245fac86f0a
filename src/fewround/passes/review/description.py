"""The pass that profiles the stored columns of a dataset, without a model."""

from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from fewround.columns.logical_types import is_honoured
from fewround.columns.operations import find_finite_range, is_entirely_null, mark_nan_as_null
from fewround.expressions.nodes import create_column
from fewround.expressions.times import convert_to_local_times
from fewround.model.design.column_types import interpret_column
from fewround.model.design.design import Roles
from fewround.model.design.stored_types import ConversionError
from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import Label, Range
from fewround.protocol.rows import Batch


@dataclass(slots=True)
class ColumnProfile:
    kinds: set[Label] = field(default_factory=set)
    extremes: Range = field(default_factory=Range)  # of finite numbers, or of dates in their unit
    null_count: int = 0  # includes NaN, and the rows of files without the column


@dataclass(slots=True)
class SchemaProfile:
    columns: tuple[ColumnProfile, ...]  # of each of the request's `names`
    positions: dict[str, set[Label]] = field(default_factory=dict)  # by name, in all files


class SchemaRequest(ColumnRequest[SchemaProfile], frozen=True):
    """Profiles the columns `names` in all rows. Only `roles.column_types` is used."""

    roles: Roles
    names: tuple[str, ...]

    def create_result(self) -> SchemaProfile:
        return SchemaProfile(tuple(ColumnProfile() for _ in self.names))

    def list_columns(self) -> tuple[str, ...]:
        return self.names

    def add_batch(self, result: SchemaProfile, batch: Batch) -> None:
        for index, name in enumerate(batch.column_names):
            result.positions.setdefault(name, set()).add(index)
        for name, profile in zip(self.names, result.columns, strict=True):
            column = batch.columns.get(name)
            with suppress(ConversionError):  # the profile then has each stored kind
                column = column and interpret_column(name, column, self.roles)
            if column and (column.kind == "unsupported" or not is_honoured(column.stored_type)):
                profile.kinds.add("unsupported")
                continue
            column = column and mark_nan_as_null(column)
            if column is None or is_entirely_null(column):
                profile.null_count += batch.row_count
                continue
            profile.kinds.add(column.kind)
            profile.null_count += 0 if column.nulls is None else int(np.count_nonzero(column.nulls))
            if column.kind not in ("string", "boolean"):
                column = convert_to_local_times(create_column(name), column)
                profile.extremes.extend(*find_finite_range(column))
