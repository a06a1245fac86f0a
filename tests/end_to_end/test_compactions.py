"""Commits during a compaction, on real workers that hash the rows."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.cluster import run_cluster

ROW_COUNT = 6000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("compactions")
    for name in ("w0", "w1"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def create_table(seed, row_count=ROW_COUNT):
    """All tables have the same minimum and maximum in every column."""
    generator = np.random.default_rng(seed)
    return pa.table(
        {
            "claims": generator.integers(3, size=row_count),
            "exposure": generator.choice([0.25, 1.0, np.nan], row_count),
            "area": pa.array(
                generator.choice(["A", "B", "é"], row_count), mask=generator.random(row_count) < 0.1
            ),
        }
    )


def write_file(cluster, worker, dataset, path, table, **options):
    file = cluster.data_root / worker / dataset / path
    file.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, file, **options)
    return file


def commit_inputs(cluster, dataset, table):
    """Commit `table` as six small files, beside a large file and another partition."""
    write_file(cluster, "w0", dataset, "month=1/large", create_table(1, 2 * ROW_COUNT))
    write_file(cluster, "w1", dataset, "month=2/other", create_table(2, 7))
    files = [
        write_file(
            cluster, f"w{index % 2}", dataset, f"month=1/{index}", table.slice(1000 * index, 1000)
        )
        for index in range(6)
    ]
    cluster.client.create_dataset(dataset, 2)
    return files, cluster.client.commit_dataset(dataset)["row_count"]


def test_compaction_is_refused_until_its_input_is_deleted(cluster):
    table = create_table(0)
    files, row_count = commit_inputs(cluster, "compacted", table)
    output = table.sort_by("claims").select(["exposure", "area", "claims"])
    output = output.set_column(2, "claims", output["claims"].cast(pa.int8()))
    write_file(cluster, "w0", "compacted", "month=1/a", output[:2500], use_dictionary=False)
    write_file(cluster, "w1", "compacted", "month=1/b", output[2500:], compression="zstd")
    for options in ([], ["--dry-run"]):
        outcome = cluster.run_json("dataset", "commit", "compacted", *options, exit_code=3)
        (obstacle,) = outcome["obstacles"]
        assert obstacle["code"] == "repeated_rows"
        assert obstacle["paths"] == [f"month=1/{index}" for index in range(6)]
    options = {"dry_run": True, "expect_rows": row_count + ROW_COUNT}
    assert cluster.client.commit_dataset("compacted", **options)["status"] == "dry_run"
    for file in files:
        file.unlink()
    assert cluster.client.commit_dataset("compacted", expect_rows=row_count)["block_count"] == 4


def test_compaction_of_one_workers_files(cluster):
    table = create_table(0)
    commit_inputs(cluster, "local", table)
    output = pa.concat_tables(table.slice(1000 * index, 1000) for index in (1, 3, 5))
    write_file(cluster, "w1", "local", "month=1/a", output)
    (obstacle,) = cluster.run_json("dataset", "commit", "local", exit_code=3)["obstacles"]
    assert (obstacle["code"], obstacle["workers"]) == ("repeated_rows", ["w1"])


@pytest.mark.parametrize("kind", ["new_rows", "same_column_values", "other_partition"])
def test_append_of_equal_size_needs_no_option(cluster, kind):
    table = create_table(0)
    _, row_count = commit_inputs(cluster, kind, table)
    path, appended = {
        "new_rows": ("month=1/a", create_table(3)),
        "same_column_values": ("month=1/a", table.set_column(0, "claims", table["claims"].sort())),
        "other_partition": ("month=3/a", pa.concat_tables([table, create_table(2, 7)])),
    }[kind]
    write_file(cluster, "w0", kind, path, appended)
    assert cluster.client.commit_dataset(kind)["row_count"] == row_count + len(appended)


def test_more_replicas_than_workers_are_rejected(cluster):
    words = ["dataset", "create", "invalid", "--workers", 2, "--replicas", 3]
    assert "replica count (3) exceeds" in cluster.run_command(*words, exit_code=2).stderr
    assert "invalid" not in cluster.client.list_datasets()
