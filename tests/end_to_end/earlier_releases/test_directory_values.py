"""Predictions with fits that release 0.4.0 made from partition directories."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fewround
from tests.support.cluster import run_command
from tests.support.fixtures import convert_to_release


def create_earlier_document(labels):
    """Return a fit with the design that 0.4.0 saved for the directories `x=LABEL`."""
    columns = {"x": labels * 50, "y": [1, 2, 3] * 50}
    document = fewround.fit(columns, "y ~ C(x, fallback='unknown')").document
    document = convert_to_release(document, "0.4.0")
    roles = document["design"]["roles"]
    dict(roles["column_types"])["x"]["is_declared"] = True
    return document


@pytest.mark.parametrize("other_label", ["2.0", "2.5"])
def test_number_gets_the_level_of_its_directory_or_is_refused(tmp_path, other_label):
    fit_path, input_path = tmp_path / "fit.json", tmp_path / "input.parquet"
    output_path = tmp_path / "output.parquet"
    fit_path.write_text(json.dumps(create_earlier_document(["1.0", other_label, "unknown"])))
    pq.write_table(pa.table({"x": [1.0]}), input_path)
    process = run_command("predict", fit_path, input_path, "--output", output_path, exit_code=None)
    assert process.returncode in (0, 3), process.stderr
    if process.returncode == 0:
        assert pq.read_table(output_path)["prediction"].to_pylist() == pytest.approx([1], rel=0.01)
