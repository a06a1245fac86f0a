"""The text form of what a refit changed."""

import msgspec

from fewround.client.text import escape_text, format_count, format_table
from fewround.protocol.results import NewBlocks, RefitChanges, RefitEntry

_LEVEL_SENTENCES = {
    "added": "the level {!r} is new and has its own estimate",
    "removed": "the level {!r} has no rows and was removed",
    "reference": "the reference is now {!r}",
}


class _Outcome(msgspec.Struct):
    job_id: str
    changes: RefitChanges | None = None


def format_changes(entry: RefitEntry, changes: RefitChanges) -> str:
    rows = [
        [item.name, f"{item.previous:#.6g}", f"{item.estimate:#.6g}", f"{item.shift:+.2f}"]
        for item in changes.shifts
    ]
    lines = [
        escape_text(f"Refit of job {entry.job_id} (snapshot {entry.snapshot})"),
        format_table(["Largest shifts", "Previous", "Estimate", "Std. errors"], rows)
        if rows
        else "No coefficient has a shift in standard errors",
        f"Change in the mean rate: {_format_rate_change(changes)}",
        _format_new_blocks(changes.new_blocks),
        *(
            escape_text(f"{item.factor}: {_LEVEL_SENTENCES[item.change].format(item.level)}")
            for item in changes.levels
        ),
    ]
    return "\n".join(lines)


def describe_excess_rate_change(content: bytes) -> str | None:
    """Return a message if the finished job's document `content` exceeds its `max_rate_change`."""
    outcome = msgspec.json.decode(content, type=_Outcome)
    changes = outcome.changes
    if changes is None or not changes.exceeds_max_rate_change:
        return None
    return (
        f"The change in the mean rate is {_format_rate_change(changes)}, and the limit is"
        f" {changes.max_rate_change:.2%}. The refit is saved as job {outcome.job_id}."
        " Check the delivery before using it."
    )


def _format_rate_change(changes: RefitChanges) -> str:
    if changes.rate_change is None:
        return "undefined (the expected total is not positive)"
    return f"{changes.rate_change:+.2%}"


def _format_new_blocks(blocks: NewBlocks | None) -> str:
    if blocks is None:
        return "The new blocks are unknown: this store lacks the previous fit's snapshot"
    if not blocks.block_count:
        return "No block is new"
    ratio = "" if blocks.ratio is None else f", actual/expected {blocks.ratio:.4f}"
    return (
        f"{format_count(blocks.block_count, 'new block')} ({format_count(blocks.row_count, 'row')})"
        f" under the previous fit: actual {blocks.actual:,.1f}, expected {blocks.expected:,.1f}"
        f"{ratio}"
    )
