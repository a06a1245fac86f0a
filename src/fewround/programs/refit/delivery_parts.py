"""The delivery ratio of parts of a delivery, which its total dilutes (docs/refit.md)."""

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
_USUAL_NIGHT_COUNT = 5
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
    blocks = sorted(blocks, key=lambda block: block.path)
    blocks = blocks[:: math.ceil(len(blocks) / _MAXIMUM_FILE_COUNT)]
    groups = np.array_split(np.arange(len(blocks)), min(len(blocks), _MAXIMUM_PART_COUNT))
    variables = earlier.design.variables
    indices = tuple(i for i, x in enumerate(variables) if x.expression.operator == "column")
    has_enough_rows = sum(block.row_count for block in blocks) >= _MINIMUM_UNIT_ROW_COUNT
    request = DeliveryRequest(
        earlier,
        tuple(tuple(blocks[index].id for index in group) for group in groups),
        variance_model=fit.model,
        variable_indices=indices if has_enough_rows else (),
    )
    sums = yield from run_exchange("new_parts", request, block_ids=frozenset(x.id for x in blocks))
    names = {
        str(variables[index].expression.constants[0])
        for index, extremes in zip(request.variable_indices, sums.ranges, strict=True)
        if _has_other_unit(variables[index], extremes)
    }
    # Files that are sorted by their claims differ every night, whereas one anomaly is not usual.
    usual = statistics.median_low([1.0, *(x.part_ratio for x in recent[-_USUAL_NIGHT_COUNT:])])
    return replace(
        totals,
        part_ratio=_compute_part_ratio(fit, sums, recent),
        usual_part_ratio=usual,
        rescaled_columns=sorted(names),
    )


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
    usual = [1.0, *(compute_usual_ratio(recent, night.row_count) for night in recent)]
    return float(np.maximum(lower / max(usual), min(usual) / upper).max(initial=1.0))


def _has_other_unit(variable: Variable, extremes: Range) -> bool:
    """Return whether all of `extremes` is far below the fitted values, or part of it far above."""
    if not extremes.minimum < extremes.maximum:
        return False
    largest, fitted = (max(-x.minimum, x.maximum) for x in (extremes, variable))
    typical = min(math.hypot(variable.center, variable.scale), fitted)
    return largest * _UNIT_FACTOR <= typical or largest >= fitted * _UNIT_FACTOR
