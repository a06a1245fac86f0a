"""Seeded data for every family, and in-process fits that are checked against the dense oracle."""

import itertools

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from fewround.programs.fit import fit_model
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import parse_fit
from tests.support.rows import create_source, run_program

FORMULA = "y ~ C(a) + C(b) + x + z"
FAMILY_FIELDS = {
    "poisson": {},
    "binomial": {},
    "gamma": {},
    "tweedie": {"power": 1.5},
    "gaussian": {},
    "negative_binomial": {"shape": 2.0},
}
BOUNDARY_FAMILIES = ["poisson", "binomial", "tweedie", "negative_binomial"]


def draw_response(family, predictor, generator):
    predictor = np.asarray(predictor)
    mean = np.exp(predictor)
    draws = {
        "poisson": lambda: generator.poisson(mean),
        "binomial": lambda: generator.random(len(mean)) < expit(predictor),
        "gamma": lambda: generator.gamma(2, mean / 2),
        "tweedie": lambda: generator.gamma(generator.poisson(2 * mean**0.5), mean**0.5 / 2),
        "gaussian": lambda: generator.normal(predictor),
        "negative_binomial": lambda: generator.poisson(generator.gamma(2, mean / 2)),
    }
    return draws[family]().astype(float)


def create_frame(family, row_count=6000, seed=0, effects=(0.2, 0, -0.3, 0.4, 0.5), slope=0.3):
    """The reference level of `a` and its last level are rare. `o` is a true offset."""
    generator = np.random.default_rng(seed)
    frame = pd.DataFrame(
        {
            "a": generator.choice(5, row_count, p=[0.03, 0.5, 0.3, 0.15, 0.02]),
            "b": generator.integers(3, size=row_count),
            "x": generator.normal(size=row_count),
            "z": generator.random(row_count),
            "o": generator.normal(0, 0.3, row_count),
            "w": generator.uniform(0.5, 3, row_count),
            "e": generator.uniform(0.2, 1, row_count),
        }
    )
    predictor = np.take(effects, frame.a) + 0.2 * frame.b + slope * frame.x - 0.5 * frame.z
    return frame.assign(y=draw_response(family, predictor + frame.o - 0.5, generator))


def split_rows(frame, shares=(0.01, 0.04, 0.25, 0.7)):
    limits = np.rint(np.cumsum([0, *shares]) / sum(shares) * len(frame)).astype(int)
    return [frame[start:stop] for start, stop in itertools.pairwise(limits)]


def fit_blocks(
    blocks,
    formula=FORMULA,
    family="poisson",
    *,
    options=None,
    start=None,
    design_from=None,
    settings=None,
    exchanges=None,
    **fields,
):
    specification = ModelSpecification(
        formula=formula, family=family, **FAMILY_FIELDS[family], **fields
    )
    start = start and extract_saved_fit(parse_fit(start))
    program = fit_model(
        specification, options or FitOptions(), start, parse_fit(design_from), settings
    )
    return run_program(program, [create_source(block) for block in blocks], exchanges)


def get_values(result, field):
    return np.array([coefficient[field] for coefficient in result["coefficients"]])


def get_round_count(result):
    return result["manifest"]["diagnostics"]["round_count"]


def check_against_oracle(result, expected):
    """Assert the guarantees of a complete fit, and that its stated bounds hold."""
    diagnostics = result["manifest"]["diagnostics"]
    drift = expected.measure_drift(result["coefficients"])
    assert drift <= diagnostics["drift_bound"] <= diagnostics["tolerance"]
    error = np.abs(get_values(result, "standard_error") / expected.standard_errors - 1).max()
    assert error - 1e-7 <= diagnostics["standard_error_bound"] <= 0.01
    deviance_error = abs(result["deviance"] - expected.deviance)
    assert deviance_error <= diagnostics["deviance_error_bound"] + 1e-9 * expected.deviance
    assert deviance_error <= 1e-5 * expected.deviance + 0.02
    assert result["null_deviance"] == pytest.approx(expected.null_deviance, rel=1e-6)
    assert result["dispersion"] == pytest.approx(expected.dispersion, rel=0.02)
