"""The Arrow types whose meaning differs from that of their storage."""

import numpy as np
import pyarrow as pa

from fewround.protocol.rows import UTC_ZONE

_UTC_ALIASES = ("utc", "etc/utc", "gmt", "z", "+00:00", "-00:00")
_CONVERTED_EXTENSIONS = ("arrow.uuid", "arrow.bool8", "arrow.json")
_UUID_DASH_INDICES = (8, 12, 16, 20)
_UUID_TEXT_LENGTH = 36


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
