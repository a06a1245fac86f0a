"""The rows that mgcv fitted, and a dense penalized fit in the basis of values at the knots."""

import functools
import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.interpolate import CubicSpline
from scipy.linalg import block_diag, null_space
from scipy.special import expit, logit, ndtr, ndtri
from scipy.stats import norm

MGCV_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "mgcv"


def load_references(file_name):
    return json.loads((MGCV_DIRECTORY / file_name).read_text())


REFERENCES = load_references("references.json")
_ALL_ROWS = pd.read_csv(MGCV_DIRECTORY / "rows.csv.gz")
POINTS, ROWS = _ALL_ROWS[:60], _ALL_ROWS[60:]

# The response and the options of each family.
FAMILIES = {
    "poisson": ("claims", {}),
    "gaussian": ("margin", {"family": "gaussian", "weights": "weight"}),
    "logit": ("has_claim", {"family": "binomial"}),
    "probit": ("has_claim", {"family": "binomial", "link": "probit"}),
    "cloglog": ("has_claim", {"family": "binomial", "link": "cloglog"}),
    "gamma": ("cost", {"family": "gamma", "weights": "weight"}),
    "tweedie": ("loss", {"family": "tweedie", "power": 1.5}),
    "negative_binomial": ("counts", {"family": "negative_binomial", "shape": 2.0}),
    "estimated_shape": ("counts", {"family": "negative_binomial", "shape": "auto"}),
}
# The link, its inverse, and the derivative of that.
LINKS = {
    "identity": (np.asarray, np.asarray, np.ones_like),
    "log": (np.log, np.exp, np.exp),
    "logit": (logit, expit, lambda eta: expit(eta) * expit(-eta)),
    "probit": (ndtri, ndtr, norm.pdf),
    "cloglog": (
        lambda mean: np.log(-np.log1p(-mean)),
        lambda eta: -np.expm1(-np.exp(eta)),
        lambda eta: np.exp(eta - np.exp(eta)),
    ),
}


def predict_link(fit, rows):
    return LINKS[fit.result.model.link][0](fit.predict(rows).to_numpy())


def create_margin(values, knots):
    """Return the natural spline of each knot, and the roughness over a range of 1."""
    curves = CubicSpline(knots, np.eye(len(knots)), bc_type="natural")
    ends, widths = curves(knots, 2), np.diff(knots)[:, None]
    left, right = ends[:-1], ends[1:]
    half = (2 * left + right).T @ (widths * left) + (2 * right + left).T @ (widths * right)
    return curves(values), half / 6 * (knots[-1] - knots[0]) ** 3


@dataclass
class DenseFit:
    predictors: np.ndarray
    errors: np.ndarray  # of the predictors, at unit dispersion
    edf: float
    reml_gradient: np.ndarray  # in the log strengths, of a Poisson or logit model


def fit_dense_smooths(fit, rows, response, columns_by_term):
    """Fit an intercept and the `s` and `te` terms of `fit`, at its knots and strengths."""
    blocks, penalties = [np.ones((len(rows), 1))], []
    for entry in fit.result.penalty.smooths:
        names = columns_by_term[entry.term]
        keys = [f"{entry.term}[{name}]" if names[1:] else entry.term for name in names]
        knots = [np.array(fit.result.design["splines"][key]["knots"]) for key in keys]
        margins = list(map(create_margin, (rows[name] for name in names), knots))
        matrix = functools.reduce(
            lambda left, right: (left[:, :, None] * right[:, None]).reshape(len(rows), -1),
            (columns for columns, _ in margins),
        )
        basis = null_space(matrix.sum(axis=0)[None])
        for index, strength in enumerate(entry.strengths):
            factors = [np.eye(len(item)) / len(item) for item in knots]
            factors[index] = strength * margins[index][1]
            penalties.append((len(blocks), basis.T @ functools.reduce(np.kron, factors) @ basis))
        blocks.append(matrix @ basis)
    zeros = [np.zeros((block.shape[1],) * 2) for block in blocks]
    penalties = [block_diag(*zeros[:i], block, *zeros[i + 1 :]) for i, block in penalties]
    null_count = 1 + sum(2 ** len(names) - 1 for names in columns_by_term.values())
    return _solve_penalized(fit, np.hstack(blocks), rows, response, penalties, null_count)


def _solve_penalized(fit, matrix, rows, response, penalties, null_count):
    model, responses, penalty = fit.result.model, rows[response].to_numpy(), sum(penalties)
    link, invert_link, differentiate = LINKS[model.link]
    prior_weights = rows[model.weights].to_numpy() if model.weights else 1.0
    predictors = np.full(len(rows), link(responses.mean()))
    for _ in range(200):
        means, slopes = invert_link(predictors), differentiate(predictors)
        variances = {
            "gaussian": 1.0,
            "poisson": means,
            "binomial": means * (1 - means),
            "gamma": means**2,
            "tweedie": np.abs(means) ** (model.power or 0),
            "negative_binomial": means + means**2 / (model.shape or 1),
        }[model.family]
        weights = prior_weights * slopes**2 / variances
        information = (matrix.T * weights) @ matrix
        inverse = np.linalg.inv(information + penalty)
        coefficients = inverse @ ((weights * (predictors + (responses - means) / slopes)) @ matrix)
        previous, predictors = predictors, matrix @ coefficients
        if np.abs(predictors - previous).max() < 1e-7:
            break
    else:
        raise AssertionError("the dense fit did not converge")
    values, vectors = np.linalg.eigh(penalty)
    prior = vectors[:, null_count:] / values[null_count:] @ vectors[:, null_count:].T
    errors = np.sqrt(np.sum(matrix @ inverse * matrix, axis=1))
    weight_slopes = weights * (1 - 2 * means if model.link == "logit" else 1)
    shifted = coefficients - inverse @ (weight_slopes * errors**2 @ matrix)
    gradient = [shifted @ s @ coefficients + np.vdot(inverse - prior, s) for s in penalties]
    return DenseFit(predictors, errors, np.vdot(inverse, information), np.array(gradient))
