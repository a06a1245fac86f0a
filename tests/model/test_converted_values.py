"""Known issues: an export has converted a value into another valid one.

journal/unobservable-values.md has both histories.
"""

from contextlib import suppress
from datetime import UTC, date, datetime

import numpy as np
import pytest

import fewround
from fewround.errors import RefusalError

# By fault: the original and the exported value, another level, and the term.
CONVERSIONS = {
    "widened_float32": (20240101, float(np.float32(20240101)), 20240100, "C(x)"),
    "utc_midnight": (
        datetime(2024, 2, 1, tzinfo=UTC),
        date(2024, 2, 1),
        datetime(2024, 2, 2, tzinfo=UTC),
        "I(month(x))",
    ),
    "dropped_collation": ("north", "NORTH", "south", "C(x, fallback='south')"),
    "dropped_calendar": (date(1499, 12, 25), date(1500, 1, 3), date(1500, 6, 1), "I(year(x))"),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the exported value is valid too")
@pytest.mark.parametrize("fault", CONVERSIONS)
def test_converted_value_has_the_price_of_its_original_or_none(fault):
    original, exported, other, term = CONVERSIONS[fault]
    column_types = {"x": "timestamp:America/New_York"} if fault == "utc_midnight" else {}
    rows = {"x": [original, other] * 50, "y": [1, 3] * 50}
    fit = fewround.fit(rows, f"y ~ {term}", column_types=column_types)
    with suppress(RefusalError):
        assert list(fit.predict({"x": [exported]})) == pytest.approx([1], rel=0.01)
