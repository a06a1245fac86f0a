"""The check that a severity model saw no evaluated claim that the frequency model left out."""

from collections.abc import Iterable

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, list_columns
from fewround.model.design.design import Input, Roles
from fewround.model.design.type_conflicts import find_hash_conflicts
from fewround.programs.review.row_queries import (
    create_claim_test,
    create_indicator,
    find_ranges,
    sum_expressions,
)
from fewround.protocol.exchange import Steps
from fewround.protocol.saved_fits import SavedFit

_FRAME_KINDS = ("numeric", "positive")  # of the `frame_digests` that also cover unread columns


def check_same_data(
    frequency: SavedFit, severity: SavedFit, amount: Input, allows_different: bool
) -> bool:
    """Return whether the fits have one snapshot or frame. If not, refuse unless that is allowed.

    Two frames count as one if both have the columns of `amount`, and no common column differs.
    """
    own, other = frequency.frame_digests, severity.frame_digests
    amount_keys = {
        f"{kind}:{name}" for kind in _FRAME_KINDS for name in list_columns(amount.expression)
    }
    is_same = (
        (frequency.dataset, frequency.snapshot) == (severity.dataset, severity.snapshot)
        and bool(own) == bool(other)
        and amount_keys & own.keys() == amount_keys & other.keys()
        and all(own[key] == other[key] for key in own.keys() & other.keys())
    )
    if not (is_same or allows_different):
        message = (
            "The two models were fitted to different data, so fewround cannot check that the"
            " severity model saw none of the evaluated claims. Fit both to one"
            f" {'frame' if own else 'snapshot'} and select the claims with `where`, or accept an"
            " unverified result with --allow-different-data (allow_different_data=True)."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    return is_same


def check_rows_are_unseen(
    frequency: Roles, severity: Roles, selection: Roles, count: Input
) -> Steps[None]:
    """Refuse a `selection` that `frequency` was not fitted to, if `severity` may have its claims.

    Both are roles of fits to the same data. A conjunct that the rows cannot decide is taken to hold
    for `severity`, and not for `frequency`, unless both have it.
    """
    if frequency.where is None:
        return
    conjuncts = _list_conjuncts(severity.where.expression) if severity.where else []
    check_hashed_types(frequency, severity, conjuncts)
    own = [item for item in _list_conjuncts(frequency.where.expression) if item not in conjuncts]
    if not own:
        return
    indicators = create_indicator(*own), *map(create_indicator, conjuncts)
    is_fitted, *ranges = yield from find_ranges(selection, *indicators)
    if is_fitted and is_fitted.maximum:
        return
    decided = (item for item, extremes in zip(conjuncts, ranges, strict=True) if extremes)
    is_seen_claim = create_indicator(create_claim_test(count), *decided)
    if any((yield from sum_expressions(selection, is_seen_claim))):
        names = ", ".join(list_columns(*own))
        message = (
            f"The frequency model {'was not' if is_fitted else 'may not have been'} fitted to the"
            " evaluated rows, but the severity model's `where` and `holdout` do not exclude their"
            " claims, so the figures would be too good. Fit the severity model only to rows with"
            f" {frequency.where.name}{'' if is_fitted else f', or evaluate rows with {names}'}."
        )
        raise RefusalError("invalid_model", message, ["severity"])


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


def _list_conjuncts(condition: Expression) -> list[Expression]:
    if condition.operator != "and":
        return [condition]
    return [item for argument in condition.arguments for item in _list_conjuncts(argument)]
