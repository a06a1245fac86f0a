"""The text of a commit's outcome and of a dataset's description."""

from __future__ import annotations

from collections import Counter

from fewround import TYPE_CHECKING
from fewround.client.text import escape_text, format_count, format_submitter, format_time

if TYPE_CHECKING:
    from typing import Any

LISTED_LINE_COUNT = 20
LOCATION_TITLES = {
    "missing": "Missing",
    "under_replicated": "Under-replicated",
    "single_zone": "In fewer than two zones",
    "uncommitted": "Uncommitted",
    "tombstoned": "Copies of removed or replaced blocks",
}
_ROW_IDENTITY_TEXTS = {
    "all_columns": "A later commit that repeats a row will be refused",
    "none": "Only exact copies of files will be refused",
}


def format_section(
    title: str, lines: list[str], limit: int | None = LISTED_LINE_COUNT, omitted_count: int = 0
) -> list[str]:
    """Return no line if `lines` is empty. The response itself lacks `omitted_count` entries."""
    shown = lines[:limit]
    omitted, hint = (
        len(lines) - len(shown) + omitted_count,
        "" if omitted_count else ", which --json lists",
    )
    shown += [f"and {omitted:,} more{hint}"] if omitted else []
    return [f"{title}:", *(f"  {escape_text(line)}" for line in shown)] if lines else []


def format_size(document: dict[str, Any]) -> str:
    return (
        f"{format_count(document['row_count'], 'row')} in "
        f"{format_count(document['block_count'], 'block')}"
    )


def format_path(entry: dict[str, Any]) -> str:
    """Return the path of a file or a change, with its workers if paths are worker-local."""
    return " = ".join(entry.get("locations") or [entry["path"]])


def format_commit(outcome: dict[str, Any]) -> str:
    dataset, changes = outcome["dataset"], outcome["changes"]
    silent = format_section("Silent workers", outcome["silent_workers"])
    if outcome["status"] == "refused":
        causes = [f"{obstacle['code']}: {obstacle['message']}" for obstacle in outcome["obstacles"]]
        title = f"The commit of {dataset} is refused, and nothing has changed"
        return "\n".join(format_section(title, causes, None) + silent)
    counts = Counter(change["kind"] for change in changes)
    omitted = Counter(outcome["omitted_counts"])
    counts.update({kind: omitted[kind] for kind in omitted.keys() - LOCATION_TITLES.keys()})
    change_lines = [
        f"{change['kind']:<10} {format_path(change)} ({format_count(change['row_count'], 'row')})"
        for change in sorted(changes, key=lambda item: (item["kind"] == "added", item["path"]))
    ]
    types_title = "New or changed columns" if outcome["previous_snapshot"] else "Columns"
    snapshot, size = f"snapshot {outcome['snapshot']} of {dataset}", format_size(outcome)
    difference = f"{outcome['row_count'] - outcome['previous_row_count']:+,} rows"
    name = outcome.get("delivery")  # absent in results before 0.6.0
    suffix = f", delivery {escape_text(name)}" if name else ""
    conclusion = {
        "committed": f"Committed {snapshot}: {size} ({difference}){suffix}",
        "unchanged": f"No change to {snapshot}: {size}{suffix}",
        "dry_run": f"Dry run: a commit would give {dataset} {size} ({difference})",
    }
    return "\n".join(
        [
            *format_section(
                ", ".join(f"{counts[kind]:,} {kind}" for kind in sorted(counts)),
                change_lines,
                omitted_count=counts.total() - len(changes),
            ),
            *format_section(types_title, format_column_types(outcome), None),
            *format_section("Kept despite --remove, because they exist", outcome["retained"]),
            *format_section(
                "Left uncommitted", outcome["uncommitted"], omitted_count=omitted["uncommitted"]
            ),
            *format_section(
                "Left out as copies of removed or replaced blocks",
                list(map(format_location, outcome["tombstoned"])),
                omitted_count=omitted["tombstoned"],
            ),
            *format_section("Committed with it, as a backlog", outcome.get("superseded", [])),
            *(
                f"Table {escape_text(table)}: version {version}"
                for table, version in outcome.get("table_versions", {}).items()
            ),
            *format_row_identity(outcome),
            *silent,
            *format_under_replication(outcome),
            conclusion[outcome["status"]],
        ]
    )


def format_row_identity(outcome: dict[str, Any]) -> list[str]:
    """Return a line if the commit has chosen the dataset's row identity."""
    if not (identity := outcome.get("row_identity")):
        return []
    share = outcome.get("repeated_share")
    repeats = (
        f"{100 * share:.3g}% of the sampled rows repeat" if share else "no sampled row repeats"
    )
    return [
        f"Row identity: {identity}; {repeats}. {_ROW_IDENTITY_TEXTS[identity]}. To change it, pass "
        "--key COLUMN or --row-identity to `fewround dataset create`."
    ]


def format_under_replication(outcome: dict[str, Any]) -> list[str]:
    hint = f"`fewround dataset show {outcome['dataset']}` lists them"
    counts = {
        "Under-replicated blocks": outcome.get("under_replicated_count"),  # absent in 0.3.0
        "Blocks without a copy on any worker that answers": outcome.get("missing_count"),
        "Blocks that would not survive the loss of a zone": outcome.get("single_zone_count"),
    }
    return [f"{title}: {count:,}; {hint}" for title, count in counts.items() if count]


def format_column_types(document: dict[str, Any]) -> list[str]:
    return [f"{name}: {text}" for name, text in document["column_types"].items()]


def format_location(location: dict[str, Any]) -> str:
    last_workers = ", ".join(location["last_workers"])
    return (
        f"{location['path']}  {location['id']}  {format_count(location['row_count'], 'row')}  "
        f"held by {', '.join(location['workers']) or 'no worker'}"
        + (f"; at the last commit by {last_workers}" if last_workers else "")
    )


def format_description(description: dict[str, Any]) -> str:
    key, identity = ", ".join(description["key_columns"]), description["row_identity"]
    origin = f"{format_count(description['worker_count'], 'worker')} declared"
    if location := description["location"] or description["iceberg_table"]:
        version = description["table_version"]
        origin = f"in {escape_text(location)}" + (
            "" if version is None else f" at version {version}"
        )
    lines = [
        f"Dataset {description['name']}: {origin}, "
        f"{format_count(len(description['members']), 'member')}, "
        f"{format_count(description['replica_count'], 'replica')}"
        + (", worker-local paths" if description["worker_local_paths"] else "")
        + (f", key ({escape_text(key)})" if key else "")
        + (f", row identity {identity}" if identity and not key else "")
        + (", deliveries required" if description["require_deliveries"] else ""),
        f"Latest snapshot {description['snapshot']}: {format_size(description)}"
        if description["snapshot"]
        else f"No snapshot yet: `fewround dataset commit {description['name']}` makes the first",
        *format_section("Columns", format_column_types(description)),
        *format_section("Snapshots", list(map(format_snapshot, description["snapshots"]))),
        *format_section("Silent workers", description["silent_workers"], None),
    ]
    for key, title in LOCATION_TITLES.items():
        limit = None if key in ("missing", "under_replicated") else LISTED_LINE_COUNT
        lines += format_section(
            title,
            list(map(format_location, description[key])),
            limit,
            description["omitted_counts"].get(key, 0),
        )
    unreadable = [
        f"{file['path']} on {file['worker']}: {file['message']}"
        for file in description["unreadable"]
    ]
    return "\n".join(lines + format_section("Unreadable", unreadable))


def format_snapshot(snapshot: dict[str, Any]) -> str:
    text = f"{snapshot['id']}  {format_time(snapshot['committed_at'])}  {format_size(snapshot)}"
    return text + format_submitter(snapshot.get("submitter"))
