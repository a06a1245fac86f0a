"""SQLite reports an exceeded disk quota as an I/O error."""

import errno
import sqlite3
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from fewround.store.sqlite_reserve import DiskReserve


@pytest.mark.parametrize("code", [errno.EDQUOT, errno.EIO, None])
def test_failed_write_releases_the_reserve_only_under_a_disk_quota(tmp_path, monkeypatch, code):
    reserve, error = DiskReserve(tmp_path / "reserve"), sqlite3.OperationalError("disk I/O error")
    reserve.fill_file()
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR_WRITE
    monkeypatch.setattr("os.fsync", Mock(side_effect=code and OSError(code, "failed")))
    write_log = Mock(side_effect=[error, None])
    with nullcontext() if code == errno.EDQUOT else pytest.raises(sqlite3.OperationalError):
        reserve.run_operation(write_log)
    assert write_log.call_count == 1 + (code == errno.EDQUOT)
