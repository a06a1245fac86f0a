"""`fewround dataset create`, `commit`, `show`, `list`, `missing` and `retire`."""

from __future__ import annotations

import sys
from argparse import ArgumentParser, ArgumentTypeError, Namespace, _ActionsContainer
from collections import Counter

from fewround import TYPE_CHECKING
from fewround.cli.arguments import (
    UsageError,
    add_client_arguments,
    create_client,
    parse_count,
    parse_row_count,
)
from fewround.cli.output import EXIT_FAILURE, EXIT_REFUSED, print_document, print_json, print_notice
from fewround.client.errors import CommitRefusedError
from fewround.client.text import escape_text, format_count, format_submitter, format_time

if TYPE_CHECKING:
    from typing import Any

LISTED_LINE_COUNT = 20
LOCATION_TITLES = {
    "missing": "Missing",
    "under_replicated": "Under-replicated",
    "uncommitted": "Uncommitted",
    "tombstoned": "Copies of removed or replaced blocks",
}


def add_dataset_show_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME")
    add_client_arguments(parser)


def run_dataset_show(arguments: Namespace) -> int:
    return print_description(create_client(arguments).get_dataset(arguments.name), arguments)


def add_dataset_options(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--replicas",
        type=parse_count,
        default=1,
        metavar="R",
        help="how many workers hold each file; nothing is copied (default: 1)",
    )
    parser.add_argument(
        "--worker-local-paths",
        action="store_true",
        help="workers name their files independently, such as part-0.parquet on each",
    )


def add_dataset_create_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument(
        "--workers", type=parse_count, required=True, metavar="N", help="workers that hold files"
    )
    add_dataset_options(parser)
    parser.add_argument(
        "--key",
        nargs="+",
        action="extend",
        metavar="COLUMN",
        help="the columns that identify a row, by which commits find repeated rows (default: all)",
    )


def run_dataset_create(arguments: Namespace) -> int:
    description = create_client(arguments).create_dataset(
        arguments.name,
        arguments.workers,
        arguments.replicas,
        arguments.worker_local_paths,
        key=arguments.key,
    )
    return print_description(description, arguments)


def add_dataset_commit_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    add_commit_options(parser)
    parser.add_argument(
        "--idempotency-key", metavar="KEY", help="a repeated commit returns this one's snapshot"
    )


def add_commit_options(parser: _ActionsContainer) -> None:
    parser.add_argument("--dry-run", action="store_true", help="only print the changes")
    parser.add_argument(
        "--expect-rows", type=parse_row_count, metavar="N", help="the snapshot's total rows"
    )
    parser.add_argument(
        "--files", metavar="LIST", help="a text file with every path of the snapshot, one per line"
    )
    parser.add_argument(
        "--incremental",
        action="store_true",
        help="--files lists only new and replaced files; others stay unless --remove matches them",
    )
    for option, description in (
        ("--remove", "confirm that these paths are deleted"),
        ("--reinstate", "accept an earlier version of these paths"),
        ("--allow-repeats", "confirm that these new files' rows are distinct records"),
    ):
        parser.add_argument(option, action="append", default=[], metavar="GLOB", help=description)
    parser.add_argument(
        "--column-type",
        action="append",
        default=[],
        type=parse_column_type,
        metavar="NAME=TYPE",
        help="change a column to number, boolean, text, date, timestamp[:ZONE] or 'low<high'",
    )
    parser.add_argument(
        "--parent",
        metavar="SNAPSHOT",
        help="refuse if another snapshot is the latest; 'none' before the first commit",
    )
    parser.add_argument(
        "--base",
        action="append",
        metavar="SNAPSHOT",
        help="the preceding delivery's snapshot; refuse if a later one shows that this may be late",
    )


def parse_column_type(text: str) -> tuple[str, str]:
    name, separator, type_text = text.partition("=")
    if not (name and separator):
        raise ArgumentTypeError(f"{text!r} does not have the form NAME=TYPE, such as zip=text")
    return name, type_text


def collect_commit_options(arguments: Namespace) -> dict[str, Any]:
    """Return the arguments of `create_commit_request` that the command line sets."""
    keys = ("expect_rows", "files", "remove", "reinstate", "allow_repeats", "parent", "base")
    options = {key: value for key in keys if (value := getattr(arguments, key)) not in (None, [])}
    if "files" in options:
        from fewround.cli.input_files import read_file_list

        options["files"] = read_file_list(arguments.files, arguments.incremental)
    if arguments.incremental:
        if "files" not in options:
            raise UsageError("--incremental requires --files LIST, with the new and replaced paths")
        options["incremental"] = True
    if arguments.column_type:
        options["column_types"] = dict(arguments.column_type)
    return options


def run_dataset_commit(arguments: Namespace) -> int:
    return commit_and_print(arguments.name, arguments)


def commit_and_print(dataset: str, arguments: Namespace) -> int:
    options = collect_commit_options(arguments)
    try:
        outcome = create_client(arguments).commit_dataset(
            dataset, dry_run=arguments.dry_run, idempotency_key=arguments.idempotency_key, **options
        )
    except CommitRefusedError as error:
        outcome = error.outcome
        if arguments.json:
            print_notice(format_commit(outcome))
    print_document(outcome, format_commit(outcome), arguments.json)
    return EXIT_REFUSED if outcome["status"] == "refused" else 0


add_dataset_list_arguments = add_client_arguments


def run_dataset_list(arguments: Namespace) -> int:
    names = create_client(arguments).list_datasets()
    print_document({"datasets": names}, "\n".join(names) or "No datasets", arguments.json)
    return 0


def add_dataset_retire_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument("worker", metavar="WORKER")


def run_dataset_retire(arguments: Namespace) -> int:
    description = create_client(arguments).retire_worker(arguments.name, arguments.worker)
    return print_description(description, arguments)


def add_dataset_missing_arguments(parser: ArgumentParser) -> None:
    add_dataset_retire_arguments(parser)
    parser.add_argument("--holder", help="print only this holder's paths, each ended by a NUL byte")


def run_dataset_missing(arguments: Namespace) -> int:
    document = create_client(arguments).find_missing_files(arguments.name, arguments.worker)
    if arguments.holder is not None:
        document["files"] = [x for x in document["files"] if x["holder"] == arguments.holder]
    files = [file for file in document["files"] if file["holder"]]
    if arguments.json:
        print_json(document)
    elif arguments.holder is None or sys.stdout.isatty():
        lines = (f"{file['holder']}\t{escape_text(file['path'])}\n" for file in files)
        sys.stdout.buffer.write("".join(lines).encode())
    else:  # without "./", rsync skips a path that starts with "#" or ";"
        sys.stdout.buffer.write("".join(f"./{file['path']}\0" for file in files).encode())
    if omitted_count := document["omitted_count"]:
        print_notice(f"{omitted_count:,} more files are listed once these are restored.")
    if lost := [f"{x['path']}  {x['id']}" for x in document["files"] if not x["holder"]]:
        print_notice("\n".join(format_section("No worker has a copy of", lost)))
    if blocked := [file["path"] for file in document["blocked"]]:
        title = (
            f"Not listed, because {arguments.worker} has another file there. If the producer has "
            "that file, deliver it from there to all holders and commit it. Otherwise it may be "
            "damaged: move it away"
        )
        print_notice("\n".join(format_section(title, blocked)))
    if mismatches := [f"{x['holder']}:{x['path']}" for x in document.get("path_mismatches", ())]:
        title = (
            f"Not listed, because {arguments.worker} held these as pieces or at other worker-local "
            "paths. Copy each to the producer's current path for it on that worker, or else to the "
            "same directory under a name that no delivery uses. Then commit with --expect-rows"
        )
        print_notice("\n".join(format_section(title, mismatches)))
    return EXIT_FAILURE if lost or blocked or mismatches else 0


def print_description(description: dict[str, Any], arguments: Namespace) -> int:
    print_document(description, format_description(description), arguments.json)
    return 0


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
        f"{change['kind']:<10} {change['path']} ({format_count(change['row_count'], 'row')})"
        for change in sorted(changes, key=lambda change: change["kind"] == "added")
    ]
    changed_types = format_column_types(outcome) if outcome["previous_snapshot"] else []
    snapshot, size = f"snapshot {outcome['snapshot']} of {dataset}", format_size(outcome)
    difference = f"{outcome['row_count'] - outcome['previous_row_count']:+,} rows"
    conclusion = {
        "committed": f"Committed {snapshot}: {size} ({difference})",
        "unchanged": f"No change to {snapshot}: {size}",
        "dry_run": f"Dry run: a commit would give {dataset} {size} ({difference})",
    }
    return "\n".join(
        [
            *format_section(
                ", ".join(f"{counts[kind]:,} {kind}" for kind in counts),
                change_lines,
                omitted_count=counts.total() - len(changes),
            ),
            *format_section("New or changed columns", changed_types),
            *format_section("Kept despite --remove, because they exist", outcome["retained"]),
            *format_section(
                "Left uncommitted", outcome["uncommitted"], omitted_count=omitted["uncommitted"]
            ),
            *format_section(
                "Left out as copies of removed or replaced blocks",
                list(map(format_location, outcome["tombstoned"])),
                omitted_count=omitted["tombstoned"],
            ),
            *silent,
            *format_under_replication(outcome),
            conclusion[outcome["status"]],
        ]
    )


def format_under_replication(outcome: dict[str, Any]) -> list[str]:
    block_count = outcome.get("under_replicated_count")  # absent in the results of 0.3.0
    hint = f"`fewround dataset show {outcome['dataset']}` lists them"
    return [f"Under-replicated blocks: {block_count:,}; {hint}"] if block_count else []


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
    key = ", ".join(description["key_columns"])
    lines = [
        f"Dataset {description['name']}: {format_count(description['worker_count'], 'worker')} "
        f"declared, {format_count(len(description['members']), 'member')}, "
        f"{format_count(description['replica_count'], 'replica')}"
        + (", worker-local paths" if description["worker_local_paths"] else "")
        + (f", key ({escape_text(key)})" if key else ""),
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
