"""The knots and columns of `bs` and `cr` equal those of formulaic on the pooled rows."""

import formulaic
import numpy as np
import pytest

from fewround.model.design.predictor_bounds import create_predictor_bounds
from fewround.passes.binding.quantiles import MAXIMUM_DISTINCT_COUNT
from tests.support.designs import bind_tables, create_table, create_working_matrix, get_refusal
from tests.support.formulaic_designs import assert_agreement, create_frame

GENERATOR = np.random.default_rng(3)
SAMPLES = {
    "normal": GENERATOR.normal(size=30_000),
    "heavy tails": GENERATOR.standard_cauchy(30_000) ** 3,
    "narrow integers": GENERATOR.poisson(40, 30_000).astype(np.uint8),
    "wide integers": GENERATOR.integers(-(10**12), 10**12, 30_000),
    "repeated floats": GENERATOR.gamma(4, size=30_000).round(1).astype(np.float32),
    "adjacent floats": 1 + GENERATOR.integers(0, 50, 30_000) * 2.0**-52,
}


@pytest.mark.parametrize(
    "terms",
    [
        "bs(x)",
        "bs(x, df=6)",
        "bs(age, 5, degree=2) + bs(log(x), df=7, degree=5)",
        "bs(age, knots=[25, 40, 40, 60])",
        "bs(age, knots=[30, 50], degree=1) + bs(z, df=3, degree=0)",
        "bs(x, df=5, include_intercept=True)",
        "0 + bs(x, df=5, include_intercept=True) + a",
        "bs(age, df=5, lower_bound=0, upper_bound=120)",
        "bs(age, df=5, lower_bound=25, upper_bound=70, extrapolation='clip')",
        "bs(x, df=5, lower_bound=1, upper_bound=3, extrapolation='extend')",
        "a * bs(age, df=4)",
        "a:bs(x, df=4) + z * bs(age, df=4)",
        "bs(x, df=4) * bs(z, df=3)",
        "0 + cr(x, df=5)",
        "0 + cr(age, df=3)",
        "0 + a:cr(age, knots=[30, 50])",
        "cr(age, df=4, constraints='center') * a",
        "cr(z, df=4, constraints='center', lower_bound=0, upper_bound=2)",
        "0 + cr(age, df=4, lower_bound=25, upper_bound=70, extrapolation='clip')",
    ],
)
def test_columns_equal_those_of_formulaic(terms):
    assert_agreement(f"y ~ {terms}")


@pytest.mark.parametrize("name", SAMPLES)
@pytest.mark.parametrize("function", ["bs(x, df=7)", "cr(x, df=6)"])
def test_knots_are_the_pooled_quantiles_for_any_split(name, function):
    values, exchanges = SAMPLES[name], []
    pooled = values.astype(float) if function.startswith("bs") else np.unique(values).astype(float)
    knots = set()
    for parts in ([values], np.split(np.sort(values), [3, 9000, 9001, 20_000])):
        exchanges.clear()
        tables = [create_table(x=part) for part in parts]
        design = bind_tables(f"y ~ {function}", *tables, exchanges=exchanges).design
        knots.add(design.splines[function].knots)
    assert len(knots) == 1
    np.testing.assert_allclose(knots.pop(), np.quantile(pooled, np.linspace(0, 1, 6)), rtol=1e-11)
    limits = {"narrow integers": 2, "heavy tails": 9}
    assert len(exchanges) <= limits.get(name, 5)


def test_natural_spline_of_many_values_counts_repeats():
    values = np.r_[np.arange(MAXIMUM_DISTINCT_COUNT + 1) / 2, np.full(5000, 100.0)]
    for parts in ([values], np.array_split(values, 3)):
        design = bind_tables("y ~ cr(x, df=3)", *(create_table(x=part) for part in parts)).design
        assert design.splines["cr(x, df=3)"].knots[1] == np.median(values)


@pytest.mark.parametrize(
    "terms", ["cr(x, df=4)", "a * cr(x, df=4)", "cr(x, df=3) + cr(z, df=3) - 1", "bs(floor, df=6)"]
)
def test_dependent_columns_of_formulaic_are_omitted(terms):
    frame = create_frame().assign(floor=lambda rows: np.maximum(rows["age"], 55))
    expected = formulaic.model_matrix(terms, frame, context={}).to_numpy(float)
    matrix = create_working_matrix(bind_tables(f"y ~ {terms}", frame).design, frame)
    ranks = map(np.linalg.matrix_rank, (expected, matrix, np.c_[expected, matrix]))
    assert set(ranks) == {matrix.shape[1]}
    assert matrix.shape[1] < expected.shape[1]


@pytest.mark.parametrize(
    "terms",
    [
        "bs(x, df=20)",
        "a * bs(age, df=5) + z:bs(x, df=4)",
        "cr(z, df=6)",
        "0 + bs(x, df=5, upper_bound=3.2, extrapolation='extend')",
    ],
)
def test_predictor_bound_covers_every_row(terms):
    frame = create_frame()
    design = bind_tables(f"y ~ {terms}", frame).design
    matrix, bounds = create_working_matrix(design, frame), create_predictor_bounds(design)
    generator = np.random.default_rng(0)
    for step in (*np.eye(matrix.shape[1]), *generator.normal(size=(50, matrix.shape[1]))):
        assert np.abs(matrix @ step).max() <= bounds.bound_magnitude(step) + 1e-12


def test_predictor_bound_does_not_grow_with_the_knots():
    design = bind_tables("y ~ bs(x, df=20)", create_frame()).design
    assert create_predictor_bounds(design).bound_magnitude(np.ones(21)) == 2


@pytest.mark.parametrize(
    ("term", "expected"),
    [
        ("bs(x, df=4, knots=[2])", "not both"),
        ("bs(x, df=2)", "df must be an integer from 3"),
        ("bs(x, degree=6)", "degree must be"),
        ("bs(x, knots=[9])", "The knot 9 of bs(x, knots=[9]) is outside"),
        ("bs(x, extrapolation='zero')", "'clip' or 'extend'"),
        ("bs(x, df=5, lower_bound=8, upper_bound=9)", "No row is within"),
        ("bs(x * 0, df=5)", "no range"),
        ("bs(a)", "text"),
        ("cr(x)", "pass df or knots"),
        ("log(bs(x))", "whole term"),
    ],
)
def test_invalid_spline_is_refused(term, expected):
    assert expected in str(get_refusal(f"y ~ {term}", create_frame()))


def test_named_terms_have_short_coefficient_names():
    terms = {"age": "bs(age, df=3)", "zone": "C(a, Treatment('b'))", "square": "x ** 2"}
    design = bind_tables("y ~ age + zone:square", create_frame(), terms=terms).design
    expected = ["age[1]", "age[2]", "age[3]", *(f"zone[{level}]:square" for level in "Zabc")]
    assert list(design.parameter_names[1:]) == expected


def test_frozen_basis_follows_the_definition_not_the_name():
    frame = create_frame()
    terms = {"curve": "bs(x, df=4)", "trend": "poly(z, 2)"}
    frozen = bind_tables("y ~ curve + trend", frame[:100], terms=terms).design
    design = bind_tables("y ~ bs(x, 4) + poly(z, 2)", frame, frozen=frozen).design
    assert design.splines["bs(x, 4)"] == frozen.splines["curve"]
    assert design.polynomials["poly(z, 2)"] == frozen.polynomials["trend"]
    terms = {"curve": "bs(x, df=5)", "trend": "poly(z, 3)"}
    design = bind_tables("y ~ curve + trend", frame, frozen=frozen, terms=terms).design
    assert len(design.parameter_names) == 9


@pytest.mark.parametrize("terms", [{"a b": "x"}, {"Intercept": "x"}, {"u": ""}, {"u": "x:z"}])
def test_invalid_definition_is_refused(terms):
    assert get_refusal("y ~ x", create_frame(), terms=terms).reason.code == "invalid_model"
