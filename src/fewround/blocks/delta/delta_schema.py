"""A Delta table's types and reader features, also those that `deltalake` cannot open."""

import json
import re
from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import Any

import msgspec
import pyarrow as pa

from fewround.blocks.delta.delta_history import TableMetadata
from fewround.blocks.partitions import Partitions
from fewround.columns.definitions import describe_field
from fewround.columns.spark_types import parse_spark_types
from fewround.protocol.schema import ColumnDefinition, decode_schema, encode_schema
from fewround.protocol.sources import TableColumn, TableSchema

# With these reader features, a live file's usable columns still have the values that it stores.
_SUPPORTED_FEATURES = {
    *("timestampNtz", "timestampNanos", "typeWidening", "v2Checkpoint", "vacuumProtocolCheck"),
    *("variantType", "variantShredding", "geospatial"),  # types that only a model's use refuses
    *("columnMapping", "deletionVectors"),  # see `blocks.decoding.views`
}
_COPY_REMEDY = "Write its rows to a table without it"
_PARTITION_TYPE = re.compile(
    r"boolean|byte|short|integer|long|float|double|decimal\(\d+, ?\d+\)|date|timestamp(_ntz)?"
    r"|binary|string"
)


class UnsupportedFeatureError(Exception):
    def __init__(self, feature: str, remedy: str = _COPY_REMEDY) -> None:
        super().__init__(f"{feature}, which fewround does not read. {remedy}.")


def check_reader_features(protocol: dict[str, Any], metadata: dict[str, Any]) -> None:
    """Raise `UnsupportedFeatureError` if the actions of these names need another reader."""
    if (version := protocol.get("minReaderVersion", 1)) > 3:
        raise UnsupportedFeatureError(f"the reader version {version}")
    for feature in protocol.get("readerFeatures") or ():
        if feature.removesuffix("-preview") not in _SUPPORTED_FEATURES:
            raise UnsupportedFeatureError(f"the reader feature {feature}")
    mode = msgspec.convert(metadata, TableMetadata).mapping_mode
    if mode not in ("none", "name", "id"):
        raise UnsupportedFeatureError(f"the column mapping mode {mode}")
    if (
        mode != "none"
        and version != 2
        and "columnMapping" not in (protocol.get("readerFeatures") or ())
    ):
        raise UnsupportedFeatureError("column mapping that its protocol does not enable")


@lru_cache(64)
def get_physical_names(metadata: TableMetadata) -> Mapping[str, str]:
    """Return by column the name that files and partition values have."""
    is_mapped = metadata.mapping_mode != "none"
    return {
        field["name"]: _get_mapping_value(field, "physicalName") if is_mapped else field["name"]
        for field in json.loads(metadata.schema_string)["fields"]
    }


def get_logical_partitions(partitions: Partitions, metadata: TableMetadata) -> Partitions:
    """Return `partitions`, which have physical names, with those of the table's columns."""
    if metadata.mapping_mode == "none":
        return partitions
    physical_names, values = get_physical_names(metadata), dict(partitions)
    names = sorted(metadata.partition_columns)
    return tuple((x, values[physical_names[x]]) for x in names if physical_names[x] in values)


@lru_cache(64)
def create_table_schema(table_id: str, metadata: TableMetadata) -> TableSchema:
    partitions, table_types = (
        parse_partition_schema(metadata),
        parse_spark_types(metadata.schema_string),
    )
    definitions = {field.name: describe_field(field) for field in partitions}
    has_ids, columns = metadata.mapping_mode == "id", []
    for field in json.loads(metadata.schema_string)["fields"]:
        name, definition = field["name"], definitions.get(field["name"])
        columns.append(
            TableColumn(
                name,
                int(_get_mapping_value(field, "id")) if has_ids else None,
                () if has_ids else (get_physical_names(metadata)[name],),
                definition.type if definition else None,
                table_type=table_types.get(name, ""),
            )
        )
    return TableSchema(table_id, "delta", tuple(columns))


def _get_mapping_value(field: dict[str, Any], key: str) -> Any:
    if (value := (field.get("metadata") or {}).get(f"delta.columnMapping.{key}")) is None:
        raise ValueError(f"its column {field['name']!r} has no delta.columnMapping.{key}")
    return value


def create_simple_actions(protocol: dict[str, Any], metadata: dict[str, Any]) -> list[object]:
    """Return the actions of a version with the same files, and only types that `deltalake` has.

    Its columns have their physical names, and its widened partition columns are text.
    """
    table_metadata = msgspec.convert(metadata, TableMetadata)
    physical_names = get_physical_names(table_metadata)
    features = {"v2Checkpoint", "deletionVectors"}.intersection(
        protocol.get("readerFeatures") or ()
    )
    names = sorted({*features, "timestampNtz"})
    versions = {"minReaderVersion": 3, "minWriterVersion": 7}
    fields = {
        "id": metadata["id"],
        "format": {"provider": "parquet", "options": {}},
        "schemaString": _simplify_schema(
            table_metadata, physical_names, list_widened_partitions(table_metadata)
        ),
        "partitionColumns": [physical_names[name] for name in table_metadata.partition_columns],
        "configuration": {"delta.dataSkippingNumIndexedCols": "0"},
    }
    return [
        {"protocol": {**versions, "readerFeatures": names, "writerFeatures": names}},
        {"metaData": fields},
    ]


def list_widened_partitions(metadata: TableMetadata) -> list[str]:
    """The log keeps their values in the former type's spelling, which `deltalake` refuses."""
    return [
        field["name"]
        for field in json.loads(metadata.schema_string)["fields"]
        if field["name"] in metadata.partition_columns
        if (field.get("metadata") or {}).get("delta.typeChanges")
    ]


def _simplify_schema(
    metadata: TableMetadata, new_names: Mapping[str, str], text_names: Collection[str] = ()
) -> str:
    """Return a schema that `deltalake` opens, with the true type of each partition column.

    The files give the other columns' types, so each of those is binary here.
    """
    fields: list[object] = []
    for field in json.loads(metadata.schema_string)["fields"]:
        name, type_name = field["name"], "binary"
        if name in text_names:
            type_name = "string"
        elif name in metadata.partition_columns:
            type_name = _get_partition_type(name, field["type"])
        name = new_names.get(name, name)
        fields.append({"name": name, "type": type_name, "nullable": True, "metadata": {}})
    return json.dumps({"type": "struct", "fields": fields})


@lru_cache(64)
def parse_partition_schema(metadata: TableMetadata) -> pa.Schema:
    from deltalake import Schema

    schema = pa.schema(Schema.from_json(_simplify_schema(metadata, {})).to_arrow())
    return pa.schema(map(schema.field, sorted(metadata.partition_columns)))


@lru_cache(1024)
def apply_table_types(
    content: bytes, table_schema: str, metadata: TableMetadata | None, hidden_names: tuple[str, ...]
) -> bytes:
    """Return the encoded schema `content` of a file, less `hidden_names`, with its table's types.

    `table_schema` gives each column's `table_type`, and `metadata` the types of the partitions.
    """
    schema = {
        name: item for name, item in decode_schema(content).items() if name not in hidden_names
    }
    for field in parse_partition_schema(metadata) if metadata else ():
        known, definition = schema.get(field.name), describe_field(field)
        if known and known.is_partition and definition:
            schema[field.name] = ColumnDefinition(definition.type, is_partition=True)
    types = {name.lower(): item for name, item in parse_spark_types(table_schema).items()}
    for name, item in schema.items():
        schema[name] = msgspec.structs.replace(item, table_type=types.get(name.lower(), ""))
    return encode_schema(schema)


def _get_partition_type(name: str, table_type: str | dict[str, Any]) -> str:
    """Return the type with which to parse the log's text. Any other type's text stays a label."""
    while isinstance(table_type, dict):
        if table_type.get("type") != "udt":
            raise UnsupportedFeatureError(
                f"the nested partition column {name!r}", "Partition it by another column"
            )
        table_type = table_type["sqlType"]
    return table_type if _PARTITION_TYPE.fullmatch(table_type) else "string"
