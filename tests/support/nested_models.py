"""Random models that are wide with `within`, and dense if their parents are terms of their own."""

import re
from typing import NamedTuple

import numpy as np
import pandas as pd

DENSE_TERMS = (
    "year",
    "C(brand, credibility=auto)",
    "C(brand, credibility=auto) * year",
    "C(brand, credibility=auto) * age",
    "C(brand, credibility=30) + age",
    "year + C(district, credibility=auto):year",
    "C(district, credibility=auto):year",
    "age + C(district, credibility=auto):age",
    "C(brand, credibility=100) * sum_insured",
    "C(brand, credibility=auto) * sum_insured",
    "C(fuel, credibility=auto) + C(fuel, credibility=auto):C(brand, credibility=auto)",
    "sum_insured * (C(brand, credibility=5) + C(fuel, credibility=auto))",
)
RESPONSES = {
    "claims": {},
    "has_claim": {"family": "binomial"},
    "margin": {"family": "gaussian"},
    "cost": {"family": "gamma"},
}


class NestedModel(NamedTuple):
    rows: pd.DataFrame
    wide_formula: str
    dense_formula: str
    options: dict


def draw_nested_rows(seed, row_count=10_000):
    generator = np.random.default_rng(seed)
    names, limits = ("postcode", "vehicle", "brand", "year", "age"), (60, 40, 12, 10, 60)
    rows = pd.DataFrame(generator.integers(0, limits, (row_count, 5)), columns=names)
    rows = rows.assign(district=rows.postcode // 6, make=rows.vehicle // 5)

    def draw_effects(name, deviations):
        return generator.normal(0, generator.choice(deviations), 60)[rows[name]]

    effect = draw_effects("postcode", [0.1, 0.3]) + draw_effects("district", [0.0, 0.3])
    effect += draw_effects("vehicle", [0.0, 0.2]) + draw_effects("brand", [0.0, 0.2])
    slopes = draw_effects("district", [0.02, 0.05]) + draw_effects("brand", [0.0, 0.02, 0.1])
    effect += slopes * (rows.year - 5) + (30 - rows.age) / 100
    return rows.assign(
        year=2015 + rows.year,
        age=18 + rows.age,
        claims=generator.poisson(np.exp(effect)),
        has_claim=(generator.logistic(size=row_count) < effect).astype(int),
        margin=100 * (effect + generator.normal(size=row_count)),
        cost=generator.gamma(2, 250 * np.exp(effect)),
        sum_insured=generator.lognormal(14, 0.5, row_count).round(-2),
        fuel=(rows.vehicle + generator.integers(2, size=row_count)) % 3,
    )


def create_nested_model(rows, response, terms, is_crossed=False):
    pairs = [("postcode", "district"), ("vehicle", "make")][: 1 + is_crossed]
    wide = (f"C({name}, credibility=auto, within=[{parent}])" for name, parent in pairs)
    dense = (f"C({name}, credibility=auto)" for pair in pairs for name in pair)
    formulas = (f"{response} ~ {terms} + {' + '.join(items)}" for items in (wide, dense))
    return NestedModel(rows, *formulas, RESPONSES[response])


def draw_nested_model(seed):
    generator = np.random.default_rng([seed, 1])
    response, terms = generator.choice(list(RESPONSES)), generator.choice(DENSE_TERMS)
    return create_nested_model(draw_nested_rows(seed), response, terms, generator.random() < 0.3)


def _align_coefficients(first, second, field):
    def normalize_name(name):
        return ":".join(sorted(re.sub(r"C\((\w+)[^)]*\)", r"\1", name).split(":")))

    columns = [getattr(fit, field).rename(normalize_name) for fit in (first, second)]
    assert set(columns[0].index) == set(columns[1].index)
    return pd.concat(columns, axis=1).to_numpy().T


def measure_drift(first, second):
    """Return the largest difference of two fits' coefficients, in standard errors."""
    estimates, errors = (_align_coefficients(first, second, field) for field in ("params", "bse"))
    return (np.abs(estimates[0] - estimates[1]) / errors.max(axis=0)).max()


def measure_error_ratio(first, second):
    """Return the largest relative difference of the standard errors of two fits.

    It omits the terms without a variance, whose standard errors depend on a limit of the search.
    """
    errors = _align_coefficients(first, second, "bse")
    terms = [
        x.term for x in first.result.penalty.credibility if x.effective_degrees_of_freedom < 0.1
    ]
    names = first.params.index.str.replace(r"\[[^][]*\](?=:|$)", "", regex=True)
    return np.abs(errors[0] / errors[1] - 1)[~names.isin(terms)].max()
