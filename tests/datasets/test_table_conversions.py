"""Commits of plain directories that become Delta tables."""

import pytest

from fewround.blocks.scanning.scanner import scan_directory

CONFLICT = {"table_conflict"}
NAMED = {"tables": {"claims": "a"}}


def commit_months(workers, months, **options):
    for index, month in enumerate(months, 1):
        workers.write_plain_month(month, index)
    assert workers.commit_files(**options) == list(range(1, len(months) + 1))


@pytest.mark.parametrize("column_types", [{}, {"month": "text"}])
@pytest.mark.parametrize(("first_month", "partition_type"), [("01", "string"), ("1", "long")])
def test_conversion_that_keeps_the_block_ids_needs_no_option(
    workers, first_month, partition_type, column_types
):
    commit_months(workers, [first_month, "12"], column_types=column_types)
    workers.copy_directory("a", "b")
    workers.convert_directory(partition_type)
    assert not workers.find_uncommitted("ab")
    workers.write_month("02" if partition_type == "string" else 2, 3)
    assert workers.commit_files("ab") == [1, 2, 3]
    workers.open_table().delete("x = 1")
    assert workers.commit_files("ab") == [2, 3]
    assert not workers.find_uncommitted("ab")


@pytest.mark.parametrize("is_vacuumed", [False, True])
def test_replica_without_the_log_keeps_no_deleted_file(workers, is_vacuumed):
    commit_months(workers, [1, 2])
    workers.copy_directory("a", "b")
    workers.convert_directory()
    workers.open_table().delete("month = 1")
    workers.write_month(3)
    options = {}
    if is_vacuumed:
        workers.vacuum_table()
        assert workers.commit_files("ab") == CONFLICT
        assert workers.commit_files("ab", **NAMED) == {"ambiguous_changes"}
        options = {**NAMED, "remove": ("month=1/*",), "expect_rows": 2}
    assert workers.find_uncommitted("ab")
    assert workers.commit_files("ab", **options) == [2, 3]
    assert workers.commit_files("ab") == [2, 3]


@pytest.mark.parametrize(
    ("months", "partition_type"),
    [
        (["0.10", "0.20"], "decimal(3,2)"),
        (["0.123456789", "2"], "float"),
        (["True", "False"], "boolean"),
        (["2030-01-01 12%3A00%3A00", "2030-01-02 12%3A00%3A00"], "timestamp"),
    ],
)
@pytest.mark.parametrize("later", ["nothing", "update", "vacuum"])
def test_conversion_that_changes_block_ids_needs_a_name(workers, months, partition_type, later):
    commit_months(workers, months)
    committed_ids = set(workers.list_hashes().values())
    workers.convert_directory(partition_type)
    assert committed_ids <= {file.block_id for file in workers.scan_workers("a")["a"].files}
    assert len(scan_directory(workers.data["a"].directory).files) == 2
    options, expected = NAMED, [1, 2]
    if later != "nothing":
        workers.open_table().update({"x": "x + 10"})
        expected = [11, 12]
    if later == "vacuum":
        workers.vacuum_table()
        options = {**NAMED, "remove": ("*/part-?.parquet",), "expect_rows": 2}
    if partition_type == "boolean":  # the column was text
        options = {**options, "column_types": {"month": "boolean"}}
    assert workers.find_uncommitted()
    assert workers.commit_files(expect_rows=2) == CONFLICT
    assert workers.commit_files(**options) == expected
    assert not workers.find_uncommitted()


@pytest.mark.parametrize("column_types", [{}, {"month": "text"}])
def test_integer_partition_does_not_relabel_padded_text(workers, column_types):
    commit_months(workers, ["01", "12"], column_types=column_types)
    workers.convert_directory()
    assert workers.commit_files(**NAMED) == {"column_type"}
    assert workers.commit_files(**NAMED, column_types={"month": "number"}) == [1, 2]
    workers.write_month(3)
    assert workers.commit_files() == [1, 2, 3]


def test_second_conversion_needs_a_name(workers):
    commit_months(workers, [1, 2])
    workers.convert_directory()
    workers.commit_files()
    workers.remove_log("a")
    workers.convert_directory("double")
    assert workers.commit_files() == CONFLICT
    assert workers.commit_files(tables={"": "a"}) == [1, 2]


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("has_subset", [False, True])
def test_separately_converted_copies_need_one_name(workers, is_committed, has_subset):
    workers.write_plain_month(1)
    workers.copy_directory("a", "b")
    workers.write_plain_month(2)
    if not has_subset:
        workers.copy_directory("a", "b")
    assert not is_committed or workers.commit_files("ab") == [1, 2]
    for name in "ab":
        workers.convert_directory(name=name)
    assert workers.commit_files("ab", expect_rows=2) == CONFLICT
    assert workers.commit_files("ab", **NAMED) == [1, 2]
    workers.write_month(3)
    assert workers.commit_files("ab") == [1, 2, 3]
    assert not workers.find_uncommitted("ab")
    workers.write_month(3, 30, name="b")  # the append is retried on the other copy
    assert workers.commit_files("ab") == CONFLICT


def test_shards_convert_together_or_in_turn(workers):
    for month, name in enumerate("abc", 1):
        workers.write_plain_month(month, name=name)
    workers.commit_files("abc")
    workers.convert_directory(name="a")
    assert workers.commit_files("abc") == CONFLICT
    assert workers.commit_files("abc", **NAMED, expect_rows=3) == [1, 2, 3]
    workers.convert_directory(name="b")
    workers.convert_directory(name="c")
    assert workers.commit_files("abc", tables={"second": "b", "third": "c"}) == [1, 2, 3]
    workers.write_month(4, name="c")
    assert workers.commit_files("abc") == [1, 2, 3, 4]
