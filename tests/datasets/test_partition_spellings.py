"""Two directory names for one value of a text column."""

import pytest

from fewround.datasets.partition_spellings import check_partition_spellings, create_partition_filter
from fewround.protocol.schema import ColumnDefinition, ColumnType
from fewround.store.records import DatasetRecord
from tests.support.commits import create_difference, create_inventories, list_held_blocks
from tests.support.stores import create_file

DATASET = DatasetRecord(name="claims", worker_count=1, replica_count=1, worker_local_paths=False)


def list_refused_paths(committed, new, is_declared=False, row_count=100, **options):
    files = [create_file(f"m={x}/p", row_count=row_count) for x in committed + new]
    parent = list_held_blocks(DATASET, create_inventories({"w": files[: len(committed)]}))
    difference = create_difference(DATASET, create_inventories({"w": files}), parent, **options)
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
        ("2030-02", "2030-02_old"),
        ("north", "north - Copy"),
        ("north", "north.old.1"),
        ("north", "north.bak2"),
    ],
)
def test_second_spelling_needs_a_confirmation(first, second):
    assert list_refused_paths([first], [second]) == [f"m={second}/p"]
    assert len(list_refused_paths([], [first, second])) == 2
    assert not list_refused_paths([first], [second], allow_repeats=(f"m={second}/*",))
    is_backup = second.endswith((".bak", "Copy", "_old", ".old.1", ".bak2"))
    assert bool(list_refused_paths([first], [second], is_declared=True)) == is_backup
    assert not list_refused_paths([first, second], [f"{second}/later", "other"])


@pytest.mark.parametrize("suffix", ["_old", ".new", "_tmp", ".20300301", "_theft", "_before_fix"])
def test_label_with_another_suffix_is_a_value_whatever_its_row_count(suffix):
    assert not list_refused_paths(["north"], [f"north{suffix}"], row_count=5000)


def test_distinct_values_are_accepted():
    values = ["1", "10", "0", "1.05", "1.5", "A", "A+", "A-", "old", "very_old", "very", "NA"]
    assert not list_refused_paths(["__HIVE_DEFAULT_PARTITION__"], values)


def test_distinct_values_with_equal_row_counts_are_accepted():
    values = ["g", "gold", "A", "A+", "2030", "2030-1", "2030-10", "5", "5a"]
    assert not list_refused_paths([], values, row_count=5000)


def test_partition_filter_excludes_only_other_values_of_a_common_column():
    may_overlap = create_partition_filter(["month=3/area=a/p", "month=4/p"])
    assert all(map(may_overlap, ["month=03/area=b/p", "month=4/p", "year=1/p", "p"]))
    assert not may_overlap("month=5/area=a/p")
