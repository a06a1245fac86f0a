"""Passes that read a segment as ordinary batches, in which each row stands for several."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.expressions.nodes import list_columns
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder, slice_batch
from fewround.model.design.selection import (
    ColumnPlan,
    Selection,
    create_selection_roles,
    restrict_column_types,
)
from fewround.passes.contract import DesignRequest, SegmentSelection
from fewround.passes.entry_conditions import apply_entry_conditions
from fewround.passes.segment_hints import create_design_hints, list_expressions
from fewround.passes.shared_cache import compute_key
from fewround.passes.sparse_rows import (
    clear_sparse_columns,
    has_columns,
    iterate_sparse_rows,
    list_role_names,
    select_counts,
)
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import Aggregate, FloatArray, Result, merge_aggregates, pack_result
from fewround.protocol.rows import Batch
from fewround.segments.derived import hash_mask, load_derived, load_slot_derived
from fewround.segments.format import SPARSE_ROLES, Segment, SegmentHints
from fewround.segments.reader import iterate_entry_rows

CountedBatch = tuple[Batch, FloatArray]
_Counts = TypeVar("_Counts", NDArray[Any], NDArray[Any] | None)


def has_sparse_input(segment: Segment, design: Design) -> bool:
    """Return whether an input other than the response reads a sparse column."""
    names = ColumnPlan(replace(design.roles, response=None), list_expressions(design)).names
    return bool(list_role_names(segment, names, *SPARSE_ROLES))


def iterate_encoded_rows(
    design: Design, batches: Iterable[tuple[Batch, _Counts]], checks_values: bool = False
) -> Iterator[tuple[Batch, EncodedBatch, _Counts]]:
    """Yield each slice of `batches` that has selected rows, those rows, and their counts."""
    encoder = Encoder(design, checks_values)
    plan = ColumnPlan(create_selection_roles(design.roles), ())
    for batch, counts in batches:
        for part in slice_batch(batch, encoder.row_limit):
            if (rows := encoder.encode_valid_batch(part)).row_count:
                selected = counts
                if counts is not None:
                    selected = counts[part.start - batch.start :][: part.row_count]
                    if rows.row_count < part.row_count:
                        selected = select_counts(selected, Selection(part, plan, False))
                yield part, rows, selected


class MergedRowsRequest(DesignRequest[Result], frozen=True):
    """A pass that does not depend on the estimate or the family, so a segment keeps its result.

    It must add up: the claims that the merged rows lack are added to them as differences.
    """

    def add_counted_batch(
        self, result: Result, batch: EncodedBatch, counts: FloatArray | None
    ) -> None:
        """Add each row `counts` times, or once if that is None. A count may be negative."""
        raise NotImplementedError

    def is_complete(self, result: Result) -> bool:
        """Return whether no further row would change `result`."""
        return False

    def add_batch(self, result: Result, batch: EncodedBatch) -> None:
        self.add_counted_batch(result, batch, None)

    def compute_key(self) -> bytes:
        """Return a digest of all that the result depends on, apart from the rows."""
        design = self.design
        types = design.roles.column_types
        roles = restrict_column_types(design.roles)
        names = list_columns(*list_expressions(design))
        return compute_key(
            replace(self, design=None),
            [replace(item, name="") for item in design.variables],
            [replace(item, name="", reference_index=0) for item in design.factors],
            [item for item in types if item[0] in names],
            roles,
            list_zone_rules(design.roles),
        )

    def get_segment_hints(self) -> SegmentHints | None:
        return create_design_hints(self.design)

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        segment = selection.segment
        has_inputs = has_columns(segment, self.list_columns())
        return has_inputs and not has_sparse_input(segment, self.design)

    def read_segments(
        self, selections: Sequence[SegmentSelection], check_interrupt: Callable[[], None]
    ) -> Aggregate:
        aggregates = []
        for selection in selections:
            segment, request, roles = selection.segment, self, self.design.roles
            names = [name for name in self.list_columns() if name in segment.roles]
            sparse_names = list_role_names(segment, names, *SPARSE_ROLES)
            if sparse_names and roles.response and roles.response.expression.operator == "column":
                # The merged rows then have no response, and the models of all perils share them.
                design = replace(self.design, roles=replace(roles, response=None))
                request = replace(self, design=design)
            key = request.compute_key(), hash_mask(selection.is_selected)
            compute = partial(request._sum_merged_rows, selection, check_interrupt)
            has_sparse_role = list_role_names(segment, request.list_columns(), *SPARSE_ROLES)
            load = load_derived if has_sparse_role else load_slot_derived
            aggregates.append(load(segment, key, compute))
            for batch in iterate_sparse_rows(selection, sparse_names, names, check_interrupt):
                ones, defaults = np.ones(batch.row_count), clear_sparse_columns(segment, batch)
                batches = [(batch, ones), (defaults, -ones)]
                # The copies of an invalid cleared row can differ, as the placeholders of a null do.
                aggregates.append(self._sum_batches(batches, check_interrupt, checks_values=True))
        return merge_aggregates(aggregates)

    def _sum_merged_rows(
        self, selection: SegmentSelection, check_interrupt: Callable[[], None]
    ) -> Aggregate:
        is_entry_selected, roles = apply_entry_conditions(selection, self.design.roles)
        request = replace(self, design=replace(self.design, roles=roles))
        names = [name for name in request.list_columns() if name in selection.segment.roles]
        batches = iterate_entry_rows(selection.segment, is_entry_selected, names)
        return request._sum_batches(batches, check_interrupt)

    def _sum_batches(
        self,
        batches: Iterable[CountedBatch],
        check_interrupt: Callable[[], None],
        checks_values: bool = False,
    ) -> Aggregate:
        result = self.create_result()
        for _, rows, counts in iterate_encoded_rows(self.design, batches, checks_values):
            check_interrupt()
            self.add_counted_batch(result, rows, counts)
            if self.is_complete(result):
                break
        return pack_result(result)
