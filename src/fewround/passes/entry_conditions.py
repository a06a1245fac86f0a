"""The conditions of a model that read only a segment's entry columns, as a mask of its entries.

A merged row then need not be divided by its periods and exposures to apply them.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import select_rows
from fewround.expressions.nodes import list_columns
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.passes.contract import SegmentSelection
from fewround.passes.sparse_rows import list_role_names, select_counts
from fewround.protocol.rows import Batch
from fewround.segments.format import Segment
from fewround.segments.statistics import Mask


def create_entry_batch(segment: Segment, is_entry_selected: Mask, names: Sequence[str]) -> Batch:
    """Return a row for each selected entry. `names` must be entry columns."""
    entries = np.flatnonzero(is_entry_selected)
    columns = {name: select_rows(segment.entries.columns[name], entries) for name in names}
    return Batch("", 0, len(entries), columns, segment.column_names)


def apply_entry_conditions(selection: SegmentSelection, roles: Roles) -> tuple[Mask, Roles]:
    """Return the entries that may have rows which `roles` read, and the roles that remain to apply.

    A condition with an error remains, since another one may exclude the entries that cause it.
    """
    segment = selection.segment
    is_selected = segment.select_entries(selection.is_selected)

    def reads_only_entries(item: Input) -> bool:
        names = list_columns(item.expression)
        return list_role_names(segment, names, "entry") == names

    where = roles.where if roles.where and reads_only_entries(roles.where) else None
    multipliers = tuple(filter(reads_only_entries, roles.multipliers))
    conditions = Roles(where=where, multipliers=multipliers, column_types=roles.column_types)
    plan = ColumnPlan(conditions, ())
    rows = Selection(create_entry_batch(segment, is_selected, plan.names), plan)
    if rows.errors:
        return is_selected, roles
    is_read = np.zeros_like(is_selected)
    is_read[select_counts(np.flatnonzero(is_selected), rows)] = True
    others = tuple(item for item in roles.multipliers if item not in multipliers)
    return is_read, replace(roles, where=None if where else roles.where, multipliers=others)
