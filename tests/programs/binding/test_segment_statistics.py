"""A segment of random columns gives the summaries of its rows, or leaves an error to the files."""

from dataclasses import astuple

import numpy as np
import pyarrow as pa
import pytest

from fewround import RefusalError
from fewround.columns.construction import convert_column, create_dictionary_column
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Input
from fewround.model.formula.parser import parse_model
from fewround.passes.binding.levels import InputQuery
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.contract import SegmentSelection
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.rows import Batch
from fewround.protocol.schema import ColumnType
from fewround.protocol.specification import ModelSpecification
from fewround.segments.format import SegmentHints
from tests.support.segments import build_segment

ROW_COUNT = 8000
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


def create_batch(generator, block_id):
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
    return Batch(block_id, 0, ROW_COUNT, columns, list(columns))


def create_request(term, **fields):
    specification = ModelSpecification(formula=f"y ~ {term}", **fields)
    model = parse_model(specification)
    roles = add_column_types(model.roles, {"x_text": ColumnType("text", is_declared=True)})
    queries = tuple(
        InputQuery(Input(x.name, x.expression), x.kind, x.missing_label is not None)
        for item in model.terms
        for x in item.components
    )
    return SegmentLevelsRequest(specification, roles, queries)


@pytest.mark.parametrize("seed", range(12))
def test_summaries_and_totals_equal_those_of_the_selected_rows(seed):
    batches = [create_batch(np.random.default_rng([seed, index]), str(index)) for index in range(2)]
    hints = SegmentHints(
        frozenset(batches[0].columns) - {"y", "e"}, frozenset({"e"}), frozenset({"y"})
    )
    count, answered_count = 1 + seed % 2, 0
    selection = SegmentSelection(build_segment(batches, hints), np.arange(2) < count)
    requests = [create_request(term, family="gaussian") for term in TERMS]
    for fields in ({"exposure": "e"}, {"offset": "log(e)"}, {"weights": "e"}, {"where": "x > 0"}):
        requests.append(create_request("code", **fields))
    for request in filter(lambda item: item.can_use_segment(selection), requests):
        expected = request.summarize_batches(batches[:count])
        try:
            result = unpack_result(request.read_segments([selection], lambda: None), expected)
        except RefusalError:
            assert expected.errors
            continue
        answered_count += 1
        assert not expected.errors
        for name in ("selected_row_count", "observation_count", "present_columns"):
            assert getattr(result, name) == getattr(expected, name)
        assert astuple(result.totals) == pytest.approx(astuple(expected.totals))
        for summary, other in zip(result.summaries, expected.summaries, strict=True):
            assert summary.levels == other.levels
            assert summary.kinds | {"integer"} == other.kinds | {"integer"}  # of a file of nulls
            assert summary.extremes == other.extremes
    assert answered_count > 5
