"""Delta tables in a `DataDirectory`, with log entries for what `deltalake` does not write."""

import json

import pyarrow as pa
from deltalake import write_deltalake

ROWS = pa.table({"x": [1, 2, 3]})


def append_rows(data, table=ROWS, **options):
    write_deltalake(data.directory, table, mode="append", **options)


def append_actions(data, *actions):
    log_directory = data.directory / "_delta_log"
    version = max(int(path.stem) for path in log_directory.glob("*.json")) + 1
    (log_directory / f"{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def create_add_action(path, size, **fields):
    defaults = {"partitionValues": {}, "modificationTime": 1, "dataChange": True}
    return {"add": {"path": path, "size": size, **defaults, **fields}}


def create_protocol_action(feature):
    features = {"readerFeatures": [feature], "writerFeatures": [feature]}
    return {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}


def list_live_files(data):
    return [file for file in data.scan_files().values() if file.is_live]


def read_live_values(data, name="x"):
    return sorted(x for file in list_live_files(data) for x in data.read_values(file, name))


def get_log_path(data, version, suffix=".json"):
    return data.directory / f"_delta_log/{version:020}{suffix}"


def read_actions(path):
    return list(map(json.loads, path.read_text().splitlines()))


def write_actions(path, actions):
    path.write_text("".join(f"{json.dumps(action)}\n" for action in actions))


def append_months(data, *months):
    append_rows(data, pa.table({"x": months, "month": months}), partition_by=["month"])
