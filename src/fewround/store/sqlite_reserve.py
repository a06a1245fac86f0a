"""Disk space that lets a SQLite store on a full disk open, read and delete."""

import errno
import os
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import TypeVar

# More than a checkpoint can add to the database: 256 pages of log and one write, 2 MiB together.
_RESERVE_BYTES = 4 * 2**20
_STEP_BYTES = 64 * 2**10
_SPACE_ERROR_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)

_Result = TypeVar("_Result")


class DiskReserve:
    """A file that shrinks in small steps, because any other program can take what it releases."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def fill_file(self) -> None:
        """Raise `OSError` if the disk is full, but keep the bytes that did fit."""
        with self._path.open("ab", buffering=0) as file:
            while (missing_bytes := _RESERVE_BYTES - file.tell()) > 0:
                file.write(os.urandom(missing_bytes))  # incompressible

    def reclaim_space(self) -> None:
        """Take back as much of the released space as is free."""
        if self._path.exists():
            with suppress(OSError):
                self.fill_file()

    def run_operation(self, operation: Callable[[], _Result]) -> _Result:
        """Repeat `operation`, with one more step of space each time that it finds the disk full."""
        while True:
            try:
                return operation()
            except sqlite3.Error as error:
                if not (self.is_disk_full(error) and (size := self._read_size())):
                    raise
            os.truncate(self._path, max(size - _STEP_BYTES, 0))

    def is_disk_full(self, error: sqlite3.Error | OSError) -> bool:
        """SQLite reports an exceeded disk quota like any failed write, so a write tests for it."""
        if isinstance(error, OSError):
            return error.errno in (errno.ENOSPC, errno.EDQUOT)
        if (code := getattr(error, "sqlite_errorcode", None)) != sqlite3.SQLITE_IOERR_WRITE:
            return code in _SPACE_ERROR_CODES
        try:
            with TemporaryFile(dir=self._path.parent) as file:
                file.write(os.urandom(_STEP_BYTES))
                file.flush()
                os.fsync(file.fileno())
        except OSError as write_error:
            return self.is_disk_full(write_error)
        return False

    def _read_size(self) -> int:
        return self._path.stat().st_size if self._path.exists() else 0
