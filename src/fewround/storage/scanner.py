"""Which blocks a worker holds: scans of its data directory that hash only what has changed."""

import dataclasses
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import force_setattr, replace

from fewround.cache_files import load_cached_value, save_cached_value
from fewround.protocol.datasets import (
    UNCONVERTED_PREFIX,
    DirectoryMove,
    FileEntry,
    FileProblem,
    Inventory,
    TableFiles,
    hash_removed_path,
)
from fewround.protocol.file_table import find_file
from fewround.protocol.schema import DatasetName
from fewround.resources import count_usable_cores
from fewround.storage.arrival_times import (
    find_mounted_files,
    find_moved_files,
    find_possible_moves,
    find_renamed_files,
    find_returned_files,
    keep_temporary_times,
)
from fewround.storage.birth_times import read_birth_time
from fewround.storage.checksums import FileChangedError, Signature, get_signature
from fewround.storage.delta_log import DeltaLog, read_delta_log
from fewround.storage.directories import (
    Listing,
    count_unlisted_files,
    describe_read_error,
    list_files,
)
from fewround.storage.hidden_files import add_hidden_files
from fewround.storage.partitions import Partitions, has_equal_values, parse_partitions
from fewround.storage.path_encoding import join_path
from fewround.storage.records import BlockFile, inspect_file, is_timestamp_recent

_MINIMUM_THREADED_BYTES = 2**20  # threads would only contend for the GIL over smaller files
_TIMESTAMP_RESOLUTION = 0.01  # seconds by which the times of files can lag behind the clock
_RECORD_FORMAT = "records 17"  # must change with `_Record` and `BlockFile`


class _Record(Struct, frozen=True, array_like=True, gc=False):
    """The outcome of inspecting a path. It is valid while the file has `signature`."""

    signature: Signature | None  # None if the next scan must inspect the file again
    file: BlockFile | None = None
    problem: str = ""
    changed_at: float = 0.0
    modified_at: float = 0.0
    is_live: bool | None = None  # as in `FileEntry`
    hidden_names: tuple[str, ...] = ()  # see `DeltaLog.list_hidden_names`
    # Its block before a conversion to Delta, if the log spells a partition value differently.
    unconverted_file: BlockFile | None = None
    move: DirectoryMove | None = None  # this and the next three are as in `FileEntry`
    created_at: float | None = None
    replaced_id: str | None = None

    def list_blocks(self) -> list[BlockFile]:
        return list(filter(None, (self.file, self.unconverted_file))) if self.file else []

    @property
    def was_live(self) -> bool:
        """Whether a scan has found it live. The log may have lost its partition types since."""
        return bool(self.is_live) or (self.is_live is False and self.changed_at > 0)


@dataclass(slots=True)
class _DatasetState:
    lock: threading.Lock = field(default_factory=threading.Lock)
    records: dict[str, _Record] | None = None  # None before the first scan
    signatures: dict[str, Signature | None] = field(default_factory=dict)  # of `records`
    is_outdated: bool = True  # whether `records` have changed since `inventory` was made
    listing: Listing = field(default_factory=Listing)  # the last one, without its files
    log: DeltaLog | None = None  # of the last scan
    inventory: Inventory = field(default_factory=Inventory)
    files_by_block: dict[str, list[BlockFile]] = field(default_factory=dict)
    # By block identity and checksums, which tell the pieces of a block apart.
    decoding_problems: dict[tuple[str, bytes], str] = field(default_factory=dict)
    step_count: int = 0
    listed_at: float = 0.0  # the start of the last scan that found files

    def record_step(self) -> None:
        self.step_count += 1

    def set_records(self, records: dict[str, _Record]) -> None:
        self.records, self.files_by_block = records, _group_by_block(records)
        self.signatures = {path: record.signature for path, record in records.items()}
        self.is_outdated = True


class Scanner:
    """Thread-safe. It writes only to `state_directory`, whose content is disposable."""

    def __init__(self, data_directory: Path | str, state_directory: Path | str) -> None:
        self.data_directory = Path(data_directory)
        self.generation = 0  # increases whenever an inventory changes
        self._records_directory = Path(state_directory, "hashes")
        self._states: dict[str, _DatasetState] = {}

    def list_datasets(self) -> list[str]:
        directories = self.data_directory.glob("*/")
        return sorted(path.name for path in directories if _is_dataset_name(path.name))

    def scan_dataset(self, dataset: str) -> Inventory:
        """Return the files of `dataset`: the same object as last time if nothing has changed."""
        state = self._get_state(dataset)
        with state.lock:
            directory = self.data_directory / dataset
            previous, signatures = state.records, state.signatures
            if not previous:  # the first scan, or the volume was not mounted
                state.listed_at, previous = self._load_records(dataset)
                signatures = {path: record.signature for path, record in previous.items()}
            # The log is read first, so that its files exist in the walk.
            log = read_delta_log(directory, state.log, state.record_step)
            if is_log_changed := log is not state.log or previous is not state.records:
                signatures = {
                    path: signature
                    for path, signature in signatures.items()
                    if _is_record_valid(path, previous[path], log)
                }
            previous_time, start_time = state.listed_at, time.time() - _TIMESTAMP_RESOLUTION
            listing = list_files(directory, state.record_step, signatures, log)
            add_hidden_files(directory, listing, state.record_step, signatures)
            if listing.files or listing.unchanged_paths:
                state.listed_at = start_time
            keep_temporary_times(listing, state.listing)
            others = dataclasses.replace(listing, files={}, unchanged_paths=[])
            has_same_files = not listing.files and len(listing.unchanged_paths) == len(previous)
            if (
                has_same_files
                and others == state.listing
                and not (state.is_outdated or is_log_changed)
            ):
                return state.inventory
            records = {path: previous[path] for path in listing.unchanged_paths}
            get_partitions = partial(_get_partitions, log, previous) if log else parse_partitions
            records |= _create_records(directory, listing.files, state.record_step, get_partitions)
            move_times = find_moved_files(listing, previous.keys(), previous_time)
            mounted_paths = find_mounted_files(listing, state.listing, previous_time)
            for path in listing.files.keys() - mounted_paths:
                if known := previous.get(path):
                    replaced_id = _get_replaced_id(known, records[path])
                    records[path] = replace(records[path], move=known.move, replaced_id=replaced_id)
                if known and previous is state.records and _is_same_file(known, records[path]):
                    records[path] = replace(records[path], changed_at=known.changed_at)
                _advance_time(records, path, known.changed_at if known else move_times.get(path, 0))
            # Records of another format are not lost ones.
            if previous or not os.path.lexists(self._records_directory / dataset):
                arguments = listing, previous.keys(), previous_time
                has_previous_scan = previous is state.records  # that is known, and was not empty
                for path, renamed_at in () if has_previous_scan else find_renamed_files(*arguments):
                    _advance_time(records, path, renamed_at)
                for path, move in find_possible_moves(*arguments, has_previous_scan):
                    if path not in mounted_paths:
                        records[path] = replace(records[path], move=move)
            for path, returned_at in find_returned_files(listing, state.listing):
                _advance_time(records, path, returned_at)
            if log:
                _apply_log(records, previous, log)
            if state.decoding_problems:
                _apply_decoding_problems(records, state.decoding_problems)
            # A commit records `latest_rename_time`, so the saved `listed_at` must not be earlier.
            if records and (records != previous or listing.latest_rename_time > previous_time):
                self._save_records(dataset, records)
            inventory = _create_inventory(records, listing, log, state.inventory.schemas)
            state.set_records(records)
            state.listing, state.log, state.is_outdated = others, log, False
            if inventory != state.inventory:
                state.inventory = inventory
                self.generation += 1
            return state.inventory

    def list_version_files(self, dataset: str, version: int) -> TableFiles:
        """Return the files of a Delta table's `version`, as of the last scan."""
        state = self._get_state(dataset)
        log = read_delta_log(self.data_directory / dataset, None, state.record_step, version)
        if not (log and log.table_log):
            problem = log.problem if log else "It has no Delta log."
            return TableFiles(None, problems=(FileProblem(".", problem),))
        files, problems = [], []
        for path, live_file in sorted(log.live_files.items()):
            entry, record = find_file(state.inventory.files, path), (state.records or {}).get(path)
            file = record.file if record else None
            if entry and file and (file.partitions, file.size) == live_file[:2]:
                files.append(replace(entry, is_live=True))
            else:
                message = (
                    f"Version {version} lists it, but it is absent or differs. Finish the table's "
                    "copy, or state a version whose files VACUUM has not deleted."
                )
                problems.append(FileProblem(path, message))
        return TableFiles(log.table_log, tuple(files), tuple(problems))

    def get_step_count(self, dataset: str) -> int:
        """Return a number that changes whenever a scan examines a path or hashes more bytes."""
        return self._get_state(dataset).step_count

    def find_files(self, dataset: str, block_id: str) -> list[BlockFile]:
        """Return the copies of a block as of the last scan, whole files before pieces."""
        return self._get_state(dataset).files_by_block.get(block_id, [])

    def list_files(self) -> list[BlockFile]:
        """Return the readable files of every dataset as of its last scan."""
        states = list(self._states.values())
        return [
            file for state in states for group in state.files_by_block.values() for file in group
        ]

    def list_current_files(self) -> list[BlockFile]:
        """Return those of `list_files` that a new snapshot can have."""
        records = (
            record
            for state in list(self._states.values())
            for path, record in (state.records or {}).items()
            if path not in state.listing.hidden_paths
        )
        return [record.file for record in records if record.file and record.is_live is not False]

    def invalidate_file(self, dataset: str, file: BlockFile, problem: str | None = None) -> None:
        """Have the next scan hash `file` again, and report `problem` if its bytes are the same."""
        state = self._get_state(dataset)
        with state.lock:
            if problem:
                state.decoding_problems[file.block_id, file.checksums] = problem
                state.is_outdated = True
            if state.records and file in state.records.get(file.path, _Record(None)).list_blocks():
                state.set_records(state.records | {file.path: _Record(None)})

    def _get_state(self, dataset: str) -> _DatasetState:
        if dataset not in self._states and not _is_dataset_name(dataset):
            raise ValueError(f"{dataset!r} is not a valid dataset name.")
        return self._states.get(dataset) or self._states.setdefault(dataset, _DatasetState())

    def _load_records(self, dataset: str) -> tuple[float, dict[str, _Record]]:
        """Return `_DatasetState.listed_at` and the records."""
        path = self._records_directory / dataset
        saved = load_cached_value(path, _RECORD_FORMAT, tuple[float, dict[str, _Record]])
        listed_at, records = saved or (0.0, {})
        shared: dict[object, Any] = {}  # most files have the same columns
        for file in (record.file for record in records.values() if record.file):
            force_setattr(file, "schema", shared.setdefault(file.schema, file.schema))
            names = shared.setdefault(file.column_names, file.column_names)
            force_setattr(file, "column_names", names)
        return listed_at, records

    def _save_records(self, dataset: str, records: dict[str, _Record]) -> None:
        """Save the readable files. A torn or failed write only makes a restart hash them again."""
        readable = {path: record for path, record in records.items() if record.file}
        saved = self._get_state(dataset).listed_at, readable
        save_cached_value(self._records_directory / dataset, _RECORD_FORMAT, saved)


def scan_directory(directory: Path) -> Inventory:
    """Return what a commit would see of `directory`. No state is read or saved."""
    log = read_delta_log(directory)
    listing = list_files(directory, lambda: None, {}, log)
    files = {path: x for path, x in listing.files.items() if not log or path in log.live_files}
    get_partitions = log.get_partitions if log else parse_partitions
    records = _create_records(directory, files, lambda: None, get_partitions)
    if log:
        records = {path: replace(x, unconverted_file=None) for path, x in records.items()}
        _apply_log(records, {}, log)
    return _create_inventory(records, listing, log)


def _is_dataset_name(name: str) -> bool:
    try:
        msgspec.convert(name, DatasetName)
    except (msgspec.ValidationError, UnicodeError):
        return False
    return True


def _advance_time(records: dict[str, _Record], path: str, changed_at: float) -> None:
    if records[path].changed_at < changed_at:
        records[path] = replace(records[path], changed_at=changed_at)


def _get_replaced_id(known: _Record, record: _Record) -> str | None:
    if known.file and not (record.file and record.file.block_id == known.file.block_id):
        return known.file.block_id
    return known.replaced_id


def _is_same_file(known: _Record, record: _Record) -> bool:
    """Return whether at most the status change time of a plain file differs, as after `chmod`."""
    if known.problem and record.problem and known.signature and record.signature:
        return known.is_live is None and known.signature[:3] == record.signature[:3]
    if known.file is None or record.file is None or known.is_live is not None:
        return False
    is_same_inode = known.file.signature[:3] == record.file.signature[:3]
    return is_same_inode and known.file.block_id == record.file.block_id


def _is_record_valid(path: str, record: _Record, log: DeltaLog | None) -> bool:
    """Return False if an unchanged file must be inspected again, because the log has changed."""
    if log is None:
        return record.is_live is None
    live_file, file = log.live_files.get(path), record.file
    if live_file is None:
        return (
            file is None
            or record.was_live
            or log.removed_files.get(path) in (None, file.partitions)
        )
    return (
        file is not None
        and (file.partitions, file.size) == (live_file.partitions, live_file.size)
        and log.list_hidden_names((*file.column_names, *record.hidden_names)) == record.hidden_names
    )


def _get_partitions(log: DeltaLog, previous: dict[str, _Record], path: str) -> Partitions:
    """A removed file keeps the values that it had, which its directories may not show."""
    record = previous.get(path, _Record(None))
    is_logged = path in log.live_files or (log.removed_files.get(path) and not record.was_live)
    if not is_logged and record.file:
        return record.file.partitions
    return log.get_partitions(path)


def _apply_log(records: dict[str, _Record], previous: dict[str, _Record], log: DeltaLog) -> None:
    """Set `is_live`. A file that enters or leaves the table changes when the log does."""
    for path, record in records.items():
        live_file, file = log.live_files.get(path), record.file
        if record.is_live and live_file:  # `RESTORE` may have undone a delete that no scan saw
            _advance_time(records, path, log.added_times.get(path, 0.0))
        is_added_piece = file and file.piece and not log.has_path(path)
        if is_added_piece or record.is_live is (live_file is not None):
            continue
        if live_file is None:
            known = previous.get(path, _Record(None))
            changed_at = known.changed_at if known.is_live is False else 0.0
            changed_at = log.changed_at if known.is_live else changed_at
            records[path] = replace(record, is_live=False, changed_at=changed_at)
            continue
        if file and file.size != live_file.size:
            problem = (
                f"It has {file.size:,} bytes, but the Delta log lists {live_file.size:,}. "
                "Restore it."
            )
            record = replace(record, file=None, problem=problem)
        elif file:
            hidden = record.hidden_names or log.list_hidden_names(file.column_names)
            file = replace(file, schema=log.apply_partition_types(file.schema, hidden))
            if hidden:
                file = replace(
                    file, column_names=tuple(x for x in file.column_names if x not in hidden)
                )
            record = replace(record, file=file, hidden_names=hidden)
        changed_at = max(record.changed_at, log.changed_at)
        records[path] = replace(
            record, is_live=True, changed_at=changed_at, modified_at=live_file.modified_at
        )


def _create_records(
    directory: Path,
    changed: dict[str, os.stat_result],
    on_progress: Callable[[], None],
    get_partitions: Callable[[str], Partitions],
) -> dict[str, _Record]:
    records = {}
    create_record = partial(_create_record, directory, on_progress, get_partitions)
    with ThreadPoolExecutor(count_usable_cores()) as executor:
        futures = {
            path: executor.submit(create_record, path, status)
            for path, status in changed.items()
            if status.st_size >= _MINIMUM_THREADED_BYTES
        }
        for path in changed.keys() - futures.keys():
            records[path] = create_record(path, changed[path])
    return records | {path: future.result() for path, future in futures.items()}


def _apply_decoding_problems(
    records: dict[str, _Record], problems: dict[tuple[str, bytes], str]
) -> None:
    for path, record in records.items():
        for file in record.list_blocks():
            if problem := problems.get((file.block_id, file.checksums)):
                records[path] = replace(record, file=None, problem=problem)


def _create_record(
    directory: Path,
    on_progress: Callable[[], None],
    get_partitions: Callable[[str], Partitions],
    path: str,
    status: os.stat_result,
) -> _Record:
    on_progress()
    signature = None if is_timestamp_recent(status) else get_signature(status)
    file, unconverted, problem = None, None, ""
    try:
        file = inspect_file(directory, path, on_progress, get_partitions)
        if get_partitions is not parse_partitions:
            unconverted = _inspect_unconverted_file(directory, file, on_progress)
    except FileChangedError:
        signature, problem = None, "It is being written. Wait until the delivery is complete."
    except OSError as error:
        signature, problem = None, describe_read_error(error)
    except ValueError as error:
        problem = describe_content_error(error)
    modified_at = (
        _read_modification_time(join_path(directory, path), status) if problem else status.st_mtime
    )
    return _Record(
        signature,
        file,
        problem,
        status.st_ctime,
        modified_at,
        unconverted_file=unconverted,
        created_at=_read_creation_time(join_path(directory, path), status),
    )


def _read_creation_time(path: Path, status: os.stat_result) -> float | None:
    """Return an upper bound of the file's birth time, if the file was written after that."""
    with suppress(OSError):
        created_at = read_birth_time(path) or path.parent.stat().st_ctime
        if created_at < status.st_mtime - _TIMESTAMP_RESOLUTION:
            return created_at
    return None


def _read_modification_time(path: Path, status: os.stat_result) -> float:
    """`rsync --partial` clears the seconds of `st_mtime`, and then renames the partial file.

    The time of that rename replaces it, if neither the file nor its directory has changed since.
    """
    if status.st_mtime < 1:
        with suppress(OSError):
            if abs(path.parent.stat().st_mtime - status.st_ctime) < _TIMESTAMP_RESOLUTION:
                return status.st_ctime
    return status.st_mtime


def _inspect_unconverted_file(
    directory: Path, file: BlockFile, on_progress: Callable[[], None]
) -> BlockFile | None:
    with suppress(ValueError):  # no snapshot has a file that is unreadable without the log
        texts, values = dict(parse_partitions(file.path)), dict(file.partitions)
        if texts != values and texts.keys() == values.keys() and not file.piece:
            return inspect_file(directory, file.path, on_progress)
    return None


def describe_content_error(error: Exception) -> str:
    return (
        f"It cannot be used: {str(error).strip().rstrip('.')}. "
        "Replace it, delete it, or begin its name with '_' so that it is skipped."
    )


def _create_inventory(
    records: dict[str, _Record],
    listing: Listing,
    log: DeltaLog | None,
    known_schemas: tuple[bytes, ...] = (),
) -> Inventory:
    """Each of `known_schemas` keeps its index, so that the entries of unchanged files are equal."""
    entries, problems = [], list(listing.problems)
    used = dict.fromkeys(record.file.schema for record in records.values() if record.file)
    utc_columns = log.list_unmarked_instants(used) if log else ()
    unconverted = [x.unconverted_file for x in records.values() if x.file and x.unconverted_file]
    used |= dict.fromkeys(x.schema for x in unconverted)
    new_schemas = sorted(used.keys() - known_schemas)
    schemas = (*(schema if schema in used else b"" for schema in known_schemas), *new_schemas)
    schema_indices = {schema: index for index, schema in enumerate(schemas)}
    for path in sorted(records):
        record = records[path]
        if path in listing.hidden_paths:
            record = replace(record, is_live=False)
        if (file := record.file) is None:
            if record.is_live is not False:
                is_invalid = record.signature is not None
                times = record.modified_at, record.created_at
                problems.append(
                    FileProblem(path, record.problem, record.changed_at, is_invalid, *times)
                )
        else:
            row_count = file.stop - file.start
            entries.append(
                FileEntry(
                    path,
                    file.block_id,
                    row_count,
                    record.changed_at,
                    file.piece,
                    record.modified_at,
                    schema_indices[file.schema],
                    record.is_live,
                    record.move,
                    record.created_at,
                    record.replaced_id,
                    log is not None and path in log.removed_files,
                )
            )
    if unconverted:
        entries += (
            FileEntry(
                UNCONVERTED_PREFIX + x.path,
                x.block_id,
                x.stop,
                schema_index=schema_indices[x.schema],
                is_live=False,
                is_removed=log is not None and log.has_path(x.path),
            )
            for x in unconverted
        )
        entries.sort(key=lambda entry: entry.path)
    problems.sort(key=lambda problem: problem.path)
    piece_paths = {entry.path for entry in entries if entry.piece} - listing.hidden_paths
    temporary_paths = tuple(sorted(set(listing.temporary_paths) - piece_paths))
    removed_paths = log.removed_files.keys() - records.keys() if log else listing.removed_paths
    table = None
    if log and log.table:
        name_lists = {x.file.column_names for x in records.values() if x.is_live and x.file}
        names = sorted({name for name_list in name_lists for name in name_list})
        table = replace(log.table, dropped_columns=log.list_dropped_names(names))
    table_log = log.table_log if log else None
    if table_log and log:
        paths = records.keys() - listing.hidden_paths - piece_paths
        table_log = replace(table_log, unlisted_count=count_unlisted_files(paths, log))
    visible = {path: record for path, record in records.items() if path not in listing.hidden_paths}
    return Inventory(
        tuple(entries),
        tuple(problems),
        temporary_paths=temporary_paths,
        latest_rename_time=listing.latest_rename_time,
        temporary_times=listing.temporary_times,
        earliest_temporary_times=listing.earliest_temporary_times,
        schemas=schemas,
        table=table,
        is_table=log is not None,
        table_log=table_log,
        version_times=log.version_times if log else (),
        linked_paths=() if log else _find_linked_paths(visible),
        incomplete_jobs=tuple(sorted(listing.incomplete_jobs)),
        decimal_partitions=log.decimal_partitions if log else (),
        utc_columns=utc_columns,
        removed_path_hashes=frozenset(map(hash_removed_path, removed_paths)),
        empty_directories=tuple(sorted(listing.empty_directories)),
        has_lossy_conversion=not all(
            has_equal_values(x.file.partitions, x.unconverted_file.partitions)
            for x in records.values()
            if x.file and x.unconverted_file
        ),
    )


def _find_linked_paths(records: dict[str, _Record]) -> tuple[tuple[str, ...], ...]:
    """Return the paths of each inode that has several identities, by its partition values."""
    first_files: dict[Signature, BlockFile] = {}
    groups: dict[str, list[str]] = {}  # by the first file's path
    for file in (record.file for record in records.values() if record.file and record.file.stop):
        first = first_files.setdefault(file.signature, file)
        if first.block_id != file.block_id and first.checksums == file.checksums:
            groups.setdefault(first.path, [first.path]).append(file.path)
    return tuple(sorted(tuple(sorted(paths)) for paths in groups.values()))


def _group_by_block(records: dict[str, _Record]) -> dict[str, list[BlockFile]]:
    files = [file for record in records.values() for file in record.list_blocks()]
    groups: dict[str, list[BlockFile]] = {}
    for file in sorted(files, key=lambda file: (file.piece is not None, file.path)):
        groups.setdefault(file.block_id, []).append(file)
    return groups
