"""Decoding of result documents, from a coordinator or from a file."""

import gc
import json
import os
from typing import Any, TypeVar

import msgspec

from fewround.client.errors import ClientError, CommitRefusedError
from fewround.errors import RefusalError
from fewround.protocol.results import FORMAT_VERSION, FitResult, ResultType

REWRITE_HINT = "Write it again with `fewround show JOB --output FILE`."

_Value = TypeVar("_Value")


class Header(msgspec.Struct):
    """The fields that a finished job's document has in every status and format version."""

    format_version: int
    job_id: str = ""
    kind: str = ""
    status: str = ""
    reason: dict[str, Any] | None = None
    error: str | None = None
    commit: dict[str, Any] | None = None


def decode_json(content: bytes, value_type: type[_Value]) -> _Value:
    """Decode without garbage collections, which take three times as long for a full manifest."""
    if is_enabled := gc.isenabled():
        gc.disable()
    try:
        return msgspec.json.decode(content, type=value_type)
    finally:
        if is_enabled:
            gc.enable()


def decode_header(content: bytes, source: str = "The result") -> Header:
    try:
        return msgspec.json.decode(content, type=Header)
    except msgspec.ValidationError:
        raise ClientError("invalid_result", f"{source} is not a fewround result.") from None
    except (ValueError, RecursionError) as error:
        message = f"{source} is truncated or is not JSON ({error}). {REWRITE_HINT}"
        raise ClientError("invalid_result", message) from None


def decode_result(
    content: bytes, result_type: type[ResultType], source: str = "The result"
) -> ResultType:
    """Raise `ClientError` unless `content` is the result of a complete job of that type."""
    header, kind = decode_header(content, source), result_type.__struct_config__.tag
    job = f"{source}: job {header.job_id}"
    if not 1 <= header.format_version <= FORMAT_VERSION:
        problem = f"format version {header.format_version}, which needs a later release of fewround"
        raise ClientError("invalid_result", f"{job} has {problem}.")
    if header.status != "complete":
        reason = header.reason
        cause = f" ({reason.get('code')}: {reason.get('message')})" if reason else ""
        message = f"{job} has the status {header.status!r}, not 'complete'{cause}."
        raise ClientError("invalid_result", message)
    if header.kind != kind:
        raise ClientError("invalid_result", f"{job} is of the kind {header.kind!r}, not {kind!r}.")
    try:
        return decode_json(content, result_type)
    except ValueError as error:
        message = f"{source} is damaged ({error}). {REWRITE_HINT}"
        raise ClientError("invalid_result", message) from None


def read_document(path: str | os.PathLike[str]) -> bytes:
    """Return a JSON file as UTF-8. An editor or a shell may have saved it in another encoding."""
    with open(os.fspath(path), "rb") as file:
        content = file.read()
    encoding = json.detect_encoding(content)
    if encoding == "utf-8" and content.isascii():
        return content
    try:
        return content.decode(encoding).encode()
    except UnicodeError as error:
        message = f"{path} is truncated or is not JSON ({error}). {REWRITE_HINT}"
        raise ClientError("invalid_result", message) from None


def require_complete_result(content: bytes) -> bytes:
    """Return a coordinator's result if the job is complete, and raise for any other status."""
    header = decode_header(content)
    if header.status == "complete":
        return content
    if header.commit and header.commit["status"] == "refused":
        raise CommitRefusedError(header.commit)
    if reason := header.reason:
        error = RefusalError(reason["code"], reason["message"], reason["terms"])
        error.job_id = header.job_id
        error.add_note(f"Job {header.job_id} was refused as {reason['code']}.")
        raise error
    outcome = "was cancelled" if header.status == "cancelled" else "failed"
    cause = f": {header.error}" if header.error else ""
    raise ClientError(header.status, f"job {header.job_id} {outcome}{cause}")


def parse_complete_result(content: bytes) -> dict[str, Any]:
    return decode_json(require_complete_result(content), dict[str, Any])


def require_verified_fit(fit: FitResult) -> FitResult:
    """Raise `ClientError` if `fit` was edited. Without a checksum, its figures must agree."""
    from fewround.results.checksums import CHECKSUM_PROBLEM, has_wrong_checksum

    is_edited = has_wrong_checksum(fit)
    if fit.checksum is not None and not is_edited:
        return fit
    from fewround.client.review_text import format_verification
    from fewround.results.verification import verify_figures

    if problems := verify_figures(fit) or [CHECKSUM_PROBLEM] * is_edited:
        hint = f"`fewround show {fit.job_id} --output FILE` writes the original again."
        raise ClientError("unverified", f"{format_verification(fit, problems, None)}\n{hint}")
    return fit
