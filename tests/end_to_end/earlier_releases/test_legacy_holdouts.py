"""A refit keeps the holdout that an earlier release hashed."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies
from tests.support.fixtures import convert_to_release

TIMES = pd.date_range("2030-01-01", periods=3000, freq="h", tz="Europe/Paris")
IDENTIFIERS = np.random.default_rng(2).integers(0, 2**64, 3000, dtype="uint64")


@pytest.mark.parametrize(
    ("operand", "written", "read"),
    [
        ("x", TIMES, TIMES.tz_convert(None)),
        ("fillna(x, 0)", IDENTIFIERS, IDENTIFIERS.astype(float)),
    ],
)
def test_refit_keeps_its_hashed_holdout(tmp_path, operand, written, read):
    frame, directory = create_policies(3000), tmp_path / "data/w0/claims"
    directory.mkdir(parents=True)
    frame.assign(x=written).to_parquet(
        directory / "a.parquet", use_deprecated_int96_timestamps=True
    )
    expected = fewround.fit(
        frame.assign(x=read), "claims ~ age", holdout=f"hash({operand}) % 3 == 0"
    )
    document = convert_to_release(expected.document, "0.3.0")
    document["manifest"]["dataset"] = "claims"
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        refit = cluster.client.refit(cluster.client.refit(fewround.Fit(document)))
    assert refit.result.row_count == expected.result.row_count
    assert refit.result.deviance == pytest.approx(expected.result.deviance)
