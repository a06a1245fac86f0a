"""Deliveries whose effects hide each other. The README lists the expected failures."""

import shutil

import pandas as pd
import pytest

from fewround import DeliveryWriter
from tests.support.cluster import run_cluster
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


def test_files_that_are_sorted_by_their_claims_are_published(portfolio):
    for name, previous in (("1", None), ("2", "1")):
        rows = create_rows(int(name), 20_000)
        with DeliveryWriter(portfolio.root, portfolio.dataset, name, previous=previous) as writer:
            for has_claims, part in rows.groupby(rows.claims > 0):
                writer.write_table(part.reset_index(drop=True), f"{name}-{has_claims}")
        portfolio.run("--delivery", writer.path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a correct night can have these rows")
@pytest.mark.parametrize("fault", ["miles", "few claims", "first run"])
def test_fault_with_the_evidence_of_a_correct_night_is_held(portfolio, fault):
    rows = create_rows(2, 11 if fault == "few claims" else 4000, rate=0.3 * (fault != "few claims"))
    if fault == "miles":
        rows = create_rows(2).eval("age = age / 1.609")
    if fault != "first run":
        portfolio.client.run_models(
            portfolio.dataset, delivery=portfolio.deliver("1", create_rows(1))
        )
    run = portfolio.client.submit_run(portfolio.dataset, delivery=portfolio.deliver("2", rows))
    assert portfolio.client.wait_for_run(run)["results"][0]["status"] == "held"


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


@pytest.mark.parametrize("options", [{}, {"alpha": 1e-6}])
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


@pytest.mark.parametrize("commits", ["each", "backlog", "deleted files"])
@pytest.mark.parametrize("is_faulty", [False, True])
def test_restatements_behind_a_hold_are_judged_alone(portfolio, commits, is_faulty):
    for name in ("0a", "0b"):
        portfolio.commit_delivery(name, create_rows(ord(name[1]), 15_000))
    publish_history(portfolio)
    portfolio.run_delivery("2", create_distorted_rows(2, 60_000, A=2, B=1, C=0), exit_code=3)
    rows = create_distorted_rows(3, 15_000, A=1 + is_faulty, B=1, C=1 - is_faulty)
    paths = [portfolio.deliver("3", rows, ["0a"]), portfolio.deliver("4", create_rows(4), ["0b"])]
    if commits != "backlog":
        portfolio.client.commit_dataset(portfolio.dataset, delivery=paths.pop(0))
    if commits == "deleted files":
        shutil.rmtree(portfolio.root / "_retained")
    result = portfolio.run("--delivery", *paths, exit_code=3)["a"]
    assert list((result["hold"] or {}).get("deliveries", ())) == ["3"] * is_faulty
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    assert run_last_night(portfolio, 300_000) == ("held" if is_faulty else "published")


def test_rows_that_only_the_updated_model_can_fit_refuse_no_job(portfolio):
    name = portfolio.get_name("a")
    publish_history(portfolio)
    portfolio.client.update_model(name, "claims ~ 1", where="claims >= 0")
    portfolio.run_delivery("2", create_rows(2).eval("claims = claims - (age < 20)"), exit_code=3)
    fit = portfolio.client.get_model_fit(name, "2")
    assert (fit.verify(), fit.result.changes.delivery_rate_changes) == ([], {"": None})


def test_many_files_beyond_their_bounds_hide_no_other_delivery(portfolio):
    portfolio.client.update_model(portfolio.get_name("a"), mean_bounds={"age": [45, 60]})
    portfolio.run_delivery("1", create_rows(1, 60_000))
    portfolio.commit_delivery("2", create_rows(2).eval("age = age + 15"), file_count=12)
    result = portfolio.run_delivery("3", create_rows(3).eval("age = age + 15"), exit_code=3)["a"]
    assert list(result["hold"]["deliveries"]) == ["2", "3"]
