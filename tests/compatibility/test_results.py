"""Result files of format version 1 are usable without a cluster."""

import json

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import ClientError, Fit
from fewround.cli.main import main
from fewround.protocol.results import EvaluationResult, FitResult, convert_to_document
from tests.support.fixtures import FAMILY_FITS, FORMAT_1, get_result_path, read_result


def run_main(*words):
    assert main(list(map(str, words))) == 0


@pytest.mark.parametrize("name", FAMILY_FITS)
def test_fit_verifies_and_keeps_every_field(name, tmp_path):
    run_main("verify", get_result_path(name))
    fit = Fit.load(get_result_path(name))
    assert fit.params.to_dict() == {
        row["name"]: row["estimate"] for row in read_result(name)["coefficients"]
    }
    fit.save(tmp_path / "saved.json")
    assert json.loads((tmp_path / "saved.json").read_bytes()) == read_result(name)


@pytest.mark.parametrize("name", FAMILY_FITS)
def test_predictions_are_unchanged(name, tmp_path):
    rows, output = FORMAT_1 / "data/first/claims/year=2030/a.parquet", tmp_path / "scores.parquet"
    run_main("predict", get_result_path(name), rows, "--output", output)
    expected = np.loadtxt(FORMAT_1 / "expected" / f"{name}-predictions.txt")
    np.testing.assert_allclose(pd.read_parquet(output).prediction[:20], expected, rtol=1e-12)


@pytest.mark.parametrize("name", FAMILY_FITS)
def test_report_renders(name):
    assert read_result(name)["job_id"] in Fit.load(get_result_path(name)).render_report()


def test_report_shows_a_stored_evaluation(tmp_path):
    options = ("--evaluation", get_result_path("evaluation"), "--output", tmp_path / "page.html")
    run_main("report", get_result_path("poisson"), *options)
    assert "garage" in (tmp_path / "page.html").read_text()


def test_rating_tables_are_unchanged(tmp_path):
    run_main("tables", get_result_path("poisson"), "--output", tmp_path / "tables.csv")
    expected = pd.read_csv(FORMAT_1 / "expected/poisson-tables.csv")
    actual = pd.read_csv(tmp_path / "tables.csv")[expected.columns]
    pd.testing.assert_frame_equal(actual, expected, rtol=1e-12)


def test_comparison_finds_the_rewritten_block(capsys):
    run_main("compare", get_result_path("first-snapshot"), get_result_path("poisson"), "--json")
    rewritten = json.loads(capsys.readouterr().out)["blocks"]["rewritten"]
    assert [block["path"] for block in rewritten] == ["year=2031/d.parquet"]


def test_refusal_keeps_its_reason():
    with pytest.raises(ClientError) as raised:
        Fit.load(get_result_path("refusal"))
    assert f"aliasing: {read_result('refusal')['reason']['message']}" in str(raised.value)


@pytest.mark.parametrize("name", [*FAMILY_FITS, "evaluation"])
def test_typed_result_keeps_every_field(name):
    content = get_result_path(name).read_bytes()
    result = msgspec.json.decode(content, type=FitResult | EvaluationResult)
    written, stored = convert_to_document(result), read_result(name)
    if "model" in stored:  # options of later releases are added with their defaults
        assert written.pop("model").items() >= stored.pop("model").items()
    assert written == stored
