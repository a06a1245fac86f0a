"""`predict` gives a CSV file's rows the prices of the same rows in a frame, or refuses the file."""

import json

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.cli.main import main


@pytest.fixture
def run_predict(tmp_path, monkeypatch, capsys):
    """A function that returns the command's summary, or its refusal."""
    monkeypatch.chdir(tmp_path)

    def run_command(fit, source, output, *options, exit_code=0):
        fit.save("fit.json")
        words = ["predict", "fit.json", source, "--output", output, "--column", output, *options]
        assert main([*words, *([] if exit_code else ["--json"])]) == exit_code, capsys.readouterr()
        captured = capsys.readouterr()
        return captured.err if exit_code else json.loads(captured.out)

    return run_command


def fit_labels(labels, term):
    return fewround.fit({"x": labels, "y": 1 + np.arange(len(labels))}, f"y ~ {term}")


def check_prices(run_predict, fit, expected, *options):
    """Score in.csv, and also the output of two runs from CSV to CSV."""
    run_predict(fit, "in.csv", "first.csv", *options)
    run_predict(fit, "first.csv", "second.csv", *options)
    for source in ("in.csv", "second.csv"):
        run_predict(fit, source, "prices", *options)
        np.testing.assert_allclose(pd.read_parquet("prices").prices, fit.predict(expected))


@pytest.mark.parametrize(
    "term",
    [
        "C(x, fallback='-')",
        "group(x, {'a': ['B  ', ' 1']}, default='b')",
        "C(group(x, {'a': ['B  ']}), fallback='a')",
        "I(x == 'B  ') + I(fillna(x, 'a') in [' 1', '-'])",
        "offset(lookup(x, {' 1': 1, '-': 2}, default=0))",
    ],
)
def test_padded_and_escaped_labels(run_predict, term):
    frame = pd.DataFrame({"x": ["B  ", " 1", "-", "C  "]})
    frame.to_csv("in.csv", index=False)
    check_prices(run_predict, fit_labels(frame.x, term), frame)


def test_output_of_parquet_input_keeps_every_label(run_predict):
    labels = ["a", " a", "", "  ", None, "NA", "=1", "'@", 'a,"b"', "a\r\nb", "01", "1", r"\N"]
    fit = fit_labels(labels, "C(x, missing='unknown', fallback='a')")
    pd.DataFrame({"x": labels}).to_parquet("in.parquet")
    run_predict(fit, "in.parquet", "in.csv")
    check_prices(run_predict, fit, {"x": labels})


@pytest.mark.parametrize(
    ("labels", "text", "expected"),
    [
        (["a", None], 'x\n""\na\n\na\n""\n\n', [None, "a", None, "a", None]),
        (["a", None], "x,z\na,1\n,\n\na,1\n,\n", ["a", None, "a"]),
        (["a", None], "x\na\nNA\n", ["a", None]),
        (["a", None, "NA"], "x\na\nNA\n", ["a", "NA"]),
        (["a", None, "NA"], 'x\nNA\n"NA"\n"a"\n', [None, "NA", "a"]),
    ],
)
def test_nulls_of_a_factor(run_predict, tmp_path, labels, text, expected):
    (tmp_path / "in.csv").write_text(text)
    check_prices(
        run_predict, fit_labels(labels, "C(x, missing='b', fallback='a')"), {"x": expected}
    )


def test_blank_rows_at_the_end_are_counted(run_predict, tmp_path):
    (tmp_path / "in.csv").write_text("x,z\n1,1\n,\n,\n")
    summary = run_predict(fit_labels([1, 2], "x"), "in.csv", "out.csv")
    assert (summary["row_count"], summary["blank_row_count"]) == (1, 2)


@pytest.mark.parametrize(
    ("labels", "term", "cell"),
    [
        (["a", "", None], "C(x, missing='b')", ""),
        (["a", "b ", " b"], "x", "b"),
        (["a", "-", "'-"], "x", "'-"),
        (["a", "b"], "I(x == 'a')", "None"),
    ],
)
def test_cell_with_two_readings_is_refused(run_predict, tmp_path, labels, term, cell):
    (tmp_path / "in.csv").write_text(f"x,z\na,1\n{cell},1\n")
    fit = fit_labels(labels, term)
    refusal = run_predict(fit, "in.csv", "out.csv", exit_code=3)
    assert "in row 3 of column 'x' may be" in refusal
    if "--text" in refusal:
        check_prices(run_predict, fit, {"x": ["a", cell]}, "--text", "x")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("x,z\nNA,1\nNA,1\n", [np.nan] * 2),
        ("x\n0.1\n0.10\n", [0.1] * 2),
        ("x;z\n-0,5;a\n1.250;b\n", [-0.5, 1250]),
    ],
)
def test_numbers(run_predict, tmp_path, text, expected):
    (tmp_path / "in.csv").write_text(text)
    check_prices(run_predict, fit_labels([1, 1000], "fillna(x, 0)"), {"x": expected})


def test_second_model_reads_the_columns_that_the_first_did_not_use(run_predict, tmp_path):
    (tmp_path / "source.csv").write_text("x;z\n12.500;0,5\n")
    run_predict(fewround.fit({"z": [0, 1], "y": [1, 2]}, "y ~ z"), "source.csv", "in.csv")
    assert (tmp_path / "in.csv").read_text().splitlines()[1].startswith("12.500;0,5;1,41")
    check_prices(run_predict, fit_labels([1, 10_000], "x"), {"x": [12_500]})


def test_unused_column_shows_the_decimal_mark(run_predict, tmp_path):
    (tmp_path / "in.csv").write_text('x,z\n1.250,"0,5"\n')
    fit = fit_labels([1, 1000], "x")
    assert "--decimal" in run_predict(fit, "in.csv", "out.csv", exit_code=3)
    check_prices(run_predict, fit, {"x": [1250]}, "--decimal", ",")


@pytest.mark.parametrize("zone", ["UTC", "Europe/Paris"])
def test_offset_after_a_space_is_read(run_predict, tmp_path, zone):
    times = pd.to_datetime(["2024-01-31 22:30Z", "2024-01-31 23:30Z", "2024-02-01 00:30Z"])
    frame = pd.DataFrame({"x": times.tz_convert(zone), "y": [1, 2, 4]})
    lines = ["x", *(f"2024-01-31 23:30:00{x}" for x in (".000 +0100", " UTC", " -01:00"))]
    (tmp_path / "in.csv").write_text("\n".join(lines))
    check_prices(run_predict, fewround.fit(frame, "y ~ C(month(x))"), frame)
