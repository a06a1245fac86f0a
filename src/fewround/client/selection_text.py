"""The text forms of a description and of term tests."""

from fewround.client.text import escape_text, format_count, format_table, format_value
from fewround.protocol.selection_results import (
    Cell,
    DescriptionResult,
    DescriptionTable,
    TermsResult,
)

_CELL_COLUMNS = {
    "row_count": ("Rows", ",d"),
    "exposure": ("Exposure", ",.1f"),
    "response": ("Response", ",.1f"),
    "rate": ("Rate", "#.4g"),
}


def format_description(description: DescriptionResult) -> str:
    rows = [
        [x.name, x.type, f"{x.null_count:,}", _format_limit(x.minimum), _format_limit(x.maximum)]
        for x in description.columns
    ]
    keys = [key for key in _CELL_COLUMNS if getattr(description, key) is not None]
    manifest = description.manifest
    where = f" where {description.where}" if description.where else ""
    totals = zip(keys[1:], _format_totals(description, keys[1:]), strict=True)
    footer = (
        f"{format_count(description.row_count, 'row')} of dataset {manifest.dataset}, snapshot"
        f" {manifest.snapshot}{where}: {', '.join(map(' '.join, totals))}"
    )
    sections = [
        format_table(["Column", "Type", "Nulls", "Minimum", "Maximum"], rows, 2),
        *(_format_cells(table, keys) for table in description.tables),
        escape_text(footer),
    ]
    return "\n\n".join(sections)


def _format_limit(value: float | str | None) -> str:
    if isinstance(value, float):
        return format(value, ".0f" if value.is_integer() and abs(value) < 2**53 else ".7g")
    return value or ""


def _format_totals(totals: Cell | DescriptionResult, keys: list[str]) -> list[str]:
    return [format_value(getattr(totals, key), _CELL_COLUMNS[key][1]) for key in keys]


def _format_cells(table: DescriptionTable, keys: list[str]) -> str:
    header = [*map(escape_text, table.axes), *(_CELL_COLUMNS[key][0] for key in keys)]
    rows = [[*map(str, cell.labels), *_format_totals(cell, keys)] for cell in table.cells]
    return format_table(header, rows, len(table.axes))


def format_terms(result: TermsResult) -> str:
    is_added = result.test == "score"
    header = ["Added term", "Estimated decrease"] if is_added else ["Dropped term", "Increase"]
    rows = [
        [
            entry.term,
            f"{entry.deviance_change:,.2f}",
            f"{entry.degrees_of_freedom:,}",
            format_value(entry.p_value, ".3g"),
        ]
        for entry in result.terms
    ]
    lines = [
        f"{'Score' if is_added else 'Deviance'} tests of job {result.fit_job_id} on"
        f" {format_count(result.row_count, 'row')}, at a dispersion of {result.dispersion:.6g}"
    ]
    if result.untested_terms:
        lines.append(f"Not dropped, as parts of interactions: {', '.join(result.untested_terms)}")
    table = format_table([header[0], f"{header[1]} of deviance", "Parameters", "p-value"], rows)
    return "\n".join([table, "", *map(escape_text, lines)])
