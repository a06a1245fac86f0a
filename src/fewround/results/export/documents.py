"""The export of one fit, or of the product of several, in each format."""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.model.design.claim_roles import check_product_roles
from fewround.model.design.design import Design
from fewround.model.design.saved import load_model
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import FitResult
from fewround.results.export.descriptions import describe_error_bound
from fewround.results.export.sql_models import multiply_means, translate_model
from fewround.results.export.sql_tariffs import translate_tariff
from fewround.results.export.sql_text import Query, format_comment, format_name
from fewround.results.export.tariff import Tariff, create_tariffs
from fewround.results.export.workbook import render_workbook

EXPORT_FORMATS = {  # with their media types
    "sql": "application/sql",
    "xlsx": "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
}
# An input such as C(x, fallback='A') has its equals signs inside its parentheses.
_ASSIGNMENT = re.compile(r"(\w+\(.*?\)|[^=]+)=(.*)", re.DOTALL)


class ExportOptionError(ValueError):
    """The options of an export contradict each other, whatever the fits are."""


class Export(NamedTuple):
    content: bytes
    error_bound: float  # of the predictor
    accuracy: str  # that bound as a sentence


def create_export(
    fits: Sequence[FitResult],
    export_format: str,
    table: str | None,
    column: str | None,
    decimals: int | None,
    assignments: Sequence[str],
) -> Export:
    """Take the options of the command and of the route. Each assignment is `INPUT=VALUE`."""
    base: dict[str, Label] = {}
    for assignment in assignments:
        if not (match := _ASSIGNMENT.fullmatch(assignment)):
            raise ExportOptionError(f"a base has the form INPUT=VALUE, not {assignment!r}.")
        if base.setdefault(match[1], match[2]) != match[2]:
            raise ExportOptionError(f"the input {match[1]!r} has two bases. Pass one.")
    names = {key: x for key, x in (("table", table), ("column", column)) if x is not None}
    if export_format == "sql":
        return export_sql(fits, decimals=decimals, base=base, **names)
    if export_format != "xlsx":
        raise ExportOptionError(f"the format must be sql or xlsx, not {export_format!r}.")
    if names:
        raise ExportOptionError(f"the option {' and '.join(names)} applies only to SQL.")
    return export_workbook(fits, decimals, base)


def export_sql(
    fits: Sequence[FitResult],
    table: str = "policies",
    column: str = "prediction",
    decimals: int | None = None,
    base: Mapping[str, Label] | None = None,
) -> Export:
    """With `decimals`, the query computes the tables of `export_workbook`, not the exact terms."""
    query, models = Query(table), _load_models(fits)
    if decimals is not None:
        tariffs = _create_tariffs(fits, models, base, decimals)
        means = [translate_tariff(query, tariff) for tariff in tariffs]
        error_bound, accuracy = sum(x.error_bound for x in tariffs), describe_error_bound(tariffs)
    elif base:
        message = "A base changes no price unless the tables are rounded. Round, or omit the base."
        raise RefusalError("invalid_model", message)
    else:
        means = [translate_model(query, *model) for model in models]
        error_bound, accuracy = 0.0, "The query gives the predictions of `fewround predict`."
    if column.lower() in map(str.lower, query.column_types):
        message = f"The model reads a column {column!r}. Give the prediction another name."
        raise RefusalError("invalid_model", message, [column])
    comments = [f"Fit {fit.job_id}: {' '.join(fit.model.formula.split())}" for fit in fits]
    comments += ["The prediction is their product, with the exposure of the first."] * (
        len(fits) > 1
    )
    comments += [accuracy, "A row that cannot be scored gets NULL. The query reads these columns:"]
    comments += [f"  {format_name(name)}: {item}" for name, item in query.column_types.items()]
    product = multiply_means(query, means)
    lines = [*map(format_comment, comments), query.format_query(product, column)]
    return Export("\n".join(lines).encode(), error_bound, accuracy)


def export_workbook(
    fits: Sequence[FitResult], decimals: int | None = None, base: Mapping[str, Label] | None = None
) -> Export:
    tariffs = _create_tariffs(fits, _load_models(fits), base, decimals)
    error_bound = sum(tariff.error_bound for tariff in tariffs)
    return Export(render_workbook(tariffs), error_bound, describe_error_bound(tariffs))


def _create_tariffs(
    fits: Sequence[FitResult],
    models: Sequence[tuple[Design, FloatArray]],
    base: Mapping[str, Label] | None,
    decimals: int | None,
) -> list[Tariff]:
    if len(fits) > 1 and (other := next((x for x in fits if x.model.link != "log"), None)):
        message = (
            f"The tables of several fits multiply only with the log link, but job {other.job_id}"
            f" has the link {other.model.link}. Export the product as SQL without rounding."
        )
        raise RefusalError("invalid_model", message)
    pairs = [(fit, design) for fit, (design, _) in zip(fits, models, strict=True)]
    return create_tariffs(pairs, base or {}, decimals)


def _load_models(fits: Sequence[FitResult]) -> list[tuple[Design, FloatArray]]:
    """Each fit after the first is scored for one unit of exposure, as a severity is."""
    first, *others = map(load_model, fits)
    frequency = first[0]
    for design, _ in others:
        check_product_roles(first[0], design)
        if frequency is not first[0]:
            check_product_roles(frequency, design)
        if frequency.specification.family == "binomial":  # a later fit may predict the count
            frequency = design
    return [first, *((replace(x, roles=replace(x.roles, exposure=None)), y) for x, y in others)]
