"""Each rating table has its own name."""

import fewround
from fewround.results.rating_tables import list_rating_rows


def test_column_named_intercept_has_its_own_table():
    fit = fewround.fit({"Intercept": [1, 2] * 50, "y": [1, 3] * 50}, "y ~ log(Intercept)")
    rows = list_rating_rows(fit.result, per_value=True)
    assert {(row["table"], row["factor_1"]) for row in rows} == {
        ("Intercept", None),
        ("Q('Intercept')", "Intercept"),
    }
