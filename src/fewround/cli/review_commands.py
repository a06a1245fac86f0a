"""Commands that check, compare and evaluate a fit."""

from argparse import ArgumentParser, Namespace
from typing import Any

import msgspec

from fewround.cli.arguments import (
    add_client_arguments,
    add_manifest_argument,
    choose_manifest_form,
    create_client,
)
from fewround.cli.impact_arguments import add_impact_arguments, load_impact_options
from fewround.cli.output import (
    EXIT_FAILURE,
    check_output_path,
    print_document,
)
from fewround.cli.progress import wait_with_progress
from fewround.cli.result_arguments import (
    RESULT_HELP,
    add_result_arguments,
    load_result,
    load_verified_fit,
)
from fewround.cli.results import print_result
from fewround.client.documents import decode_result, require_complete_result
from fewround.client.errors import ClientError
from fewround.client.review_text import format_comparison, format_verification
from fewround.client.submissions import create_evaluation, create_recomputation
from fewround.protocol.results import (
    FitResult,
    ManifestForm,
    RecomputationResult,
)

SELECTION_KEYS = ("where", "holdout", "by", "dataset", "snapshot")
_PREMIUM_KEYS = ("amount", "claim_count", "allow_different_data")


def add_verify_arguments(parser: ArgumentParser) -> None:
    add_result_arguments(parser)
    parser.add_argument(
        "--recompute", action="store_true", help="measure the drift by a dense pass on the workers"
    )


def run_verify(arguments: Namespace) -> int:
    from fewround.results.verification import measure_differences, verify_result

    try:
        fit = load_result(arguments.fit, arguments, FitResult, "full")
    except ClientError as error:
        if error.code != "invalid_result":
            raise
        raise ClientError("unverified", error.message) from None  # exits as any failed check does
    problems = verify_result(fit)
    differences = None
    if arguments.recompute and not problems:
        content = require_complete_result(run_job(create_recomputation(fit), arguments, "full"))
        recomputation = decode_result(content, RecomputationResult)
        problems = verify_result(fit, recomputation)
        differences = measure_differences(fit, recomputation)
    outcome = {"job_id": fit.job_id, "problems": problems, "differences": differences}
    print_document(outcome, format_verification(fit, problems, differences), arguments.json)
    return EXIT_FAILURE if problems else 0


def add_compare_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("first", help=f"the baseline: {RESULT_HELP}")
    parser.add_argument("second", help=RESULT_HELP)
    add_client_arguments(parser)


def run_compare(arguments: Namespace) -> int:
    from fewround.results.comparison import compare_fits

    first, second = (
        load_verified_fit(x, arguments, "full") for x in (arguments.first, arguments.second)
    )
    comparison = compare_fits(first, second)
    print_document(msgspec.to_builtins(comparison), format_comparison(comparison), arguments.json)
    return 0


def add_evaluate_arguments(parser: ArgumentParser) -> None:
    add_result_arguments(parser)
    parser.add_argument("severity", nargs="?", help="a severity fit, to evaluate the pure premium")
    add_selection_arguments(parser)
    group = parser.add_argument_group("pure premium")
    group.add_argument(
        "--amount",
        metavar="EXPRESSION",
        help="the total cost of a row's claims (default: A, if the severity model is of I(A / N),"
        " or of A with the exposure N, for the claim count N)",
    )
    group.add_argument(
        "--claim-count",
        metavar="EXPRESSION",
        help="the number of a row's claims (default: the frequency model's, if that shows it)",
    )
    group.add_argument(
        "--allow-different-data",
        action="store_true",
        help="accept fits of two snapshots or datasets, whose leak check is then unverified",
    )
    add_impact_arguments(parser, has_severity=True)
    parser.add_argument("--output", metavar="FILE", help="write the evaluation as JSON, atomically")
    add_manifest_argument(parser)


def run_evaluate(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    fit = load_result(arguments.fit, arguments, FitResult)
    severity = arguments.severity and load_result(arguments.severity, arguments, FitResult)
    options = {key: getattr(arguments, key) for key in _PREMIUM_KEYS}
    manifest = choose_manifest_form(arguments)
    content = evaluate_on_cluster(fit, arguments, manifest, severity=severity, **options)
    return print_result(content, arguments)


def add_selection_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--where", metavar="CONDITION", help="replaces the fit's filter and holdout"
    )
    parser.add_argument(
        "--holdout", metavar="CONDITION", help="the rows, within the filter (default: the fit's)"
    )
    parser.add_argument(
        "--by",
        action="extend",
        nargs="+",
        default=[],
        metavar="COLUMN",
        help="a column or expression to tabulate, besides those of the model, or two as in A:B",
    )
    parser.add_argument("--dataset", help="the dataset (default: the fit's)")
    parser.add_argument(
        "--snapshot",
        metavar="ID|latest",
        help="the snapshot (default: the fit's, or the latest one of another dataset)",
    )


def evaluate_on_cluster(
    fit: FitResult, arguments: Namespace, manifest: ManifestForm, **options: Any
) -> bytes:
    selection = {key: getattr(arguments, key) for key in SELECTION_KEYS}
    options |= load_impact_options(arguments)
    return run_job(create_evaluation(fit, **selection, **options), arguments, manifest)


def run_job(submission: dict[str, Any], arguments: Namespace, manifest: ManifestForm) -> bytes:
    client = create_client(arguments)
    return wait_with_progress(client, client.submit(submission)["job_id"], manifest)
