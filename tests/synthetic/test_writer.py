import collections
import os
import subprocess
import sys

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from fewround.synthetic.generator import Population
from fewround.synthetic.layout import plan_files
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows
from fewround.synthetic.settings import Settings
from fewround.synthetic.writer import write_dataset
from tests.support.cluster import run_command

SETTINGS = Settings(
    row_count=6_001, worker_count=3, replica_count=2, file_row_count=700, claim_rate=0.3
)


def read_files(data_root):
    return {path.relative_to(data_root): path.read_bytes() for path in data_root.rglob("*.parquet")}


def list_regions(directory):
    return set(pq.read_table(directory)["region"].to_pylist())


@pytest.mark.parametrize("layout", ["shuffled", "sorted", "region", "hive"])
def test_each_layout_has_every_row_once_and_follows_the_model(tmp_path, layout):
    settings = replace(SETTINGS, row_count=40_001, file_row_count=9_000, layout=layout, size_skew=1)
    summary = write_dataset(tmp_path, settings)
    table = read_pooled_rows(tmp_path, "claims")
    assert summary.row_count == 2 * 40_001
    assert np.array_equal(np.sort(table["policy_id"]), np.arange(1, 40_002))
    truth = Population(settings).compute_coefficients()
    assert fit_pooled(table, truth).measure_drift(truth) < 4


def test_sorted_layout_is_ordered_across_files(tmp_path):
    write_dataset(tmp_path, replace(SETTINGS, replica_count=1, layout="sorted"))
    regions = read_pooled_rows(tmp_path, "claims")["region"].to_pylist()
    assert regions == sorted(regions)


@pytest.mark.parametrize(("worker_count", "region_count"), [(4, 3), (13, 1)])
def test_region_layout_restricts_each_worker(tmp_path, worker_count, region_count):
    settings = replace(SETTINGS, replica_count=1, worker_count=worker_count, layout="region")
    write_dataset(tmp_path, settings)
    regions = [list_regions(directory) for directory in tmp_path.glob("*/claims")]
    assert [len(labels) for labels in regions] == [region_count] * worker_count
    assert len(set().union(*regions)) == 12


def test_worker_effects_separate_the_claim_rates(tmp_path):
    write_dataset(tmp_path, replace(SETTINGS, replica_count=1, worker_count=6, worker_effect=1))
    rates = [pc.mean(pq.read_table(path)["claim_count"]).as_py() for path in tmp_path.glob("*/*")]
    assert max(rates) > 3 * min(rates)


def test_replicas_spread_evenly_over_eight_workers():
    settings = Settings(row_count=800 * 48_000_000, worker_count=800, replica_count=2)
    plans = plan_files(Population(settings))
    peers = collections.Counter(plan.holders[1] for plan in plans if plan.holders[0] == 795)
    assert list(peers.values()) == [6] * 8
    loads = collections.Counter(holder for plan in plans for holder in plan.holders)
    assert set(loads.values()) == {96}


def test_size_skew_gives_zipf_row_counts():
    plans = plan_files(Population(Settings(row_count=110_000, worker_count=3, size_skew=1)))
    assert [plan.row_count for plan in plans] == pytest.approx([60_000, 30_000, 20_000], abs=2)


def test_single_shares_equal_the_whole_dataset(tmp_path):
    write_dataset(tmp_path / "whole", SETTINGS)
    for index in range(3):
        write_dataset(tmp_path / "shares", SETTINGS, index)
        assert len(list((tmp_path / "shares").glob("worker-*"))) == index + 1
    assert read_files(tmp_path / "shares") == read_files(tmp_path / "whole")


def test_processes_write_the_same_files_as_threads(tmp_path, monkeypatch):
    summary = write_dataset(tmp_path / "threads", SETTINGS)
    monkeypatch.setattr("fewround.synthetic.writer.MINIMUM_PROCESS_FILE_COUNT", 1)
    assert write_dataset(tmp_path / "processes", SETTINGS) == summary
    assert read_files(tmp_path / "processes") == read_files(tmp_path / "threads")


def test_files_do_not_depend_on_the_instruction_set(tmp_path):
    features = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    scalar = {"NPY_DISABLE_CPU_FEATURES": " ".join(features), "ARROW_USER_SIMD_LEVEL": "NONE"}
    options = ["--rows=60000", "--workers=1", "--claim-rate=1", "--worker-effect=0.3"]
    for name, environment in (("vector", {}), ("scalar", scalar)):
        command = [sys.executable, "-m", "fewround", "synth", tmp_path / name, *options]
        subprocess.run(command, env=os.environ | environment, check=True, capture_output=True)
    assert read_files(tmp_path / "scalar") == read_files(tmp_path / "vector") != {}


def test_night_adds_files_and_restates_only_claims(tmp_path):
    settings = replace(SETTINGS, replica_count=1, row_count=6_000, file_row_count=30)
    write_dataset(tmp_path, settings)
    before = read_files(tmp_path)
    old_rows = read_pooled_rows(tmp_path, "claims").to_pandas().set_index("policy_id")
    write_dataset(tmp_path, settings, night=1)
    after = read_files(tmp_path)
    entries = (tmp_path / "claims.night-1.txt").read_text().split()
    changed = {xxh3_128_hexdigest(after[path]) for path in after if after[path] != before.get(path)}
    assert len(entries) == 8 and set(entries[::2]) <= changed
    assert len(after.keys() - before.keys()) == 2
    assert sum(after[path] != content for path, content in before.items()) == 2
    rows = read_pooled_rows(tmp_path, "claims").to_pandas().set_index("policy_id")
    assert rows.index.is_unique
    changed = (rows.loc[old_rows.index].astype(str) != old_rows.astype(str)).any()
    assert list(changed[changed].index) == ["claim_count", "claim_amount"]


def test_repeated_call_restores_only_missing_files(tmp_path):
    write_dataset(tmp_path, SETTINGS)
    expected = read_files(tmp_path)
    (tmp_path / next(iter(expected))).unlink()
    assert write_dataset(tmp_path, SETTINGS).file_count == 1
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize("name", ["site/claims/own.parquet", "claims.toml", "claims.truth.json"])
def test_existing_data_is_never_overwritten(tmp_path, name):
    path = tmp_path / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("user data")
    with pytest.raises(FileExistsError, match="another data root"):
        write_dataset(tmp_path, SETTINGS)
    assert [file.read_text() for file in tmp_path.rglob("*") if file.is_file()] == ["user data"]


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--rows=0", "invalid --rows '0': expected an integer of at least 1"),
        ("--rare-share=.2", "invalid --rare-share 0.2: expected a number of at most 0.1"),
        ("--claim-rate=nan", "invalid --claim-rate"),
        ("--dataset=../x", "invalid --dataset"),
        ("--replicas=5", "exceeds the worker count"),
        ("--worker-index=4", "worker index (4)"),
    ],
)
def test_invalid_option_is_a_usage_error(tmp_path, option, message):
    assert message in run_command("synth", tmp_path / "data", option, exit_code=2).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("layout", ["policy-months", "monthly"])
def test_policy_months_are_consecutive_and_follow_the_model(tmp_path, layout):
    settings = replace(SETTINGS, row_count=120_005, file_row_count=40_000, layout=layout)
    write_dataset(tmp_path, settings)
    table = read_pooled_rows(tmp_path, "claims")
    assert len(table) == 120_005
    truth = Population(settings).compute_coefficients()
    assert fit_pooled(table, truth).measure_drift(truth) < 4
    months = np.array(table["month"].to_pylist(), "datetime64[M]").astype(int)
    order = np.lexsort((months, table["policy_id"]))
    is_same_policy = np.diff(table["policy_id"].to_numpy()[order]) == 0
    assert np.all(np.diff(months[order])[is_same_policy] == 1)
    assert 0.88 < is_same_policy.mean() < 0.93
    changes = {
        name: np.mean(np.diff(table[name].to_numpy()[order])[is_same_policy] != 0)
        for name in ("vehicle_value", "credit_score")
    }
    assert 0.01 < changes["vehicle_value"] < 0.02
    assert 0.005 < changes["credit_score"] < 0.02
    if layout == "monthly":
        assert len(list(tmp_path.glob("worker-000/claims/month=*"))) == 24
    else:
        assert np.all(np.diff(order)[is_same_policy] == 1)
