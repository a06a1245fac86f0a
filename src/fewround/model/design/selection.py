"""The rows of one batch that `where` selects, and the data errors found in them."""

import dataclasses
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.columns.decimals import LONG_DECIMAL_PROBLEM, count_long_decimals
from fewround.columns.operations import (
    NUMERIC_KINDS,
    RowIndices,
    can_be_zero,
    count_rows,
    get_entries,
    get_range,
    get_values,
    is_entirely_null,
    mark_nan_as_null,
    mark_other_rows,
    select_rows,
)
from fewround.columns.row_loops import find_true_indices
from fewround.errors import ReasonCode, describe_missing_column, suggest_match
from fewround.expressions.interpreter import LEGACY_SUFFIX, evaluate_expression
from fewround.expressions.nodes import (
    LATER_PERIOD_OPERATOR,
    Expression,
    find_columns_by_reading,
    get_column_note,
    iterate_nodes,
    list_columns,
)
from fewround.expressions.operands import KIND_NAMES, EvaluationError
from fewround.expressions.orders import find_ordered_columns
from fewround.expressions.times import convert_to_local_times
from fewround.model.design.column_types import copy_column_types, interpret_column
from fewround.model.design.design import Input, Roles
from fewround.model.design.stored_types import ConversionError, assume_session_zones
from fewround.model.design.text_labels import find_labels
from fewround.model.families.families import Family
from fewround.protocol.aggregate import DataError
from fewround.protocol.rows import Batch, Column

MAXIMUM_MAGNITUDE = 1e140  # sums of squares over any number of rows stay finite

_NULL_HINT = (
    "Correct the data, exclude the rows with notnull() in `where`, or, for a factor, make them a"
    " level with C(..., missing='Unknown')."
)
_NULL_CONDITION_HINT = (
    "`where` neither selects nor excludes such rows. Add `notnull(...) and` to exclude them,"
    " or `isnull(...) or` to select them."
)
_TEXT_HINT = (
    "Rewrite the column with a numeric type, or convert it, as in I(x == 'yes') or lookup()."
)
FROZEN_INPUT_PREFIX = "the frozen effects of"  # in the name of an offset
_PARTITION_NOTE = (
    " A partition column is a number or a date if every directory's value is written as one"
    " (1, not 01), and otherwise text. `dataset commit --column-type` changes its type."
)
_DATE_HINT = "Use year(), month() or a difference of dates, or make it a factor with C()."


def list_role_inputs(roles: Roles) -> list[Input]:
    """Return the inputs of `roles`, except `where`."""
    items = (roles.response, roles.exposure, roles.offset, roles.weights, *roles.multipliers)
    return list(dict.fromkeys(filter(None, items)))


def create_selection_roles(roles: Roles) -> Roles:
    """Return roles that select the same rows as `roles`, and evaluate nothing else."""
    return replace(roles, response=None, exposure=None, offset=None, weights=None)


class ColumnPlan:
    """The columns that a pass reads to evaluate `roles` and `expressions`."""

    def __init__(self, roles: Roles, expressions: Iterable[Expression]) -> None:
        self.roles = roles
        self.expressions = [*(item.expression for item in list_role_inputs(roles)), *expressions]
        self.value_names = list_columns(*self.expressions)
        self.condition_names = list_columns(roles.where.expression) if roles.where else []
        self.names = list(dict.fromkeys(self.value_names + self.condition_names))
        conditions = [roles.where.expression] if roles.where else []
        self._all_expressions = [*self.expressions, *conditions]
        self.current_names, self.legacy_names = find_columns_by_reading(self._all_expressions)

    def find_ordered_names(self) -> set[str]:
        """Return the columns to which the inputs apply `<` or `>`."""
        return set[str]().union(*map(find_ordered_columns, self._all_expressions))


def restrict_column_types(roles: Roles) -> Roles:
    """Return `roles` for a cache key: with only the types of its own inputs."""
    return copy_column_types(roles, roles, ColumnPlan(roles, ()).names)


class Selection:
    """Evaluates inputs on the selected rows. A method that returns None has recorded an error.

    `selected_row_count` includes the rows with a zero multiplier, and `row_count` does not.
    """

    def __init__(self, batch: Batch, plan: ColumnPlan, checks_values: bool = True) -> None:
        self.errors: list[DataError] = []
        self.row_count = batch.row_count
        self.checks_values = checks_values
        self._block_id = batch.block_id
        self._padded_names = {name for name, item in plan.roles.column_types if item.is_padded}
        self._columns: dict[str, Column] = {}
        self._unusable_names: set[str] = set()
        self.row_indices: RowIndices | None = None  # in the batch; None for all of its rows
        row_indices = None
        if plan.roles.where is not None:
            is_selected = self._select_rows(batch, plan)
            row_indices = find_true_indices(is_selected)
            self.row_count = len(row_indices)
        if self.row_count:  # excluded rows may even lack a column
            self.row_indices = row_indices if self.row_count < batch.row_count else None
            self._columns = self._read_columns(batch, plan, plan.value_names, self.row_indices)
        self.selected_row_count = self.row_count
        for item in plan.roles.multipliers:
            if self.row_count and not self.errors:
                self._remove_zero_rows(item, plan.roles)

    def _keep_rows(self, row_indices: RowIndices) -> None:
        self.row_count = len(row_indices)
        self.row_indices = (
            row_indices if self.row_indices is None else self.row_indices[row_indices]
        )
        self._columns = {
            name: select_rows(column, row_indices) for name, column in self._columns.items()
        }

    def _remove_zero_rows(self, multiplier: Input, roles: Roles) -> None:
        """A null multiplier and a claim without exposure stay, for `evaluate_roles` to report."""
        column = self._evaluate_input(multiplier)
        if column is None or column.kind not in NUMERIC_KINDS or not can_be_zero(column):
            return
        is_kept = mark_other_rows(column, 0)
        if column.nulls is not None:
            is_kept |= column.nulls
        if self.checks_values and roles.response and multiplier == roles.exposure:
            response = self._evaluate_input(roles.response)
            if response is None or response.kind not in NUMERIC_KINDS:
                return
            has_claim, nulls = mark_other_rows(response, 0), mark_nan_as_null(response).nulls
            is_kept |= has_claim if nulls is None else has_claim & ~nulls
        if not is_kept.all():
            self._keep_rows(find_true_indices(is_kept))

    def _read_columns(
        self, batch: Batch, plan: ColumnPlan, names: Sequence[str], rows: RowIndices | None = None
    ) -> dict[str, Column]:
        """Return the `rows` of each column with its type. Other rows need not convert to it."""
        columns, roles = {}, plan.roles
        for name in names:
            column = batch.columns.get(name)
            column = select_rows(column, rows) if column and rows is not None else column
            try:
                is_current = name in plan.current_names
                if column and is_current and name in plan.legacy_names:
                    columns[name + LEGACY_SUFFIX] = interpret_column(name, column, roles, True)
                column = column and interpret_column(name, column, roles, not is_current)
            except ConversionError as error:
                self._unusable_names.add(name)
                self.add_error("invalid_value", name, str(error), self.row_count)
                continue
            if column is None or column.kind == "unsupported":
                self._report_unusable_column(batch, plan, name)
            else:
                columns[name] = column
        return columns

    def _report_unusable_column(self, batch: Batch, plan: ColumnPlan, name: str) -> None:
        self._unusable_names.add(name)
        if name in batch.columns:
            problem = f"Column {name!r} must occur once and hold numbers, text, booleans or dates."
            problem += " Text must be UTF-8."
            if stored_type := batch.columns[name].stored_type:
                problem += f" It has the type {stored_type!r}, so convert it."
            self.add_error("invalid_value", name, problem, self.row_count)
        else:
            note = max((get_column_note(item, name) for item in plan.expressions), default="")
            if name not in plan.value_names:
                note = "Check its name, or put it in quotes if it is a value."
            hint = suggest_match(name, batch.column_names) or f" {note or 'Check its name.'}"
            if hint.startswith(" Did you mean") and "-" in hint:  # an operator in a formula
                hint += " In a formula, enclose that name in backquotes."
            if name.lower() in ("true", "false"):
                hint = f" Write {name.capitalize()} for the boolean value."
            self.add_error(
                "invalid_model", name, describe_missing_column(name) + hint, self.row_count
            )

    def _select_rows(self, batch: Batch, plan: ColumnPlan) -> NDArray[np.bool_]:
        where = plan.roles.where
        assert where is not None
        key = copy_column_types(Roles(where=where), plan.roles, plan.condition_names)
        if key in batch.masks:
            return np.unpackbits(batch.masks[key], count=batch.row_count).view(np.bool_)
        # Spark's legacy times before 1900 need their session zone only in the selected rows.
        early = assume_session_zones(batch.columns, plan.roles, plan.condition_names)
        assumed = dataclasses.replace(batch, columns={**batch.columns, **early}) if early else batch
        self._columns = self._read_columns(assumed, plan, plan.condition_names)
        is_selected = self._evaluate_condition(where)
        if early and is_selected.any():
            self._read_columns(batch, plan, list(early), find_true_indices(is_selected))
        if not self.errors:
            batch.masks[key] = np.packbits(is_selected)
        return is_selected

    def _evaluate_condition(self, where: Input) -> NDArray[np.bool_]:
        condition = self._evaluate_input(where)
        if (
            condition is not None
            and condition.kind != "boolean"
            and not is_entirely_null(condition)
        ):
            problem = (
                f"`where` must be a condition such as `year >= 2020`, but {where.name!r} has the"
                f" type {condition.kind}. Compare it with a value."
            )
            self.add_error("invalid_model", "where", problem, 0)
            condition = None
        if condition is None:
            return np.zeros(0, np.bool_)
        is_selected: NDArray[np.bool_] = get_values(condition) != 0
        if condition.nulls is not None:
            self._report_nulls(where, condition.nulls, _NULL_CONDITION_HINT)
            is_selected &= ~condition.nulls
        return is_selected

    def add_error(self, code: ReasonCode, column: str, problem: str, row_count: int) -> None:
        """Record an error once. One without rows is a property of the model, not of the block."""
        error = DataError(code, column, problem, self._block_id if row_count else "", row_count)
        if error not in self.errors:
            self.errors.append(error)

    def _evaluate_input(self, item: Input) -> Column | None:
        if self._unusable_names and self._unusable_names.intersection(
            list_columns(item.expression)
        ):
            return None
        for name, labels in find_labels(item.expression, ()) if self._padded_names else ():
            if name in self._padded_names and any(str(label).endswith(" ") for label in labels):
                problem = f"Column {name!r} has the type char, so write its labels without padding."
                self.add_error("invalid_model", name, f"In {item.name}: {problem}", 0)
        try:
            column = evaluate_expression(item.expression, self._columns, self.row_count)
            return convert_to_local_times(item.expression, column)
        except EvaluationError as error:
            names = list_columns(error.expression)
            problem = f"In {item.name}, {error}."
            is_unseen = error.expression.operator in ("lookup", LATER_PERIOD_OPERATOR)
            if is_unseen and FROZEN_INPUT_PREFIX in item.name:
                problem = (
                    f"A new label of {', '.join(names)} has no frozen effect. Fit the model again,"
                    " as with `run --new-fit`."
                )
            if not error.row_count and any(self._columns[name].is_partition for name in names):
                problem += _PARTITION_NOTE
            code: ReasonCode = "invalid_value" if error.row_count else "invalid_model"
            self.add_error(
                code, ", ".join(names) or item.name, problem, error.row_count or self.row_count
            )
        return None

    def _report_nulls(self, item: Input, nulls: NDArray[np.bool_], hint: str) -> None:
        unexplained = nulls
        for name in list_columns(item.expression):
            column_nulls = mark_nan_as_null(self._columns[name]).nulls
            if column_nulls is not None and (row_count := np.count_nonzero(column_nulls & nulls)):
                problem = f"Column {name!r} has nulls or NaN. {hint}"
                self.add_error("null_value", name, problem, int(row_count))
                unexplained = unexplained & ~column_nulls
        if unexplained.any():
            problem = (
                f"{item.name} is undefined, as 0 / 0 or the logarithm of a negative number is."
            )
            if any(node.operator == "period" for node in iterate_nodes([item.expression])):
                problem = f"{item.name} compares a placeholder, which has no order."
            self._report_rows(item, problem, int(np.count_nonzero(unexplained)))

    def report_infinite(self, item: Input, row_count: int) -> None:
        example = "" if item.expression.operator == "column" else ", as log(0) and 1 / 0 are,"
        problem = f"{item.name} is infinite{example} or exceeds {MAXIMUM_MAGNITUDE:g} in magnitude."
        self._report_rows(item, problem, row_count)

    def evaluate_operand(self, expression: Expression) -> Column:
        """Return a valid `expression` as an operator gets it, so that a time keeps its zone."""
        return evaluate_expression(expression, self._columns, self.row_count)

    def evaluate_input(self, item: Input, allows_nulls: bool = False) -> Column | None:
        """Return a column of any kind, in which NaN is a null."""
        column = self._evaluate_input(item)
        if column is None or not (self.checks_values or allows_nulls):
            return column
        column = mark_nan_as_null(column)
        if column.nulls is not None and not allows_nulls:
            self._report_nulls(item, column.nulls, _NULL_HINT)
        return column

    def check_labels(self, item: Input, column: Column) -> None:
        """Record an error if distinct values of a factor would get one label."""
        if row_count := count_long_decimals(column):
            problem = f"In {item.name}, {LONG_DECIMAL_PROBLEM}."
            self.add_error("invalid_value", _name_columns(item), problem, row_count)

    def has_float32_labels(self, item: Input, column: Column) -> bool:
        """Return whether `column`, the value of `item`, has labels that a float32 stores."""
        node = item.expression
        if node.operator == "group" and node.constants[0] is None:  # it passes other labels on
            columns = filter(None, map(self._columns.get, list_columns(node)))
            return any(get_entries(source).dtype == np.float32 for source in columns)
        return bool(get_entries(column).dtype == np.float32)

    def evaluate_number(self, item: Input) -> Column | None:
        column = self.evaluate_input(item)
        return self.check_number(item, column) if column and self.checks_values else column

    def check_number(self, item: Input, column: Column) -> Column | None:
        """Return `column` with the bounds of the rows that are not null."""
        if is_entirely_null(column):
            return None
        if column.kind not in NUMERIC_KINDS:
            hint = _TEXT_HINT if column.kind == "string" else _DATE_HINT
            problem = f"{item.name} must be a number, not {KIND_NAMES[column.kind]}. {hint}"
            self.add_error("invalid_model", _name_columns(item), problem, self.row_count)
            return None
        bounds = get_range(column)
        if bounds[0] < -MAXIMUM_MAGNITUDE or bounds[1] > MAXIMUM_MAGNITUDE:
            self.report_infinite(item, _count_rows(column, lambda x: abs(x) > MAXIMUM_MAGNITUDE))
        return (
            column
            if column.bounds
            else Column(
                column.kind,
                column.values,
                column.dictionary,
                column.nulls,
                column.is_dictionary_exact,
                bounds,
            )
        )

    def evaluate_roles(self, roles: Roles, family: Family) -> list[Column | None]:
        """Return the response, exposure, offset and weights."""
        items = (roles.response, roles.exposure, roles.offset, roles.weights)
        columns = [self.evaluate_number(item) if item else None for item in items]
        if not self.checks_values:
            return columns
        response, exposure, _, weights = columns
        domain = f"The response of the {family.name} family must be {family.domain}."
        self._check_interval(roles.response, response, family.find_valid_responses, domain)
        self._check_interval(roles.exposure, exposure, lambda x: x >= 0, "Exposure is negative.")
        self._check_interval(roles.weights, weights, lambda x: x >= 0, "A weight is negative.")
        if roles.exposure and response and exposure and get_range(exposure)[0] <= 0:
            is_invalid = (get_values(exposure) == 0) & (get_values(response) != 0)
            for column in (response, exposure):
                if column.nulls is not None:
                    is_invalid &= ~column.nulls
            problem = "Exposure is zero but the response is not, so a claim has no exposure."
            self._report_rows(roles.exposure, problem, int(np.count_nonzero(is_invalid)))
        return columns

    def _check_interval(
        self, item: Input | None, column: Column | None, is_valid: Callable[..., Any], problem: str
    ) -> None:
        if item and column and not is_valid(np.array(get_range(column))).all():
            self._report_rows(
                item, problem, _count_rows(column, lambda x: np.isfinite(x) & ~is_valid(x))
            )

    def _report_rows(self, item: Input, problem: str, row_count: int) -> None:
        if row_count:
            names = _name_columns(item)
            hint = f"Correct {names!r}, or exclude the rows with `where`."
            self.add_error("invalid_value", names, f"{problem} {hint}", row_count)


def _name_columns(item: Input) -> str:
    return ", ".join(list_columns(item.expression)) or item.name


def _count_rows(column: Column, is_counted: Callable[..., Any]) -> int:
    return count_rows(column, is_counted(get_entries(column).astype(np.float64)))
