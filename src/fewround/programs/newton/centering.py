"""New centres for variables whose mean is far from the rows that carry the information.

One outlier can move a column's mean by many deviations of the other rows. If the fit then gives
it no weight, the column is nearly constant in the information matrix, for no fault of the model.
"""

from msgspec import structs

from fewround.model.design.design import Design
from fewround.protocol.aggregate import FloatArray

# A variable is recentred when its weighted variance is below this share of its mean square.
_VARIANCE_SHARE = 1e-3


def recenter_design(design: Design, constant: FloatArray, hessian: FloatArray) -> Design:
    """Return `design` with such variables centred at their means under the weights of `hessian`.

    `constant` has the working parameters that add 1 to every predictor.
    """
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
    return structs.replace(design, variables=tuple(variables))
