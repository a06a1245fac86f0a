"""Known issues: variants of limits, nights and ordered partitions."""

import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest

from tests.support.cluster import create_environment, run_cluster
from tests.support.fits import create_policies

NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"


def mark_open(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=False, reason=reason), id="trigger")


def mark_control(value):
    return pytest.param(value, id="control")


def write_frame(frame, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    frame.to_parquet(path)


@pytest.mark.parametrize(
    "prefixes", [mark_control(["w0:", "w1:"]), mark_open([""], "One line lists several files")]
)
def test_second_model_publishes_a_night_of_worker_local_paths(tmp_path, prefixes):
    def run_night(model, night):
        environment = create_environment(cluster.configuration_path)
        environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
        options = ["--incremental", "--files=/dev/stdin"]
        return subprocess.run(
            [NIGHTLY_SCRIPT, "local", "model.toml", model, str(night), *options],
            env=environment | {"MAX_RATE_CHANGE": "0.9"},
            input="".join(f"{prefix}{night}.parquet\n" for prefix in prefixes).encode(),
            cwd=tmp_path,
        ).returncode

    def deliver_files(night):
        for index in range(2):
            path = tmp_path / f"data/w{index}/local/{night}.parquet"
            write_frame(create_policies(3000, seed=10 * night + index), path)

    (tmp_path / "model.toml").write_text('formula = "claims ~ age"\n')
    for index in range(2):
        path = tmp_path / f"data/w{index}/other/{index}.parquet"
        write_frame(create_policies(100, seed=index), path)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        deliver_files(1)
        cluster.run_command("dataset", "create", "local", "--workers", 2, "--worker-local-paths")
        assert [run_night("first", 1), run_night("second", 1)] == [0, 0]
        deliver_files(2)
        cluster.run_command("dataset", "commit", "local", "--expect-rows", 12_000)
        assert run_night("second", 2) == 0


@pytest.mark.parametrize(
    "is_ordered", [mark_control(False), mark_open(True, "Padded digits have an unstored order")]
)
def test_partition_of_calendar_months_is_compared(tmp_path, is_ordered):
    months = [f"{month:02}" for month in range(1, 13)]
    frame = create_policies(3000).assign(period=pd.Categorical(months * 250, months, is_ordered))
    frame.to_parquet(tmp_path / "data/w0/claims", partition_cols=["period"], index=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", "claims ~ age", where="period >= '07'")
    assert fit.result.row_count == 1500
