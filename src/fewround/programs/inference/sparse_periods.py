"""The periods whose rate a fit knows only roughly, such as a month that has just begun."""

import numpy as np

from fewround.model.design.design import Design
from fewround.model.design.saved import convert_to_working
from fewround.model.design.strata import find_intercept
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import SparsePeriod

_MINIMUM_VARIANCE = 0.01  # that of 100 claims; a smaller one is negligible beside a delivery limit


def list_sparse_periods(
    design: Design, inverse_root: FloatArray, dispersion: float
) -> list[SparsePeriod]:
    """Return the variance of each such period's predictor, with the other parameters fixed.

    `inverse_root` is that of the information of the working parameters.
    """
    intercept, periods, directions = find_intercept(design), [], []
    for term in design.terms:
        if len(term.factor_indices) != 1 or term.variable_index is not None:
            continue
        factor, indices = design.factors[term.factor_indices[0]], term.parameter_indices
        for level, index in zip(factor.levels, indices, strict=True):
            if level not in (factor.periods or ()):
                continue
            direction = np.zeros(len(design.parameter_names))  # it raises this level alone
            if index >= 0:
                direction[index] = 1
            elif intercept:
                direction[[other for other in indices if other >= 0]] = -1
                direction[intercept.parameter_indices[0]] = 1
            else:
                continue
            periods.append((factor.name, level))
            directions.append(direction)
    has_free_parameters = inverse_root.shape[0] == inverse_root.shape[1]  # a lasso fixes some
    if not (periods and has_free_parameters) or design.specification.link == "identity":
        return []
    roots = np.linalg.solve(inverse_root, convert_to_working(design, np.transpose(directions)))
    variances = dispersion / np.square(roots).sum(axis=0)
    return [
        SparsePeriod(*period, float(variance))
        for period, variance in zip(periods, variances, strict=True)
        if variance > _MINIMUM_VARIANCE
    ]
