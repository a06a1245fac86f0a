"""A recomputation finds the mistakes of a wide fit, also those that its own code would repeat."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.model import frozen_effects
from fewround.programs.wide import accuracy, fit, probes, recomputation, rounds
from tests.support.combinations import refit_on_sources, verify_on_frame, verify_refit
from tests.support.nested_models import create_nested_model, draw_nested_rows
from tests.support.rows import create_source

ROWS = draw_nested_rows(3, 3000)


def fit_model(response, is_crossed):
    model = create_nested_model(ROWS, response, "age", is_crossed)
    return fewround.fit(ROWS, model.wide_formula, **model.options)


@pytest.mark.parametrize("is_crossed", [False, True])
@pytest.mark.parametrize("response", ["claims", "margin", "cost"])
def test_search_that_has_stopped_early_is_found(response, is_crossed, monkeypatch):
    assert verify_on_frame(fit_model(response, is_crossed), ROWS) == []
    monkeypatch.setattr(rounds, "_STATIONARY_LOG_CHANGE", 100.0)
    monkeypatch.setattr(rounds._WideSource, "_reopen_variances", lambda *_: None)
    monkeypatch.setattr(fit, "check_stationary_strengths", lambda *_: iter(()))
    (problem,) = verify_on_frame(fit_model(response, is_crossed), ROWS)
    assert "no stationary point" in problem


@pytest.mark.parametrize("is_crossed", [False, True])
@pytest.mark.parametrize("response", ["claims", "cost"])
def test_variances_that_both_compute_wrongly_are_found(response, is_crossed, monkeypatch):
    def compute_large_variances(*arguments):
        variances = accuracy.compute_variances(*arguments)
        return replace(variances, coefficients=1.05 * variances.coefficients)

    for module in (rounds, probes, recomputation):
        monkeypatch.setattr(module, "compute_variances", compute_large_variances)
    (problem,) = verify_on_frame(fit_model(response, is_crossed), ROWS)
    assert "A standard error is 2." in problem


def test_frozen_effects_that_both_assign_wrongly_are_found(monkeypatch):
    formula = "claims ~ age + C(postcode, credibility=auto, within=[district])"
    full, new_rows = fewround.fit(ROWS, formula, frozen_refits=1), ROWS[:9].assign(postcode=99)
    sources, rows = list(map(create_source, [ROWS, new_rows])), pd.concat([ROWS, new_rows])
    assert verify_refit(refit_on_sources(full, sources), rows) == []
    create_effects = frozen_effects._create_effects
    monkeypatch.setattr(
        frozen_effects,
        "_create_effects",
        lambda factor, effects, *others: create_effects(factor, np.roll(effects, 1), *others),
    )
    (problem,) = verify_refit(refit_on_sources(full, sources), rows)
    assert "not those of `predict`" in problem
