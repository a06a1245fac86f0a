"""The check of whether the two models of a pure premium were fitted to the evaluated rows."""

from collections.abc import Iterable

from fewround.errors import RefusalError
from fewround.expressions.conditions import are_disjoint, split_conjunction
from fewround.expressions.nodes import Expression, list_columns
from fewround.model.design.design import Input, Roles
from fewround.model.design.type_conflicts import (
    find_conflicting_columns,
    find_declaration_conflicts,
    find_hash_conflicts,
)
from fewround.programs.review.row_queries import (
    create_claim_test,
    create_indicator,
    find_ranges,
    sum_expressions,
)
from fewround.protocol.exchange import Steps
from fewround.protocol.saved_fits import DataIdentity

_FRAME_KINDS = ("numeric", "positive")  # of the `frame_digests` that also cover unread columns


def is_same_data(first: DataIdentity, second: DataIdentity, amount: Input) -> bool:
    """Return whether both are one snapshot or one frame.

    Two frames count as one if both have the columns of `amount`, and no common column differs.
    """
    own, other = first.frame_digests, second.frame_digests
    amount_keys = {
        f"{kind}:{name}" for kind in _FRAME_KINDS for name in list_columns(amount.expression)
    }
    return (
        (first.dataset, first.snapshot) == (second.dataset, second.snapshot)
        and bool(own) == bool(other)
        and amount_keys & own.keys() == amount_keys & other.keys()
        and all(own[key] == other[key] for key in own.keys() & other.keys())
    )


def refuse_different_data(frequency: DataIdentity) -> RefusalError:
    message = (
        "The two models were fitted to different data, so fewround cannot check that the"
        " severity model saw none of the evaluated claims. Fit both to one"
        f" {'frame' if frequency.frame_digests else 'snapshot'} and select the claims with `where`,"
        " or accept an unverified result with --allow-different-data (allow_different_data=True)."
    )
    return RefusalError("invalid_model", message, ["severity"])


def check_holdout(frequency: Roles, severity: Roles, selection: Roles, count: Input) -> Steps[bool]:
    """Return whether `frequency` excludes each row of `selection`, and `severity` each claim.

    Both are roles of fits to the same data. It is refused if only `frequency` excludes them. A
    conjunct that the rows cannot decide is taken to hold for `severity`, and not for `frequency`,
    unless both have it.
    """
    fitted, seen, selected = (
        split_conjunction(roles.where.expression) if roles.where else []
        for roles in (frequency, severity, selection)
    )
    if frequency.where is None or set(selected).issuperset(fitted):
        return False
    _check_condition_types(frequency, severity, seen)
    if are_disjoint(fitted, selected) and are_disjoint(seen, selected):
        return True
    conjuncts = list(dict.fromkeys([*fitted, *seen]))
    ranges = yield from find_ranges(selection, *map(create_indicator, conjuncts))
    decided = {item for item, extremes in zip(conjuncts, ranges, strict=True) if extremes}
    fitted_row_count, seen_row_count = yield from sum_expressions(
        selection,
        create_indicator(*(item for item in fitted if item in decided)),
        create_indicator(create_claim_test(count), *(item for item in seen if item in decided)),
    )
    undecided = [item for item in fitted if item not in decided and item not in seen]
    if seen_row_count and (undecided or not fitted_row_count):
        remedy = f", or evaluate rows with {', '.join(list_columns(*undecided))}"
        message = (
            f"The frequency model {'may not have been' if undecided else 'was not'} fitted to the"
            " evaluated rows, but the severity model's `where` and `holdout` do not exclude their"
            " claims, so the figures would be too good. Fit the severity model only to rows with"
            f" {frequency.where.name}{remedy if undecided else ''}."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    return not (fitted_row_count or seen_row_count)


def _check_condition_types(frequency: Roles, severity: Roles, conjuncts: list[Expression]) -> None:
    """Refuse `conjuncts` of `severity` that select other rows with the types of `frequency`."""
    check_hashed_types(frequency, severity, conjuncts)
    conflicts = find_conflicting_columns(frequency, severity)
    conflicts |= find_declaration_conflicts(frequency, severity)
    if names := sorted(conflicts.intersection(list_columns(*conjuncts))):
        message = (
            f"The two models read column {names[0]!r} with different types, so one `where` or"
            " `holdout` can select different rows for them. Fit both with one type of it."
        )
        raise RefusalError("invalid_model", message, names)


def check_hashed_types(
    frequency: Roles, severity: Roles, expressions: Iterable[Expression]
) -> None:
    """Refuse a column that one of `expressions` hashes, and that has two types in the models."""
    if names := sorted(find_hash_conflicts(frequency, severity, expressions)):
        message = (
            f"The two models read column {names[0]!r} with different types, so hash() can give"
            " them different values. Fit both with one type of it."
        )
        raise RefusalError("invalid_model", message, names)
