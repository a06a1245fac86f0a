"""Responses about very many files list the first ones, and count the others."""

import asyncio

import msgspec

from fewround.cli.dataset_commands import format_commit, format_description
from fewround.datasets import outcome as outcome_module
from fewround.store.sqlite import SqliteStore
from tests.support.commits import Dataset, Z, list_changes
from tests.support.stores import create_file


def test_truncated_lists_keep_their_totals_and_every_removal(tmp_path, monkeypatch):
    monkeypatch.setattr(outcome_module, "MAXIMUM_LISTED_FILE_COUNT", 2)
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
