"""The step that gives the columns of a model their types."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from fewround.columns.definitions import (
    add_int96_writers,
    contradicts_order,
    infer_definition,
    restore_zone,
)
from fewround.columns.text import compose_accents
from fewround.errors import RefusalError
from fewround.expressions.nodes import iterate_nodes, list_columns
from fewround.expressions.orders import find_period_separator
from fewround.model.design.column_types import (
    PERIOD_LABEL,
    add_column_types,
    copy_column_types,
    copy_int96_fields,
)
from fewround.model.design.design import Design, Roles
from fewround.model.design.selection import ColumnPlan
from fewround.model.formula.parser import ParsedModel, parse_model
from fewround.passes.binding.column_types import (
    ColumnTypesRequest,
    FileDefinitionsRequest,
    FileOrdersRequest,
    decode_definitions,
)
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.rows import UTC_ZONE
from fewround.protocol.schema import ColumnDefinition, ColumnType, ColumnTypes, Schema


def bind_column_types(
    roles: Roles,
    names: Iterable[str],
    ordered_names: Iterable[str] = (),
    legacy_names: Collection[str] = (),
    allows_utc_reading: bool = True,
) -> Steps[tuple[Roles, Schema]]:
    """Return `roles` with a type for each of `names` that the rows have, and their definitions.

    The type of each of `ordered_names` includes its order. `legacy` reads `legacy_names`.
    `resume_program` answers the exchange from the snapshot's schema, if it has one.
    """
    found = yield from run_exchange("types", ColumnTypesRequest(tuple(names)))
    schema = {}
    for name, texts in found.items():
        definitions = decode_definitions(texts)
        definition = definitions[0] if len(definitions) == 1 else infer_definition(definitions)
        categories = tuple(dict.fromkeys(map(compose_accents, definition.categories)))
        schema[name] = replace(definition, categories=categories)
    saved = dict(roles.column_types).keys() | legacy_names
    unchecked = tuple(name for name, x in schema.items() if x.may_lack_zone and name not in saved)
    if unchecked and not roles.ignores_logical_types:
        found = yield from run_exchange("types", ColumnTypesRequest(unchecked, uses_schema=False))
        schema |= {x: restore_zone(schema[x], decode_definitions(found[x])) for x in found}
    if untyped := tuple(x for x in roles.untyped_columns if x in schema and schema[x].is_partition):
        found = yield from run_exchange("types", ColumnTypesRequest(untyped, uses_schema=False))
        spelled = {name: infer_definition(decode_definitions(x)) for name, x in found.items()}
        schema |= {key: x for key, x in spelled.items() if x.type.kind != schema[key].type.kind}
    types = {name: _choose_model_type(item, roles) for name, item in schema.items()}
    for name in (yield from _list_unzoned_columns(roles, types, legacy_names)):
        types[name] = ColumnType("timestamp", is_factor=types[name].is_factor)
    roles = copy_int96_fields(
        roles, {key: x.type for key, x in schema.items() if x.is_zone_checked}
    )
    kept = dict(roles.column_types)
    if zoned := tuple(x for x in schema if _needs_file_definitions(schema[x].type, kept.get(x))):
        found = yield from run_exchange("types", FileDefinitionsRequest(zoned))
        for name, texts in found.items():
            target = kept if name in kept else types
            files = decode_definitions(texts)
            target[name] = _bind_declared_zone(
                name, target[name], schema[name].type, files, roles, allows_utc_reading
            )
        roles = replace(roles, column_types=tuple(kept.items()))
    for name in ordered_names:
        if name in types and types[name].kind == "text":
            definition = yield from _restore_order(name, schema[name], roles)
            types[name] = replace(types[name], order=_choose_order(name, definition, roles))
        elif name in types and types[name].kind != "text":
            _check_ascending_order(name, schema[name])
    return add_column_types(roles, types), schema


def check_saved_zones(design: Design) -> Steps[None]:
    """Refuse to fit a `design` whose saved types would read a column of a local zone in UTC.

    A type without a zone, or of release 0.4.0, does not record whether its fit had local times.
    """
    roles, components = design.roles, parse_model(design.specification).list_components()
    plan = ColumnPlan(roles, [item.expression for item in components])
    names = [
        name
        for name, item in roles.column_types
        if name in plan.names and (item.ignored_int96_writers or _is_unzoned(item, roles))
    ]
    if names:
        yield from bind_column_types(roles, names, (), plan.legacy_names, allows_utc_reading=False)


def _is_unzoned(model_type: ColumnType, roles: Roles) -> bool:
    lacks_zone = model_type.time_zone is None or roles.ignores_logical_types
    return model_type.kind == "timestamp" and lacks_zone


def _list_unzoned_columns(
    roles: Roles, types: ColumnTypes, legacy_names: Collection[str]
) -> Steps[list[str]]:
    """Return the columns of a 0.3.0 fit whose saved values the zone in `types` would change.

    That release saved every zone that it read, but none of INT96, a partition or a categorical.
    """
    untyped = set(roles.untyped_columns).intersection(legacy_names)
    names = tuple(name for name, item in types.items() if name in untyped and item.time_zone)
    if not names or roles.ignores_logical_types:
        return []
    found = yield from run_exchange("types", FileDefinitionsRequest(names))
    typed = {x for x in found if not any(map(_has_metadata_zone, decode_definitions(found[x])))}
    nodes = iterate_nodes([roles.where.expression] if roles.where else [])
    typed -= set(list_columns(*(node for node in nodes if node.operator in ("hash", "remainder"))))
    return [name for name in names if name not in typed or types[name].is_factor]


def _has_metadata_zone(file: ColumnDefinition) -> bool:
    """Return whether `file` has times in UTC whose zone only its writer's metadata shows."""
    return bool(file.int96_writer) or (file.is_partition and file.type.has_local_zone)


def _needs_file_definitions(dataset_type: ColumnType, saved_type: ColumnType | None) -> bool:
    """A dataset without a local zone does not record the INT96 writers that `saved_type` needs."""
    ignores_writers = bool(saved_type and saved_type.ignored_int96_writers)
    if dataset_type.has_local_zone:
        return dataset_type.is_declared or ignores_writers
    return bool(saved_type and saved_type.has_local_zone) and not ignores_writers


def _bind_declared_zone(
    name: str,
    model_type: ColumnType,
    declared: ColumnType,
    files: list[ColumnDefinition],
    roles: Roles,
    allows_utc_reading: bool,
) -> ColumnType:
    """Return `model_type` with the INT96 writers, or refuse if it shifts any of `files`.

    With `allows_utc_reading` it may shift all of them, as `predict` would.
    """
    ignored = model_type.ignored_int96_writers

    def is_shifted(file: ColumnDefinition) -> bool:
        """Return whether the model takes the UTC clock of `file` for the local time."""
        is_unmarked_utc = declared.stores_utc and file.has_unzoned_timestamps
        if ignored:
            return is_unmarked_utc or file.int96_writer in ignored
        return is_unmarked_utc or _has_metadata_zone(file) or file.type.time_zone == UTC_ZONE

    shifts = set(map(is_shifted, files)) if ignored or _is_unzoned(model_type, roles) else set()
    if model_type.time_zone == UTC_ZONE:
        shifts = {is_shifted(x) or bool(x.type.time_zone) for x in files if not x.has_only_nulls}
        allows_utc_reading = True  # the model records that it was fitted in UTC
    if any(shifts) and not (allows_utc_reading and all(shifts)):
        reading = "in UTC" if all(shifts) else "as local times in some files and as UTC in others"
        message = (
            f"The saved model would read column {name!r} {reading}, although the dataset has the"
            f" zone {declared.time_zone}. Fit a new model, without --design-from. If all files hold"
            f" local times, commit with --column-type {name}=timestamp instead."
        )
        raise RefusalError("invalid_model", message, [name])
    if any(shifts) or not model_type.has_local_zone:
        return model_type
    return add_int96_writers(replace(model_type, ignored_int96_writers=()), files)


def copy_frozen_types(model: ParsedModel, frozen: Design) -> Roles:
    """Return `model.roles` with the types of `frozen`. A column with a slope stays a number.

    Release 0.3.0 saved no such type, and gave a slope to a categorical of numbers.
    """
    roles = copy_column_types(model.roles, frozen.roles)
    if roles.ignores_logical_types:  # such a fit has no categoricals
        return roles
    factor_names = {factor.name for factor in frozen.factors}
    types = {
        str(item.expression.constants[0]): ColumnType("number")
        for item in parse_model(frozen.specification).list_components()
        if item.kind == "inferred"
        and item.expression.operator == "column"
        and item.name not in factor_names
    }
    return add_column_types(roles, types)


def _has_saved_order(name: str, roles: Roles) -> bool:
    return any(key == name and x.order is not None for key, x in roles.column_types)


def _restore_order(
    name: str, definition: ColumnDefinition, roles: Roles
) -> Steps[ColumnDefinition]:
    """Return the files' definition if they have an order that an earlier release did not commit."""
    has_order = definition.categories and not definition.is_unordered
    if has_order or definition.is_partition or _has_saved_order(name, roles):
        return definition
    if roles.ignores_logical_types:
        return definition
    if name not in (found := (yield from run_exchange("types", FileOrdersRequest((name,))))):
        return definition
    files = decode_definitions(found[name])
    merged = infer_definition(files)
    if any(contradicts_order(merged.categories, item.categories) for item in files):
        return replace(merged, categories=(), has_unstored_order=True)
    return replace(merged, categories=tuple(dict.fromkeys(map(compose_accents, merged.categories))))


def _choose_order(name: str, definition: ColumnDefinition, roles: Roles) -> tuple[str, ...]:
    """Ascending, padded periods such as `2024-01` need no order to compare with any other."""
    labels = [] if definition.is_unordered else list(map(str, definition.categories))
    if definition.has_unstored_order and not (labels or _has_saved_order(name, roles)):
        message = (
            f"Column {name!r} is an ordered categorical, but its files do not store the order that"
            f" < and > need. Declare it, as in --column-type '{name}=low<medium<high'."
            " In a frame, make it an ordered categorical, or drop the table's schema metadata."
        )
        raise RefusalError("invalid_model", message, [name])
    has_periods = labels == sorted(labels) and all(map(PERIOD_LABEL.match, labels))
    return () if has_periods and find_period_separator(tuple(labels)) is None else tuple(labels)


def _check_ascending_order(name: str, definition: ColumnDefinition) -> None:
    """Only a frame has the order of numbers or times, so a dataset compares their values."""
    labels = list(definition.categories)
    is_converted_text = definition.type.is_declared or (
        definition.type.kind in ("number", "boolean") and any(isinstance(x, str) for x in labels)
    )
    if not (definition.is_unordered or is_converted_text) and labels != sorted(labels):
        message = (
            f"The categories of column {name!r} do not ascend, but < and > compare its values."
            " List them with `in [...]`, or make the column plain or ordered text."
        )
        raise RefusalError("invalid_model", message, [name])


def _choose_model_type(definition: ColumnDefinition, roles: Roles) -> ColumnType:
    column_type = definition.type
    if roles.ignores_logical_types:
        column_type = replace(column_type, is_factor=False)
        if definition.fraction_lengths:
            column_type = ColumnType("text")
    is_padded = definition.has_padded_integer or definition.has_padded_fraction
    is_canonical = not (is_padded or definition.has_noncanonical_text)
    if definition.is_partition and column_type.kind == "text" and is_canonical:
        return replace(column_type, is_declared=True)  # the number 1 can only stand for `zone=1`
    return column_type
