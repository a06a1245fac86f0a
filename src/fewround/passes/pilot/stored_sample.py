"""A task's sample and partial score from its stored rows, so that only the round decodes.

They only select the estimate of the first round. See journal/one-decode.md.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, pairwise
from typing import NamedTuple, TypeVar, cast

import numpy as np

from fewround.columns.operations import RowIndices, mark_other_rows
from fewround.columns.row_loops import find_true_indices
from fewround.kernels.selection import select_rows
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder, check_data_errors
from fewround.model.design.selection import ColumnPlan, Selection, restrict_column_types
from fewround.model.families.families import get_family
from fewround.passes.pilot.drawn_rows import mark_events
from fewround.passes.pilot.sampling import Sampler, WeightedBatch
from fewround.passes.pilot.stored_rows import (
    HEAD_INTERVAL,
    HEADS,
    TAILS,
    Mask,
    StoredHead,
    StoredTail,
    choose_tail_weight,
    get_column_name,
    get_entry_keys,
    has_events,
    thin_batch,
)
from fewround.passes.shared_cache import compute_key
from fewround.passes.stored_results import BlockSource
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column, RowSource
from fewround.storage.disk_cache import DiskCache

_MAXIMUM_WHOLE_SHARE = 0.25  # rows with more events are not worth storing
_VARIANCE_SLACK = 1.35  # by which the score's variance may exceed the conservative forecast


_Value = TypeVar("_Value")


class StoredPart(NamedTuple):
    """The rows of one batch of a task, and their entries in `disk_cache`."""

    rows: RowSource
    ranges: Sequence[RowRange]
    next_ranges: Sequence[RowRange]  # of the next part, if there is one
    disk_cache: DiskCache

    def load_value(self, name: str, value_type: type[_Value]) -> _Value | None:
        value = self.disk_cache.load_value(*get_entry_keys(self.ranges, name), value_type)
        if value is not None and self.next_ranges:
            self.disk_cache.prefetch_value(*get_entry_keys(self.next_ranges, name))
        return value

    def save_value(self, name: str, value: object) -> None:
        block_ids = (rows[0] for rows in self.ranges)
        self.disk_cache.save_value(*get_entry_keys(self.ranges, name), value, block_ids=block_ids)


def iterate_parts(rows: RowSource, disk_cache: DiskCache) -> Iterator[StoredPart]:
    return (StoredPart(*part, disk_cache) for part in iterate_part_rows(rows))


def iterate_part_rows(
    rows: RowSource,
) -> Iterator[tuple[RowSource, Sequence[RowRange], Sequence[RowRange]]]:
    """Listing the batches checks that their files are unchanged, and reads no column."""
    source = cast(BlockSource, rows)
    parts = (batch.list_ranges() for batch in source.iterate_batches([], True))
    for ranges, next_ranges in pairwise(chain(parts, [[]])):
        source.start_read()
        yield source.select_ranges(ranges, next(iter(next_ranges), None)), ranges, next_ranges


class ThinnedPart:
    """The thinned rows of `part` for the roles of `design`, with at least the columns `names`.

    They are those that a model with the same roles has stored, or else those of the commit.
    """

    def __init__(self, part: StoredPart, design: Design, names: Iterable[str]) -> None:
        self._part, self.design, family = part, design, get_family(design.specification)
        roles = restrict_column_types(design.roles)
        self._model_key = compute_key(roles, list_zone_rules(roles), family.name).hex()
        self._key, required_names = self._model_key, set(names)
        self.heads = part.load_value(HEADS + self._key, list[StoredHead])
        # New entries keep the stored columns, so that alternating formulas do not replace them.
        self.names = sorted(required_names.union(*(head.columns for head in self.heads or ())))
        if self.heads is None:
            self._key, self.heads = "", part.load_value(HEADS, list[StoredHead])
            if self.heads and not has_events(self.heads[0].sparse_names, design):
                self.heads = None
        if not all(head.columns.keys() >= required_names for head in self.heads or ()):
            self.heads = None

    def load_heads(self, pooled_row_count: int) -> list[StoredHead]:
        if self.heads is not None:
            return self.heads
        return [head for head, _ in self._read_rows(self._choose_weight(pooled_row_count))]

    def load_rows(self, share: float) -> list[tuple[StoredHead, StoredTail]]:
        """Return rows whose score is about as accurate as that of `share` of the rows."""
        weight = max(1 / share, 2.0)
        if self.heads is not None:
            tails = self._part.load_value(TAILS + self._key, list[StoredTail])
            pairs = list(zip(self.heads, tails or (), strict=False))
            # The variance of the score is proportional to the weight less 1.
            if len(pairs) == len(self.heads) and all(
                tail.weight - 1 <= _VARIANCE_SLACK * (weight - 1)
                and (len(tail.has_head_row), {*tail.columns})
                == (len(head.is_drawn), {*head.columns})
                for head, tail in pairs
            ):
                return pairs
        return self._read_rows(weight)

    def save_rows(self, batches: Iterable[Batch], pooled_row_count: int) -> None:
        self._thin_batches(batches, self._choose_weight(pooled_row_count))

    def _choose_weight(self, row_count: int) -> float:
        has_boundary = get_family(self.design.specification).lower_boundary is not None
        return choose_tail_weight(row_count, has_boundary)

    def _read_rows(self, weight: float) -> list[tuple[StoredHead, StoredTail]]:
        return self._thin_batches(self._part.rows.iterate_batches(self.names, True), weight)

    def _thin_batches(
        self, batches: Iterable[Batch], weight: float
    ) -> list[tuple[StoredHead, StoredTail]]:
        role_names = ColumnPlan(self.design.roles, ()).value_names
        pairs = [
            thin_batch(batch, weight, role_names, [events])
            for batch in batches
            if (events := _find_events(batch, self.design)) is not None
        ]
        whole_count = sum(np.count_nonzero(head.is_whole) for head, _ in pairs)
        if whole_count <= _MAXIMUM_WHOLE_SHARE * self._part.rows.row_count:
            self._part.save_value(HEADS + self._model_key, [head for head, _ in pairs])
            self._part.save_value(TAILS + self._model_key, [tail for _, tail in pairs])
        return pairs


def add_stored_rows(
    sampler: Sampler, parts: Iterable[StoredPart], design: Design, pooled_row_count: int
) -> None:
    encoder = Encoder(design, checks_values=False)
    for part in parts:
        for head in ThinnedPart(part, design, encoder.column_names).load_heads(pooled_row_count):
            if rows := _encode_columns(encoder, head.columns):
                is_whole, is_drawn = _select_masks(head, design, rows, head.is_drawn)
                whole, drawn = find_true_indices(is_whole), find_true_indices(is_drawn & ~is_whole)
                share = np.count_nonzero(is_drawn) / (np.count_nonzero(head.is_drawn) or 1)
                row_count = round(share * head.row_count)  # exact if every row is selected
                sampler.add_thinned_batch(rows, head.seed, row_count, whole, drawn, HEAD_INTERVAL)


def iterate_stored_rows(
    parts: Iterable[StoredPart], design: Design, share: float
) -> Iterator[WeightedBatch]:
    """Yield each tail, and then the parts that give each whole row a total weight of 1."""
    encoder = Encoder(design, checks_values=False)
    for part in parts:
        for head, tail in ThinnedPart(part, design, encoder.column_names).load_rows(share):
            if rows := _encode_columns(encoder, tail.columns):
                yield rows, tail.weight
            if rows := _encode_columns(encoder, head.columns):
                is_whole, is_in_tail = _select_masks(head, design, rows, tail.has_head_row)
                for mask, weight in ((~is_in_tail, 1), (is_in_tail, 1 - tail.weight)):
                    if len(indices := find_true_indices(mask & is_whole)):
                        yield select_rows(rows, indices), weight


def _select_masks(
    head: StoredHead, design: Design, rows: EncodedBatch, mask: Mask
) -> tuple[Mask, Mask]:
    """Return which of the head's selected `rows` are whole, and their entries of `mask`."""
    is_whole = head.is_whole
    if rows.row_count < len(mask):
        selected = _select_batch_rows(_create_batch(head.columns), design).row_indices
        is_whole, mask = is_whole[selected], mask[selected]
    if get_column_name(design.roles.response) in head.sparse_names:
        is_whole = is_whole | mark_other_rows(rows.response, 0)
    return is_whole, mask


def _select_batch_rows(batch: Batch, design: Design) -> Selection:
    return Selection(batch, ColumnPlan(design.roles, ()), checks_values=False)


def _find_events(batch: Batch, design: Design) -> RowIndices | None:
    """Return None if `design` selects no row."""
    family, selection = get_family(design.specification), _select_batch_rows(batch, design)
    if not selection.row_count and not selection.errors:
        return None
    response, *roles = selection.evaluate_roles(design.roles, family)
    check_data_errors(selection.errors)
    assert response is not None
    rows = EncodedBatch(selection.row_count, (), (), response, *roles)
    events = find_true_indices(mark_events(family, rows))
    return events if selection.row_indices is None else selection.row_indices[events]


def _create_batch(columns: dict[str, Column]) -> Batch:
    return Batch("", 0, len(next(iter(columns.values())).values), columns, list(columns))


def _encode_columns(encoder: Encoder, columns: dict[str, Column]) -> EncodedBatch | None:
    if not (batch := _create_batch(columns)).row_count:
        return None
    rows = encoder.encode_valid_batch(batch)
    return rows if rows.row_count else None
