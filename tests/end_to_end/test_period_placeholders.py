"""A placeholder among periods is not the latest period."""

import numpy as np
import pandas as pd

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
