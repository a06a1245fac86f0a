"""A wide fit finds the strengths of the same model without a wide factor, and refits to itself."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.programs.wide import laplace_term, rounds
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
from tests.support.wide_models import create_sparse_rows

TRENDS = "C(district, credibility=auto):year"
SEVERAL_MAXIMA_DIRECTORY = Path(__file__).parents[2] / "fixtures" / "several-maxima"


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


def draw_crossed_counts(seed, mean_years, parent_deviation=0.0):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame(generator.integers(0, [60, 40], (3000, 2)), columns=["postcode", "vehicle"])
    rows = rows.assign(district=rows.postcode // 10, make=rows.vehicle // 5)
    years = mean_years * generator.lognormal(0, 1, len(rows))
    effects = generator.normal(0, 0.3, 60)[rows.postcode]
    effects += generator.normal(0, 0.1, 40)[rows.vehicle]
    effects += parent_deviation * (rows.district % 2 + rows.make % 2)
    return rows.assign(years=years, claims=generator.poisson(years * np.exp(effects)))


def create_crossed_model(rows, terms="1"):
    model = create_nested_model(rows, "claims", terms, is_crossed=True)
    return model._replace(options={"exposure": "years"})


@pytest.mark.parametrize("seed", [0, 1, 7])
def test_flat_parents_have_one_result_with_billions_of_claims(seed):
    wide = check_wide_form(create_crossed_model(draw_crossed_counts(seed, 4e5)))
    assert wide.result.manifest.diagnostics.round_count <= 15


@pytest.mark.parametrize("mean_years", [1, 4e5])
def test_parent_that_a_fixed_term_determines_has_one_result(mean_years):
    rows = draw_crossed_counts(0, mean_years)
    check_wide_form(create_crossed_model(rows.assign(area=rows.district), "C(area)"))


def state_strength(model, factor, strength):
    wide, dense = (
        formula.replace(f"{factor}, credibility=auto", f"{factor}, credibility={strength}")
        for formula in (model.wide_formula, model.dense_formula)
    )
    return model._replace(wide_formula=wide, dense_formula=dense)


def test_refit_raises_a_variance_from_zero():
    models = (create_crossed_model(draw_crossed_counts(0, 4e6, x)) for x in (0.0, 0.08))
    earlier, later = (
        state_strength(state_strength(model, "postcode", 10), "vehicle", 90) for model in models
    )
    start = fewround.fit(earlier.rows, earlier.wide_formula, **earlier.options)
    refit = refit_on_sources(start, [create_source(later.rows)])
    dense = fewround.fit(later.rows, later.dense_formula, **later.options)
    assert measure_drift(refit, dense) < 0.05


def test_initial_strength_below_its_lower_limit_moves():
    check_wide_form(draw_nested_model(3049))


def measure_fixture_drift(file_name, response, terms, **options):
    rows = pd.read_csv(SEVERAL_MAXIMA_DIRECTORY / file_name)
    model = state_strength(create_nested_model(rows, response, terms, True), "postcode", 20)
    formulas = model.wide_formula, model.dense_formula
    return measure_drift(*(fewround.fit(rows, formula, **options) for formula in formulas))


def test_two_factors_choose_the_higher_of_two_close_maxima():
    assert (
        measure_fixture_drift("counts.csv", "claims", f"year + {TRENDS}", exposure="years") < 0.05
    )


def test_two_factors_choose_the_dispersion_of_the_dense_form():
    options = {"family": "tweedie", "power": 1.4, "weights": "weight"}
    terms = "C(brand, credibility=auto) * bs(age, df=4)"
    assert measure_fixture_drift("costs.csv", "cost", terms, **options) < 0.05


def test_small_variance_that_the_completion_hides_is_found():
    check_wide_form(draw_nested_model(7175))


def test_smooth_term_of_few_events_has_one_result():
    rows, generator = draw_nested_rows(1, 1000), np.random.default_rng(1)
    effects = np.sin(rows.age / 9) / 2 + generator.normal(0, 0.3, 60)[rows.postcode] - 1.5
    generator.poisson(np.exp(effects))
    rows["has_claim"] = 1 * (generator.logistic(size=len(rows)) < effects)
    check_wide_form(create_nested_model(rows, "has_claim", "s(age)"))


@pytest.mark.parametrize("is_crossed", [False, True])
@pytest.mark.parametrize("response", ["claims", "has_claim"])
def test_smooth_term_beside_levels_with_few_rows_has_one_result(response, is_crossed):
    rows, generator = create_sparse_rows(900, (150, 100), (0, 0)), np.random.default_rng(0)
    levels = generator.normal(0, 1.5, (2, 150))
    effects = np.sin(rows.age / 9) + levels[0, rows.postcode] + levels[1, rows.vehicle] - 1
    rows = rows.assign(make=rows.vehicle // 20, claims=generator.poisson(np.exp(effects)))
    rows["has_claim"] = 1 * (generator.logistic(size=len(rows)) < effects)
    model = create_nested_model(rows, response, "s(age)", is_crossed)
    assert verify_on_frame(check_wide_form(model), rows) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the forms end at two maxima")
def test_smooth_term_with_two_maxima_has_one_result():
    rows = create_sparse_rows(900, (150, 100), (1.5, 1.5))
    rows = rows.assign(make=rows.vehicle // 20, age=(rows.age + 10) % 72)
    check_wide_form(create_nested_model(rows, "has_claim", "s(age)", is_crossed=True))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pilot has no wide levels")
def test_wide_factor_takes_two_rounds():
    model = create_nested_model(draw_nested_rows(3), "claims", "age")
    assert fewround.fit(model.rows, model.wide_formula).result.manifest.diagnostics.round_count <= 2


def test_large_laplace_request_is_rounded_so_that_it_compresses(monkeypatch):
    requests, run_exchange = [], laplace_term.run_exchange

    def run_recorded_exchange(name, request):
        requests.append(request)
        return run_exchange(name, request)

    monkeypatch.setattr(laplace_term, "run_exchange", run_recorded_exchange)
    monkeypatch.setattr(laplace_term, "_MAXIMUM_ENTRY_COUNT", 100)
    test_smooth_term_beside_levels_with_few_rows_has_one_result("claims", True)
    for matrix in (requests[0].covariances, requests[0].cross_roots):
        assert not (matrix.view(np.int64) % 2**24).any()
