"""Copies of a partition whose correction a release before 0.5.0 committed."""

import pytest

from tests.coordinator.test_scanned_commits import Workers


@pytest.mark.parametrize("corrected", ["north", "south"])
def test_copy_of_a_version_without_a_partition_key_is_refused(
    dataset, tmp_path, monkeypatch, corrected
):
    workers = Workers(dataset, tmp_path)
    write_file = workers.data["a"].write_file
    monkeypatch.setattr("fewround.coordinator.datasets.compute_path_keys", lambda *_: set())
    for value, region in enumerate(["north", "south", corrected, "west"]):
        write_file(f"region={region}/part.parquet", {"x": [value]})
        row_count = workers.commit_files()
    assert row_count == 3
    monkeypatch.undo()
    write_file("region=north_before_fix/part.parquet", {"x": [0]})
    assert workers.commit_files() == ({"ambiguous_partitions"} if corrected == "north" else 4)
    assert workers.commit_files(expect_rows=4) == 4
