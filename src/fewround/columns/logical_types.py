"""The Arrow types whose meaning differs from that of their storage."""

import re

import numpy as np
import pyarrow as pa

from fewround.protocol.rows import UTC_ZONE, ColumnKind

# The values of `Column.stored_type` that a model can honour. It refuses any other by its name.
CHAR = "char"
ZONED_INT96 = "zoned INT96"  # instants, whose zone only the metadata of Arrow or Hive has
SPARK_INT96 = "Spark INT96"  # instants in UTC
# Spark's legacy calendar without the zone of the session. The values are rebased as if it was UTC.
JULIAN_INT96, JULIAN_TIMESTAMP = "Spark legacy INT96", "Spark legacy timestamp"
PIECE_TIMESTAMP = "piece timestamp"  # of release 0.4.0, whose `block split` dropped INT96's zone
INT96_TYPES = (ZONED_INT96, SPARK_INT96, JULIAN_INT96)
JULIAN_TYPES = (JULIAN_INT96, JULIAN_TIMESTAMP)
_HONOURED_TYPES = ("", CHAR, *INT96_TYPES, JULIAN_TIMESTAMP, PIECE_TIMESTAMP)

# The keys in a field's metadata from which `get_stored_type` reads them. Pieces store these keys.
INT96_KEY = b"fewround.int96"
UTC_KEY = b"fewround.utc"
SESSION_ZONE_KEY = b"fewround.unknown_session_zone"
LEGACY_PIECE_KEY = b"fewround.legacy_piece"
_TYPE_KEY = b"fewround.stored_type"
TIME_OFFSET = r"(Z|[+-]\d\d(:?\d\d)?)"
ISO_TIME = re.compile(rf"\d{{4}}-\d\d-\d\d([ T]\d\d:\d\d(:\d\d(\.\d+)?)?{TIME_OFFSET}?)?")

_UTC_ALIASES = ("utc", "etc/utc", "gmt", "z", "+00:00", "-00:00")
_CONVERTED_EXTENSIONS: dict[str, ColumnKind] = {
    "arrow.uuid": "string",
    "arrow.bool8": "boolean",
    "arrow.json": "string",
}
_UUID_DASH_INDICES = (8, 12, 16, 20)
_UUID_TEXT_LENGTH = 36


def get_column_kind(arrow_type: pa.DataType) -> ColumnKind:
    """Binary counts as text, because Hive and Impala write strings without an annotation."""
    if pa.types.is_dictionary(arrow_type):
        return get_column_kind(arrow_type.value_type)
    if isinstance(arrow_type, pa.BaseExtensionType):
        return _CONVERTED_EXTENSIONS.get(arrow_type.extension_name, "unsupported")
    strings = (pa.string(), pa.large_string(), pa.string_view())
    if arrow_type in (*strings, pa.binary(), pa.large_binary(), pa.binary_view()):
        return "string"
    if pa.types.is_integer(arrow_type):
        return "integer"
    if pa.types.is_floating(arrow_type) or pa.types.is_decimal(arrow_type):
        return "float"
    if pa.types.is_boolean(arrow_type):
        return "boolean"
    if pa.types.is_date(arrow_type):
        return "date"
    return "timestamp" if pa.types.is_timestamp(arrow_type) else "unsupported"


def get_time_zone(arrow_type: pa.DataType) -> str | None:
    time_zone = arrow_type.tz if pa.types.is_timestamp(arrow_type) else None
    return UTC_ZONE if time_zone and time_zone.lower() in _UTC_ALIASES else time_zone


def get_field_zone(field: pa.Field) -> str | None:
    """Return the zone of a timestamp `field`, which for Spark's INT96 is not in its Arrow type."""
    is_utc = pa.types.is_timestamp(field.type) and UTC_KEY in (field.metadata or {})
    return get_time_zone(field.type) or (UTC_ZONE if is_utc else None)


def get_stored_type(field: pa.Field) -> str:
    """Return the `Column.stored_type` of `field`.

    Arrow leaves the name of an extension type in the metadata unless a library has registered it.
    """
    keys, kind = field.metadata or {}, get_column_kind(field.type)
    extension = keys.get(b"ARROW:extension:name", b"").decode(errors="replace")
    if (extension := getattr(field.type, "extension_name", extension)) not in (
        "",
        *_CONVERTED_EXTENSIONS,
    ):
        return str(extension)
    if kind != "timestamp":
        return str(keys.get(_TYPE_KEY, b"").decode(errors="replace"))
    has_zone = INT96_KEY in keys and get_time_zone(field.type)
    if SESSION_ZONE_KEY in keys:
        return JULIAN_INT96 if has_zone or UTC_KEY in keys else JULIAN_TIMESTAMP
    if has_zone or UTC_KEY in keys:
        return ZONED_INT96 if has_zone else SPARK_INT96
    return PIECE_TIMESTAMP if LEGACY_PIECE_KEY in keys else ""


def mark_stored_type(field: pa.Field, name: str) -> pa.Field:
    return add_field_key(field, _TYPE_KEY, name.encode())


def add_field_key(field: pa.Field, key: bytes, value: bytes = b"") -> pa.Field:
    return field.with_metadata({**(field.metadata or {}), key: value})


def is_honoured(stored_type: str) -> bool:
    return stored_type in _HONOURED_TYPES


def convert_extension(array: pa.ExtensionArray) -> pa.Array:
    """Return a UUID as its lowercase text, a one-byte boolean as a boolean, or the storage."""
    storage = array.storage
    if array.type.extension_name == "arrow.bool8":
        return storage.cast(pa.bool_())
    if array.type.extension_name != "arrow.uuid":
        return storage
    row_count = storage.offset + len(storage)
    digits = np.frombuffer(memoryview(storage.buffers()[1])[: 16 * row_count].hex().encode(), "S1")
    text = np.insert(digits.reshape(row_count, 32), _UUID_DASH_INDICES, b"-", axis=1)
    buffers = [storage.buffers()[0], pa.py_buffer(text.tobytes())]
    return pa.Array.from_buffers(
        pa.binary(_UUID_TEXT_LENGTH), len(storage), buffers, offset=storage.offset
    ).cast(pa.large_binary())
