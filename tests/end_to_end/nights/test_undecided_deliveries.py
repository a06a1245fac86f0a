"""Two deliveries that the limits judge wrongly. The README lists them as known issues."""

import pytest

from fewround import DeliveryWriter
from tests.support.cluster import run_cluster
from tests.support.runs import Portfolio, create_rows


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its files are in no fitted snapshot")
def test_faulty_delivery_that_is_compacted_before_any_run_is_held(portfolio):
    portfolio.run_delivery("1", create_rows(1, 60_000))
    portfolio.commit_delivery("2", create_rows(2, 1500, rate=0))
    portfolio.commit_delivery("3", create_rows(3, 12_000))
    rows = portfolio.get_rows().query("record >= 20_000_000")
    portfolio.run_delivery("4", rows, remove=["2", "3"], exit_code=3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first fit scores no parts")
def test_files_that_are_sorted_by_their_claims_are_published(portfolio):
    for name, previous in (("1", None), ("2", "1")):
        rows = create_rows(int(name), 20_000)
        with DeliveryWriter(portfolio.root, portfolio.dataset, name, previous=previous) as writer:
            for has_claims, part in rows.groupby(rows.claims > 0):
                writer.write_table(part.reset_index(drop=True), f"{name}-{has_claims}")
        portfolio.run("--delivery", writer.path)
