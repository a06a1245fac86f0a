"""The report in a real browser."""

import copy
import re

import numpy as np
import pytest

import fewround
from fewround import Fit
from tests.support.browser import browser as browser
from tests.support.browser import needs_chromium
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies, fit_statsmodels

pytestmark = needs_chromium

MARKUP_LABELS = [
    "<script>document.title='x'</script>",
    '"><img src=x>',
    "</title></svg>&amp;",
    "w" * 900,
]
TERRITORY = "Communauté d'agglomération du Grand Territoire numéro {:03}"
FACTOR_TERMS = (
    f"label + C(territory, fallback={TERRITORY.format(0)!r}) + C(power) * fuel + age * code"
)
NUMERIC_TERMS = "fuel + poly(age, 2) + log(density)"
# Chart text and level labels that leave their card, overlap the next tick, or are small.
UNREADABLE_TEXT = """() => [...document.querySelectorAll('svg text, .levels td')].filter(node => {
    const box = node.getBoundingClientRect();
    const card = node.closest('article').getBoundingClientRect();
    const next = node.matches('.x-tick') && node.nextElementSibling?.getBoundingClientRect();
    return box.left < card.left || box.right > card.right + 1 || box.height < 11
        || (next && next.left < box.right)
        || (node.matches('td:not(.marks)') && node.scrollWidth > node.clientWidth + 1);
}).map(node => node.textContent)"""


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    """Return the rows, a fit with its evaluation, and a second pair with numeric terms."""
    frame, root = create_policies(), tmp_path_factory.mktemp("data")
    frame["label"] = frame.area.map(dict(zip("ABCD", MARKUP_LABELS, strict=True)))
    frame["territory"] = [TERRITORY.format(index % 400) for index in range(len(frame))]
    frame.loc[frame.territory == TERRITORY.format(7), "claims"] = 0
    (root / "worker" / "policies").mkdir(parents=True)
    frame.to_parquet(root / "worker" / "policies" / "<b>.parquet")
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        pairs = []
        for terms in (FACTOR_TERMS, NUMERIC_TERMS):
            fit = cluster.client.fit("policies", f"claims ~ {terms}", exposure="exposure")
            pairs.append((fit.document, cluster.client.evaluate(fit, by=["channel", "income"])))
    return frame, *pairs


@pytest.fixture
def open_report(browser, tmp_path):
    """Open a report; it must request nothing else and log no error."""
    page, requests, messages = browser.new_page(offline=True), [], []
    page.on("request", lambda request: requests.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    path = tmp_path / "report.html"

    def open_page(fit, evaluation=None, second=None):
        html = (
            Fit(fit).render_comparison(Fit(second))
            if second
            else Fit(fit).render_report(evaluation)
        )
        path.write_text(html, encoding="utf-8")
        page.goto(path.as_uri())
        return page

    yield open_page
    page.close()
    assert (requests, messages) == ([path.as_uri()], [])


def find_card(page, section, title):
    return page.locator(f"#{section} article").filter(has=page.locator("h3", has_text=title)).first


def read_rows(card):
    return [
        row.locator("td:not(.marks)").all_text_contents() for row in card.locator("tbody tr").all()
    ]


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
    assert "at fuel = diesel" in card.locator("h3").inner_text()
    effects = [estimates.get(f"C(power)[T.{level}]", 0) for level in (4, 5, 6, 7)]
    exposures = frame.groupby("power").exposure.sum().to_numpy()
    heights = [point.bounding_box()["y"] for point in card.locator("circle").all()]
    assert np.corrcoef(heights, effects)[0, 1] < -0.9999
    bars = np.array([bar.bounding_box()["height"] for bar in card.locator(".bar").all()])
    np.testing.assert_allclose(bars / bars.max(), exposures / exposures.max(), atol=0.005)
    assert card.locator("table").is_hidden()
    card.locator("summary").click()
    assert card.locator("table").is_visible()
    np.testing.assert_allclose(
        [float(row[1]) for row in read_rows(card)], np.exp(effects), rtol=1e-3
    )


def test_curve_of_a_numeric_column_matches_statsmodels(results, open_report):
    frame, _, (fit, evaluation) = results
    rows = read_rows(find_card(open_report(fit, evaluation), "relativities", "age"))
    ages, *figures = np.array([[x.replace("–", "1") for x in row[:4]] for row in rows], float).T
    assert ages.tolist() == list(range(18, 90))
    base = ages[list(figures[0]).index(1.0)]
    reference = fit_statsmodels(frame, "poisson", "age + I(age ** 2) + fuel + log(density)")
    contrasts = np.array([[0, age - base, age**2 - base**2, 0, 0] for age in ages])
    test = reference.t_test(contrasts)
    np.testing.assert_allclose(figures, np.exp([test.effect, *test.conf_int().T]), rtol=1e-3)


@pytest.mark.parametrize(("width", "media"), [(390, "screen"), (1280, "screen"), (718, "print")])
def test_layout_with_400_long_levels_and_interactions(results, open_report, width, media):
    page = open_report(*results[1])
    page.set_viewport_size({"width": width, "height": 844})
    page.emulate_media(media=media)
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    assert page.evaluate(UNREADABLE_TEXT) == []
    merged = {entry["level"] for entry in results[1][0]["merged_levels"]}
    card = find_card(page, "relativities", "territory")
    labels = card.locator("td.text").all_inner_texts()
    assert set(labels) == set(map(TERRITORY.format, range(400))) - merged
    assert card.locator("circle").count() == len(labels)
    assert TERRITORY.format(7) in find_card(page, "terms", "Merged levels").inner_text()
    assert find_card(page, "relativities", "age × code").locator("polyline").count() == 3
    assert find_card(page, "relativities", "C(power) × fuel").locator("circle").count() == 8


@pytest.mark.parametrize(("width", "media"), [(390, "screen"), (1280, "screen"), (718, "print")])
def test_layout_with_totals_in_the_billions(results, open_report, width, media):
    fit, evaluation = copy.deepcopy(results[2])
    del evaluation["checksum"]
    for group in (group for table in evaluation["tables"] for group in table["groups"]):
        group |= {key: group[key] * 4e6 for key in ("exposure", "actual", "expected")}
    page = open_report(fit, evaluation)
    page.set_viewport_size({"width": width, "height": 844})
    page.emulate_media(media=media)
    assert page.evaluate(UNREADABLE_TEXT) == []


@pytest.mark.parametrize("width", [390, 1280])
def test_first_screen_states_the_guarantee(results, open_report, width):
    page = open_report(*results[1])
    page.set_viewport_size({"width": width, "height": 700})
    verdict = page.get_by_role("status")
    box, text = verdict.bounding_box(), verdict.inner_text()
    assert box["y"] + box["height"] < 700
    assert text.startswith("Complete and verified")
    assert "all 12,000 rows of dataset policies" in text
    figures = dict(x.split("\n") for x in page.locator("header .figures div").all_inner_texts())
    fit = Fit(results[1][0])
    assert figures["Total actual/expected"] == "1"
    assert figures["Pearson dispersion"] == f"{fit.pearson_chi2 / fit.df_resid:.4g}"
    stated = float(re.search(r"within (\S+) standard errors", text)[1])
    assert 1 <= stated / results[1][0]["manifest"]["diagnostics"]["drift_bound"] <= 1.1


def test_print_shows_every_table_in_full(results, open_report):
    page = open_report(*results[1])
    assert page.locator("table:visible").count() < page.locator("table").count()
    page.emulate_media(media="print")
    assert page.locator("table:visible").count() == page.locator("table").count()
    is_clipped = "nodes => nodes.map(node => node.scrollHeight > node.clientHeight + 1)"
    assert not any(page.locator(".scroll").evaluate_all(is_clipped))
    page_count = len(re.findall(rb"/Type /Page\b", page.pdf(format="A4")))
    assert page_count >= page.locator("tr").count() / 130


@pytest.mark.parametrize("width", [500, 718])
def test_printed_tables_repeat_their_headings(results, open_report, width):
    """Chromium repeats a header group on each page, unless the table is in CSS columns."""
    page = open_report(*results[1])
    page.set_viewport_size({"width": width, "height": 844})
    page.emulate_media(media="print")
    list_styles = "(nodes, key) => [...new Set(nodes.map(node => getComputedStyle(node)[key]))]"
    assert page.locator("thead").evaluate_all(list_styles, "display") == ["table-header-group"]
    assert page.locator(":has(table)").evaluate_all(list_styles, "columnCount") == ["auto"]
    left, right = find_card(page, "relativities", "age").locator("thead").all()
    assert left.bounding_box()["y"] == right.bounding_box()["y"]


@pytest.mark.parametrize("is_comparison", [False, True])
def test_names_are_legible_on_a_phone(results, open_report, is_comparison):
    page = (
        open_report(results[2][0], second=results[2][0])
        if is_comparison
        else open_report(*results[1])
    )
    page.set_viewport_size({"width": 390, "height": 844})
    list_wrapped_names = """nodes => nodes.filter(node => {
        const range = document.createRange();
        range.selectNodeContents(node);
        return range.getClientRects().length > 1 && node.clientWidth < 150;
    }).map(node => node.textContent)"""
    assert page.locator("td.text:first-child").evaluate_all(list_wrapped_names) == []
    is_clipped = "nodes => nodes.map(node => node.scrollWidth > node.clientWidth + 1)"
    assert not any(page.locator(".scroll").evaluate_all(is_clipped))


def test_curve_has_a_true_axis_with_titles(results, open_report):
    card = find_card(open_report(results[2][0]), "relativities", "age")
    assert card.locator(".axis-title").all_inner_texts() == ["Relativity (log scale)", "age"]
    boxes = {int(x.text_content()): x.bounding_box() for x in card.locator(".x-tick").all()}
    centers = [box["x"] + box["width"] / 2 for box in boxes.values()]
    slope, intercept = np.polyfit(centers, list(boxes), 1)
    left, right = card.locator("polyline").evaluate(
        "node => [node.getBoundingClientRect().left, node.getBoundingClientRect().right]"
    )
    np.testing.assert_allclose(intercept + slope * np.array([left, right]), [18, 89], atol=0.3)


def test_lift_has_its_rates_and_whole_axis_labels(results, open_report):
    _, _, (fit, evaluation) = results
    lift = [x | {key: x[key] * 3e6 for key in ("actual", "expected")} for x in evaluation["lift"]]
    page = open_report(fit, evaluation | {"lift": lift, "checksum": None})
    page.set_viewport_size({"width": 390, "height": 844})
    card = find_card(page, "evaluation", "Lift")
    assert "2,000,000" in card.locator("svg text").all_text_contents()
    assert page.evaluate(UNREADABLE_TEXT) == []
    assert card.locator(".axis-title").first.inner_text() == "claims per unit of exposure"
    rates = [float(row[2].replace(",", "")) for row in read_rows(card)]
    np.testing.assert_allclose(rates, [x["actual"] / x["exposure"] for x in lift], rtol=1e-5)


@pytest.mark.parametrize("width", [390, 1280])
def test_comparison_page(results, open_report, width):
    (first, _), (second, _) = results[1:]
    page = open_report(first, second=second)
    page.set_viewport_size({"width": width, "height": 844})
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    assert page.evaluate(UNREADABLE_TEXT) == []
    assert page.locator("script, img, b").count() == 0
    assert page.get_by_role("status").inner_text().startswith("Both fits are complete and verified")
    assert find_card(page, "relativities", "age").locator("polyline").count() == 2
    shifts = {row[0]: row[-1] for row in read_rows(find_card(page, "coefficients", "by shift"))}
    old, new = Fit(first), Fit(second)
    expected = ((new.params - old.params) / old.bse)["fuel[T.petrol]"]
    assert shifts["fuel[T.petrol]"] == f"{expected:+.2f}" and "log(density)" not in shifts
    added = {row[0]: row[1] for row in read_rows(find_card(page, "coefficients", "Added"))}
    assert added["log(density)"] == f"{new.params['log(density)']:.4g}"


@pytest.mark.parametrize("is_comparison", [False, True])
def test_desktop_has_no_phone_layout(open_report, is_comparison):
    frame = create_policies()
    frame["region"] = "Territory " + (frame.policy % 30).astype(str)
    frame["cover"] = np.where(frame.power > 5, "comprehensive", "liability")
    terms = "claims ~ region + cover + area * fuel"
    first, second = (
        fewround.fit(frame, formula, exposure="exposure") for formula in (terms, f"{terms} + code")
    )
    evaluation = fewround.evaluate(second, frame, baseline=first, cap=0.1, by="cover:fuel")
    list_stacked_cards = """nodes => nodes
        .filter(node => getComputedStyle(node).display === 'flex')
        .map(node => node.closest('article').querySelector('h3').textContent)"""
    page = (
        open_report(first.document, second=second.document)
        if is_comparison
        else open_report(second.document, evaluation)
    )
    for width in (980, 1024, 1210, 1280, 1920):
        page.set_viewport_size({"width": width, "height": 844})
        assert page.locator("thead tr").evaluate_all(list_stacked_cards) == [], width
        assert page.evaluate(UNREADABLE_TEXT) == []
    page.set_viewport_size({"width": 390, "height": 844})
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    assert page.evaluate(UNREADABLE_TEXT) == []


def test_page_without_evaluation_and_with_40000_unverified_blocks(results, open_report):
    fit = results[2][0]
    blocks = [
        {"id": f"{index:032x}", "path": f"{index}.parquet", "row_count": index, "workers": ["w"]}
        for index in range(40_000)
    ]
    page = open_report(fit | {"manifest": fit["manifest"] | {"blocks": blocks}})
    assert len(page.content()) < 90_000
    assert "the 20 largest of 40,000" in page.locator("#manifest").inner_text()
    assert "rows are missing" in page.get_by_role("alert").inner_text()
    assert page.locator(".bar").count() == 0
    assert page.locator("#convergence circle").count() == len(fit["manifest"]["rounds"]) + 1


def test_labels_that_differ_only_in_spaces_look_different(open_report):
    rows = create_policies()
    rows["label"] = rows.area.map(dict(zip("ABCD", ["", "a", " a", "a "], strict=True)))
    page = open_report(fewround.fit(rows, "claims ~ label").document)
    texts = find_card(page, "relativities", "label").locator("tbody tr > :first-child")
    assert len(set(texts.all_inner_texts()) - {""}) == 4


def test_wald_table_of_a_wide_fit_states_why_it_lacks_terms(open_report):
    rows = create_policies()
    rows["zone"] = np.arange(len(rows)) % 2001
    fit = fewround.fit(rows, "claims ~ fuel + s(age) + C(zone, credibility=5)")
    assert "shrunk" in open_report(fit.document).locator("#terms").inner_text()
