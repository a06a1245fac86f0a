"""The sources of one dataset that the leader has assigned to this worker, and their blocks."""

import threading
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import structlog
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from fewround import __version__
from fewround.blocks.records import BlockFile
from fewround.blocks.scanning.scan_records import RECORD_FORMAT
from fewround.cache_files import load_cached_value, save_cached_value
from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.datasets import FileEntry, FileProblem, Inventory
from fewround.protocol.deliveries import RETAINED_DIRECTORY
from fewround.protocol.shares import Failure, ItemState, ShareItem
from fewround.protocol.sources import Source, TableSchema, decode_source
from fewround.shared.copy_budget import CopyBudget
from fewround.shared.loading import SourceLoader

_THREAD_COUNT = 6  # they mostly wait for the store
_MINIMUM_RETRY_SECONDS, _MAXIMUM_RETRY_SECONDS = 0.5, 8.0
_SAVE_SECONDS = 30.0  # between the saves of a long series of loads
_STALL_SECONDS = 45.0  # beyond the timeouts of a request, so it indicates a hung mount
_RECORD_KEY = f"share {__version__} {RECORD_FORMAT}"
_GENERAL_CAUSES = ("credentials", "throttled", "unavailable")  # they affect other objects too
_UNREACHABLE_CAUSES = ("credentials", "unavailable")  # another worker may not have them

logger = structlog.get_logger()


class _Record(Struct, array_like=True):
    schemas: dict[str, TableSchema]
    entries: dict[bytes, tuple[ShareItem, BlockFile]]


@dataclass(slots=True)
class _Entry:
    source: Source
    item: ShareItem
    file: BlockFile | None = None
    failure: Failure | None = None
    has_failed_read: bool = False  # a job could not read `file`, so it is being loaded again

    def get_state(self) -> ItemState:
        if self.file and self.file.remote:
            return ItemState(self.item, self.file.block_id, self.file.remote.version_id)
        return ItemState(self.item, failure=self.failure)


class Share:
    """Thread-safe. Its threads load each new source, and repeat a load that may pass later."""

    def __init__(
        self, storage: Storage, directory: Path, budget: CopyBudget, on_change: Callable[[], None]
    ) -> None:
        """`on_change` is called, in any thread, after a block has come or gone."""
        self._storage, self._directory = storage, directory
        self._budget, self._on_change = budget, on_change
        self._loader = SourceLoader(storage, directory / "copies", self._record_progress)
        self._lock, self._save_lock = threading.RLock(), threading.Lock()
        self._condition = threading.Condition(self._lock)
        self._schemas: dict[str, TableSchema] = {}
        self._entries: dict[bytes, _Entry] = {}  # by encoded source
        self._keys_by_uri: dict[str, set[bytes]] = {}
        self._files: dict[str, list[BlockFile]] = {}  # by block id
        self._queue: dict[bytes, None] = {}
        self._loading_uris: set[str] = set()
        self._thread_count = 0
        self._retry_at, self._retry_seconds = 0.0, _MINIMUM_RETRY_SECONDS
        self._progress_at = self._saved_at = time.monotonic()
        self._inventory, self._is_inventory_current = Inventory(), False
        self._is_saved = True
        self._logged_causes: set[str] = set()  # since the last update that retries failures
        self._changed_keys: set[bytes] = set()  # since the last `take_changes`
        self._load_record()

    @property
    def is_loading(self) -> bool:
        return bool(self._loading_uris) or (
            bool(self._queue) and time.monotonic() >= self._retry_at
        )

    def update_items(
        self,
        items: Mapping[bytes, ShareItem | None],
        schemas: Mapping[str, TableSchema],
        retries_failures: bool = False,
    ) -> None:
        """Hold each source as its item states, or drop it if that is None."""
        with self._lock:
            self._schemas |= schemas
            for key, item in items.items():
                entry = self._entries.get(key)
                if item and entry:
                    is_valid = entry.file and item.block_id in ("", entry.file.block_id)
                    entry.item = item
                    self._set_file(key, entry.file if is_valid else None)
                elif item:
                    self._add_entry(key, _Entry(decode_source(key), item))
                elif entry:
                    self._remove_entry(key)
            for key, entry in self._entries.items() if retries_failures else ():
                # Another content has another `etag`, and is another source.
                if entry.failure and not (entry.failure.cause == "invalid" and entry.source.etag):
                    self._set_file(key, None)
            if retries_failures:
                self._logged_causes.clear()
                self._retry_at, self._retry_seconds = 0.0, _MINIMUM_RETRY_SECONDS
            self._start_threads()

    def drop_items(self) -> None:
        with self._lock:
            self.update_items(dict.fromkeys(self._entries), {})

    def take_changes(self, is_whole: bool) -> dict[bytes, ItemState | None]:
        """Return the states that have changed since the last call, with None for a dropped one."""
        with self._lock:
            self._report_stall()
            keys, self._changed_keys = self._entries if is_whole else self._changed_keys, set()
            entries = ((key, self._entries.get(key)) for key in keys)
            return {key: entry.get_state() if entry else None for key, entry in entries}

    def find_files(self, block_id: str) -> list[BlockFile]:
        return self._files.get(block_id, [])

    def list_files(self, is_listed: bool = False) -> list[BlockFile]:
        """With `is_listed`, omit the blocks that only earlier snapshots have."""
        with self._lock:
            entries = self._entries.values()
            return [x.file for x in entries if x.file and (x.item.is_listed or not is_listed)]

    def get_inventory(self) -> Inventory:
        """Return the same object as last time if nothing has changed."""
        with self._lock:
            if not self._is_inventory_current:
                inventory = _create_inventory(self._entries, self._inventory.schemas)
                self._inventory = self._inventory if inventory == self._inventory else inventory
                self._is_inventory_current = True
            return self._inventory

    def invalidate_file(self, file: BlockFile, problem: str | None) -> None:
        """Load the source of `file` again, unless its content has the `problem`."""
        with self._lock:
            for key, entry in self._entries.items():
                if entry.file == file:
                    failure = Failure("invalid", f"{entry.source.uri}: {problem}")
                    self._set_file(key, None, failure if problem else None)
                    entry.has_failed_read = not problem
            self._start_threads()

    def _add_entry(self, key: bytes, entry: _Entry, file: BlockFile | None = None) -> None:
        self._entries[key] = entry
        self._keys_by_uri.setdefault(entry.source.uri, set()).add(key)
        self._set_file(key, file)

    def _remove_entry(self, key: bytes) -> None:
        self._set_file(key, None)
        uri = self._entries.pop(key).source.uri
        del self._queue[key]
        self._keys_by_uri[uri].remove(key)
        if not self._keys_by_uri[uri]:
            del self._keys_by_uri[uri]

    def _set_file(self, key: bytes, file: BlockFile | None, failure: Failure | None = None) -> None:
        """Set an entry's state. Without a file or a permanent failure, it awaits a load."""
        entry = self._entries[key]
        previous, entry.file, entry.failure = entry.file, file, failure
        if file is not previous:
            if file:
                self._files[file.block_id] = [*self.find_files(file.block_id), file]
                self._budget.add_reference(file)
            if previous:
                others = [x for x in self._files.pop(previous.block_id) if x is not previous]
                self._files |= {previous.block_id: others} if others else {}
                self._budget.remove_reference(previous)
        self._queue.pop(key, None)
        if not (file or (failure and failure.is_permanent)):
            self._queue[key] = None
        self._changed_keys.add(key)
        self._is_inventory_current = self._is_saved = False
        self._on_change()

    def _start_threads(self) -> None:
        """Without a queued load, one thread saves the record."""
        if not self._loading_uris:
            self._record_progress()
        self._condition.notify_all()
        while self._thread_count < min(max(len(self._queue), not self._is_saved), _THREAD_COUNT):
            self._thread_count += 1
            threading.Thread(target=self._run_loads, daemon=True).start()

    def _run_loads(self) -> None:
        while load := self._take_next_load():
            self._load_entry(*load)
            if time.monotonic() > self._saved_at + _SAVE_SECONDS:
                self._save_record()
        if not self._thread_count:
            self._loader.release_memory()
        self._save_record()

    def _take_next_load(self) -> tuple[bytes, _Entry] | None:
        """Wait for an entry whose object no other thread is loading. None ends the thread."""
        with self._condition:
            while self._queue:
                delay = self._retry_at - time.monotonic()
                for key in self._queue if delay <= 0 else ():
                    if (entry := self._entries[key]).source.uri not in self._loading_uris:
                        if not self._loading_uris:
                            self._record_progress()
                        self._loading_uris.add(entry.source.uri)
                        return key, entry
                self._condition.wait(delay if delay > 0 else None)
            self._thread_count -= 1
            return None

    def _load_entry(self, key: bytes, entry: _Entry) -> None:
        file, failure, uri = None, None, entry.source.uri
        with self._lock:
            item, others = entry.item, map(self._entries.get, self._keys_by_uri.get(uri, ()))
            known = next(
                (x.file for x in others if x and x.file and x.file.size == entry.source.size), None
            )
        try:
            file = self._loader.load_source(entry.source, item, self._schemas, known)
        except StorageError as error:
            failure = Failure(error.cause, error.message)
        except Exception as error:  # its text could quote a row
            logger.exception("load_failed", uri=uri)
            message = f"Loading {uri} failed with {type(error).__name__}; see the worker's log."
            failure = Failure("invalid", message)
        with self._condition:
            self._loading_uris.remove(uri)
            self._record_progress()
            if self._entries.get(key) is entry and (
                entry.item == item or (file and entry.item.block_id in ("", file.block_id))
            ):
                if failure and failure.cause not in self._logged_causes:
                    self._logged_causes.add(failure.cause)
                    logger.warning("source_not_loaded", cause=failure.cause, error=failure.message)
                self._set_file(key, file, failure)
                if entry.has_failed_read and failure and failure.cause in _UNREACHABLE_CAUSES:
                    self._drop_remote_files(failure)
                entry.has_failed_read = False
                self._record_outcome(failure)
            elif file:  # its copy is deleted unless another block uses it
                self._budget.add_reference(file)
                self._budget.remove_reference(file)
            self._on_change()
            self._condition.notify_all()

    def _record_outcome(self, failure: Failure | None) -> None:
        """After a failure that may pass, postpone all loads, so that the store can recover."""
        if not failure:
            self._retry_seconds = _MINIMUM_RETRY_SECONDS
        elif not failure.is_permanent:
            is_last = all(self._entries[key].failure for key in self._queue)
            if failure.cause in _GENERAL_CAUSES:
                self._fail_queued_entries(failure)
            if (is_last or failure.cause in _GENERAL_CAUSES) and time.monotonic() >= self._retry_at:
                self._retry_at = time.monotonic() + self._retry_seconds
                self._retry_seconds = min(2 * self._retry_seconds, _MAXIMUM_RETRY_SECONDS)

    def _drop_remote_files(self, failure: Failure) -> None:
        """Give up each block without a copy, whose read would otherwise wait for its timeouts."""
        for key, entry in self._entries.items():
            if entry.file and not self._budget.has_copy(entry.file):
                self._set_file(key, None, failure)

    def _fail_queued_entries(self, failure: Failure) -> None:
        for key in [key for key in self._queue if not self._entries[key].failure]:
            self._set_file(key, None, failure)

    def _record_progress(self) -> None:
        self._progress_at = time.monotonic()

    def _report_stall(self) -> None:
        if self._loading_uris and time.monotonic() > self._progress_at + _STALL_SECONDS:
            message = (
                f"The read of {min(self._loading_uris)} has made no progress for "
                f"{_STALL_SECONDS:g} seconds. Check its volume for a hung mount."
            )
            self._fail_queued_entries(Failure("unavailable", message))

    def _load_record(self) -> None:
        """Restore the blocks that the allowed locations still cover, and delete other copies."""
        record = load_cached_value(self._directory / "record", _RECORD_KEY, _Record)
        self._schemas, copies = record.schemas if record else {}, self._directory / "copies"
        for key, (item, file) in record.entries.items() if record else ():
            assert file.remote
            with suppress(StorageError):
                source = decode_source(key)
                for uri in filter(None, (source.uri, *(x.uri for x in source.deletions))):
                    self._storage.check_uri(uri)
                remote = replace(
                    file.remote,
                    copy_path=str(copies / Path(file.remote.copy_path).name),
                    allowed_locations=self._storage.allowed_locations,
                )
                self._add_entry(key, _Entry(source, item), replace(file, remote=remote))
        self._budget.remove_unreferenced_files(copies)
        self._is_saved = True

    def _save_record(self) -> None:
        with self._save_lock:
            with self._lock:
                if self._is_saved:
                    return
                entries = {key: (x.item, x.file) for key, x in self._entries.items() if x.file}
                record = _Record(dict(self._schemas), entries)
                self._is_saved, self._saved_at = True, time.monotonic()
            if entries:
                save_cached_value(self._directory / "record", _RECORD_KEY, record, is_synced=False)
            else:
                with suppress(OSError):
                    (self._directory / "record").unlink()


def _create_inventory(entries: Mapping[bytes, _Entry], known_schemas: Iterable[bytes]) -> Inventory:
    """Each of `known_schemas` keeps its index, so that the entries of unchanged files are equal."""
    used = {entry.file.schema for entry in entries.values() if entry.file}
    schemas = [schema if schema in used else b"" for schema in known_schemas]
    schemas += sorted(used.difference(schemas))
    indices = {schema: index for index, schema in enumerate(schemas)}
    files, problems = {}, []
    for key, entry in entries.items():
        path, file, is_listed = entry.source.path, entry.file, entry.item.is_listed
        if file:
            if not is_listed:  # several versions of a file may be held at once
                path = f"{RETAINED_DIRECTORY}/{xxhash.xxh3_64_hexdigest(key)}/{path}"
            is_live = None if is_listed else False
            files[path] = FileEntry(
                path, file.block_id, file.stop, None, indices[file.schema], is_live
            )
        elif entry.failure and is_listed:
            problems.append(FileProblem(path, entry.failure.message, entry.failure.is_permanent))
    problems.sort(key=lambda problem: problem.path)
    return Inventory(
        tuple(files[path] for path in sorted(files)),
        tuple(problems),
        schemas=tuple(schemas),
        is_share=True,
    )
