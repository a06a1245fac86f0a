"""The sample of a task's segments estimates the sums of its rows, and starts the fit."""

import functools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from fewround.errors import RefusalError
from fewround.model.formula.parser import parse_model
from fewround.passes import segment_sample
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.sparse_rows import find_required_rows
from fewround.programs.binding.binding import bind_design
from fewround.programs.fit import fit_model
from fewround.protocol.exchange import run_exchange
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.segments.format import SegmentHints
from fewround.segments.sampling import sample_rows, sample_sparse_rows
from tests.support.fits import complete_document
from tests.support.rows import answer_types, create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment, count_batch_rows

POLICY_COUNT, MONTH_COUNT = 10_000, 12
HINTS = SegmentHints(
    key_names=frozenset({"region", "age", "value", "month"}),
    measure_names=frozenset({"exposure"}),
    response_names=frozenset({"claims", "amount"}),
    numeric_names=frozenset({"age", "value"}),
)
TERMS = "region + age + C(month)"
MODELS = [
    {"formula": f"claims ~ {TERMS}", "exposure": "exposure"},
    {"formula": f"claims ~ {TERMS}", "exposure": "exposure", "where": "age > 0 and month > 2"},
    {"formula": f"I(claims > 0) ~ {TERMS}", "family": "binomial", "link": "probit"},
    {"formula": f"I(amount / exposure) ~ {TERMS}", "family": "tweedie", "power": 1.5},
    {"formula": f"amount ~ {TERMS}", "family": "gaussian", "weights": "exposure"},
]


@functools.cache
def create_book(minimum_rare_claim_count=0):
    """Return the months' sources and their segment. A level is rare, and `value` has a tail."""
    generator = np.random.default_rng(0)
    regions = generator.choice(["a", "b", "c", "rare"], POLICY_COUNT, p=[0.5, 0.3, 0.199, 0.001])
    ages, values = generator.normal(size=POLICY_COUNT), generator.pareto(2, POLICY_COUNT)
    sources = []
    for month in range(MONTH_COUNT):
        exposures = np.where(generator.random(POLICY_COUNT) < 0.05, 0.5, 1.0)
        claims = generator.poisson(0.04 * exposures * np.exp(0.4 * ages + (regions == "rare")))
        claims = np.maximum(claims, minimum_rare_claim_count * (regions == "rare"))
        columns = {"region": regions, "age": ages, "value": values, "exposure": exposures}
        columns |= {"claims": claims, "amount": claims * generator.gamma(2, 0.5, POLICY_COUNT)}
        table = pa.table(columns | {"month": np.full(POLICY_COUNT, month)})
        sources.append(create_source(table, f"month-{month}"))
    return sources, build_source_segment(sources, HINTS)


def sum_sample_and_rows(options, source, interval):
    """Return the sums of the sample of `source`, and those of its files."""
    design = run_program(bind_design(ModelSpecification(**options)), source.sources).design
    estimate = np.random.default_rng(1).normal(0, 0.2, len(design.parameter_names))
    estimate[0] = -2
    sampling = Sampling(
        interval=interval, pooled_row_count=source.row_count, minimum_row_count=1, subsample_count=2
    )
    requests = (
        (SumsRequest(design, sampling, (Query(estimate, "sample"),)), [source]),
        (SumsRequest(design, None, (Query(estimate),)), source.sources),
    )
    return [run_program(run_exchange("sums", x), y).queries[0] for x, y in requests]


@pytest.mark.parametrize("options", MODELS, ids=str)
@pytest.mark.parametrize("has_other_rows", [False, True])
def test_sample_of_every_row_has_the_exact_sums(options, has_other_rows):
    sources, segment = create_book()
    segment = build_source_segment(sources[:8], HINTS) if has_other_rows else segment
    source = SegmentedSource(sources[1:], [segment])
    sample, rows = sum_sample_and_rows(options, source, 1)
    np.testing.assert_allclose(sample.gradient, rows.gradient, rtol=1e-9, atol=1e-7)
    np.testing.assert_allclose(sample.hessians[0], rows.hessians[0], rtol=1e-9, atol=1e-7)
    assert sample.deviance == pytest.approx(rows.deviance, rel=1e-9)
    assert source.file_row_count == has_other_rows * 4 * POLICY_COUNT


@pytest.mark.parametrize("options", MODELS, ids=str)
def test_sparse_sample_estimates_the_sums(options):
    sources, segment = create_book()
    source = SegmentedSource(sources, [segment])
    sample, rows = sum_sample_and_rows(options, source, 16)
    for actual, expected in (
        (sample.gradient, rows.gradient),
        (sample.hessians[0], rows.hessians[0]),
    ):
        assert np.abs(actual - expected).max() < 0.1 * np.abs(expected).max()
    assert not source.file_row_count


@pytest.mark.parametrize(("task_count", "expected_share"), [(2, 1 / 2), (4, 1 / 4), (64, 1 / 4)])
def test_small_task_draws_its_share_of_a_sample(task_count, expected_share):
    sources, segment = create_book()
    source = SegmentedSource(sources, [segment])
    model = ModelSpecification(formula="exposure ~ age")
    design = run_program(bind_design(model), sources).design
    selections, _ = source.split_rows(lambda selection: True)

    def count_drawn_rows(task_row_count):
        sampling = Sampling(
            interval=1,
            pooled_row_count=task_row_count,
            minimum_row_count=1,
            subsample_count=1,
            segment_row_count=source.row_count // 16,
            segment_task_row_count=task_row_count,
        )
        sample = segment_sample.draw_segment_sample(design, sampling, selections, lambda: None)
        (subsample,) = sample.subsamples
        assert subsample.batch.weights.values.sum() == pytest.approx(source.row_count, rel=0.1)
        return subsample.batch.row_count

    share = count_drawn_rows(task_count * source.row_count) / count_drawn_rows(source.row_count)
    assert share == pytest.approx(expected_share, rel=0.2)


@pytest.mark.parametrize("is_sparse_table", [False, True])
def test_rare_and_extreme_rows_are_drawn_more_often(is_sparse_table):
    sources, segment = create_book()
    names, is_selected = ["region", "value", "claims"], np.ones(MONTH_COUNT, bool)
    if is_sparse_table:
        batch, intervals = sample_sparse_rows(segment, is_selected, 4, names)
    else:
        batch, intervals = sample_rows(segment, segment.select_entries(is_selected), 64, names)
    drawn = list(count_batch_rows([batch], names[:2]).elements())
    batches = [item for source in sources for item in source.iterate_batches(names)]
    rows = [x[:2] for x in count_batch_rows(batches, names).elements() if x[2] >= is_sparse_table]
    assert intervals.sum() == pytest.approx(len(rows), rel=0.1)
    share = len(drawn) / len(rows)
    largest = max(row[1] for row in rows)  # the bits of a positive float have its order
    for is_boosted in (lambda row: row[0] == "rare", lambda row: row[1] == largest):
        assert sum(map(is_boosted, drawn)) > 2 * share * sum(map(is_boosted, rows))


@pytest.mark.parametrize(
    "options",
    [
        {"formula": "I(claims == 0) ~ age", "family": "binomial", "link": "probit"},
        {"formula": "I(claims == 0) ~ age", "family": "binomial"},
        {"formula": "I(claims + 1) ~ age", "family": "gamma"},
        {"formula": "exposure ~ age", "where": "claims == 0"},
        {"formula": "claims ~ age", "where": "value > 8"},
    ],
    ids=str,
)
def test_pilot_is_near_the_estimate_if_rows_without_claims_matter(options, monkeypatch):
    """Their response is positive, or `where` selects too few of them for a segment's sample."""
    drawn_row_count = 2**4 if "value" in options.get("where", "") else 2**14
    monkeypatch.setattr(segment_sample, "_MAXIMUM_DRAWN_ROW_COUNT", drawn_row_count)
    sources, segment = create_book()
    source = SegmentedSource(sources, [segment])
    program = fit_model(ModelSpecification(**options), FitOptions())
    fit = complete_document(run_program(answer_types(program, [source]), [source]))
    estimate = [item["estimate"] for item in fit["coefficients"]]
    np.testing.assert_allclose(fit["manifest"]["pilot"]["estimate"], estimate, atol=0.05)
    assert len(fit["manifest"]["rounds"]) <= 2


def test_level_with_only_claims_separates_a_response_of_rows_without_claims(monkeypatch):
    monkeypatch.setattr(segment_sample, "_MAXIMUM_DRAWN_ROW_COUNT", 2**14)
    sources, segment = create_book(minimum_rare_claim_count=1)
    source = SegmentedSource(sources, [segment])
    program = fit_model(ModelSpecification(formula="I(claims == 0) ~ region"), FitOptions())
    with pytest.raises(RefusalError) as raised:
        run_program(answer_types(program, [source]), [source])
    assert raised.value.reason.code == "separation"


def test_severity_model_reads_only_the_sparse_table():
    sources, segment = create_book()
    model = ModelSpecification(
        formula=f"I(amount / claims) ~ {TERMS}",
        family="gamma",
        weights="claims",
        where="claims > 0",
        covariance="robust",
    )
    source = SegmentedSource(sources[2:], [segment])
    actual, expected = (
        run_program(answer_types(fit_model(model, FitOptions(tolerance=1e-5)), items), items)
        for items in ([source], source.sources)
    )
    assert not source.file_row_count
    for name in ("row_count", "observation_count"):
        assert actual[name] == expected[name]
    assert actual["manifest"]["excluded_row_count"] == source.row_count - actual["row_count"]
    for name in ("estimate", "standard_error"):
        values = ([item[name] for item in fit["coefficients"]] for fit in (actual, expected))
        np.testing.assert_allclose(*values, rtol=1e-3, atol=1e-5)


def test_paused_task_does_not_block_the_sparse_rows_of_another():
    sources, segment = create_book()
    roles = parse_model(ModelSpecification(formula="amount ~ age", where="claims > 0")).roles
    paused, other = (SegmentedSource(sources, [segment]) for _ in range(2))
    is_paused, may_resume = threading.Event(), threading.Event()
    rows = find_required_rows(paused, roles, ["age"])
    rows.other_rows.check_interrupt = lambda: is_paused.set() or may_resume.wait()
    with ThreadPoolExecutor(2) as executor:
        try:
            executor.submit(lambda: rows.row_count)
            assert is_paused.wait(60)
            assert executor.submit(lambda: find_required_rows(other, roles, []).row_count).result(
                60
            )
        finally:
            may_resume.set()


@pytest.mark.parametrize(
    "options", [*MODELS, {"formula": f"claims ~ {TERMS}", "family": "gaussian"}], ids=str
)
def test_statistics_of_a_fit_equal_those_from_files(options):
    sources, segment = create_book()
    actual, expected = (
        run_program(fit_model(ModelSpecification(**options), FitOptions(tolerance=1e-3)), rows)
        for rows in ([SegmentedSource(sources, [segment])], sources)
    )
    for name in ("deviance", "null_deviance", "log_likelihood", "aic", "dispersion"):
        assert actual[name] == pytest.approx(expected[name], rel=1e-6), name
