"""The delivery ratio of parts of a delivery, which its total dilutes (docs/refit.md)."""

import heapq
import statistics
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.model.design.rebinding import complete_lookups
from fewround.model.design.saved import add_operand_ranges, load_model
from fewround.passes.refit.deliveries import OTHER_BLOCKS, BlockTotals, DeliveryRequest
from fewround.passes.refit.rate_changes import FittedModel
from fewround.programs.refit.delivery_ratio import (
    bound_ratios,
    compute_usual_ratio,
    score_delivery,
    widen_ratios,
)
from fewround.programs.refit.delivery_units import find_rescaled_columns, select_unit_columns
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import DeliveryStatistics, FitResult, NewBlocks
from fewround.protocol.saved_fits import SavedFit

_MAXIMUM_FILE_COUNT = 512  # every worker receives the id of each
# The other files join that pass if they have this many rows on average. It cannot merge small ones.
_MINIMUM_UNMERGED_ROW_COUNT = 50_000
_MAXIMUM_PART_COUNT = 64
_MAXIMUM_PATH_DEPTH = 8  # counted from either end
_DEVIATION_COUNT = 5.0  # more than for the whole delivery, since up to 2,080 runs are tested
_MINIMUM_RUN_SHARE = 1 / 256  # of the expected total; one large claim decides a smaller run
_MAXIMUM_PART_RATIO = 10.0  # that of a part without claims would grow with its size
_USUAL_NIGHT_COUNT = 5


class PartsPlan(NamedTuple):
    request: DeliveryRequest
    blocks: Sequence[Block]  # those with a total of their own
    columns: dict[int, str]  # see `select_unit_columns`


class KnownParts(NamedTuple):
    """The reply to `request`, which a round has returned."""

    request: DeliveryRequest
    sums: BlockTotals


def plan_parts(
    previous: SavedFit, earlier: FittedModel, fit: FitResult | SavedFit, blocks: Sequence[Block]
) -> PartsPlan:
    """Return the request of `score_parts`."""
    listed = heapq.nsmallest(_MAXIMUM_FILE_COUNT, blocks, key=lambda x: x.id)  # ids are hashes
    row_count = sum(block.row_count for block in blocks)
    has_others = len(listed) < len(blocks) <= row_count / _MINIMUM_UNMERGED_ROW_COUNT
    design = add_operand_ranges(earlier.design, previous)
    if len(design.variables) > len(earlier.design.variables) and previous.model != fit.model:
        design = complete_lookups(design, load_model(fit)[0])
    design, columns = select_unit_columns(design)
    bounded_names = fit.model.mean_bounds or {}  # their declaration replaces the check
    columns = {index: name for index, name in columns.items() if name not in bounded_names}
    request = DeliveryRequest(
        replace(earlier, design=design),
        (*[OTHER_BLOCKS] * has_others, *(block.id for block in listed)),
        variance_model=fit.model,
        variable_indices=tuple(columns),
    )
    return PartsPlan(request, listed, columns)


def score_parts(
    previous: SavedFit,
    earlier: FittedModel,
    fit: FitResult,
    all_blocks: Sequence[Block],
    poisson_totals: tuple[int, float, float] | None,
    known: KnownParts | None = None,
) -> Steps[NewBlocks]:
    """Like `score_delivery`, with `part_ratio` and `rescaled_columns`."""
    request, blocks, columns = plan_parts(previous, earlier, fit, all_blocks)
    block_ids = frozenset(block.id for block in all_blocks if request.has_total(block.id))
    if known and encode_value(known.request) == encode_value(request):
        sums = known.sums
    else:
        sums = yield from run_exchange("new_parts", request, block_ids=block_ids)
    recent = previous.recent_deliveries
    all_sums = sums if len(block_ids) == len(all_blocks) else None
    totals = yield from score_delivery(earlier, fit, all_blocks, recent, poisson_totals, all_sums)
    first = len(request.block_ids) - len(blocks)  # the index of the total of `blocks[0]`
    names, magnitudes = find_rescaled_columns(request.model.design, columns, sums, first, recent)
    ratios = [
        _compute_part_ratio(earlier, fit, sums, first + np.array(order), recent)
        for order in _list_orders(blocks)
    ]
    # Files that are sorted by their claims differ every night, whereas one anomaly is not usual.
    usual = statistics.median_low([1.0, *(x.part_ratio for x in recent[-_USUAL_NIGHT_COUNT:])])
    return replace(
        totals,
        part_ratio=min(max(ratios), _MAXIMUM_PART_RATIO),
        usual_part_ratio=usual,
        rescaled_columns=names,
        file_magnitudes=magnitudes,
    )


def _list_orders(blocks: Sequence[Block]) -> set[tuple[int, ...]]:
    """Sort the indices of `blocks` by each suffix of the paths: any component may be the month."""
    paths = [block.path.split("/") for block in blocks]
    depth = min(max(map(len, paths)), _MAXIMUM_PATH_DEPTH)
    suffixes = ([path[start:] for path in paths] for start in range(-depth, depth))
    return {tuple(sorted(range(len(keys)), key=keys.__getitem__)) for keys in suffixes}


def _compute_part_ratio(
    earlier: FittedModel,
    fit: FitResult,
    sums: BlockTotals,
    order: NDArray[np.intp],
    recent: Sequence[DeliveryStatistics],
) -> float:
    """Return the largest factor between a run of adjacent parts and every usual ratio."""
    files = np.column_stack(
        [sums.actual, sums.expected, sums.variance, sums.residual_squares, sums.period_expected]
    )
    parts = np.array_split(files[order], min(len(order), _MAXIMUM_PART_COUNT))
    totals = np.array([part.sum(axis=0) for part in parts])
    runs = np.concatenate([totals[start:].cumsum(axis=0) for start in range(len(totals))])
    is_large = runs[:, 1] > _MINIMUM_RUN_SHARE * abs(sums.expected[order]).sum()
    actual, expected, variance, residual_squares = np.ascontiguousarray(runs[is_large, :4].T)
    variances = fit.dispersion * variance / expected / expected
    lower, upper = bound_ratios(fit.model, actual / expected, _DEVIATION_COUNT**2 * variances)
    deviations = np.sqrt(residual_squares)
    lower = np.minimum(lower, (actual - _DEVIATION_COUNT * deviations) / expected)
    errors = earlier.compute_error_variance(runs[is_large, 4:] / expected[:, np.newaxis])
    lower, upper = widen_ratios(np.array([lower, upper]), _DEVIATION_COUNT**2 * errors)
    usual = [1.0, *(compute_usual_ratio(recent, night.row_count) for night in recent)]
    return float(np.maximum(lower / max(usual), min(usual) / upper).max(initial=1.0))
