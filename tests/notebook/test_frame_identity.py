"""Two results of data frames are of the same rows only if the columns that both read are equal."""

import msgspec
import pyarrow as pa
import pytest

import fewround
from fewround import Fit
from fewround.notebook import frame_rows
from fewround.protocol.results import EvaluationResult
from fewround.results.row_overlap import count_fitted_rows
from tests.support.fits import create_policies

ROWS = create_policies(3000, seed=0)
OPTIONS = {"exposure": "exposure", "weights": "weight", "where": "density > 0"}


def fit_nested_models(frame):
    smaller = fewround.fit(ROWS, "claims ~ area", **OPTIONS)
    return smaller, fewround.fit(frame, "claims ~ area + age", **OPTIONS)


def count_overlap(fit, frame):
    evaluation = msgspec.convert(dict(fewround.evaluate(fit, frame)), EvaluationResult)
    return count_fitted_rows(fit.result, evaluation)


@pytest.mark.parametrize("column", ["claims", "area", "exposure", "weight", "density"])
def test_frame_with_a_reordered_column_has_other_rows(column):
    frame = ROWS.assign(**{column: ROWS[column].to_numpy()[::-1]})
    smaller, larger = fit_nested_models(frame)
    comparison = smaller.compare(larger)
    assert comparison["deviance_test"] is None
    assert (len(comparison["blocks"]["rewritten"]), comparison["blocks"]["unchanged_count"]) == (
        1,
        0,
    )
    assert count_overlap(smaller, frame) == (0, 0)


@pytest.mark.parametrize(
    "frame",
    [
        ROWS.assign(age=ROWS.age + 1, note="text").drop(columns="fuel"),
        ROWS.astype({"claims": float, "area": "category"}),
        pa.Table.from_pandas(ROWS),
    ],
)
def test_other_columns_types_and_batch_sizes_do_not_matter(monkeypatch, frame):
    smaller = fewround.fit(ROWS, "claims ~ area", **OPTIONS)
    monkeypatch.setattr(frame_rows, "_BATCH_ROW_COUNT", 700)
    comparison = smaller.compare(fit_nested_models(frame)[1])
    assert comparison["deviance_test"]["degrees_of_freedom"] == 1
    assert comparison["blocks"]["unchanged_count"] == 1
    assert count_overlap(smaller, frame) == (3000, 3000)


def test_fit_of_an_earlier_release_has_no_test():
    smaller, larger = fit_nested_models(ROWS)
    manifest = {k: v for k, v in smaller.document["manifest"].items() if k != "column_digests"}
    assert (
        Fit(smaller.document | {"manifest": manifest, "checksum": None}).compare(larger)[
            "deviance_test"
        ]
        is None
    )
