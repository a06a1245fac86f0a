"""The result of a `LevelsRequest` as one entry for each input, which other formulas can reuse."""

from collections.abc import Sequence
from dataclasses import replace

from msgspec import structs

from fewround.expressions.nodes import list_columns
from fewround.model.design.column_types import list_column_types
from fewround.model.design.selection import ColumnPlan, restrict_column_types
from fewround.model.families.families import get_family
from fewround.passes.binding.levels import InputSummary, LevelsRequest, LevelsResult
from fewround.passes.shared_cache import compute_key
from fewround.passes.zone_rules import list_zone_rules


def list_entry_keys(request: LevelsRequest, *scope: object) -> list[bytes]:
    """Return the key of the roles, then that of each query. Only errors have a query's name."""
    assert request.specification is not None
    family = get_family(request.specification)
    rules = list_zone_rules(request.roles)
    roles = restrict_column_types(request.roles)
    key = compute_key(*scope, roles, family.name, family.parameter, rules)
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


def _create_entry(
    result: LevelsResult, summaries: tuple[InputSummary, ...], names: Sequence[str]
) -> LevelsResult:
    return replace(
        result,
        summaries=summaries,
        present_columns=result.present_columns.intersection(names),
        absent_columns=result.absent_columns.intersection(names),
    )
