"""Result documents, from a coordinator or from a file."""

from __future__ import annotations

import json
import os

from fewround.client.errors import ClientError

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

SUPPORTED_FORMAT_VERSION = 1
_LARGE_RESULT_BYTES = 2**20  # from this size, msgspec repays its import
REMEDY = "Write it again with `fewround show JOB --output FILE`."


def parse_result(content: bytes) -> dict[str, Any]:
    """Parse a result as the coordinator sent it."""
    if len(content) < _LARGE_RESULT_BYTES:
        return dict(json.loads(content))
    import msgspec

    return msgspec.json.decode(content, type=dict)


def load_document(path: str | os.PathLike[str], kind: str) -> dict[str, Any]:
    """Return the result of a complete job of `kind`. Any other content is a `ClientError`."""
    import msgspec

    from fewround.protocol.results import EvaluationResult, FitResult

    with open(path, "rb") as file:  # noqa: PTH123 (importing pathlib slows every command)
        content = file.read()
    try:
        document = json.loads(content)
    except (ValueError, RecursionError) as error:
        message = f"{path} is truncated or is not JSON ({error}). {REMEDY}"
        raise ClientError("invalid_result", message) from None
    if not isinstance(document, dict) or "format_version" not in document:
        raise ClientError("invalid_result", f"{path} is not a fewround result.")
    check_complete_result(document, kind, f"{path}: ")
    try:
        msgspec.convert(document, FitResult if kind == "fit" else EvaluationResult)
    except msgspec.ValidationError as error:
        raise ClientError("invalid_result", f"{path} is damaged ({error}). {REMEDY}") from None
    return document


def check_complete_result(document: dict[str, Any], kind: str, prefix: str = "") -> None:
    """Raise `ClientError` unless `document` is the result of a complete job of `kind`."""
    job = f"{prefix}job {document.get('job_id')}"
    if (version := document.get("format_version")) != SUPPORTED_FORMAT_VERSION:
        problem = f"{job} has format version {version}, which needs a later release of fewround"
    elif (status := document.get("status")) != "complete":
        problem = f"{job} has the status {status!r}, not 'complete'"
        match document.get("reason"):
            case {"code": code, "message": message}:
                problem += f" ({code}: {message})"
    elif (actual_kind := document.get("kind")) != kind:
        problem = f"{job} is of the kind {actual_kind!r}, not {kind!r}"
    else:
        return
    raise ClientError("invalid_result", problem + ".")


def parse_complete_result(content: bytes) -> dict[str, Any]:
    """Return the document of a complete job, and raise for any other final state."""
    document = parse_result(content)
    if document["status"] == "complete":
        return document
    if document["status"] == "refused":
        from fewround.errors import RefusalError

        reason = document["reason"]
        error = RefusalError(reason["code"], reason["message"], reason["terms"])
        error.add_note(f"Job {document['job_id']} was refused as {reason['code']}.")
        raise error
    outcome = "was cancelled" if document["status"] == "cancelled" else "failed"
    cause = f": {document['error']}" if document.get("error") else ""
    raise ClientError(document["status"], f"job {document['job_id']} {outcome}{cause}")
