"""Binding from segments gives the design and the refusals that the files give."""

import dataclasses
import functools
from collections import Counter

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fewround import RefusalError
from fewround.passes.binding import segment_levels
from fewround.programs.binding.binding import bind_design
from fewround.protocol.specification import ModelSpecification
from fewround.segments.format import SegmentHints
from tests.support.policy_tables import draw_monthly_tables
from tests.support.rows import answer_types, create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment

MONTH_COUNT = 8
HINTS = SegmentHints(
    key_names=frozenset(
        {"region", "brand", "bonus", "power", "is_garaged", "value", "score", "deductible"}
        | {"start_date", "fee", "month", "share"}
    ),
    measure_names=frozenset({"exposure", "days"}),
    response_names=frozenset({"count_0", "amount_0", "count_1", "amount_1", "level"}),
    numeric_names=frozenset({"power", "value", "score", "share"}),
    omits_other_columns=True,
)
REGION = "C(region, missing='none')"
SEVERITY = {"family": "gamma", "weights": "count_0"}
# These need only statistics and the sparse table.
STATISTICS_MODELS = [
    {"formula": f"count_0 ~ {REGION} + brand + power + score", "exposure": "days"},
    {"formula": "count_1 ~ C(month) + exp(score) + C(fee) + year(start_date)", "exposure": "share"},
    {"formula": "I(count_0 > 0) ~ fillna(bonus, 0) + C(power > 50)", "family": "binomial"},
    {"formula": "I(count_0 + 1) ~ brand", "offset": "score", "where": "month >= '2023-04-01'"},
    {"formula": "I(count_0 / days) ~ brand + score", "weights": "days"},
    {
        "formula": "count_0 ~ brand + score",
        "exposure": "exposure",
        "where": "fillna(exposure, 0) > 0",
    },
    {"formula": f"I(amount_0 / count_0) ~ {REGION} + score", "where": "count_0 > 0", **SEVERITY},
    {"formula": "I(amount_0 / count_0) ~ brand + score", **SEVERITY},
    {"formula": "amount_0 ~ brand", "where": "notnull(amount_0) and score > 0", **SEVERITY},
]
SCANNED_MODELS = [
    {"formula": "count_0 ~ brand + value + C(bonus)", "where": "notnull(value)"},
    {"formula": "count_0 ~ cut(score, [-inf, 0, 3, 9]) + score:power", "exposure": "days"},
    {"formula": "count_0 ~ brand + abs(score)", "weights": "share"},
    {"formula": "count_0 ~ brand + score", "exposure": "I(share * (score > -9))"},
    {"formula": "level ~ brand + I(score * days)", "exposure": "days"},
    {"formula": "score ~ brand", "family": "gaussian", "weights": "I(power > 20)"},
    {"formula": "count_0 ~ bs(score, df=5) + bs(power, df=4)", "where": "power > 0"},
    {"formula": "count_0 ~ bs(score, df=7) + s(power) + s(fee)", "exposure": "days"},
    {
        "formula": "count_0 ~ bs(score, df=5)",
        "exposure": "exposure",
        "where": "fillna(exposure, 0) > 0",
    },
    {"formula": "count_0 ~ bs(score, df=5) + abs(score)", "weights": "I(days > 0.05)"},
    {"formula": "count_0 ~ poly(score, 3) + poly(days, 2)"},
    {"formula": "count_0 ~ C(brand, Treatment(reference=most_exposure))", "exposure": "days"},
    {"formula": "count_0 ~ C(brand, fallback='B0')", "exposure": "days"},
]
INVALID_MODELS = [
    {"formula": "count_0 ~ region"},
    {"formula": "count_0 ~ value"},
    {"formula": "count_0 ~ deductible"},
    {"formula": "count_0 ~ log(power)"},
    {"formula": "count_0 ~ log(score)"},
    {"formula": "count_0 ~ brand", "exposure": "exposure"},
    {"formula": "count_0 ~ brand", "exposure": "score"},
    {"formula": "count_0 ~ brand", "exposure": "I(days * (month > '2023-05-01'))"},
    {"formula": "count_0 ~ brand", "where": "value > 0.5"},
    {"formula": "count_0 ~ brand", "where": "month > '2030-01-01'"},
    {"formula": "count_0 ~ brand + absent"},
    {"formula": "count_0 ~ C(brand, levels=['B0', 'B1'])"},
    {"formula": "amount_0 ~ brand", "family": "tweedie", "power": 1.5},
    {"formula": "amount_1 ~ brand", "family": "tweedie", "power": 1.5},
    {"formula": "count_0 ~ brand", "family": "gamma"},
    {"formula": "count_0 ~ brand", "family": "binomial"},
    {"formula": "amount_0 ~ value", "where": "count_0 > 0", **SEVERITY},
    {"formula": "amount_0 ~ brand", "where": "count_0 > 9 and brand > 3", **SEVERITY},
]


@functools.cache
def create_book(is_shuffled):
    """Return the months' sources and their segment."""
    sources = []
    for index, table in enumerate(draw_monthly_tables(1, 3000, MONTH_COUNT, is_shuffled, 0.2)):
        score, days = table["score"].to_numpy(), table["exposure"].fill_null(0.05).to_numpy()
        columns = {
            "days": np.maximum(days, 0.01),
            "share": 1 / (1 + np.exp(score)),
            "level": np.abs(score * 3).round(),
        }
        for name, values in columns.items():
            table = table.append_column(name, pa.array(values))
        sources.append(create_source(table, f"month-{index}"))
    return sources, build_source_segment(sources, HINTS)


def bind_model(options, sources):
    """Return what must not depend on the source, and the estimated centres and scales."""
    try:
        bound = run_program(
            answer_types(bind_design(ModelSpecification(**options)), sources), sources
        )
    except RefusalError as error:
        return Counter(getattr(error, "errors", [error.reason])), None
    design, totals = bound.design, bound.totals
    variables = [*design.variables, *bound.operand_ranges]
    counts = bound.selected_row_count, bound.excluded_row_count, totals.row_count
    knots = [spline.knots for spline in design.splines.values()]
    merged = [replace(level, exposure=round(level.exposure, 6)) for level in bound.merged_levels]
    exact = (
        replace(design, variables=(), terms=(), polynomials={}, splines={}),
        counts,
        knots,
        merged,
    )
    ranges = [value for item in variables for value in (item.minimum, item.maximum)]
    moments = np.array([(item.center, item.scale) for item in variables]).reshape(-1, 2)
    return exact, ([*ranges, *dataclasses.astuple(totals)], moments)


def compare_bindings(options, is_shuffled, months):
    """Return the source with the segment, and whether the model was bound."""
    sources, segment = create_book(is_shuffled)
    sources = [sources[month] for month in months]
    segmented = SegmentedSource(sources, [segment])
    actual, expected = bind_model(options, [segmented]), bind_model(options, sources)
    assert actual[0] == expected[0]
    if expected[1]:
        np.testing.assert_allclose(actual[1][0], expected[1][0], rtol=1e-7, atol=1e-9)
        errors = np.abs(actual[1][1] - expected[1][1]) / expected[1][1][:, 1:]
        assert errors.max(initial=0) < 0.6
    return segmented, expected[1] is not None


SELECTIONS = pytest.mark.parametrize(
    ("is_shuffled", "months"),
    [(False, range(MONTH_COUNT)), (False, range(3, MONTH_COUNT)), (True, (1, 2, 5))],
)


@SELECTIONS
@pytest.mark.parametrize("options", STATISTICS_MODELS, ids=str)
def test_plain_model_reads_no_merged_row(options, is_shuffled, months, monkeypatch):
    monkeypatch.delattr(segment_levels, "iterate_entry_rows")
    source, is_bound = compare_bindings(options, is_shuffled, months)
    assert is_bound
    assert not source.file_row_count


@SELECTIONS
@pytest.mark.parametrize("options", SCANNED_MODELS, ids=str)
def test_other_model_has_the_binding_of_the_files(options, is_shuffled, months):
    source, is_bound = compare_bindings(options, is_shuffled, months)
    assert is_bound
    assert not source.file_row_count


@SELECTIONS
@pytest.mark.parametrize("options", INVALID_MODELS, ids=str)
def test_invalid_rows_have_the_refusal_of_the_files(options, is_shuffled, months):
    assert not compare_bindings(options, is_shuffled, months)[1]


def test_invalid_row_of_an_unselected_source_is_ignored():
    source, is_bound = compare_bindings({"formula": "count_0 ~ region + value"}, False, [0])
    assert is_bound
    assert not source.file_row_count
