"""The delivery ratio of parts of a delivery, which its total dilutes (docs/refit.md)."""

import heapq
import math
import statistics
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fewround.model.design.design import Variable
from fewround.passes.refit.rate_changes import BlockTotals, DeliveryRequest, FittedModel
from fewround.programs.refit.delivery_ratio import bound_ratios, compute_usual_ratio
from fewround.protocol.aggregate import Range
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import Delivery, FitResult, NewBlocks

_MAXIMUM_FILE_COUNT = 512  # every worker receives the id of each
_MAXIMUM_PART_COUNT = 64
_DEVIATION_COUNT = 5.0  # more than for the whole delivery, since up to 2,080 runs are tested
_MINIMUM_RUN_SHARE = 1 / 256  # of the expected total; one large claim decides a smaller run
_MAXIMUM_PART_RATIO = 10.0  # that of a part without claims would grow with its size
_USUAL_NIGHT_COUNT = 5
_COUNTER_VALUES = frozenset(
    range(4)
)  # such as the first days of a year, which are in no other unit
_UNIT_FACTOR = 100.0
_MINIMUM_UNIT_ROW_COUNT = 1000  # fewer values of a skewed column may all be small


def score_parts(
    earlier: FittedModel,
    fit: FitResult,
    blocks: Sequence[Block],
    recent: Sequence[Delivery],
    totals: NewBlocks,
) -> Steps[NewBlocks]:
    """Add `part_ratio` and `rescaled_columns` to the `totals` of `blocks`."""
    blocks = heapq.nsmallest(_MAXIMUM_FILE_COUNT, blocks, key=lambda x: x.id)  # ids are hashes
    variables = earlier.design.variables
    indices = tuple(i for i, x in enumerate(variables) if x.expression.operator == "column")
    # A month may be the first directory, the last one, or the file name.
    orders = (_sort_blocks(blocks, first_index) for first_index in (0, -2, -1))
    ratios, names = [], set[str]()
    for parts in dict.fromkeys(map(_split_blocks, orders)):
        request = DeliveryRequest(
            earlier, parts, variance_model=fit.model, variable_indices=indices
        )
        block_ids = frozenset(block_id for part in parts for block_id in part)
        sums = yield from run_exchange("new_parts", request, block_ids=block_ids)
        ratios.append(_compute_part_ratio(fit, sums, recent))
        names.update(
            str(variables[index].expression.constants[0])
            for index, extremes in zip(indices, sums.ranges, strict=True)
            if sums.row_count >= _MINIMUM_UNIT_ROW_COUNT
            and _has_other_unit(variables[index], extremes)
        )
    # Files that are sorted by their claims differ every night, whereas one anomaly is not usual.
    usual = statistics.median_low([1.0, *(x.part_ratio for x in recent[-_USUAL_NIGHT_COUNT:])])
    return replace(
        totals,
        part_ratio=min(max(ratios), _MAXIMUM_PART_RATIO),
        usual_part_ratio=usual,
        rescaled_columns=sorted(names),
    )


def _sort_blocks(blocks: Sequence[Block], first_index: int) -> list[Block]:
    return sorted(blocks, key=lambda block: block.path.split("/")[first_index:])


def _split_blocks(blocks: Sequence[Block]) -> tuple[tuple[str, ...], ...]:
    """Return the ids of `blocks` in consecutive parts."""
    block_ids = [block.id for block in blocks]
    parts = np.array_split(block_ids, min(len(block_ids), _MAXIMUM_PART_COUNT))
    return tuple(tuple(part.tolist()) for part in parts)


def _compute_part_ratio(fit: FitResult, sums: BlockTotals, recent: Sequence[Delivery]) -> float:
    """Return the largest factor between a run of adjacent parts and every usual ratio."""
    starts, stops = np.triu_indices(len(sums.actual) + 1, 1)
    indices = np.arange(len(sums.actual))
    is_member = (starts[:, None] <= indices) & (indices < stops[:, None])
    is_member = is_member[is_member @ sums.expected > _MINIMUM_RUN_SHARE * abs(sums.expected).sum()]
    actual, expected, variance = (
        is_member @ x for x in (sums.actual, sums.expected, sums.variance)
    )
    variances = fit.dispersion * variance / expected / expected
    lower, upper = bound_ratios(fit.model, actual / expected, _DEVIATION_COUNT**2 * variances)
    deviations = np.sqrt(is_member @ sums.residual_squares)
    lower = np.minimum(lower, (actual - _DEVIATION_COUNT * deviations) / expected)
    usual = [1.0, *(compute_usual_ratio(recent, night.row_count) for night in recent)]
    return float(np.maximum(lower / max(usual), min(usual) / upper).max(initial=1.0))


def _has_other_unit(variable: Variable, extremes: Range) -> bool:
    """Return whether all of `extremes` is far below the fitted values, or part of it far above."""
    largest, fitted = (max(-x.minimum, x.maximum) for x in (extremes, variable))
    is_ordinary = extremes.minimum == extremes.maximum or largest in _COUNTER_VALUES
    is_counter = extremes.minimum >= 1 and largest in _COUNTER_VALUES
    if is_counter or (is_ordinary and variable.minimum <= extremes.maximum <= variable.maximum):
        return False
    typical = min(math.hypot(variable.center, variable.scale), fitted)
    return largest * _UNIT_FACTOR <= typical or largest >= fitted * _UNIT_FACTOR
