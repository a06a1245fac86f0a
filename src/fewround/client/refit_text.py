"""The text form of what a refit changed."""

import msgspec

from fewround.client.text import escape_text, format_columns, format_count
from fewround.protocol.limits import (
    LIMIT_TITLES,
    describe_causes,
    format_bound,
    format_total,
    format_value,
    list_broken_limits,
    list_findings,
    list_limits,
)
from fewround.protocol.results import (
    FitManifest,
    FullReadCause,
    Limit,
    NewBlocks,
    RefitChanges,
    RefitEntry,
)
from fewround.results.summary_tables import tabulate_shifts

_LEVEL_SENTENCES = {
    "added": "the level {!r} is new and has its own estimate",
    "removed": "the level {!r} no longer has its own estimate",
    "reference": "the reference is now {!r}",
}
_UNDEFINED_CHANGE = (
    "The previous fit cannot score these rows, or its expected total is not positive"
)
_FULL_READ_CAUSES: dict[FullReadCause, str] = {
    "unsupported_model": "stored sums do not serve this model's family or options",
    "first_refit": "workers had not yet stored sums for this model",
    "levels": "the model's levels have changed",
    "drift": "the estimate has moved too far from that of the stored sums",
    "no_convergence": "the rounds on stored sums did not reach the tolerance",
}


class _Outcome(msgspec.Struct):
    job_id: str = ""
    changes: RefitChanges | None = None


def format_changes(entry: RefitEntry | None, changes: RefitChanges) -> str:
    """`entry` is None for a fit with `previous`."""
    title = f"Changes against job {changes.previous_job_id}"
    if entry:
        title = f"Refit of job {entry.job_id} (snapshot {entry.snapshot})"
    lines = [
        escape_text(title),
        format_columns(tabulate_shifts(changes.shifts))
        or "No coefficient has a shift in standard errors",
        _format_new_blocks(changes.new_blocks),
        *(
            f"    {escape_text(name)}: {_format_new_blocks(blocks)}"
            for name, blocks in (
                (changes.new_blocks and changes.new_blocks.deliveries) or {}
            ).items()
        ),
        *map(escape_text, list_findings(changes)),
        *map(_format_limit, list_limits(changes)),
        *(
            escape_text(f"{item.factor}: {_LEVEL_SENTENCES[item.change].format(item.level)}")
            for item in changes.levels
        ),
    ]
    return "\n".join(lines)


def format_reads(manifest: FitManifest) -> str:
    """Return the largest share of the rows that an exchange of a refit read; nothing for a fit."""
    if manifest.refit is None:
        return ""
    entries, total = [*manifest.rounds, *manifest.exchanges], manifest.snapshot_row_count
    counts = [(x.row_count if x.read_row_count is None else x.read_row_count) or 0 for x in entries]
    if (row_count := max(counts)) < total:
        share = min(max(row_count / total, 0.0001), 0.9999) if row_count else 0
        return f"Read {share:.2%} of the rows ({row_count:,} of {total:,})"
    entry = entries[counts.index(row_count)]
    if manifest.refit.full_read_cause:
        cause = _FULL_READ_CAUSES[manifest.refit.full_read_cause]
    elif entry.read_row_count is not None:
        cause = "workers had no stored sums for these files, as after an upgrade"
    else:
        cause = f"the exchange {entry.name!r} uses no stored sums"
    return escape_text(f"Read 100% of the rows ({total:,}), because {cause}")


def find_broken_limits(content: bytes) -> str | None:
    """Return a message if `content`, the document of any finished job, breaks a limit."""
    outcome = msgspec.json.decode(content, type=_Outcome)
    return describe_broken_limits(outcome.job_id, outcome.changes)


def describe_broken_limits(job_id: str, changes: RefitChanges | None) -> str | None:
    if changes is None or not (broken := list_broken_limits(changes)):
        return None
    lines = [f"Job {job_id} is saved, but breaks {format_count(len(broken), 'limit')}."]
    for limit in broken:
        lines.append(
            f"{LIMIT_TITLES[limit.name]}: {format_value(limit)}, and the limit is"
            f" {format_bound(limit)}."
        )
        if limit.name == "delivery_ratio":
            lines.append(f"    {_format_new_blocks(changes.new_blocks)}")
        elif limit.value is None:
            lines.append(f"    {_UNDEFINED_CHANGE}")
        if causes := describe_causes(limit):
            lines.append(f"    {'Terms' if limit.terms else 'Files'}: {escape_text(causes)}")
    lines += map(escape_text, list_findings(changes))
    lines.append(
        f"Correct {'the model, or correct ' if changes.changed_options else ''}the delivery,"
        " commit it, and start from the same previous fit again."
        " If the change is real, use the saved result."
    )
    return "\n".join(lines)


def _format_limit(limit: Limit) -> str:
    text = f"{LIMIT_TITLES[limit.name]}: {format_value(limit)}"
    return text if limit.bound is None else f"{text} (limit {format_bound(limit)}: {limit.status})"


def _format_new_blocks(blocks: NewBlocks | None) -> str:
    if blocks is None:
        return (
            "The new blocks are unknown: this store lacks the previous fit's snapshot, or that fit"
            " cannot score them"
        )
    if not blocks.block_count:
        return "No block is new"
    ratio = (
        ""
        if blocks.ratio is None
        else f", actual/expected {blocks.ratio:{'.4f' if blocks.ratio < 1e6 else '.3e'}}"
    )
    ratio += "" if blocks.usual_ratio is None else f" (usual: {blocks.usual_ratio:.4f})"
    if blocks.largest_part_ratio > 1:
        ratio += f"; a part of the files differs by a factor of {blocks.largest_part_ratio:.2f}"
    rows = format_count(blocks.row_count, "row")
    if blocks.fitted_row_count not in (None, blocks.row_count):
        rows += f", of which the model fits {blocks.fitted_row_count:,}"
    return (
        f"{format_count(blocks.block_count, 'new block')} ({rows}) under the previous fit:"
        f" actual {format_total(blocks.actual)}, expected {format_total(blocks.expected)}{ratio}"
    )
