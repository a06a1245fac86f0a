"""A refit from segments has the estimate and the checks of a refit from the files."""

import functools

import numpy as np
import pyarrow as pa
import pytest

from fewround.kernels.fused import plan
from fewround.passes.refit import deliveries, segment_sums
from fewround.passes.refit.outlier_files import select_outliers
from fewround.passes.refit.rate_changes import FittedModel
from fewround.programs.binding.binding import bind_design
from fewround.programs.fit import fit_model
from fewround.programs.refit import stored_refit
from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.refit import refit_model
from fewround.protocol.aggregate import merge_aggregates, unpack_result
from fewround.protocol.datasets import Block
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.segments.format import SegmentHints
from tests.support.fits import complete_document
from tests.support.refits import load_saved_fit
from tests.support.rows import answer_types, compute_reply, create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment

POLICY_COUNT, MONTH_COUNT = 6000, 26
HINTS = SegmentHints(
    key_names=frozenset({"region", "age", "mileage", "year", "month"}),
    measure_names=frozenset({"exposure"}),
    response_names=frozenset({"claims", "amount"}),
    numeric_names=frozenset({"age", "mileage"}),
)
TERMS = "C(region) + age + mileage"
MODELS = [
    {"formula": f"claims ~ {TERMS}"},
    {"formula": f"claims ~ {TERMS} + C(year)", "where": "age > -1"},
    {"formula": "claims ~ age + period(month, format='%Y-%m')"},
    {"formula": "claims ~ age + C(region, levels=['a', 'b'], fallback='b')", "weights": "mileage"},
]
TWEEDIE = {
    "formula": f"amount ~ {TERMS}",
    "family": "tweedie",
    "power": 1.5,
    "exposure": "exposure",
}
SEVERITY = {
    "formula": f"I(amount / claims) ~ {TERMS}",
    "family": "gamma",
    "weights": "claims",
    "where": "claims > 0",
}


@pytest.fixture(autouse=True)
def use_fused_kernel(monkeypatch):
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0)


@functools.cache
def create_month(month, version=0):
    """A later `version` has other claims."""
    generator = np.random.default_rng(0)
    regions = generator.choice(["a", "b", "c", "d"], POLICY_COUNT, p=[0.5, 0.3, 0.19, 0.01])
    ages, mileages = generator.normal(size=POLICY_COUNT), generator.gamma(4, 0.25, POLICY_COUNT)
    exposures = np.random.default_rng(month).choice([0, 0.5, 1], POLICY_COUNT, p=[0.01, 0.04, 0.95])
    generator = np.random.default_rng([month, version])
    claims = generator.poisson(0.04 * exposures * np.exp(0.3 * ages + 0.2 * (regions == "b")))
    columns = {"region": regions, "age": ages, "mileage": mileages, "exposure": exposures}
    columns |= {"claims": claims, "amount": claims * generator.gamma(2, 50, POLICY_COUNT)}
    year = 2028 + month // 12
    periods = {
        "year": [year] * POLICY_COUNT,
        "month": [f"{year}-{month % 12 + 1:02}"] * POLICY_COUNT,
    }
    return create_source(pa.table(columns | periods), f"{month}-{version}")


def run_job(program, sources, segments, directory):
    """Return the result of one task, and the rows that it has read from files."""
    sources[0].results_directory = directory
    source = SegmentedSource(sources, segments)
    result = run_program(answer_types(program, [source]), [source])
    return complete_document(result), source.file_row_count


def assert_close(actual, expected, path=""):
    if isinstance(expected, dict):
        assert actual.keys() == expected.keys(), path
        for key in expected:
            assert_close(actual[key], expected[key], f"{path}/{key}")
    elif isinstance(expected, list):
        for item, other in zip(actual, expected, strict=True):
            assert_close(item, other, path)
    elif not isinstance(expected, float):
        assert actual == expected, path
    else:
        assert actual == pytest.approx(expected, rel=1e-3, abs=1e-5), path


@pytest.mark.parametrize(
    "options", [*({"exposure": "exposure"} | model for model in MODELS), SEVERITY, TWEEDIE], ids=str
)
def test_nights_agree_with_those_from_files(tmp_path, options):
    """The first night adds a month, and the second has late claims in most files."""
    first = [create_month(month) for month in range(MONTH_COUNT - 1)]
    second = [*first, create_month(MONTH_COUNT - 1)]
    third = [create_month(month, int(month % 5 > 0)) for month in range(MONTH_COUNT)]
    program = fit_model(ModelSpecification(**options), FitOptions(tolerance=1e-3))
    segments = [build_source_segment(first, HINTS)]
    previous, read_count = run_job(program, first, segments, tmp_path / "segments")
    assert not read_count
    for earlier, sources in ((first, second), (second, third)):
        new_ids = [item.block_id for item in sources if item not in earlier]
        blocks = [Block(key, f"{key}.parquet", POLICY_COUNT) for key in new_ids]
        segments = [build_source_segment(third, HINTS)] if sources is third else segments
        (actual, read_count), (expected, _) = (
            run_job(refit_model(load_saved_fit(previous), blocks, Bounds(0.5)), sources, *arguments)
            for arguments in ((segments, tmp_path / "segments"), ([], tmp_path / "files"))
        )
        assert read_count <= (
            0 if sources is third else 12 * POLICY_COUNT
        )  # the new month's passes
        for name in (
            "row_count",
            "deviance",
            "null_deviance",
            "log_likelihood",
            "actual_over_expected",
        ):
            assert_close(actual[name], expected[name], name)
        for name in ("rate_change", "new_blocks", "limits", "recent_deliveries"):
            assert_close(actual["changes"][name], expected["changes"][name], name)
        for item, other in zip(actual["coefficients"], expected["coefficients"], strict=True):
            assert abs(item["estimate"] - other["estimate"]) < 2e-3 * other["standard_error"]
            assert item["standard_error"] == pytest.approx(other["standard_error"], rel=0.02)
        previous = actual


def test_late_claims_reuse_the_sums_of_the_merged_rows(tmp_path, monkeypatch):
    """The rewritten segment has new blocks and others, and only a new basis takes a pass."""
    first = [create_month(month) for month in range(MONTH_COUNT)]
    second = [create_month(month, int(month == 3)) for month in range(MONTH_COUNT)]
    monkeypatch.setattr(SegmentedSource, "slots_id", tmp_path.name.encode())
    estimates, sum_rows = [], segment_sums._sum_rows

    def record_pass(basis, *arguments):
        estimates.append(basis.estimate.tobytes())
        return sum_rows(basis, *arguments)

    monkeypatch.setattr(segment_sums, "_sum_rows", record_pass)
    model = ModelSpecification(exposure="exposure", **MODELS[0])
    segments = [build_source_segment(first, HINTS)]
    previous, _ = run_job(fit_model(model, FitOptions()), first, segments, tmp_path / "segments")
    program = refit_model(load_saved_fit(previous), [], Bounds())
    previous, _ = run_job(program, first, segments, tmp_path / "segments")
    blocks = [Block(second[3].block_id, "3.parquet", POLICY_COUNT)]
    monkeypatch.setattr(SegmentedSource, "new_block_ids", [blocks[0].id])
    earlier_estimates = set(estimates)
    estimates.clear()
    reads = []
    monkeypatch.setattr(
        stored_refit, "_record_reads", lambda _, x: reads.append((x.block_ids, x.row_count))
    )
    (actual, read_count), (expected, _) = (
        run_job(refit_model(load_saved_fit(previous), blocks, Bounds(0.5)), second, *arguments)
        for arguments in (
            ([build_source_segment(second, HINTS)], tmp_path / "segments"),
            ([], tmp_path / "files"),
        )
    )
    assert earlier_estimates
    assert earlier_estimates.isdisjoint(estimates)
    assert read_count <= POLICY_COUNT  # the totals of the new block
    assert reads[0] == ({blocks[0].id}, POLICY_COUNT)
    assert reads[-1][1] == MONTH_COUNT * POLICY_COUNT  # without cached sums
    assert_close(actual["deviance"], expected["deviance"])
    for name in ("rate_change", "new_blocks", "limits"):
        assert_close(actual["changes"][name], expected["changes"][name], name)
    for item, other in zip(actual["coefficients"], expected["coefficients"], strict=True):
        assert abs(item["estimate"] - other["estimate"]) < 2e-3 * other["standard_error"]


@pytest.mark.parametrize(
    "options",
    [
        *({"exposure": "exposure"} | model for model in MODELS),
        TWEEDIE,
        {
            "formula": f"I(claims > 0) ~ {TERMS}:C(year)",
            "family": "binomial",
            "weights": "exposure",
        },
        SEVERITY,
    ],
    ids=str,
)
def test_totals_of_each_block_equal_those_of_its_file(options, monkeypatch):
    monkeypatch.setattr(deliveries, "_MINIMUM_MULTIPLICITY", 0)
    sources = [create_month(month) for month in range(8, 16)]
    source = SegmentedSource(sources[1:], [build_source_segment(sources, HINTS)])
    design = run_program(bind_design(ModelSpecification(**options)), sources).design
    estimate = np.random.default_rng(0).normal(0, 0.2, len(design.parameter_names))
    request = deliveries.DeliveryRequest(
        FittedModel(design, estimate, sparse_periods=((0, 1, 0.1),)),
        tuple(item.block_id for item in reversed(sources)),
        variable_indices=tuple(range(len(design.variables))),
    )
    actual = compute_reply(request, source)
    expected = merge_aggregates([compute_reply(request, item) for item in sources[1:]])
    assert not source.file_row_count
    np.testing.assert_allclose(actual.sums, expected.sums, rtol=1e-11)
    assert actual.maxima == expected.maxima


@pytest.mark.parametrize("multiplier", [0, 1])
def test_unlisted_file_without_claims_is_an_outlier_in_a_segment(multiplier, monkeypatch):
    monkeypatch.setattr(deliveries, "_MINIMUM_MULTIPLICITY", 0)
    policies = {"age": np.arange(POLICY_COUNT) % 60}
    claims = np.random.default_rng(0).poisson(0.02, (8, POLICY_COUNT))
    claims[5] *= multiplier
    sources = [
        create_source(pa.table(policies | {"claims": x}), f"{i}") for i, x in enumerate(claims)
    ]
    source = SegmentedSource(sources, [build_source_segment(sources)])
    design = run_program(bind_design(ModelSpecification(formula="claims ~ age")), sources).design
    model = FittedModel(design, np.array([np.log(0.02), 0]))
    request = deliveries.DeliveryRequest(model, (deliveries.OTHER_BLOCKS, "0"))
    totals = unpack_result(compute_reply(request, source), request.create_result())
    assert not source.file_row_count
    assert select_outliers(totals.outlier_ids) == (set() if multiplier else {"5"})


@pytest.mark.xfail(strict=True, reason="A commit packs a mostly zero column in the sparse table.")
def test_first_fit_with_a_sparse_condition_reads_no_file(tmp_path):
    generator, ages = np.random.default_rng(0), np.arange(POLICY_COUNT) % 60
    sources = []
    for index in range(4):
        claims, cancelled = generator.poisson(0.03, (2, POLICY_COUNT))
        cancelled_ages = pa.array(ages, mask=cancelled > 0)
        table = pa.table({"age": cancelled_ages, "claims": claims, "cancelled": cancelled})
        sources.append(create_source(table, f"{index}"))
    model = ModelSpecification(formula="claims ~ age", where="cancelled == 0")
    program = fit_model(model, FitOptions())
    assert run_job(program, sources, [build_source_segment(sources)], tmp_path)[1] == 0
