"""New centres for variables whose mean is far from the rows that carry the information.

One outlier can move a column's mean by many deviations of the other rows. If the fit then gives
it no weight, the column is nearly constant in the information matrix, for no fault of the model.
"""

from dataclasses import replace

import numpy as np
from msgspec import structs

from fewround.estimation.geometry import create_geometry
from fewround.estimation.problem import Problem
from fewround.model.design import get_coefficient_transform
from fewround.protocol.aggregate import FloatArray

# A variable is recentred when its weighted variance is below this share of its mean square.
_VARIANCE_SHARE = 1e-3


def recenter_problem(problem: Problem, hessian: FloatArray) -> Problem:
    """Return `problem` with such variables centred at their weighted means, or `problem` itself.

    The summary keeps the old working parameters, so the result is for rounds only.
    """
    design, constant = problem.design, problem.geometry.constant
    column_weights = hessian @ constant
    total = column_weights @ constant
    variables = list(design.variables)
    for term in design.terms:
        if term.variable_index is None or min(term.parameter_indices) < 0 or not total > 0:
            continue
        variable, indices = design.variables[term.variable_index], list(term.parameter_indices)
        mean = float(column_weights[indices].sum() / total)
        mean_square = hessian.diagonal()[indices].sum() / total
        # A centre of zero marks a variable whose shift the model does not span.
        if variable.center and mean**2 > (1 - _VARIANCE_SHARE) * mean_square:
            center = variable.center + mean * variable.scale
            variables[term.variable_index] = structs.replace(variable, center=center)
    if tuple(variables) == design.variables:
        return problem
    design = structs.replace(design, variables=tuple(variables))
    return replace(
        problem,
        design=design,
        geometry=create_geometry(design),
        transform=get_coefficient_transform(design),
    )


def convert_estimate(estimate: FloatArray, source: Problem, target: Problem) -> FloatArray:
    """Return the working parameters of `target` that have the same coefficients."""
    if target is source:
        return estimate
    return np.asarray(np.linalg.solve(target.transform, source.transform @ estimate), np.float64)
