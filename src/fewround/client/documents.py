"""Saved result documents."""

from __future__ import annotations

import json
import os

from fewround.client.errors import ClientError

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

SUPPORTED_FORMAT_VERSION = 1
FIT_KEYS = (
    *("job_id", "model", "design", "coefficients", "covariance", "term_tests", "merged_levels"),
    *("row_count", "residual_degrees_of_freedom", "deviance", "null_deviance", "dispersion"),
    *("pearson_chi2", "log_likelihood", "aic", "bic", "manifest"),
)


def load_document(path: str | os.PathLike[str]) -> dict[str, Any]:
    with open(path, "rb") as file:  # noqa: PTH123 (importing pathlib slows every command)
        content = file.read()
    try:
        document = json.loads(content)
    except (ValueError, RecursionError) as error:
        raise ClientError(
            "invalid_result",
            f"{path} is truncated or is not JSON ({error})."
            " Write it again with `fewround show JOB --output FILE`.",
        ) from None
    if not isinstance(document, dict) or "format_version" not in document:
        raise ClientError("invalid_result", f"{path} is not a fewround result.")
    return document


def check_complete_result(document: dict[str, Any], kind: str) -> None:
    """Raise `ClientError` unless `document` is the result of a complete job of `kind`."""
    job = f"job {document.get('job_id')}"
    if (version := document.get("format_version")) != SUPPORTED_FORMAT_VERSION:
        problem = f"{job} has format version {version}, which needs a later release of fewround"
    elif (status := document.get("status")) != "complete":
        problem = f"{job} has the status {status!r}, not 'complete'"
    elif (actual_kind := document.get("kind")) != kind:
        problem = f"{job} is of the kind {actual_kind!r}, not {kind!r}"
    else:
        return
    raise ClientError("invalid_result", problem + ".")


def check_complete_fit(document: dict[str, Any]) -> None:
    check_complete_result(document, "fit")
    if missing := [key for key in FIT_KEYS if key not in document]:
        raise ClientError(
            "invalid_result",
            f"the result lacks {', '.join(missing)}."
            " Write it again with `fewround show JOB --output FILE`.",
        )
