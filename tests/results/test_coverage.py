"""`predict` counts or refuses each row whose price comes from a default or an extrapolation."""

import json

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from fewround.cli.main import main

BANDS = ["1-2", "3-5", "10115", "1E5", "15+"]
ROWS = pd.DataFrame({"band": BANDS * 40, "age": np.arange(200) % 61 + 18, "y": np.arange(200) % 7})
TABLES = {"bands": {"band": BANDS, "factor": [1.4, 1.2, 1.1, 0.9, 0.8]}}
OFFSET = "log(lookup(band, bands.factor, default=1))"


def run_predict(fit, rows, directory):
    fit.save(directory / "fit.json")
    rows.to_csv(directory / "in.csv", index=False)
    paths = [str(directory / name) for name in ("fit.json", "in.csv", "out.csv")]
    return main(["predict", *paths[:2], "--output", paths[2], "--json"])


def test_summary_counts_defaults_and_the_rows_of_inner_fits(tmp_path, capsys):
    formula = "y ~ C(band, fallback='15+') + log(age)"
    inner = fewround.fit(ROWS, formula, offset=OFFSET, tables=TABLES)
    formula = "y ~ age + lookup(band, {'1-2': 2, '3-5': 3}, default=1)"
    outer = fewround.fit(ROWS, formula, offset="log(predict(base))", models={"base": inner})
    quotes = pd.DataFrame({"band": ["new", "new", "1-2", "15+"], "age": [2, 30, 30, 30]})
    assert run_predict(outer, quotes, tmp_path) == 0
    summary = json.loads(capsys.readouterr().out)
    assert summary["fallback_row_counts"] == {"C(band, fallback='15+') in predict(base)": 2}
    defaults = {"lookup(band)": 3, "lookup(band, bands) in predict(base)": 2}
    assert summary["default_row_counts"] == defaults
    assert summary["extrapolated_row_counts"] == {"age": 1, "age in predict(base)": 1}
    assert summary["extrapolated_row_count"] == 1


@pytest.mark.parametrize("cell", ["2-Jan", "05. Mrz", "01-févr", "10,115", "1.00E+05"])
def test_converted_cell_takes_no_default(cell, tmp_path, capsys):
    fit = fewround.fit(ROWS, "y ~ 1", offset=OFFSET, tables=TABLES)
    assert run_predict(fit, pd.DataFrame({"id": [1, 2], "band": ["15+", cell]}), tmp_path) == 3
    assert "may be the label" in capsys.readouterr().err


@pytest.mark.parametrize("key", ["01. Feb", "01-févr", "Mai 40"])
def test_converted_key_is_refused_in_each_language(key, tmp_path):
    (path := tmp_path / "bands.csv").write_text(f"band,factor\n15+,1\n{key},2\n")
    with pytest.raises(RefusalError, match="a spreadsheet has probably made the key"):
        fewround.fit(ROWS, "y ~ 1", offset=OFFSET, tables={"bands": path})


@pytest.mark.parametrize("months", [[1, 8], [1, 9], [1, 2, 5]])
def test_month_in_one_of_several_gaps_is_no_later_period(months):
    rows = pd.DataFrame({"month": months * 20, "y": np.arange(20 * len(months)) % 7})
    with pytest.raises(RefusalError, match=r"period\(month, cycle=12, first=1\)"):
        fewround.fit(rows, "y ~ period(month, cycle=12)").predict({"month": [3]})
    fit = fewround.fit(rows, "y ~ period(month, cycle=12, first=1)")
    assert fit.predict({"month": [10]})[0] == fit.predict({"month": months[-1:]})[0]
    with pytest.raises(RefusalError):
        fit.predict({"month": [3]})
