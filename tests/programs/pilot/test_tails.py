"""The sample and the pilot of models with a heavy-tailed column."""

import numpy as np
import pandas as pd
import pytest

from fewround.passes.pilot import sampling as sampling_module
from fewround.passes.pilot.settings import Settings
from fewround.programs.fit import fit_model
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.designs import bind_tables
from tests.support.oracle import fit_dense
from tests.support.portfolios import check_against_oracle, draw_response, fit_blocks
from tests.support.rows import create_source, draw_sample, run_program

SAMPLED = Settings(sampling_interval=9, minimum_sample_row_count=1)
FORMULA = "y ~ C(a) + x"


def create_blocks(family, elasticity, seed=0):
    """Each block has its own level and elasticity, and the formula lacks the logarithm."""
    generator, blocks = np.random.default_rng(seed), []
    for _ in range(4):
        logarithms, levels = generator.normal(0, 1.5, 50_000), generator.integers(4, size=50_000)
        predictor = generator.normal(elasticity, 0.1) * logarithms + 0.2 * levels
        response = draw_response(family, predictor + generator.normal(-3, 0.2), generator)
        blocks.append(pd.DataFrame({"x": np.exp(logarithms), "a": levels, "y": response}))
    return blocks


def draw_values(frame, pooled_frame):
    """Return the sampled values of x, and the number of rows that each stands for."""
    design = bind_tables(FORMULA, pooled_frame).design
    sampling = choose_sampling(SAMPLED, len(pooled_frame))
    subsamples = draw_sample(design, sampling, create_source(frame)).subsamples
    values = np.concatenate([subsample.batch.variables[0].values for subsample in subsamples])
    return values, np.concatenate([subsample.intervals for subsample in subsamples])


@pytest.mark.parametrize("sign", [1, -1])
def test_sample_has_each_tail_row_once(sign):
    frame = create_blocks("poisson", 0.3)[0].assign(y=0.0)
    frame["x"] *= sign
    values, intervals = draw_values(frame, frame)

    limit = np.sort(frame.x.abs())[-100]
    assert sorted(values[abs(values) >= limit]) == sorted(frame.x[frame.x.abs() >= limit])
    assert (intervals[abs(values) >= limit] == 1).all()
    assert intervals.sum() == pytest.approx(len(frame), rel=0.01)
    assert len(values) < 2 * len(frame) / 9


def test_task_of_only_tail_rows_keeps_the_most_extreme_that_fit_in_memory(monkeypatch):
    pooled = pd.concat(create_blocks("poisson", 0.3)).assign(y=0.0)
    frame = pooled.nlargest(800, "x")
    monkeypatch.setattr(sampling_module, "compute_minimum_interval", lambda *_: 8)
    values, intervals = draw_values(frame, pooled)
    assert sorted(values[intervals == 1]) == sorted(frame.x[:100])


@pytest.mark.parametrize("elasticity", [-0.2, 0.4])
@pytest.mark.parametrize("family", ["poisson", "binomial", "gamma", "tweedie", "negative_binomial"])
def test_heavy_tailed_fit_reads_all_rows_in_two_rounds(family, elasticity):
    blocks, exchanges = create_blocks(family, elasticity), []
    result = fit_blocks(blocks, FORMULA, family, settings=SAMPLED, exchanges=exchanges)

    names = [exchange.name for exchange in exchanges]
    assert names.count("round") + names.count("line_search") <= 2
    assert result["manifest"]["pilot"]["method"] == "pooled_sample"


def test_requested_order_runs_local_fits_and_gives_the_same_fit():
    blocks = create_blocks("poisson", 0.1)
    results = [
        fit_blocks(blocks, FORMULA, settings=SAMPLED, options=FitOptions(order=order))
        for order in (None, 1)
    ]
    assert [x["manifest"]["pilot"]["method"] for x in results] == ["pooled_sample", "local_fits"]
    for result in results:
        check_against_oracle(result, fit_dense(pd.concat(blocks), FORMULA))


@pytest.mark.parametrize(("family", "term"), [("poisson", "log(x)"), ("gaussian", "x")])
def test_other_models_keep_their_local_fits(family, term):
    result = fit_blocks(create_blocks(family, 0.3)[:1], f"y ~ {term}", family)
    assert result["manifest"]["pilot"]["method"] == "local_fits"


def test_periodic_rows_do_not_bias_a_sampled_pilot():
    generator, months = np.random.default_rng(0), np.arange(12_000) % 12
    blocks = [
        pd.DataFrame({"month": months, "y": generator.poisson(0.05 * np.exp(months / 12))})
        for _ in range(50)
    ]
    settings = Settings(sampling_interval=100, minimum_sample_row_count=1)
    sources = [create_source(block, f"block {index}") for index, block in enumerate(blocks)]
    program = fit_model(ModelSpecification(formula="y ~ C(month)"), FitOptions(), settings=settings)
    result = run_program(program, sources)

    table = pd.DataFrame(result["coefficients"])
    errors = (result["manifest"]["pilot"]["estimate"] - table.estimate) / table.standard_error
    # Sampling alone leaves a deviation of sqrt(interval * claims per row), which is 2.8.
    assert errors.abs().max() < 9
