"""Counts the scored rows that a fit does not cover, also in the fits that it names in predict()."""

from collections import Counter
from collections.abc import Iterable
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values, get_range, get_values
from fewround.expressions.lookups import LOOKUP_OPERATORS, create_default_test
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.model.average_levels import find_open_factors
from fewround.model.design.design import Design, EncodedBatch, Factor, Input, Roles, Variable
from fewround.model.design.encoding import Encoder, create_scoring_design, slice_batch
from fewround.model.design.periods import find_latest_period
from fewround.model.design.predictions import load_component
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.properties import cached_property
from fewround.protocol.rows import Batch

CoverageKind = Literal["fallback", "default", "extrapolation"]

_ROUNDING = 1e-7  # relative; a limit that was stored as float32 is still within the range


class CoverageEntry(NamedTuple):
    kind: CoverageKind
    name: str
    row_count: int
    cause: str  # it follows "3 rows"


def select_row_counts(entries: Iterable[CoverageEntry], kind: CoverageKind) -> Counter[str]:
    return Counter({entry.name: entry.row_count for entry in entries if entry.kind == kind})


class CoverageCounter:
    """Counts fallbacks, lookup defaults and extrapolations. `design` is a scoring design."""

    def __init__(self, design: Design, fallback_row_counts: Counter[str] | None = None) -> None:
        """`fallback_row_counts` is that of the caller's `Encoder`."""
        self._design, self._open_indices = design, find_open_factors(design)
        self._fallback_counts = Counter() if fallback_row_counts is None else fallback_row_counts
        inputs = (*design.factors, *design.variables, design.roles.exposure, design.roles.offset)
        expressions = [item.expression for item in inputs if item]
        nodes = list(dict.fromkeys(iterate_nodes(expressions)))
        self._plan = ColumnPlan(Roles(column_types=design.roles.column_types), expressions)
        self._default_tests: dict[str, set[Expression]] = {}
        for node in nodes:
            if node.operator in LOOKUP_OPERATORS and node.constants[0] is not None:
                tests = self._default_tests.setdefault(_name_lookup(node), set())
                tests.add(create_default_test(node))
        # With and without its exposure, a component has the same terms.
        calls = {node.constants[0]: node for node in nodes if node.operator == "predict"}
        self._components = {
            node: CoverageCounter(create_scoring_design(load_component(node)[0]))
            for node in calls.values()
        }
        self._default_counts = dict.fromkeys(self._default_tests, 0)
        self._extrapolated_counts = dict.fromkeys(map(_name_columns, design.variables), 0)
        self.extrapolated_row_count = 0

    @cached_property
    def _encoder(self) -> Encoder:
        return Encoder(self._design, True, self._fallback_counts, self._open_indices)

    def add_batch(self, batch: Batch, rows: EncodedBatch) -> NDArray[np.bool_]:
        """`rows` is the encoding of all of `batch`. Return which of them are extrapolated."""
        is_extrapolated = self._count_extrapolations(rows)
        if self._default_tests or self._components:
            selection = Selection(batch, self._plan, checks_values=False)
            self._count_defaults(selection)
            for node, counter in self._components.items():
                is_extrapolated |= counter.add_arguments(node, selection)
        self.extrapolated_row_count += int(is_extrapolated.sum())
        return is_extrapolated

    def add_arguments(self, node: Expression, selection: Selection) -> NDArray[np.bool_]:
        """Like `add_batch`, for the rows with which another model calls this one in `node`."""
        encoder, operands = self._encoder, map(selection.evaluate_operand, node.arguments)
        columns = dict(zip(list_columns(node), operands, strict=True))
        batch = Batch("component", 0, selection.row_count, columns, list(columns))
        parts = slice_batch(batch, encoder.row_limit)
        return np.concatenate([self.add_batch(x, encoder.encode_valid_batch(x)) for x in parts])

    def _count_defaults(self, selection: Selection) -> None:
        for name, tests in self._default_tests.items():
            is_unlisted = np.zeros(selection.row_count, bool)
            for test in tests:
                if column := selection.evaluate_input(Input(name, test), allows_nulls=True):
                    is_true = get_values(column) != 0
                    is_unlisted |= is_true if column.nulls is None else is_true & ~column.nulls
            self._default_counts[name] += int(is_unlisted.sum())

    def _count_extrapolations(self, rows: EncodedBatch) -> NDArray[np.bool_]:
        masks: dict[str, NDArray[np.bool_]] = {}
        for variable, column in zip(self._design.variables, rows.variables, strict=True):
            if variable.expression.operator == "spline":  # its argument is a variable too
                continue
            margin = _ROUNDING * max(abs(variable.minimum), abs(variable.maximum))
            lower, upper = variable.minimum - margin, variable.maximum + margin
            minimum, maximum = get_range(column)
            if minimum < lower or maximum > upper:
                values = get_float_values(column)
                name = _name_columns(variable)
                masks[name] = (values < lower) | (values > upper) | masks.get(name, False)
        is_extrapolated = np.zeros(rows.row_count, bool)
        for name, mask in masks.items():
            self._extrapolated_counts[name] += int(mask.sum())
            is_extrapolated |= mask
        return is_extrapolated

    def list_entries(self) -> list[CoverageEntry]:
        """Return every entry that rows can have, in an order that depends only on the design."""
        entries = []
        for index, factor in enumerate(self._design.factors):
            count, is_open = self._fallback_counts[factor.name], index in self._open_indices
            if is_open or factor.fallback_index is not None or factor.periods:
                cause = describe_replacement(factor, is_open)
                entries.append(CoverageEntry("fallback", factor.name, count, cause))
        entries += (
            CoverageEntry("default", name, count, "with an unlisted key used the default")
            for name, count in self._default_counts.items()
        )
        entries += (
            CoverageEntry("extrapolation", name, count, "outside the fitted range")
            for name, count in self._extrapolated_counts.items()
        )
        for node, counter in self._components.items():
            suffix = f" in predict({node.constants[0]})"
            entries += (x._replace(name=x.name + suffix) for x in counter.list_entries())
        return entries

    def count_rows(self, kind: CoverageKind) -> Counter[str]:
        return select_row_counts(self.list_entries(), kind)


def _name_columns(variable: Variable) -> str:
    return ", ".join(list_columns(variable.expression))


def _name_lookup(node: Expression) -> str:
    table = [str(node.constants[1])] if node.operator == "table_lookup" else []
    return f"lookup({', '.join([*list_columns(node), *table])})"


def describe_replacement(factor: Factor, is_open: bool) -> str:
    average = "with an unseen level used the average level"
    if factor.fallback_index is None and (index := find_latest_period(factor)) is not None:
        later = f"of a later period used the latest period, {factor.levels[index]!r}"
        return f"{later}, or {average}" if is_open else later
    return average if is_open else "with an unknown level used the fallback"
