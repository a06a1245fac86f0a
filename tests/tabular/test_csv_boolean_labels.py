"""A boolean that the fit has as text, as from a partition directory, in another case in CSV."""

import pandas as pd
import pytest

import fewround
from tests.support.cluster import run_command


@pytest.mark.parametrize(
    ("term", "cell", "exit_code"),
    [
        ("C(flag, fallback='false')", "TRUE", 0),
        ("I(flag == 'true')", "TRUE", 3),
        ("I(flag == 'true')", "true", 0),
    ],
)
def test_true_is_not_scored_as_false(tmp_path, term, cell, exit_code):
    fit = fewround.fit({"flag": ["false", "true"] * 50, "y": [1, 3] * 50}, f"y ~ {term}")
    fit.save(tmp_path / "fit.json")
    (tmp_path / "in.csv").write_text(f"id,flag\n1,FALSE\n2,{cell}\n")
    arguments = "predict", "fit.json", "in.csv", "--output", "out.csv"
    run_command(*arguments, cwd=tmp_path, exit_code=exit_code)
    if not exit_code:
        predictions = pd.read_csv(tmp_path / "out.csv")["prediction"]
        assert list(predictions) == pytest.approx([1, 3], rel=0.01)
