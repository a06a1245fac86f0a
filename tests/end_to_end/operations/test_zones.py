"""Zones, plans and draining, by the procedures of docs/zones.md and with real rsync."""

import shutil
import subprocess
import urllib.request

import pytest
from deltalake import DeltaTable, write_deltalake

from fewround import ClientError, LastCopiesError
from fewround.cluster.local import start_cluster
from tests.end_to_end.portfolio import (
    FORMULA,
    assert_matches_pooled_fit,
    create_table,
    write_table,
)
from tests.support.cluster import RunningCluster, run_cluster, wait_until
from tests.support.etcd import find_program
from tests.support.plans import make_copies

TABLE = create_table(12_000)
NAMES = ["#a", ";b", "-c", " d e ", "f\ng", "h\ti", "j\\k", "[l]*?", "é/m n", "$(o)'\"", "p", "q"]


def write_files(root, holder_sets, names=NAMES):
    """Give each file 1,000 rows, and the next of `holder_sets`."""
    for index, name in enumerate(names):
        for worker in holder_sets[index % len(holder_sets)]:
            path = root / "data" / worker / "claims" / f"{name}.parquet"
            write_table(TABLE[index * 1000 : (index + 1) * 1000], path)


def run_zones(root, **options):
    return run_cluster(root / "data", root / "state", **{"replica_count": 2} | options)


def add_worker(cluster, name):
    (cluster.data_root / name).mkdir()
    cluster.recover()
    return RunningCluster(cluster.state_directory)


def list_computing_workers(cluster, table=TABLE, **options):
    """Fit, check the estimate, and return the workers that have contributed to it."""
    fit = cluster.client.fit("claims", FORMULA, exposure="exposure", delay_timeout=20, **options)
    assert_matches_pooled_fit(fit.document, table)
    return get_contributors(cluster, fit.job_id)


def get_contributors(cluster, job_id):
    manifest = cluster.run_json("show", job_id)["manifest"]
    return {item["worker"] for entry in manifest["rounds"] for item in entry["contributions"]}


def read_metrics(cluster):
    topology = cluster.local.topology
    headers = {"Authorization": f"Bearer {topology.client_token}"}
    request = urllib.request.Request(f"{topology.coordinator_urls[0]}/metrics", headers=headers)
    with urllib.request.urlopen(request) as response:
        return response.read().decode().splitlines()


def assert_is_repaired(cluster):
    description = cluster.client.get_dataset("claims")
    assert description["missing"] == description["under_replicated"] == []
    assert description["single_zone"] == description["uncommitted"] == []
    plan = cluster.client.plan_repair("claims")
    assert plan["copies"] == plan["unplanned"] == []


def test_repair_lets_a_dataset_survive_one_zone_and_then_a_second(tmp_path):
    write_files(tmp_path, [("w0", "w3"), ("w1", "w2"), ("w4", "w5")])
    with run_zones(tmp_path, zone_count=3) as cluster:
        assert cluster.client.get_status()["single_zone_counts"] == {"claims": 4}
        assert "loss of a zone: 4" in cluster.run_command("status").stdout
        assert "loss of a zone: 4" in cluster.run_command("dataset", "commit", "claims").stdout
        assert "In fewer than two zones" in cluster.run_command("dataset", "show", "claims").stdout
        assert 'fewround_single_zone_blocks{dataset="claims"} 4.0' in read_metrics(cluster)
        printed = cluster.run_command("dataset", "repair", "claims", "--plan").stdout
        assert [len(line.split("\t")) for line in printed.splitlines()] == [3] * 4
        make_copies(cluster, "repair")
        assert_is_repaired(cluster)

        for worker in ("w0", "w3"):
            cluster.kill(worker)
        list_computing_workers(cluster)
        assert "zone zone-1: 0 of 2 ready" in cluster.run_command("status").stdout
        assert 'fewround_zone_workers{state="missing",zone="zone-1"} 2.0' in read_metrics(cluster)
        wait_until(lambda: cluster.client.get_status()["single_zone_counts"] == {"claims": 4})
        make_copies(cluster, "repair")
        assert_is_repaired(cluster)
        for worker in ("w0", "w3"):
            cluster.run_command("dataset", "retire", "claims", worker)
        assert cluster.client.commit_dataset("claims")["single_zone_count"] == 0
        for worker in ("w1", "w4"):
            cluster.kill(worker)
        assert list_computing_workers(cluster) <= {"w2", "w5"}


def test_zones_and_draining_survive_a_failover(tmp_path):
    find_program("etcd")
    write_files(tmp_path, [("w0", "w1"), ("w1", "w2"), ("w2", "w3"), ("w3", "w1")])
    with run_zones(tmp_path, zone_count=3, coordinator_count=3) as cluster:
        assert "w2" in list_computing_workers(cluster)
        assert cluster.client.drain_worker("w2")["status"] == "drained"
        assert "w2" not in list_computing_workers(cluster)
        cluster.kill("w0")
        cluster.kill(cluster.get_leader())
        assert list_computing_workers(cluster) == {"w1", "w3"}
        workers = cluster.client.get_status()["workers"]
        assert [(x["zone"], x["state"], x["is_draining"]) for x in workers] == [
            ("zone-1", "missing", False),
            ("zone-2", "ready", False),
            ("zone-3", "ready", True),
            ("zone-1", "ready", False),
        ]
        assert "draining: w2" in cluster.run_command("status").stdout
        cluster.run_command("worker", "drain", "w2", "--undo")
        assert "w2" in list_computing_workers(cluster)


def test_a_night_is_committed_and_refitted_without_a_drained_worker(tmp_path):
    holder_sets = [("w0", "w1"), ("w1", "w2"), ("w2", "w0")]
    write_files(tmp_path, holder_sets, NAMES[:9])
    with run_zones(tmp_path, zone_count=3) as cluster:
        fit = cluster.client.fit("claims", FORMULA, exposure="exposure")
        cluster.client.drain_worker("w1")
        write_files(tmp_path, holder_sets)
        document = cluster.client.refit(fit, commit=True, allow_repeats="*").document
        assert_matches_pooled_fit(document, TABLE)
        assert document["commit"]["single_zone_count"] == 0
        assert get_contributors(cluster, document["job_id"]) == {"w0", "w2"}


def test_an_added_worker_gets_its_share(tmp_path):
    write_files(tmp_path, [("w0", "w1")])
    with run_zones(tmp_path, zone_count=2) as first:
        cluster = add_worker(first, "a-new")
        zones = [worker["zone"] for worker in cluster.client.get_status()["workers"]]
        assert zones == ["zone-1", "zone-1", "zone-2"]
        plan = make_copies(cluster, "rebalance")
        assert [(x["source"], x["target"]) for x in plan["copies"]] == [("w0", "a-new")] * 8
        assert cluster.client.plan_rebalance("claims")["copies"] == []
        assert list_computing_workers(cluster) == {"a-new", "w0", "w1"}
        assert cluster.client.commit_dataset("claims")["status"] == "unchanged"
        words = "dataset", "rebalance", "claims", "--plan", "--output-dir", tmp_path / "plan"
        assert "not empty" in cluster.run_command(*words, exit_code=2).stderr

        start_cluster(cluster.data_root, cluster.state_directory, zone_count=1)
        assert cluster.client.commit_dataset("claims")["single_zone_count"] == 12


@pytest.mark.parametrize("has_local_paths", [False, True])
def test_a_worker_with_last_copies_is_drained_and_retired(tmp_path, has_local_paths):
    for index, name in enumerate(NAMES):
        path = f"{NAMES[index // 2] if has_local_paths else name}.parquet"
        write_table(TABLE[index * 1000 :][:1000], tmp_path / f"data/w{index % 2}/claims" / path)
    with run_zones(tmp_path, replica_count=1, worker_local_paths=has_local_paths) as cluster:
        refusal = cluster.run_command("dataset", "retire", "claims", "w1", exit_code=3)
        assert "last copy of 6" in refusal.stderr
        assert (
            "dataset repair claims"
            in cluster.run_command("worker", "drain", "w1", exit_code=3).stdout
        )
        assert list_computing_workers(cluster) == {"w0", "w1"}
        with pytest.raises(LastCopiesError) as raised:
            cluster.client.drain_worker("w1")
        assert raised.value.status["last_copies"]["claims"]["block_count"] == 6
        make_copies(cluster, "repair")
        cluster.run_command("worker", "drain", "w1")
        assert list_computing_workers(cluster) == {"w0"}
        with pytest.raises(LastCopiesError):
            cluster.client.drain_worker("w0")
        assert list_computing_workers(cluster)  # even if all workers are draining
        cluster.client.undo_drain("w0")
        cluster.kill("w1")
        cluster.run_command("dataset", "retire", "claims", "w1")
        assert cluster.client.commit_dataset("claims")["row_count"] == len(TABLE)
        assert list_computing_workers(cluster) == {"w0"}
        with pytest.raises(ClientError, match="Did you mean"):
            cluster.client.drain_worker("w00")


def test_a_replaced_worker_hands_over_the_files_of_an_earlier_snapshot(tmp_path):
    write_files(tmp_path, [("w0",), ("w1",)], NAMES[:4])
    with run_zones(tmp_path, replica_count=1) as first:
        snapshot = first.client.get_dataset("claims")["snapshot"]
        first.client.commit_dataset("claims", remove=";b.parquet", expect_rows=3000)
        cluster = add_worker(first, "w2")
        cluster.run_command("worker", "drain", "w1", exit_code=3)
        assert len(make_copies(cluster, "repair")["copies"]) == 2
        cluster.run_command("worker", "drain", "w1")
        cluster.kill("w1")
        cluster.run_command("dataset", "retire", "claims", "w1")
        assert cluster.client.commit_dataset("claims")["status"] == "unchanged"
        list_computing_workers(cluster, TABLE[:4000], snapshot=snapshot)


def test_a_retired_worker_that_still_runs_is_not_counted_on(tmp_path):
    write_files(tmp_path, [("w0", "w1")], NAMES[:2])
    with run_zones(tmp_path) as cluster:
        cluster.client.retire_worker("claims", "w0")
        cluster.run_command("dataset", "retire", "claims", "w1", exit_code=3)
        cluster.kill("w0")
        cluster.kill("w1")
        refusal = cluster.run_command("dataset", "retire", "claims", "w1", exit_code=3)
        assert "may have the last copy of 2" in refusal.stderr
        assert (
            cluster.run_json("dataset", "retire", "claims", "w1", "--allow-loss")["members"] == []
        )


def test_a_delta_table_is_copied_with_its_log(tmp_path):
    source = tmp_path / "data/w0/claims"
    write_deltalake(source, TABLE[:6000], partition_by=["region"])
    for worker in ("w1", "w2"):
        (tmp_path / "data" / worker).mkdir()
    shutil.copytree(source, tmp_path / "data/w1/claims")
    with run_zones(tmp_path, zone_count=3) as cluster:
        write_deltalake(source, TABLE[6000:], mode="append")
        assert cluster.client.commit_dataset("claims", allow_repeats="*")["single_zone_count"] == 4
        cluster.run_command("worker", "drain", "w0", exit_code=3)
        plan = make_copies(cluster, "repair")
        assert [(x["source"], x["target"], x["path"]) for x in plan["copies"]] == [
            ("w0", "w1", "."),
            ("w0", "w2", "."),
        ]
        assert_is_repaired(cluster)
        cluster.run_command("worker", "drain", "w0")
        cluster.kill("w0")
        cluster.kill("w1")
        assert list_computing_workers(cluster) == {"w2"}


def test_a_table_is_not_mixed_with_the_log_of_a_replica_that_ran_its_own_vacuum(tmp_path):
    source, replica = (tmp_path / "data" / worker / "claims" for worker in ("w0", "w1"))
    write_deltalake(source, TABLE[:3000], partition_by=["region"])
    DeltaTable(source).delete("region = 'east'")
    shutil.copytree(source, replica)
    with run_zones(tmp_path) as cluster:
        DeltaTable(replica).vacuum(0, dry_run=False, enforce_retention_duration=False)
        for start in (3000, 6000, 9000):
            write_deltalake(source, TABLE[start : start + 3000], mode="append")
        cluster.client.commit_dataset("claims", tables={"": "w0"}, allow_repeats="*")
        plan = make_copies(cluster, "repair", exit_code=1)
        assert (plan["copies"], {x["cause"] for x in plan["unplanned"]}) == ([], {"other_files"})
        replica.rename(tmp_path / "outdated")
        make_copies(cluster, "repair")
        assert len(DeltaTable(replica).file_uris()) == len(DeltaTable(source).file_uris())
        assert_is_repaired(cluster)
        cluster.run_command("worker", "drain", "w0")


@pytest.mark.parametrize("case", ["uncommitted delete", "replica without a log"])
def test_the_last_copy_of_a_log_refuses_a_drain_until_it_is_copied(tmp_path, case):
    source, replica = (tmp_path / "data" / worker / "claims" for worker in ("w0", "w1"))
    write_deltalake(source, TABLE, partition_by=["region"])
    shutil.copytree(source, replica)
    with run_zones(tmp_path, replica_count=1) as cluster:
        if case == "uncommitted delete":
            DeltaTable(source).delete("region = 'east'")
        else:
            shutil.rmtree(replica / "_delta_log")
        assert "_delta_log" in cluster.run_command("worker", "drain", "w0", exit_code=3).stdout
        make_copies(cluster, "repair")
        cluster.run_command("worker", "drain", "w0")
        cluster.kill("w0")
        cluster.run_command("dataset", "retire", "claims", "w0")
        east_count = TABLE["region"].to_pylist().count("east")
        row_count = len(TABLE) - east_count * (case == "uncommitted delete")
        assert cluster.client.commit_dataset("claims")["row_count"] == row_count


def test_a_log_that_a_copy_has_joined_from_two_histories_continues_neither(tmp_path):
    source, replica = (tmp_path / "data" / worker / "claims" for worker in ("w0", "w1"))
    write_deltalake(source, TABLE[:3000], partition_by=["region"])
    DeltaTable(source).delete("region = 'east'")
    shutil.copytree(source, replica)
    with run_zones(tmp_path) as cluster:
        for start in (3000, 5000, 7000):
            write_deltalake(source, TABLE[start : start + 2000], mode="append")
        cluster.client.commit_dataset("claims", allow_repeats="*")
        DeltaTable(replica).vacuum(0, dry_run=False, enforce_retention_duration=False)
        subprocess.run(
            [find_program("rsync"), "-a", "--ignore-existing", f"{source}/", replica], check=True
        )
        assert "_delta_log" in cluster.run_command("worker", "drain", "w0", exit_code=3).stdout
        cluster.kill("w0")
        cluster.client.retire_worker("claims", "w0", allow_loss=True)
        write_deltalake(replica, TABLE[9000:], mode="append")
        assert (
            "table_conflict"
            in cluster.run_command("dataset", "commit", "claims", exit_code=3).stdout
        )
