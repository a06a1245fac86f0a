"""The columns whose stored values two fits interpret differently."""

from collections.abc import Iterable

from fewround.expressions.nodes import Expression, list_columns
from fewround.model.design.design import Roles
from fewround.protocol.rows import UTC_ZONE
from fewround.protocol.schema import format_type


def find_conflicting_columns(first: Roles, second: Roles) -> set[str]:
    """Return the columns that both read with one kind, but with other zones, scales or orders."""
    first_types, second_types = dict(first.column_types), dict(second.column_types)
    names = set()
    for name in first_types.keys() & second_types.keys():
        old, new = first_types[name], second_types[name]
        orders = {old.order, new.order}
        labels = set[str]().union(*filter(None, orders)).intersection(*filter(None, orders))
        sequences = {
            tuple(x for x in order or sorted(labels) if x in labels)
            for order in orders
            if order is not None
        }
        readings = {
            (x.time_zone or UTC_ZONE, x.declared_scale, x.is_padded, x.is_raw and x.has_local_zone)
            for x in (old, new)
        }
        source_zones = {old.source_zone, new.source_zone} - {None} if old.has_local_zone else ()
        # A declared `timestamp` has the local times of any zone, which are not those of UTC.
        zones = {item.time_zone for item in (old, new) if item.is_declared}
        if old.kind == new.kind and max(map(len, (readings, sequences, source_zones, zones))) > 1:
            names.add(name)
    return names


def find_declaration_conflicts(first: Roles, second: Roles) -> set[str]:
    """Return the columns that one of two fits of the same data declares with another type."""
    types = dict(first.column_types)
    return {
        name
        for name, own in second.column_types
        for other in [types.get(name, own)]
        if (own.is_declared or other.is_declared) and "stored" not in (own.kind, other.kind)
        if format_type(own) != format_type(other)
    }


def find_hash_conflicts(first: Roles, second: Roles, expressions: Iterable[Expression]) -> set[str]:
    """Return the columns that `expressions` hash, and that the two read with different kinds."""
    kinds = {name: item.kind for name, item in first.column_types if item.kind != "stored"}
    names = {
        key for key, x in second.column_types if x.kind not in ("stored", kinds.get(key, x.kind))
    }
    return names & find_hashed_columns(expressions)


def find_hashed_columns(expressions: Iterable[Expression]) -> set[str]:
    return set[str]().union(
        *(
            list_columns(x) if x.operator == "hash" else find_hashed_columns(x.arguments)
            for x in expressions
        )
    )
