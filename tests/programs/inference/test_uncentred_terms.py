"""Predictions and tests of terms whose columns are nearly dependent as they are written."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from fewround.programs.selection.term_tests import compute_term_changes
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.rows import create_source, run_program


def create_frame(row_count=50_000):
    generator = np.random.default_rng(1)
    time, age, is_urban = (generator.integers(0, size, row_count) for size in (15, 20, 2))
    rates = 0.2 * np.exp(0.02 * time + 0.003 * (time - 7) * (age - 10))
    columns = {"year": 2010 + time, "build_year": 2000 + age, "day": 20240101 + age}
    return pd.DataFrame(columns | {"urban": is_urban, "claims": generator.poisson(rates)})


FRAME = create_frame()


def compute_changes(terms, additions=(), frame=FRAME):
    fit = extract_saved_fit(fewround.fit(frame, f"claims ~ {terms}").result)
    sources = [create_source(frame, batch_row_count=2**20)]
    result = run_program(compute_term_changes(fit, additions), sources)
    return [(entry["degrees_of_freedom"], entry["deviance_change"]) for entry in result["terms"]]


@pytest.mark.parametrize("arguments", ["year, 6", "year, 7", "day, 3"])
def test_coefficients_that_cannot_reproduce_the_predictions_are_refused(arguments):
    with pytest.raises(RefusalError, match="without raw=True") as caught:
        fewround.fit(FRAME, f"claims ~ urban + poly({arguments}, raw=True)")
    assert list(caught.value.reason.terms) == [f"poly({arguments}, raw=True)"]
    assert fewround.fit(FRAME, f"claims ~ urban + poly({arguments})").verify() == []


@pytest.mark.parametrize("covariance", ["model", "robust"])
@pytest.mark.parametrize("arguments", ["year, 3", "year, 4", "year - 2000, 8"])
def test_raw_polynomial_has_the_predictions_and_tests_of_an_orthogonal_one(arguments, covariance):
    terms = f"poly({arguments}, raw=True)", f"poly({arguments})"
    fits = [fewround.fit(FRAME, f"claims ~ {term}", covariance=covariance) for term in terms]
    np.testing.assert_allclose(*(fit.predict(FRAME) for fit in fits), rtol=2e-4)
    np.testing.assert_allclose(*(fit.result.term_tests[-1].statistic for fit in fits), rtol=0.01)
    np.testing.assert_allclose(*map(compute_changes, terms), atol=0.002)


@pytest.mark.parametrize(
    ("terms", "addition", "equivalent"),
    [
        ("C(year) + C(build_year)", "year:build_year", "I(year - 2017):I(build_year - 2010)"),
        ("poly(year, 2)", "poly(year, 3)", "I((year - 2017) ** 3)"),
        ("year", "poly(year, 2, raw=True)", "I((year - 2017) ** 2)"),
    ],
)
def test_score_test_depends_only_on_the_span(terms, addition, equivalent):
    actual, expected = compute_changes(terms, [addition, equivalent])
    assert expected[0] == 1
    assert actual == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("rate", [0.03, 0.05, 0.08])
def test_rounding_error_is_no_degree_of_freedom(rate):
    year = np.repeat([2022, 2023, 2024], 500_000)
    frame = pd.DataFrame({"year": year, "square": year**2})
    frame["claims"] = np.random.default_rng(0).poisson(rate, len(frame))
    assert compute_changes("year + square", ["C(year)", "I(year ** 2)"], frame) == [(0, 0)] * 2


def test_score_test_does_not_omit_a_nearly_spanned_column():
    with pytest.raises(RefusalError, match="nearly spans a column of square"):
        compute_changes("day", ["square"], FRAME.assign(square=FRAME.day**2 + FRAME.urban * 1000))


def test_covariance_that_overflows_is_refused():
    with pytest.raises(RefusalError, match="covariance exceeds the range of float64"):
        fewround.fit(FRAME, "I(claims * 1e139) ~ I(year * 1e-25)", family="gaussian")
