"""`fewround predict`: score a local file with a saved fit, or a dataset in place."""

from argparse import ArgumentParser, Namespace

from fewround.cli.arguments import UsageError, create_client
from fewround.cli.commit_arguments import add_column_type_option
from fewround.cli.csv_arguments import add_csv_arguments
from fewround.cli.fit_command import JOB_OPTIONS, Options, add_options
from fewround.cli.output import print_document
from fewround.cli.progress import wait_with_progress
from fewround.cli.result_arguments import add_result_arguments, load_verified_fit
from fewround.cli.results import print_result
from fewround.client.submissions import create_scoring

_OPTIONS: Options = {
    "output_dataset": (str, "NAME", "score in place, into this directory of each worker's output"),
    "dataset": (str, "DATASET", "the dataset to score (default: the fit's)"),
    "snapshot": (str, JOB_OPTIONS["snapshot"][1], "this snapshot, ignoring uncommitted files"),
    "where": (str, "CONDITION", "score only these rows"),
    **{name: JOB_OPTIONS[name] for name in ("priority", "idempotency_key", "delay_timeout")},
}
_KEYS = (*_OPTIONS, "keep", "overwrite")


def add_predict_arguments(parser: ArgumentParser) -> None:
    add_result_arguments(parser)
    # With nargs="?", argparse would not accept the input after an option.
    parser.add_argument("input", help="a Parquet or CSV file to score here").required = False
    parser.add_argument(
        "--output",
        metavar="FILE",
        help="the input with the predictions: CSV if the name ends in .csv, otherwise Parquet",
    )
    parser.add_argument(
        "--column", default="prediction", help="the new column's name (default: prediction)"
    )
    add_column_type_option(parser)
    add_csv_arguments(parser)
    _add_scoring_arguments(parser)


def run_predict(arguments: Namespace) -> int:
    if arguments.output_dataset is not None:
        return _score_in_place(arguments, _list_file_options(arguments))
    _reject_scoring_options(arguments)
    if None in (arguments.input, arguments.output):
        raise UsageError("pass INPUT and --output FILE, or --output-dataset NAME for a dataset.")
    from fewround.cli.local_scoring import score_file  # imports NumPy and Arrow

    return score_file(arguments)


def _list_file_options(arguments: Namespace) -> list[str]:
    """Return those of the given arguments that apply only to a local file."""
    add_csv_arguments(parser := ArgumentParser())
    defaults: dict[str, object] = vars(parser.parse_args([])) | {"output": None, "column_type": []}
    names = [name for name, default in defaults.items() if getattr(arguments, name) != default]
    return [f"--{name.replace('_', '-')}" for name in names] + ["INPUT"] * bool(arguments.input)


def _add_scoring_arguments(parser: ArgumentParser) -> None:
    add_options(parser, _OPTIONS)
    parser.add_argument(
        "--keep",
        action="extend",
        nargs="+",
        default=[],
        metavar="COLUMN",
        help="copy only these columns to the output dataset (default: all)",
    )
    parser.add_argument("--overwrite", action="store_true", help="replace that output dataset")
    parser.add_argument("--no-wait", action="store_true", help="print only the job id")


def _reject_scoring_options(arguments: Namespace) -> None:
    for key in (*_KEYS, "no_wait"):
        if (value := getattr(arguments, key)) not in (None, []) and value is not False:
            raise UsageError(f"--{key.replace('_', '-')} needs --output-dataset NAME.")


def _score_in_place(arguments: Namespace, file_options: list[str]) -> int:
    if file_options:
        raise UsageError(f"{file_options[0]} is for a local file, and excludes --output-dataset.")
    fit, client = load_verified_fit(arguments.fit, arguments), create_client(arguments)
    options = {key: getattr(arguments, key) for key in (*_KEYS, "column")}
    status = client.submit(create_scoring(fit, **options))
    if arguments.no_wait:
        print_document(status, status["job_id"], arguments.json)
        return 0
    return print_result(wait_with_progress(client, status["job_id"], "compact"), arguments)
