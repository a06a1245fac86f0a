"""`fewround dataset create`, `commit`, `show`, `list`, `missing` and `retire`."""

from __future__ import annotations

import sys
from argparse import ArgumentParser, BooleanOptionalAction, Namespace

from fewround import TYPE_CHECKING
from fewround.cli.arguments import UsageError, add_client_arguments, create_client, parse_count
from fewround.cli.commit_arguments import add_commit_options, collect_commit_options
from fewround.cli.dataset_text import format_commit, format_description, format_section
from fewround.cli.output import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    check_output_path,
    print_document,
    print_json,
    print_notice,
    print_rows,
)
from fewround.client.errors import CommitRefusedError
from fewround.files import stream_atomically

if TYPE_CHECKING:
    from typing import Any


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
        help="how many workers hold each file; only shared storage is copied (default: 1)",
    )
    parser.add_argument(
        "--worker-local-paths",
        action="store_true",
        help="workers name their files independently, such as part-0.parquet on each",
    )


def add_dataset_create_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    files = parser.add_mutually_exclusive_group(required=True)
    files.add_argument("--workers", type=parse_count, metavar="N", help="workers that hold files")
    files.add_argument(
        "--location",
        metavar="URI",
        help="s3:// or file://, with Parquet files, a Delta table or an Iceberg metadata file",
    )
    files.add_argument("--iceberg", metavar="CATALOG:TABLE", help="a table of an Iceberg catalog")
    add_dataset_options(parser)
    add_commit_settings(parser)


def add_commit_settings(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--require-deliveries",
        action=BooleanOptionalAction,
        help="refuse a commit that takes its files from a scan of the workers",
    )
    identity = parser.add_mutually_exclusive_group()
    identity.add_argument(
        "--row-identity",
        choices=("all_columns", "none"),
        help="without a key; with none, rows may repeat (default: chosen by the first commit)",
    )
    identity.add_argument(
        "--key",
        nargs="+",
        action="extend",
        metavar="COLUMN",
        help="the columns that identify a row, by which commits find repeated rows",
    )


def run_dataset_create(arguments: Namespace) -> int:
    description = create_client(arguments).create_dataset(
        arguments.name,
        arguments.workers,
        arguments.replicas,
        arguments.worker_local_paths,
        key=arguments.key,
        row_identity=arguments.row_identity,
        require_deliveries=arguments.require_deliveries,
        location=arguments.location,
        iceberg=arguments.iceberg,
    )
    return print_description(description, arguments)


def add_dataset_commit_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    add_commit_options(parser)
    parser.add_argument("--idempotency-key", metavar="KEY", help="a retry gets the same snapshot")
    parser.add_argument(
        "--output", metavar="FILE", help="with --dry-run: write the disks' changes as a delivery"
    )


def run_dataset_commit(arguments: Namespace) -> int:
    if arguments.output is not None and (arguments.delivery or not arguments.dry_run):
        raise UsageError("--output writes what a scan proposes: pass --dry-run, without --delivery")
    check_output_path(arguments.output)
    outcome = request_commit(arguments.name, arguments, collect_commit_options(arguments))
    exit_code = print_outcome(outcome, arguments.json)
    if arguments.output is not None:
        _write_proposal(outcome, arguments.output)
    return exit_code


def request_commit(dataset: str, arguments: Namespace, options: dict[str, Any]) -> dict[str, Any]:
    """Return the outcome of a commit with `options`, even if it is refused."""
    try:
        return create_client(arguments).commit_dataset(
            dataset, dry_run=arguments.dry_run, idempotency_key=arguments.idempotency_key, **options
        )
    except CommitRefusedError as error:
        return error.outcome


def print_outcome(outcome: dict[str, Any], as_json: bool) -> int:
    """Print a commit's outcome, and return the command's exit code."""
    is_refused = outcome["status"] == "refused"
    if is_refused and as_json:
        print_notice(format_commit(outcome))
    print_document(outcome, format_commit(outcome), as_json)
    return EXIT_REFUSED if is_refused else 0


def _write_proposal(outcome: dict[str, Any], path: str) -> None:
    import msgspec

    from fewround.protocol.deliveries import Delivery
    from fewround.protocol.delivery_files import encode_delivery

    if outcome.get("proposal") is None:
        raise OSError(
            f"cannot write {path}: this dry run has no proposal, because its name is committed, "
            "it is refused before the scan, or it has over 300,000 changes"
        )
    labels = {
        change["previous_id"] or change["id"]: change["previous_path"] or change["path"]
        for change in outcome["changes"]
    }
    lines = encode_delivery(msgspec.convert(outcome["proposal"], Delivery), labels)
    stream_atomically(path, lambda file: file.writelines(lines))
    print_notice(
        f"Wrote the proposed delivery to {path}. Review it, and then run "
        f"`fewround dataset commit {outcome['dataset']} --delivery {path}`."
    )


add_dataset_list_arguments = add_client_arguments


def run_dataset_list(arguments: Namespace) -> int:
    names = create_client(arguments).list_datasets()
    print_document({"datasets": names}, "\n".join(names) or "No datasets", arguments.json)
    return 0


def _add_member_arguments(parser: ArgumentParser) -> None:
    add_dataset_show_arguments(parser)
    parser.add_argument("worker", metavar="WORKER")


def add_dataset_retire_arguments(parser: ArgumentParser) -> None:
    _add_member_arguments(parser)
    parser.add_argument(
        "--allow-loss", action="store_true", help="retire it even if it has a block's last copy"
    )


def run_dataset_retire(arguments: Namespace) -> int:
    description = create_client(arguments).retire_worker(
        arguments.name, arguments.worker, allow_loss=arguments.allow_loss
    )
    return print_description(description, arguments)


def add_dataset_missing_arguments(parser: ArgumentParser) -> None:
    _add_member_arguments(parser)
    parser.add_argument("--holder", help="print only this holder's paths, each ended by a NUL byte")
    parser.add_argument(
        "--with-targets",
        action="store_true",
        help="with --holder, follow each path by the one to copy it to; worker-local paths need it",
    )


def run_dataset_missing(arguments: Namespace) -> int:
    document = create_client(arguments).find_missing_files(arguments.name, arguments.worker)
    for key in ("files", "renamed") if arguments.holder is not None else ():
        document[key] = [file for file in document[key] if file["holder"] == arguments.holder]
    files = [file for file in (*document["files"], *document["renamed"]) if file["holder"]]
    if arguments.json:
        print_json(document)
    elif arguments.holder is None or sys.stdout.isatty():
        print_rows((file["holder"], file["path"], file["target_path"]) for file in files)
    elif document["renamed"] and not arguments.with_targets:
        raise UsageError(
            "This dataset has worker-local paths, so a copy at its holder's path could overwrite "
            "another file. Pass --with-targets, and copy each path to the one that follows it."
        )
    else:  # without "./", rsync skips a path that starts with "#" or ";"
        pairs = ((file["path"], file["target_path"] or file["path"]) for file in files)
        paths = (path for pair in pairs for path in pair[: 1 + arguments.with_targets])
        sys.stdout.buffer.write("".join(f"./{path}\0" for path in paths).encode())
    if omitted_count := document["omitted_count"]:
        print_notice(f"{omitted_count:,} more files are listed once these are restored.")
    if lost := [f"{x['path']}  {x['id']}" for x in document["files"] if not x["holder"]]:
        print_notice("\n".join(format_section("No worker has a copy of", lost)))
    if blocked := [file["path"] for file in document["blocked"]]:
        title = (
            f"Not listed, because {arguments.worker} has another file there, or is silent and may "
            "have one. If the producer has that file, deliver it from there to all holders and "
            "commit it. Otherwise it may be damaged: move it away, to the same path below "
            "_retained/NAME/, since it may also be an earlier snapshot's last copy"
        )
        print_notice("\n".join(format_section(title, blocked)))
    return EXIT_FAILURE if lost or blocked else 0


def print_description(description: dict[str, Any], arguments: Namespace) -> int:
    print_document(description, format_description(description), arguments.json)
    return 0
