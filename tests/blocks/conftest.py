import pytest

from fewround.blocks.scanning import scan_records
from tests.support.blocks import DataDirectory


@pytest.fixture
def data(tmp_path):
    return DataDirectory(tmp_path)


@pytest.fixture
def inspected_paths(monkeypatch):
    """The paths that scans have hashed. New files count as old, so no test waits for a clock."""
    paths, inspect_file = [], scan_records.inspect_file

    def record_inspection(directory, path, *arguments):
        paths.append(path)
        return inspect_file(directory, path, *arguments)

    monkeypatch.setattr(scan_records, "inspect_file", record_inspection)
    monkeypatch.setattr(scan_records, "is_timestamp_recent", lambda status: False)
    return paths
