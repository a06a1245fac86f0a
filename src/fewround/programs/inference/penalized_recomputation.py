"""The step from a saved penalized fit to the minimum of its objective, from dense sums."""

from typing import Any

import msgspec
import numpy as np

from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.model.design.penalty import Penalty, create_penalty, is_penalized
from fewround.programs.newton.penalized_step import (
    SubspaceDecomposition,
    create_quadratic_model,
    solve_penalized_step,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import PenaltySummary


def load_penalty(fit: dict[str, Any], design: Design, transform: FloatArray) -> Penalty | None:
    """Return the penalty of a saved fit, at the credibility that it reports."""
    if not is_penalized(design):
        return None
    try:
        summary = msgspec.convert(fit.get("penalty"), PenaltySummary)
        penalty = create_penalty(design, transform, summary.weight_total)
        return penalty.replace_strengths([entry.strength for entry in summary.credibility])
    except ValueError as error:
        message = f"The saved fit is damaged: its `penalty` is not that of its design ({error})."
        raise RefusalError("invalid_model", message) from None


def recompute_penalized_step(
    penalty: Penalty,
    transform: FloatArray,
    reported: FloatArray,
    estimate: FloatArray,
    score: FloatArray,
    observed: FloatArray,
    expected: FloatArray,
) -> tuple[FloatArray, FloatArray, float]:
    """Return the step from `estimate`, the squared units of drift, and the degrees of freedom.

    A coefficient has the unit 0 if its coordinates are zero both after the step and in `reported`.
    """
    model = create_quadratic_model(penalty, estimate, score, observed)
    step = solve_penalized_step(penalty, model)
    if step is None:
        message = "The information matrix at the file's coefficients is indefinite."
        raise RefusalError("ill_conditioned", message)
    saved = create_quadratic_model(penalty, reported, score, expected)
    is_included = step.is_active | saved.find_nonzero_coordinates()
    decomposition = SubspaceDecomposition(penalty, saved.information, is_included)
    root = np.where(
        penalty.is_restricted[:, None],
        penalty.accumulation @ decomposition.coordinate_root,
        transform @ decomposition.inverse_root,
    )
    variances = np.sum(root**2, axis=1)
    return step.step, variances, float(step.degrees_of_freedom.sum())
