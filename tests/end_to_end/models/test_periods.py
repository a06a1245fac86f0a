"""Periods on a cluster: nights of a fit of release 0.5.0, and a partition column of months."""

import json
from pathlib import Path

import pandas as pd
import pytest

import fewround
from tests.fixtures.record_inferences import create_period_rows
from tests.support.cluster import run_cluster

RECORDS = json.loads((Path(__file__).parents[2] / "fixtures/inferences-0.5.0.json").read_bytes())


def test_nights_of_an_earlier_fit_add_months_and_leave_its_file(tmp_path):
    """The fit has `C(month)` with the months 11, 12 and 1, and its dataset is named `frame`."""
    (directory := tmp_path / "data/w0/frame").mkdir(parents=True)
    content, months = json.dumps(RECORDS["periods"][0]["fit"]), [11, 12, 1]
    (tmp_path / "1.json").write_text(content)
    create_period_rows("month", months).to_parquet(directory / "1.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        for month in (2, 3, 4):
            pd.DataFrame({"month": month, "y": [month, 9]}).to_parquet(
                directory / f"{month}.parquet"
            )
            previous, output = (tmp_path / f"{number}.json" for number in (month - 1, month))
            cluster.run_command("refit", previous, "--commit", "--output", output)
            fit, months = fewround.Fit.load(output), [*months, month]
            assert fit.result.design["factors"][0]["periods"] == months
            prices = fit.predict({"month": [month, month + 1]})
            assert list(prices) == pytest.approx([(month + 9) / 2] * 2, rel=0.01)
    assert (tmp_path / "1.json").read_text() == content


def test_ordered_partition_of_digits_is_compared_once_its_order_is_declared(tmp_path):
    months = pd.Categorical(["11", "12", "01"], ["11", "12", "01"], ordered=True)
    rows = pd.DataFrame({"month": months, "y": [1, 2, 3]})
    rows.to_parquet(tmp_path / "data/w0/claims", partition_cols=["month"], index=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:

        def count_rows(where):
            return cluster.client.fit("claims", "y ~ 1", where=where).nobs

        with pytest.raises(fewround.RefusalError, match="--column-type"):
            count_rows("month >= '12'")
        assert count_rows("period(month, cycle=12) >= '12'") == 1
        cluster.run_command("dataset", "commit", "claims", "--column-type", "month=11<12<01")
        assert count_rows("month >= '12'") == 2
