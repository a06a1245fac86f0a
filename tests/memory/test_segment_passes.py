"""A pass over a segment needs memory for its merged rows and entries, and not for their product."""

import dataclasses

import numpy as np
import pyarrow as pa
import pytest

from fewround.passes.contract import SegmentSelection
from fewround.passes.refit.deliveries import DeliveryRequest
from fewround.passes.refit.rate_changes import FittedModel
from fewround.programs.binding.binding import bind_design
from fewround.protocol.specification import ModelSpecification
from fewround.segments import reader
from fewround.segments.format import SegmentHints
from tests.support.allocations import measure_allocations
from tests.support.rows import answer_types, create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment

HINTS = SegmentHints(
    key_names=frozenset({"region", "month"}),
    measure_names=frozenset({"exposure"}),
    response_names=frozenset({"lapsed"}),
)


def create_months(month_count, row_count, exposure_count):
    generator, sources = np.random.default_rng(0), []
    for month in range(month_count):
        columns = {
            "region": np.arange(row_count) % 4,
            "month": np.full(row_count, 202501 + month),
            "exposure": generator.integers(1, exposure_count + 1, row_count) / exposure_count,
            "lapsed": (generator.random(row_count) < 0.001).astype(int),
        }
        sources.append(create_source(pa.table(columns), f"month-{month}"))
    return sources


def bind_model(sources, **options):
    return run_program(answer_types(bind_design(ModelSpecification(**options)), sources), sources)


@pytest.mark.parametrize(
    "options",
    [
        {"formula": "I(1 - lapsed) ~ 1", "family": "binomial", "weights": "exposure"},
        {"formula": "I(2 - lapsed) ~ 1"},
        {"formula": "I(3 - lapsed) ~ 1", "weights": "exposure", "where": "region > 0"},
    ],
    ids=str,
)
def test_nonzero_response_does_not_expand_merged_rows(monkeypatch, options):
    monkeypatch.setattr(reader, "_MAXIMUM_EXPANDED_COUNT", 2**14)
    sources = create_months(4, 2**18, 2)
    expected = bind_model(sources, **options).totals

    def create_segmented_source():
        return SegmentedSource(sources, [build_source_segment(sources, HINTS)])

    bind_model([create_segmented_source()], **options)
    source = create_segmented_source()
    bound, _, peak_bytes = measure_allocations(lambda: bind_model([source], **options))
    assert not source.file_row_count
    assert peak_bytes < 2 * source.row_count
    np.testing.assert_allclose(*map(dataclasses.astuple, (bound.totals, expected)), 1e-10)


def test_classes_of_entries_are_counted_without_a_mask_for_each():
    sources = create_months(8, 2**14, 500)
    segment = build_source_segment(sources, HINTS)
    design = bind_model(
        sources, formula="I(lapsed / exposure) ~ C(month)", weights="exposure"
    ).design
    request = DeliveryRequest(FittedModel(design, np.zeros(len(design.parameter_names))))
    selection = SegmentSelection(segment, np.ones(len(sources), np.bool_), "", b"")
    assert selection.row_count > 2 * segment.merged_row_count  # or the classes are not counted
    request.can_use_segment(selection)
    is_usable, _, peak_bytes = measure_allocations(request.can_use_segment, selection)
    assert not is_usable
    assert peak_bytes < 200 * len(segment.entries.row_counts)
