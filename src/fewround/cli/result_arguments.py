"""Arguments that name a result: a job id or a file."""

from argparse import ArgumentParser, Namespace

from fewround.cli.arguments import add_client_arguments, create_client
from fewround.cli.input_files import read_result_file
from fewround.cli.progress import wait_with_progress
from fewround.client.documents import decode_result, require_complete_result, require_verified_fit
from fewround.client.submissions import is_file_name
from fewround.protocol.results import FitResult, ManifestForm, ResultType

RESULT_HELP = "a job id, or a result file of `fewround fit --output`"


def add_result_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("fit", help=RESULT_HELP)
    add_client_arguments(parser)


def load_result(
    reference: str,
    arguments: Namespace,
    result_type: type[ResultType],
    manifest: ManifestForm = "compact",
) -> ResultType:
    """Read a result file, or wait for the job with the id `reference` and get its `manifest`."""
    if is_file_name(reference):
        return read_result_file(reference, result_type)
    content = wait_with_progress(create_client(arguments), reference, manifest)
    return decode_result(require_complete_result(content), result_type)


def load_verified_fit(
    reference: str, arguments: Namespace, manifest: ManifestForm = "compact"
) -> FitResult:
    """Like `load_result`, for a command whose output would not show that a file is damaged."""
    return require_verified_fit(load_result(reference, arguments, FitResult, manifest))
