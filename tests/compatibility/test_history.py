"""The history of a dataset that an earlier release has committed."""

import shutil

import pytest

from tests.support.cluster import run_cluster
from tests.support.fixtures import FORMAT_1, FORMAT_4, FORMAT_5, read_result


@pytest.mark.parametrize("directory", [FORMAT_1, FORMAT_4, FORMAT_5], ids=lambda path: path.name)
def test_results_keep_their_bytes_through_a_vacuum_a_deletion_and_a_restore(directory, tmp_path):
    for name in ("state", "data"):
        shutil.copytree(directory / name, tmp_path / name)
    paths = sorted((directory / "results").iterdir())
    job_ids = [read_result(path.stem, directory)["job_id"] for path in paths]
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client = cluster.client
        contents = list(map(client.wait, job_ids))
        for job in client.get_status()["jobs"]:
            client.cancel_job(job["job_id"])
        latest, *earlier = client.get_history("claims")["snapshots"]
        for entry in (latest, *earlier):
            files = client.list_files("claims", entry["snapshot"])["files"]
            assert sum(file["row_count"] for file in files) == entry["row_count"]
        assert len(client.vacuum_dataset("claims", 1)["expired"]) == len(earlier) > 0
        changes = client.diff_snapshots("claims", earlier[-1]["snapshot"])["changes"]
        states = client.classify_blocks("claims", [change["id"] for change in changes])
        assert changes and states == {
            change["id"]: "expired" if change["kind"] == "removed" else "needed"
            for change in changes
        }

        hashes = {file["path"]: file["id"] for file in client.list_files("claims")["files"]}
        client.delete_dataset("claims")
        options = "--config", cluster.state_directory / "coordinator.toml"
        cluster.run_command("store", "backup", tmp_path / "backup.zip", *options)
        cluster.kill("coordinator-1")
        cluster.run_command("store", "restore", tmp_path / "backup.zip", "--overwrite", *options)
        cluster.recover()  # it declares the dataset again
        outcome = client.commit_dataset("claims", files=hashes)
        assert (outcome["previous_snapshot"], outcome["row_count"]) == (None, latest["row_count"])
        assert list(map(client.wait, job_ids)) == contents
