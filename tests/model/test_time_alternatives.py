"""A date is midnight as an alternative to a timestamp."""

import pandas as pd
import pytest

import fewround
from tests.support.expressions import evaluate_text


@pytest.mark.parametrize("zone", [None, "America/New_York", "Asia/Tokyo"])
@pytest.mark.parametrize("first", ["2024-05-01 12:00", None])
def test_null_timestamp_takes_local_midnight_of_a_date(zone, first):
    times = pd.to_datetime([first, None]).as_unit("us").tz_localize(zone)
    text = "fillna(x, date('2022-01-01'))"
    assert evaluate_text(f"year({text})", x=times) == [2024 if first else 2022, 2022]
    assert evaluate_text(f"{text} == '2022-01-01 00:00'", x=times) == [first is None, True]


@pytest.mark.parametrize("text", ["fillna(x, y)", "fillna(x, date(y))", "where(isnull(x), y, x)"])
def test_entirely_null_alternative_keeps_its_zone(text):
    local = pd.Series(pd.date_range("2022-01-01", periods=400, unit="us"))
    zoned = local.dt.tz_localize("Asia/Tokyo").where(local.index >= 200)
    frame = pd.DataFrame({"x": zoned, "y": local, "claims": local.index % 3})
    fit = fewround.fit(frame, f"claims ~ I(hash({text}) % 5)")
    assert list(fit.predict(frame[:200])) == pytest.approx(list(fit.predict(frame))[:200])
