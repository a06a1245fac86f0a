"""How far each of several causes would move the rates alone (docs/nights.md).

The previous estimate has a zero gradient over its own rows. So one Newton step from it, with the
gradient of one delivery's rows, approximates the refit that has only that delivery.
"""

import math
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fewround.model.design.design import get_coefficient_transform
from fewround.model.design.penalty import create_penalty, is_penalized
from fewround.model.design.saved import load_model
from fewround.model.design.strata import find_intercept
from fewround.model.design.wide_terms import has_wide_terms
from fewround.model.families.families import get_family
from fewround.model.matrices import unpack_triangle
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.refit.rate_changes import FittedModel, RateChangeRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.limits import ALL_DELIVERIES, LARGEST_SUFFIX, create_limit
from fewround.protocol.results import FitResult, RefitChanges
from fewround.protocol.saved_fits import SavedFit


class DeliveryGroup(NamedTuple):
    """What one of several deliveries has changed since the previous fit's snapshot."""

    block_ids: Set[str]  # of the blocks that it added
    # The rows of that snapshot that it may have removed, over the rows of the present one.
    removed_share: float = 0.0
    replaces_removal: bool = False  # it replaced blocks of a delivery with such removals
    is_held: bool = False


class _Sums(NamedTuple):
    gradient: FloatArray
    information: FloatArray


def add_delivery_rates(
    changes: RefitChanges,
    previous: SavedFit,
    earlier: FittedModel,
    fit: FitResult,
    new_blocks: Sequence[Block] | None,
    groups: Mapping[str, DeliveryGroup],
) -> Steps[RefitChanges]:
    """Return `changes` with `delivery_rate_changes`, if one cause of a change may hide another.

    `earlier` is the model of `previous` that has scored all rows of `fit`.
    """
    bound = changes.max_rate_change
    groups = {name: item for name, item in groups.items() if not name.endswith(LARGEST_SUFFIX)}
    is_broken = any(limit.status == "broken" for limit in changes.limits[:2])
    is_ambiguous = any(item.is_held for item in groups.values()) or (
        is_broken and bool(groups or fit.model.list_changed_options(previous.model))
    )
    if not is_ambiguous or bound is None or changes.rate_change is None or not new_blocks:
        return changes
    new_ids = frozenset(block.id for block in new_blocks)
    values = yield from _measure_groups(previous, earlier, new_ids, groups)
    changes = replace(changes, delivery_rate_changes=values or None)
    unheld = (x for name, x in values.items() if not (name in groups and groups[name].is_held))
    limit = create_limit("delivery_rate_change", max(unheld, default=0.0), bound)
    if changes.exceeds_max_rate_change or limit.status != "broken":
        return changes
    return replace(changes, exceeds_max_rate_change=True, limits=[*changes.limits, limit])


def _measure_groups(
    previous: SavedFit,
    earlier: FittedModel,
    new_ids: frozenset[str],
    groups: Mapping[str, DeliveryGroup],
) -> Steps[dict[str, float]]:
    """Omit the groups with removals if there are several: only their total gradient is known."""
    if not _has_same_objective(previous, earlier):
        return {}
    if (penalty := _compute_penalty_matrix(previous, earlier)) is None:
        return {}
    if (total := (yield from _sum_blocks(earlier, None))) is None:
        return {}
    total = total._replace(gradient=total.gradient - penalty @ earlier.estimate)
    if not groups:
        value = yield from _measure_step(earlier, total, penalty)
        return {} if value is None else {ALL_DELIVERIES: value}
    if (new := (yield from _sum_blocks(earlier, new_ids))) is None:
        return {}
    removing = {name for name, x in groups.items() if x.removed_share or x.replaces_removal}
    removed_share = sum(item.removed_share for item in groups.values())
    values: dict[str, float] = {}
    for name, group in groups.items():
        if name in removing and len(removing) > 1:
            continue
        if (own := (yield from _sum_blocks(earlier, new_ids & group.block_ids))) is None:
            continue
        gradient = own.gradient
        information = own.information + total.information - new.information
        if name in removing:
            gradient = gradient + total.gradient - new.gradient
        else:  # the removed rows cannot be read, so they count as average ones
            information += removed_share * total.information
        value = yield from _measure_step(earlier, _Sums(gradient, information), penalty)
        values |= {} if value is None else {name: value}
    return values


def _has_same_objective(previous: SavedFit, earlier: FittedModel) -> bool:
    """`earlier` has the rows, the response and the weights of the new fit, which may differ."""
    saved, roles = load_model(previous)[0].roles, earlier.design.roles
    names = "response", "weights", "where"
    return earlier.multiplier_index is None and all(
        getattr(saved, name) == getattr(roles, name) for name in names
    )


def _compute_penalty_matrix(previous: SavedFit, earlier: FittedModel) -> FloatArray | None:
    """Return it in working parameters, or None unless the saved strengths give a dense one."""
    design, size = earlier.design, len(earlier.estimate)
    if has_wide_terms(design) or design.specification.alpha:
        return None
    if not is_penalized(design):
        return np.zeros((size, size))
    penalty = create_penalty(design, get_coefficient_transform(design), weight_total=1.0)
    names = dict.fromkeys(group.term for group in penalty.groups)
    strengths = [value for name in names for value in previous.strengths.get(name, ())]
    if len(strengths) != len(penalty.groups) or penalty.has_kink.any():
        return None
    matrix = penalty.replace_strengths(strengths).matrix
    return np.asarray(penalty.to_coordinates.T @ matrix @ penalty.to_coordinates)


def _sum_blocks(model: FittedModel, block_ids: frozenset[str] | None) -> Steps[_Sums | None]:
    """Return None if a row overflows. `block_ids` is None for all blocks."""
    request = SumsRequest(model.design, None, (Query(model.estimate),))
    result = request.create_result()
    if block_ids is None or block_ids:
        result = yield from run_exchange("delivery_rates", request, block_ids=block_ids)
    (sums,) = result.queries
    return None if sums.overflow_count else _Sums(sums.gradient, unpack_triangle(sums.hessians[-1]))


def _measure_step(model: FittedModel, sums: _Sums, penalty: FloatArray) -> Steps[float | None]:
    """Return the root mean square change of the rates under the Newton step of `sums`."""
    matrix = sums.information + penalty
    scales = np.sqrt(np.where(matrix.diagonal() > 0, matrix.diagonal(), 1.0))
    step = np.linalg.lstsq(matrix / np.outer(scales, scales), sums.gradient / scales, 1e-10)[0]
    step, link = step / scales, get_family(model.design.specification).link
    if link == "log" and (intercept := find_intercept(model.design)):
        index = intercept.parameter_indices[0]
        squares, weight = step @ sums.information @ step, sums.information[index, index]
    else:
        request = RateChangeRequest(model, replace(model, estimate=model.estimate + step))
        totals = yield from run_exchange("delivery_rates", request)
        squares, weight = totals.squares, 0.0 if totals.unscored_count else totals.weight
        if link == "identity" and weight:
            weight = totals.expected**2 / weight
    value = math.sqrt(max(squares, 0.0) / weight) if weight > 0 else math.inf
    return value if math.isfinite(value) else None
