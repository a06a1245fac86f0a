"""An export contains the lookup tables and the other fits that a model reads."""

import numpy as np
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from tests.support.exports import (
    HOSTILE_LABELS,
    create_table,
    predict_each_row,
    price_with_workbook,
    read_workbook,
    vary_rows,
)
from tests.support.zoned_policies import ZONE_TERMS, ZONED_FORMULA, create_policies, create_zones

ZONES = create_zones().assign(is_urban=lambda zones: zones.zone < "C")
FRAME = create_policies(ZONES)
TABLE = pa.Table.from_pandas(FRAME)
VARIATIONS = {"postcode": ["99999", "7", " 00007", "x", None], "age": [5, None], "cover": ["new"]}
AGES = {"age": [f"{age:03d}" for age in range(18, 80)], "band": [x // 20 for x in range(18, 80)]}


def fit_zones(formula=ZONED_FORMULA, **options):
    options = {"terms": ZONE_TERMS} if "zone " in formula else options
    return fewround.fit(
        FRAME, formula, exposure="years", tables={"zones": ZONES, "ages": AGES}, **options
    )


@pytest.mark.parametrize(
    "formula",
    [
        ZONED_FORMULA,
        "claims ~ lookup(postcode, zones.zone, default='A') * cover",
        "claims ~ lookup(postcode, zones.is_urban) + bs(lookup(postcode, zones.loading), df=4)",
        "claims ~ C(lookup(age, ages.band, default=1))",
    ],
)
def test_query_has_the_lookup_table(formula, check_query):
    fit, rows = fit_zones(formula), vary_rows(TABLE, VARIATIONS)
    expected = predict_each_row(fit, rows)
    assert np.isnan(expected).any()
    check_query(fit.render_sql(), rows, expected)


def test_workbook_has_the_lookup_table():
    fit = fit_zones()
    sheets = read_workbook(content := fit.render_workbook())
    assert sheets["4 zones zone"] == [
        ["postcode", "zone"],
        *ZONES.sort_values("postcode")[["postcode", "zone"]].values.tolist(),
    ]
    inputs = FRAME.assign(zone=FRAME.postcode.map(dict(sheets["4 zones zone"])))
    assert len(sheets) == 5
    assert price_with_workbook(content, inputs) == pytest.approx(fit.predict(FRAME), rel=1e-12)


@pytest.mark.parametrize("term", ["C({})", "offset({})"])
def test_workbook_has_the_keys_in_the_type_of_the_rows(term):
    fit = fit_zones("claims ~ " + term.format("lookup(age, ages.band, default=1)"))
    *_, sheet = read_workbook(fit.render_workbook()).values()
    assert [row[0] for row in sheet[1:]] == [*range(18, 80), "(unlisted)"]


@pytest.mark.parametrize(
    "keys",
    [
        [*HOSTILE_LABELS, "a|b", "(1)", *(f"{index:05d}" for index in range(6_000))],
        [2**60 + 1, 2**60 + 2, *range(-3_000, 3_000)],
        [index / 10 for index in range(-3_000, 3_000)],
    ],
    ids=["text", "integers", "fractions"],
)
def test_large_table_keeps_each_key_and_value(keys, check_query):
    rows = pa.table({"key": keys[:200], "claims": [1, 2] * 100})
    zones = ["a|b", "O'Brien", "(x)", "-1"] * (len(keys) // 4 + 1)
    table = {"key": keys, "zone": zones[: len(keys)], "loading": np.linspace(-1, 1, len(keys))}
    formula = "claims ~ lookup(key, t.zone, default='-1') + offset(lookup(key, t.loading))"
    fit = fewround.fit(rows, formula, tables={"t": table})
    assert "string_to_array" in fit.render_sql()
    check_query(fit.render_sql(), rows, fit.predict(rows))


@pytest.mark.parametrize("keys", [[20240101, 20240105], ["2024-01-01", "2024-01-05"]])
def test_table_has_dates_as_keys(keys, check_query):
    rows, tables = create_table(200), {"t": {"day": keys, "loading": [2.0, 3.0]}}
    offset = "log(lookup(day, t.loading, default=1))"
    fit = fewround.fit(rows, "claims ~ area", offset=offset, tables=tables)
    assert fit.predict(rows).nunique() == 12
    check_query(fit.render_sql(), rows, fit.predict(rows))
    _, _, sheet = read_workbook(fit.render_workbook()).values()
    assert [row[0] for row in sheet[1:3]] == ["2024-01-01", "2024-01-05"]


def test_query_has_nested_fits_and_a_workbook_refuses_them(check_query):
    cost = fewround.fit(FRAME, "amount ~ cover + log(age)", family="gamma", exposure="claims")
    old, new = fewround.fit(FRAME, "claims ~ 1"), fit_zones()
    cap = "minimum(maximum(predict(new), 0.85 * predict(old)), 1.15 * predict(old))"
    capped = fewround.fit(FRAME, f"claims ~ offset(log({cap}))", models={"old": old, "new": new})
    formula = "amount ~ cover + offset(log(predict(count) * predict(cost, exposure=1)))"
    fit = fewround.fit(FRAME, formula, models={"count": capped, "cost": cost})
    rows = vary_rows(TABLE, VARIATIONS, 100).drop_columns(["claims", "amount"])
    expected = predict_each_row(fit, rows)
    assert np.isfinite(expected[:100]).all()
    check_query(fit.render_sql(), rows, expected)
    check_query(fit.render_sql(decimals=12), rows, expected, 1e-10)
    with pytest.raises(RefusalError, match="reads the fit count"):
        fit.render_workbook()


def test_tariff_of_a_technical_price_needs_no_other_fit():
    fit = fewround.fit(
        FRAME, "predict(risk) ~ cover", exposure="years", models={"risk": fit_zones()}
    )
    assert "postcode" not in fit.render_sql()
    assert price_with_workbook(fit.render_workbook(), FRAME) == pytest.approx(fit.predict(FRAME))
