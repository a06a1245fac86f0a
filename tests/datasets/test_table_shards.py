"""Datasets of several Delta tables, and of plain files beside a table."""

import pytest

CONFLICT, AMBIGUOUS = {"table_conflict"}, {"ambiguous_changes"}
SHARDS = {"north": "a", "south": "b"}


@pytest.fixture(params=["own ids", "one template"])
def shards(request, workers):
    """`a` and `b` have a shard each, and `c` and `d` their replicas."""
    if request.param == "one template":
        workers.create_table("a")
        workers.copy_directory("a", "b")
    else:
        workers.create_table("a")
        workers.create_table("b")
    workers.write_month(1, name="a")
    workers.write_month(2, name="b")
    workers.copy_directory("a", "c")
    workers.copy_directory("b", "d")
    assert workers.commit_files("abcd") == CONFLICT
    assert workers.commit_files("abcd", tables=SHARDS) == [1, 2]
    return workers


def test_first_commit_of_tables_with_their_own_ids_takes_a_row_count(workers):
    workers.write_month(1)
    workers.write_month(2, name="b")
    assert workers.commit_files("ab") == CONFLICT
    assert workers.commit_files("ab", expect_rows=2) == [1, 2]
    assert workers.outcome.table_versions == {workers.get_table_id(name): 0 for name in "ab"}


def test_first_commit_waits_for_all_workers(workers):
    workers.dataset.create(2)
    workers.write_month(1)
    assert workers.commit_files("a") == {"silent_members"}
    assert workers.commit_files("a", expect_rows=1) == [1]


def test_table_that_no_option_names_is_not_left_out_silently(workers):
    workers.write_month(1)
    workers.write_month(1, 2, name="b")  # the same rows, with another load id
    assert workers.commit_files("ab", tables={"claims": "b"}) == CONFLICT
    assert workers.commit_files("ab", tables={"claims": "b"}, remove_tables=("a",)) == [2]
    assert workers.commit_files("ab") == [2]


def test_appends_need_no_option_but_a_run_needs_each_version(shards):
    shards.write_month(3, name="a")
    assert shards.commit_files("abcd") == [1, 2, 3]
    shards.write_month(4, name="b")
    for versions in ({}, {"south": 2}):
        options = {"needs_table_versions": True, "table_versions": versions}
        assert shards.commit_files("abcd", **options) == AMBIGUOUS
    assert shards.commit_files("abcd", table_versions={"": 2}) == {"invalid_change"}
    options["table_versions"] = {"north": 2, "south": 2}
    assert shards.commit_files("abcd", **options) == [1, 2, 3, 4]


def test_half_of_a_restatement_never_commits(shards):
    shards.update_month(1, 10, name="a")
    versions = {"north": 2, "south": 2}
    assert shards.commit_files("abcd", expect_rows=2) == AMBIGUOUS
    assert shards.commit_files("abcd", table_versions={"north": 2}) == AMBIGUOUS
    assert shards.commit_files("abcd", table_versions=versions) == {"missing_blocks"}
    shards.update_month(2, 20, name="b")
    assert shards.commit_files("acd", table_versions=versions) == {"missing_blocks"}
    shards.update_month(1, 100, name="a")  # half of the next one
    assert shards.commit_files("abcd", table_versions=versions) == [10, 20]


def test_table_without_an_answering_copy_keeps_its_blocks(shards):
    shards.write_month(3, name="a")
    assert shards.commit_files("ac") == {"unfinished_delivery"}
    assert shards.commit_files("ac", expect_rows=3) == {"silent_members"}
    assert shards.commit_files("ac", expect_rows=3, table_versions={"south": 1}) == [1, 2, 3]
    shards.open_table().delete("month = 1")
    assert shards.commit_files("ac", table_versions={"north": 3, "south": 1}) == [2, 3]
    shards.write_month(4, name="b")
    assert shards.commit_files("abcd") == [2, 3, 4]


def test_replica_may_move_to_an_emptied_table(shards):
    shards.open_table("b").delete()
    assert shards.commit_files("abcd", table_versions={"north": 1, "south": 2}) == [1]
    shards.copy_directory("b", "c")
    assert not shards.find_uncommitted("abcd")
    shards.write_month(3, name="c")
    assert shards.commit_files("abcd") == [1, 3]


def test_restore_of_one_table_commits(shards):
    shards.open_table("b").delete()
    shards.commit_files("abcd", table_versions={"north": 1, "south": 2})
    shards.open_table("b").restore(1)
    assert shards.commit_files("abcd", table_versions={"north": 1, "south": 3}) == [1, 2]


def test_removed_table_stays_out(shards):
    assert shards.commit_files("abcd", remove_tables=("west",)) == {"invalid_change"}
    assert shards.commit_files("abc", remove_tables=("south",)) == [1]
    assert shards.commit_files("abcd") == [1]
    assert not shards.find_uncommitted("abcd")
    assert shards.commit_files("abcd", tables={"south": "d"}) == [1, 2]


def test_rebuilt_shard_replaces_only_itself(shards):
    shards.clear_directory("b")
    shards.write_month(2, 20, name="b")
    assert shards.commit_files("abcd") == CONFLICT
    assert "--table south=" in shards.get_message()
    assert shards.commit_files("abcd", tables={"south": "b"}) == AMBIGUOUS
    versions = {"north": 1, "south": 0}
    assert shards.commit_files("abcd", tables={"south": "b"}, table_versions=versions) == [1, 20]
    assert shards.commit_files("abcd") == [1, 20]


@pytest.mark.parametrize("is_template_shared", [False, True])
@pytest.mark.parametrize("is_expired", [False, True])
@pytest.mark.parametrize("tables", [{"south": "b"}, SHARDS])
def test_new_shard_needs_its_name_once(workers, is_template_shared, is_expired, tables):
    workers.create_table("a")
    workers.copy_directory("a", "b") if is_template_shared else workers.create_table("b")
    workers.write_month(1)
    workers.copy_directory("a", "c")
    assert workers.commit_files("abc") == [1]
    assert not workers.find_uncommitted("abc")
    workers.write_month(2, name="b")
    if is_expired:
        workers.expire_versions("b")
    assert workers.find_uncommitted("ab")
    assert workers.commit_files("ab", expect_rows=2) == CONFLICT
    if len(tables) == 1:  # the copy on `c` may have a later version
        assert workers.commit_files("ab", tables=tables) == {"silent_members"}
        assert workers.commit_files("abc", tables=tables) == [1, 2]
    else:
        assert workers.commit_files("ab", tables=tables) == [1, 2]
    workers.write_month(3, name="b")
    assert workers.commit_files("abc") == [1, 2, 3]


def test_tables_that_share_a_file_are_refused(workers):
    workers.write_month(1)
    workers.copy_directory("a", "b")
    workers.write_month(2)
    workers.write_month(3, name="b")
    assert workers.commit_files("ab", tables=SHARDS) == CONFLICT
    workers.open_table("b").delete("month = 1")
    assert workers.commit_files("ab", tables=SHARDS) == [1, 2, 3]
    workers.write_month(4)
    assert workers.commit_files("ab") == [1, 2, 3, 4]


def test_plain_files_beside_a_table_need_one_row_count(workers):
    workers.write_month(1)
    workers.write_plain_month(2, name="b")
    assert workers.commit_files("ab") == AMBIGUOUS
    assert workers.commit_files("ab", expect_rows=2) == [1, 2]
    workers.write_plain_month(3, name="b")
    assert workers.find_uncommitted("ab") == ["month=3/part-3.parquet"]
    workers.update_month(1, 10)
    workers.copy_directory("a", "c")
    workers.remove_log("c")
    assert workers.commit_files("abc") == AMBIGUOUS
    assert workers.commit_files("abc", expect_rows=3) == [2, 3, 10]


def test_only_a_row_count_excludes_an_unlogged_file_beside_plain_files(workers):
    """The file is in no log, so a plain shard's new file would leave the same disks."""
    workers.write_month(1)
    workers.write_plain_month(2, name="b")
    assert workers.commit_files("ab", expect_rows=2) == [1, 2]
    workers.write_month(3)
    workers.open_table().delete("month = 3")
    workers.copy_directory("a", "c")
    workers.remove_log("c")
    workers.vacuum_table()
    workers.expire_versions()
    assert workers.commit_files("abc", expect_rows=2) == {"unexpected_row_count"}
    assert workers.commit_files("abc") == AMBIGUOUS


def test_list_adds_the_first_plain_file_beside_a_table(workers):
    workers.write_month(1)
    workers.commit_files()
    workers.write_plain_month(2, name="b")
    assert workers.commit_files("ab") == [1]
    assert workers.outcome.uncommitted == ["month=2/part-2.parquet"]
    assert workers.commit_files("ab", files=workers.list_hashes("b"), incremental=True) == [1, 2]
    workers.write_plain_month(3, name="b")
    assert workers.commit_files("ab", expect_rows=3) == [1, 2, 3]


def test_tables_may_share_a_worker_local_path(workers):
    workers.dataset.create(1, worker_local_paths=True)
    for name, value in (("a", 1), ("b", 2)):
        workers.data[name].write_file("month=1/part.parquet", {"x": [value]})
        workers.convert_directory(name=name)
    assert workers.commit_files("ab", tables=SHARDS) == [1, 2]
    workers.open_table("b").delete()
    assert workers.commit_files("ab", table_versions={"north": 0, "south": 1}) == [1]
