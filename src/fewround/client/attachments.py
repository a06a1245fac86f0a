"""The `tables` of a model: files, frames or columns, as the attachments that a request has."""

import os
from collections.abc import Mapping
from typing import Any

import msgspec
import pyarrow as pa

from fewround.errors import RefusalError
from fewround.protocol.attachments import is_digest, pack_attachment
from fewround.tabular.lookup_files import Columns, TableFile, list_table_columns, read_lookup_file


def attach_tables(model: dict[str, Any]) -> dict[str, Any]:
    """Return `model` with a digest for each table, and its content among the `attachments`."""
    if not isinstance(sources := model["tables"], Mapping):
        return model  # the coordinator refuses it
    tables, attachments = {}, list(model.get("attachments") or ())
    for name, source in sources.items():
        tables[name] = source
        if not is_digest(source):
            attachments.append(pack_attachment(_read_table(name, source), f"The table {name!r}"))
            tables[name] = attachments[-1].digest
    return model | {"tables": tables, "attachments": msgspec.to_builtins(attachments)}


def _read_table(name: str, source: Any) -> Columns:
    if isinstance(source, str | os.PathLike):
        source = {"file": source}
    try:
        if isinstance(source, Mapping) and isinstance(source.get("file"), str | os.PathLike):
            options = {**source, "file": os.fspath(source["file"])}
            return read_lookup_file(name, msgspec.convert(options, TableFile))
        return list_table_columns(_convert_frame(source))
    except (ValueError, TypeError, pa.ArrowException) as error:
        raise RefusalError(
            "invalid_model", f"Cannot use the table {name!r}: {error}", [name]
        ) from None


def _convert_frame(frame: Any) -> pa.Table:
    """A named index of pandas becomes the first column."""
    if any(getattr(getattr(frame, "index", None), "names", ())):
        frame = frame.reset_index()
    if hasattr(frame, "iloc"):
        return pa.Table.from_pandas(frame, preserve_index=False)
    return pa.table(frame)
