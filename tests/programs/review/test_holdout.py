"""Holdouts and pure premiums against statsmodels' predictions, on a frame."""

import numpy as np
import pytest
import statsmodels.api as sm
import statsmodels.formula.api as smf

import fewround
from fewround import RefusalError
from tests.support.fits import create_policies

POLICIES = create_policies().sort_values(["area", "age"], ignore_index=True)
POLICIES["rate"] = POLICIES.claims / POLICIES.exposure
SELECTION = {"where": "age > 25", "holdout": "policy % 4 == 0 or age == 60"}
IS_HELD_OUT = (POLICIES.policy % 4 == 0) | (POLICIES.age == 60)
TRAINING, HOLDOUT = (POLICIES[(POLICIES.age > 25) & rows] for rows in (~IS_HELD_OUT, IS_HELD_OUT))
FORMULA = "claims ~ C(area) + age"


@pytest.fixture(scope="module")
def frequency():
    return fewround.fit(POLICIES, FORMULA, exposure="exposure", tolerance=1e-4, **SELECTION)


def test_the_fit_reports_its_holdout(frequency):
    family = sm.families.Poisson()
    reference = smf.glm(FORMULA, TRAINING, family=family, exposure=TRAINING.exposure).fit()
    np.testing.assert_allclose(frequency.params, reference.params, atol=1e-5)
    means, figures = reference.predict(HOLDOUT, exposure=HOLDOUT.exposure), frequency.result.holdout
    assert (frequency.nobs, figures.row_count) == (len(TRAINING), len(HOLDOUT))
    assert figures.deviance == pytest.approx(family.deviance(HOLDOUT.claims, means), rel=1e-6)
    assert figures.ratio == pytest.approx(HOLDOUT.claims.sum() / means.sum(), rel=1e-5)
    assert f"Holdout of {len(HOLDOUT):,} rows" in frequency.summary()
    assert frequency.verify() == []
    evaluation = fewround.evaluate(frequency, POLICIES)
    assert (evaluation["deviance"], evaluation["gini"]) == pytest.approx(
        (figures.deviance, figures.gini)
    )


def test_holdout_keeps_the_filter_and_where_replaces_it(frequency):
    def count_rows(**selection):
        return fewround.evaluate(frequency, POLICIES, **selection)["row_count"]

    assert count_rows(holdout="power == 4") == len(POLICIES.query("age > 25 and power == 4"))
    assert count_rows(where="power == 4") == len(POLICIES.query("power == 4"))
    assert count_rows(where="age < 30", holdout="power == 4") == len(
        POLICIES.query("age < 30 and power == 4")
    )


@pytest.mark.parametrize(
    ("selection", "message"),
    [
        ({"holdout": "age > 100"}, "selects none"),
        ({"holdout": "age > 0"}, "selects none"),
        ({"holdout": "area == 'A'"}, "has no level 'A'"),
        ({"holdout": "income > 0"}, "has nulls"),
        ({"holdout": "age"}, "condition"),
        ({"holdout": "age > 80) or (age < 20"}, "age > 80"),
    ],
)
def test_invalid_holdouts_are_refused(selection, message):
    with pytest.raises(RefusalError, match=message):
        fewround.fit(POLICIES, FORMULA, **selection)


@pytest.mark.parametrize(
    ("response", "roles"),
    [("I(loss / claims)", {"weights": "claims"}), ("loss", {"exposure": "claims"})],
)
@pytest.mark.parametrize("is_rate", [False, True])
def test_pure_premium_is_the_product_of_the_predictions(frequency, response, roles, is_rate):
    expected_counts = frequency.predict(HOLDOUT)
    if is_rate:
        formula = FORMULA.replace("claims", "rate")
        frequency = fewround.fit(POLICIES, formula, weights="exposure", tolerance=1e-4, **SELECTION)
    formula = f"{response} ~ C(area, Treatment('B')) + fuel + log(density) + age"
    options = {"family": "gamma", "where": "claims > 0", "holdout": SELECTION["holdout"]}
    severity = fewround.fit(POLICIES, formula, **options, **roles)
    evaluation = fewround.evaluate(
        frequency, POLICIES, severity=severity, by="code", claim_count="claims"
    )
    rows = HOLDOUT.assign(expected=expected_counts * severity.predict(HOLDOUT.assign(claims=1)))
    assert (evaluation["deviance"], evaluation["severity_job_id"]) == (None, severity.job_id)
    assert set(evaluation.tables) == {"C(area)", "fuel", "code", "age", "density"}
    for name, column in (("C(area)", "area"), ("fuel", "fuel"), ("code", "code")):
        totals = rows.groupby(column)[["exposure", "loss", "expected"]].sum()
        table = evaluation.tables[name][["exposure", "actual", "expected"]]
        np.testing.assert_allclose(table, totals, rtol=1e-5)
    assert "claim amounts" in frequency.render_report(evaluation)
    with pytest.raises(RefusalError, match="frequency model first"):
        fewround.evaluate(severity, POLICIES, severity=frequency)
