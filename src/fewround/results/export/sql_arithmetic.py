"""Arithmetic in SQL with NumPy's results, where a database would raise an error or round apart."""

import math

from fewround.results.export.sql_text import (
    DOUBLE,
    INFINITY,
    NEGATIVE_INFINITY,
    WIDE_INTEGER,
    Query,
    format_case,
    format_number,
)
from fewround.results.export.sql_values import (
    EXACT_INTEGER_LIMIT,
    Value,
    bind_number,
    convert_to_number,
    format_exact_integer,
    round_to_even,
)

_SYMBOLS = {"add": "+", "subtract": "-", "multiply": "*", "divide": "/"}
_UNARY_OPERATORS = "negative abs floor ceil sign round sqrt exp log log2 log10 log1p"
_BINARY_OPERATORS = "minimum maximum power floor_divide remainder"
ARITHMETIC_OPERATORS = frozenset([*_SYMBOLS, *f"{_UNARY_OPERATORS} {_BINARY_OPERATORS}".split()])
# The logarithms of the largest and of the smallest positive float, rounded toward 0.
_OVERFLOW_LOGARITHM, _UNDERFLOW_LOGARITHM = "709.782712893e0", "-744.440071921e0"


def translate_arithmetic(query: Query, operator: str, operands: list[Value]) -> Value:
    if operator in _SYMBOLS and _stays_in_range(operator, *operands):
        left, right = (convert_to_number(operand).sql for operand in operands)
        return Value("number", f"({left} {_SYMBOLS[operator]} {right})", may_be_nan=True)
    operands = [bind_number(query, operand) for operand in operands]
    if operator in ("floor_divide", "remainder"):
        return _divide_with_remainder(query, operator, *operands)
    if len(operands) == 1:
        sql = format_function(query, operator, operands[0].sql)
    else:
        sql = _format_binary_function(query, operator, *operands)
    return Value("number", query.bind_value(sql, operator), may_be_nan=operator in _SYMBOLS)


def _stays_in_range(operator: str, left: Value, right: Value) -> bool:
    """Return whether no row can overflow or underflow, on which PostgreSQL raises an error."""
    if operator == "divide":
        return right.constant in (1, -1)
    constants = [abs(x.constant) for x in (left, right) if isinstance(x.constant, int | float)]
    if "condition" in (left.kind, right.kind):
        return True
    return any(x in (0, 1) if operator == "multiply" else x < 1e290 for x in constants)


def format_product(x: str, y: str) -> str:
    """`x` and `y` are references to numbers, or literals."""
    logarithm = f"{_format_log_magnitude(x)} + {_format_log_magnitude(y)}"
    return _format_saturated(f"{x} * {y}", logarithm, f"sign({x}) * sign({y})")


def _format_log_magnitude(x: str) -> str:
    return f"ln(abs(NULLIF(CAST({x} AS {DOUBLE}), 0)))"


def _format_saturated(result: str, logarithm: str, sign: str) -> str:
    """Return `result`, or infinity or 0 if the finite `logarithm` of its magnitude is extreme."""
    return format_case(
        [
            (f"{logarithm} BETWEEN {_OVERFLOW_LOGARITHM} AND 1e308", f"{sign} * {INFINITY}"),
            (f"{logarithm} BETWEEN -1e308 AND {_UNDERFLOW_LOGARITHM}", "0"),
        ],
        result,
    )


def limit_magnitude(query: Query, x: str, minimum: float, maximum: float) -> str:
    """Return the reference `x`, as 0 below `minimum`. Reject a row with a finite `x` beyond."""
    is_large = f"abs({x}) > {maximum:.0e} AND abs({x}) < {INFINITY}"
    query.reject_rows(is_large)
    branches = [(f"abs({x}) < {minimum:.0e}", "0"), (is_large, "NULL")]
    return query.bind_value(format_case(branches, x), "limited")


def limit_argument(query: Query, x: str, degree: int) -> str:
    """Return `x` such that a polynomial of `degree` neither overflows nor underflows."""
    return limit_magnitude(query, x, 1e-40, 10.0 ** (250 // max(degree, 1)))


def format_function(query: Query, operator: str, x: str) -> str:
    """`x` is a reference to a number."""
    match operator:
        case "negative":
            return f"-{x}"
        case "sign":
            return f"CAST(sign({x}) AS {DOUBLE})"
        case "round":
            return round_to_even(x)
        case "sqrt":
            return format_case([(f"{x} >= 0", f"sqrt({x})")])
        case "exp":  # PostgreSQL raises an error on overflow and on underflow
            return format_case([(f"{x} > 709.7e0", INFINITY), (f"{x} < -700", "0")], f"exp({x})")
        case "log" | "log10":
            function = "ln" if operator == "log" else operator
            return format_case([(f"{x} > 0", f"{function}({x})"), (f"{x} = 0", NEGATIVE_INFINITY)])
        case "log2":  # exact at each power of 2, where floor() steps
            ratio = f"{format_function(query, 'log', x)} / {format_number(math.log(2))}"
            ratio = query.bind_value(ratio, operator)
            is_exact = f"power(2, round({ratio})) = {x}"
            branches = [(f"abs({ratio}) > 1000", ratio), (is_exact, f"round({ratio})")]
            return format_case(branches, ratio)
        case "log1p":
            series = (f"abs({x}) < 1e-5", f"{x} * (1 - {x} * (0.5e0 - {x} / 3))")
            branches = [(f"abs({x}) < 1e-20", x), series]
            return format_case(branches, format_function(query, "log", f"(1 + {x})"))
    return f"{operator}({x})"


def _format_binary_function(query: Query, operator: str, left: Value, right: Value) -> str:
    x, y = left.sql, right.sql
    if operator == "multiply":
        return format_product(x, y)
    if operator in ("add", "subtract"):
        symbol = _SYMBOLS[operator]
        half = f"(CAST({x} AS {DOUBLE}) / 2 {symbol} CAST({y} AS {DOUBLE}) / 2)"
        are_large = f"abs({x}) > 1e290 AND abs({y}) > 1e290"
        return format_case([(are_large, format_product(half, "2"))], f"{x} {symbol} {y}")
    if operator == "divide":
        quotient = _format_quotient(x, y)
        return quotient if right.constant else format_case(_list_zero_divisions(x, y), quotient)
    if operator == "power":
        magnitude = query.bind_value(_format_log_magnitude(x), "logarithm")
        is_small = isinstance(right.constant, int | float) and 1e-9 < abs(right.constant) < 1e9
        exponent = y if is_small else f"sign({y}) * LEAST(GREATEST(abs({y}), 1e-100), 1e100)"
        sign = f"power(CAST(sign({x}) AS {DOUBLE}), {y})"
        power = _format_saturated(f"power({x}, {y})", f"{exponent} * {magnitude}", sign)
        if isinstance(right.constant, int) and right.constant >= 0:
            return power
        branches = [(f"{x} < 0 AND {y} <> floor({y})", "NULL"), (f"{x} = 0 AND {y} < 0", INFINITY)]
        return format_case(branches, power)
    smaller, larger = (x, y) if operator == "minimum" else (y, x)
    return format_case([(f"{x} <= {y}", smaller), (f"{x} > {y}", larger)])  # LEAST ignores a null


def _format_quotient(x: str, y: str) -> str:
    """A divisor of 0 gives null."""
    logarithm = f"{_format_log_magnitude(x)} - {_format_log_magnitude(y)}"
    return _format_saturated(f"{x} / NULLIF({y}, 0)", logarithm, f"sign({x}) * sign({y})")


def _list_zero_divisions(x: str, y: str) -> list[tuple[str, str]]:
    return [(f"{y} = 0 AND {x} > 0", INFINITY), (f"{y} = 0 AND {x} < 0", NEGATIVE_INFINITY)]


def _divide_with_remainder(query: Query, operator: str, left: Value, right: Value) -> Value:
    """`floor(x / y)` is one too large if the quotient rounds up, as 1 / 0.1 does."""
    x, y = (_reject_extremes(query, operand) for operand in (left, right))
    quotient = query.bind_value(f"floor({x} / NULLIF({y}, 0))", "quotient")
    if isinstance(right.constant, int):
        residual = f"{x} - {quotient} * {y}"
    else:  # each product of two halves is exact
        quotients, divisors = _split_number(query, quotient), _split_number(query, y)
        residual = " - ".join([x, *(f"{a} * {b}" for a in quotients for b in divisors)])
        if right.constant is None:
            residual = format_case([(f"{quotient} = 0", x)], residual)
    residual = query.bind_value(f"NULLIF({residual}, 'NaN')", "residual")
    is_too_large = f"sign({residual}) * sign({y}) < 0"
    if operator == "remainder":
        branches, default = [(is_too_large, f"{residual} + {y}")], residual
    else:
        branches = [(is_too_large, f"{quotient} - 1"), (f"{residual} IS NOT NULL", quotient)]
        branches, default = [*branches, *_list_zero_divisions(x, y)], "NULL"
    sql = query.bind_value(format_case(branches, default), operator)
    if not (left.integer_sql and isinstance(right.constant, int) and right.constant > 0):
        return Value("number", sql)
    is_large = f"abs({x}) >= {EXACT_INTEGER_LIMIT // 2}"
    dividend = query.bind_value(format_case([(is_large, left.integer_sql)]), "integer")
    exact = f"({dividend} % {y} + {y}) % {y}"
    if operator == "floor_divide":  # DuckDB divides decimals as floats, so correct an estimate
        estimate = f"CAST(floor({dividend} / {y}) AS {WIDE_INTEGER})"
        error = f"({dividend} - {exact} - {estimate} * {y}) / {y}"
        exact = f"{estimate} + CAST(round({error}) AS BIGINT)"
    exact = query.bind_value(exact, "integer")
    sql = query.bind_value(f"COALESCE(CAST({exact} AS {DOUBLE}), {sql})", operator)
    integer_sql = f"COALESCE({exact}, {format_exact_integer(Value('number', sql))})"
    is_small = operator == "remainder" and right.constant < EXACT_INTEGER_LIMIT
    return Value("number", sql, integer_sql=None if is_small else integer_sql)


def _reject_extremes(query: Query, value: Value) -> str:
    """Return `value` such that the products of its quotient's halves stay in a float's range."""
    if value.constant is not None:
        return value.sql
    query.reject_rows(f"{value.sql} <> 0 AND abs({value.sql}) < 1e-140")
    return limit_magnitude(query, value.sql, 1e-140, 1e140)


def _split_number(query: Query, number: str) -> tuple[str, str]:
    """Return two numbers of at most 26 significant bits whose sum is `number`."""
    number = f"CAST({number} AS {DOUBLE})"
    scaled = f"{2**27 + 1} * {number}"
    high = query.bind_value(f"{scaled} - ({scaled} - {number})", "high")
    return high, f"({number} - {high})"
