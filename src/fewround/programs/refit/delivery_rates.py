"""How far each of several causes would move the rates alone (docs/nights.md).

One Newton step from the previous estimate, with the gradient of one delivery's change, approximates
the refit that has only that delivery.
"""

import math
from collections.abc import Mapping, Sequence, Set

from msgspec.structs import replace

from fewround.programs.refit.delivery_groups import DeliveryGroup
from fewround.programs.refit.rate_steps import DenseSteps, Sums, prepare_steps
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_optional_steps
from fewround.protocol.limits import ALL_DELIVERIES, LARGEST_SUFFIX, create_limit
from fewround.protocol.results import FitResult, RefitChanges
from fewround.protocol.saved_fits import SavedFit

_ROUNDING_SHARE = 1e-9  # of the total information; it keeps a difference of sums positive


def add_delivery_rates(
    changes: RefitChanges,
    previous: SavedFit,
    fit: FitResult,
    new_blocks: Sequence[Block] | None,
    groups: Mapping[str, DeliveryGroup],
) -> Steps[RefitChanges]:
    """Return `changes` with `delivery_rate_changes`, if one cause of a change may hide another.

    A change that cannot be measured is None, and breaks the limit.
    """
    bound = changes.max_rate_change
    groups = {name: item for name, item in groups.items() if not name.endswith(LARGEST_SUFFIX)}
    is_broken = any(limit.status == "broken" for limit in changes.limits[:2])
    is_ambiguous = any(item.is_held or item.dilution for item in groups.values()) or (
        is_broken and bool(groups or fit.model.list_changed_options(previous.model))
    )
    if not is_ambiguous or bound is None or not new_blocks:
        return changes
    new_ids = frozenset(block.id for block in new_blocks)
    measured = yield from run_optional_steps(_measure_groups(previous, fit, new_ids, groups))
    values = {name: (measured or {}).get(name, math.inf) for name in groups or [ALL_DELIVERIES]}
    unheld = (x for name, x in values.items() if not (name in groups and groups[name].is_held))
    limit = create_limit("delivery_rate_change", _omit_infinity(max(unheld, default=0.0)), bound)
    rate_changes = {name: _omit_infinity(value) for name, value in values.items()}
    changes = replace(changes, delivery_rate_changes=rate_changes)
    if changes.exceeds_max_rate_change or limit.status != "broken":
        return changes
    return replace(changes, exceeds_max_rate_change=True, limits=[*changes.limits, limit])


def _omit_infinity(value: float) -> float | None:
    return value if math.isfinite(value) else None


def _measure_groups(
    previous: SavedFit, fit: FitResult, new_ids: frozenset[str], groups: Mapping[str, DeliveryGroup]
) -> Steps[dict[str, float]]:
    """The previous estimate is optimal for its own rows, which gives the total of unread removals.

    If several deliveries share that total, each has the larger change of having all of it or none.
    """
    steps = yield from prepare_steps(previous, fit)
    if (total := (yield from steps.sum_blocks(None))) is None:
        return {}
    if not groups:
        return {ALL_DELIVERIES: (yield from steps.measure_change(None, total, total))}
    if (new := (yield from steps.sum_blocks(new_ids))) is None:
        return {}
    known = total.add(new, -1).add(total, _ROUNDING_SHARE)  # the readable rows of `previous`
    removing = {name: item for name, item in groups.items() if item.removed_share}
    removals: dict[str, Sums] = {}
    for name, group in removing.items() if len(removing) > 1 else ():
        if removed := (yield from _sum_replaced_blocks(steps, group.removed_ids)):
            removals[name], known = removed, known.add(removed)
    unread = removing.keys() - removals.keys()
    unread_share = sum(removing[name].removed_share for name in unread)  # they count as average
    before = Sums(known.gradient, known.information + unread_share * total.information)
    values, estimated = dict[str, float](), []
    for name, group in groups.items():
        own = None
        if group.dilution:
            own = yield from _sum_replaced_blocks(steps, group.dilution.block_ids)
            estimated += [(name, group.dilution)] if not own and group.dilution.is_estimable else []
        if not own and group.is_continued:
            values[name] = 0.0
            continue
        own = own or (yield from steps.sum_blocks(new_ids & {*group.block_ids, *group.chain_ids}))
        if own is None:
            continue
        figures = []
        if name in unread:
            information = before.information - group.removed_share * total.information
            after = Sums(known.gradient, information).add(own)
            figures.append((yield from steps.measure_change(None, after, total)))
        if unread != {name}:
            after = before.add(own.add(removals[name], -1) if name in removals else own)
            figures.append((yield from steps.measure_change(before, after, total)))
        values[name] = max(figures)
    for name, dilution in estimated:  # its rows may cause the whole change of its successors
        successors = (
            x for x in groups if not dilution.successor_ids.isdisjoint(groups[x].block_ids)
        )
        values[name] = dilution.growth * max(values.get(x, math.inf) for x in (name, *successors))
    return values


def _sum_replaced_blocks(steps: DenseSteps, block_ids: Set[str]) -> Steps[Sums | None]:
    return (yield from run_optional_steps(steps.sum_blocks(block_ids))) if block_ids else None
