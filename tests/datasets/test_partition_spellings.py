"""Two directory names for one value of a text column."""

import pytest

from fewround.datasets.difference import compute_difference
from fewround.datasets.partition_spellings import check_partition_spellings
from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.api import CommitRequest
from fewround.protocol.schema import ColumnDefinition, ColumnType
from fewround.store.records import DatasetRecord
from tests.support.commits import create_inventories
from tests.support.stores import create_file

DATASET = DatasetRecord(name="claims", worker_count=1, replica_count=1, worker_local_paths=False)


def list_refused_paths(committed, new, is_declared=False, **options):
    parent, replicas = (
        ReplicaIndex(DATASET, create_inventories({"a": [create_file(f"m={x}/p") for x in values]}))
        for values in (committed, committed + new)
    )
    request = CommitRequest(**options)
    difference = compute_difference(DATASET, parent.blocks, set(parent.blocks), request, replicas)
    schema = {"m": ColumnDefinition(ColumnType("text", is_declared=is_declared))}
    return [path for x in check_partition_spellings(difference, schema) for path in x.paths]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("03", "3"),
        ("2024-02-01", "2024-2-1"),
        ("true", "True"),
        ("0.5", "0.50"),
        ("a b", "a+b"),
        ("__HIVE_DEFAULT_PARTITION__", "NULL"),
        ("2030-02", "2030-02.bak"),
        ("north", "north - Copy"),
    ],
)
def test_second_spelling_needs_a_confirmation(first, second):
    assert list_refused_paths([first], [second]) == [f"m={second}/p"]
    assert len(list_refused_paths([], [first, second])) == 2
    assert not list_refused_paths([first], [second], allow_repeats=(f"m={second}/*",))
    assert not list_refused_paths([first], [second], is_declared=True)
    assert not list_refused_paths([first, second], [f"{second}/later", "other"])


def test_distinct_values_are_accepted():
    values = ["1", "10", "0", "1.05", "1.5", "A", "A+", "A-", "old", "very_old", "very", "NA"]
    assert not list_refused_paths(["__HIVE_DEFAULT_PARTITION__"], values)
