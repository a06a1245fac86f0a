"""The result of a `LevelsRequest` as one entry for each input, which other formulas can reuse."""

from collections.abc import Sequence
from dataclasses import replace

from msgspec import structs

from fewround.expressions.nodes import list_columns
from fewround.limits import MAXIMUM_LEVEL_COUNT
from fewround.model.design.column_types import list_column_types
from fewround.model.design.design import Design
from fewround.model.design.selection import ColumnPlan, restrict_column_types
from fewround.model.families.families import get_family
from fewround.passes.binding.levels import InputSummary, LevelsRequest, LevelsResult, resolve_roles
from fewround.passes.pilot.stored_sample import (
    StoredPart,
    ThinnedPart,
    choose_tail_weight,
    iterate_parts,
)
from fewround.passes.shared_cache import compute_key
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result, unpack_result
from fewround.protocol.rows import RowSource
from fewround.storage.disk_cache import DiskCache

_MAXIMUM_ENTRY_COUNT = 256  # of one part


def list_entry_keys(request: LevelsRequest, *scope: object) -> list[bytes]:
    """Return the key of the roles, then that of each query. Only errors have a query's name."""
    assert request.specification is not None
    family = get_family(request.specification)
    key = compute_key(*scope, restrict_column_types(request.roles), family.name, family.parameter)
    queries = (structs.replace(x, input=structs.replace(x.input, name="")) for x in request.queries)
    return [
        key,
        *(
            compute_key(key, x, list_column_types(request.roles, x.input.expression))
            for x in queries
        ),
    ]


def split_result(request: LevelsRequest, result: LevelsResult) -> list[LevelsResult]:
    """Return the entry of each key. `result` must have no error, which may hide any summary."""
    entries = [_create_entry(result, (), ColumnPlan(request.roles, []).names)]
    for query, summary in zip(request.queries, result.summaries, strict=True):
        entries.append(_create_entry(result, (summary,), list_columns(query.input.expression)))
    return entries


def join_entries(entries: Sequence[LevelsResult]) -> LevelsResult:
    return replace(
        entries[0],
        summaries=tuple(summary for entry in entries for summary in entry.summaries),
        present_columns=set().union(*(entry.present_columns for entry in entries)),
        absent_columns=set().union(*(entry.absent_columns for entry in entries)),
    )


class StoredLevelsRequest(LevelsRequest, frozen=True):
    """A task that exceeds the column cache stores its statistics and thinned rows."""

    snapshot_row_count: int = 0  # set by `resume_program`

    def read_stored_result(self, source: RowSource, disk_cache: DiskCache) -> Aggregate | None:
        """Read only the inputs without a stored entry. Return None if the rows have an error."""
        keys, total = list_entry_keys(self), pack_result(self.create_result())
        for part in iterate_parts(source, disk_cache):
            if (result := _summarize_part(self, keys, part)) is None:
                return None
            total = merge_aggregates([total, pack_result(result)])
        summaries = unpack_result(total, self.create_result()).summaries
        return None if any(len(x.levels) > MAXIMUM_LEVEL_COUNT for x in summaries) else total


def _summarize_part(
    request: StoredLevelsRequest, keys: Sequence[bytes], part: StoredPart
) -> LevelsResult | None:
    """Columns that are read anyway are also thinned, so that the sample needs no other pass."""
    file_key = f"{(part.key + keys[0]).hex()} levels"
    part.start_read()
    stored = part.disk_cache.load_value(part.block_id, file_key, dict[bytes, LevelsResult]) or {}
    missing = {
        key: x for key, x in zip(keys[1:], request.queries, strict=True) if key not in stored
    }
    if missing or not stored:
        reduced = structs.replace(request, queries=tuple(missing.values()))
        names, thinned = reduced.list_columns(), _find_missing_rows(request, part)
        batches = list(part.rows.iterate_batches(thinned.names if thinned else names, True))
        result = reduced.create_result()
        with reduced.accumulate(result, part.rows.row_count) as add_batch:
            for batch in batches:
                add_batch(batch)
        if result.errors:
            return None
        stored.update(zip([keys[0], *missing], split_result(reduced, result), strict=True))
        kept = dict(list(stored.items())[-_MAXIMUM_ENTRY_COUNT:]) | {keys[0]: stored[keys[0]]}
        part.disk_cache.save_value(part.block_id, file_key, kept)
        if thinned:
            weight = choose_tail_weight(thinned.design, request.snapshot_row_count)
            thinned.save_rows(batches, weight)
    return join_entries([stored[key] for key in keys])


def _find_missing_rows(request: LevelsRequest, part: StoredPart) -> ThinnedPart | None:
    """Return the thinned rows of a model's validation, unless they have all of its columns."""
    assert request.specification is not None
    if request.roles.response is None:
        return None
    available = {name for x in part.rows.iterate_batches([], True) for name in x.column_names}
    design = Design(
        specification=request.specification,
        factors=(),
        variables=(),
        terms=(),
        parameter_names=(),
        roles=resolve_roles(request.roles, available),
    )
    thinned = ThinnedPart(part, design, available.intersection(request.list_columns()))
    return thinned if thinned.heads is None else None


def _create_entry(
    result: LevelsResult, summaries: tuple[InputSummary, ...], names: Sequence[str]
) -> LevelsResult:
    return replace(
        result,
        summaries=summaries,
        present_columns=result.present_columns.intersection(names),
        absent_columns=result.absent_columns.intersection(names),
    )
