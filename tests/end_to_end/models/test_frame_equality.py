"""A cluster gives the fit of a data frame, for models drawn from the table of combinations."""

import pandas as pd
import pytest

import fewround
from tests.support.cluster import run_cluster
from tests.support.combinations import create_rows
from tests.support.drawn_models import assert_same_fit, draw_supported_models

ROWS = create_rows(6000).sort_values(["fuel", "age"])
ROWS["area"] = pd.Categorical(ROWS.area, list("DBAC"), ordered=True)


def test_frame_equals_cluster(tmp_path):
    files = {"north/policies/a": ROWS[:300], "south/policies/b": ROWS[300:2500]}
    for name, rows in (files | {"south/policies/c": ROWS[2500:]}).items():
        (path := tmp_path / "data" / f"{name}.parquet").parent.mkdir(parents=True, exist_ok=True)
        rows.to_parquet(path, index=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        for model in draw_supported_models():
            fit = cluster.client.fit("policies", model.formula, **model.options)
            expected = fewround.fit(ROWS, model.formula, **model.options)
            assert_same_fit(fit, expected)
            assert fit.verify(cluster.client.recompute(fit)) == []
            evaluations = cluster.client.evaluate(fit), fewround.evaluate(expected, ROWS)
            for name in ("row_count", "actual", "expected", "deviance"):
                assert evaluations[0][name] == pytest.approx(evaluations[1][name], rel=3e-3), name
