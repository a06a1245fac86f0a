"""A pure premium has the amounts of all evaluated rows, and predictions that saw no outcome."""

from contextlib import suppress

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


def evaluate_last_year(frequency, severity, frame=ROWS):
    return fewround.evaluate(frequency, frame, severity=severity, where="year == 2024")


@pytest.mark.parametrize(
    "where", [f"claims > 0 and {PAST}", f"claims > 0 and {PAST} and amount < 2000"]
)
@pytest.mark.parametrize(
    ("formula", "options"),
    [
        MEAN_COST,
        ("I(amount / claims) ~ cover", {}),
        ("cost ~ cover + offset(log(index))", {"weights": "claims"}),
        ("amount ~ cover", {"exposure": "claims"}),
        ("amount ~ cover", {"exposure": "claims", "weights": "claims"}),
        ("amount ~ cover + offset(log(claims))", {}),
        ("amount ~ cover", {"offset": "shift"}),
        ("amount ~ cover", {"offset": "shift", "weights": "claims"}),
        ("amount ~ cover + offset(log(index))", {"offset": "shift", "weights": "claims"}),
        ("amount ~ cover + offset(log(index)) + offset(log(claims))", {}),
    ],
)
def test_totals_are_those_of_the_selected_rows(formula, options, where):
    frequency, severity = fit_frequency(), fit_severity(formula, options, where)
    evaluation = evaluate_last_year(frequency, severity)
    premiums = frequency.predict(TEST_ROWS) * severity.predict(TEST_ROWS.assign(claims=1, shift=0))
    assert evaluation["actual"] == pytest.approx(TEST_ROWS.amount.sum())
    assert evaluation["expected"] == pytest.approx(premiums.sum())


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
        ("claims ~ log1p(fillna(amount, 0))", *MEAN_COST, "computed from amount"),
        ("claims ~ cover", "amount ~ cover", {"offset": "both"}, "may contain the observed"),
        ("claims ~ cover", "cost ~ 1", {"exposure": "index", "weights": "claims"}, "ambiguous"),
    ],
)
def test_outcome_in_the_prediction_is_refused(frequency_formula, formula, options, message):
    models = fit_frequency(frequency_formula), fit_severity(formula, options)
    with pytest.raises(RefusalError, match=message):
        evaluate_last_year(*models)


@pytest.mark.parametrize(
    ("frequency_options", "severity_options", "where", "is_refused"),
    [
        ({"holdout": "policy % 5 == 0"}, {}, None, True),
        ({"holdout": "policy % 5 == 0"}, {"holdout": "policy % 10 == 0"}, None, True),
        ({"where": PAST}, {}, "year == 2024", True),
        ({"holdout": "policy % 10 == 0"}, {"holdout": "policy % 5 == 0"}, None, False),
        ({"holdout": "year == 2024"}, {"where": "not (year >= 2024)"}, None, False),
        ({"holdout": "policy % 5 == 0"}, {}, "True", False),
        ({"where": PAST}, {}, None, False),
    ],
)
def test_rows_that_only_the_severity_saw_are_refused(
    frequency_options, severity_options, where, is_refused
):
    frequency = fit_frequency(**{"where": None} | frequency_options)
    severity = fewround.fit(ROWS, MEAN_COST[0], family="gamma", **MEAN_COST[1], **severity_options)
    if is_refused:
        with pytest.raises(RefusalError, match="do not exclude their claims"):
            fewround.evaluate(frequency, ROWS, severity=severity, where=where)
    else:
        evaluation = fewround.evaluate(frequency, ROWS, severity=severity, where=where)
        assert evaluation["ratio"] == pytest.approx(1, abs=0.15)


def test_another_frame_needs_no_column_of_the_filters():
    models = fit_frequency(), fit_severity(*MEAN_COST)
    frame = TEST_ROWS.drop(columns="year")
    evaluation = fewround.evaluate(models[0], frame, severity=models[1], where="True")
    assert evaluation["actual"] == pytest.approx(frame.amount.sum())


WEIGHTED_ROWS = ROWS.assign(w=1 + 4 * (ROWS.policy % 3 == 0), paid=ROWS.claims)


@pytest.mark.parametrize(
    ("formula", "options", "response", "weights"),
    [
        (
            "claims ~ 1",
            {"exposure": "exposure", "weights": "w"},
            "I(amount / claims)",
            "claims * w",
        ),
        ("claims ~ 1", {"exposure": "exposure", "weights": "w"}, "cost", "claims * w"),
        ("claims ~ offset(log(exposure))", {"weights": "w"}, "I(amount / paid)", "paid"),
        ("I(claims / exposure) ~ 1", {"weights": "exposure"}, "I(amount / claims)", None),
    ],
)
def test_roles_of_weights_follow_the_rows(formula, options, response, weights):
    rows = WEIGHTED_ROWS
    frequency = fewround.fit(rows, formula, **options)
    severity = fewround.fit(
        rows, f"{response} ~ 1", family="gamma", where="claims > 0", weights=weights
    )
    evaluation = fewround.evaluate(frequency, rows, severity=severity)
    amounts = rows.amount * (rows.w if options["weights"] == "w" else 1)
    assert evaluation["actual"] == pytest.approx(amounts.sum())
    assert evaluation["ratio"] == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("response", ["cost", "amount"])
def test_severity_without_a_claim_count_is_refused(response):
    with pytest.raises(RefusalError, match="has no claim count"):
        evaluate_last_year(fit_frequency(), fit_severity(f"{response} ~ 1", {}))


def test_test_frame_that_the_severity_saw_is_refused():
    training = ROWS.query(PAST)
    frequency = fewround.fit(training, "claims ~ 1", exposure="exposure")
    with pytest.raises(RefusalError, match="to one frame"):
        fewround.evaluate(frequency, TEST_ROWS, severity=fit_severity(*MEAN_COST, "claims > 0"))
    subset = fewround.fit(
        training.query("claims > 0"), MEAN_COST[0], family="gamma", **MEAN_COST[1]
    )
    for severity in (fit_severity(*MEAN_COST), subset):
        evaluation = fewround.evaluate(frequency, TEST_ROWS, severity=severity)
        assert evaluation["actual"] == pytest.approx(TEST_ROWS.amount.sum())


def test_leak_through_a_smaller_frame_is_refused():
    frequency = fewround.fit(ROWS.query(PAST), "claims ~ 1", exposure="exposure")
    severity = fewround.fit(ROWS.query("claims > 0"), MEAN_COST[0], family="gamma", **MEAN_COST[1])
    with pytest.raises(RefusalError):
        fewround.evaluate(frequency, TEST_ROWS, severity=severity)


def test_rows_with_at_most_one_claim_need_no_count():
    rows = TEST_ROWS.query("claims <= 1")
    evaluation = evaluate_last_year(fit_frequency(), fit_severity("cost ~ 1", {}), rows)
    assert evaluation["actual"] == pytest.approx(rows.amount.sum())


@pytest.mark.parametrize(
    ("response", "role", "count"),
    [
        ("rate", "weights", "paid"),
        ("rounded_rate", "weights", "claims"),
        ("minimum(claims, 2)", "exposure", "claims"),
        ("minimum(claims, 1)", "exposure", "claims"),
        ("I(round(10 * rate) / 10)", "weights", "claims"),
    ],
)
def test_claim_counts_of_the_models_may_differ(response, role, count):
    rate = ROWS.claims / ROWS.exposure
    rows = ROWS.assign(rate=rate, rounded_rate=rate.round(2), paid=ROWS.claims.clip(upper=2))
    frequency = fewround.fit(rows, f"{response} ~ cover", **{role: "exposure"})
    severity = fewround.fit(rows, "cost ~ cover", family="gamma", weights=count, where="claims > 0")
    evaluation = fewround.evaluate(frequency, rows, severity=severity)
    assert evaluation["actual"] == pytest.approx((rows.cost * rows[count]).sum())
    premiums = frequency.predict(rows.assign(exposure=1.0)) * severity.predict(rows)
    assert evaluation["expected"] == pytest.approx(rows.exposure @ premiums)


@pytest.mark.parametrize("response", ["claims", "I(claims * index)"])
def test_weights_of_an_unknown_role_are_refused(response):
    rows = WEIGHTED_ROWS.assign(paid=ROWS.claims.clip(upper=2))
    frequency = fewround.fit(rows, f"{response} ~ 1", weights="w")
    severity = fewround.fit(rows, "cost ~ 1", family="gamma", weights="paid", where="claims > 0")
    with pytest.raises(RefusalError, match="weights is unknown"):
        fewround.evaluate(frequency, rows, severity=severity)


@pytest.mark.parametrize("months", [np.ceil(12 * ROWS.exposure), 12, 1, 1 + ROWS.policy % 3 // 2])
@pytest.mark.parametrize(
    ("response", "role"),
    [("amount", "exposure"), ("I(amount / months)", "weights"), ("cost", "weights")],
)
def test_integer_exposure_is_no_claim_count(response, role, months):
    rows, options = ROWS.assign(months=months), {"where": "claims > 0", role: "months"}
    frequency = fewround.fit(rows, "claims ~ 1", exposure="months")
    severity = fewround.fit(rows, f"{response} ~ 1", family="gamma", **options)
    with pytest.raises(RefusalError, match="has no claim count"):
        fewround.evaluate(frequency, rows, severity=severity)


@pytest.mark.parametrize(
    "count",
    [ROWS.claims + (ROWS.policy % 20 == 0), ROWS.claims.clip(1, 3), ROWS.claims.clip(0, 3)],
    ids=["reopened", "floored", "paid"],
)
def test_similar_count_is_a_severity_exposure(count):
    rows, options = ROWS.assign(count=count), {"where": "claims > 0", "exposure": "count"}
    frequency = fewround.fit(rows, "claims ~ 1", exposure="exposure")
    severity = fewround.fit(rows, "amount ~ 1", family="gamma", **options)
    evaluation = fewround.evaluate(frequency, rows, severity=severity)
    assert evaluation["actual"] == pytest.approx(rows.amount.sum())
    assert evaluation["ratio"] == pytest.approx(1, abs=0.05)


def test_rounded_rate_of_large_cells_has_the_count_of_the_severity():
    rows = ROWS.assign(years=500 * ROWS.exposure)
    rows = rows.assign(rate=(rows.claims / rows.years).round(2))
    frequency = fewround.fit(rows, "rate ~ 1", weights="years")
    severity = fewround.fit(rows, "cost ~ 1", family="gamma", weights="claims")
    evaluation = fewround.evaluate(frequency, rows, severity=severity)
    assert evaluation["actual"] == pytest.approx(rows.amount.sum())


@pytest.mark.parametrize("digits", [2, -1, -3])
@pytest.mark.parametrize("evaluated", ["year == 2024", "year == 2022", "year > 2022", "year > 0"])
def test_claims_of_the_training_frame_are_no_leak(evaluated, digits):
    rows = ROWS.assign(
        amount=ROWS.amount.round(digits) + 1, exposure=ROWS.exposure.round(digits + 4)
    )
    training = rows.query(PAST)
    frequency = fewround.fit(training, "claims ~ cover", exposure="exposure")
    claims = training.query("claims > 0")
    severity = fewround.fit(claims, MEAN_COST[0], family="gamma", **MEAN_COST[1])
    evaluation = fewround.evaluate(frequency, rows.query(evaluated), severity=severity)
    assert evaluation["actual"] == pytest.approx(rows.query(evaluated).amount.sum())


def test_separate_split_of_the_claims_is_a_leak():
    frequency = fewround.fit(ROWS.query(PAST), "claims ~ 1", exposure="exposure")
    claims = ROWS.query("claims > 0").sample(frac=0.7, random_state=0)
    severity = fewround.fit(claims, MEAN_COST[0], family="gamma", **MEAN_COST[1])
    with pytest.raises(RefusalError, match="to one frame"):
        evaluate_last_year(frequency, severity)


def test_leak_beside_a_frequency_model_of_few_distinct_rows_is_refused():
    frequency = fewround.fit(ROWS.query(PAST), "claims ~ cover")
    severity = fewround.fit(ROWS.query("claims > 0"), MEAN_COST[0], family="gamma", **MEAN_COST[1])
    with pytest.raises(RefusalError):
        fewround.evaluate(frequency, TEST_ROWS, severity=severity)


def test_integer_exposure_of_cells_that_all_have_claims_is_no_claim_count():
    rows = ROWS.query("claims > 0").assign(claims=lambda x: 20 * x.claims, months=6)
    severity = fewround.fit(rows, "amount ~ 1", family="gamma", exposure="months")
    with pytest.raises(RefusalError, match="has no claim count"):
        fewround.evaluate(fewround.fit(rows, "claims ~ 1"), rows, severity=severity)


def test_prior_weights_of_single_claims_are_no_claim_count():
    rows = WEIGHTED_ROWS.query("claims == 1")
    with pytest.raises(RefusalError, match=r"I\(amount / claims\)"):
        compute_actual(rows, "claims", {}, "amount", "w")
    for response, weights in [("I(amount / claims)", "w"), ("amount", "claims * w")]:
        actual = compute_actual(rows, "claims", {}, response, weights)
        assert actual == pytest.approx(rows.amount.sum())


def compute_actual(rows, frequency_response, options, response, weights):
    frequency = fewround.fit(rows, f"{frequency_response} ~ 1", **options)
    severity = fewround.fit(
        rows, f"{response} ~ 1", family="gamma", weights=weights, where="claims > 0"
    )
    return fewround.evaluate(frequency, rows, severity=severity)["actual"]


SINGLE_CLAIM_ROWS = ROWS.assign(
    days=365, w=1 + ROWS.policy % 2, recency=0.93 ** (2024 - ROWS.year)
).query("claims <= 1")


def test_exact_rate_does_not_take_the_severity_weights_as_its_count():
    rows, options = SINGLE_CLAIM_ROWS, {"weights": "days"}
    actual = compute_actual(rows, "I(claims / days)", options, "amount", "claims * w")
    assert actual == pytest.approx(rows.amount.sum())


@pytest.mark.parametrize(
    ("response", "frequency_weights", "weights"),
    [
        ("I(claims / exposure)", "exposure * recency", "claims"),
        ("I(claims / exposure)", "exposure * w", "claims"),
        ("rate", "days * recency", "claims"),
        ("claims", "recency", "round(100 * claims * recency) / 100"),
    ],
)
def test_prior_weights_are_no_rounding_error(response, frequency_weights, weights):
    rows = SINGLE_CLAIM_ROWS.assign(rate=lambda x: x.claims / x.days)
    with pytest.raises(RefusalError, match="weights is unknown"):
        compute_actual(rows, response, {"weights": frequency_weights}, "amount", weights)
    options = {"exposure": "exposure", "weights": "recency"}
    actual = compute_actual(rows, "claims", options, "amount", weights)
    assert actual == pytest.approx((rows.amount * rows.recency).sum())


@pytest.mark.parametrize("decimal_count", [2, 4])
@pytest.mark.parametrize("scale", [1, 40, 500])
def test_rounded_rate_may_be_float32(scale, decimal_count):
    rows = ROWS.assign(years=np.ceil(4 * ROWS.exposure) * scale / 4)
    rows = rows.assign(rate=(rows.claims / rows.years).round(decimal_count).astype(np.float32))
    actual = compute_actual(rows, "rate", {"weights": "years"}, "cost", "claims")
    assert actual == pytest.approx(rows.amount.sum())


@pytest.mark.parametrize(
    ("count", "response", "weights", "where"),
    [
        ("has_claim", "cost", "claims", "claims > 0"),
        ("has_claim", "cost", "claims * w", "claims >= 0"),
        ("has_claim", "I(amount / claims)", None, "claims >= 0"),
        ("claims", "cost", "has_claim", "claims >= 0"),
    ],
)
def test_indicator_does_not_turn_mean_costs_into_amounts(count, response, weights, where):
    rows = WEIGHTED_ROWS.assign(has_claim=ROWS.claims.clip(upper=1)).query(where)
    with pytest.raises(RefusalError, match="has no claim count"):
        compute_actual(rows, count, {}, response, weights)
    actual = compute_actual(rows, "claims", {}, "I(amount / claims)", weights)
    assert actual == pytest.approx(rows.amount.sum())


def test_models_that_read_a_column_in_other_zones_are_refused():
    rows = ROWS.assign(start=pd.to_datetime(ROWS.year.astype(str), utc=True))
    frequency = fewround.fit(rows, "claims ~ year(start)", exposure="exposure")
    zoned = rows.assign(start=rows.start.dt.tz_convert("America/New_York"))
    severity = fewround.fit(zoned, "cost ~ year(start)", family="gamma", weights="claims")
    with pytest.raises(RefusalError, match="different time zones"):
        fewround.evaluate(frequency, rows, severity=severity)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Correct input has the same rows.")
@pytest.mark.parametrize("weights", [None, "has_claim"])
def test_indicator_does_not_turn_a_stored_mean_cost_into_an_amount(weights):
    rows = ROWS.assign(has_claim=ROWS.claims.clip(upper=1))
    with suppress(RefusalError):
        actual = compute_actual(rows, "has_claim", {}, "cost", weights)
        assert actual == pytest.approx(rows.amount.sum())


def test_stored_product_of_single_claims_and_integer_weights_is_no_claim_count():
    rows = SINGLE_CLAIM_ROWS.assign(weighted_claims=lambda x: x.claims * x.w)
    with pytest.raises(RefusalError, match=r"I\(amount / claims\)"):
        compute_actual(rows, "claims", {}, "amount", "weighted_claims")
    actual = compute_actual(rows, "claims", {}, "I(amount / claims)", "weighted_claims")
    assert actual == pytest.approx(rows.amount.sum())


@pytest.mark.parametrize("months", [12, 12 - 6 * (ROWS.policy % 2)], ids=["all", "segment"])
def test_annual_rate_of_whole_years_is_no_weighted_count(months):
    rows = ROWS.assign(months=months).eval("years = months / 12").eval("rate = claims / years")
    severity = fit_severity(*MEAN_COST)

    def compute_total(response, **options):
        frequency = fewround.fit(rows, f"{response} ~ 1", **options)
        return fewround.evaluate(frequency, rows, severity=severity, where="months == 12")["actual"]

    with pytest.raises(RefusalError, match="months is constant"):
        compute_total("rate", weights="months")
    expected = rows.query("months == 12").amount.sum()
    assert compute_total("claims", exposure="months") == pytest.approx(expected)
    assert compute_total("rate", weights="years") == pytest.approx(expected)
    assert compute_total("claims", weights="months") == pytest.approx(12 * expected)


def test_prior_weights_may_be_constant_in_a_segment():
    frequency, severity = (
        fewround.fit(WEIGHTED_ROWS, "paid ~ 1", weights="w"),
        fit_severity(*MEAN_COST),
    )
    evaluation = fewround.evaluate(frequency, WEIGHTED_ROWS, severity=severity, where="w == 5")
    assert evaluation["actual"] == pytest.approx(5 * WEIGHTED_ROWS.query("w == 5").amount.sum())


@pytest.mark.parametrize("response", ["rate", "I(claims / exposure)"])
def test_weights_of_a_rate_may_be_rounded(response):
    rows = ROWS.assign(rate=ROWS.claims / ROWS.exposure, years=ROWS.exposure.round(2))
    actual = compute_actual(rows, response, {"weights": "years"}, "cost", "claims")
    assert actual == pytest.approx(rows.amount.sum())


def test_rate_weighted_by_its_divisor_accepts_unpaid_claims():
    rows = ROWS.assign(reported=3 * ROWS.claims, months=np.ceil(12 * ROWS.exposure))
    actual = compute_actual(rows, "I(reported / months)", {"weights": "months"}, "cost", "claims")
    assert actual == pytest.approx(rows.amount.sum())
    with pytest.raises(RefusalError, match="weights is unknown"):
        compute_actual(rows, "I(12 * claims / months)", {"weights": "months"}, "cost", "claims")
