"""A dense minimization of a penalized deviance, by coordinate descent."""

import numpy as np

from tests.support.oracle import evaluate_family
from tests.support.portfolios import FAMILY_FIELDS


def minimize_densely(frame, matrix, family, ridge, lasso=0.0, lower=-np.inf, weights=1.0):
    """Return the minimum of deviance / 2 + u'`ridge` u / 2 + `lasso`'|u|, and its curvature."""
    size, parameter = matrix.shape[1], next(iter(FAMILY_FIELDS[family].values()), None)
    lasso, lower, point = np.full(size, lasso), np.full(size, lower), np.zeros(size)
    for _ in range(15):
        rows = evaluate_family(family, parameter, frame.y.to_numpy(), matrix @ point)
        score, observed, expected, deviance, _ = (weights * values for values in rows)
        curvature = matrix.T * observed @ matrix + ridge
        target = matrix.T @ (score + observed * (matrix @ point))
        for _ in range(3000):
            previous = point.copy()
            for index in np.flatnonzero(curvature.diagonal()):
                pivot = curvature[index, index]
                pull = target[index] - curvature[index] @ point + pivot * point[index]
                shrunk = np.sign(pull) * max(abs(pull) - lasso[index], 0)
                point[index] = max(shrunk / pivot, lower[index])
            if np.abs(point - previous).max() < 1e-12:
                break
    return point, matrix.T * expected @ matrix + ridge, deviance.sum()
