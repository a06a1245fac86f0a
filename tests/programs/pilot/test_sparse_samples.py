"""The rare levels of a sparse sample, and the first round that takes its Hessian from it."""

import numpy as np
import pandas as pd
import pytest

from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.passes.pilot.settings import Settings
from fewround.passes.row_cache import RowCache
from fewround.programs.fit import fit_model
from fewround.programs.newton.rounds import run_rounds
from fewround.programs.newton.sampled_steps import run_score_round
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.summary import bind_objective
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.designs import bind_tables
from tests.support.oracle import fit_dense
from tests.support.portfolios import (
    FAMILY_FIELDS,
    FORMULA,
    check_against_oracle,
    create_frame,
    get_round_count,
    split_rows,
)
from tests.support.rows import (
    create_source,
    draw_sample,
    run_program,
)

SPARSE = Settings(sampling_interval=20, minimum_sample_row_count=1)
CLAIMS_FORMULA = "y ~ C(a) + x"


def create_claims(shares, row_count=400_000):
    generator = np.random.default_rng(0)
    levels = generator.choice(len(shares), row_count, p=np.array(shares) / sum(shares))
    x = generator.random(row_count)
    counts = generator.poisson(0.03 * np.exp(0.2 * (levels % 3) + 0.4 * x))
    return pd.DataFrame({"a": levels, "x": x, "y": counts})


def draw_levels(frame, family="poisson"):
    """Return the level index and the weight of each sampled row."""
    design = bind_tables(CLAIMS_FORMULA, frame, family=family).design
    source = create_source(frame, batch_row_count=40_000)
    subsamples = draw_sample(design, choose_sampling(SPARSE, len(frame)), source).subsamples
    levels = np.concatenate([subsample.batch.factors[0].values for subsample in subsamples])
    return levels, np.concatenate([subsample.batch.weights.values for subsample in subsamples])


def fit_claims(frame, exchanges):
    specification = ModelSpecification(formula=CLAIMS_FORMULA)
    sources = [create_source(block) for block in split_rows(frame, [1, 2])]
    return run_program(fit_model(specification, FitOptions(), settings=SPARSE), sources, exchanges)


def create_sampled_objective(family):
    frame = create_frame(family, 20_000)
    bound = bind_tables(FORMULA, frame, family=family, **FAMILY_FIELDS[family])
    sources = [create_source(block) for block in split_rows(frame, [1, 2])]
    objective, summary, _ = run_program(
        bind_objective(bound.design, bound.totals, choose_sampling(SPARSE, len(frame))), sources
    )
    return (
        objective,
        summary.sampling,
        sources,
        fit_dense(frame, FORMULA, family, **FAMILY_FIELDS[family]),
    )


@pytest.mark.parametrize("share", [0, 0.005, 0.5, 1])
@pytest.mark.parametrize("size", [0, 1, 7, 8, 9, 16_384, 40_003])
def test_true_indices_equal_those_of_numpy(size, share):
    mask = (np.random.default_rng(0).random(size + 1) < share)[1:]  # not aligned
    assert np.array_equal(find_true_indices(mask), np.flatnonzero(mask))


@pytest.mark.parametrize("dtype", [np.uint8, np.int16, np.float32, np.float64])
@pytest.mark.parametrize("index_count", [0, 1, 100])
def test_sparse_gather_equals_indexing(dtype, index_count):
    generator = np.random.default_rng(0)
    entries = generator.integers(100, size=10_000).astype(dtype)
    indices = generator.integers(len(entries), size=index_count, dtype=np.uint32)
    assert np.array_equal(gather_entries(entries, indices), entries[indices])


@pytest.mark.parametrize("family", ["poisson", "gaussian"])
@pytest.mark.parametrize("shares", [[1, 600, 399], [1, 600, 2, 397]])
def test_sample_has_each_row_of_a_rare_level_once(shares, family):
    frame = create_claims(shares)
    levels, weights = draw_levels(frame, family)
    for level in np.flatnonzero(np.array(shares) < 10):
        assert weights[levels == level].tolist() == [1.0] * (frame.a == level).sum()
    assert np.bincount(levels, weights) == pytest.approx(np.bincount(frame.a), rel=0.03)


@pytest.mark.parametrize("shares", [[1] * 10, [300] + [1] * 300])
def test_sorted_or_numerous_levels_do_not_enlarge_the_sample(shares):
    frame = create_claims(shares).sort_values("a")
    levels, weights = draw_levels(frame)
    assert len(levels) < (frame.y > 0).sum() + 1.1 * len(frame) / SPARSE.sampling_interval
    assert weights.sum() == pytest.approx(len(frame), rel=0.01)


def test_fit_with_a_sampled_first_hessian_is_certified_in_two_rounds(monkeypatch):
    monkeypatch.setattr("fewround.programs.pilot.partial_score._MAXIMUM_SCORE_SHARE", 0)
    frame, exchanges = create_claims([2, 600, 398]), []
    result = fit_claims(frame, exchanges)
    check_against_oracle(result, fit_dense(frame, CLAIMS_FORMULA))
    assert result["manifest"]["pilot"]["is_first_hessian_sampled"]
    rounds = [exchange.request for exchange in exchanges if exchange.name == "round"]
    assert [request.queries[0].has_hessian for request in rounds] == [False, True]
    assert get_round_count(result) == [exchange.name for exchange in exchanges].count("round") == 2
    assert result["manifest"]["diagnostics"]["round_drift_bounds"][0] is None


def test_first_hessian_is_exact_if_the_sample_has_few_rows_per_level():
    result = fit_claims(create_claims([1] * 100), [])
    assert not result["manifest"]["pilot"]["is_first_hessian_sampled"]


@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_score_round_approaches_the_estimate_with_or_without_the_sample(family):
    objective, sampling, sources, expected = create_sampled_objective(family)
    root = np.linalg.cholesky(expected.covariance)
    start = np.linalg.solve(objective.transform, expected.estimates + root.sum(axis=1))

    def measure_remaining_share():
        estimate = run_program(run_score_round(objective, sampling, start), sources)
        errors = np.linalg.solve(root, objective.transform @ estimate - expected.estimates)
        return np.sqrt(np.mean(errors**2))

    cached_share, shares = measure_remaining_share(), []
    for _ in range(5):  # the error of one sample has a long tail
        for source in sources:
            source.cache = RowCache()
        shares.append(measure_remaining_share())
        for source in sources:
            source.block_id += "'"
    assert shares[0] == cached_share
    assert np.mean(shares) < 0.35
    assert max(shares) < 0.6


def test_rounds_recover_from_a_score_round_that_overflows():
    objective, sampling, sources, expected = create_sampled_objective("poisson")
    start = 800.0 * objective.bounds.constant
    convergence = run_program(
        run_rounds(objective, start, 0.01, hessian_sampling=sampling), sources
    )
    errors = objective.transform @ convergence.solution.estimate - expected.estimates
    assert np.abs(errors / expected.standard_errors).max() <= 0.01


@pytest.mark.parametrize("batch_row_count", [1, 3, 5, 70])
def test_sparse_sample_of_tiny_batches_gives_the_pooled_fit(batch_row_count):
    frame = create_frame("poisson", 700)
    program = fit_model(ModelSpecification(formula=FORMULA), FitOptions(), settings=SPARSE)
    result = run_program(program, [create_source(frame, batch_row_count=batch_row_count)])
    check_against_oracle(result, fit_dense(frame, FORMULA))
