"""`credibility=auto` with an estimated dispersion, for levels with few rows or claims."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.combinations import refit_on_sources
from tests.support.nested_models import create_nested_model, measure_drift
from tests.support.rows import create_source

FORMULA = "y ~ C(level, credibility=auto)"
GAMMA, TWEEDIE = {"family": "gamma"}, {"family": "tweedie", "power": 1.5}


def draw_tweedie(generator, means):
    counts = generator.poisson(0.05 * np.sqrt(means))
    return generator.gamma(counts + 1e-300, 1000 * np.sqrt(means)) * (counts > 0)


# The options, the rows of each level, and the responses given means that are near 1.
REGIMES = {
    "tweedie": (TWEEDIE, 20, draw_tweedie),
    "gamma": (GAMMA, 3, lambda generator, means: generator.gamma(0.3, means / 0.3)),
    "lognormal": (
        GAMMA,
        50,
        lambda generator, means: means * generator.lognormal(-1.125, 1.5, means.size),
    ),
    "pareto": (
        GAMMA,
        3,
        lambda generator, means: means * (0.2 + generator.pareto(1.3, means.size)),
    ),
    "poisson": ({}, 20, lambda generator, means: generator.poisson(0.015 * means)),
}
# mgcv 1.8-41: sqrt(reml.scale / sp) of gam(y ~ s(level, bs="re"), method="REML"), by seed.
MGCV_STANDARD_DEVIATIONS = {
    "tweedie": [0.37, 0.53, 0.48, 0.74, 0.01, 0.33],
    "gamma": [0.48, 0.57, 0.47, 0.0, 0.0, 0.25],
}


def create_frame(regime, seed, standard_deviation=0.3, level_count=150):
    generator, (_, level_size, draw_responses) = np.random.default_rng(seed), REGIMES[regime]
    level = np.repeat(np.arange(level_count), level_size)
    means = np.exp(generator.normal(0, standard_deviation, level_count))[level]
    return pd.DataFrame({"level": level, "y": draw_responses(generator, means)})


def estimate_standard_deviation(frame, **options):
    return fewround.fit(frame, FORMULA, **options).result.penalty.credibility[0].standard_deviation


@pytest.mark.parametrize(("regime", "tolerance"), [("tweedie", 0.16), ("gamma", 0.06)])
def test_standard_deviation_of_sparse_levels_agrees_with_mgcv(regime, tolerance):
    frames = [create_frame(regime, seed) for seed in range(6)]
    actual = [estimate_standard_deviation(frame, **REGIMES[regime][0]) for frame in frames]
    assert actual == pytest.approx(MGCV_STANDARD_DEVIATIONS[regime], abs=tolerance)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only smooths have the Laplace term")
def test_standard_deviation_of_single_claims_is_that_of_mgcv():
    actual = estimate_standard_deviation(create_frame("tweedie", 2), **TWEEDIE)
    assert actual == pytest.approx(MGCV_STANDARD_DEVIATIONS["tweedie"][2], abs=0.02)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gamma likelihood is wrong")
def test_equal_levels_of_three_heavy_tailed_rows_have_no_variance():
    assert estimate_standard_deviation(create_frame("pareto", 0, 0.0), **GAMMA) < 0.1


def test_heavy_tail_is_not_mistaken_for_level_effects():
    """The REML dispersion alone gives 0.31, as mgcv does."""
    frames = [create_frame("lognormal", seed, 0.2, 60) for seed in range(6)]
    actual = np.mean([estimate_standard_deviation(frame, **GAMMA) for frame in frames])
    assert actual == pytest.approx(0.2, abs=0.04)


@pytest.mark.parametrize("seed", range(4))
def test_pearson_dispersion_does_not_overfit_sparse_poisson_levels(seed):
    frame = create_frame("poisson", seed, level_count=300)
    actual = estimate_standard_deviation(frame, dispersion="pearson")
    assert actual == pytest.approx(estimate_standard_deviation(frame), abs=0.1)


@pytest.mark.parametrize("standard_deviation", [0.0, 0.3, 2.0])
@pytest.mark.parametrize("regime", ["tweedie", "gamma", "pareto", "poisson"])
@pytest.mark.parametrize("seed", range(2))
def test_predictions_depend_on_neither_the_start_nor_the_row_order(
    seed, regime, standard_deviation
):
    frame, options = create_frame(regime, seed, standard_deviation, 60), REGIMES[regime][0]
    expected = fewround.fit(frame, FORMULA, **options).predict(frame).to_numpy()
    for formula in ("y ~ 1", "y ~ C(level, credibility=0.05)"):
        start = fewround.fit(frame, formula, **options)
        fit = fewround.fit(frame.sample(frac=1, random_state=0), FORMULA, **options, start=start)
        assert fit.predict(frame).to_numpy() == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("regime", ["tweedie", "gamma"])
def test_standard_deviation_has_no_unit(regime):
    frame, options = create_frame(regime, 0), REGIMES[regime][0]
    scaled = frame.assign(y=frame.y * 1e6, weight=1e-4)
    actual = estimate_standard_deviation(scaled, **options, weights="weight")
    assert actual == pytest.approx(estimate_standard_deviation(frame, **options), rel=0.01)


@pytest.mark.parametrize("shape", [30.0, 1e3, 1e6])
def test_small_gamma_dispersion_gives_the_gaussian_estimate(shape):
    generator, level = np.random.default_rng(0), np.repeat(np.arange(100), 3)
    means = np.exp(generator.normal(0, shape**-0.5, 100))[level]
    frame = pd.DataFrame({"level": level, "y": generator.gamma(shape, means / shape)})
    expected = estimate_standard_deviation(frame.assign(y=np.log(frame.y)), family="gaussian")
    assert estimate_standard_deviation(frame, **GAMMA) == pytest.approx(expected, rel=0.03)


def test_gaussian_strength_beside_a_stated_one_maximizes_reml():
    generator = np.random.default_rng(0)
    brand, region = generator.integers(0, (15, 40), (2000, 2)).T
    cost = generator.normal(0, 0.1, 15)[brand] + generator.normal(0, 1, 40)[region]
    cost += generator.normal(0, 0.5, 2000)
    rows = pd.DataFrame({"brand": brand, "region": region, "cost": cost})
    formula = "cost ~ C(brand, credibility=auto) + C(region, credibility=20)"
    strength = fewround.fit(rows, formula, family="gaussian").result.penalty.credibility[0].strength
    columns = np.column_stack([np.ones(2000), np.eye(15)[brand], np.eye(40)[region]])

    def compute_criterion(strength):
        matrix = columns.T @ columns + np.diag([0] + [strength] * 15 + [20] * 40)
        deviance = cost @ cost - cost @ columns @ np.linalg.solve(matrix, cost @ columns)
        return 1999 * np.log(deviance) + np.linalg.slogdet(matrix)[1] - 15 * np.log(strength)

    lower, found, upper = (compute_criterion(strength * x) for x in (0.99, 1.0, 1.01))
    assert found < min(lower, upper)


@pytest.mark.parametrize("seed", range(4))
def test_gaussian_fit_of_few_rows_has_the_maximum_of_its_wide_form(seed):
    """The dispersion at the default strengths is far too large to show the trends."""
    generator, names = np.random.default_rng(seed), ["postcode", "brand", "year"]
    rows = pd.DataFrame(generator.integers((0, 0, 2015), (60, 6, 2025), (600, 3)), columns=names)
    effect = generator.normal(0, 0.3, 60)[rows.postcode]
    effect += generator.normal(0, 0.03, 6)[rows.brand] * (rows.year - 2020)
    rows = rows.assign(margin=generator.normal(10 + effect, 0.1), district=rows.postcode // 10)
    model = create_nested_model(rows, "margin", "C(brand, credibility=auto) * year")
    wide, dense = (
        fewround.fit(rows, formula, **model.options)
        for formula in (model.wide_formula, model.dense_formula)
    )
    assert measure_drift(wide, dense) < 0.05
    assert measure_drift(dense, refit_on_sources(dense, [create_source(rows)])) < 0.02


@pytest.mark.parametrize("seed", [3, 10])
def test_redundant_term_gets_no_variance_with_billions_of_claims(seed):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame(generator.integers(0, [60, 40], (3000, 2)), columns=["postcode", "vehicle"])
    rows = rows.assign(
        district=rows.postcode // 10, area=rows.postcode // 10, make=rows.vehicle // 5
    )
    rows["years"] = 4e5 * generator.lognormal(0, 1, len(rows))
    effect = sum(
        generator.normal(0, x, n)[rows[name]]
        for name, x, n in [("postcode", 0.3, 60), ("vehicle", 0.1, 40)]
    )
    rows["claims"] = generator.poisson(rows.years * np.exp(effect))
    formula = create_nested_model(rows, "claims", "C(area)", is_crossed=True).dense_formula
    district = fewround.fit(rows, formula, exposure="years").result.penalty.credibility[1]
    assert district.effective_degrees_of_freedom < 0.01
