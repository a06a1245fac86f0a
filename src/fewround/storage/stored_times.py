"""The time zones and calendars that a footer records, and that Arrow's reader ignores."""

import logging
import re
from datetime import timedelta, timezone, tzinfo
from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fewround.columns.logical_types import INT96_KEY, LEGACY_PIECE_KEY, SESSION_ZONE_KEY, UTC_KEY
from fewround.expressions.time_zones import (
    FIRST_ZONED_DAY,
    compute_instants,
    get_standard_offset,
    load_time_zone,
)
from fewround.storage.pieces import decode_piece_label
from fewround.storage.writer_metadata import read_written_fields

SPARK_KEY_PREFIX = b"org.apache.spark."

# In days since 1970.
_FIRST_GREGORIAN_DAY = -141_427  # 1582-10-15
_JULIAN_MARCH_OF_YEAR_0 = -719_470
_JULIAN_CENTURY_DAYS = 36_525

_ASSUMED_ZONE = timezone(timedelta(), "assumed UTC")


def restore_time_zones(schema: pa.Schema, metadata: pq.FileMetaData) -> pa.Schema:
    """Return the reader's `schema` with the writer's zones for INT96 and for categoricals."""
    written_fields = read_written_fields(metadata) or {}
    for index, field in enumerate(schema):
        if pa.types.is_timestamp(field.type) and field.name in written_fields:
            written_type = written_fields[field.name].type
            time_zone = getattr(getattr(written_type, "value_type", written_type), "tz", None)
            if time_zone and time_zone != field.type.tz:
                if field.type.tz is None:
                    field = field.with_metadata({**(field.metadata or {}), INT96_KEY: b""})
                schema = schema.set(
                    index, field.with_type(pa.timestamp(field.type.unit, time_zone))
                )
    return _mark_spark_instants(_mark_legacy_piece(schema, metadata), metadata)


def _mark_legacy_piece(schema: pa.Schema, metadata: pq.FileMetaData) -> pa.Schema:
    """A piece of version 0 stores both INT96 instants and local times without a zone."""
    if (label := decode_piece_label(metadata)) is None or label.version:
        return schema
    for index, field in enumerate(schema):
        if pa.types.is_timestamp(field.type) and field.type.tz is None:
            keys = {**(field.metadata or {}), LEGACY_PIECE_KEY: b""}
            schema = schema.set(index, field.with_metadata(keys))
    return schema


def _mark_spark_instants(schema: pa.Schema, metadata: pq.FileMetaData) -> pa.Schema:
    """Spark writes only instants as INT96. They get no zone, so that stored schemas stay valid."""
    if SPARK_KEY_PREFIX + b"version" not in (metadata.metadata or {}):
        return schema
    names = {x.path for x in pq.ParquetSchema(metadata) if x.physical_type == "INT96"}
    names.difference_update(read_written_fields(metadata) or ())  # Arrow copies Spark's keys
    julian_zones = list_julian_columns(metadata)
    for index, field in enumerate(schema):
        keys = {UTC_KEY: b""} if field.name in names else {}
        if pa.types.is_timestamp(field.type) and julian_zones.get(field.name) is _ASSUMED_ZONE:
            keys[SESSION_ZONE_KEY] = b""
        if keys:
            schema = schema.set(index, field.with_metadata((field.metadata or {}) | keys))
    return schema


def list_julian_columns(metadata: pq.FileMetaData) -> dict[str, tzinfo]:
    """Return the columns that Spark wrote in its legacy calendar, with the zone of its session.

    A file that records no known zone counts as written in UTC.
    """
    entries = metadata.metadata or {}
    if not (
        match := re.match(rb"(\d{1,3})\.(\d)", entries.get(SPARK_KEY_PREFIX + b"version", b""))
    ):
        return {}
    version, names = tuple(map(int, match.groups())), set()
    for column in pq.ParquetSchema(metadata):
        if column.physical_type == "INT96":
            is_julian = version < (3, 1) or SPARK_KEY_PREFIX + b"legacyINT96" in entries
        elif column.converted_type in ("DATE", "TIMESTAMP_MILLIS", "TIMESTAMP_MICROS"):
            is_julian = version < (3, 0) or SPARK_KEY_PREFIX + b"legacyDateTime" in entries
        else:
            is_julian = False
        if is_julian:
            names.add(column.path)
    zone_name = entries.get(SPARK_KEY_PREFIX + b"timeZone", b"").decode(errors="replace")
    zone_name = re.sub(r"^(GMT|UTC?)(?=[+-]\d\d:)", "", zone_name)  # Java's GMT+08:00
    zone = load_time_zone(zone_name) if zone_name else None
    return dict.fromkeys(names, zone or _ASSUMED_ZONE)


def restore_times(
    array: pa.ChunkedArray, field: pa.Field, julian_zone: tzinfo | None
) -> pa.ChunkedArray:
    """Return `array` in the Gregorian calendar, with the zone of the restored `field`."""
    if pa.types.is_timestamp(field.type):
        array = array.cast(field.type)
        day_ticks = int(np.timedelta64(1, "D") // np.timedelta64(1, field.type.unit))
    elif pa.types.is_date32(field.type):
        day_ticks = 1
    else:
        return array
    if julian_zone is None:
        return array
    if julian_zone is _ASSUMED_ZONE and day_ticks > 1:
        chunks = (np.from_dlpack(x.drop_null().view(pa.int64())) for x in array.chunks)
        if any((ticks < FIRST_ZONED_DAY * day_ticks).any() for ticks in chunks):
            _warn_of_assumed_zone(field.name)
    return pa.chunked_array(
        [_rebase_array(x, day_ticks, julian_zone) for x in array.chunks if x], field.type
    )


@cache
def _warn_of_assumed_zone(name: str) -> None:
    """Log once for each column. A refusal would also reject placeholders such as 0001-01-01."""
    logging.getLogger("fewround").warning(
        "Column %r has timestamps before 1900 in Spark's legacy calendar, but the file does not"
        " record a known session zone. UTC is assumed; with another zone they can be minutes off."
        " Rewrite the file with a current Spark in that zone, or name the zone in the footer key"
        " org.apache.spark.timeZone.",
        name,
    )


def _rebase_array(array: pa.Array, day_ticks: int, zone: tzinfo) -> pa.Array:
    validity, content = array.buffers()
    ticks = np.frombuffer(content, f"i{array.type.byte_width}", array.offset + len(array))
    rebased = ticks.astype(np.int64)
    if day_ticks == 1:
        rebased += _compute_calendar_shifts(rebased)
    elif (is_early := ticks < FIRST_ZONED_DAY * day_ticks).any():
        rebased[is_early] = _rebase_instants(rebased[is_early], day_ticks, zone)
    buffers = [validity, pa.py_buffer(rebased.astype(ticks.dtype))]
    return pa.Array.from_buffers(array.type, len(array), buffers, offset=array.offset)


def _rebase_instants(ticks: NDArray[np.int64], day_ticks: int, zone: tzinfo) -> NDArray[np.int64]:
    """Keep each local time. The legacy calendar has today's standard offset, not the mean time."""
    second_ticks = day_ticks // 86_400
    local_ticks = ticks + get_standard_offset(zone) * second_ticks
    local_ticks += _compute_calendar_shifts(local_ticks // day_ticks) * day_ticks
    local_times = local_ticks // second_ticks * 10**6
    offset_seconds = (local_times - compute_instants(local_times, zone)) // 10**6
    return np.asarray(local_ticks - offset_seconds * second_ticks)


def _compute_calendar_shifts(days: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the days from each Julian date to the Gregorian date that is written alike."""
    centuries = (days - _JULIAN_MARCH_OF_YEAR_0) // _JULIAN_CENTURY_DAYS
    return np.where(days < _FIRST_GREGORIAN_DAY, 2 - centuries + centuries // 4, 0)
