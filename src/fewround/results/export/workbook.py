"""Tariffs as an xlsx workbook: a summary, and a sheet for each table."""

import io
import itertools
import math
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

import xlsxwriter

from fewround.errors import RefusalError
from fewround.expressions.lookup_tables import summarize_table
from fewround.expressions.lookups import LOOKUP_OPERATORS
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.model.average_levels import AVERAGE_LEVEL
from fewround.protocol.aggregate import Label
from fewround.results.effects import NULL
from fewround.results.export.descriptions import (
    describe_column_type,
    describe_error_bound,
    describe_pricing,
)
from fewround.results.export.sql_models import list_scoring_inputs
from fewround.results.export.tariff import Tariff, TariffTable
from fewround.results.merged_factors import UNLISTED_LEVEL
from fewround.results.rating_tables import RatingTable, list_offset_tables, list_typed_pairs

_MAXIMUM_ROW_COUNT = 2**20  # of a sheet
_MAXIMUM_NAME_LENGTH = 31  # of a sheet
_MAXIMUM_COLUMN_WIDTH = 100
_LARGEST_NUMBER_LABEL = 10**15 - 1  # a spreadsheet shows 15 digits
_NULL_LABEL = "(null)"
_MAXIMUM_EXPONENT = 700  # exp() of a larger magnitude is no normal float
_MAXIMUM_UNCENTERED_EFFECT = 30

Row = Sequence[Label]


@dataclass(frozen=True)
class _Sheet:
    short_name: str
    title: str
    header: Row
    rows: list[Row]


class _ExactFloat(float):
    """XlsxWriter formats 16 digits, which are too few for some floats."""

    def __format__(self, _: str) -> str:
        return repr(float(self))


def render_workbook(tariffs: Sequence[Tariff]) -> bytes:
    sheets = [(tariff, sheet) for tariff in tariffs for sheet in _list_sheets(tariff)]
    names = [_name_sheet(index, sheet) for index, (_, sheet) in enumerate(sheets, 1)]
    summary = [*_summarize_tariffs(tariffs), (), ("Sheet", "Table", "Fit")]
    summary += [(name, x.title, t.fit.job_id) for name, (t, x) in zip(names, sheets, strict=True)]
    output = io.BytesIO()
    with xlsxwriter.Workbook(output, {"in_memory": True}) as workbook:
        finished_at = max(tariff.fit.manifest.finished_at or 0 for tariff in tariffs)
        workbook.set_properties({"created": datetime.fromtimestamp(finished_at, UTC)})
        _write_sheet(workbook, "Tariff", _Sheet("", "", ("Item", "Value"), summary))
        for name, (_, sheet) in zip(names, sheets, strict=True):
            _write_sheet(workbook, name, sheet)
    return output.getvalue()


def _summarize_tariffs(tariffs: Sequence[Tariff]) -> Iterator[Row]:
    first, base = tariffs[0], sum(map(_compute_base, tariffs))
    has_zeros = any(x.has_ratios and (x.entries == 0).any() for t in tariffs for x in t.tables)
    if first.model.ratio_name and (has_zeros or abs(base) > _MAXIMUM_EXPONENT):
        message = (
            "The base or a relativity is beyond the range of a spreadsheet's numbers. Centre each"
            " number of the formula, as in I(year(start) - 2030), or export the fit as SQL."
        )
        raise RefusalError("invalid_model", message)
    yield "Base", math.exp(base) if first.model.ratio_name else base
    yield "Link", first.fit.model.link
    yield "Exposure", exposure.name if (exposure := first.design.roles.exposure) else None
    yield from (("Rule", sentence) for sentence in describe_pricing(tariffs))
    yield "Error bound", sum(tariff.error_bound for tariff in tariffs)
    yield "Accuracy", describe_error_bound(tariffs)
    for tariff in tariffs:
        yield "Fit", tariff.fit.job_id
        yield "Formula", tariff.fit.model.formula
        for name, text in (tariff.design.specification.terms or {}).items():
            yield "Named term", name, text
        names = list_columns(*(item.expression for item in list_scoring_inputs(tariff.design)))
        for name, column_type in tariff.design.roles.column_types:
            if name in names and (sentence := describe_column_type(column_type)):
                yield "Column", name, sentence


def _choose_center(table: TariffTable) -> float:
    """Return the value of the table's variable that the base includes: 0, unless that is remote."""
    if table.variable is None or table.axes:
        return 0
    center = float(f"{table.variable.center:.4g}")
    return center if abs(center * table.entries.item()) > _MAXIMUM_UNCENTERED_EFFECT else 0


def _compute_base(tariff: Tariff) -> float:
    """Return the base on the scale of the link, with each variable at its center."""
    centers = ((table, _choose_center(table)) for table in tariff.tables)
    return tariff.base + sum(x * table.entries.item() for table, x in centers if x)


def _separate_steps(keys: Sequence[Any]) -> list[Any]:
    """Move the numbers that a spreadsheet takes as equal apart. The shortest of them stays."""
    groups: list[list[Any]] = []
    for key in keys:
        pair = (key, groups[-1][-1]) if groups else (key, None)
        if all(isinstance(x, int | float) for x in pair) and math.isclose(*pair, rel_tol=1e-14):
            groups[-1].append(key)
        else:
            groups.append([key])
    separated = []
    for group in groups:
        anchor = min(group, key=lambda key: len(repr(key)))
        unit = Decimal(1).scaleb(Decimal(str(anchor)).adjusted() - 13) if group[1:] else 0
        offsets = (index - group.index(anchor) for index in range(len(group)))
        separated += [float(Decimal(str(anchor)) + x * unit) if x else anchor for x in offsets]
    return separated


def _list_sheets(tariff: Tariff) -> Iterator[_Sheet]:
    yield from (_create_sheet(tariff, table) for table in tariff.tables)
    offsets = list_offset_tables(tariff.design)
    yield from (_create_offset_sheet(tariff, x) for x in offsets)
    # The tables of an offset already have the values of its lookups, but not those of their keys.
    is_tabulated = all(table.factor_names for table in offsets)
    lookups: dict[Expression, None] = {}
    for item in list_scoring_inputs(tariff.design):
        for node in iterate_nodes([item.expression]):
            if node.operator == "predict":
                message = (
                    f"A workbook cannot hold {item.name}, which reads the fit {node.constants[0]}."
                    " Export it as SQL, or fit a tariff with this prediction as its response."
                )
                raise RefusalError("invalid_model", message, [item.name])
            has_sheet = item != tariff.design.roles.offset or not is_tabulated
            if node.operator in LOOKUP_OPERATORS:
                nodes = iterate_nodes([node] if has_sheet else node.arguments)
                lookups |= {x: None for x in nodes if x.operator == "table_lookup"}
    yield from (_create_lookup_sheet(tariff, node) for node in lookups)


def _create_lookup_sheet(tariff: Tariff, node: Expression) -> _Sheet:
    default, table, column, digest = node.constants
    keys, values = list_typed_pairs(tariff.design, node)
    rows: list[Row] = [*zip(map(_convert_key, keys), map(_convert_key, values), strict=True)]
    rows += [] if default is None else [(UNLISTED_LEVEL, default)]
    header = [summarize_table(str(digest), str(table)).key_name, column]
    return _Sheet(f"{table} {column}", f"lookup(..., {table}.{column})", header, rows)


def _create_sheet(tariff: Tariff, table: TariffTable) -> _Sheet:
    model, rows = tariff.model, list[Row]()
    variables = [table.variable.name] if table.variable else []
    if center := _choose_center(table):
        variables = [f"({variables[0]}) {'-' if center > 0 else '+'} {abs(center):.15g}"]
    labels = [
        dict(zip(keys, _separate_steps(keys) if axis.is_numeric else keys, strict=True))
        for axis, keys in zip(table.axes, map(list, table.notes), strict=True)
    ]
    for keys, entry in zip(
        itertools.product(*table.notes), table.entries.ravel().tolist(), strict=True
    ):
        pairs = list(zip(table.axes, keys, strict=True))
        notes = ["base"] * (not variables and all(key == axis.base for axis, key in pairs))
        notes += [x for by_key, key in zip(table.notes, keys, strict=True) for x in by_key[key]]
        notes += ["cannot be scored"] * math.isnan(entry)
        cells = (_convert_key(by_key[key]) for by_key, key in zip(labels, keys, strict=True))
        rows.append([*cells, *variables, entry, "; ".join(notes) or None])
    names = [axis.name for axis in table.axes]
    columns = ["variable", "coefficient"] if variables else [_name_entries(tariff)]
    expressions = [model.get_expression(name) for name in names]
    expressions += [table.variable.expression] if table.variable else []
    return _Sheet(
        " x ".join(list_columns(*expressions)), table.name, [*names, *columns, "note"], rows
    )


def _create_offset_sheet(tariff: Tariff, table: RatingTable) -> _Sheet:
    if table.variable_name:
        header = ["variable", "coefficient", "note"]
        return _Sheet("offset", table.name, header, [[table.variable_name, 1, "fixed"]])
    rows: list[Row] = [
        [
            *map(_convert_key, cell.levels),
            math.exp(cell.effect.estimate) if tariff.model.ratio_name else cell.effect.estimate,
            cell.note,
        ]
        for cell in table.cells
    ]
    header = [*table.factor_names, _name_entries(tariff), "note"]
    return _Sheet(table.name, table.name, header, rows)


def _name_entries(tariff: Tariff) -> str:
    return "relativity" if tariff.model.ratio_name else "effect"


def _convert_key(key: Any) -> Label:
    if key is NULL or key is AVERAGE_LEVEL:
        return _NULL_LABEL if key is NULL else UNLISTED_LEVEL
    return str(key) if isinstance(key, int) and abs(key) > _LARGEST_NUMBER_LABEL else key


def _name_sheet(number: int, sheet: _Sheet) -> str:
    """The number makes the name unique, and keeps it from being a reserved one."""
    words = re.findall(r"[\w-]+", re.sub("[\U00010000-\U0010ffff]", "", sheet.short_name))
    return " ".join([str(number), *words])[:_MAXIMUM_NAME_LENGTH].rstrip()


def _write_sheet(workbook: Any, name: str, sheet: _Sheet) -> None:
    """Text is never a formula, a link or a number, also after someone edits its cell."""
    if len(sheet.rows) >= _MAXIMUM_ROW_COUNT:
        message = (
            f"The table {sheet.title} has {len(sheet.rows):,} rows, but a sheet holds"
            f" {_MAXIMUM_ROW_COUNT - 1:,}. Export the fit as SQL without rounding."
        )
        raise RefusalError("limit_exceeded", message, [sheet.title])
    worksheet, widths = workbook.add_worksheet(name), dict[int, int]()
    plain, bold = (workbook.add_format({"num_format": "@", "bold": x}) for x in (False, True))
    for row_index, row in enumerate([sheet.header, *sheet.rows]):
        for column_index, value in enumerate(row):
            if isinstance(value, str):
                worksheet.write_string(row_index, column_index, value, plain if row_index else bold)
                widths[column_index] = max(widths.get(column_index, 10), len(value))
            elif value is not None and math.isfinite(value):
                worksheet.write_number(row_index, column_index, _ExactFloat(value))
    for column_index, width in widths.items():
        worksheet.set_column(column_index, column_index, min(width + 2, _MAXIMUM_COLUMN_WIDTH))
    worksheet.freeze_panes(1, 0)
