"""A rate change compares both fits on the same rows, also after a column's zone has changed."""

import pandas as pd
import pytest

from tests.support.fits import create_policies
from tests.support.refit_limits import compute_rms_change, fit_claims, get_limits, run_night

WHERE = "date(time) >= '2024-01-20' and date(time) < '2024-02-10'"
TIMES = pd.date_range("2024-01-01", periods=15_000, freq="5min", tz="UTC")
OLD = create_policies(len(TIMES)).assign(time=TIMES)
LOCAL = OLD.assign(time=TIMES.tz_convert("Asia/Tokyo"))  # `WHERE` selects as many other rows


def update_model(terms):
    previous = fit_claims(terms, OLD, where=WHERE)
    model = {"formula": f"claims ~ {terms} + fuel", "exposure": "exposure", "where": WHERE}
    return previous, run_night(previous, {}, model=model, old=LOCAL)


def test_column_of_the_condition_has_its_new_zone_in_both_fits():
    previous, document = update_model("area")
    rows = LOCAL.set_index("time", drop=False)["2024-01-20":"2024-02-09"]
    value = get_limits(document)["rms_rate_change"]["value"]
    assert value == pytest.approx(compute_rms_change(previous, document, rows), rel=1e-6)


def test_fits_that_select_different_rows_have_no_rate_change():
    limit = get_limits(update_model("area + month(time)")[1])["rms_rate_change"]
    assert (limit.get("value"), limit["status"]) == (None, "broken")
