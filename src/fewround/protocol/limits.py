"""The limits on what a night may change (docs/refit.md): their rule, and their text."""

from collections.abc import Iterable

from msgspec.structs import replace

from fewround.errors import abbreviate_names
from fewround.protocol.results import (
    HeldDelivery,
    Limit,
    LimitName,
    LimitStatus,
    NewBlocks,
    RefitChanges,
    RemovedBlocks,
)

RATIO_RANGE = (1e-12, 1e12)  # of `NewBlocks.lower` and `upper`
LARGEST_SUFFIX = "/largest files"  # of a group of a delivery's blocks; no name has a slash
REPLACED_SUFFIX = "/replaced files"  # of a diluted delivery's own blocks
ESTIMATED_SUFFIX = "/estimate from the merged files"  # likewise, if those cannot be read
ALL_DELIVERIES = ""  # in `delivery_rate_changes`, the name of the only delivery

LIMIT_TITLES: dict[LimitName, str] = {
    "mean_rate_change": "Change in the mean rate",
    "rms_rate_change": "Root mean square change of the rows' rates",
    "delivery_ratio": "Delivery ratio",
    "column_means": "Files with a mean beyond its bounds",
    "delivery_rate_change": "Change of the rates by one delivery alone",
}
_MAXIMUM_FIXED_FIGURE = 1e6  # a larger one has an exponent


def create_limit(name: LimitName, value: float | None, bound: float | None) -> Limit:
    status: LimitStatus = "not_set"
    if bound is not None:
        status = "passed" if value is not None and abs(value) <= bound else "broken"
    return Limit(name=name, value=value, bound=bound, status=status)


def list_limits(changes: RefitChanges) -> list[Limit]:
    """A result of release 0.3.0 has only the limit on the mean rate."""
    return changes.limits or [
        create_limit("mean_rate_change", changes.rate_change, changes.max_rate_change)
    ]


def list_broken_limits(changes: RefitChanges) -> list[Limit]:
    return [limit for limit in list_limits(changes) if limit.status == "broken"]


def describe_held_deliveries(deliveries: Iterable[HeldDelivery] | None) -> list[str]:
    """Return a sentence for each held delivery in a result's snapshot. Names are users' text."""
    return [
        f"The snapshot has the changes of the held delivery {held.delivery!r}, which broke a limit"
        f" of model {held.model!r} in job {held.job_id} and was not accepted when this job ended."
        for held in deliveries or ()
    ]


def clip_ratio(ratio: float) -> float:
    return min(max(ratio, RATIO_RANGE[0]), RATIO_RANGE[1])


def compute_delivery_ratio(blocks: NewBlocks | None) -> float | None:
    """Return the factor, at least 1, between `usual_ratio` and the range of `lower` to `upper`.

    That of a part or of one delivery replaces it if it is larger. Values in another unit have no
    expected total.
    """
    if blocks and blocks.deliveries:
        parts = [replace(blocks, deliveries=None), *blocks.deliveries.values()]
        ratios = [ratio for part in parts if (ratio := compute_delivery_ratio(part))]
        return max(ratios) if len(ratios) == len(parts) else None
    if blocks is None or blocks.rescaled_columns:
        return None
    if blocks.actual == blocks.expected == 0:  # no new row is fitted
        return 1.0
    if blocks.lower is None or not blocks.upper or not blocks.usual_ratio:
        return None
    part_ratio = max(
        (blocks.part_ratio or 1.0) / (blocks.usual_part_ratio or 1.0),
        (blocks.small_part_ratio or 1.0) / (blocks.usual_small_part_ratio or 1.0),
    )
    return max(
        1.0, part_ratio, blocks.lower / blocks.usual_ratio, blocks.usual_ratio / blocks.upper
    )


def format_value(limit: Limit) -> str:
    if limit.value is None:
        return "undefined"
    return _format_figure(limit, limit.value, "+" if limit.name == "mean_rate_change" else "")


def format_bound(limit: Limit) -> str:
    return "not set" if limit.bound is None else _format_figure(limit, limit.bound)


def _format_figure(limit: Limit, figure: float, sign: str = "") -> str:
    """Use two decimals, or as many as distinguish the value of a broken `limit` from its bound."""
    if limit.name == "column_means":
        return f"{figure:,.0f}"
    if abs(figure) >= _MAXIMUM_FIXED_FIGURE:
        return (
            f"{figure:{sign}.2e}"
            if limit.name == "delivery_ratio"
            else f"{100 * figure:{sign}.2e}%"
        )
    kind = "f" if limit.name == "delivery_ratio" else "%"
    styles = [f".{count}{kind}" for count in range(2, 18)]
    if limit.status == "broken" and limit.value is not None and limit.bound is not None:
        value, bound = abs(limit.value), limit.bound
        styles = [x for x in styles if format(value, x) != format(bound, x)] or styles
    return format(figure, sign + styles[0])


def format_total(total: float) -> str:
    """A column in another unit can make an expected total too large to print in full."""
    return f"{total:,.1f}" if abs(total) < 1e18 else f"{total:.3e}"


def describe_causes(limit: Limit) -> str:
    """Return the files or terms behind `limit`, or an empty string. The names are users' text."""
    files = [
        f"{file.path} (actual {format_total(file.actual)}, expected {format_total(file.expected)})"
        for file in limit.files
    ]
    means = [f"{file.path} ({file.column} has the mean {file.mean:.6g})" for file in limit.means]
    terms = [f"{entry.term} ({entry.change:.2%})" for entry in limit.terms]
    return abbreviate_names(files + means + terms)


def list_findings(changes: RefitChanges) -> list[str]:
    """Return a sentence for each change that may explain a broken limit."""
    options, blocks = ", ".join(changes.changed_options or ()), changes.new_blocks
    parts = [blocks, *(blocks.deliveries or {}).values()] if blocks else []
    sentences = (
        options and f"The model differs from that of the previous fit in: {options}.",
        *map(describe_rescaled_columns, parts),
        _describe_estimates(changes),
        describe_removal(changes.removed_blocks),
    )
    return list(filter(None, dict.fromkeys(sentences)))


def _describe_estimates(changes: RefitChanges) -> str:
    """Return a sentence that names the deliveries without figures of their own, or nothing."""
    figures = (changes.new_blocks and changes.new_blocks.deliveries) or {}
    names = [
        key.removesuffix(ESTIMATED_SUFFIX) for key in figures if key.endswith(ESTIMATED_SUFFIX)
    ]
    text = abbreviate_names(map(repr, names))
    return text and (
        f"Delivery {text} was merged into far more rows, and no worker can read its own files. So "
        "it breaks a limit unless the merged files rule that out."
    )


def describe_rescaled_columns(blocks: NewBlocks | None) -> str:
    """Return a sentence that names the columns in another unit, or an empty string."""
    names = ", ".join(blocks.rescaled_columns if blocks else ())
    return names and f"The new values of {names} are in another unit than the fitted ones."


def describe_removal(removed: RemovedBlocks | None) -> str:
    """Return a sentence that names the removed files, or an empty string."""
    if removed is None:
        return ""
    paths = ", ".join(removed.paths)
    if omitted_count := removed.block_count - len(removed.paths):
        paths += f" and {omitted_count:,} more"
    files = "1 file" if removed.block_count == 1 else f"{removed.block_count:,} files"
    return f"Removed {files} with {removed.row_count:,} rows: {paths}."
