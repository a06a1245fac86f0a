"""The refusal for a direction that is checked on all rows to separate them.

Along such a direction no row's loss rises and some row's loss falls, so no estimate is finite.
"""

import numpy as np

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design
from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.matrices import ALIASING_CONDITION, unpack_triangle
from fewround.passes.newton.separation import SeparationRequest
from fewround.programs.newton.objective import Objective
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

_EXCHANGE_LIMIT = 5
# A component of a projected direction below this share of the largest is rounding error.
_NEGLIGIBLE_COMPONENT = 1e-6
# The change of a predictor from which its row is presumed separated: by a step, and since the
# null model.
_STEP_MARGIN = 0.01
_SATURATION_MARGIN = 10.0


def check_step_separation(
    objective: Objective, estimate: FloatArray, step: FloatArray, may_be_saturated: bool
) -> Steps[None]:
    """Under separation `step` moves the separated rows, or `estimate` saturates them."""
    yield from check_separation(objective, step, _STEP_MARGIN)
    if may_be_saturated:
        displacement = estimate - objective.compute_null_estimate()
        yield from check_separation(objective, displacement, _SATURATION_MARGIN)


def check_separation(objective: Objective, direction: FloatArray, margin: float) -> Steps[None]:
    """Refuse the fit if `direction`, or a projection of it, separates the rows.

    Rows that `direction` does not move toward their response by `margin` are presumed not to be
    separated, so the next candidate is the projection that leaves their predictors unchanged.
    A direction that raises the penalty or violates its constraints does not separate.
    """
    design, bounds, penalty = objective.design, objective.bounds, objective.penalty
    gram = np.zeros((len(direction),) * 2)
    for _ in range(_EXCHANGE_LIMIT):
        if penalty is not None and not (direction := penalty.project_direction(direction)).any():
            return
        sums = yield from run_exchange("separation", SeparationRequest(design, direction, margin))
        if not sums.separated_count:
            return
        if not sums.opposed_count:
            raise _create_refusal(design, bounds, direction, sums.separated_count)
        gram += unpack_triangle(sums.gram)
        direction = _project_direction(gram, direction)
        if not direction.any():
            return


def _project_direction(gram: FloatArray, direction: FloatArray) -> FloatArray:
    """Project `direction` on the null space of `gram`, with exact zeros in unneeded columns."""
    norms = np.sqrt(np.maximum(gram.diagonal(), 0.0))
    is_used, scaled = norms > 0, direction * norms
    for _ in range(2):  # the second projection, without the unneeded columns, is more accurate
        if is_used.any():
            correlation = gram[np.ix_(is_used, is_used)] / np.outer(norms[is_used], norms[is_used])
            eigenvalues, eigenvectors = np.linalg.eigh(correlation)
            basis = eigenvectors[:, eigenvalues * ALIASING_CONDITION <= eigenvalues[-1]]
            scaled[is_used] = basis @ (scaled[is_used] @ basis)
            is_used &= np.abs(scaled) > _NEGLIGIBLE_COMPONENT * np.abs(scaled).max()
            scaled[~is_used] = 0.0
    return np.asarray(np.divide(scaled, norms, out=direction.copy(), where=norms > 0))


def _create_refusal(
    design: Design, bounds: PredictorBounds, direction: FloatArray, row_count: int
) -> RefusalError:
    magnitudes = bounds.compute_cell_magnitudes(direction)
    indices = np.sort(bounds.cell_parameters[magnitudes > 0.01 * magnitudes.max()])
    names = [design.parameter_names[index] for index in indices]
    return RefusalError(
        "separation",
        f"A combination of {abbreviate_names(names)} predicts the response exactly in"
        f" {row_count:,} of the rows and changes no other prediction, so these coefficients grow"
        " without limit. Remove one of the terms, or group their levels.",
        names,
    )
