"""Output of a finished job, shared by `fit` and `show`."""

import json
import sys
from argparse import Namespace

from fewround.cli.output import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    print_json,
    print_notice,
    print_text,
    write_output,
)
from fewround.client.documents import Header, decode_header, decode_result
from fewround.client.review_text import format_evaluation
from fewround.client.summary import format_fit
from fewround.protocol.results import EvaluationResult, FitResult


def print_result(content: bytes, arguments: Namespace) -> int:
    """Write the stored bytes to `arguments.output`, print the result, and return the exit code."""
    header = decode_header(content)
    if arguments.output is not None:
        try:
            write_output(arguments.output, content)
        except OSError as error:
            error.add_note(f"`fewround show {header.job_id} --output FILE` writes it again.")
            raise
    if arguments.json and sys.stdout.isatty():
        print_json(json.loads(content))  # escapes the control characters that JSON allows
    elif arguments.json:
        sys.stdout.buffer.write(content + b"\n")
    if header.status != "complete":
        print_notice(describe_unsuccessful_job(header))
        return EXIT_REFUSED if header.status == "refused" else EXIT_FAILURE
    if not arguments.json:
        if header.kind == "fit":
            print_text(format_fit(decode_result(content, FitResult)))
        elif header.kind == "evaluate":
            print_text(format_evaluation(decode_result(content, EvaluationResult)))
        elif header.kind in ("describe", "terms"):
            from fewround.client.selection_text import format_selection_result

            print_text(format_selection_result(header.kind, content))
        else:
            print_json(json.loads(content))
    return 0


def describe_unsuccessful_job(header: Header) -> str:
    job = f"Job {header.job_id}"
    if reason := header.reason:
        return f"{job} was refused ({reason['code']}): {reason['message']}"
    if header.status == "cancelled":
        return f"{job} was cancelled."
    return f"{job} failed: {header.error}"
