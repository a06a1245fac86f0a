"""The Arrow types whose meaning differs from that of their storage."""

import re

import numpy as np
import pyarrow as pa

from fewround.protocol.rows import UTC_ZONE, ColumnKind

INT96_KEY = b"fewround.int96"  # in the metadata of a field; see `Column.is_int96`
UTC_KEY = b"fewround.utc"  # see `Column.stores_utc`
SESSION_ZONE_KEY = b"fewround.unknown_session_zone"  # see `Column.lacks_session_zone`
LEGACY_PIECE_KEY = b"fewround.legacy_piece"  # see `Column.is_legacy_piece`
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


def get_unknown_extension(field: pa.Field) -> str | None:
    """Return the name of an extension type that `convert_extension` does not know.

    Arrow leaves the name in the field's metadata unless a library has registered the type.
    """
    stored_name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode(errors="replace")
    name = getattr(field.type, "extension_name", stored_name)
    return None if name in ("", *_CONVERTED_EXTENSIONS) else str(name)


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
