"""The columns that a scoring job copies, each with one Arrow type for all of its files."""

from collections.abc import Set
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from fewround.columns.decimals import count_long_decimals, format_decimals
from fewround.columns.infinite_times import convert_to_microseconds
from fewround.columns.operations import get_entries, get_range, get_values, is_entirely_null
from fewround.errors import RefusalError
from fewround.model.design.column_types import convert_to_type
from fewround.model.design.stored_types import ConversionError
from fewround.passes.contract import ColumnRequest
from fewround.passes.scoring.part_writer import TEXT_TYPE
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Batch, Column
from fewround.protocol.schema import ColumnType

NumberType = Literal["int64", "uint64", "float32", "float64", "string"]

_ARROW_TYPES = {"boolean": pa.bool_(), "text": pa.string(), "date": pa.date32()}


class OutputColumn(Struct, frozen=True):
    name: str
    type: ColumnType
    number_type: NumberType = "int64"
    is_binary: bool = False  # its type is text, but some of its values are not UTF-8

    def needs_binary_type(self, batch: Batch) -> bool:
        """Return whether `batch` can be copied only after `is_binary` has been set."""
        column = batch.columns.get(self.name)
        has_bytes = column is not None and column.binary_entries is not None
        return has_bytes and self.type.kind == "text" and not self.is_binary

    def create_field(self) -> pa.Field:
        if self.is_binary:
            return pa.field(self.name, pa.large_binary())
        if self.type.kind == "timestamp":
            return pa.field(self.name, pa.timestamp("us", self.type.time_zone))
        return pa.field(self.name, _ARROW_TYPES.get(self.type.kind, self.number_type))

    def read_column(self, batch: Batch) -> Column | None:
        """Return the column in its logical type, or None if no row has a value."""
        if (column := batch.columns.get(self.name)) is None or is_entirely_null(column):
            return None
        try:
            if column.kind == "unsupported":
                raise ConversionError
            column = convert_to_type(column, self.type)
        except ConversionError:
            message = (
                f"Column {self.name!r} cannot be copied to the output as a {self.type.kind}. List"
                " the other columns that it needs with --keep."
            )
            raise RefusalError("invalid_value", message, [self.name]) from None
        return None if is_entirely_null(column) else column

    def create_array(self, batch: Batch) -> pa.Array:
        """Return the rows with the type of `create_field`, or `TEXT_TYPE` for text."""
        arrow_type = self.create_field().type
        if self.is_binary:
            if (column := batch.columns.get(self.name)) and column.binary_entries is not None:
                return pa.array(column.binary_entries[column.values].tolist(), arrow_type)
            texts = replace(self, is_binary=False).create_array(batch)
            return texts.dictionary.cast(arrow_type).take(texts.indices)
        if (column := self.read_column(batch)) is None:
            return pa.nulls(batch.row_count, TEXT_TYPE if arrow_type == pa.string() else arrow_type)
        if arrow_type == pa.string():
            column = column if column.kind == "string" else format_decimals(column)
            indices = _wrap_numbers(column.values.astype(np.int32), column, pa.int32())
            entries = get_entries(column)
            if not column.is_dictionary_exact:  # a file must not have the labels of other rows
                used = indices.dictionary_encode()
                indices, entries = (
                    used.indices,
                    entries[np.from_dlpack(used.dictionary).astype(np.intp)],
                )
            labels = pa.array(entries.tolist(), arrow_type)
            return pa.DictionaryArray.from_arrays(indices, labels, safe=False)
        values = get_values(column)
        if arrow_type == pa.bool_():
            return _wrap_numbers(values.astype(np.uint8), column, pa.uint8()).cast(arrow_type)
        if self.type.kind == "timestamp":
            values = convert_to_microseconds(values, 1)
        dtype = {"date": "int32", "timestamp": "int64"}.get(self.type.kind, self.number_type)
        return _wrap_numbers(values.astype(dtype, copy=False), column, arrow_type)


def _wrap_numbers(values: np.ndarray, column: Column, arrow_type: pa.DataType) -> pa.Array:
    """Arrow's own conversion of NumPy arrays imports pandas."""
    nulls = column.nulls
    validity = None if nulls is None else pa.py_buffer(np.packbits(~nulls, bitorder="little"))
    buffers = [validity, pa.py_buffer(np.ascontiguousarray(values))]
    return pa.Array.from_buffers(arrow_type, len(values), buffers)


def create_float_array(values: np.ndarray) -> pa.Array:
    return _wrap_numbers(values, Column("float", values), pa.float64())


@dataclass(slots=True)
class NumberTraits:
    by_column: dict[str, set[Label]] = field(default_factory=dict)


class NumberTraitsRequest(ColumnRequest[NumberTraits], frozen=True):
    """Finds what `choose_number_type` needs to know about each of the numeric `columns`."""

    columns: tuple[OutputColumn, ...]

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def uses_column_cache(self) -> bool:
        return False

    def create_result(self) -> NumberTraits:
        return NumberTraits()

    def list_columns(self) -> list[str]:
        return [column.name for column in self.columns]

    def add_batch(self, result: NumberTraits, batch: Batch) -> None:
        for item in self.columns:
            if (column := item.read_column(batch)) is None:
                continue
            traits, dtype = result.by_column.setdefault(item.name, set()), get_entries(column).dtype
            if count_long_decimals(column):
                traits.add("decimal")
            elif dtype.kind == "f":
                traits.add("float32" if dtype.itemsize <= 4 else "float64")
            else:
                minimum, maximum = get_range(column)
                conditions = {
                    "integer": True,
                    "negative": minimum < 0,
                    "long": max(-minimum, maximum) >= 2**53,
                    "unsigned": dtype == np.uint64 and maximum >= 2**63,
                }
                traits.update(name for name, is_met in conditions.items() if is_met)


def choose_number_type(traits: Set[Label]) -> NumberType:
    """Return a type that keeps every value. Text does where no number can."""
    has_floats = not traits.isdisjoint({"float32", "float64"})
    if (
        "decimal" in traits
        or traits >= {"negative", "unsigned"}
        or (has_floats and "long" in traits)
    ):
        return "string"
    if has_floats:
        return "float32" if traits == {"float32"} else "float64"
    return "uint64" if "unsigned" in traits else "int64"
