"""Rounds of several estimates in one pass, each over all rows or over some folds."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import expand_entries, get_entries
from fewround.kernels.partition import partition_rows
from fewround.kernels.sums import SumsAccumulator
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import are_finite, sum_informative_weights
from fewround.passes.newton.round import RoundRequest, RoundResult
from fewround.protocol.aggregate import FloatArray


@dataclass(slots=True)
class SharedRoundsResult:
    rounds: tuple[RoundResult, ...]
    row_counts: FloatArray  # by fold
    weight_totals: FloatArray  # by fold, as `sum_informative_weights` counts them


class SharedRoundsRequest(DesignRequest[SharedRoundsResult], frozen=True):
    """With several folds, a row's fold is its level of the last factor, modulo `fold_count`."""

    estimates: FloatArray  # a row for each round
    folds: tuple[tuple[int, ...], ...]  # for each round, the folds that it sums
    fold_count: int
    score_count: int = 0  # so many first rounds sum only the gradient, in half the time

    def _list_rounds(self) -> list[RoundRequest]:
        return [RoundRequest(self.design, estimate, None) for estimate in self.estimates]

    def create_result(self) -> SharedRoundsResult:
        rounds = tuple(request.create_result() for request in self._list_rounds())
        return SharedRoundsResult(rounds, np.zeros(self.fold_count), np.zeros(self.fold_count))

    @contextmanager
    def accumulate(
        self, result: SharedRoundsResult, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        with ExitStack() as stack:
            adders: list[list[Callable[[EncodedBatch], None]]] = [[] for _ in result.row_counts]
            rounds = zip(self._list_rounds(), result.rounds, self.folds, strict=True)
            for index, (request, sums, folds) in enumerate(rounds):
                expected_count = row_count * len(folds) // self.fold_count
                accumulate = (
                    _accumulate_score if index < self.score_count else RoundRequest.accumulate
                )
                add_rows = stack.enter_context(accumulate(request, sums, expected_count))
                for fold in folds:
                    adders[fold].append(add_rows)

            def add_batch(batch: EncodedBatch) -> None:
                for fold, rows in self._split_batch(batch):
                    result.row_counts[fold] += rows.row_count
                    if self.fold_count > 1:
                        result.weight_totals[fold] += sum_informative_weights(rows)
                    for add_rows in adders[fold]:
                        add_rows(rows)

            yield add_batch

    def _split_batch(self, batch: EncodedBatch) -> Iterator[tuple[int, EncodedBatch]]:
        if self.fold_count == 1:
            yield 0, batch
            return
        levels = batch.factors[-1]
        folds = expand_entries(levels, (get_entries(levels) % self.fold_count).astype(np.uint8))
        parts = partition_rows(batch, folds, self.fold_count)
        yield from ((fold, rows) for fold, rows in enumerate(parts) if rows.row_count)


@contextmanager
def _accumulate_score(
    request: RoundRequest, result: RoundResult, row_count: int
) -> Iterator[Callable[[EncodedBatch], None]]:
    design, family = request.design, get_family(request.design.specification)
    sums = SumsAccumulator(design, family, request.estimate, row_count, with_hessian=False)
    yield sums.add_batch
    if are_finite([gradient := sums.compute_gradient()]):
        result.gradient = gradient
    else:
        result.overflow_count = 1
