"""Output of a finished job, shared by `fit` and `show`."""

from __future__ import annotations

import sys

from fewround.cli.output import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    print_json,
    print_notice,
    print_text,
    write_output,
)
from fewround.client.documents import parse_result
from fewround.client.review_text import format_evaluation
from fewround.client.summary import format_fit

TYPE_CHECKING = False
if TYPE_CHECKING:
    from argparse import Namespace
    from typing import Any

_HEADER_BYTES = 128  # a stored result starts with its version, job id, kind and status


def print_result(content: bytes, arguments: Namespace) -> int:
    """Write the stored bytes to `arguments.output`, print the result, and return the exit code."""
    if arguments.output is not None:
        try:
            write_output(arguments.output, content)
        except OSError as error:
            job_id = parse_result(content)["job_id"]
            error.add_note(f"`fewround show {job_id} --output FILE` writes it again.")
            raise
    if arguments.json and not sys.stdout.isatty():
        sys.stdout.buffer.write(content + b"\n")
        if b'"status":"complete"' in content[:_HEADER_BYTES]:
            return 0  # parsing takes 60 ms at 500 parameters
    document = parse_result(content)
    if arguments.json and sys.stdout.isatty():
        print_json(document)  # escapes the control characters that JSON allows
    if document["status"] != "complete":
        print_notice(describe_unsuccessful_job(document))
        return EXIT_REFUSED if document["status"] == "refused" else EXIT_FAILURE
    if not arguments.json:
        if document["kind"] == "fit":
            print_text(format_fit(document))
        elif document["kind"] == "evaluate":
            print_text(format_evaluation(document))
        else:
            print_json(document)
    return 0


def describe_unsuccessful_job(document: dict[str, Any]) -> str:
    job = f"Job {document['job_id']}"
    if document["status"] == "refused":
        reason = document["reason"]
        return f"{job} was refused ({reason['code']}): {reason['message']}"
    if document["status"] == "cancelled":
        return f"{job} was cancelled."
    return f"{job} failed: {document.get('error')}"
