"""Which blocks a worker holds: scans of its data directory that hash only what has changed."""

import dataclasses
import threading
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import force_setattr, replace

from fewround.blocks.checksums import Signature
from fewround.blocks.delta.delta_log import DeltaLog, add_committed_mappings, read_delta_log
from fewround.blocks.records import BlockFile
from fewround.blocks.scanning.delta_views import apply_views, read_vector_signatures
from fewround.blocks.scanning.directories import Listing, list_files
from fewround.blocks.scanning.hidden_files import add_hidden_files
from fewround.blocks.scanning.scan_inventory import create_inventory, list_version_files
from fewround.blocks.scanning.scan_records import (
    RECORD_FORMAT,
    ScanRecord,
    apply_log,
    create_records,
    is_record_valid,
    update_record,
)
from fewround.cache_files import load_cached_value, save_cached_value
from fewround.protocol.datasets import Inventory, TableFiles
from fewround.protocol.schema import DatasetName


@dataclass(slots=True)
class _DatasetState:
    lock: threading.Lock = field(default_factory=threading.Lock)
    records: dict[str, ScanRecord] = field(default_factory=dict)
    signatures: dict[str, Signature | None] = field(default_factory=dict)  # of `records`
    vector_signatures: dict[str, Signature | None] = field(default_factory=dict)  # by URI
    is_outdated: bool = True  # whether `records` have changed since `inventory` was made
    listing: Listing = field(default_factory=Listing)  # the last one, without its files
    log: DeltaLog | None = None  # of the last scan
    table_mappings: Mapping[str, tuple[bytes, ...]] = field(default_factory=dict)  # by table id
    inventory: Inventory = field(default_factory=Inventory)
    files_by_block: dict[str, list[BlockFile]] = field(default_factory=dict)
    # By block identity and checksums, which tell the pieces of a block apart.
    decoding_problems: dict[tuple[str, bytes], str] = field(default_factory=dict)
    step_count: int = 0

    def record_step(self) -> None:
        self.step_count += 1

    def set_records(self, records: dict[str, ScanRecord]) -> None:
        self.records, self.files_by_block = records, _group_by_block(records, self.listing)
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
        state, directory = self._get_state(dataset), self.data_directory / dataset
        with state.lock:
            # Without records, this is the first scan, or the volume was not mounted.
            previous, signatures = state.records or self._load_records(dataset), state.signatures
            # The log is read first, so that its files exist in the walk.
            log = read_delta_log(directory, state.log, state.record_step)
            if log and log.table:
                log = add_committed_mappings(log, state.table_mappings.get(log.table.table_id, ()))
            if is_log_changed := log is not state.log or previous is not state.records:
                signatures = {
                    path: record.signature
                    for path, record in previous.items()
                    if is_record_valid(path, record, log)
                }
            listing = list_files(directory, state.record_step, signatures, log)
            add_hidden_files(directory, listing, state.record_step, signatures)
            others = dataclasses.replace(listing, files={}, unchanged_paths=[], skipped_paths=[])
            has_same_files = not listing.files and len(listing.unchanged_paths) == len(previous)
            # A deletion vector may arrive after its log, and may be lost afterwards.
            vector_signatures = read_vector_signatures(directory, log)
            changed_vectors = {
                uri
                for uri, signature in vector_signatures.items()
                if signature is None or signature != state.vector_signatures.get(uri)
            }
            has_changed_views = bool(is_log_changed or state.is_outdated or changed_vectors)
            if has_same_files and others == state.listing and not has_changed_views:
                return state.inventory
            records = {path: previous[path] for path in listing.unchanged_paths}
            records |= create_records(directory, listing.files, log, previous, state.record_step)
            for path in records if is_log_changed else listing.files:
                records[path] = apply_log(records[path], path, log) if log else records[path]
            if log:
                for path in records if has_changed_views else listing.files:
                    records[path] = apply_views(
                        records[path], previous.get(path), directory, log, changed_vectors
                    )
            if state.decoding_problems:
                _apply_decoding_problems(records, state.decoding_problems)
            if records and records != previous:
                self._save_records(dataset, records)
            inventory = create_inventory(records, listing, log, state.inventory.schemas)
            state.listing, state.log, state.vector_signatures = others, log, vector_signatures
            state.set_records(records)
            state.is_outdated = bool(log) and any(x.view_problem for x in records.values())
            if inventory != state.inventory:
                state.inventory = inventory
                self.generation += 1
            return state.inventory

    def set_table_mappings(self, dataset: str, mappings: Mapping[str, tuple[bytes, ...]]) -> None:
        """Have later scans serve the column mappings that the store has, by table id."""
        self._get_state(dataset).table_mappings = mappings

    def list_version_files(self, dataset: str, version: int) -> TableFiles:
        """Return the files of a Delta table's `version`, as of the last scan."""
        state = self._get_state(dataset)
        log = read_delta_log(self.data_directory / dataset, None, state.record_step, version)
        log = log or DeltaLog(problem="It has no Delta log.")
        with state.lock:
            return list_version_files(
                log, state.inventory, state.records, self.data_directory / dataset
            )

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

    def find_linked_ids(self, dataset: str) -> dict[str, tuple[str, ...]]:
        """Return, by path, the further ids that other datasets' last scans gave the same file.

        A link to a partition gives its files other partition values, and so other ids.
        """
        records = self._get_state(dataset).records
        paths: dict[Signature | None, list[str]] = {}
        for path, record in records.items():
            paths.setdefault(record.signature, []).append(path)
        paths.pop(None, None)
        ids: dict[str, set[str]] = {}
        for name, state in list(self._states.items()):
            for other in state.records.values() if name != dataset else ():
                for path in paths.get(other.signature, ()):
                    own = {file.block_id for file in records[path].list_blocks()}
                    if further := {file.block_id for file in other.list_blocks()} - own:
                        ids.setdefault(path, set()).update(further)
        return {path: tuple(sorted(items)) for path, items in ids.items()}

    def list_current_files(self) -> list[BlockFile]:
        """Return those of `list_files` that a resolver can add to a new snapshot."""
        records = (
            state.records.get(entry.path)
            for state in list(self._states.values())
            for entry in state.inventory.files
            if entry.is_live is not False
        )
        return [file for record in records if record and (file := record.get_live_block())]

    def invalidate_file(self, dataset: str, file: BlockFile, problem: str | None = None) -> None:
        """Have the next scan hash `file` again, and report `problem` if its bytes are the same."""
        state = self._get_state(dataset)
        with state.lock:
            if problem:
                state.decoding_problems[file.block_id, file.checksums] = problem
                state.is_outdated = True
            if file in state.records.get(file.path, ScanRecord(None)).list_blocks():
                state.set_records(state.records | {file.path: ScanRecord(None)})

    def _get_state(self, dataset: str) -> _DatasetState:
        if dataset not in self._states and not _is_dataset_name(dataset):
            raise ValueError(f"{dataset!r} is not a valid dataset name.")
        return self._states.get(dataset) or self._states.setdefault(dataset, _DatasetState())

    def _load_records(self, dataset: str) -> dict[str, ScanRecord]:
        path = self._records_directory / dataset
        saved = load_cached_value(path, RECORD_FORMAT, dict[str, ScanRecord]) or {}
        records = {}
        for name, record in saved.items():
            self._get_state(dataset).record_step()
            records[name] = update_record(self.data_directory / dataset, record)
        if any(records[name] is not record for name, record in saved.items()):
            self._save_records(dataset, records)
        shared: dict[object, Any] = {}  # most files have the same columns
        for file in (record.file for record in records.values() if record.file):
            force_setattr(file, "schema", shared.setdefault(file.schema, file.schema))
            names = shared.setdefault(file.column_names, file.column_names)
            force_setattr(file, "column_names", names)
        return records

    def _save_records(self, dataset: str, records: dict[str, ScanRecord]) -> None:
        """Save the readable files. A torn or failed write only makes a restart hash them again."""
        readable = {path: record for path, record in records.items() if record.file}
        save_cached_value(self._records_directory / dataset, RECORD_FORMAT, readable)


def scan_directory(directory: Path) -> Inventory:
    """Return the files of `directory` that a resolver would see. No state is read or saved."""
    log = read_delta_log(directory)
    listing = list_files(directory, lambda: None, {}, log)
    files = {
        path: item for path, item in listing.files.items() if not log or path in log.live_files
    }
    records = create_records(directory, files, log, {}, lambda: None)
    if log:
        records = {
            path: apply_log(replace(record, unconverted_file=None), path, log)
            for path, record in records.items()
        }
        records = {path: apply_views(x, None, directory, log) for path, x in records.items()}
    inventory = create_inventory(records, listing, log)
    return replace(inventory, files=[x for x in inventory.files if x.is_live is not False])


def _is_dataset_name(name: str) -> bool:
    try:
        msgspec.convert(name, DatasetName)
    except (msgspec.ValidationError, UnicodeError):
        return False
    return True


def _apply_decoding_problems(
    records: dict[str, ScanRecord], problems: dict[tuple[str, bytes], str]
) -> None:
    for path, record in records.items():
        for file in record.list_blocks():
            if problem := problems.get((file.block_id, file.checksums)):
                records[path] = replace(record, file=None, problem=problem)


def _group_by_block(records: dict[str, ScanRecord], listing: Listing) -> dict[str, list[BlockFile]]:
    """A hidden file follows the other copies, since its writer may be about to rename it."""
    files = [file for record in records.values() for file in record.list_blocks()]
    files.sort(key=lambda file: (bool(file.piece), file.path in listing.hidden_paths, file.path))
    groups: dict[str, list[BlockFile]] = {}
    for file in files:
        groups.setdefault(file.block_id, []).append(file)
    return groups
