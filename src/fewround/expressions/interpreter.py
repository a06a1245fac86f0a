"""Evaluation of expressions on the columns of one batch.

Arithmetic is float64. A null operand gives a null result, except in `and`, `or`, `where`,
`isnull` and `fillna`.
"""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import (
    MICROSECONDS_PER_DAY,
    NUMERIC_KINDS,
    TIME_KINDS,
    find_float32_alias,
    get_entries,
    get_values,
    index_column,
    is_entirely_null,
    mark_nan_as_null,
)
from fewround.expressions.label_operators import LABEL_OPERATORS
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import (
    Array,
    EvaluationError,
    apply_function,
    convert_to_microseconds,
    index_narrow_integers,
    require_kinds,
    store_booleans,
)
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column, ColumnKind


def _compute_power(base: Array, exponent: Array) -> Array:
    """Multiply for small integer exponents, which is many times faster than `np.power`."""
    if exponent.ndim or float(exponent) not in range(2, 9):
        return np.asarray(np.power(base, exponent))
    result = base * base
    for _ in range(int(exponent) - 2):
        result *= base
    return np.asarray(result)


def _divide_exactly(operator: str, dividend: Array, divisor: Array) -> Array:
    """Evaluate `//` or `%` for integers, which may be identifiers beyond float64's precision."""
    if dividend.dtype != np.uint64 and not (dividend.dtype == np.uint32 and divisor < 2**32):
        dividend = dividend.astype(np.int64, copy=False)
    quotient = dividend // int(divisor)  # vectorized for a scalar divisor, unlike `%`
    return quotient if operator == "floor_divide" else dividend - quotient * int(divisor)


# The result of these operators is an integer if every operand is one.
_INTEGER_ARITHMETIC: dict[str, Callable[..., Array]] = {
    "add": np.add,
    "subtract": np.subtract,
    "multiply": np.multiply,
    "floor_divide": np.floor_divide,
    "remainder": np.remainder,
    "negative": np.negative,
    "abs": np.abs,
    "minimum": np.minimum,
    "maximum": np.maximum,
    "floor": np.floor,
    "ceil": np.ceil,
    "round": np.round,
    "sign": np.sign,
}
_FLOAT_ARITHMETIC: dict[str, Callable[..., Array]] = {
    "divide": np.divide,
    "power": _compute_power,
    "sqrt": np.sqrt,
    "exp": np.exp,
    "log": np.log,
    "log2": np.log2,
    "log10": np.log10,
    "log1p": np.log1p,
}
_COMPARISONS: dict[str, Callable[..., Array]] = {
    "equal": np.equal,
    "not_equal": np.not_equal,
    "less": np.less,
    "less_equal": np.less_equal,
    "greater": np.greater,
    "greater_equal": np.greater_equal,
}
_MAXIMUM_OPERAND_COUNT = 16  # held in memory at once; only `and` and `or` can have more
_CONSTANT_KINDS: dict[type, ColumnKind] = {bool: "boolean", int: "integer", float: "float"}


def evaluate_expression(
    expression: Expression, columns: Mapping[str, Column], row_count: int
) -> Column:
    """Return the value of each row. `columns` has every column that `expression` reads."""
    if expression.operator == "column":
        return columns[str(expression.constants[0])]
    with np.errstate(all="ignore"):
        result = _evaluate_node(expression, columns, row_count)
    return _broadcast(result, row_count)


def is_well_formed(expression: Expression) -> bool:
    """Return whether a decoded expression has known operators, with operands that suit them."""
    operator, arguments, constants = expression.operator, expression.arguments, expression.constants
    if operator in ("column", "constant"):
        return bool(constants) and constants[0] is not None
    if operator not in _OPERATORS | _NULL_AWARE_OPERATORS | LABEL_OPERATORS:
        return False
    match operator:
        case "polynomial":
            has_constants = len(constants) > 2 and all(map(_is_number, constants))
        case "cut":
            edges = [edge for edge in constants[2::2] if edge not in ("inf", "-inf")]
            has_constants = len(constants) > 4 and len(constants) % 2 == 1
            has_constants &= all(map(_is_number, edges))
        case "group":
            has_constants = len(constants) > 2 and len(constants) % 2 == 1
        case "lookup":
            numbers = [number for number in constants[::2] if number is not None]
            has_constants = len(constants) > 2 and len(constants) % 2 == 1
            has_constants &= all(map(_is_number, numbers))
        case "hash":
            has_constants = [type(seed) for seed in constants] == [int]
        case _:
            has_constants = bool(constants) == (operator == "in")
    has_arguments = len(arguments) == _count_operands(operator) or (
        operator in ("and", "or") and bool(arguments)
    )
    return has_constants and has_arguments and all(map(is_well_formed, arguments))


def _is_number(constant: Label) -> bool:
    return isinstance(constant, int | float)


def _count_operands(operator: str) -> int:
    function = (_INTEGER_ARITHMETIC | _FLOAT_ARITHMETIC | _COMPARISONS).get(operator)
    return getattr(function, "nin", None) or {"where": 3, "fillna": 2, "power": 2}.get(operator, 1)


def _evaluate_node(expression: Expression, columns: Mapping[str, Column], row_count: int) -> Column:
    if expression.operator == "column":
        return columns[str(expression.constants[0])]
    if expression.operator == "constant":
        (value,) = expression.constants
        kind = _CONSTANT_KINDS.get(type(value), "string")
        return Column(kind, store_booleans(np.array(value, object if kind == "string" else None)))
    if len(expression.arguments) > _MAXIMUM_OPERAND_COUNT:
        operator, arguments = expression.operator, expression.arguments
        halves = (arguments[: len(arguments) // 2], arguments[len(arguments) // 2 :])
        expression = Expression(operator, tuple(Expression(operator, half) for half in halves))
    operands = [_evaluate_node(argument, columns, row_count) for argument in expression.arguments]
    if expression.operator in _NULL_AWARE_OPERATORS:
        # The type of an entirely null column is arbitrary, and a boolean suits every operator.
        operands = [
            _create_nulls(row_count)
            if is_entirely_null(operand)
            else mark_nan_as_null(_broadcast(operand, row_count))
            for operand in operands
        ]
        return _NULL_AWARE_OPERATORS[expression.operator](expression, operands)
    if any(is_entirely_null(operand) for operand in operands):
        return _create_nulls(row_count)
    if expression.operator in LABEL_OPERATORS:
        return LABEL_OPERATORS[expression.operator](
            expression, mark_nan_as_null(_broadcast(operands[0], row_count))
        )
    result = _OPERATORS[expression.operator](expression, operands)
    is_undefined_constant = not result.values.ndim and np.isnan(result.values)
    return _create_nulls(row_count) if is_undefined_constant else result


def _broadcast(column: Column, row_count: int) -> Column:
    if column.values.ndim:
        return column
    indices = np.zeros(row_count, np.uint8)
    return Column(column.kind, indices, column.values.reshape(1), is_dictionary_exact=True)


def _create_nulls(row_count: int) -> Column:
    return Column("boolean", np.zeros(row_count, np.uint8), None, np.ones(row_count, np.bool_))


def _compute_arithmetic(expression: Expression, operands: list[Column]) -> Column:
    operator = expression.operator
    if operator == "subtract" and not any(operand.kind in NUMERIC_KINDS for operand in operands):
        # Text counts as a date, since that is how a Hive directory gives one.
        kind: ColumnKind = "integer" if operands[0].kind == operands[1].kind == "date" else "float"
        times = [convert_to_microseconds(expression, operand) for operand in operands]
        return apply_function(
            kind, lambda left, right: (left - right) / MICROSECONDS_PER_DAY, times
        )
    require_kinds(expression, operands, NUMERIC_KINDS, "a number")
    if operator in ("floor_divide", "remainder") and not operands[1].values.ndim:
        has_integers = all(get_entries(operand).dtype.kind in "iu" for operand in operands)
        if has_integers and 0 < operands[1].values < 2**63:
            return apply_function("integer", partial(_divide_exactly, operator), operands)
    function = _INTEGER_ARITHMETIC.get(operator) or _FLOAT_ARITHMETIC[operator]
    is_integer = operator in _INTEGER_ARITHMETIC and all(c.kind != "float" for c in operands)
    if not any(operand.values.ndim for operand in operands[1:]):
        operands[0] = index_narrow_integers(operands[0])
    return apply_function(
        "integer" if is_integer else "float",
        lambda *arrays: function(*(np.asarray(array, np.float64) for array in arrays)),
        operands,
    )


def _compute_polynomial(expression: Expression, operands: list[Column]) -> Column:
    """`constants` are a center, a scale and the coefficients from the highest degree down."""
    require_kinds(expression, operands, NUMERIC_KINDS, "a number")
    settings = np.array(expression.constants, np.float64)
    return apply_function(
        "float",
        lambda array: np.polyval(
            settings[2:], (array.astype(np.float64) - settings[0]) / settings[1]
        ),
        [index_narrow_integers(operands[0])],
    )


def _extract_date_part(expression: Expression, operands: list[Column]) -> Column:
    def extract(microseconds: Array) -> Any:
        days = microseconds // MICROSECONDS_PER_DAY
        if expression.operator == "date":
            return days
        months = np.asarray(days).astype("M8[D]").astype("M8[M]").astype(np.int64)
        return months // 12 + 1970 if expression.operator == "year" else months % 12 + 1

    kind: ColumnKind = "date" if expression.operator == "date" else "integer"
    return apply_function(kind, extract, [convert_to_microseconds(expression, operands[0])])


def _compare(expression: Expression, operands: list[Column]) -> Column:
    function = _COMPARISONS[expression.operator]
    if any(operand.kind in TIME_KINDS for operand in operands):
        operands = [convert_to_microseconds(expression, operand) for operand in operands]
    elif len({operand.kind == "string" for operand in operands}) > 1:
        problem = "text is compared with a number; quote a value only if its column is text"
        raise EvaluationError(problem, expression)
    elif operands[0].kind == "string":  # a group can also have numbers as labels
        return apply_function(
            "boolean", lambda *arrays: function(*(a.astype(str) for a in arrays)), operands
        )

    def compare(*arrays: Array) -> Array:
        if any(array.dtype.kind == "f" for array in arrays):
            return _compare_floats(function, *arrays)
        return function(*(array if array.ndim else array.item() for array in arrays))

    return apply_function("boolean", compare, [mark_nan_as_null(operand) for operand in operands])


def _compare_floats(function: Callable[..., Array], left: Array, right: Array) -> Array:
    """A row that stores a constant such as 0.1 as float32 equals that constant."""
    result = function(left, right, signature=(np.float64, np.float64, np.bool_))
    rows, constant = (left, right) if left.ndim else (right, left)
    if rows.ndim and not constant.ndim and (alias := find_float32_alias(float(constant))):
        result[rows == np.float64(alias)] = function(constant, constant)
    return result


def _negate(expression: Expression, operands: list[Column]) -> Column:
    require_kinds(expression, operands, ("boolean",), "a condition")
    return apply_function("boolean", np.logical_not, operands)


def _combine_conditions(expression: Expression, operands: list[Column]) -> Column:
    """Evaluate `and` or `or`: one operand with the deciding value makes nulls irrelevant."""
    require_kinds(expression, operands, ("boolean",), "a condition (use parentheses with & and |)")
    deciding_value = expression.operator == "or"
    is_decided = np.zeros(len(operands[0].values), np.bool_)
    is_null = np.zeros_like(is_decided)
    for operand in operands:
        decides = get_values(operand) == deciding_value
        if operand.nulls is not None:
            decides &= ~operand.nulls
            is_null |= operand.nulls
        is_decided |= decides
    is_null &= ~is_decided
    values = is_decided if deciding_value else ~is_decided
    return Column("boolean", values.view(np.uint8), None, is_null if is_null.any() else None)


def _get_null_rows(column: Column) -> NDArray[np.bool_]:
    return np.zeros(len(column.values), np.bool_) if column.nulls is None else column.nulls


def _test_null(_: Expression, operands: list[Column]) -> Column:
    return Column("boolean", _get_null_rows(operands[0]).view(np.uint8))


def _choose(expression: Expression, operands: list[Column]) -> Column:
    """Evaluate `where(condition, left, right)`."""
    condition, left, right = operands
    if condition.kind != "boolean":
        raise EvaluationError("the first argument of where() is not a condition", expression)
    is_left = get_values(condition) != 0
    nulls = _get_null_rows(condition) | np.where(is_left, *map(_get_null_rows, (left, right)))
    kinds = {branch.kind for branch in (left, right) if not is_entirely_null(branch)}
    if len(kinds) > 1 and not kinds.issubset(NUMERIC_KINDS):
        raise EvaluationError("its alternatives have different types", expression)
    widest_first: list[ColumnKind] = ["float", "integer", *kinds, "boolean"]
    kind = next(kind for kind in widest_first if kind in kinds or kind == "boolean")
    if kind == "string":
        left, right = index_column(left), index_column(right)
        dictionary = np.concatenate([get_entries(left), get_entries(right)], dtype=object)
        right_indices = right.values.astype(np.uint32) + len(get_entries(left))
        values = np.where(is_left, left.values, right_indices)
        return Column(kind, values, dictionary, nulls if nulls.any() else None)
    values = np.where(is_left, get_values(left), get_values(right))
    return Column(kind, values, None, nulls if nulls.any() else None)


def _fill_nulls(expression: Expression, operands: list[Column]) -> Column:
    return _choose(expression, [_test_null(expression, operands), operands[1], operands[0]])


_Operator = Callable[[Expression, list[Column]], Column]
_OPERATORS: dict[str, _Operator] = {
    **dict.fromkeys([*_INTEGER_ARITHMETIC, *_FLOAT_ARITHMETIC], _compute_arithmetic),
    **dict.fromkeys(_COMPARISONS, _compare),
    **dict.fromkeys(["date", "year", "month"], _extract_date_part),
    "polynomial": _compute_polynomial,
    "not": _negate,
}
_NULL_AWARE_OPERATORS: dict[str, _Operator] = {
    "and": _combine_conditions,
    "or": _combine_conditions,
    "where": _choose,
    "isnull": _test_null,
    "fillna": _fill_nulls,
}
