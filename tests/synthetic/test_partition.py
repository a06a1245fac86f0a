import json

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fewround.synthetic import partition
from fewround.synthetic.generator import generate_table
from fewround.synthetic.partition import partition_table
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows
from fewround.synthetic.settings import Settings
from tests.support.cluster import run_cluster, run_command

TABLE = generate_table(3_001, claim_rate=0.5)
SETTINGS = Settings(row_count=len(TABLE), worker_count=3, file_row_count=400)


@pytest.mark.parametrize("options", [{}, {"shuffle": True}, {"column": "region"}])
def test_every_row_is_written_once(tmp_path, options):
    row_counts = partition_table(TABLE, tmp_path, SETTINGS, **options)
    shares = [pq.read_table(directory) for directory in sorted(tmp_path.glob("*/claims"))]
    assert row_counts == [len(share) for share in shares]
    assert pa.concat_tables(shares).sort_by("policy_id") == TABLE
    assert (pa.concat_tables(shares) == TABLE) == (not options)
    if "column" in options:
        assert sum(len(share["region"].unique()) for share in shares) == 12


def test_null_is_a_group(tmp_path):
    table = pa.table({"x": pa.array(["a", None, "a", "b", None, "a"]).dictionary_encode()})
    assert partition_table(table, tmp_path, SETTINGS, column="x") == [3, 2, 1]


def test_parts_with_equal_rows_have_different_bytes(tmp_path):
    partition_table(pa.table({"x": [1, 1, 1]}), tmp_path, SETTINGS)
    assert len({path.read_bytes() for path in tmp_path.rglob("*.parquet")}) == 3


@pytest.mark.parametrize(
    ("column", "message"), [("regoin", "Did you mean 'region'"), ("garage", "2 distinct values")]
)
def test_unsuitable_column_is_an_error(tmp_path, column, message):
    with pytest.raises(ValueError, match=message):
        partition_table(TABLE, tmp_path, SETTINGS, column=column)


def test_existing_dataset_is_kept(tmp_path):
    partition_table(TABLE, tmp_path, SETTINGS)
    with pytest.raises(FileExistsError):
        partition_table(TABLE[:10], tmp_path, SETTINGS)
    assert len(read_pooled_rows(tmp_path, "claims")) == len(TABLE)


def test_failure_leaves_no_partial_dataset(tmp_path, monkeypatch):
    write_share = partition.write_share

    def fail_on_last_share(table, directory, settings, worker_index):
        if worker_index == 2:
            raise OSError("No space left on device")
        write_share(table, directory, settings, worker_index)

    monkeypatch.setattr(partition, "write_share", fail_on_last_share)
    with pytest.raises(OSError, match="No space"):
        partition_table(TABLE, tmp_path, SETTINGS)
    assert not list(tmp_path.iterdir())


def test_partitioned_csv_fits_like_its_rows(tmp_path):
    path = tmp_path / "motor claims.csv"
    pyarrow.csv.write_csv(TABLE, path)
    process = run_command(
        "partition", path, tmp_path / "data", "--replicas=2", "--shuffle", "--json"
    )
    assert json.loads(process.stdout)["dataset"] == "motor_claims"
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as cluster:
        formula = "claim_count ~ C(area) + C(bonus_class) + vehicle_age"
        fit = cluster.run_json("fit", "motor_claims", "--formula", formula, "--exposure=exposure")
    estimates = {row["name"]: row["estimate"] for row in fit["coefficients"]}
    assert (fit["row_count"], len(estimates)) == (len(TABLE), 11)
    assert fit_pooled(TABLE, estimates).measure_drift(estimates) < 0.01


def test_failure_at_one_worker_publishes_no_share(tmp_path):
    (tmp_path / "worker-002").symlink_to(tmp_path / "unmounted")
    with pytest.raises(OSError, match="worker-002"):
        partition_table(TABLE, tmp_path, SETTINGS)
    assert not list(tmp_path.glob("*/*"))


@pytest.mark.parametrize(
    "values",
    [
        pa.array([bytes([index]) * 16 for index in range(3)] * 2, pa.uuid()),
        pa.array(list("123123"), pa.json_()),
        pa.array(list("123123"), pa.string_view()),
        pa.array(np.float16([1, 2, 3] * 2)),
        pa.array(["a", "b", "\u00e9", "a", "b", "e\u0301"]),
    ],
    ids=lambda values: str(values.type),
)
def test_groups_are_the_values_that_workers_read(tmp_path, values):
    assert partition_table(pa.table({"x": values}), tmp_path, SETTINGS, column="x") == [2, 2, 2]
