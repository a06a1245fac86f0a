"""Each operator has the value of `predict` in both databases, and NULL where `predict` refuses."""

import math
import unicodedata
from datetime import UTC, date, datetime

import numpy as np
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from fewround.expressions.nodes import LATER_PERIOD_OPERATOR, list_columns
from fewround.expressions.operators import OPERATORS
from fewround.expressions.syntax import parse_expression
from tests.support.exports import HOSTILE_NAME, create_table, predict_each_row, vary_rows

TABLE = create_table()
_INSTANTS = [datetime(2023, 12, 31, 23, 0, tzinfo=UTC), datetime(2024, 6, 30, 22, tzinfo=UTC), None]
VARIATIONS = {
    "x": [0.0, -1.0, -7.5, 0.5, 1.0, 1.5, 2.5, 0.3, 2.0**29, 1e-9, 800.0, -800.0, 1000.0],
    "n": [0, -3, 7, 100, None],
    "age": [17, 18, 25, 26, 60, 200, None],
    "id": [2**62 + 1, 2**63 - 1, -(2**63), -5, 0, 2**53 + 1, None],
    "fleet": [2**60, 2**60 + 3, None],
    "share": [0.1, 0.3, 0.30000004, 0.1234567, None],
    "score": [math.nan, 0.10000000149011612, 2.675, 0.125],
    "area": ["E", "a", "", None],
    "risk": [None],
    "is_new": [None],
    HOSTILE_NAME: ["other", unicodedata.normalize("NFD", "Zürich"), None],
    "start": [date(2024, 2, 29), date(1899, 12, 31), None],
    "start_text": ["2024-01-01 10:00", "soon", None],
    "quoted_at": _INSTANTS,
    "sold_at": _INSTANTS,
    "logged_at": [datetime(2024, 1, 1), None],
    "month": ["2024-07", "2024", "2023", "2024-35", "later", None],
    "month_name": ["DÉC 2023", "März 2024", "sept. 2022", "Foo 2024", None],
    "month_number": [7, 13, None],
    "renewal": ["7/24", "01/99", "13/24", None],
}
VARIATIONS["x"] += [math.inf, -math.inf, math.nan, None]
EXPRESSIONS = [
    *("age / n", "age // n", "age % n", "(age - 50) // 7", "(age - 50) % -7", "-x * 3 + 1 / 2"),
    *(
        "x // 0.1",
        "x % 0.1",
        "age // x",
        "id % 10",
        "fillna(id, 3) % 7",
        "x // 3 + x % 3",
        "(age - 50) % x",
        "id // 1000 % 7",
        "clip(age / x, -5, 5)",
    ),
    *("x ** 2", "clip(x ** -1, -9, 9)", "x ** 0.5", "(age / 50) ** n", "square(x)", "sqrt(x)"),
    *("log(x)", "clip(log(x), lower=-3)", "floor(log2(x))", "floor(log10(x))", "log1p(x) * 1e6"),
    *("minimum(exp(x), 9)", "abs(x)", "sign(x) / sign(n)", "ceil(x)", "round(x)", "round(n / 2)"),
    *("maximum(x, n)", "fillna(score, -1)"),
    *("fillna(log(x), 7)", "isnull(x - x) + 0", "where(x > 0, log(x), 0)", "notnull(fuel) * 2"),
    *("where(is_new, 1, 2) / where(n > 3, 4, 3)", "is_new + 1", "(is_new == True) + 0"),
    *("(not is_new or n > 3) + 0", "((x > 1) & (age < 40)) + 0", "(2 < n <= 5) + 0"),
    *("(share > 0.3) + 0", "(share == 0.1) + 0", "(share * 100 <= 10) + 0", "(age != n) + 0"),
    *("(share >= 0.1234567) + 0", "(fillna(score, 0) == 0.1) + 0", "(share in [0.1, 0.35]) + 0"),
    *(f"(fleet == {2**60 + 1}) + 0", f"(fleet in [{2**60 + 2}, 5]) + 0", "(fleet < id) + 0"),
    *("(area == 'A') + 0", "(area not in ['A', 'B']) + 0", "(fillna(fuel, area) != 'A') + 0"),
    *(f"(Q({HOSTILE_NAME!r}) == 'Zürich') + 0", f"""(Q({HOSTILE_NAME!r}) == "a\\\\") + 0"""),
    *("(code_points(area) < 'C') + 0", "(risk >= 'mid') + 0", "(month >= '2023-12') + 0"),
    "(month_name < 'Jan 2024') + 0",
    "(period(renewal, format='%m/%y') >= '12/23') + 0",
    "fillna(period(month_number, cycle=12, placeholders=[999]) >= 11, False) + 0",
    *("end - start", "start - date('2020-01-01')", "year(start) + month(start) / 12"),
    *("(start >= '2024-01-01') + 0", "(start_text < '2024-01-01') + 0", "end - start_text"),
    *("year(start_text)", "(day in ['2024-01-02']) + 0", "fillna(start, end) - day"),
    *("year(quoted_at)", "month(sold_at)", "date(quoted_at) - start", "quoted_at - start"),
    *("(quoted_at >= '2024-01-01') + 0", "(sold_at < '2024-01-01 00:00+02:00') + 0"),
    *("logged_at - day", "year(logged_at)", "sold_at - day"),
    "(day in ['20240102']) + lookup(day, {'2024-W01-5': 3, '2024-01-01T00': 5}, default=1)",
    "lookup(area, {'A': 1, 'B': 2, 'C': 3, 'D': 4}) / lookup(n, {1: 3}, default=2)",
    "fillna(lookup(fuel, {'diesel': 1, 'petrol': 2}), lookup(area, {'A': 1}, default=0.5))",
    "fillna(lookup(n, {1: 1, 2: 2, 3: 3, 4: 4, 5: 5, 6: 6, 7: 7}), 9)",
    f"lookup(age, {dict(zip(range(18, 90), range(72), strict=True))})",
    "lookup(fillna(cut(age, [17, 25, 100], labels=['a', 'b']), 'a'), {'a': 1, 'b': 2})",
    "(cut(x, [-inf, 1.5, 2.5, inf], right=False) >= '[1.5, 2.5)') + 0",
    "(cut(age, [18, 25, 90], include_lowest=True) == '[18, 25]') + 0",
    "(group(area, {'N': ['A', 'B']}) in ['N', 'E']) + 0",
    *("hash(id)", "hash(n, seed=3) % 10", "hash(is_new)", "hash(fillna(n, 1))"),
]


def fit_offset(expression, **options):
    return fewround.fit(TABLE, "margin ~ 1", family="gaussian", offset=expression, **options)


def vary_inputs(expression):
    names = list_columns(parse_expression(expression))
    return vary_rows(TABLE, {name: VARIATIONS.get(name, []) for name in names}).select(names)


@pytest.mark.parametrize("expression", EXPRESSIONS, ids=lambda text: repr(text[:50]))
def test_expression_has_the_value_of_predict(expression, check_query):
    fit, rows = fit_offset(expression), vary_inputs(expression)
    expected = predict_each_row(fit, rows)
    assert np.isfinite(expected[:12]).all()
    check_query(fit.render_sql(), rows, expected)


def test_expressions_cover_every_operator():
    def list_operators(node):
        return {node.operator}.union(*map(list_operators, node.arguments))

    covered = set().union(*(list_operators(parse_expression(text)) for text in EXPRESSIONS))
    # The tests of whole models and of attachments have these. No saved design has a later period.
    assert set(OPERATORS) - covered - {LATER_PERIOD_OPERATOR} == {
        "polynomial",
        "spline",
        "table_lookup",
        "predict",
    }


def test_declared_scale_rounds_the_column(check_query):
    fit = fit_offset("fillna(score, 0) + share", column_types={"score": "number,scale=2"})
    rows = vary_inputs("score + share")
    check_query(fit.render_sql(), rows, predict_each_row(fit, rows))


def test_padding_of_char_is_ignored(check_query):
    fit = fit_offset("(area == 'A') + 0", column_types={"area": "char"})
    rows = pa.table({"area": ["A  ", " A", "B "]})
    check_query(fit.render_sql(), rows, fit.params.iloc[0] + np.array([1, 0, 0]))


def test_infinite_date_is_later_than_any_other(databases):
    fit = fit_offset("clip(end - start, upper=30) + clip(year(end), upper=2030)")
    for database in databases:
        database.load_table(TABLE.slice(0, 1))
        database.connection.execute("UPDATE policies SET \"end\" = DATE 'infinity'")
        query = f"SELECT prediction FROM ({fit.render_sql()}) AS q"
        (actual,) = database.connection.execute(query).fetchall()[0]
        assert actual == pytest.approx(fit.params.iloc[0] + 2060)


@pytest.mark.parametrize(
    ("expression", "column"),
    [
        ("(area == '1') + 0", pa.array([1])),  # a code that lost its leading zeros
        ("year(quoted_at)", pa.array([datetime(2024, 1, 1)])),  # local or UTC
    ],
)
def test_ambiguous_column_type_gets_null(expression, column, check_query):
    rows = pa.table([column], list_columns(parse_expression(expression)))
    fit = fit_offset(expression)
    assert np.isnan(predict_each_row(fit, rows)).all()
    check_query(fit.render_sql(), rows, [math.nan])


@pytest.mark.parametrize(
    ("expression", "cause"),
    [
        ("hash(area) % 2", "only for numbers"),
        ("(month < '2024') + 0", "period"),
        ("quoted_at - logged_at", "give both columns a zone"),
    ],
)
def test_expression_without_an_sql_form_is_refused_by_name(expression, cause):
    with pytest.raises(RefusalError, match=cause) as refusal:
        fit_offset(expression).render_sql()
    assert refusal.value.reason.terms == (expression,)
