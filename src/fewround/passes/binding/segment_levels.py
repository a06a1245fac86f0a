"""The validation and the summaries of inputs, from a segment's statistics where they suffice.

Any other input is evaluated on the merged rows of its own columns. After an error, the worker
reads the files instead, so a refusal does not depend on segments. See journal/segment-pilot.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec import structs

from fewround.columns.operations import select_rows
from fewround.errors import RefusalError
from fewround.expressions.monotonicity import is_monotonic
from fewround.expressions.nodes import list_columns, resolve_alternatives
from fewround.model.design.column_types import list_column_types
from fewround.model.design.design import Input, Roles
from fewround.model.design.encoding import check_data_errors
from fewround.model.design.selection import ColumnPlan, create_selection_roles
from fewround.passes.binding.level_entries import join_entries, list_entry_keys, split_result
from fewround.passes.binding.levels import (
    InputQuery,
    LevelsRequest,
    LevelsResult,
    RowTotals,
    resolve_roles,
)
from fewround.passes.contract import SegmentSelection
from fewround.passes.entry_conditions import apply_entry_conditions
from fewround.passes.magnitudes import MINIMUM_SCALE_VALUE_COUNT
from fewround.passes.segment_hints import create_hints
from fewround.passes.shared_cache import compute_key
from fewround.passes.sparse_rows import (
    clear_sparse_columns,
    find_required_names,
    has_columns,
    iterate_sparse_rows,
    list_role_names,
)
from fewround.passes.zone_rules import list_zone_rules
from fewround.properties import cached_property
from fewround.protocol.aggregate import (
    Aggregate,
    FloatArray,
    merge_aggregates,
    pack_result,
)
from fewround.protocol.rows import Batch
from fewround.segments.codes import repeat_row
from fewround.segments.derived import hash_mask, load_derived, load_slot_columns
from fewround.segments.format import SPARSE_ROLES, SegmentHints
from fewround.segments.reader import iterate_entry_rows
from fewround.segments.sampling import sample_uniformly
from fewround.segments.statistics import Mask, list_key_values


class SegmentLevelsRequest(LevelsRequest, frozen=True):
    """A recomputation sends the base class instead, which reads only files."""

    def get_selecting_roles(self) -> Roles:
        return self.roles

    def get_segment_hints(self) -> SegmentHints | None:
        factors = [x.input.expression for x in self.queries if x.kind == "factor"]
        numbers = [x.input.expression for x in self.queries if x.kind in ("inferred", "number")]
        return create_hints(self.roles, factors, numbers)

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        """Only the response may read sparse columns, unless the model reads only their rows."""
        segment = selection.segment
        if not has_columns(segment, self.list_columns()):
            return False
        expressions = [query.input.expression for query in self.queries]
        names = ColumnPlan(structs.replace(self.roles, response=None), expressions).names
        has_sparse_input = bool(list_role_names(segment, names, *SPARSE_ROLES))
        return not has_sparse_input or bool(find_required_names(segment, self.roles))

    def read_segments(
        self, selections: Sequence[SegmentSelection], check_interrupt: Callable[[], None]
    ) -> Aggregate:
        binders = (_SegmentBinder(self, selection, check_interrupt) for selection in selections)
        return merge_aggregates([pack_result(binder.summarize_rows()) for binder in binders])


@dataclass
class _SegmentBinder:
    """Each method raises `RefusalError` if the rows may have an error."""

    request: LevelsRequest
    selection: SegmentSelection
    check_interrupt: Callable[[], None]

    def __post_init__(self) -> None:
        self._segment = self.selection.segment
        self._has_entry = self._segment.select_entries(self.selection.is_selected)

    def summarize_rows(self) -> LevelsResult:
        if names := find_required_names(self._segment, self.request.roles):
            return self._summarize_required_rows(names)
        # The summaries do not depend on the response, so the models of all perils share them.
        inputs = structs.replace(self.request, roles=create_selection_roles(self.request.roles))
        keys, mask = list_entry_keys(inputs)[1:], hash_mask(self.selection.is_selected)
        key = list_entry_keys(self.request)[0], mask
        roles_entry = load_derived(self._segment, key, self._summarize_roles)
        assert not list_role_names(self._segment, inputs.list_columns(), *SPARSE_ROLES)
        queries = dict(zip(keys, self.request.queries, strict=True))

        def compute_entries(missing_keys: list[bytes]) -> list[LevelsResult]:
            missing = [queries[item] for item in missing_keys]
            return self._summarize_queries(missing, roles_entry.selected_row_count)

        entries = load_slot_columns(self._segment, mask, list(queries), compute_entries)
        return join_entries([roles_entry, *map(entries.__getitem__, keys)])

    def _summarize_required_rows(self, required_names: Sequence[str]) -> LevelsResult:
        """The other rows are excluded or have no weight, but their conditions must be valid."""
        request, names = self.request, self.request.list_columns()
        result = request.summarize_batches(
            iterate_sparse_rows(self.selection, required_names, names, self.check_interrupt)
        )
        check_data_errors(result.errors)
        other_count = (
            self.selection.row_count - result.selected_row_count - result.excluded_row_count
        )
        if request.roles.where:
            names = list_columns(request.roles.where.expression)
            result.excluded_row_count += other_count
        else:
            result.selected_row_count += other_count
        if other_count:
            others = request.summarize_batches([self._list_values(names, self._has_entry)])
            check_data_errors(others.errors)
            result.present_columns |= others.present_columns
            result.absent_columns |= others.absent_columns
        return result

    def _summarize_roles(self) -> LevelsResult:
        """The merged rows have a response of zero, and the sparse table has all others."""
        request = structs.replace(self.request, queries=())
        result = self._read_merged_rows(
            structs.replace(request, roles=self._reduced_roles), self._has_entry
        )
        names = request.list_columns()
        if sparse_names := list_role_names(self._segment, names, *SPARSE_ROLES):
            arguments = self.selection, sparse_names, names, self.check_interrupt
            events = request.summarize_batches(iterate_sparse_rows(*arguments))
            check_data_errors(events.errors)
            totals, defaults = result.totals, RowTotals()
            if totals.response_total:  # as for I(claims + 1)
                batches = iterate_sparse_rows(*arguments)
                cleared = (clear_sparse_columns(self._segment, batch) for batch in batches)
                defaults = request.summarize_batches(cleared).totals
            totals.response_total += events.totals.response_total - defaults.response_total
            totals.saturated_log_likelihood += (
                events.totals.saturated_log_likelihood - defaults.saturated_log_likelihood
            )
        if result.selected_row_count:
            self._add_columns(result, names)
        return result

    def _summarize_queries(
        self, queries: Sequence[InputQuery], selected_row_count: int
    ) -> list[LevelsResult]:
        """Those that need the merged rows share a pass, unless other entry columns divide them."""
        (is_read, roles), entries = self._conditions, dict[int, LevelsResult]()

        def add_entries(indices: list[int], result: LevelsResult | None) -> None:
            members = tuple(queries[index] for index in indices)
            request = structs.replace(self.request, roles=roles, queries=members)
            if not result:
                read_rows = partial(self._read_merged_rows, request, is_read)
                result = read_rows() if is_read.any() else request.create_result()
            if selected_row_count:  # also if all of them have a zero multiplier
                self._add_columns(result, list_columns(*(x.input.expression for x in members)))
            entries.update(zip(indices, split_result(request, result)[1:], strict=True))

        groups = defaultdict[tuple[str, ...], list[int]](list)  # by their entry columns
        has_statistics = is_read.any() and not (roles.where or roles.multipliers)
        for index, query in enumerate(queries):
            if query.kind == "magnitude":
                add_entries([index], self._sample_magnitudes(query))
            elif has_statistics and (result := self._summarize_values(query, is_read)):
                add_entries([index], result)
            else:
                names = list_columns(query.input.expression)
                groups[tuple(list_role_names(self._segment, names, "entry"))].append(index)
        for indices in groups.values():
            add_entries(indices, None)
        return [entries[index] for index in range(len(queries))]

    def _summarize_values(self, query: InputQuery, is_entry_selected: Mask) -> LevelsResult | None:
        """Return the summary of `query` in the selected entries, or None if it needs their rows."""
        expression = resolve_alternatives(query.input.expression, self._segment.column_names)
        names = list_columns(expression)
        keys = list_role_names(self._segment, names, "key")
        if keys and len(names) > 1:
            return None
        values = list_key_values(self._segment, is_entry_selected) if keys else {}
        is_complete = all(values[name].is_complete for name in keys)
        if not is_complete and (query.kind == "factor" or not is_monotonic(expression)):
            return None
        roles = Roles(column_types=self.request.roles.column_types)
        request = structs.replace(self.request, roles=roles, queries=(query,))
        all_names = request.list_columns()
        result = request.summarize_batches([self._list_values(all_names, is_entry_selected)])
        check_data_errors(result.errors)
        if not (summary := result.summaries[0]).extremes:  # a number may have the logical type text
            return result if is_complete else None
        if (sample := sample_uniformly(self._segment, is_entry_selected, names)) is None:
            return None
        (sampled,) = request.summarize_merged_batches([sample]).summaries
        weight = self._segment.entries.row_counts[is_entry_selected].sum() / sample.intervals.sum()
        summary.total, summary.square_total = weight * sampled.total, weight * sampled.square_total
        return result

    def _sample_magnitudes(self, query: InputQuery) -> LevelsResult:
        is_read, roles = self._conditions
        request = structs.replace(self.request, roles=roles, queries=(query,))
        names = [name for name in request.list_columns() if name in self._segment.roles]
        sample = sample_uniformly(self._segment, is_read, names) if is_read.any() else None
        result = request.summarize_merged_batches([sample] if sample else [])
        if result.summaries[0].magnitudes.sample_count >= MINIMUM_SCALE_VALUE_COUNT:
            return result
        # The selected values are rare, unless the column has none with a unit, as text has none.
        values = structs.replace(request, roles=Roles(column_types=roles.column_types))
        batches = [self._list_values(values.list_columns(), is_read)] if is_read.any() else []
        has_unit = values.summarize_batches(batches).summaries[0].magnitudes.sample_count
        return self._read_merged_rows(request, is_read) if has_unit else result

    def _compute_minimum(self, item: Input) -> float:
        """Return a lower bound on `item` in the selected rows, or -inf if it may be invalid."""
        with suppress(RefusalError):  # `where` may exclude the invalid rows
            if result := self._summarize_values(InputQuery(item, "number"), self._has_entry):
                return result.summaries[0].extremes.minimum
        return -np.inf

    @cached_property
    def _reduced_roles(self) -> Roles:
        """The roles without each exposure, offset and multiplier that is valid in every row."""
        roles = resolve_roles(self.request.roles, self._segment.column_names)

        def keep_input(item: Input | None, limit: float = 0.0) -> Input | None:
            if item is None:
                return None
            types, mask = list_column_types(roles, item.expression), hash_mask(self._has_entry)
            key = "minimum", compute_key(item.expression, types, list_zone_rules(roles)), mask
            minimum = load_derived(self._segment, key, partial(self._compute_minimum, item))
            return None if minimum > limit else item

        return structs.replace(
            roles,
            exposure=keep_input(roles.exposure),
            offset=keep_input(roles.offset, -np.inf),
            multipliers=tuple(filter(None, map(keep_input, roles.multipliers))),
        )

    @cached_property
    def _conditions(self) -> tuple[Mask, Roles]:
        return apply_entry_conditions(self.selection, create_selection_roles(self._reduced_roles))

    def _add_columns(self, result: LevelsResult, names: Sequence[str]) -> None:
        result.present_columns.update(set(names).intersection(self._segment.column_names))
        result.absent_columns.update(set(names).difference(self._segment.column_names))

    def _read_merged_rows(self, request: LevelsRequest, is_entry_selected: Mask) -> LevelsResult:
        names = [name for name in request.list_columns() if name in self._segment.roles]
        if list_role_names(self._segment, names, "key"):
            batches = iterate_entry_rows(self._segment, is_entry_selected, names)
        else:
            counts = self._segment.entries.row_counts[is_entry_selected].astype(np.float64)
            batches = iter([(self._list_values(names, is_entry_selected), counts)])

        def iterate_batches() -> Iterator[tuple[Batch, FloatArray]]:
            for item in batches:
                self.check_interrupt()
                yield item

        result = request.summarize_merged_batches(iterate_batches())
        check_data_errors(result.errors)
        return result

    def _list_values(self, names: Sequence[str], is_entry_selected: Mask) -> Batch:
        """Return a row for each selected entry, with the default values of the sparse columns.

        With key columns, those rows and each key column's values are repeated to a common length.
        """
        segment, entries = self._segment, np.flatnonzero(is_entry_selected)
        keys = list_role_names(segment, names, "key")
        values = list_key_values(segment, is_entry_selected) if keys else {}
        rows = np.arange(max([len(entries), *(len(values[x].column.values) for x in keys)]))
        columns = {
            name: select_rows(values[name].column, rows % len(values[name].column.values))
            for name in keys
        }
        for name in list_role_names(segment, names, "entry"):
            columns[name] = select_rows(segment.entries.columns[name], entries[rows % len(entries)])
        for name in list_role_names(segment, names, *SPARSE_ROLES):
            columns[name] = repeat_row(segment.fill_columns[name], len(rows))
        return Batch("", 0, len(rows), columns, segment.column_names)
