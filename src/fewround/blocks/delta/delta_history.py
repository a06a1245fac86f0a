"""The JSON files of a Delta log, which show whether the state that `deltalake` loads is whole.

A file of JSON lines that is truncated after a line is still valid, and no log file has a checksum.
"""

import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from msgspec import Struct

from fewround.blocks.path_encoding import decode_path

_CHECKSUM_COUNT = 2**16  # 45 days of a table with a version for each minute
_CHECKPOINT_NAME = re.compile(r"(\d{20})\.checkpoint\..*")
_CHECKPOINT_COLUMNS = [
    "remove.path",
    "remove.partitionValues",
    "remove.deletionVector",
    "sidecar.path",
]
_TABLE_ACTIONS = ["protocol", "metaData"]
_ACTION_FILE_NAME = re.compile(r"\d{20}\.(json|checkpoint\.(.*\.)?(json|parquet))")
# Those of `deltalake`, whose counts of added files may include change data files, and of Spark.
_ADDED_METRICS = (
    *("num_added_files", "num_target_files_added", "numFilesAdded", "numRestoredFile"),
    *("numAddedFiles", "numTargetFilesAdded", "numRestoredFiles"),
)
_REMOVED_METRICS = (
    *("num_removed_files", "num_target_files_removed", "numFilesRemoved", "numRemovedFile"),
    *("numRemovedFiles", "numTargetFilesRemoved"),
)


class FileAction(Struct, rename="camel", gc=False):
    path: str  # a URI
    partition_values: dict[str, str | None] | None = None
    stats: str | None = None
    deletion_vector: dict[str, Any] | None = None


class TableConfiguration(Struct, frozen=True):
    mapping_mode: str | None = msgspec.field(default=None, name="delta.columnMapping.mode")


class TableMetadata(Struct, rename="camel", frozen=True):
    schema_string: str = ""
    partition_columns: tuple[str, ...] = ()
    configuration: TableConfiguration | None = None

    @property
    def mapping_mode(self) -> str:
        return ((self.configuration and self.configuration.mapping_mode) or "none").lower()


class _Action(Struct, rename="camel", gc=False):
    add: FileAction | None = None
    remove: FileAction | None = None
    cdc: FileAction | None = None
    commit_info: dict[str, Any] | None = None
    meta_data: TableMetadata | None = None
    sidecar: dict[str, Any] | None = None


class _Counts(Struct, rename="camel"):
    """The optional fields of `_last_checkpoint`, of `VERSION.crc` and of a file's statistics."""

    version: int | None = None
    num_of_add_files: int | None = None
    num_files: int | None = None
    num_records: int | None = None


_decode_actions = msgspec.json.Decoder(_Action).decode_lines


@dataclass(slots=True)
class History:
    """What the consecutive versions up to the latest one state, by the URI of each file."""

    is_live: dict[str, bool] = field(default_factory=dict)  # the latest action first
    partition_values: dict[str, dict[str, str | None]] = field(default_factory=dict)
    # That of the last version in which a removed file was live, if one of the versions states it.
    metadata: dict[str, TableMetadata] = field(default_factory=dict)
    deletion_vectors: dict[str, list[dict[str, Any]]] = field(default_factory=dict)  # latest first
    all_metadata: list[TableMetadata] = field(default_factory=list)  # the latest first
    checkpoint_removals: list[FileAction] = field(default_factory=list)  # unless `is_complete`
    checksums: list[int] = field(default_factory=list)  # the latest first
    restore_version: int = -1  # as in `TableLog`
    is_written: bool = False  # likewise
    # The checksum of each version that adds or removes a file.
    changed_versions: dict[int, int] = field(default_factory=dict)
    is_complete: bool = False  # whether it begins with version 0


def read_history(
    directory: Path, sizes: Mapping[str, int], latest_version: int, on_progress: Callable[[], None]
) -> History:
    """Raise `ValueError` if a version that no checkpoint covers is truncated.

    `sizes` has the size of each file in the log's `directory`.
    """
    matches = (_CHECKPOINT_NAME.fullmatch(name) for name, size in sizes.items() if size)
    versions = (int(match[1]) for match in matches if match)
    checkpoint_version = max(
        (number for number in versions if number <= latest_version), default=-1
    )
    history, later_actions = History(), list[_Action]()
    removed_uris: list[str] = []  # those without an entry in `history.metadata`
    for version in range(latest_version, -1, -1):
        if (name := f"{version:020}.json") not in sizes:
            break
        on_progress()
        try:
            actions = _decode_actions(content := (directory / name).read_bytes())
            _check_metrics(name, actions)
        except (ValueError, FileNotFoundError):
            if version > checkpoint_version:
                raise
            break
        if version >= checkpoint_version and _lacks_last_line(later_actions, actions):
            raise ValueError(f"{version + 1:020}.json is truncated: it has no commitInfo")
        if metadata := next((x.meta_data for x in actions if x.meta_data), None):
            history.metadata |= dict.fromkeys(removed_uris, metadata)
            history.all_metadata.append(metadata)
            removed_uris.clear()
        checksum = xxhash.xxh32_intdigest(content)
        if metadata and metadata.mapping_mode != "none":  # it may rename every block's columns
            history.changed_versions[version] = checksum
        for file, is_live in [
            *((action.add, True) for action in actions if action.add),
            *((action.remove, False) for action in actions if action.remove),
        ]:
            if not is_live and file.path not in history.is_live:
                removed_uris.append(file.path)
            history.is_live.setdefault(file.path, is_live)
            history.changed_versions[version] = checksum
            if file.deletion_vector:
                history.deletion_vectors.setdefault(file.path, []).append(file.deletion_vector)
            if file.partition_values:
                history.partition_values.setdefault(file.path, file.partition_values)
        if len(history.checksums) < _CHECKSUM_COUNT:
            history.checksums.append(checksum)
        operations = [str(x.commit_info.get("operation", "")) for x in actions if x.commit_info]
        if version == latest_version:
            history.is_written = any(name and "VACUUM" not in name for name in operations)
        if "RESTORE" in operations:
            history.restore_version = max(history.restore_version, version)
        history.is_complete, later_actions = version == 0, actions
    for name in () if history.is_complete else sizes:
        if name.startswith(f"{checkpoint_version:020}.checkpoint."):
            on_progress()
            # `deltalake` has loaded the table, so it does not need a checkpoint that is unreadable.
            with suppress(ValueError, OSError, pa.ArrowException):
                history.checkpoint_removals += _iterate_removals(directory / name)
    for file in history.checkpoint_removals:
        if file.deletion_vector and file.deletion_vector.get("storageType"):
            history.deletion_vectors.setdefault(file.path, []).append(file.deletion_vector)
    return history


def read_latest_actions(
    directory: Path, sizes: Mapping[str, int]
) -> tuple[int, dict[str, Any], dict[str, Any]]:
    """Return the latest version, and its `protocol` and `metaData`, or raise `ValueError`."""
    names = [name for name in sizes if _ACTION_FILE_NAME.fullmatch(name)]
    found: dict[str, dict[str, Any]] = {}
    for name in sorted(names, reverse=True):
        if name.endswith(".json"):
            rows = msgspec.json.Decoder(dict).decode_lines((directory / name).read_bytes())
        else:
            with pq.ParquetFile(decode_path(directory / name)) as file:
                table = file.read(_TABLE_ACTIONS)
            rows = table.to_pylist(maps_as_pydicts="lossy")
        found = {key: row[key] for row in rows for key in _TABLE_ACTIONS if row.get(key)} | found
        if len(found) == len(_TABLE_ACTIONS):
            return int(max(names)[:20]), found["protocol"], found["metaData"]
    raise ValueError("it has no protocol or no metaData")


def list_sidecars(checkpoint: Path) -> list[str]:
    """Return the URI of each sidecar file of `checkpoint`."""
    actions = _read_checkpoint_actions(checkpoint)
    return [str(action.sidecar.get("path")) for action in actions if action.sidecar]


def _iterate_removals(checkpoint: Path) -> Iterator[FileAction]:
    """Yield each file that `checkpoint` or one of its sidecars lists as removed."""
    actions = _read_checkpoint_actions(checkpoint)
    for uri in list_sidecars(checkpoint):
        actions += _read_checkpoint_actions(checkpoint.with_name("_sidecars") / Path(uri).name)
    yield from (x.remove for x in actions if x.remove)


def _read_checkpoint_actions(path: Path) -> list[_Action]:
    """Of a Parquet file, return only its `remove` and `sidecar` actions."""
    if path.suffix == ".json":
        return _decode_actions(path.read_bytes())
    with pq.ParquetFile(decode_path(path)) as file:
        rows = file.read(_CHECKPOINT_COLUMNS).to_pylist(maps_as_pydicts="lossy")
    return msgspec.convert(rows, list[_Action])


def check_file_counts(
    directory: Path, sizes: Mapping[str, int], version: int, live_count: int
) -> None:
    """Raise `ValueError` if `VERSION.crc` or `_last_checkpoint` counts other files than the log."""
    checksum, hint = (
        _decode_counts((directory / name).read_bytes() if name in sizes else None)
        for name in (f"{version:020}.crc", "_last_checkpoint")
    )
    if checksum.num_files not in (None, live_count):
        raise ValueError(f"it has {live_count} live files, and its .crc {checksum.num_files}")
    for name in sizes if hint.version is not None and hint.num_of_add_files else ():
        if name.startswith(f"{hint.version:020}.checkpoint.") and name.endswith(".json"):
            actions = _decode_actions((directory / name).read_bytes())
            added_count = sum(action.add is not None for action in actions)
            has_sidecar = any(action.sidecar for action in actions)
            if actions and not has_sidecar and added_count != hint.num_of_add_files:
                raise ValueError(f"{name} has {added_count} of {hint.num_of_add_files} files")


def _decode_counts(content: bytes | str | None) -> _Counts:
    with suppress(ValueError):  # the protocol lets a reader ignore each of these
        return msgspec.json.decode(content or "{}", type=_Counts)
    return _Counts()


def _check_metrics(name: str, actions: list[_Action]) -> None:
    """Raise `ValueError` if a leading `commitInfo` counts more files than `actions` has."""
    metrics = (actions[0].commit_info or {}).get("operationMetrics") if actions else None
    if not isinstance(metrics, dict):
        return

    def get_count(*keys: str) -> int:
        return max((int(metrics[x]) for x in keys if str(metrics.get(x)).isdecimal()), default=0)

    added = [action.add for action in actions if action.add]
    is_truncated = get_count(*_ADDED_METRICS) > sum(bool(x.add or x.cdc) for x in actions)
    is_truncated |= get_count(*_REMOVED_METRICS) > sum(bool(x.remove) for x in actions)
    if get_count("numFiles") > len(added):  # Spark's count may include empty files that it omits
        row_counts = [_decode_counts(file.stats).num_records for file in added]
        has_fewer_rows = sum(filter(None, row_counts)) < get_count("numOutputRows")
        is_truncated |= has_fewer_rows and None not in row_counts
    if is_truncated:
        raise ValueError(f"{name} is truncated: its commitInfo counts more files")


def _lacks_last_line(actions: list[_Action], previous: list[_Action]) -> bool:
    """Some writers end each version with its `commitInfo`, as the `previous` version shows."""
    is_expected = len(previous) > 1 and previous[-1].commit_info is not None
    return is_expected and bool(actions) and all(action.commit_info is None for action in actions)
