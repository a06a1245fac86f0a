"""Translation of expressions to SQL. Each case mirrors an operator of `expressions.operators`."""

import functools
import itertools
import math
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import replace
from typing import Any

from fewround.columns.operations import MICROSECONDS_PER_DAY, get_values
from fewround.expressions.interpreter import evaluate_expression
from fewround.expressions.key_index import list_key_spellings
from fewround.expressions.lookups import list_lookup_pairs
from fewround.expressions.nodes import Expression, list_columns, reads_attachment
from fewround.expressions.orders import ORDER_DECLARATIONS
from fewround.expressions.splines import get_pieces
from fewround.protocol.aggregate import Label
from fewround.protocol.schema import ColumnType
from fewround.results.export.sql_arithmetic import (
    ARITHMETIC_OPERATORS,
    limit_argument,
    translate_arithmetic,
)
from fewround.results.export.sql_columns import read_column, read_null_column
from fewround.results.export.sql_comparisons import (
    COMPARISON_SYMBOLS,
    align_times,
    translate_comparison,
    translate_membership,
)
from fewround.results.export.sql_hashes import translate_hash
from fewround.results.export.sql_text import (
    DOUBLE,
    INFINITY,
    NEGATIVE_INFINITY,
    TEXT,
    Query,
    cast_null,
    format_case,
    format_number,
    format_polynomial,
    format_text,
)
from fewround.results.export.sql_values import (
    UnsupportedExpressionError,
    Value,
    bind_label,
    bind_number,
    convert_to_condition,
    convert_to_local_time,
    convert_to_text,
    convert_to_time,
    create_literal,
    format_exact_integer,
    format_label,
    format_microseconds,
    map_labels,
    prepare_comparison,
)

_SPACES = "".join(filter(str.isspace, map(chr, range(0x3001))))  # all that `str.strip` removes


class Translator:
    """Translates the expressions of one model, whose columns have `column_types`.

    The table may have dates or local times in place of the text of `time_label_names`.
    """

    def __init__(
        self,
        query: Query,
        column_types: Mapping[str, ColumnType],
        time_label_names: Container[str],
        translate_prediction: Callable[[Expression], str],
    ) -> None:
        self._translate_prediction = translate_prediction
        self.query = query
        self._column_types, self._time_label_names = column_types, time_label_names
        self._values: dict[Expression, Value] = {}

    def translate_expression(self, expression: Expression) -> Value:
        if expression not in self._values:
            self._values[expression] = self._translate_node(expression)
        return self._values[expression]

    def _translate_node(self, expression: Expression) -> Value:
        query, operator, constants = self.query, expression.operator, expression.constants
        if operator == "column":
            if (name := str(constants[0])) not in self._column_types:
                return read_null_column(query, name)
            return read_column(
                query, name, self._column_types[name], name in self._time_label_names
            )
        if operator == "constant":
            return create_literal(constants[0])
        if operator == "predict":
            return Value("number", self._translate_prediction(expression))
        if not (list_columns(expression) or reads_attachment(expression)):
            return _fold_constants(expression)
        operands = list(map(self.translate_expression, expression.arguments))
        first = operands[0]
        if operator in ("legacy", *ORDER_DECLARATIONS):
            return first
        if operator == "subtract" and {x.kind for x in operands} <= {"text", "time"}:
            return _subtract_times(query, *align_times(query, operands))
        if operator in ARITHMETIC_OPERATORS:
            return translate_arithmetic(query, operator, operands)
        if operator in COMPARISON_SYMBOLS:
            return translate_comparison(query, expression, operands)
        match operator:
            case "not":
                return Value("condition", f"(NOT {convert_to_condition(first)})")
            case "and" | "or":
                sql = f" {operator.upper()} ".join(map(convert_to_condition, operands))
                return Value("condition", f"({sql})")
            case "isnull":
                return Value("condition", f"({bind_label(query, first).sql} IS NULL)")
            case "where" | "fillna":
                return _select_branch(query, operands)
            case "in":
                return translate_membership(query, first, constants)
            case "date" | "year" | "month":
                return _extract_date_part(query, operator, first)
            case "group":
                return _map_groups(query, first, constants)
            case "lookup" | "table_lookup":
                return _look_up_value(query, first, expression)
            case "cut":
                return _assign_bands(query, first, constants)
            case "hash":
                return translate_hash(query, first, int(str(constants[0])))
            case "polynomial":
                center, scale, *coefficients = (float(str(x)) for x in constants)
                x = limit_argument(query, bind_number(query, first).sql, 1)
                x = query.bind_value(f"({x} - {format_number(center)}) / {format_number(scale)}")
                x = limit_argument(query, x, len(coefficients) - 1)
                return Value("number", format_polynomial(coefficients[::-1], x), may_be_nan=True)
            case "spline":
                return _evaluate_pieces(query, first, expression)
        raise UnsupportedExpressionError(f"SQL has no form of its operator {operator!r}")


def _fold_constants(expression: Expression) -> Value:
    column = evaluate_expression(expression, {}, 1)
    (value,) = get_values(column).tolist()
    if column.nulls is not None:
        return Value("number", cast_null(DOUBLE))
    if column.kind == "date":
        return Value("time", format_microseconds(value * MICROSECONDS_PER_DAY), is_date=True)
    if column.kind == "string":
        return create_literal(format_label(value))
    return create_literal(bool(value) if column.kind == "boolean" else value)


def _subtract_times(query: Query, left: str, right: str) -> Value:
    days = f"CAST(EXTRACT(EPOCH FROM {left} - {right}) AS {DOUBLE}) / 86400"
    branches = [
        (f"isfinite({left}) AND isfinite({right})", days),
        (f"{left} > {right}", INFINITY),
        (f"{left} < {right}", NEGATIVE_INFINITY),
    ]
    return Value("number", query.bind_value(format_case(branches), "days"))


def _extract_date_part(query: Query, part: str, value: Value) -> Value:
    time = convert_to_local_time(query, value)
    if part == "date":
        sql = f"CAST(CAST({time} AS DATE) AS TIMESTAMP)"
        return Value("time", query.bind_value(sql, part), is_date=True)
    branches = [(f"isfinite({time})", f"CAST(EXTRACT({part.upper()} FROM {time}) AS {DOUBLE})")]
    if part == "year":
        epoch = format_microseconds(0)
        branches += [(f"{time} > {epoch}", INFINITY), (f"{time} < {epoch}", NEGATIVE_INFINITY)]
    return Value("number", query.bind_value(format_case(branches), part))


def _select_branch(query: Query, operands: list[Value]) -> Value:
    """Translate `where(condition, left, right)` or `fillna(left, right)`."""
    *conditions, left, right = operands
    kinds = {left.kind, right.kind}
    if "time" in kinds:
        is_date, zone = left.is_date and right.is_date, left.time_zone or right.time_zone
        left, right = (convert_to_time(query, x, zone) for x in (left, right))
        result = Value("time", "", time_zone=zone, is_date=is_date)
    elif "number" in kinds:
        left, right = (bind_number(query, x) for x in (left, right))
        result = Value("number", "")
    else:
        left, right = (replace(x, sql=query.bind_value(x.sql, "branch")) for x in (left, right))
        result = Value(left.kind, "", order=left.order or right.order)
    if conditions:
        condition = query.bind_value(convert_to_condition(conditions[0]), "condition")
    else:
        condition = f"({left.sql} IS NOT NULL)"

    def format_choice(first: str, second: str) -> str:
        return format_case([(condition, first), (f"NOT {condition}", second)])

    sql = format_choice(left.sql, right.sql)
    sql = f"CAST({sql} AS {DOUBLE})" if result.kind == "number" else sql
    if left.integer_sql or right.integer_sql:
        integer_sql = format_choice(format_exact_integer(left), format_exact_integer(right))
        result = replace(result, integer_sql=integer_sql)
    return replace(result, sql=query.bind_value(sql, "choice"))


def _map_groups(query: Query, value: Value, constants: tuple[Label, ...]) -> Value:
    value, (default, *pairs) = bind_label(query, value), constants
    names = (format_text(format_label(name)) for name in pairs[1::2])
    group = map_labels(query, value, dict(zip(pairs[::2], names, strict=True)), TEXT, "group")
    other = convert_to_text(query, value) if default is None else format_text(format_label(default))
    sql = format_case([(f"{value.sql} IS NOT NULL", f"COALESCE({group}, {other})")])
    return Value("text", query.bind_value(sql, "group"), order=value.order)


def _look_up_value(query: Query, key: Value, node: Expression) -> Value:
    key, default = bind_label(query, key), node.constants[0]
    keys, values = list_lookup_pairs(node, key.kind == "number")
    is_text = isinstance(values[0], str)

    @functools.cache
    def format_result(result: Any) -> str:
        return format_text(result) if is_text else format_number(float(result))

    results = dict(zip(keys, map(format_result, values), strict=True))
    sql = map_labels(query, key, results, TEXT if is_text else DOUBLE, "lookup")
    is_unlisted = f"{key.sql} IS NOT NULL AND {sql} IS NULL"
    if default is None:
        query.reject_rows(is_unlisted)
    else:
        if node.operator == "table_lookup" and key.kind == "text":
            query.reject_rows(f"{is_unlisted} AND {_test_plain_spelling(query, key, keys)}")
        sql = format_case([(is_unlisted, format_result(default))], sql)
    return Value("text" if is_text else "number", query.bind_value(sql, "lookup"))


def _test_plain_spelling(query: Query, key: Value, keys: Sequence[str]) -> str:
    """Return whether `key` differs from one of `keys` only as `list_key_spellings` allows."""
    spaces = format_text(_SPACES)
    text = query.bind_value(f"ltrim(rtrim({key.sql}, {spaces}), {spaces})", "trimmed")
    number = (f"{text} ~ '^[0-9]+$'", f"COALESCE(NULLIF(ltrim({text}, '0'), ''), '0')")
    flags: dict[Label, str] = {text: "TRUE" for item in keys for text in list_key_spellings(item)}
    return map_labels(query, Value("text", format_case([number], text)), flags, "BOOLEAN", "is_key")


def _assign_bands(query: Query, value: Value, constants: tuple[Label, ...]) -> Value:
    is_right_closed, includes_lowest, *bands = constants
    lowest, *edges = (float(str(edge)) for edge in bands[::2])
    x = prepare_comparison(query, value, [lowest, *edges])
    below = "<=" if is_right_closed and not includes_lowest else "<"
    branches = [(f"{x} {below} {format_number(lowest)}", cast_null(TEXT))]
    if lowest == -math.inf:  # no threshold is below it
        branches = [(f"{x} = {NEGATIVE_INFINITY}", cast_null(TEXT))]
    branches += [
        (f"{x} {'<=' if is_right_closed else '<'} {format_number(edge)}", format_text(label))
        for edge, label in zip(edges, map(format_label, bands[1::2]), strict=True)
    ]
    band = query.bind_value(format_case(branches), "band")
    query.reject_rows(f"{x} IS NOT NULL AND {band} IS NULL")
    return Value("text", band)


def _evaluate_pieces(query: Query, value: Value, spline: Expression) -> Value:
    x, branches = bind_number(query, value).sql, []
    pieces = get_pieces(spline).tolist()
    limited = limit_argument(query, x, len(pieces[0]) - 2)
    for (start, *coefficients), following in itertools.zip_longest(pieces, pieces[1:]):
        condition = f"{x} < {format_number(following[0])}" if following else f"{x} IS NOT NULL"
        distance = f"({limited} - {format_number(start)})"
        branches.append((condition, format_polynomial(coefficients, distance)))
    sql = query.bind_value(format_case(branches, cast_null(DOUBLE)), "spline")
    return Value("number", sql, may_be_nan=True)
