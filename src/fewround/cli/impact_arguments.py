"""The options of an impact analysis, which `evaluate` and `report` share."""

from argparse import ArgumentParser, ArgumentTypeError, Namespace
from typing import Any

from fewround.cli.arguments import UsageError
from fewround.cli.result_arguments import load_result
from fewround.client.submissions import is_baseline_file
from fewround.protocol.results import FitResult

IMPACT_KEYS = ("baseline", "baseline_unit", "rebase", "cap")


def add_impact_arguments(parser: ArgumentParser, has_severity: bool = False) -> None:
    group = parser.add_argument_group("impact analysis")
    group.add_argument(
        "--baseline",
        metavar="FIT|COLUMN",
        help="compare each row's prediction with this: a fit if it is a job id, ends in .json or"
        " names a file, and otherwise a column or an expression",
    )
    if has_severity:
        group.add_argument(
            "--baseline-severity", metavar="FIT", help="the severity fit of a baseline pure premium"
        )
    group.add_argument(
        "--baseline-unit",
        choices=("row", "weight", "exposure"),
        help="what the baseline is the price of (default: the same as the prediction, which is one"
        " unit of weight if the model has weights, and otherwise the row)",
    )
    group.add_argument(
        "--rebase", action="store_true", help="scale the baseline to the total of the predictions"
    )
    group.add_argument(
        "--cap",
        type=_parse_cap,
        metavar="SHARE",
        help="show the effect of limiting each row's change in both directions, such as 0.1",
    )


def load_impact_options(arguments: Namespace) -> dict[str, Any]:
    """Return the keywords of `create_evaluation` about the baseline, with its files loaded."""
    options = {
        key: value
        for key, value in vars(arguments).items()
        if key in (*IMPACT_KEYS, "baseline_severity") and value not in (None, False)
    }
    if options and "baseline" not in options:
        raise UsageError(f"--{next(iter(options)).replace('_', '-')} needs --baseline.")
    if options and is_baseline_file(options["baseline"]):
        options["baseline"] = load_result(options["baseline"], arguments, FitResult)
    if "baseline_severity" in options:
        options["baseline_severity"] = load_result(
            options["baseline_severity"], arguments, FitResult
        )
    return options


def _parse_cap(text: str) -> float:
    try:
        if 0 < (share := float(text)) < 1:
            return share
    except ValueError:
        pass
    raise ArgumentTypeError(f"must be a share between 0 and 1, such as 0.1 for 10%, got {text!r}")
