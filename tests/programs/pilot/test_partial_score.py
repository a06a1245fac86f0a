"""The score of a part of the rows replaces the first of two rounds."""

import numpy as np
import pandas as pd
import pytest

from fewround.passes.newton.sums import Query, SumsRequest, Thinned
from fewround.passes.pilot.settings import Settings
from fewround.passes.row_cache import RowCache
from fewround.programs.fit import fit_model
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.designs import bind_tables
from tests.support.oracle import fit_dense
from tests.support.portfolios import check_against_oracle, split_rows
from tests.support.rows import compute_reply, create_source, run_program

FORMULA = "y ~ C(a) + x"
SPARSE = Settings(sampling_interval=40, minimum_sample_row_count=1)


def create_claims(row_count, shares=(0.002, 0.6, 0.398)):
    generator = np.random.default_rng(0)
    levels = generator.choice(len(shares), row_count, p=shares)
    x = generator.random(row_count)
    counts = generator.poisson(0.02 * np.exp(0.2 * (levels % 3) + 0.4 * x))
    return pd.DataFrame({"a": levels, "x": x, "y": counts})


def compute_result(request, source):
    return unpack_result(compute_reply(request, source), request.create_result())


def fit_claims(frame):
    """Return the checked result and the names of the exchanges after the levels."""
    exchanges, sources = [], [create_source(block) for block in split_rows(frame, [1, 2])]
    program = fit_model(ModelSpecification(formula=FORMULA), FitOptions(), settings=SPARSE)
    result = run_program(program, sources, exchanges)
    check_against_oracle(result, fit_dense(frame, FORMULA))
    names = [exchange.name for exchange in exchanges]
    return result, names[1:]


@pytest.mark.parametrize(
    ("formula", "fields"), [(FORMULA, {}), ("y ~ bs(x, df=4)", {"where": "a > 0", "weights": "x"})]
)
def test_runs_estimate_the_score_and_count_the_claims_exactly(formula, fields):
    frame = create_claims(60_000)
    design = bind_tables(formula, frame, **fields).design
    source, size = create_source(frame, batch_row_count=25_001), len(design.parameter_names)
    sampling = choose_sampling(SPARSE, len(frame))

    def compute_scores(intercept, share):
        estimate = np.append(intercept, np.zeros(size - 1))
        queries = tuple(Query(estimate, rows, has_hessian=False) for rows in (Thinned(share), (0,)))
        source.cache = RowCache()
        result = compute_result(SumsRequest(design, sampling, queries), source)
        assert result.thinned_row_count < (share + 0.1) * len(frame)
        return (query.gradient for query in result.queries)

    gradient, exact = compute_scores(-3.0, 1.0)
    assert gradient == pytest.approx(exact)
    gradient, exact = compute_scores(-60.0, 0.05)  # only the claims have a score
    assert gradient == pytest.approx(exact)
    gradient, exact = compute_scores(0.0, 0.125)
    assert gradient[0] == pytest.approx(exact[0], rel=0.02)


def test_corrected_pilot_is_certified_in_one_round():
    result, names = fit_claims(create_claims(600_000, [0.6, 0.4]))
    assert names == ["summary", "partial_score", "round"]
    assert 0 < result["manifest"]["pilot"]["score_share"] < 0.6


def test_sample_that_memory_limits_gets_a_partial_score(monkeypatch):
    monkeypatch.setattr("fewround.passes.pilot.sampling.MAXIMUM_SAMPLE_BYTES", 400_000)
    frame, exchanges = create_claims(600_000, [0.6, 0.4]), []
    settings = Settings(sampling_interval=2, minimum_sample_row_count=1)
    program = fit_model(ModelSpecification(formula=FORMULA), FitOptions(), settings=settings)
    run_program(program, list(map(create_source, split_rows(frame, [1, 2]))), exchanges)
    assert [exchange.name for exchange in exchanges[-2:]] == ["partial_score", "round"]


@pytest.mark.parametrize("layout", ["shuffled", "by_level", "small_tasks", "small_level"])
def test_local_fits_need_their_own_exchange_only_if_tasks_have_few_claims(layout):
    frame, exchanges = create_claims(600_000, [0.5, 0.3, 0.2]), []
    blocks = split_rows(frame, [1] * (300 if layout == "small_tasks" else 6))
    if layout == "by_level":  # each task's cross products are singular
        blocks = [block for _, block in frame.groupby("a")]
    if layout == "small_level":  # only a task with few claims has it
        blocks.append(create_claims(2000).assign(a=3))
        frame = pd.concat(blocks, ignore_index=True)
    program = fit_model(ModelSpecification(formula=FORMULA), FitOptions(), settings=SPARSE)
    result = run_program(program, list(map(create_source, blocks)), exchanges)
    check_against_oracle(result, fit_dense(frame, FORMULA))
    names = [exchange.name for exchange in exchanges]
    assert ("pilot" in names) == layout.startswith("small")
    assert len(names) - names.count("levels") - names.count("pilot") <= 3
    assert result["manifest"]["pilot"]["local_fit_count"] == 3 * len(blocks)


@pytest.mark.parametrize("order", ["sorted", "policy_months"])
def test_similar_adjacent_rows_give_their_exact_score(order):
    frame = create_claims(600_000, [0.6, 0.4])
    if order == "sorted":
        frame = frame.sort_values("a", kind="stable")
    else:
        frame["x"] = frame.x.to_numpy()[::12].repeat(12)
    result, names = fit_claims(frame)
    assert names == ["summary", "partial_score", "round"]
    assert result["manifest"]["pilot"]["score_share"] > 0.6
