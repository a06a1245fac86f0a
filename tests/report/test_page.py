"""The report in a real browser."""

import os
import shutil

import numpy as np
import pytest
from playwright.sync_api import sync_playwright

from fewround.results.page import render_report
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies, fit_statsmodels

CHROMIUM = shutil.which("chromium")
pytestmark = pytest.mark.skipif(
    not CHROMIUM and "CI" not in os.environ, reason="chromium is not on PATH"
)

MARKUP_LABELS = [
    "<script>document.title='x'</script>",
    '"><img src=x>',
    "</title></svg>&amp;",
    "w" * 900,
]
NUMERIC_TERMS = "fuel + poly(age, 2) + log(density)"
TEXT_OUTSIDE_CHARTS = """() => [...document.querySelectorAll('svg text')].filter(text => {
    const inner = text.getBoundingClientRect();
    const outer = text.ownerSVGElement.getBoundingClientRect();
    return inner.left < outer.left || inner.right > outer.right || inner.bottom > outer.bottom;
}).map(text => text.textContent)"""


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    """Return the rows, a fit with its evaluation, and a second pair with numeric terms."""
    frame, root = create_policies(), tmp_path_factory.mktemp("data")
    frame["label"] = frame.area.map(dict(zip("ABCD", MARKUP_LABELS, strict=True)))
    frame["territory"] = [f"T{index % 400:03}" for index in range(len(frame))]
    frame.loc[frame.territory == "T007", "claims"] = 0
    (root / "worker" / "policies").mkdir(parents=True)
    frame.to_parquet(root / "worker" / "policies" / "<b>.parquet")
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        pairs = []
        for terms in ("label + C(territory, fallback='T000') + C(power) * fuel", NUMERIC_TERMS):
            fit = cluster.client.fit("policies", f"claims ~ {terms}", exposure="exposure")
            pairs.append((fit.document, cluster.client.evaluate(fit, by=["channel", "income"])))
    return frame, *pairs


@pytest.fixture(scope="module")
def browser():
    assert CHROMIUM, "chromium is not on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def open_report(browser, tmp_path):
    """Open a report; it must request nothing else and log no error."""
    page, requests, messages = browser.new_page(offline=True), [], []
    page.on("request", lambda request: requests.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    path = tmp_path / "report.html"

    def open_page(fit, evaluation=None):
        path.write_text(render_report(fit, evaluation), encoding="utf-8")
        page.goto(path.as_uri())
        return page

    yield open_page
    page.close()
    assert (requests, messages) == ([path.as_uri()], [])


def find_card(page, section, title):
    return page.locator(f"#{section} article").filter(has=page.locator("h3", has_text=title)).first


def read_rows(card):
    return [row.locator("td").all_text_contents() for row in card.locator("tbody tr").all()]


def test_labels_stay_text(results, open_report):
    page = open_report(*results[1])
    assert page.locator("script, img, b").count() == 0
    assert page.title() == "claims in policies"
    for section in ("relativities", "evaluation"):
        rows = read_rows(find_card(page, section, "label"))
        assert [row[0] for row in rows] == sorted(MARKUP_LABELS)
    assert read_rows(find_card(page, "manifest", "Blocks"))[0][0] == "<b>.parquet"


def test_chart_shows_the_figures_of_the_fit(results, open_report):
    frame, (fit, evaluation), _ = results
    card = find_card(open_report(fit, evaluation), "relativities", "C(power)")
    estimates = {entry["name"]: entry["estimate"] for entry in fit["coefficients"]}
    effects = [0, *(estimates[f"C(power)[T.{level}]"] for level in (5, 6, 7))]
    exposures = frame.groupby("power").exposure.sum().to_numpy()
    heights = [point.bounding_box()["y"] for point in card.locator("circle").all()]
    assert np.corrcoef(heights, effects)[0, 1] < -0.9999
    bars = np.array([bar.bounding_box()["height"] for bar in card.locator(".bar").all()])
    np.testing.assert_allclose(bars / bars.max(), exposures / exposures.max(), atol=0.005)
    assert card.locator("table").is_hidden()
    card.locator("summary").click()
    assert card.locator("table").is_visible()
    np.testing.assert_allclose(
        [float(row[1]) for row in read_rows(card)], np.exp(effects), rtol=1e-4
    )


def test_curve_of_a_numeric_column_matches_statsmodels(results, open_report):
    frame, _, (fit, evaluation) = results
    rows = read_rows(find_card(open_report(fit, evaluation), "relativities", "age"))
    ages, *figures = np.array([row[:4] for row in rows], float).T
    base = ages[list(figures[0]).index(1.0)]
    reference = fit_statsmodels(frame, "poisson", "age + I(age ** 2) + fuel + log(density)")
    contrasts = np.array([[0, age - base, age**2 - base**2, 0, 0] for age in ages])
    test = reference.t_test(contrasts)
    np.testing.assert_allclose(figures, np.exp([test.effect, *test.conf_int().T]), rtol=1e-3)


@pytest.mark.parametrize("width", [390, 1280])
def test_layout_with_400_levels(results, open_report, width):
    page = open_report(*results[1])
    page.set_viewport_size({"width": width, "height": 900})
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    assert page.evaluate(TEXT_OUTSIDE_CHARTS) == []
    level_count = 400 - len(results[1][0]["merged_levels"])
    assert find_card(page, "relativities", "territory").locator("circle").count() == level_count
    assert "T007" in [row[1] for row in read_rows(find_card(page, "terms", "Merged levels"))]
    assert page.get_by_role("alert").count() == 0


def test_page_without_evaluation_and_with_40000_unverified_blocks(results, open_report):
    fit = results[2][0]
    blocks = [
        {"id": f"{index:032x}", "path": f"{index}.parquet", "row_count": index, "workers": ["w"]}
        for index in range(40_000)
    ]
    page = open_report(fit | {"manifest": fit["manifest"] | {"blocks": blocks}})
    assert len(page.content()) < 60_000
    assert "the 20 largest of 40,000" in page.locator("#manifest").inner_text()
    assert "rows are missing" in page.get_by_role("alert").inner_text()
    assert page.locator(".bar").count() == 0
    assert page.locator("#convergence circle").count() == len(fit["manifest"]["rounds"]) + 1
