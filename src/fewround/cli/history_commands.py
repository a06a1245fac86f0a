"""`fewround dataset history`, `files`, `diff`, `tag`, `revert`, `vacuum`, `alter` and `delete`."""

from __future__ import annotations

from argparse import ArgumentParser, Namespace
from collections import Counter

from fewround import TYPE_CHECKING
from fewround.cli.arguments import UsageError, create_client, parse_count, parse_row_count
from fewround.cli.commit_arguments import add_content_options, collect_assignments
from fewround.cli.dataset_commands import (
    add_commit_settings,
    add_dataset_show_arguments,
    print_description,
    print_outcome,
)
from fewround.cli.dataset_text import format_path, format_section
from fewround.cli.output import print_document, print_json, print_text
from fewround.client.errors import CommitRefusedError
from fewround.client.text import escape_text, format_count, format_table, format_time

if TYPE_CHECKING:
    from typing import Any

_SNAPSHOT_HELP = "an id, a delivery's name or a tag"
_REMAINING_TITLES = {
    "remaining_files": (
        "Workers still have these erased or superseded files. Delete any that `block vacuum` leaves"
    ),
    "kept_files": (
        "These files may have erased rows too, but a snapshot or a later commit may need them. "
        "Check them before you delete them"
    ),
    "remaining_outputs": (
        "These scored outputs may have erased rows. Score them again with --overwrite, or delete "
        "them from the output_directory"
    ),
    "caching_workers": "These workers are about to drop their copies",
    "silent_workers": "These workers did not answer, and may have others",
    "former_workers": "These former members did not answer. Erase their disks if they still exist",
}

add_dataset_history_arguments = add_dataset_show_arguments
add_dataset_delete_arguments = add_dataset_show_arguments


def run_dataset_history(arguments: Namespace) -> int:
    history = create_client(arguments).get_history(arguments.name)
    header = ["Snapshot", "Committed", "Delivery", "Notes", "Blocks", "Rows", "Change"]
    rows = [
        [
            entry["snapshot"],
            format_time(entry["committed_at"]),
            ", ".join(entry["deliveries"]),
            "; ".join(_list_notes(entry)),
            f"{entry['block_count']:,}",
            f"{entry['row_count']:,}",
            f"{entry['row_count'] - entry['previous_row_count']:+,}",
        ]
        for entry in history["snapshots"]
    ]
    print_document(
        history, format_table(header, rows, 4) if rows else "No snapshots", arguments.json
    )
    return 0


def _list_notes(entry: dict[str, Any]) -> list[str]:
    notes = {
        "tag": ", ".join(entry["tags"]),
        "with": ", ".join(entry["superseded"]),
        "undoes": entry["reverts"],
        "by": entry["submitter"],
    }
    return ["expired"] * entry["is_expired"] + [f"{k} {text}" for k, text in notes.items() if text]


def add_dataset_files_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument("--snapshot", help=f"{_SNAPSHOT_HELP} (default: the latest)")


def run_dataset_files(arguments: Namespace) -> int:
    listing = create_client(arguments).list_files(arguments.name, arguments.snapshot)
    if arguments.json:
        print_json(listing)
        return 0
    rows = [[file["id"], format_path(file), f"{file['row_count']:,}"] for file in listing["files"]]
    print_text(
        f"{format_table(['Block', 'Path', 'Rows'], rows, 2)}\n"
        f"{'Expired snapshot' if listing['is_expired'] else 'Snapshot'} {listing['snapshot']}: "
        f"{format_count(listing['row_count'], 'row')} in {format_count(len(rows), 'block')}"
    )
    return 0


def add_dataset_diff_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument(
        "old", nargs="?", metavar="OLD", help=f"{_SNAPSHOT_HELP} (default: the one before NEW)"
    )
    parser.add_argument("new", nargs="?", metavar="NEW", help="default: the latest")


def run_dataset_diff(arguments: Namespace) -> int:
    client = create_client(arguments)
    difference = client.diff_snapshots(arguments.name, arguments.old, arguments.new)
    if arguments.json:
        print_json(difference)
        return 0
    lines = [_format_change(change) for change in difference["changes"]]
    lines += [
        f"{'column':<10} {name}: {old or 'absent'} -> {new or 'absent'}"
        for name, (old, new) in difference["column_types"].items()
    ]
    counts = Counter(change["kind"] for change in difference["changes"])
    summary = ", ".join(f"{count:,} {kind}" for kind, count in sorted(counts.items()))
    lines.append(
        f"From snapshot {difference['previous_snapshot'] or 'none'} to {difference['snapshot']}: "
        f"{summary or 'no file has changed'} "
        f"({difference['row_count'] - difference['previous_row_count']:+,} rows)"
    )
    print_text("\n".join(map(escape_text, lines)))
    return 0


def _format_change(change: dict[str, Any]) -> str:
    details = format_count(change["row_count"], "row")
    if change["kind"] == "replaced":
        details += f", before {change['previous_row_count']:,}"
    elif change["kind"] == "renamed":
        details += f", from {change['previous_path']}"
    return f"{change['kind']:<10} {format_path(change)} ({details})"


def add_dataset_tag_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument("tag", metavar="TAG")
    group = parser.add_mutually_exclusive_group()
    group.add_argument("--snapshot", help=f"{_SNAPSHOT_HELP} (default: the latest)")
    group.add_argument("--delete", action="store_true", help="delete the tag")


def run_dataset_tag(arguments: Namespace) -> int:
    client, name, tag = create_client(arguments), arguments.name, arguments.tag
    if arguments.delete:
        client.delete_tag(name, tag)
        print_document(
            {"dataset": name, "tag": tag}, f"Deleted tag {tag} of {name}", arguments.json
        )
    else:
        document = client.tag_snapshot(name, tag, arguments.snapshot)
        text = f"Tag {tag} names snapshot {document['snapshot']} of {name}"
        print_document(document, text, arguments.json)
    return 0


def add_dataset_revert_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument("delivery", metavar="DELIVERY", help="its name, or its snapshot's id")
    parser.add_argument(
        "--name",
        dest="new_name",
        metavar="NAME",
        help="of the new delivery (default: revert-DELIVERY)",
    )
    parser.add_argument("--dry-run", action="store_true", help="only print the changes")
    parser.add_argument(
        "--expect-rows", type=parse_row_count, metavar="N", help="the snapshot's total rows"
    )
    add_content_options(parser)


def run_dataset_revert(arguments: Namespace) -> int:
    try:
        outcome = create_client(arguments).revert_delivery(
            arguments.name,
            arguments.delivery,
            name=arguments.new_name,
            dry_run=arguments.dry_run,
            expect_rows=arguments.expect_rows,
            allow_repeats=arguments.allow_repeats,
            column_types=collect_assignments("--column-type", arguments.column_type),
        )
    except CommitRefusedError as error:
        outcome = error.outcome
    return print_outcome(outcome, arguments.json)


def add_dataset_vacuum_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument(
        "--keep", type=parse_count, metavar="N", help="expire all but the latest N snapshots"
    )
    parser.add_argument(
        "--expire-results",
        action="store_true",
        help="with --keep: also expire the snapshots of published and held results",
    )
    parser.add_argument(
        "--erase",
        action="append",
        default=[],
        metavar="GLOB",
        help="expire each snapshot with such a removed file, even if it is tagged or published",
    )
    parser.add_argument("--dry-run", action="store_true", help="only print what would expire")


def run_dataset_vacuum(arguments: Namespace) -> int:
    if arguments.keep is None and (arguments.expire_results or not arguments.erase):
        raise UsageError("pass --keep N, the number of latest snapshots that do not expire")
    outcome = create_client(arguments).vacuum_dataset(
        arguments.name,
        arguments.keep,
        expire_results=arguments.expire_results,
        erase=arguments.erase,
        dry_run=arguments.dry_run,
    )
    lines = []
    for key, title in (("kept", "Kept for"), ("overridden", "Expired despite")):
        entries = [f"{snapshot}  {', '.join(names)}" for snapshot, names in outcome[key].items()]
        lines += format_section(f"{title} their references", entries)
    lines.append(
        f"{'Dry run: a vacuum would expire' if arguments.dry_run else 'Expired'} "
        f"{format_count(len(outcome['expired']), 'snapshot')} of {arguments.name}, and "
        f"{'keep' if arguments.dry_run else 'kept'} {outcome['kept_count']:,}"
    )
    if outcome["expired"] and not arguments.dry_run:
        command = f"fewround block vacuum DIRECTORY --dataset {arguments.name}"
        lines.append(f"To delete their files, run `{command}` for each copy.")
    omitted = {"remaining_files": "omitted_count", "kept_files": "omitted_kept_count"}
    for key, title in _REMAINING_TITLES.items():
        entries = [x if isinstance(x, str) else f"{x['worker']}  {x['path']}" for x in outcome[key]]
        lines += format_section(title, entries, omitted_count=outcome.get(omitted.get(key, ""), 0))
    print_document(outcome, "\n".join(lines), arguments.json)
    return 0


def add_dataset_alter_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument(
        "--replicas", type=parse_count, metavar="R", help="workers for each file; nothing is copied"
    )
    parser.add_argument("--workers", type=parse_count, metavar="N", help="workers that hold files")
    add_commit_settings(parser)


def run_dataset_alter(arguments: Namespace) -> int:
    settings = {
        "worker_count": arguments.workers,
        "replica_count": arguments.replicas,
        "require_deliveries": arguments.require_deliveries,
        "key": arguments.key,
        "row_identity": arguments.row_identity,
    }
    if all(value is None for value in settings.values()):
        raise UsageError("pass a setting to change, such as --replicas R")
    return print_description(
        create_client(arguments).alter_dataset(arguments.name, **settings), arguments
    )


def run_dataset_delete(arguments: Namespace) -> int:
    create_client(arguments).delete_dataset(arguments.name)
    text = f"Deleted dataset {arguments.name}. Its files and the results of its jobs stay."
    print_document({"dataset": arguments.name}, text, arguments.json)
    return 0
