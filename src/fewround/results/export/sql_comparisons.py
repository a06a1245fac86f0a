"""Comparisons in SQL, of numbers, times, periods and ordered text."""

import re
from collections.abc import Sequence

from fewround.columns.logical_types import ISO_TIME
from fewround.expressions.nodes import Expression
from fewround.expressions.orders import ORDERING_OPERATORS, find_declaration
from fewround.expressions.period_formats import (
    YEAR,
    PeriodFormat,
    find_automatic_formats,
    locate_period,
)
from fewround.protocol.aggregate import Label
from fewround.results.export.sql_periods import translate_location
from fewround.results.export.sql_text import Query, format_case, format_number
from fewround.results.export.sql_values import (
    EXACT_INTEGER_LIMIT,
    UnsupportedExpressionError,
    Value,
    bind_label,
    convert_to_time,
    map_labels,
    prepare_comparison,
)

COMPARISON_SYMBOLS = {"equal": "=", "not_equal": "<>"}
COMPARISON_SYMBOLS |= dict(zip(ORDERING_OPERATORS, ("<", "<=", ">", ">="), strict=True))
_DECLARE_ORDER = "the order of its text depends on the rows; fit it with period(x, format=...)"


def translate_comparison(query: Query, expression: Expression, operands: list[Value]) -> Value:
    symbol, declaration = COMPARISON_SYMBOLS[expression.operator], find_declaration(expression)
    operands = [x if x.constant is not None else bind_label(query, x) for x in operands]
    kinds = {operand.kind for operand in operands}
    constants = [operand.constant for operand in operands if operand.constant is not None]
    if declaration and declaration.operator == "period":
        period_format, *placeholders = declaration.constants
        assert isinstance(period_format, str | int)
        sql = _compare_periods(query, symbol, operands, [period_format], placeholders)
    elif "time" in kinds:
        sql = f" {symbol} ".join(align_times(query, operands))
    elif kinds != {"text"}:
        sql = _compare_numbers(query, symbol, operands, constants)
    elif expression.operator in ORDERING_OPERATORS:
        sql = _order_texts(query, symbol, operands, constants, declaration)
    elif constants and not str(constants[0]).isascii():
        (rows,) = (operand for operand in operands if operand.constant is None)
        sql = f"{translate_membership(query, rows, constants).sql} {symbol} TRUE"
    else:
        sql = f" {symbol} ".join(operand.sql for operand in operands)
    return Value("condition", f"({sql})")


def translate_membership(query: Query, value: Value, members: Sequence[Label]) -> Value:
    value = bind_label(query, value)
    is_member = map_labels(query, value, dict.fromkeys(members, "TRUE"), "BOOLEAN", "is_listed")
    sql = format_case([(f"{value.sql} IS NOT NULL", f"{is_member} IS NOT NULL")])
    return Value("condition", f"({sql})")


def align_times(query: Query, operands: Sequence[Value]) -> list[str]:
    time_zone = next((operand.time_zone for operand in operands if operand.time_zone), None)
    return [convert_to_time(query, operand, time_zone).sql for operand in operands]


def _compare_numbers(
    query: Query, symbol: str, operands: list[Value], constants: Sequence[Label]
) -> str:
    sql = f" {symbol} ".join(prepare_comparison(query, x, constants) for x in operands)
    large = [x for x in constants if isinstance(x, int) and abs(x) >= EXACT_INTEGER_LIMIT]
    if not all(x.integer_sql or x.constant in large for x in operands):
        return sql
    integers = (x.integer_sql or x.sql for x in operands)
    is_large = f"abs({operands[0].sql}) >= {EXACT_INTEGER_LIMIT}"
    return f"COALESCE({format_case([(is_large, f' {symbol} '.join(integers))])}, {sql})"


def _order_texts(
    query: Query,
    symbol: str,
    operands: list[Value],
    constants: Sequence[Label],
    declaration: Expression | None,
) -> str:
    if not declaration and (order := max(operand.order for operand in operands)):
        ranks: dict[Label, str] = {label: str(index) for index, label in enumerate(order)}
        sides = [map_labels(query, x, ranks, "INTEGER", "rank") for x in operands]
        for operand, side in zip(operands, sides, strict=True):
            query.reject_rows(f"{operand.sql} IS NOT NULL AND {side} IS NULL")
        return f" {symbol} ".join(sides)
    text = str(constants[0]) if constants else None
    is_time = text is not None and ISO_TIME.match(text)
    if declaration and not (declaration.constants[0] and is_time):
        if declaration.constants[0] and (text is None or re.search(r"\d", text)):
            raise UnsupportedExpressionError(_DECLARE_ORDER)
        return f" {symbol} ".join(f'(CAST({x.sql} AS TEXT) COLLATE "C")' for x in operands)
    if text is None or is_time:
        return f" {symbol} ".join(align_times(query, operands))
    if re.fullmatch(YEAR, text) or not (formats := find_automatic_formats([text])):
        raise UnsupportedExpressionError(_DECLARE_ORDER)
    return _compare_periods(query, symbol, operands, formats, ())


def _compare_periods(
    query: Query,
    symbol: str,
    operands: list[Value],
    formats: Sequence[PeriodFormat],
    placeholders: Sequence[Label],
) -> str:
    """All of `formats` that a label matches give it the same order."""

    def locate_operand(operand: Value, period_format: PeriodFormat) -> str:
        if operand.constant is None:
            return translate_location(query, operand, period_format)
        position = locate_period(period_format, operand.constant)
        return "NULL" if position is None else format_number(position)

    results = (f" {symbol} ".join(locate_operand(x, item) for x in operands) for item in formats)
    result = query.bind_value(f"COALESCE({', '.join(results)})", "comparison")
    are_periods = [f"{operand.sql} IS NOT NULL" for operand in operands]
    for operand in operands if placeholders else ():
        are_periods.append(f"NOT {translate_membership(query, operand, placeholders).sql}")
    query.reject_rows(" AND ".join([*are_periods, f"{result} IS NULL"]))
    return format_case([(" AND ".join(are_periods), result)])
