"""Which files of a writer's output directory have the table's rows."""

import json

import pytest

from fewround.blocks.scanning.scanner import scan_directory
from tests.support.blocks import expand_column

ROWS = {"x": [1, 2, 3]}


@pytest.fixture
def root(data):
    return data.write_file("_unused", ROWS).parent


def list_paths(root):
    inventory = scan_directory(root)
    assert not inventory.problems
    return [file.path for file in inventory.files], list(inventory.temporary_paths)


def format_part_name(job_id, index=0):
    return f"part-{index:05d}-tid-{job_id}-0f1e2d3c-{index}-1-c000.snappy.parquet"


def test_partition_column_may_begin_with_an_underscore(data):
    data.write_file("month=2/_batch=7/a", ROWS)
    (entry,) = data.scan_files().values()
    (batch,) = data.iterate_batches(entry, ["_batch"])
    assert expand_column(batch.columns["_batch"]) == [7] * 3


def test_other_hidden_names_stay_hidden(data, root):
    visible = ["__index=1/a", "_batch=1/a", "_batch=2/_run=1/a", "y/month=2/a"]
    hidden = ["_old/a", ".batch=3/a", "_x=1.parquet", "_batch=1/_a", "y/_month=1/a"]
    for path in (*visible, *hidden, "_tmp.batch=4/a"):
        data.write_file(path, ROWS)
    assert list_paths(root) == (visible, ["_tmp.batch=4"])


def test_broken_link_to_a_partition_is_reported(root):
    (root / "_batch=1").symlink_to("absent")
    assert [problem.path for problem in scan_directory(root).problems] == ["_batch=1"]


@pytest.mark.parametrize("prefix", ["", "month=1/"])
def test_databricks_parts_count_from_their_commit_until_their_removal(data, root, prefix):
    def write_marker(name, added=(), removed=()):
        content = json.dumps({"added": added, "removed": removed})
        (root / f"{prefix}{name}").write_text(content)

    def expect_names(visible, temporary=()):
        expected = tuple(sorted(prefix + name for name in names) for names in (visible, temporary))
        assert list_paths(root) == expected

    first, retried, second = format_part_name(11), format_part_name(11, 1), format_part_name(22)
    data.write_file(prefix + first, ROWS)
    expect_names([first])  # copied without its markers
    (root / f"{prefix}_started_11").touch()
    expect_names([], ["_started_11", first])
    (root / f"{prefix}_committed_11").write_text('{"added": ["part-')
    expect_names([], ["_started_11", first])
    write_marker("_committed_11", [first])
    expect_names([first])
    data.write_file(prefix + retried, ROWS)  # of a task's failed attempt
    expect_names([first], [retried])
    write_marker("_committed_vacuum33", removed=[retried])
    expect_names([first])

    (root / f"{prefix}_started_22").touch()
    data.write_file(prefix + second, ROWS)
    expect_names([first], ["_started_22", second])
    write_marker("_committed_22", [second], [first])  # an overwrite
    (root / f"{prefix}_started_11").unlink()
    data.write_file(prefix + "other.parquet", ROWS)
    expect_names([second, "other.parquet"])
