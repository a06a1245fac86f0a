"""Arguments that name a result: a job id or a file."""

from __future__ import annotations

from fewround.cli.arguments import add_client_arguments, create_client
from fewround.cli.input_files import is_file_name, read_result_file
from fewround.cli.progress import wait_with_progress
from fewround.client.documents import check_complete_result, parse_complete_result

TYPE_CHECKING = False
if TYPE_CHECKING:
    from argparse import ArgumentParser, Namespace
    from typing import Any

RESULT_HELP = "a job id, or a result file of `fewround fit --output`"


def add_result_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("fit", help=RESULT_HELP)
    add_client_arguments(parser)


def load_result(reference: str, arguments: Namespace, kind: str = "fit") -> dict[str, Any]:
    """Read a result file, or wait for the job with the id `reference`."""
    if is_file_name(reference):
        return read_result_file(reference, kind)
    document = parse_complete_result(wait_with_progress(create_client(arguments), reference))
    check_complete_result(document, kind)
    return document
