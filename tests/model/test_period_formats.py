"""The order of periods under a declared or an automatic format."""

import msgspec
import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

from fewround import RefusalError
from fewround.expressions.nodes import create_column
from fewround.model.design.design import Factor
from fewround.model.design.periods import bind_periods, map_later_periods
from fewround.model.formula.parser import parse_factor, parse_model
from fewround.protocol.specification import ModelSpecification

# The option of `period`, or None for no declaration, and consecutive periods.
CALENDARS = [
    (None, [2029, 2030, 2031, 2032]),
    (None, [2029.0, 2030.0, 2031.0, 2032.0]),
    (None, [203011, 203012, 203101, 203102]),
    (None, [203110, 203111, 203112, 203113]),
    (None, ["2030-11", "2030-12", "2031-01", "2031-02"]),
    (None, ["2030Q3", "2030Q4", "2031Q1", "2031Q2"]),
    (None, ["2030-H1", "2030-H2", "2031-H1", "2031-H2"]),
    (None, ["2030-W51", "2030-W52", "2031-W01", "2031-W02"]),
    (None, [20301230, 20301231, 20310101, 20310102]),
    (None, ["2030-12-31", "2030-12-31T12:00", "2031-01-01", "2031-01-01T12:00"]),
    (None, [20202021, 20212022, 20222023, 20232024]),
    (None, ["Nov 2030", "Dec 2030", "Jan 2031", "Feb 2031"]),
    (None, ["nov. 2030", "d\u00e9c. 2030", "janv. 2031", "mai 2031"]),
    (None, ["30DEC2030", "31DEC2030", "01JAN2031", "02JAN2031"]),
    ("cycle=12", [11, 12, 1, 2, 3]),
    ("cycle=12", ["8", "9", "10", "11", "12"]),
    ("cycle=12", ["November", "Dezember", "Januar", "Februar", "M\u00e4rz"]),
    ("cycle=12", [9, 12, 3, 6]),
    ("cycle=4", ["Q3", "Q4", "Q1", "Q2"]),
    ("cycle=53", [51, 52, 1, 2, 3]),
    ("cycle=53", ["W52", "W53", "W1", "W2"]),
    ("format='%W'", [51, 52, 0, 1, 2]),
    ("format='%m/%Y'", ["11/2030", "12/2030", "1/2031", "2/2031"]),
    ("format='Q%q %Y'", ["Q3 2030", "Q4 2030", "Q1 2031", "Q2 2031"]),
    ("format='Q%q%Y'", ["Q32030", "Q42030", "Q12031", "Q22031"]),
    ("format='%b-%y'", ["Nov-99", "Dec-99", "Jan-00", "Feb-00"]),
    ("format='%Y%m'", [203011, 203012, 20311, 20312]),
    ("format='%Y-W%V'", ["2031-W8", "2031-W9", "2031-W10", "2031-W11"]),
    ("format='%Y%n'", [2021011, 2021012, 2022001, 2022002]),
    ("format='%n'", [-2, -1, 0, 1]),
    ("format='%n'", [96, 97, 98, 99, 100]),
    ("format='%m%y'", [316, 616, 916, 317, 617]),
    ("format='%m%d'", ["0129", "0130", "0131", "0201"]),
    ("format='%m%d'", ["1230", "1231", "0101", "0102"]),
    ("format='%m%d'", ["0227", "0228", "0301", "0302"]),
    ("format='%j'", [364, 365, 1, 2]),
    ("format='%d%m'", [3001, 3101, 102, 202]),
]


def create_factor(option, labels, previous=None):
    component = parse_factor(f"period(month, {option})" if option else "month")
    levels = tuple(sorted(labels))
    factor = Factor(name="month", levels=levels, expression=create_column("month"))
    return bind_periods(factor, component.period, previous, component.first_period)


@pytest.mark.parametrize(("option", "labels"), CALENDARS)
def test_format_gives_the_order_of_any_window(option, labels):
    for start in range(len(labels) - 2):
        window = labels[start : start + 3]
        factor = create_factor(option, window)
        assert list(factor.periods) == window
        for label in labels[start + 3 :]:
            assert map_later_periods(factor, [label]) == {label: factor.levels.index(window[-1])}


@pytest.mark.parametrize(
    "labels",
    [
        [1, 2, 3],
        ["Jan", "Feb"],
        ["2031-8", "2031-9"],
        ["Jan-24", "Feb-24"],
        ["01/2031", "02/2031"],
        ["301230", "311230"],
        [916, 317],
        [2029, 2030, 9999],
        [2031.01, 2031.02],
        [True, False],
    ],
)
def test_other_labels_are_no_periods_whatever_the_name_of_the_column(labels):
    factor = create_factor(None, labels)
    assert (factor.periods, factor.period_formats) == ((), ())


def test_one_day_of_eleven_months_is_ordered():
    labels = [1500 + month for month in (10, 11, 12, *range(1, 9))]
    assert list(create_factor("format='%d%m'", labels).periods) == labels
    assert create_factor(None, labels).periods == ()


@pytest.mark.parametrize("cycle_length", [12, 52, 13])
def test_rolling_window_keeps_its_order_over_several_years(cycle_length):
    generator, window, factor = np.random.default_rng(cycle_length), [1, 2], None
    for _ in range(200):
        factor = create_factor(f"cycle={cycle_length}", window, factor)
        assert list(factor.periods) == window
        if len(window) == cycle_length or generator.random() < 0.2:
            window = window[1:] or window
        else:
            window = [*window, window[-1] % cycle_length + 1]


@pytest.mark.parametrize(
    ("option", "earlier", "label"),
    [("cycle=12", [11, 12], 10), ("format='%n'", [4, 6], 5), (None, [2030, 2031], 2029)],
)
def test_period_that_is_delivered_late_is_not_the_latest(option, earlier, label):
    factor = create_factor(option, [*earlier, label], create_factor(option, earlier))
    assert list(factor.periods) == sorted([*earlier, label])


def test_stated_beginning_holds_until_the_window_moves_on():
    factor = None
    for window in ([1, 12], [1, 12], [1, 2, 12], [2, 5, 12], [5, 12, 1], [12, 1, 2]):
        factor = create_factor("cycle=12, first=1", window, factor)
        assert list(factor.periods) == window


def test_newly_stated_beginning_replaces_the_saved_one():
    saved = replace(create_factor("cycle=12, first=8", [1, 8]), name="period(month, cycle=12)")
    assert saved.periods == (8, 1)
    assert create_factor("cycle=12, first=1", [1, 8], saved).periods == (1, 8)


def test_window_with_two_orders_has_none():
    assert create_factor("cycle=12", [1, 7]).periods == ()
    assert create_factor(None, ["Jan 2031", "January 2031"]).periods == ()


@pytest.mark.parametrize("label_type", [str, int])
@pytest.mark.parametrize(
    ("date_format", "frequencies"),
    [
        *((item, ["D", "W", "MS", "ME"]) for item in ("%d%m%y", "%d%m%Y", "%m%d%y", "%m%d%Y")),
        *((item, ["D", "W", "MS", "QE", "YE"]) for item in ("%y%m%d", "%Y%m%d", "%Y%j")),
        *((item, ["W"]) for item in ("%V%G", "%V%g", "%G%V", "%g%V", "%Y%W")),
        *((item, ["MS", "QE"]) for item in ("%m%Y", "%m%y", "%Y%m", "%y%m")),
    ],
)
def test_dates_of_digits_are_ordered_by_time(date_format, frequencies, label_type):
    generator = np.random.default_rng(0)
    for _ in range(30):
        start = pd.Timestamp(1995, 1, 1) + pd.Timedelta(days=generator.integers(14_000))
        count, frequency = generator.integers(3, 30), str(generator.choice(frequencies))
        dates = pd.date_range(start, periods=count, freq=frequency)
        earlier, *labels, later = (label_type(day.strftime(date_format)) for day in dates)
        factor = create_factor(f"format={date_format!r}", labels)
        assert list(factor.periods) == labels
        expected = {later: factor.levels.index(labels[-1])}
        assert map_later_periods(factor, [earlier, later]) == expected


def test_format_is_not_chosen_again():
    previous = create_factor(None, ["2031-01", "unknown"])
    assert create_factor(None, ["2031-01", "2031-02"], previous).period_formats == ()


def test_label_of_null_rows_is_no_period():
    factor = msgspec.structs.replace(create_factor(None, [1, 2, 99]), missing_label=99)
    assert bind_periods(factor, parse_factor("period(x, format='%n')").period, None).periods == (
        1,
        2,
    )


def test_bands_are_periods_in_their_order():
    component = parse_factor("period(cut(x, [0, 5, 10, 15]), format='%n')")
    factor = Factor(name="x", levels=("(0, 5]", "(5, 10]"), expression=component.expression)
    factor = bind_periods(factor, component.period, None)
    assert map_later_periods(factor, ["(10, 15]"]) == {"(10, 15]": 1}


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        ("period(x)", "either format"),
        ("period(x, format='%m', cycle=12)", "either format"),
        ("period(x, format='MMYY')", "one to six of"),
        ("period(x, format='%Z')", "one to six of"),
        ("period(x, format='%n%n%n%n')", "must stand alone"),
        ("period(x, cycle=12, first=13)", "first=13 does not match"),
        ("period(x, format='%Y%m', first=203001)", "only to a cycle"),
        ("period(x, cycle=1.5)", "whole number"),
        ("period(x, cycle='12')", "expected a number"),
        ("I(period(x, cycle=12) + 1)", "whole factor"),
        ("I(period(x, cycle=12) < period(z, cycle=4))", "the same order"),
    ],
)
def test_invalid_declaration_is_refused(text, problem):
    with pytest.raises(RefusalError, match=problem):
        parse_model(ModelSpecification(formula=f"y ~ {text}"))
