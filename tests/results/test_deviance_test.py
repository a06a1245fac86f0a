"""The deviance test of `compare`, and the decision that two models are nested."""

import pandas as pd
import pytest

from fewround import Fit
from tests.support.comparisons import format_comparison
from tests.support.fits import create_policies, fit_family, fit_locally

POLICIES = create_policies(3000)


def compare_fits(first, second):
    return Fit(first).compare(Fit(second))


def get_test(first_terms, second_terms, frame=POLICIES):
    fits = (fit_family(frame, "poisson", terms) for terms in (first_terms, second_terms))
    return compare_fits(*fits)["deviance_test"]


def test_gamma_models_match_r():
    smaller, larger = (fit_family(POLICIES, "gamma", x) for x in ("area", "area + C(power)"))
    comparison = compare_fits(smaller, larger)
    test = comparison["deviance_test"]
    # R 4.2.2: anova(smaller, larger, test = "Chisq") of glm(family = Gamma("log"))
    assert test["deviance_change"] == pytest.approx(8.459262267, rel=1e-5)
    assert test["p_value"] == pytest.approx(0.07435475587, rel=1e-3)
    assert (test["larger"], test["degrees_of_freedom"]) == ("second", 3)
    assert "with 3 more parameters" in format_comparison(comparison)
    assert compare_fits(larger, smaller)["deviance_test"] == test | {"larger": "first"}


@pytest.mark.parametrize(
    ("smaller", "larger", "degrees_of_freedom"),
    [
        ("1", "0 + area", 3),
        ("C(area, Treatment(reference='B')) + fuel", "area:fuel", 3),
        ("age", "poly(age, 2)", 1),
        ("poly(age, 2)", "poly(age, 3) * fuel", 5),
        ("age", "cr(age, df=4)", 2),
        ("poly(age, 3)", "bs(age, df=5)", 2),
        ("bs(age, knots=[40])", "fuel * bs(age, knots=[40, 60])", 7),
        ("power + I(power ** 2)", "C(power)", 1),
        ("group(area, {'AB': ['A', 'B']})", "area", 1),
        ("cut(age, [17, 40, inf])", "cut(age, [0, 25, 40, 60, 99])", 2),
    ],
)
def test_nested_models_are_tested(smaller, larger, degrees_of_freedom):
    assert get_test(smaller, larger)["degrees_of_freedom"] == degrees_of_freedom


@pytest.mark.parametrize(
    ("smaller", "larger"),
    [
        ("area", "area"),
        ("fuel", "area"),
        ("age", "0 + age + density + power"),
        ("poly(age, 2)", "cr(age, df=5)"),
        ("bs(age, knots=[45])", "bs(age, knots=[40, 60])"),
        ("age", "bs(age, df=5, upper_bound=70)"),
        ("age:power", "age + power"),
        ("0 + age", "0 + poly(age, 2)"),
        ("area:age", "area * fuel + age"),
        ("cut(age, [17, 40, inf])", "cut(age, [17, 25, 60, inf])"),
        ("area", "area + fuel + offset(discount)"),
        ("area", "C(area, levels=['A', 'B', 'C'], fallback='A') * fuel"),
    ],
)
def test_other_models_have_no_test(smaller, larger):
    assert get_test(smaller, larger) is None


@pytest.mark.parametrize(
    "settings", [{"where": "age > 20"}, {"weights": "weight"}, {"family": "tweedie", "power": 1.5}]
)
def test_fits_with_another_likelihood_have_no_test(settings):
    smaller = fit_locally(POLICIES, "claims ~ area")
    larger = fit_locally(POLICIES, "claims ~ area + age", **settings)
    assert compare_fits(smaller, larger)["deviance_test"] is None


def test_fits_to_other_files_have_no_test():
    smaller, larger = (fit_family(POLICIES, "poisson", x) for x in ("area", "area + age"))
    larger["manifest"]["blocks"] = [{"id": "b", "path": "b", "row_count": 3000, "workers": []}]
    assert compare_fits(smaller, larger)["deviance_test"] is None


@pytest.mark.parametrize(("zone", "has_test"), [("UTC", True), ("Europe/Paris", False)])
def test_fits_that_read_a_column_in_other_zones_have_no_test(zone, has_test):
    starts = pd.to_datetime(POLICIES.index % 50, unit="D", utc=True) - pd.Timedelta(hours=1)
    first = fit_family(POLICIES.assign(start=starts), "poisson", "C(month(start))")
    frame = POLICIES.assign(start=starts.tz_convert(zone))
    second = fit_family(frame, "poisson", "C(month(start)) + age")
    assert (compare_fits(first, second)["deviance_test"] is not None) == has_test
