"""The causes for which the rounds of a wide fit end without a result."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.errors import RefusalError, abbreviate_names
from fewround.programs.wide.curvature import DependentColumnsError
from fewround.programs.wide.hubs import create_connection_refusal
from fewround.programs.wide.level_solver import SingularMatrixError
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.structure import WideStructure
from fewround.protocol.aggregate import FloatArray

_MOVING_STEP = 0.1
_CENTERING_REMEDY = "Centre each number that a shrunk term multiplies, as in I(year - 2020)"


@dataclass(frozen=True, kw_only=True)
class FinalState:
    """Of the last round of a fit without a certificate."""

    round_count: int
    step: FloatArray | None
    is_exact_fit: bool
    has_new_strengths: bool
    drift_bound: float


def explain_singular_matrix(structure: WideStructure, error: SingularMatrixError) -> RefusalError:
    """A matrix that is singular at the first border is aliased. A later one has saturated rows."""
    if not isinstance(error, DependentColumnsError):
        return create_connection_refusal(structure.blocks)
    factors = " and ".join(block.factor.name for block in structure.blocks)
    values, vectors = np.linalg.eigh(error.matrix)
    loadings = np.linalg.norm(vectors[:, values <= max(values[0], 1e-10)], axis=1)
    names = [structure.split.dense.parameter_names[i] for i in np.flatnonzero(loadings > 1e-3)]
    remedy = "Shrink the wide factor with credibility=auto"
    if all(item.prior for item in structure.terms):
        remedy = "Give the wide factor a larger credibility"
    message = (
        f"The levels of {factors} determine a combination of {abbreviate_names(names)}, so the"
        f" coefficients are not identified. {remedy}, or remove those terms."
    )
    return RefusalError("aliasing", message, names)


def explain_missing_certificate(
    objective: WideObjective, state: FinalState, tolerance: float
) -> RefusalError:
    structure, names = objective.structure, []
    if state.step is not None and (sizes := np.abs(state.step)).max() > _MOVING_STEP:
        indices = structure.design_indices[np.flatnonzero(sizes > sizes.max() / 2)[:100]]
        names = [structure.split.design.parameter_names[index] for index in indices]
    if state.is_exact_fit:
        remedy = (
            "The terms determine the response exactly, so there is no dispersion to estimate."
            " Remove any term that was computed from the response."
        )
    elif names:
        remedy = (
            f"The estimates of {abbreviate_names(names)} keep moving, as under separation. Shrink"
            " those terms with credibility=auto, or remove them."
        )
    elif state.has_new_strengths:
        remedy = f"Its estimated strengths keep moving. {_CENTERING_REMEDY}, or state a strength."
    else:
        remedy = f"Rounding errors prevent one. {_CENTERING_REMEDY}, and clip() outliers"
        if tolerance < state.drift_bound < math.inf:
            remedy = f"Its drift bound is {state.drift_bound:.2g}. Raise the tolerance"
        if unshrunk := [item.term.name for item in structure.terms if item.prior is None]:
            remedy += f", or shrink {' and '.join(unshrunk)} with credibility=auto"
        remedy += "."
    message = f"The fit has no certificate after {state.round_count} rounds. {remedy}"
    return RefusalError("not_converged", message, names)


def create_strength_refusal(names: list[str]) -> RefusalError:
    message = (
        f"The strength of {abbreviate_names(names)} has no estimate within the precision of a wide"
        f" fit. {_CENTERING_REMEDY}, or give that strength as a number."
    )
    return RefusalError("ill_conditioned", message, names)
