"""The nightly models, and their pooled fits by dense Newton steps over the intended rows."""

import functools
import re
from dataclasses import dataclass

import numpy as np

from tests.history.nightly.tables import BANDS, DAY_ROW_COUNT, Rows, generate_columns

MONTH = "period(month, cycle=12)"
# The effects of `BANDS` increase, so all three formulas have the same estimate.
MODELS = [
    {"formula": f"claims ~ {terms} + age + mileage", "exposure": "exposure"}
    for terms in (f"{MONTH} + C(band)", f"{MONTH} + increasing(C(band))", "C(month(day)) + band")
]
MAXIMUM_RATE_CHANGE = 0.05
MAXIMUM_PENDING_CLAIM_COUNT = 10  # expected, in a new period that has none


@dataclass(frozen=True)
class Periods:
    """The labels of the months in time order: with claims, and without any."""

    fitted: tuple
    pending: tuple
    pending_claim_count: float  # expected


def list_days(descriptions):
    return tuple(Rows(*rows) for part in descriptions for rows in part["days"])


def concatenate_columns(days):
    tables = [generate_columns(x) | {"month": np.full(x.row_count, x.month)} for x in days]
    return {name: np.concatenate([table[name] for table in tables]) for name in tables[0]}


@functools.cache
def find_periods(days):
    columns = concatenate_columns(days)
    months = dict.fromkeys(rows.month for rows in sorted(days, key=lambda rows: rows.date))
    claim_counts = np.bincount(columns["month"], columns["claims"])
    pending = tuple(month for month in months if not claim_counts[month])
    is_pending, exposure = np.isin(columns["month"], pending), columns["exposure"]
    expected_count = claim_counts.sum() * exposure[is_pending].sum() / exposure[~is_pending].sum()
    return Periods(tuple(x for x in months if x not in pending), pending, expected_count)


def parse_name(name):
    """Return a month's number or a band's label for a level's coefficient, or else `name`."""
    if match := re.fullmatch(r".*\[T\.(\w+)\]", name):
        return int(match[1]) if "month" in name else match[1]
    return name


def create_design(columns, months, reference):
    """Return the design's columns by parsed name. A month outside `months` is the latest one."""
    month = np.where(np.isin(columns["month"], months), columns["month"], months[-1])
    return (
        {"Intercept": np.ones(len(month)), "age": columns["age"], "mileage": columns["mileage"]}
        | {label: month == label for label in months if label != reference}
        | {label: columns["band"] == index for index, label in enumerate(BANDS) if index}
    )


@functools.cache
def fit_pooled(days, reference):
    """Return (estimate, standard error) by parsed name, with the month `reference` as the base."""
    columns = concatenate_columns(days)
    design = create_design(columns, find_periods(days).fitted, reference)
    matrix, estimate = np.column_stack(list(design.values())), np.zeros(len(design))
    estimate[0] = np.log(columns["claims"].sum() / columns["exposure"].sum())
    for _ in range(100):
        mean = columns["exposure"] * np.exp(matrix @ estimate)
        covariance = np.linalg.inv(matrix.T * mean @ matrix)
        step = covariance @ (matrix.T @ (columns["claims"] - mean))
        standard_errors = np.sqrt(np.diag(covariance))
        if np.max(np.abs(step) / standard_errors) < 1e-9:
            return dict(zip(design, zip(estimate, standard_errors, strict=True), strict=True))
        estimate = estimate + step
    raise ArithmeticError("The pooled fit did not converge in 100 iterations")


def predict_means(result, fitted_days, days):
    """Return the means of `days` under the coefficients of a `result` for `fitted_days`."""
    columns = concatenate_columns(days)
    design = create_design(columns, find_periods(fitted_days).fitted, reference=None)
    terms = (row["estimate"] * design[parse_name(row["name"])] for row in result["coefficients"])
    return columns["exposure"] * np.exp(sum(terms))


def measure_drift(result, days):
    """Return infinity unless the coefficients are those of the intended types, levels and order."""
    estimates = {parse_name(row["name"]): row["estimate"] for row in result["coefficients"]}
    references = set(find_periods(days).fitted) - estimates.keys()
    pooled = fit_pooled(days, references.pop()) if len(references) == 1 else {}
    if pooled.keys() != estimates.keys() or len(pooled) != len(result["coefficients"]):
        return np.inf
    return max(abs(estimates[name] - value) / error for name, (value, error) in pooled.items())


def list_defective_paths(descriptions, defect):
    """The few rows of a month that awaits its first claim are not defective."""
    return [
        part["path"]
        for part in descriptions
        if any(x.defect == defect and x.row_count == DAY_ROW_COUNT for x in list_days([part]))
    ]
