"""The columns of a segment's entries, such as the period and the exposure, in a model.

An input of those columns alone becomes part of the entries' weights, where the loss allows that.
Another loss gets lists of a slot's exposures and offsets. For the remaining inputs, the entries are
divided into *classes*. If those are only terms of the entries alone, one *run* over a part sums all
classes. Any other model takes a run for each class, in which those columns are constants.
"""

import functools
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.operations import get_entries, index_column, select_rows
from fewround.errors import RefusalError
from fewround.expressions.conditions import split_conjunction
from fewround.expressions.nodes import Expression, create_constant, list_columns
from fewround.kernels.fused.class_weights import sum_class_weights
from fewround.kernels.fused.domains import BoundTerm, Domain, Terms, tabulate_terms
from fewround.kernels.fused.entry_lists import create_entry_lists
from fewround.kernels.fused.plain_runs import PlainRun
from fewround.kernels.fused.plan import (
    NodeWeights,
    Plan,
    SlotModel,
    UnsupportedModelError,
    create_plan,
)
from fewround.kernels.fused.shape import Argument, EntryList, pad_width
from fewround.model.design.design import Design, Input, Roles, Term
from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column
from fewround.segments.format import Part
from fewround.segments.memory_account import Reservation

# Every term of a zero response is a constant multiple of one power of the mean.
_PROPORTIONAL_FAMILIES = ("poisson", "tweedie")
# Of a part of the predictor whose exponential is a separate factor. Row functions limit their
# argument, which must not affect one part of a predictor while their sum is within the limit.
_MAXIMUM_SEPARATE_PREDICTOR = 64.0
_MAXIMUM_CLASS_COUNT = 40  # in one run
# Beyond these, the plain kernel on the reader's rows is faster.
_MAXIMUM_RUN_COUNT, _MAXIMUM_PLAIN_RUN_COUNT = 12, 3


@dataclass(frozen=True, slots=True)
class FusedRun:
    plan: Plan
    class_terms: Terms | None = None


Run = FusedRun | PlainRun


def can_separate_predictor(values: Any) -> bool:
    """Return whether the exponential of each of `values` may be a separate factor of the mean."""
    return bool((np.abs(values) <= _MAXIMUM_SEPARATE_PREDICTOR).all())


def split_operands(item: Input | None, operator: str) -> list[Expression]:
    """Return the operands of nested uses of `operator`."""
    return _split_expression(item.expression, operator) if item else []


def _split_expression(node: Expression, operator: str) -> list[Expression]:
    if node.operator != operator:
        return [node]
    return [item for argument in node.arguments for item in _split_expression(argument, operator)]


def is_zero(design: Design, expression: Expression, constants: Mapping[str, Column]) -> bool:
    """Return whether `constants` make `expression` zero in every row in which it is valid."""
    if set(list_columns(expression)) <= constants.keys():
        return not Domain(design, 1, {}, constants).evaluate_condition(expression)[0]
    zeros = (is_zero(design, argument, constants) for argument in expression.arguments)
    if expression.operator == "divide":
        return next(zeros)
    combine = {"multiply": any, "add": all, "subtract": all}.get(expression.operator)
    return bool(combine and combine(zeros))


def _list_conditions(roles: Roles) -> list[Expression]:
    return (split_conjunction(roles.where.expression) if roles.where else []) + [
        Expression("not_equal", (item.expression, create_constant(0)))
        for item in roles.multipliers
        if item not in (roles.exposure, roles.weights)
    ]


def excludes_slots(design: Design, family: Family, constants: Mapping[str, Column]) -> bool:
    """Return whether the model reads no row whose sparse columns equal `constants`.

    That holds if they make the response invalid, since binding would have refused such a row.
    """
    roles = design.roles
    requirements = [*_list_conditions(roles), *split_operands(roles.weights, "multiply")]
    if roles.response and not family.find_valid_responses(np.zeros(1))[0]:
        requirements.append(roles.response.expression)
    return any(is_zero(design, item, constants) for item in requirements)


def plan_runs(
    design: Design,
    family: Family,
    part: Part,
    entries: Mapping[str, Column],
    is_selected: NDArray[np.bool_],
    constants: Mapping[str, Column],
    reservation: Reservation,
) -> list[Run]:
    """Return runs whose sums add up to those of the entries that are selected.

    `constants` has one row of each sparse column. It may raise an `UnsupportedModelError`, a
    `MemoryLimitError`, or a `RefusalError` whose cause is in rows that the model excludes.
    """
    columns = {name: column for name, column in entries.items() if not part.has_column(name)}
    planner = _RunPlanner(design, part, columns, is_selected, constants, reservation)
    return list(planner.plan_runs(family))


def count_run_bytes(run: Run) -> int:
    """Return the size of its arrays, without those that are views of its part."""
    if isinstance(run, PlainRun):
        return run.node_weights.nbytes
    plan = run.plan
    arrays = [plan.node_weights, *plan.outer_terms, *(x for item in plan.group_terms for x in item)]
    arrays += [x for x in plan.operands if isinstance(x, np.ndarray) and x.flags.writeable]
    return sum(array.nbytes for array in arrays)


class _RunPlanner:
    def __init__(
        self,
        design: Design,
        part: Part,
        columns: Mapping[str, Column],
        is_selected: NDArray[np.bool_],
        constants: Mapping[str, Column],
        reservation: Reservation,
    ) -> None:
        self._reservation = reservation
        self._design, self._part, self._columns, self._constants = design, part, columns, constants
        self._weights = is_selected.astype(np.float64)
        self._listed: dict[str, FloatArray] = {}  # the exposures and offsets of the `EntryLists`
        self._restrict_entries()

    def _restrict_entries(self) -> None:
        """Keep only the entries with a weight, since an input may be invalid in the others."""
        self._indices = np.flatnonzero(self._weights)
        columns = {name: select_rows(item, self._indices) for name, item in self._columns.items()}
        self._domain = Domain(self._design, len(self._indices), columns, self._constants)

    def _reads_only_entries(self, *expressions: Expression) -> bool:
        return all(n in self._columns or n in self._constants for n in list_columns(*expressions))

    def _reads_entries(self, *expressions: Expression) -> bool:
        return any(name in self._columns for name in list_columns(*expressions))

    def _fold_inputs(
        self, expressions: list[Expression], evaluate: Callable[[Domain, Expression], NDArray[Any]]
    ) -> list[Expression]:
        """Multiply the weights by each input of the entries alone, and return the others."""
        for expression in filter(self._reads_only_entries, expressions):
            if len(self._indices):
                self._weights[self._indices] *= (factors := evaluate(self._domain, expression))
                if not factors.all():
                    self._restrict_entries()
        return [item for item in expressions if not self._reads_only_entries(item)]

    def _list_inputs(self, operands: list[Expression], operator: str) -> list[Expression]:
        """Keep the operands of the entries alone for the `EntryLists`, and return the others."""
        listed = [
            item
            for item in operands
            if self._reads_only_entries(item) and self._reads_entries(item)
        ]
        if len(self._indices) and (expression := _join_operands(listed, operator)):
            values = self._listed[operator] = np.zeros(len(self._weights))
            values[self._indices] = self._domain.evaluate_number(expression)
            if operator == "multiply" and not values[self._indices].all():
                self._weights[values == 0] = 0.0
                self._restrict_entries()
        return [item for item in operands if item not in listed]

    def _list_large_offsets(self, offsets: list[Expression]) -> list[Expression]:
        """Return the offsets of the entries alone, unless their exponentials may be weights."""
        candidates = list(filter(self._reads_only_entries, offsets)) if len(self._indices) else []
        magnitudes = sum(np.abs(self._domain.evaluate_number(item)) for item in candidates)
        return [] if can_separate_predictor(magnitudes) else candidates

    def _fold_roles(self, family: Family) -> SlotModel:
        design, roles = self._design, self._design.roles
        conditions = self._fold_inputs(_list_conditions(roles), Domain.evaluate_condition)
        weights = self._fold_inputs(
            split_operands(roles.weights, "multiply"), Domain.evaluate_number
        )
        response = roles.response.expression if roles.response else None
        response = None if response and is_zero(design, response, self._constants) else response
        exposures, offsets = (
            split_operands(roles.exposure, "multiply"),
            split_operands(roles.offset, "add"),
        )
        if is_proportional := response is None and family.name in _PROPORTIONAL_FAMILIES:

            def evaluate_exposure(domain: Domain, expression: Expression) -> FloatArray:
                if ((values := domain.evaluate_number(expression)) < 0).any():
                    raise UnsupportedModelError  # only the product of the factors is positive
                return np.where(values != 0, family.evaluate_rows(0.0, 0.0, values)[2], 0.0)

            def evaluate_offset(domain: Domain, expression: Expression) -> FloatArray:
                return np.asarray(family.evaluate_rows(0.0, domain.evaluate_number(expression))[2])

            exposures = self._fold_inputs(exposures, evaluate_exposure)
            large_offsets = self._list_large_offsets(offsets)
            offsets = [item for item in offsets if item not in large_offsets]
            offsets = self._fold_inputs(offsets, evaluate_offset) + large_offsets
        else:
            exposures = self._list_inputs(exposures, "multiply")
            offsets = self._list_inputs(offsets, "add")
        exposure, offset = _join_operands(exposures, "multiply"), _join_operands(offsets, "add")
        return SlotModel(
            design, family, is_proportional, conditions, weights, response, exposure, offset
        )

    def _list_expressions(self, term: Term) -> list[Expression]:
        inputs = [self._design.factors[index].expression for index in term.factor_indices]
        index = term.variable_index
        return inputs if index is None else [*inputs, self._design.variables[index].expression]

    def plan_runs(self, family: Family) -> Iterator[Run]:
        model, design = self._fold_roles(family), self._design
        if not len(self._indices):
            return
        terms = [
            term for term in design.terms if self._reads_entries(*self._list_expressions(term))
        ]
        roles = (*model.conditions, *model.weights, model.response, model.exposure, model.offset)
        inputs = [item for term in terms for item in self._list_expressions(term)]
        entry_roles = [item for item in roles if item and self._reads_entries(item)]
        classes, first_entries = self._find_classes(inputs + entry_roles)
        is_separable = not (entry_roles or self._listed) and self._reads_only_entries(*inputs)
        if is_separable and 1 < len(first_entries) <= _MAXIMUM_CLASS_COUNT:
            others = tuple(term for term in design.terms if term not in terms)
            reduced = model._replace(design=structs.replace(design, terms=others))
            weights = self._sum_weights(classes, range(len(first_entries)))
            with suppress(UnsupportedModelError):
                if plan := create_plan(reduced, self._part, self._constants, weights):
                    yield FusedRun(plan, self._tabulate_classes(terms, first_entries))
                return
        if len(first_entries) > _MAXIMUM_RUN_COUNT:
            raise UnsupportedModelError
        for index, entry in enumerate(first_entries):
            if not (weights := self._sum_weights(classes, range(index, index + 1))).table.any():
                continue
            constants = {**self._constants, **self._select_entries(entry[None])}
            try:
                if plan := create_plan(model, self._part, constants, weights):
                    yield FusedRun(plan)
            except (UnsupportedModelError, RefusalError):
                if weights.entry_list or len(first_entries) > _MAXIMUM_PLAIN_RUN_COUNT:
                    raise
                yield PlainRun(model, constants, weights.table.ravel())

    def _select_entries(self, indices: NDArray[np.intp]) -> dict[str, Column]:
        return {name: select_rows(item, indices) for name, item in self._domain.columns.items()}

    def _find_classes(
        self, expressions: list[Expression]
    ) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return the class of each entry of the domain, and the first entry of each class."""
        domain, keys = self._domain, []
        for expression in filter(self._reads_entries, dict.fromkeys(expressions)):
            if self._reads_only_entries(expression):
                keys.append(_number_values(domain.evaluate_column(expression)))
            else:
                names = filter(self._columns.__contains__, list_columns(expression))
                keys += [_number_values(domain.columns[name]) for name in names]
        if not keys:
            return np.zeros(domain.code_count, np.intp), np.zeros(1, np.intp)
        _, first_entries, classes = np.unique(np.stack(keys, 1), True, True, axis=0)
        return classes.ravel(), first_entries

    def _sum_weights(self, classes: NDArray[np.intp], indices: range) -> NodeWeights:
        histories, values = self._part.histories, np.zeros(len(self._weights))
        is_summed = (indices.start <= classes) & (classes < indices.stop)
        entries, positions = self._indices[is_summed], np.zeros(len(values), np.intp)
        values[entries] = self._weights[entries]
        positions[entries] = classes[is_summed] - indices.start
        if not self._listed:
            width = pad_width(len(indices))
            table = sum_class_weights(histories, values, positions, width, self._reservation)
            return NodeWeights(table, len(indices))
        distinct, kinds = np.unique(
            np.stack(list(self._listed.values())), return_inverse=True, axis=1
        )
        lists = create_entry_lists(histories, values, kinds.ravel(), self._reservation)
        arrays = {
            key: Argument(row[lists.kinds]) for key, row in zip(self._listed, distinct, strict=True)
        }
        operands = Argument(lists.successors), arrays.get("multiply"), arrays.get("add")
        return NodeWeights(lists.weights, 1, EntryList(*operands))

    def _tabulate_classes(self, terms: list[Term], first_entries: NDArray[np.intp]) -> Terms:
        design = self._design
        domain = Domain(
            design, len(first_entries), self._select_entries(first_entries), self._constants
        )
        bound_terms = [
            BoundTerm(
                term,
                [domain.evaluate_levels(design.factors[index]) for index in term.factor_indices],
                1.0
                if term.variable_index is None
                else domain.evaluate_variable(term.variable_index),
                0,
            )
            for term in terms
        ]
        return tabulate_terms(design, domain.code_count, bound_terms)


def _join_operands(operands: list[Expression], operator: str) -> Expression | None:
    if not operands:
        return None
    return functools.reduce(lambda left, right: Expression(operator, (left, right)), operands)


def _number_values(column: Column) -> NDArray[np.intp]:
    """Return integers that differ for rows with different values, and mostly only for those."""
    column = index_column(column)
    codes, entries = column.values.astype(np.intp), get_entries(column).tolist()
    if column.exact_texts is None:  # a function of a dictionary can repeat its entries
        numbers = {entry: index for index, entry in enumerate(entries)}
        codes = np.array([numbers[entry] for entry in entries])[codes]
    return codes if column.nulls is None else np.where(column.nulls, -1, codes)
