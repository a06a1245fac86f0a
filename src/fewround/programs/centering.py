"""New centres for variables whose mean is far from the rows that carry the information.

One outlier can move a column's mean by many deviations of the other rows. If the fit then gives
it no weight, the column is nearly constant in the information matrix, for no fault of the model.
"""

from dataclasses import replace

import numpy as np
from msgspec import structs

from fewround.model.design import get_coefficient_transform
from fewround.model.predictor_bounds import create_predictor_bounds
from fewround.programs.context import FitContext
from fewround.protocol.aggregate import FloatArray

# A variable is recentred when its weighted variance is below this share of its mean square.
_VARIANCE_SHARE = 1e-3


def recenter_context(context: FitContext, hessian: FloatArray) -> FitContext:
    """Return `problem` with such variables centred at their weighted means, or `problem` itself.

    The summary keeps the old working parameters, so the result is for rounds only.
    """
    design, constant = context.design, context.bounds.constant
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
        return context
    design = structs.replace(design, variables=tuple(variables))
    return replace(
        context,
        design=design,
        bounds=create_predictor_bounds(design),
        transform=get_coefficient_transform(design),
    )


def convert_estimate(estimate: FloatArray, source: FitContext, target: FitContext) -> FloatArray:
    """Return the working parameters of `target` that have the same coefficients."""
    if target is source:
        return estimate
    return np.asarray(np.linalg.solve(target.transform, source.transform @ estimate), np.float64)
