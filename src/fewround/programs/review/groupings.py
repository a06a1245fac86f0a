"""The axes of one-way and two-way tables: levels, or bands of similar exposure."""

import itertools
import math
import re
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import create_column, list_columns, resolve_alternatives
from fewround.expressions.syntax import STRING_OR_QUOTED_NAME
from fewround.model.design.design import Design, Factor, Input, Roles, Variable
from fewround.model.design.selection import create_selection_roles
from fewround.model.formula.parser import parse_factor, parse_where
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.passes.review.description import SchemaRequest
from fewround.programs.binding.column_statistics import profile_inputs
from fewround.programs.review.metric_groups import choose_edges, merge_bands
from fewround.protocol.aggregate import FloatArray, Label, Range
from fewround.protocol.exchange import Steps, run_exchange

MAXIMUM_BY_COUNT = 100
MAXIMUM_CELL_COUNT = 100_000  # of all two-way tables
MAXIMUM_TOTAL_CELL_COUNT = 500_000  # of all tables
_RESPONSES_PER_CELL = 4  # with more responses, the tables may have fewer cells
MAXIMUM_UNBANDED_RANGE = 30  # integers within a narrower range are tabulated by value


@dataclass(frozen=True, slots=True)
class Banding:
    variable: Variable
    edges: FloatArray
    is_integer: bool


@dataclass(frozen=True, slots=True)
class Axis:
    index: int  # in `GroupTotalsRequest.tables`
    labels: Sequence[Label]


@dataclass(frozen=True, slots=True)
class Groupings:
    """The inputs that follow the models' own: those of one-way tables, then those of two-way."""

    bandings: list[Banding] = field(default_factory=list)
    factors: list[str] = field(default_factory=list)
    one_way_texts: list[str] = field(default_factory=list)
    pairs: dict[str, list[str]] = field(default_factory=dict)  # the axes of each two-way table
    pair_bandings: list[Banding] = field(default_factory=list)
    pair_factors: list[str] = field(default_factory=list)

    def list_extra_factors(self, design: Design) -> list[str]:
        """Return the factors that `rebind_design` must append to those of `design`."""
        return [*self.factors, *(_rename_factor(text, design) for text in self.pair_factors)]


@dataclass(frozen=True, slots=True)
class TablePlan:
    """The arguments of a `GroupTotalsRequest`. The two-way tables are the last."""

    design: Design  # with the factors and the banded variables of all axes
    edges: tuple[FloatArray, ...]
    tables: tuple[tuple[int, ...], ...]
    groupings: Groupings
    pair_axes: list[list[Axis]]

    @property
    def one_way_factors(self) -> tuple[Factor, ...]:
        return self.design.factors[: len(self.design.factors) - len(self.groupings.pair_factors)]

    def iterate_pairs(
        self, sums: Sequence[FloatArray]
    ) -> Iterator[tuple[str, list[str], list[tuple[tuple[Label, ...], FloatArray]]]]:
        """Yield each two-way table's name, axes, and cells with rows, from the `sums` of all."""
        pairs, first = self.groupings.pairs, len(self.tables) - len(self.pair_axes)
        for name, axes, rows in zip(pairs, self.pair_axes, sums[first:], strict=True):
            cells = zip(itertools.product(*(axis.labels for axis in axes)), rows, strict=True)
            yield name, pairs[name], [(labels, row) for labels, row in cells if row[0]]


def check_by_count(by: Sequence[str]) -> None:
    if len(by) > MAXIMUM_BY_COUNT:
        message = f"`by` has {len(by)} entries, and the limit is {MAXIMUM_BY_COUNT}."
        raise RefusalError("limit_exceeded", message, ["by"])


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


def choose_groupings(
    design: Design, where: str | None, by: Sequence[str]
) -> Steps[tuple[list[Banding], list[str]]]:
    """Return the bandings and the extra factors for the numeric columns of `design` and `by`."""
    names = list_columns(*(variable.expression for variable in design.variables))
    inputs = {create_column(name): Input(name, create_column(name)) for name in names}
    known = {
        x.expression for x in design.factors if x.fallback_index is None and x.missing_label is None
    }
    factors = {factor.name: factor.expression for factor in design.factors}
    categorical = []
    for text in dict.fromkeys(by):
        component = parse_factor(text, design.specification)
        if component.expression in known or component.name in names:
            continue
        if component.name in factors:
            terms = design.specification.terms
            is_same = factors[component.name] == component.expression
            if not terms or (is_same and component.name not in terms):
                continue
            text = f"I({text})"  # a named term has the name of this column
        if text.replace(" ", "").startswith("C("):
            categorical.append(text)
        else:
            inputs[component.expression] = Input(text, component.expression)
    roles = replace(
        create_selection_roles(design.roles), where=parse_where(where, design.specification)
    )
    if not inputs:
        return [], categorical
    profile = yield from profile_inputs(roles, list(inputs.values()))
    bandings, column_names = [], set(map(str, profile.present_columns))
    for item, summary in zip(inputs.values(), profile.summaries, strict=True):
        kinds, extremes = summary.kinds, summary.extremes or Range(0.0, 0.0)  # no finite value
        if not kinds or not kinds <= {"integer", "float"}:
            is_listed = item.name in by or item.name not in names or kinds == {"boolean"}
            categorical += [item.name] if is_listed and item.expression not in known else []
            continue
        minimum, maximum = extremes.minimum, extremes.maximum
        if kinds == {"integer"} and maximum - minimum < MAXIMUM_UNBANDED_RANGE:
            categorical += [] if item.expression in known else [item.name]
            continue
        variable = Variable(
            name=item.name,
            minimum=minimum,
            maximum=maximum,
            center=0.0,
            scale=1.0,
            expression=resolve_alternatives(item.expression, column_names),
        )
        is_integer = kinds == {"integer"}
        bandings.append(Banding(variable, choose_edges(minimum, maximum, is_integer), is_integer))
    return bandings, [f"I({text})" if text in factors else text for text in categorical]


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


def check_total_cell_count(
    design: Design, tables: Sequence[Sequence[int]], response_count: int = 1
) -> None:
    """Each of `tables` has the indices of its axes. Those after the factors have few bands."""
    sizes = {index: len(factor.levels) for index, factor in enumerate(design.factors)}
    cell_count = sum(math.prod(sizes.get(index, 1) for index in axes) for axes in tables)
    limit = (
        MAXIMUM_TOTAL_CELL_COUNT * _RESPONSES_PER_CELL // max(response_count, _RESPONSES_PER_CELL)
    )
    if cell_count > limit:
        largest = max(design.factors, key=lambda factor: len(factor.levels)).name
        condition = f" for {response_count} responses" * (response_count > _RESPONSES_PER_CELL)
        message = (
            f"The tables have {cell_count:,} cells, and the limit{condition} is {limit:,}. Request"
            f" those with many levels, such as {largest}, in separate jobs."
        )
        raise RefusalError("limit_exceeded", message, [largest])


def choose_all_groupings(
    design: Design, sources: Sequence[Design], where: str | None, by: Sequence[str]
) -> Steps[Groupings]:
    """Return the groupings for the one-way and two-way tables of `by`."""
    column_names: set[str] = set()
    if any(":" in text for text in by):
        column_names = set((yield from run_exchange("names", SchemaRequest(Roles(), ()))).positions)
    tables = {text: split_axes(text, column_names) for text in by}
    one_way = [axes[0] for axes in tables.values() if len(axes) == 1]
    pairs = {text: axes for text, axes in tables.items() if len(axes) == 2}
    terms = {
        key: text for item in sources for key, text in (item.specification.terms or {}).items()
    }
    named = replace(design, specification=replace(design.specification, terms=terms))
    bandings, factors = yield from choose_groupings(named, where, one_way)
    axis_texts = list(dict.fromkeys(itertools.chain(*pairs.values())))
    empty = replace(design, factors=(), variables=())
    pair_bandings, pair_factors = yield from choose_groupings(empty, where, axis_texts)
    return Groupings(bandings, factors, one_way, pairs, pair_bandings, pair_factors)


def plan_tables(design: Design, groupings: Groupings) -> Steps[TablePlan]:
    """Return a table for each axis of `design`, which has the extra factors, and for each pair."""
    pair_edges, pair_axes = yield from _choose_pair_axes(design, groupings)
    variables = [item.variable for item in (*groupings.bandings, *groupings.pair_bandings)]
    count = len(design.factors)
    axes = (
        *range(count - len(groupings.pair_factors)),
        *range(count, count + len(groupings.bandings)),
    )
    tables = *((axis,) for axis in axes), *(tuple(x.index for x in pair) for pair in pair_axes)
    check_total_cell_count(design, tables)
    return TablePlan(
        replace(design, variables=(*design.variables, *variables)),
        (*(item.edges for item in groupings.bandings), *pair_edges),
        tables,
        groupings,
        pair_axes,
    )


def _rename_factor(text: str, design: Design) -> str:
    """Return an equivalent of `text` that is not the name of another factor, as of a named term."""
    expression = parse_factor(text, design.specification).expression
    is_taken = any(item.name == text and item.expression != expression for item in design.factors)
    function = "" if text.replace(" ", "").startswith("C(") else "I"
    return f"{function}({text})" if is_taken else text


def _choose_pair_axes(
    design: Design, groupings: Groupings
) -> Steps[tuple[tuple[FloatArray, ...], list[list[Axis]]]]:
    """Return the edges of `groupings.pair_bandings`, and the axes of each two-way table."""
    axes, first_index = {}, len(design.factors) - len(groupings.pair_factors)
    for index, text in enumerate(groupings.pair_factors, first_index):
        axes[text] = Axis(index, design.factors[index].levels)
    edges = tuple(item.edges for item in groupings.pair_bandings)
    if edges:
        variables = tuple(item.variable for item in groupings.pair_bandings)
        edges, labels = yield from choose_bands(
            replace(design, variables=variables, terms=()), edges
        )
        first_index = len(design.factors) + len(groupings.bandings)
        for index, variable in enumerate(variables):
            axes[variable.name] = Axis(first_index + index, labels[index])
    by_expression = {
        parse_factor(text, design.specification).expression: axis for text, axis in axes.items()
    }
    tables = [
        [
            axes.get(text) or by_expression[parse_factor(text, design.specification).expression]
            for text in texts
        ]
        for texts in groupings.pairs.values()
    ]
    check_cell_count(list(groupings.pairs), tables)
    return edges, tables
