"""Every operator of an expression: how it is written, and how it is evaluated on columns.

Arithmetic is float64. A null operand gives a null result, unless the operator `handles_nulls`.
`model.scoring` adds the operator `predict`, and `model.frozen_effects` adds `later_period`.
"""

import ast
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.decimals import convert_to_exact_numbers, format_decimals, parse_decimals
from fewround.columns.infinite_times import convert_to_days, propagate_infinity, subtract_times
from fewround.columns.operations import (
    NUMERIC_KINDS,
    TIME_KINDS,
    find_float32_alias,
    get_entries,
    get_values,
    index_column,
    is_entirely_null,
    mark_nan_as_null,
)
from fewround.columns.text import compose_accents
from fewround.expressions import label_operators
from fewround.expressions.lookups import evaluate_lookup
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import (
    Array,
    EvaluationError,
    apply_function,
    index_narrow_integers,
    require_exact_values,
    require_kinds,
)
from fewround.expressions.orders import (
    ORDER_DECLARATIONS,
    ORDERING_OPERATORS,
    check_period_order,
    find_declaration,
    find_default_format,
    get_common_order,
    has_iso_dates,
    rank_labels,
)
from fewround.expressions.splines import compute_spline
from fewround.expressions.times import (
    align_times,
    convert_to_local_times,
    convert_to_timestamps,
    has_text_dates,
)
from fewround.protocol.rows import Column, ColumnKind

_LAST_ASCII_CODE = 127


class Operator(NamedTuple):
    evaluate: Callable[[Expression, list[Column]], Column]
    operand_count: int  # `and`, `or` and `predict` take any number
    syntax_types: tuple[type[ast.AST], ...] = ()
    is_function: bool = False  # written as a call of its name, with only operands as arguments
    handles_nulls: bool = False
    takes_labels: bool = False  # its operand has rows, and NaN is null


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


def _compute_arithmetic(
    function: Callable[..., Array],
    keeps_integers: bool,
    expression: Expression,
    operands: list[Column],
) -> Column:
    """With `keeps_integers`, the result is an integer if every operand is one."""
    operator = expression.operator
    if operator == "subtract" and not any(operand.kind in NUMERIC_KINDS for operand in operands):
        kind: ColumnKind = "integer" if operands[0].kind == operands[1].kind == "date" else "float"
        return apply_function(kind, subtract_times, align_times(expression, operands))
    require_kinds(expression, operands, NUMERIC_KINDS, "a number")
    if operator in ("floor_divide", "remainder") and not operands[1].values.ndim:
        require_exact_values(expression, operands[0])
        has_integers = all(get_entries(operand).dtype.kind in "iu" for operand in operands)
        if has_integers and 0 < operands[1].values < 2**63:
            return apply_function("integer", partial(_divide_exactly, operator), operands)
    is_integer = keeps_integers and all(c.kind != "float" for c in operands)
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
        days = convert_to_days(microseconds)
        if expression.operator == "date":
            return days
        months = np.asarray(days).astype("M8[D]").astype("M8[M]").astype(np.int64)
        if expression.operator == "year":
            return propagate_infinity(microseconds, months // 12 + 1970, np.inf)
        return propagate_infinity(microseconds, months % 12 + 1, np.nan)

    kind: ColumnKind = "date" if expression.operator == "date" else "integer"
    times = convert_to_timestamps(expression, operands[0])
    return apply_function(kind, extract, [convert_to_local_times(expression, times)])


def _compare_operands(
    function: Callable[..., Array], expression: Expression, operands: list[Column]
) -> Column:
    declaration = find_declaration(expression)
    option, *placeholders = declaration.constants if declaration else (None,)
    has_only_text = all(operand.kind == "string" for operand in operands)
    orders_text = has_only_text and expression.operator in ORDERING_OPERATORS
    has_dates = has_text_dates if declaration else has_iso_dates
    if declaration and declaration.operator == "period":
        assert isinstance(option, str | int)
        operands = [rank_labels(expression, item, option, placeholders) for item in operands]
    elif orders_text and not declaration and (order := get_common_order(expression, operands)):
        operands = [rank_labels(expression, operand, order) for operand in operands]
    elif any(operand.kind in TIME_KINDS for operand in operands) or (
        orders_text and option is not False and any(map(has_dates, operands))
    ):
        operands = align_times(expression, operands)
    elif not has_only_text and any(operand.kind == "string" for operand in operands):
        problem = "text is compared with a number; quote a value only if its column is text"
        raise EvaluationError(problem, expression)
    elif orders_text and not declaration:
        period_format = find_default_format(expression, operands)
        operands = [rank_labels(expression, operand, period_format) for operand in operands]
    elif has_only_text:  # a group can also have numbers as labels
        if option:
            check_period_order(function, expression, operands)
        return apply_function("boolean", partial(_compare_texts, function), operands)

    def compare(*arrays: Array) -> Array:
        if any(array.dtype.kind == "f" for array in arrays):
            arrays = tuple(x.astype(np.float64) if x.dtype == object else x for x in arrays)
            return _compare_floats(function, *arrays)
        return function(*(array if array.ndim else array.item() for array in arrays))

    operands = [convert_to_exact_numbers(mark_nan_as_null(operand)) for operand in operands]
    return apply_function("boolean", compare, operands)


def _compare_texts(function: Callable[..., Array], *arrays: Array) -> Array:
    """Only a fit of release 0.4.0 or earlier has operands that are not in NFC."""
    texts = [array.astype(str) for array in arrays]
    if all(array.reshape(-1).view(np.uint32).max(initial=0) > _LAST_ASCII_CODE for array in texts):
        texts = [np.vectorize(compose_accents, [str])(array) for array in texts]
    return function(*texts)


def _compare_floats(function: Callable[..., Array], left: Array, right: Array) -> Array:
    """A row that stores a constant such as 0.1 as float32 equals that constant."""
    result = function(left, right, signature=(np.float64, np.float64, np.bool_))
    rows, constant = (left, right) if left.ndim else (right, left)
    if (
        rows.ndim
        and not constant.ndim
        and (alias := find_float32_alias(float(constant), rows.dtype))
    ):
        result[rows == np.float64(alias)] = function(constant, constant)
    return result


def _negate_condition(expression: Expression, operands: list[Column]) -> Column:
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


def _select_branch(expression: Expression, operands: list[Column]) -> Column:
    """Evaluate `where(condition, left, right)`."""
    condition, left, right = operands
    if condition.kind != "boolean":
        raise EvaluationError("the first argument of where() is not a condition", expression)
    is_left = get_values(condition) != 0
    nulls = _get_null_rows(condition) | np.where(is_left, *map(_get_null_rows, (left, right)))
    kinds = {branch.kind for branch in (left, right) if not is_entirely_null(branch)}
    if kinds == {"date", "timestamp"}:
        return _select_branch(expression, [condition, *align_times(expression, [left, right])])
    if len(kinds) > 1 and not kinds.issubset(NUMERIC_KINDS):
        raise EvaluationError("its alternatives have different types", expression)
    widest_first: list[ColumnKind] = ["float", "integer", *kinds, "boolean"]
    kind = next(kind for kind in widest_first if kind in kinds or kind == "boolean")
    if left.exact_texts is not None or right.exact_texts is not None:
        texts = _select_branch(expression, [condition, *map(format_decimals, (left, right))])
        return (
            texts
            if is_entirely_null(texts)
            else parse_decimals(replace(texts, is_decimal_text=True))
        )
    if kind == "string":
        left, right = index_column(left), index_column(right)
        dictionary = np.concatenate([get_entries(left), get_entries(right)], dtype=object)
        right_indices = right.values.astype(np.uint32) + len(get_entries(left))
        values = np.where(is_left, left.values, right_indices)
        order = get_common_order(expression, [left, right])
        return Column(kind, values, dictionary, nulls if nulls.any() else None, order=order)
    # An entirely null branch has its zone too, so that a row's value does not depend on its batch.
    time_zone = (left.time_zone or right.time_zone) if kinds.issubset(TIME_KINDS) else None
    if time_zone and kinds:
        kind = "timestamp"
        left, right = (
            x if is_entirely_null(x) else convert_to_timestamps(expression, x, time_zone)
            for x in (left, right)
        )
    if any(  # release 0.4.0 rounded a uint64 to float64
        argument.operator == "legacy" and get_entries(branch).dtype == np.uint64
        for argument in expression.arguments[-2:]
        for branch in (left, right)
    ):
        values = np.where(is_left, get_values(left), get_values(right))
    else:
        values = _merge_values(expression, is_left, ~nulls, get_values(left), get_values(right))
    return Column(kind, values, None, nulls if nulls.any() else None, time_zone=time_zone)


def _merge_values(
    expression: Expression, is_left: Array, is_valid: Array, left: Array, right: Array
) -> Array:
    """NumPy's common type, float64, would round a uint64 and hide that a value is a float32."""
    values = np.where(is_left, left, right)
    if values.dtype != np.float64:
        return values
    if np.float32 in (left.dtype, right.dtype):
        narrowed = values.astype(np.float32)
        return narrowed if np.all(narrowed == values, where=is_valid) else values
    if "f" in (left.dtype.kind, right.dtype.kind):
        return values
    bits = np.where(is_left, left.astype(np.uint64), right.astype(np.uint64))
    if not np.any(values < 0, where=is_valid):
        return bits
    if row_count := np.count_nonzero((bits >= 2**63) & (values > 0) & is_valid):
        problem = "no integer type has both a negative value and one of 2**63 or more"
        raise EvaluationError(problem, expression, int(row_count))
    return bits.view(np.int64)


def _fill_nulls(expression: Expression, operands: list[Column]) -> Column:
    return _select_branch(expression, [_test_null(expression, operands), operands[1], operands[0]])


def _define_arithmetic(
    function: np.ufunc, *syntax_types: type[ast.AST], keeps_integers: bool = True
) -> Operator:
    evaluate = partial(_compute_arithmetic, function, keeps_integers)
    return Operator(evaluate, function.nin, syntax_types, is_function=not syntax_types)


OPERATORS: dict[str, Operator] = {
    "add": _define_arithmetic(np.add, ast.Add),
    "subtract": _define_arithmetic(np.subtract, ast.Sub),
    "multiply": _define_arithmetic(np.multiply, ast.Mult),
    "divide": _define_arithmetic(np.divide, ast.Div, keeps_integers=False),
    "floor_divide": _define_arithmetic(np.floor_divide, ast.FloorDiv),
    "remainder": _define_arithmetic(np.remainder, ast.Mod),
    "negative": _define_arithmetic(np.negative, ast.USub),
    "power": Operator(
        partial(_compute_arithmetic, _compute_power, False), 2, (ast.Pow,), is_function=True
    ),
    "round": _define_arithmetic(np.rint),
    **{
        name: _define_arithmetic(getattr(np, name))
        for name in ("abs", "minimum", "maximum", "floor", "ceil", "sign")
    },
    **{
        name: _define_arithmetic(getattr(np, name), keeps_integers=False)
        for name in ("sqrt", "exp", "log", "log2", "log10", "log1p")
    },
    "equal": Operator(partial(_compare_operands, np.equal), 2, (ast.Eq,)),
    "not_equal": Operator(partial(_compare_operands, np.not_equal), 2, (ast.NotEq,)),
    "less": Operator(partial(_compare_operands, np.less), 2, (ast.Lt,)),
    "less_equal": Operator(partial(_compare_operands, np.less_equal), 2, (ast.LtE,)),
    "greater": Operator(partial(_compare_operands, np.greater), 2, (ast.Gt,)),
    "greater_equal": Operator(partial(_compare_operands, np.greater_equal), 2, (ast.GtE,)),
    **dict.fromkeys(["date", "year", "month"], Operator(_extract_date_part, 1, is_function=True)),
    **dict.fromkeys(ORDER_DECLARATIONS, Operator(lambda _, operands: operands[0], 1)),
    "polynomial": Operator(_compute_polynomial, 1),
    "spline": Operator(compute_spline, 1),
    "not": Operator(_negate_condition, 1, (ast.Not, ast.Invert)),
    "and": Operator(_combine_conditions, 2, (ast.And, ast.BitAnd), handles_nulls=True),
    "or": Operator(_combine_conditions, 2, (ast.Or, ast.BitOr), handles_nulls=True),
    "where": Operator(_select_branch, 3, is_function=True, handles_nulls=True),
    "isnull": Operator(_test_null, 1, is_function=True, handles_nulls=True),
    "fillna": Operator(_fill_nulls, 2, is_function=True, handles_nulls=True),
    "in": Operator(label_operators.check_membership, 1, takes_labels=True),
    "group": Operator(label_operators.map_labels, 1, takes_labels=True),
    "lookup": Operator(evaluate_lookup, 1, takes_labels=True),
    "table_lookup": Operator(evaluate_lookup, 1, takes_labels=True),
    "cut": Operator(label_operators.assign_bands, 1, takes_labels=True),
    "hash": Operator(label_operators.compute_hash, 1, takes_labels=True),
}
