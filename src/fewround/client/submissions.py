"""The request body of each kind of job."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping

from fewround import TYPE_CHECKING
from fewround.client.errors import ClientError

if TYPE_CHECKING:
    from typing import Any

    from fewround.client.fit import Fit
    from fewround.protocol.results import FitResult

Document = dict[str, "Any"]


def is_file_name(reference: str) -> bool:
    """A job id has neither a dot nor a slash."""
    return "." in reference or os.sep in reference or os.path.isfile(reference)  # noqa: PTH113


def is_baseline_file(baseline: str) -> bool:
    """Return whether `baseline` names a result file. An expression may have a dot or a slash."""
    return baseline.endswith(".json") or os.path.isfile(baseline)  # noqa: PTH113


def encode_fit_reference(fit: Fit | FitResult | str | None) -> Document | str | None:
    """Return a job id as it is, and of a result the part that a job reads."""
    if fit is None or isinstance(fit, str):
        return fit
    import msgspec

    from fewround.client.documents import require_verified_fit
    from fewround.protocol.results import FitResult
    from fewround.protocol.saved_fits import extract_saved_fit

    result = require_verified_fit(fit if isinstance(fit, FitResult) else fit.received_result)
    document: Document = msgspec.to_builtins(extract_saved_fit(result))
    return document


def create_commit_request(
    *,
    delivery: str | os.PathLike[str] | Iterable[str | os.PathLike[str]] | None = None,
    delivery_name: str | None = None,
    previous: str | None = None,
    table_versions: Mapping[str, int | str] | int | str | None = None,
    allow_rollback: bool = False,
    tables: Mapping[str, str] | None = None,
    remove_tables: str | Iterable[str] = (),
    expect_rows: int | None = None,
    files: Mapping[str, str | None] | Iterable[str] | None = None,
    incremental: bool = False,
    remove: str | Iterable[str] = (),
    reinstate: str | Iterable[str] = (),
    allow_repeats: str | Iterable[str] = (),
    column_types: Mapping[str, str] | None = None,
    parent: str | None = None,
    base: str | Iterable[str] | None = None,
    availability_timeout: float | None = None,
) -> Document:
    """Return the request for a commit, in which `delivery_files` has paths until it is sent.

    `delivery` is the path of a delivery file, or several for a backlog or for parts. Without it,
    a scan or the tables' logs give the delivery, with `delivery_name` and `previous`.
    `table_versions` has the version of each Delta table, or of the only one. `tables` names the
    worker with each table's authoritative copy. In shared storage, a version can also be an Iceberg
    snapshot id, tag or branch, and `allow_rollback` accepts one that is not a later one.
    `files` lists paths, or maps each to its hash: all of the snapshot, or with `incremental`
    only the new and replaced ones. `remove`, `reinstate` and `allow_repeats` are globs.
    Without `delivery`, `parent` defaults to the snapshot that is the latest when the call begins.
    `column_types` changes the types of columns, as in `{"zip": "text"}`.
    `availability_timeout` is the wait for a holder of each added block. `base` is ignored.
    """
    if isinstance(files, str | os.PathLike):
        raise TypeError("files must be a list of paths, or a mapping from paths to hashes")
    if files is not None:
        hashes = files if isinstance(files, Mapping) else dict.fromkeys(files)
        files = {os.fspath(path): digest for path, digest in hashes.items()}
        if not (files or incremental):
            message = "files lists no path; it must have every path of the snapshot"
            raise ClientError("invalid_request", message)
    paths = [delivery] if isinstance(delivery, str | os.PathLike) else list(delivery or ())
    if delivery is not None and not paths:
        raise ClientError("invalid_request", "delivery lists no file")
    if not isinstance(table_versions, Mapping | None):
        table_versions = {"": table_versions}
    optional = {
        "delivery_files": [os.fspath(path) for path in paths] or None,
        "name": delivery_name,
        "previous": previous,
        "availability_timeout": availability_timeout,
        "table_versions": dict(table_versions or {}) or None,
        "allow_rollback": allow_rollback or None,
        "tables": dict(tables or {}) or None,
        "remove_tables": list_strings(remove_tables) or None,
    }
    return {
        **omit_null_values(optional),
        "expect_rows": expect_rows,
        "files": files,
        "incremental": incremental,
        "remove": list_strings(remove),
        "reinstate": list_strings(reinstate),
        "allow_repeats": list_strings(allow_repeats),
        "column_types": dict(column_types or {}),
        "parent": parent,
        **({"base": list_strings(base)} if base else {}),
    }


def create_evaluation(
    fit: FitResult,
    where: str | None = None,
    by: str | Iterable[str] = (),
    dataset: str | None = None,
    snapshot: str | None = None,
    holdout: str | None = None,
    severity: Fit | FitResult | str | None = None,
    amount: str | None = None,
    claim_count: str | None = None,
    allow_different_data: bool = False,
    baseline: Fit | FitResult | str | os.PathLike[str] | None = None,
    baseline_severity: Fit | FitResult | str | None = None,
    baseline_unit: str | None = None,
    rebase: bool = False,
    cap: float | None = None,
) -> Document:
    """On the fit's own dataset, the default `snapshot` is the fit's."""
    if isinstance(baseline, os.PathLike) or (
        isinstance(baseline, str) and is_baseline_file(baseline)
    ):
        from fewround.client.fit import Fit

        baseline = Fit.load(baseline)
    impact = {
        "baseline": encode_fit_reference(baseline),
        "baseline_severity": encode_fit_reference(baseline_severity),
        "baseline_unit": baseline_unit,
        "rebase": rebase or None,
        "cap": cap,
    }
    manifest = fit.manifest
    if snapshot is None and dataset in (None, manifest.dataset):
        snapshot = manifest.snapshot
    return {
        "kind": "evaluate",
        "fit": encode_fit_reference(fit),
        "dataset": dataset or manifest.dataset,
        "snapshot": snapshot,
        "where": where,
        "by": list_strings(by),
        "holdout": holdout,
        "severity": encode_fit_reference(severity),
        "amount": amount,
        "claim_count": claim_count,
        "allow_different_data": allow_different_data,
        **omit_null_values(impact),
    }


def create_description(dataset: str, by: str | Iterable[str] = (), **settings: Any) -> Document:
    """`settings` are other fields of `DescriptionSubmission`."""
    if isinstance(model := settings.get("model"), dict):
        settings["model"] = encode_model(model)
    if not isinstance(response := settings.get("response"), str | None):
        settings["response"] = list(response)
    return {"kind": "describe", "dataset": dataset, "by": list_strings(by), **settings}


def create_term_tests(
    fit: FitResult,
    add: str | Iterable[str] = (),
    snapshot: str | None = None,
    interactions: bool = False,
) -> Document:
    return {
        "kind": "terms",
        "fit": encode_fit_reference(fit),
        "dataset": fit.manifest.dataset,
        "snapshot": snapshot or fit.manifest.snapshot,
        "add": list_strings(add),
        **omit_null_values({"interactions": interactions or None}),
    }


def create_scoring(
    fit: FitResult,
    output_dataset: str,
    dataset: str | None = None,
    keep: str | Iterable[str] = (),
    **options: Any,
) -> Document:
    return {
        "kind": "predict",
        "fit": encode_fit_reference(fit),
        "dataset": fit.manifest.dataset if dataset is None else dataset,
        "output_dataset": output_dataset,
        "keep": list_strings(keep),
        **omit_null_values(options),
    }


def create_recomputation(fit: FitResult) -> Document:
    import msgspec

    document = {key: getattr(fit, key) for key in ("job_id", "design", "penalty", "wide")}
    if fit.model.attachments:
        document["model"] = fit.model
    document["coefficients"] = [  # whole entries of a wide model would exceed a request's limit
        {"name": entry.name, "estimate": entry.estimate, "standard_error": entry.standard_error}
        for entry in fit.coefficients
    ]
    return {
        "kind": "recompute",
        "dataset": fit.manifest.dataset,
        "snapshot": fit.manifest.snapshot,
        "fit": msgspec.to_builtins(document),
    }


def create_fit_submission(
    dataset: str,
    formula: str,
    *,
    snapshot: str | None = None,
    tolerance: float | None = None,
    order: int | None = None,
    start: Fit | str | None = None,
    design_from: Fit | str | None = None,
    previous: Fit | str | None = None,
    max_rate_change: float | None = None,
    max_delivery_ratio: float | None = None,
    priority: int | None = None,
    idempotency_key: str | None = None,
    delay_timeout: float | None = None,
    **model: Any,
) -> Document:
    """Return the request for a fit. `model` has the other keys of a model file, such as `family`.

    The coordinator supplies the default of each setting that is None.
    """
    return omit_null_values(
        {
            "kind": "fit",
            "dataset": dataset,
            "model": encode_model({"formula": formula, **model}),
            "options": omit_null_values({"tolerance": tolerance, "order": order}),
            "snapshot": snapshot,
            "start": encode_fit_reference(start),
            "design_from": encode_fit_reference(design_from),
            "previous": encode_fit_reference(previous),
            "max_rate_change": max_rate_change,
            "max_delivery_ratio": max_delivery_ratio,
            "priority": priority,
            "idempotency_key": idempotency_key,
            "delay_timeout": delay_timeout,
        }
    )


def check_setting_names(names: Iterable[str]) -> None:
    from fewround.errors import suggest_match
    from fewround.protocol.specification import ModelSpecification

    known = [*ModelSpecification.__struct_fields__, *(create_fit_submission.__kwdefaults__ or ())]
    for name in names:
        if name not in known:
            raise TypeError(f"fit() has no setting {name!r}.{suggest_match(name, known)}")


def encode_model(model: Document) -> Document:
    """Return the `model` object of a request, with the content of each graph, table and fit."""
    if model.get("tables"):
        from fewround.client.attachments import attach_tables

        model = attach_tables(model)
    if isinstance(model.get("models"), Mapping):
        model = model | {"models": {x: _encode_component(y) for x, y in model["models"].items()}}
    if model.get("graphs") is not None:
        from fewround.client.graphs import encode_graphs

        model = model | {"graphs": encode_graphs(model["graphs"])}
    return omit_null_values(model)


def _encode_component(fit: Any) -> Any:
    """Return anything but a fit, its document or its file as it is."""
    from fewround.client.fit import Fit

    if isinstance(fit, dict) and "manifest" in fit:
        fit = Fit(fit)
    elif isinstance(fit, os.PathLike) or (isinstance(fit, str) and is_file_name(fit)):
        try:
            fit = Fit.load(fit)
        except OSError as error:
            raise ClientError("invalid_request", f"cannot read {fit}: {error.strerror}") from None
    return encode_fit_reference(fit) if hasattr(fit, "job_id") else fit


def omit_null_values(values: Document) -> Document:
    return {key: value for key, value in values.items() if value is not None}


def list_strings(value: str | Iterable[str]) -> list[str]:
    return [value] if isinstance(value, str) else list(value)
