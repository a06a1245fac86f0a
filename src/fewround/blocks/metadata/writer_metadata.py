"""What Arrow and pandas record about the columns in the key-value metadata of a footer."""

import base64
import json
import re
from functools import lru_cache
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from fewround.columns.definitions import PARTITION_NULLS
from fewround.columns.logical_types import get_time_zone
from fewround.protocol.rows import UTC_ZONE
from fewround.protocol.schema import LogicalKind

ARROW_SCHEMA_KEY = b"ARROW:schema"
_ARROW_ZONE = re.compile(r"timestamp\[\w+, tz=(.+?)\]")  # in the name of a `pandas.ArrowDtype`


class PandasColumn(msgspec.Struct):
    name: Any = None
    field_name: Any = None
    pandas_type: Any = None
    numpy_type: Any = None
    metadata: dict[str, Any] | None = None

    def get_partition_kind(self, text: str | None) -> LogicalKind | None:
        """Return the column's kind if the `text` of a partition directory does not show it."""
        if self.pandas_type == "unicode" or self.numpy_type in ("str", "string"):
            return "text"
        if self.pandas_type == "categorical" and text in PARTITION_NULLS:
            return "text"  # no category is null, and nulls have Hive's default directory
        return "boolean" if self.pandas_type == "bool" else None

    def get_local_zone(self) -> str | None:
        """Return the zone of a timestamp column, unless it is UTC."""
        match = _ARROW_ZONE.match(str(self.numpy_type))
        name = match[1] if match else (self.metadata or {}).get("timezone")
        zone = get_time_zone(pa.timestamp("us", name)) if isinstance(name, str) else None
        return None if zone == UTC_ZONE else zone


class _PandasIndex(msgspec.Struct):
    name: Any = None
    start: int = 0
    stop: int = 0
    step: int = 0


class _PandasMetadata(msgspec.Struct):
    columns: list[PandasColumn] = []
    partition_columns: list[PandasColumn] = []  # only from fastparquet
    index_columns: Any = None


def read_pandas_columns(metadata: pq.FileMetaData | pa.Schema) -> dict[str, PandasColumn]:
    """Return the stored columns and the partition columns by name, or raise `ValueError`."""
    document = _read_pandas_metadata(metadata)
    return {
        str(item.name if item.field_name is None else item.field_name): item
        for item in (*document.partition_columns, *document.columns)
    }


def read_range_indexes(metadata: pq.FileMetaData | pa.Schema) -> dict[str, range]:
    """Return each named `RangeIndex`, which no column stores, or raise `ValueError`."""
    return {
        str(x.name): range(x.start, x.stop, x.step)
        for x in _read_indexes(metadata)
        if isinstance(x, _PandasIndex) and x.name is not None and x.step
    }


def list_index_names(metadata: pq.FileMetaData | pa.Schema) -> list[str]:
    """Return the name of each named level of the index, or raise `ValueError`."""
    names = (x if isinstance(x, str) else x.name for x in _read_indexes(metadata))
    return [str(x) for x in names if x is not None and not str(x).startswith("__index_level_")]


def _read_indexes(metadata: pq.FileMetaData | pa.Schema) -> list[str | _PandasIndex]:
    items = _read_pandas_metadata(metadata).index_columns or []
    return msgspec.convert(items, list[str | _PandasIndex])


def _read_pandas_metadata(metadata: pq.FileMetaData | pa.Schema) -> _PandasMetadata:
    content = (metadata.metadata or {}).get(b"pandas") or b"{}"
    try:  # unlike msgspec, `json` accepts the NaN that pandas writes
        return msgspec.convert(json.loads(content), _PandasMetadata)
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise ValueError(f"the pandas metadata in its footer is invalid ({error})") from error


def read_written_fields(metadata: pq.FileMetaData) -> dict[str, pa.Field] | None:
    """Return the fields of the writer's Arrow schema, None without one, or raise `ValueError`."""
    if not (content := (metadata.metadata or {}).get(ARROW_SCHEMA_KEY)):
        return None
    try:
        schema = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(content)))
    except (ValueError, OSError, pa.ArrowException) as error:
        raise ValueError(f"the Arrow schema in its footer is invalid ({error})") from error
    return _index_fields(schema.remove_metadata().serialize().to_pybytes())


@lru_cache(64)
def _index_fields(content: bytes) -> dict[str, pa.Field]:
    return {field.name: field for field in pa.ipc.read_schema(pa.py_buffer(content))}
