"""The time zones and calendars that a footer records, and that Arrow's reader ignores."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fewround.columns.logical_types import INT96_KEY
from fewround.storage.writer_metadata import read_written_fields

SPARK_KEY_PREFIX = b"org.apache.spark."

# In days since 1970.
_FIRST_GREGORIAN_DAY = -141_427  # 1582-10-15
_JULIAN_MARCH_OF_YEAR_0 = -719_470
_JULIAN_CENTURY_DAYS = 36_525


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
    return schema


def list_julian_columns(metadata: pq.FileMetaData) -> set[str]:
    """Return the columns in which Spark wrote the times before 1582 in the Julian calendar."""
    entries = metadata.metadata or {}
    if not (
        match := re.match(rb"(\d{1,3})\.(\d)", entries.get(SPARK_KEY_PREFIX + b"version", b""))
    ):
        return set()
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
    return names


def restore_times(array: pa.ChunkedArray, field: pa.Field, is_julian: bool) -> pa.ChunkedArray:
    """Return `array` in the Gregorian calendar, with the zone of the restored `field`."""
    if pa.types.is_timestamp(field.type):
        array = array.cast(field.type)
        day_ticks = int(np.timedelta64(1, "D") // np.timedelta64(1, field.type.unit))
    elif pa.types.is_date32(field.type):
        day_ticks = 1
    else:
        return array
    if not is_julian:
        return array
    return pa.chunked_array([_rebase_array(x, day_ticks) for x in array.chunks if x], field.type)


def _rebase_array(array: pa.Array, day_ticks: int) -> pa.Array:
    validity, content = array.buffers()
    ticks = np.frombuffer(content, f"i{array.type.byte_width}", array.offset + len(array))
    shifts = _compute_calendar_shifts(ticks.astype(np.int64) // day_ticks) * day_ticks
    buffers = [validity, pa.py_buffer((ticks + shifts).astype(ticks.dtype))]
    return pa.Array.from_buffers(array.type, len(array), buffers, offset=array.offset)


def _compute_calendar_shifts(days: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the days from each Julian date to the Gregorian date that is written alike."""
    centuries = (days - _JULIAN_MARCH_OF_YEAR_0) // _JULIAN_CENTURY_DAYS
    return np.where(days < _FIRST_GREGORIAN_DAY, 2 - centuries + centuries // 4, 0)
