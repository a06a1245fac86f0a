"""The embedded store: one SQLite file, with a file lock as leadership."""

import asyncio
import fcntl
import shutil
import sqlite3
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import structlog

from fewround.files import sync_directory
from fewround.node import shield_operation
from fewround.store.interface import (
    AcceptOffer,
    LeadershipLostError,
    Offer,
    StoreFormatError,
    StoreFullError,
    StoreUnavailableError,
    get_prefix_stop,
)
from fewround.store.sqlite_reserve import DiskReserve

DATABASE_NAME = "store.sqlite"
_RESTORE_MARGIN_BYTES = 8 * 2**20  # for the reserve and the write-ahead log
_LOCK_POLL_SECONDS = 0.1
# Returns up to 8 MiB of free pages to the disk, in steps whose log fits in the reserve's space.
_VACUUM_STEP = "PRAGMA incremental_vacuum(128);"
_VACUUM_STEP_COUNT = 16
_SCHEMA = """
PRAGMA auto_vacuum = INCREMENTAL;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA secure_delete = OFF;
PRAGMA wal_autocheckpoint = 256;
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL);
"""

_logger = structlog.get_logger()


class SqliteStore:
    """A `Store` in `directory`.

    A deletion needs disk space for the write-ahead log. The file `store.reserve` holds that
    space: it shrinks when the disk is full, and ordinary writes fail until it fits again.
    """

    has_write_limit = False
    election_count = 0

    def __init__(self, directory: Path) -> None:
        self.leadership_number = 0
        self._path = directory.absolute() / DATABASE_NAME
        self._lock_path = self._path.with_suffix(".lock")
        self._reserve = DiskReserve(self._path.with_suffix(".reserve"))
        self._file_ids: list[tuple[int, int]] | None = None  # when the leadership began
        self._connection: sqlite3.Connection | None = None
        self._resources = ExitStack()
        self._connection_lock = asyncio.Lock()
        self._leadership_ended = asyncio.Event()
        self._leadership_ended.set()

    async def acquire_leadership(self, name: str, accept_offer: AcceptOffer | None = None) -> None:
        await self.close()
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = self._resources.enter_context(self._lock_path.open("ab"))
        while True:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                await asyncio.sleep(_LOCK_POLL_SECONDS)
        while self._connection is None:
            await self._wait_for_moved_database()
            try:
                self._connection = await asyncio.to_thread(
                    self._reserve.run_operation, self._open_connection
                )
            except sqlite3.OperationalError as error:
                _logger.warning("store_unavailable", path=str(self._path), error=str(error))
                await asyncio.sleep(1)
            except sqlite3.DatabaseError as error:
                raise self._create_corruption_error(error) from error
        self._resources.callback(self._reserve.reclaim_space)  # that of the log, once it is deleted
        self._resources.callback(self._connection.close)
        self._file_ids = self._read_file_ids()
        self.leadership_number += 1
        self._leadership_ended = asyncio.Event()

    async def offer_leadership(self, offer: Offer | None) -> None:
        """Do nothing: a standby would be on this machine, with the same network."""

    async def probe_store(self) -> None:
        """No standby could read this store faster."""

    async def wait_for_leadership_loss(self) -> None:
        await self._leadership_ended.wait()

    async def confirm_leadership(self) -> None:
        if self._leadership_ended.is_set():
            raise LeadershipLostError(f"This process does not lead the store {self._path}.")
        self._check_files()

    async def close(self) -> None:
        self._leadership_ended.set()
        async with self._connection_lock:
            self._connection = None
            await asyncio.to_thread(self._resources.pop_all().close)

    async def iterate_range(
        self, start: str, stop: str, page_size: int
    ) -> AsyncIterator[list[tuple[str, bytes]]]:
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        uri = f"{self._path.as_uri()}?mode=rw"
        try:
            # The last reference closes the connection: after a cancellation, that of the thread.
            connection = sqlite3.connect(uri, uri=True, check_same_thread=False)
            connection.text_factory = partial(bytes.decode, errors="replace")  # a damaged key
            run_query = partial(connection.execute, query, (start, stop))
            cursor = await asyncio.to_thread(self._reserve.run_operation, run_query)
            while page := await asyncio.to_thread(cursor.fetchmany, page_size):
                if not all(type(key) is str and type(value) is bytes for key, value in page):
                    raise sqlite3.DatabaseError("an entry has a wrong type")
                yield page
            connection.close()
            if self._connection is None:
                await asyncio.to_thread(self._reserve.reclaim_space)
        except sqlite3.OperationalError as error:
            raise StoreUnavailableError(f"Cannot read the store {self._path}: {error}.") from error
        except sqlite3.DatabaseError as error:
            raise self._create_corruption_error(error) from error

    async def check_capacity(self, byte_count: int) -> None:
        available_bytes = shutil.disk_usage(self._path).free + self._path.stat().st_size
        if (missing_bytes := byte_count + _RESTORE_MARGIN_BYTES - available_bytes) > 0:
            raise StoreFullError(
                f"The disk of the store {self._path} lacks {missing_bytes:,} bytes. Nothing was "
                "written. Free disk space."
            )

    async def write(
        self,
        leadership_number: int,
        values: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
        *,
        use_reserve: bool = False,
    ) -> None:
        await shield_operation(
            self._write_in_leadership(leadership_number, values, deleted_prefixes, use_reserve)
        )

    async def _write_in_leadership(
        self,
        leadership_number: int,
        values: Mapping[str, bytes],
        prefixes: Sequence[str],
        use_reserve: bool,
    ) -> None:
        async with self._connection_lock:
            if leadership_number != self.leadership_number or self._leadership_ended.is_set():
                raise LeadershipLostError(
                    f"Leadership {leadership_number} of the store {self._path} has ended."
                )
            self._check_files()
            try:
                await asyncio.to_thread(self._write_with_reserve, values, prefixes, use_reserve)
            except (sqlite3.Error, OSError) as error:
                if await asyncio.to_thread(self._reserve.is_disk_full, error):
                    raise StoreFullError(
                        f"The disk of the store {self._path} is full. Nothing was written. "
                        "Free disk space, or remove old jobs with `fewround delete JOB`."
                    ) from error
                self._leadership_ended.set()
                if type(error) is sqlite3.DatabaseError:
                    raise self._create_corruption_error(error) from error
                raise LeadershipLostError(f"A write to {self._path} failed: {error}.") from error
            self._check_files()

    async def _wait_for_moved_database(self) -> None:
        """Keep SQLite from creating a database beside the log of another, which it would delete.

        A process that has not led this store raises `StoreFormatError` instead of waiting.
        """
        while self._log_path.exists() and not self._path.exists():
            message = (
                f"The store {self._path} is missing, and its log {self._log_path} may have its "
                "latest writes. Put the store back. If it is lost, move the log away, then run "
                "`fewround store restore` with a backup."
            )
            if not self.leadership_number:
                raise StoreFormatError(message)
            _logger.warning("store_unavailable", path=str(self._path), error=message)
            await asyncio.sleep(1)

    @property
    def _log_path(self) -> Path:
        return Path(f"{self._path.resolve()}-wal")

    def _read_file_ids(self) -> list[tuple[int, int]] | None:
        """Return the device and inode of the database, its log and the lock, if all exist."""
        paths = (self._path, self._log_path, self._lock_path)
        try:
            return [(status.st_dev, status.st_ino) for status in map(Path.stat, paths)]
        except OSError:
            return None

    def _check_files(self) -> None:
        """End the leadership if the open files are no longer those that a restart would open."""
        if self._file_ids is None or self._read_file_ids() != self._file_ids:
            self._leadership_ended.set()
            raise LeadershipLostError(f"The store {self._path} was moved, replaced or deleted.")

    def _write_with_reserve(
        self, values: Mapping[str, bytes], prefixes: Sequence[str], use_reserve: bool
    ) -> None:
        if not use_reserve:
            self._create_reserve()
        try:
            return self._commit_changes(values, prefixes)
        except sqlite3.Error as error:
            if not self._reserve.is_disk_full(error):
                raise
        self._reserve.run_operation(self._restart_log)
        if use_reserve:
            return self._reserve.run_operation(partial(self._commit_changes, values, prefixes))
        self._create_reserve()
        return self._commit_changes(values, prefixes)

    def _commit_changes(self, values: Mapping[str, bytes], prefixes: Sequence[str]) -> None:
        assert self._connection is not None
        with self._connection as connection:
            ranges = [(prefix, get_prefix_stop(prefix)) for prefix in prefixes]
            connection.executemany("DELETE FROM entries WHERE key >= ? AND key < ?", ranges)
            connection.executemany("REPLACE INTO entries VALUES (?, ?)", values.items())

    def _restart_log(self) -> bool:
        """Let the next write reuse the log's disk space. Return False if a reader prevents it."""
        return not self._query_pragma("wal_checkpoint(RESTART)")

    def _create_reserve(self) -> None:
        assert self._connection is not None
        for _ in range(_VACUUM_STEP_COUNT):
            with suppress(OSError):
                return self._reserve.fill_file()
            if not (
                self._query_pragma("freelist_count")
                and self._reserve.run_operation(self._restart_log)
            ):
                break
            self._reserve.run_operation(partial(self._connection.executescript, _VACUUM_STEP))
            self._reserve.run_operation(self._restart_log)  # shrinks the database file
        return self._reserve.fill_file()

    def _query_pragma(self, pragma: str) -> int:
        assert self._connection is not None
        return int(self._connection.execute(f"PRAGMA {pragma}").fetchall()[0][0])

    def _open_connection(self) -> sqlite3.Connection:
        with ExitStack() as stack:
            connection = sqlite3.connect(self._path, check_same_thread=False)
            stack.enter_context(closing(connection))
            connection.executescript(_SCHEMA)
            stack.pop_all()
        for directory in self._path.parents[:2]:  # a new state directory must survive power loss
            sync_directory(directory)
        return connection

    def _create_corruption_error(self, error: sqlite3.Error) -> StoreFormatError:
        return StoreFormatError(
            f"The store {self._path} is corrupt: {error}. Move it and its -wal file away, "
            "then run `fewround store restore` with a backup."
        )
