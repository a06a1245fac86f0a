"""The refit's program without a cluster: its answer, its levels and its report of changes."""

import unicodedata

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import Fit, RefusalError
from fewround.model.design.saved import load_model
from fewround.programs.refit.changes import _list_level_changes
from tests.support.fits import (
    MODELS,
    create_policies,
    fit_family,
    fit_locally,
    fit_statsmodels,
)
from tests.support.refits import fit_claims, get_levels, refit_locally

TERMS = "C(area) + fuel + age"


def list_level_changes(document):
    return [(item["level"], item["change"]) for item in document["changes"]["levels"]]


@pytest.mark.parametrize("family", MODELS)
def test_refit_is_the_pooled_fit_and_its_changes_are_exact(family):
    old, new = create_policies(), create_policies(3000, seed=1).query("age > 40")
    new = new.assign(claims=new.claims * 2, cost=new.cost * 2, margin=new.margin + 1)
    previous, exchanges = fit_family(old, family, TERMS), []
    document = refit_locally(previous, old, new, exchanges=exchanges)
    pooled = pd.concat([old, new], ignore_index=True)
    before, after, expected = Fit(previous), Fit(document), fit_statsmodels(pooled, family, TERMS)
    assert np.abs((after.params - expected.params) / after.bse).max() < 2e-4
    assert document["model"] == previous["model"]
    assert document["manifest"]["diagnostics"]["tolerance"] == 1e-4
    assert "pilot" not in [exchange.name for exchange in exchanges]

    response, settings = MODELS[family]

    def add_rows(frame, values):
        return float(np.sum(values * (frame["weight"] if "weights" in settings else 1)))

    changes = document["changes"]
    totals = [add_rows(pooled, fit.predict(pooled)) for fit in (before, after)]
    assert changes["rate_change"] == pytest.approx(totals[1] / totals[0] - 1, abs=1e-5)
    assert changes["new_blocks"]["actual"] == pytest.approx(add_rows(new, new[response]))
    assert changes["new_blocks"]["expected"] == pytest.approx(add_rows(new, before.predict(new)))
    shifts = ((after.params - before.params) / after.bse).sort_values(key=abs, ascending=False)
    assert [item["name"] for item in changes["shifts"]] == list(shifts.index)
    assert [item["shift"] for item in changes["shifts"]] == pytest.approx(list(shifts))


@pytest.mark.parametrize(
    ("column", "term", "labels"),
    [
        ("code", "C(code)", [2029, 2030, 2031]),
        ("code", "code", ["2030-11", "2030-12", "2031-01"]),
        ("code", "C(code)", [203011, 203012, 203101]),
        ("code", "code", ["2030Q3", "2030Q4", "2031Q1"]),
        ("accidentMonth", "period(accidentMonth, cycle=12)", [8, 9, 10]),
        ("start", "C(year(start))", list(pd.to_datetime(["2029-05", "2030-05", "2031-05"]))),
    ],
)
def test_rolling_window_adds_and_removes_periods(column, term, labels):
    first, second, third = (
        create_policies(4000, seed).assign(**{column: label}) for seed, label in enumerate(labels)
    )
    previous = fit_claims(pd.concat([first, second]), f"{term} + age")
    document = refit_locally(previous, second, third)
    expected = fit_claims(pd.concat([second, third]), f"{term} + age")
    (kept, added), (removed, _) = get_levels(expected)[0], get_levels(previous)[0]
    assert get_levels(document) == get_levels(expected)
    assert np.abs((Fit(document).params - Fit(expected).params) / Fit(expected).bse).max() < 2e-4
    changes = [(added, "added"), (removed, "removed"), (kept, "reference")]
    assert list_level_changes(document) == changes
    assert f"the level {added!r} is new" in Fit(document).summary()
    as_latest_period = Fit(previous).predict(third.assign(**{column: labels[1]}))
    assert document["changes"]["new_blocks"]["expected"] == pytest.approx(as_latest_period.sum())
    assert "approved_levels" not in document["manifest"]["refit"]
    # The change of reference is no shift of the intercept.
    intercept = next(x for x in document["changes"]["shifts"] if x["name"] == "Intercept")
    assert intercept["previous"] == pytest.approx(Fit(previous).params.iloc[:2].sum())


@pytest.mark.parametrize(
    ("term", "column", "label"),
    [
        ("C(area)", "area", "E"),
        ("C(power)", "power", 8),
        ("C(year)", "year", 9999),
        ("C(year, levels=[2029, 2030])", "year", 2031),
    ],
)
def test_other_new_labels_are_refused(term, column, label):
    old = create_policies().eval("year = 2029 + policy % 2")
    with pytest.raises(RefusalError, match=repr(label)) as raised:
        refit_locally(fit_claims(old, term), old, old[:500].assign(**{column: label}))
    assert raised.value.reason.code == "invalid_value"


def test_new_band_and_missing_label_are_added():
    frame, terms = create_policies(), "C(cut(age, [0, 30, 60, 99])) + C(channel, missing='none')"
    previous = fit_claims(frame.query("age > 30 and channel.notnull()"), terms)
    document = refit_locally(previous, frame)
    assert [change for _, change in list_level_changes(document)] == ["added", "added"]
    assert get_levels(document)[1] == get_levels(previous)[1]
    assert document["deviance"] == pytest.approx(fit_claims(frame, terms)["deviance"])


def test_bands_keep_their_order_after_one_left_and_another_arrived():
    frame, terms = create_policies(), "C(cut(age, [0, 30, 45, 60, 99]))"
    document, rows = fit_claims(frame.query("not 30 < age <= 45"), terms), frame.query("age <= 60")
    for _ in range(2):
        document = refit_locally(document, rows)
        assert get_levels(document) == get_levels(fit_claims(rows, terms))


def test_fallback_merges_a_new_label():
    old, new = create_policies(), create_policies(500, seed=1).assign(area="E")
    document = refit_locally(fit_claims(old, "C(area, fallback='B')"), old, new)
    assert [(x["level"], x["reason"]) for x in document["merged_levels"]] == [("E", "new")]
    assert get_levels(document) == (list("ABCD"), "A")
    assert list_level_changes(document) == []


@pytest.mark.parametrize("term", ["C(area)", "C(area, fallback='B')"])
def test_level_returns_after_several_refits_without_it(term):
    frame = create_policies()
    document = first = fit_claims(frame, term)
    for _ in range(2):
        document = refit_locally(document, frame.query("area != 'C'"))
        assert get_levels(document)[0] == list("ABD")
    document = refit_locally(document, frame)
    assert list_level_changes(document) == [("C", "added")]
    assert Fit(document).params.to_dict() == pytest.approx(Fit(first).params.to_dict(), abs=1e-4)


def test_references_and_polynomials_stay():
    terms = "C(area, Treatment(reference=most_exposure)) + poly(age, 2)"
    old, new = create_policies(), create_policies(seed=1).query("age > 50").assign(area="D")
    previous = fit_claims(old, terms)
    document = refit_locally(previous, old, new)
    assert get_levels(document)[1] == "B"
    assert document["design"]["polynomials"] == previous["design"]["polynomials"]


def test_new_period_with_few_claims_exceeds_the_limit():
    """The new level absorbs the change, so no earlier coefficient shows it."""
    old = create_policies().eval("year = 2029 + policy % 2")
    new = create_policies(2000, seed=1).assign(year=2031)
    previous = fit_claims(old, "C(year)")
    assert not refit_locally(previous, old, new, 0.05)["changes"]["exceeds_max_rate_change"]
    new["claims"] = (new.policy == 0).astype(int)
    changes = refit_locally(previous, old, new, 0.05)["changes"]
    assert changes["exceeds_max_rate_change"]
    assert changes["rate_change"] == pytest.approx(-1 / 7, abs=0.01)


@pytest.mark.parametrize("term", ["bs(age, df=5)", "cr(age, df=4)", "bs(age, knots=[30, 50])"])
def test_knots_stay_when_new_rows_lie_beyond_them(term):
    old, new = create_policies().query("age < 80"), create_policies(seed=1).query("age > 50")
    previous = fit_claims(old, term)
    document = refit_locally(previous, old, new)
    expressions = [
        [variable["expression"] for variable in side["design"]["variables"]]
        for side in (previous, document)
    ]
    assert expressions[0] == expressions[1]
    expected = Fit(previous).predict(new).sum()
    assert document["changes"]["new_blocks"]["expected"] == pytest.approx(expected)
    shifts = document["changes"]["shifts"]
    assert {x["name"]: x["previous"] for x in shifts} == pytest.approx(dict(Fit(previous).params))


def test_named_term_can_declare_a_period():
    old = create_policies().eval("accident_month = 1 + policy % 2")
    settings = {"exposure": "exposure", "terms": {"season": "period(accident_month, cycle=12)"}}
    previous = fit_locally(old, "claims ~ season", **settings)
    document = refit_locally(previous, old, old[:2000].assign(accident_month=3))
    assert list_level_changes(document) == [(3, "added")]


@pytest.mark.parametrize("family", ["poisson", "tweedie", "binomial"])
def test_new_period_counts_as_the_latest_until_its_first_claim(family):
    old = create_policies().eval("year = 2029 + policy % 2")
    new = create_policies(12, seed=1).assign(year=2031, claims=0, loss=0.0, has_claim=0)
    document = fit_family(old, family, "C(year) + age")
    expected = Fit(fit_family(pd.concat([old, new.assign(year=2030)]), family, "C(year) + age"))
    for _ in range(2):
        document = refit_locally(document, old, new)
        merged = [(x["level"], x["fallback"], x["reason"]) for x in document["merged_levels"]]
        assert merged == [(2031, 2030, "claim_free")]
        assert np.abs((Fit(document).params - expected.params) / expected.bse).max() < 2e-4
    assert np.allclose(Fit(document).predict(new), expected.predict(new.assign(year=2030)))
    with pytest.raises(RefusalError, match="9999"):
        refit_locally(document, old, new.assign(year=9999))
    new.loc[0, ["claims", "loss", "has_claim"]] = 1
    document = refit_locally(document, old, new)
    assert (list_level_changes(document), document["merged_levels"]) == ([(2031, "added")], [])
    assert document["design"]["factors"][0]["fallback_index"] is None


def test_large_new_period_without_claims_is_refused():
    old = create_policies().eval("year = 2029 + policy % 2")
    new = create_policies(200, seed=1).assign(year=2031, claims=0)
    with pytest.raises(RefusalError, match="2031") as raised:
        refit_locally(fit_claims(old, "C(year)"), old, new)
    assert raised.value.reason.code == "separation"


def test_unicode_form_is_no_change_of_a_level():
    frame = create_policies().replace({"area": {"B": "Rh\u00f4ne"}})
    document = fit_claims(frame, "C(area)")
    text = unicodedata.normalize("NFD", msgspec.json.encode(document).decode())
    earlier, design = (load_model(x)[0] for x in (msgspec.json.decode(text), document))
    assert earlier.factors != design.factors
    assert list(_list_level_changes(earlier, design)) == []
