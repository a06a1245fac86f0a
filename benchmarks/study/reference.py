"""Checks that share no code with the estimator: a dense pooled fit, and whether one exists."""

import numpy as np
from scipy import linalg, optimize, special

from fewround.synthetic.pooled import fit_pooled, parse_columns

CHUNK_ROW_COUNT = 20_000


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


def create_matrix(columns, row_count, rows):
    """Return the transposed design matrix of the slice `rows`."""
    matrix = np.ones((len(columns), len(range(row_count)[rows])))
    for column, multipliers in zip(matrix, columns, strict=True):
        for values, code in multipliers:
            column *= values[rows] if code is None else values[rows] == code
    return matrix


def step_to_reference(dataset, estimates):
    """Return the coefficients after a dense Newton step from `estimates`, which must be close.

    The Fisher scoring of `fit_reference` can diverge if a few rows have a high leverage.
    """
    table, specification = dataset.table, dataset.design.specification
    columns = parse_columns(table, dataset.design.parameter_names)
    responses = table["claim_count"].to_numpy()
    exposures = table["exposure"].to_numpy() if specification.exposure else np.ones(len(table))
    gradient, hessian = 0.0, 0.0
    for start in range(0, len(table), CHUNK_ROW_COUNT):
        rows = slice(start, start + CHUNK_ROW_COUNT)
        matrix = create_matrix(columns, len(table), rows)
        predictor = estimates @ matrix + np.log(exposures[rows], dtype=float)
        below, scores, above = (
            (responses[rows] - mean) * derivative / variance
            for mean, derivative, variance in (
                compute_moments(specification, predictor + shift) for shift in (-1e-4, 0, 1e-4)
            )
        )
        gradient += matrix @ scores
        hessian += (matrix * (below - above) / 2e-4) @ matrix.T
    return estimates + np.linalg.solve(hessian, gradient)


def has_finite_estimate(dataset):
    """Search, with a linear program, for a direction in which the likelihood never falls."""
    matrix = create_matrix(
        parse_columns(dataset.table, dataset.design.parameter_names),
        len(dataset.table),
        slice(None),
    )
    matrix = matrix.T / np.abs(matrix).max(axis=1)
    if np.linalg.matrix_rank(matrix.T @ matrix) < matrix.shape[1]:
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
