"""Reference fits in decimal arithmetic of 60 digits, for models with a few dozen distinct rows."""

import decimal
from dataclasses import dataclass

import numpy as np

convert_to_decimal = np.vectorize(lambda value: decimal.Decimal(float(value)), otypes=[object])


@dataclass
class ReferenceFit:
    coefficients: np.ndarray  # of Decimal
    standard_errors: np.ndarray
    deviance: float
    reml_criterion: float  # minus twice the Laplace approximation, up to a constant

    def measure_drift(self, estimates):
        differences = (convert_to_decimal(estimates) - self.coefficients).astype(float)
        return np.abs(differences / self.standard_errors).max()


def invert_matrix(matrix):
    """Return the inverse of a positive definite matrix, and its log determinant."""
    size, log_determinant = len(matrix), 0
    table = np.hstack([matrix, convert_to_decimal(np.eye(size))])
    for index in range(size):
        log_determinant += table[index, index].ln()
        row = table[index] / table[index, index]
        table = table - np.outer(table[:, index], row)
        table[index] = row
    return table[:, size:], log_determinant


def fit_reference(matrix, response, weights, ridge_weights=0, gaussian_row_count=None):
    """Fit a Poisson model or, with `gaussian_row_count`, a Gaussian one of that many rows."""
    with decimal.localcontext(prec=60):
        ridge_weights = np.broadcast_to(ridge_weights, matrix.shape[1])
        start = np.full(len(matrix), np.log(np.average(response, weights=weights)))
        matrix, response, weights, ridge_weights, predictors = map(
            convert_to_decimal, (matrix, response, weights, ridge_weights, start)
        )
        for _ in range(100):
            means = predictors if gaussian_row_count else np.exp(predictors)
            information = weights if gaussian_row_count else weights * means
            hessian = (matrix.T * information) @ matrix + np.diag(ridge_weights)
            inverse, criterion = invert_matrix(hessian)
            targets = information * predictors + weights * (response - means)
            coefficients = inverse @ (targets @ matrix)
            previous, predictors = predictors, matrix @ coefficients
            if np.abs(predictors - previous).max() < 1e-20:
                break
        else:
            raise AssertionError("the reference fit did not converge")
        if gaussian_row_count:
            deviance = weights @ (response - means) ** 2
            inverse *= deviance / (gaussian_row_count - len(inverse))
        else:
            gains = np.array(
                [y and y * (y / mean).ln() for y, mean in zip(response, means, strict=True)]
            )
            deviance = 2 * weights @ (gains - response + means)
        criterion += deviance + ridge_weights @ coefficients**2
        criterion -= sum(weight.ln() for weight in ridge_weights if weight)
        errors = np.sqrt(inverse.diagonal().astype(float))
        return ReferenceFit(coefficients, errors, float(deviance), float(criterion))
