"""Fits whose rounds read segments equal those of the files, within bounds that include merging."""

import numpy as np
import pandas as pd
import pytest

from fewround.kernels.fused import plan, runs
from fewround.model.matrices import EPSILON
from fewround.passes.binding.totals import LevelTotalsRequest
from fewround.passes.inference.score_products import ScoreProductsRequest
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.programs.newton.round_sums import convert_sums
from fewround.protocol.aggregate import unpack_result
from tests.support.designs import bind_tables
from tests.support.extended_precision import fit_reference
from tests.support.panels import fit_panel, get_column
from tests.support.policy_months import create_monthly_frames, create_monthly_sources, pack_frames
from tests.support.rows import compute_reply, create_source
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment


@pytest.fixture(scope="module")
def frames():
    return create_monthly_frames()


@pytest.fixture(autouse=True)
def use_fused_kernel(monkeypatch):
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0)


def create_segmented_source(frames):
    return SegmentedSource(create_monthly_sources(frames), [pack_frames(frames)])


def test_a_fit_is_within_its_bounds_of_a_reference_in_extended_precision(frames):
    source, table = create_segmented_source(frames), pd.concat(frames)
    fit = fit_panel(
        [source], "claims", "fuel + power + I(power ** 2) + C(year)", exposure="exposure"
    )
    cells = table.groupby(["fuel", "power", "year"])[["claims", "exposure"]].sum().reset_index()
    columns = cells.fuel == "electric", cells.fuel == "petrol", cells.power, cells.power**2
    matrix = np.c_[np.ones(len(cells)), *columns, cells.year == 2024]
    reference = fit_reference(matrix, cells.claims / cells.exposure, cells.exposure)
    diagnostics = fit["manifest"]["diagnostics"]
    assert reference.measure_drift(get_column(fit, "estimate")) <= diagnostics["drift_bound"] < 0.01
    error = np.abs(get_column(fit) / reference.standard_errors - 1).max()
    assert error <= diagnostics["standard_error_bound"]


def test_a_round_reads_no_file_and_reports_that_it_merged(frames):
    source = create_segmented_source(frames)
    design = bind_tables("claims ~ region + value", pd.concat(frames), exposure="exposure").design
    for is_precise in (False, True):
        query = Query(np.zeros(len(design.parameter_names)), is_precise=is_precise)
        request = SumsRequest(design, None, (query,))
        (result,) = unpack_result(compute_reply(request, source), request.create_result()).queries
        assert convert_sums(query, result).is_merged == (source.file_row_count == 0) != is_precise


@pytest.mark.parametrize(
    "settings",
    [
        {"exposure": "exposure"},
        {"offset": "log(exposure)", "weights": "power", "where": "value < 12"},
        {"exposure": "exposure * value", "family": "tweedie", "power": 1.3},
        {"offset": "value / 20", "family": "tweedie", "power": 1.5},
    ],
)
def test_products_of_scores_read_no_file_and_equal_those_of_the_files(frames, settings):
    design = bind_tables("claims ~ region + value + C(year)", pd.concat(frames), **settings).design
    estimate = np.linspace(-2.5, 0.2, len(design.parameter_names))
    request, source = ScoreProductsRequest(design, estimate, False), create_segmented_source(frames)
    actual = compute_reply(request, source).sums
    precise = ScoreProductsRequest(design, estimate)
    expected = sum(compute_reply(precise, item).sums for item in create_monthly_sources(frames))
    assert source.file_row_count == 0
    np.testing.assert_allclose(actual, expected, 1e-10, 1e-12 * np.abs(expected).max())


def test_separated_events_are_summed_from_the_files():
    """The subtraction of their Pearson terms would leave no digit."""
    risk = np.random.default_rng(0).normal(size=5000)
    frames = [pd.DataFrame({"value": risk, "claims": (risk > 2).astype(int)})]
    design = bind_tables("claims ~ value", frames[0], family="binomial").design
    request = SumsRequest(design, None, (Query(np.array([-60.0, 30.0])),))
    sources = create_segmented_source(frames), *create_monthly_sources(frames)
    actual, expected = (
        unpack_result(compute_reply(request, source), request.create_result()).queries[0]
        for source in sources
    )
    assert actual.pearson == pytest.approx(expected.pearson, rel=100 * EPSILON)
    assert sources[0].file_row_count == len(risk)


def create_rare_rows(**columns):
    """Return rows, of which 3% are `cancelled` and have the values `columns`, and their source."""
    generator = np.random.default_rng(0)
    is_rare = generator.random(5000) < 0.03
    frame = pd.DataFrame({"value": generator.normal(size=5000), "share": 1.0, "visits": 2.0})
    frame = frame.assign(claims=generator.poisson(0.03, 5000), cancelled=is_rare.astype(int))
    frame = frame.assign(manual=np.nan, fuel=generator.choice(["diesel", "petrol"], 5000))
    for name, value in columns.items():
        frame.loc[is_rare, name] = value
    sources = [create_source(frame)]
    return frame, SegmentedSource(sources, [build_source_segment(sources)])


def test_gradient_that_cancels_is_summed_from_the_files():
    frame, source = create_rare_rows(share=1e18)
    design = bind_tables("claims ~ value", frame, exposure="share", where="cancelled == 0").design
    request = SumsRequest(design, None, (Query(np.array([-3.0, 0.1]), has_hessian=False),))
    actual, expected = (compute_reply(request, x).sums for x in (source, *source.sources))
    np.testing.assert_allclose(actual, expected, 1e-12)


def test_level_totals_of_an_overridden_response_equal_those_of_the_files():
    frame, source = create_rare_rows(manual=1.0, visits=np.nan)
    request = LevelTotalsRequest(bind_tables("fillna(manual, visits) ~ fuel", frame).design)
    expected = sum(compute_reply(request, item).sums for item in source.sources)
    np.testing.assert_array_equal(compute_reply(request, source).sums, expected)


def test_null_response_is_zero_in_a_part_that_the_plain_kernel_sums(monkeypatch):
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", np.inf)
    monkeypatch.setattr(runs, "_MAXIMUM_PLAIN_RUN_COUNT", 0)  # as for a factor of many months
    frame, _ = create_rare_rows(manual=2.0)
    sources = [create_source(frame := frame.assign(is_settled=frame.cancelled > 0))]
    source = SegmentedSource(sources, [build_source_segment(sources)])
    design = bind_tables("manual ~ value", frame, where="is_settled").design
    request = SumsRequest(design, None, (Query(np.array([-1.0, 0.1]), has_hessian=False),))
    actual, expected = (
        unpack_result(compute_reply(request, x), request.create_result())
        for x in (source, *sources)
    )
    np.testing.assert_allclose(actual.queries[0].gradient, expected.queries[0].gradient, 1e-12)
    assert source.file_row_count == 0
