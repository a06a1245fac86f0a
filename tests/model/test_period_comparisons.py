"""`<` and `>` on text need an order: a period's format, a column's order, or code points."""

import re

import pandas as pd
import pytest

import fewround
from tests.support.expressions import evaluate_text


def count_rows(labels, where):
    return fewround.describe(pd.DataFrame({"x": labels}), where=where)["row_count"]


@pytest.mark.parametrize(
    "labels",
    [
        ["2023", "2024", "2025"],
        ["2024-07", "2024-10", "2025-01"],
        ["2024Q3", "2024Q4", "2025Q1"],
        ["202409", "202452", "202501"],
        ["Nov 2024", "Dec 2024", "Jan 2025"],
        ["30DEC2024", "31DEC2024", "01JAN2025"],
    ],
)
def test_automatic_periods_are_compared_in_time(labels):
    assert count_rows(labels, f"x >= {labels[1]!r}") == 2
    assert count_rows(labels, "x < '2025'") == 2


@pytest.mark.parametrize(
    ("labels", "period_format"),
    [
        (["2024M7", "2024M10"], "%YM%m"),
        (["2024-W9", "2024-W10"], "%Y-W%V"),
        (["2024.7", "2024.10"], "%Y.%m"),
        (["07/24", "01/25"], "%m/%y"),
        (["07-2024", "01-2025"], "%m-%Y"),
        (["Q3 2024", "Q1 2025"], "Q%q %Y"),
        (["Q3-24", "Q1-25"], "Q%q-%y"),
        (["H2 2024", "H1 2025"], "H%q %Y"),
        (["Dec-99", "Dec-00"], "%b-%y"),
        (["31/12/2024", "01/01/2025"], "%d/%m/%Y"),
    ],
)
def test_other_periods_are_refused_until_their_format_is_declared(labels, period_format):
    call = f"period(x, format={period_format!r})"
    with pytest.raises(fewround.RefusalError, match=re.escape(call)):
        count_rows(labels, f"x >= {labels[0]!r}")
    assert count_rows(labels, f"{call} >= {labels[0]!r}") == 2
    assert count_rows(labels, f"{labels[0]!r} < {call} <= {labels[1]!r}") == 1


def test_other_text_is_refused_until_its_order_is_declared():
    with pytest.raises(fewround.RefusalError, match=re.escape("code_points(x)")):
        count_rows(["low", "medium", "high"], "x >= 'low'")
    assert count_rows(["low", "medium", "high"], "code_points(x) >= 'low'") == 2
    assert count_rows(["2024M7", "2024M10"], "code_points(x) >= '2024M7'") == 1


def test_declaration_overrides_the_order_of_a_column():
    labels = pd.Categorical(["2024M8", "2024M9"], ordered=True)
    with pytest.raises(fewround.RefusalError, match=re.escape("period(x, format='%YM%m')")):
        count_rows(labels, "x < '2024M10'")
    assert count_rows(labels, "period(x, format='%YM%m') < '2024M10'") == 2
    assert count_rows(labels, "code_points(x) < '2024M9'") == 1


def test_numbers_and_two_columns_are_compared_as_periods():
    dates = [311230, 10131, 20131]
    assert evaluate_text("period(x, format='%d%m%y') > 10131", x=dates) == [0, 0, 1]
    assert evaluate_text("period(x, cycle=12) < 'Mar'", x=["01", "03", "12"]) == [1, 0, 0]
    text = "period(x, format='%YM%m') < z"
    assert evaluate_text(text, x=["2024M9", "2024M10"], z=["2024M10", "2024M9"]) == [1, 0]


def test_placeholder_is_compared_as_a_null():
    labels, call = ["07/24", "01/25", "unknown"], "period(x, format='%m/%y'{}) >= '12/24'"
    with pytest.raises(fewround.RefusalError, match=re.escape("placeholders=['unknown']")):
        count_rows(labels, call.format(""))
    condition = call.format(", placeholders=['unknown']")
    with pytest.raises(fewround.RefusalError, match="placeholder"):
        count_rows(labels, condition)
    assert count_rows(labels, f"x != 'unknown' and {condition}") == 1


def test_saved_fit_compares_a_later_period():
    rows = {"x": ["2024M8", "2024M9"], "y": [1, 3]}
    fit = fewround.fit(rows, "y ~ I(period(x, format='%YM%m') >= '2024M9')")
    assert list(fit.predict({"x": ["2024M10", "2023M12"]})) == pytest.approx([3, 1], rel=0.01)


def test_cycle_is_compared_by_position_whatever_the_other_rows():
    for labels in ([11, 12, 1], [11, 12], list(range(1, 13))):
        assert count_rows(labels, "period(x, cycle=12) >= 'Nov'") == 2
    assert count_rows(["30.11", "01.01"], "period(x, format='%d.%m') < '01.07'") == 1
