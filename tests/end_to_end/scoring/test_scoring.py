"""`predict --output-dataset` on a healthy cluster: its files, options and refusals."""

import json
from datetime import UTC, date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import fewround
from fewround import RefusalError
from tests.end_to_end.portfolio import FORMULA, write_blocks, write_table
from tests.support.cluster import run_cluster, run_command
from tests.support.outputs import (
    check_output,
    create_policies,
    get_output_root,
    read_output,
    submit_scoring,
    wait_for_cleanup,
    wait_for_result,
)

TABLE = create_policies(12_000)
INSTANT = pa.timestamp("us", "Europe/Paris")
# Each column in two files, and in the output.
TYPED_COLUMNS = {
    "policy": ([1, 2], pa.array([3, 4], pa.int8()), [1, 2, 3, 4]),
    "amount": ([1, 2], [0.5, None], [1.0, 2.0, 0.5, None]),
    "share": (
        pa.array([0.1, None], pa.float32()),
        pa.nulls(2),
        pa.array([0.1, *[None] * 3], pa.float32()),
    ),
    "key": (
        pa.array([2**64 - 1, 0], pa.uint64()),
        [1, 2],
        pa.array([2**64 - 1, 0, 1, 2], pa.uint64()),
    ),
    "reference": ([Decimal(10**20 + 1), None], [5, 6], [str(10**20 + 1), None, "5", "6"]),
    "name": (["007", None], pa.array(["=A1", ""]).dictionary_encode(), ["007", None, "=A1", ""]),
    "digest": (
        [b"\xff\x00", None],
        ["\N{EURO SIGN}".encode(), None],
        pa.array([b"\xff\x00", None, "\N{EURO SIGN}".encode(), None], pa.large_binary()),
    ),
    "picture": (
        pa.nulls(2),
        [b"", b"\x89"],
        pa.array([None, None, b"", b"\x89"], pa.large_binary()),
    ),
    "hive_text": ([b"a", b"b"], [b"c", None], ["a", "b", "c", None]),
    "is_new": ([True, None], [False, True], [True, None, False, True]),
    "start": (
        [date(2024, 2, 29), None],
        [date(1, 1, 1)] * 2,
        [date(2024, 2, 29), None, *[date(1, 1, 1)] * 2],
    ),
    "sold_at": (
        *[pa.array([datetime(2024, 1, 1, tzinfo=UTC), None], INSTANT)] * 2,
        pa.array([datetime(2024, 1, 1, tzinfo=UTC), None] * 2, INSTANT),
    ),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("scoring")
    write_blocks(TABLE, root / "data", replicas=2)
    for index in range(2):
        columns = {name: values[index] for name, values in TYPED_COLUMNS.items()}
        columns |= {"history": [[1], [2]]} | ({"note": ["a", "b"]} if index else {})
        for worker in (index, 2):
            path = root / f"data/w{worker}/typed/year={2030 + index}/a.parquet"
            write_table(pa.table(columns), path)
    with run_cluster(root / "data", root / "state", replica_count=2) as running:
        yield running


@pytest.fixture(scope="module")
def fit(cluster):
    return cluster.client.fit("claims", FORMULA, exposure="exposure", where="age > 25")


def list_data_files(cluster):
    return {path: path.stat().st_mtime_ns for path in cluster.data_root.rglob("*")}


def test_each_row_is_written_once_with_its_columns(cluster, fit):
    before = list_data_files(cluster)
    words = ["predict", fit.job_id, "--dataset", "claims", "--output-dataset", "prices"]
    result = cluster.run_json(*words)
    check_output(cluster, result, fit, TABLE)
    assert read_output(cluster, "prices").drop_columns("prediction").equals(TABLE)
    assert result["prediction_total"] == pytest.approx(fit.predict(TABLE).sum())
    assert result["extrapolated_row_counts"] == {"age": pc.sum(pc.less(TABLE["age"], 26)).as_py()}
    assert list_data_files(cluster) == before
    assert "wrote 12,000 rows" in cluster.run_command("show", result["job_id"]).stdout
    wait_for_cleanup(cluster)


def test_options_select_rows_and_columns(cluster, fit):
    options = {"where": "policy % 7 == 0", "keep": "policy", "column": "net premium"}
    result = cluster.client.predict(fit, output_dataset="sevenths", **options)
    output, rows = read_output(cluster, "sevenths"), TABLE.take(np.arange(0, len(TABLE), 7))
    assert output.column_names == result["columns"] == ["policy", "net premium"]
    assert output["policy"].equals(rows["policy"])
    assert output["net premium"].to_numpy() == pytest.approx(fit.predict(rows), rel=1e-13)


def test_file_has_no_label_of_an_excluded_row(cluster, fit):
    result = cluster.client.predict(fit, output_dataset="east", where="region == 'east'")
    for entry in result["outputs"]:
        regions = pq.read_table(entry["directory"], read_dictionary=["region"])["region"]
        assert {x for chunk in regions.chunks for x in chunk.dictionary.to_pylist()} == {"east"}


def test_files_have_one_schema_that_keeps_every_value(cluster):
    fit = fewround.fit(TABLE, "claims ~ policy")
    cluster.client.predict(fit, dataset="typed", output_dataset="typed")
    expected = {name: values[2] for name, values in TYPED_COLUMNS.items()}
    expected |= {"note": [None, None, "a", "b"], "year": [2030, 2030, 2031, 2031]}
    output = read_output(cluster, "typed")
    assert set(output.column_names) == {*expected, "prediction"}
    assert output.select(list(expected)).equals(pa.table(expected))


def test_binary_columns_are_copied_for_the_selected_rows(cluster):
    fit, names = fewround.fit(TABLE, "claims ~ policy"), ["policy", "digest", "picture"]
    cluster.client.predict(
        fit, dataset="typed", output_dataset="bytes", keep=names, where="policy != 2"
    )
    expected = pa.table({name: TYPED_COLUMNS[name][2] for name in names}).take([0, 2, 3])
    assert read_output(cluster, "bytes").select(names).equals(expected)
    wait_for_cleanup(cluster)


def test_model_with_attachments_and_a_fallback_is_scored(cluster, fit):
    zones = {"region": ["east", "north", "south", "west"], "zone": list("aabb")}
    formula = (
        "claims ~ lookup(region, zones.zone) + C(band, fallback=8) + offset(log(predict(old)))"
    )
    rows = TABLE.filter(pc.less(TABLE["band"], 11))
    new = fewround.fit(rows, formula, tables={"zones": zones}, models={"old": fit})
    result = cluster.client.predict(new, dataset="claims", output_dataset="zoned")
    check_output(cluster, result, new, TABLE)
    assert result["fallback_row_counts"] == {"C(band, fallback=8)": len(TABLE) - len(rows)}


def test_defaults_of_an_inner_fit_are_counted(cluster):
    inner = fewround.fit(TABLE, "claims ~ lookup(region, {'east': 2}, default=1)")
    outer = fewround.fit(TABLE, "claims ~ offset(log(predict(old)))", models={"old": inner})
    result = cluster.client.predict(outer, dataset="claims", output_dataset="defaults")
    row_count = pc.sum(pc.not_equal(TABLE["region"], "east")).as_py()
    assert result["default_row_counts"] == {"lookup(region) in predict(old)": row_count}


def test_name_is_written_once_unless_it_is_overwritten(cluster, fit):
    job_ids = [submit_scoring(cluster, fit, "once", idempotency_key=key) for key in "aab"]
    assert job_ids[0] == job_ids[1]
    first, second = sorted(
        (wait_for_result(cluster, job_id) for job_id in job_ids[1:]), key=lambda x: x["status"]
    )
    assert second["reason"]["code"] == "output_exists"
    cluster.client.delete_job(first["job_id"])
    refusal = cluster.run_command("predict", fit.job_id, "--output-dataset", "once", exit_code=3)
    assert "--overwrite" in refusal.stderr
    check_output(cluster, first, fit, TABLE)
    with pytest.raises(RefusalError, match="no column"):
        cluster.client.predict(fit, output_dataset="once", overwrite=True, keep="absent")
    check_output(cluster, first, fit, TABLE)
    result = cluster.client.predict(fit, output_dataset="once", overwrite=True, where="policy < 5")
    check_output(cluster, result, fit, TABLE[:5])
    wait_for_cleanup(cluster)


def test_directory_that_no_job_wrote_is_never_replaced(cluster, fit):
    (directory := get_output_root(cluster) / "w1/mine").mkdir(parents=True)
    (directory / "notes.txt").write_text("keep")
    with pytest.raises(RefusalError, match="is no output of a job"):
        cluster.client.predict(fit, output_dataset="mine", overwrite=True)
    assert list(get_output_root(cluster).glob("*/mine/*")) == [directory / "notes.txt"]
    wait_for_cleanup(cluster)


@pytest.mark.parametrize(
    ("formula", "options", "message"),
    [
        ("claims ~ C(policy // 11000)", {}, r"has no level 1.*5\.parquet \(1,000 rows\)"),
        ("claims ~ offset(policy / 16)", {}, r"not finite.*5\.parquet"),
        ("claims ~ age", {"where": "age < 0"}, "selects no row"),
        ("claims ~ age", {"keep": ["polcy"]}, "Did you mean 'policy'"),
        ("claims ~ age", {"column": "Age"}, "two columns"),
    ],
)
def test_refused_job_leaves_no_file(cluster, formula, options, message):
    fit = fewround.fit(TABLE[:50], formula)
    with pytest.raises(RefusalError, match=message):
        cluster.client.predict(fit, dataset="claims", output_dataset="refused", **options)
    wait_for_cleanup(cluster, "refused")


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("--output-dataset ../data", "output_dataset"),
        ("--output-dataset .staging", "output_dataset"),
        ("rows.csv --output-dataset a", "INPUT is for a local file"),
        ("--output-dataset a --output a.parquet", "--output is for a local file"),
        ("--output-dataset a --delimiter ;", "--delimiter is for a local file"),
        ("rows.csv --output a.csv --priority 0", "--priority needs --output-dataset"),
        ("--dataset claims", "--dataset needs --output-dataset"),
        ("rows.csv", "pass INPUT and --output"),
    ],
)
def test_contradictory_arguments_are_rejected(cluster, fit, words, message):
    assert message in cluster.run_command("predict", fit.job_id, *words.split(), exit_code=2).stderr


def test_input_may_follow_an_option(cluster, fit, tmp_path):
    path = write_table(TABLE[:3], tmp_path / "rows.parquet")
    assert (
        cluster.run_json("predict", fit.job_id, "--output", tmp_path / "a.csv", path)["row_count"]
        == 3
    )


def test_worker_does_not_start_with_its_output_in_its_data(cluster, tmp_path):
    (tmp_path / "link").symlink_to(cluster.data_root / "w0")
    settings = cluster.create_worker_settings("w0", output_directory="link/scores")
    lines = (f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
    (tmp_path / "worker.toml").write_text("".join(lines))
    process = run_command("worker", "--config", tmp_path / "worker.toml", exit_code=2, timeout=60)
    assert "overlaps data_directory" in process.stderr
