"""The delivery ratio of parts of a delivery, which its total dilutes (docs/refit.md)."""

import statistics
from collections.abc import Sequence
from itertools import compress
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fewround.model.design.rebinding import complete_lookups
from fewround.model.design.saved import add_operand_ranges, load_model
from fewround.model.design.selection import ColumnPlan
from fewround.passes.refit.deliveries import (
    OTHER_BLOCKS,
    SMALL_PART_ALLOWANCE,
    BlockTotals,
    DeliveryRequest,
)
from fewround.passes.refit.outlier_files import select_outliers
from fewround.passes.refit.rate_changes import FittedModel
from fewround.passes.segment_hints import list_expressions
from fewround.programs.refit.delivery_ratio import (
    are_ratios_plausible,
    bound_ratios,
    list_usual_ratios,
    score_delivery,
    widen_ratios,
)
from fewround.programs.refit.delivery_units import (
    compute_delivered_scale,
    find_rescaled_columns,
    has_other_scale,
    select_unit_columns,
)
from fewround.programs.refit.sorted_files import find_sorted_files
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import DeliveryStatistics, FitResult, NewBlocks
from fewround.protocol.saved_fits import SavedFit

_MAXIMUM_FILE_COUNT = 512  # every worker receives the id of each
_MAXIMUM_PART_COUNT = 64
_MAXIMUM_PATH_DEPTH = 8  # counted from either end
_DEVIATION_COUNT = 5.0  # more than for the whole delivery, since up to 2,080 runs are tested
_MINIMUM_RUN_SHARE = 1 / 256  # of the expected total; a smaller run is a *small part*
_MAXIMUM_SMALL_PART_NOISE = 0.2  # relative standard deviation; beyond it, one claim can decide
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
    listed = sorted(blocks, key=attrgetter("id"))[:_MAXIMUM_FILE_COUNT]  # ids are hashes
    has_others = len(listed) < len(blocks)
    design = add_operand_ranges(earlier.design, previous)
    if len(design.variables) > len(earlier.design.variables) and previous.model != fit.model:
        design = complete_lookups(design, load_model(fit)[0])
    design, columns = select_unit_columns(design)
    bounded_names = fit.model.mean_bounds or {}  # their declaration replaces the check
    columns = {index: name for index, name in columns.items() if name not in bounded_names}
    read_names = ColumnPlan(design.roles, list_expressions(design)).names
    request = DeliveryRequest(
        replace(earlier, design=design),
        (*[OTHER_BLOCKS] * has_others, *(block.id for block in listed)),
        variance_model=fit.model,
        variable_indices=tuple(columns),
        unit_scales=tuple(
            (name, scale.typical)
            for name, scale in previous.column_scales.items()
            if name in read_names and name not in bounded_names
        ),
        dispersion=previous.dispersion,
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
    """Like `score_delivery`, with the ratios of its parts and `rescaled_columns`."""
    request, blocks, columns = plan_parts(previous, earlier, fit, all_blocks)
    block_ids = frozenset(block.id for block in all_blocks)
    if known and encode_value(known.request) == encode_value(request):
        sums = known.sums
    else:
        sums = yield from run_exchange("new_parts", request, block_ids=block_ids)
    recent = previous.recent_deliveries
    totals = yield from score_delivery(earlier, fit, all_blocks, recent, poisson_totals, sums)
    first = len(request.block_ids) - len(blocks)  # the index of the total of `blocks[0]`
    names, magnitudes = find_rescaled_columns(request.model.design, columns, sums, first, recent)
    outlier_ids, outliers = yield from _measure_outliers(request, sums)
    scales = {}
    for (name, _), item, others in zip(
        request.unit_scales, sums.scales, outliers.scales, strict=True
    ):
        fitted = previous.column_scales[name]
        if scale := compute_delivered_scale(item, first, others, fitted):
            scales[name] = scale
            if has_other_scale(name, scale, item.logarithms, fitted, recent):
                names.append(name)
    table, outlier_table = _tabulate_files(sums), _tabulate_files(outliers)
    ratios = _compute_part_ratios(earlier, fit, recent, blocks, table[first:], outlier_table)
    if max(ratios) > 1 and not all(table[first:, 0]) and len(blocks) > 1:
        listed_ids = [block.id for block in blocks]
        sorted_ids = yield from find_sorted_files(earlier, fit, [*listed_ids, *outlier_ids])
        if sorted_ids:  # they are one part, with the files that have no total of their own
            is_mixed = np.array([False] * first + [x not in sorted_ids for x in listed_ids])
            blocks = [*compress(blocks, is_mixed[first:]), Block("", "", 0)]
            files = np.vstack([table[is_mixed], table[~is_mixed].sum(axis=0)])
            indices = [index for index, x in enumerate(outlier_ids) if x not in sorted_ids]
            ratios = _compute_part_ratios(
                earlier, fit, recent, blocks, files, outlier_table[indices]
            )
    # Files that are sorted by another cause of claims differ every night, unlike one anomaly.
    nights = recent[-_USUAL_NIGHT_COUNT:]
    return replace(
        totals,
        part_ratio=ratios[0],
        usual_part_ratio=statistics.median_low([1.0, *(x.part_ratio for x in nights)]),
        small_part_ratio=ratios[1],
        usual_small_part_ratio=statistics.median_low([1.0, *(x.small_part_ratio for x in nights)]),
        rescaled_columns=sorted(set(names)),
        file_magnitudes=magnitudes,
        column_scales=scales,
    )


def _measure_outliers(
    request: DeliveryRequest, sums: BlockTotals
) -> Steps[tuple[Sequence[str], BlockTotals]]:
    """Return the files that `sums` reports as outliers, and their totals or one total of zero."""
    reports = sums.outlier_ids, *(item.outlier_ids for item in sums.scales)
    block_ids = frozenset[str]().union(*map(select_outliers, reports))
    request = replace(request, block_ids=tuple(sorted(block_ids)), variable_indices=())
    if not block_ids:
        return (), request.create_result()
    return request.block_ids, (yield from run_exchange("new_files", request, block_ids=block_ids))


def _compute_part_ratios(
    earlier: FittedModel,
    fit: FitResult,
    recent: Sequence[DeliveryStatistics],
    blocks: Sequence[Block],
    files: FloatArray,
    outliers: FloatArray,
) -> tuple[float, float]:
    """Return `part_ratio` and `small_part_ratio`. `files` has a row for each of `blocks`."""
    runs = np.concatenate([_sum_runs(files[list(order)]) for order in _list_orders(blocks)])
    is_large = runs[:, 1] > _MINIMUM_RUN_SHARE * abs(files[:, 1]).sum()
    small = np.concatenate([runs[~is_large], files, outliers])
    is_precise = (
        np.sqrt(fit.dispersion * abs(small[:, 2])) < _MAXIMUM_SMALL_PART_NOISE * small[:, 1]
    )
    part_ratio, small_part_ratio = (
        _compute_part_ratio(earlier, fit, item, recent)
        for item in (runs[is_large], small[is_precise])
    )
    small_part_ratio = max(small_part_ratio / SMALL_PART_ALLOWANCE, 1.0)
    return min(part_ratio, _MAXIMUM_PART_RATIO), min(small_part_ratio, _MAXIMUM_PART_RATIO)


def _tabulate_files(sums: BlockTotals) -> FloatArray:
    return np.column_stack(
        [sums.actual, sums.expected, sums.variance, sums.residual_squares, sums.period_expected]
    )


def _list_orders(blocks: Sequence[Block]) -> set[tuple[int, ...]]:
    """Sort the indices of `blocks` by each suffix of the paths: any component may be the month."""
    paths = [block.path.split("/") for block in blocks]
    depth = min(max(map(len, paths)), _MAXIMUM_PATH_DEPTH)
    is_uniform = set(map(len, paths)) == {depth}  # the suffixes from both ends are then equal
    starts = range(0 if is_uniform else -depth, depth)
    suffixes = ([path[start:] for path in paths] for start in starts)
    return {tuple(sorted(range(len(keys)), key=keys.__getitem__)) for keys in suffixes}


def _sum_runs(files: FloatArray) -> FloatArray:
    """Return the totals of each run of adjacent parts of `files`, which has a row for each."""
    indices = np.arange(min(len(files), _MAXIMUM_PART_COUNT))
    size, larger_count = divmod(len(files), len(indices))
    totals = np.add.reduceat(files, indices * size + np.minimum(indices, larger_count))
    return np.concatenate([totals[start:].cumsum(axis=0) for start in range(len(totals))])


def _compute_part_ratio(
    earlier: FittedModel, fit: FitResult, runs: FloatArray, recent: Sequence[DeliveryStatistics]
) -> float:
    """Return the largest factor between a row of `runs` and every usual ratio."""
    usual = list_usual_ratios(recent)
    ratios = runs[:, 0] / runs[:, 1]
    limits = _DEVIATION_COUNT**2 * fit.dispersion * runs[:, 2] / runs[:, 1] / runs[:, 1]
    # A run whose interval reaches a usual ratio has no factor above 1.
    nearest = np.clip(ratios, min(usual), max(usual))
    if (is_usual := are_ratios_plausible(fit.model, ratios, limits, nearest)).all():
        return 1.0
    runs = runs[~is_usual]
    actual, expected, _, residual_squares = runs[:, :4].T
    lower, upper = bound_ratios(fit.model, ratios[~is_usual], limits[~is_usual])
    deviations = np.sqrt(residual_squares)
    lower = np.minimum(lower, (actual - _DEVIATION_COUNT * deviations) / expected)
    errors = earlier.compute_error_variance(runs[:, 4:] / expected[:, np.newaxis])
    lower, upper = widen_ratios(np.array([lower, upper]), _DEVIATION_COUNT**2 * errors)
    return float(np.maximum(lower / max(usual), min(usual) / upper).max(initial=1.0))
