"""Any text in a formula, a named term or an option gives a fit or a refusal."""

import contextlib
import random

import pytest

import fewround
from fewround import RefusalError
from tests.support.combinations import RICH_MODELS, create_rows
from tests.support.fuzzing import JSON_VALUES, mutate_text, scale_count

ROWS = create_rows(300).assign(constant=1.0, huge=lambda rows: rows.age * 1e130)
OPERANDS = [
    *["age", "age", "power", "log(density)", "area", "income", "day", "constant", "huge"],
    *["age > 40", "1", "claims", "cut(age, [0, 40, 99])", "C(power)", "bs(age, df=4)", "t"],
]
VALUES = [
    *["0", "1", "3", "4", "6", "50", "-1", "2.5", "1e300", "1e-300", "inf", "9" * 400, "None"],
    *["True", "auto", "'center'", "'extend'", "'A'", "[]", "[30, 50]", "[30, 30]", "[5, 500]"],
    *["[inf]", "['A']", "[1e308, -1e308]"],
]
KEYWORDS = {
    "bs": ["df", "knots", "degree", "include_intercept", "lower_bound", "upper_bound"],
    "cr": ["df", "df", "knots", "knots", "constraints", "lower_bound", "extrapolation"],
    "C": ["credibility", "credibility", "levels", "fallback", "missing"],
}
WRAPPERS = ["{}", "{}", "increasing({})", "decreasing({})", "fuel:{}", "0 + {}", "age * {}"]
WRAPPERS += ["bounded({}, -0.1, 0.1)"]
FRAGMENTS = [*"~+-*:()[]{},.`'\"=#\n\0é", "", "t", "t + ", "increasing(", "offset(", " if "]


def draw_term(generator):
    function = generator.choice(list(KEYWORDS))
    keywords = dict.fromkeys(generator.choices(KEYWORDS[function], k=generator.randint(0, 2)))
    arguments = [f"{keyword}={generator.choice(VALUES)}" for keyword in keywords]
    term = f"{function}({', '.join([generator.choice(OPERANDS), *arguments])})"
    term = generator.choice(WRAPPERS).format(generator.choice([term, term, term, *OPERANDS[:1]]))
    return mutate_text(term, FRAGMENTS, generator) if generator.random() < 0.2 else term


def fit_and_review(formula, **options):
    """Return whether the model is accepted."""
    try:
        fit = fewround.fit(ROWS, formula, **options)
    except RefusalError:
        return False
    fit.summary(), fit.render_report(), fit.get_rating_tables(per_value=True)
    assert fit.verify() == []
    return True


@pytest.mark.parametrize("seed", range(2))
def test_random_terms_are_fitted_or_refused(seed):
    generator, accepted_count = random.Random(seed), 0
    for _ in range(scale_count(60)):
        term, name = draw_term(generator), generator.choice(["t", "t", "age", "a b", "", "C", "1"])
        accepted_count += fit_and_review(f"claims ~ {term}")
        accepted_count += fit_and_review(f"claims ~ fuel + {name}", terms={name: term})
    assert accepted_count > scale_count(6)


def test_random_added_terms_and_tables_are_computed_or_refused():
    generator, fit = random.Random(0), fewround.fit(ROWS, "claims ~ t", terms={"t": "C(fuel)"})
    for _ in range(scale_count(40)):
        term = draw_term(generator)
        with contextlib.suppress(RefusalError):
            (change,) = fewround.terms(fit, ROWS, add=term)["terms"]
            assert change["deviance_change"] >= 0, term
        with contextlib.suppress(RefusalError):
            fewround.describe(ROWS, generator.choice([term, f"{term}:area", *OPERANDS]))


@pytest.mark.parametrize(("formula", "options"), RICH_MODELS)
def test_random_options_are_fitted_or_refused(formula, options):
    generator = random.Random(0)
    names = [*options, "alpha", "covariance", "cluster", "holdout", "dispersion"]
    for _ in range(scale_count(40)):
        value = generator.choice([*JSON_VALUES, *OPERANDS, 20, 1e-300, 1e30, "policy >= 0"])
        fit_and_review(formula, **options | {generator.choice(names): value})
