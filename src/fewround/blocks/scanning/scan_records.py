"""What a scan remembers of each path, and how a Delta log changes that."""

import os
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from fewround.blocks.checksums import FileChangedError, Signature, get_signature
from fewround.blocks.delta.delta_log import DeltaLog
from fewround.blocks.partitions import Partitions, parse_partitions
from fewround.blocks.records import BlockFile, inspect_file, is_timestamp_recent, update_description
from fewround.blocks.scanning.directories import describe_read_error
from fewround.resources import count_usable_cores

RECORD_FORMAT = "records 20"  # must change unless earlier `ScanRecord`s stay readable and valid
_MINIMUM_THREADED_BYTES = 2**20  # threads would only contend for the GIL over smaller files


class ScanRecord(Struct, frozen=True, array_like=True, gc=False):
    """The outcome of inspecting a path. It is valid while the file has `signature`."""

    signature: Signature | None  # None if the next scan must inspect the file again
    file: BlockFile | None = None
    problem: str = ""
    has_log: bool = False  # a Delta log may have given `file` its partition values and types
    was_live: bool = False  # so it keeps those, even after the log has lost them
    hidden_names: tuple[str, ...] = ()  # see `DeltaLog.list_hidden_names`
    # Its block before a conversion to Delta, if the log spells a partition value differently.
    unconverted_file: BlockFile | None = None
    views: tuple[tuple[str, BlockFile], ...] = ()  # by key, oldest first; see `delta_views`
    live_view: str = ""  # the key of the latest version's block, unless that is `file`
    view_problem: str = ""  # why the worker does not hold that block, even if `views` has it

    def get_live_block(self) -> BlockFile | None:
        """Return the block that the path stands for in the latest version."""
        if self.view_problem:
            return None
        return dict(self.views).get(self.live_view) if self.file and self.live_view else self.file

    def list_blocks(self) -> list[BlockFile]:
        views = [view for key, view in self.views if key != self.live_view or not self.view_problem]
        files = self.file, self.unconverted_file, *views
        return list(filter(None, files)) if self.file else []


def create_records(
    directory: Path,
    changed: Mapping[str, os.stat_result],
    log: DeltaLog | None,
    previous: Mapping[str, ScanRecord],
    on_progress: Callable[[], None],
) -> dict[str, ScanRecord]:
    """Hash the `changed` files. `previous` has the values of those that `log` has removed."""
    get_partitions = partial(_get_partitions, log, previous) if log else parse_partitions
    create_record = partial(_create_record, directory, on_progress, get_partitions, log is not None)
    with ThreadPoolExecutor(count_usable_cores()) as executor:
        futures = {
            path: executor.submit(create_record, path, status)
            for path, status in changed.items()
            if status.st_size >= _MINIMUM_THREADED_BYTES
        }
        records = {path: create_record(path, changed[path]) for path in changed.keys() - futures}
    records |= {path: future.result() for path, future in futures.items()}
    for path in records if log else ():
        if path in previous and previous[path].was_live:
            records[path] = replace(records[path], was_live=True)
    return records


def update_record(directory: Path, record: ScanRecord) -> ScanRecord:
    """Complete a record that release 0.6.0 has saved. An unreadable file waits for a restart."""
    if (file := record.file) is None or file.uncompressed_bytes:
        return record
    try:
        updated = update_description(directory, file)
    except (FileChangedError, OSError, ValueError):
        return record

    def update_block(block: BlockFile) -> BlockFile:
        return replace(block, schema=updated.schema) if block.schema == file.schema else block

    unconverted = record.unconverted_file and update_block(record.unconverted_file)
    views = tuple((key, update_block(view)) for key, view in record.views)
    return replace(record, file=updated, unconverted_file=unconverted, views=views)


def is_record_valid(path: str, record: ScanRecord, log: DeltaLog | None) -> bool:
    """Return False if an unchanged file must be inspected again, because the log has changed."""
    if log is None:
        return not record.has_log
    live_file, file = log.live_files.get(path), record.file
    if live_file is None:
        removed = log.removed_files.get(path)
        return not (file and removed) or record.was_live or removed.partitions == file.partitions
    return (
        file is not None
        and file.partitions == live_file.partitions
        and log.list_hidden_names((*file.column_names, *record.hidden_names)) == record.hidden_names
    )


def apply_log(record: ScanRecord, path: str, log: DeltaLog) -> ScanRecord:
    """Return `record` with the table's types, and without the columns that a writer hides."""
    if (file := record.file) is None or log.problem:
        return record
    was_live = record.was_live or path in log.live_files
    hidden = record.hidden_names or log.list_hidden_names(file.column_names)
    schema = log.apply_types(path, file.schema, hidden)
    is_current = (schema, hidden, was_live) == (file.schema, record.hidden_names, record.was_live)
    if is_current and record.has_log:
        return record
    names = tuple(name for name in file.column_names if name not in hidden)
    file = replace(file, schema=schema, column_names=names if hidden else file.column_names)
    return replace(record, file=file, has_log=True, was_live=was_live, hidden_names=hidden)


def describe_content_error(error: Exception) -> str:
    return (
        f"It cannot be used: {str(error).strip().rstrip('.')}. "
        "Replace it, delete it, or begin its name with '_' so that it is skipped."
    )


def _get_partitions(log: DeltaLog, previous: Mapping[str, ScanRecord], path: str) -> Partitions:
    """Return the log's values. A removed file keeps those that it had, which its path may lack."""
    record = previous.get(path, ScanRecord(None))
    is_logged = path in log.live_files or (log.removed_files.get(path) and not record.was_live)
    return record.file.partitions if record.file and not is_logged else log.get_partitions(path)


def _create_record(
    directory: Path,
    on_progress: Callable[[], None],
    get_partitions: Callable[[str], Partitions],
    has_log: bool,
    path: str,
    status: os.stat_result,
) -> ScanRecord:
    on_progress()
    signature = None if is_timestamp_recent(status) else get_signature(status)
    try:
        file = inspect_file(directory, path, on_progress, get_partitions)
        unconverted = _inspect_unconverted_file(directory, file, on_progress) if has_log else None
    except FileChangedError:
        return ScanRecord(None, problem="It is being written. Wait until the delivery is complete.")
    except OSError as error:
        return ScanRecord(None, problem=describe_read_error(error))
    except ValueError as error:
        return ScanRecord(signature, problem=describe_content_error(error), has_log=has_log)
    return ScanRecord(signature, file, has_log=has_log, unconverted_file=unconverted)


def _inspect_unconverted_file(
    directory: Path, file: BlockFile, on_progress: Callable[[], None]
) -> BlockFile | None:
    with suppress(ValueError):  # no snapshot has a file that is unreadable without the log
        texts, values = dict(parse_partitions(file.path)), dict(file.partitions)
        if texts != values and texts.keys() == values.keys() and not file.piece:
            return inspect_file(directory, file.path, on_progress)
    return None
