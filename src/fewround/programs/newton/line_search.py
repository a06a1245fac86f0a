"""The step length at which the deviance stops decreasing along a direction.

The search uses slopes, not deviances: they are monotonic because the loss is convex, and they stay
accurate where a difference of deviances over many rows is rounding error.
"""

import math

import numpy as np

from fewround.passes.newton.sums import Query, QueryResult, SumsRequest
from fewround.programs.newton.newton_step import NewtonStep
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# A Newton step lowers the deviance if it changes no row's log information by more than this.
SAFE_CHANGE = 0.5
# A Newton step moves a dominant row's predictor by about 1, so the minimum can be far beyond it.
_INITIAL_LENGTHS = (1 / 16, 1 / 4, 1 / 2, 1.0, 2.0, 4.0, 12.0, 32.0)
_REFINEMENT_LENGTH_COUNT = 7
_EXCHANGE_LIMIT = 16
# The share of the initial slope that may remain (Wolfe's curvature condition).
_REMAINING_SLOPE = 0.25


def search_line(newton: NewtonStep) -> Steps[float]:
    """Return a multiple of a Newton step that lowers the deviance.

    A slope is the score times the step. With a penalty, slopes include it, and the step is not
    extended, since it may end at a kink or a constraint.
    """
    design, penalty = newton.objective.design, newton.objective.penalty
    origin, step = newton.sums.estimate, newton.step
    initial_slope, change = newton.decrease, newton.bound_change()
    if change <= SAFE_CHANGE:
        return 1.0
    # The minimum is between `lower` and `upper`.
    lower, lower_slope = SAFE_CHANGE / change / 2, initial_slope
    upper, upper_slope = math.inf, -math.inf
    lengths = np.array([length for length in _INITIAL_LENGTHS if penalty is None or length <= 1])
    for _ in range(_EXCHANGE_LIMIT):
        queries = tuple(Query(origin + length * step, has_hessian=False) for length in lengths)
        sums = yield from run_exchange("line_search", SumsRequest(design, None, queries))
        slopes = np.array([_compute_slope(result, step) for result in sums.queries])
        if penalty is not None:
            slopes = slopes - [penalty.compute_slope(origin, step, length) for length in lengths]
        for length, slope in zip(lengths.tolist(), slopes.tolist(), strict=True):
            if slope < 0:
                upper, upper_slope = length, slope
                break
            lower, lower_slope = length, slope
        if math.isinf(upper):
            return lower
        if upper <= 3 * lower:
            # The deviance falls by more up to `lower` than it can rise from there to `upper`.
            if -upper_slope <= 0.1 * lower_slope:
                return upper
            if lower_slope <= _REMAINING_SLOPE * initial_slope:
                return lower
        lengths = np.geomspace(lower, upper, _REFINEMENT_LENGTH_COUNT + 2)[1:-1]
    return lower


def _compute_slope(result: QueryResult, step: FloatArray) -> float:
    """A point whose sums overflow is beyond the minimum of the deviance."""
    with np.errstate(all="ignore"):
        slope = float(result.gradient @ step)
    return slope if math.isfinite(slope) and not result.overflow_count else -math.inf
