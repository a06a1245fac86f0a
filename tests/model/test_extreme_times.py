"""Times far in the future, and infinite ones."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest

from tests.support.designs import create_table, get_refusal
from tests.support.expressions import evaluate_text

INFINITE_TYPES = [
    pa.date32(),
    *(pa.timestamp(unit, zone) for unit in ("ms", "us", "ns") for zone in (None, "Europe/Paris")),
]


@pytest.mark.parametrize("name", ["Europe/Paris", "America/Santiago", "Australia/Lord_Howe"])
@pytest.mark.parametrize("year", [2, 1911, 2024, 2040, 2770, 9998])
def test_local_dates_equal_those_of_zoneinfo(name, year):
    instants = [datetime(year, 1, 1, tzinfo=UTC) + timedelta(minutes=30 * n) for n in range(17_520)]
    days = [
        (x.astimezone(ZoneInfo(name)).date() - datetime(1970, 1, 1).date()).days for x in instants
    ]
    assert evaluate_text("date(x)", x=pa.array(instants, pa.timestamp("us", name))) == days


@pytest.mark.parametrize(
    ("local_time", "utc_time"),
    [
        ("2040-07-01 00:00", "2040-06-30 22:00"),
        ("2040-03-25 01:59", "2040-03-25 00:59"),
        ("2040-03-25 02:30", "2040-03-25 01:00"),  # skipped
        ("2040-10-28 02:30", "2040-10-28 00:30"),  # repeated
        ("2040-10-28 03:00", "2040-10-28 02:00"),
    ],
)
def test_local_time_is_its_instant(local_time, utc_time):
    times = pa.array([datetime.fromisoformat(f"{utc_time}Z")], pa.timestamp("us", "Europe/Paris"))
    assert evaluate_text(f"x == '{local_time}'", x=times) == [1]


@pytest.mark.parametrize("arrow_type", INFINITE_TYPES, ids=str)
def test_infinite_time_compares_but_is_no_number(arrow_type):
    maximum = 2 ** (arrow_type.bit_width - 1) - 1
    times = pa.array([-maximum, 0, maximum], arrow_type)
    for text in ("x > '9999-12-31'", "date(x) > '9999-12-31'", "year(x) > 9999"):
        assert evaluate_text(text, x=times) == [0, 0, 1]
    assert evaluate_text("x < '0001-01-02'", x=times) == [1, 0, 0]
    assert evaluate_text("date(x) - date('1970-01-01')", x=times) == [-np.inf, 0, np.inf]
    for term in ("I(x - date('2024-01-01'))", "year(x)", "C(year(x))"):
        assert "infinite" in str(get_refusal(f"y ~ {term}", create_table(x=times)))
    assert "undefined" in str(get_refusal("y ~ C(month(x))", create_table(x=times)))
