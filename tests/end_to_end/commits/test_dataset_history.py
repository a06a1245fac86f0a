"""A dataset's history, tags, reverts, vacuums, settings and deletion."""

import shutil
from types import SimpleNamespace

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround import ClientError, RefusalError, vacuum_directory
from tests.support.cluster import run_cluster, wait_until
from tests.support.producers import FORMULA, MONTH_ROW_COUNT, Producer, create_month


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("history")
    for worker in ("worker-1", "worker-2"):
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as cluster:
        yield cluster


@pytest.fixture
def producer(cluster, request):
    return Producer(cluster, request.node.name)


def vacuum_blocks(cluster, producer, *words):
    return cluster.run_json(
        "block", "vacuum", producer.directory, "--dataset", producer.dataset, *words
    )


def restart_coordinator(cluster):
    cluster.restart("coordinator-1")
    cluster.recover()


def test_history_files_and_diff(cluster, producer):
    client, name = cluster.client, producer.dataset
    first = producer.commit_delivery("n1", 1, 2)
    paths = [producer.write_delivery("n2", 3), producer.write_delivery("n3", 1)]
    second = client.commit_dataset(name, delivery=paths)["snapshot"]
    entries = cluster.run_json("dataset", "history", name)["snapshots"]
    assert [(e["snapshot"], e["deliveries"], e["superseded"]) for e in entries] == [
        (second, ["n3"], ["n2"]),
        (first, ["n1"], []),
    ]
    files = cluster.run_json("dataset", "files", name, "--snapshot", "n1")["files"]
    assert [(f["path"][:7], f["row_count"]) for f in files] == [
        ("month=1", 2000),
        ("month=2", 2000),
    ]
    changes = cluster.run_json("dataset", "diff", name)["changes"]
    assert sorted((c["path"][:7], c["kind"]) for c in changes) == [
        ("month=1", "added"),
        ("month=1", "removed"),
        ("month=3", "added"),
    ]
    assert (
        "1 added, 2 removed (-2,000 rows)"
        in cluster.run_command("dataset", "diff", name, "n3", "n1").stdout
    )
    assert len(client.diff_snapshots(name, new="n1")["changes"]) == 2


def test_diff_shows_replacements_renames_and_types(cluster, producer, tmp_path):
    name, directory = producer.dataset, producer.directory
    directory.mkdir()

    def commit_directory(*words):
        path = tmp_path / "night.jsonl"
        cluster.run_command(
            "delivery", "create", directory, "--dataset", name, "--full", "--output", path, *words
        )
        cluster.client.commit_dataset(name, delivery=path)

    for seed in "ab":
        pq.write_table(create_month(seed), directory / f"{seed}.parquet")
    commit_directory("--name", "n1")
    pq.write_table(create_month("c").slice(0, 10), directory / "a.parquet")
    (directory / "b.parquet").rename(directory / "c.parquet")
    commit_directory("--name", "n2", "--previous", "n1", "--column-type", "claims=text")
    assert cluster.run_command("dataset", "diff", name).stdout.splitlines()[:3] == [
        "replaced   a.parquet (10 rows, before 2,000)",
        "renamed    c.parquet (2,000 rows, from b.parquet)",
        "column     claims: number -> text",
    ]


def test_a_tag_never_moves_and_shadows_no_name(cluster, producer):
    client, name = cluster.client, producer.dataset
    first, _ = producer.commit_delivery("n1", 1), producer.commit_delivery("n2", 2)
    for _ in range(2):
        assert client.tag_snapshot(name, "Q1 é?", "n1")["snapshot"] == first
    for tag, cause in (("Q1 é?", "--delete"), ("n1", "has a meaning"), ("latest", "has a meaning")):
        with pytest.raises(ClientError, match=cause):
            client.tag_snapshot(name, tag)
    assert client.fit(name, FORMULA, snapshot="Q1 é?").nobs == MONTH_ROW_COUNT
    client.tag_snapshot(name, "n3")
    delivery = producer.write_delivery("n3", 3)
    with pytest.raises(ClientError, match="is a tag"):
        client.commit_dataset(name, delivery=delivery)
    assert len(producer.list_block_ids("n3")) == 2
    for tag in ("n3", "Q1 é?"):
        cluster.run_command("dataset", "tag", name, tag, "--delete")
    client.commit_dataset(name, delivery=delivery)
    assert len(producer.list_block_ids("n3")) == 3
    with pytest.raises(ClientError, match="has no tag"):
        client.delete_tag(name, "n3")


def test_a_revert_restores_the_files_and_keeps_later_deliveries(cluster, producer):
    client, name = cluster.client, producer.dataset
    for delivery, months in (("n1", [1]), ("bad", [1, 2]), ("n3", [3])):
        producer.commit_delivery(delivery, *months)
    expected = producer.list_block_ids("n1") | (
        producer.list_block_ids() - producer.list_block_ids("bad")
    )
    assert cluster.run_json("dataset", "revert", name, "bad", "--dry-run")["status"] == "dry_run"
    outcome = cluster.run_json("dataset", "revert", name, "bad")
    assert (outcome["delivery"], producer.list_block_ids()) == ("revert-bad", expected)
    assert client.fit(name, FORMULA, snapshot="revert-bad").nobs == 2 * MONTH_ROW_COUNT
    producer.commit_delivery("n4", 1, 2)  # the producer's chain continues
    assert client.fit(name, FORMULA).nobs == 3 * MONTH_ROW_COUNT
    assert client.revert_delivery(name, "bad")["snapshot"] == outcome["snapshot"]
    with pytest.raises(ClientError, match="already undone"):
        client.revert_delivery(name, "bad", name="again")


def test_each_refused_revert_has_a_remedy(cluster, producer):
    client, name = cluster.client, producer.dataset
    for delivery, months in (("n1", [1]), ("n2", [1]), ("n3", [1]), ("empty", [])):
        producer.commit_delivery(delivery, *months)
    paths = [producer.write_delivery("n4", 4), producer.write_delivery("n5", 5)]
    backlog = client.commit_dataset(name, delivery=paths)["snapshot"]
    for delivery, cause in {
        "n1": "is the first",
        "n2": "Revert those deliveries first",
        "empty": "changed no file",
        "n4": backlog,
        "n5": backlog,
        "latest": "Name the delivery",
    }.items():
        with pytest.raises(ClientError, match=cause):
            client.revert_delivery(name, delivery)
    for delivery in (backlog, "n3", "n2"):
        client.revert_delivery(name, delivery)
    assert producer.list_block_ids() == producer.list_block_ids("n1")


def test_a_delta_table_is_reverted_by_its_log(cluster, producer):
    client, name = cluster.client, producer.dataset
    for delivery in ("n1", "bad"):
        write_deltalake(producer.directory, create_month(delivery), mode="overwrite")
        client.commit_dataset(name, delivery_name=delivery)
    with pytest.raises(ClientError, match="RESTORE"):
        client.revert_delivery(name, "bad")
    DeltaTable(producer.directory).restore(0)
    words = "dataset", "commit", name, "--table", "worker-1", "--table-version", 2
    assert ": version 2" in cluster.run_command(*words).stdout
    assert producer.list_block_ids() == producer.list_block_ids("n1")


def test_an_erasure_lists_the_copies_that_block_vacuum_leaves(cluster, producer):
    client, name = cluster.client, producer.dataset
    producer.commit_delivery("n1", 1)
    content = min(producer.directory.glob("month=1/*.parquet")).read_bytes()
    producer.commit_delivery("n2", 1, 2)
    (copy := producer.directory / "month=1/copy.parquet").write_bytes(content)
    expected = {"worker": producer.directory.parent.name, "path": "month=1/copy.parquet"}
    before = client.vacuum_dataset(name, erase="month=1/*")["remaining_files"]
    assert expected in before and any(x["path"].startswith("_retained/") for x in before)
    vacuum_blocks(cluster, producer)
    outcome = client.vacuum_dataset(name, erase="month=1/*")
    assert (outcome["remaining_files"], outcome["silent_workers"]) == ([expected], [])
    words = "dataset", "vacuum", name, "--erase", "month=1/*"
    assert "month=1/copy.parquet" in cluster.run_command(*words).stdout
    copy.unlink()
    assert client.vacuum_dataset(name, erase="month=1/*")["remaining_files"] == []


def test_a_tagged_fit_is_recomputed_until_an_erasure(cluster, producer, tmp_path):
    client, name = cluster.client, producer.dataset
    snapshots = [producer.commit_delivery(f"n{night}", 1, night) for night in (2, 3, 4, 5)]
    fit = client.fit(name, FORMULA, snapshot="n3")
    client.tag_snapshot(name, "filed", "n3")
    expected = [snapshots[0], snapshots[2]]
    assert client.vacuum_dataset(name, 1, dry_run=True)["expired"] == expected
    assert vacuum_blocks(cluster, producer)["deleted"] == []
    outcome = cluster.run_json("dataset", "vacuum", name, "--keep", 1)
    assert (outcome["expired"], outcome["kept"]) == (expected, {snapshots[1]: ["tag filed"]})
    restart_coordinator(cluster)
    assert len(vacuum_blocks(cluster, producer, "--dry-run")["deleted"]) == 2
    assert len(vacuum_blocks(cluster, producer)["deleted"]) == 2
    assert producer.list_retained_names() == ["n4"]
    cluster.run_command("verify", fit.job_id, "--recompute")
    with pytest.raises(RefusalError, match="has expired") as refusal:
        client.fit(name, FORMULA, snapshot="n2")
    assert refusal.value.reason.code == "expired_snapshot"
    for call in (
        lambda: client.tag_snapshot(name, "late", "n2"),
        lambda: client.revert_delivery(name, "n5"),
    ):
        with pytest.raises(ClientError, match="has expired"):
            call()

    for glob, cause in (("month=2/*", "First commit a delivery"), ("month=9/*", "matches no file")):
        with pytest.raises(ClientError, match=cause):
            client.vacuum_dataset(name, erase=glob)
    outcome = cluster.run_json("dataset", "vacuum", name, "--erase", "month=1/*")
    assert outcome["overridden"] == {snapshots[1]: ["tag filed"]}
    vacuum_blocks(cluster, producer)
    assert producer.list_retained_names() == []
    assert (
        "has expired"
        in cluster.run_command("verify", fit.job_id, "--recompute", exit_code=3).stderr
    )
    assert client.get_fit(fit.job_id).document == fit.document
    for command in ("report", "tables"):
        cluster.run_command(command, fit.job_id, "--output", tmp_path / command)
    assert client.refit(fit).nobs == 5 * MONTH_ROW_COUNT


def test_a_published_fit_is_recomputed_after_a_vacuum(cluster, producer):
    client, name = cluster.client, producer.dataset
    client.create_model("published", name, FORMULA, max_rate_change=None)
    client.run_models(name, delivery=producer.write_delivery("n1", 1))
    producer.commit_delivery("n2", 1)
    assert "model 'published'" in cluster.run_command("dataset", "vacuum", name, "--keep", 1).stdout
    assert vacuum_blocks(cluster, producer)["needed_count"] == 1
    cluster.run_command("verify", client.get_model_fit("published").job_id, "--recompute")
    assert len(client.vacuum_dataset(name, 1, expire_results=True)["overridden"]) == 1
    with pytest.raises(ClientError, match="model delete"):
        client.delete_dataset(name)
    client.delete_model("published")
    client.delete_dataset(name)


def test_an_unfinished_job_keeps_its_snapshot(cluster, producer):
    client, name = cluster.client, producer.dataset
    first, _ = producer.commit_delivery("n1", 1), producer.commit_delivery("n2", 1)
    cluster.pause("worker-1")
    job_id = client.submit({"dataset": name, "snapshot": "n1", "model": {"formula": FORMULA}})[
        "job_id"
    ]
    wait_until(lambda: client.get_job(job_id)["status"] == "delayed")
    assert client.vacuum_dataset(name, 1)["kept"] == {first: [f"job {job_id}"]}
    for call in (
        lambda: client.vacuum_dataset(name, erase="*"),
        lambda: client.delete_dataset(name),
    ):
        with pytest.raises(ClientError, match=job_id):
            call()
    cluster.resume("worker-1")
    assert client.get_fit(job_id).nobs == MONTH_ROW_COUNT
    assert client.vacuum_dataset(name, 1)["expired"] == [first]


def test_block_vacuum_keeps_files_that_are_not_known_to_be_expired(cluster, producer):
    producer.commit_delivery("n1", 1)
    producer.commit_delivery("n2", 1)
    paths = [producer.write_delivery("n3", 1), producer.write_delivery("n4", 1)]
    (producer.directory / "_retained/notes.txt").write_text("not Parquet")
    cluster.client.vacuum_dataset(producer.dataset, 1)
    report = vacuum_blocks(cluster, producer)
    assert (report["needed_count"], len(report["unknown"])) == (1, 2)
    assert producer.list_retained_names() == ["n3", "n4"]
    assert (
        cluster.client.commit_dataset(producer.dataset, delivery=paths[0])["status"] == "committed"
    )


def test_block_vacuum_keeps_a_block_that_a_concurrent_commit_reinstates(
    cluster, producer, tmp_path
):
    client, name = cluster.client, producer.dataset
    producer.commit_delivery("n1", 1)
    (old,) = client.list_files(name)["files"]
    producer.commit_delivery("n2", 1)
    client.vacuum_dataset(name, 1)
    (path := tmp_path / "n3.jsonl").write_text(
        f'{{"format": 1, "dataset": "{name}", "name": "n3", "previous": "n2"}}\n'
        f'{{"add": "{old["id"]}", "path": "{old["path"]}"}}\n{{"end": true}}'
    )

    def classify_and_commit(_, block_ids):
        states = client.classify_blocks(name, block_ids)
        client.commit_dataset(name, delivery=path)
        return states

    racing_client = SimpleNamespace(classify_blocks=classify_and_commit)
    assert vacuum_directory(producer.directory, name, racing_client).deleted == []
    assert client.fit(name, FORMULA).nobs == 2 * MONTH_ROW_COUNT


def test_alter_changes_the_replica_count(cluster, producer):
    client, name = cluster.client, producer.dataset
    producer.commit_delivery("n1", 1)
    words = "dataset", "alter", name, "--replicas", 2
    assert "exceeds the worker count" in cluster.run_command(*words, exit_code=2).stderr
    assert len(cluster.run_json(*words, "--workers", 2)["under_replicated"]) == 1
    shutil.copytree(producer.directory, cluster.data_root / "worker-2" / name)
    assert client.get_dataset(name)["under_replicated"] == []
    client.alter_dataset(name, key="age", require_deliveries=True)
    restart_coordinator(cluster)
    settings = client.get_dataset(name)
    assert [settings[key] for key in ("replica_count", "key_columns", "require_deliveries")] == [
        2,
        ["age"],
        True,
    ]
    with pytest.raises(ClientError, match="Another request"):
        client._send_request(
            "PATCH", f"/v1/datasets/{name}", {"replica_count": 1, "key_version": 0}
        )


@pytest.mark.parametrize("restarts", [False, True])
def test_a_deleted_name_starts_empty(cluster, restarts, tmp_path):
    client, name = cluster.client, f"reused-{restarts}"
    producer = Producer(cluster, name)
    first, _ = producer.commit_delivery("n1", 1), producer.commit_delivery("n2", 1, 2)
    fit = client.fit(name, FORMULA, idempotency_key=name)
    client.tag_snapshot(name, "filed")
    assert "--delete" in cluster.run_command("dataset", "delete", name, exit_code=1).stderr
    client.delete_tag(name, "filed")
    cluster.run_command("dataset", "delete", name)
    if restarts:
        cluster.restart("coordinator-1")
    assert name not in client.list_datasets()
    for call in (client.delete_dataset, client.commit_dataset, client.get_history):
        with pytest.raises(ClientError, match="no dataset"):
            call(name)
    assert client.get_fit(fit.job_id).document == fit.document

    client.create_dataset(name, 1)
    outcome = client.commit_dataset(
        name, delivery=producer.directory / "_deliveries/n1/0/delivery.jsonl"
    )
    assert outcome["status"] == "committed" and outcome["snapshot"] != first
    if restarts:
        restart_coordinator(cluster)
    assert [e["deliveries"] for e in client.get_history(name)["snapshots"]] == [["n1"]]
    assert client.fit(name, FORMULA, snapshot="n1").nobs == MONTH_ROW_COUNT
    client.commit_dataset(name, remove="month=1/*", expect_rows=2 * MONTH_ROW_COUNT)  # new again
    assert client.fit(name, FORMULA, idempotency_key=name).job_id != fit.job_id
    assert client.refit(fit).nobs == 2 * MONTH_ROW_COUNT
    assert client.get_fit(fit.job_id).document == fit.document
    assert "verified" in client.render_report(fit.job_id)
    assert (
        "no snapshot"
        in cluster.run_command("verify", fit.job_id, "--recompute", exit_code=1).stderr
    )
    configuration = cluster.state_directory / "coordinator.toml"
    cluster.run_command("store", "backup", tmp_path / "backup", "--config", configuration)


def test_a_standby_knows_the_tags_expiry_and_deletion(tmp_path):
    (tmp_path / "data/worker-1").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=3) as cluster:
        client, producer = cluster.client, Producer(cluster, "claims")
        standbys = {f"coordinator-{number}" for number in (1, 2, 3)} - {cluster.get_leader()}
        producer.commit_delivery("n1", 1)
        last = producer.commit_delivery("n2", 1, 2)
        fit = client.fit("claims", FORMULA)
        for standby in standbys:
            wait_until(lambda: last in cluster.get_node(standby).log_path.read_text())  # noqa: B023
        for standby in standbys:  # they keep the deleted dataset's state in their caches
            cluster.pause(standby)
        client.delete_dataset("claims")
        client.create_dataset("claims", 1)
        client.commit_dataset("claims", delivery_name="n2")
        snapshots = [producer.commit_delivery(name, 1) for name in ("n3", "n4")]
        client.tag_snapshot("claims", "filed", "n3")
        client.vacuum_dataset("claims", 1)
        cluster.kill(cluster.get_leader())
        for standby in standbys:
            cluster.resume(standby)

        entries = client.get_history("claims")["snapshots"]
        states = [(entry["tags"], entry["is_expired"]) for entry in entries]
        assert states == [([], False), (["filed"], False), ([], True)]
        assert len(vacuum_blocks(cluster, producer)["unknown"]) == 1  # of the deleted dataset
        assert producer.list_retained_names() == ["n2", "n4"]
        assert (
            client.fit("claims", FORMULA, snapshot="filed").result.manifest.snapshot == snapshots[0]
        )
        producer.commit_delivery("n5", 3)
        assert client.fit("claims", FORMULA).nobs == 3 * MONTH_ROW_COUNT
        assert client.get_fit(fit.job_id).document == fit.document


def test_listings_name_the_workers_of_local_paths(cluster):
    cluster.client.create_dataset("local", 2, worker_local_paths=True)
    for worker in cluster.worker_names:
        (cluster.data_root / worker / "local").mkdir()
        pq.write_table(create_month(worker), cluster.data_root / worker / "local/0.parquet")
    for command in ("commit", "files", "diff"):
        text = cluster.run_command("dataset", command, "local").stdout
        assert "worker-1:0.parquet" in text and "worker-2:0.parquet" in text


def test_unusable_numbers_and_names_are_invalid_requests(cluster, producer):
    producer.commit_delivery("n1", 1)
    for method, route, body in (
        ("PATCH", "", {"replica_count": 1, "key_version": 2**70}),
        ("POST", "/vacuum", {"keep": 2**70}),
        ("POST", "/commits", {"table_versions": {"": 2**70}}),
        ("POST", "/commits", {"name": "latest"}),
        ("POST", "/commits", {"files": {"0.parquet": "x"}}),
        ("POST", "/reverts", {"delivery": "n1", "name": "latest"}),
    ):
        with pytest.raises(ClientError, match="must"):
            cluster.client._send_request(method, f"/v1/datasets/{producer.dataset}{route}", body)
