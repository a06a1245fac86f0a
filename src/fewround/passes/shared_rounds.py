"""Rounds of several estimates in one pass, each over all rows or over some folds."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import expand_entries, get_entries
from fewround.kernels.partition import partition_rows
from fewround.model.design import EncodedBatch
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import sum_informative_weights
from fewround.passes.round import RoundRequest, RoundResult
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
            for request, sums, folds in rounds:
                expected_count = row_count * len(folds) // self.fold_count
                add_rows = stack.enter_context(request.accumulate(sums, expected_count))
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
