"""The weighted sample of a worker's rows that the summary and the local fits read.

The sample only selects the starting point of the rounds, so it never affects the certified answer.
"""

import math
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, AnyStr

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.columns.operations import RowIndices, get_values
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import has_large_slices
from fewround.model.families.families import get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.pilot.drawn_rows import (
    SEGMENT_COUNT,
    DrawnRows,
    add_whole_rows,
    assign_subsamples,
    count_events,
    draw_rows,
)
from fewround.passes.pilot.sampled_inputs import ROLE_NAMES, SampledInputs
from fewround.passes.pilot.tails import find_tail_rows, list_tails
from fewround.passes.segment_hints import create_design_hints
from fewround.passes.shared_cache import BatchValues, CacheMissError, SharedCache
from fewround.protocol.aggregate import FloatArray, Result
from fewround.protocol.rows import Column
from fewround.segments.format import SegmentHints

MAXIMUM_SAMPLE_BYTES = 160 * 2**20
MINIMUM_SEGMENT_SHARE = 1 / 4
# Events and the tails of many products can each add as many rows as are drawn, and the slices
# and matrices of such a design take two thirds of a core's memory.
_WIDE_DESIGN_FACTOR = 10
# Events are all kept up to this pooled count and share, because a rare level has few of them.
_POOLED_EVENT_COUNT = 2_000_000
_EVENT_SHARE = 0.1
# A task also keeps this many events per sampled row, for files in which the events are adjacent.
_EVENT_QUOTA = 2
# A wide design's short columns reuse the heap of their parts, which the pool would double.
_MINIMUM_POOLED_LENGTH = 2**14
# A sample with a smaller `interval` has enough rows of a rare level.
_MINIMUM_RARE_INTERVAL = 16
# The most rare rows per sampled row: in one factor, and in all factors.
_RARE_FACTOR_SHARE = 1 / 3
_RARE_TOTAL_SHARE = 2 / 3
# Levels are counted in this many runs of adjacent rows, which share a cache line.
_RUN_COUNT, _RUN_LENGTH = 2048, 4
_NO_INDICES = np.zeros(0, np.uint32)


class Sampling(Struct, frozen=True, kw_only=True):
    interval: int  # one in `interval` rows is kept, with its weight multiplied by `interval`
    pooled_row_count: int  # the selected rows of all workers
    minimum_row_count: int
    subsample_count: int  # rows are assigned at random to this many sub-blocks
    segment_row_count: int = 2**20  # about the most rows, and events, that a task draws of segments
    # A task with fewer selected rows draws that much less, but at least `MINIMUM_SEGMENT_SHARE`.
    segment_task_row_count: int = 1
    # True corrects the summary's local fits by `ExactScores`, which needs a canonical link.
    has_exact_score: bool = False


@dataclass(frozen=True, slots=True)
class Subsample:
    """The sampled rows of the smallest sub-block."""

    batch: EncodedBatch  # its weights are already multiplied by `intervals`
    intervals: FloatArray  # inverse sampling probabilities; see `segment_sample` for their sign
    segments: RowIndices  # numbered across the task's batches; see `drawn_rows.SEGMENT_COUNT`
    score_offset: FloatArray | float = 0.0  # a local fit adds it to the score of `batch`


@dataclass(frozen=True, slots=True)
class ExactScores:
    """Sums of all of a task's rows that are in segments, and of a sample of the others."""

    response_sums: FloatArray  # X'Wy of each of `Sampling.subsample_count` random sub-blocks
    compute_score: Callable[[FloatArray], FloatArray]  # of all sub-blocks, at an estimate
    sampled_share: float  # of the rows


@dataclass(frozen=True, slots=True)
class Sample:
    subsamples: list[Subsample | None]  # None for a subsample without rows
    row_count: int  # the selected rows from which it is drawn
    segment_row_count: int = 0  # those of them that are in segments
    find_exact_scores: Callable[[], ExactScores | None] = lambda: None


# Rows, and the factor of their sums.
WeightedBatch = tuple[EncodedBatch, float]


class SampleRequest(DesignRequest[Result], frozen=True):
    """A pass with a final step on a sample of its rows, which is drawn once for a job."""

    sampling: Sampling | None  # None omits that step

    def get_segment_hints(self) -> SegmentHints | None:
        return create_design_hints(self.design)

    @property
    def reads_all_rows(self) -> bool:
        """False skips `accumulate`, so that no row is read if the sample is cached."""
        return False

    def add_sample(
        self, result: Result, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        """`check_interrupt` is to be called between steps that take as long as a batch."""
        raise NotImplementedError

    @property
    def thinned_share(self) -> float:
        """The least share of the rows that `add_thinned_rows` needs. 0 skips that step."""
        return 0.0

    def add_thinned_rows(self, result: Result, batches: Iterable[WeightedBatch]) -> None:
        raise NotImplementedError


def compute_minimum_interval(design: Design, sampling: Sampling, row_count: int) -> int:
    """Return the smallest interval at which a sample of `row_count` rows fits in memory."""
    row_bytes = 2 * len(design.factors) + 8 * (len(design.variables) + 4)
    if has_large_slices(design):
        row_bytes *= _WIDE_DESIGN_FACTOR
    row_count = min(row_count, sampling.pooled_row_count)
    return max(math.ceil(row_count * row_bytes / MAXIMUM_SAMPLE_BYTES), 1)


def compute_whole_event_share(sampling: Sampling) -> float:
    """Return the share of events among the rows up to which a sample keeps all of them."""
    pooled_share = min(_POOLED_EVENT_COUNT / sampling.pooled_row_count, _EVENT_SHARE)
    return max(pooled_share, _EVENT_QUOTA / sampling.interval)


@dataclass(frozen=True, slots=True)
class _Part:
    """Drawn rows of one batch."""

    rows: DrawnRows
    segments: RowIndices
    arrays: dict[bytes, NDArray[Any]]  # by input


_JoinedArrays = tuple[NDArray[Any], ...]  # the values in each subsample


class Sampler:
    """Draws the sample of a task that has `row_count` rows before `where` selects any.

    Each batch's drawn rows, and each input's values in them, are separate entries of `cache`.
    """

    def __init__(
        self,
        design: Design,
        sampling: Sampling,
        row_count: int,
        cache: SharedCache | None = None,
    ) -> None:
        self.minimum_interval = compute_minimum_interval(design, sampling, row_count)
        interval = min(sampling.interval, row_count // sampling.minimum_row_count)
        self.interval = max(interval, self.minimum_interval)
        # The share of a batch, and the count in the task, up to which all events are kept.
        self.event_share = min(
            _POOLED_EVENT_COUNT / sampling.pooled_row_count, _EVENT_SHARE, 1 / self.minimum_interval
        )
        self.event_allowance = _EVENT_QUOTA * row_count // self.interval
        self.seeds: list[int] = []  # of the batches so far
        self._design = design
        self._family = get_family(design.specification)
        self._cache = cache or SharedCache(0)
        self._inputs = SampledInputs(design)
        self._tails = list_tails(design, self.interval) if self.interval > 1 else []
        self._subsample_count = sampling.subsample_count
        self._row_count = 0
        self._parts: list[_Part] = []

    def add_cached_batches(self, seeds: Iterable[int]) -> bool:
        """Return False, and add nothing, unless the cache has all that these batches need."""
        state = self.event_allowance, self._row_count, len(self.seeds), len(self._parts)
        try:
            for seed in seeds:
                self.add_batch(None, seed)
        except CacheMissError:
            self.event_allowance, self._row_count, seed_count, part_count = state
            del self.seeds[seed_count:], self._parts[part_count:]
            return False
        return True

    def add_batch(self, batch: EncodedBatch | None, seed: int) -> None:
        """`seed` identifies the batch's rows."""
        values = BatchValues(self._cache, seed, batch)
        row_count = values.load_value(self._inputs.selection_key, lambda rows: rows.row_count)
        event_key = self._inputs.response_key, self._family.name
        event_count = self.interval > 1 and values.load_value(event_key, count_events, self._family)
        event_interval = self._choose_event_interval(event_count, row_count)
        options = self.interval, event_interval, self._subsample_count
        key = event_key, options
        drawn = values.load_value(key, draw_rows, self._family, *options, seed)
        row_sets = self._find_rare_rows(values, row_count)
        row_sets |= self._find_tail_rows(values, row_count)
        if row_sets:
            added_key = key, tuple(row_sets)
            added = values.load_value(added_key, add_whole_rows, drawn, [*row_sets.values()], seed)
            drawn = drawn._replace(intervals=drawn.intervals.copy())
            drawn.intervals[added.positions] = 1
            self._add_part(values, added_key, added.rows)
        self._add_part(values, key, drawn)
        self._row_count += row_count
        self.seeds.append(seed)

    def add_drawn_batch(
        self, batch: EncodedBatch, seed: int, intervals: FloatArray, are_events: bool
    ) -> None:
        """Add every row of `batch`. Batches with equal `seed` and length are divided alike."""
        count = batch.row_count
        indices = np.arange(count, dtype=np.uint32)
        arguments = self._subsample_count, count, seed, count * are_events
        drawn = assign_subsamples(indices, intervals, *arguments)
        self._add_part(BatchValues(self._cache, seed, batch), None, drawn)

    def add_subsample_batch(self, batch: EncodedBatch, intervals: FloatArray, index: int) -> None:
        """Add every row of `batch` to subsample `index`."""
        count = batch.row_count
        starts = tuple(count * (item > index) for item in range(self._subsample_count + 1))
        indices, segments = np.arange(count, dtype=np.uint32), np.zeros(count, np.uint8)
        drawn = DrawnRows(indices, starts, starts[1:], intervals, segments)
        self._add_part(BatchValues(self._cache, index, batch), None, drawn)

    def create_sample(self) -> Sample:
        parts = self._parts
        if not parts:
            return Sample([None] * self._subsample_count, self._row_count)
        keys = [key for key, _ in self._inputs.gathers]
        joined = {  # popped, so that only one input is in memory twice
            key: self._join_parts(part.arrays.pop(key) for part in parts)
            for key in dict.fromkeys(keys)
        }
        intervals = self._join_parts(part.rows.intervals for part in parts)
        segments = self._join_parts(part.segments for part in parts)
        arrays = zip(*map(joined.__getitem__, keys), intervals, segments, strict=True)
        return Sample(list(map(self._create_subsample, arrays)), self._row_count)

    def _join_parts(self, arrays: Iterable[NDArray[Any]]) -> _JoinedArrays:
        """`arrays` has the values of each part. The events are last, so they need no gather."""
        items = [
            (x, part.rows.subsample_starts, part.rows.event_starts)
            for x, part in zip(arrays, self._parts, strict=True)
        ]
        return tuple(
            _join_arrays(
                [x[starts[index] : events[index]] for x, starts, events in items]
                + [x[events[index] : starts[index + 1]] for x, starts, events in items]
            )
            for index in range(self._subsample_count)
        )

    def _choose_event_interval(self, event_count: int, row_count: int) -> int:
        interval = 1
        if event_count > max(self.event_allowance, int(self.event_share * row_count)):
            interval = math.ceil(event_count * self.interval / row_count)
        self.event_allowance -= event_count // interval
        return interval

    def _find_rare_rows(self, values: BatchValues, row_count: int) -> dict[Hashable, RowIndices]:
        interval, rows_by_factor = self.interval, {}
        if interval < _MINIMUM_RARE_INTERVAL:
            return {}
        for index, factor_key in enumerate(self._inputs.factor_keys):
            level_count = len(self._design.factors[index].levels)
            rows_by_factor[factor_key] = values.load_value(
                (factor_key, interval), _find_rare_factor_rows, index, level_count, interval
            )
        factor_keys = choose_rare_factors(rows_by_factor, row_count, interval)
        return {key: rows_by_factor[key] for key in factor_keys}

    def _find_tail_rows(self, values: BatchValues, row_count: int) -> dict[Hashable, RowIndices]:
        row_sets: dict[Hashable, RowIndices] = {}
        for tail in self._tails:
            # In sorted files all rows of a task can be in a tail, and they must fit in memory.
            limit = row_count // (self.minimum_interval * len(self._tails))
            key = self._inputs.variable_keys[tail.variable_index], tail[1:], limit
            row_sets[key] = values.load_value(key, find_tail_rows, tail, limit)
        return row_sets

    def _add_part(self, values: BatchValues, key: Hashable, rows: DrawnRows) -> None:
        if not len(rows.indices):
            return
        arrays = {
            input_key: values.load_value((key, input_key), gather, rows.indices)
            for input_key, gather in self._inputs.gathers
        }
        segments = rows.segments + np.uint32(SEGMENT_COUNT * len(self.seeds))
        self._parts.append(_Part(rows, segments, arrays))

    def _create_subsample(self, arrays: Sequence[NDArray[Any]]) -> Subsample | None:
        if not len(arrays[0]):
            return None
        batch, intervals = self._inputs.create_batch(arrays[:-2]), arrays[-2].astype(np.float64)
        weights = intervals * get_values(batch.weights) if batch.weights else intervals
        return Subsample(replace(batch, weights=Column("float", weights)), intervals, arrays[-1])


def join_samples(first: Sample, second: Sample) -> Sample:
    """Return the sample of the rows of both, without the `segments` that `thinning` needs."""

    def join_subsamples(*pair: Subsample | None) -> Subsample | None:
        if len(items := list(filter(None, pair))) < 2:
            return next(iter(items), None)

        def join_columns(*columns: Column | None) -> Any:
            arrays = [column.values for column in columns if column]
            return columns[0] and Column(columns[0].kind, _join_arrays(arrays))

        left, right = (item.batch for item in items)
        batch = EncodedBatch(
            left.row_count + right.row_count,
            tuple(map(join_columns, left.factors, right.factors)),
            tuple(map(join_columns, left.variables, right.variables)),
            *(join_columns(getattr(left, name), getattr(right, name)) for name in ROLE_NAMES),
        )
        return Subsample(batch, _join_arrays([item.intervals for item in items]), _NO_INDICES)

    subsamples = list(map(join_subsamples, first.subsamples, second.subsamples))
    return Sample(
        subsamples,
        first.row_count + second.row_count,
        first.segment_row_count + second.segment_row_count,
    )


def _join_arrays(arrays: list[NDArray[Any]]) -> NDArray[Any]:
    """The pool's memory causes no page faults, which would take longer than the copy."""
    dtype = np.result_type(*{array.dtype for array in arrays})
    if (length := sum(map(len, arrays))) < _MINIMUM_POOLED_LENGTH:
        return np.concatenate(arrays, dtype=dtype)
    return np.concatenate(arrays, out=allocate_array(length, dtype))


def _find_rare_factor_rows(batch: EncodedBatch, factor_index: int, *arguments: int) -> RowIndices:
    return find_rare_rows(batch.factors[factor_index], *arguments)


def find_rare_rows(column: Column, level_count: int, interval: int) -> RowIndices:
    """Return the rows with a rare level of one factor, or no rows if they exceed the limit.

    A rare level has the largest standard error, so its sampling error would dominate the
    certificate. Each factor is searched separately, so that other models can share the result.
    """
    row_count = len(column.values)
    run_count = row_count // _RUN_LENGTH
    runs = column.values[: run_count * _RUN_LENGTH].view(f"V{_RUN_LENGTH * column.values.itemsize}")
    values = runs[:: run_count // _RUN_COUNT | 1].copy().view(column.values.dtype)
    levels = get_values(Column(column.kind, values, column.dictionary))
    counts = np.bincount(levels, minlength=level_count)
    limit = _RARE_FACTOR_SHARE * len(values) / interval
    is_rare = counts <= limit
    if not is_rare.any() or counts[is_rare].sum() > limit:
        return _NO_INDICES
    indices = _find_level_rows(column, is_rare)
    return indices if len(indices) <= _RARE_TOTAL_SHARE * row_count / interval else _NO_INDICES


def choose_rare_factors(
    rows_by_factor: Mapping[AnyStr, RowIndices], row_count: int, interval: int
) -> tuple[AnyStr, ...]:
    """Return the keys of the factors whose rare rows are kept, those with the fewest first."""
    keys, allowance = [], _RARE_TOTAL_SHARE * row_count / interval
    for count, key in sorted((len(rows), key) for key, rows in rows_by_factor.items()):
        if 0 < count <= allowance:
            keys.append(key)
            allowance -= count
    return tuple(keys)


def _find_level_rows(column: Column, is_marked: NDArray[np.bool_]) -> RowIndices:
    if column.dictionary is not None:
        is_marked = is_marked[column.dictionary]
    entries = np.flatnonzero(is_marked).tolist()
    if len(entries) == 1:
        return find_true_indices(np.asarray(column.values == entries[0]))
    return find_true_indices(gather_entries(is_marked, column.values)) if entries else _NO_INDICES
