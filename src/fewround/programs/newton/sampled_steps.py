"""Single steps that take their Hessian from the sample.

They have no certificate and only select the estimate of the next round, so a poor one costs time.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from fewround.model.matrices import Decomposition
from fewround.passes.newton.sums import Query, Run, SumsRequest
from fewround.passes.pilot.sampling import Sampling
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import convert_sums
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ROUND_NAME, ExchangeDetails, Steps, run_exchange


def compute_score_step(
    name: str,
    objective: Objective,
    sampling: Sampling,
    estimate: FloatArray,
    row_sets: Sequence[tuple[int, ...] | Run],
    **options: Any,
) -> Steps[tuple[NewtonStep, list[FloatArray]] | None]:
    """Return the step of the mean score of `row_sets`, and each one's score; None without a step.

    `options` are fields of `Exchange`.
    """
    queries = [Query(estimate, rows, has_hessian=False) for rows in row_sets]
    request = SumsRequest(objective.design, sampling, (*queries, Query(estimate, "sample")))
    *scores, sample = (yield from run_exchange(name, request, **options)).queries
    sums = convert_sums(estimate, sample, is_sampled=True)
    if sums is None or any(score.overflow_count for score in scores):
        return None
    gradients = [score.gradient for score in scores]
    step = compute_newton_step(objective, replace(sums, gradient=np.mean(gradients, axis=0)))
    return (step, gradients) if step.decomposition.is_well_conditioned else None


def run_score_round(
    objective: Objective, sampling: Sampling, estimate: FloatArray
) -> Steps[FloatArray]:
    """Return the estimate after a round that sums only the score over all rows."""
    details = ExchangeDetails((objective.transform @ estimate).tolist())
    result = yield from compute_score_step(
        ROUND_NAME, objective, sampling, estimate, [(0,)], details=details
    )
    return estimate if result is None else result[0].compute_trial_estimate()


def correct_long_step(
    step: NewtonStep, sampling: Sampling, estimate: FloatArray
) -> Steps[FloatArray]:
    """Return `estimate`, which a round's `step` reached, less the step's error of second order.

    The round's sums give the linear part of the score at `estimate`, and the sample the remainder.
    """
    sums, points = step.sums, (step.sums.estimate, estimate)
    request = SumsRequest(
        step.objective.design, sampling, tuple(Query(x, "sample") for x in points)
    )
    results = (yield from run_exchange("refinement", request, accepts_quorum=True)).queries
    before, after = map(convert_sums, points, results)
    if before is None or after is None:
        return estimate
    decomposition = Decomposition(sums.hessian + after.hessian - before.hessian)
    if not decomposition.is_well_conditioned:
        return estimate
    change = estimate - sums.estimate
    remainder = after.gradient - before.gradient + before.hessian @ change
    return estimate + decomposition.solve(sums.gradient - sums.hessian @ change + remainder)
