"""The one request for the sums of Newton's method: at several estimates, each over its own rows."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.columns.operations import expand_entries, get_entries
from fewround.kernels.fused.accumulator import SegmentAccumulator, can_sum_segment
from fewround.kernels.partition import partition_rows
from fewround.kernels.sums import SumsAccumulator, SumsOptions
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.contract import SegmentSelection
from fewround.passes.encoded_rows import are_finite, sum_informative_weights
from fewround.passes.pilot.sampling import Sample, SampleRequest, WeightedBatch
from fewround.passes.segment_hints import create_design_hints
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import SegmentHints


class Thinned(Struct, frozen=True):
    """All events and rare rows, and at least `share` of the others: an estimate of the score."""

    share: float


class Query(Struct, frozen=True):
    estimate: FloatArray
    rows: tuple[int, ...] | Thinned | Literal["sample"] = (0,)  # a tuple lists folds
    has_hessian: bool = True  # False sums only the gradient, in half the time
    null_intercept: float | None = None  # None omits the null model, which is a sixth of a pass
    is_precise: bool = False  # True has 1/70 of the rounding error, and is slower


@dataclass(slots=True)
class QueryResult:
    gradient: FloatArray
    hessians: FloatArray  # packed triangles: the observed information, then any other expected one
    deviance: float = 0.0
    pearson: float = 0.0
    overflow_count: int = 0  # if it is positive, the fields above are incomplete
    null_sums: tuple[float, float, float] = (0.0, 0.0, 0.0)  # gradient, Hessian and deviance
    segment_count: int = 0  # if it is positive, `MERGING_FACTOR` applies to the rounding errors


@dataclass(slots=True)
class SumsResult:
    queries: tuple[QueryResult, ...]
    row_counts: FloatArray  # of several folds
    weight_totals: FloatArray  # of several folds, as `sum_informative_weights` counts them
    sample_row_count: int = 0
    thinned_row_count: int = 0  # that were evaluated


class SumsRequest(SampleRequest[SumsResult], frozen=True):
    """With several folds, a row's fold is its level of the last factor, modulo `fold_count`."""

    queries: tuple[Query, ...]  # those of thinned rows or of the sample need `sampling`
    fold_count: int = 1

    @property
    def reads_all_rows(self) -> bool:
        return any(isinstance(query.rows, tuple) for query in self.queries)

    @property
    def thinned_share(self) -> float:
        return max((x.rows.share for x in self.queries if isinstance(x.rows, Thinned)), default=0.0)

    @property
    def keeps_zero_rows(self) -> bool:
        return self.fold_count == 1

    @property
    def is_divisible(self) -> bool:
        return self.sampling is None and len(self.queries) == 1

    def create_result(self) -> SumsResult:
        size = len(self.design.parameter_names)
        shapes = [(self._count_hessians(x), *get_triangle_shape(size)) for x in self.queries]
        queries = tuple(QueryResult(np.zeros(size), np.zeros(shape)) for shape in shapes)
        return SumsResult(queries, np.zeros(self.fold_count), np.zeros(self.fold_count))

    @contextmanager
    def accumulate(
        self, result: SumsResult, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        by_fold: list[list[SumsAccumulator]] = [[] for _ in range(self.fold_count)]
        accumulators: dict[int, SumsAccumulator] = {}
        for index, query in enumerate(self.queries):
            if isinstance(query.rows, tuple):
                expected_count = row_count * len(query.rows) // self.fold_count
                accumulators[index] = self._create_accumulator(query, expected_count)
                for fold in query.rows:
                    by_fold[fold].append(accumulators[index])

        def add_batch(batch: EncodedBatch) -> None:
            for fold, rows in self._split_batch(batch):
                if self.fold_count > 1:
                    result.row_counts[fold] += rows.row_count
                    result.weight_totals[fold] += sum_informative_weights(rows)
                for accumulator in by_fold[fold]:
                    accumulator.add_batch(rows)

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
            if query.rows == "sample":
                accumulator = self._create_accumulator(query, result.sample_row_count)
                for subsample in subsamples:
                    accumulator.add_batch(subsample.batch)
                _store_sums(sums, accumulator)
                del accumulator  # so that the next query's tables reuse its memory

    def add_thinned_rows(self, result: SumsResult, batches: Iterable[WeightedBatch]) -> None:
        indices = [index for index, x in enumerate(self.queries) if isinstance(x.rows, Thinned)]
        accumulators: dict[tuple[int, float], SumsAccumulator] = {}  # by query and weight
        for batch, weight in batches:
            result.thinned_row_count += batch.row_count
            for index in indices:
                if (index, weight) not in accumulators:
                    accumulators[index, weight] = self._create_accumulator(
                        self.queries[index], None
                    )
                accumulators[index, weight].add_batch(batch)
        for (index, weight), accumulator in accumulators.items():
            sums = result.queries[index]
            _store_gradient(sums, sums.gradient + weight * accumulator.compute_gradient())

    def get_segment_hints(self) -> SegmentHints | None:
        """A fold depends on an identifier, which would prevent all merging."""
        return create_design_hints(self.design) if self.fold_count == 1 else None

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        is_precise = any(query.is_precise for query in self.queries)
        return can_sum_segment(self.design, selection.segment, is_precise)

    def add_segments(
        self,
        result: SumsResult,
        selections: Sequence[SegmentSelection],
        check_interrupt: Callable[[], None],
    ) -> None:
        """A `Thinned` query gets the exact score, and one of the sample gets nothing."""
        family = get_family(self.design.specification)
        for query, sums in zip(self.queries, result.queries, strict=True):
            if query.rows != "sample":
                options = self._create_options(query)
                accumulator = SegmentAccumulator(self.design, family, query.estimate, options)
                for item in selections:
                    accumulator.add_segment(item.segment, item.is_selected, check_interrupt)
                _store_sums(sums, accumulator)
                sums.segment_count = 0 if query.is_precise else len(selections)
        if self.thinned_share:
            result.thinned_row_count = sum(item.row_count for item in selections)

    def _count_hessians(self, query: Query) -> int:
        """Only a round over all rows gives standard errors, which need the expected information."""
        is_canonical = get_family(self.design.specification).is_canonical
        return query.has_hessian * (1 if is_canonical or query.rows == "sample" else 2)

    def _create_accumulator(self, query: Query, row_count: int | None) -> SumsAccumulator:
        family, options = get_family(self.design.specification), self._create_options(query)
        return SumsAccumulator(self.design, family, query.estimate, row_count, **options._asdict())

    def _create_options(self, query: Query) -> SumsOptions:
        with_expected = self._count_hessians(query) == 2
        return SumsOptions(query.has_hessian, with_expected, query.null_intercept, query.is_precise)

    def _split_batch(self, batch: EncodedBatch) -> Iterator[tuple[int, EncodedBatch]]:
        if self.fold_count == 1:
            yield 0, batch
            return
        parts = partition_rows(batch, find_folds(batch, self.fold_count), self.fold_count)
        yield from ((fold, rows) for fold, rows in enumerate(parts) if rows.row_count)


def find_folds(batch: EncodedBatch, fold_count: int) -> NDArray[np.uint8]:
    levels = batch.factors[-1]
    return expand_entries(levels, (get_entries(levels) % fold_count).astype(np.uint8))


def _store_sums(result: QueryResult, accumulator: SumsAccumulator | SegmentAccumulator) -> None:
    if not len(result.hessians):
        _store_gradient(result, accumulator.compute_gradient())
        return
    sums = accumulator.compute_sums()
    matrices = [item for item in (sums.hessian, sums.expected_hessian) if item is not None]
    hessians = np.array([pack_triangle(matrix) for matrix in matrices])
    if are_finite([sums.gradient, hessians, np.array([sums.deviance, sums.pearson])]):
        result.gradient, result.hessians[:] = sums.gradient, hessians
        result.deviance, result.pearson = sums.deviance, sums.pearson
    else:
        result.overflow_count = 1
    result.null_sums = sums.null or result.null_sums


def _store_gradient(result: QueryResult, gradient: FloatArray) -> None:
    if are_finite([gradient]):
        result.gradient = gradient
    else:
        result.gradient, result.overflow_count = np.zeros_like(gradient), 1
