"""The tables of a workbook, and their rounded query, price within the bound that they state."""

import io
import math
import zipfile

import numpy as np
import openpyxl
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from tests.support.combinations import create_rows
from tests.support.drawn_models import parametrize_models
from tests.support.exports import (
    HOSTILE_LABELS,
    HOSTILE_NAME,
    create_table,
    get_summary,
    predict_each_row,
    price_with_workbook,
    read_workbook,
    vary_rows,
)
from tests.support.wide_models import create_territory

TABLE = create_table()
# Each formula, the rows to add, and how a reader computes each input that is no plain column.
CASES = {
    "area * C(n) + is_new": ({}, {"C(n)": "n"}),
    "0 + area + area:x": ({}, {}),
    "area * bs(age, df=4) + cr(log(x), df=3) + I(x > 7.35)": ({"x": [7.35, 7.3500000000001]}, {}),
    "te(x, age, k=[3, 4]) + s(years, k=4)": ({}, {}),
    "C(fuel, missing='none') + C(area, fallback='B') + fillna(score, 0)": (
        {"area": ["E"]},
        {"C(fuel, missing='none')": "fuel", "C(area, fallback='B')": "area"},
    ),
    "C(area, credibility=5) + C(area, credibility=9):C(n, credibility=9) + poly(x, 2)": (
        {"area": ["E"]},
        {"C(area, credibility=5)": "area", "C(n, credibility=9)": "n"},
    ),
    "area:I(age / n) + offset(log(lookup(area, {'A': 1.2}, default=1))) + offset(x / 50)": (
        {},
        {"I(age / n)": "age / n", "x / 50": "x / 50"},
    ),
}


def check_prices(fit, rows, inputs, check_query, **options):
    content = fit.render_workbook(**options)
    prices, bound = price_with_workbook(content, inputs), get_summary(content)["Error bound"]
    assert np.abs(np.log(prices / fit.predict(rows))).max() <= bound + 1e-12
    check_query(fit.render_sql(**{"decimals": 15} | options), rows, prices, 1e-10)
    return bound


@pytest.mark.parametrize("terms", CASES)
@pytest.mark.parametrize("decimals", [None, 2])
def test_tables_give_the_prices(terms, decimals, check_query):
    fit = fewround.fit(TABLE, f"claims ~ {terms}", exposure="years")
    rows = vary_rows(TABLE, CASES[terms][0], 200)
    frame = rows.to_pandas()
    inputs = frame.assign(**{name: frame.eval(text) for name, text in CASES[terms][1].items()})
    bound = check_prices(fit, rows, inputs, check_query, **{"decimals": 2} if decimals else {})
    assert bound < (0.1 if decimals else 0.0051)


@pytest.mark.parametrize("terms", list(CASES)[:6])
def test_rebasing_keeps_the_prices(terms, check_query):
    fit = fewround.fit(TABLE, f"claims ~ {terms}", exposure="years")
    base = {"area": "C"} if "area" in terms else {}
    base |= {"age": 41.5} if "age" in terms else {}
    rows = vary_rows(TABLE, CASES[terms][0], 100)
    frame = rows.to_pandas()
    inputs = frame.assign(**{name: frame.eval(text) for name, text in CASES[terms][1].items()})
    assert check_prices(fit, rows, inputs, check_query, base=base) < 0.0051
    sheets = read_workbook(fit.render_workbook(base=base))
    for name, value in base.items():
        (table,) = (x for title, x in sheets.items() if title.split()[1:] == [name])
        (row,) = (row for row in table if row[0] == value)
        assert row[1] == pytest.approx(1, abs=1e-14) and row[2].startswith("base")


@pytest.mark.parametrize("link", ["identity", "logit", "probit", "cloglog"])
def test_each_link_has_its_rule(link):
    response, family = ("margin", "gaussian") if link == "identity" else ("has_claim", "binomial")
    options = {"family": family, "link": link} | (
        {} if link == "identity" else {"exposure": "years"}
    )
    fit, frame = fewround.fit(TABLE, f"{response} ~ area * log(x)", **options), TABLE.to_pandas()
    content = fit.render_workbook(decimals=3)
    prices, expected = price_with_workbook(content, frame), fit.predict(frame)
    stated = get_summary(content)["Accuracy"].rpartition(" ")[2].rstrip(".")
    errors = 100 * abs(prices / expected - 1) if stated.endswith("%") else abs(prices - expected)
    assert float(stated.rstrip("%")) / 20 < errors.max() <= float(stated.rstrip("%"))


@parametrize_models(seed=6)
def test_drawn_model_is_within_its_bound_or_refused(model, databases):
    frame = create_rows()
    fit, rows = fewround.fit(frame, model.formula, **model.options), frame.query("age > 20")
    rows = rows[rows.policy % 5 > 0][:300]
    try:
        content = fit.render_workbook(decimals=4)
    except RefusalError as refusal:  # its argument steps at each of 3,000 policies
        assert refusal.reason.terms == ("te(policy % 7, policy % 11, k=[3, 4])",)
        return
    table, expected = pa.Table.from_pandas(rows, preserve_index=False), fit.predict(rows)
    for database in databases:
        prices = database.predict_rows(fit.render_sql(decimals=4), table)
        is_additive = fit.result.model.link in ("identity", "probit")
        errors = prices - expected if is_additive else np.log(prices / expected)
        assert abs(errors).max() <= get_summary(content)["Error bound"] + 1e-12


def test_wide_factor_has_a_row_for_each_level_and_for_unlisted_ones(check_query):
    frame = create_territory(20_000, 40, 900)
    terms = {"territory": "C(postcode, credibility=30)", "car": "C(vehicle, credibility=30)"}
    fit = fewround.fit(frame, "claims ~ fuel + territory + car", exposure="exposure", terms=terms)
    assert fit.result.wide
    rows = vary_rows(pa.Table.from_pandas(frame), {"postcode": ["new"]}, 200)
    inputs = rows.to_pandas().rename(columns={"postcode": "territory", "vehicle": "car"})
    assert check_prices(fit, rows, inputs, check_query, base={"postcode": "P00007"}) == 0


def test_frequency_and_severity_share_one_base():
    frequency = fewround.fit(TABLE, "claims ~ area + log(age)", exposure="years")
    severity, frame = fewround.fit(TABLE, "I(x / 1) ~ area", family="gamma"), TABLE.to_pandas()
    content = frequency.render_workbook(severity, base={"area": "D"})
    expected = frequency.predict(frame) * severity.predict(frame)
    assert price_with_workbook(content, frame) == pytest.approx(expected, rel=1e-3)
    with pytest.raises(RefusalError, match="only with the log link"):
        frequency.render_workbook(fewround.fit(TABLE, "has_claim ~ area", family="binomial"))


def test_labels_stay_text():
    fit = fewround.fit(TABLE, f"claims ~ Q({HOSTILE_NAME!r}) + C(fleet) + C(day)")
    content = fit.render_workbook()
    _, labels, fleets, days = ([row[0] for row in x[1:]] for x in read_workbook(content).values())
    assert sorted(labels) == sorted(HOSTILE_LABELS)
    assert fleets == [5, str(2**60 + 1), str(2**60 + 2)]
    assert days == ["2024-01-01", "2024-01-02", "2024-01-05"]
    sheet = openpyxl.load_workbook(io.BytesIO(content)).worksheets[1]
    assert {cell.number_format for cell in sheet["A"]} == {"@"}
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        assert not any(b"<f>" in archive.read(name) for name in archive.namelist())
    assert content == fit.render_workbook()


def test_relativities_are_rounded_and_the_base_is_not():
    fit = fewround.fit(TABLE, "claims ~ area")
    summary, table = read_workbook(fit.render_workbook(decimals=2)).values()
    assert [row[1] for row in table[1:]] == [1, *np.exp(fit.params[1:]).round(2)]
    assert summary[1][:2] == ["Base", pytest.approx(math.exp(fit.params.iloc[0]), rel=1e-15)]


@pytest.mark.parametrize(
    ("terms", "options", "message"),
    [
        ("area", {"base": {"zone": "A"}}, "The inputs are area"),
        ("area", {"base": {"area": "E"}}, "must be one of 'A', 'B', 'C', 'D', not 'E'"),
        ("age", {"base": {"age": "nan"}}, "must be from 18.0 to 89.0"),
        ("area", {"decimals": 16}, "between 0 and 15"),
        ("area + offset(9 * (area == 'B'))", {"decimals": 2}, "is 0 with 2 decimal places"),
        ("bs(age / n, df=4)", {}, r"Cannot tabulate bs\(age / n, df=4\)"),
    ],
)
def test_impossible_tariff_is_refused(terms, options, message):
    with pytest.raises(RefusalError, match=message):
        fewround.fit(TABLE, f"claims ~ {terms}").render_workbook(**options)


def test_rounded_query_has_no_price_outside_the_domain_of_a_term(databases):
    fit = fewround.fit(TABLE, "claims ~ log(x) + bs(sqrt(age), df=4) + is_new")
    rows = vary_rows(TABLE, {"x": [0.0, -1.0, math.inf, 99.0], "age": [-1, 0]}, 2)
    sql, expected = fit.render_sql(decimals=3, base={"is_new": "true"}), predict_each_row(fit, rows)
    expected[np.equal(rows["x"], 99)] = np.nan  # beyond the curve
    for database in databases:
        assert list(np.isnan(database.predict_rows(sql, rows))) == list(np.isnan(expected))


def test_base_without_rounding_is_refused_for_sql():
    with pytest.raises(RefusalError, match="changes no price"):
        fewround.fit(TABLE, "claims ~ area").render_sql(base={"area": "B"})
