"""The submitted models, and their pooled fits by dense Fisher scoring over counted rows."""

import functools
from dataclasses import dataclass, replace

import numpy as np
from scipy.special import expit, gammaln, xlogy

from tests.history.data import GRID, count_rows

COLUMNS = {
    name: values.ravel() if name == "region" else values.ravel().astype(float)
    for name, values in zip(GRID, np.meshgrid(*GRID.values(), indexing="ij"), strict=True)
}
REGION, POWER, AGE, EXPOSURE, CLAIMS = COLUMNS.values()
REGION_INDICATORS = {f"C(region)[T.{level}]": level == REGION for level in GRID["region"][1:]}
POWER_INDICATORS = {f"C(power)[T.{level}]": level == POWER for level in GRID["power"][1:]}
AGE_INDICATORS = {f"C(age)[T.{level}]": level == AGE for level in GRID["age"][1:]}


@dataclass(frozen=True, eq=False)
class Model:
    """`specification` is sent to the cluster; the other fields restate it over the grid."""

    specification: dict
    response: np.ndarray
    columns: dict
    selection: np.ndarray | bool = True

    @property
    def family(self):
        return self.specification.get("family", "poisson")


MODELS = [
    Model(
        {"formula": "claims ~ C(region) + C(power) + log(age)", "exposure": "exposure"},
        CLAIMS,
        REGION_INDICATORS | POWER_INDICATORS | {"log(age)": np.log(AGE)},
    ),
    Model(
        {"formula": "claims ~ C(region) * log(age) + sqrt(power)", "exposure": "exposure"},
        CLAIMS,
        REGION_INDICATORS
        | {"log(age)": np.log(AGE), "sqrt(power)": np.sqrt(POWER)}
        | {f"{name}:log(age)": value * np.log(AGE) for name, value in REGION_INDICATORS.items()},
    ),
    Model(
        {"formula": "claims ~ C(region) + C(age)", "exposure": "exposure", "where": "power > 4"},
        CLAIMS,
        REGION_INDICATORS | AGE_INDICATORS,
        POWER > 4,
    ),
    Model(
        {"formula": "minimum(claims, 1) ~ C(region) + age + log(exposure)", "family": "binomial"},
        np.minimum(CLAIMS, 1),
        REGION_INDICATORS | {"age": AGE, "log(exposure)": np.log(EXPOSURE)},
    ),
    Model(
        {"formula": "I(claims + 1) ~ C(region) + log(age)", "family": "gamma", "link": "log"},
        CLAIMS + 1,
        REGION_INDICATORS | {"log(age)": np.log(AGE)},
    ),
    Model(
        {"formula": "claims ~ C(region) + power", "family": "gaussian", "weights": "exposure"},
        CLAIMS,
        REGION_INDICATORS | {"power": POWER},
    ),
    Model(  # a refit stores separate sums for each level of a factor whose labels are years
        {"formula": "claims ~ C(region) + C(age + 2000) + power", "exposure": "exposure"},
        CLAIMS,
        REGION_INDICATORS
        | {f"C(age + 2000)[T.{level + 2000}]": level == AGE for level in GRID["age"][1:]}
        | {"power": POWER},
    ),
]
# The months of a policy are equal in `start_age`, and no rows are in `exact_age`. Each model has
# its own roles.
POLICY_MONTH_MODELS = [
    Model(
        {"formula": "claims ~ C(region) + C(power) + floor(start_age)", "exposure": "exposure"},
        CLAIMS,
        REGION_INDICATORS | POWER_INDICATORS | {"floor(start_age)": AGE},
    ),
    Model(
        {"formula": "claims ~ C(power) + C(region) + floor(exact_age)", "weights": "exposure"},
        CLAIMS,
        REGION_INDICATORS | POWER_INDICATORS | {"floor(exact_age)": AGE},
    ),
]
MODELS_BY_FORMULA = {x.specification["formula"]: x for x in MODELS + POLICY_MONTH_MODELS}

# Formulas without a pooled estimate on any snapshot, and the code that must refuse each.
REFUSAL_CODES = {
    "claims ~ age + power + I(age + power)": "aliasing",
    "claims ~ power + C(age == 18)": "separation",
    "claims ~ power + C(claims == 0 and age == 18)": "invalid_model",
    "claims ~ age + I(age + power / 100000)": "ill_conditioned",
    "claims ~ age + absent_column": "invalid_model",
    "claims ~ log(age - 18)": "invalid_value",
}
FORMER_REFUSAL_CODES = {"claims ~ power + C(claims == 0 and age == 18)": "separation"}  # in 0.2.0
REFUSAL_FILTERS = {"claims ~ power + C(age == 18)": "claims == 0 or age > 18"}

# Inverse link, its derivative by the mean, variance function and unit deviance.
FAMILIES = {
    "poisson": (np.exp, lambda m: m, lambda m: m, lambda y, m: 2 * (xlogy(y, y / m) - y + m)),
    "gamma": (np.exp, lambda m: m, np.square, lambda y, m: 2 * (y / m - 1 - np.log(y / m))),
    "gaussian": (np.positive, np.ones_like, np.ones_like, lambda y, m: (y - m) ** 2),
    "binomial": (
        expit,
        lambda m: m * (1 - m),
        lambda m: m * (1 - m),
        lambda y, m: -2 * (xlogy(y, m) + xlogy(1 - y, 1 - m)),
    ),
}


@dataclass(frozen=True)
class PooledFit:
    estimates: dict
    standard_errors: dict
    deviance: float
    row_count: int


@functools.cache
def fit_pooled(model, blocks):
    """Fit `model` to the rows of the tuple `blocks`, to a step below 1e-9 standard errors."""
    specification, family = model.specification, model.family
    invert_link, get_slope, get_variance, get_unit_deviance = FAMILIES[family]
    counts = sum(count_rows(block) for block in blocks) * model.selection
    weights = counts * (EXPOSURE if "weights" in specification else 1)
    offset = np.log(EXPOSURE) if "exposure" in specification else 0
    names = ["Intercept", *model.columns]
    design = np.column_stack([np.ones_like(AGE), *model.columns.values()])
    estimate = np.zeros(len(names))
    for _ in range(100):
        mean = invert_link(design @ estimate + offset)
        slope, variance, residual = get_slope(mean), get_variance(mean), model.response - mean
        covariance = np.linalg.inv(design.T * (weights * slope**2 / variance) @ design)
        step = covariance @ (design.T @ (weights * slope / variance * residual))
        if family in ("gamma", "gaussian"):
            covariance *= weights @ (residual**2 / variance) / (counts.sum() - len(names))
        standard_errors = np.sqrt(np.diag(covariance))
        if np.max(np.abs(step) / standard_errors) < 1e-9:
            return PooledFit(
                dict(zip(names, estimate, strict=True)),
                dict(zip(names, standard_errors, strict=True)),
                float(weights @ get_unit_deviance(model.response, mean)),
                int(counts.sum()),
            )
        estimate = estimate + step
    raise ArithmeticError(f"The pooled fit of {specification} did not converge in 100 iterations")


def compute_totals(model, coefficients, blocks):
    """Return the weighted sums of the response and of its mean under a result's `coefficients`."""
    counts = sum(count_rows(block) for block in blocks) * model.selection
    weights = counts * (EXPOSURE if "weights" in model.specification else np.ones_like(AGE))
    columns = {"Intercept": np.ones_like(AGE), **model.columns}
    predictor = sum(row["estimate"] * columns[row["name"]] for row in coefficients)
    offset = np.log(EXPOSURE) if "exposure" in model.specification else 0
    return weights @ model.response, weights @ FAMILIES[model.family][0](predictor + offset)


def compute_log_likelihood(model, blocks):
    """Return the pooled fit's, for a Poisson or binomial model."""
    counts = sum(count_rows(block) for block in blocks) * model.selection
    weights = counts * (EXPOSURE if "weights" in model.specification else 1)
    response = model.response
    saturated = xlogy(response, response) - response - gammaln(response + 1)
    saturated_total = weights @ saturated if model.family == "poisson" else 0
    return saturated_total - fit_pooled(model, blocks).deviance / 2


@functools.cache
def compute_null_deviance(model, blocks):
    return fit_pooled(replace(model, columns={}), blocks).deviance
