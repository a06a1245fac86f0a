"""The combined effect of the terms that are functions of one numeric column."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.expressions.interpreter import evaluate_expression
from fewround.expressions.nodes import list_columns
from fewround.expressions.operands import EvaluationError
from fewround.model.design import Variable
from fewround.model.saved import load_model
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column
from fewround.results.rating_tables import NORMAL_QUANTILE, Cell, RatingTable


def list_curves(
    fit: dict[str, Any], exposures: Mapping[str, Mapping[float, float]]
) -> Iterator[RatingTable]:
    """Yield a table per column, relative to the value with the most exposure.

    `exposures` has, for some columns, the values to tabulate with the exposure of each.
    """
    design, coefficients = load_model(fit)
    covariance = np.array(fit["covariance"])
    variables: dict[str, dict[int, Variable]] = defaultdict(dict)
    for term in design.terms:
        if term.variable_index is not None and not term.factor_indices:
            variable = design.variables[term.variable_index]
            names = list_columns(variable.expression)
            if len(names) == 1 and exposures.get(names[0]):
                variables[names[0]][term.parameter_indices[0]] = variable
    for name, by_parameter in variables.items():
        points, indices = list(exposures[name]), list(by_parameter)
        try:
            matrix = np.column_stack([_evaluate(v, name, points) for v in by_parameter.values()])
        except EvaluationError:
            continue  # such as lookup(), which has no value between its keys
        matrix -= matrix[np.argmax(list(exposures[name].values()))]
        variances = np.sum(matrix @ covariance[np.ix_(indices, indices)] * matrix, axis=1)
        margins = NORMAL_QUANTILE * np.sqrt(np.maximum(variances, 0.0))
        cells = [
            Cell((point,), effect, {"lower": effect - margin, "upper": effect + margin})
            for point, effect, margin in zip(
                points, (matrix @ coefficients[indices]).tolist(), margins.tolist(), strict=True
            )
            if math.isfinite(effect)
        ]
        if cells:
            yield RatingTable(name, (name,), None, cells)


def _evaluate(variable: Variable, name: str, points: Sequence[float]) -> FloatArray:
    """Return the column of the user's coefficient, which has no shifts."""
    columns = {name: Column("float", np.array(points, np.float64))}
    values = np.full(len(points), variable.multiplier)
    for power in variable.powers:
        base = evaluate_expression(power.expression, columns, len(points))
        values *= get_float_values(base) ** power.exponent
    return values
