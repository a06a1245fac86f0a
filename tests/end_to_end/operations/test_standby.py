"""A new leader refuses repeated rows by an index that it has built as a standby, or has saved."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.client.errors import CommitRefusedError
from tests.support.cluster import run_cluster, wait_until

ROW_COUNT = 2000


def write_rows(data_root, name, start):
    path = data_root / f"w{start // ROW_COUNT % 2}" / "claims" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": np.arange(start, start + ROW_COUNT)}), path)
    return path


def has_followed(node, snapshot):
    lines = node.log_path.read_text().splitlines()
    events = (json.loads(line) for line in lines if "dataset_followed" in line)
    return any(event["snapshot"] == snapshot and event["is_complete"] for event in events)


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_new_leader_refuses_an_overlap_with_the_last_delivery(tmp_path, coordinator_count):
    data_root = tmp_path / "data"
    for index in range(4):
        write_rows(data_root, f"part-{index}", index * ROW_COUNT)
    with run_cluster(data_root, tmp_path / "state", coordinator_count=coordinator_count) as cluster:
        write_rows(data_root, "late", 4 * ROW_COUNT)
        snapshot, leader = cluster.client.commit_dataset("claims")["snapshot"], cluster.get_leader()
        for node in cluster.local.list_nodes():
            if node.name.startswith("coordinator"):
                wait_until((node.state_directory / "hash-indexes" / "claims" / "runs").exists)
                wait_until(lambda node=node: node.name == leader or has_followed(node, snapshot))
        cluster.restart(leader)

        overlap = write_rows(data_root, "overlap", 4 * ROW_COUNT + ROW_COUNT // 2)
        with pytest.raises(CommitRefusedError) as refusal:
            cluster.client.commit_dataset("claims")
        (obstacle,) = refusal.value.outcome["obstacles"]
        assert (obstacle["code"], obstacle["paths"]) == ("repeated_rows", ["late", "overlap"])
        overlap.unlink()
        write_rows(data_root, "correct", 5 * ROW_COUNT)
        assert cluster.client.commit_dataset("claims")["row_count"] == 6 * ROW_COUNT
