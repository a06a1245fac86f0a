"""The dashboard in Chromium, on a local cluster and on the documents of a large one."""

import re

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from fewround.protocol import dashboard
from fewround.protocol.api import ClusterStatus, JobStatus, Progress, WorkerStatus
from tests.coordinator.processes import TABLE, restart_with_faults, set_faults, submit_fit
from tests.end_to_end.portfolio import write_blocks
from tests.support.browser import (
    DESKTOP_VIEWPORT,
    PHONE_VIEWPORT,
    needs_chromium,
    open_dashboard,
)
from tests.support.browser import browser as browser
from tests.support.cluster import run_cluster
from tests.support.runs import Portfolio, create_rows

pytestmark = needs_chromium

WORKER = "<img src=x>&amp;"
DELIVERY = "<b>#2?&%41=\"'"
LABEL = "B</script><script>document.title='x'</script>"
NOW = 2e9
VIEWPORTS = pytest.mark.parametrize(
    "viewport", [DESKTOP_VIEWPORT, PHONE_VIEWPORT], ids=["desktop", "phone"]
)


@pytest.fixture(scope="module")
def portfolio(tmp_path_factory):
    """Its worker, a label and a delivery have markup in their names. That delivery is held."""
    root, directory = tmp_path_factory.mktemp("data"), tmp_path_factory.mktemp("nights") / "motor"
    (root / WORKER).mkdir()
    directory.mkdir()
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        created = Portfolio(cluster, directory)
        created.create_model("fire")
        created.create_model("free", max_rate_change=None)
        created.create_model("typo", "claims ~ `<i>`")
        for seed, (name, rate) in enumerate([("n1", 0.6), (DELIVERY, 6)]):
            rows = create_rows(seed, rate=rate).replace({"area": {"B": LABEL}})
            created.run("--delivery", created.deliver(name, rows, file_count=2), exit_code=3)
        yield created


def open_page(browser, cluster, token=None, **options):
    topology = cluster.local.topology
    url, token = topology.coordinator_urls[0], token or topology.client_token
    return open_dashboard(browser, url, token, **options)


def assert_fits_width(page):
    assert page.evaluate("document.documentElement.scrollWidth") <= page.viewport_size["width"]


@VIEWPORTS
def test_held_night_leads_to_its_report_and_text_stays_text(browser, portfolio, viewport):
    with open_page(browser, portfolio.cluster, viewport=viewport) as page:
        summary = page.locator("#nights-summary")
        expect(summary).to_contain_text("1 of 3 published, 1 refused, 1 held")
        expect(summary).to_contain_text(f"delivery {DELIVERY}")
        expect(page.locator("#workers .squares")).to_have_text(WORKER)
        assert page.locator("main :is(img, i, script)").count() == 0
        assert_fits_width(page)

        summary.get_by_role("link", name="motor.fire").click()
        expect(page.locator(".outcome")).to_contain_text("Change in the mean rate")
        report = page.frame_locator("iframe")
        expect(report.locator("body")).to_contain_text(LABEL)
        expect(report.locator(".verdict")).to_have_css("border-left-width", "5px")
        report.locator("nav a").last.click()
        expect(report.locator("section").last).to_be_in_viewport()
        assert report.locator("body").evaluate("() => origin") == "null"
        with page.expect_download() as download:
            page.get_by_role("button", name="Download the report").click()
        job_id = portfolio.read_result(DELIVERY, "fire")["job_id"]
        assert job_id in download.value.path().read_text()
        assert_fits_width(page)

        page.get_by_role("link", name="motor.fire").click()
        expect(page.locator("figure")).to_have_count(4)
        expect(page.locator("circle.held")).to_have_count(4)
        expect(page.locator("#coefficients")).to_contain_text(LABEL)
        assert_fits_width(page)
        page.get_by_role("searchbox").fill("AGE")
        expect(page.locator("figcaption")).to_have_text(["age"])
        expect(page.get_by_role("searchbox")).to_be_focused()


def test_refused_night_shows_its_cause(browser, portfolio):
    with open_page(browser, portfolio.cluster) as page:
        page.get_by_role("link", name="motor.typo, n1: refused").click()
        expect(page.locator(".outcome")).to_contain_text("<i>")
        expect(page.frame_locator("iframe").locator(".verdict")).to_contain_text("<i>")


def test_job_names_the_worker_that_pauses_in_its_round(browser, tmp_path):
    write_blocks(TABLE, tmp_path / "data", worker_count=2)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        for name in ("coordinator-1", "w1"):
            restart_with_faults(cluster, name)
        set_faults(cluster, pause_at_exchange="round")
        job_id = submit_fit(cluster)
        with open_page(browser, cluster) as page:
            job = page.locator("#jobs li").first
            expect(job).to_contain_text(re.compile(r"round 1.*Waiting for 1 worker: w1 \d"))
            expect(job).to_contain_text(re.compile(r"Slowest in the last step.*w\d \d.*, w\d \d"))
            expect(page.locator("#workers-summary li")).to_contain_text(["latew1silent for"])
            set_faults(cluster)
            cluster.resume("w1")
            job.get_by_role("link", name="fit of claims").click()
            expect(page.frame_locator("iframe").locator("body")).to_contain_text(job_id)


def test_signing_in_and_out(browser, portfolio, tmp_path):
    with open_page(browser, portfolio.cluster, "wrong-token") as page:
        error = page.locator("#sign-in-error")
        expect(error).to_have_text("The coordinators do not accept this token.")
        (tmp_path / "other.json").write_text("[")
        page.locator("#configuration").set_input_files(tmp_path / "other.json")
        expect(error).to_have_text("other.json is not a cluster.json with a token.")
        page.locator("#configuration").set_input_files(portfolio.cluster.configuration_path)
        expect(page.locator("#nights")).to_be_visible()
        page.reload()
        expect(page.locator("#nights")).to_be_visible()
        page.get_by_role("button", name="Sign out").click()
        expect(page.locator("main")).to_be_empty()
        assert page.evaluate("sessionStorage.length + localStorage.length") == 0


def test_policy_forbids_markup_from_text(browser, portfolio):
    page = browser.new_page()
    page.goto(f"{portfolio.cluster.local.topology.coordinator_urls[0]}/ui")
    with pytest.raises(Exception, match="TrustedHTML"):
        page.evaluate("document.body.innerHTML = '<i>'")
    page.close()


def create_large_overview():
    """Return 1,000 workers, of which one is slow and a zone is missing, and 50 models."""
    workers = [
        WorkerStatus(f"w{x:04}", "missing" if x % 10 == 1 else "ready", 1, f"rack-{x % 10}")
        for x in range(1000)
    ]
    workers[997] = replace(workers[997], is_slow=True)
    published = dashboard.NightResult("published", 1, NOW)
    models = [
        dashboard.ModelNights(
            name=f"peril-{index:02}.frequency",
            version=1,
            formula="y ~ x",
            published_delivery="n30",
            results=[published] * 30,
        )
        for index in range(50)
    ]
    models[49].results[0] = replace(published, status="held", message="A limit is broken. " * 100)
    nights = [dashboard.Night(f"n{30 - x}", NOW - 3600, False) for x in range(30)]
    job = JobStatus(
        job_id="0" * 16,
        kind="fit",
        dataset="motor",
        snapshot="",
        status="running",
        submitted_at=NOW,
        progress=Progress("round", 1, 9, 10),
    )
    times = [dashboard.WorkerTime("w0997", 12.0)]
    return dashboard.Overview(
        generated_at=NOW,
        revision="",
        cluster=ClusterStatus(
            leader="c",
            epoch=1,
            version="",
            is_store_confirmed=True,
            workers=workers,
            jobs=[job],
            datasets=["motor"],
        ),
        job_times=[
            dashboard.JobTimes(
                job_id=job.job_id,
                pending_count=1,
                pending=times,
                exchange="pilot",
                median_seconds=0.5,
                slowest=times,
            )
        ],
        finished_jobs=[],
        datasets=[
            dashboard.DatasetHealth(
                name="motor",
                row_count=4 * 10**10,
                replica_count=2,
                member_count=1000,
                absent_member_count=100,
                under_replicated_count=5000,
                missing_count=3,
                single_zone_count=5000,
                committed_at=NOW - 3600,
                refused_at=None,
            )
        ],
        nights=[dashboard.DatasetNights(dataset="motor", nights=nights, models=models)],
    )


def serve_overview(page, overview):
    page.route("**/v1/dashboard?*", lambda route: route.fulfill(body=msgspec.json.encode(overview)))
    page.reload()


@VIEWPORTS
def test_first_screen_of_a_large_cluster_names_the_problems(browser, portfolio, viewport):
    with open_page(browser, portfolio.cluster, viewport=viewport) as page:
        serve_overview(page, create_large_overview())
        summary = page.locator(".summary")
        for text in ("49 of 50 published, 1 held", "peril-49", "1 slow, 100 missing", "w0997"):
            expect(summary.get_by_text(text)).to_be_in_viewport(ratio=1)
        expect(page.locator(".matrix tbody tr").first).to_contain_text("peril-49")
        expect(page.locator("#workers h3").nth(1)).to_have_text("rack-10 of 100 ready")
        expect(page.locator("#jobs")).to_contain_text("Waiting for 1 worker: w0997 12 s")
        expect(page.locator("#datasets")).to_contain_text("4,997 blocks with fewer than 2 copies.")
        expect(page.locator("#datasets")).to_contain_text("3 blocks with no copy")
        assert page.locator(".squares span").count() == 1000
        assert_fits_width(page)
        page.locator("[data-worker=w0500]").click()
        expect(page.locator("#workers .name")).to_have_text(["w0500"])
        page.get_by_role("searchbox", name="Find a model").fill("peril-0")
        expect(page.locator(".matrix tbody tr")).to_have_count(10)


def test_publication_of_a_reverted_delivery_is_no_success(browser, portfolio):
    overview = create_large_overview()
    overview.nights[0].models.pop()
    overview.nights[0].nights[0] = replace(overview.nights[0].nights[0], is_reverted=True)
    with open_page(browser, portfolio.cluster) as page:
        serve_overview(page, overview)
        expect(page.locator("#nights-summary > strong")).to_contain_text("delivery was reverted")
        expect(page.locator("#nights-summary")).not_to_have_class(re.compile("success"))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"committed_at": NOW - 30 * 3600}, "No delivery for 30 h"),
        ({"refused_at": NOW - 60, "refusal_message": "Delivery 'n31'"}, "A commit was refused"),
    ],
)
def test_earlier_publication_is_not_reported_as_last_night_s(browser, portfolio, fields, expected):
    overview = create_large_overview()
    overview.nights[0].models.pop()
    overview.datasets[0] = replace(overview.datasets[0], **fields)
    with open_page(browser, portfolio.cluster) as page:
        serve_overview(page, overview)
        expect(page.locator("#nights-summary > strong")).to_have_text(expected)
        expect(page.locator("#nights-summary")).to_contain_text(fields.get("refusal_message", ""))
        expect(page.locator("#nights-summary")).not_to_have_class(re.compile("success"))


def test_model_of_a_dataset_without_a_delivery_counts_as_unpublished(browser, portfolio):
    overview = create_large_overview()
    (entry,) = overview.nights
    model = replace(entry.models.pop(), published_delivery=None, results=[])
    overview.nights.append(replace(entry, dataset="home", nights=[], models=[model]))
    with open_page(browser, portfolio.cluster) as page:
        serve_overview(page, overview)
        verdict = page.locator("#nights-summary > strong", has_text="49")
        assert verdict.inner_text().startswith("49 of 50 published")


# The leader's request fails, and no later one is answered, as with a paused coordinator.
IS_SEARCH_REPORTED = """async () => {
    const { Connection } = await import(new URL("connection.js", document.scripts[0].src));
    let requestCount = 0, isReported = false;
    await new Promise((resolve) => {
        window.fetch = () => requestCount++ ? new Promise(() => resolve()) : Promise.reject();
        new Connection([], "token").findLeader("/", () => (isReported = true));
    });
    return isReported;
}"""


def test_data_counts_as_stale_as_soon_as_the_search_for_a_leader_starts(browser, portfolio):
    with browser.new_page() as page:
        page.goto(f"{portfolio.cluster.local.topology.coordinator_urls[0]}/ui")
        assert page.evaluate(IS_SEARCH_REPORTED)


def test_search_for_a_coefficient_does_not_apply_to_the_next_model(browser, portfolio):
    with open_page(browser, portfolio.cluster) as page:
        page.evaluate("location.hash = 'model=motor.fire'")
        page.get_by_role("searchbox", name="Find a coefficient").fill("age")
        page.evaluate("location.hash = 'model=motor.free'")
        page.locator("h1", has_text="motor.free").wait_for()
        assert page.get_by_role("searchbox", name="Find a coefficient").input_value() == ""
