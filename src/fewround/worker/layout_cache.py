"""One core's row layouts, which are entries of its column cache. See journal/row-layouts.md."""

import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np

from fewround.errors import RefusalError
from fewround.passes.layouts.builder import (
    LayoutBuilder,
    UnsupportedRowsError,
    estimate_distinct_share,
)
from fewround.passes.layouts.request import LayoutRequest, LayoutResult
from fewround.passes.layouts.row_layout import (
    LayoutPart,
    RowLayout,
    accepts_layouts,
    compute_layout_key,
    list_predictor_columns,
    sum_layouts,
)
from fewround.passes.newton.sums import SumsRequest
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result
from fewround.protocol.exchange import Request
from fewround.protocol.messages import RowRange
from fewround.protocol.rows import RowSource
from fewround.storage.reader import BlockReader

_MAXIMUM_PART_BYTES = 2**28
_PART_SHARE = 1 / 4  # of the cache's capacity; a build needs about 3 times this in addition
_PROBE_BYTES_PER_ROW = 16  # so that a probe reads about as many rows as the longest merge
_MAXIMUM_ROW_SHARE = 0.7  # a layout with more of its source's rows is not worth keeping
COMPACT_ROW_SHARE = 0.5  # a layout with fewer of its source's rows evicts columns
_EVICTING_SHARE = 7 / 8  # of the cache's capacity, for all layouts


class _Entry(NamedTuple):
    key: bytes
    names: frozenset[str]
    ranges: frozenset[RowRange]


class LayoutCache:
    """A task uses the layouts whose ranges it includes, and reads its other rows as usual."""

    def __init__(self, reader: BlockReader) -> None:
        self._reader = reader
        self._lock = threading.Lock()
        self._entries: dict[_Entry, float] = {}  # with its share of the source's rows

    def run_request(
        self,
        request: Request[Any],
        dataset: str,
        ranges: Sequence[RowRange],
        source: RowSource,
        read_rows: Callable[[Request[Any], Sequence[RowRange]], Aggregate],
    ) -> Aggregate:
        """`source` has the rows of `ranges`. `read_rows` runs a request without layouts."""
        if isinstance(request, LayoutRequest):
            return pack_result(self._build_layout(request, dataset, ranges, source))
        if self._entries and accepts_layouts(request):
            layouts, remaining = self._choose_layouts(request, dataset, ranges)
            # A sample belongs to all of a task's ranges.
            if layouts and not (remaining and request.sampling):
                with suppress(RefusalError):  # the plain rows report it, with their file
                    aggregate = sum_layouts(
                        request, layouts, source.check_interrupt, lambda x: read_rows(x, ranges)
                    )
                    if aggregate.is_finite():
                        others = [read_rows(request, remaining)] if remaining else []
                        return merge_aggregates([aggregate, *others])
        return read_rows(request, ranges)

    def _choose_layouts(
        self, request: SumsRequest, dataset: str, ranges: Sequence[RowRange]
    ) -> tuple[list[RowLayout], tuple[RowRange, ...]]:
        """Return disjoint layouts, and the other ranges."""
        key, names = compute_layout_key(request.design), list_predictor_columns(request.design)
        remaining, layouts = set(ranges), []
        for entry in self._list_entries():
            is_usable = entry.key == key and entry.names >= names and entry.ranges <= remaining
            is_faster = (
                not request.thinned_share or self._entries.get(entry, 1.0) < COMPACT_ROW_SHARE
            )
            if is_usable and is_faster and (layout := self._get_layout(dataset, entry)):
                layouts.append(layout)
                remaining -= entry.ranges
        return layouts, tuple(item for item in ranges if item in remaining)

    def _build_layout(
        self, request: LayoutRequest, dataset: str, ranges: Sequence[RowRange], source: RowSource
    ) -> LayoutResult:
        entry = _Entry(compute_layout_key(request.design), request.names, frozenset(ranges))
        if layout := self._get_layout(dataset, entry):
            return LayoutResult(layout.count_rows())
        for other in self._list_entries():
            is_replaced = other.key == entry.key and other.names not in request.retained_names
            if is_replaced and not other.ranges.isdisjoint(ranges):
                self._remove_entry(other)
        try:
            with np.errstate(all="ignore"):
                layout_or_count = self._read_layout(request, source)
        except UnsupportedRowsError:
            return LayoutResult(rejected_count=1)
        if isinstance(layout_or_count, int):
            return LayoutResult(part_row_count=layout_or_count)
        is_kept = self._put_layout(dataset, entry, layout_or_count, source.row_count)
        return LayoutResult(layout_or_count.count_rows(), int(not is_kept))

    def _read_layout(self, request: LayoutRequest, source: RowSource) -> RowLayout | int:
        """Return the layout, or the number of rows that fill a part of a splittable request."""
        cache = self._reader.cache
        part_bytes = min(_MAXIMUM_PART_BYTES, int(_PART_SHARE * cache.capacity_bytes))
        if request.design.roles.where is None:  # otherwise the selection alone may gain enough
            batches = source.iterate_batches(sorted(request.names), True)
            if (
                estimate_distinct_share(batches, part_bytes // _PROBE_BYTES_PER_ROW)
                > _MAXIMUM_ROW_SHARE
            ):
                raise UnsupportedRowsError
        builder = LayoutBuilder(request.design, request.names, part_bytes, source.check_interrupt)
        parts: list[LayoutPart] = []
        row_count = 0
        for batch in source.iterate_batches(builder.column_names, True):
            row_count += batch.row_count
            if builder.add_batch(batch) and row_count < source.row_count:
                if request.is_splittable:
                    return row_count
                parts += builder.take_parts()
                free_bytes = cache.capacity_bytes - cache.used_bytes
                if sum(part.count_bytes() for part in parts) > max(free_bytes, 2 * part_bytes):
                    raise UnsupportedRowsError
        return RowLayout(builder.selected_row_count, (*parts, *builder.take_parts()))

    def _put_layout(self, dataset: str, entry: _Entry, layout: RowLayout, row_count: int) -> bool:
        cache, share = self._reader.cache, layout.count_rows() / row_count
        if share > _MAXIMUM_ROW_SHARE:
            return False
        # Reading the other layouts makes them the last candidates for eviction.
        others = [cache.get_value(_get_cache_key(other)) for other in self._list_entries()]
        total_bytes = sum(item.count_bytes() for item in (layout, *filter(None, others)))
        is_evicting = share < COMPACT_ROW_SHARE
        is_evicting &= total_bytes <= _EVICTING_SHARE * cache.capacity_bytes
        if not cache.put_value(_get_cache_key(entry), layout, layout.count_bytes(), is_evicting):
            return False
        with self._lock:
            self._entries = {x: y for x, y in self._entries.items() if _get_cache_key(x) in cache}
            self._entries[entry] = share
        return self._get_layout(dataset, entry) is not None

    def _list_entries(self) -> list[_Entry]:
        """Return the entries, the most compact first."""
        with self._lock:
            return sorted(self._entries, key=self._entries.__getitem__)

    def _get_layout(self, dataset: str, entry: _Entry) -> RowLayout | None:
        if entry not in self._entries:
            return None
        layout: RowLayout | None = self._reader.cache.get_value(_get_cache_key(entry))
        if layout and all(self._reader.has_unchanged_rows(dataset, *x) for x in entry.ranges):
            return layout
        self._remove_entry(entry)
        return None

    def _remove_entry(self, entry: _Entry) -> None:
        self._reader.cache.remove_value(_get_cache_key(entry))
        with self._lock:
            self._entries.pop(entry, None)


def _get_cache_key(entry: _Entry) -> tuple[str, _Entry]:
    return min(entry.ranges)[0], entry
