"""Steps of the pilot that reuse the local fits' Hessian, so that workers send only a score.

They only select the estimate of the first round, so a poor one costs time.
"""

from dataclasses import dataclass
from typing import Any, NamedTuple

from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.newton.sums import Query, SumsRequest, Thinned
from fewround.passes.pilot.local_fits import PilotResult
from fewround.passes.pilot.sampling import Sampling
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.steps import adjust_step
from fewround.programs.pilot.sample_steps import BIAS_LIMIT, Refinement, add_ridge
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# Of all tasks' Hessians. Fewer bytes take less time than the exchange does anyway.
_MINIMUM_SAVED_BYTES = 2**28
# Of one step's predicted decrease of the deviance to that of the step before it: the most at which
# the steps continue, and the most at which one is as good as Newton's.
_MAXIMUM_DECREASE_RATIO, _NEWTON_DECREASE_RATIO = 0.25, 0.02


class ChordStep(NamedTuple):
    estimate: FloatArray
    decrease: float  # of the deviance, as predicted
    sample_row_count: int
    thinned_row_count: int


@dataclass(frozen=True, slots=True)
class Chord:
    objective: Objective
    sampling: Sampling
    hessian: FloatArray
    decomposition: Decomposition
    sample_row_count: int  # of `hessian`; another quorum has other rows

    def take_step(
        self, name: str, estimate: FloatArray, rows: Thinned | None = None, **options: Any
    ) -> Steps[ChordStep]:
        """Step with the score of `rows`, or of the sample. `options` are fields of `Exchange`."""
        query = Query(estimate, rows or "sample", has_hessian=False)
        request = SumsRequest(self.objective.design, self.sampling, (query,))
        result = yield from run_exchange(name, request, accepts_quorum=True, **options)
        (score,), counts = result.queries, (result.sample_row_count, result.thinned_row_count)
        if score.overflow_count or not result.sample_row_count:
            return ChordStep(estimate, float("inf"), *counts)
        gradient = score.gradient * (self.sample_row_count / result.sample_row_count)
        step = self.decomposition.solve(gradient)
        estimate = estimate + adjust_step(self.objective, self.hessian, step)
        return ChordStep(estimate, float(gradient @ step), *counts)

    def refine_estimate(self, estimate: FloatArray, step_limit: int) -> Steps[Refinement]:
        """Step on the sample. The `bias` is infinite unless the steps shrink fast enough."""
        decrease, row_count = float("inf"), 0
        for count in range(1, step_limit + 1):
            step = yield from self.take_step("refinement", estimate)
            row_count += step.sample_row_count
            if not step.decrease < _MAXIMUM_DECREASE_RATIO * decrease:
                break
            excess = max(step.decrease / decrease / _NEWTON_DECREASE_RATIO, 1.0)
            bias = excess * self.objective.estimate_bias(step.decrease)
            estimate, decrease = step.estimate, step.decrease
            if bias < BIAS_LIMIT:
                counts = count, step.sample_row_count, row_count
                return Refinement(self.objective, estimate, bias, *counts)
        return Refinement(self.objective, estimate, float("inf"), count, 0, row_count)


def create_chord(objective: Objective, sampling: Sampling, fits: PilotResult) -> Chord | None:
    """Return None if a Hessian in each reply costs little, or if that of `fits` is unusable."""
    triangle = fits.pairs[-1].hessian
    if triangle.nbytes * fits.task_count <= _MINIMUM_SAVED_BYTES:
        return None
    hessian = add_ridge(objective, unpack_triangle(triangle))
    if not (decomposition := Decomposition(hessian)).is_well_conditioned:
        return None
    return Chord(objective, sampling, hessian, decomposition, fits.sample_row_count)
