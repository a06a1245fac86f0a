"""An earlier fit as the starting point, in the parameters of a design that may have changed."""

import itertools
from collections.abc import Mapping
from typing import Any

import numpy as np

from fewround.errors import RefusalError
from fewround.model.design import Design, Factor
from fewround.model.predictor_bounds import IndexArray
from fewround.model.saved import load_model
from fewround.programs.context import FitContext
from fewround.protocol.aggregate import FloatArray


def check_start(link: str, document: Mapping[str, Any]) -> None:
    if document["model"]["link"] != link:
        raise RefusalError(
            "invalid_model",
            f"The start has the {document['model']['link']} link and the model has the {link} link,"
            " so its coefficients do not carry over. Omit the start, or choose another.",
            ["start"],
        )


def convert_start(context: FitContext, document: Mapping[str, Any]) -> FloatArray:
    """Return working parameters that predict what the fit in `document` predicts.

    Both models are evaluated on one probe row per parameter: its cell, with other factors at their
    reference, and its variable at 1, with other variables at 0. A new level starts at the earlier
    fit's fallback or reference level, and a new term at zero.
    """
    design = context.design
    earlier, earlier_coefficients = load_model(document)
    size = len(design.parameter_names)
    levels = np.tile([factor.reference_index for factor in design.factors], (size, 1))
    variable_names: list[str | None] = [None] * size
    for term in design.terms:
        sizes = (range(len(design.factors[index].levels)) for index in term.factor_indices)
        for cell, parameter in zip(itertools.product(*sizes), term.parameter_indices, strict=True):
            if parameter >= 0:
                levels[parameter, list(term.factor_indices)] = cell
                if term.variable_index is not None:
                    variable_names[parameter] = design.variables[term.variable_index].name
    columns = list(levels.T.astype(np.intp))
    earlier_columns = [_convert_levels(design, columns, factor) for factor in earlier.factors]
    predictors = _build_rows(earlier, earlier_columns, variable_names) @ earlier_coefficients
    coefficients = np.linalg.lstsq(_build_rows(design, columns, variable_names), predictors)[0]
    return np.asarray(np.linalg.solve(context.transform, coefficients), dtype=np.float64)


def _convert_levels(design: Design, columns: list[IndexArray], earlier: Factor) -> IndexArray:
    """Return the probe rows' level indices in a factor of the earlier design."""
    default = earlier.reference_index if earlier.fallback_index is None else earlier.fallback_index
    indices = {label: index for index, label in enumerate(earlier.levels)}
    for factor, column in zip(design.factors, columns, strict=True):
        if factor.expression == earlier.expression:
            return np.array([indices.get(label, default) for label in factor.levels])[column]
    return np.full(len(design.parameter_names), earlier.reference_index)


def _build_rows(
    design: Design, columns: list[IndexArray], variable_names: list[str | None]
) -> FloatArray:
    """Return the design matrix of the probe rows, in the columns of the user's coefficients."""
    rows = np.zeros((len(variable_names), len(design.parameter_names) + 1))
    for term in design.terms:
        cells = np.zeros(len(rows), dtype=np.intp)
        for index in term.factor_indices:
            cells = cells * len(design.factors[index].levels) + columns[index]
        values = np.ones(len(rows))
        if term.variable_index is not None:
            name = design.variables[term.variable_index].name
            values = np.array([float(other == name) for other in variable_names])
        rows[np.arange(len(rows)), np.array(term.parameter_indices)[cells]] = values
    return rows[:, :-1]
