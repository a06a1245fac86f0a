"""Single steps that take their Hessian from the sample.

They have no certificate and only select the estimate of the next round, so a poor one costs time.
"""

from dataclasses import replace
from typing import Any

from fewround.model.matrices import Decomposition
from fewround.passes.newton.sums import Query, SumsRequest, Thinned
from fewround.passes.pilot.sampling import Sampling
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import convert_sums
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ROUND_NAME, ExchangeDetails, Steps, run_exchange


def take_score_step(
    name: str,
    objective: Objective,
    sampling: Sampling,
    estimate: FloatArray,
    rows: tuple[int, ...] | Thinned,
    **options: Any,
) -> Steps[tuple[FloatArray, int]]:
    """Return `estimate` after any step with the score of `rows`, and the count of thinned rows.

    `options` are fields of `Exchange`.
    """
    queries = Query(estimate, rows, has_hessian=False), Query(estimate, "sample")
    request = SumsRequest(objective.design, sampling, queries)
    result = yield from run_exchange(name, request, **options)
    score, sample = result.queries
    sums = convert_sums(queries[1], sample)
    if sums is not None and not score.overflow_count:
        step = compute_newton_step(objective, replace(sums, gradient=score.gradient))
        if step.decomposition.is_well_conditioned:
            estimate = step.compute_trial_estimate()
    return estimate, result.thinned_row_count


def run_score_round(
    objective: Objective, sampling: Sampling, estimate: FloatArray
) -> Steps[FloatArray]:
    """Return the estimate after a round that sums only the score over all rows."""
    details = ExchangeDetails((objective.transform @ estimate).tolist())
    return (
        yield from take_score_step(ROUND_NAME, objective, sampling, estimate, (0,), details=details)
    )[0]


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
    before, after = map(convert_sums, request.queries, results)
    if before is None or after is None:
        return estimate
    decomposition = Decomposition(sums.hessian + after.hessian - before.hessian)
    if not decomposition.is_well_conditioned:
        return estimate
    change = estimate - sums.estimate
    remainder = after.gradient - before.gradient + before.hessian @ change
    return estimate + decomposition.solve(sums.gradient - sums.hessian @ change + remainder)
