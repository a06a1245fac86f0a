"""The columns whose stored values two fits interpret differently."""

from collections.abc import Iterable

from fewround.expressions.nodes import Expression, list_columns
from fewround.model.design.design import Roles
from fewround.protocol.rows import UTC_ZONE


def find_conflicting_columns(first: Roles, second: Roles) -> set[str]:
    """Return the columns that both read with one kind, but in different time zones or orders."""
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
        writers = frozenset(old.int96_writers + new.int96_writers)
        readings = {
            (x.time_zone or UTC_ZONE, x.stores_utc, writers.intersection(x.ignored_int96_writers))
            for x in (old, new)
        }
        if old.kind == new.kind and (len(readings) > 1 or len(sequences) > 1):
            names.add(name)
    return names


def find_hash_conflicts(first: Roles, second: Roles, expressions: Iterable[Expression]) -> set[str]:
    """Return the columns that `expressions` hash, and that the two read with different kinds."""
    kinds = {name: item.kind for name, item in first.column_types}
    names = {name for name, x in second.column_types if kinds.get(name, x.kind) != x.kind}
    return names & find_hashed_columns(expressions)


def find_hashed_columns(expressions: Iterable[Expression]) -> set[str]:
    return set[str]().union(
        *(
            list_columns(x) if x.operator == "hash" else find_hashed_columns(x.arguments)
            for x in expressions
        )
    )
