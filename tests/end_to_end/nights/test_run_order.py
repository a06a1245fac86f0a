"""Runs that overlap, wait or are resumed: each ends, and is judged against the right result."""

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from tests.coordinator.processes import restart_with_faults, set_faults
from tests.support.cluster import run_cluster, wait_until
from tests.support.runs import FORMULA, Portfolio, create_rows

COORDINATOR = "coordinator-1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("run-order")
    (root / "data/worker").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        restart_with_faults(running, COORDINATOR)
        yield running


@pytest.fixture
def portfolio(cluster, tmp_path):
    yield Portfolio(cluster, tmp_path)
    set_faults(cluster)


def submit_run(portfolio, snapshot, **settings):
    return portfolio.client.submit_run(portfolio.dataset, snapshot=snapshot, **settings)


def list_statuses(portfolio, run):
    return [result["status"] for result in portfolio.client.wait_for_run(run)["results"]]


def count_blocked_jobs(cluster):
    return len(list(cluster.state_directory.glob("blocked-*")))


def hide_files(portfolio, name):
    """Return the function that brings the delivery's files back."""
    shutil.move(portfolio.root / name, portfolio.directory / "hidden")
    return lambda: shutil.move(portfolio.directory / "hidden", portfolio.root / name)


def count_delayed_jobs(portfolio):
    return sum(job["status"] == "delayed" for job in portfolio.client.get_status()["jobs"])


def test_overlapping_runs_of_several_models_all_end(cluster, portfolio):
    for model in "abcd":
        portfolio.create_model(model)
    portfolio.run_delivery("0", create_rows(0))
    paths = []
    for night in range(1, MAXIMUM_RUNNING_JOB_COUNT):
        portfolio.previous = None  # independent producers
        paths.append(portfolio.deliver(str(night), create_rows(night)))
    set_faults(cluster, block_at_exchange_count=0)
    with ThreadPoolExecutor(len(paths)) as pool:
        submit = portfolio.client.submit_run
        runs = list(pool.map(lambda path: submit(portfolio.dataset, delivery=path), paths))
    set_faults(cluster)
    statuses = itertools.chain.from_iterable(list_statuses(portfolio, run) for run in runs)
    assert set(statuses) == {"published"}


@pytest.mark.parametrize("has_result", [False, True])
def test_nights_that_an_outage_delays_are_judged_in_order(portfolio, has_result):
    """The last night is within 5% of night 1, and not of night 2."""
    portfolio.create_model(max_rate_change=0.05)
    portfolio.commit_delivery("1", create_rows(1, 60_000))
    if has_result:
        portfolio.run("--snapshot", "1")
    portfolio.commit_delivery("2", create_rows(2, 60_000, rate=0.56))
    portfolio.commit_delivery("3", create_rows(3, 120_000, rate=0.66))
    restore_files = hide_files(portfolio, "2")
    runs = [submit_run(portfolio, name) for name in "23"]
    wait_until(lambda: count_delayed_jobs(portfolio) == 2)
    restore_files()
    assert [list_statuses(portfolio, run) for run in runs] == [["published"], ["held"]]


def test_night_does_not_wait_for_a_run_whose_files_it_has_replaced(tmp_path):
    for worker in ("w0", "w1"):
        (tmp_path / "data" / worker).mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        portfolio = Portfolio(cluster, tmp_path, "w0")
        portfolio.create_model()
        portfolio.run_delivery("1", create_rows(1))
        path = portfolio.deliver("2", create_rows(2))
        shutil.copytree(portfolio.root / "2", tmp_path / "data/w1" / portfolio.dataset / "2")
        portfolio.client.commit_dataset(portfolio.dataset, delivery=path)
        path = portfolio.deliver("3", create_rows(3), remove=["2"])
        shutil.rmtree(portfolio.root / "_retained")
        cluster.kill("w1")
        earlier = submit_run(portfolio, "2")
        wait_until(lambda: count_delayed_jobs(portfolio) == 1)
        portfolio.run("--delivery", path)
        assert count_delayed_jobs(portfolio) == 1
        cluster.recover()
        assert list_statuses(portfolio, earlier) == ["published"]


def test_result_is_fitted_again_after_an_acceptance_during_its_job(cluster, portfolio):
    portfolio.create_model()
    portfolio.run_delivery("1", create_rows(1))
    held = portfolio.run_delivery("2", create_rows(2, rate=1.2), exit_code=3)["a"]
    portfolio.commit_delivery("3", create_rows(3, rate=0.9))
    blocked_count = count_blocked_jobs(cluster)
    set_faults(cluster, block_at_exchange_count=0)
    run = submit_run(portfolio, "3")
    wait_until(lambda: count_blocked_jobs(cluster) > blocked_count)
    portfolio.client.accept_job(held["job_id"])
    set_faults(cluster)
    portfolio.client.wait_for_run(run)
    assert portfolio.read_result("3")["manifest"]["refit"]["job_id"] == held["job_id"]


def test_delivery_that_precedes_a_waiting_commit_is_scored_alone(portfolio):
    portfolio.create_model()
    portfolio.run_delivery("1", create_rows(1, 60_000))
    path = portfolio.deliver("3", create_rows(3, 12_000))
    portfolio.previous = None
    other_path = portfolio.deliver("2", create_rows(2, 300, rate=0))
    restore_files = hide_files(portfolio, "3")
    with ThreadPoolExecutor(1) as pool:
        options = "--delivery", path, "--availability-timeout", 60
        waiting = pool.submit(portfolio.run, *options, exit_code=3)
        time.sleep(1)  # the time of the other commit; an earlier one must give the same result
        portfolio.client.commit_dataset(portfolio.dataset, delivery=other_path)
        restore_files()
        assert list(waiting.result()["a"]["hold"]["deliveries"]) == ["2"]


def test_run_lends_its_priority_to_the_backfill_that_it_waits_for(cluster, portfolio):
    portfolio.create_model()
    for night in (1, 2):
        portfolio.commit_delivery(str(night), create_rows(night))
    set_faults(cluster, block_at_exchange_count=0, unblocked_priority=100)
    job_ids = [
        portfolio.client.submit({"dataset": portfolio.dataset, "model": {"formula": formula}})
        for formula in (f"{FORMULA} + I(age > {20 + x})" for x in range(MAXIMUM_RUNNING_JOB_COUNT))
    ]
    backfill = submit_run(portfolio, "1", priority=-10)
    assert list_statuses(portfolio, submit_run(portfolio, "2")) == ["published"]
    assert list_statuses(portfolio, backfill) == ["published"]
    assert len(portfolio.client.get_status()["jobs"]) == len(job_ids)


def test_resumed_run_keeps_a_saved_verdict(cluster, portfolio):
    portfolio.create_model("a", "claims ~ absent")
    portfolio.create_model("b")
    portfolio.commit_delivery("1", create_rows(1))
    set_faults(cluster, block_at_exchange_count=2)
    run = submit_run(portfolio, "1")
    wait_until(lambda: portfolio.get_history("a") == {"1": "refused"})
    portfolio.client.update_model(portfolio.get_name("a"), FORMULA)
    restart_with_faults(cluster, COORDINATOR)
    set_faults(cluster)
    assert list_statuses(portfolio, run) == ["refused", "published"]
