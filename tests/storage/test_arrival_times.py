"""The time at which a file has entered a dataset's directory."""

import itertools
import time
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.storage import scanner as scanner_module
from fewround.storage.scanner import Scanner


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("moved", "has_arrived"), [("claims/month=2", True), ("claims", False)])
def test_directory_that_is_moved_back_has_arrived(
    tmp_path, monkeypatch, moved, has_arrived, restarts
):
    """The return of a whole volume is no delivery."""
    for month in (1, 2):
        (directory := tmp_path / f"data/claims/month={month}").mkdir(parents=True)
        pq.write_table(pa.table({"x": [month]}), directory / "part")
    clock = itertools.count(time.time() + 1)
    monkeypatch.setattr(scanner_module, "time", SimpleNamespace(time=clock.__next__), raising=False)
    arguments = tmp_path / "data", tmp_path / "state"
    scanner = Scanner(*arguments)

    def list_change_times():
        inventory = (Scanner(*arguments) if restarts else scanner).scan_dataset("claims")
        return [file.changed_at for file in inventory.files]

    commit_time = max(list_change_times())
    archive = (tmp_path / "data" / moved).rename(tmp_path / "archive")
    list_change_times()
    archive.rename(tmp_path / "data" / moved)
    for _ in range(2):
        assert [x > commit_time for x in list_change_times()] == [False, has_arrived]
