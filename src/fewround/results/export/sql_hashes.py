"""`hash()` of a number in SQL, on the two halves of a 64-bit word. See docs/export.md."""

from fewround.results.export.sql_text import DOUBLE, WIDE_INTEGER, Query, format_case
from fewround.results.export.sql_values import (
    UnsupportedExpressionError,
    Value,
    bind_number,
    format_exact_integer,
)

_MASK = 2**32 - 1
_INCREMENT = 0x9E3779B97F4A7C15
_STEPS = ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB))  # a shift and a multiplier


def translate_hash(query: Query, value: Value, seed: int) -> Value:
    if value.kind in ("text", "time"):
        raise UnsupportedExpressionError(
            f"SQL has hash() only for numbers, not for {value.kind}; store the hash as a"
            " column, and fit the model with it"
        )
    value = bind_number(query, value)
    increment, modulus = _INCREMENT * (seed + 1) % 2**64, f"CAST({2**64} AS {WIDE_INTEGER})"
    word = format_exact_integer(value)
    if value.column_name:  # a computed fraction may differ in its last bit
        word = f"COALESCE({word}, {_encode_fraction(query, value.sql)})"
    state = f"({word} + {modulus} + {increment}) % {modulus}"
    state = query.bind_value(state, "state")
    query.reject_rows(f"{value.sql} IS NOT NULL AND {state} IS NULL")
    low = query.bind_value(f"CAST({state} % {2**32} AS BIGINT)", "low")
    high = query.bind_value(f"CAST(({state} - {state} % {2**32}) / {2**32} AS BIGINT)", "high")
    for shift, multiplier in _STEPS:
        shifted = f"((({high} & {2**shift - 1}) << {32 - shift}) | ({low} >> {shift}))"
        low = query.bind_value(_format_xor(low, shifted), "low")
        high = query.bind_value(_format_xor(high, f"({high} >> {shift})"), "high")
        high, low = _multiply_word(query, high, low, multiplier)
    return Value("number", f"CAST({_format_xor(high, f'({high} >> 31)')} AS {DOUBLE})")


def _encode_fraction(query: Query, number: str) -> str:
    """Return the IEEE 754 bits of a fraction. A large one may be a decimal, hashed as text."""
    is_fraction = f"{number} <> floor({number}) AND abs({number}) BETWEEN 1e-290 AND 1e13"
    size = query.bind_value(format_case([(is_fraction, f"abs({number})")]), "fraction")
    two = f"CAST(2 AS {DOUBLE})"
    nearest = query.bind_value(f"round(ln({size}) / ln({two}))", "exponent")
    exponent = f"{nearest} - CAST({size} < power({two}, {nearest}) AS INTEGER)"
    exponent = query.bind_value(exponent, "exponent")
    mantissa = f"CAST({size} * power({two}, 52 - {exponent}) AS BIGINT)"
    bits = f"CAST({exponent} + 1022 AS BIGINT) * {2**52} + {mantissa}"
    sign = format_case([(f"{number} < 0", str(2**63))], "0")
    return f"CAST({bits} AS {WIDE_INTEGER}) + CAST({sign} AS {WIDE_INTEGER})"


def _format_xor(left: str, right: str) -> str:
    """The two databases have different operators for it."""
    return f"(({left} | {right}) - ({left} & {right}))"


def _multiply_word(query: Query, high: str, low: str, multiplier: int) -> tuple[str, str]:
    """Multiply modulo 2**64 by 16 bits at a time, so that no BIGINT overflows."""
    m0, m1, m2, m3 = (multiplier >> shift & 0xFFFF for shift in (0, 16, 32, 48))
    lower = f"({low} * {m0} + ((({low} * {m1}) & 65535) << 16))"
    upper = f"({lower} >> 32) + (({low} * {m1}) >> 16) + {low} * {m2} + {high} * {m0}"
    upper += f" + ((({low} * {m3} + {high} * {m1}) & 65535) << 16)"
    return query.bind_value(f"({upper}) & {_MASK}", "high"), query.bind_value(
        f"{lower} & {_MASK}", "low"
    )
