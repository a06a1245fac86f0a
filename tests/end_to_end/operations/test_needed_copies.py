"""What a drain, a retirement, a vacuum and an erasure count as needed."""

import shutil

import pytest
from deltalake import DeltaTable, write_deltalake

from fewround import ClientError, LastCopiesError, vacuum_directory
from fewround.protocol.history import VACUUM_DIRECTORY
from tests.end_to_end.portfolio import write_table
from tests.support.cluster import run_cluster, wait_until
from tests.support.operators import DATASET, FORMULA, MONTH_ROW_COUNT, OUTPUT, Operator, write_file
from tests.support.outputs import get_output_root, submit_scoring, wait_for_result
from tests.support.producers import create_month
from tests.support.table_writers import edit_local_table, read_delta_rows


@pytest.fixture(scope="module")
def running_cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("needed")
    for worker in ("w0", "w1", "w2"):
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as cluster:
        yield cluster


@pytest.fixture
def cluster(running_cluster):
    yield (cluster := running_cluster)
    cluster.recover()
    for name in cluster.client.list_datasets():
        for entry in cluster.client.get_history(name)["snapshots"]:
            for tag in entry["tags"]:
                cluster.client.delete_tag(name, tag)
        cluster.client.delete_dataset(name)
    for worker in cluster.worker_names:
        cluster.client.undo_drain(worker)
        shutil.rmtree(cluster.data_root / worker)
        (cluster.data_root / worker).mkdir()


@pytest.fixture
def operator(cluster):
    """w0 alone has the first snapshot."""
    return Operator(cluster, holders=["w0"])


def replace_months(operator, holders, *months):
    operator.commit_deliveries([operator.write_delivery(month, holders) for month in months])


def get_refused_drain(client, worker):
    with pytest.raises(LastCopiesError) as raised:
        client.drain_worker(worker)
    return raised.value.status


@pytest.mark.parametrize("fault", ["stopped", "unmounted"])
def test_unknown_files_include_those_of_earlier_snapshots(cluster, operator, fault, tmp_path):
    replace_months(operator, ["w1"], 1, 2, 3)
    if fault == "stopped":
        operator.kill_worker("w0")
    else:
        operator.get_directory("w0").rename(tmp_path / "volume")
    assert get_refused_drain(cluster.client, "w0")["last_copies"][DATASET]["block_count"] == 3
    with pytest.raises(ClientError, match="last copy of 3"):
        cluster.client.retire_worker(DATASET, "w0")
    cluster.client.vacuum_dataset(DATASET, 1)
    cluster.client.retire_worker(DATASET, "w0")


def test_stopped_worker_has_the_uncommitted_files_of_its_last_scan(cluster, operator):
    operator.write_delivery(1, ["w1"])
    cluster.client.get_dataset(DATASET)
    operator.kill_worker("w1")
    assert "Start or mount" in cluster.run_command("worker", "drain", "w1", exit_code=3).stdout


def test_files_that_the_producer_has_deleted_refuse_no_drain(cluster, operator):
    replace_months(operator, ["w1"], 1)
    for pattern in ("month=1/*", "_retained/*/month=1/*"):
        for file in operator.get_directory("w0").glob(pattern):
            file.unlink()
    cluster.client.alter_dataset(DATASET, replica_count=1)
    shutil.copytree(operator.get_directory("w0"), operator.get_directory("w2"))
    assert cluster.client.drain_worker("w0")["status"] == "drained"


def test_retirement_outlasts_a_commit_and_a_restart_until_it_is_undone(cluster, operator):
    shutil.copytree(operator.get_directory("w0"), operator.get_directory("w1"))
    cluster.client.retire_worker(DATASET, "w0")
    replace_months(operator, ["w0", "w1"], 1)
    operator.restart_nodes()
    assert cluster.client.get_dataset(DATASET)["members"] == ["w1"]
    assert {copy["target"] for copy in cluster.client.plan_repair(DATASET)["copies"]} == {"w2"}
    get_refused_drain(cluster.client, "w1")
    assert "no longer retired" in cluster.run_command("worker", "drain", "w0", "--undo").stdout
    cluster.client.drain_worker("w1")
    assert cluster.client.get_dataset(DATASET)["members"] == ["w0", "w1"]


def test_drain_covers_undeclared_temporary_and_hidden_files(cluster, operator):
    content, client = operator.versions[1][2], cluster.client
    write_file(file := cluster.data_root / "w1/fire/a.parquet", content)
    assert (
        "No dataset is named fire"
        in cluster.run_command("worker", "drain", "w1", exit_code=3).stdout
    )
    shutil.copytree(file.parent, cluster.data_root / "w2/fire")
    client.drain_worker("w1")
    write_file(file := operator.get_directory("w1") / "month=4/.a.parquet.tmp", content[:99])
    found = get_refused_drain(client, "w1")["last_copies"][DATASET]
    assert found["unknown_paths"] == ["month=4/.a.parquet.tmp"]
    file.unlink()
    write_file(operator.get_directory("w1") / "_retained/pending/month=4/a.parquet", content)
    get_refused_drain(client, "w1")
    operator.copy_planned_files(client.plan_repair)
    client.drain_worker("w1")


def test_drain_succeeds_once_the_output_is_scored_again(cluster, operator):
    operator.score_rows()
    shutil.copytree(operator.get_directory("w0"), operator.get_directory("w1"))
    assert get_refused_drain(cluster.client, "w0")["outputs"] == [OUTPUT]
    operator.score_rows()
    cluster.client.drain_worker("w0")
    shutil.rmtree(get_output_root(cluster) / "w1" / OUTPUT)
    cluster.client.undo_drain("w0")
    cluster.client.drain_worker("w1")


@pytest.mark.parametrize("command", ["drain", "retire"])
def test_worker_that_may_be_stopped_gets_no_scored_rows(cluster, operator, command):
    client = cluster.client
    shutil.copytree(operator.get_directory("w0"), operator.get_directory("w1"))
    client.drain_worker("w0") if command == "drain" else client.retire_worker(DATASET, "w0")
    operator.kill_worker("w1")
    job_id = submit_scoring(cluster, operator.fit, command)
    wait_until(lambda: "get no scored rows: w0" in str(client.get_job(job_id)))
    assert client.fit(DATASET, FORMULA).nobs == operator.fit.nobs
    cluster.recover()
    assert [entry["worker"] for entry in wait_for_result(cluster, job_id)["outputs"]] == ["w1"]
    shutil.rmtree(get_output_root(cluster) / "w1" / command)


@pytest.mark.parametrize(
    "path",
    [
        f"{DATASET}/month=4/a.parquet",
        f"{DATASET}/_deliveries/night/0/staging/0",
        "events/a.csv",
        "events/_spark_metadata/0",
        "claims 2031/a.parquet",
    ],
)
def test_unreadable_file_refuses_a_drain_even_once_it_is_silent(cluster, operator, path):
    write_file(cluster.data_root / "w2" / path, operator.versions[1][2][:99])
    name = path.partition("/")[0]
    assert get_refused_drain(cluster.client, "w2")["last_copies"][name]["unknown_paths"]
    operator.kill_worker("w2")
    assert "An earlier drain" in cluster.run_command("worker", "drain", "w2", exit_code=3).stdout
    cluster.client.undo_drain("w2")
    assert cluster.client.drain_worker("w2")["status"] == "drained"


def test_refusal_for_an_uncommitted_file_outlasts_the_leader(cluster, operator):
    operator.write_delivery(1, ["w1"])
    get_refused_drain(cluster.client, "w1")
    operator.kill_worker("w1")
    cluster.restart(cluster.get_leader())
    wait_until(lambda: cluster.client.get_dataset(DATASET)["silent_workers"] == ["w1"])
    found = get_refused_drain(cluster.client, "w1")["last_copies"][DATASET]
    assert found["uncommitted_paths"] == [operator.versions[1][0]]
    with pytest.raises(ClientError, match="these uncommitted files"):
        cluster.client.retire_worker(DATASET, "w1")
    with pytest.raises(ClientError, match="no scan of worker 'w1'"):
        cluster.client.find_missing_files(DATASET, "w1")


def test_missing_list_keeps_the_uncommitted_file_of_a_silent_worker(cluster, operator):
    path = operator.versions[1][0]
    write_table(create_month("corrected"), operator.get_directory("w1") / path)
    cluster.client.get_dataset(DATASET)
    operator.kill_worker("w1")
    assert [x["path"] for x in cluster.client.find_missing_files(DATASET, "w1")["blocked"]] == [
        path
    ]


def test_erasure_lists_the_files_that_scans_skip(cluster, operator):
    content = operator.versions[1][2]
    replace_months(operator, ["w0"], 1)
    for path in ("_change_data/a.parquet", "_deliveries/n/0/staging/0", "month=1/.a.parquet.tmp"):
        write_file(operator.get_directory("w0") / path, content[:99])
    kept = cluster.client.vacuum_dataset(DATASET, erase="month=1/*")["kept_files"]
    expected = ["_change_data", "_deliveries/n/0/staging", "month=1/.a.parquet.tmp"]
    assert [file["path"] for file in kept] == expected


def test_erasure_covers_a_dataset_that_links_to_a_partition(cluster, operator):
    client, path = cluster.client, operator.versions[1][0]
    (cluster.data_root / "w0/january").symlink_to(operator.get_directory("w0") / "month=1")
    client.create_dataset("january", 1)
    client.commit_dataset("january")
    client.predict(operator.fit, dataset="january", output_dataset="linked")
    client.alter_dataset(DATASET, require_deliveries=False, worker_count=1, replica_count=1)
    client.commit_dataset(DATASET, remove=path, expect_rows=2 * MONTH_ROW_COUNT)
    outcome = client.vacuum_dataset(DATASET, erase=path)
    assert outcome["remaining_files"] == []
    assert outcome["kept_files"] == [{"worker": "w0", "path": path}]
    assert {"worker": "w0", "path": "linked"} in outcome["remaining_outputs"]
    shutil.rmtree(get_output_root(cluster) / "w0/linked")


def test_restored_job_does_not_replace_a_later_output(cluster, operator, tmp_path):
    operator.kill_worker("w0")
    job_id = submit_scoring(cluster, operator.fit, "restored", overwrite=True)
    cluster.back_up_store(tmp_path / "backup.zip")
    cluster.client.cancel_job(job_id)
    cluster.recover()
    later = cluster.client.predict(operator.fit, output_dataset="restored")
    cluster.restore_store(tmp_path / "backup.zip")
    assert wait_for_result(cluster, job_id)["reason"]["code"] == "output_exists"
    directory = get_output_root(cluster) / "w0/restored"
    assert later["job_id"] in (directory / "_manifest.json").read_text()
    shutil.rmtree(directory)


def test_block_vacuum_keeps_the_files_of_a_linked_dataset(cluster, operator):
    client, directory = cluster.client, operator.get_directory("w0")
    (link := directory.with_name("filed")).symlink_to(directory)
    client.create_dataset("filed", 1)
    client.commit_dataset("filed")
    replace_months(operator, ["w0"], 1)
    outcome = client.vacuum_dataset(DATASET, erase="month=1/*")
    assert (outcome["remaining_files"], len(outcome["kept_files"])) == ([], 1)
    assert vacuum_directory(directory, DATASET, client).deleted == []
    assert client.fit("filed", FORMULA, snapshot="latest").nobs == operator.fit.nobs
    client.delete_dataset("filed")
    assert "no dataset 'filed'" in cluster.run_command("block", "vacuum", link, exit_code=1).stderr
    assert len(vacuum_directory(directory, DATASET, client).deleted) == 1


def test_erasure_matches_a_path_or_a_whole_id_up_to_its_parent(cluster, operator):
    client, block_id = cluster.client, operator.versions[1][1]
    replace_months(operator, ["w0"], 1)
    first, parent = operator.snapshots
    replace_months(operator, ["w0"], 1)
    with pytest.raises(ClientError, match="matches no file"):
        client.vacuum_dataset(DATASET, erase=f"*{block_id[2:]}")
    assert client.vacuum_dataset(DATASET, erase=block_id, dry_run=True)["expired"] == [first]
    body = {"erase": ["month=1/*"], "parent": parent}
    outcome = client._send_request("POST", f"/v1/datasets/{DATASET}/vacuum", body)
    assert (outcome["expired"], len(outcome["remaining_files"])) == ([first], 1)


def test_erasure_lists_superseded_and_half_vacuumed_files_and_silent_targets(cluster, operator):
    client, directory = cluster.client, operator.get_directory("w0")
    replace_months(operator, ["w0"], 1, 1)
    target = client.plan_repair(DATASET)["copies"][0]["target"]
    operator.kill_worker(target)
    first, superseded = sorted(x.relative_to(directory) for x in directory.glob("_retained/*/*/*"))
    hidden = f"{VACUUM_DIRECTORY}/_deliveries/{first}"
    write_file(directory / hidden, (directory / first).read_bytes())
    (directory / first).unlink()
    outcome = client.vacuum_dataset(DATASET, erase="month=1/*")
    assert [file["path"] for file in outcome["remaining_files"]] == [hidden, str(superseded)]
    assert outcome["silent_workers"] == [target]
    assert vacuum_directory(directory, DATASET, client, dry_run=True).deleted == [hidden]
    (directory / hidden).unlink()


def test_erasure_accepts_a_path_that_only_a_superseded_delivery_had(cluster, operator):
    operator.policies[4] = {4000}
    replace_months(operator, ["w0"], 4, 4)
    outcome = cluster.client.vacuum_dataset(DATASET, erase="month=4/*")
    assert (outcome["expired"], len(outcome["remaining_files"])) == ([], 1)


def test_erasure_accepts_a_worker_local_location(cluster):
    for worker in ("w0", "w1"):
        write_table(create_month(worker), cluster.data_root / worker / "local/a.parquet")
    cluster.client.create_dataset("local", 2, worker_local_paths=True)
    cluster.client.commit_dataset("local")
    cluster.client.commit_dataset("local", remove="a.parquet", expect_rows=0)
    outcome = cluster.client.vacuum_dataset("local", erase="w1:a.parquet")
    assert outcome["remaining_files"] == [{"worker": "w1", "path": "a.parquet"}]


def test_erasure_keeps_a_delta_file_until_its_deleted_rows_are_purged(cluster):
    client, directory = cluster.client, cluster.data_root / "w0/table"
    write_deltalake(
        directory, create_month("a"), configuration={"delta.enableDeletionVectors": "true"}
    )
    client.create_dataset("table", 1)
    client.commit_dataset("table")
    editor = edit_local_table(directory)
    editor.delete_rows(action := editor.list_live_actions()[0], [7])
    client.commit_dataset("table")
    expected = [{"worker": "w0", "path": action["path"]}]
    outcome = client.vacuum_dataset("table", erase=action["path"])
    assert (outcome["remaining_files"], outcome["kept_files"]) == ([], expected)
    write_deltalake(directory, read_delta_rows(editor.table), mode="overwrite")
    client.commit_dataset("table")
    outcome = client.vacuum_dataset("table", erase=action["path"])
    assert (outcome["remaining_files"], outcome["kept_files"]) == (expected, [])


def test_files_that_a_log_has_removed_are_kept_for_a_later_commit(cluster):
    client, directory = cluster.client, cluster.data_root / "w0/table"
    client.create_dataset("table", 1)
    paths = []
    for version in range(4):
        write_deltalake(directory, create_month(str(version)), mode="overwrite")
        paths += [uri.rpartition("/")[2] for uri in DeltaTable(directory).file_uris()]
        if version < 2:
            client.commit_dataset("table")

    def list_remaining_paths(*globs):
        outcome = client.vacuum_dataset("table", erase=globs)
        return {file["path"] for file in outcome["remaining_files"]}

    assert list_remaining_paths("*") == {paths[0]}
    client.commit_dataset("table", table_versions=3)
    assert list_remaining_paths(paths[0]) == {paths[0]}
    assert list_remaining_paths("*") == set(paths[:3])


@pytest.mark.parametrize("case", ["unreadable log", "diverged replica with an expired log"])
def test_a_log_that_cannot_be_compared_is_a_last_copy(cluster, case):
    source, replica = (cluster.data_root / worker / "table" for worker in ("w0", "w1"))
    for seed in "ab":
        rows = create_month(seed)
        write_deltalake(
            source,
            rows.append_column("part", [[seed] * len(rows)]),
            mode="append",
            partition_by=["part"],
        )
    shutil.copytree(source, replica)
    DeltaTable(source).delete("part = 'a'")
    cluster.client.create_dataset("table", 1)
    cluster.client.commit_dataset("table", table_versions=2)
    if case == "unreadable log":
        (source / f"_delta_log/{3:020}.json").write_text('{"commitInfo":{"time')
    else:
        for days in (1, 2, 3):
            properties = {"delta.logRetentionDuration": f"interval {days} days"}
            DeltaTable(replica).alter.set_table_properties(properties)
        DeltaTable(replica).create_checkpoint()
        for path in sorted(replica.glob("_delta_log/*.json"))[:-1]:
            path.unlink()
    assert "_delta_log" in cluster.run_command("worker", "drain", "w0", exit_code=3).stdout


def test_vacuum_keeps_the_snapshot_of_a_waiting_run(cluster, operator):
    client = cluster.client
    client.create_model("frequency", DATASET, FORMULA)
    replace_months(operator, ["w0"], 1)
    replace_months(operator, ["w0"], 2)
    operator.kill_worker("w0")
    runs = [
        client._send_request("POST", "/v1/runs", {"dataset": DATASET, "snapshot": snapshot})
        for snapshot in operator.snapshots
    ]
    assert client.vacuum_dataset(DATASET, 1, expire_results=True)["expired"] == []
    cluster.recover()
    for run in runs:
        path = f"/v1/runs/{run['run_id']}?wait=10"
        wait_until(lambda path=path: client._send_request("GET", path)["status"] == "finished")
    assert len(client.vacuum_dataset(DATASET, 1, expire_results=True)["expired"]) == 2
    client.delete_model("frequency")


def test_report_omits_the_exposures_of_a_deleted_dataset(cluster, operator, tmp_path):
    cluster.client.delete_dataset(DATASET)
    process = cluster.run_command("report", operator.fit.job_id, "--output", tmp_path / "a.html")
    assert "dataset was deleted" in process.stderr and (tmp_path / "a.html").exists()
