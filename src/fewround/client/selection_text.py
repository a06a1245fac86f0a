"""The text forms of a description and of term tests."""

from collections.abc import Sequence

from fewround.client.text import (
    escape_text,
    format_columns,
    format_count,
    format_table,
    format_value,
)
from fewround.protocol.selection_results import (
    Cell,
    DescriptionResult,
    DescriptionTable,
    TermsResult,
)
from fewround.results.summary_tables import Column, Columns

_CONDITION_NAMES = {"strengths": "strengths", "constraints": "active constraints"}


def format_description(description: DescriptionResult) -> str:
    rows = [
        [x.name, x.type, f"{x.null_count:,}", _format_limit(x.minimum), _format_limit(x.maximum)]
        for x in description.columns
    ]
    manifest = description.manifest
    where = f" where {description.where}" if description.where else ""
    _, *columns = _tabulate_totals(description, [description]).values()
    names = ["exposure", "response", "rate"]
    if description.response_names:
        names[1:] = [column.title for column in columns[1:]]
    totals = (
        (name, format(column.values[0], column.style))
        for name, column in zip(names, columns, strict=False)
        if column.values[0] is not None
    )
    footer = (
        f"{format_count(description.row_count, 'row')} of dataset {manifest.dataset}, snapshot"
        f" {manifest.snapshot}{where}: {', '.join(map(' '.join, totals))}"
    )
    sections = [
        format_table(["Column", "Type", "Nulls", "Minimum", "Maximum"], rows, 2),
        *(_format_cells(description, table) for table in description.tables),
        escape_text(footer),
    ]
    return "\n\n".join(sections)


def _format_limit(value: float | str | None) -> str:
    if isinstance(value, float):
        return format(value, ".0f" if value.is_integer() and abs(value) < 2**53 else ".7g")
    return value or ""


def _tabulate_totals(
    description: DescriptionResult, cells: Sequence[Cell | DescriptionResult]
) -> Columns:
    columns = {
        "rows": Column("Rows", [cell.row_count for cell in cells], ",d"),
        "exposure": Column("Exposure", [cell.exposure for cell in cells], ",.1f"),
    }
    titles = [(name, f"{name} rate") for name in description.response_names or ()]
    for index, (name, rate_name) in enumerate(titles or [("Response", "Rate")]):
        responses = [(cell.responses or [cell.response])[index] for cell in cells]
        rates = [(cell.rates or [cell.rate])[index] for cell in cells]
        if description.response is not None:
            columns[f"response {index}"] = Column(name, responses, ",.1f")
        if description.rate is not None:
            columns[f"rate {index}"] = Column(rate_name, rates, "#.4g")
    return columns


def _format_cells(description: DescriptionResult, table: DescriptionTable) -> str:
    columns = _tabulate_totals(description, table.cells).values()
    header = map(escape_text, [*table.axes, *(column.title for column in columns)])
    rows = (
        [*map(str, cell.labels), *(format_value(x.values[index], x.style) for x in columns)]
        for index, cell in enumerate(table.cells)
    )
    return format_table(list(header), rows, len(table.axes))


def format_terms(result: TermsResult) -> str:
    is_added, entries, conditions = result.test == "score", result.terms, result.conditions or []
    name, change = (
        ("Added term", "Estimated decrease") if is_added else ("Dropped term", "Increase")
    )
    deviance = "penalized deviance" if "strengths" in conditions else "deviance"
    columns = {
        "term": Column(name, [x.term for x in entries]),
        "change": Column(f"{change} of {deviance}", [x.deviance_change for x in entries], ",.2f"),
        "size": Column("Parameters", [x.degrees_of_freedom for x in entries], ",d"),
        "effective": Column("Effective", [x.effective_degrees_of_freedom for x in entries], ".2f"),
        "p_value": Column("p-value", [x.p_value for x in entries], ".3g"),
        "adjusted": Column("Holm's p-value", [x.adjusted_p_value for x in entries], ".3g"),
    }
    for key in ("effective", "adjusted"):
        if all(value is None for value in columns[key].values):
            del columns[key]
    lines = [
        f"{'Score' if is_added else 'Deviance'} tests of job {result.fit_job_id} on"
        f" {format_count(result.row_count, 'row')}, at a dispersion of {result.dispersion:.6g}"
    ]
    if conditions:
        known = " and ".join(_CONDITION_NAMES[item] for item in conditions)
        lines.append(f"The tests are at the fit's {known}, which they treat as known")
    if result.untested_terms:
        cause = "dropped, as parts of interactions or bounded away from 0"
        cause = "tested, for their number of parameters" if is_added else cause
        lines.append(f"Not {cause}: {', '.join(result.untested_terms)}")
    return "\n".join([format_columns(columns), "", *map(escape_text, lines)])
