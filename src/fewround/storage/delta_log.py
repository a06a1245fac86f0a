"""The live files of a Delta table, as `deltalake` reads its log. See journal/delta-tables.md."""

import os
import posixpath
import re
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from decimal import Decimal
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

import pyarrow as pa

from fewround.columns.definitions import describe_field
from fewround.protocol.schema import ColumnDefinition, decode_schema, encode_schema
from fewround.storage.checksums import Signature, get_signature
from fewround.storage.partitions import Partitions, parse_partitions
from fewround.storage.records import is_timestamp_recent

LOG_DIRECTORY = "_delta_log"

# With these reader features, a live file's usable columns still have the values that it stores.
_SUPPORTED_FEATURES = {
    *("timestampNtz", "typeWidening", "v2Checkpoint", "vacuumProtocolCheck", "variantType"),
    *("columnMapping", "deletionVectors"),  # refused only if the table uses them
}
_EXTERNAL_PATH = re.compile(r"/|\.\.(/|$)|[A-Za-z][A-Za-z0-9+.-]*:/")
_VERSION_NAME = re.compile(r"\d{20}\.json")


class LiveFile(NamedTuple):
    partitions: Partitions
    size: int
    modified_at: float  # by the writer's clock, so it is equal on all replicas


@dataclass(frozen=True, slots=True)
class DeltaLog:
    """The latest version of a table. With a `problem`, no file is live."""

    live_files: Mapping[str, LiveFile] = field(default_factory=dict)  # by relative path
    partition_schema: pa.Schema = field(default_factory=lambda: pa.schema([]))
    problem: str = ""
    changed_at: float = 0.0  # the latest status change time in the log's directory
    signatures: frozenset[Signature] | None = None  # None if the next scan must read the log again

    def get_partitions(self, path: str) -> Partitions:
        """Return the log's values for a live file, and those of its directories for another.

        Both are formatted alike, so a removed file has the identity with which it was committed.
        """
        if live_file := self.live_files.get(path):
            return live_file.partitions
        types = {item.name: item.type for item in self.partition_schema}
        return tuple(
            (name, _normalize_text(text, types.get(name, pa.string())))
            for name, text in parse_partitions(path)
        )

    def apply_partition_types(self, schema: bytes) -> bytes:
        """Return a file's encoded `schema` with the table's types for its partition columns."""
        return _apply_partition_types(schema, self.partition_schema)


def read_delta_log(directory: Path, previous: DeltaLog | None = None) -> DeltaLog | None:
    """Return None unless `directory` is a Delta table, and `previous` if its log is unchanged."""
    log_directory = f"{directory}/{LOG_DIRECTORY}"
    if not os.path.lexists(log_directory):
        return None
    changed_at = 0.0
    try:
        statuses = _list_statuses(log_directory)
        changed_at = max(status.st_ctime for status in statuses.values())
        signatures = frozenset(map(get_signature, statuses.values()))
        if previous and previous.signatures == signatures:
            return previous
        is_recent = any(map(is_timestamp_recent, statuses.values()))
        _check_version_sizes(statuses)
        log = _load_latest_version(directory)
        return replace(log, changed_at=changed_at, signatures=None if is_recent else signatures)
    except ImportError:
        problem = (
            "It is a Delta table, and the package deltalake is not installed. "
            "Run `pip install 'fewround[delta]'`."
        )
    except _UnsupportedFeatureError as error:
        problem = f"It is a Delta table with {error}"
    except (KeyboardInterrupt, SystemExit):
        raise
    except BaseException as error:  # a panic in deltalake's Rust code is not an `Exception`
        cause = " ".join(str(error).split()).rstrip(".")
        problem = (
            f"It is a Delta table whose log cannot be read ({cause}). "
            f"Finish the copy of {LOG_DIRECTORY}, or export the table as plain Parquet files."
        )
    return DeltaLog(problem=problem, changed_at=changed_at)


class _UnsupportedFeatureError(Exception):
    def __init__(self, feature: str, remedy: str = "Write its rows to a table without it") -> None:
        super().__init__(f"{feature}, which fewround does not read. {remedy}.")


def _list_statuses(log_directory: str) -> dict[str, os.stat_result]:
    statuses = {".": Path(log_directory).stat()}
    with os.scandir(log_directory) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):  # a writer's temporary file, or an expired version
                statuses[entry.name] = entry.stat()
    return statuses


def _check_version_sizes(statuses: Mapping[str, os.stat_result]) -> None:
    """`deltalake` reads the empty file of an interrupted copy as a version without actions."""
    for name, status in statuses.items():
        if not status.st_size and _VERSION_NAME.fullmatch(name):
            raise ValueError(f"{name} is empty")


def _load_latest_version(directory: Path) -> DeltaLog:
    from deltalake import DeltaTable

    table = DeltaTable(directory.absolute().as_uri())
    for feature in table.protocol().reader_features or ():
        if feature.removesuffix("-preview") not in _SUPPORTED_FEATURES:
            raise _UnsupportedFeatureError(f"the reader feature {feature}")
    metadata = table.metadata()
    if metadata.configuration.get("delta.columnMapping.mode", "none").lower() != "none":
        raise _UnsupportedFeatureError("column mapping (delta.columnMapping.mode)")
    actions = pa.table(table.get_add_actions())
    if "deletion_vector" in actions.column_names and actions["deletion_vector"].drop_null():
        raise _UnsupportedFeatureError(
            "deletion vectors",
            "Set delta.enableDeletionVectors to false, and run REORG TABLE ... APPLY (PURGE)",
        )
    names = sorted(metadata.partition_columns)
    schema = pa.schema(table.schema().to_arrow())
    values = actions["partition"].to_pylist() if names and actions else [{}] * len(actions)
    columns = (actions[name].to_pylist() for name in ("path", "size_bytes", "modification_time"))
    live_files = {
        _decode_path(uri): LiveFile(
            tuple((name, _format_value(row[name])) for name in names), size, milliseconds / 1000
        )
        for uri, size, milliseconds, row in zip(*columns, values, strict=True)
    }
    return DeltaLog(live_files, pa.schema(map(schema.field, names)))


def _decode_path(uri: str) -> str:
    path = posixpath.normpath(unquote(uri, errors="strict"))
    if "\0" in path:
        raise ValueError(f"the path {uri!r} has a null character")
    if _EXTERNAL_PATH.match(path):
        raise _UnsupportedFeatureError(
            f"an absolute or external path, as in a shallow clone ({uri})", "Use a deep clone"
        )
    return path


def _format_value(value: object) -> str | None:
    """Return text that `convert_to_type` converts back to `value`."""
    match value:
        case None | "" | b"":  # Delta stores null as the empty string
            return None
        case bool():
            return str(value).lower()
        case bytes():
            return value.decode()
        case Decimal():
            return str(int(value) if value == int(value) else float(value))
        case datetime() if value.tzinfo:
            return str(value.astimezone(UTC))
    return str(value)


def _normalize_text(text: str | None, data_type: pa.DataType) -> str | None:
    """Raise `ValueError` if a directory's `text` is not of `data_type`."""
    if not text:
        return None
    if pa.types.is_timestamp(data_type):  # Arrow's cast requires an offset
        return _format_value(pa.scalar(datetime.fromisoformat(text), data_type).as_py())
    return _format_value(pa.scalar(text).cast(data_type).as_py())


@lru_cache(1024)
def _apply_partition_types(content: bytes, partition_schema: pa.Schema) -> bytes:
    schema = dict(decode_schema(content))
    for item in partition_schema:
        known, definition = schema.get(item.name), describe_field(item)
        if known and known.is_partition and definition:
            schema[item.name] = ColumnDefinition(definition.type, is_partition=True)
    return encode_schema(schema)
