"""`fewround run`."""

from __future__ import annotations

import os
import sys
from argparse import ArgumentParser, Namespace

from fewround import TYPE_CHECKING
from fewround.cli.arguments import UsageError, add_client_arguments, create_client
from fewround.cli.commit_arguments import add_commit_options, collect_commit_options
from fewround.cli.fit_command import JOB_OPTIONS, Options, add_options
from fewround.cli.output import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    EXIT_TRANSIENT,
    check_output_path,
    print_json,
    print_notice,
    print_text,
    write_output,
)
from fewround.client.errors import ClientError

if TYPE_CHECKING:
    from fewround.client.client import Client
    from fewround.client.connection import Document

_RUN_OPTIONS: Options = {
    "snapshot": (str, "NAME|latest", "commit nothing, and fit this delivery or snapshot"),
    "accept_job": (str, "JOB", "publish this held result of the delivery"),
    "priority": (int, "NUMBER", "of the jobs; a higher value runs first (default: 100)"),
    "delay_timeout": JOB_OPTIONS["delay_timeout"],
    "night": (str, "NAME", "refuse a new commit if an earlier run's night sorts after NAME"),
    "previous_night": (str, "NAME", "refuse a new commit unless a run has committed that night"),
}


def add_run_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument(
        "--models", nargs="+", action="extend", metavar="NAME", help="default: all of the dataset"
    )
    parser.add_argument("--atomic", action="store_true", help="publish all models or none")
    parser.add_argument("--new-fit", action="store_true", help="fit anew, as for new labels")
    parser.add_argument(
        "--output-dir", metavar="DIR", help="write each published result to DIR/MODEL/DELIVERY.json"
    )
    parser.add_argument(
        "--output", metavar="FILE", help="write the result of the only model, even if it is held"
    )
    add_options(parser, _RUN_OPTIONS)
    add_client_arguments(parser)
    add_commit_options(parser.add_argument_group("commit"))


def run_run(arguments: Namespace) -> int:
    commit_options = collect_commit_options(arguments)
    if arguments.dry_run:
        raise UsageError("--dry-run publishes nothing. Pass it to `fewround dataset commit`.")
    if arguments.snapshot is not None and commit_options:
        raise UsageError("--snapshot commits nothing, so omit --delivery and its other options")
    if arguments.output is not None and len(set(arguments.models or ())) != 1:
        raise UsageError("--output needs exactly one model in --models; else pass --output-dir")
    if arguments.output is not None and arguments.output_dir is not None:
        directory = os.path.realpath(arguments.output_dir)
        if os.path.commonpath([directory, os.path.realpath(arguments.output)]) == directory:
            raise UsageError("--output must be outside --output-dir, which has published files")
    check_output_path(arguments.output)
    if arguments.output_dir is not None:
        os.makedirs(arguments.output_dir, exist_ok=True)  # noqa: PTH103
        check_output_path(os.path.join(arguments.output_dir, ".fewround"))  # noqa: PTH118
    client = create_client(arguments)
    try:
        run = _execute_run(client, arguments, commit_options)
    except KeyboardInterrupt as error:
        error.add_note("An accepted run continues. Repeat the call to wait for it.")
        raise
    except ClientError as error:
        if error.code not in ("unreachable", "too_many_jobs"):
            raise
        print_notice(f"Error: {error}")
        if arguments.json:
            print_json({"error": {"code": error.code, "message": str(error)}})
        return EXIT_TRANSIENT
    if arguments.json:
        print_json(run)
    return _choose_exit_code(run)


def _execute_run(client: Client, arguments: Namespace, commit_options: Document) -> Document:
    settings = {
        key: getattr(arguments, key) for key in (*_RUN_OPTIONS, "models", "atomic", "new_fit")
    }
    run = client.submit_run(arguments.dataset, **settings, **commit_options)

    from fewround.cli.dataset_text import format_commit  # these imports overlap with the jobs
    from fewround.client.model_text import format_result_status

    def report_result(result: Document) -> None:
        if arguments.output is not None and result["status"] in ("published", "held"):
            content = client.download_model_result(result["model"], result["delivery"])
            write_output(arguments.output, content)
        if result["status"] != "published":
            print_notice(format_result_status(result))
        elif not arguments.json:
            print_text(format_result_status(result))

    if run["status"] == "refused":
        print_notice(format_commit(run["commit"]))
        return run
    if run["commit"] and not arguments.json:
        print_text(format_commit(run["commit"]))
        sys.stdout.flush()  # a scheduler's log then shows that the run is accepted
    return client.wait_for_run(run, arguments.output_dir, report_result)


def _choose_exit_code(run: Document) -> int:
    if run["is_transient"]:
        return EXIT_TRANSIENT
    statuses = {result["status"] for result in run["results"] if not result["is_transient"]}
    if run["status"] == "refused" or statuses & {"held", "refused"}:
        return EXIT_REFUSED
    return EXIT_FAILURE if "failed" in statuses else 0
