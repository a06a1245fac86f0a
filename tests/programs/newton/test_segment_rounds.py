"""Fits whose rounds read segments equal those of the files, within bounds that include merging."""

import numpy as np
import pandas as pd
import pytest

from fewround.kernels.fused import plan
from fewround.model.matrices import EPSILON
from fewround.passes.inference.score_products import ScoreProductsRequest
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.programs.newton.round_sums import convert_sums
from fewround.protocol.aggregate import unpack_result
from tests.support.designs import bind_tables
from tests.support.extended_precision import fit_reference
from tests.support.panels import fit_panel, get_column
from tests.support.policy_months import create_monthly_frames, create_monthly_sources, pack_frames
from tests.support.rows import compute_reply
from tests.support.segment_sources import SegmentedSource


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
