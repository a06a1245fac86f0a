"""Files that a spreadsheet or pandas has written, or that a spreadsheet will open."""

import csv

import pandas as pd
import pyarrow as pa
import pytest

import fewround
from fewround import RefusalError
from fewround.cli.main import main
from fewround.client.graphs import read_pair_file
from fewround.expressions.syntax import parse_expression
from fewround.model.design.graphs import describe_damaged_label
from fewround.results.csv_output import format_csv, remove_escapes
from fewround.tabular.csv_cells import CsvFormat
from fewround.tabular.table_files import read_table

TEXTS = ["x;=1+1;", 'x;"=1+1"', "x\t@SUM(A1)", "x\n-1+cmd|' /C calc'!A0", "'x| +A1", "x,=1"]


def list_formulas(text):
    lines = text.splitlines(keepends=True)
    cells = (x for mark in ",;\t|" for row in csv.reader(lines, delimiter=mark) for x in row)
    return [cell for cell in cells if cell.strip().startswith(tuple("=+-@"))]


@pytest.mark.parametrize("delimiter", ",;")
def test_no_delimiter_makes_a_formula_of_a_scored_cell(delimiter, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    rows = pd.DataFrame({"y": range(len(TEXTS)), "note": TEXTS})
    fewround.fit(rows, "y ~ 1").save("fit.json")
    rows.to_csv("in.csv", sep=delimiter, index=False)
    assert main(["predict", "fit.json", "in.csv", "--output", "out.csv"]) == 0
    assert not list_formulas((tmp_path / "out.csv").read_text())


def test_escapes_keep_numbers_and_can_be_removed():
    plain = ["(-5; -1]", "a;-2.5", "a, -b"]
    text = format_csv(pa.table({"id": range(9), "note": TEXTS + plain})).decode()
    notes = [row[1] for row in csv.reader(text.splitlines(keepends=True))][1:]
    assert notes[-3:] == plain and remove_escapes(pa.array(notes)).to_pylist() == TEXTS + plain
    assert not list_formulas(format_csv(pa.table({"id": range(6), "note": TEXTS})).decode())


def test_single_column_shows_no_decimal_mark(tmp_path):
    (path := tmp_path / "values.csv").write_text("value\n25.000\n40.000\n")
    with pytest.raises(RefusalError, match="--decimal"):
        read_table(path)
    assert read_table(path, CsvFormat(decimal_mark=","))["value"].to_pylist() == [25_000, 40_000]


@pytest.mark.parametrize(("first_line", "mark"), [("", ";"), ("sep=;\n", ";"), ("", "|")])
def test_graph_label_may_have_a_comma(first_line, mark, tmp_path):
    pairs = [["Ashby, North", "Bexley"], ["Bexley", "Corby"]]
    (path := tmp_path / "pairs.csv").write_text(first_line + "\n".join(map(mark.join, pairs)))
    assert read_pair_file(str(path)) == pairs


def test_stored_index_is_no_column_of_a_graph(tmp_path):
    pd.DataFrame({"a": list("ABC"), "b": list("BCD")}, [5, 1, 2]).to_parquet(tmp_path / "pairs")
    assert read_pair_file(str(tmp_path / "pairs")) == [["A", "B"], ["B", "C"], ["C", "D"]]


@pytest.mark.parametrize("label", ["DERBY", "Derby.", "\uff24erby", "2-Jan"])
def test_misspelled_graph_label_is_no_area_without_rows(label):
    assert repr(label) in describe_damaged_label({label, "Corby"}, {"Derby", "Corby", "1-2"})


def test_unquoted_date_has_a_remedy():
    with pytest.raises(RefusalError, match="put a date in quotes"):
        parse_expression("start >= 2030-07-01")
