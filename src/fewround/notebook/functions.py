"""The functions that `fewround` exports for data frames."""

from collections.abc import Iterable
from typing import Any

import msgspec

from fewround.client.client import encode_request
from fewround.client.fit import Fit
from fewround.client.frames import Description, Evaluation, TermTests
from fewround.client.submissions import check_setting_names, create_fit_submission, list_strings
from fewround.errors import RefusalError
from fewround.notebook.execution import run_on_frame
from fewround.notebook.frame_rows import Frame
from fewround.programs.fit import fit_model
from fewround.programs.review.description import describe_dataset
from fewround.programs.review.metrics import evaluate_fit
from fewround.programs.selection.term_tests import compute_term_changes
from fewround.protocol.api import DescriptionSubmission, FitSubmission
from fewround.protocol.results import convert_to_document, encode_json
from fewround.protocol.saved_fits import extract_saved_fit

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
    try:
        request = encode_request(create_fit_submission("frame", formula, **options))
        submission = msgspec.json.decode(request, type=FitSubmission)
    except msgspec.ValidationError as error:
        raise RefusalError("invalid_model", str(error)) from None
    start, design_from = submission.start, submission.design_from
    if isinstance(start, str) or isinstance(design_from, str):
        raise TypeError("without a cluster, start and design_from must be Fit objects, not job ids")
    program = fit_model(submission.model, submission.options, start, design_from)
    return Fit(encode_json(run_on_frame(program, Frame(frame))))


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
    factor = extract_saved_fit(severity.result) if severity else None
    program = evaluate_fit(extract_saved_fit(fit.result), where, list_strings(by), holdout, factor)
    return Evaluation(convert_to_document(run_on_frame(program, Frame(frame))))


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
    submission = DescriptionSubmission(
        dataset="frame",
        by=tuple(list_strings(by)),
        response=response,
        exposure=exposure,
        weights=weights,
        where=where,
    )
    return Description(
        convert_to_document(run_on_frame(describe_dataset(submission), Frame(frame)))
    )


def terms(fit: Fit, frame: Any, add: str | Iterable[str] = ()) -> TermTests:
    """Test dropping each term of `fit` or adding each of `add`, on the rows of `frame`.

    >>> fewround.terms(model, policies, add=["C(fuel)", "C(region):log(age)"]).terms
    """
    program = compute_term_changes(extract_saved_fit(fit.result), list_strings(add))
    return TermTests(convert_to_document(run_on_frame(program, Frame(frame))))
