"""Predictions for numbers outside the range of the fitted rows."""

import json

import pytest

from fewround import Fit, RefusalError
from fewround.cli.main import main
from tests.support.fits import create_policies, fit_family

POLICIES = create_policies(3000)


@pytest.fixture(scope="module")
def fit():
    return Fit(fit_family(POLICIES, "poisson", "poly(age, 2) + density + clip(power, 5, 6)"))


def run_predict(fit, frame, directory, *options):
    fit.save(directory / "fit.json")
    frame.to_parquet(directory / "rows.parquet")
    paths = [str(directory / name) for name in ("fit.json", "rows.parquet", "scores.parquet")]
    return main(["predict", *paths[:2], "--output", paths[2], *options])


def test_rows_outside_the_fitted_range_are_counted(fit, tmp_path, capsys):
    frame = POLICIES.assign(power=99)
    frame.loc[[0, 1, 2], "age"] = [17, 90, 120]
    frame.loc[[2, 3], "density"] = 0.0
    assert run_predict(fit, frame, tmp_path, "--json") == 0
    summary = json.loads(capsys.readouterr().out)
    assert summary["extrapolated_row_counts"] == {"age": 3, "density": 2}
    assert summary["extrapolated_row_count"] == 4
    run_predict(fit, frame, tmp_path)
    assert "age: 3 rows outside the fitted range." in capsys.readouterr().out


def test_python_warns_of_rows_outside_the_fitted_range(fit, caplog):
    fit.predict(POLICIES)
    fit.predict(POLICIES[:2].assign(age=[50, 120]))
    assert caplog.messages == ["age: 1 row outside the fitted range."]


def test_fitted_rows_are_within_the_range(fit, tmp_path, capsys):
    run_predict(fit, POLICIES.astype({"density": "float32"}), tmp_path, "--json")
    assert json.loads(capsys.readouterr().out)["extrapolated_row_count"] == 0


def test_infinite_prediction_is_refused(fit, tmp_path):
    frame = POLICIES.copy()
    frame.loc[4, "density"] = 1e12
    with pytest.raises(RefusalError, match=r"1 of 3,000 rows, first in row 5\. Check density"):
        fit.predict(frame)
    assert run_predict(fit, frame, tmp_path) == 3
    assert not (tmp_path / "scores.parquet").exists()
