"""The check that a severity model saw no evaluated claim that the frequency model left out."""

from functools import partial, reduce

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column, create_constant, list_columns
from fewround.model.design.design import Input, Roles
from fewround.model.design.type_conflicts import find_hash_conflicts
from fewround.programs.review.row_queries import count_true_rows, create_call, find_ranges
from fewround.protocol.exchange import Steps
from fewround.protocol.results import FRAME_BLOCK_ID
from fewround.protocol.rows import UTC_ZONE

_TRUE = create_constant(True)


def check_rows_are_unseen(
    frequency: Roles,
    severity: Roles,
    selection: Roles,
    count: Input,
    severity_block_ids: frozenset[str],
) -> Steps[None]:
    """Refuse a `selection` that `frequency` was not fitted to, if `severity` may have its claims.

    A conjunct that the rows cannot decide is taken to hold for `severity`, and not for `frequency`,
    unless both have it.
    """
    conjuncts = _list_conjuncts(severity.where.expression) if severity.where else []
    conflicts = yield from _find_differing_hashes(frequency, severity, selection, conjuncts)
    conjuncts = [
        x for x in conjuncts if not conflicts & find_hash_conflicts(frequency, severity, [x])
    ]
    if severity_block_ids and (
        yield from _may_select_claims(conjuncts, selection, count, severity_block_ids)
    ):
        check_hash_conflicts(conflicts)
        source = "frame" if FRAME_BLOCK_ID in severity_block_ids else "snapshot"
        message = (
            "The severity model's data may have evaluated rows that the frequency model's lack,"
            " and its `where` and `holdout` do not exclude their claims, so the figures could be"
            f" too good. Fit both models to one {source} and select the claims with `where`, or"
            " give the severity model a `where` or `holdout` that excludes the evaluated rows."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    if frequency.where is None:
        return
    own_conjuncts = [x for x in _list_conjuncts(frequency.where.expression) if x not in conjuncts]
    if not own_conjuncts:
        return
    (is_fitted,) = yield from find_ranges(selection, _create_indicator(*own_conjuncts))
    if is_fitted and is_fitted.maximum:
        return
    if (yield from _may_select_claims(conjuncts, selection, count)):
        check_hash_conflicts(conflicts)
        names = ", ".join(list_columns(*own_conjuncts))
        message = (
            f"The frequency model {'was not' if is_fitted else 'may not have been'} fitted to the"
            " evaluated rows, but the severity model's `where` and `holdout` do not exclude their"
            " claims, so the figures would be too good. Fit the severity model only to rows with"
            f" {frequency.where.name}{'' if is_fitted else f', or evaluate rows with {names}'}."
        )
        raise RefusalError("invalid_model", message, ["severity"])


def check_hash_conflicts(names: set[str]) -> None:
    if names:
        message = (
            f"The two models read column {min(names)!r} with different types, so hash() can give"
            " them different values. Fit both with one type of it."
        )
        raise RefusalError("invalid_model", message, sorted(names))


def _find_differing_hashes(
    frequency: Roles, severity: Roles, selection: Roles, conjuncts: list[Expression]
) -> Steps[set[str]]:
    """Return `find_hash_conflicts`, without timestamps that are the midnights of hashed dates."""
    names = find_hash_conflicts(frequency, severity, conjuncts)
    types, severity_types = dict(selection.column_types), dict(severity.column_types)
    for name in sorted(names):
        kinds = types[name].kind, severity_types[name].kind
        if kinds == ("timestamp", "date") and types[name].time_zone in (None, UTC_ZONE):
            date_types = tuple((types | {name: severity_types[name]}).items())
            is_present = create_call("not", create_call("isnull", create_column(name)))
            row_counts = yield from count_true_rows(selection, is_present)
            dates = replace(selection, column_types=date_types)  # only midnights convert
            if row_counts == (yield from count_true_rows(dates, is_present)):
                names.remove(name)
    return names


def _may_select_claims(
    conjuncts: list[Expression],
    selection: Roles,
    count: Input,
    block_ids: frozenset[str] | None = None,
) -> Steps[bool]:
    """Return whether `selection` has a claim that none of `conjuncts` is known to exclude."""
    ranges = yield from find_ranges(selection, *map(_create_indicator, conjuncts))
    decided = (x for x, extremes in zip(conjuncts, ranges, strict=True) if extremes)
    has_claim = create_call("greater", count.expression, 0)
    is_excluded = create_call("equal", _create_indicator(*decided), 0)
    claim_count, excluded_count = yield from count_true_rows(
        selection, has_claim, create_call("and", has_claim, is_excluded), block_ids=block_ids
    )
    return claim_count > excluded_count


def _list_conjuncts(condition: Expression) -> list[Expression]:
    if condition.operator != "and":
        return [condition]
    return [x for argument in condition.arguments for x in _list_conjuncts(argument)]


def _create_indicator(*conjuncts: Expression) -> Expression:
    condition = reduce(partial(create_call, "and"), conjuncts, _TRUE)
    return create_call("where", create_call("fillna", condition, False), 1, 0)
