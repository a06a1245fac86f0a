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
    is_different = (old.time_zone or UTC_ZONE) != (new.time_zone or UTC_ZONE)
    is_different |= (old.declared_scale, old.is_padded) != (new.declared_scale, new.is_padded)
    # A declared `timestamp` has the local times of any zone, which are not those of UTC.
    is_different |= old.is_declared and new.is_declared and old.time_zone != new.time_zone
    if old.has_local_zone:
        source_zones = {old.source_zone, new.source_zone} - {None}
        is_different |= old.is_raw != new.is_raw or len(source_zones) > 1
    if old.order is not None and new.order is not None:  # () is the order of code points
        orders = old.order or sorted(new.order), new.order or sorted(old.order)
        is_different |= contradicts_order(*orders)
    return old.kind == new.kind and is_different


def find_hashed_columns(expressions: Iterable[Expression]) -> set[str]:
    hashes = (node for node in iterate_nodes(expressions) if node.operator == "hash")
    return set(list_columns(*hashes))
