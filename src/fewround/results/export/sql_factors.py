"""The level of a factor in SQL, with the rules of `predict` for nulls and unknown labels."""

from collections.abc import Sequence

from fewround.expressions.period_formats import PeriodFormat, get_cycle_length, parse_period
from fewround.model.design.design import Factor
from fewround.model.design.periods import (
    find_horizon_limit,
    find_latest_period,
    has_declared_fallback,
    map_later_periods,
)
from fewround.protocol.aggregate import Label
from fewround.results.export.sql_periods import translate_position
from fewround.results.export.sql_text import Query, format_case, format_number
from fewround.results.export.sql_values import Value, bind_label, map_labels


def translate_factor(
    query: Query, factor: Factor, value: Value, results: Sequence[str], sql_type: str
) -> str:
    """Return the one of `results` that belongs to each row's level, or null.

    A further result, after those of the levels, is that of an unseen label.
    """
    value, levels = bind_label(query, value), factor.levels
    default = results[len(levels)] if len(results) > len(levels) else "NULL"
    if has_declared_fallback(factor):
        default = results[factor.fallback_index or 0]
    bands = factor.expression.constants[3::2] if factor.expression.operator == "cut" else ()
    missing = () if factor.missing_label is None else (factor.missing_label,)
    others = [*(factor.periods or ()), *factor.placeholders, *bands, *missing]
    indices = map_later_periods(factor, others) | {x: i for i, x in enumerate(levels)}
    known: dict[Label, str] = {label: results[index] for label, index in indices.items()}
    if factor.placeholders and default == "NULL":
        query.reject_rows(f"{_test_labels(query, value, set(factor.placeholders) - {*known})}")
    elif default != "NULL":
        known = dict.fromkeys(factor.placeholders, default) | known
    listed = map_labels(query, value, known, sql_type, factor.name)
    branches = [(f"{listed} IS NOT NULL", listed)]
    if missing or default != "NULL":
        result = known.get(factor.missing_label, default) if missing else "NULL"
        branches.append((f"{value.sql} IS NULL", result))
    latest = None if has_declared_fallback(factor) or bands else find_latest_period(factor)
    if latest is not None and factor.period_formats:
        is_unknown, formats = f"{listed} IS NULL", factor.period_formats
        positions = {x: translate_position(query, value, x, is_unknown) for x in formats}
        branches.append((_test_later_period(factor, positions), results[latest]))
        if default != "NULL":  # another spelling of a fitted period is no unseen label
            tests = (f"{positions[x]} IN ({_list_positions(factor, x)})" for x in formats)
            branches.append((" AND ".join(tests), "NULL"))
    if len(branches) == 1:
        return listed
    return query.bind_value(format_case(branches, default), factor.name)


def _test_labels(query: Query, value: Value, labels: set[Label]) -> str:
    flags = dict.fromkeys(sorted(labels, key=str), "TRUE")
    return map_labels(query, value, flags, "BOOLEAN", "is_placeholder")


def _list_positions(factor: Factor, period_format: PeriodFormat) -> str:
    positions = (parse_period(period_format, label) for label in factor.periods or ())
    return ", ".join("NULL" if x is None else format_number(x) for x in positions)


def _test_later_period(factor: Factor, positions: dict[PeriodFormat, str]) -> str:
    """A label is later if it is so in each format that it matches, as in `map_later_periods`."""
    fitted = [label for label in factor.periods or () if label in factor.levels]
    answers = []
    for period_format, x in positions.items():
        first, latest = (parse_period(period_format, fitted[index]) for index in (0, -1))
        if first is None or latest is None:
            continue
        answer = f"{x} > {format_number(latest)}"
        if (limit := find_horizon_limit(factor, period_format)) is not None:
            answer += f" AND {x} <= {format_number(latest + (factor.period_horizon or 0))}"
            answer = format_case([(f"{x} <= {format_number(limit)}", answer)])
        elif get_cycle_length(period_format):
            answer += f" {'OR' if first <= latest else 'AND'} {x} < {format_number(first)}"
        answers.append(f"({answer})")
    if len(answers) <= 1:
        return answers[0] if answers else "FALSE"
    return f"({' OR '.join(answers)}) AND ({' AND '.join(answers)}) IS NOT FALSE"
