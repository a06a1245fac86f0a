"""A workbook has all that prices a policy, within the precision and the range of a spreadsheet."""

import io
import os
import shutil
import subprocess

import numpy as np
import openpyxl
import pandas as pd
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from tests.support.exports import get_summary, price_with_workbook, read_workbook

GENERATOR = np.random.default_rng(0)
ROWS = pd.DataFrame({"age": GENERATOR.integers(18, 80, 3000), "area": ["A", "B", "C"] * 1000})
ROWS["start"] = pd.date_range("2020-01-01", periods=3000, freq="12h").date
ROWS["year"] = [start.year for start in ROWS.start]
ROWS["y"] = GENERATOR.poisson(np.where(ROWS.age > 25, 1, 3) * 1.5 ** (ROWS.year - 2020))


@pytest.mark.skipif(not (shutil.which("soffice") or os.getenv("CI")), reason="needs LibreOffice")
def test_libreoffice_calculates_the_prices_on_both_sides_of_each_step(tmp_path):
    fit = fewround.fit(ROWS, "y ~ area + log(age) + I(age > 25) + I(age >= 60) + I(age == 40)")
    quotes = pd.DataFrame({"age": [24, 25, 26, 39, 40, 41, 59, 60, 61], "area": list("ABC") * 3})
    workbook = openpyxl.load_workbook(io.BytesIO(content := fit.render_workbook()))
    sheets = {name.split()[-1]: name for name in workbook.sheetnames}
    sheet = workbook.create_sheet("Quotes", 0)
    for age, area in quotes.itertuples(index=False):
        relativities = (
            f"VLOOKUP({age},'{sheets['age']}'!A2:B999,2,1)",
            f"""VLOOKUP("{area}",'{sheets["area"]}'!A2:B4,2,0)""",
        )
        sheet.append([f"=Tariff!B2*{'*'.join(relativities)}"])
    workbook.active = 0
    workbook.save(tmp_path / "quotes.xlsx")
    profile = f"-env:UserInstallation={(tmp_path / 'profile').as_uri()}"
    command = ["soffice", profile, "--headless", "--convert-to", "xlsx", "--outdir", "calculated"]
    subprocess.run([*command, "quotes.xlsx"], cwd=tmp_path, check=True, capture_output=True)
    calculated = openpyxl.load_workbook(tmp_path / "calculated/quotes.xlsx", data_only=True)
    prices = [row[0].value for row in calculated["Quotes"]]
    np.testing.assert_allclose(prices, fit.predict(quotes), get_summary(content)["Error bound"])


@pytest.mark.parametrize("response", ["y", "I(y * 0.4 ** (year - 2020))"])
def test_steep_trend_is_centred(response):
    fit = fewround.fit(ROWS, f"{response} ~ year(start)")
    inputs = pd.DataFrame({"(year(start)) - 2022": ROWS.year - 2022})
    np.testing.assert_allclose(
        price_with_workbook(fit.render_workbook(), inputs), fit.predict(ROWS)
    )


def test_base_beyond_the_range_of_a_float_is_refused():
    with pytest.raises(RefusalError, match="Centre each number"):
        fewround.fit(ROWS, "y ~ area:year(start)").render_workbook()


def test_summary_states_a_declared_scale():
    fit = fewround.fit(ROWS, "y ~ cut(age, [0, 40, 90])", column_types={"age": "number,scale=-1"})
    rule = "Round it to a multiple of 10, and a tie to the even multiple."
    assert ["Column", "age", rule] in read_workbook(fit.render_workbook())["Tariff"]


def test_lookup_in_the_key_of_an_offset_has_a_sheet():
    tables = {"zones": {"area": list("ABC"), "zone": ["city", "city", "rural"]}}
    offset = "log(lookup(lookup(area, zones.zone), {'city': 1.2, 'rural': 0.8}))"
    sheets = read_workbook(
        fewround.fit(ROWS, "y ~ 1", offset=offset, tables=tables).render_workbook()
    )
    assert sheets["2 zones zone"][1:] == [["A", "city"], ["B", "city"], ["C", "rural"]]


def test_filled_logarithm_is_an_exact_variable():
    rows = ROWS.assign(share=np.where(ROWS.area == "A", np.nan, (ROWS.age - 17) / 100))
    fit = fewround.fit(rows, "y ~ fillna(log(share), 0)")
    inputs = pd.DataFrame({"fillna(log(share), 0)": np.log(rows.share).fillna(0)})
    np.testing.assert_allclose(
        price_with_workbook(fit.render_workbook(), inputs), fit.predict(rows)
    )


@pytest.mark.parametrize("term", ["log(age)", "cut(age, [0, 40, 90])"])
def test_product_defines_a_named_term_of_each_fit(term):
    bands = "group(area, {'north': ['A']}, default='south')"
    frequency = fewround.fit(ROWS, "y ~ risk", terms={"risk": term})
    severity = fewround.fit(ROWS, "I(year / 1) ~ risk", family="gamma", terms={"risk": bands})
    rows = frequency.get_rating_tables(severity=severity)
    assert f"risk of severity stands for {bands}" in rows.note[rows.level_1 == "south"].item()


@pytest.mark.parametrize(
    ("term", "priced_ages", "note"),
    [
        ("age", [18, 79], "no price for age above this value"),
        ("log(age)", [18, 79], "no price for age above this value"),
        ("clip(age, 20, 70)", [1, 17, 18, 79, 79.5, 80, 120], "also for any age above this value"),
        ("minimum(age, 70)", [18, 79, 79.5, 80, 120], "also for any age above this value"),
        ("floor(age / 10)", [17, 18, 79, 79.5], "as far as 79.9999999999, and no price above that"),
    ],
)
def test_tables_have_no_other_price_beyond_a_curve(databases, term, priced_ages, note):
    fit = fewround.fit(ROWS, f"y ~ {term}")
    ages = np.array([1, 17, 18, 79, 79.5, 80, 120])
    expected = np.where(np.isin(ages, priced_ages), fit.predict({"age": ages}), np.nan)
    for database in databases:
        prices = database.predict_rows(fit.render_sql(decimals=6), pa.table({"age": ages}))
        np.testing.assert_allclose(prices, expected, 0.002)
    assert note in read_workbook(fit.render_workbook())["1 age"][-1][-1]
    assert note in fit.get_rating_tables(per_value=True).note.iloc[-1]
