"""With many wide replies, the pilot's steps reuse the Hessian of the local fits."""

import dataclasses

import numpy as np
import pandas as pd
import pytest

from fewround.model.matrices import Decomposition
from fewround.passes.pilot import summary
from fewround.passes.pilot.settings import Settings
from fewround.programs.fit import fit_model
from fewround.programs.pilot import chord_steps, pilot
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.oracle import fit_dense
from tests.support.portfolios import check_against_oracle, get_round_count, split_rows
from tests.support.rows import create_source, run_program

FORMULA = "y ~ C(a) + x"
SPARSE = Settings(sampling_interval=20, minimum_sample_row_count=1)
ROW_COUNT = 600_000


def create_claims(level_difference):
    """The second half of the rows has another level and slope, so local fits disagree."""
    generator = np.random.default_rng(0)
    levels, x = generator.integers(3, size=ROW_COUNT), generator.random(ROW_COUNT)
    difference = level_difference * (np.arange(ROW_COUNT) >= ROW_COUNT // 2) * (1 + x)
    counts = generator.poisson(0.02 * np.exp(0.2 * levels + 0.4 * x + difference))
    return pd.DataFrame({"a": levels, "x": x, "y": counts})


def fit_claims(frame, exchanges=None):
    """Return the checked result, and each step of the pilot with whether it had a Hessian."""
    sources = [create_source(block) for block in split_rows(frame, [1, 1])]
    exchanges = [] if exchanges is None else exchanges
    program = fit_model(ModelSpecification(formula=FORMULA), FitOptions(), settings=SPARSE)
    result = run_program(program, sources, exchanges)
    check_against_oracle(result, fit_dense(frame, FORMULA))
    steps = [item for item in exchanges if item.name in ("refinement", "partial_score")]
    return result, [(s.name, any(q.has_hessian for q in s.request.queries)) for s in steps]


@pytest.mark.parametrize(("difference", "name"), [(0, "partial_score"), (0.4, "refinement")])
def test_steps_without_hessians_cost_no_round(monkeypatch, difference, name):
    monkeypatch.setattr("fewround.programs.pilot.partial_score._MAXIMUM_SCORE_SHARE", 1)
    frame = create_claims(difference)
    expected, steps = fit_claims(frame)
    assert (name, True) in steps and all(has_hessian for _, has_hessian in steps)
    monkeypatch.setattr(chord_steps, "_MINIMUM_SAVED_BYTES", 0)
    result, chords = fit_claims(frame)
    assert chords == [(step_name, False) for step_name, _ in steps]
    assert get_round_count(result) == get_round_count(expected)


def test_summary_without_cross_products_gives_the_same_pilot(monkeypatch):
    frame = create_claims(0.4)
    expected, expected_steps = fit_claims(frame)
    monkeypatch.setattr(summary, "_MINIMUM_ABRIDGED_PARAMETER_COUNT", 0)
    result, steps = fit_claims(frame)
    assert steps == expected_steps and get_round_count(result) == get_round_count(expected)
    assert result["coefficients"] == expected["coefficients"]


def test_abridged_summary_is_repeated_for_a_pooled_anchor(monkeypatch):
    monkeypatch.setattr(pilot, "solve_summary_fits", lambda *_: None)
    frame, exchanges = create_claims(0), []
    expected, _ = fit_claims(frame)
    monkeypatch.setattr(summary, "_MINIMUM_ABRIDGED_PARAMETER_COUNT", 0)
    result, _ = fit_claims(frame, exchanges)
    assert [item.name for item in exchanges].count("summary") == 2
    assert result["manifest"]["pilot"] == expected["manifest"]["pilot"]


def test_newton_steps_follow_chord_steps_that_shrink_slowly(monkeypatch):
    def create_poor_chord(*arguments):
        chord = chord_steps.create_chord(*arguments)
        hessian = 0.02 * chord.hessian
        return dataclasses.replace(chord, hessian=hessian, decomposition=Decomposition(hessian))

    monkeypatch.setattr(chord_steps, "_MINIMUM_SAVED_BYTES", 0)
    monkeypatch.setattr(pilot, "create_chord", create_poor_chord)
    result, steps = fit_claims(create_claims(0.4))
    assert steps[:3] == [("refinement", False)] * 2 + [("refinement", True)]
    refinement_count = [name for name, _ in steps].count("refinement")
    assert result["manifest"]["pilot"]["refinement_count"] == refinement_count
