"""A first round that sums only the score over all rows, and takes its Hessian from the sample.

It has no certificate and only selects the estimate of the next round, which is a full one.
"""

from collections.abc import Generator, Iterator, Mapping

from fewround.estimation.matrices import (
    Decomposition,
    get_triangle_shape,
    pack_triangle,
    unpack_triangle,
)
from fewround.estimation.passes import DesignRequest, replace_overflow
from fewround.estimation.problem import Problem
from fewround.estimation.sampling import Sampling, get_stored_sample
from fewround.estimation.steps import adjust_step
from fewround.kernels.sums import compute_gradient, compute_sums
from fewround.model.design import EncodedBatch
from fewround.model.families import get_family
from fewround.protocol.aggregate import Aggregate, FloatArray
from fewround.protocol.exchange import Exchange
from fewround.protocol.rows import RowSource


class ScoreRequest(DesignRequest, frozen=True):
    """A task that does not have the pilot's sample of its rows returns their exact Hessian."""

    sampling: Sampling
    estimate: FloatArray

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        size = len(self.estimate)
        return {"gradient": (size,), "hessian": get_triangle_shape(size), "overflow_count": (1,)}

    def aggregate_rows(self, source: RowSource, batches: Iterator[EncodedBatch]) -> Aggregate:
        model = (self.design, get_family(self.design.specification), self.estimate)
        sample = get_stored_sample(source, self.sampling)
        if sample is None:
            exact = compute_sums(*model, batches, row_count=source.row_count)
            gradient, hessian = exact.gradient, exact.hessian
        else:
            hessian = compute_sums(*model, [leaf.batch for leaf in sample.leaves if leaf]).hessian
            gradient = compute_gradient(*model, batches, row_count=source.row_count)
        sums = {"gradient": gradient, "hessian": pack_triangle(hessian)}
        return Aggregate(sums=replace_overflow(sums))


def run_score_round(
    problem: Problem, sampling: Sampling, estimate: FloatArray
) -> Generator[Exchange, Aggregate, FloatArray]:
    """Return the estimate after the round's step, or `estimate` if the sums give no step."""
    request = ScoreRequest(problem.design, sampling, estimate)
    details = {"estimate": (problem.transform @ estimate).tolist()}
    sums = (yield Exchange("round", request, details=details)).sums
    hessian = unpack_triangle(sums["hessian"])
    decomposition = Decomposition(hessian)
    if sums["overflow_count"][0] or not decomposition.is_well_conditioned:
        return estimate
    return estimate + adjust_step(problem, hessian, decomposition.solve(sums["gradient"]))
