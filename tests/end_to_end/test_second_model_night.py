"""A delayed night of a second model never publishes the rows of a later night."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.end_to_end.portfolio import create_table, write_table
from tests.support.cluster import create_environment, run_cluster

NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"
ROW_COUNT = 3000
COUNTS_ONLY_FILES = pytest.mark.xfail(strict=False, reason="a listed correction hides an addition")


@pytest.mark.parametrize("has_correction", [False, pytest.param(True, marks=COUNTS_ONLY_FILES)])
def test_incremental_night_does_not_take_a_snapshot_of_two_deliveries(tmp_path, has_correction):
    def deliver_file(night):
        write_table(create_table(ROW_COUNT, night), tmp_path / f"data/w0/claims/{night}.parquet")

    def run_night(night):
        environment = create_environment(cluster.configuration_path)
        environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
        options = ["--incremental", "--files=/dev/stdin"]
        return subprocess.run(
            [NIGHTLY_SCRIPT, "claims", "model.toml", "fits", str(night), *options],
            env=environment | {"MAX_RATE_CHANGE": "0.9"},
            input=f"{night}.parquet\n".encode() + (b"1.parquet\n" if has_correction else b""),
            cwd=tmp_path,
        ).returncode

    (tmp_path / "model.toml").write_text('formula = "claims ~ age"\n')
    deliver_file(1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert [run_night(1), run_night(2)] == [0, 3]  # the file of night 2 is late
        deliver_file(2)
        deliver_file(3)
        if has_correction:
            write_table(create_table(ROW_COUNT, 10), tmp_path / "data/w0/claims/1.parquet")
        # This is the commit of the other model's night 3.
        cluster.run_command("dataset", "commit", "claims", "--expect-rows", 3 * ROW_COUNT)
        if run_night(2) != 3:
            assert json.loads((tmp_path / "fits/2.json").read_text())["row_count"] == 2 * ROW_COUNT
