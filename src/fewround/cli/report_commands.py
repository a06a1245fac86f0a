"""`fewround report` and `fewround tables`."""

import os
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from fewround.cli.arguments import UsageError, create_client
from fewround.cli.impact_arguments import IMPACT_KEYS, add_impact_arguments
from fewround.cli.output import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    check_output_path,
    print_csv,
    print_document,
    print_json,
    print_notice,
    write_output,
)
from fewround.cli.result_arguments import add_result_arguments, load_result, load_verified_fit
from fewround.cli.review_commands import (
    SELECTION_KEYS,
    add_selection_arguments,
    evaluate_on_cluster,
)
from fewround.client.documents import decode_result, read_document, require_complete_result
from fewround.client.errors import ClientError
from fewround.client.review_text import format_verification
from fewround.client.submissions import is_file_name
from fewround.client.text import escape_text
from fewround.errors import RefusalError, abbreviate_names
from fewround.protocol.results import EvaluationResult, FitResult, ManifestForm, RefusedResult


def add_report_arguments(parser: ArgumentParser) -> None:
    add_result_arguments(parser)
    parser.add_argument("second", nargs="?", help="a second fit, for a page that compares the two")
    add_selection_arguments(parser)
    add_impact_arguments(parser)
    parser.add_argument(
        "--evaluation",
        action="append",
        default=[],
        metavar="JOB|FILE",
        help="show this evaluation instead of running one (repeatable)",
    )
    parser.add_argument("--output", metavar="FILE", help="the page (default: report-JOB.html)")


def run_report(arguments: Namespace) -> int:
    from fewround.results.report.page import render_comparison, render_report
    from fewround.results.verification import verify_result

    has_selection = any(getattr(arguments, key) for key in (*SELECTION_KEYS, *IMPACT_KEYS))
    if sum(map(bool, (has_selection, arguments.evaluation, arguments.second))) > 1:
        raise UsageError(
            "a second fit, --evaluation, and --where, --holdout, --by, --dataset, --snapshot or"
            " --baseline exclude each other."
        )
    try:
        fits = [load_result(arguments.fit, arguments, FitResult, "full")]
    except (RefusalError, ClientError) as error:
        if arguments.second is None and _write_refusal_page(error, arguments):
            return EXIT_REFUSED
        raise
    fits += (
        [load_result(arguments.second, arguments, FitResult, "full")] if arguments.second else []
    )
    path = _choose_page_path(arguments, "-".join(fit.job_id for fit in fits))
    evaluations = [
        load_result(x, arguments, EvaluationResult, "full") for x in arguments.evaluation
    ]
    text = f"Wrote {path}."
    if not arguments.second and not evaluations:
        if has_selection:
            evaluations = _run_evaluations(fits[0], arguments)
        elif not is_file_name(arguments.fit):
            with _skip_impossible_evaluation():
                evaluations = _run_evaluations(fits[0], arguments)
        else:
            text += (
                f" `fewround report {fits[0].job_id}` adds exposure and actual against expected."
            )
    page = render_comparison(*fits) if arguments.second else render_report(fits[0], *evaluations)
    write_output(path, page.encode())
    problems = []
    for fit in fits:
        if found := verify_result(fit):
            print_notice(format_verification(fit, found, None))
            problems += found
    evaluation_id = evaluations[0].job_id if evaluations else None
    outcome = {"path": path, "evaluation_job_id": evaluation_id, "problems": problems}
    print_document(outcome, text, arguments.json)
    return EXIT_FAILURE if problems else 0


def add_tables_arguments(parser: ArgumentParser) -> None:
    add_result_arguments(parser)
    parser.add_argument("severity", nargs="?", help="a second fit, by which to multiply the first")
    parser.add_argument(
        "--per-value",
        action="store_true",
        help="a row per value of each numeric column; with a job id, also exposures",
    )
    parser.add_argument("--evaluation", metavar="JOB|FILE", help="add this evaluation's exposures")
    parser.add_argument("--output", metavar="FILE", help="the CSV file (default: standard output)")


def run_tables(arguments: Namespace) -> int:
    from fewround.results.csv_output import format_rating_tables
    from fewround.results.rating_tables import list_rating_rows

    check_output_path(arguments.output)
    fit, evaluation = load_verified_fit(arguments.fit, arguments), None
    severity = load_verified_fit(arguments.severity, arguments) if arguments.severity else None
    if arguments.evaluation:
        evaluation = load_result(arguments.evaluation, arguments, EvaluationResult)
    elif arguments.per_value and not (severity or is_file_name(arguments.fit)):
        with _skip_impossible_evaluation():
            evaluation = _evaluate_fitted_rows(fit, arguments)
    inputs = fit, evaluation, arguments.per_value, severity
    if arguments.output is not None:
        write_output(arguments.output, format_rating_tables(*inputs))
    if arguments.json:
        print_json({"rows": list_rating_rows(*inputs)})
    elif arguments.output is None:
        print_csv(format_rating_tables(*inputs))
    return 0


def _choose_page_path(arguments: Namespace, name: str) -> str:
    path: str = arguments.output or f"report-{os.path.basename(name)}.html"  # noqa: PTH119
    check_output_path(path)
    return path


def _write_refusal_page(error: RefusalError | ClientError, arguments: Namespace) -> bool:
    """Return False if `error`, from loading `arguments.fit`, has another cause than a refusal."""
    from fewround.results.report.page import render_refusal

    if isinstance(error, RefusalError):
        job_id, reason = arguments.fit, error.reason
        page = create_client(arguments).render_report(job_id)
    elif is_file_name(arguments.fit):
        try:
            refusal = msgspec.json.decode(read_document(arguments.fit), type=RefusedResult)
        except (ValueError, RecursionError):
            return False
        job_id, reason = refusal.job_id, refusal.reason
        page = render_refusal(job_id, reason)
    else:
        return False
    path = _choose_page_path(arguments, job_id)
    write_output(path, page.encode())
    text = f"Wrote {path}. Job {job_id} was refused ({reason.code})."
    print_document({"path": path, "reason": msgspec.to_builtins(reason)}, text, arguments.json)
    return True


@contextmanager
def _skip_impossible_evaluation() -> Iterator[None]:
    """Continue without an evaluation that the user did not ask for, if it cannot run."""
    notice = "The output has no exposures and no actual against expected, because"
    try:
        yield
    except RefusalError as error:
        if error.reason.code == "expired_snapshot":
            print_notice(f"{notice} the fit's snapshot has expired.")
            return
        if error.reason.code != "unreachable_blocks":
            raise
        paths = escape_text(abbreviate_names(error.reason.terms))
        print_notice(f"{notice} no worker has these files of the fit: {paths}.")
    except ClientError as error:
        if error.code == "not_found":
            print_notice(f"{notice} the fit's dataset was deleted.")
            return
        if error.code != "forbidden":
            raise
        print_notice(f"{notice} an evaluation needs the role 'submit'.")


def _run_evaluations(fit: FitResult, arguments: Namespace) -> list[EvaluationResult]:
    """Evaluate the selected rows and, for their exposure, the fitted rows of the same snapshot."""
    from fewround.results.effects import has_fitted_rows

    selected = _run_evaluation(fit, arguments)
    if has_fitted_rows(fit, selected) or selected.manifest.snapshot != fit.manifest.snapshot:
        return [selected]  # the workers may no longer have the fit's snapshot
    return [selected, _evaluate_fitted_rows(fit, arguments)]


def _evaluate_fitted_rows(fit: FitResult, arguments: Namespace) -> EvaluationResult:
    selection: dict[str, object] = {**dict.fromkeys(SELECTION_KEYS + IMPACT_KEYS), "by": []}
    selection["where"] = fit.model.fitted_condition
    return _run_evaluation(fit, Namespace(**vars(arguments) | selection))


def _run_evaluation(fit: FitResult, arguments: Namespace) -> EvaluationResult:
    # The blocks show which evaluated rows were fitted, if the fit lists its own.
    manifest: ManifestForm = "compact" if fit.manifest.is_compact else "full"
    content = require_complete_result(evaluate_on_cluster(fit, arguments, manifest))
    return decode_result(content, EvaluationResult)
