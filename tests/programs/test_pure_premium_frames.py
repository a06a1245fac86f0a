"""A pure premium of models whose frames differ in rows, values or column types."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from tests.support.fits import create_policies

TIERS = ["low", "mid", "high"]
ROWS = create_policies(6000).assign(
    claims=np.random.default_rng(0).poisson(0.7, 6000),
    amount=np.random.default_rng(1).gamma(2, 500, 6000),
    tier=pd.Categorical(np.resize(TIERS, 6000), TIERS, ordered=True),
    start=pd.to_datetime(np.resize(["2023-07-01", "2024-01-01"], 6000)),
)
CLAIM_ROWS = ROWS.query("claims > 0")


def fit_severity(rows, terms="1", **options):
    return fewround.fit(rows, f"amount ~ {terms}", family="gamma", exposure="claims", **options)


def check_actual(frequency, severity, rows):
    actual = fewround.evaluate(frequency, rows, severity=severity)["actual"]
    assert actual == pytest.approx(
        rows.query(frequency.result.model.where or "claims >= 0").amount.sum()
    )


def test_training_rows_of_a_filtered_frequency_model_are_no_leak():
    frequency = fewround.fit(ROWS, "claims ~ tier", where="claims < 4")
    check_actual(frequency, fit_severity(CLAIM_ROWS), ROWS[:3000])


def test_claims_that_were_deleted_from_the_frequency_frame_are_a_leak():
    frequency = fewround.fit(ROWS.query("claims < 4"), "claims ~ tier")
    with pytest.raises(RefusalError, match="to one frame"):
        check_actual(frequency, fit_severity(CLAIM_ROWS), ROWS[:3000])


@pytest.mark.parametrize(("row_count", "where"), [(1500, None), (6000, "amount < 3000")])
def test_edited_exposure_is_no_leak(row_count, where):
    frequency = fewround.fit(ROWS, "claims ~ tier", exposure="exposure")
    check_actual(
        frequency, fit_severity(CLAIM_ROWS, where=where), ROWS[:row_count].assign(exposure=2)
    )


@pytest.mark.parametrize("is_in_severity", [True, False])
def test_leak_check_uses_the_order_of_a_column(is_in_severity):
    frequency = fewround.fit(ROWS[:4000], "claims ~ 1", exposure="exposure")
    severity, rows, where = fit_severity(CLAIM_ROWS), ROWS[4000:], "tier < 'high'"
    if is_in_severity:
        severity = fit_severity(ROWS, where=f"claims > 0 and {where}")
        rows, where = rows.astype({"tier": str}), None
    with pytest.raises(RefusalError, match="to one frame"):
        fewround.evaluate(frequency, rows, severity=severity, where=where)


@pytest.mark.parametrize(
    ("terms", "options"), [("C(hash(policy) % 2)", {}), ("1", {"holdout": "hash(policy) % 5 == 0"})]
)
def test_hashed_column_with_two_types_is_refused(terms, options):
    frequency = fewround.fit(ROWS, f"claims ~ {terms}", **options)
    severity = fit_severity(CLAIM_ROWS.astype({"policy": str}), terms, **options)
    with pytest.raises(RefusalError, match="'policy' with different types"):
        fewround.evaluate(frequency, ROWS, severity=severity)


def test_utc_is_the_same_reading_as_no_zone():
    zoned = ROWS.assign(start=ROWS.start.dt.tz_localize("UTC"))
    severity = fit_severity(zoned, "C(year(start))", where="claims > 0")
    check_actual(fewround.fit(ROWS, "claims ~ C(year(start))"), severity, ROWS)


@pytest.mark.parametrize("edits", [{}, {"exposure": 2}])
def test_part_of_the_training_frame_is_no_leak_with_a_filtered_severity(edits):
    frequency = fewround.fit(ROWS, "claims ~ tier + age", exposure="exposure")
    severity = fit_severity(CLAIM_ROWS, where="amount < 3000")
    check_actual(frequency, severity, ROWS[:1500].assign(**edits))


@pytest.mark.parametrize("leaked_row_count", [1000, 20, 3])
def test_leak_of_some_evaluated_rows_is_refused(leaked_row_count):
    frequency = fewround.fit(ROWS[:4000], "claims ~ tier", exposure="exposure")
    severity = fit_severity(ROWS[: 4000 + leaked_row_count].query("claims > 0"))
    with pytest.raises(RefusalError, match="to one frame"):
        fewround.evaluate(frequency, ROWS[4000:], severity=severity)


@pytest.mark.parametrize("options", [{}, {"where": "age > 30"}, {"holdout": "policy % 2 == 0"}])
def test_frequency_condition_hides_no_leak(options):
    frequency = fewround.fit(ROWS[:5000], "claims ~ tier", **options)
    with pytest.raises(RefusalError, match="to one frame"):
        fewround.evaluate(frequency, ROWS[5000:], severity=fit_severity(CLAIM_ROWS), where="True")


def test_stratified_split_of_the_claims_is_a_leak():
    rows = ROWS[["claims", "amount", "tier"]]
    training, other = (rows.groupby("claims").sample(frac=0.99, random_state=x) for x in (0, 1))
    frequency = fewround.fit(training, "claims ~ tier")
    with pytest.raises(RefusalError, match="to one frame"):
        check_actual(frequency, fit_severity(other.query("claims > 0")), rows.drop(training.index))


@pytest.mark.parametrize("convert", [pd.DataFrame, pd.DataFrame.convert_dtypes, dict, pa.table])
def test_shuffled_training_claims_with_an_amount_are_no_leak(convert):
    rows = ROWS.assign(amount=(ROWS.amount * (ROWS.policy % 9 > 0)).where(ROWS.claims > 0))
    frequency = fewround.fit(convert(rows[:4000]), "claims ~ tier")
    claim_rows = rows[:4000].query("amount > 0").sample(frac=1, random_state=0)
    check_actual(frequency, fit_severity(claim_rows), rows[4000:])


def test_frequency_frame_needs_no_amount():
    frequency = fewround.fit(ROWS[:4000].drop(columns="amount"), "claims ~ tier")
    check_actual(frequency, fit_severity(ROWS[:4000].query("claims > 0")), ROWS[4000:])


def test_frame_of_some_training_claims_needs_a_condition():
    frequency = fewround.fit(ROWS[:4000], "claims ~ tier", exposure="exposure")
    claim_rows = ROWS[:4000].query(where := "claims > 0 and amount < 3000")
    with pytest.raises(RefusalError, match="to one frame"):
        check_actual(frequency, fit_severity(claim_rows), ROWS[4000:])
    check_actual(frequency, fit_severity(claim_rows), ROWS[:4000].assign(exposure=2))
    check_actual(frequency, fit_severity(claim_rows, where="policy < 4000"), ROWS[4000:])
    check_actual(frequency, fit_severity(ROWS[:4000], where=where), ROWS[4000:])


@pytest.mark.parametrize("holdout", ["policy % 10 == 0", "policy % 5 == 0"])
def test_absent_column_of_the_severity_filter_keeps_its_holdout(holdout):
    frequency = fewround.fit(ROWS, "claims ~ tier", holdout="policy % 10 == 0")
    claim_rows = CLAIM_ROWS.assign(is_closed=True)
    severity = fit_severity(claim_rows, where="is_closed", holdout=holdout)
    assert fewround.evaluate(frequency, ROWS, severity=severity)["row_count"] == 600
    with pytest.raises(RefusalError, match="do not exclude their claims"):
        fewround.evaluate(frequency, ROWS, severity=fit_severity(claim_rows, where="is_closed"))


def test_absent_column_of_the_frequency_holdout_hides_no_leak():
    frequency = fewround.fit(ROWS, "claims ~ tier", holdout="policy >= 4000")
    rows = ROWS[4000:].drop(columns="policy")
    with pytest.raises(RefusalError, match="evaluate rows with policy"):
        fewround.evaluate(
            frequency, rows, severity=fit_severity(ROWS, where="claims > 0"), where="True"
        )


def test_hashed_holdout_of_dates_equals_that_of_their_midnights_only():
    starts = pd.Series(np.resize(pd.date_range("2030", periods=700), len(ROWS)))
    holdout = "hash(start) % 5 == 0"
    severity = fit_severity(CLAIM_ROWS.assign(start=starts.dt.date), holdout=holdout)

    def evaluate_holdout(hour):
        rows = CLAIM_ROWS.assign(start=starts + pd.Timedelta(hours=hour))
        frequency = fewround.fit(rows, "claims ~ tier", holdout=holdout)
        return fewround.evaluate(frequency, rows, severity=severity)

    assert evaluate_holdout(0)["actual"] == pytest.approx(severity.result.holdout.actual)
    with pytest.raises(RefusalError, match="'start' with different types"):
        evaluate_holdout(9)


PAID_ROWS = ROWS.assign(amount=ROWS.amount * (ROWS.claims > 0) * (ROWS.policy % 9 > 0))
NO_EVIDENCE = pytest.mark.xfail(
    strict=True, raises=RefusalError, reason="No digest shows that the claims are training claims."
)
CLAIM_SELECTIONS = {
    "paid": lambda rows: rows.query("amount > 0"),
    "capped": lambda rows: rows.query("claims > 0").assign(amount=lambda x: x.amount.clip(1, 900)),
    "paid_capped": lambda rows: rows.assign(amount=rows.amount.clip(0, 900)).query("amount > 0"),
    "row_per_claim": lambda rows: rows.loc[rows.index.repeat(rows.claims)].eval("amount = age"),
}


def evaluate_claim_frame(training, claim_rows, test):
    frequency = fewround.fit(training, "claims ~ tier")
    claim_rows, test = (x.eval("mean_cost = amount / claims") for x in (claim_rows, test))
    severity = fewround.fit(claim_rows, "mean_cost ~ 1", family="gamma", weights="claims")
    check_actual(frequency, severity, test)


@pytest.mark.parametrize("select", CLAIM_SELECTIONS.values(), ids=CLAIM_SELECTIONS)
def test_other_columns_identify_claims_with_edited_amounts(select):
    training, test = PAID_ROWS[:4000], PAID_ROWS[4000:]
    evaluate_claim_frame(training, select(training), test)
    first, *_, last = PAID_ROWS.query("claims == 1 and amount > 0").index
    for rows in (training, training.drop(first)):
        with pytest.raises(RefusalError, match="to one frame"):
            evaluate_claim_frame(training, select(pd.concat([rows, test.loc[[last]]])), test)


def test_constant_column_does_not_identify_stratified_claims():
    rows = ROWS[["claims", "tier"]].assign(amount=ROWS.amount * ROWS.claims, exposure=1)
    training, other = (rows.groupby("claims").sample(frac=0.8, random_state=x) for x in (0, 1))
    with pytest.raises(RefusalError, match="to one frame"):
        evaluate_claim_frame(training, other.query("claims > 0"), rows.drop(training.index))


@NO_EVIDENCE
@pytest.mark.parametrize(
    ("absent_columns", "where"), [([], "0 < amount < 3000"), (["amount"], "amount > 0")]
)
def test_frame_of_some_training_claims_is_no_leak(absent_columns, where):
    rows = PAID_ROWS[:4000]
    evaluate_claim_frame(rows.drop(columns=absent_columns), rows.query(where), PAID_ROWS[4000:])


@NO_EVIDENCE
def test_fits_of_two_frames_without_claim_digests_are_no_leak(monkeypatch):
    """Release 0.4.0 saved none."""
    monkeypatch.setattr("fewround.notebook.execution.compute_claim_digests", lambda *_: None)
    severity = fit_severity(ROWS[:4000].query("claims > 0"))
    check_actual(fewround.fit(ROWS[:4000], "claims ~ tier"), severity, ROWS[4000:])


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="The times may not be midnights.")
def test_hashed_holdout_of_dates_accepts_a_severity_of_their_midnights():
    starts = pd.Series(np.resize(pd.date_range("2030", periods=700), len(ROWS)))
    holdout, rows = "hash(start) % 5 == 0", ROWS.assign(start=starts.dt.date)
    severity = fit_severity(CLAIM_ROWS.assign(start=starts), holdout=holdout)
    frequency = fewround.fit(rows, "claims ~ tier", holdout=holdout)
    actual = fewround.evaluate(frequency, rows, severity=severity)["actual"]
    assert actual == pytest.approx(severity.result.holdout.actual)


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="The weights have two readings.")
@pytest.mark.parametrize("is_rounded", [True, False])
def test_stored_rate_is_accepted_if_rounded_twice_or_rarely_paid(is_rounded):
    years = 0.1 + ROWS.exposure
    rate = ROWS.claims / years
    columns = (rate.round(2), years.round(2)) if is_rounded else (12 * rate, years)
    rows = ROWS.assign(rate=columns[0], years=columns[1], amount=ROWS.amount * ROWS.claims)
    frequency = fewround.fit(rows, "rate ~ 1", weights="years")
    check_actual(frequency, fit_severity(rows, where="claims > 0"), rows)


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="`claims` may be a weighted count.")
def test_indicator_accepts_a_stored_mean_cost_with_its_count():
    rows = ROWS.assign(
        has_claim=ROWS.claims.clip(0, 1), cost=ROWS.amount, amount=ROWS.amount * ROWS.claims
    )
    severity = fewround.fit(rows, "cost ~ 1", family="gamma", weights="claims", where="claims > 0")
    check_actual(fewround.fit(rows, "has_claim ~ 1"), severity, rows)
