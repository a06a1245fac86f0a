"""The columns whose stored values two fits interpret differently."""

from collections.abc import Iterable, Iterator

from fewround.columns.definitions import contradicts_order
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.model.design.design import Roles
from fewround.protocol.rows import UTC_ZONE
from fewround.protocol.schema import ColumnType


def pair_column_types(first: Roles, second: Roles) -> Iterator[tuple[str, ColumnType, ColumnType]]:
    """Yield each column that both read, with its two types."""
    types = dict(first.column_types)
    return ((name, types[name], item) for name, item in second.column_types if name in types)


def has_conflict(old: ColumnType, new: ColumnType) -> bool:
    """Return whether two types have one kind, but other zones, scales, padding or orders."""
    readings = {
        (
            own.time_zone or UTC_ZONE,
            own.declared_scale,
            own.is_padded,
            own.is_raw and own.has_local_zone,
        )
        for own in (old, new)
    }
    source_zones = {old.source_zone, new.source_zone} - {None} if old.has_local_zone else ()
    # A declared `timestamp` has the local times of any zone, which are not those of UTC.
    zones = {item.time_zone for item in (old, new) if item.is_declared}
    is_different = max(map(len, (readings, source_zones, zones))) > 1
    if old.order is not None and new.order is not None:  # () is the order of code points
        is_different |= contradicts_order(
            old.order or sorted(new.order), new.order or sorted(old.order)
        )
    return old.kind == new.kind and is_different


def find_hashed_columns(expressions: Iterable[Expression]) -> set[str]:
    hashes = (node for node in iterate_nodes(expressions) if node.operator == "hash")
    return set(list_columns(*hashes))
