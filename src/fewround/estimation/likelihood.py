"""The log-likelihood of a solution."""

from collections.abc import Generator, Iterator, Mapping

import numpy as np

from fewround.estimation.accuracy import Solution
from fewround.estimation.passes import DesignRequest, create_null_design
from fewround.estimation.problem import Problem
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.model.design import EncodedBatch
from fewround.model.families import get_family
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.exchange import Exchange
from fewround.protocol.rows import RowSource


class LikelihoodRequest(DesignRequest, frozen=True):
    """Returns the saturated log-likelihood, and the number of tasks in which it is not finite."""

    dispersion: float

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        return {"saturated": (2,)}

    def aggregate_rows(self, source: RowSource, batches: Iterator[EncodedBatch]) -> Aggregate:
        family = get_family(self.design.specification)
        total = compute_saturated_log_likelihood(family, self.dispersion, batches)
        return Aggregate(
            sums={"saturated": np.array([total, 0] if np.isfinite(total) else [0, 1.0])}
        )


def compute_log_likelihood(
    problem: Problem, solution: Solution
) -> Generator[Exchange, Aggregate, float | None]:
    """Return the log-likelihood, or None if it is unbounded, as for an exact Gaussian fit."""
    family, summary = problem.family, problem.summary
    if not family.has_dispersion_parameter:
        return summary.saturated_log_likelihood - solution.deviance / 2
    if solution.is_exact_fit:
        return None
    dispersion = family.get_likelihood_dispersion(
        solution.deviance, summary.informative_row_count, solution.dispersion
    )
    request = LikelihoodRequest(create_null_design(problem.design), dispersion)
    saturated, overflow_count = (yield Exchange("likelihood", request)).sums["saturated"].tolist()
    if overflow_count:
        return None
    return family.compute_log_likelihood(solution.deviance, saturated, dispersion)
