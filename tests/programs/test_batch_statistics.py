"""The statistics that a commit stores give the result of the rows, or no result."""

import numpy as np
import pyarrow as pa
import pytest

from fewround.columns.construction import convert_column, create_dictionary_column
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Input
from fewround.model.formula.parser import parse_model
from fewround.passes.binding.batch_statistics import compute_batch_statistics
from fewround.passes.binding.levels import InputQuery, LevelsRequest
from fewround.passes.pilot.stored_rows import thin_committed_batch
from fewround.protocol.rows import Batch
from fewround.protocol.schema import ColumnType
from fewround.protocol.specification import ModelSpecification

ROW_COUNT = 20_000
TERMS = [
    *("x", "log(x)", "sqrt(x + 3)", "I(2 - x / 7)", "minimum(x, 0.5)", "I(1 / x)", "I(x * x)"),
    *("abs(x)", "fillna(x, 99)", "I(x + wide)", "I(x > 0.5)", "C(x > 9)", "x_text", "absent"),
    *("wide", "log(wide)", "C(wide % 5)", "code", "C(code)", "I(1 / (code - 1000))", "I(small**2)"),
    *("C(small, missing='none')", "label", "C(label, missing='none')", "I(label == 'b')", "flag"),
    *("year(day)", "C(day)", "indexed", "log(indexed)"),
]


@pytest.fixture(autouse=True)
def ignore_float_errors():
    with np.errstate(all="ignore"):  # as in every pass
        yield


def create_batch(generator):
    def convert_values(values):
        is_null = generator.random(ROW_COUNT) < generator.choice([0, 0, 0, 0, 1e-4, 1])
        return convert_column(pa.array(values, mask=is_null))

    x = generator.random(ROW_COUNT).astype(np.float32) + generator.choice([-0.5, 0.1, 0.1])
    x[generator.integers(ROW_COUNT)] = generator.choice([np.nan, np.inf, 0, *[0.5] * 5])
    exposure = generator.random(ROW_COUNT)
    exposure[generator.integers(ROW_COUNT)] = generator.choice([0, -1, 1, 1, 1])
    response = generator.poisson(0.05, ROW_COUNT)
    response[generator.integers(ROW_COUNT)] = generator.choice([-1, 2, 2, 2])
    columns = {
        "x": x,
        "wide": generator.integers(-generator.integers(2), 2**62, ROW_COUNT),
        "code": generator.integers(400, size=ROW_COUNT) * generator.integers(1, 8),
        "small": generator.integers(-3, 4, ROW_COUNT),
        "label": generator.choice(["a", "b", "rare"], ROW_COUNT, p=[0.5, 0.4999, 0.0001]),
        "flag": generator.random(ROW_COUNT) < 0.5,
        "day": generator.integers(900, size=ROW_COUNT).astype("M8[D]"),
    }
    columns = {name: convert_values(values) for name, values in columns.items()}
    indices = generator.integers(6000, size=ROW_COUNT).astype(np.uint16)
    columns["indexed"] = create_dictionary_column("float", indices, generator.random(6000), None)
    columns["x_text"] = convert_column(pa.array(generator.integers(2, size=ROW_COUNT) / 4))
    columns["y"], columns["e"] = (convert_column(pa.array(x)) for x in (response, exposure))
    return Batch("block", 0, ROW_COUNT, columns, list(columns))


def create_request(term, **fields):
    specification = ModelSpecification(formula=f"y ~ {term}", **fields)
    model = parse_model(specification)
    roles = add_column_types(model.roles, {"x_text": ColumnType("text", is_declared=True)})
    queries = tuple(
        InputQuery(Input(x.name, x.expression), x.kind, x.missing_label is not None)
        for item in model.terms
        for x in item.components
    )
    return LevelsRequest(specification, roles, queries)


@pytest.mark.parametrize("seed", range(25))
def test_a_summary_equals_that_of_the_rows(seed):
    batch, answered = create_batch(np.random.default_rng(seed)), []
    statistics = compute_batch_statistics(batch, thin_committed_batch(batch, ROW_COUNT)[0])
    for term in TERMS:
        request = create_request(term, family="gaussian")
        if not statistics.has_query(*request.queries):
            continue
        result, expected = (
            statistics.summarize_queries(request),
            request.summarize_batches([batch]),
        )
        if result is None:
            assert expected.errors or term == "x_text"
            continue
        answered.append(term)
        (summary,), (expected_summary,) = result.summaries, expected.summaries
        assert not expected.errors, term
        assert (summary.levels, summary.kinds) == (expected_summary.levels, expected_summary.kinds)
        assert summary.extremes == expected_summary.extremes, term
        assert summary.total == pytest.approx(expected_summary.total, rel=1e-12)
        assert summary.square_total == pytest.approx(expected_summary.square_total, rel=1e-12)
        assert result.absent_columns <= expected.absent_columns
    assert "log(indexed)" in answered


@pytest.mark.parametrize("seed", range(25))
def test_the_roles_are_summarized_only_if_every_row_is_valid_and_selected(seed):
    batch = create_batch(np.random.default_rng(seed))
    statistics = compute_batch_statistics(batch, thin_committed_batch(batch, ROW_COUNT)[0])
    for fields in ({"exposure": "e"}, {"offset": "log(e)"}, {"weights": "e"}, {"where": "y < 9"}):
        request = create_request("1", **fields)
        result = statistics.summarize_roles(request)
        expected = request.summarize_batches([batch])
        is_whole = not expected.errors and expected.observation_count == ROW_COUNT
        assert result == (
            expected if is_whole and fields.keys() <= {"exposure", "offset"} else None
        )


@pytest.mark.parametrize("rate", [0, 0.05, 3])
def test_the_saturated_likelihood_needs_every_nonzero_response(rate):
    values = pa.array(np.random.default_rng(0).poisson(rate, ROW_COUNT))
    batch = Batch("block", 0, ROW_COUNT, {"y": convert_column(values)}, ["y"])
    statistics = compute_batch_statistics(batch, thin_committed_batch(batch, ROW_COUNT)[0])
    request = create_request("1")
    expected = request.summarize_batches([batch]) if rate < 1 else None
    assert statistics.summarize_roles(request) == expected
