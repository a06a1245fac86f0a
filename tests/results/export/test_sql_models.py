"""The exported query gives the predictions of `predict` in DuckDB and in PostgreSQL."""

import math
import unicodedata
from datetime import date

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fewround
from fewround import Fit, RefusalError
from tests.support.combinations import create_rows
from tests.support.drawn_models import parametrize_models
from tests.support.exports import HOSTILE_NAME, create_table, predict_each_row, vary_rows
from tests.support.fixtures import FITS, get_result_path
from tests.support.wide_models import create_territory, list_grid_pairs

TABLE = create_table()
VARIATIONS = {
    "years": [0.0, -1.0, None],
    "age": [0, 17, 18, 25, 89, 120, None],
    "n": [0, 9, None],
    "x": [0.1, 45.0, 0.0, math.inf, math.nan],
    "area": ["E", None],
    "fuel": ["gas"],
    "fleet": [2**60 + 3],
    "share": [0.15],
    "score": [3.0, math.nan],
    "is_new": [None],
    HOSTILE_NAME: ["other", unicodedata.normalize("NFD", "Zürich")],
    "day": [date(2024, 1, 3), date(2025, 1, 1), date(2023, 1, 1), date(2300, 1, 1)],
    "start": [date(2024, 5, 1), date(2025, 1, 1), date(2020, 1, 1)],
    "month": ["2024-02", "2031-12", "2023-10", "2024-40", "2024-99", "2024-2", "2024-1", "x", None],
    "month_code": [202402, 202310, 202499, 7],
    "month_name": ["Feb 2024", "MÄRZ 2024", "Oct 2023", "janvier 2024", "Foo 2024"],
    "month_number": [2, 10, 13, 998],
    "renewal": ["2/24", "10/23", "01/99"],
}
FORMULAS = [
    "1",
    "0 + area + x",
    "area * C(n) + area:x + is_new * age",
    f"Q({HOSTILE_NAME!r}) * x",
    f"C(Q({HOSTILE_NAME!r}), fallback='007')",
    "C(fuel, missing='none') * C(area, fallback='B') + C(score, missing='unknown')",
    "C(fuel, missing='petrol', fallback='diesel') + C(score, missing=2, fallback=1.5)",
    "C(is_new) + C(share) + C(fleet, fallback=5) + risk + C(age)",
    "C(area, levels=['A', 'B'], fallback='A') + fused(C(n), groups=3)",
    "area + C(area, credibility=20) + C(fuel, missing='none', credibility=5):C(n, credibility=5)",
    "cut(age, [17, 25, 60, inf]) * cut(share, [0, 0.1, 0.3, 1], labels=[1, 2.5, 3])",
    "group(n, {'low': [1, 2]}) + group(share, {0: [0.1]}) + group(day, {'a': ['2024-01-01']})",
    "C(group(area, {'N': ['A']}, default='S')) + C(age // 20) + C(n > 3) + C(hash(id) % 3)",
    "poly(age, 3) * area + poly(x, 3, raw=True) + log(x):n + I(age / n)",
    "bs(age, df=6) + cr(log(x), df=4) + bs(end - start, df=3, degree=1)",
    "area * bs(x, df=4, extrapolation='extend') + bs(age, degree=0, knots=[30, 50])",
    "s(x, k=6, strength=1) + s(age, k=5, bs='cc', strength=1)",
    "te(x, age, k=[3, 4]) + decreasing(bs(years, df=4))",
    "x + offset(log(lookup(area, {'A': 1.1}, default=1) * n))",
    "month + x",
    "C(month, fallback='2023-11')",
    "C(month, credibility=9)",
    "C(month_code) * x",
    "month_name",
    "period(month_number, cycle=12, placeholders=[999])",
    "period(renewal, format='%m/%y') + period(n, format='%n')",
    "period(cut(age, [0, 40, 90, 130]), format='%n')",
    "C(day) + C(month(start))",
    "C(day, missing='unknown', fallback='2024-01-01')",
    "C(year(start)) + C(date(quoted_at))",
]


def create_inputs(fit):
    names = [name for name, _ in fit.document["design"]["roles"]["column_types"]]
    return vary_rows(TABLE, {name: VARIATIONS[name] for name in names if name in VARIATIONS})


@pytest.mark.parametrize("terms", FORMULAS, ids=lambda text: repr(text[:50]))
def test_terms_agree_with_predict(terms, check_query):
    fit = fewround.fit(TABLE, f"claims ~ {terms}", exposure="years")
    expected = predict_each_row(fit, rows := create_inputs(fit))
    assert np.isfinite(expected[:12]).all() and np.isnan(expected).any()
    check_query(fit.render_sql(), rows, expected)


@pytest.mark.parametrize(
    "terms",
    [
        "C(period(n, format='%n'), credibility=10) + area + C(n, credibility=50):area",
        "period(n, format='%n') + area + C(n, credibility=50):area",
        "period(n, format='%n') + C(n):x",
    ],
)
def test_tables_score_a_later_period_by_the_rule_of_each_term(terms, check_query):
    fit, rows = fewround.fit(TABLE, f"claims ~ {terms}"), vary_rows(TABLE, {"n": [8, 9]})
    check_query(fit.render_sql(decimals=12), rows, predict_each_row(fit, rows), 1e-10)


@pytest.mark.parametrize("link", ["logit", "probit", "cloglog"])
def test_probability_is_accurate_in_both_tails(link, check_query):
    options = {"family": "binomial", "link": link, "exposure": "years", "offset": "x / 30"}
    fit = fewround.fit(TABLE, "has_claim ~ area", **options)
    offsets = [-30.0, -20, -9, -6.5, -1, 0, 1, 3, 9, 50, 900, -900]
    rows = vary_rows(TABLE, {"x": [30.0 * x for x in offsets], "years": VARIATIONS["years"]})
    check_query(fit.render_sql(), rows, predict_each_row(fit, rows))


@parametrize_models(seed=5)
def test_drawn_model_agrees_with_predict(model, check_query):
    fit, rows = fewround.fit(create_rows(), model.formula, **model.options), create_rows(300, 1)
    table = pa.Table.from_pandas(rows, preserve_index=False)
    check_query(fit.render_sql(), table, fit.predict(rows))


def test_many_quotients_stay_within_the_column_limit(check_query):
    generator, names = np.random.default_rng(0), [f"x{index}" for index in range(111)]
    rows = pa.table({name: generator.uniform(1, 2, 1000) for name in (*names, "y")})
    terms = " + ".join(f"I({name} / x0)" for name in names[1:])
    fit, quotes = fewround.fit(rows, f"y ~ {terms}", family="gamma"), rows.slice(0, 1)
    check_query(fit.render_sql(), quotes, predict_each_row(fit, quotes), 1e-9)


def test_wide_factors_agree_with_predict(check_query):
    frame = create_territory(20_000, 20, 300)
    formula = "claims ~ fuel + mrf(postcode, graph=grid, strength=20)"
    formula += " + C(vehicle, credibility=30, within=[brand])"
    fit = fewround.fit(frame, formula, exposure="exposure", graphs={"grid": list_grid_pairs(20)})
    assert fit.result.wide
    table = pa.Table.from_pandas(frame)
    rows = vary_rows(table, {"postcode": ["new", None], "vehicle": [-1, None]}, 100)
    check_query(fit.render_sql(), rows, predict_each_row(fit, rows))


@pytest.mark.parametrize(
    ("directory", "name"),
    [(directory, name) for directory, names in FITS.items() for name in names],
    ids=lambda value: getattr(value, "name", value),
)
def test_fit_of_an_earlier_release_agrees_with_predict(directory, name, check_query):
    dataset = "starts" if name == "time-zone" else "claims/year=2030"
    rows = pq.ParquetFile(directory / "data/first" / dataset / "a.parquet").read().slice(0, 50)
    rows = rows if "year" in rows.column_names else rows.append_column("year", [[2030] * len(rows)])
    fit = Fit.load(get_result_path(name, directory))
    check_query(fit.render_sql(), rows, fit.predict(rows))


def test_later_fit_is_scored_for_one_unit_of_exposure(check_query):
    frequency = fewround.fit(TABLE, "claims ~ area + bs(age, df=4)", exposure="years")
    options = {"family": "gamma", "where": "claims > 0"}
    severity = fewround.fit(TABLE, "x ~ area + age", exposure="claims", **options)
    rows = TABLE.slice(0, 50).drop_columns("claims")
    expected = frequency.predict(rows) * severity.predict(rows.append_column("claims", [[1] * 50]))
    check_query(frequency.render_sql(severity), rows, expected)
    with pytest.raises(RefusalError, match="count it twice"):
        frequency.render_sql(fewround.fit(TABLE, "x ~ area", offset="log(claims)", **options))


@pytest.mark.parametrize(
    ("formula", "options"),
    [
        ("x ~ area", {"exposure": "claims"}),
        ("x ~ area", {"offset": "log(claims)"}),
        ("I(x / claims) ~ area", {"weights": "claims"}),
    ],
)
def test_severity_before_its_frequency_is_refused(formula, options):
    frequency = fewround.fit(TABLE, "claims ~ area", exposure="years")
    severity = fewround.fit(TABLE, formula, family="gamma", where="claims > 0", **options)
    for render in (
        severity.render_sql,
        severity.render_workbook,
    ):
        with pytest.raises(RefusalError, match="Name the frequency model first"):
            render(frequency)


def test_table_and_column_may_have_any_name(databases):
    fit = fewround.fit(TABLE, "claims ~ area")
    sql = fit.render_sql(table='book.new "quotes"', column="net premium")
    for database in databases:
        database.load_table(TABLE.slice(0, 1))
        database.connection.execute("CREATE SCHEMA book")
        database.connection.execute(
            'CREATE TABLE book."new ""quotes""" AS SELECT area FROM policies'
        )
        cursor = database.connection.execute(sql)
        assert [column[0] for column in cursor.description] == ["area", "net premium"]
        assert cursor.fetchall()[0][1] == pytest.approx(fit.predict(TABLE.slice(0, 1))[0])


def test_labels_stay_text_if_a_backslash_escapes_quotes(databases):
    fit, rows = fewround.fit(TABLE, f"claims ~ Q({HOSTILE_NAME!r})"), TABLE.slice(0, 200)
    postgresql = databases[1]
    with postgresql.connection.transaction():
        postgresql.connection.execute("SET LOCAL standard_conforming_strings = off")
        assert postgresql.predict_rows(fit.render_sql(), rows) == pytest.approx(fit.predict(rows))


def test_infinite_date_as_a_level_is_refused():
    days = pa.array([0, 2**31 - 1] * 10, pa.int32()).cast(pa.date32())
    fit = fewround.fit(pa.table({"day": days, "y": [1] * 20}), "y ~ C(day, fallback='1970-01-01')")
    with pytest.raises(RefusalError, match="no time from the year 1 to 9999"):
        fit.render_sql()


def test_names_that_sql_confuses_are_refused():
    fit = fewround.fit(TABLE.rename_columns({"x": "Age"}), "claims ~ age + Age")
    with pytest.raises(RefusalError, match="'age' and 'Age'"):
        fit.render_sql()
    with pytest.raises(RefusalError, match="another name"):
        fewround.fit(TABLE, "claims ~ age").render_sql(column="AGE")


@pytest.mark.parametrize("formula", ["area", "area * fuel", "area:x + cut(age, [0, 500])"])
@pytest.mark.parametrize("decimals", [None, 9])
def test_factor_with_one_level_prices_no_other_label(check_query, formula, decimals):
    rows = pa.table({"area": ["A"] * 6, "fuel": ["a", "b"] * 3, "age": [30] * 6, "x": [1, 2] * 3})
    fit = fewround.fit(rows.append_column("y", [[1, 2, 3] * 2]), f"y ~ {formula}")
    table = pa.table({"area": ["A", "B", None], "fuel": ["a"] * 3, "age": [30] * 3, "x": [1] * 3})
    check_query(fit.render_sql(decimals=decimals), table, predict_each_row(fit, table), 1e-7)
    assert np.isnan(predict_each_row(fit, table)[1:]).all()


@pytest.mark.parametrize("decimals", [None, 9])
def test_column_that_was_always_null_prices_only_nulls(check_query, decimals):
    rows = pa.table({"channel": pa.nulls(4, pa.string()), "y": [1, 2] * 2})
    fit = fewround.fit(rows, "y ~ C(channel, missing='none')")
    table = pa.table({"channel": [None, "web"]})
    check_query(fit.render_sql(decimals=decimals), table, [1.5, math.nan], 1e-3)
    fit = fewround.fit(rows, "y ~ C(channel, missing='none', fallback='none')")
    check_query(fit.render_sql(decimals=decimals), table, predict_each_row(fit, table), 1e-7)
