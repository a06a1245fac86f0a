"""What a stored column means in a model, where that depends on all blocks and not on one.

Workers report each column's kinds with `record_column_kinds`. The coordinator pools them and fixes
the types in `Roles`, which the fit saves, so that every later pass and `predict` read alike.
"""

import dataclasses
import re
from collections.abc import Iterable
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import (
    MICROSECONDS_PER_DAY,
    NUMERIC_KINDS,
    TIME_KINDS,
    get_entries,
    index_column,
    is_entirely_null,
)
from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.nodes import create_column
from fewround.expressions.operands import EvaluationError
from fewround.expressions.times import ISO_TIME, convert_to_timestamps
from fewround.model.design import Roles
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import UTC_ZONE, Batch, Column

# By column: a `ColumnKind`, "absent", "null", and the tags below.
ColumnKinds = dict[str, set[Label]]

_NUMBER_PARTITION, _TIME_PARTITION = "number partition", "time partition"
_PADDED_FRACTION = "padded fraction"  # 1.10 is a decimal beside 1.25, but a version beside 1.1
_SCALE_PREFIX, _ZONE_PREFIX = "scale:", "zone:"
_FLOAT = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+([eE][-+]?[0-9]{1,2})?|[eE][-+][0-9]{1,2})")


def copy_column_types(roles: Roles, source: Roles) -> Roles:
    """Return `roles` with the column types of a saved fit's `source`."""
    return replace(
        roles,
        text_columns=source.text_columns,
        time_zones=source.time_zones,
        ignores_logical_types=source.ignores_logical_types,
    )


def interpret_column(name: str, column: Column, roles: Roles) -> Column:
    """Return the stored `column` with the type that it has in the model."""
    if name in roles.text_columns and column.kind == "integer":
        column = index_column(column)
        labels = np.array([str(entry) for entry in get_entries(column).tolist()], object)
        column = dataclasses.replace(column, kind="string", dictionary=labels)
    if roles.ignores_logical_types:
        time_zone = UTC_ZONE if column.kind in ("string", "timestamp") else None
        return dataclasses.replace(column, time_zone=time_zone, extension_name=None)
    if (time_zone := dict(roles.time_zones).get(name)) not in (None, column.time_zone):
        with suppress(EvaluationError):  # the expression that needs a time reports it
            return convert_to_timestamps(create_column(name), column, time_zone)
    is_inferred = column.is_partition and name not in roles.text_columns
    return _parse_partition(column) if is_inferred and column.kind == "string" else column


def _parse_partition(column: Column) -> Column:
    """Return floats, dates or timestamps if every value is written as one, otherwise the text."""
    labels = get_entries(column).tolist()
    if all(map(_FLOAT.fullmatch, labels)):
        return dataclasses.replace(column, kind="float", dictionary=np.array(labels, np.float64))
    if all(map(ISO_TIME.fullmatch, labels)):
        with suppress(EvaluationError):
            times = get_entries(convert_to_timestamps(create_column(""), column))
            if all(":" not in label for label in labels):
                days = times // MICROSECONDS_PER_DAY
                return dataclasses.replace(column, kind="date", dictionary=days)
            return dataclasses.replace(column, kind="timestamp", dictionary=times)
    return column


def record_column_kinds(
    kinds: ColumnKinds, batch: Batch, names: Iterable[str], roles: Roles
) -> None:
    """Add the kinds of `names`, and of the partition columns, which count in excluded rows too."""
    partition_names = (name for name, column in batch.columns.items() if column.is_partition)
    for name in {*names, *partition_names}:
        if found := _list_kinds(batch.columns.get(name), roles):
            kinds.setdefault(name, set()).update(found)


def _list_kinds(column: Column | None, roles: Roles) -> list[str]:
    if column is None:
        return ["absent"]
    if is_entirely_null(column):
        return [] if column.is_partition else ["null"]
    if not column.is_partition:
        has_zone = column.kind == "timestamp" and not roles.ignores_logical_types
        return [column.kind, f"{_ZONE_PREFIX}{column.time_zone or ''}"][: 1 + has_zone]
    if column.kind == "integer":
        return [_NUMBER_PARTITION]
    kind = "string" if roles.ignores_logical_types else _parse_partition(column).kind
    if kind != "float":
        return ["string" if kind == "string" else _TIME_PARTITION]
    fractions = [label.partition(".")[2] for label in get_entries(column) if "." in label]
    return [
        _NUMBER_PARTITION,
        *(f"{_SCALE_PREFIX}{len(digits)}" for digits in fractions),
        *(_PADDED_FRACTION for digits in fractions if re.fullmatch("[0-9]+0", digits)),
    ]


def add_text_columns(roles: Roles, kinds: ColumnKinds) -> Roles:
    """Mark the partition columns whose values have no common type but text.

    If the result differs from `roles`, the pass that reported `kinds` must be repeated with it.
    """
    names = {
        name
        for name, found in kinds.items()
        if len(found & {_NUMBER_PARTITION, _TIME_PARTITION, "string"}) > 1
        or (_PADDED_FRACTION in found and len(_list_tagged(found, _SCALE_PREFIX)) > 1)
    }
    return replace(roles, text_columns=tuple(sorted(names.union(roles.text_columns))))


def add_time_zones(roles: Roles, kinds: ColumnKinds) -> Roles:
    """Fix the zone of each timestamp column. It is the zone in which the pass has read it."""
    time_zones = {
        name: zone
        for name, found in kinds.items()
        for zone in _list_tagged(found, _ZONE_PREFIX)
        if zone
    }
    return replace(roles, time_zones=tuple(sorted((time_zones | dict(roles.time_zones)).items())))


def check_column_kinds(roles: Roles, kinds: ColumnKinds) -> None:
    """Refuse the columns whose blocks disagree about their type."""
    problems = {}
    for name, found in sorted(kinds.items()):
        zones = {zone or UTC_ZONE for zone in _list_tagged(found, _ZONE_PREFIX)}
        if "absent" in found and len(found) > 1:
            problems[name] = f"{name!r} is in some blocks but not in others"
        elif found & set(NUMERIC_KINDS) and found & {"string", _TIME_PARTITION, *TIME_KINDS}:
            other = "text" if "string" in found else "dates"
            problems[name] = f"{name!r} has numbers in some blocks and {other} in others"
        elif len(zones) > 1 and name not in dict(roles.time_zones):
            problems[name] = f"{name!r} has the time zones {' and '.join(sorted(zones))}"
    if problems:
        message = (
            f"Column {abbreviate_names(problems.values())}."
            " Rewrite the files with one type for each column, and commit them."
        )
        raise RefusalError("invalid_value", message, problems)


def _list_tagged(found: set[Label], prefix: str) -> list[str]:
    return [str(kind).removeprefix(prefix) for kind in found if str(kind).startswith(prefix)]
