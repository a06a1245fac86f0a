"""Thinned rows on disk, so that only the round decodes rows that exceed the column cache.

They are stored columns, so they serve every formula over those. They only select the estimate of
the first round. See journal/one-decode.md.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from typing import cast

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.columns.construction import slice_column
from fewround.columns.operations import RowIndices, get_values, select_rows
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.errors import RefusalError
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.families.families import get_family
from fewround.passes.pilot.drawn_rows import compute_seed, draw_indices, mark_events
from fewround.passes.pilot.sampling import (
    RowTotals,
    Sampler,
    WeightedBatch,
    choose_rare_factors,
    compute_row_totals,
    compute_totals_key,
    find_rare_rows,
)
from fewround.passes.shared_cache import compute_key
from fewround.passes.stored_results import BlockSource
from fewround.protocol.aggregate import DataError
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column, RowSource
from fewround.storage.disk_cache import DiskCache

# The sample is drawn from about one in this many rows, which are stored apart from the others.
HEAD_INTERVAL = 32
_RARE_INTERVAL = 128  # rare rows are limited as in a sample with this interval
_MAXIMUM_LEVEL_COUNT = 2**12  # a column with more is not searched for rare rows
_MAXIMUM_WHOLE_SHARE = 0.25  # rows with more events are not worth storing
_VARIANCE_SLACK = 1.35  # by which the score's variance may exceed the conservative forecast


class _Head(Struct):
    """A batch's events and rare rows, and then one in `head_interval` of its other rows."""

    seed: int
    totals: RowTotals
    whole_count: int
    head_interval: int
    interval: int  # of those other rows together with the batch's tail
    columns: dict[str, Column]


class _Tail(Struct):
    """The batch's remaining thinned rows. They fit only the head with the same two numbers."""

    whole_count: int
    interval: int
    columns: dict[str, Column]


class StoredPart:
    """The rows of one batch of a task, and their entries in `disk_cache`."""

    def __init__(
        self,
        source: BlockSource,
        ranges: Sequence[RowRange],
        next_range: RowRange | None,
        disk_cache: DiskCache,
    ) -> None:
        self.rows = source.select_ranges(ranges, next_range)
        self.start_read = source.start_read
        self.disk_cache, self.block_id, self.key = disk_cache, ranges[0][0], compute_key(ranges)


def iterate_parts(rows: RowSource, disk_cache: DiskCache) -> Iterator[StoredPart]:
    """Listing the batches checks that their files are unchanged, and reads no column."""
    source = cast(BlockSource, rows)
    pending = list(reversed(source.ranges))
    for batch in source.iterate_batches([], True):
        ranges, row_count = [], batch.row_count
        while row_count:
            block_id, start, stop = pending.pop()
            if stop - start > row_count:
                pending.append((block_id, start + row_count, stop))
                stop = start + row_count
            ranges.append((block_id, start, stop))
            row_count -= stop - start
        yield StoredPart(source, ranges, pending[-1] if pending else None, disk_cache)


def choose_thinning_interval(design: Design, row_count: int) -> int:
    """Return the interval at which a typical frequency model is certified in one round."""
    if get_family(design.specification).lower_boundary is None:
        return HEAD_INTERVAL  # without events, no share of the rows has an accurate score
    return min(max(round(1 + math.sqrt(row_count) / 4500), 2), HEAD_INTERVAL)


class ThinnedPart:
    """The thinned rows of `part` for the roles of `design`, with at least the columns `names`."""

    def __init__(self, part: StoredPart, design: Design, names: Iterable[str]) -> None:
        self._part, self.design = part, design
        self._key = (part.key + compute_totals_key(design)).hex()
        part.start_read()
        self.heads = part.disk_cache.load_value(part.block_id, self._key, list[_Head])
        # New entries keep the stored columns, so that alternating formulas do not replace them.
        stored = {name for head in self.heads or () for name in head.columns}
        self.names = sorted(stored.union(names))
        if self.heads and not all(x.columns.keys() >= {*names} for x in self.heads):
            self.heads = None

    def load_heads(self, pooled_row_count: int) -> list[_Head]:
        if self.heads is not None:
            return self.heads
        interval = choose_thinning_interval(self.design, pooled_row_count)
        return [head for head, _ in self._read_rows(interval)]

    def load_rows(self, interval: int) -> list[tuple[_Head, _Tail]]:
        """Return rows with at most `interval`. Sparser ones are replaced."""
        if self.heads is not None and all(head.interval <= interval for head in self.heads):
            part = self._part
            tails = part.disk_cache.load_value(part.block_id, f"{self._key} tail", list[_Tail])
            if tails is not None and list(map(_describe_draw, tails)) == list(
                map(_describe_draw, self.heads)
            ):
                return list(zip(self.heads, tails, strict=True))
        return self._read_rows(interval)

    def save_rows(self, batches: Iterable[Batch], interval: int) -> list[tuple[_Head, _Tail]]:
        pairs = [pair for batch in batches if (pair := _thin_batch(batch, self.design, interval))]
        heads, part = [head for head, _ in pairs], self._part
        if sum(head.whole_count for head in heads) <= _MAXIMUM_WHOLE_SHARE * part.rows.row_count:
            part.disk_cache.save_value(part.block_id, self._key, heads)
            part.disk_cache.save_value(part.block_id, f"{self._key} tail", [x for _, x in pairs])
        return pairs

    def _read_rows(self, interval: int) -> list[tuple[_Head, _Tail]]:
        return self.save_rows(self._part.rows.iterate_batches(self.names, True), interval)


def _describe_draw(rows: _Head | _Tail) -> tuple[int, int, list[str]]:
    return rows.whole_count, rows.interval, sorted(rows.columns)


def add_stored_rows(
    sampler: Sampler, parts: Iterable[StoredPart], design: Design, pooled_row_count: int
) -> None:
    encoder = Encoder(design, checks_values=False)
    for part in parts:
        for head in ThinnedPart(part, design, encoder.column_names).load_heads(pooled_row_count):
            rows = _encode_columns(encoder, head.columns)
            sampler.add_thinned_batch(
                rows, head.seed, head.totals, head.whole_count, head.head_interval
            )


def iterate_stored_rows(
    parts: Iterable[StoredPart], design: Design, share: float
) -> Iterator[WeightedBatch]:
    """Yield rows whose score is about as accurate as that of `share` of the rows."""
    encoder = Encoder(design, checks_values=False)
    # The variance of the score is proportional to `interval` - 1.
    interval = 1 + max(int(_VARIANCE_SLACK * (1 / share - 1)), 1)
    for part in parts:
        for head, tail in ThinnedPart(part, design, encoder.column_names).load_rows(interval):
            row_count, split = _count_rows(head.columns), head.whole_count
            for columns, weight in (
                (_slice_columns(head.columns, 0, split), 1),
                (_slice_columns(head.columns, split, row_count), head.interval),
                (tail.columns, head.interval),
            ):
                if rows := _encode_columns(encoder, columns):
                    yield rows, weight


def _thin_batch(batch: Batch, design: Design, interval: int) -> tuple[_Head, _Tail] | None:
    """Draw one random row of every `interval` adjacent ones, which suits any order of the rows."""
    family = get_family(design.specification)
    selection = Selection(batch, ColumnPlan(design.roles, ()), checks_values=False)
    if not selection.row_count and not selection.errors:
        return None
    response, *roles = selection.evaluate_roles(design.roles, family)
    check_data_errors(selection.errors)
    assert response is not None
    rows, selected = (
        EncodedBatch(selection.row_count, (), (), response, *roles),
        selection.row_indices,
    )
    is_rare = _mark_rare_rows(batch)
    is_whole = mark_events(family, rows) | (is_rare if selected is None else is_rare[selected])
    seed, step = compute_seed(batch) % 2**63, max(round(HEAD_INTERVAL / interval), 1)
    generator = np.random.default_rng(seed)
    whole, drawn = find_true_indices(is_whole), draw_indices(rows.row_count, interval, generator)
    drawn = drawn[~gather_entries(is_whole, drawn)]
    is_in_head = np.zeros(len(drawn), np.bool_)
    is_in_head[draw_indices(len(drawn), step, generator)] = True
    head, tail = np.concatenate([whole, drawn[is_in_head]]), drawn[~is_in_head]
    if selected is not None:
        head, tail = selected[head], selected[tail]
    head_columns: dict[str, Column] = {}
    tail_columns: dict[str, Column] = {}
    for name, column in batch.columns.items():  # the second gather finds it in the CPU's cache
        tail_columns[name], head_columns[name] = (_gather_rows(column, x) for x in (tail, head))
    totals = compute_row_totals(rows, design)
    return _Head(seed, totals, len(whole), step * interval, interval, head_columns), _Tail(
        len(whole), interval, tail_columns
    )


def _mark_rare_rows(batch: Batch) -> NDArray[np.bool_]:
    """Any column with few distinct values may become a factor."""
    row_sets = {
        name: find_rare_rows(Column("integer", x.values), len(x.dictionary), _RARE_INTERVAL)
        for name, x in batch.columns.items()
        if x.dictionary is not None and len(x.dictionary) <= _MAXIMUM_LEVEL_COUNT
    }
    is_rare = np.zeros(batch.row_count, np.bool_)
    for name in choose_rare_factors(row_sets, batch.row_count, _RARE_INTERVAL):
        is_rare[row_sets[name]] = True
    return is_rare


def _gather_rows(column: Column, indices: RowIndices) -> Column:
    """A numeric dictionary is dropped if it is larger than the rows."""
    column = select_rows(column, indices)
    entry_count = 0 if column.dictionary is None else len(column.dictionary)
    if column.kind != "string" and entry_count > max(len(indices), 256):
        return replace(column, values=get_values(column), dictionary=None)
    return column


def _count_rows(columns: dict[str, Column]) -> int:
    return len(next(iter(columns.values())).values)


def _slice_columns(columns: dict[str, Column], start: int, stop: int) -> dict[str, Column]:
    return {name: slice_column(column, start, stop) for name, column in columns.items()}


def _encode_columns(encoder: Encoder, columns: dict[str, Column]) -> EncodedBatch | None:
    if not (row_count := _count_rows(columns)):
        return None
    rows, errors = encoder.encode_batch(Batch("", 0, row_count, columns, list(columns)))
    check_data_errors(errors)
    return rows


def check_data_errors(errors: Sequence[DataError]) -> None:
    if errors:
        raise RefusalError(errors[0].code, errors[0].problem, [errors[0].column])
