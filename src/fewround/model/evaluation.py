"""Evaluation of expressions on the columns of one batch.

A constant is a `Column` whose `values` has no dimension. Arithmetic is float64. A null operand
gives a null result, except in `and`, `or`, `where`, `isnull` and `fillna`.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from datetime import datetime
from functools import partial, reduce
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.model.columns import (
    MICROSECONDS_PER_DAY,
    NUMERIC_KINDS,
    TIME_KINDS,
    convert_to_labels,
    count_rows,
    get_entries,
    get_values,
    index_column,
    is_entirely_null,
    mark_nan_as_null,
)
from fewround.model.expressions import Expression
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column, ColumnKind

Array = NDArray[Any]


class EvaluationError(Exception):
    """An expression has no value for `row_count` rows; zero means an operand of the wrong type."""

    def __init__(self, problem: str, expression: Expression, row_count: int = 0) -> None:
        super().__init__(problem)
        self.expression = expression
        self.row_count = row_count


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
    "power": np.power,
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


def _evaluate_node(expression: Expression, columns: Mapping[str, Column], row_count: int) -> Column:
    if expression.operator == "column":
        return columns[str(expression.constants[0])]
    if expression.operator == "constant":
        (value,) = expression.constants
        kind = _CONSTANT_KINDS.get(type(value), "string")
        return Column(kind, _store_booleans(np.array(value, object if kind == "string" else None)))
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
    if expression.operator in _LABEL_OPERATORS:
        return _LABEL_OPERATORS[expression.operator](
            expression, mark_nan_as_null(_broadcast(operands[0], row_count))
        )
    return _OPERATORS[expression.operator](expression, operands)


def _broadcast(column: Column, row_count: int) -> Column:
    if column.values.ndim:
        return column
    nulls = None if column.nulls is None else np.ones(row_count, np.bool_)
    indices = np.zeros(row_count, np.uint8)
    return Column(column.kind, indices, column.values.reshape(1), nulls, nulls is None)


def _create_nulls(row_count: int) -> Column:
    return Column("boolean", np.zeros(row_count, np.uint8), None, np.ones(row_count, np.bool_))


def _store_booleans(array: Array) -> Array:
    return array.view(np.uint8) if array.dtype == np.bool_ else array


def _apply(kind: ColumnKind, function: Callable[..., Any], operands: Sequence[Column]) -> Column:
    """Apply `function` to the dictionaries if the operands share their indices, else to rows."""
    masks = [operand.nulls for operand in operands if operand.nulls is not None]
    nulls = reduce(np.logical_or, masks) if masks else None
    varying = [operand for operand in operands if operand.values.ndim]
    if varying and all(c.dictionary is not None and c.values is varying[0].values for c in varying):
        dictionary = _store_booleans(function(*map(get_entries, operands)))
        is_exact = all(column.is_dictionary_exact for column in varying)
        return Column(kind, varying[0].values, dictionary, nulls, is_exact)
    return Column(
        kind, _store_booleans(np.asarray(function(*map(get_values, operands)))), None, nulls
    )


def _require_kinds(
    expression: Expression, operands: Sequence[Column], kinds: Sequence[str], expected: str
) -> None:
    for argument, operand in zip(expression.arguments, operands, strict=True):
        if operand.kind not in kinds:
            problem = f"{expression.operator!r} needs {expected}, not a {operand.kind} value"
            raise EvaluationError(problem, argument)


def _index_narrow_integers(column: Column) -> Column:
    """Let a costly function run once per distinct value, if that needs no copy of the rows."""
    values = column.values
    is_narrow = values.ndim and values.dtype.kind in "iu" and values.itemsize <= 2
    return index_column(column) if is_narrow and len(values) >= 2**12 else column


def _compute_arithmetic(expression: Expression, operands: list[Column]) -> Column:
    operator = expression.operator
    if operator == "subtract" and all(operand.kind in TIME_KINDS for operand in operands):
        kind: ColumnKind = "integer" if operands[0].kind == operands[1].kind == "date" else "float"
        times = [_convert_to_microseconds(expression, operand) for operand in operands]
        return _apply(kind, lambda left, right: (left - right) / MICROSECONDS_PER_DAY, times)
    _require_kinds(expression, operands, NUMERIC_KINDS, "a number")
    function = _INTEGER_ARITHMETIC.get(operator) or _FLOAT_ARITHMETIC[operator]
    is_integer = operator in _INTEGER_ARITHMETIC and all(c.kind != "float" for c in operands)
    if not any(operand.values.ndim for operand in operands[1:]):
        operands[0] = _index_narrow_integers(operands[0])
    return _apply(
        "integer" if is_integer else "float",
        lambda *arrays: function(*(np.asarray(array, np.float64) for array in arrays)),
        operands,
    )


def _compute_polynomial(expression: Expression, operands: list[Column]) -> Column:
    """`constants` are a center, a scale and the coefficients from the highest degree down."""
    _require_kinds(expression, operands, NUMERIC_KINDS, "a number")
    settings = np.array(expression.constants, np.float64)
    return _apply(
        "float",
        lambda array: np.polyval(
            settings[2:], (array.astype(np.float64) - settings[0]) / settings[1]
        ),
        [_index_narrow_integers(operands[0])],
    )


def _convert_to_microseconds(expression: Expression, column: Column) -> Column:
    if column.kind in TIME_KINDS:
        unit = MICROSECONDS_PER_DAY if column.kind == "date" else 1
        return _apply("timestamp", lambda array: array.astype(np.int64) * unit, [column])
    if column.kind != "string":
        raise EvaluationError(f"a date is needed, not a {column.kind} value", expression)
    entries = get_entries(column)
    times = np.array([_parse_time(text) for text in entries.flat], "M8[us]").reshape(entries.shape)
    if row_count := count_rows(column, np.isnat(times)):
        problem = "text is used as a date but does not have the form '2024-12-31'"
        raise EvaluationError(problem, expression, row_count if column.values.ndim else 0)
    return _apply("timestamp", lambda _: times.view(np.int64), [column])


def _parse_time(text: Label) -> np.datetime64:
    try:
        return np.datetime64(datetime.fromisoformat(str(text)).replace(tzinfo=None), "us")
    except ValueError:
        return np.datetime64("NaT", "us")


def _extract_date_part(expression: Expression, operands: list[Column]) -> Column:
    def extract(microseconds: Array) -> Any:
        days = microseconds // MICROSECONDS_PER_DAY
        if expression.operator == "date":
            return days
        months = np.asarray(days).astype("M8[D]").astype("M8[M]").astype(np.int64)
        return months // 12 + 1970 if expression.operator == "year" else months % 12 + 1

    kind: ColumnKind = "date" if expression.operator == "date" else "integer"
    return _apply(kind, extract, [_convert_to_microseconds(expression, operands[0])])


def _compare(expression: Expression, operands: list[Column]) -> Column:
    function = _COMPARISONS[expression.operator]
    if any(operand.kind in TIME_KINDS for operand in operands):
        operands = [_convert_to_microseconds(expression, operand) for operand in operands]
    elif len({operand.kind == "string" for operand in operands}) > 1:
        raise EvaluationError("text is compared with a number", expression)
    elif operands[0].kind == "string":  # a group can also have numbers as labels
        return _apply(
            "boolean", lambda *arrays: function(*(a.astype(str) for a in arrays)), operands
        )

    def compare(*arrays: Array) -> Array:
        if any(array.dtype.kind == "f" for array in arrays):
            return function(*(array.astype(np.float64, copy=False) for array in arrays))
        return function(*(array if array.ndim else array.item() for array in arrays))

    return _apply("boolean", compare, [mark_nan_as_null(operand) for operand in operands])


def _negate(expression: Expression, operands: list[Column]) -> Column:
    _require_kinds(expression, operands, ("boolean",), "a condition")
    return _apply("boolean", np.logical_not, operands)


def _combine_conditions(expression: Expression, operands: list[Column]) -> Column:
    """Evaluate `and` or `or`: one operand with the deciding value makes nulls irrelevant."""
    _require_kinds(expression, operands, ("boolean",), "a condition (use parentheses with & and |)")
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
    kind = "float" if "float" in kinds else max(kinds, default="boolean")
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


def _convert_keys(expression: Expression, column: Column, keys: Sequence[Label]) -> list[Label]:
    """Return the labels of the dictionary of `column`, if they can be compared with `keys`."""
    if any(isinstance(key, str) == (column.kind in NUMERIC_KINDS) for key in keys):
        raise EvaluationError(f"the listed values do not have the type {column.kind}", expression)
    return convert_to_labels(column.kind, get_entries(column))


def _test_membership(expression: Expression, column: Column) -> Column:
    if column.dictionary is None and column.values.dtype.kind in "iu" and column.kind == "integer":
        keys = [key for key in expression.constants if type(key) is int]
        if len(keys) == len(expression.constants):
            return _apply("boolean", partial(np.isin, test_elements=keys), [column])
    column = index_column(column)
    members = set(expression.constants)
    labels = _convert_keys(expression, column, expression.constants)
    return _apply("boolean", lambda _: np.array([label in members for label in labels]), [column])


def _map_labels(expression: Expression, column: Column) -> Column:
    """Evaluate `group` or `lookup`. `constants` are the default, then each key and its result."""
    default, *pairs = expression.constants
    mapping = dict(zip(pairs[::2], pairs[1::2], strict=True))
    column = index_column(column)
    labels = _convert_keys(expression, column, list(mapping))
    if expression.operator == "group":
        groups = [mapping.get(label, label if default is None else default) for label in labels]
        return _apply("string", lambda _: np.array(groups, object), [column])
    numbers = np.array([mapping.get(label, default) for label in labels], np.float64)
    if row_count := count_rows(column, np.isnan(numbers)):
        problem = "a value is not a key of lookup(); add it, or pass default="
        raise EvaluationError(problem, expression, row_count)
    return _apply("float", lambda _: numbers, [column])


def _assign_bands(expression: Expression, column: Column) -> Column:
    """Evaluate `cut`. `constants` are `right`, `include_lowest`, then edges between labels."""
    _require_kinds(expression, [column], NUMERIC_KINDS, "a number")
    is_right_closed, includes_lowest, *bands = expression.constants
    edges = np.array(bands[::2], np.float64)
    # After this adjustment, band k holds the values with edges[k] < value <= edges[k + 1].
    lowered = slice(int(bool(includes_lowest)) if is_right_closed else None)
    edges[lowered] = np.nextafter(edges[lowered], -np.inf)
    column = _index_narrow_integers(column)
    entries = get_entries(column).astype(np.float64, copy=False)
    if row_count := count_rows(column, (entries <= edges[0]) | (entries > edges[-1])):
        problem = "a value is outside the edges of cut(); extend them, for example to -inf and inf"
        raise EvaluationError(problem, expression, row_count)
    indices = np.zeros(len(entries), np.min_scalar_type(len(edges)))
    for edge in edges[1:-1]:  # faster than a binary search, which mispredicts its branches
        indices += entries > edge
    labels = np.array(bands[1::2], object)
    if column.dictionary is None:
        return Column("string", indices, labels, column.nulls)
    return replace(column, kind="string", dictionary=labels[indices])


def _compute_hash(expression: Expression, column: Column) -> Column:
    """Return 32 bits that depend only on the value and the seed. Saved fits rely on them."""

    def compute(entries: Array) -> Array:
        if column.kind == "string":
            digests = (xxhash.xxh3_64_intdigest(str(text).encode()) for text in entries)
            bits = np.fromiter(digests, np.uint64, len(entries))
        elif entries.dtype.kind == "f":
            numbers = entries.astype(np.float64)
            integers = numbers.astype(np.int64)
            bits = np.where(integers == numbers, integers, numbers.view(np.int64)).view(np.uint64)
        else:
            bits = entries.astype(np.uint64)
        # SplitMix64, at the position in its sequence that the seed selects.
        bits += np.uint64(0x9E3779B97F4A7C15 * (int(str(expression.constants[0])) + 1) % 2**64)
        for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
            bits ^= bits >> np.uint64(shift)
            bits *= np.uint64(multiplier)
        return ((bits ^ (bits >> np.uint64(31))) >> np.uint64(32)).astype(np.uint32)

    if column.kind in TIME_KINDS:
        column = _convert_to_microseconds(expression, column)
    return _apply("integer", compute, [column])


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
_LABEL_OPERATORS: dict[str, Callable[[Expression, Column], Column]] = {
    "in": _test_membership,
    "group": _map_labels,
    "lookup": _map_labels,
    "cut": _assign_bands,
    "hash": _compute_hash,
}
