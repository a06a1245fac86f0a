"""`predict` of a CSV file whose labels a spreadsheet has saved as numbers or dates."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.cluster import run_command

CODES = ["01", "06", "13", "75"]
DATES = ["2024-01-01", "2024-02-01", "2024-03-01", "2024-11-25"]
MONTHS = ["2024-01", "2024-02", "2024-07", "2024-11"]


def score_cells(directory, labels, term, cells, *options, exit_code=0):
    """Fit `term` to `labels` and score `cells`. Unless they are refused, they equal `labels`."""
    frame = pd.DataFrame({"x": labels * 50, "claims": [1, 3, 7, 2] * 50})
    fit = fewround.fit(frame, f"claims ~ {term}")
    fit.save(directory / "fit.json")
    pd.DataFrame({"x": cells, "note": "a"}).to_csv(directory / "input.csv", index=False)
    paths = [directory / "fit.json", directory / "input.csv", "--output", directory / "output.csv"]
    process = run_command("predict", *paths, *options, exit_code=exit_code)
    if exit_code == 0:
        actual = pd.read_csv(directory / "output.csv").iloc[:, -1]
        np.testing.assert_allclose(actual, fit.predict(frame[: len(cells)]))
    return process.stdout + process.stderr


@pytest.mark.parametrize(
    "term", ["I(x in ['2024-02-01', '2024-03-01'])", "I(x == '2024-02-01')", "I(x >= '2024-03-01')"]
)
@pytest.mark.parametrize("date_format", ["%d.%m.%Y", "%d-%b-%y", "%m/%d/%Y", "%Y-%m-%d %H:%M:%S"])
def test_dates_match_iso_text_in_any_notation(tmp_path, term, date_format):
    score_cells(tmp_path, DATES, term, pd.to_datetime(DATES).strftime(date_format))


@pytest.mark.parametrize("option", ["%d%m%Y", "x=%d%m%Y"])
def test_date_format_applies_to_a_column_of_iso_text(tmp_path, option):
    cells = pd.to_datetime(DATES).strftime("%d%m%Y")
    score_cells(tmp_path, DATES, "I(x == '2024-02-01')", cells, "--date-format", option)


@pytest.mark.parametrize(
    ("labels", "term", "cells", "label"),
    [
        (CODES, "group(x, {'South': ['01', '06']}, default='Other')", [1, 6, 13, 75], "01"),
        (CODES, "C(x, fallback='75')", [1, 6, 13, 75], "01"),
        (CODES, "I(x == '13')", [1.0, 6.0, 13.0, 75.0], "13"),
        (MONTHS, "I(x == '2024-02')", ["Jan-24", "Feb-24"], "2024-02"),
        (MONTHS, "I(x == '2024-02')", ["01.01.2024", "01.02.2024"], "2024-02"),
        (["01.02.2024", *DATES[1:]], "I(x == '01.02.2024')", ["1-Feb-24"], "01.02.2024"),
    ],
)
def test_cell_with_the_value_of_an_absent_label_is_refused(tmp_path, labels, term, cells, label):
    assert f"may be the label {label!r}" in score_cells(tmp_path, labels, term, cells, exit_code=3)


@pytest.mark.parametrize(
    ("labels", "row_count", "options"),
    [
        (["1", "2", "3", "01"], 4, []),
        (["1", "2", "3", "01"], 3, ["--text", "x"]),
        (["02/01/2024", "a", "b", "01/02/2024"], 3, []),
        (["unknown", *DATES[1:]], 4, []),
        (["12345678901234567891", "a", "b", "12345678901234567890"], 3, []),
    ],
)
def test_other_labels_stay_distinct(tmp_path, labels, row_count, options):
    score_cells(tmp_path, labels, f"I(x == {labels[-1]!r})", labels[:row_count], *options)


@pytest.mark.parametrize(
    "cell",
    [
        "Jan-24",
        "Jan 2024",
        "11/2024",
        "2024-1",
        "2024/01",
        "Feb 1, 2024",
        "202401",
        "24-Jan",
        "2024-Jan",
        "2024M1",
    ],
)
def test_months_that_code_points_misorder_are_refused(tmp_path, cell):
    message = score_cells(tmp_path, MONTHS, "I(x >= '2024-07')", [cell], exit_code=3)
    assert "period(x, format='%Y-%m')" in message


@pytest.mark.parametrize(
    "labels",
    [
        MONTHS,
        ["2024/01", "2024/02", "2024/07", "unknown"],
        ["2009-10", "2011-12", "2012-13", "2013-14"],
        ["DEC10", "A", "M", "MAR11"],
    ],
)
def test_sortable_months_and_codes_are_ordered_as_text(tmp_path, labels):
    score_cells(tmp_path, labels, f"I(code_points(x) >= {labels[2]!r})", labels)


@pytest.mark.parametrize(
    ("labels", "term"),
    [
        ([f"{x} 00:00:00" for x in DATES], "I(x >= '2024-03-01') + I(hash(x) % 1000)"),
        ([f"{x} 10:00:00" for x in DATES[:3]] + ["0000-00-00"], "I(x == '0000-00-00')"),
        (["01/02/2024", "02/02/2024", "03/02/2024", "9999-12-31"], "I(x == '9999-12-31')"),
        (["01067", "9999", "10115", "80331"], "I(code_points(x) < '10000')"),
    ],
)
@pytest.mark.parametrize("row_count", [3, 4])
def test_unchanged_text_stays_text(tmp_path, labels, term, row_count):
    score_cells(tmp_path, labels, term, labels[:row_count])


def test_ordered_code_without_its_leading_zero_is_refused(tmp_path):
    labels = ["01067", "09111", "10115", "80331"]
    message = score_cells(
        tmp_path, labels, "I(code_points(x) < '10000')", [1067, 10115], exit_code=3
    )
    assert "may be the label '01067'" in message
