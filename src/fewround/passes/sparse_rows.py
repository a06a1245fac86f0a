"""The rows of a segment's sparse table as ordinary batches, for models that read no other row.

A severity model has `where claim_count > 0`, so each of its passes needs only the claims.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import slice_column
from fewround.columns.operations import RowIndices
from fewround.columns.row_loops import gather_entries
from fewround.expressions.nodes import Expression, list_columns
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.passes.contract import SegmentSelection, split_rows
from fewround.passes.segment_hints import is_zero, iterate_requirements, list_required_names
from fewround.passes.shared_cache import compute_key
from fewround.protocol.rows import MERGED_ID_PREFIX, Batch, RowSource
from fewround.segments.codes import repeat_row
from fewround.segments.derived import hash_mask, load_derived
from fewround.segments.format import SPARSE_ROLES, Segment
from fewround.segments.reader import find_sparse_rows
from fewround.segments.sampling import gather_sparse_column

_BATCH_ROW_COUNT = 2**20
_MAXIMUM_JOINED_ROW_COUNT = 2**15  # of a chunk; a copy of more costs more than another batch


def list_role_names(segment: Segment, names: Iterable[str], *roles: str) -> list[str]:
    """Return those of `names` that have one of `roles` in `segment`."""
    return [name for name in names if segment.roles.get(name) in roles]


def has_columns(segment: Segment, names: Iterable[str]) -> bool:
    """Return whether `segment` has packed each of `names` that its files have."""
    return segment.roles.keys() >= set(names).intersection(segment.column_names)


def select_counts(counts: NDArray[Any], selection: Selection) -> NDArray[Any]:
    """Return the entries of `counts` for the rows that `selection` has kept of its batch."""
    indices = selection.row_indices
    return counts[: selection.row_count] if indices is None else gather_entries(counts, indices)


def clear_sparse_columns(segment: Segment, batch: Batch) -> Batch:
    """Return `batch` with the default value in each sparse column, as the merged rows have it."""
    names = segment.fill_columns.keys() & batch.columns
    columns = {name: repeat_row(segment.fill_columns[name], batch.row_count) for name in names}
    return replace(batch, columns={**batch.columns, **columns}, masks={})


def has_sparse_response(segment: Segment, roles: Roles) -> bool:
    """Return whether the response must be zero in the valid rows outside the sparse table."""
    return roles.response is not None and _is_zero_by_default(segment, roles.response.expression)


def _is_zero_by_default(segment: Segment, expression: Expression) -> bool:
    """As a closure it would be a reference cycle, which keeps `segment` after its removal."""
    if expression.operator == "column":
        return segment.roles.get(str(expression.constants[0])) == "sparse"
    are_zero = (_is_zero_by_default(segment, item) for item in expression.arguments)
    if combine := {"add": all, "multiply": any}.get(expression.operator):
        return combine(are_zero)
    return expression.operator == "divide" and next(are_zero)


def find_required_names(segment: Segment, roles: Roles) -> list[str]:
    """Return sparse columns such that `roles` read no row with the default value in all of them."""
    key = (
        "required names",
        compute_key(roles.where, roles.multipliers, roles.exposure, roles.column_types),
    )
    return load_derived(segment, key, partial(_find_required_names, segment, roles))


def _find_required_names(segment: Segment, roles: Roles) -> list[str]:
    for requirement in iterate_requirements(roles):
        names = list_columns(requirement)
        if names and list_role_names(segment, names, *SPARSE_ROLES) == names:
            columns = {name: segment.fill_columns[name] for name in names}
            plan = ColumnPlan(Roles(column_types=roles.column_types), [requirement])
            selection = Selection(Batch("", 0, 1, columns, segment.column_names), plan)
            value = selection.evaluate_input(Input("", requirement))
            if value and not selection.errors and is_zero(value):
                return names
    return []


def iterate_sparse_rows(
    selection: SegmentSelection,
    required_names: Sequence[str],
    column_names: Sequence[str],
    check_interrupt: Callable[[], None],
    merges_blocks: bool = True,
) -> Iterator[Batch]:
    """Yield the selected rows in which one of `required_names` has no default value.

    Without `merges_blocks`, each batch has the id of its block. Its `start` is arbitrary.
    """
    segment, is_selected = selection.segment, selection.is_selected
    key = "required", hash_mask(is_selected), tuple(required_names)
    groups = load_derived(segment, key, partial(_group_rows, selection, required_names))
    for index, rows in enumerate(groups):
        check_interrupt()
        columns = {
            name: load_derived(
                segment, (key, index, name), partial(gather_sparse_column, segment, rows, name)
            )
            for name in column_names
            if name in segment.roles
        }
        block_id, row_count = f"{MERGED_ID_PREFIX}{segment.sources[0]} {key}", sum(map(len, rows))
        batch = Batch(block_id, index * 2**32, row_count, columns, segment.column_names)
        yield from [batch] if merges_blocks else _split_by_source(segment, rows, batch)


def _group_rows(selection: SegmentSelection, names: Sequence[str]) -> list[list[RowIndices]]:
    """Return for each batch its row indices in each chunk, since a chunk may have few of them."""
    chunks, groups, row_count = selection.segment.sparse_chunks, [], _BATCH_ROW_COUNT
    for index, chunk in enumerate(chunks):
        if len(rows := find_sparse_rows(chunk, selection.is_selected, names)):
            size = len(rows) if len(rows) <= _MAXIMUM_JOINED_ROW_COUNT else _BATCH_ROW_COUNT
            if (row_count := row_count + size) > _BATCH_ROW_COUNT:
                groups.append([rows[:0]] * len(chunks))
                row_count = size
            groups[-1][index] = rows
    return groups


def _split_by_source(segment: Segment, rows: Sequence[RowIndices], batch: Batch) -> Iterator[Batch]:
    pairs = zip(segment.sparse_chunks, rows, strict=True)
    sources = np.concatenate([chunk.source_indices[indices] for chunk, indices in pairs])
    starts = np.flatnonzero(sources[1:] != sources[:-1]) + 1
    for start, stop in pairwise([0, *starts.tolist(), batch.row_count]):
        columns = {name: slice_column(x, start, stop) for name, x in batch.columns.items()}
        block_id = segment.sources[sources[start]][0]
        yield Batch(block_id, batch.start + start, stop - start, columns, batch.column_names)


@dataclass(frozen=True)
class RequiredRows:
    """The rows of `selections` that a model may read, and then all of `other_rows`."""

    selections: Sequence[tuple[SegmentSelection, Sequence[str]]]  # with their required names
    other_rows: RowSource
    key: Hashable  # equal only for equal batches

    @property  # a `cached_property` would hold a lock of its class while the task is paused
    def row_count(self) -> int:
        return sum(x.row_count for x in self._iterate_rows([], True)) + self.other_rows.row_count

    def iterate_batches(self, column_names: Sequence[str], merges_blocks: bool) -> Iterator[Batch]:
        yield from self._iterate_rows(column_names, merges_blocks)
        if self.other_rows.row_count:
            yield from self.other_rows.iterate_batches(column_names, merges_blocks)

    def check_interrupt(self) -> None:
        self.other_rows.check_interrupt()

    def _iterate_rows(self, column_names: Sequence[str], merges_blocks: bool) -> Iterator[Batch]:
        for selection, required_names in self.selections:
            yield from iterate_sparse_rows(
                selection, required_names, column_names, self.check_interrupt, merges_blocks
            )


def find_required_rows(
    source: RowSource, roles: Roles, column_names: Sequence[str]
) -> RequiredRows | None:
    """Return the rows of `source` that `roles` may read, or None if no sparse table helps."""
    if not list_required_names(roles):
        return None

    def can_use(item: SegmentSelection) -> bool:
        segment = item.segment
        return has_columns(segment, column_names) and bool(find_required_names(segment, roles))

    selections, others = split_rows(source, can_use)
    pairs = [(item, find_required_names(item.segment, roles)) for item in selections]
    key = tuple((item.segment_id, hash_mask(item.is_selected), *names) for item, names in pairs)
    return RequiredRows(pairs, others, key) if pairs else None
