"""The program of `describe`: the schema, and one-way and two-way tables without a fit."""

import itertools
from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import TIME_KINDS, convert_to_labels
from fewround.expressions.nodes import list_columns, resolve_alternatives
from fewround.model.design.design import Design, Input, Roles, create_unscaled_variable
from fewround.model.design.selection import list_role_inputs
from fewround.model.formula.parser import parse_factor, parse_model, parse_where
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.passes.review.description import ColumnProfile, SchemaRequest
from fewround.programs.binding.binding import rebind_design
from fewround.programs.binding.column_types import bind_column_types
from fewround.programs.review.groupings import (
    Axis,
    check_by_count,
    check_cell_count,
    check_total_cell_count,
    choose_bands,
    choose_groupings,
    split_axes,
)
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.api import DescriptionSubmission
from fewround.protocol.exchange import Program, run_exchange
from fewround.protocol.results import Manifest, create_manifest
from fewround.protocol.selection_results import (
    Cell,
    ColumnDescription,
    DescriptionResult,
    DescriptionTable,
)
from fewround.protocol.specification import ModelSpecification

_EMPTY_MODEL = ModelSpecification(formula="")


def describe_dataset(submission: DescriptionSubmission) -> Program:
    check_by_count(submission.by)
    positions = (yield from run_exchange("names", SchemaRequest(Roles(), ()))).positions
    names = sorted(positions, key=lambda name: (min(map(int, map(str, positions[name]))), name))
    tables = {text: split_axes(text, names) for text in submission.by}
    axis_names = list(dict.fromkeys(itertools.chain(*tables.values())))
    roles = _parse_roles(submission, names)
    others = [_parse_input(text, submission, names) for text in submission.list_responses()[1:]]
    if tables:
        inputs = filter(None, (*list_role_inputs(roles), roles.where, *others))
        expressions = [item.expression for item in inputs]
        expressions += [parse_factor(name, submission.model).expression for name in axis_names]
        used_names = set(list_columns(*expressions))
        names = [name for name in names if name in used_names]
    roles, _ = yield from bind_column_types(roles, names)
    schema = yield from run_exchange("schema", SchemaRequest(roles, tuple(names)))

    design = Design(
        # The gaussian family accepts any finite response.
        specification=(submission.model or _EMPTY_MODEL).create_in_scope("", family="gaussian"),
        factors=(),
        variables=(),
        terms=(),
        parameter_names=(),
        roles=roles,
    )
    where = roles.where.name if roles.where else None
    bandings, categorical = yield from choose_groupings(design, where, axis_names)
    responses = tuple(map(create_unscaled_variable, others))
    bound = yield from rebind_design(replace(design, variables=responses), where, categorical)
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
    check_total_cell_count(design, indices, 1 + len(others))
    design = replace(design, variables=(*bound.design.variables, *design.variables))
    request = GroupTotalsRequest(design, edges, indices, summed_variable_count=len(others))
    sums = (yield from run_exchange("tables", request)).list_tables()
    has_response = roles.response is not None
    total = _describe_cell((), sums[0].sum(axis=0), has_response)
    return DescriptionResult(
        where=where,
        row_count=total.row_count,
        exposure=total.exposure,
        response=total.response,
        rate=total.rate,
        response_names=submission.list_responses() if others else None,
        responses=total.responses,
        rates=total.rates,
        columns=list(map(_describe_column, names, schema.columns)),
        tables=[
            DescriptionTable(name=name, axes=tables[name], cells=_list_cells(x, y, has_response))
            for name, x, y in zip(tables, table_axes, sums, strict=False)
        ],
        manifest=create_manifest(Manifest, excluded_row_count=bound.excluded_row_count),
    )


def _parse_roles(submission: DescriptionSubmission, column_names: Collection[str]) -> Roles:
    """Return the roles of `submission.model`, overridden by the submission's own fields."""
    roles = parse_model(submission.model).roles if submission.model else Roles()
    response = next(iter(submission.list_responses()), None)
    texts = {"response": response, "exposure": submission.exposure, "weights": submission.weights}
    items = {}
    for name in texts:
        if (text := texts[name]) is not None:
            items[name] = _parse_input(text, submission, column_names)
        elif item := getattr(roles, name):
            items[name] = Input(item.name, resolve_alternatives(item.expression, column_names))
    where = (
        roles.where if submission.where is None else parse_where(submission.where, submission.model)
    )
    if submission.model and submission.where is not None:  # the holdout stays out, as in `fit`
        where = parse_where(
            replace(submission.model, where=submission.where).fitted_condition, submission.model
        )
    return replace(Roles(where=where), **items)


def _parse_input(text: str, submission: DescriptionSubmission, names: Collection[str]) -> Input:
    return Input(text, resolve_alternatives(parse_factor(text, submission.model).expression, names))


def _list_cells(axes: Sequence[Axis], sums: FloatArray, has_response: bool) -> list[Cell]:
    cells = zip(itertools.product(*(axis.labels for axis in axes)), sums, strict=True)
    return [_describe_cell(labels, totals, has_response) for labels, totals in cells if totals[0]]


def _describe_cell(labels: Sequence[Label], totals: FloatArray, has_response: bool) -> Cell:
    row_count, exposure, response, _, *others = totals.tolist()
    responses = [response, *others] if others else None
    return Cell(
        labels=list(labels),
        row_count=round(row_count),
        exposure=exposure,
        response=response if has_response else None,
        rate=response / exposure if has_response and exposure else None,
        responses=responses,
        rates=responses and [value / exposure if exposure else None for value in responses],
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
