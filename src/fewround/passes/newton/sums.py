"""The one request for the sums of Newton's method: at several estimates, each over its own rows."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal

import numpy as np
from msgspec import Struct

from fewround.columns.operations import expand_entries, get_entries
from fewround.columns.row_loops import find_true_indices
from fewround.kernels.partition import partition_rows
from fewround.kernels.selection import select_rows, slice_rows
from fewround.kernels.sums import SumsAccumulator, compute_gradient
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import are_finite, sum_informative_weights
from fewround.passes.pilot.drawn_rows import SEGMENT_COUNT, draw_first_segment, list_segment_ranges
from fewround.passes.pilot.sampling import Sample, SampleRequest, Subsample
from fewround.protocol.aggregate import FloatArray


class Run(Struct, frozen=True):
    """The adjacent rows in `length` of each batch's `SEGMENT_COUNT` segments, from `start`.

    A run needs no gathering, so it can be far denser than the sample. Its gradient is scaled to an
    unbiased estimate for all rows, in which the rows that the sample keeps whole count once.
    """

    start: int
    length: int


class Query(Struct, frozen=True):
    estimate: FloatArray
    rows: tuple[int, ...] | Run | Literal["sample"] = (0,)  # a tuple lists folds
    has_hessian: bool = True  # False sums only the gradient, in half the time
    null_intercept: float | None = None  # None omits the null model, which is a sixth of a pass


@dataclass(slots=True)
class QueryResult:
    gradient: FloatArray
    hessians: FloatArray  # packed triangles: the observed information, then any other expected one
    deviance: float = 0.0
    pearson: float = 0.0
    overflow_count: int = 0  # if it is positive, the fields above are incomplete
    null_sums: tuple[float, float, float] = (0.0, 0.0, 0.0)  # gradient, Hessian and deviance


@dataclass(slots=True)
class SumsResult:
    queries: tuple[QueryResult, ...]
    row_counts: FloatArray  # by fold
    weight_totals: FloatArray  # of several folds, as `sum_informative_weights` counts them
    sample_row_count: int = 0


class SumsRequest(SampleRequest[SumsResult], frozen=True):
    """With several folds, a row's fold is its level of the last factor, modulo `fold_count`."""

    queries: tuple[Query, ...]  # those of a run or of the sample need `sampling`
    fold_count: int = 1

    @property
    def reads_all_rows(self) -> bool:
        return any(query.rows != "sample" for query in self.queries)

    @property
    def is_divisible(self) -> bool:
        return self.sampling is None and len(self.queries) == 1

    def create_result(self) -> SumsResult:
        size = len(self.design.parameter_names)
        shapes = [(self._count_hessians(x), *get_triangle_shape(size)) for x in self.queries]
        queries = tuple(QueryResult(np.zeros(size), np.zeros(shape)) for shape in shapes)
        return SumsResult(queries, np.zeros(self.fold_count), np.zeros(self.fold_count))

    @contextmanager
    def accumulate_seeded(
        self, result: SumsResult, row_count: int
    ) -> Iterator[Callable[[EncodedBatch, int], None]]:
        by_fold: list[list[SumsAccumulator]] = [[] for _ in range(self.fold_count)]
        by_run: list[tuple[Run, SumsAccumulator]] = []
        accumulators: dict[int, SumsAccumulator] = {}
        for index, query in enumerate(self.queries):
            if isinstance(query.rows, Run):
                accumulators[index] = self._create_accumulator(query, row_count)
                by_run.append((query.rows, accumulators[index]))
            elif isinstance(query.rows, tuple):
                expected_count = row_count * len(query.rows) // self.fold_count
                accumulators[index] = self._create_accumulator(query, expected_count)
                for fold in query.rows:
                    by_fold[fold].append(accumulators[index])

        def add_batch(batch: EncodedBatch, seed: int) -> None:
            for fold, rows in self._split_batch(batch):
                result.row_counts[fold] += rows.row_count
                if self.fold_count > 1:
                    result.weight_totals[fold] += sum_informative_weights(rows)
                for accumulator in by_fold[fold]:
                    accumulator.add_batch(rows)
            for run, accumulator in by_run:
                first, stop_segment = draw_first_segment(seed), run.start + run.length
                for start, stop in list_segment_ranges(
                    batch.row_count, first, run.start, stop_segment
                ):
                    accumulator.add_batch(slice_rows(batch, start, stop - start))

        yield add_batch
        for index, accumulator in accumulators.items():
            _store_sums(result.queries[index], accumulator)

    def add_sample(
        self, result: SumsResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        subsamples = list(filter(None, sample.subsamples))
        result.sample_row_count = sum(subsample.batch.row_count for subsample in subsamples)
        for query, sums in zip(self.queries, result.queries, strict=True):
            check_interrupt()
            if isinstance(query.rows, Run):
                self._complete_run(sums, query.estimate, query.rows, subsamples)
            elif query.rows == "sample":
                accumulator = self._create_accumulator(query, result.sample_row_count)
                for subsample in subsamples:
                    accumulator.add_batch(subsample.batch)
                _store_sums(sums, accumulator)

    def _count_hessians(self, query: Query) -> int:
        """Only a round over all rows gives standard errors, which need the expected information."""
        is_canonical = get_family(self.design.specification).is_canonical
        return query.has_hessian * (1 if is_canonical or query.rows == "sample" else 2)

    def _create_accumulator(self, query: Query, row_count: int) -> SumsAccumulator:
        return SumsAccumulator(
            self.design,
            get_family(self.design.specification),
            query.estimate,
            row_count,
            with_hessian=query.has_hessian,
            with_expected=self._count_hessians(query) == 2,
            null_intercept=query.null_intercept,
        )

    def _split_batch(self, batch: EncodedBatch) -> Iterator[tuple[int, EncodedBatch]]:
        if self.fold_count == 1:
            yield 0, batch
            return
        levels = batch.factors[-1]
        folds = expand_entries(levels, (get_entries(levels) % self.fold_count).astype(np.uint8))
        parts = partition_rows(batch, folds, self.fold_count)
        yield from ((fold, rows) for fold, rows in enumerate(parts) if rows.row_count)

    def _complete_run(
        self, sums: QueryResult, estimate: FloatArray, run: Run, subsamples: list[Subsample]
    ) -> None:
        """Scale the gradient of `run`, and replace its estimate for the whole rows by their sum."""
        family, scale = get_family(self.design.specification), SEGMENT_COUNT / run.length
        gradient = scale * sums.gradient
        for subsample in subsamples:
            is_whole = subsample.intervals == 1
            is_in_run = is_whole & (subsample.segments - np.uint8(run.start) < run.length)
            for weight, mask in ((1.0, is_whole), (-scale, is_in_run)):
                if (rows := select_rows(subsample.batch, find_true_indices(mask))).row_count:
                    count = subsample.batch.row_count
                    part = compute_gradient(self.design, family, estimate, iter([rows]), count)
                    gradient += weight * part
        _store_gradient(sums, gradient)


def _store_sums(result: QueryResult, accumulator: SumsAccumulator) -> None:
    if not len(result.hessians):
        _store_gradient(result, accumulator.compute_gradient())
        return
    sums = accumulator.compute_sums()
    matrices = [item for item in (sums.hessian, sums.expected_hessian) if item is not None]
    hessians = np.array([pack_triangle(matrix) for matrix in matrices])
    if are_finite([sums.gradient, hessians, np.array([sums.deviance, sums.pearson])]):
        result.gradient, result.hessians = sums.gradient, hessians
        result.deviance, result.pearson = sums.deviance, sums.pearson
    else:
        result.overflow_count = 1
    result.null_sums = sums.null or result.null_sums


def _store_gradient(result: QueryResult, gradient: FloatArray) -> None:
    if are_finite([gradient]):
        result.gradient = gradient
    else:
        result.gradient, result.overflow_count = np.zeros_like(gradient), 1
