"""A pure premium of models whose frames differ in rows, values or column types."""

import numpy as np
import pandas as pd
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


@pytest.mark.parametrize("uses_where", [True, False])
def test_training_rows_of_a_filtered_frequency_model_are_no_leak(uses_where):
    fitted, where = (ROWS, "claims < 4") if uses_where else (ROWS.query("claims < 4"), None)
    frequency = fewround.fit(fitted, "claims ~ tier", where=where)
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


EDITED_CLAIMS = pytest.mark.xfail(
    strict=True, raises=RefusalError, reason="The edit changes the hashes of the claims."
)


@pytest.mark.parametrize("edits", [{}, pytest.param({"exposure": 2}, marks=EDITED_CLAIMS)])
def test_part_of_the_training_frame_is_no_leak_with_a_filtered_severity(edits):
    frequency = fewround.fit(ROWS, "claims ~ tier + age", exposure="exposure")
    severity = fit_severity(CLAIM_ROWS, where="amount < 3000")
    check_actual(frequency, severity, ROWS[:1500].assign(**edits))


SMALL_OVERLAP = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="The claim sample misses a small overlap."
)


@pytest.mark.parametrize("leaked_row_count", [1000, pytest.param(20, marks=SMALL_OVERLAP)])
def test_leak_of_some_evaluated_rows_is_refused(leaked_row_count):
    frequency = fewround.fit(ROWS[:4000], "claims ~ tier", exposure="exposure")
    severity = fit_severity(ROWS[: 4000 + leaked_row_count].query("claims > 0"))
    with pytest.raises(RefusalError, match="to one frame"):
        fewround.evaluate(frequency, ROWS[4000:], severity=severity)
