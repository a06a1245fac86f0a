"""The types, time zones and calendars that a footer records, and that Arrow's reader ignores."""

import re
from datetime import timedelta, timezone, tzinfo

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.metadata.int128_fields import mark_int128_field
from fewround.blocks.metadata.writer_metadata import read_written_fields
from fewround.blocks.pieces import decode_piece_label
from fewround.columns.logical_types import (
    INT96_KEY,
    LEGACY_PIECE_KEY,
    SESSION_ZONE_KEY,
    UTC_KEY,
    add_field_key,
    mark_stored_type,
)
from fewround.columns.spark_types import SPARK_KEY_PREFIX, mark_spark_types
from fewround.expressions.julian_calendar import rebase_days, rebase_instants
from fewround.expressions.time_zones import FIRST_ZONED_DAY, load_time_zone

HIVE_KEY_PREFIX = b"writer."

_ASSUMED_ZONE = timezone(timedelta(), "assumed UTC")
_OPAQUE_TYPES = ("BSON", "GEOMETRY", "GEOGRAPHY")  # of Parquet, which Arrow reads as binary


def restore_writer_types(schema: pa.Schema, metadata: pq.FileMetaData) -> pa.Schema:
    """Return the reader's `schema` with the writer's zones, and with each field's stored type."""
    written_fields = read_written_fields(metadata) or {}
    julian_zones = list_julian_columns(metadata)
    columns = {column.path: column for column in pq.ParquetSchema(metadata)}
    is_spark = SPARK_KEY_PREFIX + b"version" in (metadata.metadata or {})
    label = decode_piece_label(metadata)
    # Hive and Trino store a local time as its instant in this zone.
    hive_zone = _read_zone_name(metadata, HIVE_KEY_PREFIX + b"time.zone")

    def restore_field(field: pa.Field) -> pa.Field:
        column, written = columns.get(field.name), written_fields.get(field.name)
        if column and pa.types.is_binary(field.type) and column.logical_type.type in _OPAQUE_TYPES:
            return mark_stored_type(field, column.logical_type.type)
        if not pa.types.is_timestamp(field.type):
            return mark_int128_field(field, written.type) if written else field
        # Arrow's reader drops the zone of INT96, and reads a categorical in UTC.
        value_type = written and getattr(written.type, "value_type", written.type)
        is_int96 = column and column.physical_type == "INT96" and not written
        if time_zone := getattr(value_type, "tz", None) or (is_int96 and hive_zone):
            field = field if field.type.tz else add_field_key(field, INT96_KEY)
            field = field.with_type(pa.timestamp(field.type.unit, time_zone))
        elif is_spark and is_int96:
            field = add_field_key(field, UTC_KEY)  # Arrow, which has `written`, copies Spark's keys
        elif label and not label.version and field.type.tz is None:
            field = add_field_key(field, LEGACY_PIECE_KEY)
        is_assumed = julian_zones.get(field.name) is _ASSUMED_ZONE
        return add_field_key(field, SESSION_ZONE_KEY) if is_assumed else field

    restored = pa.schema(map(restore_field, schema), schema.metadata)
    return mark_spark_types(restored, metadata.metadata)


def _read_zone_name(metadata: pq.FileMetaData, key: bytes) -> str:
    name = (metadata.metadata or {}).get(key, b"").decode(errors="replace")
    return re.sub(r"^(GMT|UTC?)(?=[+-]\d\d:)", "", name)  # Java's GMT+08:00


def list_julian_columns(metadata: pq.FileMetaData) -> dict[str, tzinfo]:
    """Return the columns in the legacy calendar of Spark or Hive, with the zone of the session.

    A file that records no known zone counts as written in UTC.
    """
    entries, columns = metadata.metadata or {}, pq.ParquetSchema(metadata)
    if entries.get(HIVE_KEY_PREFIX + b"date.proleptic") == b"false":
        return {item.path: _ASSUMED_ZONE for item in columns if item.converted_type == "DATE"}
    match = re.match(rb"(\d{1,3})\.(\d)", entries.get(SPARK_KEY_PREFIX + b"version", b""))
    if not match:
        return {}
    version, types = tuple(map(int, match.groups())), set()
    if version < (3, 1) or SPARK_KEY_PREFIX + b"legacyINT96" in entries:
        types.add("INT96")
    if version < (3, 0) or SPARK_KEY_PREFIX + b"legacyDateTime" in entries:
        types.update(("DATE", "TIMESTAMP_MILLIS", "TIMESTAMP_MICROS"))
    names = [item.path for item in columns if types & {item.physical_type, item.converted_type}]
    zone_name = _read_zone_name(metadata, SPARK_KEY_PREFIX + b"timeZone")
    zone = load_time_zone(zone_name) if zone_name else None
    return dict.fromkeys(names, zone or _ASSUMED_ZONE)


def restore_times(
    array: pa.ChunkedArray, field: pa.Field, julian_zone: tzinfo | None
) -> pa.ChunkedArray:
    """Return `array` in the Gregorian calendar, with the zone of the restored `field`."""
    is_timestamp, day_ticks = pa.types.is_timestamp(field.type), 1
    if is_timestamp:
        array = array.cast(field.type)
        day_ticks = int(np.timedelta64(1, "D") // np.timedelta64(1, field.type.unit))
    if julian_zone is None or not (is_timestamp or pa.types.is_date32(field.type)):
        return array
    return pa.chunked_array(
        [_rebase_array(x, day_ticks, julian_zone) for x in array.chunks if x], field.type
    )


def _rebase_array(array: pa.Array, day_ticks: int, zone: tzinfo) -> pa.Array:
    validity, content = array.buffers()
    ticks = np.frombuffer(content, f"i{array.type.byte_width}", array.offset + len(array))
    rebased = ticks.astype(np.int64)
    if day_ticks == 1:
        rebased = rebase_days(rebased)
    elif (is_early := ticks < FIRST_ZONED_DAY * day_ticks).any():
        rebased[is_early] = rebase_instants(rebased[is_early], day_ticks, zone)
    buffers = [validity, pa.py_buffer(rebased.astype(ticks.dtype))]
    return pa.Array.from_buffers(array.type, len(array), buffers, offset=array.offset)
