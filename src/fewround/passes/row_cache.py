"""A job's cache of the encoded batches and the sample of one set of rows."""

import threading
import weakref
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import chain, pairwise
from typing import ClassVar, cast

from fewround.errors import RefusalError
from fewround.model.design.deferred_columns import list_materialized_columns
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder, compute_row_limit, has_large_slices, slice_batch
from fewround.model.design.selection import restrict_column_types
from fewround.passes.contract import split_rows
from fewround.passes.exact_scores import find_exact_scores
from fewround.passes.pilot.drawn_rows import compute_seed
from fewround.passes.pilot.sampling import (
    ExactScores,
    Sample,
    Sampler,
    Sampling,
    WeightedBatch,
    join_samples,
)
from fewround.passes.pilot.thinning import iterate_runs
from fewround.passes.segment_sample import can_sample_segment, draw_segment_sample
from fewround.passes.shared_cache import SharedCache, compute_key
from fewround.passes.sparse_rows import RequiredRows
from fewround.passes.stored_results import BlockSource
from fewround.protocol.rows import Batch, ConditionMasks, RowSource

_MAXIMUM_ENCODED_BYTES = 128 * 2**20  # for the process
_SMALL_BATCH_ROW_COUNT = 2**14  # fixed costs exceed the kernel's time for fewer rows
_COLUMN_OVERHEAD_BYTES = 400

SeededBatch = tuple[int, EncodedBatch]  # the seed is a hash of the block and the row range


def get_encoding_key(design: Design) -> Hashable:
    """Return a value that is equal for designs whose encoded rows are."""
    return design.factors, tuple(item.expression for item in design.variables), design.roles


class RowCache:
    """`shared` requires that a batch's `block_id` identifies its content in every source."""

    def __init__(self, shared: SharedCache | None = None) -> None:
        self.shared = shared
        self.sample_key: Hashable = None
        self.sample: Sample | None = None
        self._segment_sample: tuple[Hashable, Sample] | None = None
        self._masks: dict[tuple[str, int, int], ConditionMasks] = {}
        self._encoded_rows: dict[Hashable, _EncodedRows] = {}
        self._part_caches: dict[Hashable, RowCache] = {}

    def get_part_cache(self, part: RowSource) -> "RowCache":
        """Return the cache of `part`, which has the rows that `split_rows` found in no segment."""
        ranges = tuple(cast(BlockSource, part).ranges)
        return self._part_caches.setdefault(ranges, RowCache(self.shared))

    def get_required_cache(self, rows: RequiredRows) -> "RowCache":
        return self._part_caches.setdefault(("required", rows.key), RowCache())

    def load_segment_sample(
        self, source: RowSource, design: Design, sampling: Sampling
    ) -> Sample | None:
        """Return the sample of all rows, or None if `load_sample` must draw it from the files."""
        key = get_encoding_key(design), sampling
        if self._segment_sample and self._segment_sample[0] == key:
            return self._segment_sample[1]
        if self.sample and self.sample_key == key:  # the segments are newer than the job
            return None
        selections, others = split_rows(source, partial(can_sample_segment, design))
        if not selections:
            return None
        try:
            sample = draw_segment_sample(design, sampling, selections, source.check_interrupt)
        except RefusalError:
            sample = None
        if sample is None:
            return None
        if others.row_count:
            other_sample = self.get_part_cache(others).load_sample(others, design, sampling)
            sample = join_samples(sample, other_sample)
        self._segment_sample = key, sample
        return sample

    def find_exact_scores(
        self, source: RowSource, design: Design, sampling: Sampling
    ) -> ExactScores | None:
        def load_sample(rows: RowSource) -> Sample:
            return self.get_part_cache(rows).load_sample(rows, design, sampling)

        return find_exact_scores(source, design, sampling, load_sample)

    def iterate_batches(
        self, source: RowSource, column_names: Sequence[str], merges_blocks: bool = True
    ) -> Iterator[Batch]:
        for batch in source.iterate_batches(column_names, merges_blocks):
            key = (batch.block_id, batch.start, batch.row_count)
            yield replace(batch, masks=self._masks.setdefault(key, {}))

    def iterate_encoded_batches(
        self, source: RowSource, design: Design, keeps_zero_rows: bool = False
    ) -> Iterator[SeededBatch]:
        """Yield the selected rows of the snapshot to which `design` was bound.

        Blocks are immutable and binding has validated them, so their values are not checked again.
        """
        key = get_encoding_key(design)
        if key not in self._encoded_rows and keeps_zero_rows:
            key = key, keeps_zero_rows
        if key in self._encoded_rows:
            for item in self._encoded_rows[key].batches:
                source.check_interrupt()
                yield item
            return
        encoder = Encoder(design, checks_values=False)
        # Slices, their sample and their matrices leave no memory for retained rows.
        is_sliced = source.row_count > (encoder.row_limit or source.row_count)
        retained = None if is_sliced else _EncodedRows()
        for batch, encoded in self._encode_batches(source, encoder, keeps_zero_rows):
            item = compute_seed(batch), encoded
            is_filtered = design.roles.where or encoded.row_count < batch.row_count
            is_costly = is_filtered or batch.row_count < _SMALL_BATCH_ROW_COUNT
            if not (retained and is_costly and retained.add_batch(item)):
                retained = None
            yield item
        if retained:
            self._encoded_rows[key] = retained

    def load_sample(
        self,
        source: RowSource,
        design: Design,
        sampling: Sampling,
        add_batch: Callable[[EncodedBatch], None] | None = None,
    ) -> Sample:
        """`add_batch` receives every batch. A missing sample is drawn meanwhile."""
        key = get_encoding_key(design), sampling
        if self.sample is None or key != self.sample_key:
            self.sample = None  # two would not fit in memory
            self.sample, add_batch = self._draw_sample(source, design, sampling, add_batch), None
            self.sample_key = key
        if add_batch:
            for _, batch in self.iterate_encoded_batches(source, design):
                add_batch(batch)
        return self.sample

    def iterate_thinned_rows(
        self, source: RowSource, design: Design, sampling: Sampling, share: float
    ) -> Iterator[WeightedBatch]:
        sample = self.load_sample(source, design, sampling)
        batches = self.iterate_encoded_batches(source, design)
        return iterate_runs(batches, sample, share)

    def discard_sample(self) -> None:
        self.sample_key = self.sample = self._segment_sample = None
        for cache in self._part_caches.values():
            cache.discard_sample()

    def _encode_batches(
        self, source: RowSource, encoder: Encoder, keeps_zero_rows: bool = False
    ) -> Iterator[tuple[Batch, EncodedBatch]]:
        for batch in self.iterate_batches(source, encoder.column_names):
            for part in slice_batch(batch, encoder.row_limit):
                encoded = encoder.encode_valid_batch(part, keeps_zero_rows)
                if encoded.row_count:
                    yield part, encoded

    def _draw_sample(
        self,
        source: RowSource,
        design: Design,
        sampling: Sampling,
        add_batch: Callable[[EncodedBatch], None] | None,
    ) -> Sample:
        """Without `add_batch`, only the batches whose sample the shared cache lacks are read."""
        shared = None if has_large_slices(design) else self.shared  # it would double the sample
        if shared is None or add_batch:
            sampler = Sampler(design, sampling, source.row_count, shared)
            for seed, encoded in self.iterate_encoded_batches(source, design):
                if add_batch:
                    add_batch(encoded)
                sampler.add_batch(encoded, seed)
            return sampler.create_sample()
        roles_key = compute_key(restrict_column_types(design.roles), compute_row_limit(design))
        sampler = Sampler(design, sampling, source.row_count, shared)
        encoder = Encoder(design, checks_values=False)
        parts = (batch.list_ranges() for batch in source.iterate_batches([], True))
        for ranges, next_ranges in pairwise(chain(parts, [[]])):
            # A part has no batch without selected rows, and several if its files cannot be merged.
            key, first_index = compute_key(roles_key, ranges), len(sampler.seeds)
            if (seeds := shared.get_value(key)) is None or not sampler.add_cached_batches(seeds):
                rows = cast(BlockSource, source).select_ranges(
                    ranges, next(iter(next_ranges), None)
                )
                for batch, encoded in self._encode_batches(rows, encoder):
                    sampler.add_batch(encoded, compute_seed(batch))
                shared.put_value(key, tuple(sampler.seeds[first_index:]))
        return sampler.create_sample()


class _EncodedRows:
    """Rows that are costly to encode: filtered, or in small batches."""

    _instances: ClassVar["weakref.WeakSet[_EncodedRows]"] = weakref.WeakSet()
    _lock = threading.Lock()

    def __init__(self) -> None:
        self.batches: list[SeededBatch] = []
        self._byte_count = 0

    def add_batch(self, item: SeededBatch) -> bool:
        """Return whether the rows of all threads and jobs are still within their limit."""
        self.batches.append(item)
        self._byte_count += _count_bytes(item[1])
        with self._lock:
            self._instances.add(self)
            return sum(rows._byte_count for rows in self._instances) <= _MAXIMUM_ENCODED_BYTES


def _count_bytes(batch: EncodedBatch) -> int:
    roles = filter(None, (batch.response, batch.exposure, batch.offset, batch.weights))
    return sum(
        column.values.nbytes
        + (0 if column.dictionary is None else column.dictionary.nbytes)
        + _COLUMN_OVERHEAD_BYTES
        for column in (*batch.factors, *list_materialized_columns(batch.variables), *roles)
    )
