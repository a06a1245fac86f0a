"""Result files of each format version are usable without a cluster."""

import json
from itertools import product

import msgspec
import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import ClientError, Fit
from fewround.cli.main import main
from fewround.protocol.results import EvaluationResult, FitResult, convert_to_document
from fewround.protocol.selection_results import DescriptionResult, TermsResult
from tests.support.fixtures import (
    FITS,
    FORMAT_1,
    FORMAT_2,
    FORMAT_3,
    FORMAT_4,
    FORMAT_5,
    get_result_path,
    read_result,
)

ALL_FITS = [(directory, name) for directory, names in FITS.items() for name in names]
OTHER_RESULTS = [(FORMAT_1, "evaluation")]
OTHER_RESULTS += product(
    (FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_5), ("evaluation", "terms", "description")
)
OTHER_RESULTS += [(FORMAT_3, "night"), (FORMAT_4, "night"), (FORMAT_5, "night")]
PREDICTED_ROWS = {
    FORMAT_1: slice(20),
    FORMAT_2: slice(None, None, 20),
    FORMAT_3: slice(None, None, 20),
    FORMAT_4: slice(None, None, 20),
    FORMAT_5: slice(None, None, 20),
}


def format_id(value):
    return getattr(value, "name", value)


for_each_format = pytest.mark.parametrize("directory", FITS, ids=format_id)
for_each_fit = pytest.mark.parametrize(("directory", "name"), ALL_FITS, ids=format_id)


def run_main(*words):
    assert main(list(map(str, words))) == 0


def test_earlier_release_asks_for_a_later_one_to_read_a_new_fit(tmp_path, monkeypatch):
    """Release 0.5.0 reads up to format 4, and would call a fit with later fields damaged."""
    fewround.fit(pd.DataFrame({"claims": [1, 2, 4]}), "claims ~ 1").save(tmp_path / "fit.json")
    monkeypatch.setattr("fewround.client.documents.FORMAT_VERSION", 4)
    with pytest.raises(ClientError, match="needs a later release"):
        Fit.load(tmp_path / "fit.json")


@for_each_fit
def test_fit_verifies_and_keeps_every_field(directory, name, tmp_path):
    run_main("verify", get_result_path(name, directory))
    fit, stored = Fit.load(get_result_path(name, directory)), read_result(name, directory)
    assert fit.params.to_dict() == {row["name"]: row["estimate"] for row in stored["coefficients"]}
    fit.save(tmp_path / "saved.json")
    assert json.loads((tmp_path / "saved.json").read_bytes()) == stored


@for_each_fit
def test_predictions_are_unchanged(directory, name, tmp_path):
    dataset = "starts" if name == "time-zone" else "claims/year=2030"
    rows, output = directory / "data/first" / dataset / "a.parquet", tmp_path / "scores.parquet"
    run_main("predict", get_result_path(name, directory), rows, "--output", output)
    predictions = pd.read_parquet(output).prediction[PREDICTED_ROWS[directory]]
    expected = np.loadtxt(directory / "expected" / f"{name}-predictions.txt")
    np.testing.assert_allclose(predictions, expected, rtol=1e-12)


@for_each_fit
def test_report_renders(directory, name):
    page = Fit.load(get_result_path(name, directory)).render_report()
    assert read_result(name, directory)["job_id"] in page


@for_each_format
def test_report_shows_a_stored_evaluation(directory, tmp_path):
    evaluation, output = get_result_path("evaluation", directory), tmp_path / "page.html"
    options = ("--evaluation", evaluation, "--output", output)
    run_main("report", get_result_path("poisson", directory), *options)
    assert "garage" in output.read_text()


@for_each_format
def test_rating_tables_are_unchanged(directory, tmp_path):
    run_main("tables", get_result_path("poisson", directory), "--output", tmp_path / "tables.csv")
    expected = pd.read_csv(directory / "expected/poisson-tables.csv")
    actual = pd.read_csv(tmp_path / "tables.csv")[expected.columns]
    if directory in (FORMAT_1, FORMAT_2):  # those releases did not score later periods
        actual["note"] = actual.note.mask(actual.note == "also for later periods")
    pd.testing.assert_frame_equal(actual, expected, rtol=1e-12)


@for_each_format
def test_comparison_finds_the_rewritten_block(directory, capsys):
    first, second = get_result_path("first-snapshot"), get_result_path("poisson", directory)
    run_main("compare", first, second, "--json")
    rewritten = json.loads(capsys.readouterr().out)["blocks"]["rewritten"]
    assert [block["path"] for block in rewritten] == ["year=2031/d.parquet"]


@pytest.mark.parametrize("directory", [FORMAT_3, FORMAT_4, FORMAT_5], ids=format_id)
def test_compact_result_verifies_and_has_the_summary_of_the_full_one(directory):
    compact = Fit.load(directory / "expected/night-compact.json")
    assert compact.verify() == []
    assert compact.summary() == Fit.load(get_result_path("night", directory)).summary()


@for_each_format
def test_refusal_keeps_its_reason(directory):
    with pytest.raises(ClientError) as raised:
        Fit.load(get_result_path("refusal", directory))
    message = read_result("refusal", directory)["reason"]["message"]
    assert f"aliasing: {message}" in str(raised.value)


@pytest.mark.parametrize(("directory", "name"), ALL_FITS + OTHER_RESULTS, ids=format_id)
def test_typed_result_keeps_every_field(directory, name):
    content = get_result_path(name, directory).read_bytes()
    result_type = FitResult | EvaluationResult | TermsResult | DescriptionResult
    written = convert_to_document(msgspec.json.decode(content, type=result_type))
    stored = read_result(name, directory)
    if "model" in stored:  # options of later releases are added with their defaults
        assert written.pop("model").items() >= stored.pop("model").items()
    assert written == stored
