"""The program of `describe`: the schema, and one-way and two-way tables without a fit."""

import itertools
import math
import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import TIME_KINDS, convert_to_labels
from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns, resolve_alternatives
from fewround.expressions.syntax import STRING_OR_QUOTED_NAME
from fewround.model.design.design import Design, Input, Roles
from fewround.model.design.selection import list_role_inputs
from fewround.model.formula.parser import parse_factor, parse_model, parse_where
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.passes.review.description import ColumnProfile, SchemaRequest
from fewround.programs.binding.binding import rebind_design
from fewround.programs.binding.column_types import bind_column_types
from fewround.programs.review.metric_groups import merge_bands
from fewround.programs.review.metrics import check_by_count, choose_groupings
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.api import DescriptionSubmission
from fewround.protocol.exchange import Program, Steps, run_exchange
from fewround.protocol.results import Manifest, create_manifest
from fewround.protocol.selection_results import (
    Cell,
    ColumnDescription,
    DescriptionResult,
    DescriptionTable,
)
from fewround.protocol.specification import ModelSpecification

MAXIMUM_CELL_COUNT = 100_000  # of all two-way tables

# The gaussian family accepts any finite response.
_EMPTY_MODEL = ModelSpecification(formula="")


@dataclass(frozen=True, slots=True)
class Axis:
    index: int  # in `GroupTotalsRequest.tables`
    labels: Sequence[Label]


def describe_dataset(submission: DescriptionSubmission) -> Program:
    check_by_count(submission.by)
    positions = (yield from run_exchange("names", SchemaRequest(Roles(), ()))).positions
    names = sorted(positions, key=lambda name: (min(map(int, map(str, positions[name]))), name))
    tables = {text: split_axes(text, names) for text in submission.by}
    axis_names = list(dict.fromkeys(itertools.chain(*tables.values())))
    roles = _parse_roles(submission, names)
    if tables:
        inputs = filter(None, (*list_role_inputs(roles), roles.where))
        expressions = [item.expression for item in inputs]
        expressions += [parse_factor(name, submission.model).expression for name in axis_names]
        used_names = set(list_columns(*expressions))
        names = [name for name in names if name in used_names]
    roles, _ = yield from bind_column_types(roles, names)
    schema = yield from run_exchange("schema", SchemaRequest(roles, tuple(names)))

    design = Design(
        specification=(submission.model or _EMPTY_MODEL).create_in_scope("", family="gaussian"),
        factors=(),
        variables=(),
        terms=(),
        parameter_names=(),
        roles=roles,
    )
    where = roles.where.name if roles.where else None
    bandings, categorical = yield from choose_groupings(design, where, axis_names)
    bound = yield from rebind_design(design, where, categorical)
    design = replace(bound.design, variables=tuple(item.variable for item in bandings))
    axes = {item.name: Axis(index, item.levels) for index, item in enumerate(design.factors)}
    edges = tuple(item.edges for item in bandings)
    if bandings:
        edges, labels = yield from choose_bands(design, edges)
        for variable, band_labels in zip(design.variables, labels, strict=True):
            axes[variable.name] = Axis(len(axes), band_labels)
    table_axes = [[axes[name] for name in item] for item in tables.values()]
    check_cell_count(list(tables), table_axes)
    # The cells of any table add up to the overall totals. Without `by`, one table has no axes.
    indices = tuple(tuple(axis.index for axis in item) for item in table_axes) or ((),)
    sums = (yield from run_exchange("tables", GroupTotalsRequest(design, edges, indices))).tables
    has_response = roles.response is not None
    total = _describe_cell((), sums[0].sum(axis=0), has_response)
    return DescriptionResult(
        where=where,
        row_count=total.row_count,
        exposure=total.exposure,
        response=total.response,
        rate=total.rate,
        columns=list(map(_describe_column, names, schema.columns)),
        tables=[
            DescriptionTable(name=name, axes=tables[name], cells=_list_cells(x, y, has_response))
            for name, x, y in zip(tables, table_axes, sums, strict=False)
        ],
        manifest=create_manifest(Manifest, excluded_row_count=bound.excluded_row_count),
    )


def split_axes(text: str, column_names: Collection[str]) -> list[str]:
    """Split at each colon outside quotes and brackets, unless `text` is a column's name."""
    if text in column_names:
        return [text]
    masked = STRING_OR_QUOTED_NAME.sub(lambda match: "_" * len(match[0]), text)
    depth, starts = 0, [0]
    for match in re.finditer(r"[][(){}:]", masked):
        depth += (match[0] in "([{") - (match[0] in ")]}")
        starts += [match.end()] if match[0] == ":" and not depth else []
    axes = [text[start : stop - 1].strip() for start, stop in itertools.pairwise([*starts, 2**62])]
    if len(axes) > 2 or not all(axes) or len(set(axes)) < len(axes):
        message = f"`by` has {text!r}, but a table is by one column, or by two as in 'A:B'."
        raise RefusalError("invalid_model", message, ["by"])
    return axes


def _parse_roles(submission: DescriptionSubmission, column_names: Collection[str]) -> Roles:
    """Return the roles of `submission.model`, overridden by the submission's own fields."""
    roles = parse_model(submission.model).roles if submission.model else Roles()
    items = {}
    for name in ("response", "exposure", "weights"):
        item = getattr(roles, name)
        if (text := getattr(submission, name)) is not None:
            item = Input(text, parse_factor(text, submission.model).expression)
        items[name] = item and Input(item.name, resolve_alternatives(item.expression, column_names))
    where = (
        roles.where if submission.where is None else parse_where(submission.where, submission.model)
    )
    if submission.model and submission.where is not None:  # the holdout stays out, as in `fit`
        where = parse_where(
            replace(submission.model, where=submission.where).fitted_condition, submission.model
        )
    return replace(Roles(where=where), **items)


def choose_bands(
    design: Design, edges: tuple[FloatArray, ...]
) -> Steps[tuple[tuple[FloatArray, ...], list[list[Label]]]]:
    """Return the edges and the labels of bands of similar exposure, from the fine `edges`."""
    sums = yield from run_exchange("bands", GroupTotalsRequest(replace(design, factors=()), edges))
    merged_edges: list[FloatArray] = []
    labels: list[list[Label]] = []
    for variable, totals, fine_edges in zip(design.variables, sums.tables, edges, strict=True):
        bands = [
            x for x in merge_bands(totals, fine_edges, variable.minimum) if x.lower is not None
        ]
        merged_edges.append(np.array([band.lower for band in bands[1:]], np.float64))
        labels.append([*(band.label for band in bands), "(null)"])
    return tuple(merged_edges), labels


def check_cell_count(names: Sequence[str], tables: Sequence[Sequence[Axis]]) -> None:
    counts = [math.prod(len(x.labels) for x in axes) * (len(axes) > 1) for axes in tables]
    if sum(counts) > MAXIMUM_CELL_COUNT:
        largest = names[counts.index(max(counts))]
        message = (
            f"The two-way tables have {sum(counts):,} cells, and the limit is"
            f" {MAXIMUM_CELL_COUNT:,}. Combine the levels of {largest} with group() or cut()."
        )
        raise RefusalError("limit_exceeded", message, [largest])


def _list_cells(axes: Sequence[Axis], sums: FloatArray, has_response: bool) -> list[Cell]:
    cells = zip(itertools.product(*(axis.labels for axis in axes)), sums, strict=True)
    return [_describe_cell(labels, totals, has_response) for labels, totals in cells if totals[0]]


def _describe_cell(labels: Sequence[Label], totals: FloatArray, has_response: bool) -> Cell:
    row_count, exposure, response, _ = totals.tolist()
    return Cell(
        labels=list(labels),
        row_count=round(row_count),
        exposure=exposure,
        response=response if has_response else None,
        rate=response / exposure if has_response and exposure else None,
    )


def _describe_column(name: str, profile: ColumnProfile) -> ColumnDescription:
    kinds = sorted(map(str, profile.kinds))
    extremes = np.array([profile.extremes.minimum, profile.extremes.maximum])
    limits: Sequence[float | str | None] = (None, None)
    if profile.extremes and set(kinds) <= {"integer", "float"}:
        limits = extremes.tolist()
    elif profile.extremes and len(kinds) == 1 and kinds[0] in TIME_KINDS:
        limits = convert_to_labels(kinds[0], extremes)
    return ColumnDescription(
        name=name,
        type=" or ".join(kinds).replace("string", "text") or "null",
        null_count=profile.null_count,
        minimum=limits[0],
        maximum=limits[1],
    )
