"""A factor with credibility scores a label that the fitted rows lack at its average level."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from fewround.programs.newton.newton_step import NewtonStep
from tests.support.fits import create_policies

POLICIES = create_policies(4000)
ROWS = POLICIES.assign(
    region=np.where(POLICIES.policy % 50 == 0, "Z", POLICIES.area.astype(str)),
    zone=np.where(POLICIES.policy % 50 == 0, 99, POLICIES.policy % 7),
    year=2030 + POLICIES.policy % 3 * 2,
    amount=POLICIES.claims * POLICIES.density,
)
IS_UNSEEN = ROWS.region == "Z"
TRAINING = ROWS[~IS_UNSEEN]
HOLDOUT = "policy % 10 == 0"
TERMS = {  # each with its unshrunk terms
    "C(region, credibility=10)": "1",
    "C(zone, credibility=auto) + age": "age",
    "C(region, credibility=10, missing='none') * fuel + age": "fuel + age",
    "age + C(region, credibility=10):I(age - 40)": "age",
    "C(region, credibility=10) * C(zone, credibility=20)": "1",
}


def compute_average_predictions(fit, rows):
    """Return the predictions of the coefficients without credibility."""
    columns = {"Intercept": 1, "age": rows.age}
    columns |= {f"fuel[T.{label}]": rows.fuel == label for label in rows.fuel.unique()}
    summands = (columns[name] * value for name, value in fit.params.items() if "credib" not in name)
    return np.exp(sum(summands, np.zeros(len(rows))))


@pytest.mark.parametrize("terms", TERMS)
def test_predict_and_evaluate_use_the_average(terms, caplog):
    fit = fewround.fit(TRAINING, f"claims ~ {terms}")
    predictions = fit.predict(ROWS)
    np.testing.assert_allclose(
        predictions[IS_UNSEEN], compute_average_predictions(fit, ROWS[IS_UNSEEN])
    )
    np.testing.assert_allclose(predictions[~IS_UNSEEN], fit.predict(TRAINING))
    assert "80 rows with an unseen level used the average level" in caplog.text
    evaluation = fewround.evaluate(fit, ROWS)
    assert evaluation["expected"] == pytest.approx(predictions.sum())
    table = next(table for name, table in evaluation.tables.items() if "credibility" in name)
    assert table.expected["(unseen)"] == pytest.approx(predictions[IS_UNSEEN].sum())
    assert "(unseen)" in fit.render_report(evaluation)


@pytest.mark.parametrize("terms", TERMS)
def test_holdout_uses_the_average(terms):
    fit = fewround.fit(ROWS, f"claims ~ {terms}", holdout=HOLDOUT)
    assert not fit.params.index.str.contains(r"\[(?:Z|99)\]").any()
    assert fit.result.holdout.expected == pytest.approx(fit.predict(ROWS.query(HOLDOUT)).sum())


def test_fold_uses_the_average():
    rows, formula = ROWS.assign(fold=ROWS.policy % 2), "claims ~ C(region, credibility=10) + age"
    folds = fewround.fit(rows, formula, folds=2, fold_by="fold").result.cross_validation.folds
    expected = fewround.fit(rows, formula, holdout="fold == 0").result.holdout.deviance
    assert folds[0].deviance == pytest.approx(expected, abs=0.05)


@pytest.mark.parametrize(
    ("terms", "options"),
    [
        ("C(month, credibility=1)", {}),
        ("C(month, credibility=1) + C(month, credibility=50):age", {}),
        ("C(month, credibility=1) + C(zone, credibility=5, fallback=3)", {}),
        ("C(month, credibility=1, fallback='2031-02')", {}),
        ("C(month, credibility=1)", {"family": "negative_binomial", "shape": 2}),
        ("C(month)", {"alpha": 0.001}),
        ("C(month) * fuel", {"alpha": 0.001, "l1_ratio": 0.5}),
        ("C(month, fallback='2031-01')", {"alpha": 0.001}),
    ],
)
def test_fold_uses_the_fallback_or_the_latest_period(terms, options):
    months = ROWS.policy % 4
    rows = ROWS.assign(
        month=[f"2031-0{month + 1}" for month in months],
        claims=np.random.default_rng(0).poisson(np.take([1, 3, 6, 7], months)),
        zone=np.where((months == 3) & (ROWS.policy < 2000), 99, ROWS.policy % 7),
        fold=np.where(months > 1, 2, ROWS.policy // 4 % 2) - (months == 2) * (ROWS.policy < 1000),
    )
    formula, options = f"claims ~ {terms}", options | {"tolerance": 0.001}
    fit = fewround.fit(rows, formula, folds=3, fold_by="fold", **options)
    for index, fold in enumerate(fit.result.cross_validation.folds):
        expected = fewround.fit(rows, formula, holdout=f"fold == {index}", **options).result.holdout
        assert fold.deviance == pytest.approx(expected.deviance, rel=2e-4)


def test_bound_of_a_fold_does_not_trust_measured_rows_for_substituted_levels(monkeypatch):
    predict_deviance, bounds = NewtonStep.predict_deviance, []

    def record_bounds(step, sums, *options):
        """The certificate claims that no row's information changes, as a measurement might."""
        measured = replace(step, certificate=replace(step.certificate, log_weight_change=0.0))
        bounds.append([predict_deviance(measured, sums, *x)[1] for x in ((), options)])
        return predict_deviance(step, sums, *options)

    monkeypatch.setattr(NewtonStep, "predict_deviance", record_bounds)
    rows = ROWS.assign(fold=np.where(ROWS.year == 2034, 2, ROWS.policy % 2))
    fewround.fit(rows, "claims ~ C(year, credibility=1) + age", folds=3, fold_by="fold")
    assert any(bound > without_third_order for without_third_order, bound in bounds)


def test_path_of_alpha_scores_a_later_period_as_the_latest():
    rows = ROWS.assign(claims=np.random.default_rng(0).poisson(ROWS.year - 2029))
    rows["fold"] = np.where(rows.year == 2034, 2, rows.policy % 2)
    fit = fewround.fit(rows, "claims ~ C(year)", alpha=[0.1, 0.001], folds=3, fold_by="fold")
    for point in fit.result.cross_validation.path:
        other = fewround.fit(rows, "claims ~ C(year)", alpha=point.alpha, holdout="fold == 2")
        assert point.fold_deviances[2] == pytest.approx(other.result.holdout.deviance, rel=1e-3)


def test_other_spelling_of_a_fitted_period_is_not_unseen():
    rows = ROWS.assign(month=np.where(ROWS.policy % 2, "2031M7", "2031M9"))
    fit = fewround.fit(rows, "claims ~ C(period(month, format='%YM%m'), credibility=1)")
    other = rows.replace({"month": {"2031M9": "2031M09"}})
    for score_rows in (fit.predict, lambda frame: fewround.evaluate(fit, frame)):
        with pytest.raises(RefusalError, match="'2031M9' and '2031M09' are one period"):
            score_rows(other)
    unseen = pd.Categorical(["2031M8"], ["2031M09", "2031M8"])
    assert list(fit.predict({"month": unseen})) == pytest.approx([np.exp(fit.params["Intercept"])])


def test_pure_premium_uses_the_average_of_each_model():
    options = {"holdout": HOLDOUT, "family": "gamma", "exposure": "claims", "where": "claims > 0"}
    frequency = fewround.fit(ROWS, "claims ~ C(region, credibility=10)", holdout=HOLDOUT)
    severity = fewround.fit(ROWS, "amount ~ C(zone, credibility=5)", **options)
    rows = ROWS.query(HOLDOUT)
    expected = frequency.predict(rows) @ severity.predict(rows.assign(claims=1))
    assert fewround.evaluate(frequency, ROWS, severity=severity)["expected"] == pytest.approx(
        expected
    )
    listed = f"amount ~ C(zone, credibility=5, levels={list(range(7))})"
    severity = fewround.fit(
        ROWS, listed, **options | {"holdout": None, "where": f"claims > 0 and not ({HOLDOUT})"}
    )
    with pytest.raises(RefusalError, match="has no level 99"):
        fewround.evaluate(frequency, ROWS, severity=severity)


def test_later_period_keeps_the_latest_level():
    rows = ROWS.assign(month=[f"{year}-01" for year in ROWS.year])
    fit = fewround.fit(rows, "claims ~ C(month, credibility=10)")
    new_rows = pd.DataFrame({"month": ["2034-01", "2035-01", "2029-01", "other"], "claims": 1})
    latest, later, earlier, other = fit.predict(new_rows)
    assert later == latest != earlier == other == pytest.approx(np.exp(fit.params["Intercept"]))
    assert fewround.evaluate(fit, new_rows)["expected"] == pytest.approx(2 * (latest + other))


def test_null_without_a_fitted_row_is_unseen_only_with_a_label():
    rows = ROWS[:1].assign(region=None)
    fit = fewround.fit(TRAINING, "claims ~ C(region, credibility=10, missing='none')")
    expected = pytest.approx(np.exp(fit.params["Intercept"]))
    assert (fit.predict(rows).item(), fewround.evaluate(fit, rows)["expected"]) == (expected,) * 2
    with pytest.raises(RefusalError, match="null"):
        fewround.fit(TRAINING, "claims ~ C(region, credibility=10)").predict(rows)


@pytest.mark.parametrize(
    ("terms", "rows", "message"),
    [
        ("region + fuel + C(region, credibility=10):fuel", ROWS, "has no level 'Z'"),
        (f"C(zone, credibility=10, levels={list(range(7))})", ROWS, "has no level 99"),
        ("increasing(C(zone, credibility=10))", ROWS, "has no level 99"),
        ("C(region, credibility=10)", ROWS.assign(region=1), "region"),
    ],
)
def test_other_rules_and_types_are_still_refused(terms, rows, message):
    fit = fewround.fit(TRAINING, f"claims ~ {terms}")
    for score_rows in (fit.predict, lambda frame: fewround.evaluate(fit, frame)):
        with pytest.raises(RefusalError, match=message):
            score_rows(rows)
