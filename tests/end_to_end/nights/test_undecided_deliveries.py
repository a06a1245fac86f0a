"""Deliveries whose effects hide each other. The README lists the expected failures."""

import shutil

import pandas as pd
import pytest

from fewround import DeliveryWriter
from tests.support.cluster import run_cluster, wait_until
from tests.support.runs import FORMULA, Portfolio, create_rows


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("undecided")
    (root / "data/worker").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def portfolio(cluster, tmp_path):
    created = Portfolio(cluster, tmp_path)
    created.create_model()
    return created


def compact_missed_deliveries(portfolio, rate):
    """Return the path of the delivery that compacts them."""
    portfolio.run_delivery("1", create_rows(1, 60_000))
    portfolio.commit_delivery("2", create_rows(2, 1500, rate=rate))
    portfolio.commit_delivery("3", create_rows(3, 12_000))
    rows = portfolio.get_rows().query("record >= 20_000_000")
    return portfolio.deliver("4", rows, remove=["2", "3"])


@pytest.mark.parametrize("rate", [0, 0.6])
def test_delivery_that_is_compacted_before_any_run_is_held_if_it_is_faulty(portfolio, rate):
    portfolio.create_model("b")
    path = compact_missed_deliveries(portfolio, rate)
    for _ in range(2):
        portfolio.run("--delivery", path, exit_code=0 if rate else 3)
    expected = {"4": "published"} if rate else {"2": "held", "4": "held"}
    assert portfolio.get_history() == portfolio.get_history("b") == {"1": "published", **expected}


def test_compacted_faulty_delivery_is_held_after_an_outage(tmp_path):
    for name in "abc":
        (tmp_path / "data" / name).mkdir(parents=True)
        (tmp_path / name).mkdir()
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        portfolio, *others = (Portfolio(cluster, tmp_path / name, name) for name in "abc")
        for other in others:  # their workers confirm the writes during the outage
            other.commit_delivery("1", create_rows(1))
        portfolio.create_model()
        client, path = cluster.client, compact_missed_deliveries(portfolio, 0)
        client.commit_dataset(portfolio.dataset, delivery=path)
        cluster.kill("a")
        run = client.submit_run(portfolio.dataset, snapshot="latest")
        wait_until(lambda: any(job["status"] == "delayed" for job in client.list_jobs()))
        cluster.restart("a")
        client.wait_for_run(run)
        assert portfolio.get_history() == {"1": "published", "2": "held", "4": "held"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no worker has its files any more")
def test_faulty_delivery_that_is_compacted_and_deleted_before_any_run_is_held(portfolio):
    path = compact_missed_deliveries(portfolio, 0)
    shutil.rmtree(portfolio.root / "_retained")
    portfolio.run("--delivery", path, exit_code=3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first fit scores no parts")
def test_files_that_are_sorted_by_their_claims_are_published(portfolio):
    for name, previous in (("1", None), ("2", "1")):
        rows = create_rows(int(name), 20_000)
        with DeliveryWriter(portfolio.root, portfolio.dataset, name, previous=previous) as writer:
            for has_claims, part in rows.groupby(rows.claims > 0):
                writer.write_table(part.reset_index(drop=True), f"{name}-{has_claims}")
        portfolio.run("--delivery", writer.path)


def publish_history(portfolio):
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.05)
    portfolio.run_delivery("1", create_rows(1, 60_000))


def create_distorted_rows(seed, row_count, **area_factors):
    rows = create_rows(seed, row_count)
    return rows.assign(claims=rows.claims * rows.area.map(area_factors))


def run_last_night(portfolio, row_count):
    """Return its status, so that only the caller's assertion is expected to fail."""
    path = portfolio.deliver("last", create_rows(9, row_count))
    run = portfolio.client.submit_run(portfolio.dataset, delivery=path)
    return portfolio.client.wait_for_run(run)["results"][0]["status"]


@pytest.mark.parametrize("cause", ["delivery", "update"])
def test_distorted_relativities_behind_another_cause_stay_held(portfolio, cause):
    publish_history(portfolio)
    if cause == "delivery":
        portfolio.run_delivery("2", create_distorted_rows(2, 60_000, A=2, B=1, C=0), exit_code=3)
    else:
        portfolio.client.update_model(portfolio.get_name("a"), "claims ~ 1")
    portfolio.run_delivery("3", create_distorted_rows(3, 10_000, A=2, B=1, C=0), exit_code=3)
    if cause == "delivery":
        portfolio.client.revert_delivery(portfolio.dataset, "2")
    else:
        portfolio.client.update_model(portfolio.get_name("a"), FORMULA)
    assert run_last_night(portfolio, 300_000) == "held"


UNMEASURED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no own figure")


@pytest.mark.parametrize("options", [{}, pytest.param({"alpha": 1e-6}, marks=UNMEASURED)])
def test_delivery_that_cancels_the_rate_change_of_a_held_one_stays_held(portfolio, options):
    portfolio.client.update_model(portfolio.get_name("a"), **options)
    publish_history(portfolio)
    portfolio.run_delivery("2", create_rows(2, 40_000, rate=0.72), exit_code=3)
    portfolio.run_delivery("3", create_rows(3, 40_000, rate=0.48), exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    assert run_last_night(portfolio, 300_000) == "held"


def test_model_that_outlasts_the_opening_of_a_hold_measures_each_delivery(portfolio):
    portfolio.create_model("slow", "claims ~ s(age) + s(exposure)", max_rate_change=0.05)
    portfolio.run_delivery("1", create_rows(1, 60_000))
    rows, factors = create_rows(2, 40_000, rate=0.72), {"A": 2, "B": 1, "C": 0}
    portfolio.commit_delivery("2", rows.assign(claims=rows.claims * rows.area.map(factors)))
    results = portfolio.run_delivery("3", create_rows(3, 40_000, rate=0.48), exit_code=3)
    assert results["slow"]["status"] == "held"
    changes = portfolio.read_result("3", "slow")["changes"]
    assert changes["delivery_rate_changes"]["3"] > 0.05


def test_copy_of_held_rows_stays_held_after_the_removal_of_their_files(portfolio):
    publish_history(portfolio)
    portfolio.run_delivery("2", rows := create_rows(2, 1500, rate=0), exit_code=3)
    mixed_rows = pd.concat([rows, create_rows(3, 12_000)]).sample(frac=1, random_state=0)
    path = portfolio.deliver("3", mixed_rows)
    portfolio.client.commit_dataset(portfolio.dataset, delivery=path, allow_repeats="3/*")
    portfolio.commit_delivery("4", remove=["2"])
    assert run_last_night(portfolio, 1500) == "held"


@pytest.mark.parametrize("fault", ["area", "removal"])
def test_correct_delivery_that_is_judged_with_a_faulty_one_is_free_after_its_revert(
    portfolio, fault
):
    publish_history(portfolio)
    if fault == "area":
        portfolio.commit_delivery("faulty", create_distorted_rows(2, 30_000, A=1, B=1, C=0))
        portfolio.run_delivery("correct", create_rows(3), exit_code=3)
    else:
        result = portfolio.run_delivery("2", create_rows(2, 20_000, 0.85), exit_code=3)["a"]
        portfolio.client.accept_job(result["job_id"])
        portfolio.commit_delivery("correct", create_rows(3, 1500, rate=0.66))
        portfolio.run_delivery("faulty", remove=["2"], exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "faulty")
    assert run_last_night(portfolio, 1500) == "published"
