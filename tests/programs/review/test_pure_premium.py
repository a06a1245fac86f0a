"""A pure premium has the amounts of all evaluated rows, and predictions that saw no outcome."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError


def create_portfolio(row_count=6000):
    generator = np.random.default_rng(0)
    exposure = generator.uniform(0.2, 1, row_count)
    claims = generator.poisson(exposure)
    frame = pd.DataFrame(
        {
            "policy": np.arange(row_count),
            "year": generator.integers(2021, 2025, row_count),
            "cover": generator.choice(["a", "b"], row_count),
            "index": generator.uniform(1, 2, row_count),
            "exposure": exposure,
            "claims": claims,
            "amount": np.where(claims > 0, generator.gamma(2 * claims + 1e-9, 500), np.nan),
            "shift": np.log(np.maximum(claims, 1)).round(4),
        }
    )
    return frame.assign(cost=frame.amount / frame.claims, both=frame["shift"] + frame["index"])


ROWS = create_portfolio()
TEST_ROWS = ROWS[ROWS.year == 2024]
PAST = "year < 2024"
MEAN_COST = ("I(amount / claims) ~ cover", {"weights": "claims"})


def fit_frequency(formula="claims ~ cover", **options):
    return fewround.fit(ROWS, formula, **{"exposure": "exposure", "where": PAST} | options)


def fit_severity(formula, options, where=f"claims > 0 and {PAST}"):
    return fewround.fit(ROWS, formula, family="gamma", where=where, **options)


def evaluate_last_year(frequency, severity, frame=ROWS, **roles):
    return fewround.evaluate(frequency, frame, severity=severity, where="year == 2024", **roles)


def fit_models(rows, frequency_response, frequency_options, response, **options):
    frequency = fewround.fit(rows, f"{frequency_response} ~ 1", **frequency_options)
    return frequency, fewround.fit(
        rows, f"{response} ~ 1", family="gamma", where="claims > 0", **options
    )


def evaluate_models(rows, models, **options):
    return fewround.evaluate(models[0], rows, severity=models[1], **options)


def check_totals(evaluation, amounts, tolerance=0.02):
    assert evaluation["actual"] == pytest.approx(amounts.sum())
    assert evaluation["ratio"] == pytest.approx(1, abs=tolerance)


@pytest.mark.parametrize(
    "where", [f"claims > 0 and {PAST}", f"claims > 0 and {PAST} and amount < 2000"]
)
@pytest.mark.parametrize(
    ("formula", "options", "amount"),
    [
        (*MEAN_COST, None),
        ("I(amount / claims) ~ cover", {}, None),
        ("I(amount / claims) ~ cover + offset(log(index))", {}, None),
        ("mean_cost ~ cover", {"terms": {"mean_cost": "I(amount / claims)"}}, None),
        ("amount ~ cover", {"exposure": "claims"}, None),
        ("amount ~ cover", {"exposure": "claims", "weights": "claims"}, None),
        ("amount ~ cover + offset(log(claims))", {}, None),
        ("amount ~ cover + offset(log(index)) + offset(log(claims))", {}, None),
        ("cost ~ cover", {}, "amount"),
        ("cost ~ cover + offset(log(index))", {"weights": "claims"}, "cost * claims"),
        ("amount ~ cover", {"offset": "shift"}, "amount"),
        ("amount ~ cover", {"offset": "shift", "weights": "claims"}, "amount"),
        ("amount ~ cover + offset(log(index))", {"offset": "shift", "weights": "claims"}, "amount"),
    ],
)
def test_totals_are_those_of_the_selected_rows(formula, options, amount, where):
    frequency, severity = fit_frequency(), fit_severity(formula, options, where)
    if amount:
        with pytest.raises(RefusalError, match=r"do not show a row's amount\. State"):
            evaluate_last_year(frequency, severity)
    evaluation = evaluate_last_year(frequency, severity, amount=amount)
    premiums = frequency.predict(TEST_ROWS) * severity.predict(TEST_ROWS.assign(claims=1, shift=0))
    assert evaluation["actual"] == pytest.approx(TEST_ROWS.amount.sum())
    assert evaluation["expected"] == pytest.approx(premiums.sum())
    assert (evaluation["amount"], evaluation["claim_count"]) == (amount or "amount", "claims")


def test_report_states_the_roles():
    evaluation = evaluate_last_year(frequency := fit_frequency(), fit_severity(*MEAN_COST))
    assert "Amount: amount. Claim count: claims. Leak check: verified" in frequency.render_report(
        evaluation
    )


def test_weights_of_a_claim_count_apply_to_both_totals():
    frequency, severity = fit_frequency(weights="index"), fit_severity(*MEAN_COST)
    evaluation = evaluate_last_year(frequency, severity)
    premiums = frequency.predict(TEST_ROWS) * severity.predict(TEST_ROWS)
    assert evaluation["actual"] == pytest.approx((TEST_ROWS["index"] * TEST_ROWS.amount).sum())
    assert evaluation["expected"] == pytest.approx(TEST_ROWS["index"] @ premiums)


def test_recovery_counts_and_unknown_amount_is_refused():
    models = fit_frequency(), fit_severity(*MEAN_COST)
    frame, row = TEST_ROWS.copy(), TEST_ROWS.claims.idxmax()
    frame.loc[row, "amount"] = -500
    assert evaluate_last_year(*models, frame)["actual"] == pytest.approx(frame.amount.sum())
    frame.loc[row, "amount"] = None
    with pytest.raises(RefusalError, match=r"'amount' has nulls.*1 row"):
        evaluate_last_year(*models, frame)


@pytest.mark.parametrize(
    ("frequency_formula", "formula", "options", "message"),
    [
        ("claims ~ cover", "cost ~ claims", {"weights": "claims"}, "computed from claims"),
        ("claims ~ cover", "amount ~ C(claims > 1)", {}, "computed from claims"),
        ("claims ~ cover", "cost ~ 1 + offset(0.5 * claims)", {"weights": "claims"}, "from claims"),
        ("claims ~ cover", "I(amount / claims) ~ offset(log(claims))", {}, "from claims"),
        ("claims ~ log1p(fillna(amount, 0))", *MEAN_COST, "computed from amount"),
        ("claims ~ log1p(fillna(amount, 0))", "cost ~ 1", {}, "computed from amount"),
        ("claims ~ cover", "amount ~ cover", {"offset": "both"}, "may contain the observed"),
        ("claims ~ 1", "clip(amount, upper=9000) ~ 1", {"offset": "both"}, "may contain the"),
        ("claims ~ cover", "cost ~ 1", {"exposure": "index", "weights": "claims"}, "differs from"),
    ],
)
def test_outcome_in_the_prediction_is_refused(frequency_formula, formula, options, message):
    models = fit_frequency(frequency_formula), fit_severity(formula, options)
    with pytest.raises(RefusalError, match=message):
        evaluate_last_year(*models, amount="amount")


@pytest.mark.parametrize(
    ("roles", "message"),
    [
        ({"amount": "amuont"}, "amuont.*Did you mean 'amount'"),
        ({"amount": "amount", "claim_count": "clams"}, "clams.*Did you mean 'claims'"),
        ({"amount": "(cost * claims + index"}, "syntax is not valid"),
        ({"amount": " "}, "`amount` is empty"),
        ({"amount": "amount", "claim_count": "x" * 10_001}, "limit is 10000"),
        ({"amount": "cover"}, "cover"),
        ({"amount": "amount", "claim_count": "cover"}, "cover"),
    ],
)
def test_invalid_role_is_refused(roles, message):
    with pytest.raises(RefusalError, match=message):
        evaluate_last_year(fit_frequency(), fit_severity(*MEAN_COST), **roles)


def test_roles_need_a_severity_model():
    with pytest.raises(RefusalError, match="need a `severity` fit"):
        fewround.evaluate(fit_frequency(), ROWS, amount="amount")


@pytest.mark.parametrize("names", [("claim count", "claim amount"), ("n-claims", "paid-out")])
def test_role_may_be_the_bare_name_of_any_column(names):
    count, amount = names
    rows = ROWS.assign(**{count: ROWS.claims, amount: ROWS.amount})
    models = fit_models(rows, f"`{count}`", {}, f"`{amount}`", exposure=count)
    for roles in ({}, {"amount": amount, "claim_count": count}):
        check_totals(evaluate_models(rows, models, **roles), rows.amount)


WEIGHTED_ROWS = ROWS.assign(w=1 + 4 * (ROWS.policy % 3 == 0), paid=ROWS.claims)


@pytest.mark.parametrize(
    ("options", "response", "weights", "roles"),
    [
        ({"exposure": "exposure"}, "I(amount / claims)", "claims * w", {}),
        ({"exposure": "exposure"}, "cost", "claims * w", {"amount": "amount"}),
        ({"offset": "log(exposure)"}, "I(amount / claims)", "claims", {}),
        ({}, "I(amount / paid)", "paid", {"amount": "amount", "claim_count": "claims"}),
    ],
)
def test_prior_weights_apply_once(options, response, weights, roles):
    rows = WEIGHTED_ROWS
    models = fit_models(rows, "claims", options | {"weights": "w"}, response, weights=weights)
    check_totals(evaluate_models(rows, models, **roles), rows.amount * rows.w)
    segment = evaluate_models(rows, models, where="w == 5", **roles)
    assert segment["actual"] == pytest.approx(5 * rows.query("w == 5").amount.sum())


@pytest.mark.parametrize(
    ("divisor", "weights"),
    [
        ("exposure", "exposure"),
        ("exposure", "round(100 * exposure) / 100"),
        ("exposure", "exposure * w"),
        ("(365 * exposure)", "exposure"),
    ],
)
def test_divisor_of_a_claim_count_is_its_exposure(divisor, weights):
    models = fit_models(
        WEIGHTED_ROWS, f"I(claims / {divisor})", {"weights": weights}, "I(amount / claims)"
    )
    evaluation = evaluate_models(WEIGHTED_ROWS, models)
    check_totals(evaluation, ROWS.amount, 0.03)
    assert evaluation["claim_count"] == "claims"


RATE = ROWS.claims / ROWS.exposure
STORED_RATES = {  # each with its weights
    "exact": (RATE, ROWS.exposure),
    "rounded": (RATE.round(1), ROWS.exposure),
    "float32": (RATE.round(2).astype(np.float32), ROWS.exposure),
    "both_rounded": (RATE.round(2), ROWS.exposure.round(2)),
    "constant_weights": (12.0 * ROWS.claims, 1 / 12),
    "whole_years_in_months": (ROWS.claims, 12),
}


@pytest.mark.parametrize("name", STORED_RATES)
def test_stored_rate_needs_its_claim_count(name):
    rows = ROWS.assign(rate=STORED_RATES[name][0], years=STORED_RATES[name][1])
    models = fit_models(rows, "rate", {"weights": "years"}, "I(amount / claims)", weights="claims")
    for roles in ({}, {"amount": "amount"}):
        with pytest.raises(RefusalError, match=r"claim count\. State"):
            evaluate_models(rows, models, **roles)
    check_totals(evaluate_models(rows, models, claim_count="claims"), rows.amount)


@pytest.mark.parametrize(
    ("response", "weights", "remedy", "factor"),
    [
        ("claims", "w", "claims", WEIGHTED_ROWS.w),
        ("reported", "exposure", "reported * exposure", 1),
    ],
)
def test_claim_count_that_the_weighted_model_does_not_predict_is_refused(
    response, weights, remedy, factor
):
    rows = WEIGHTED_ROWS.assign(reported=3 * RATE)
    models = fit_models(rows, response, {"weights": weights}, "cost", weights="paid")
    with pytest.raises(RefusalError, match="State the count that this model predicts"):
        evaluate_models(rows, models, amount="amount", claim_count="paid")
    evaluation = evaluate_models(rows, models, amount="amount", claim_count=remedy)
    assert evaluation["actual"] == pytest.approx((rows.amount * factor).sum())


@pytest.mark.parametrize(
    ("count", "response", "weights"),
    [
        ("has_claim", "cost", None),
        ("has_claim", "cost", "has_claim"),
        ("has_claim", "cost", "claims"),
        ("has_claim", "I(amount / claims)", None),
        ("claims", "cost", "has_claim"),
        ("claims", "amount", "w"),
        ("minimum(claims, 2)", "cost", "claims"),
    ],
)
def test_amount_is_not_guessed(count, response, weights):
    rows = WEIGHTED_ROWS.assign(has_claim=ROWS.claims.clip(upper=1))
    models = fit_models(rows, count, {}, response, weights=weights)
    with pytest.raises(RefusalError, match="--amount"):
        evaluate_models(rows, models)
    evaluation = evaluate_models(rows, models, amount="cost * claims", claim_count="claims")
    assert evaluation["actual"] == pytest.approx(rows.amount.sum())
    assert evaluation["expected"] == pytest.approx(
        models[0].predict(rows) @ models[1].predict(rows)
    )


@pytest.mark.parametrize("months", [np.ceil(12 * ROWS.exposure), 12, 1 + ROWS.policy % 3 // 2])
def test_severity_exposure_must_be_the_claim_count(months):
    rows = ROWS.assign(months=months)
    models = fit_models(rows, "claims", {"exposure": "months"}, "amount", exposure="months")
    with pytest.raises(RefusalError, match="--amount"):
        evaluate_models(rows, models)
    with pytest.raises(RefusalError, match="exposure months differs from the claim count claims"):
        evaluate_models(rows, models, amount="amount")


@pytest.mark.parametrize(
    "count",
    [ROWS.claims + (ROWS.policy % 20 == 0), ROWS.claims.clip(1, 3), ROWS.claims.clip(0, 3)],
    ids=["reopened", "floored", "paid"],
)
def test_severity_may_count_other_claims(count):
    rows = ROWS.assign(count=count, amount=ROWS.amount.fillna(0))
    models = fit_models(rows, "claims", {"exposure": "exposure"}, "amount", exposure="count")
    check_totals(evaluate_models(rows, models, claim_count="count"), rows.amount, 0.05)


def test_severity_exposure_may_be_a_copy_of_the_claim_count():
    models = fit_models(WEIGHTED_ROWS, "claims", {}, "amount", exposure="paid")
    check_totals(evaluate_models(WEIGHTED_ROWS, models, amount="amount"), ROWS.amount)


@pytest.mark.parametrize("weights", [None, "claims"])
@pytest.mark.parametrize("total", ["amount", "clip(amount, upper=1e5)", "amount / 1.01"])
def test_model_of_the_total_amount_is_not_the_cost_of_one_claim(total, weights):
    roles = {"amount": "amount", "claim_count": "claims"}
    severity = fit_severity(f"I({total}) ~ cover", {"weights": weights})
    only_single_claims = ROWS[ROWS.claims.le(1) | ROWS.year.lt(2024)]
    for rows in (ROWS, TEST_ROWS, only_single_claims):
        with pytest.raises(RefusalError, match=r"total of a row's claims.*I\(amount / claims\)"):
            evaluate_last_year(fit_frequency(), severity, rows, **roles)
    severity = fit_severity(f"I({total} / claims) ~ cover", {"weights": weights})
    check_totals(evaluate_last_year(fit_frequency(), severity, **roles), TEST_ROWS.amount, 0.1)


@pytest.mark.parametrize(
    "response", ["clip(amount / claims, upper=1e5)", "I(amount / paid)", "I(amount * claims ** -1)"]
)
def test_amount_may_be_divided_in_any_way(response):
    models = fit_models(WEIGHTED_ROWS, "claims", {}, response)
    check_totals(evaluate_models(WEIGHTED_ROWS, models, amount="amount"), ROWS.amount)


def test_amount_of_single_claims_is_the_cost_of_one_claim():
    severity = fit_severity("amount ~ cover", {}, f"claims == 1 and {PAST}")
    evaluation = evaluate_last_year(fit_frequency(), severity, amount="amount")
    check_totals(evaluation, TEST_ROWS.amount, 0.1)
    rows = ROWS.assign(claims=ROWS.claims.clip(0, 1))
    models = fit_models(rows, "claims", {}, "amount")
    check_totals(evaluate_models(rows, models, amount="amount"), rows.amount)


def test_table_of_claims_states_that_a_row_is_one_claim():
    claims = {"amount": ROWS.cost.repeat(ROWS.claims).to_numpy()}
    frequency, options = fewround.fit(ROWS, "claims ~ 1"), {"allow_different_data": True}
    total, single = (
        (frequency, fewround.fit(claims, f"{response} ~ 1", family="gamma"))
        for response in ("amount", "I(amount / 1)")
    )
    with pytest.raises(RefusalError, match=r"I\(amount / 1\)"):
        evaluate_models(ROWS, total, amount="amount", **options)
    check_totals(evaluate_models(ROWS, single, amount="amount", **options), ROWS.amount)
