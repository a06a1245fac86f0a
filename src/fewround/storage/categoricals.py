"""The columns that a file's writer marked as categorical.

Arrow's reader restores only dictionaries of text, so the marks come from the footer's metadata.
"""

import base64
from contextlib import suppress
from functools import lru_cache

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq


class _PandasColumn(msgspec.Struct):
    field_name: str | None = None
    pandas_type: str | None = None


class _PandasMetadata(msgspec.Struct):
    columns: list[_PandasColumn]


def list_categoricals(metadata: pq.FileMetaData) -> dict[str, bool]:
    """Return whether each pandas categorical and each ordered Arrow dictionary is ordered.

    Invalid metadata marks no column.
    """
    entries, is_ordered = metadata.metadata or {}, {}
    if b'"categorical"' in (content := entries.get(b"pandas", b"")):
        with suppress(ValueError, msgspec.DecodeError):
            columns = msgspec.json.decode(content, type=_PandasMetadata).columns
            names = [item.field_name for item in columns if item.pandas_type == "categorical"]
            is_ordered = dict.fromkeys(filter(None, names), False)
    if content := entries.get(b"ARROW:schema", b""):
        with suppress(ValueError, OSError, pa.ArrowException):
            schema = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(content)))
            is_ordered |= _list_ordered_fields(schema.remove_metadata().serialize().to_pybytes())
    return is_ordered


@lru_cache(64)
def _list_ordered_fields(content: bytes) -> dict[str, bool]:
    fields = pa.ipc.read_schema(pa.py_buffer(content))
    return {field.name: True for field in fields if getattr(field.type, "ordered", False)}
