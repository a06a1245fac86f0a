"""The inventory that a worker reports, from the records of a scan."""

from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from fewround.blocks.checksums import Signature
from fewround.blocks.delta.delta_log import DeltaLog
from fewround.blocks.scanning.delta_views import find_version_block
from fewround.blocks.scanning.directories import Listing, count_unlisted_files
from fewround.blocks.scanning.scan_records import ScanRecord, apply_log
from fewround.protocol.datasets import (
    UNCONVERTED_PREFIX,
    VIEW_PREFIX,
    FileEntry,
    FileProblem,
    Inventory,
    TableFiles,
)
from fewround.protocol.file_table import find_file
from fewround.protocol.tables import TableLog


def create_inventory(
    records: Mapping[str, ScanRecord],
    listing: Listing,
    log: DeltaLog | None,
    known_schemas: tuple[bytes, ...] = (),
) -> Inventory:
    """Each of `known_schemas` keeps its index, so that the entries of unchanged files are equal."""
    used = {file.schema for record in records.values() for file in record.list_blocks()}
    new_schemas = sorted(used.difference(known_schemas))
    schemas = (*(schema if schema in used else b"" for schema in known_schemas), *new_schemas)
    schema_indices = {schema: index for index, schema in enumerate(schemas)}
    entries, problems = [], list(listing.problems)
    for path, record in records.items():
        is_live, is_removed = _get_liveness(path, record, listing, log)
        file, problem = record.get_live_block(), record.view_problem or record.problem
        if file and log and is_live and file.size != (size := log.live_files[path].size):
            problem = f"It has {file.size:,} bytes, but the Delta log lists {size:,}. Restore it."
            file = None
        if record.views and record.file:
            others = {
                x.block_id: x for x in record.list_blocks() if x is not record.unconverted_file
            }
            others.pop(file.block_id if file else "", None)
            entries += [
                FileEntry(
                    VIEW_PREFIX + "./" * n + path,
                    key,
                    x.stop,
                    None,
                    schema_indices[x.schema],
                    False,
                    True,
                )
                for n, (key, x) in enumerate(others.items())
            ]
        if file is None:
            if is_live is not False:
                is_invalid = record.signature is not None and not record.view_problem
                problems.append(FileProblem(path, problem, is_invalid))
            continue
        row_count, index = file.stop - file.start, schema_indices[file.schema]
        entries.append(
            FileEntry(path, file.block_id, row_count, file.piece, index, is_live, is_removed)
        )
        if old := record.unconverted_file:
            old_path, index = UNCONVERTED_PREFIX + path, schema_indices[old.schema]
            is_logged = bool(is_live or is_removed)
            entries.append(
                FileEntry(old_path, old.block_id, old.stop, None, index, False, is_logged)
            )
    entries.sort(key=lambda entry: entry.path)
    inventory = Inventory(
        tuple(entries),
        tuple(sorted(problems, key=lambda problem: problem.path)),
        schemas=schemas,
        empty_directories=tuple(sorted(listing.empty_directories)),
    )
    if log is None:
        return replace(
            inventory,
            temporary_paths=tuple(sorted(listing.temporary_paths)),
            linked_paths=_find_linked_paths(records, listing),
            incomplete_jobs=tuple(sorted(listing.incomplete_jobs)),
            vacuumed_paths=tuple(sorted(listing.vacuumed_paths)),
        )
    unlisted_count = count_unlisted_files(records.keys() - listing.hidden_paths, log)
    table = _describe_table(log, records)
    return replace(
        inventory,
        is_table=True,
        table_log=table and replace(table, unlisted_count=unlisted_count),
        decimal_partitions=log.decimal_partitions,
    )


def list_version_files(
    log: DeltaLog, inventory: Inventory, records: Mapping[str, ScanRecord], directory: Path
) -> TableFiles:
    """Return the entries of `inventory` that are live in `log`, which has an earlier version.

    Those that the latest version's log never mentions are included too, and are not live.
    """
    if log.table is None:
        return TableFiles(None, problems=(FileProblem(".", log.problem),))
    files, problems = [], []
    live_paths = {entry.path for entry in inventory.files if not entry.is_removed}
    for path, live_file in sorted(log.live_files.items()):
        record = records.get(path, ScanRecord(None))
        file = record.file
        is_same = file and (file.partitions, file.size) == live_file[:2]
        block = find_version_block(record, directory, log) if is_same else None
        if not (block and (record.views or find_file(inventory.files, path))):
            message = (
                f"Version {log.table.version} lists it, but it is absent or differs. Finish the "
                "table's copy, or state a version whose files VACUUM has not deleted."
            )
        elif inventory.table_log is None and apply_log(record, path, log).file != file:
            message = "It lacks the table's types while the latest version cannot be read."
        else:
            index, is_removed = inventory.schemas.index(block.schema), path not in live_paths
            files.append(FileEntry(path, block.block_id, block.stop, None, index, True, is_removed))
            continue
        problems.append(FileProblem(path, message))
    files += [
        entry
        for entry in (inventory.files if inventory.table_log else ())
        if entry.is_live is False and not entry.is_removed and entry.path not in log.live_files
    ]
    files += [entry for entry in inventory.files if entry.path.startswith(VIEW_PREFIX)]
    files.sort(key=lambda entry: entry.path)
    return TableFiles(_describe_table(log, records), tuple(files), tuple(problems))


def _describe_table(log: DeltaLog, records: Mapping[str, ScanRecord]) -> TableLog | None:
    """Return `log.table` with the columns that only its live files have."""
    files = (record.get_live_block() for path in log.live_files if (record := records.get(path)))
    name_lists = {file.column_names for file in files if file}
    names = {name for names in name_lists for name in names if name.lower() not in log.column_names}
    return log.table and replace(log.table, dropped_columns=tuple(sorted(names)))


def _get_liveness(
    path: str, record: ScanRecord, listing: Listing, log: DeltaLog | None
) -> tuple[bool | None, bool]:
    """Return `FileEntry.is_live` and `is_removed`. A piece beside a table is a plain holder."""
    if log and log.has_path(path):
        return path in log.live_files, path not in log.live_files
    is_plain = log is None or bool(record.file and record.file.piece)
    return None if is_plain and path not in listing.hidden_paths else False, False


def _find_linked_paths(
    records: Mapping[str, ScanRecord], listing: Listing
) -> tuple[tuple[str, ...], ...]:
    """Return the paths of each inode that has several identities, by its partition values."""
    first_paths: dict[Signature, str] = {}
    groups: dict[str, list[str]] = {}  # by the first file's path
    for path, record in records.items():
        if (file := record.file) and file.stop and path not in listing.hidden_paths:
            first = records[first_paths.setdefault(file.signature, path)].file
            if first and first.block_id != file.block_id and first.checksums == file.checksums:
                groups.setdefault(first.path, [first.path]).append(path)
    return tuple(sorted(tuple(sorted(paths)) for paths in groups.values()))
