"""The functions that `fewround` exports for data frames."""

import os
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from fewround.client.connection import encode_request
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
from fewround.notebook.execution import identify_frame, run_on_frame
from fewround.notebook.frame_rows import Frame
from fewround.programs.jobs import create_program
from fewround.protocol.api import AnySubmission
from fewround.protocol.job_kinds import list_fit_references
from fewround.protocol.results import (
    Result,
    convert_to_document,
    encode_json,
)

Declarations = Mapping[str, str] | None  # by column, a type as `--column-type` takes it

_DATASET = "frame"
_CLUSTER_OPTIONS = frozenset(
    {"snapshot", "priority", "idempotency_key", "delay_timeout"}
    | {"previous", "max_rate_change", "max_delivery_ratio"}
)


def fit(frame: Any, formula: str, *, column_types: Declarations = None, **options: Any) -> Fit:
    """Fit a model to a pandas, Polars or Arrow table in this process, without a cluster.

    `options` are those of `Client.fit`, such as `family`, `exposure`, `weights` and `where`.
    `column_types` declares types, as in `{"year": "number"}`. A categorical column keeps the order
    of its categories. A model without a finite estimate raises `RefusalError`.

    >>> model = fewround.fit(policies, "claims ~ C(region) + log(age)", exposure="years")
    >>> model.summary()
    """
    check_setting_names(options)
    if names := sorted(_CLUSTER_OPTIONS.intersection(options)):
        raise TypeError(f"fit() of a frame has no setting {names[0]!r}, which needs a cluster")
    return Fit(
        encode_json(
            _run_job(
                create_fit_submission(_DATASET, formula, **options), Frame(frame, column_types)
            )
        )
    )


def evaluate(
    fit: Fit,
    frame: Any,
    *,
    where: str | None = None,
    by: str | Iterable[str] = (),
    holdout: str | None = None,
    severity: Fit | None = None,
    amount: str | None = None,
    claim_count: str | None = None,
    allow_different_data: bool = False,
    baseline: Fit | str | os.PathLike[str] | None = None,
    baseline_severity: Fit | None = None,
    baseline_unit: str | None = None,
    rebase: bool = False,
    cap: float | None = None,
    column_types: Declarations = None,
) -> Evaluation:
    """Return the deviance, lift, Gini and actual against expected of `fit` on the rows of `frame`.

    The arguments and the result are those of `Client.evaluate`.
    """
    request = create_evaluation(
        fit.result,
        where,
        by,
        holdout=holdout,
        severity=severity,
        amount=amount,
        claim_count=claim_count,
        allow_different_data=allow_different_data,
        baseline=baseline,
        baseline_severity=baseline_severity,
        baseline_unit=baseline_unit,
        rebase=rebase,
        cap=cap,
    )
    return Evaluation(convert_to_document(_run_job(request, Frame(frame, column_types))))


def describe(
    frame: Any,
    by: str | Iterable[str] = (),
    *,
    response: str | Iterable[str] | None = None,
    exposure: str | None = None,
    weights: str | None = None,
    where: str | None = None,
    column_types: Declarations = None,
) -> Description:
    """Return the schema of `frame`, and its one-way and two-way tables, as `Client.describe`.

    >>> fewround.describe(policies, "region", response="claims", exposure="years").tables["region"]
    """
    roles = {"response": response, "exposure": exposure, "weights": weights, "where": where}
    request = create_description(_DATASET, by, **roles)
    return Description(convert_to_document(_run_job(request, Frame(frame, column_types))))


def terms(
    fit: Fit,
    frame: Any,
    add: str | Iterable[str] = (),
    *,
    interactions: bool = False,
    column_types: Declarations = None,
) -> TermTests:
    """Test dropping each term of `fit`, or adding each of `add` or all `interactions`, on `frame`.

    >>> fewround.terms(model, policies, add=["C(fuel)", "C(region):log(age)"]).terms
    """
    request = create_term_tests(fit.result, add, interactions=interactions)
    return TermTests(convert_to_document(_run_job(request, Frame(frame, column_types))))


def _run_job(request: object, frame: Frame) -> Result:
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
    data = identify_frame(frame) if "severity" in fits else None
    return run_on_frame(create_program(submission, fits, None, data=data), frame)
