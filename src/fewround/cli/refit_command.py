"""`fewround refit`."""

from argparse import ArgumentParser, Namespace

from fewround.cli.arguments import add_client_arguments, add_output_argument, create_client
from fewround.cli.fit_command import (
    JOB_OPTIONS,
    LIMIT_OPTIONS,
    Options,
    add_options,
    parse_job_reference,
    print_limited_result,
)
from fewround.cli.output import check_output_path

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
    add_client_arguments(parser)


def run_refit(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    client = create_client(arguments)
    settings = {key: getattr(arguments, key) for key in REFIT_OPTIONS}
    job = client.submit_refit(arguments.fit, **settings)
    return print_limited_result(client, job["job_id"], arguments)
