"""`fewround describe` and `fewround terms`."""

from argparse import ArgumentParser, Namespace

from fewround.cli.arguments import (
    add_client_arguments,
    add_manifest_argument,
    add_output_argument,
    choose_manifest_form,
)
from fewround.cli.fit_command import JOB_OPTIONS, MODEL_OPTIONS, MODEL_PARSERS, Options, add_options
from fewround.cli.input_files import read_model_file
from fewround.cli.output import check_output_path
from fewround.cli.overwriting import check_attached_files
from fewround.cli.result_arguments import add_result_arguments, load_result
from fewround.cli.results import print_result
from fewround.cli.review_commands import run_job
from fewround.client.submissions import create_description, create_term_tests
from fewround.protocol.results import FitResult

DESCRIPTION_OPTIONS: Options = {
    "exposure": (str, "COLUMN", "the denominator of the rate (default: 1 for each row)"),
    "weights": (str, "COLUMN", "multiplies the response and the exposure"),
    "where": MODEL_OPTIONS["where"],
    "snapshot": (str, JOB_OPTIONS["snapshot"][1], "this snapshot, ignoring uncommitted files"),
}


def add_describe_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument(
        "--by",
        action="extend",
        nargs="+",
        default=[],
        metavar="A[:B]",
        help="a table by one column or expression, or by two",
    )
    parser.add_argument(
        "--model", metavar="FILE.toml", help="use its response, exposure, weights and fitted rows"
    )
    parser.add_argument(
        "--response",
        action="append",
        metavar="COLUMN",
        help="the column or expression to total, such as the claim count; repeat it for several",
    )
    add_options(parser, DESCRIPTION_OPTIONS)
    add_output_argument(parser)
    add_manifest_argument(parser)
    add_client_arguments(parser)


def run_describe(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    settings = {key: getattr(arguments, key) for key in DESCRIPTION_OPTIONS}
    responses = arguments.response
    settings["response"] = responses[0] if responses and len(responses) == 1 else responses
    model = arguments.model and read_model_file(arguments.model, MODEL_PARSERS)
    check_attached_files(arguments, model or {})
    submission = create_description(arguments.dataset, arguments.by, model=model, **settings)
    return print_result(run_job(submission, arguments, choose_manifest_form(arguments)), arguments)


def add_terms_arguments(parser: ArgumentParser) -> None:
    add_result_arguments(parser)
    group = parser.add_mutually_exclusive_group()
    group.add_argument(
        "--add",
        action="extend",
        nargs="+",
        default=[],
        metavar="TERM",
        help="test adding this term, instead of dropping each of the model's",
    )
    group.add_argument(
        "--interactions", action="store_true", help="test adding each pair of the model's terms"
    )
    parser.add_argument("--snapshot", metavar="ID|latest", help="the snapshot (default: the fit's)")
    add_output_argument(parser)
    add_manifest_argument(parser)


def run_terms(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    fit = load_result(arguments.fit, arguments, FitResult)
    submission = create_term_tests(fit, arguments.add, arguments.snapshot, arguments.interactions)
    return print_result(run_job(submission, arguments, choose_manifest_form(arguments)), arguments)
