"""The types of a Spark schema that mean more than their Parquet types. Delta uses that schema."""

import re
from functools import lru_cache
from typing import Any

import msgspec
import pyarrow as pa

from fewround.columns.logical_types import CHAR, get_column_kind, mark_stored_type

SPARK_KEY_PREFIX = b"org.apache.spark."
_SCHEMA_KEY = SPARK_KEY_PREFIX + b"sql.parquet.row.metadata"
_PLAIN_TYPE = re.compile(
    r"boolean|byte|short|integer|long|float|double|decimal(\(.*\))?|date|timestamp_ntz|binary|void"
    r"|string( collate (?i:UTF8_BINARY))?|varchar\(\d+\)"
)


class _Field(msgspec.Struct):
    name: str
    type: str | dict[str, Any]  # a nested type is an object
    metadata: dict[str, Any] | None = None

    def get_type_name(self) -> str:
        """Return the name with the length and the collation, which Spark keeps in `metadata`."""
        metadata = self.metadata or {}
        collations = metadata.get("__COLLATIONS")
        if isinstance(collations, dict) and (identifier := collations.get(self.name)):
            collation = str(identifier).split(".")[:2][-1]  # of provider.name.version
            if collation.upper() != "UTF8_BINARY":
                return f"string collate {collation}"
        is_string = self.type == "string"
        return str((is_string and metadata.get("__CHAR_VARCHAR_TYPE_STRING")) or self.type)


class _Struct(msgspec.Struct):
    fields: list[_Field]


@lru_cache(64)
def parse_spark_types(schema: str | bytes) -> dict[str, str]:
    """Return, by column, each type that is not a plain value. The result must not be modified.

    Spark also ignores a `schema` that it cannot parse, such as one in the notation of Spark 1.1.
    """
    try:
        fields = msgspec.json.decode(schema, type=_Struct).fields
    except (ValueError, msgspec.DecodeError, RecursionError):
        return {}
    names = {field.name: field.get_type_name() for field in fields if isinstance(field.type, str)}
    return {
        column: CHAR if re.fullmatch(r"char\(\d+\)", name) else name
        for column, name in names.items()
        if not _PLAIN_TYPE.fullmatch(name)
    }


def mark_spark_types(schema: pa.Schema, metadata: dict[bytes, bytes] | None) -> pa.Schema:
    """Return `schema` with the stored types that Spark has recorded in the footer's `metadata`.

    Arrow copies the record to a file with converted columns, so it applies only to Spark's storage.
    """
    for name, type_name in parse_spark_types((metadata or {}).get(_SCHEMA_KEY, b"")).items():
        if (index := schema.get_field_index(name)) >= 0 and not type_name.startswith("timestamp"):
            kind = "integer" if type_name.startswith(("interval", "time")) else "string"
            if get_column_kind(schema.field(index).type) == kind:
                schema = schema.set(index, mark_stored_type(schema.field(index), type_name))
    return schema
