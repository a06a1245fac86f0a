"""The variances of linear combinations of a saved fit's coefficients."""

import numpy as np
from scipy.sparse import csr_array

from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import FitResult

_SMALLEST_VARIANCE_SHARE = 1e-14  # of its summands; rounding errors dominate a smaller variance
_BATCH_ROW_COUNT = 1024


def compute_variances(fit: FitResult, covariance: FloatArray, rows: csr_array) -> FloatArray:
    """Return the variance of each of `rows`, or 0 if `fit` does not determine it.

    `covariance` is that of `fit`, with zeros for nulls. It omits the coefficients of wide factors,
    so a row with one of those has a variance only if it has no other entry.
    """
    count, variances = len(covariance), np.zeros(rows.shape[0])
    root = np.array(fit.covariance_root) if fit.covariance_root else None
    dense = rows[:, :count]
    for start in range(0, len(variances) if dense.nnz else 0, _BATCH_ROW_COUNT):
        part = dense[start : start + _BATCH_ROW_COUNT]
        if root is not None:
            sums = np.square(part @ root).sum(axis=1)
        else:
            sums = part.multiply(part @ covariance).sum(axis=1)
            magnitudes = abs(part) @ np.sqrt(covariance.diagonal())
            sums[sums < _SMALLEST_VARIANCE_SHARE * magnitudes**2] = 0.0
        variances[start : start + len(sums)] = sums
    if (wide := rows[:, count:]).nnz:
        errors = np.array([entry.standard_error or 0.0 for entry in fit.coefficients[count:]])
        own = (abs(wide) @ errors) ** 2 * ((rows != 0).sum(axis=1) == 1)
        variances = np.where((wide != 0).sum(axis=1) > 0, own, variances)
    return variances
