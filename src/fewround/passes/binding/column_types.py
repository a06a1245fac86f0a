"""The pass that finds the types of columns in rows that have no saved schema."""

from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from fewround.columns.decimals import parse_decimals
from fewround.columns.definitions import (
    LOGICAL_KINDS,
    apply_declaration,
    apply_writer_types,
    describe_partition,
)
from fewround.columns.operations import get_used_entries, is_entirely_null, mark_nan_as_null
from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Batch, Column
from fewround.protocol.schema import ColumnDefinition, ColumnType, Schema, decode_schema

EncodedDefinitions = dict[str, set[Label]]  # by column, each `ColumnDefinition` as JSON


class ColumnTypesRequest(ColumnRequest[EncodedDefinitions], frozen=True):
    """With `uses_schema`, workers receive it only for a snapshot of release 0.3.0 or earlier."""

    names: tuple[str, ...]
    uses_schema: bool = True

    def create_result(self) -> EncodedDefinitions:
        return {}

    def list_columns(self) -> tuple[str, ...]:
        return self.names

    def add_batch(self, result: EncodedDefinitions, batch: Batch) -> None:
        for name, stored_column in batch.columns.items():
            column = parse_decimals(stored_column)
            categories = batch.categories.get(name)
            for definition in _describe_column(column):
                if categories:
                    column_type = replace(definition.type, is_factor=column.kind != "string")
                    definition = replace(
                        definition,
                        type=column_type,
                        categories=categories.labels,
                        is_unordered=not categories.is_ordered,
                    )
                definition = apply_writer_types(definition, [definition])
                if declared := batch.declarations.get(name):
                    definition = apply_declaration(definition, declared, [definition])
                # Only the files have the zone of a partition column, and the types of its table.
                definition = replace(definition, is_complete=not column.is_partition)
                result.setdefault(name, set()).add(_encode_definition(definition))

    def create_result_from_schema(self, schema: Schema) -> EncodedDefinitions:
        return {
            name: {_encode_definition(item)}
            for name in self.names
            if (item := schema.get(name)) and (item.type.is_declared or not item.has_only_nulls)
        }


class FileDefinitionsRequest(ColumnRequest[EncodedDefinitions], frozen=True):
    """The definitions of `names` in the files. It decodes no column."""

    names: tuple[str, ...]

    @property
    def merges_blocks(self) -> bool:
        return False

    def create_result(self) -> EncodedDefinitions:
        return {}

    def list_columns(self) -> tuple[str, ...]:
        return ()

    def add_batch(self, result: EncodedDefinitions, batch: Batch) -> None:
        schema = decode_schema(batch.file_schema) if batch.file_schema else {}
        for name in schema.keys() & self.names:
            result.setdefault(name, set()).add(_encode_definition(schema[name]))


def decode_definitions(definitions: set[Label]) -> list[ColumnDefinition]:
    texts = sorted(map(str, definitions))
    return [msgspec.json.decode(text, type=ColumnDefinition) for text in texts]


def _encode_definition(definition: ColumnDefinition) -> str:
    return msgspec.json.encode(definition).decode()


def _describe_column(column: Column) -> Iterator[ColumnDefinition]:
    if column.kind == "unsupported" or is_entirely_null(mark_nan_as_null(column)):
        return
    if column.is_partition:
        yield from (describe_partition(str(entry)) for entry in get_used_entries(column))
    else:
        column_type = ColumnType(LOGICAL_KINDS[column.kind], column.time_zone)
        yield ColumnDefinition(column_type, stored_type=column.stored_type)
