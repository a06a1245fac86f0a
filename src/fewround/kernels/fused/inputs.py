"""How the kernel obtains each input of a model from the columns of one part.

In the order of preference, an input is a table by the codes of a group or of a dictionary, or
arithmetic in the kernel, or a column that the `Encoder` computes for a chunk of slots.
"""

import functools
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import xxhash
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.construction import slice_column
from fewround.columns.operations import NUMERIC_KINDS, select_rows
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns, reads_attachment
from fewround.kernels.fused.computed import ComputedColumn
from fewround.kernels.fused.domains import Domain
from fewround.kernels.fused.shape import Argument, Codes, Value
from fewround.kernels.fused.splines import SplineTable, create_spline_table
from fewround.kernels.fused.values import FUNCTIONS, TOLERANT_OPERATORS, is_exact
from fewround.model.design.design import Design, Factor, Variable
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.codec import encode_value
from fewround.protocol.rows import Column
from fewround.segments.format import Part

OUTER = Codes("outer")
_SMALL_EXPONENTS = [Expression("constant", constants=(exponent,)) for exponent in range(2, 9)]
_MAXIMUM_RANGE = 2**12  # of the integers that serve as their own codes
_MAXIMUM_ATTACHED_COUNT = 2**16  # of codes; with more, a cached `ComputedColumn` is faster


class Levels(NamedTuple):
    codes: Codes | None  # None if all slots have one level
    table: NDArray[Any] | None  # by code; None if the codes are the levels


def create_constant(number: float) -> Value:
    return Value("constant", settings=(Argument(float(number)),))


class PartInputs:
    def __init__(self, design: Design, part: Part, constants: Mapping[str, Column]) -> None:
        """`constants` has one row of each column that `part` lacks."""
        self._design, self._part, self._constants = design, part, constants
        outer = {name: select_rows(c, part.partition_codes) for name, c in part.outer_group.items()}
        self.domains: dict[Codes | None, Domain] = {}
        self._codes_by_name: dict[str, Codes | None] = {}
        self._add_domain(None, 1, {})
        self._add_domain(OUTER, len(part.partition_codes), outer)
        for index, group in enumerate(part.inner_groups):
            if group:
                code_count = len(next(iter(group.values())).values)
                self._add_domain(Codes("inner", index), code_count, group)
        self._values: dict[Expression, Value] = {}
        # `functools.cache` of a bound method would be a reference cycle, which keeps `part`.
        self._levels: dict[int, Levels] = {}
        self._spline_tables: dict[Expression, tuple[list[Any], SplineTable | None]] = {}

    def _add_domain(self, codes: Codes | None, count: int, columns: dict[str, Column]) -> None:
        self.domains[codes] = Domain(self._design, count, columns, self._constants)
        self._codes_by_name |= dict.fromkeys(columns, codes)

    def _find_column_codes(self, name: str) -> Codes | None:
        """Return None for a column of slots that has neither a dictionary nor a small range."""
        if name not in self._codes_by_name:
            self._codes_by_name[name] = None
            column = self._part.columns[name]
            if (table := _tabulate_column(column)) is not None:
                codes = Codes("slot", column.values.itemsize, Argument(column.values))
                self._add_domain(codes, len(table.values), {name: table})
        return self._codes_by_name[name]

    def find_codes(self, expression: Expression) -> set[Codes | None]:
        """Return those of its columns that are not constant. None stands for any without codes."""
        return {
            None if self._has_nulls(name) else self._find_column_codes(name)
            for name in list_columns(expression)
            if name not in self._constants
        }

    def _has_nulls(self, name: str) -> bool:
        return name in self._part.columns and self._part.columns[name].nulls is not None

    def _tabulate_input(
        self, expression: Expression, evaluate: Callable[[Domain], NDArray[Any]]
    ) -> tuple[Codes | None, NDArray[Any]] | None:
        """Return the codes that determine `expression` and its table, if there are any."""
        if len(all_codes := self.find_codes(expression)) > 1 or None in all_codes:
            return None
        codes = next(iter(all_codes), None)
        if self.domains[codes].code_count > _MAXIMUM_ATTACHED_COUNT and reads_attachment(
            expression
        ):
            return None
        with suppress(RefusalError):  # the cause may be a code that no slot has
            return codes, evaluate(self.domains[codes])
        return None

    def _create_column(
        self,
        expression: Expression,
        dtype: type,
        evaluate: Callable[[Domain], NDArray[Any]],
        factor: Factor | None = None,
    ) -> ComputedColumn:
        names = list_columns(expression)
        is_cached = dtype is np.uint8 or reads_attachment(expression)
        is_cached &= self._constants.keys().isdisjoint(names)
        types = [item for item in self._design.roles.column_types if item[0] in names]
        key = (
            xxhash.xxh3_128_digest(encode_value((expression, factor, types))) if is_cached else None
        )
        return ComputedColumn(names, dtype, evaluate, key)

    def get_levels(self, factor_index: int) -> Levels:
        if factor_index not in self._levels:
            self._levels[factor_index] = self._find_levels(factor_index)
        return self._levels[factor_index]

    def _find_levels(self, factor_index: int) -> Levels:
        factor = self._design.factors[factor_index]

        def evaluate(domain: Domain) -> NDArray[Any]:
            return domain.evaluate_levels(factor)

        if tabulated := self._tabulate_input(factor.expression, evaluate):
            return Levels(*tabulated)
        dtype = np.min_scalar_type(len(factor.levels))
        column = self._create_column(factor.expression, dtype.type, evaluate, factor)
        return Levels(Codes("slot", dtype.itemsize, Argument(column)), None)

    def tabulate_variable(self, index: int) -> tuple[Codes | None, FloatArray] | None:
        expression = self._design.variables[index].expression
        return self._tabulate_input(expression, lambda domain: domain.evaluate_variable(index))

    def create_condition(self, expression: Expression) -> Value | bool:
        """Return a boolean if it is the same for all slots."""

        def evaluate(domain: Domain) -> NDArray[Any]:
            return domain.evaluate_condition(expression)

        if not (tabulated := self._tabulate_input(expression, evaluate)):
            column = self._create_column(expression, np.uint8, evaluate)
            return Value("load", settings=(Argument(column), "uint8"))
        codes, table = tabulated
        return bool(table[0]) if table.all() or not table.any() else _create_lookup(codes, table)

    def create_variable(self, index: int) -> Value:
        """Return the working column."""
        variable = self._design.variables[index]
        if variable.expression.operator == "spline" and (value := self._trace_spline(variable)):
            return value
        value = self.create_number(variable.expression)
        centered = Value("subtract", (value, create_constant(variable.center)))
        return Value("multiply", (centered, create_constant(1 / variable.scale)))

    def create_number(self, expression: Expression) -> Value:
        def evaluate(domain: Domain) -> NDArray[Any]:
            return domain.evaluate_number(expression)

        if expression not in self._values:
            value = self._load_column(expression) if expression.operator == "column" else None
            if not value and (tabulated := self._tabulate_input(expression, evaluate)):
                value = _create_lookup(*tabulated)
            value = value or self._trace_expression(expression)
            self._values[expression] = value or self._compute_number(expression)
        return self._values[expression]

    def create_exact_number(self, expression: Expression) -> Value:
        """Like `create_number`, for a value that selects a piece of a function, or the rows."""
        if not is_exact(self.create_number(expression)):
            self._values[expression] = self._compute_number(expression)
        return self._values[expression]

    def _compute_number(self, expression: Expression) -> Value:
        column = self._create_column(
            expression, np.float64, lambda domain: domain.evaluate_number(expression)
        )
        return Value("load", settings=(Argument(column), "float64"))

    def _trace_expression(self, expression: Expression) -> Value | None:
        operator, arguments = expression.operator, expression.arguments
        if operator == "spline":
            return self._trace_spline(_create_unscaled_variable(expression))
        if not all(map(self._is_number, arguments)):  # such as a difference of dates
            return None
        if operator in FUNCTIONS:
            is_tolerant = operator in TOLERANT_OPERATORS
            create = self.create_number if is_tolerant else self.create_exact_number
            return Value(operator, tuple(map(create, arguments)))
        if operator == "power" and arguments[1] in _SMALL_EXPONENTS:
            return functools.reduce(
                lambda left, right: Value("multiply", (left, right)),
                [self.create_number(arguments[0])] * int(arguments[1].constants[0] or 0),
            )
        if operator == "polynomial":
            center, scale, total, *others = map(create_constant, np.array(expression.constants))
            centered = Value("subtract", (self.create_number(arguments[0]), center))
            for coefficient in others:
                product = Value("multiply", (total, Value("divide", (centered, scale))))
                total = Value("add", (product, coefficient))
            return total
        return None

    def _is_number(self, expression: Expression) -> bool:
        if expression.operator == "constant":
            return not isinstance(expression.constants[0], str)
        if expression.operator != "column":
            return expression.operator in (
                *FUNCTIONS,
                "spline",
                "polynomial",
                "power",
                "lookup",
                "predict",
            )
        name = str(expression.constants[0])
        groups = self._constants, self._part.columns, *(d.columns for d in self.domains.values())
        first = slice_column(next(group[name] for group in groups if name in group), 0, 1)
        domain = Domain(self._design, 1, {name: replace(first, nulls=None)}, {})
        return domain.evaluate_column(expression).kind in NUMERIC_KINDS

    def _load_column(self, expression: Expression) -> Value | None:
        """Return None if the model's type of the column converts its values."""
        name = str(expression.constants[0])
        if (column := self._part.columns.get(name)) is None:
            return None
        column = replace(column, nulls=None)  # `where` excludes those slots
        if column.dictionary is not None:
            codes = self._find_column_codes(name)
            return _create_lookup(codes, self.domains[codes].evaluate_number(expression))
        first = slice_column(column, 0, 8)
        result = Domain(self._design, 8, {name: first}, {}).evaluate_column(expression)
        is_native = column.values.dtype.kind in "iu" or column.values.dtype.char in "fd"
        if result.values is not first.values or result.dictionary is not None or not is_native:
            return None
        return Value("load", settings=(Argument(column.values), column.values.dtype.name))

    def _trace_spline(self, variable: Variable) -> Value | None:
        (argument,) = variable.expression.arguments
        if argument not in self._spline_tables:
            self._spline_tables[argument] = self._create_spline_table(argument)
        columns, table = self._spline_tables[argument]
        key = variable.expression, variable.center, variable.scale
        if table is None or key not in columns or not self._is_number(argument):
            return None
        return Value("spline", (self.create_exact_number(argument),), (table, columns.index(key)))

    def _create_spline_table(self, argument: Expression) -> tuple[list[Any], SplineTable | None]:
        """Return the splines of `argument` in the variables, and their table."""
        variables: dict[Any, Variable] = {}
        for variable in self._design.variables:
            for node in iterate_nodes([variable.expression]):
                if node.operator == "spline" and node.arguments == (argument,):
                    is_whole = node is variable.expression
                    item = variable if is_whole else _create_unscaled_variable(node)
                    variables[node, item.center, item.scale] = item
        return list(variables), create_spline_table(list(variables.values())) if variables else None


def _create_unscaled_variable(expression: Expression) -> Variable:
    variable = Variable(name="", minimum=0.0, maximum=0.0, center=0.0, scale=1.0)
    return structs.replace(variable, expression=expression)


def _tabulate_column(column: Column) -> Column | None:
    """Return the value of each of `column.values` as a code, without nulls, if they are few."""
    values, changes = column.values, {"nulls": None, "bounds": None, "is_dictionary_exact": False}
    if column.dictionary is not None:
        codes = np.arange(min(len(column.dictionary), 256**values.itemsize), dtype=values.dtype)
        return replace(column, values=codes, **changes)  # type: ignore[arg-type]
    if values.dtype.kind not in "iu" or values.itemsize > 2:
        return None
    low, high = map(int, column.bounds or (values.min(), values.max()))
    if low < 0 or high >= _MAXIMUM_RANGE:
        return None
    numbers = np.maximum(np.arange(high + 1), low).astype(values.dtype)
    return replace(column, values=numbers, **changes)  # type: ignore[arg-type]


def _create_lookup(codes: Codes | None, table: NDArray[Any]) -> Value:
    """Converting the codes is faster than a look-up, if they are the values less a constant."""
    if codes is None:
        return create_constant(table[0])
    table = np.ascontiguousarray(table, np.float64)
    if codes.level == "slot" and np.array_equal(table, np.arange(len(table)) + table[0]):
        value = Value("load", settings=(codes.array, f"uint{8 * codes.index_or_size}"))
        return Value("add", (value, create_constant(table[0])))
    return Value("lookup", settings=(Argument(table), codes))
