"""The upgrade of a saved design: its column types, its periods, and its expressions."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from fewround.model.design.design import DESIGN_VERSION, Design
from fewround.model.design.upgrade.column_types import add_missing_types, upgrade_column_types
from fewround.model.design.upgrade.expressions import upgrade_expressions
from fewround.model.design.upgrade.periods import upgrade_periods


def upgrade_design(design: Design, saved_roles: Mapping[str, Any]) -> Design:
    """Return `design`, of release 0.5.0 or earlier, as this release states the same model.

    `saved_roles` is the JSON object of its `roles`, with the fields that `Roles` no longer has.
    """
    design = upgrade_column_types(design, saved_roles)
    design = replace(design, factors=tuple(map(upgrade_periods, design.factors)))
    design = upgrade_expressions(design, saved_roles)
    return replace(add_missing_types(design, saved_roles), version=DESIGN_VERSION)
