"""SQL text that DuckDB and PostgreSQL read alike: literals, names, and a query built in stages."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime

from fewround.errors import RefusalError

DOUBLE, WIDE_INTEGER, TEXT = "DOUBLE PRECISION", "DECIMAL(38, 0)", "TEXT"
INFINITY, NEGATIVE_INFINITY = f"CAST('Infinity' AS {DOUBLE})", f"CAST('-Infinity' AS {DOUBLE})"

_MAXIMUM_CASE_COUNT = 64  # a CASE tests its keys in turn, so more keys become a hash join
_MAXIMUM_VALUES_COUNT = 5_000
# PostgreSQL allows a stage 1,664 columns, and as many references in the key of its cache. It
# expands each BETWEEN to two comparisons, which adds up to half as many references again.
_MAXIMUM_STAGE_WIDTH = 1_000
_MAXIMUM_SUM_LENGTH = 50  # DuckDB nests expressions at most 1,000 deep
_QUOTED = re.compile(r"""'[^']*'|"[^"]*\"""")
_PLAIN_LITERAL = re.compile(r"'[^|]+'|\(?[-+.e0-9]{1,30}\)?|TRUE")
_STAGE_REFERENCE = re.compile(r"\bs(\d+)(?:_\d+)?\.")
# A backslash escapes a quote if PostgreSQL's `standard_conforming_strings` is off.
_UNSAFE_CHARACTER = re.compile(r"([\x01-\x1f\x7f\\])")


def format_text(text: str) -> str:
    if "\0" in text:
        message = f"SQL text cannot hold the NUL character of {text!r}. Correct that label."
        raise RefusalError("invalid_model", message, [text])
    parts = [
        f"chr({ord(part)})" if index % 2 else "'" + part.replace("'", "''") + "'"
        for index, part in enumerate(_UNSAFE_CHARACTER.split(text))
    ]
    return parts[0] if len(parts) == 1 else f"({' || '.join(parts)})"


def format_number(number: float) -> str:
    """A fraction has an exponent, without which DuckDB reads a DECIMAL and rounds it twice."""
    if not math.isfinite(number):
        return {math.inf: INFINITY, -math.inf: NEGATIVE_INFINITY}.get(number, cast_null(DOUBLE))
    is_whole = isinstance(number, int) or (number.is_integer() and abs(number) < 2**53)
    text = str(int(number)) if is_whole else repr(float(number))
    text += "" if is_whole or "e" in text else "e0"
    return f"({text})" if number < 0 else text


def format_time(time: datetime) -> str:
    return f"TIMESTAMP '{time.isoformat(' ')}'"


def format_name(name: str) -> str:
    if not name or "\0" in name:
        raise RefusalError("invalid_model", f"{name!r} is not a valid name in SQL.", [name])
    return '"' + name.replace('"', '""') + '"'


def format_comment(text: str) -> str:
    return "-- " + "".join(x if x.isprintable() else repr(x)[1:-1] for x in text)


def cast_null(sql_type: str) -> str:
    return f"CAST(NULL AS {sql_type})"


def format_case(branches: Iterable[tuple[str, str]], default: str | None = None) -> str:
    clauses = [f"WHEN {condition} THEN {result}" for condition, result in branches]
    clauses += [] if default is None else [f"ELSE {default}"]
    separator = " " if sum(map(len, clauses)) < 90 else "\n  "
    return f"CASE{separator}{separator.join(clauses)} END"


def format_polynomial(coefficients: Sequence[float], argument: str) -> str:
    """`coefficients` are those of ascending powers."""
    lowest, *others = coefficients
    if not any(others):
        return format_number(lowest)
    return f"({format_number(lowest)} + {argument} * {format_polynomial(others, argument)})"


def format_array_entry(numbers: Iterable[float], index: str) -> str:
    """Return the entry of `numbers` at the zero-based `index`."""
    first, *others = map(format_number, numbers)
    return f"(ARRAY[{', '.join([f'CAST({first} AS {DOUBLE})', *others])}])[{index} + 1]"


class Query:
    """One SELECT of a table, whose intermediate values are the columns of lateral subqueries.

    Neither database can omit a column from `*`, so nested subqueries would return those values.
    """

    def __init__(self, table: str) -> None:
        self._table = ".".join(map(format_name, table.split(".")))
        self._references: dict[object, str] = {}
        self._columns: dict[int, list[str]] = defaultdict(list)  # by stage
        self._widths = Counter[int]()  # by stage
        self._joins: dict[int, list[str]] = defaultdict(list)
        self._rejections: dict[str, None] = {}
        self._type_tests: dict[str, str] = {}  # the alias of each condition
        self.column_types: dict[str, str] = {}  # the SQL type of each column that is read

    def read_column(self, name: str, sql_type: str) -> str:
        if other := next((x for x in self.column_types if x != name and _is_alias(x, name)), None):
            message = f"DuckDB cannot tell the columns {other!r} and {name!r} apart. Rename one."
            raise RefusalError("invalid_model", message, [other, name])
        self.column_types.setdefault(name, sql_type)
        return self.refer_to_column(name)

    def refer_to_column(self, name: str) -> str:
        return f"p.{format_name(name)}"

    def test_column_type(self, name: str, pattern: str) -> str:
        """Return whether the name of the column's type matches, which is evaluated once."""
        condition = f"{_format_type_name(name)} ~ '^({pattern})$'"
        alias = self._type_tests.setdefault(condition, f"test_{len(self._type_tests) + 1}")
        return f"column_types.{alias}"

    def test_enum_type(self, name: str) -> str:
        """Return whether the column is an enum of PostgreSQL. It is only for `reject_rows`.

        With the catalog's join before them, DuckDB runs the stages ten times slower.
        """
        enums = "SELECT format_type(oid, NULL) FROM pg_catalog.pg_type WHERE typtype = 'e'"
        type_name = f"SELECT {_format_type_name(name)} FROM {self._table} AS t LIMIT 1"
        return f"(SELECT ({type_name}) IN ({enums}))"

    def bind_value(self, sql: str, name: str = "value") -> str:
        """Return a short reference to `sql`, which is then computed once for each row."""
        if re.fullmatch(r"s\w+\.\w+|\(?-?[\d.e+-]+\)?", sql):
            return sql
        if sql not in self._references:
            stage, width = _find_stage(sql), max(len(_STAGE_REFERENCE.findall(sql)), 1)
            while self._widths[stage] and self._widths[stage] + width > _MAXIMUM_STAGE_WIDTH:
                stage += 1
            self._widths[stage] += width
            words = re.findall(r"[a-z][a-z0-9]*", name.lower()) or ["value"]
            column = f"{'_'.join(words)[:40]}_{len(self._references) + 1}"
            self._columns[stage].append(f"{sql} AS {column}")
            self._references[sql] = f"s{stage}.{column}"
        return self._references[sql]

    def bind_sum(self, summands: Sequence[str], name: str) -> str:
        while len(summands) > _MAXIMUM_SUM_LENGTH:
            starts = range(0, len(summands), _MAXIMUM_SUM_LENGTH)
            summands = [self.bind_sum(summands[i : i + _MAXIMUM_SUM_LENGTH], "sum") for i in starts]
        total = "\n  + ".join(summands) or "0"
        return self.bind_value(f"CAST({total} AS {DOUBLE})", name)

    def map_keys(self, key: str, results: Mapping[str, str], sql_type: str, name: str) -> str:
        """Return a reference to the result of `key`, or to null. All are SQL."""
        if len(results) <= _MAXIMUM_CASE_COUNT:
            branches = ((f"{key} = {literal}", result) for literal, result in results.items())
            default = cast_null(sql_type)
            return self.bind_value(format_case(branches, default) if results else default, name)
        values = _format_pairs(results, sql_type)
        if (key, values) not in self._references:
            stage = _find_stage(key)
            alias = f"s{stage}_{len(self._references) + 1}"
            self._joins[stage].append(
                f"LEFT JOIN ({format_comment(name)}\n  {values}\n)"
                f" AS {alias} (label, result) ON {alias}.label = {key}"
            )
            self._references[key, values] = f"{alias}.result"
        return self._references[key, values]

    def reject_rows(self, condition: str) -> None:
        """Give a null result to each row that meets `condition`."""
        self._rejections[condition] = None

    def format_query(self, result: str, column_name: str) -> str:
        if self._rejections:
            result = format_case(((condition, "NULL") for condition in self._rejections), result)
        name = format_name(column_name)
        lines = [f"SELECT p.*, {result} AS {name}", f"FROM {self._table} AS p"]
        if tests := _indent_lines(",\n".join(f"{x} AS {y}" for x, y in self._type_tests.items())):
            source = f"FROM {self._table} AS t LIMIT 1"
            lines.append(f"CROSS JOIN (SELECT\n  {tests}\n{source}) AS column_types")
        for stage in sorted({*self._columns, *self._joins}):
            if columns := _indent_lines(",\n".join(self._columns[stage])):
                # The unused WITH keeps PostgreSQL from copying each value into all of its uses.
                opening = "CROSS JOIN LATERAL (WITH evaluated_once AS (SELECT 1) SELECT"
                lines.append(f"{opening}\n  {columns}\n) AS s{stage}")
            lines += self._joins[stage]
        lines.append(format_comment(f"If the table has a column {name} already, this is an error."))
        lines.append(f"JOIN (SELECT TRUE AS {name}) AS new_column ON {name}")
        return "\n".join(lines) + "\n"


def _format_type_name(name: str) -> str:
    """COALESCE turns a domain of PostgreSQL into its base type."""
    return f"CAST(pg_typeof(COALESCE(t.{format_name(name)}, NULL)) AS TEXT)"


def _format_pairs(results: Mapping[str, str], sql_type: str) -> str:
    """DuckDB needs 30 s and gigabytes to plan a million VALUES, so many pairs become two texts."""
    packed: dict[str, str] = {}
    if len(results) > _MAXIMUM_VALUES_COUNT:
        is_plain = _PLAIN_LITERAL.fullmatch
        packed = {key: x for key, x in results.items() if is_plain(key) and is_plain(x)}
    rows = [(key, result) for key, result in results.items() if key not in packed]
    selects = []
    if rows:
        rows[0] = rows[0][0], f"CAST({rows[0][1]} AS {sql_type})"
        selects.append("VALUES " + ",\n  ".join(f"({key}, {result})" for key, result in rows))
    if packed:
        is_integer = all(key.strip("()-").isdigit() for key in packed)
        key_type = TEXT if next(iter(packed))[0] == "'" else WIDE_INTEGER if is_integer else DOUBLE
        columns = _pack_literals(packed, key_type), _pack_literals(packed.values(), sql_type)
        selects.append("SELECT " + ",\n  ".join(columns))
    return "\n  UNION ALL ".join(selects)


def _pack_literals(literals: Iterable[str], sql_type: str) -> str:
    text = "|".join(item[1:-1] if item[0] in "'(" else item for item in literals)
    return f"CAST(unnest(string_to_array('{text}', '|')) AS {sql_type})"


def _is_alias(first: str, second: str) -> bool:
    return first.encode().lower() == second.encode().lower()


def _indent_lines(sql: str) -> str:
    """A line feed in a quoted name stays as it is."""
    return re.sub(rf"{_QUOTED.pattern}|(\n)", lambda match: match[0] + "  " * bool(match[1]), sql)


def _find_stage(sql: str) -> int:
    """Return the first stage that follows all those to which `sql` refers."""
    return 1 + max(map(int, _STAGE_REFERENCE.findall(_QUOTED.sub("", sql))), default=0)
