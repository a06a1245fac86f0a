"""deploy/nightly.sh continues from the output directory and the backup of release 0.4.0."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.compatibility.test_stores import restore_backup
from tests.support.cluster import create_environment, run_cluster
from tests.support.fixtures import FORMAT_3

RECORDED = FORMAT_3.with_name("nights-0.4.0")
NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_night_under_review_is_accepted_or_repeated_and_then_refitted(tmp_path, coordinator_count):
    def run_night(output_directory, night, **variables):
        words = [NIGHTLY_SCRIPT, "claims", RECORDED / "model.toml", output_directory, night]
        subprocess.run([*words, "--expect-rows", "800"], env=environment | variables, check=True)
        return json.loads((output_directory / f"{night}.json").read_bytes())

    reviewed = json.loads((RECORDED / "fits/.2.json").read_bytes())
    data_root = shutil.copytree(RECORDED / "data", tmp_path / "data")
    with run_cluster(data_root, tmp_path / "state", coordinator_count=coordinator_count) as cluster:
        restore_backup(cluster, RECORDED)
        environment = create_environment(cluster.configuration_path)
        environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
        for name, value in (("ACCEPT_JOB", reviewed["job_id"]), ("MAX_RATE_CHANGE", "0.9")):
            output_directory = shutil.copytree(RECORDED / "fits", tmp_path / name)
            second = run_night(output_directory, "2", **{name: value})
            assert second["manifest"]["snapshot"] == reviewed["manifest"]["snapshot"]
            third = run_night(output_directory, "3")
            assert third["manifest"]["refit"]["job_id"] == second["job_id"]
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files
