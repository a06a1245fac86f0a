"""The page and the report of a night whose hold has ended."""

import pytest

from tests.support.browser import browser as browser
from tests.support.browser import needs_chromium, open_dashboard
from tests.support.cluster import run_cluster
from tests.support.runs import Portfolio, create_rows

pytestmark = needs_chromium


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("holds")
    (root / "data/worker").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def portfolio(cluster, tmp_path):
    """Its delivery "n2" is held."""
    created = Portfolio(cluster, tmp_path)
    created.create_model()
    created.run_delivery("n1", create_rows(1))
    created.run_delivery("n2", create_rows(2, rate=6), exit_code=3)
    return created


@pytest.fixture
def corrected(portfolio):
    results = portfolio.run_delivery("n3", create_rows(3), remove=["n2"], exit_code=3)
    portfolio.cluster.run_command("model", "accept", results["a"]["job_id"])
    return portfolio


def read_night(browser, portfolio):
    """Return the text of the outcome of "n2", and that of its report's verdict."""
    topology = portfolio.cluster.local.topology
    with open_dashboard(browser, topology.coordinator_urls[0], topology.client_token) as page:
        page.goto(f"{page.url}#model={portfolio.get_name('a')}&delivery=n2")
        verdict = page.frame_locator("iframe").locator(".verdict")
        verdict.wait_for(timeout=60_000)
        return page.locator(".outcome").inner_text(), verdict.inner_text()


def test_corrected_night_has_no_advice_to_accept_it(browser, corrected):
    outcome, _ = read_night(browser, corrected)
    assert "fewround model accept" not in outcome
    assert "This hold has ended: the later delivery n3 is published." in outcome


def test_report_of_an_accepted_night_states_the_acceptance(browser, portfolio):
    outcome, verdict = read_night(browser, portfolio)
    assert "fewround model accept" in outcome
    assert "accepted after" not in verdict
    job_id = portfolio.read_result("n2")["job_id"]
    portfolio.cluster.run_command("model", "accept", job_id)
    _, verdict = read_night(browser, portfolio)
    assert "was accepted" in verdict
    assert "was accepted" in portfolio.cluster.client.render_report(job_id)
