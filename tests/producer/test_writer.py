"""`DeliveryWriter` states exactly its changes, and a crash or a repetition loses nothing."""

import itertools
import os
import shutil
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround import DeliveryWriter, RefusalError
from fewround.blocks.scanning.scanner import scan_directory
from fewround.protocol.deliveries import Addition
from fewround.protocol.delivery_files import decode_delivery

TABLE = pa.table({"claims": [0, 1, 2]})


def read_delivery(path):
    with path.open("rb") as file:
        return decode_delivery(file, path.name)


def list_blocks(directory):
    inventory = scan_directory(directory)
    assert not (inventory.problems or inventory.temporary_paths)
    return {f.path: f.block_id for f in inventory.files if not f.path.startswith("_")}


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "claims/month=1").mkdir(parents=True)
    pq.write_table(pa.table({"claims": [7]}), tmp_path / "claims/month=1/old.parquet")
    pq.write_table(pa.table({"claims": [8]}), tmp_path / "export.parquet")
    return tmp_path / "claims"


def restate_month(directory, table=TABLE, **options):
    with DeliveryWriter(directory, "claims", "n2", previous="n1", **options) as writer:
        writer.write_table(table, "month=1")
        writer.remove_files("month=1/*", by_id=True)
        writer.add_file("month=1/old.parquet", source=directory.parent / "export.parquet")
    return read_delivery(writer.path)


def check_restatement(directory, delivery, old_id):
    assert {a.path: a.block_id for a in delivery.additions} == list_blocks(directory)
    assert (len(delivery.additions), delivery.removals) == (2, (old_id,))
    retained = pq.ParquetFile(directory / "_retained/n2/month=1/old.parquet").read()
    assert retained["claims"].to_pylist() == [7]


def test_a_restatement_has_the_ids_that_workers_compute(directory, tmp_path):
    (old_id,) = list_blocks(directory).values()
    delivery = restate_month(directory, output=tmp_path / "n2.jsonl", expect_rows=4)
    check_restatement(directory, delivery, old_id)
    assert read_delivery(tmp_path / "n2.jsonl") == delivery
    assert (delivery.name, delivery.previous, delivery.row_count) == ("n2", "n1", 4)


def test_equal_rows_are_distinct_blocks(tmp_path):
    with DeliveryWriter(tmp_path / "new", "claims", "n1") as writer:
        paths = [writer.write_table(pd.DataFrame({"claims": [1]})) for _ in range(2)]
        assert list_blocks(tmp_path / "new") == {}
    blocks = list_blocks(tmp_path / "new")
    assert list(blocks) == paths and len(set(blocks.values())) == 2


def test_a_repetition_changes_nothing(directory):
    delivery = restate_month(directory)
    (directory / "_retained/n2/month=1/old.parquet").unlink()  # as `block vacuum` does
    blocks = list_blocks(directory)
    assert restate_month(directory) == delivery
    with DeliveryWriter(directory, "claims", "n2", previous="n1") as writer:
        assert writer.is_finished
    assert (read_delivery(writer.path), list_blocks(directory)) == (delivery, blocks)


@pytest.mark.parametrize("change", [{"table": pa.table({"claims": [9]})}, {"expect_rows": 5}])
def test_a_repetition_with_other_content_is_refused(directory, change):
    delivery, blocks = restate_month(directory), list_blocks(directory)
    with pytest.raises(FileExistsError, match="another name and previous='n2'"):
        restate_month(directory, **change)
    assert (restate_month(directory), list_blocks(directory)) == (delivery, blocks)


def test_an_error_in_the_block_changes_nothing(directory):
    blocks = list_blocks(directory)
    with pytest.raises(KeyError), DeliveryWriter(directory, "claims", "n2") as writer:
        writer.remove_files("*")
        writer.write_table(TABLE, "month=1")
        raise KeyError
    assert list_blocks(directory) == blocks and not writer.path.exists()


def run_until_crash(directory, step_count):
    """Return whether a child process ended at its `step_count`-th sync or rename."""
    if (process_id := os.fork()) == 0:
        steps = itertools.count()

        def interrupt(function):
            return lambda *args: os._exit(9) if next(steps) == step_count else function(*args)

        os.fsync, Path.rename, Path.replace = map(interrupt, (os.fsync, Path.rename, Path.replace))
        try:
            restate_month(directory)
            os._exit(0)
        finally:
            os._exit(1)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    assert exit_code in (0, 9)
    return exit_code == 9


@pytest.mark.parametrize("step_count", range(24))
def test_a_repetition_completes_a_crashed_writer(directory, step_count):
    (old_id,) = list_blocks(directory).values()
    has_crashed = run_until_crash(directory, step_count)
    assert has_crashed or step_count > 15
    check_restatement(directory, restate_month(directory), old_id)


def test_the_next_delivery_completes_a_crashed_one(directory, monkeypatch):
    (old_id,) = list_blocks(directory).values()
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(Path, "rename", lambda *_: os.rename("", ""))  # noqa: PTH104
        restate_month(directory)
    DeliveryWriter(directory, "claims", "n3", previous="n2").close()
    delivery = read_delivery(directory / "_deliveries/n2/0/delivery.jsonl")
    check_restatement(directory, delivery, old_id)


def test_a_file_that_is_added_in_place_is_not_removed(directory):
    pq.write_table(TABLE, directory / "month=1/new.parquet")
    blocks = list_blocks(directory)
    with DeliveryWriter(directory, "claims", "n2") as writer:
        writer.remove_files("month=1/*")
        writer.add_file(directory / "month=1/new.parquet")
    assert read_delivery(writer.path).removals == (blocks["month=1/old.parquet"],)
    assert list(list_blocks(directory)) == ["month=1/new.parquet"]


def test_a_delivery_in_a_chain_states_its_glob(directory):
    with DeliveryWriter(directory, "claims", "n2", previous="n1") as writer:
        writer.remove_files("month=1/*")
        writer.remove_files("month=0/*", missing_ok=True)
    delivery = read_delivery(writer.path)
    assert (delivery.removals, delivery.remove_globs) == ((), ("month=1/*", "month=0/*"))
    assert delivery.optional_globs == ("month=0/*",)
    assert (directory / "_retained/n2/month=1/old.parquet").exists()


def test_a_retained_link_keeps_its_target(directory):
    (directory / "link.parquet").symlink_to("../export.parquet")
    with DeliveryWriter(directory, "claims", "n2") as writer:
        writer.remove_files("link.parquet")
    assert (directory / "_retained/n2/link.parquet").samefile(directory.parent / "export.parquet")


def test_bad_arguments_are_refused_before_any_change(directory):
    blocks, source = list_blocks(directory), directory.parent / "export.parquet"
    writer = DeliveryWriter(directory, "claims", "n2")
    with pytest.raises(BlockingIOError, match="Another writer"):
        DeliveryWriter(directory, "claims", "n2")
    with pytest.raises(FileNotFoundError, match="month=9"):
        writer.remove_files("month=9/*")
    with pytest.raises(ValueError, match="not in the directory"):
        writer.add_file(source)
    with pytest.raises(ValueError, match="workers skip it"):
        writer.write_table(TABLE, "_hidden")
    with pytest.raises(RefusalError, match="cannot be read"):
        writer.add_file("absent.parquet")
    writer.add_file("month=1/old.parquet", source=source)
    with pytest.raises(FileExistsError, match="call `remove_files` too"):
        writer.close()
    with pytest.raises(ValueError, match="`name` must have"):
        DeliveryWriter(directory, "claims", "../n2")
    with pytest.raises(ValueError, match="would count as a data file"):
        DeliveryWriter(directory, "claims", "n2", output=directory / "n2.jsonl")
    assert list_blocks(directory) == blocks


@pytest.mark.parametrize("by_id", [False, True])
@pytest.mark.parametrize("is_concurrent", [False, True])
def test_parts_in_one_directory_remove_only_the_earlier_files(directory, by_id, is_concurrent):
    for _ in range(2):  # the second time is a repetition
        writers = []
        for index in range(2):
            options = {"previous": "n1", "part_index": index, "part_count": 2}
            writers.append(writer := DeliveryWriter(directory, "claims", "n2", **options))
            assert writer.remove_files("month=1/*", by_id=by_id) == ["month=1/old.parquet"]
            writer.write_table(TABLE, "month=1")
            if not is_concurrent:
                writer.close()
        parts = [read_delivery(writer.close()) for writer in writers]
        assert list_blocks(directory).keys() == {part.additions[0].path for part in parts}
        assert [len(part.removals) for part in parts] == [by_id, 0]


def test_full_list_retains_the_files_that_it_replaces(directory):
    with DeliveryWriter(directory, "claims", "n2", previous="n1", full=True) as writer:
        path = writer.write_table(TABLE, "month=2")
    assert list(list_blocks(directory)) == [path]
    assert (directory / "_retained/n2/month=1/old.parquet").exists()


@pytest.mark.parametrize("name", ["latest", "ü" * 200], ids=["latest", "long"])
def test_name_that_no_command_could_use_is_refused(directory, name):
    with pytest.raises(ValueError, match="name"):
        DeliveryWriter(directory, "claims", name)


def link_month(directory, *names):
    """Make `month=2` a link to a directory of an archive, and return that directory."""
    (archived := directory.parent / "archive/month=2").mkdir(parents=True)
    for index, name in enumerate(names):
        pq.write_table(pa.table({"claims": [index]}), archived / name)
    (directory / "month=2").symlink_to("../archive/month=2")
    return archived


def test_restatement_of_a_linked_directory_leaves_its_target(directory):
    archived = link_month(directory, "a.parquet", "b.parquet")
    with DeliveryWriter(directory, "claims", "n2", previous="n1") as writer:
        writer.remove_files("month=2/*")
        path = writer.write_table(TABLE, "month=2")
    assert sorted(file.name for file in archived.iterdir()) == ["a.parquet", "b.parquet"]
    assert list_blocks(directory).keys() == {"month=1/old.parquet", path}
    assert (directory / "_retained/n2/month=2/a.parquet").readlink() == archived / "a.parquet"


@pytest.mark.parametrize("change", ["removal", "addition"])
def test_change_within_a_linked_directory_is_refused(directory, change):
    link_month(directory, "a.parquet", "b.parquet")
    blocks, writer = list_blocks(directory), DeliveryWriter(directory, "claims", "n2")
    if change == "removal":
        writer.remove_files("month=2/a.parquet")
    else:
        writer.write_table(TABLE, "month=2")
    with pytest.raises(ValueError, match="symbolic link"):
        writer.close()
    assert list_blocks(directory) == blocks


@pytest.mark.parametrize("is_closed_first", [False, True])
def test_part_keeps_the_file_that_another_part_adds_in_place(directory, is_closed_first):
    first, second = (
        DeliveryWriter(directory, "claims", "n2", previous="n1", part_index=index, part_count=2)
        for index in range(2)
    )
    pq.write_table(TABLE, directory / "month=1/new.parquet")
    first.remove_files("month=1/*")
    if is_closed_first:
        first.close()
    second.add_file("month=1/new.parquet")
    second.remove_files("month=1/*")
    first.close()
    second.close()
    assert list(list_blocks(directory)) == ["month=1/new.parquet"]


def open_night(directory, night, **options):
    writer = DeliveryWriter(directory, "claims", f"n{night}", previous=f"n{night - 1}")
    writer.remove_files("month=1/*", **options)
    return writer, writer.write_table(TABLE, "month=1")


@pytest.mark.parametrize("order", [(2, 3), (3, 2), (3, 4, 2)])
@pytest.mark.parametrize("is_concurrent", [False, True])
def test_directory_has_the_latest_night_in_any_order(directory, order, is_concurrent):
    writers, paths = {}, {}
    for night in order:
        writers[night], paths[night] = open_night(directory, night)
        if not is_concurrent:
            writers[night].close()
    for writer in writers.values():
        writer.close()
    assert list(list_blocks(directory)) == [paths[max(order)]]
    assert len(list(directory.glob("_retained/*/month=1/*"))) == len(order)


@pytest.mark.parametrize("names", ["1234", "badc", "dcba"])
def test_retry_waits_for_the_failed_night_between_it_and_a_finished_one(directory, names):
    def write_night(index):
        options = {"previous": names[index - 1] if index else None}
        with DeliveryWriter(directory, "claims", names[index], **options) as writer:
            writer.remove_files("month=1/*")
            return writer.write_table(TABLE, "month=1")

    write_night(0)
    path = write_night(3)
    with pytest.raises(ValueError, match="the latest first"):
        write_night(1)
    for index in (2, 1):
        write_night(index)
    assert list(list_blocks(directory)) == [path]


UNORDERED = pytest.mark.xfail(strict=True, reason="nothing shows which night is the later one")


@pytest.mark.parametrize(
    ("previous", "later"),
    [("n1", "n3"), (None, "n3"), ("n1", "march"), pytest.param(None, "march", marks=UNORDERED)],
)
def test_retry_is_refused_after_a_later_night_that_skipped_it(directory, previous, later):
    def write_night(name, previous):
        with DeliveryWriter(directory, "claims", name, previous=previous) as writer:
            writer.remove_files("month=1/*")
            return writer.write_table(TABLE, "month=1")

    write_night("n1", None)
    path = write_night(later, previous)
    with pytest.raises(ValueError, match="discard this one"):
        write_night("n2", previous)
    assert list(list_blocks(directory)) == [path]
    path = write_night("n0", later)  # it states its order
    assert list(list_blocks(directory)) == [path]


def test_nights_of_another_program_between_writers_are_no_obstacle(directory):
    for night in (8, 10, 12):
        writer, path = open_night(directory, night)
        writer.close()
    assert list(list_blocks(directory)) == [path]


def test_removal_by_id_beside_a_backup_states_the_removed_path(directory):
    (block_id,) = list_blocks(directory).values()
    shutil.copytree(directory / "month=1", directory / "backup/month=1")
    delivery = restate_month(directory)
    assert delivery.removed_copies == (Addition(block_id, "month=1/old.parquet"),)


def test_retry_after_a_later_removal_by_id_is_refused(directory):
    writer, path = open_night(directory, 3, by_id=True)
    writer.close()
    with pytest.raises(ValueError, match="'n3' was closed first"):
        open_night(directory, 2)[0].close()
    assert list(list_blocks(directory)) == [path]


@pytest.mark.parametrize("by_id", [False, True])
def test_removal_of_a_copy_leaves_its_block(directory, by_id):
    (directory / "month=1/copy.parquet").write_bytes(
        (directory / "month=1/old.parquet").read_bytes()
    )
    with DeliveryWriter(directory, "claims", "n2", previous="n1") as writer:
        writer.remove_files("*/copy.parquet", by_id=by_id)
    delivery = read_delivery(writer.path)
    assert (delivery.removals, delivery.optional_globs) == ((), delivery.remove_globs)
    assert list(list_blocks(directory)) == ["month=1/old.parquet"]


@pytest.mark.parametrize("path", [f"broker={'x' * 260}/a.parquet", "new.parquet/a.parquet"])
def test_plan_that_cannot_be_completed_changes_nothing(directory, path):
    blocks, writer = list_blocks(directory), DeliveryWriter(directory, "claims", "n2")
    writer.remove_files("*")
    writer.add_file("new.parquet", source=directory / "month=1/old.parquet")
    writer.add_file(path, source=directory.parent / "export.parquet")
    with pytest.raises(OSError, match=r"bytes in a name|both a file and a directory"):
        writer.close()
    assert list_blocks(directory) == blocks
    restate_month(directory)


def test_crash_leaves_no_temporary_file_beside_the_output(directory):
    if (process_id := os.fork()) == 0:
        replace_file = os.replace
        os.replace = lambda old, new: os._exit(9) if "_n2" in str(new) else replace_file(old, new)
        try:
            restate_month(directory, output=directory / "_n2.jsonl")
        finally:
            os._exit(1)
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == 9
    assert len(list_blocks(directory)) == 2


def test_removal_of_another_programs_temporary_file_is_refused(directory):
    (directory / "month=1").rename(directory / "month=1.tmp")
    with pytest.raises(RefusalError, match="temporary file"):
        DeliveryWriter(directory, "claims", "n2", full=True).close()
    with DeliveryWriter(directory, "claims", "n2") as writer:
        writer.remove_files("month=1.tmp/*")
    assert list_blocks(directory) == {}
