"""The `tables` of a model: files, frames or columns, as the attachments that a request has."""

import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from fewround import __version__
from fewround.cache_files import get_user_cache_directory, load_cached_value, save_cached_value
from fewround.limits import MAXIMUM_TABLE_FILE_BYTES
from fewround.protocol.attachments import Attachment, is_digest

_CACHE_FORMAT = 4
_CACHED_TABLE_COUNT = 16


def attach_tables(model: dict[str, Any]) -> dict[str, Any]:
    """Return `model` with a digest for each table, and its content among the `attachments`."""
    if not isinstance(sources := model["tables"], Mapping):
        return model  # the coordinator refuses it
    tables, attachments = dict(sources), list(model.get("attachments") or ())
    for name, source in sources.items():
        if not is_digest(source):
            attachments.append(_load_table(name, source))
            tables[name] = attachments[-1].digest
    return model | {"tables": tables, "attachments": msgspec.to_builtins(attachments)}


def _load_table(name: str, source: Any) -> Attachment:
    """A file is converted once, since that and its imports take longer than a loaded fit."""
    if isinstance(source, str | os.PathLike):
        source = {"file": source}
    key, directory = None, get_user_cache_directory() / "fewround" / "tables"
    if isinstance(source, Mapping) and isinstance(source.get("file"), str | os.PathLike):
        source = {**source, "file": os.fspath(source["file"])}
        key = _compute_cache_key(source)
    if key and (attachment := load_cached_value(directory / key, key, Attachment)):
        return attachment
    from fewround.tabular.lookup_files import pack_table

    attachment = pack_table(name, source)
    if key and key == _compute_cache_key(source):  # the file has not changed meanwhile
        save_cached_value(directory / key, key, attachment, is_synced=False)
        with suppress(OSError):
            for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-_CACHED_TABLE_COUNT]:
                path.unlink()
    return attachment


def _compute_cache_key(source: dict[str, Any]) -> str | None:
    """Return a digest of the file's content and options, or None if the reader must refuse it."""
    path = Path(source["file"])
    with suppress(OSError, ValueError):
        if path.is_file() and path.stat().st_size <= MAXIMUM_TABLE_FILE_BYTES:
            options = _CACHE_FORMAT, __version__, source | {"file": path.suffix}
            digest = xxhash.xxh3_128(ascii(options).encode())
            digest.update(path.read_bytes())
            return digest.hexdigest()
    return None
