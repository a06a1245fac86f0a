"""Known issues: subtotals with an empty label at the end of a CSV file."""

import numpy as np
import pandas as pd
import pytest

from tests.support.cluster import run_command


@pytest.mark.xfail(strict=False, reason="An exact sum of skewed counts is attributed to chance")
def test_trailing_subtotals_are_refused(tmp_path):
    generator = np.random.default_rng(1)
    states = np.repeat([f"S{index}" for index in range(50)], 2)
    exposure = np.repeat(generator.lognormal(6, 1.2, 50), 2) * generator.lognormal(0, 0.5, 100)
    rows = pd.DataFrame({"state": states, "cover": ["basic", "full"] * 50, "exposure": exposure})
    rows["claims"] = generator.poisson(0.08 * exposure)
    table = pd.concat([rows, rows.groupby("state", as_index=False)[["exposure", "claims"]].sum()])
    table = table.assign(year=2024, frequency=table["claims"] / table["exposure"])
    table.round({"exposure": 2, "frequency": 4}).to_csv(tmp_path / "claims.csv", index=False)
    run_command("partition", tmp_path / "claims.csv", tmp_path / "data", exit_code=3)
