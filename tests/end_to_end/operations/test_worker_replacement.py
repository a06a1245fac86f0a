"""The steps of docs/monitoring.md that replace a worker, with rsync between local directories."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from fewround import ClientError
from tests.coordinator.processes import TABLE, check_result, submit_fit
from tests.end_to_end.portfolio import create_table, write_table
from tests.support.cluster import run_cluster
from tests.support.etcd import find_program
from tests.support.restoration import PAGE, run_documented_steps

NAMES = ["#a", ";b", "-c", " d e ", "f\ng", "h\ti\r", "j\\k", "[l]*?", "é/m n", "$(o)'\""]


def read_files(directory):
    paths = filter(Path.is_file, directory.rglob("*"))
    return {path.relative_to(directory): path.read_bytes() for path in paths}


def assert_is_replicated(cluster):
    description = cluster.client.get_dataset("claims")
    assert description["missing"] == description["under_replicated"] == []
    assert cluster.client.get_status()["under_replicated_counts"] == {"claims": 0}


@pytest.fixture
def cluster(tmp_path):
    """Each of `NAMES` is on w0 and on one other worker."""
    for index, name in enumerate(NAMES):
        for worker in ("w0", f"w{1 + index % 2}"):
            path = tmp_path / "data" / worker / "claims" / f"{name}.parquet"
            write_table(TABLE[index * 1200 : (index + 1) * 1200], path)
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as running:
        yield running


@pytest.mark.parametrize("is_commit_between", [False, True])
def test_an_emptied_worker_gets_its_files_back(cluster, is_commit_between):
    directory = cluster.data_root / "w0" / "claims"
    expected = read_files(directory)
    assert cluster.run_command("dataset", "missing", "claims", "w0").stdout == ""
    cluster.kill("w0")
    shutil.rmtree(directory)
    shutil.rmtree(cluster.get_node("w0").state_directory / "hashes")
    listed = cluster.client.find_missing_files("claims", "w0")["files"]
    assert {file["path"]: file["holder"] for file in listed} == {
        f"{name}.parquet": f"w{1 + index % 2}" for index, name in enumerate(NAMES)
    }
    assert cluster.run_json("dataset", "missing", "claims", "w0")["files"] == listed
    assert cluster.client.find_missing_files("claims", "w1")["files"] == []
    cluster.recover()
    if is_commit_between:
        outcome = cluster.client.commit_dataset("claims", expect_rows=1200 * len(NAMES))
        assert outcome["under_replicated_count"] == len(NAMES)
    run_documented_steps(cluster, "w0", directory)
    assert read_files(directory) == expected
    assert_is_replicated(cluster)
    cluster.kill("w1")
    cluster.kill("w2")
    check_result(cluster, submit_fit(cluster))


def test_a_worker_that_missed_a_correction_of_the_same_size_and_time(cluster):
    old, new = (cluster.data_root / worker / "claims" / "#a.parquet" for worker in ("w0", "w1"))
    cluster.kill("w0")
    new.write_bytes(old.read_bytes().replace(b"parquet-cpp", b"parquet-CPP"))
    os.utime(new, ns=(0, old.stat().st_mtime_ns))
    (block,) = cluster.client.get_dataset("claims")["uncommitted"]
    cluster.client.commit_dataset("claims", files={block["path"]: block["id"]}, incremental=True)
    cluster.recover()
    assert cluster.run_command("dataset", "missing", "claims", "w0", exit_code=1).stdout == ""
    cluster.client.vacuum_dataset("claims", 1)  # `old` was the first snapshot's last copy
    assert cluster.run_command("dataset", "missing", "claims", "w0").stdout == "w1\t#a.parquet\n"
    run_documented_steps(cluster, "w0", old.parent)
    assert old.read_bytes() == new.read_bytes()
    assert_is_replicated(cluster)


def test_remedy_for_a_damaged_copy_keeps_the_intact_one(cluster, tmp_path):
    path = cluster.data_root / "w0" / "claims" / "#a.parquet"
    expected = path.read_bytes()
    path.write_bytes(expected.replace(b"parquet-cpp", b"parquet-CPP"))
    process = cluster.run_command("dataset", "missing", "claims", "w0", exit_code=1)
    assert "may be damaged: move it away" in process.stderr
    path.rename(tmp_path / "damaged")
    run_documented_steps(cluster, "w0", path.parent)
    assert path.read_bytes() == expected
    assert_is_replicated(cluster)


def test_a_block_is_restored_from_its_pieces(cluster):
    directory = cluster.data_root / "w1" / "claims"
    cluster.run_command("block", "split", directory / "#a.parquet", "--dataset-dir", directory)
    for worker in ("w0", "w1"):
        (cluster.data_root / worker / "claims" / "#a.parquet").unlink(missing_ok=True)
    assert len(cluster.client.find_missing_files("claims", "w0")["files"]) == 2
    run_documented_steps(cluster, "w0", cluster.data_root / "w0" / "claims")
    assert_is_replicated(cluster)


def test_lost_files_and_an_unknown_worker_are_errors(cluster):
    for worker in ("w0", "w1"):
        (cluster.data_root / worker / "claims" / "#a.parquet").unlink()
    process = cluster.run_command("dataset", "missing", "claims", "w0", exit_code=1)
    assert process.stdout == "" and "No worker has a copy of:\n  #a.parquet" in process.stderr
    with pytest.raises(ClientError, match="neither a member"):
        cluster.client.find_missing_files("claims", "w9")


def test_linked_directory_stays_a_link(cluster, tmp_path):
    link = cluster.data_root / "w0/claims/é"
    link.symlink_to(link.rename(tmp_path / "volume"))
    (link / "m n.parquet").unlink()
    run_documented_steps(cluster, "w0", link.parent)
    assert link.is_symlink() and (tmp_path / "volume/m n.parquet").exists()


def test_worker_that_missed_the_end_of_a_databricks_job_gets_its_marker(cluster):
    name, directories = (
        "part-00000-tid-7-0a1b-c000.parquet",
        [cluster.data_root / x / "claims" for x in ("w0", "w1")],
    )
    cluster.kill("w0")
    write_table(create_table(100, seed=9), directories[1] / name)
    (directories[1] / "_committed_7").write_text(f'{{"added": ["{name}"], "removed": []}}')
    for directory in directories:
        (directory / "_started_7").touch()
    cluster.client.commit_dataset("claims", expect_rows=len(TABLE) + 100)
    cluster.recover()
    run_documented_steps(cluster, "w0", directories[0])
    assert_is_replicated(cluster)


def test_command_for_a_delta_table_replaces_a_damaged_copy_behind_a_link(tmp_path):
    for directory, content in (("source/year=1", "intact"), ("volume", "broken")):
        (path := tmp_path / directory / "part").parent.mkdir(parents=True)
        path.write_text(content)
        os.utime(path, (1, 1))
    (tmp_path / "target").mkdir()
    (tmp_path / "target/year=1").symlink_to(tmp_path / "volume")
    options = re.search(r"Delta table.*?`rsync ([^`]*)`", PAGE.read_text(), re.S)[1].split()
    command = [find_program("rsync"), *options]
    (tmp_path / "source/log").write_text("intact")
    process = subprocess.run([*command, "source/", "target/"], cwd=tmp_path)
    assert (tmp_path / "target/log").read_text() == "intact"
    if process.returncode:
        subprocess.run([*command, "source/year=1/", "target/year=1/"], cwd=tmp_path, check=True)
    assert (tmp_path / "target/year=1").is_symlink()
    assert path.read_text() == "intact"


def test_a_block_without_a_copy_is_counted_separately(cluster):
    for worker, name in [("w0", NAMES[0]), ("w1", NAMES[0]), ("w0", NAMES[1])]:
        (cluster.data_root / worker / "claims" / f"{name}.parquet").unlink()
    cluster.client.get_dataset("claims")
    status = cluster.client.get_status()
    assert status["under_replicated_counts"] == {"claims": 2}
    assert status["missing_counts"] == {"claims": 1}
    expected = "Blocks of claims without a copy on any worker that answers: 1"
    assert expected in cluster.run_command("status").stdout


def test_a_commit_counts_the_blocks_of_silent_holders_as_missing(cluster):
    assert "missing_count" not in cluster.client.commit_dataset("claims")
    for worker in ("w0", "w1"):
        cluster.kill(worker)
    write_table(create_table(1200, seed=9), cluster.data_root / "w2/claims/new.parquet")
    outcome = cluster.client.commit_dataset("claims", expect_rows=13_200)
    assert (outcome["under_replicated_count"], outcome["missing_count"]) == (11, 5)
    assert cluster.client.get_status()["missing_counts"] == {"claims": 5}
