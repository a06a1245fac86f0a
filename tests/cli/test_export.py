"""`fewround export` writes what the Python methods return, and rejects contradictory options."""

import json

import pytest

import fewround
from fewround.cli.main import main
from tests.support.exports import create_table, get_summary


@pytest.fixture
def fit(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    formula = "claims ~ C(area, fallback='B') + cut(age, [0, 40, 90]) + is_new + log(x)"
    (fit := fewround.fit(create_table(), formula)).save("fit.json")
    return fit


def test_query_is_printed(fit, capsys):
    (severity := fewround.fit(create_table(), "I(x / 1) ~ area", family="gamma")).save("cost.json")
    assert main(["export", "fit.json", "cost.json", "--format", "sql", "--table", "quotes"]) == 0
    assert capsys.readouterr().out == fit.render_sql(severity, table="quotes")


def test_base_is_named_by_its_input_or_by_its_column(fit, tmp_path, capsys):
    bases = ["--base", "C(area, fallback='B')=C", "--base", "age=(40, 90]", "--base", "x=2.5"]
    words = ["export", "fit.json", "--format", "xlsx", "--round", "3", *bases]
    assert main([*words, "--output", "a.xlsx", "--json"]) == 0
    content = (tmp_path / "a.xlsx").read_bytes()
    assert content == fit.render_workbook(
        decimals=3, base={"area": "C", "age": "(40, 90]", "x": 2.5}
    )
    bound = get_summary(content)["Error bound"]
    assert json.loads(capsys.readouterr().out) == {"path": "a.xlsx", "error_bound": bound}


@pytest.mark.parametrize(
    ("words", "exit_code", "message"),
    [
        ("--format xlsx", 2, "need --output"),
        ("--format sql --output a.xlsx", 2, "does not write a .xlsx file"),
        ("--format sql --output fit.json", 2, "would overwrite"),
        ("--format xlsx --output a.xlsx --table t", 2, "only to SQL"),
        ("--format xlsx --output a.xlsx --base area", 2, "INPUT=VALUE"),
        ("--format xlsx --output a.xlsx --base area=A --base area=B", 2, "two bases"),
        ("--format xlsx --output a.xlsx --base area=Z", 3, "must be one of"),
        ("--format sql --output a.sql --table book.", 3, "not a valid name"),
    ],
)
def test_bad_options_write_nothing(words, exit_code, message, fit, tmp_path, capsys):
    assert main(["export", "fit.json", *words.split()]) == exit_code
    assert message in capsys.readouterr().err
    assert [path.name for path in tmp_path.iterdir()] == ["fit.json"]
