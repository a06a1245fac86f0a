"""`fewround refit`."""

from argparse import ArgumentParser, ArgumentTypeError, Namespace

from fewround.cli.arguments import (
    add_client_arguments,
    add_output_argument,
    create_client,
    parse_finite_number,
)
from fewround.cli.fit_command import JOB_OPTIONS, Options, add_options, parse_job_reference
from fewround.cli.output import EXIT_REFUSED, check_output_path, print_notice
from fewround.cli.progress import wait_with_progress


def parse_share(text: str) -> float:
    """An argument type for a share such as 0.05 or 5%."""
    share = parse_finite_number(text.removesuffix("%")) / (100 if text.endswith("%") else 1)
    if not 0 <= share < 1:
        raise ArgumentTypeError(f"expected a share below 1, such as 0.05 or 5%, got {text!r}")
    return share


REFIT_OPTIONS: Options = {
    **{k: JOB_OPTIONS[k] for k in ("snapshot", "priority", "idempotency_key", "delay_timeout")},
    "max_rate_change": (parse_share, "SHARE", "exit with 3 if the mean rate changes by more"),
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
    from fewround.cli.results import print_result  # imports msgspec while the job runs
    from fewround.client.refit_text import describe_excess_rate_change

    content = wait_with_progress(client, job["job_id"])
    exit_code = print_result(content, arguments)
    if message := describe_excess_rate_change(content):
        print_notice(message)
        return EXIT_REFUSED
    return exit_code
