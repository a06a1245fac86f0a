"""`fewround fit`."""

from __future__ import annotations

from argparse import ArgumentParser, ArgumentTypeError, Namespace
from collections.abc import Callable

from fewround import TYPE_CHECKING
from fewround.cli.arguments import (
    UsageError,
    add_client_arguments,
    add_manifest_argument,
    add_output_argument,
    choose_manifest_form,
    create_client,
    parse_finite_number,
)
from fewround.cli.output import check_output_path, print_document
from fewround.cli.overwriting import check_attached_files
from fewround.client.submissions import create_fit_submission, is_file_name

if TYPE_CHECKING:
    from typing import Any

    from fewround.client.client import Client
    from fewround.client.fit import Fit

Options = dict[str, tuple[Callable[[str], object], str, str]]


def parse_job_reference(text: str) -> Fit | str:
    """An argument type for a job id, or for a result file, whose job may have been deleted."""
    if not is_file_name(text):
        return text
    from fewround.client.fit import Fit

    try:
        return Fit.load(text)
    except OSError as error:
        raise UsageError(f"cannot read {text}: {error.strerror}") from error


def parse_family_parameter(text: str) -> float | str:
    return text if text == "auto" else parse_finite_number(text)


def parse_alpha(text: str) -> float | list[float] | str:
    """An argument type for a number, for "auto", or for a list, which may be in brackets."""
    if text == "auto":
        return text
    if "," not in text and "[" not in text:
        return parse_finite_number(text)
    return [parse_finite_number(part) for part in text.strip("[] ").split(",")]


def parse_share(text: str) -> float:
    """An argument type for a share such as 0.05 or 5%."""
    share = parse_finite_number(text.removesuffix("%")) / (100 if text.endswith("%") else 1)
    if not 0 <= share < 1:
        raise ArgumentTypeError(f"expected a share below 1, such as 0.05 or 5%, got {text!r}")
    return share


def parse_ratio(text: str) -> float:
    if (ratio := parse_finite_number(text)) < 1:
        raise ArgumentTypeError(f"expected a factor of at least 1, such as 1.5, got {text!r}")
    return ratio


def parse_mean_bounds(text: str) -> dict[str, list[float]]:
    """An argument type for a list such as `mileage=5000:20000,age=30:60`."""
    bounds = {}
    for item in text.split(","):
        name, _, numbers = item.rpartition("=")
        if not name or name.strip() in bounds or numbers.count(":") != 1:
            raise ArgumentTypeError(f"expected COLUMN=LOWER:UPPER once for a column, got {item!r}")
        bounds[name.strip()] = [parse_finite_number(number) for number in numbers.split(":")]
    return bounds


def parse_named_files(text: str) -> dict[str, str]:
    """An argument type for a list such as `postcodes=pairs.csv`."""
    files = {}
    for item in text.split(","):
        name, _, path = item.partition("=")
        if not (name and path) or name.strip() in files:
            raise ArgumentTypeError(f"expected NAME=FILE once for each name, got {item!r}")
        files[name.strip()] = path
    return files


# Each key has its type, its placeholder and its help. These are the fields of `ModelSpecification`.
MODEL_OPTIONS: Options = {
    "formula": (str, "FORMULA", "such as 'claims ~ C(region) + log(age)'"),
    "family": (
        str,
        "NAME",
        "poisson (default), binomial, gamma, tweedie, gaussian, negative_binomial",
    ),
    "link": (str, "NAME", "for binomial: logit (default), probit or cloglog"),
    "power": (parse_family_parameter, "NUMBER|auto", "the Tweedie power, between 1 and 2"),
    "shape": (parse_family_parameter, "NUMBER|auto", "the negative binomial shape"),
    "exposure": (str, "COLUMN", "enters as the offset log(COLUMN)"),
    "offset": (str, "COLUMN", "added to the linear predictor"),
    "weights": (str, "COLUMN", "variance weights"),
    "where": (str, "CONDITION", "selects rows, such as 'year >= 2020'"),
    "dispersion": (str, "pearson|fixed", "estimate the dispersion, or fix it at 1"),
    "alpha": (parse_alpha, "A[,A...]|auto", "the elastic-net strength, or a path for --folds"),
    "l1_ratio": (parse_finite_number, "NUMBER", "its lasso share, from 0 (ridge, default) to 1"),
    "covariance": (str, "model|robust", "robust gives sandwich standard errors (HC0)"),
    "cluster": (str, "COLUMN", "robust errors for rows that are dependent within COLUMN"),
    "holdout": (str, "CONDITION", "evaluate these rows instead of fitting them"),
    "folds": (int, "NUMBER", "cross-validate in this many folds, from 2 to 20"),
    "fold_by": (str, "COLUMN", "rows with the same value are in one fold"),
    "mean_bounds": (
        parse_mean_bounds,
        "COLUMN=LOWER:UPPER[,...]",
        "a refit exits with 3 if a column's mean in a new file is beyond its bounds",
    ),
    "graphs": (parse_named_files, "NAME=FILE[,...]", "the CSV files of adjacent pairs for mrf()"),
    "tables": (parse_named_files, "NAME=FILE[,...]", "the CSV or Parquet files for lookup()"),
    "models": (parse_named_files, "NAME=JOB|FILE[,...]", "the fits for predict()"),
    "frozen_refits": (int, "NUMBER", "so many refits after each full fit keep its wide effects"),
}
MODEL_PARSERS = {key: option[0] for key, option in MODEL_OPTIONS.items()}
LIMIT_OPTIONS: Options = {
    "max_rate_change": (parse_share, "SHARE", "exit with 3 if the rates change by more"),
    "max_delivery_ratio": (
        parse_ratio,
        "FACTOR",
        "exit with 3 if actual/expected in the new files is further from its usual value"
        " (default with --max-rate-change: 1.5)",
    ),
}
JOB_OPTIONS: Options = {
    "snapshot": (str, "ID|latest", "fit this snapshot, and ignore uncommitted files"),
    "tolerance": (parse_finite_number, "NUMBER", "the drift in standard errors (default: 0.01)"),
    "order": (int, "0|1|2", "the pilot's extrapolation order (default: chosen from the data)"),
    "start": (parse_job_reference, "JOB|FILE", "start from this job's estimate"),
    "design_from": (parse_job_reference, "JOB|FILE", "keep this job's levels and references"),
    "previous": (parse_job_reference, "JOB|FILE", "show and limit the changes against this fit"),
    **LIMIT_OPTIONS,
    "priority": (int, "NUMBER", "a higher value runs first (default: 0)"),
    "idempotency_key": (str, "KEY", "a repeated key returns the same job"),
    "delay_timeout": (parse_finite_number, "SECONDS", "the wait for lost rows (default: 1800)"),
}
CHOICES: dict[str, tuple[object, ...]] = {
    "dispersion": ("pearson", "fixed"),
    "covariance": ("model", "robust"),
    "order": (0, 1, 2),
}


def add_options(parser: ArgumentParser, options: Options) -> None:
    for key, (value_type, placeholder, description) in options.items():
        option = f"--{key.replace('_', '-')}"
        parser.add_argument(
            option, type=value_type, choices=CHOICES.get(key), metavar=placeholder, help=description
        )


def add_fit_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument("--model", metavar="FILE.toml", help="a model file; options override it")
    add_options(parser, MODEL_OPTIONS | JOB_OPTIONS)
    completion = parser.add_mutually_exclusive_group()
    add_output_argument(completion)
    completion.add_argument("--no-wait", action="store_true", help="print only the job id")
    add_manifest_argument(parser)
    add_client_arguments(parser)


def run_fit(arguments: Namespace) -> int:
    if not arguments.previous and any(getattr(arguments, x) is not None for x in LIMIT_OPTIONS):
        raise UsageError("--max-rate-change and --max-delivery-ratio need --previous JOB|FILE")
    submission = create_fit_submission(
        arguments.dataset,
        **collect_model(arguments),
        **{key: getattr(arguments, key) for key in JOB_OPTIONS},
    )
    check_output_path(arguments.output)
    client = create_client(arguments)
    job = client.submit(submission)
    if arguments.no_wait:
        print_document(job, job["job_id"], arguments.json)
        return 0
    return print_limited_result(client, job["job_id"], arguments)


def print_limited_result(client: Client, job_id: str, arguments: Namespace) -> int:
    """Wait for a fit or a refit, print it, and return the exit code."""
    import msgspec  # these imports, and the analysis of `FitResult`, overlap with the job

    from fewround.cli.progress import wait_with_progress
    from fewround.cli.results import print_result
    from fewround.client.documents import decode_result
    from fewround.client.summary import format_fit
    from fewround.protocol.results import FitResult

    if not arguments.json:
        msgspec.json.Decoder(FitResult)  # caches the types of its fields
    content = wait_with_progress(client, job_id, choose_manifest_form(arguments))
    return print_result(content, arguments, lambda x: format_fit(decode_result(x, FitResult)))


def collect_model(arguments: Namespace) -> dict[str, Any]:
    model = {key: value for key in MODEL_OPTIONS if (value := getattr(arguments, key)) is not None}
    if arguments.model is not None:
        from fewround.cli.input_files import read_model_file

        options = read_model_file(arguments.model, MODEL_PARSERS, model.get("formula", ""))
        check_attached_files(arguments, options)
        files = {
            x: options.get(x, {}) | model[x] for x in ("graphs", "tables", "models") if x in model
        }
        model = options | model | files
    check_attached_files(arguments, model)
    if "formula" not in model:
        raise UsageError("the model has no formula: pass --formula, or a --model file that has one")
    return model
