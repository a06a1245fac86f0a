"""A dense maximum likelihood fit that shares no code with the product."""

from dataclasses import dataclass

import numpy as np
from formulaic import model_matrix
from scipy.special import expit, xlogy

CHUNK_ROW_COUNT = 100_000


@dataclass(frozen=True)
class DenseFit:
    names: list[str]
    estimates: np.ndarray
    standard_errors: np.ndarray
    covariance: np.ndarray
    deviance: float
    null_deviance: float
    dispersion: float
    pearson_chi2: float
    row_count: int

    def measure_drift(self, coefficients):
        """Return the largest distance, in standard errors, of a result's "coefficients"."""
        estimates = {entry["name"]: entry["estimate"] for entry in coefficients}
        assert set(estimates) == set(self.names)
        differences = np.array([estimates[name] for name in self.names]) - self.estimates
        return float(np.max(np.abs(differences) / self.standard_errors))


def evaluate_family(family, parameter, response, predictor):
    """Return the score, observed and expected information, deviance and Pearson term per row."""
    y = response
    if family == "gaussian":
        mean, slope, bend = predictor, np.ones_like(y), 0
        variance, variance_slope, deviance = slope, 0, (y - mean) ** 2
    elif family == "binomial":
        mean = expit(predictor)
        slope = variance = mean * expit(-predictor)
        variance_slope = 1 - 2 * mean
        bend = slope * variance_slope
        deviance = 2 * (xlogy(y, y / mean) + xlogy(1 - y, (1 - y) / expit(-predictor)))
    else:
        mean = slope = bend = np.exp(predictor)
        variance, variance_slope, deviance = evaluate_log_family(family, parameter, y, mean)
    expected = slope**2 / variance
    observed = expected - (y - mean) * (bend - expected * variance_slope) / variance
    return (y - mean) * slope / variance, observed, expected, deviance, (y - mean) ** 2 / variance


def evaluate_log_family(family, parameter, y, mean):
    """Return the variance, its derivative in the mean, and the unit deviance."""
    if family == "poisson":
        return mean, 1, 2 * (xlogy(y, y / mean) - y + mean)
    if family == "gamma":
        return mean**2, 2 * mean, 2 * (y / mean - 1 - np.log(y / mean))
    if family == "tweedie":
        a, b = 1 - parameter, 2 - parameter
        deviance = 2 * (y**b / (a * b) - y * mean**a / a + mean**b / b)
        return mean**parameter, parameter * mean**-a, deviance
    assert family == "negative_binomial"
    shifted = y + parameter
    deviance = 2 * (xlogy(y, y / mean) - shifted * np.log(shifted / (mean + parameter)))
    return mean + mean**2 / parameter, 1 + 2 * mean / parameter, deviance


def sum_dense(chunks, family, parameter, estimate):
    """Return the gradient, observed and expected Hessians, deviance and Pearson statistic."""
    totals = [0.0] * 5
    for matrix, response, offset, weights in chunks:
        rows = evaluate_family(family, parameter, response, matrix @ estimate + offset)
        score, observed, expected, deviance, pearson = (weights * values for values in rows)
        hessians = [(matrix.T * values) @ matrix for values in (observed, expected)]
        sums = [score @ matrix, *hessians, deviance.sum(), pearson.sum()]
        totals = [total + value for total, value in zip(totals, sums, strict=True)]
    return totals


def maximize_likelihood(chunks, family, parameter, estimate):
    """Run Newton's method with step halving; return the estimate and the sums there."""
    sums = sum_dense(chunks, family, parameter, estimate)
    row_count = sum(len(chunk[1]) for chunk in chunks)
    for _ in range(200):
        step = np.linalg.solve(sums[1], sums[0])
        is_converged = step @ sums[0] <= 1e-14 * sums[4] / row_count
        for _ in range(60):
            with np.errstate(all="ignore"):
                trial = sum_dense(chunks, family, parameter, estimate + step)
            if trial[3] <= sums[3] * (1 + 1e-10):
                break
            step /= 2
        estimate, sums = estimate + step, trial
        if is_converged:
            return estimate, sums
    raise AssertionError("the dense fit did not converge")


def fit_dense(
    frame,
    formula,
    family="poisson",
    *,
    power=None,
    shape=None,
    exposure=None,
    offset=None,
    weights=None,
    dispersion=None,
):
    """Fit a pandas frame or an Arrow table. The arguments are those of `ModelSpecification`."""
    frame = frame.to_pandas() if hasattr(frame, "to_pandas") else frame
    frame = frame.astype(dict.fromkeys(frame.select_dtypes("float32"), float))
    left, right = model_matrix(formula, frame, na_action="raise", context={"np": np})
    matrix = right.to_numpy(float)
    response = left.to_numpy(float)[:, -1]

    def get_column(name, default):
        return np.full(len(frame), default) if name is None else frame[name].to_numpy(float)

    exposures, row_weights = get_column(exposure, 1.0), get_column(weights, 1.0)
    row_weights = row_weights * (exposures > 0)
    offsets = get_column(offset, 0.0) + np.log(np.where(exposures > 0, exposures, 1))

    def fit_columns(columns, start):
        arrays = (columns, response, offsets, row_weights)
        starts = range(0, len(frame), CHUNK_ROW_COUNT)
        chunks = [[array[i : i + CHUNK_ROW_COUNT] for array in arrays] for i in starts]
        return maximize_likelihood(chunks, family, power or shape, start)

    intercept = 0.0
    if family not in ("gaussian", "binomial"):
        intercept = np.log(row_weights @ response / (row_weights @ np.exp(offsets)))
    (intercept,), null_sums = fit_columns(np.ones((len(frame), 1)), np.array([intercept]))
    names = list(right.columns)
    estimates, sums = fit_columns(matrix, intercept * (np.array(names) == "Intercept"))
    default = "pearson" if family in ("gamma", "tweedie", "gaussian") else "fixed"
    is_fixed = (dispersion or default) == "fixed"
    scale = 1.0 if is_fixed else sums[4] / (np.count_nonzero(row_weights) - len(names))
    covariance = scale * np.linalg.inv(sums[2])
    errors = np.sqrt(np.diag(covariance))
    return DenseFit(
        names, estimates, errors, covariance, sums[3], null_sums[3], scale, sums[4], len(frame)
    )
