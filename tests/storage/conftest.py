import pytest

from fewround.storage import scanner as inventory
from tests.support.blocks import DataDirectory


@pytest.fixture
def data(tmp_path):
    return DataDirectory(tmp_path)


@pytest.fixture
def inspected_paths(monkeypatch):
    """The paths that scans have hashed. New files count as old, so no test waits for a clock."""
    paths, inspect_file = [], inventory.inspect_file

    def record_inspection(directory, path, *arguments):
        paths.append(path)
        return inspect_file(directory, path, *arguments)

    monkeypatch.setattr(inventory, "inspect_file", record_inspection)
    monkeypatch.setattr(inventory, "is_timestamp_recent", lambda status: False)
    return paths
