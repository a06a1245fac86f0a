"""The live files of a Delta table, as `deltalake` reads its log. See journal/delta-tables.md."""

import json
import os
import posixpath
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from datetime import datetime
from decimal import Decimal
from functools import lru_cache
from itertools import chain
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Any, NamedTuple
from urllib.parse import unquote

import msgspec
import pyarrow as pa
import xxhash
import zstandard

from fewround.blocks.checksums import Signature, get_signature
from fewround.blocks.delta.deletion_vectors import describe_delta_vector
from fewround.blocks.delta.delta_history import (
    History,
    TableMetadata,
    check_file_counts,
    read_history,
    read_latest_actions,
)
from fewround.blocks.delta.delta_schema import (
    UnsupportedFeatureError,
    apply_table_types,
    check_reader_features,
    create_simple_actions,
    create_table_schema,
    get_physical_names,
    list_widened_partitions,
    parse_partition_schema,
)
from fewround.blocks.partitions import Partitions, format_value, parse_partitions
from fewround.blocks.records import is_timestamp_recent
from fewround.protocol.sources import Deletion, TableColumn
from fewround.protocol.tables import TableLog, compute_paths_digest

if TYPE_CHECKING:
    from deltalake import DeltaTable

LOG_DIRECTORY = "_delta_log"

_EXTERNAL_PATH = re.compile(r"/|\.\.(/|$)|[A-Za-z][A-Za-z0-9+.-]*:/")
_WRITER_COLUMN = re.compile(r"_row-(id|commit-version)-col-|_change_type$|__is_cdc$")
# Of a field's metadata. Spark's keys for collations and `CHAR` begin with two underscores.
_MAPPING_KEYS = ("delta.columnMapping.", "delta.typeChanges", "__")
_VERSION_NAME = re.compile(r"\d{20}\.json")


class LiveFile(NamedTuple):
    partitions: Partitions  # by physical name, so that a renamed column changes no file's identity
    size: int
    deletion: Deletion | None = None  # its `uri` may be relative to the table
    stored_row_count: int | None = None
    modification_time: int = 0  # of its add action, in milliseconds


class RemovedFile(NamedTuple):
    partitions: Partitions
    metadata: TableMetadata | None  # of the last version in which it was live, unless that expired


@dataclass(frozen=True, slots=True)
class DeltaLog:
    """One version of a table. With a `problem`, no file is live."""

    table: TableLog | None = None
    metadata: TableMetadata = field(default_factory=TableMetadata)
    live_files: Mapping[str, LiveFile] = field(default_factory=dict)  # by relative path
    # The files that the log lists as removed, with their values if a version still has them.
    removed_files: Mapping[str, RemovedFile | None] = field(default_factory=dict)
    deletions: Mapping[str, Sequence[Deletion]] = field(default_factory=dict)  # all, oldest first
    # Each column mapping of the versions, ending with the latest. None stands for none.
    mappings: Sequence[TableMetadata | None] = (None,)
    committed_mappings: tuple[bytes, ...] = ()  # those of the store that `mappings` includes
    column_names: frozenset[str] = frozenset()  # in lowercase, since Delta ignores their case
    decimal_partitions: tuple[tuple[str, str], ...] = ()  # as in `Inventory`
    problem: str = ""
    is_unsupported: bool = False  # `problem` names a feature, so a later copy does not remove it
    signatures: frozenset[Signature] | None = None  # None if the next scan must read the log again

    @property
    def mapping(self) -> TableMetadata | None:
        return self.mappings[-1]

    def has_path(self, path: str) -> bool:
        return path in self.live_files or path in self.removed_files

    def list_hidden_names(self, names: Iterable[str]) -> tuple[str, ...]:
        """Return the `names` that a writer has stored for itself, such as materialized row ids."""
        hidden = filter(_WRITER_COLUMN.match, names)
        return tuple(name for name in hidden if name.lower() not in self.column_names)

    def get_partitions(self, path: str) -> Partitions:
        """Return the log's values for a file, or else those of its directories.

        Both are formatted alike, so a removed file has the identity with which it was committed.
        """
        if live_file := self.live_files.get(path):
            return live_file.partitions
        if removed := self.removed_files.get(path):
            return removed.partitions
        types = _get_partition_types(self.metadata) if self.table else {}
        return tuple(
            (name, _normalize_text(text, types.get(name, pa.string())))
            for name, text in parse_partitions(path)
        )

    def apply_types(self, path: str, schema: bytes, hidden_names: tuple[str, ...]) -> bytes:
        """Return the encoded `schema` of a file with the table's types, less `hidden_names`."""
        removed = self.removed_files.get(path)
        metadata = self.metadata if path in self.live_files else removed and removed.metadata
        table_schema = self.metadata.schema_string
        return apply_table_types(schema, table_schema, metadata or None, hidden_names)


def compute_view_key(deletion: Deletion | None, mapping: TableMetadata | None) -> str:
    """Return a name for a version of any file's block, or "" if that is the file itself."""
    parts = deletion, mapping and _compute_mapping_digest(mapping)
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(parts)) if any(parts) else ""


@lru_cache(64)
def _compute_mapping_digest(metadata: TableMetadata) -> str:
    return create_table_schema("", metadata).compute_key()


def add_committed_mappings(log: DeltaLog, committed: tuple[bytes, ...]) -> DeltaLog:
    """Return `log` with the mappings of `committed`, which its expired versions may have had."""
    if committed == log.committed_mappings:
        return log
    earlier = (
        msgspec.msgpack.decode(zstandard.decompress(x), type=TableMetadata) for x in committed
    )
    history = [*earlier, *(mapping or TableMetadata() for mapping in log.mappings)]
    mappings = _list_mappings(history[::-1])
    encoded = tuple(map(_encode_mapping, mappings))
    replaced = tuple(x for x in committed if x not in encoded)
    table = log.table and msgspec.structs.replace(
        log.table, mappings=encoded, replaced_mappings=replaced
    )
    return replace(log, table=table, mappings=mappings, committed_mappings=committed)


def _encode_mapping(mapping: TableMetadata | None) -> bytes:
    """Equal columns give equal bytes, whatever their comments, counters and order of keys."""

    def select_metadata(node: dict[str, Any]) -> dict[str, Any]:
        if isinstance(metadata := node.get("metadata"), dict):
            node["metadata"] = {x: metadata[x] for x in metadata if x.startswith(_MAPPING_KEYS)}
        return node

    if mapping:
        schema = json.loads(mapping.schema_string, object_hook=select_metadata)
        mapping = msgspec.structs.replace(mapping, schema_string=json.dumps(schema, sort_keys=True))
    content = zstandard.compress(msgspec.msgpack.encode(mapping or TableMetadata()))
    return bytes(memoryview(content))  # the copy has no spare capacity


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
    try:
        statuses = _list_statuses(log_directory)
        signatures = frozenset(map(get_signature, statuses.values()))
        if previous and previous.signatures == signatures:
            return previous
        is_recent = any(map(is_timestamp_recent, statuses.values()))
        sizes = {name: item.st_size for name, item in statuses.items() if _is_needed(name, version)}
        _check_version_sizes(sizes)
        with _open_table(directory, sizes, statuses.keys()) as opened:
            log = _read_version(directory / LOG_DIRECTORY, sizes, opened, on_progress)
        if log.table and version not in (None, log.table.version):
            raise ValueError(f"it ends at version {log.table.version}")
        return replace(log, signatures=None if is_recent else signatures)
    except ImportError:
        problem = (
            "It is a Delta table, and the package deltalake is not installed. "
            "Run `pip install 'fewround[delta]'`."
        )
        return DeltaLog(problem=problem, is_unsupported=True)
    except UnsupportedFeatureError as error:
        return DeltaLog(problem=f"It is a Delta table with {error}", is_unsupported=True)
    except (KeyboardInterrupt, SystemExit):
        raise
    except BaseException as error:  # a panic in deltalake's Rust code is not an `Exception`
        cause = " ".join(str(error).split()).rstrip(".")
        remedy = "export the table as plain Parquet files"
        remedy = remedy if version is None else "state a version that has not expired"
        problem = (
            f"It is a Delta table whose log cannot be read ({cause}). "
            f"Finish the copy of {LOG_DIRECTORY}, or {remedy}."
        )
        return DeltaLog(problem=problem)


class _OpenedTable(NamedTuple):
    table: "DeltaTable"
    version: int
    metadata: TableMetadata
    has_physical_names: bool = False  # of the partition columns of `table`


def _list_statuses(log_directory: str) -> dict[str, os.stat_result]:
    statuses = {".": Path(log_directory).stat()}
    with os.scandir(log_directory) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):  # a writer's temporary file, or an expired version
                statuses[entry.name] = entry.stat()
    return statuses


def _check_version_sizes(sizes: Mapping[str, int]) -> None:
    """`deltalake` reads the empty file of an interrupted copy as a version without actions."""
    for name, size in sizes.items():
        if not size and _VERSION_NAME.fullmatch(name):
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
def _open_table(
    directory: Path, sizes: Mapping[str, int], all_names: Set[str]
) -> Iterator[_OpenedTable]:
    """Yield the table of those of the log's files that `sizes` has."""
    from deltalake import DeltaTable
    from deltalake.exceptions import DeltaError

    with _link_log(directory, sizes.keys(), sizes.keys() == all_names) as view:
        try:
            table = DeltaTable(view.absolute().as_uri())
        except DeltaError as error:
            failure: Exception = error
        else:
            protocol, metadata = table.protocol(), table.metadata()
            features = {
                "minReaderVersion": protocol.min_reader_version,
                "readerFeatures": protocol.reader_features,
            }
            action = {
                "schemaString": table.schema().to_json(),
                "partitionColumns": metadata.partition_columns,
                "configuration": metadata.configuration,
            }
            check_reader_features(features, action)
            opened = _OpenedTable(table, table.version(), msgspec.convert(action, TableMetadata))
            if not (widened_names := list_widened_partitions(opened.metadata)):
                yield opened
                return
            failure = ValueError(f"its widened partition column {widened_names[0]!r} is invalid")
    # One column of an unknown type makes `deltalake` refuse a table. It parses only the latest
    # schema, so a further version with a simpler one opens it.
    try:
        version, protocol_action, metadata_action = read_latest_actions(
            directory / LOG_DIRECTORY, sizes
        )
    except (ValueError, OSError, pa.ArrowException):
        raise failure from None
    check_reader_features(protocol_action, metadata_action)
    actions = create_simple_actions(protocol_action, metadata_action)
    with _link_log(directory, {name for name in sizes if not name.endswith(".crc")}) as view:
        lines = "\n".join(map(json.dumps, actions))
        (view / LOG_DIRECTORY / f"{version + 1:020}.json").write_text(lines)
        try:
            table = DeltaTable(view.as_uri())
        except DeltaError:
            raise failure from None
        yield _OpenedTable(table, version, msgspec.convert(metadata_action, TableMetadata), True)


@contextmanager
def _link_log(directory: Path, names: Set[str], is_whole: bool = False) -> Iterator[Path]:
    """Yield a directory whose log has only `names`. If they are the whole log, that is its own."""
    if is_whole:
        yield directory
        return
    with TemporaryDirectory() as view:
        Path(view, LOG_DIRECTORY).mkdir()
        for name in names - {"."}:
            Path(view, LOG_DIRECTORY, name).symlink_to(directory.absolute() / LOG_DIRECTORY / name)
        yield Path(view)


def _read_version(
    log_directory: Path,
    sizes: Mapping[str, int],
    opened: _OpenedTable,
    on_progress: Callable[[], None],
) -> DeltaLog:
    table, version, metadata, has_physical_names = opened
    actions = pa.table(table.get_add_actions())
    physical_names = get_physical_names(metadata)
    names = sorted(physical_names[name] for name in metadata.partition_columns)
    values = actions["partition"].to_pylist() if names and actions else [{}] * len(actions)
    if metadata.mapping_mode != "none" and not has_physical_names:
        values = [{physical_names[name]: value for name, value in row.items()} for row in values]
    for name in map(physical_names.__getitem__, list_widened_partitions(metadata)):
        data_type = _get_partition_types(metadata)[name]
        values = [row | {name: _parse_text(row[name], data_type)} for row in values]
    items = (item for row in values for item in row.items())
    decimals = {(name, f"{value:f}") for name, value in items if isinstance(value, Decimal)}
    columns = (
        actions[name].to_pylist() if name in actions.column_names else [None] * len(actions)
        for name in ("path", "size_bytes", "deletion_vector", "num_records", "modification_time")
    )
    live_files = {
        _decode_path(uri): LiveFile(
            tuple((name, format_value(row[name])) for name in names),
            size,
            vector and describe_delta_vector(vector),
            row_count,
            modification_time or 0,
        )
        for uri, size, vector, row_count, modification_time, row in zip(
            *columns, values, strict=True
        )
    }
    if len(live_files) < len(actions) and any(file.deletion for file in live_files.values()):
        raise ValueError("a file is live with two deletion vectors")
    check_file_counts(log_directory, sizes, version, len(actions))
    history = read_history(log_directory, sizes, version, on_progress)
    changes = sorted(history.changed_versions.items())
    fields = json.loads(metadata.schema_string)["fields"]
    mappings = _list_mappings([metadata, *history.all_metadata])
    has_views = bool(any(mappings) or history.deletion_vectors) or any(
        file.deletion for file in live_files.values()
    )
    log = DeltaLog(
        TableLog(
            table_id=str(table.metadata().id),
            version=version,
            checksums=tuple(reversed(history.checksums)),
            paths_digest=compute_paths_digest(
                chain(live_files, _describe_views(live_files, mappings[-1]))
            ),
            last_change=changes[-1] if changes else None,
            origin_checksum=changes[0][1] if changes and history.is_complete else 0,
            restore_version=history.restore_version,
            is_written=history.is_written,
            has_views=has_views,
            mappings=tuple(map(_encode_mapping, mappings)) if has_views else (),
        ),
        metadata,
        live_files,
        deletions={
            posixpath.normpath(unquote(uri)): list(map(describe_delta_vector, reversed(vectors)))
            for uri, vectors in history.deletion_vectors.items()
        },
        mappings=mappings,
        column_names=frozenset(item["name"].lower() for item in fields),
        decimal_partitions=tuple(sorted(decimals)),
    )
    return _apply_history(log, history)


def _describe_views(
    live_files: Mapping[str, LiveFile], mapping: TableMetadata | None
) -> Iterator[str]:
    """Yield what changes the blocks of a version without changing its paths."""
    if mapping and live_files:
        yield f"\0{compute_view_key(None, mapping)}"
    for path, file in live_files.items():
        if file.deletion:
            yield f"{path}\0{compute_view_key(file.deletion, None)}"


def _list_mappings(history: Iterable[TableMetadata]) -> list[TableMetadata | None]:
    """Return `DeltaLog.mappings` of `history`, the latest first. Omit one that a later extends."""
    mappings: list[TableMetadata | None] = []
    later_columns: list[set[TableColumn]] = []
    for metadata in history:
        if metadata.mapping_mode == "none":
            mappings += [] if None in mappings else [None]
            continue
        columns = set(create_table_schema("", metadata).columns)
        if not any(columns <= later for later in later_columns):
            mappings.append(metadata)
            later_columns.append(columns)
    return mappings[::-1]


def _apply_history(log: DeltaLog, history: History) -> DeltaLog:
    """Add `removed_files`. Raise `ValueError` if the checkpoint contradicts other evidence."""
    removed, added = dict[str, RemovedFile | None](), set[str]()
    for uri, is_live in history.is_live.items():
        path = posixpath.normpath(unquote(uri))
        if path in removed or path in added:  # a later action has escaped it in another way
            continue
        texts, metadata = (
            history.partition_values.get(uri, {}),
            history.metadata.get(uri, log.metadata),
        )
        file_types = _get_partition_types(metadata)
        values = _parse_values(texts.items(), file_types)
        if is_live != (path in log.live_files) or (
            is_live and not set(values) <= set(log.live_files[path].partitions)
        ):
            raise ValueError(f"its checkpoint and its versions disagree on {path}")
        if is_live:
            added.add(path)
        else:
            removed[path] = _describe_removal(texts, file_types, metadata)
    file_types = _get_partition_types(log.metadata)
    for file in history.checkpoint_removals:
        path = posixpath.normpath(unquote(file.path))
        if path not in log.live_files and not removed.get(path):
            removed[path] = _describe_removal(file.partition_values or {}, file_types, None)
    # A directory's name is arbitrary, but no writer puts another number or date into it.
    types = {
        name: data_type
        for name, data_type in _get_partition_types(log.metadata).items()
        if pa.types.is_primitive(data_type) and not pa.types.is_timestamp(data_type)
        if log.metadata.mapping_mode == "none"
    }
    for path in log.live_files.keys() - added:
        if history.is_complete:
            raise ValueError(f"its checkpoint has {path}, which no version adds")
        values = _parse_values(parse_partitions(path), types) if types else ()
        if not set(values) <= set(log.live_files[path].partitions):
            raise ValueError(f"its checkpoint has other partition values than the path {path}")
    return replace(log, removed_files=removed)


def _describe_removal(
    texts: Mapping[str, str | None],
    types: Mapping[str, pa.DataType],
    metadata: TableMetadata | None,
) -> RemovedFile | None:
    """Return None unless `texts` has the value of each partition column."""
    values = _parse_values(texts.items(), types)
    is_known = values and len(values) == len(types) == len(texts)
    return RemovedFile(values, metadata) if is_known else None


@lru_cache(64)
def _get_partition_types(metadata: TableMetadata) -> Mapping[str, pa.DataType]:
    """Return the types by physical name."""
    names = get_physical_names(metadata)
    return {names[item.name]: item.type for item in parse_partition_schema(metadata)}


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
        raise UnsupportedFeatureError(
            f"an absolute or external path, as in a shallow clone ({uri})", "Use a deep clone"
        )
    return path


@lru_cache(4096)
def _normalize_text(text: str | None, data_type: pa.DataType) -> str | None:
    """Raise `ValueError` if a directory's `text` is not of `data_type`."""
    return format_value(_parse_text(text, data_type))


def _parse_text(text: str | None, data_type: pa.DataType) -> object:
    if not text:
        return None
    if pa.types.is_timestamp(data_type):  # Arrow's cast requires an offset
        return pa.scalar(datetime.fromisoformat(text), data_type).as_py()
    return pa.scalar(text).cast(data_type).as_py()
