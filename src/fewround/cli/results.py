"""Output of a finished job, shared by `fit` and `show`."""

import json
import sys
from argparse import Namespace
from collections.abc import Callable

from fewround.cli.dataset_text import format_commit
from fewround.cli.output import (
    EXIT_FAILURE,
    EXIT_REFUSED,
    print_json,
    print_notice,
    print_text,
    write_output,
)
from fewround.client.documents import Header, decode_header
from fewround.client.refit_text import find_broken_limits


def print_result(
    content: bytes, arguments: Namespace, format_content: Callable[[bytes], str] | None = None
) -> int:
    """Write the saved bytes to `arguments.output`, print the result, and return the exit code.

    A command that knows the result's type passes `format_content`, and imports no other type.
    """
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
    if header.commit and not arguments.json and not header.commit["obstacles"]:
        print_text(f"{format_commit(header.commit)}\n")
    if header.status != "complete":
        print_notice(describe_unsuccessful_job(header))
        return EXIT_REFUSED if header.status == "refused" else EXIT_FAILURE
    if not arguments.json and format_content:
        print_text(format_content(content))
    elif not arguments.json:
        from fewround.client.result_text import format_result

        print_text(format_result(header.kind, content))
    if message := find_broken_limits(content):
        print_notice(message)
        return EXIT_REFUSED
    return 0


def describe_unsuccessful_job(header: Header) -> str:
    job = f"Job {header.job_id}"
    if header.commit and header.commit["obstacles"]:
        return f"{job} was refused (commit_refused). {format_commit(header.commit)}"
    if reason := header.reason:
        return f"{job} was refused ({reason['code']}): {reason['message']}"
    if header.status == "cancelled":
        return f"{job} was cancelled."
    return f"{job} failed: {header.error}"
