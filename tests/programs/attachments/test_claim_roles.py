"""A combination of fits counts each exposure and each claim count once, or is refused."""

import re

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError


def create_rows(row_count=2000):
    generator = np.random.default_rng(0)
    rows = pd.DataFrame({"cover": generator.choice(["basic", "full"], row_count)})
    rows["days"] = generator.integers(30, 366, row_count)
    rows["years"], rows["value"] = rows.days / 365, generator.uniform(1, 3, row_count)
    rows["claims"] = rows["paid"] = generator.poisson(2 * rows.years)
    rows["amount"] = generator.gamma(rows.claims, 100 * rows.value)
    return rows.assign(log_years=np.log(rows.years), log_claims=np.log(rows.claims.clip(lower=1)))


ROWS = create_rows()
RELATIVITY = "lookup(cover, {'basic': 1, 'full': 1.2})"
FREQUENCIES = [
    ("claims", {"exposure": "years"}),
    ("minimum(claims, 4)", {"offset": "log(days / 365)"}),
    ("I(claims / years)", {"weights": "years"}),
]
TOTALS = [
    ("amount", {"offset": "log_claims"}),
    ("amount", {"offset": "log(paid)", "weights": "paid"}),
    ("amount", {"exposure": "value"}),
]
MEAN_COSTS = [
    ("I(amount / claims)", {"weights": "claims", "offset": "log(value)"}),
    ("I(minimum(amount / paid / 1, 900))", {"weights": "paid", "offset": "log(value)"}),
    ("I(amount / 1)", {"offset": "log(value)"}),
    ("I(amount / 1)", {"offset": f"log({RELATIVITY})"}),
]


def fit_frequency(response, options):
    return fewround.fit(ROWS, f"{response} ~ cover", **options)


def fit_severity(response, options, terms="cover"):
    formula = f"{response} ~ {terms}"
    return fewround.fit(ROWS, formula, family="gamma", where="claims > 0", **options)


@pytest.mark.parametrize(
    "offset", ["log(days / 365)", "log_years", f"log(years * {RELATIVITY})", "log(predict(base))"]
)
def test_exposure_in_an_offset_is_never_counted_twice(offset):
    models = {"base": fit_frequency(*FREQUENCIES[0])} if "base" in offset else None
    models = {"current": fit_frequency("claims", {"offset": offset, "models": models})}
    for call, cause in [("current, exposure=1", "has no `exposure`"), ("current", "second time")]:
        options = {"exposure": "days / 365", "offset": f"log(predict({call}))"}
        with pytest.raises(RefusalError, match=cause):
            fewround.fit(ROWS, "claims ~ 1", models=models, **options)
    fit = fewround.fit(ROWS, "claims ~ 1", offset="log(predict(current))", models=models)
    np.testing.assert_allclose(fit.predict(ROWS), models["current"].predict(ROWS), 1e-3)


@pytest.mark.parametrize("frequency", FREQUENCIES, ids=lambda item: item[0])
def test_product_with_an_observed_count_is_refused(frequency):
    frequency = fit_frequency(*frequency)
    for severity in [fit_severity(*item) for item in TOTALS]:
        with pytest.raises(RefusalError, match="cost of one claim"):
            frequency.render_sql(severity)
        with pytest.raises(RefusalError, match="cost of one claim"):
            frequency.get_rating_tables(severity=severity)
    for item in [*TOTALS, ("amount", {"exposure": "claims"})]:
        models = {"count": frequency, "cost": fit_severity(*item)}
        with pytest.raises(RefusalError, match=r"predict\(cost, exposure=1\)"):
            fewround.fit(ROWS, "I(predict(count) * predict(cost)) ~ cover", models=models)
    with pytest.raises(RefusalError, match="unknown when a premium is predicted"):
        frequency.render_sql(fit_severity("amount", {}, "log(claims)"))


@pytest.mark.parametrize("frequency", FREQUENCIES, ids=lambda item: item[0])
def test_product_with_the_cost_of_one_claim_is_accepted(frequency):
    frequency = fit_frequency(*frequency)
    for severity in [fit_severity(*item) for item in MEAN_COSTS]:
        assert "claims" not in frequency.render_sql(severity).partition("SELECT")[2]
        models = {"count": frequency, "cost": severity}
        tariff = fewround.fit(ROWS, "I(predict(count) * predict(cost)) ~ cover", models=models)
        expected = (frequency.predict(ROWS) * severity.predict(ROWS)).sum()
        assert tariff.predict(ROWS).sum() == pytest.approx(expected, 1e-3)


def test_total_with_the_count_as_its_exposure_prices_one_claim():
    count, cost = fit_frequency(*FREQUENCIES[0]), fit_severity("amount", {"exposure": "claims"})
    formula, models = "I(predict(n) * predict(c, exposure=1)) ~ cover", {"n": count, "c": cost}
    tariff = fewround.fit(ROWS, formula, models=models)
    assert tariff.predict(ROWS).sum() == pytest.approx(ROWS.amount.sum(), 0.03)


def test_stored_total_is_not_the_cost_of_one_claim():
    rows = ROWS.assign(capped=ROWS.amount.clip(upper=500))
    frequency = fewround.fit(rows, "claims ~ cover", exposure="years")

    def evaluate_premium(response, **options):
        options |= {"family": "gamma", "where": "claims > 0"}
        severity = fewround.fit(rows, f"{response} ~ cover", **options)
        return fewround.evaluate(frequency, rows, severity=severity, amount="amount")["expected"]

    with pytest.raises(RefusalError, match="capped may be the total"):
        evaluate_premium("capped")
    expected = evaluate_premium("I(capped / claims)", weights="claims")
    assert expected == pytest.approx(rows.capped.sum(), 1e-3)


@pytest.mark.parametrize(
    ("response", "options"),
    [
        ("amount", {}),
        ("amount", {"exposure": "years"}),
        ("minimum(amount, 900)", {"weights": "years"}),
        ("I(amount / value)", {}),
        ("amount", {"offset": f"log({RELATIVITY})"}),
        ("amount", {"weights": "claims > 0"}),
    ],
)
def test_export_refuses_a_severity_of_a_stored_total(response, options):
    frequency, severity = fit_frequency(*FREQUENCIES[0]), fit_severity(response, options)
    for export in (frequency.render_sql, frequency.render_workbook):
        with pytest.raises(RefusalError, match="may be the total of a row's claims"):
            export(severity)
    with pytest.raises(RefusalError, match="may be the total of a row's claims"):
        frequency.get_rating_tables(severity=severity)
    models, cost = {"count": frequency, "cost": severity}, "predict(cost, exposure=1)"
    for response in (f"predict(count) * {cost}", f"20 + ({cost} + 5) * 1.1 * predict(count) / 2"):
        with pytest.raises(RefusalError, match="may be the total of a row's claims"):
            fewround.fit(ROWS, f"I({response}) ~ cover", models=models)
    for response in (f"predict(count) + {cost}", f"predict(count) * {cost} / predict(count)"):
        fewround.fit(ROWS, f"I({response}) ~ cover", models=models)


@pytest.mark.parametrize("unit", ["years", "value", "paid", "years * claims"])
def test_mean_per_another_unit_is_not_the_cost_of_one_claim(unit):
    frequency = fit_frequency(*FREQUENCIES[0])
    severity = fit_severity(f"I(amount / ({unit}))", {"weights": unit})
    models, roles = {"count": frequency, "cost": severity}, {"amount": "amount"}
    calls = [
        lambda: frequency.render_sql(severity),
        lambda: frequency.get_rating_tables(severity=severity),
        lambda: fewround.fit(ROWS, "I(predict(count) * predict(cost)) ~ 1", models=models),
        lambda: fewround.evaluate(frequency, ROWS.drop(columns="paid"), severity=severity, **roles),
    ]
    for call in calls:
        with pytest.raises(RefusalError, match=re.escape(f"a mean per unit of {unit}")):
            call()
    if unit == "paid":  # the rows show that it is the count
        expected = fewround.evaluate(frequency, ROWS, severity=severity, **roles)["expected"]
        assert expected == pytest.approx(ROWS.amount.sum(), 1e-3)


def test_formula_does_not_multiply_a_count_by_a_tweedie_total():
    cost = fewround.fit(ROWS, "amount ~ cover", family="tweedie", power=1.5)
    models = {"count": fit_frequency(*FREQUENCIES[0]), "cost": cost}
    with pytest.raises(RefusalError, match="may be the total"):
        fewround.fit(ROWS, "I(predict(count) * predict(cost)) ~ 1", models=models)
    models |= {"mean": fit_severity(*MEAN_COSTS[0]), "old": cost}
    response = "predict(count) * predict(mean) * (predict(cost) / predict(old))"
    fewround.fit(ROWS, f"I({response}) ~ 1", models=models)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its family shows no role")
def test_formula_does_not_multiply_a_count_by_a_gaussian_total():
    cost = fewround.fit(ROWS, "amount ~ cover", family="gaussian", where="claims > 0")
    models = {"count": fit_frequency(*FREQUENCIES[0]), "cost": cost}
    with pytest.raises(RefusalError, match="may be the total"):
        fewround.fit(ROWS, "I(predict(count) * predict(cost)) ~ 1", models=models)


def test_probability_of_a_claim_is_not_the_exposure_of_a_severity():
    occurrences = fewround.fit(ROWS, "I(claims > 0) ~ cover", family="binomial")
    with pytest.raises(RefusalError, match="predicts only whether"):
        occurrences.render_sql(fit_severity("amount", {"exposure": "claims"}))
    assert occurrences.render_sql(fit_severity("amount", {}))


def test_export_refuses_a_total_after_a_probability_and_a_count():
    rows = ROWS.assign(is_renewed=1 * (ROWS.days > 100))
    renewal = fewround.fit(rows, "is_renewed ~ cover", family="binomial")
    counts = fit_frequency("claims", {})
    assert renewal.render_sql(counts, fit_severity(*MEAN_COSTS[0]))
    with pytest.raises(RefusalError, match="may be the total of a row's claims"):
        renewal.render_sql(counts, fit_severity("amount", {}))


def test_export_accepts_a_response_that_cannot_be_counted_twice():
    rows = ROWS.assign(mean_cost=ROWS.amount / ROWS.claims, has_claim=1 * (ROWS.claims > 0))
    counts = fit_frequency(*FREQUENCIES[0])
    occurrences = fewround.fit(rows, "has_claim ~ cover", family="binomial")
    for first, response, options in [
        (counts, "mean_cost", {"where": "claims > 0", "weights": "claims"}),
        (counts, "amount", {"where": "claims == 1 and amount > 0"}),
        (occurrences, "amount", {"where": "claims > 0"}),
    ]:
        severity = fewround.fit(rows, f"{response} ~ cover", family="gamma", **options)
        assert "The prediction is their product" in first.render_sql(severity)


def test_divisor_that_is_no_unit_hides_no_exposure():
    burn = fit_frequency("I(claims / value)", {"offset": "log(years)"})
    with pytest.raises(RefusalError, match="has no `exposure`"):
        fewround.fit(ROWS, "claims ~ offset(log(predict(b, exposure=1)))", models={"b": burn})


@pytest.mark.parametrize(
    "options",
    [
        {"offset": "log(years) + log(predict(count))"},
        {"exposure": "years * predict(count)"},
        {"exposure": "predict(count)", "offset": "log(years)"},
    ],
    ids=str,
)
def test_exposure_is_not_squared_in_any_role(options):
    models = {"count": fit_frequency(*FREQUENCIES[0])}
    with pytest.raises(RefusalError, match="a second time"):
        fewround.fit(ROWS, "claims ~ 1", models=models, **options)
    fewround.fit(ROWS, "claims ~ 1", models=models, exposure="predict(count)")


def test_rating_column_in_a_response_is_no_outcome():
    count = fit_frequency("claims", {"exposure": "years * value"})
    cost = fit_severity("I(minimum(amount, 500 * value) / claims)", {"weights": "claims"})
    models = {"count": count, "cost": cost}
    fit = fewround.fit(ROWS, "I(predict(count) * predict(cost)) ~ 1", models=models)
    expected = (count.predict(ROWS) * cost.predict(ROWS)).mean()
    assert fit.predict(ROWS[:1]).item() == pytest.approx(expected, rel=1e-3)


def test_offset_of_a_probability_is_no_exposure():
    renewal = fit_frequency("I(days > 90)", {"family": "binomial", "offset": "-log(value)"})
    models = {"count": fit_frequency(*FREQUENCIES[0]), "renewal": renewal}
    fit = fewround.fit(ROWS, "I(predict(count) * predict(renewal)) ~ 1", models=models)
    expected = (models["count"].predict(ROWS) * renewal.predict(ROWS)).mean()
    assert fit.predict(ROWS[:1]).item() == pytest.approx(expected, rel=1e-3)
