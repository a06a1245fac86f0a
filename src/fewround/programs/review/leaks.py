"""The check of whether the two models of a pure premium were fitted to the evaluated rows."""

from collections.abc import Sequence

from fewround.errors import RefusalError
from fewround.expressions.conditions import are_disjoint, split_conjunction
from fewround.expressions.nodes import Expression, list_columns
from fewround.model.design.design import Input, Roles
from fewround.model.design.type_conflicts import (
    find_hashed_columns,
    has_conflict,
    pair_column_types,
)
from fewround.programs.review.row_queries import (
    create_claim_test,
    create_indicator,
    find_ranges,
    sum_expressions,
)
from fewround.protocol.exchange import Steps
from fewround.protocol.saved_fits import DataIdentity
from fewround.protocol.schema import format_type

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
    check_common_types(frequency, severity, seen, has_same_data=True)
    if are_disjoint(fitted, selected) and are_disjoint(seen, selected):
        return True
    if any((yield from sum_expressions(selection, create_indicator(*fitted)))):
        return False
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


def check_common_types(
    frequency: Roles,
    severity: Roles,
    expressions: Sequence[Expression],
    has_same_data: bool = False,
) -> None:
    """Refuse `expressions` of `severity` that have other values with the types of `frequency`.

    With `has_same_data`, any difference between declarations counts, such as a source zone.
    """
    names, hashed_names = list_columns(*expressions), find_hashed_columns(expressions)
    for name, own, other in pair_column_types(frequency, severity):
        is_redeclared = has_same_data and (own.is_declared or other.is_declared)
        is_retyped = "stored" not in (own.kind, other.kind) and (
            (name in hashed_names and own.kind != other.kind)
            or (is_redeclared and format_type(own) != format_type(other))
        )
        if name in names and (is_retyped or has_conflict(own, other)):
            message = (
                f"The two models read column {name!r} with different types, such as different time"
                " zones, scales or orders, so its values may differ. Fit both with one type of it."
            )
            raise RefusalError("invalid_model", message, [name])
