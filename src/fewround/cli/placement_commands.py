"""`fewround dataset repair`, `dataset rebalance` and `worker drain`."""

from __future__ import annotations

from argparse import ArgumentParser, Namespace
from collections import defaultdict
from pathlib import Path
from urllib.parse import quote

from fewround.cli.arguments import UsageError, add_client_arguments, create_client
from fewround.cli.dataset_text import format_section
from fewround.cli.output import EXIT_FAILURE, EXIT_REFUSED, print_document, print_notice, print_rows
from fewround.client.connection import Document
from fewround.client.errors import LastCopiesError
from fewround.client.text import escape_text, format_count
from fewround.errors import abbreviate_names
from fewround.files import write_atomically

_UNPLANNED_TITLES = {
    "no_holder": "No answering worker has these blocks. Start a holder, or deliver them again",
    "no_target": "No further worker or zone can take these blocks. Add a worker",
    "occupied_path": (
        "Each worker that could take these blocks has another file at their path. Commit that file "
        "if it is new. Otherwise move it to the same path below _retained/NAME/"
    ),
    "other_files": (
        "No worker can take the Delta table of these blocks: each has other files, a damaged file "
        "(see `dataset show`), or a log that the source's does not continue. Move an outdated "
        "replica's directory away, or add a worker"
    ),
    "one_replica": "One replica leaves these blocks in one zone. Run `dataset alter --replicas 2`",
}


def add_dataset_repair_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME")
    parser.add_argument(
        "--plan", action="store_true", required=True, help="list the copies; none is made"
    )
    parser.add_argument(
        "--output-dir", metavar="DIR", help="write rsync's list for each pair of workers here"
    )
    add_client_arguments(parser)


add_dataset_rebalance_arguments = add_dataset_repair_arguments


def run_dataset_repair(arguments: Namespace) -> int:
    _check_output_directory(arguments.output_dir)
    return _print_plan(create_client(arguments).plan_repair(arguments.name), arguments)


def run_dataset_rebalance(arguments: Namespace) -> int:
    _check_output_directory(arguments.output_dir)
    return _print_plan(create_client(arguments).plan_rebalance(arguments.name), arguments)


def add_worker_drain_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("worker", metavar="NAME")
    parser.add_argument(
        "--undo", action="store_true", help="give it work and copies again, and end its retirements"
    )
    add_client_arguments(parser)


def run_worker_drain(arguments: Namespace) -> int:
    client, name = create_client(arguments), escape_text(arguments.worker)
    if arguments.undo:
        status, text = client.undo_drain(arguments.worker), f"{name} is active"
        if datasets := status["restored_datasets"]:
            text += f", and no longer retired from {abbreviate_names(datasets)}"
        print_document(status, text, arguments.json)
        return 0
    try:
        status = client.drain_worker(arguments.worker)
    except LastCopiesError as error:
        if arguments.json:
            print_notice(_format_last_copies(error.status))
        print_document(error.status, _format_last_copies(error.status), arguments.json)
        return EXIT_REFUSED
    text = f"{name} is drained, and has no last copy. You can stop it."
    print_document(status, text, arguments.json)
    return 0


def _format_last_copies(status: Document) -> str:
    lines = [f"{escape_text(status['worker'])} is draining, but is not safe to stop."]
    commands = []
    for dataset, found in status["last_copies"].items():
        title = f"No worker that answers and stays has these blocks of {dataset}"
        paths = [block["path"] for block in found["blocks"]]
        lines += format_section(title, paths, omitted_count=found["block_count"] - len(paths))
        title = f"These files of {dataset} are temporary or unreadable. Complete or delete them"
        lines += format_section(title, found["unknown_paths"])
        if not (paths or found["unknown_paths"]):
            title = (
                f"An earlier drain found these uncommitted files of {dataset}, and the worker is "
                "now silent. Start it and drain again, or give them up with --undo and drain again"
            )
            lines += format_section(title, found["uncommitted_paths"])
            continue
        if dataset in status["undeclared_datasets"]:
            remedy = "Move that directory out of the data directory"
            if not found["unknown_paths"]:
                remedy += ", or copy it to a worker that stays"
            lines.append(f"No dataset is named {escape_text(dataset)}. {remedy}.")
            continue
        if not all(block["workers"] for block in found["blocks"]):
            lines.append(
                "No answering worker has some of them. Start or mount their holders. If they were "
                f"deleted, `fewround dataset vacuum {dataset}` can expire their earlier snapshots."
            )
        if any(block["workers"] for block in found["blocks"]):
            commands.append(f"`fewround dataset repair {dataset} --plan`")
    title = (
        "It has the only copy of some rows of these outputs. Score them again with --overwrite, "
        "or move them out of its output_directory"
    )
    lines += format_section(title, status["outputs"])
    if commands:
        copies = " and ".join(commands)
        lines.append(f"Commit any new files, make the copies of {copies}, and drain again.")
    return "\n".join(lines)


def _check_output_directory(directory: str | None) -> None:
    if directory is not None and Path(directory).exists() and any(Path(directory).iterdir()):
        raise UsageError(
            f"--output-dir {directory} is not empty, so it could mix two plans. Name a new one."
        )


def _print_plan(plan: Document, arguments: Namespace) -> int:
    copies = plan["copies"]
    if arguments.output_dir is not None:
        _write_lists(copies, Path(arguments.output_dir))
    pair_count = len({(copy["source"], copy["target"]) for copy in copies})
    row_count = sum(copy["row_count"] for copy in copies)
    summary = (
        f"{len(copies):,} {'copy' if len(copies) == 1 else 'copies'} with "
        f"{format_count(row_count, 'row')}, for {format_count(pair_count, 'pair')} of workers"
        if copies
        else "No copies to make"
    )
    if arguments.output_dir is not None or arguments.json:
        print_document(plan, summary, arguments.json)
    else:
        print_rows((x["source"], x["target"], x["path"], x["target_path"]) for x in copies)
        print_notice(summary)
    if plan["silent_workers"]:
        print_notice(
            f"Copies on silent workers do not count: {abbreviate_names(plan['silent_workers'])}"
        )
    if plan["is_truncated"]:
        print_notice("The plan is incomplete. Make these copies, and then plan again.")
    for cause, title in _UNPLANNED_TITLES.items():
        if paths := [block["path"] for block in plan["unplanned"] if block["cause"] == cause]:
            print_notice("\n".join(format_section(title, paths)))
    return EXIT_FAILURE if plan["unplanned"] else 0


def _write_lists(copies: list[Document], directory: Path) -> None:
    """Write TARGET/SOURCE.files, or .staged and .renames for the copies that change their path.

    The suffixes differ so that a loop over the former never puts one of the latter at its path.
    """
    lists = defaultdict[Path, list[str]](list)
    for copy in copies:
        target, source = (_format_file_name(copy[key]) for key in ("target", "source"))
        if copy["target_path"]:
            lists[Path(target, f"{source}.staged")].append(copy["path"])
            lists[Path(target, f"{source}.renames")] += copy["path"], copy["target_path"]
        else:
            lists[Path(target, f"{source}.files")].append(copy["path"])
    directory.mkdir(parents=True, exist_ok=True)
    for name, paths in lists.items():
        (directory / name).parent.mkdir(exist_ok=True)
        # Without "./", rsync skips a path that starts with "#" or ";".
        lines = ("./\0" if path == "." else f"./{path}\0" for path in paths)
        write_atomically(directory / name, "".join(lines).encode())


def _format_file_name(worker: str) -> str:
    """Return the name with percent escapes, as one component of a path that is not hidden."""
    name = quote(worker, safe="")
    return f"%2E{name[1:]}" if name.startswith(".") else name
