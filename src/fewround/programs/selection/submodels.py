"""Rounds of many related models, which share passes over the rows.

A submodel has the design of a fit, with some coefficients fixed at zero, without the rows of one
fold, or at another penalty. Each has the certificate of a fit (docs/method.md).
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeVar

from fewround.model.design.design import Design
from fewround.passes.newton.sums import Query, QueryResult, SumsRequest
from fewround.programs.newton.driver import Iteration, SumsSource
from fewround.programs.newton.round_sums import RoundSums, convert_sums, correct_intercept
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

ROUND_LIMIT = 60
# Limits on the queries of one exchange, which bound a worker's memory and the size of its reply.
_EXCHANGE_QUERY_COUNT = 100
_EXCHANGE_BYTES = 2**24
# A submodel uses the round of another whose estimate is within this share of its own step.
_SHARED_STEP_SHARE = 0.2
# The coordinator's memory for submodels that iterate together, and the matrices that each holds.
_BATCH_BYTES, _SUBMODEL_MATRIX_COUNT = 2**28, 16

Item = TypeVar("Item")


def split_submodels(
    design: Design, items: Sequence[Item], submodels_per_item: int = 1
) -> list[Sequence[Item]]:
    """Return consecutive batches of `items` that fit into `_BATCH_BYTES`, or have one item."""
    item_bytes = 8 * len(design.parameter_names) ** 2 * _SUBMODEL_MATRIX_COUNT * submodels_per_item
    size = max(_BATCH_BYTES // item_bytes, 1)
    return [items[start : start + size] for start in range(0, len(items), size)]


class SubmodelSource(SumsSource[Iteration]):
    """Sums over all rows. With `is_path`, neighbouring iterations share a round if they can."""

    def __init__(
        self, name: str, *, is_path: bool = False, first_sums: RoundSums | None = None
    ) -> None:
        self._name, self._is_path, self._first_sums = name, is_path, first_sums

    def compute_sums(self, iterations: Sequence[Iteration]) -> Steps[list[RoundSums | None]]:
        if self._first_sums is not None and not iterations[0].rounds:
            return [self._first_sums] * len(iterations)
        points = share_estimates(iterations) if self._is_path else [x.estimate for x in iterations]
        design = iterations[0].objective.design
        is_precise = any(item.needs_precision for item in iterations)
        queries = [Query(point, is_precise=is_precise) for point in points]
        shared = yield from run_queries(self._name, design, queries)
        # Dropping a strong term moves the mean predictor, and that part needs no further round.
        return list(map(correct_intercept, (x.objective for x in iterations), shared.list_sums()))


def share_estimates(
    iterations: Sequence[Iteration], radii: Sequence[float] | None = None
) -> list[FloatArray]:
    """Return each one's estimate, or the next one's if that is near: neighbours along a path.

    A radius is in the norm of the information. Without `radii`, it is a share of the last step.
    """
    points: list[FloatArray] = []
    for index, iteration in reversed(list(enumerate(iterations))):
        point = iteration.estimate
        if points and iteration.step is not None:
            sums = iteration.step.sums
            step, change = point - sums.estimate, points[-1] - point
            limit = (
                radii[index] ** 2 if radii else _SHARED_STEP_SHARE**2 * step @ sums.hessian @ step
            )
            point = points[-1] if change @ sums.hessian @ change <= limit else point
        points.append(point)
    return points[::-1]


@dataclass(frozen=True, slots=True)
class SharedSums:
    queries: Sequence[Query]
    results: list[QueryResult]
    row_counts: FloatArray  # by fold
    weight_totals: FloatArray

    def list_sums(self) -> list[RoundSums | None]:
        """Return the sums of queries that all have a Hessian; None where a sum overflows."""
        return list(map(convert_sums, self.queries, self.results))


def run_queries(
    name: str, design: Design, queries: Sequence[Query], fold_count: int = 1
) -> Steps[SharedSums]:
    """Queries that have the same estimate object, rows and options are computed once."""
    keys = [(id(x.estimate), x.rows, x.has_hessian, x.is_precise) for x in queries]
    distinct = list(dict(zip(keys, queries, strict=True)).items())
    hessian_bytes = 8 * len(design.parameter_names) ** 2
    size = max(min(_EXCHANGE_BYTES // hessian_bytes, _EXCHANGE_QUERY_COUNT), 1)
    results: dict[object, QueryResult] = {}
    for start in range(0, len(distinct), size):
        part, members = zip(*distinct[start : start + size], strict=True)
        reply = yield from run_exchange(name, SumsRequest(design, None, members, fold_count))
        results.update(zip(part, reply.queries, strict=True))
    return SharedSums(
        queries, [results[key] for key in keys], reply.row_counts, reply.weight_totals
    )
