"""A local Delta file's blocks with deletion vectors and with mapped columns."""

import json
import shutil
import time
import zlib

import numpy as np
import pyarrow as pa
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake

from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.blocks.scanning.file_partitions import read_file_partitions
from fewround.blocks.scanning.scanner import scan_directory
from tests.support.blocks import DATASET, DataDirectory
from tests.support.delta_logs import (
    append_actions,
    append_rows,
    get_log_path,
    list_live_files,
    read_actions,
    read_live_values,
    write_actions,
)
from tests.support.table_writers import edit_local_table, read_delta_rows

VECTORS = {"delta.enableDeletionVectors": "true"}
ROWS = pa.table({"x": [10, 11, 12, 13], "y": [20, 21, 22, 23], "part": [7] * 4})


def create_table(data, rows=ROWS, configuration=VECTORS, **options):
    append_rows(data, rows, configuration=configuration, **options)
    editor = edit_local_table(data.directory)
    return editor, editor.list_live_actions()[0]


def forget_state(data):
    shutil.rmtree(data.root / "state", ignore_errors=True)
    return DataDirectory(data.root)


@pytest.mark.parametrize("seed", range(4))
def test_any_range_has_the_rows_that_deltalake_reads(data, seed):
    random, row_count = np.random.default_rng(seed), 150_000
    numbers = np.arange(row_count)
    labels = pa.array(numbers % 50, mask=random.random(row_count) < 0.1).cast(pa.string())
    properties = WriterProperties(max_row_group_size=[40_000, 1001, 150_000, 33_333][seed])
    rows = pa.table({"x": numbers, "label": labels})
    editor, action = create_table(data, rows, writer_properties=properties)
    is_deleted = random.random(row_count) < [0.001, 0.5, 0.97, 0.1][seed]
    is_deleted[30_000:90_000] |= seed % 3 == 0  # whole segments
    editor.delete_rows(action, numbers[is_deleted], "ui"[seed % 2])
    expected, (file,) = read_delta_rows(editor.table).sort_by("x"), list_live_files(data)
    assert file.row_count == len(expected) == row_count - is_deleted.sum()
    for start, stop in [sorted(random.integers(0, file.row_count, 2)), (0, file.row_count)]:
        for name in rows.column_names:
            assert (
                data.read_values(file, name, start, stop) == expected[name][start:stop].to_pylist()
            )


def test_each_vector_gives_a_block_that_stays_readable(data):
    editor, action = create_table(data)
    files = list_live_files(data)
    for positions in ([1], [1, 3], [0, 1, 2, 3]):
        editor.delete_rows(editor.list_live_actions()[0], positions)
        files += list_live_files(data)
    assert {file.path for file in files} == {action["path"]}
    for copy in (data, forget_state(data)):
        values = [copy.read_values(file, "x") for file in files]
        assert values == [[10, 11, 12, 13], [10, 12, 13], [10, 12], []]
    [stated] = [x for x in data.scanner.list_version_files(DATASET, 1).files if x.is_live]
    assert (stated.path, stated.block_id) == (files[1].path, files[1].block_id)
    assert [file.block_id for file in scan_directory(data.directory).files] == [files[3].block_id]


def test_equal_deleted_rows_give_one_block_however_they_are_stored(data):
    editor, action = create_table(data)
    editor.delete_rows(action, [2], "i")
    (first,) = list_live_files(data)
    editor.delete_rows(editor.list_live_actions()[0], [2], "u")
    assert [file.block_id for file in list_live_files(data)] == [first.block_id]


def test_a_file_is_not_live_until_its_vector_arrives(data):
    editor, action = create_table(data)
    editor.delete_rows(action, [0])
    (vector,) = data.directory.rglob("*.bin")
    content = vector.read_bytes()
    for damaged in (content[:-1], content[:-5] + b"\xff" + content[-4:]):
        vector.write_bytes(damaged)
        assert "deletion vector" in data.scan_problems()[action["path"]]
        assert list_live_files(data) == []
    vector.write_bytes(content)
    assert (data.scan_problems(), read_live_values(data)) == ({}, [11, 12, 13])


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_live_block_is_not_held_after_its_vector_is_lost(data, is_deleted, is_restarted):
    editor, action = create_table(data)
    editor.delete_rows(action, [0])
    (file,), (vector,) = list_live_files(data), data.directory.rglob("*.bin")
    content = vector.read_bytes()
    vector.write_bytes(content[:-5] + b"\xff" + content[-4:])
    if is_deleted:
        vector.unlink()
    data = DataDirectory(data.root) if is_restarted else data
    assert "deletion vector" in data.scan_problems()[action["path"]]
    assert file.block_id not in {x.block_id for x in data.scanner.scan_dataset(DATASET).files}
    assert data.scanner.find_files(DATASET, file.block_id) == []
    assert not any(x.is_live for x in data.scanner.list_version_files(DATASET, 1).files)
    vector.write_bytes(content)
    assert (data.scan_problems(), list_live_files(data)) == ({}, [file])


def test_a_vector_that_is_deleted_before_the_next_version_arrives_is_remembered(data):
    editor, action = create_table(data)
    editor.delete_rows(action, [0])
    (file,), (vector,) = list_live_files(data), data.directory.rglob("*.bin")
    vector.unlink()
    assert list_live_files(data) == []
    editor.delete_rows(editor.list_live_actions()[0], [0, 1])
    assert (read_live_values(data), data.read_values(file, "x")) == ([12, 13], [11, 12, 13])


def test_a_vector_outside_the_table_is_not_read(data):
    editor, action = create_table(data)
    editor.delete_rows(action, [0], "p")
    assert "absolute or external path" in data.scan_problems()[action["path"]]


@pytest.mark.parametrize("mode", ["name", "id"])
def test_renames_give_blocks_that_stay_readable(data, mode):
    configuration = {"delta.columnMapping.mode": mode} | VECTORS
    editor, action = create_table(data, configuration=configuration, partition_by=["part"])
    (first,) = list_live_files(data)
    editor.rename_columns({"x": "part", "y": "x", "part": "y"})
    editor.delete_rows(action, [0])
    for copy in (data, forget_state(data)):
        (second,) = list_live_files(copy)
        assert [copy.read_values(first, name)[-1] for name in ROWS.column_names] == [13, 23, 7]
        assert [copy.read_values(second, name)[0] for name in ROWS.column_names] == [21, 7, 11]
    with pytest.raises(ValueError, match="column mapping"):
        read_file_partitions(data.directory / action["path"])


def test_enabling_column_mapping_keeps_the_blocks(data):
    editor, _ = create_table(data, configuration=None, partition_by=["part"])
    (first,) = list_live_files(data)
    metadata = editor.list_actions("metaData")[-1]
    schema = json.loads(metadata["schemaString"])
    for number, field in enumerate(schema["fields"], 1):
        keys = "delta.columnMapping.id", "delta.columnMapping.physicalName"
        field["metadata"] = dict(zip(keys, (number, field["name"]), strict=True))
    configuration = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "3"}
    editor.append_version(
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {
            "metaData": metadata
            | {"schemaString": json.dumps(schema), "configuration": configuration}
        },
    )
    assert [file.block_id for file in list_live_files(data)] == [first.block_id]


def test_mapped_partitions_are_read_beside_a_type_that_deltalake_lacks(data):
    configuration = {"delta.columnMapping.mode": "name"}
    editor, _ = create_table(data, configuration=configuration, partition_by=["part"])
    metadata = editor.list_actions("metaData")[-1]
    schema = json.loads(metadata["schemaString"])
    schema["fields"][1]["type"] = "interval year"
    action = {"metaData": metadata | {"schemaString": json.dumps(schema)}}
    (data.directory / f"_delta_log/{1:020}.json").write_text(json.dumps(action))
    assert (read_live_values(data), read_live_values(data, "part")) == ([10, 11, 12, 13], [7] * 4)


def expire_log(data, age_days=0):
    """Leave only a checkpoint. It has the removals within `delta.deletedFileRetentionDuration`."""
    for path in data.directory.glob("_delta_log/*.json"):
        actions = read_actions(path)
        for removal in (action["remove"] for action in actions if "remove" in action):
            removal["deletionTimestamp"] = time.time_ns() // 10**6 - age_days * 86_400_000
        write_actions(path, actions)
    append_actions(data, {"commitInfo": {}})
    DeltaTable(data.directory).create_checkpoint()
    for path in sorted(data.directory.glob("_delta_log/*.json"))[:-1]:
        path.unlink()


@pytest.mark.parametrize("storage_type", "ui")
def test_a_checkpoint_serves_earlier_vectors_without_the_state(data, storage_type):
    editor, action = create_table(data)
    editor.delete_rows(action, [0], storage_type)
    (file,) = list_live_files(data)
    editor.delete_rows(editor.list_live_actions()[0], [0, 1], storage_type)
    expire_log(data)
    assert forget_state(data).read_values(file, "x") == [11, 12, 13]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the state directory has it")
def test_an_earlier_vector_outlasts_its_retention_and_the_state(data):
    editor, action = create_table(data)
    editor.delete_rows(action, [0])
    (file,) = list_live_files(data)
    editor.delete_rows(editor.list_live_actions()[0], [0, 1])
    expire_log(data, age_days=8)
    files = forget_state(data).scanner.scan_dataset(DATASET).files
    assert file.block_id in {x.block_id for x in files}


def test_a_checkpoint_serves_a_removed_file_with_a_random_prefix_without_the_state(data):
    _, action = create_table(data, configuration={}, partition_by=["part"])
    (data.directory / "part=7").rename(data.directory / "Xq")
    log_path = get_log_path(data, 0)
    log_path.write_text(log_path.read_text().replace(action["path"], f"Xq/{action['path'][7:]}"))
    (file,) = list_live_files(data)
    write_deltalake(data.directory, ROWS.slice(2), mode="overwrite")
    expire_log(data)
    assert forget_state(data).read_values(file, "x") == [10, 11, 12, 13]


def test_earlier_column_names_outlast_the_log_and_the_state(data):
    editor, _ = create_table(data, configuration={"delta.columnMapping.mode": "name"})
    (file,) = list_live_files(data)
    log = data.scanner.scan_dataset(DATASET).table_log
    editor.rename_columns({"x": "z"})
    expire_log(data)
    data = forget_state(data)
    data.scanner.scan_dataset(DATASET)  # as at the worker's start, before it has a leader
    data.scanner.set_table_mappings(DATASET, {log.table_id: log.mappings})
    assert data.read_values(file, "x") == read_live_values(data, "z") == [10, 11, 12, 13]


def test_bitmaps_of_superseded_vectors_do_not_accumulate(data):
    editor, action = create_table(data, pa.table({"x": range(100)}))
    for count in range(1, 21):
        editor.delete_rows(editor.list_live_actions()[0], range(count))
    data.scanner.scan_dataset(DATASET)
    record = data.scanner._states[DATASET].records[action["path"]]
    assert sum(bool(file.view.kept_rows) for _, file in record.views) <= 10


def write_versions(data, version_count=12):
    """Return the live block and the vector's path of each version, which deletes one more row."""
    editor, _ = create_table(data, pa.table({"x": range(100)}))
    files, paths = [], []
    for count in range(1, version_count + 1):
        editor.delete_rows(editor.list_live_actions()[0], range(count))
        files += list_live_files(data)
        paths += set(data.directory.rglob("deletion_vector_*")).difference(paths)
    return files, paths


def test_block_without_a_bitmap_is_read_from_its_vector(data):
    files, _ = write_versions(data)
    for copy in (data, DataDirectory(data.root), forget_state(data)):
        values = [copy.read_values(file, "x") for file in files]
        assert values == [list(range(count, 100)) for count in range(1, 13)]


@pytest.mark.parametrize("fault", ["deleted", "damaged", "replaced"])
def test_block_without_a_bitmap_is_unavailable_without_its_vector(data, fault):
    files, paths = write_versions(data)
    content = bytearray(paths[0].read_bytes())
    paths[0].unlink()
    if fault != "deleted":
        content[-6] = 50  # the only deleted position
        checksum = zlib.crc32(content[5:-4]).to_bytes(4) if fault == "replaced" else content[-4:]
        paths[0].write_bytes(content[:-4] + checksum)
    with pytest.raises(BlockUnavailableError):
        list(data.reader.iterate_batches(DATASET, files[0].block_id, 0, 99, ["x"]))
    data.scanner.scan_dataset(DATASET)
    assert not data.scanner.find_files(DATASET, files[0].block_id)
    assert data.read_values(files[1], "x") == list(range(2, 100))
