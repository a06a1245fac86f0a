"""Which of the deliveries since the previous result a broken limit holds. No I/O."""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from fewround.protocol.limits import (
    ALL_DELIVERIES,
    ESTIMATED_SUFFIX,
    LARGEST_SUFFIX,
    REPLACED_SUFFIX,
    compute_delivery_ratio,
    create_limit,
    list_broken_limits,
    list_limits,
)
from fewround.protocol.models import HoldRecord
from fewround.protocol.results import LimitName, NewBlocks, RefitChanges

_RATE_LIMITS: tuple[LimitName, ...] = ("mean_rate_change", "rms_rate_change")
# Of `max_rate_change`. The effect of removals is a difference from an estimate, so it has a margin.
_REMOVAL_BOUND_SHARE = 0.5
_SUFFIXES = ("", LARGEST_SUFFIX, REPLACED_SUFFIX, ESTIMATED_SUFFIX)  # of a delivery's figures


class NewDelivery(NamedTuple):
    """A delivery since the previous result, whose change the judged snapshot may have."""

    name: str
    snapshot: str
    has_additions: bool
    is_out_of_bounds: bool  # one of its files breaks `mean_bounds`
    has_removals: bool = False  # of rows that the previous result may have had
    replaced_by: Set[str] = frozenset()  # the deliveries whose figures may include its rows


class Causes(NamedTuple):
    """The snapshot of each delivery to hold, by name."""

    proven: dict[str, str]  # each breaks a limit by itself
    possible: dict[str, str]  # nothing else explains a broken limit
    removals: tuple[str, ...] = ()  # those of both whose removed rows may be the cause


def list_blamed_paths(changes: RefitChanges) -> set[str]:
    """Return the files that break a declared bound."""
    return {mean.path for limit in list_broken_limits(changes) for mean in limit.means or ()}


def has_unread_means(changes: RefitChanges) -> bool:
    """Return whether the declared bounds could not be checked for a diluted delivery."""
    return any(x.name == "column_means" and x.value is None for x in list_limits(changes))


def is_cause_in_additions(changes: RefitChanges) -> bool:
    return any(limit.files or limit.means for limit in list_broken_limits(changes))


def compute_rate_spread(changes: RefitChanges) -> float:
    """Return the part of the rates' root mean square change that is not common to all rows."""
    values = {limit.name: limit.value for limit in list_limits(changes)}
    mean, rms = (values.get(name) or 0.0 for name in _RATE_LIMITS)
    return math.sqrt(max(rms**2 - math.log1p(mean) ** 2, 0.0)) if mean > -1 else rms


def select_causes(
    changes: RefitChanges,
    deliveries: Sequence[NewDelivery],
    holds: Iterable[HoldRecord],
    row_count: int,
) -> Causes:
    """Return those of `deliveries` to hold, beyond the model's `holds`, which may have ended.

    `row_count` is that of the judged snapshot. A delivery behind a faulty one shares its broken
    limits, so it is held only if the faulty ones cannot explain them.
    """
    names = {item.name for item in deliveries}
    known = {hold.change.delivery: hold for hold in holds if hold.change.delivery in names}
    figures = _index_figures(changes, deliveries)
    broken = {limit.name: limit for limit in list_broken_limits(changes)}
    rate_limits = [broken[name] for name in _RATE_LIMITS if name in broken]
    rate_bound = math.inf if changes.max_rate_change is None else changes.max_rate_change
    kept_count = row_count - (changes.new_blocks.row_count if changes.new_blocks else 0)

    def breaks_mean_rate(selected: Iterable[NewDelivery]) -> bool:
        blocks = [figures[item.name] for item in selected if item.name in figures]
        return abs(_estimate_rate_change(blocks, kept_count)) > rate_bound

    def breaks_ratio(name: str) -> bool:
        if not (name in figures and (limit := broken.get("delivery_ratio"))):
            return False
        ratio = compute_delivery_ratio(figures[name])
        return create_limit(limit.name, ratio, limit.bound).status == "broken"

    measured = (changes.delivery_rate_changes or {}).items()
    alone = {name: math.inf if x is None else x for name, x in measured}  # root mean squares
    if len(deliveries) == 1 and ALL_DELIVERIES in alone:
        alone = {deliveries[0].name: alone[ALL_DELIVERIES]}
    proven, others, removals = list[NewDelivery](), list[NewDelivery](), set[str]()
    for item in deliveries:
        if item.name not in known:
            is_proven = item.is_out_of_bounds or breaks_mean_rate([item])
            is_proven |= any(breaks_ratio(item.name + suffix) for suffix in _SUFFIXES)
            if not is_proven and alone.get(item.name, 0.0) > rate_bound:
                is_proven = True
                removals.update([item.name] * item.has_removals)
            (proven if is_proven else others).append(item)
    known_spread = max((hold.rate_spread for hold in known.values()), default=0.0)
    # Root mean squares obey the triangle inequality, so the sum bounds their joint change.
    may_move_rates = sum(alone.get(item.name, math.inf) for item in others) > rate_bound
    is_unexplained = (
        not (known or proven)
        or any(limit.value is None for limit in rate_limits)
        or breaks_mean_rate(others)
        or (may_move_rates and compute_rate_spread(changes) - known_spread > rate_bound)
    )
    if _estimate_removal_effect(changes, kept_count) > _REMOVAL_BOUND_SHARE * rate_bound:
        removals.update(item.name for item in (*proven, *others) if item.has_removals)
    elif may_move_rates and compute_rate_spread(changes) > rate_bound:
        removals.update(item.name for item in others if not item.has_additions)
    if not is_unexplained:
        proven_names = {item.name for item in proven}
        others = [x for x in others if x.name in removals or x.replaced_by & proven_names]
    return Causes(
        proven={item.name: item.snapshot for item in proven},
        possible={item.name: item.snapshot for item in others},
        removals=tuple(sorted(removals)),
    )


def select_largest_blocks(row_counts: Mapping[str, int], row_count: int) -> Set[str]:
    """Return the ids of the fewest blocks that have `row_count` rows together."""
    selected = set()
    for block_id in sorted(row_counts, key=lambda key: (-row_counts[key], key)):
        if row_count <= 0:
            break
        selected.add(block_id)
        row_count -= row_counts[block_id]
    return selected


def _index_figures(
    changes: RefitChanges, deliveries: Sequence[NewDelivery]
) -> Mapping[str, NewBlocks]:
    """A result has no separate figures for a delivery that has all of its new blocks."""
    if (blocks := changes.new_blocks) is None:
        return {}
    figures = blocks.deliveries or {}
    names = [item.name for item in deliveries if item.has_additions]
    if figures.keys() & names or not names:
        return figures
    return figures | {names[-1]: replace(blocks, deliveries=None)}


def _estimate_removal_effect(changes: RefitChanges, kept_count: int) -> float:
    """Return the size of the change of the mean rate that the new blocks do not explain."""
    if changes.rate_change is None:
        return math.inf
    estimate = _estimate_rate_change([changes.new_blocks] if changes.new_blocks else [], kept_count)
    return abs(changes.rate_change - estimate)


def _estimate_rate_change(blocks: Collection[NewBlocks], kept_count: int) -> float:
    """Return the change of the mean rate if `blocks` were the only rows beside the kept ones."""
    excess = sum(item.actual - item.expected for item in blocks)
    expected, row_count = sum(x.expected for x in blocks), sum(x.row_count for x in blocks)
    if not excess:
        return 0.0
    return excess / expected * row_count / (kept_count + row_count) if expected else math.inf
