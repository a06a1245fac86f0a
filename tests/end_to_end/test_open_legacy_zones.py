"""Known issues: INT96 timestamps in UTC that release 0.4.0 committed."""

import pyarrow as pa
import pytest

from fewround.protocol.schema import ColumnDefinition, ColumnType
from tests.datasets.test_schemas import History


@pytest.mark.xfail(strict=False, reason="UTC is restored as no zone")
def test_legacy_utc_column_gets_the_type_of_a_new_dataset(tmp_path):
    history = History(tmp_path)
    first, second = (pa.array([1], pa.timestamp("s", zone)) for zone in ("UTC", "Asia/Tokyo"))
    history.data.write_file("a", {"x": first}, flavor="spark")
    schema = history.commit().schema
    expected = schema["x"].type  # instants of another zone convert to it
    schema["x"] = ColumnDefinition(ColumnType("timestamp"))  # as 0.4.0 saved it
    history.data.write_file("b", {"x": second}, flavor="spark")
    assert history.commit().schema["x"].type == expected
