"""Responses about very many files list the first ones, and count the others."""

import asyncio

import msgspec

from fewround.cli.dataset_text import format_commit, format_description
from fewround.coordinator import datasets
from fewround.datasets import rules, truncation
from fewround.store.sqlite import SqliteStore
from tests.support.commits import Dataset, Z, list_changes
from tests.support.stores import create_file


def test_truncated_lists_keep_their_totals_and_every_removal(tmp_path, monkeypatch):
    monkeypatch.setattr(truncation, "MAXIMUM_LISTED_FILE_COUNT", 2)
    files = [create_file(path) for path in "abcde"]
    with asyncio.Runner() as runner:
        dataset = Dataset(runner, SqliteStore(tmp_path))
        assert dataset.create_and_commit({"a": [Z]}).omitted_counts == {}
        description = dataset.describe({"a": files})
        outcome = dataset.commit({"a": files}, remove=("z",))
        dataset.expect_blocks(*files)
        runner.run(dataset.store.close())
    assert [location.path for location in description.uncommitted] == ["a", "b"]
    assert description.omitted_counts == {"uncommitted": 3}
    assert format_description(msgspec.to_builtins(description)).endswith("and 3 more")
    assert list_changes(outcome) == [("added", "a"), ("removed", "z")]
    assert outcome.omitted_counts == {"added": 4}
    assert format_commit(msgspec.to_builtins(outcome)).startswith("5 added, 1 removed")


def test_list_that_omits_many_files_is_refused_unless_they_are_removed(tmp_path, monkeypatch):
    monkeypatch.setattr(rules, "_MAXIMUM_UNLISTED_COUNT", 3)
    files = [create_file(path) for path in "abcdef"]
    with asyncio.Runner() as runner:
        dataset = Dataset(runner, SqliteStore(tmp_path))
        dataset.create_and_commit({"a": files})
        obstacle = dataset.expect_refusal("unlisted_files", {"a": [*files, Z]}, files=["z"])
        dataset.commit({"a": [*files[:4], Z]}, files=["z"], remove=("[a-d]",))
        dataset.expect_blocks(Z)
        runner.run(dataset.store.close())
    assert len(obstacle.paths) == 3 and "--incremental" in obstacle.message


def test_night_counts_tombstones_and_examines_neither_them_nor_renamed_files(tmp_path, monkeypatch):
    monkeypatch.setattr(truncation, "MAXIMUM_LISTED_FILE_COUNT", 2)
    removed = [create_file(f"old/{name}") for name in "abcde"]
    moved = [create_file(name) for name in "mno"]
    with asyncio.Runner() as runner:
        dataset = Dataset(runner, SqliteStore(tmp_path))
        dataset.create_and_commit({"a": removed + moved})
        moved = [msgspec.structs.replace(file, path=f"new/{file.path}") for file in moved]
        row_count = sum(file.row_count for file in moved)
        dataset.commit({"a": removed + moved}, remove=("old/*",), expect_rows=row_count)
        examined, create_outcome = [], datasets.create_outcome

        def record_difference(difference, *arguments):
            examined.extend(difference.held)
            return create_outcome(difference, *arguments)

        monkeypatch.setattr(datasets, "create_outcome", record_difference)
        outcome = dataset.commit({"a": [*removed, *moved, Z]})
        dataset.expect_blocks(*moved, Z)
        runner.run(dataset.store.close())
    assert examined == [Z.block_id]
    assert [location.path for location in outcome.tombstoned] == ["old/a", "old/b"]
    assert outcome.omitted_counts == {"tombstoned": 3}
