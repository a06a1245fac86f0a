"""The live files of a Delta table, as `deltalake` reads its log. See journal/delta-tables.md."""

import os
import posixpath
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from decimal import Decimal
from functools import lru_cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from urllib.parse import unquote

import pyarrow as pa
import xxhash

from fewround.columns.definitions import describe_field
from fewround.columns.spark_types import apply_table_types
from fewround.protocol.datasets import TableVersion
from fewround.protocol.schema import ColumnDefinition, ColumnType, decode_schema, encode_schema
from fewround.protocol.tables import TableLog
from fewround.storage.checksums import Signature, get_signature
from fewround.storage.delta_history import History, TableMetadata, check_file_counts, read_history
from fewround.storage.partitions import Partitions, parse_partitions
from fewround.storage.records import is_timestamp_recent

LOG_DIRECTORY = "_delta_log"

# With these reader features, a live file's usable columns still have the values that it stores.
_SUPPORTED_FEATURES = {
    *("timestampNtz", "typeWidening", "v2Checkpoint", "vacuumProtocolCheck", "variantType"),
    *("columnMapping", "deletionVectors"),  # refused only if the table uses them
}
_EXTERNAL_PATH = re.compile(r"/|\.\.(/|$)|[A-Za-z][A-Za-z0-9+.-]*:/")
_WRITER_COLUMN = re.compile(r"_row-(id|commit-version)-col-|_change_type$|__is_cdc$")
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
    table: TableVersion | None = None
    table_log: TableLog | None = None
    is_unsupported: bool = False  # `problem` names a feature, so a later copy does not remove it
    schema_string: str = ""  # of the table, as its `metaData` action has it
    modified_ns: int = 0  # the latest modification time of a version or checkpoint
    column_names: frozenset[str] = frozenset()  # in lowercase, since Delta ignores their case
    decimal_partitions: tuple[tuple[str, str], ...] = ()  # as in `Inventory`
    utc_columns: frozenset[str] = frozenset()
    # The files that the log lists as removed, with their values if a version still has them.
    removed_files: Mapping[str, Partitions | None] = field(default_factory=dict)
    version_times: tuple[float | None, ...] = ()  # as in `Inventory`
    added_times: Mapping[str, float] = field(default_factory=dict)  # of `History.added_versions`

    def has_path(self, path: str) -> bool:
        return path in self.live_files or path in self.removed_files

    def list_hidden_names(self, names: Iterable[str]) -> tuple[str, ...]:
        """Return the `names` that a writer has stored for itself, such as materialized row ids."""
        return tuple(filter(_WRITER_COLUMN.match, self.list_dropped_names(names)))

    def list_dropped_names(self, names: Iterable[str]) -> tuple[str, ...]:
        """Return the `names` that the table's schema lacks. An earlier snapshot may use them."""
        return tuple(name for name in names if name.lower() not in self.column_names)

    def list_unmarked_instants(self, schemas: Iterable[bytes]) -> tuple[str, ...]:
        """Return the `utc_columns` that one of the files' encoded `schemas` has without a zone."""
        names = {
            name
            for schema in map(decode_schema, schemas)
            for name in self.utc_columns.intersection(schema)
            if schema[name].type.has_same_values(ColumnType("timestamp"))
        }
        return tuple(sorted(names))

    def get_partitions(self, path: str) -> Partitions:
        """Return the log's values for a file, or else those of its directories.

        Both are formatted alike, so a removed file has the identity with which it was committed.
        """
        if live_file := self.live_files.get(path):
            return live_file.partitions
        if partitions := self.removed_files.get(path):
            return partitions
        types = {item.name: item.type for item in self.partition_schema}
        return tuple(
            (name, _normalize_text(text, types.get(name, pa.string())))
            for name, text in parse_partitions(path)
        )

    def apply_partition_types(self, schema: bytes, hidden_names: tuple[str, ...]) -> bytes:
        """Return the encoded `schema` with the table's types, less `hidden_names`."""
        schema = _apply_partition_types(schema, self.partition_schema, hidden_names)
        return apply_table_types(schema, self.schema_string)


def read_delta_log(
    directory: Path,
    previous: DeltaLog | None = None,
    on_progress: Callable[[], None] = lambda: None,
    version: int | None = None,
) -> DeltaLog | None:
    """Return None unless `directory` is a Delta table, and `previous` if its log is unchanged.

    With `version`, the log's later files are ignored.
    """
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
        names = set(statuses)
        statuses = {name: item for name, item in statuses.items() if _is_needed(name, version)}
        _check_version_sizes(statuses)
        sizes = {name: status.st_size for name, status in statuses.items()}
        version_times = {  # `chmod` and a repeated copy advance the status change time
            int(name[:20]): min(status.st_mtime, status.st_ctime)
            for name, status in statuses.items()
            if _VERSION_NAME.fullmatch(name)
        }
        with _open_view(directory, sizes.keys(), names) as table_directory:
            log = _load_latest_version(table_directory, sizes, version_times, on_progress)
        if log.table_log and version not in (None, log.table_log.version):
            raise ValueError(f"it ends at version {log.table_log.version}")
        modified_ns = max(x.st_mtime_ns for name, x in statuses.items() if name[:20].isdecimal())
        return replace(
            log,
            changed_at=changed_at,
            modified_ns=modified_ns,
            signatures=None if is_recent else signatures,
        )
    except ImportError:
        problem = (
            "It is a Delta table, and the package deltalake is not installed. "
            "Run `pip install 'fewround[delta]'`."
        )
        return DeltaLog(problem=problem, changed_at=changed_at, is_unsupported=True)
    except _UnsupportedFeatureError as error:
        problem = f"It is a Delta table with {error}"
        return DeltaLog(problem=problem, changed_at=changed_at, is_unsupported=True)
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


def _is_needed(name: str, version: int | None) -> bool:
    """Return whether the log's file `name` belongs to the history up to `version`.

    `deltalake` prefers a compaction file to the versions, but omits expired removals from it.
    """
    if name.endswith(".compacted.json"):
        return False
    is_later = version is not None and name[:20].isdecimal() and int(name[:20]) > version
    return version is None or not (is_later or name == "_last_checkpoint")


@contextmanager
def _open_view(directory: Path, names: Set[str], all_names: Set[str]) -> Iterator[Path]:
    """Yield a directory whose log has only `names`, of the table's `all_names`."""
    if names == all_names:
        yield directory
        return
    with TemporaryDirectory() as view:
        Path(view, LOG_DIRECTORY).mkdir()
        for name in names - {"."}:
            Path(view, LOG_DIRECTORY, name).symlink_to(directory.absolute() / LOG_DIRECTORY / name)
        yield Path(view)


def _load_latest_version(
    directory: Path,
    sizes: Mapping[str, int],
    version_times: Mapping[int, float],
    on_progress: Callable[[], None],
) -> DeltaLog:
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
    decimals = {(x, f"{y:f}") for row in values for x, y in row.items() if isinstance(y, Decimal)}
    columns = (actions[name].to_pylist() for name in ("path", "size_bytes", "modification_time"))
    live_files = {
        _decode_path(uri): LiveFile(
            tuple((name, _format_value(row[name])) for name in names), size, milliseconds / 1000
        )
        for uri, size, milliseconds, row in zip(*columns, values, strict=True)
    }
    check_file_counts(directory / LOG_DIRECTORY, sizes, table.version(), len(actions))
    history = read_history(directory / LOG_DIRECTORY, sizes, table.version(), on_progress)
    paths_digest = sum(xxhash.xxh3_64_intdigest(path.encode()) for path in live_files) % 2**63
    created_at = (metadata.created_time or 0) / 1000
    changes = sorted(history.changed_versions.items())
    log = DeltaLog(
        live_files,
        pa.schema(map(schema.field, names)),
        table=TableVersion(
            str(metadata.id),
            created_at,
            table.version(),
            tuple(history.checksums[255::-1]),
            paths_digest,
            last_deletion_version=history.last_deletion_version,
            last_change=changes[-1] if changes else None,
            origin_checksum=changes[0][1] if changes and history.is_complete else 0,
        ),
        table_log=TableLog(
            table_id=str(metadata.id),
            version=table.version(),
            checksums=tuple(reversed(history.checksums)),
            paths_digest=paths_digest,
            last_change=changes[-1] if changes else None,
            origin_checksum=changes[0][1] if changes and history.is_complete else 0,
            restore_version=history.restore_version,
        ),
        schema_string=table.schema().to_json(),
        decimal_partitions=tuple(sorted(decimals)),
        utc_columns=frozenset(item.name for item in schema if getattr(item.type, "tz", None)),
        column_names=frozenset(map(str.lower, schema.names)),
        version_times=tuple(
            version_times[x] if x in history.changed_versions else None
            for x in range(table.version() + 1 - len(history.checksums[:256]), table.version() + 1)
        ),
        added_times={
            posixpath.normpath(unquote(uri)): version_times[version]
            for uri, version in history.added_versions.items()
            if history.is_live[uri]
        },
    )
    return _apply_history(log, history)


def _apply_history(log: DeltaLog, history: History) -> DeltaLog:
    """Add `removed_files`. Raise `ValueError` if the checkpoint contradicts other evidence."""
    types = {item.name: item.type for item in log.partition_schema}
    removed, added = dict[str, Partitions | None](), set[str]()
    for uri, is_live in history.is_live.items():
        path = posixpath.normpath(unquote(uri))
        if path in removed or path in added:  # a later action has escaped it in another way
            continue
        texts, metadata = history.partition_values.get(uri, {}), history.metadata.get(uri)
        file_types = _parse_partition_types(metadata) if metadata else types
        values = _parse_values(texts.items(), file_types)
        if is_live != (path in log.live_files) or (
            is_live and not set(values) <= set(log.live_files[path].partitions)
        ):
            raise ValueError(f"its checkpoint and its versions disagree on {path}")
        if is_live:
            added.add(path)
        else:
            removed[path] = values if len(values) == len(file_types) == len(texts) else None
    for uri in history.checkpoint_removals:
        if (path := posixpath.normpath(unquote(uri))) not in log.live_files:
            removed.setdefault(path, None)
    # A directory's name is arbitrary, but no writer puts another number or date into it.
    types = {
        name: x
        for name, x in types.items()
        if pa.types.is_primitive(x) and not pa.types.is_timestamp(x)
    }
    for path in log.live_files.keys() - added:
        if history.is_complete:
            raise ValueError(f"its checkpoint has {path}, which no version adds")
        values = _parse_values(parse_partitions(path), types) if types else ()
        if not set(values) <= set(log.live_files[path].partitions):
            raise ValueError(f"its checkpoint has other partition values than the path {path}")
    return replace(log, removed_files=removed)


@lru_cache(64)
def _parse_partition_types(metadata: TableMetadata) -> Mapping[str, pa.DataType]:
    from deltalake import Schema

    schema = pa.schema(Schema.from_json(metadata.schema_string).to_arrow())
    return {item.name: item.type for item in schema if item.name in metadata.partition_columns}


def _parse_values(
    texts: Iterable[tuple[str, str | None]], types: Mapping[str, pa.DataType]
) -> Partitions:
    """Omit binary values, which have escapes, and any spelling that only `deltalake` parses."""
    values = []
    for name, text in texts:
        if name in types and not pa.types.is_binary(types[name]):
            with suppress(ValueError, pa.ArrowException):
                values.append((name, _normalize_text(text, types[name])))
    return tuple(sorted(values))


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


@lru_cache(4096)
def _normalize_text(text: str | None, data_type: pa.DataType) -> str | None:
    """Raise `ValueError` if a directory's `text` is not of `data_type`."""
    if not text:
        return None
    if pa.types.is_timestamp(data_type):  # Arrow's cast requires an offset
        return _format_value(pa.scalar(datetime.fromisoformat(text), data_type).as_py())
    return _format_value(pa.scalar(text).cast(data_type).as_py())


@lru_cache(1024)
def _apply_partition_types(
    content: bytes, partition_schema: pa.Schema, hidden_names: tuple[str, ...]
) -> bytes:
    schema = {name: x for name, x in decode_schema(content).items() if name not in hidden_names}
    for item in partition_schema:
        known, definition = schema.get(item.name), describe_field(item)
        if known and known.is_partition and definition:
            schema[item.name] = ColumnDefinition(definition.type, is_partition=True)
    return encode_schema(schema)
