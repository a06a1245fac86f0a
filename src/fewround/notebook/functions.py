"""The functions that `fewround` exports for data frames."""

import logging
from collections.abc import Iterable
from typing import Any

import msgspec

from fewround.client.client import encode_request
from fewround.client.fit import Fit
from fewround.client.frames import Description, Evaluation, TermTests
from fewround.client.submissions import (
    check_setting_names,
    create_description,
    create_evaluation,
    create_fit_submission,
    create_term_tests,
)
from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.model.design.saved import load_model
from fewround.notebook.claim_samples import has_leaked_claims
from fewround.notebook.execution import query_frame, run_on_frame
from fewround.notebook.frame_rows import Frame
from fewround.programs.jobs import create_program
from fewround.programs.review.pure_premium import (
    bind_selection,
    create_leak_refusal,
    create_severity_condition,
)
from fewround.programs.review.row_queries import count_true_rows, create_call
from fewround.protocol.api import AnySubmission
from fewround.protocol.job_kinds import list_fit_references
from fewround.protocol.results import (
    EvaluationResult,
    FitResult,
    Result,
    convert_to_document,
    encode_json,
)

_DATASET = "frame"
_CLUSTER_OPTIONS = frozenset(
    {"snapshot", "priority", "idempotency_key", "delay_timeout"}
    | {"previous", "max_rate_change", "max_delivery_ratio"}
)


def fit(frame: Any, formula: str, **options: Any) -> Fit:
    """Fit a model to a pandas, Polars or Arrow table in this process, without a cluster.

    `options` are those of `Client.fit`, such as `family`, `exposure`, `weights` and `where`.
    A categorical column keeps the order of its categories. A model without a finite estimate
    raises `RefusalError`.

    >>> model = fewround.fit(policies, "claims ~ C(region) + log(age)", exposure="years")
    >>> model.summary()
    """
    check_setting_names(options)
    if names := sorted(_CLUSTER_OPTIONS.intersection(options)):
        raise TypeError(f"fit() of a frame has no setting {names[0]!r}, which needs a cluster")
    return Fit(encode_json(_run_job(create_fit_submission(_DATASET, formula, **options), frame)))


def evaluate(
    fit: Fit,
    frame: Any,
    *,
    where: str | None = None,
    by: str | Iterable[str] = (),
    holdout: str | None = None,
    severity: Fit | None = None,
) -> Evaluation:
    """Return the deviance, lift, Gini and actual against expected of `fit` on the rows of `frame`.

    The arguments and the result are those of `Client.evaluate`.
    """
    request = create_evaluation(fit.result, where, by, holdout=holdout, severity=severity)
    result = _run_job(request, frame)
    assert isinstance(result, EvaluationResult)
    if severity is not None:
        _check_severity_frame(fit.result, severity.result, result, frame)
    return Evaluation(convert_to_document(result))


def describe(
    frame: Any,
    by: str | Iterable[str] = (),
    *,
    response: str | None = None,
    exposure: str | None = None,
    weights: str | None = None,
    where: str | None = None,
) -> Description:
    """Return the schema of `frame`, and its one-way and two-way tables, as `Client.describe`.

    >>> fewround.describe(policies, "region", response="claims", exposure="years").tables["region"]
    """
    roles = {"response": response, "exposure": exposure, "weights": weights, "where": where}
    request = create_description(_DATASET, by, **roles)
    return Description(convert_to_document(_run_job(request, frame)))


def terms(fit: Fit, frame: Any, add: str | Iterable[str] = ()) -> TermTests:
    """Test dropping each term of `fit` or adding each of `add`, on the rows of `frame`.

    >>> fewround.terms(model, policies, add=["C(fuel)", "C(region):log(age)"]).terms
    """
    return TermTests(convert_to_document(_run_job(create_term_tests(fit.result, add), frame)))


def _check_severity_frame(
    frequency: FitResult, severity: FitResult, evaluation: EvaluationResult, frame: Any
) -> None:
    """Refuse a pure premium on a test `frame` whose claims only `severity` may have seen."""
    own = frequency.manifest
    for other in (severity.manifest, evaluation.manifest):
        if own.snapshot_row_count == other.snapshot_row_count and own.may_share_rows(other):
            return
    designs, rows = [load_model(item)[0] for item in (frequency, severity)], Frame(frame)
    selection = query_frame(bind_selection(designs[0], designs[1], evaluation.where), rows)
    condition = create_severity_condition(designs[0].roles, designs[1].roles)
    is_excluded = create_call("not", create_call("fillna", condition, False))
    if query_frame(count_true_rows(selection, is_excluded), rows) == [evaluation.row_count]:
        return
    other = severity.manifest
    is_evaluated = other.snapshot_row_count == evaluation.manifest.snapshot_row_count
    is_evaluated &= other.may_share_rows(evaluation.manifest)
    if is_evaluated or other.snapshot_row_count > own.snapshot_row_count:
        raise create_leak_refusal("frame")
    # The frequency model's frame with an edited column has other hashes, but the same rows.
    digests = evaluation.manifest.column_digests
    matches = {x: digests[x] == y for x, y in own.column_digests.items() if x in digests}
    is_edited = own.snapshot_row_count == rows.row_count
    is_edited &= 2 * sum(matches.values()) > len(matches)
    if response := designs[0].roles.response:  # another response may be another year's claims
        node = response.expression
        names = list_columns(node.arguments[0] if node.operator == "divide" else node)
        is_edited &= all(matches.get(name, True) for name in names)
    if own.claim_sample and other.claim_sample and not is_edited:
        samples = own.claim_sample, other.claim_sample
        excluded_count = own.snapshot_row_count - frequency.row_count
        if has_leaked_claims(designs, samples, selection, rows.divide_rows(), excluded_count):
            raise create_leak_refusal("frame")
    logging.getLogger("fewround").warning(
        "The two models were fitted to different frames. The figures are too good if the severity"
        " model's frame has claims of the evaluated rows."
    )


def _run_job(request: object, frame: Any) -> Result:
    """Validate the `request` that `Client` would send, and run its program on `frame`."""
    try:
        submission: AnySubmission = msgspec.json.decode(encode_request(request), type=AnySubmission)
    except msgspec.ValidationError as error:
        raise RefusalError("invalid_model", str(error)) from None
    fits = {}
    for name, reference in list_fit_references(submission).items():
        if isinstance(reference, str):
            raise TypeError(f"without a cluster, {name} must be a Fit object, not a job id")
        fits[name] = reference
    return run_on_frame(create_program(submission, fits, None), Frame(frame))
