"""The limit on the mean of a column in each new file, which a model declares (docs/refit.md)."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fewround.model.design.design import Design
from fewround.passes.refit.column_means import ColumnMeansRequest
from fewround.programs.refit.delivery_groups import DeliveryGroup
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.limits import create_limit
from fewround.protocol.results import FileMean, Limit

_EXCHANGE_FILE_COUNT = 2048  # every worker returns a few values for each
_LISTED_MEAN_COUNT = 10
_SUMMATION_TOLERANCE = 1e-9  # relative; the mean of a constant column may differ from the constant


def limit_column_means(design: Design, new_blocks: Sequence[Block] | None) -> Steps[Limit]:
    """Return the limit for `mean_bounds`. If `new_blocks` is unknown, it covers all blocks.

    Its value counts the files beyond a bound, up to the first exchange that finds one.
    """
    paths = {block.id: block.path for block in new_blocks or ()}
    candidate_ids: list[str] = []
    if paths or new_blocks is None:
        request = ColumnMeansRequest(design)
        sums = yield from run_exchange("column_means", request, block_ids=frozenset(paths) or None)
        candidate_ids = sorted(map(str, sums.candidate_ids), key=lambda key: paths.get(key, key))
    bounds = design.specification.mean_bounds or {}
    means: list[FileMean] = []
    file_count = 0
    while candidate_ids and not means:
        block_ids = tuple(candidate_ids[:_EXCHANGE_FILE_COUNT])
        del candidate_ids[:_EXCHANGE_FILE_COUNT]
        request = ColumnMeansRequest(design, block_ids)
        sums = yield from run_exchange("column_means", request, block_ids=frozenset(block_ids))
        for block_id, totals, counts in zip(block_ids, sums.totals, sums.counts, strict=True):
            found = [
                FileMean(paths.get(block_id, block_id), name, float(total / count))
                for name, total, count in zip(bounds, totals, counts, strict=True)
                if count and not _is_within_bounds(total / count, *bounds[name])
            ]
            means += found
            file_count += bool(found)
    limit = create_limit("column_means", file_count, 0)
    limit.means = means[:_LISTED_MEAN_COUNT]
    return limit


def list_delivery_means(
    limit: Limit, design: Design, new_blocks: Sequence[Block], groups: Iterable[DeliveryGroup]
) -> Steps[Limit]:
    """Return `limit` with a mean of each delivery that breaks it, so that a run holds each."""
    by_id, means = {block.id: block for block in new_blocks}, list(limit.means)
    for group in groups if means else ():
        blocks, paths = [by_id[x] for x in group.block_ids if x in by_id], {x.path for x in means}
        if paths.isdisjoint(block.path for block in blocks):
            means += (yield from limit_column_means(design, blocks)).means[:1]
    return replace(limit, means=means)


def _is_within_bounds(mean: float, lower: float, upper: float) -> bool:
    margin = _SUMMATION_TOLERANCE * abs(mean)
    return lower - margin <= mean <= upper + margin
