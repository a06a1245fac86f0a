"""The sample, the local fits and what the pilot costs."""

import numpy as np
import pandas as pd
import pytest

from fewround.passes.pilot import sampling
from fewround.passes.pilot.local_fits import EXTRAPOLATION_WEIGHTS
from fewround.passes.pilot.settings import Settings
from fewround.passes.row_cache import RowCache
from fewround.programs.fit import fit_model
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.protocol.aggregate import merge_aggregates
from fewround.protocol.codec import encode_value
from fewround.protocol.results import convert_to_document
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.synthetic.generator import generate_table
from fewround.synthetic.portfolio import MAIN_FORMULA
from tests.support.designs import bind_tables
from tests.support.oracle import fit_dense
from tests.support.portfolios import (
    FORMULA,
    check_against_oracle,
    create_frame,
    draw_response,
    fit_blocks,
    get_round_count,
    get_values,
    split_rows,
)
from tests.support.rows import (
    compute_reply,
    create_source,
    draw_sample,
    run_program,
)

SAMPLED = Settings(sampling_interval=40, minimum_sample_row_count=1)


def drive_fit(specification, settings, compute_replies):
    """Return the result of a fit whose replies come from `compute_replies(exchange)`."""
    program, aggregate = fit_model(specification, FitOptions(), settings=settings), None
    try:
        while True:
            aggregate = merge_aggregates(compute_replies(program.send(aggregate)))
    except StopIteration as stop:
        return convert_to_document(stop.value)


def measure_pilot_drift(result):
    differences = result["manifest"]["pilot"]["estimate"] - get_values(result, "estimate")
    return np.abs(differences / get_values(result, "standard_error")).max()


def draw_subsamples(frame, formula="y ~ x", settings=SAMPLED):
    design, source = bind_tables(formula, frame).design, create_source(frame, batch_row_count=9000)
    plan = choose_sampling(settings, len(frame))
    return draw_sample(design, plan, source).subsamples


@pytest.mark.parametrize("order", [0, 1, 2])
def test_extrapolation_weights_cancel_errors_up_to_the_order(order):
    weights = np.array(EXTRAPOLATION_WEIGHTS[order])
    fit_counts = 2.0 ** np.arange(order + 1)
    moments = [weights @ fit_counts**power for power in range(order + 1)]
    assert moments == pytest.approx([1] + [0] * order)


def test_extrapolation_removes_most_of_the_bias_of_small_blocks():
    blocks = split_rows(create_frame("poisson", 60_000), [1] * 200)
    distances = []
    for order in (0, 1, 2):
        result = fit_blocks(blocks, settings=Settings(order=order, compares_anchor=False))
        errors = result["manifest"]["pilot"]["estimate"] - get_values(result, "estimate")
        distances.append(np.sqrt(errors @ np.linalg.solve(result["covariance"], errors)))
    assert max(distances[1:]) < distances[0] / 2


def test_rare_binomial_failures_are_all_sampled():
    frame = create_frame("binomial", 20_000)
    frame["y"] = 1.0 * (frame.index % 1000 != 7)
    result = fit_blocks([frame], "y ~ x", "binomial", settings=SAMPLED)
    check_against_oracle(result, fit_dense(frame, "y ~ x", "binomial"))
    assert measure_pilot_drift(result) < 1


def test_sample_without_a_positive_weight_is_redrawn():
    frame = create_frame("gamma")
    frame["w"] *= frame.index % 1000 == 7
    settings = Settings(sampling_interval=1000, minimum_sample_row_count=1)
    result = fit_blocks([frame], "y ~ x", "gamma", weights="w", settings=settings)
    check_against_oracle(result, fit_dense(frame, "y ~ x", "gamma", weights="w"))


def test_sample_keeps_rare_claims_and_does_not_follow_a_period():
    frame = pd.DataFrame({"x": np.arange(120_000) % 8 * 1.0, "y": np.arange(120_000) % 97 == 0})
    subsamples = draw_subsamples(frame)
    x, y, weights = (
        np.concatenate([get_column(subsample.batch).values for subsample in subsamples])
        for get_column in (lambda b: b.variables[0], lambda b: b.response, lambda b: b.weights)
    )
    assert weights @ y == frame.y.sum()
    assert np.bincount(x.astype(int), weights) == pytest.approx([15_000] * 8, rel=0.2)
    assert len(x) < 5000


def test_sample_of_common_claims_is_bounded_by_memory(monkeypatch):
    monkeypatch.setattr(sampling, "MAXIMUM_SAMPLE_BYTES", 100_000)
    frame = create_frame("poisson", 100_000)
    subsamples = draw_subsamples(frame, settings=Settings(sampling_interval=1))
    assert sum(subsample.batch.row_count for subsample in subsamples) < 10_000
    total = sum(
        subsample.batch.weights.values @ subsample.batch.response.values for subsample in subsamples
    )
    assert total == pytest.approx(frame.y.sum(), rel=0.1)


@pytest.mark.parametrize("keeps_cache", [True, False])
def test_rows_are_read_for_the_pilot_only_if_the_sample_is_lost(keeps_cache):
    frame, names = create_frame("poisson", 20_000), []
    settings = Settings(sampling_interval=8, minimum_sample_row_count=1)  # it has a `pilot`
    source = create_source(frame)
    iterate_batches = source.iterate_batches

    def compute_replies(exchange):
        def record_pass(*arguments):
            names.append(exchange.name)
            yield from iterate_batches(*arguments)

        source.iterate_batches = record_pass
        if not keeps_cache:
            source.cache = RowCache()
        return [compute_reply(exchange.request, source)]

    result = drive_fit(ModelSpecification(formula=FORMULA), settings, compute_replies)

    check_against_oracle(result, fit_dense(frame, FORMULA))
    assert ("pilot" in names) != keeps_cache
    assert source.cache.sample is None


def test_quorum_without_any_row_of_two_levels_still_gives_a_good_start():
    frame = create_frame("poisson", 30_000)
    sources = [create_source(block) for _, block in frame.groupby("a")]

    def compute_replies(exchange):
        responders = sources[1:-1] if exchange.accepts_quorum else sources
        return [compute_reply(exchange.request, source) for source in responders]

    result = drive_fit(ModelSpecification(formula=FORMULA), Settings(), compute_replies)

    check_against_oracle(result, fit_dense(frame, FORMULA))
    assert measure_pilot_drift(result) < 2
    assert get_round_count(result) <= 2


def test_workers_with_different_models_get_a_refined_pilot():
    generator = np.random.default_rng(0)
    blocks = [create_frame("poisson", 60_000, seed) for seed in range(4)]
    for index, block in enumerate(blocks):
        block["x"] = np.exp(block.x / 2)
        block["y"] = draw_response("poisson", 2 + index / 2 + block.x * index / 4, generator)

    def fit_with(**changes):
        settings = Settings(sampling_interval=30, minimum_sample_row_count=1, **changes)
        return fit_blocks(blocks, settings=settings, dispersion="pearson")

    refined, plain = fit_with(), fit_with(compares_anchor=False, refinement_limit=0)

    assert refined["manifest"]["pilot"]["refinement_count"] > 0
    assert measure_pilot_drift(refined) < measure_pilot_drift(plain) / 2


def test_a_fit_of_60_parameters_moves_under_200_kilobytes_per_worker():
    source, sizes = create_source(generate_table(100_000, claim_rate=0.2)), []

    def compute_replies(exchange):
        reply = compute_reply(exchange.request, source)
        sizes.extend(len(encode_value(message)) for message in (exchange.request, reply))
        return [reply]

    specification = ModelSpecification(formula=MAIN_FORMULA, exposure="exposure")
    drive_fit(specification, SAMPLED, compute_replies)

    assert sum(sizes) < 200_000


def test_accurate_pairs_at_the_anchor_save_a_round_unless_an_order_is_requested():
    blocks = split_rows(generate_table(40_000, claim_rate=0.1), [1] * 8)
    specification = ModelSpecification(formula=MAIN_FORMULA, exposure="exposure")
    default, requested = (
        run_program(fit_model(specification, options), list(map(create_source, blocks)))
        for options in (FitOptions(), FitOptions(order=1))
    )

    assert default["manifest"]["pilot"]["pairs"] == "anchor"
    assert requested["manifest"]["pilot"]["pairs"] == "extrapolated"
    assert (get_round_count(default), get_round_count(requested)) == (1, 2)


def test_manifest_counts_the_passes_of_local_fits():
    blocks = split_rows(create_frame("poisson", 6_000), [1, 2])
    pilots = [
        fit_blocks(blocks, settings=settings)["manifest"]["pilot"]
        for settings in (Settings(pass_limit=1), Settings(order=0, pass_limit=2))
    ]
    assert [pilot["evaluated_row_count"] for pilot in pilots] == [6_000, 12_000]


def test_blocks_of_equal_size_and_period_draw_different_samples():
    def draw_months(block_id):
        frame = pd.DataFrame({"y": 0.0, "month": np.arange(12_000) % 12})
        design = bind_tables("y ~ month", frame, family="gaussian").design
        sample = draw_sample(
            design, choose_sampling(SAMPLED, len(frame)), create_source(frame, block_id)
        )
        return np.concatenate(
            [subsample.batch.variables[0].values for subsample in sample.subsamples]
        ).tolist()

    assert draw_months("a") == draw_months("a") != draw_months("b")
