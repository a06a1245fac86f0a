"""`fewround refit`."""

from argparse import ArgumentParser, Namespace

from fewround.cli.arguments import (
    UsageError,
    add_client_arguments,
    add_manifest_argument,
    add_output_argument,
    create_client,
)
from fewround.cli.commit_arguments import add_commit_options, collect_commit_options
from fewround.cli.dataset_commands import print_outcome, request_commit
from fewround.cli.fit_command import (
    JOB_OPTIONS,
    LIMIT_OPTIONS,
    Options,
    add_options,
    parse_job_reference,
    print_limited_result,
)
from fewround.cli.output import check_output_path, print_notice
from fewround.client.client import find_dataset

REFIT_OPTIONS: Options = {
    **{k: JOB_OPTIONS[k] for k in ("snapshot", "priority", "idempotency_key", "delay_timeout")},
    **LIMIT_OPTIONS,
}


def add_refit_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "fit", type=parse_job_reference, metavar="FIT", help="a job id, or a result file"
    )
    add_options(parser, REFIT_OPTIONS)
    add_output_argument(parser)
    add_manifest_argument(parser)
    add_client_arguments(parser)
    group = parser.add_argument_group("commit")
    group.add_argument(
        "--commit", action="store_true", help="first commit the dataset, with the options below"
    )
    add_commit_options(group)


def run_refit(arguments: Namespace) -> int:
    commit_options = collect_commit_options(arguments)
    if (commit_options or arguments.dry_run) and not arguments.commit:
        raise UsageError("the options of a commit, such as --expect-rows, need --commit")
    if arguments.commit and arguments.snapshot is not None:
        raise UsageError("--commit makes the refit's snapshot, so omit --snapshot")
    check_output_path(arguments.output)
    client = create_client(arguments)
    if arguments.dry_run:
        print_notice("This is a dry run, so nothing is refitted or written.")
        outcome = request_commit(find_dataset(client, arguments.fit), arguments, commit_options)
        return print_outcome(outcome, arguments.json)
    settings = {key: getattr(arguments, key) for key in REFIT_OPTIONS}
    job = client.submit_refit(arguments.fit, commit=arguments.commit, **settings, **commit_options)
    return print_limited_result(client, job["job_id"], arguments)
