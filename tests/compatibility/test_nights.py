"""deploy/nightly.sh continues from the output directories and the backups of earlier releases."""

import json
import shutil

import pytest

from tests.support.cluster import run_cluster
from tests.support.fixtures import FORMAT_3
from tests.support.nights import run_script


@pytest.fixture(params=[("0.4.0", 1), ("0.4.0", 3), ("0.5.0", 1), ("0.5.0", 3)], ids=str)
def recorded(request, tmp_path):
    """A cluster with the store of a release, in which night 1 is published and 2 is held."""
    release, coordinator_count = request.param
    directory = shutil.copytree(FORMAT_3.with_name(f"nights-{release}"), tmp_path / "recorded")
    options = {"coordinator_count": coordinator_count}
    with run_cluster(directory / "data", tmp_path / "state", **options) as cluster:
        cluster.restore_store(directory / "backup.zip")
        yield RecordedNights(cluster, directory)
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files


class RecordedNights:
    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.first, self.held = (self.read_file("fits", name) for name in ("1.json", ".2.json"))

    def read_file(self, model, name):
        return (self.directory / model / name).read_bytes()

    def copy_directory(self, model):
        return shutil.copytree(self.directory / "fits", self.directory / model)

    def run_night(self, model, night, *options, exit_code=0, **variables):
        words = ["claims", "model.toml", model, night, *(options or ["--expect-rows", 800])]
        process = run_script(self.cluster, words, variables, cwd=self.directory)
        assert process.returncode == exit_code, process.stderr
        assert self.read_file(model, "1.json") == self.first
        return process.stderr if exit_code else json.loads(self.read_file(model, f"{night}.json"))

    def accept_night(self, model, night, **variables):
        """The imported hold stops the night, although it is within its new limits."""
        assert "within its limits" in self.run_night(model, night, exit_code=3, **variables)
        job_id = json.loads(self.read_file(model, f".{night}.json"))["job_id"]
        return self.run_night(model, night, ACCEPT_JOB=job_id, **variables)


def test_night_under_review_is_accepted_or_repeated_and_then_refitted(recorded):
    first, held = json.loads(recorded.first), json.loads(recorded.held)
    for name, value in (("MAX_RATE_CHANGE", "0.9"), ("ACCEPT_JOB", held["job_id"])):
        recorded.copy_directory(name)
        publish_night = recorded.run_night if name == "ACCEPT_JOB" else recorded.accept_night
        second = publish_night(name, 2, **{name: value})
        assert second["manifest"]["snapshot"] == held["manifest"]["snapshot"]
        assert second["manifest"]["refit"]["job_id"] == first["job_id"]
        assert recorded.run_night(name, 3)["manifest"]["refit"]["job_id"] == second["job_id"]
    assert recorded.read_file("ACCEPT_JOB", "2.json") == recorded.held


def test_night_under_review_holds_the_next_one(recorded):
    variables = {"MAX_RATE_CHANGE": "0.9", "MODEL_NAME": "frequency"}
    assert "changes of delivery" in recorded.run_night("fits", 3, exit_code=3, **variables)
    client = recorded.cluster.client
    documents = [client.download_model_result("frequency", name) for name in "12"]
    assert documents == [recorded.first, recorded.held]
    recorded.cluster.back_up_store(recorded.directory / "new.zip")
    recorded.cluster.restore_store(recorded.directory / "new.zip")
    assert client.download_model_result("frequency", "2") == recorded.held
    client.accept_job(json.loads(recorded.held)["job_id"])
    recorded.run_night("fits", 3, **variables)


def test_interrupted_night_keeps_its_commit(recorded):
    (recorded.directory / "fits/.2.json").unlink()
    removal = "--expect-rows=400", "--remove=day-2.parquet"
    recorded.cluster.run_command("dataset", "commit", "claims", *removal)
    assert recorded.run_night("fits", 2, MAX_RATE_CHANGE="0.9")["row_count"] == 800


def test_correction_follows_the_night_under_review(recorded):
    options = "--expect-rows=400", "--remove=day-2.parquet", "--idempotency-key=fix"
    assert recorded.run_night("fits", 2, *options)["row_count"] == 400


def test_changed_model_file_or_design_is_fitted_anew(recorded):
    variables = {"MAX_RATE_CHANGE": "0.9"}
    recorded.copy_directory("design")
    assert (
        "refit"
        in recorded.accept_night("design", 2, DESIGN_FROM="fits/1.json", **variables)["manifest"]
    )
    path = recorded.directory / "model.toml"
    path.write_text(path.read_text().replace("vehicle_age", "log(1 + vehicle_age)"))
    recorded.run_night("fits", 2, exit_code=3, **variables)  # another model ends no hold
    job_id = json.loads(recorded.read_file("fits", ".2.json"))["job_id"]
    result = recorded.run_night("fits", 2, ACCEPT_JOB=job_id, **variables)
    assert result["changes"]["previous_job_id"] == json.loads(recorded.first)["job_id"]
