"""The summary of segments sums their exact score, so that a round can follow it at once."""

import functools

import numpy as np
import pandas as pd
import pytest

from fewround.passes.pilot.settings import Settings
from fewround.programs.fit import fit_model
from fewround.programs.pilot import sampling_interval
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.segments.format import SegmentHints
from tests.support.fits import complete_document
from tests.support.rows import answer_types, create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment

TASK_COUNT, POLICY_COUNT, MONTH_COUNT = 4, 40_000, 6
SETTINGS = Settings(sampling_interval=64, minimum_sample_row_count=1)
HINTS = SegmentHints(
    key_names=frozenset({"region", "age", "branch"}),
    measure_names=frozenset({"exposure"}),
    response_names=frozenset({"claims"}),
    numeric_names=frozenset({"age"}),
)
POISSON = {"formula": "claims ~ region + age", "exposure": "exposure"}
BINOMIAL = {"formula": "I(claims > 0) ~ region + age", "family": "binomial"}


@functools.cache
def create_task(index, packed_month_count):
    """Return the sources of one worker's months, and the segment of the first ones."""
    generator, sources = np.random.default_rng(index), []
    regions, ages = generator.choice(list("abc"), POLICY_COUNT), generator.random(POLICY_COUNT)
    for month in range(MONTH_COUNT):
        exposures = np.where(generator.random(POLICY_COUNT) < 0.05, 0.5, 1.0)
        claims = generator.poisson(0.03 * exposures * np.exp(ages - 0.5 * (regions == "b")))
        columns = {"region": regions, "age": ages, "exposure": exposures, "claims": claims}
        columns["branch"] = f"branch-{index}"
        sources.append(create_source(pd.DataFrame(columns), f"task-{index}-month-{month}"))
    return sources, build_source_segment(sources[:packed_month_count], HINTS)


def fit_tasks(model, order=None, packed_month_count=MONTH_COUNT):
    """Return the estimates, the pilot's distance in standard errors, and the later exchanges."""
    tasks = (create_task(index, packed_month_count) for index in range(TASK_COUNT))
    sources, exchanges = [SegmentedSource(items, [segment]) for items, segment in tasks], []
    program = fit_model(ModelSpecification(**model), FitOptions(order=order), settings=SETTINGS)
    fit = complete_document(run_program(answer_types(program, sources), sources, exchanges))
    estimates = np.array([item["estimate"] for item in fit["coefficients"]])
    error = fit["manifest"]["pilot"]["estimate"] - estimates
    distance = np.sqrt(error @ np.linalg.solve(fit["covariance"], error))
    return estimates, distance, [item.name for item in exchanges if item.name != "levels"]


@pytest.fixture
def enable_exact_scores(monkeypatch):
    monkeypatch.setattr(sampling_interval, "_SEGMENT_ROW_COUNT", 4096)
    return lambda: monkeypatch.setattr(sampling_interval, "_MINIMUM_EXACT_SCORE_ROW_COUNT", 0)


@pytest.mark.parametrize(
    ("model", "order"),
    [
        (POISSON, None),
        (POISSON, 2),
        (POISSON | {"where": "age > 0.2", "weights": "1 + age"}, None),
        (BINOMIAL, None),
    ],
    ids=str,
)
def test_one_round_follows_the_summary(enable_exact_scores, model, order):
    expected, _, sampled_names = fit_tasks(model, order)
    enable_exact_scores()
    estimates, distance, names = fit_tasks(model, order)
    assert names == ["summary", "round"] != sampled_names
    assert distance < 0.5
    np.testing.assert_allclose(estimates, expected, atol=1e-4)


def test_rows_without_a_segment_keep_their_sampling_noise(enable_exact_scores):
    expected, _, _ = fit_tasks(POISSON)
    enable_exact_scores()
    estimates, _, names = fit_tasks(POISSON, packed_month_count=4)
    assert names[0] == "summary" and len(names) == 3
    np.testing.assert_allclose(estimates, expected, atol=1e-4)


@pytest.mark.parametrize(
    ("model", "order"),
    [
        (BINOMIAL | {"link": "probit"}, None),
        (BINOMIAL | {"formula": "I(claims == 0) ~ region + age"}, None),
        (POISSON | {"formula": "claims ~ region + C(age < 0.0007)"}, None),
        (POISSON | {"formula": "claims ~ branch + age"}, None),
        (POISSON, 0),
    ],
    ids=["other_link", "positive_without_claims", "sparse_level", "absent_levels", "no_halves"],
)
def test_summary_sums_no_score_that_it_cannot_use(enable_exact_scores, monkeypatch, model, order):
    expected, _, _ = fit_tasks(model, order)
    enable_exact_scores()
    monkeypatch.delattr("fewround.passes.exact_scores.SegmentAccumulator")
    np.testing.assert_allclose(fit_tasks(model, order)[0], expected, atol=1e-2)
