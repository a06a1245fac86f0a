"""One core's row layouts, which are entries of its column cache. See journal/row-layouts.md."""

import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from fewround.columns.memory import POOL
from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.passes.contract import DesignRequest
from fewround.passes.layouts.builder import (
    LayoutBuilder,
    UnsupportedRowsError,
    estimate_distinct_share,
)
from fewround.passes.layouts.parts import LayoutPart, NameSets, covers_name_sets, list_cell_columns
from fewround.passes.layouts.request import LayoutRequest, LayoutResult
from fewround.passes.layouts.row_layout import (
    RowLayout,
    accepts_layouts,
    compute_layout_key,
    list_predictor_columns,
    sum_layouts,
)
from fewround.passes.newton.sums import SumsRequest
from fewround.protocol.aggregate import Aggregate, pack_result
from fewround.protocol.exchange import Request
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.rows import RowSource
from fewround.resources import read_memory_limit
from fewround.storage.cache import CacheKey
from fewround.storage.reader import BlockReader, BlockUnavailableError
from fewround.worker.stored_layouts import MissingPartError, StoredLayout, save_layout

_MAXIMUM_PART_BYTES = 2**28
_PART_SHARE = 1 / 16  # of a process's memory
_BUILD_BYTES_PER_PART_BYTE = 3
_BUILD_ALLOWANCE_BYTES = 160 * 2**20  # of a core's memory beside its cache
# `_has_duplicates` reads one row for this many bytes of a part, about as the longest merge does.
_DUPLICATE_TEST_BYTES_PER_ROW = 16
_MAXIMUM_DISTINCT_SHARE = 0.7  # of the rows, for merging
_MAXIMUM_COST_SHARE = 0.7  # of a round over the source's rows; a slower layout is not kept
COMPACT_ROW_SHARE = 0.5  # a layout with fewer of its source's rows evicts any column
_THINNED_COST_RATIO = 1 / 4  # of a row of a layout on disk to a stored thinned row
_EVICTING_SHARE = 7 / 8  # of the cache's capacity, for all layouts
_MINIMUM_SELECTED_SHARE = 1 / 8  # of a layout's rows, for a task that lacks some of its ranges
_MAXIMUM_EXPANSION_COUNT = 8  # consecutive tasks that cannot use its cells, before a layout goes


class _Entry(NamedTuple):
    key: bytes
    names: frozenset[str]
    name_sets: NameSets
    ranges: frozenset[RowRange]


class LayoutCache:
    """A task uses the layouts that have its ranges, and reads its other rows as usual.

    A layout that is not compact evicts the columns that it replaces, if the cache is full. Those of
    rows beyond the cache go to the disk cache if they do not fit.
    """

    def __init__(self, reader: BlockReader) -> None:
        self._reader = reader
        self._lock = threading.Lock()
        self._entries: dict[_Entry, float] = {}  # with its share of the source's rows
        self._stored: dict[_Entry, tuple[str, StoredLayout]] = {}  # on disk, with their dataset
        self._expansion_counts: dict[_Entry, int] = {}
        self._replaced_keys: set[CacheKey] = set()  # of the columns that layouts may evict

    @property
    def _part_bytes(self) -> int:
        process_bytes = read_memory_limit() / self._reader.disk_cache.process_count
        free_bytes = max(self._reader.cache.capacity_bytes - self._reader.cache.used_bytes, 0)
        allowed_bytes = (_BUILD_ALLOWANCE_BYTES + free_bytes) // _BUILD_BYTES_PER_PART_BYTE
        return min(_MAXIMUM_PART_BYTES, int(_PART_SHARE * process_bytes), allowed_bytes)

    def run_request(
        self,
        request: Request[Any],
        dataset: str,
        ranges: Sequence[RowRange],
        source: RowSource,
        read_rows: Callable[[Request[Any], Sequence[RowRange]], Aggregate],
    ) -> tuple[Aggregate, int]:
        """Return the result and its `Contribution.saved_row_count`.

        `source` has the rows of `ranges`. `read_rows` runs a request without layouts.
        """
        if isinstance(request, LayoutRequest):
            result, cache = self._build_layout(request, dataset, ranges, source), self._reader.cache
            if request.is_last and not result.part_row_count:
                POOL.release_memory(cache.capacity_bytes - cache.used_bytes)
            return pack_result(result), 0
        if request.is_warming:
            self._retain_layouts(request)
        if self._entries and accepts_layouts(request):
            layouts, remaining = self._choose_layouts(request, dataset, ranges)
            if layouts:
                # The plain rows report a refusal, with their file.
                with suppress(RefusalError, MissingPartError):
                    aggregate = sum_layouts(
                        request,
                        layouts,
                        source.check_interrupt,
                        lambda x: read_rows(x, ranges),
                        (lambda x: read_rows(x, remaining)) if remaining else None,
                    )
                    if aggregate is not None and aggregate.is_finite():
                        cost = count_rows(remaining) + sum(x.estimate_cost() for x in layouts)
                        return aggregate, source.row_count - round(cost)
        return read_rows(request, ranges), 0

    def remove_outdated_layouts(self) -> None:
        """Delete the copies of rows whose files have changed, or that have lost a part."""
        for entry, (dataset, _) in list(self._stored.items()):
            self._get_layout(dataset, entry)

    def _retain_layouts(self, request: Request[Any]) -> None:
        """Use the layouts that the job's round may use, so that no column of `request` evicts them.

        Several jobs draw their samples before the first round, and so offer each column again.
        """
        design = request.design if isinstance(request, DesignRequest) else None
        for entry, _ in self._list_entries(design):
            self._reader.cache.get_value(_get_cache_key(entry))

    def _choose_layouts(
        self, request: SumsRequest, dataset: str, ranges: Sequence[RowRange]
    ) -> tuple[list[RowLayout], tuple[RowRange, ...]]:
        """Return disjoint layouts, and the other ranges."""
        remaining, layouts = set(ranges), []
        for entry, share in self._list_entries(request.design):
            if entry.ranges.isdisjoint(remaining):
                continue
            excluded = entry.ranges - remaining
            if count_rows(excluded) > (1 - _MINIMUM_SELECTED_SHARE) * count_rows(entry.ranges):
                continue
            if share >= COMPACT_ROW_SHARE and not self._is_faster(entry, request):
                continue
            is_slower = 0 < request.thinned_share < _THINNED_COST_RATIO * share
            if entry in self._stored and (is_slower or not self._reader.loads.has_credit):
                continue
            layout = self._get_layout(dataset, entry)
            if layout := layout and (layout.exclude_ranges(excluded) if excluded else layout):
                layouts.append(layout)
                remaining -= entry.ranges
        return layouts, tuple(item for item in ranges if item in remaining)

    def _is_faster(self, entry: _Entry, request: SumsRequest) -> bool:
        """Cells that a design cannot use are slower than cached columns, but faster than files."""
        if entry in self._stored:
            return True
        if covers_name_sets(entry.name_sets, list_cell_columns(request.design)):
            self._expansion_counts.pop(entry, None)
            return True
        if all(key in self._reader.cache for key in self._replaced_keys):
            return False
        count = self._expansion_counts[entry] = self._expansion_counts.get(entry, 0) + 1
        if count > _MAXIMUM_EXPANSION_COUNT:
            self._remove_entry(entry)
        return count <= _MAXIMUM_EXPANSION_COUNT

    def _build_layout(
        self, request: LayoutRequest, dataset: str, ranges: Sequence[RowRange], source: RowSource
    ) -> LayoutResult:
        key = compute_layout_key(request.design)
        entry = _Entry(key, request.names, request.name_sets, frozenset(ranges))
        if layout := self._get_layout(dataset, entry):
            return LayoutResult(layout.count_rows())
        merges_rows = request.tries_merging and self._has_duplicates(request, source)
        result = LayoutResult(unmerged_count=int(not merges_rows))
        try:
            has_cells = request.name_sets and not request.is_concurrent
            if not (merges_rows or has_cells or request.design.roles.where):
                raise UnsupportedRowsError
            with np.errstate(all="ignore"):
                layout_or_count = self._read_layout(request, entry, source, merges_rows)
        except UnsupportedRowsError:
            return replace(result, rejected_count=1)
        if isinstance(layout_or_count, int):
            return replace(result, part_row_count=layout_or_count)
        result.layout_row_count = layout_or_count.count_rows()
        result.rejected_count = int(
            not self._keep_layout(request, dataset, entry, layout_or_count, source)
        )
        return result

    def _has_duplicates(self, request: LayoutRequest, source: RowSource) -> bool:
        batches = source.iterate_batches(sorted(request.names), True)
        share = estimate_distinct_share(batches, self._part_bytes // _DUPLICATE_TEST_BYTES_PER_ROW)
        return share <= _MAXIMUM_DISTINCT_SHARE

    def _read_layout(
        self, request: LayoutRequest, entry: _Entry, source: RowSource, merges_rows: bool
    ) -> RowLayout | int:
        """Return the layout, or the number of rows that fill a part of a splittable request."""
        builder = LayoutBuilder(
            request.design,
            request.names,
            request.name_sets,
            merges_rows,
            self._part_bytes,
            source.check_interrupt,
        )
        parts: list[LayoutPart] = []
        row_count, cache = 0, self._reader.cache
        for batch in source.iterate_batches(builder.column_names, True):
            row_count += batch.row_count
            if builder.add_batch(batch) and row_count < source.row_count:
                if request.is_splittable:
                    return row_count
                parts += builder.take_parts()
                free_bytes = cache.capacity_bytes - cache.used_bytes
                if sum(x.count_bytes() for x in parts) > max(free_bytes, 2 * self._part_bytes):
                    raise UnsupportedRowsError
        for other, _ in self._list_entries():  # first, so that the new layout reuses their memory
            is_replaced = other.key == entry.key and other.names not in request.retained_names
            if is_replaced and not other.ranges.isdisjoint(entry.ranges):
                self._remove_entry(other)
        parts += builder.take_parts()
        return RowLayout(builder.selected_row_count, tuple(parts), tuple(builder.sources))

    def _keep_layout(
        self,
        request: LayoutRequest,
        dataset: str,
        entry: _Entry,
        layout: RowLayout,
        source: RowSource,
    ) -> bool:
        cache, loads = self._reader.cache, self._reader.loads
        if layout.estimate_cost() > _MAXIMUM_COST_SHARE * source.row_count:
            return False
        share = layout.count_rows() / source.row_count
        self._cache_layout(entry, layout, share)
        if _get_cache_key(entry) not in cache and request.streamed_row_count and loads.has_credit:
            arguments = entry.ranges, request.streamed_row_count, loads, source.check_interrupt
            if stored := save_layout(layout, *arguments):
                self._stored[entry] = dataset, stored
        with self._lock:
            self._entries[entry] = share
            self._entries = {
                x: y
                for x, y in self._entries.items()
                if x in self._stored or _get_cache_key(x) in cache
            }
        is_kept = self._get_layout(dataset, entry) is not None
        for rows in () if is_kept else entry.ranges:
            if not self._reader.has_unchanged_rows(dataset, *rows):
                raise BlockUnavailableError(rows[0], "Its file changed during a layout's build.")
        return is_kept

    def _cache_layout(self, entry: _Entry, layout: RowLayout, share: float) -> None:
        cache, entries = self._reader.cache, [other for other, _ in self._list_entries()]
        cache_key, byte_count = _get_cache_key(entry), layout.count_bytes()
        # Reading the other layouts makes them the last candidates for eviction.
        others = filter(None, map(cache.get_value, map(_get_cache_key, entries)))
        if (
            byte_count + sum(x.count_bytes() for x in others)
            > _EVICTING_SHARE * cache.capacity_bytes
        ):
            return
        if share < COMPACT_ROW_SHARE:
            cache.put_value(cache_key, layout, byte_count)
        else:
            block_ids = {x[0] for y in (entry, *entries) if y.key == entry.key for x in y.ranges}
            keys = cache.replace_columns(cache_key, layout, byte_count, block_ids, entry.names)
            kept = {key for key in self._replaced_keys if key[0] in block_ids}
            self._replaced_keys = kept.union(keys or ())

    def _list_entries(self, design: Design | None = None) -> list[tuple[_Entry, float]]:
        """Return all entries, or those that serve `design`, with their shares, the lowest first."""
        with self._lock:
            items = sorted(self._entries.items(), key=lambda item: item[1])
        if design is None or not items:
            return items
        key, names = compute_layout_key(design), list_predictor_columns(design)
        return [(x, share) for x, share in items if x.key == key and x.names >= names]

    def _get_layout(self, dataset: str, entry: _Entry) -> RowLayout | None:
        if entry not in self._entries:
            return None
        layout: RowLayout | None = self._reader.cache.get_value(_get_cache_key(entry))
        if (item := self._stored.get(entry)) and item[1].has_all_parts():
            layout = item[1]
        if layout and all(self._reader.has_unchanged_rows(dataset, *x) for x in entry.ranges):
            return layout
        self._remove_entry(entry)
        return None

    def _remove_entry(self, entry: _Entry) -> None:
        self._reader.cache.remove_value(_get_cache_key(entry))
        with self._lock:
            self._entries.pop(entry, None)
            self._stored.pop(entry, None)
            self._expansion_counts.pop(entry, None)


def _get_cache_key(entry: _Entry) -> tuple[str, _Entry]:
    return min(entry.ranges)[0], entry
