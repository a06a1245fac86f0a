"""Runs, holds and limits outlive a leader, a client, the expiry of jobs and a restore."""

import random
import shutil
import time

import pandas as pd
import pytest

from fewround import DeliveryWriter
from tests.support.cluster import run_cluster, wait_until
from tests.support.nights import ROW_COUNT, Nights
from tests.support.runs import FORMULA, Portfolio, assert_is_pooled_fit, create_rows


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("run-faults")
    (root / "data/w0").mkdir(parents=True)
    with run_cluster(root / "data", root / "state", coordinator_count=3) as running:
        yield running
    shutil.rmtree(root / "state")  # etcd preallocates large files


@pytest.fixture
def portfolio(cluster, tmp_path):
    created = Portfolio(cluster, tmp_path)
    for model in "abc":
        created.create_model(model)
    created.run_delivery("1", create_rows(1))
    yield created
    cluster.recover()


def count_jobs(portfolio):
    return sum(job["dataset"] == portfolio.dataset for job in portfolio.client.list_jobs(10_000))


@pytest.mark.parametrize("options", [(), ("--atomic",)], ids=["separate", "atomic"])
def test_new_leader_finishes_a_run_whose_client_was_killed(cluster, portfolio, options):
    portfolio.commit_delivery("2", create_rows(2))
    cluster.pause("w0")
    process = cluster.start_command(*portfolio.list_words("--snapshot", "2", *options))
    wait_until(lambda: count_jobs(portfolio) == 6)
    process.kill()
    process.communicate()
    cluster.kill(cluster.get_leader())
    cluster.resume("w0")
    wait_until(lambda: all(portfolio.get_published_delivery(model) == "2" for model in "abc"))
    portfolio.run("--snapshot", "2", *options)
    assert_is_pooled_fit(portfolio.load_fit("2"), portfolio.get_rows())
    assert count_jobs(portfolio) == 6


def test_one_call_publishes_whenever_the_leader_is_killed(cluster, portfolio):
    generator = random.Random(0)
    for night in range(2, 10):
        leader, path = cluster.get_leader(), portfolio.deliver(str(night), create_rows(night))
        process = cluster.start_command(*portfolio.list_words("--delivery", path))
        time.sleep(generator.uniform(0.05, 0.35))  # the time of the fault
        cluster.kill(leader)
        output = process.communicate()
        assert process.returncode == 0, output
        for model in "abc":
            fit = portfolio.load_fit(str(night), model)
            assert_is_pooled_fit(fit, portfolio.get_rows())
            previous = portfolio.load_fit(str(night - 1), model)
            assert fit.result.manifest.refit.job_id == previous.job_id
        assert count_jobs(portfolio) == 3 * night
        cluster.recover()


def test_hold_outlives_its_leader(cluster, portfolio):
    portfolio.run_delivery("2", create_rows(2, 400, rate=0), exit_code=3)
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=None)
    cluster.kill(cluster.get_leader())
    result = portfolio.run_delivery("3", create_rows(3), exit_code=3)["a"]
    assert result["held_deliveries"][0]["delivery"] == "2"


def test_run_without_a_coordinator_exits_with_75(tmp_path):
    (tmp_path / "data/w0").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.kill("coordinator-1")
        assert cluster.run_json("run", "claims", exit_code=75)["error"]["code"] == "unreachable"


def test_retention_keeps_published_and_held_results(tmp_path):
    (tmp_path / "data/w0").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        portfolio = Portfolio(cluster, tmp_path)
        portfolio.create_model("a")
        portfolio.create_model("refused", "claims ~ absent")
        portfolio.run_delivery("1", create_rows(1), exit_code=3)
        results = portfolio.run_delivery("2", create_rows(2, rate=0), exit_code=3)
        held_job_id, path = results["a"]["job_id"], tmp_path / "state/coordinator.toml"
        cluster.kill("coordinator-1")
        path.write_text(f"retention_days = 1e-6\n{path.read_text()}")
        with cluster.start_command("coordinator", "--config", path) as coordinator:
            try:
                wait_until(lambda: count_jobs(portfolio) == 2)
                cluster.run_command("model", "accept", held_job_id)
                portfolio.run("--snapshot", "2", models=["a"])
                assert portfolio.load_fit("2").job_id == held_job_id
            finally:
                coordinator.terminate()


def test_nights_continue_after_the_restore_of_an_earlier_backup(tmp_path):
    (tmp_path / "data/w0").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        nights = Nights(cluster, tmp_path)
        cluster.back_up_store(tmp_path / "0.zip")
        for night in (1, 2):
            nights.write_file(night)
            nights.run_night(night, "--incremental", listed=[night])
            cluster.back_up_store(tmp_path / f"{night}.zip")
        cluster.restore_store(tmp_path / "1.zip")
        nights.write_file(3)
        assert "out_of_order" in nights.run_night(3, "--incremental", listed=[3], exit_code=3)
        assert nights.run_night(3)["changes"]["new_blocks"]["row_count"] == 2 * ROW_COUNT

        cluster.restore_store(tmp_path / "0.zip")  # it has no snapshot to compare the rows with
        nights.write_file(4)
        assert "Delivery ratio: undefined" in nights.run_night(4, exit_code=3)
        result = nights.run_night(4, ACCEPT_JOB=nights.read_held_result(4)["job_id"])
        assert (result["row_count"], result["changes"]["new_blocks"]) == (4 * ROW_COUNT, None)


@pytest.mark.parametrize("is_imported_first", [False, True])
@pytest.mark.parametrize("recovery", ["singly", "backlog", "without its revert"])
def test_import_recovers_the_results_that_a_restore_has_lost(tmp_path, recovery, is_imported_first):
    (tmp_path / "data/w0").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        portfolio, paths = Portfolio(cluster, tmp_path), []
        portfolio.create_model("a")
        portfolio.run_delivery("1", create_rows(1))
        cluster.back_up_store(tmp_path / "1.zip")
        for night in (2, 3):
            paths.append(portfolio.deliver(str(night), create_rows(night)))
            expected = portfolio.run("--delivery", paths[-1])["a"]["job_id"]
            if (night, recovery) == (2, "without its revert"):
                cluster.client.revert_delivery(portfolio.dataset, "2")
        cluster.restore_store(tmp_path / "1.zip")
        words = "model", "import", portfolio.get_name("a"), portfolio.get_path("2").parent
        if is_imported_first:
            assert len(cluster.run_json(*words)["results"]) == 2
        for delivery in paths if recovery == "singly" else [paths]:
            cluster.client.commit_dataset(portfolio.dataset, delivery=delivery)
        cluster.run_command(*words)
        exit_code = 3 * (recovery == "without its revert")
        portfolio.run("--delivery", paths[-1], exit_code=exit_code)
        assert portfolio.read_result("3")["job_id"] == portfolio.load_fit("3").job_id == expected
        result = portfolio.run_delivery("4", create_rows(4), exit_code=exit_code)["a"]
        assert ("lost delivery or revert" in (result["message"] or "")) == bool(exit_code)
        assert portfolio.read_result("4")["manifest"]["refit"]["job_id"] == expected
        assert list(portfolio.get_history()) == ["1", "2", "3", "4"]


@pytest.fixture
def restorable(tmp_path):
    """A portfolio with its own cluster, whose model `a` has published delivery 1."""
    (tmp_path / "data/w0").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        created = Portfolio(cluster, tmp_path)
        created.create_model("a", max_rate_change=0.05)
        created.run_delivery("1", create_rows(1, 20_000))
        yield created


def import_results(portfolio):
    return portfolio.client.import_nights(portfolio.get_name("a"), portfolio.get_path("1").parent)


@pytest.mark.parametrize("recovery", ["singly", "import first", "one scan"])
def test_recovery_restores_a_hold(restorable, recovery):
    portfolio, backup_path = restorable, restorable.directory / "backup.zip"
    portfolio.cluster.back_up_store(backup_path)
    paths = []
    for name, rows in (("2", create_rows(2, 20_000, 0.7)), ("3", create_rows(3, 80_000))):
        paths.append(portfolio.deliver(name, rows))
        portfolio.run("--delivery", paths[-1], exit_code=3)
    portfolio.cluster.restore_store(backup_path)
    if recovery == "import first":
        import_results(portfolio)
    if recovery == "one scan":
        portfolio.client.commit_dataset(portfolio.dataset, expect_rows=120_000)
        portfolio.previous = None
    for path in () if recovery == "one scan" else paths:
        portfolio.client.commit_dataset(portfolio.dataset, delivery=path)
    import_results(portfolio)
    result = portfolio.run_delivery("4", create_rows(4), exit_code=3)["a"]
    assert "within its limits" in result["message"]
    portfolio.client.accept_job(result["job_id"])
    portfolio.run_delivery("5", create_rows(5))


@pytest.mark.parametrize("evidence", ["export", "successor"])
@pytest.mark.parametrize("has_hold", [False, True])
def test_recovery_restores_an_acceptance(restorable, evidence, has_hold):
    portfolio, paths = restorable, [restorable.deliver("2", create_rows(2, 20_000, 0.7))]
    portfolio.cluster.back_up_store(portfolio.directory / "False.zip")
    job_id = portfolio.run("--delivery", paths[0], exit_code=3)["a"]["job_id"]
    portfolio.cluster.back_up_store(portfolio.directory / "True.zip")
    portfolio.client.accept_job(job_id)
    if evidence == "successor":
        paths.append(portfolio.deliver("3", create_rows(3, rate=0.65)))
    portfolio.run("--delivery", paths[-1])
    portfolio.cluster.restore_store(portfolio.directory / f"{has_hold}.zip")
    for path in paths:
        portfolio.client.commit_dataset(portfolio.dataset, delivery=path)
    import_results(portfolio)
    assert list(portfolio.get_history().values()) == ["published"] * (1 + len(paths))
    portfolio.run_delivery("4", create_rows(4, rate=0.65))


def test_recovery_by_a_backlog_holds_the_delivery_that_overwrote_the_held_file(restorable):
    portfolio, backup_path = restorable, restorable.directory / "backup.zip"
    portfolio.cluster.back_up_store(backup_path)
    paths = [portfolio.deliver("2", rows := create_rows(2, 500, rate=0))]
    portfolio.run("--delivery", paths[0], exit_code=3)
    (portfolio.get_path("2").parent / ".held/2").unlink()
    rows = pd.concat([rows, create_rows(3, 20_000)]).sample(frac=1, random_state=0)
    paths.append(portfolio.deliver("3", rows, remove=["2"]))
    portfolio.run("--delivery", paths[1], exit_code=3)
    portfolio.cluster.restore_store(backup_path)
    portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
    import_results(portfolio)
    result = portfolio.run_delivery("4", create_rows(4), exit_code=3)["a"]
    assert "within its limits" in result["message"]


def test_import_before_the_last_commit_holds_that_delivery_too(restorable):
    portfolio, backup_path = restorable, restorable.directory / "backup.zip"
    portfolio.cluster.back_up_store(backup_path)
    paths = [portfolio.deliver("2", create_rows(2, 20_000, 0.7))]
    portfolio.run("--delivery", paths[0], exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    paths.append(portfolio.deliver("3", create_rows(3, 20_000, 0.7)))
    portfolio.run("--delivery", paths[1], exit_code=3)
    portfolio.cluster.restore_store(backup_path)
    portfolio.client.commit_dataset(portfolio.dataset, delivery=paths[0])
    import_results(portfolio)
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    portfolio.client.commit_dataset(portfolio.dataset, delivery=paths[1])
    result = portfolio.run_delivery("4", create_rows(4, 200_000), exit_code=3)["a"]
    assert "within its limits" in result["message"]


def test_recovery_does_not_reopen_the_hold_of_an_undone_update(restorable):
    portfolio, backup_path = restorable, restorable.directory / "backup.zip"
    portfolio.cluster.back_up_store(backup_path)
    paths = []
    for night, formula, exit_code in ((2, "claims ~ 1", 3), (3, FORMULA, 0), (4, FORMULA, 0)):
        portfolio.client.update_model(portfolio.get_name("a"), formula)
        paths.append(portfolio.deliver(str(night), create_rows(night)))
        portfolio.run("--delivery", paths[-1], exit_code=exit_code)
    portfolio.cluster.restore_store(backup_path)
    for path in paths:
        portfolio.client.commit_dataset(portfolio.dataset, delivery=path)
    import_results(portfolio)
    portfolio.run_delivery("5", create_rows(5))
    assert [x for x, status in portfolio.get_history().items() if status == "held"] == ["2"]


def test_recovery_orders_results_without_names_by_time(restorable):
    portfolio, job_ids = restorable, []
    portfolio.cluster.back_up_store(portfolio.directory / "backup.zip")
    for night in range(2, 8):
        portfolio.deliver(str(night), create_rows(night))
        job_ids.append(portfolio.run()["a"]["job_id"])
    portfolio.cluster.restore_store(portfolio.directory / "backup.zip")
    portfolio.client.commit_dataset(portfolio.dataset, expect_rows=len(portfolio.get_rows()))
    import_results(portfolio)
    results = portfolio.client.list_model_results(portfolio.get_name("a"))
    assert [result["job_id"] for result in reversed(results)][1:] == job_ids
    portfolio.deliver("8", create_rows(8))
    portfolio.run()


def test_backlog_without_a_net_change_ends_no_hold(restorable):
    portfolio, rows = restorable, create_rows(2, 20_000, 0.7)
    portfolio.run_delivery("2", rows, exit_code=3)
    [path] = portfolio.root.glob("2/*")
    content, paths = path.read_bytes(), [portfolio.deliver("3", remove=["2"])]
    (portfolio.directory / "copy").write_bytes(content)
    with DeliveryWriter(portfolio.root, portfolio.dataset, "4", previous="3") as writer:
        writer.add_file(f"2/{path.name}", portfolio.directory / "copy")
    portfolio.previous = "4"
    paths += [writer.path, portfolio.deliver("5")]
    outcome = portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
    assert outcome["status"] == "unchanged"
    portfolio.cluster.restart("coordinator-1")
    portfolio.cluster.recover()
    result = portfolio.run_delivery("6", create_rows(6, 80_000), exit_code=3)["a"]
    assert "within its limits" in result["message"]
