"""Checks that share no code with the estimator: a dense pooled fit, and whether one exists."""

import numpy as np
from scipy import linalg, optimize, special

from fewround.synthetic.pooled import fit_pooled, parse_columns


def compute_moments(specification, predictor):
    """Return the mean, its derivative and the variance function."""
    if specification.family == "gaussian":
        return predictor, np.ones(len(predictor)), np.ones(len(predictor))
    # A row beyond these limits has the same score and information as at them, to rounding.
    predictor = np.clip(predictor, -300, 300)
    if specification.family == "binomial":
        mean, complement = special.expit(predictor), special.expit(-predictor)
        return mean, mean * complement, mean * complement
    mean = np.exp(predictor)
    if specification.family == "negative_binomial":
        return mean, mean, mean + mean**2 / specification.shape
    return mean, mean, mean ** {"poisson": 1, "gamma": 2}.get(specification.family, 1.5)


def fit_reference(dataset, start, has_dispersion):
    """Return the pooled coefficients and their standard errors."""
    specification = dataset.design.specification
    fit = fit_pooled(
        dataset.table,
        dict(zip(dataset.design.parameter_names, start.tolist(), strict=True)),
        exposure=specification.exposure,
        compute_moments=lambda predictor: compute_moments(specification, predictor),
        has_dispersion=has_dispersion,
    )
    return np.array(list(fit.estimates.values())), np.array(list(fit.standard_errors.values()))


def has_finite_estimate(dataset):
    """Search, with a linear program, for a direction in which the likelihood never falls."""
    columns = parse_columns(dataset.table, dataset.design.parameter_names)
    matrix = np.ones((len(columns), len(dataset.table)))
    for column, multipliers in zip(matrix, columns, strict=True):
        for values, code in multipliers:
            column *= values if code is None else values == code
    matrix = matrix.T / np.abs(matrix).max(axis=1)
    if np.linalg.matrix_rank(matrix.T @ matrix) < len(columns):
        return False
    is_claim = dataset.table["claim_count"].to_numpy() > 0
    if dataset.design.specification.family == "binomial":
        constraints = np.where(is_claim[:, None], -matrix, matrix)
    else:  # the predictors of the claims must stay unchanged
        directions = linalg.null_space(matrix[is_claim].T @ matrix[is_claim], rcond=1e-11)
        constraints = matrix[~is_claim] @ directions
        if directions.size == 0:
            return True
    bounds = np.zeros(len(constraints))
    return (
        optimize.linprog(constraints.sum(axis=0), constraints, bounds, bounds=(-1, 1)).fun > -1e-4
    )
