"""The leak check of a pure premium runs on fits of one frame, and other pairs need an option."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from tests.support.fits import create_policies

TIERS = ["low", "mid", "high"]
CLAIM_COUNTS = np.random.default_rng(0).poisson(0.7, 6000)
ROWS = create_policies(6000).assign(
    claims=CLAIM_COUNTS,
    amount=np.random.default_rng(1).gamma(2 * CLAIM_COUNTS, 500),
    tier=pd.Categorical(np.resize(TIERS, 6000), TIERS, ordered=True),
    start=pd.to_datetime(np.resize(["2023-07-01", "2024-01-01"], 6000)),
    tariff=np.resize([20240101, 20240401, 20241001, 20241001], 6000),
    is_closed=True,
)
TRAINING, TEST = ROWS[:4000], ROWS[4000:]
FIFTH = "policy % 5 == 0"
CLAIM_ROWS = TRAINING.query("claims > 0")


def fit_severity(rows, terms="1", where="claims > 0", **options):
    options = {"family": "gamma", "exposure": "claims", "where": where} | options
    return fewround.fit(rows, f"amount ~ {terms}", **options)


def check_outcome(expected, frequency, severity, rows, **options):
    evaluation = fewround.evaluate(frequency, rows, severity=severity, **options)
    assert evaluation["leak_check"] == expected
    assert evaluation["actual"] == pytest.approx(rows.amount.sum())


def check_needs_option(frequency, severity, rows, expected=None):
    with pytest.raises(RefusalError, match=r"to one frame.*allow_different_data=True"):
        fewround.evaluate(frequency, rows, severity=severity)
    evaluation = fewround.evaluate(frequency, rows, severity=severity, allow_different_data=True)
    assert evaluation["leak_check"] == "unverified"
    assert evaluation["actual"] == pytest.approx(expected or rows.amount.sum())
    return evaluation


@pytest.mark.parametrize("convert", [pd.DataFrame, pd.DataFrame.convert_dtypes, dict, pa.table])
@pytest.mark.parametrize("rows", [TRAINING, TRAINING[:1500].assign(exposure=2), TEST])
def test_fits_of_one_frame_are_evaluated_on_any_rows(convert, rows):
    frequency = fewround.fit(convert(TRAINING), "claims ~ tier", exposure="exposure")
    expected = "in_sample" if rows is TRAINING else "other_data"
    check_outcome(expected, frequency, fit_severity(TRAINING, where="0 < amount < 3000"), rows)


def test_added_column_keeps_the_frame():
    severity = fit_severity(TRAINING.assign(decade=TRAINING.age // 10), "decade")
    check_outcome(
        "other_data", fewround.fit(TRAINING, "claims ~ 1"), severity, TEST.assign(decade=3)
    )


OTHER_FRAMES = {
    "all_rows": ROWS,
    "three_test_rows": ROWS[:4003],
    "training_claims": CLAIM_ROWS,
    "some_training_claims": CLAIM_ROWS.query("amount < 3000"),
    "shuffled": TRAINING.sample(frac=1, random_state=0),
    "capped": TRAINING.assign(amount=TRAINING.amount.clip(0, 900)),
    "recoded": TRAINING.assign(tier=TRAINING.tier.cat.rename_categories({"low": "basic"})),
    "row_per_claim": TRAINING.loc[TRAINING.index.repeat(TRAINING.claims)].assign(claims=1),
}


@pytest.mark.parametrize("name", OTHER_FRAMES)
def test_severity_of_another_frame_needs_the_option(name):
    frequency = fewround.fit(TRAINING, "claims ~ tier + C(tariff)", exposure="exposure")
    severity = fit_severity(OTHER_FRAMES[name], "I(tier == 'mid') + tariff")
    check_needs_option(frequency, severity, TEST)


def test_severity_of_another_family_needs_only_the_option():
    severity = fit_severity(CLAIM_ROWS, family="tweedie", power=1.5)
    evaluation = check_needs_option(
        frequency := fewround.fit(TRAINING, "claims ~ 1"), severity, TEST
    )
    page = frequency.render_report(evaluation)
    assert "without a leak check" in page and "Leak check: unverified" in page


@pytest.mark.parametrize("dropped_columns", [[], ["amount"]])
def test_stratified_splits_with_equal_counts_are_different_frames(dropped_columns):
    rows = ROWS[["claims", "amount", "tier"]]
    training, other = (
        rows.groupby("claims").sample(frac=0.9, random_state=seed) for seed in (0, 1)
    )
    frequency = fewround.fit(training.drop(columns=dropped_columns), "claims ~ tier")
    check_needs_option(frequency, fit_severity(other), rows.drop(training.index))


@pytest.mark.parametrize("is_allowed", [False, True])
@pytest.mark.parametrize(
    ("frequency_options", "severity_options", "where", "expected"),
    [
        ({"holdout": "policy % 5 == 0"}, {}, None, None),
        ({"holdout": "policy % 5 == 0"}, {"holdout": "policy % 10 == 0"}, None, None),
        ({"where": "policy < 4000"}, {}, "policy >= 4000", None),
        (
            {"where": "tier < 'high'"},
            {"where": "claims > 0 and tier > 'low'"},
            "tier > 'mid'",
            None,
        ),
        (  # each row is left out, by one conjunct or by the other
            {"where": "policy < 4000", "holdout": FIFTH},
            {"holdout": FIFTH},
            f"policy >= 4000 or {FIFTH}",
            None,
        ),
        ({"holdout": FIFTH}, {"holdout": FIFTH}, None, "verified"),
        ({"holdout": FIFTH}, {"holdout": FIFTH}, "policy % 10 == 0", "verified"),
        ({"holdout": "policy % 10 == 0"}, {"holdout": FIFTH}, None, "verified"),
        (
            {"holdout": "policy >= 4000"},
            {"where": "claims > 0 and policy < 3000"},
            None,
            "verified",
        ),
        (
            {"holdout": "tier == 'high'"},
            {"where": "claims > 0 and tier < 'high'"},
            None,
            "verified",
        ),
        ({"holdout": FIFTH}, {}, "True", "in_sample"),
        ({"holdout": FIFTH}, {}, f"{FIFTH} or policy == 1", "in_sample"),
        ({"holdout": FIFTH}, {"holdout": FIFTH}, "True", "in_sample"),
        ({}, {"holdout": FIFTH}, FIFTH, "in_sample"),
        ({"where": "policy < 4000"}, {}, None, "in_sample"),
    ],
)
def test_rows_that_only_the_severity_saw_are_refused(
    frequency_options, severity_options, where, expected, is_allowed
):
    frequency = fewround.fit(ROWS, "claims ~ 1", **frequency_options)
    options = {"severity": fit_severity(ROWS, **severity_options), "where": where}
    if expected is None:
        with pytest.raises(RefusalError, match="do not exclude their claims"):
            fewround.evaluate(frequency, ROWS, allow_different_data=is_allowed, **options)
    else:
        evaluation = fewround.evaluate(frequency, ROWS, allow_different_data=is_allowed, **options)
        assert evaluation["leak_check"] == expected
        assert f"Leak check: {expected.replace('_', ' ')}." in frequency.render_report(evaluation)
        assert evaluation["ratio"] == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize("holdout", ["policy % 10 == 0", "policy % 5 == 0"])
def test_absent_column_of_the_severity_filter_keeps_its_holdout(holdout):
    frequency = fewround.fit(ROWS, "claims ~ tier", holdout="policy % 10 == 0")
    rows, where = ROWS.drop(columns="is_closed"), "claims > 0 and is_closed"
    severity = fit_severity(ROWS, where=where, holdout=holdout)
    assert fewround.evaluate(frequency, rows, severity=severity)["row_count"] == 600
    with pytest.raises(RefusalError, match="do not exclude their claims"):
        fewround.evaluate(frequency, rows, severity=fit_severity(ROWS, where=where))


def test_absent_column_of_the_frequency_holdout_hides_no_leak():
    frequency = fewround.fit(ROWS, "claims ~ tier", holdout="policy >= 4000")
    rows = TEST.drop(columns="policy")
    with pytest.raises(RefusalError, match="evaluate rows with policy"):
        fewround.evaluate(frequency, rows, severity=fit_severity(ROWS), where="True")
    severity = fit_severity(ROWS, holdout="policy >= 4000")
    check_outcome("other_data", frequency, severity, rows, where="True")


@pytest.mark.parametrize("has_dates", [False, True])
def test_hashed_holdout_of_a_date_and_a_timestamp_needs_the_option(has_dates):
    times = ROWS.assign(start=np.resize(pd.date_range("2030", periods=700), len(ROWS)))
    dates, holdout = times.assign(start=times.start.dt.date), "hash(start) % 5 == 0"
    rows, other = (dates, times) if has_dates else (times, dates)
    severity = fit_severity(other.query("claims > 0"), holdout=holdout)
    frequency = fewround.fit(rows, "claims ~ tier", holdout=holdout)
    check_needs_option(frequency, severity, rows, severity.result.holdout.actual)


def test_hashed_predictor_with_two_types_is_refused():
    frequency = fewround.fit(ROWS, "claims ~ C(hash(policy) % 2)")
    severity = fit_severity(ROWS.astype({"policy": str}), "C(hash(policy) % 2)")
    with pytest.raises(RefusalError, match="'policy' with different types"):
        fewround.evaluate(frequency, ROWS, severity=severity, allow_different_data=True)


@pytest.mark.parametrize(
    ("holdout", "own_types", "other_types"),
    [
        ("hash(policy) % 5 == 0", {}, {"policy": "number,scale=-1"}),
        ("policy >= 3996", {"policy": "number,scale=-1"}, {}),
        ("zoned >= '2023-12-01'", {}, {"zoned": "timestamp:America/Los_Angeles"}),
        ("zoned >= '2023-12-01'", {"zoned": "timestamp"}, {"zoned": "timestamp:UTC"}),
        ("start >= '2023-12-01'", {}, {"start": "timestamp:UTC,source=Europe/Berlin"}),
        ("tier > 'low'", {}, {"tier": "mid<low<high"}),
    ],
)
def test_holdout_that_is_read_with_two_types_is_refused(holdout, own_types, other_types):
    rows = ROWS.assign(zoned=ROWS.start.dt.tz_localize("Europe/Berlin"))
    frequency = fewround.fit(rows, "claims ~ 1", holdout=holdout, column_types=own_types)
    severity = fit_severity(rows, holdout=holdout, column_types=other_types)
    with pytest.raises(RefusalError, match="Fit both with one type"):
        fewround.evaluate(frequency, rows, severity=severity, column_types=own_types)
    severity = fit_severity(rows, holdout=holdout, column_types=own_types)
    evaluation = fewround.evaluate(frequency, rows, severity=severity, column_types=own_types)
    assert evaluation["leak_check"] == "verified"


def test_local_times_are_another_reading_than_utc():
    rows = ROWS.assign(start=ROWS.start.dt.tz_localize("Europe/Berlin"))
    frequency = fewround.fit(rows, "claims ~ year(start)", column_types={"start": "timestamp"})
    severity = fit_severity(rows, "month(start)", column_types={"start": "timestamp:UTC"})
    with pytest.raises(RefusalError, match="different time zones"):
        fewround.evaluate(frequency, rows, severity=severity)


def test_utc_is_the_same_reading_as_no_zone():
    severity = fit_severity(ROWS.assign(start=ROWS.start.dt.tz_localize("UTC")), "C(year(start))")
    frequency = fewround.fit(ROWS, "claims ~ C(year(start))")
    evaluation = fewround.evaluate(frequency, ROWS, severity=severity, allow_different_data=True)
    assert evaluation["ratio"] == pytest.approx(1, abs=0.01)


def test_models_that_read_a_column_in_other_zones_are_refused():
    rows = ROWS.assign(start=ROWS.start.dt.tz_localize("UTC"))
    frequency = fewround.fit(rows, "claims ~ year(start)")
    zoned = rows.assign(start=rows.start.dt.tz_convert("America/New_York"))
    with pytest.raises(RefusalError, match="different time zones"):
        fewround.evaluate(frequency, rows, severity=fit_severity(zoned, "age + month(start)"))
