"""The columns whose stored values two fits interpret differently."""

from fewround.model.design.design import Roles


def find_conflicting_columns(first: Roles, second: Roles) -> set[str]:
    """Return the columns that both read with one kind, but in different time zones or orders."""
    first_types, second_types = dict(first.column_types), dict(second.column_types)
    names = set()
    for name in first_types.keys() & second_types.keys():
        old, new = first_types[name], second_types[name]
        orders = {
            () if name in roles.legacy_columns else item.order
            for roles, item in ((first, old), (second, new))
        }
        labels = set[str]().union(*filter(None, orders)).intersection(*filter(None, orders))
        sequences = {
            tuple(x for x in order or sorted(labels) if x in labels)
            for order in orders
            if order is not None
        }
        has_other_zone = (old.time_zone, old.stores_utc) != (new.time_zone, new.stores_utc)
        if old.kind == new.kind and (has_other_zone or len(sequences) > 1):
            names.add(name)
    return names
