"""The dashboard's documents, against the results that the other routes give."""

import json
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import msgspec
import pytest

from fewround.protocol.dashboard import CoefficientHistory, Overview
from tests.support.cluster import run_cluster
from tests.support.runs import Portfolio, create_rows


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("data")
    (root / "worker").mkdir()
    with run_cluster(root, tmp_path_factory.mktemp("state")) as running:
        yield running


@pytest.fixture
def portfolio(cluster, tmp_path):
    return Portfolio(cluster, tmp_path)


def send_request(cluster, path, method="GET", headers=None):
    topology = cluster.local.topology
    headers = {"Authorization": f"Bearer {topology.client_token}"} if headers is None else headers
    try:
        return urlopen(Request(topology.coordinator_urls[0] + path, None, headers, method=method))
    except HTTPError as error:
        return error


def load_overview(cluster, query=""):
    return msgspec.json.decode(send_request(cluster, f"/v1/dashboard{query}").read(), type=Overview)


def load_nights(portfolio):
    """Return the deliveries, the latest first, and each model's status for each."""
    nights = load_overview(portfolio.cluster).nights
    (entry,) = (entry for entry in nights if entry.dataset == portfolio.dataset)
    statuses = [[result and result.status for result in model.results] for model in entry.models]
    return [night.delivery + "*" * night.is_reverted for night in entry.nights], statuses


def load_health(portfolio):
    datasets = load_overview(portfolio.cluster).datasets
    return next(dataset for dataset in datasets if dataset.name == portfolio.dataset)


def load_coefficients(portfolio, query=""):
    path = f"/v1/models/{portfolio.get_name('a')}/coefficients{query}"
    return msgspec.json.decode(
        send_request(portfolio.cluster, path).read(), type=CoefficientHistory
    )


def test_nights_follow_commits_runs_and_reverts(portfolio):
    portfolio.create_model("a")
    portfolio.create_model("b", max_rate_change=None)
    assert load_nights(portfolio) == ([], [[], []])
    portfolio.run_delivery("n9", create_rows(1))
    portfolio.commit_delivery("n10", create_rows(2, rate=6))
    assert load_nights(portfolio) == (["n10", "n9"], [[None, "published"], [None, "published"]])
    portfolio.run("--snapshot", "n10", exit_code=3)
    statuses = [["held", "published"], ["published", "published"]]
    assert load_nights(portfolio) == (["n10", "n9"], statuses)
    portfolio.cluster.run_command("dataset", "revert", portfolio.dataset, "n10")
    assert load_nights(portfolio) == (["n10*", "n9"], statuses)


def test_nights_are_omitted_until_they_change(cluster, portfolio):
    revision = load_overview(cluster).revision
    assert load_overview(cluster, f"?known_revision={revision}").nights is None
    portfolio.create_model()
    assert load_overview(cluster, f"?known_revision={revision}").nights


def test_refused_commit_is_a_risk_until_the_next_delivery(portfolio):
    portfolio.commit_delivery("n1", create_rows(1))
    words = "dataset", "commit", portfolio.dataset, "--delivery"
    path = portfolio.deliver("n2", create_rows(2))
    portfolio.cluster.run_command(*words, path, "--expect-rows", 1, exit_code=3)
    assert load_health(portfolio).refused_at > load_health(portfolio).committed_at
    assert load_health(portfolio).refusal_message.startswith("Delivery 'n2': unexpected_row_count")
    portfolio.cluster.run_command(*words, path)
    assert (load_health(portfolio).refused_at, load_health(portfolio).row_count) == (None, 8000)


def test_coefficients_are_those_of_each_result(portfolio):
    portfolio.create_model(formula="claims ~ age")
    assert load_coefficients(portfolio) == CoefficientHistory(nights=[], match_count=0, series=[])
    portfolio.run_delivery("n1", create_rows(1))
    portfolio.client.update_model(portfolio.get_name("a"), "claims ~ C(area) + age")
    portfolio.run_delivery("n2", create_rows(2))
    assert {series.change for series in load_coefficients(portfolio).series} == {None}
    portfolio.run_delivery("n3", create_rows(3, rate=6), exit_code=3)
    portfolio.run_delivery("n4", create_rows(4), exit_code=3)

    history = load_coefficients(portfolio)
    assert [(x.status, x.is_new_fit) for x in history.nights] == [
        *[("published", True)] * 2,
        *[("held", False)] * 2,
    ]
    results = [portfolio.read_result(night.delivery) for night in history.nights]
    fits = [{entry["name"]: entry for entry in result["coefficients"]} for result in results]
    for series in history.series:
        entries = [fit.get(series.name, {}) for fit in fits]
        assert series.estimates == [entry.get("estimate") for entry in entries]
        assert series.standard_errors == [entry.get("standard_error") for entry in entries]
        assert series.relativities == [entry.get("relativity") for entry in entries]
        assert series.change == series.estimates[3] - series.estimates[1]
    scores = [abs(series.change) / series.standard_errors[-1] for series in history.series]
    assert (scores, len(scores)) == (sorted(scores, reverse=True), 4)

    selection = load_coefficients(portfolio, "?match=AREA&order=model&limit=1")
    assert (selection.match_count, [x.name for x in selection.series]) == (2, ["C(area)[T.B]"])
    assert load_coefficients(portfolio, "?match=none").series == []


def test_imported_result_has_a_report_and_coefficients(cluster, portfolio):
    name = portfolio.create_model()["name"]
    job_id = portfolio.run_delivery("n1", create_rows(1))["a"]["job_id"]
    cluster.client.delete_model(name)
    cluster.client.delete_job(job_id)
    portfolio.create_model()
    cluster.client.import_nights(name, portfolio.output_directory / name)
    assert job_id in send_request(cluster, f"/v1/models/{name}/results/n1/report").read().decode()
    assert send_request(cluster, f"/v1/models/{name}/results/n2/report").status == 404
    assert load_coefficients(portfolio).match_count == 4


@pytest.mark.parametrize("query", ["order=name", "limit=1001", "limit=-1", "token=x"])
def test_invalid_query_is_refused(cluster, portfolio, query):
    path = f"/v1/models/{portfolio.create_model()['name']}/coefficients?{query}"
    assert json.load(send_request(cluster, path))["error"]["code"] == "invalid_request"


def test_only_the_files_need_no_token(cluster):
    for path in ("/ui", "/ui/", "/ui/main.js", "/ui/report.html"):
        response = send_request(cluster, path, headers={})
        assert response.status == 200
        assert response.headers["Content-Security-Policy"].startswith("default-src 'none'")
    for path in ("/ui/index.html", "/ui/none.js", "/ui/..%2Fpages.py"):
        assert send_request(cluster, path, headers={}).status == 404
    for path in ("/v1/dashboard", "/v1/models/a/coefficients", "/v1/models/a/results/n/report"):
        assert send_request(cluster, path, headers={}).status == 401


def test_other_origins_may_read_only_the_dashboard_s_routes(cluster):
    def is_allowed(*arguments):
        return "Access-Control-Allow-Origin" in send_request(cluster, *arguments).headers

    assert is_allowed("/v1/dashboard")
    assert is_allowed("/v1/dashboard", "OPTIONS", {"Access-Control-Request-Method": "GET"})
    assert not is_allowed("/v1/jobs")
    assert not is_allowed("/v1/jobs", "OPTIONS", {"Access-Control-Request-Method": "POST"})
