"""A refit or evaluation keeps the meaning of a comparison of bands in a fit of release 0.4.0."""

import json

import pyarrow.parquet as pq
import pytest

import fewround
from tests.end_to_end.portfolio import create_table, write_blocks
from tests.support import legacy_bands
from tests.support.cluster import run_cluster
from tests.support.fixtures import convert_to_release

BANDS = "cut(age, [0, 40, 60, 100], labels=['low', 'medium', 'high'])"
GROUPS = f"group({BANDS}, {{'A': ['low'], 'B': ['medium', 'high']}})"


@pytest.mark.parametrize("command", ["refit", "evaluate"])
@pytest.mark.parametrize(
    "holdout", [f"{BANDS} == 'medium'", f"{GROUPS} == 'B'"], ids=["bands", "groups"]
)
def test_command_keeps_an_earlier_holdout_that_compares_bands(tmp_path, holdout, command):
    write_blocks(table := create_table(), tmp_path / "data", worker_count=1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        saved = cluster.run_json("fit", "claims", "--formula", "claims ~ 1", "--holdout", holdout)
        # Each label is the last by code point, so 0.4.0 selected the same rows with `>=`.
        text = json.dumps(convert_to_release(saved, "0.4.0"))
        text = text.replace(" == ", " >= ").replace('"equal"', '"greater_equal"')
        (tmp_path / "fit.json").write_text(text)
        expected = saved["row_count"] if command == "refit" else len(table) - saved["row_count"]
        assert cluster.run_json(command, tmp_path / "fit.json")["row_count"] == expected


def test_term_that_compares_bands_by_code_point_can_be_refitted(tmp_path):
    (directory := tmp_path / "data/w0/claims").mkdir(parents=True)
    pq.write_table(legacy_bands.TABLE, directory / "a.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        invalid_term = f"I({legacy_bands.BANDS} >= 'm')"  # for a new fit
        for template in ("I({})", "C({})", "x + x:I({})", "offset(0.1 * ({}))", invalid_term):
            term = template.format(f"{legacy_bands.BANDS} >= 'medium'")
            document = legacy_bands.create_legacy_document(f"y ~ {term}")
            document["manifest"]["dataset"] = "claims"
            saved = fewround.Fit(document)
            for _ in range(3):  # the later refits use stored sums
                (tmp_path / "fit.json").write_text(json.dumps(document))
                fit = fewround.Fit(document := cluster.run_json("refit", tmp_path / "fit.json"))
                assert list(fit.params.index) == list(saved.params.index)
                expected = list(saved.predict(legacy_bands.TABLE))
                assert list(fit.predict(legacy_bands.TABLE)) == pytest.approx(expected, rel=1e-3)
