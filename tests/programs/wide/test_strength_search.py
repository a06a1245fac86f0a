"""A wide fit finds the strengths of the same model without a wide factor, and refits to itself."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.programs.wide import rounds
from tests.support.combinations import refit_on_sources, verify_on_frame
from tests.support.nested_models import (
    DENSE_TERMS,
    create_nested_model,
    draw_nested_model,
    draw_nested_rows,
    measure_drift,
    measure_error_ratio,
)
from tests.support.rows import create_source

TRENDS = "C(district, credibility=auto):year"


def check_wide_form(model):
    wide, dense = (
        fewround.fit(model.rows, formula, **model.options)
        for formula in (model.wide_formula, model.dense_formula)
    )
    assert wide.result.wide and not dense.result.wide
    assert measure_drift(wide, dense) < 0.05
    assert measure_drift(wide, refit_on_sources(wide, [create_source(model.rows)])) < 0.02
    assert measure_error_ratio(wide, dense) < 0.02
    return wide


@pytest.mark.parametrize("seed", range(12))
def test_random_model_has_one_result(seed):
    check_wide_form(draw_nested_model(seed))


@pytest.mark.parametrize("is_crossed", [False, True])
@pytest.mark.parametrize("terms", [TRENDS, f"year + {TRENDS}", "C(brand, credibility=auto) * year"])
def test_uncentred_slopes_have_one_result(terms, is_crossed):
    check_wide_form(create_nested_model(draw_nested_rows(17), "claims", terms, is_crossed))


@pytest.mark.parametrize("response", ["claims", "margin"])
@pytest.mark.parametrize("terms", [x for x in DENSE_TERMS if "sum_insured" in x or "fuel" in x])
def test_directions_that_only_the_penalty_determines_have_one_result(terms, response):
    model = create_nested_model(draw_nested_rows(1145), response, terms)
    assert verify_on_frame(check_wide_form(model), model.rows) == []


def test_strength_far_below_the_information_of_its_levels_is_estimated():
    rows = draw_nested_rows(17)
    model = create_nested_model(rows, "claims", f"year + {TRENDS}")
    means = 100 * fewround.fit(rows, model.dense_formula).predict(rows)
    rows = rows.assign(claims=np.random.default_rng(0).poisson(means))
    wide, dense = (fewround.fit(rows, text) for text in (model.wide_formula, model.dense_formula))
    found, expected = (
        min(x.strength for x in fit.result.penalty.credibility) for fit in (wide, dense)
    )
    assert found == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("step_count", range(12, 17))
def test_exact_steps_may_begin_in_any_round(step_count, monkeypatch):
    """Fleets make the completion's strengths wrong, whenever the fit stops using it."""
    monkeypatch.setattr(rounds, "_COMPLETED_STEP_COUNT", step_count)
    generator = np.random.default_rng(22)
    postcode, is_fleet = generator.integers(60, size=25_000), generator.random(25_000) < 0.97
    vehicle = np.where(is_fleet, postcode, generator.integers(150, size=25_000))
    rows = pd.DataFrame({"postcode": postcode, "vehicle": vehicle})
    rows = rows.assign(district=postcode // 6, make=vehicle // 5)
    rows["exposure"] = np.ceil(generator.pareto(1.0, len(rows)) + 0.01)
    rates = 0.02 * np.exp(generator.normal(0, 0.5, 60)[postcode]) * generator.gamma(1, 1, len(rows))
    rows["claims"] = generator.poisson(rows.exposure * rates)
    model = create_nested_model(rows, "claims", "1", is_crossed=True)
    wide, dense = (
        fewround.fit(rows, text, exposure="exposure")
        for text in (model.wide_formula, model.dense_formula)
    )
    assert measure_drift(wide, dense) < 0.05


def test_two_factors_beside_smooth_terms_converge():
    """Undamped steps of Fisher scoring alternate around this maximum."""
    generator, names = np.random.default_rng(11), ["postcode", "vehicle", "age", "power"]
    limits = (0, 0, 18, 40), (60, 40, 86, 201)
    rows = pd.DataFrame(generator.integers(*limits, (10_000, 4)), columns=names)
    effect = sum(generator.normal(0, 0.2, rows[x].max() + 1)[rows[x]] for x in names[:2])
    rates = 0.1 * np.exp(effect + np.exp((18 - rows.age) / 10)) * (rows.power / 100) ** 0.3
    rows = rows.assign(district=rows.postcode // 6, make=rows.vehicle // 5)
    rows["claims"] = generator.poisson(rates)
    model = create_nested_model(rows, "claims", "s(age) + s(power) + ti(age, power)", True)
    assert fewround.fit(rows, model.wide_formula).result.manifest.diagnostics.round_count < 30
