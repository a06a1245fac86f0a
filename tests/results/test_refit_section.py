"""A refit's changes and limits, in its report and in a comparison."""

import html
import re

import pytest

from fewround import Fit, RateChangeError
from fewround.protocol.limits import create_limit, format_bound, format_value
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies
from tests.support.refit_limits import NEW, fit_claims, run_night
from tests.support.relativities import read_cards

# A new month with a new area, and with twice the expected claims.
DELIVERY = create_policies(4000, seed=1).assign(claims=lambda frame: 2 * frame.claims)
DELIVERY.loc[:400, "area"] = "<b>"


@pytest.fixture(scope="module")
def fits(tmp_path_factory):
    """Return the first fit, and by status the refits whose limit on the mean rate has it."""
    root = tmp_path_factory.mktemp("data")
    (directory := root / "worker" / "policies").mkdir(parents=True)
    create_policies().to_parquet(directory / "a.parquet")
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        client, formula = cluster.client, "claims ~ C(area, credibility=5) + fuel + age"
        first = client.fit("policies", formula, exposure="exposure")
        DELIVERY.to_parquet(directory / "b.parquet")
        client.commit_dataset("policies")
        with pytest.raises(RateChangeError) as raised:
            client.refit(first, max_rate_change=0.05)
        refits = {"broken": raised.value.fit, "not set": client.refit(first)}
        return first, refits | {"passed": client.refit(refits["not set"], max_rate_change=0.05)}


def read_verdict(page):
    return html.unescape(page.partition('class="card verdict')[2].partition("</div>")[0])


@pytest.mark.parametrize("status", ["passed", "broken", "not set"])
def test_report_and_comparison_state_each_limit(fits, status):
    first, refit = fits[1]["not set"] if status == "passed" else fits[0], fits[1][status]
    change = f"{refit.result.changes.rate_change:+.2%}"
    for page in (refit.render_report(), first.render_comparison(refit)):
        rows = read_cards(page, "changes")[0][3]
        bound = "not set" if status == "not set" else "5.00%"
        assert rows[0] == ["Change in the mean rate", status, change, bound]
        expected = [limit.status.replace("_", " ") for limit in refit.result.changes.limits]
        assert [row[1] for row in rows] == (expected or [status])
        verdict = read_verdict(page)
        assert change in verdict
        assert ('role="alert"' in verdict) == ("against 5.00%" in verdict) == (status == "broken")


def test_comparison_with_a_held_first_fit_is_not_green(fits):
    verdict = read_verdict(fits[1]["broken"].render_comparison(fits[1]["passed"]))
    assert "the first fit is beyond the rate change limit of 5.00%" in verdict


def test_report_has_the_shifts_the_levels_and_the_new_rows(fits):
    refit = fits[1]["not set"]
    page, changes = refit.render_report(), refit.result.changes
    _, levels, shifts = read_cards(page, "changes")
    assert levels[3] == [["C(area, credibility=5)", "<b>", "new"]]
    assert [(x[0], x[-1]) for x in shifts[3]] == [
        (x.name, f"{x.shift:+.2f}") for x in changes.shifts
    ]
    assert f"<dt>Actual</dt><dd>{DELIVERY.claims.sum():,}</dd>" in page
    assert f"<dt>Actual / expected</dt><dd>{changes.new_blocks.ratio:.3f}</dd>" in page
    assert "<b>" not in page


def test_failed_verification_takes_precedence_over_a_limit(fits):
    refit = fits[1]["broken"]
    altered = Fit(refit.document | {"row_count": refit.nobs + 1})
    assert "failed verification" in read_verdict(altered.render_report())


def test_comparison_omits_the_changes_against_a_third_job(fits):
    page = fits[0].render_comparison(fits[1]["passed"])
    assert "mean rate" not in page and "against a third job" in page


def test_changed_levels_are_changes_and_not_states(fits):
    document = fits[1]["not set"].document
    merged = {"factor": "area", "fallback": "A", "row_count": 1, "exposure": 1.0}
    fields = {
        "merged_levels": [
            merged | {"level": x, "reason": y} for x, y in [("C", "absent"), ("D", "new")]
        ],
        "changes": document["changes"]
        | {"levels": [{"factor": "area", "level": "C", "change": "removed"}]},
    }
    cards = read_cards(Fit(document | fields).render_report(), "changes")
    assert cards[1][3] == [["area", "C", "removed; counts as A"]]


def test_broken_limit_prints_beyond_its_bound():
    limit = create_limit("delivery_ratio", 2.9986, 2.9968)
    assert (format_value(limit), format_bound(limit)) == ("2.999", "2.997")


def test_verdict_tells_a_passed_limit_from_no_limit(fits):
    passed, unlimited = (
        read_verdict(fits[1][key].render_report()) for key in ("passed", "not set")
    )
    assert "This fit is within the rate change limit of 5.00%" in passed
    assert "This fit has no limit on its changes" in unlimited


def test_new_rows_beside_actual_and_expected_are_the_fitted_ones():
    for settings in ({"holdout": "policy % 5 == 0"}, {"where": "policy % 5 > 0"}):
        fit = Fit(run_night(fit_claims(**settings), NEW))
        assert fit.result.changes.new_blocks.fitted_row_count == 2400
        assert "3,000 rows, of which the model fits 2,400" in fit.summary()
        assert re.search(r"Fitted new rows\D*2,400", fit.render_report())


def test_verdict_names_a_rescaled_column_and_has_no_long_number():
    new = create_policies(1500, 1).eval("age = 1000 * age")
    fit = Fit(run_night(fit_claims("area + I(-age)"), {"new": new}))
    page = fit.render_report()
    assert "The new values of age are in another unit" in read_verdict(page)
    for text in (read_verdict(page), str(read_cards(page, "changes")), fit.summary()):
        assert not re.search(r"[\d,]{26}", text)
    limit = create_limit("mean_rate_change", 1e250, 0.05)
    assert format_value(limit) == "+1.00e+252%"


def test_removal_is_named_beside_the_limit_that_it_breaks(tmp_path):
    (directory := tmp_path / "data/worker/policies").mkdir(parents=True)
    for name, frame in {"a": create_policies(), "b": DELIVERY, "c": create_policies(99, 3)}.items():
        frame.to_parquet(directory / f"{name}.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        first = cluster.client.fit("policies", "claims ~ fuel", exposure="exposure")
        (directory / "b.parquet").unlink()
        options = {"remove": ["b.parquet"], "expect_rows": first.nobs - len(DELIVERY)}
        with pytest.raises(RateChangeError) as raised:
            cluster.client.refit(first, commit=True, max_rate_change=0.01, **options)
    fit = raised.value.fit
    for text in (str(raised.value), fit.summary(), read_verdict(fit.render_report())):
        assert "Removed 1 file with 4,000 rows: b.parquet." in text
    assert fit.verify() == []
