"""The limits of a delivery whose rows a later one has mixed with many others (docs/nights.md).

They apply to its replaced files. If those cannot be read, it has the whole deviation of the files
that may have its rows.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fewround.model.design.design import Design
from fewround.passes.refit.file_scales import SCALE_FACTOR
from fewround.passes.refit.rate_changes import FittedModel
from fewround.programs.refit.delivery_groups import DeliveryGroup, Dilution
from fewround.programs.refit.delivery_parts import score_parts
from fewround.programs.refit.delivery_ratio import list_usual_ratios
from fewround.programs.refit.mean_bounds import limit_column_means
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_optional_steps
from fewround.protocol.limits import ESTIMATED_SUFFIX, REPLACED_SUFFIX, clip_ratio, create_limit
from fewround.protocol.results import FitResult, Limit, NewBlocks
from fewround.protocol.saved_fits import SavedFit


def score_diluted_deliveries(
    previous: SavedFit,
    earlier: FittedModel,
    fit: FitResult,
    new_blocks: Sequence[Block],
    groups: Mapping[str, DeliveryGroup],
) -> Steps[dict[str, NewBlocks]]:
    """Return the figures of each diluted delivery, by its name with a suffix."""
    figures: dict[str, NewBlocks] = {}
    successors: dict[frozenset[str], NewBlocks] = {}
    for name, group in groups.items():
        if (dilution := group.dilution) is None:
            continue
        steps = score_parts(previous, earlier, fit, dilution.blocks, None)
        if dilution.blocks and (own := (yield from run_optional_steps(steps))):
            figures[name + REPLACED_SUFFIX] = own
        elif dilution.is_estimable and (
            blocks := [block for block in new_blocks if block.id in dilution.successor_ids]
        ):
            if (key := frozenset(dilution.successor_ids)) not in successors:
                successors[key] = yield from score_parts(previous, earlier, fit, blocks, None)
            figures[name + ESTIMATED_SUFFIX] = estimate_figures(previous, successors[key], dilution)
    return figures


def estimate_figures(previous: SavedFit, merged: NewBlocks, dilution: Dilution) -> NewBlocks:
    """Return the figures of a delivery if all other rows behind `merged` are usual ones.

    If its size is known and `merged` does not show that it has any claim, its range is that of a
    delivery without claims.
    """
    share, expected = dilution.share, dilution.share * merged.expected
    figures = NewBlocks(
        block_count=len(dilution.blocks) or merged.block_count,
        row_count=round(share * merged.row_count),
        actual=share * merged.actual,
        expected=expected,
        ratio=merged.ratio,
        rescaled_columns=_list_rescaled_columns(previous, merged, share),
    )
    if merged.ratio is None or merged.lower is None or merged.upper is None:
        return figures
    usual_ratios = list_usual_ratios(previous.recent_deliveries)
    usual = min(max(merged.ratio, min(usual_ratios)), max(usual_ratios))
    lower, ratio, upper = (
        usual + (value - usual) / share for value in (merged.lower, merged.ratio, merged.upper)
    )
    if lower <= 0 and dilution.blocks:
        upper = share * (upper - ratio) ** 2 / 2 / usual  # as for a Poisson total of 0
    lower, ratio, upper = map(clip_ratio, (lower, ratio, upper))
    fields = {"lower": lower, "upper": upper, "usual_ratio": usual}
    return replace(figures, actual=ratio * expected, ratio=ratio, **fields)


def limit_diluted_means(
    limit: Limit, design: Design, groups: Mapping[str, DeliveryGroup]
) -> Steps[Limit]:
    """Return `limit`, that of the new files' means, unless a replaced file breaks it instead.

    It has no value if a merged file cannot be read, since no other file shows its mean.
    """
    for group in groups.values():
        if group.dilution and group.dilution.blocks:
            own = yield from run_optional_steps(limit_column_means(design, group.dilution.blocks))
            if own is None and not group.dilution.is_estimable:
                continue
            value = None if own is None or limit.value is None else limit.value + (own.value or 0)
            means = [*limit.means, *(own.means if own else ())]
            limit = replace(create_limit(limit.name, value, limit.bound), means=means)
    return limit


def _list_rescaled_columns(previous: SavedFit, merged: NewBlocks, share: float) -> list[str]:
    """Return the columns whose geometric mean is that of a `share` of values in another unit."""
    earlier_scales = previous.column_scales, *(x.column_scales for x in previous.recent_deliveries)
    names = []
    for name, scale in merged.column_scales.items():
        usual = [scales[name].typical for scales in earlier_scales if name in scales]
        if max(scale.typical / max(usual), min(usual) / scale.typical) >= SCALE_FACTOR**share:
            names.append(name)
    return names
