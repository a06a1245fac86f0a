"""Rows with every kind of column, and independent readers of the exports of their fits."""

import io
import itertools
import math
from datetime import date, timedelta

import numpy as np
import openpyxl
import pandas as pd
import pyarrow as pa
from openpyxl.utils.escape import unescape
from scipy.special import ndtr

from fewround import RefusalError
from fewround.results.scoring import Scorer

HOSTILE_LABELS = [
    *("O'Brien", '"; DROP TABLE policies; --', "a\\", "\\' OR 1=1 --", "two\nlines", "s9.x"),
    *("=1+1", "+41", "@SUM(A1)", "007", "1-2", "TRUE", "http://a.test", "<r>x</r>", "{=A1}"),
    *(" padded ", "Zürich", "東京", "%s ? $1 :x"),
]
HOSTILE_NAME = 'it\'s a "name"\n--'


def create_table(row_count=1500, seed=0):
    generator = np.random.default_rng(seed)

    def draw(values):
        return [values[index] for index in generator.integers(0, len(values), row_count)]

    starts = [date(2023, 11, 1) + timedelta(x) for x in draw(range(120))]
    seconds = 1_703_980_800 + generator.integers(0, 2 * 86_400, row_count)  # around a new year
    return pa.table(
        {
            "claims": generator.poisson(1.5, row_count),
            "margin": generator.normal(5, 1, row_count),
            "has_claim": generator.integers(0, 2, row_count),
            "years": generator.uniform(0.1, 1, row_count),
            "id": generator.integers(2**62, 2**63, row_count),
            "fleet": draw([2**60 + 1, 2**60 + 2, 5]),
            "age": generator.integers(18, 90, row_count),
            "n": generator.integers(1, 8, row_count),
            "x": generator.uniform(0.5, 30, row_count),
            "share": pa.array(draw([0.1, 0.2, 0.3, 0.35, 0.7]), pa.float32()),
            "score": draw([1.5, 2.0, 7.25, None]),
            "area": draw(list("ABCD")),
            "fuel": draw(["diesel", "petrol", None]),
            HOSTILE_NAME: draw(HOSTILE_LABELS),
            "risk": pa.array(
                pd.Categorical(draw(["low", "mid", "high"]), ["low", "mid", "high"], True)
            ),
            "is_new": draw([True, False]),
            "start": starts,
            "end": [
                start + timedelta(x) for start, x in zip(starts, draw(range(400)), strict=True)
            ],
            "start_text": [start.isoformat() for start in starts],
            "day": draw([date(2024, 1, 1), date(2024, 1, 2), date(2024, 1, 5)]),
            "quoted_at": pa.array(seconds * 10**6, pa.timestamp("us", "Europe/Paris")),
            "sold_at": pa.array(seconds * 10**6, pa.timestamp("us", "-03:30")),
            "logged_at": pa.array(seconds * 10**6 + 500_000, pa.timestamp("us")),
            "month": draw(["2023-11", "2023-12", "2024-01"]),
            "month_code": draw([202311, 202312, 202401]),
            "month_name": draw(["Nov 2023", "Dec 2023", "Jan 2024"]),
            "month_number": draw([11, 12, 1, 999]),
            "renewal": draw(["11/23", "12/23", "01/24"]),
        }
    )


def vary_rows(table, variations, row_count=12):
    """Return the first rows of `table`, and then two rows with each value of `variations`."""
    parts = [table.slice(0, row_count)]
    for name, values in variations.items():
        for value in values:
            rows, field = table.slice(2 * len(parts), 2), table.field(name)
            column = pa.array([value] * 2, field.type)
            parts.append(rows.set_column(table.column_names.index(name), field, column))
    return pa.concat_tables(parts)


def predict_each_row(fit, table):
    """Return NaN for each row that `predict` refuses."""
    scorer = Scorer(fit.result)

    def predict_row(index):
        try:
            return scorer.predict_table(table.take([index]))[0]
        except RefusalError:
            return math.nan

    return np.array([predict_row(index) for index in range(len(table))])


def read_workbook(content):
    """Return the rows of each sheet. No cell may be a formula, a link or a date."""
    sheets = {}
    for sheet in openpyxl.load_workbook(io.BytesIO(content)):
        cells = list(sheet.iter_rows())
        assert all(x.data_type in "sn" and not x.hyperlink for row in cells for x in row)
        sheets[sheet.title] = [
            [unescape(x.value) if x.data_type == "s" else x.value for x in row] for row in cells
        ]
    return sheets


def get_summary(content):
    return {row[0]: row[1] for row in read_workbook(content)["Tariff"]}


def price_with_workbook(content, inputs):
    """Follow the rules of the summary. `inputs` has each row's value of each name in a header."""
    sheets = read_workbook(content)
    summary = {row[0]: row[1] for row in sheets.pop("Tariff")}
    link = summary["Link"]
    predictor = np.full(len(inputs), float(summary["Base"]))
    predictor = predictor if link in ("identity", "probit") else np.log(predictor)
    for header, *rows in (sheet for sheet in sheets.values() if sheet[0][-1] == "note"):
        names = [name for name in header[:-2] if name != "variable"]
        convert = math.log if header[-2] == "relativity" else float
        entries = {tuple(row[: len(names)]): convert(row[-2]) for row in rows}
        axes = [_create_axis(name, index, rows, inputs) for index, name in enumerate(names)]
        effects = np.zeros(len(inputs))
        for row_index in range(len(inputs)):
            for corners in itertools.product(*(axis[row_index] for axis in axes)):
                keys, weights = zip(*corners, strict=True) if corners else ((), ())
                effects[row_index] += math.prod(weights) * entries[keys]
        predictor += effects * (inputs[rows[0][-3]].to_numpy(float) if "variable" in header else 1)
    if summary["Exposure"]:
        predictor += np.log(inputs[summary["Exposure"]].to_numpy())
    return {
        "identity": lambda x: x,
        "log": np.exp,
        "logit": lambda x: 1 / (1 + np.exp(-x)),
        "cloglog": lambda x: -np.expm1(-np.exp(x)),
        "probit": ndtr,
    }[link](predictor)


def _create_axis(name, index, rows, inputs):
    """Return the keys and the weights of each input row."""
    keys = list(dict.fromkeys(row[index] for row in rows))
    notes = {row[index]: row[-1] or "" for row in rows}
    numbers = sorted(key for key in keys if not isinstance(key, str))

    def find_special_key(phrase):
        pattern = f"{phrase} of {name}" if len(rows[0]) > 3 else phrase
        return next(key for key in keys if pattern in notes[key])

    def locate_value(value):
        if pd.isna(value):
            return [(find_special_key("for null values"), 1)]
        if value in notes:
            return [(value, 1)]
        if isinstance(value, str):
            return [(find_special_key("for unlisted levels"), 1)]
        position = float(np.interp(value, numbers, range(len(numbers))))
        lower = min(int(position), len(numbers) - 2)
        return [(numbers[lower], lower + 1 - position), (numbers[lower + 1], position - lower)]

    return [locate_value(value) for value in inputs[name].tolist()]
