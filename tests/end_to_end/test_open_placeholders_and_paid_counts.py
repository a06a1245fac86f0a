"""Known issues: a placeholder among periods, and a pure premium with many unpaid claims."""

import numpy as np
import pandas as pd
import pytest

import fewround


def create_rows(row_count=20_000):
    generator = np.random.default_rng(0)
    rows = pd.DataFrame({"age": generator.integers(18, 80, row_count)})
    rows["months"] = generator.integers(1, 13, row_count)
    rows["claims"] = generator.poisson(rows.months / 2)
    rows["paid"] = generator.binomial(rows.claims, 0.5)
    rows["amount"] = generator.gamma(2 * rows.paid, 500)
    return rows


def test_placeholder_98_is_not_the_latest_month():
    rows = create_rows()
    rows["month"] = np.resize([1, 2, 3, 98], len(rows))
    fit = fewround.fit(rows, "claims ~ C(month)")
    latest, following = fit.predict(pd.DataFrame({"month": [3, 4]}))
    assert following == latest


@pytest.mark.xfail(strict=False, reason="An excess over the paid claims counts as another unit")
def test_rate_weighted_by_its_divisor_accepts_unpaid_claims():
    rows = create_rows()
    frequency = fewround.fit(rows, "I(claims / months) ~ age", weights="months")
    options = {"family": "gamma", "weights": "paid", "where": "paid > 0"}
    severity = fewround.fit(rows, "I(amount / paid) ~ age", **options)
    evaluation = fewround.evaluate(frequency, rows, severity=severity)
    assert evaluation["actual"] == pytest.approx(rows.amount.sum())
