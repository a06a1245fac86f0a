"""Whatever its column types, a row has the price of `predict` in both databases, or none."""

from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import numpy as np
import psycopg
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from fewround.results.scoring import Scorer
from tests.support.exports import create_table, predict_each_row

ROW_COUNT = 240
MIDNIGHTS = [datetime(2023, 12, 31) + timedelta(days) for days in (0, 1, 60, 183, 184)]
CLOCKS = [*MIDNIGHTS, *(x + timedelta(hours=22, minutes=30) for x in MIDNIGHTS)]
LAST_NANOSECONDS = [(int(x.replace(tzinfo=UTC).timestamp())) * 10**9 - 1 for x in MIDNIGHTS]
INVALID_TIMES = ["0000-00-00", "2023-02-29", "2024-04-31", "2024-01-01 24:30", "01/02/2024"]
INTEGERS, FRACTIONS = [0, 1, 2, 100, 1067], [0.0, 0.3, 1.0, 2.5, 17.1, -0.25]
# By family of types. PostgreSQL rejects the query for a number in place of a time, and vice versa.
ENTRIES = {
    "number": {
        "int16": pa.array(INTEGERS, pa.int16()),
        "int64": pa.array(INTEGERS),
        "whole_float": pa.array(INTEGERS, pa.float64()),
        "whole_decimal": pa.array(map(Decimal, INTEGERS), pa.decimal128(7, 2)),
        "float32": pa.array(FRACTIONS, pa.float32()),
        "float64": pa.array(FRACTIONS),
        "decimal": pa.array([Decimal(str(x)) for x in FRACTIONS], pa.decimal128(38, 25)),
    },
    "boolean": {"boolean": pa.array([True, False])},
    "text": {
        "words": pa.array(["yes", "no", "Yes", "true"]),
        "codes": pa.array(["01067", "1", "2", "100"]),
        "enum": pa.array(["yes", "no", "1"]).dictionary_encode(),
    },
    "time": {
        "date": pa.array([x.date() for x in MIDNIGHTS]),
        "midnight": pa.array(MIDNIGHTS),
        "timestamp": pa.array(CLOCKS),
        "nanosecond": pa.array(LAST_NANOSECONDS, pa.timestamp("ns")),
        **{x: pa.array(CLOCKS, pa.timestamp("us", x)) for x in ("UTC", "CET", "EET", "-03:30")},
        "date_text": pa.array([x.date().isoformat() for x in MIDNIGHTS]),
        "time_text": pa.array([f"{x.date()} 23:59:59.9999999" for x in MIDNIGHTS]),
    },
}
TERMS = {
    "number": ["x", "I(x > 0.3)", "C(x, credibility=5)", "lookup(x, {1: 2, 2.5: 3}, default=1)"],
    "boolean": ["x", "C(x, credibility=5)"],
    "text": ["C(x, credibility=5)", "I(x == '1') + I(x == 'yes')", "C(x, missing='unknown')"],
    "time": ["C(month(x), credibility=5)", "year(x)", "I(x >= '2024-01-01')"],
}
CASES = [(family, name) for family, entries in ENTRIES.items() for name in entries]


def fit_drawn_model(generator, family, name, declared_type):
    entries = ENTRIES[family][name]
    column = entries.take(np.arange(ROW_COUNT) % len(entries))
    rows = pa.table({"x": column, "y": generator.gamma(2, np.arange(ROW_COUNT) % len(entries) + 1)})
    terms = ["C(x, credibility=5)"] if declared_type == "text" else TERMS[family]
    terms = [x for x in terms if "yes" not in x or name == "enum"]
    terms += ["I(hash(x) % 7)"] * (family == "number" and declared_type is None)
    term, types = generator.choice(terms), declared_type and {"x": declared_type}
    return fewround.fit(rows, f"y ~ {term}", family="gamma", column_types=types)


def check_one_price(databases, fit, column, column_types=None):
    """Return whether both databases give a price to each row that `predict` scores."""
    rows, scorer, is_complete = pa.table({"x": column}), Scorer(fit.result, column_types), True
    expected = np.full(len(rows), np.nan)
    for index in range(len(rows)):
        try:
            expected[index] = scorer.predict_table(rows.take([index]))[0]
        except RefusalError:
            continue
    for database in databases:
        is_postgresql = database is databases[1]
        stored = rows
        if is_postgresql and column.type == pa.timestamp("ns"):  # it has no such type
            stored = pa.table({"x": column.cast(pa.timestamp("us"), safe=False)})
        try:
            actual = database.predict_rows(fit.render_sql(), stored)
        except psycopg.errors.CannotCoerce:
            actual = np.full(len(rows), np.nan)
        has_price = ~np.isnan(actual)
        message = f"{type(database).__name__}: {fit.result.model.formula} of {column.type}"
        np.testing.assert_allclose(actual[has_price], expected[has_price], 1e-11, err_msg=message)
        is_complete &= np.array_equal(has_price, ~np.isnan(expected))
    return is_complete


def append_null(column):
    return column.take(pa.array([*range(len(column)), None]))


@pytest.mark.parametrize("is_text", [False, True], ids=["inferred", "declared"])
@pytest.mark.parametrize(("family", "name"), CASES)
def test_drawn_model_has_one_price_for_every_column_type(family, name, is_text, databases):
    generator = np.random.default_rng([CASES.index((family, name)), is_text])
    has_zone = getattr(ENTRIES[family][name].type, "tz", None)
    declared_type = ("timestamp" if has_zone else "text") if is_text else None
    fit = fit_drawn_model(generator, family, name, declared_type)
    types = declared_type and {"x": declared_type}
    for other_family, other_name in CASES:
        if other_family != family and generator.random() < 0.6:
            continue
        column = append_null(ENTRIES[other_family][other_name])
        if (zone := getattr(column.type, "tz", None)) and has_zone and not is_text:
            column = column.cast(pa.timestamp("us", has_zone))  # a database keeps no zone
        is_complete = check_one_price(databases, fit, column, types)
        is_listed = not (is_text and (zone or name == "nanosecond"))
        assert is_complete or other_name != name or not is_listed


@pytest.mark.parametrize("term", ["year(x)", "C(x, fallback='2024-01-01')", "I(x < '2024-02-01')"])
def test_invalid_date_affects_only_its_row(term, databases):
    entries = ENTRIES["time"]["date_text"]
    rows = pa.table({"x": entries.take(np.arange(50) % len(entries)), "y": np.arange(50) % 7})
    column = pa.array([*entries.to_pylist(), "2000-02-29", "1900-02-29", *INVALID_TIMES])
    check_one_price(databases, fit := fewround.fit(rows, f"y ~ {term}"), column)
    for database in databases:
        prices = database.predict_rows(fit.render_sql(), pa.table({"x": column}))
        assert np.isfinite(prices[: len(entries) + 1]).all()


@pytest.mark.parametrize(
    "setting", ["DateStyle = 'German'", "DateStyle = 'SQL, DMY'", "extra_float_digits = 0"]
)
def test_settings_of_postgresql_change_no_price(setting, databases):
    days = [date(2030, month, 1) for month in (1, 2, 3)] * 20
    amounts = pa.array([1234.567, 0.3, 7.5, 1234.57] * 15, pa.float32())
    rows = pa.table({"day": days, "x": amounts, "y": np.arange(60) % 7})
    formula = "y ~ C(group(day, {'a': ['2030-01-01']}), fallback='a') + I(x >= 1234.57)"
    fit, postgresql = fewround.fit(rows, formula), databases[1]
    with postgresql.connection.transaction():
        postgresql.connection.execute(f"SET LOCAL {setting}")
        actual = postgresql.predict_rows(fit.render_sql(), rows)
    is_lost = ("digits" in setting) & (np.arange(60) % 4 == 0)
    np.testing.assert_allclose(actual, np.where(is_lost, np.nan, fit.predict(rows)))


def test_enum_domain_and_collation_keep_their_labels(databases):
    labels = [f"{letter}{number}" for letter in "Gg" for number in range(40)]
    rows = pa.table({"x": labels * 3, "n": np.arange(240) % 11, "y": np.arange(240) % 7 + 1})
    fit, enum = fewround.fit(rows, "y ~ x + n"), ", ".join(map(repr, labels))
    cases = [
        (databases[0], None, "x COLLATE NOCASE AS x, n"),
        (databases[0], f"TYPE label AS ENUM ({enum})", "x::label AS x, n::HUGEINT AS n"),
        (databases[1], f'TYPE "A label" AS ENUM ({enum})', 'x::"A label", n'),
        (databases[1], "DOMAIN amount AS integer", "x::varchar(9), n::amount"),
    ]
    for database, definition, columns in cases:
        database.load_table(rows)
        if definition:
            database.connection.execute(f"CREATE {definition}")
        query = f"WITH typed AS (SELECT {columns} FROM policies) {fit.render_sql(table='typed')}"
        prices = [row[-1] for row in database.connection.execute(query).fetchall()]
        np.testing.assert_allclose(sorted(prices), sorted(fit.predict(rows)))


def test_table_with_the_prediction_column_is_an_error(databases):
    rows = pa.table({"y": [1, 2], "prediction": [0.5, 0.5]})
    for database in databases:
        database.load_table(rows)
        with pytest.raises((duckdb.Error, psycopg.Error), match=r"(?i)ambiguous"):
            database.connection.execute(fewround.fit(rows, "y ~ 1").render_sql())


@pytest.mark.parametrize(
    ("zone", "limit"), [("Europe/Berlin", "0001-01-01"), ("America/Lima", "9999-12-31 23:59:59")]
)
def test_sentinel_date_is_compared_in_its_zone(zone, limit, check_query):
    rows = pa.table({"x": pa.array(CLOCKS, pa.timestamp("us", zone)), "y": range(len(CLOCKS))})
    fit = fewround.fit(rows, "y ~ 1", offset=f"(x > '{limit}') + 0")
    check_query(fit.render_sql(), rows, fit.predict(rows))


def test_hash_of_a_stored_fraction_has_the_value_of_predict(check_query):
    generator = np.random.default_rng(0)
    numbers = generator.normal(size=50) * 10.0 ** generator.integers(-20, 12, 50)
    edges = [0.5, 0.25, np.nextafter(0.5, 0), np.nextafter(4, 0), -(2.0**-40), 3.0]
    rows = pa.table({"x": [*numbers, *edges], "y": range(56)})
    fit = fewround.fit(rows, "y ~ 1", family="gaussian", offset="hash(x)")
    check_query(fit.render_sql(), rows, fit.predict(rows), 1e-14)


def test_converted_or_padded_key_gets_no_default(check_query):
    tables = {"t": {"key": ["A", "TRUE", "1/31/2030"], "value": [2.0, 3.0, 4.0]}}
    rows = pa.table({"x": ["A", "B"] * 5, "y": range(10)})
    fit = fewround.fit(rows, "y ~ lookup(x, t.value, default=1)", tables=tables)
    quotes = pa.table({"x": ["A", "C", "A\u3000", "\u202fA", "true", "2030-01-31"]})
    expected = predict_each_row(fit, quotes)
    assert np.isnan(expected).tolist() == [False] * 2 + [True] * 4
    check_query(fit.render_sql(), quotes, expected)


def test_product_of_splines_is_within_the_column_limit_of_postgresql(check_query):
    generator = np.random.default_rng(0)
    rows = pa.table({name: generator.uniform(size=4000) for name in ("east", "north", "y")})
    formula = "y ~ bs(east, df=30, degree=1) * bs(north, df=30, degree=1)"
    fit = fewround.fit(rows, formula, family="gaussian", alpha=0.01)
    check_query(fit.render_sql(), rows.slice(0, 5), fit.predict(rows.slice(0, 5)), 1e-9)


def test_partly_composed_label_gets_no_fallback(check_query):
    rows = pa.table({"x": ["Orléans-Métropole", "other"] * 5, "y": range(10)})
    fit = fewround.fit(rows, "y ~ C(x, fallback='other')")
    labels = ["Orle\u0301ans-Me\u0301tropole", "Ce\u0301ret", "Céret", "Orléans-Me\u0301tropole"]
    quotes = pa.table({"x": labels})
    check_query(fit.render_sql(), quotes, [*fit.predict(quotes)[:3], np.nan])


def test_row_that_overflows_has_no_price_and_the_other_has_one(check_query):
    fit = fewround.fit(pa.table({"x": [1.0, 2, 3], "y": [1, 2, 4]}), "y ~ I(x * x)")
    quotes = pa.table({"x": [1.0, 1e200]})
    check_query(fit.render_sql(), quotes, predict_each_row(fit, quotes))


EXTREMES = [0, 5e-324, 1e-310, 1e-170, 1e-60, 1.5, 700, 1e60, 1e170, 1e300, 1.7e308, np.inf]


@pytest.mark.parametrize("decimals", [None, 12])
@pytest.mark.parametrize(
    ("terms", "family"),
    [
        ("x + I(x * z)", "poisson"),
        ("I(minimum(x * x, 9)) + I(minimum(abs(x / z), 9)) + I(clip(x + z, -9, 9))", "poisson"),
        ("I(clip(x ** 3, -9, 9)) + I(clip(abs(x) ** z, 0, 9)) + I(clip(x - z, -9, 9))", "gaussian"),
        ("I(clip(x * 1e9, 0, 2e9)) + I(clip(z / 1e9, 0, 2e-9)) + log1p(abs(x))", "poisson"),
        ("poly(x, 3) + cr(z, df=4)", "poisson"),
        ("bs(x, df=4) * z", "poisson"),
        ("I(x % z) + I(x // 0.7) + exp(-x * z)", "gaussian"),
    ],
)
def test_overflow_affects_only_its_row(databases, terms, family, decimals):
    generator = np.random.default_rng(0)
    rows = pa.table({name: generator.uniform(0, 3, 300) for name in ("x", "z", "y")})
    exposure = "z" if family == "poisson" else None
    fit = fewround.fit(rows, f"y ~ {terms}", family=family, exposure=exposure)
    values = [*EXTREMES, *(-value for value in EXTREMES)]
    quotes = pa.table({"x": np.repeat(values, len(values)), "z": np.tile(values, len(values))})
    expected = predict_each_row(fit, quotes)
    is_ordinary = np.isin(quotes["x"], [1.5, 1e-60]) & np.equal(quotes["z"], 1.5)
    is_unchecked = np.isnan(expected) & (np.abs(quotes["x"]) > 1e140)  # `predict` has that limit
    for database in databases:
        prices = database.predict_rows(fit.render_sql(decimals=decimals), quotes)
        is_priced = ~np.isnan(prices) & ~is_unchecked
        assert decimals or is_priced[is_ordinary].all()
        tolerance = 0.01 if decimals else 1e-9
        np.testing.assert_allclose(prices[is_priced], expected[is_priced], tolerance, 1e-290)


def test_duckdb_joins_no_stage_to_its_rows(databases):
    rows = create_table()
    databases[0].load_table(rows)
    query = fewround.fit(rows, "claims ~ area + x", exposure="years").render_sql()
    query = f"EXPLAIN (FORMAT JSON) SELECT sum(prediction) FROM ({query})"
    plan = databases[0].connection.execute(query).fetchall()[0][1]
    assert "PROJECTION" in plan and "years IS NOT DISTINCT FROM years" not in plan
