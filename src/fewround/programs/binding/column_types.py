"""The step that gives the columns of a model their types."""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from fewround.columns.definitions import complete_definition, infer_definition
from fewround.columns.float32_labels import describe_rounding, may_be_rounded
from fewround.columns.logical_types import CHAR, INT96_TYPES, ZONED_INT96
from fewround.columns.text import compose_accents
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column, list_columns
from fewround.expressions.period_formats import find_automatic_formats
from fewround.model.design.column_types import adapt_type, add_column_types, find_declared_scale
from fewround.model.design.decimal_columns import find_decimal_columns
from fewround.model.design.design import Design, Factor, Roles
from fewround.model.design.predictions import check_component_types
from fewround.model.design.selection import ColumnPlan
from fewround.model.design.stored_types import ConversionError, refuse_stored_type
from fewround.model.design.type_conflicts import find_hashed_columns
from fewround.model.formula.parser import Component, parse_model
from fewround.passes.binding.column_types import (
    ColumnTypesRequest,
    FileDefinitionsRequest,
    decode_definitions,
)
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.schema import ColumnDefinition, ColumnType, Schema, describe_declaration


def bind_plan_types(
    plan: ColumnPlan, factors: Iterable[Expression] = ()
) -> Steps[tuple[Roles, Schema]]:
    """Run `bind_column_types` for the inputs of `plan`, of which `factors` give labels."""
    conditions = [plan.roles.where.expression] if plan.roles.where else []
    names = set[str]().union(*map(find_decimal_columns, (*plan.expressions, *conditions)))
    names.update(*(find_decimal_columns(item, is_label=True) for item in factors))
    names -= find_hashed_columns((*plan.expressions, *conditions))  # a holdout keeps its rows
    ordered_names = plan.find_ordered_names()
    roles, schema = yield from bind_column_types(plan.roles, plan.names, ordered_names, names)
    check_component_types((*plan.expressions, *conditions), roles)
    return roles, schema


def bind_column_types(
    roles: Roles,
    names: Iterable[str],
    ordered_names: Container[str] = (),
    decimal_names: Container[str] = (),
    allows_utc_reading: bool = True,
) -> Steps[tuple[Roles, Schema]]:
    """Return `roles` with a type for each of `names` that the rows have, and their definitions.

    The type of each of `ordered_names` includes its order. See `find_decimal_columns` for
    `decimal_names`, and `_check_clock` for `allows_utc_reading`.
    """
    schema, saved = (yield from _read_schema(tuple(names))), dict(roles.column_types)
    unzoned = tuple(x for x in schema if x in saved and _ignores_zone(saved[x], schema[x].type))
    for name, files in (yield from _read_file_definitions(unzoned)).items():
        saved[name] = _check_clock(name, saved[name], schema[name].type, files, allows_utc_reading)
    for name in saved.keys() & schema.keys():
        saved[name] = _adapt_saved_type(name, saved[name], schema[name])
    types = {}
    for name, definition in schema.items():
        item = saved.get(name, definition.type)
        _check_table_type(name, item, definition.table_type)
        if name in decimal_names and item.kind == "number" and item.scale is None:
            item = replace(item, scale="shortest")
        if name in ordered_names and definition.type.kind != "text":
            _check_ascending_order(name, definition)
        elif name in ordered_names and item.kind == "text":
            item = replace(item, order=_choose_order(definition))
        types[name] = item
    return add_column_types(replace(roles, column_types=tuple(saved.items())), types), schema


def _read_schema(names: tuple[str, ...]) -> Steps[Schema]:
    """`resume_program` answers the first exchange from the snapshot's schema, if it has one."""
    found = yield from run_exchange("types", ColumnTypesRequest(names))
    schema = {}
    for name, texts in found.items():
        definitions = decode_definitions(texts)
        schema[name] = definitions[0] if len(definitions) == 1 else infer_definition(definitions)
    incomplete = tuple(
        name
        for name, item in schema.items()
        if item.type.kind in ("text", "timestamp") and not item.is_complete
    )
    for name, files in (yield from _read_file_definitions(incomplete)).items():
        schema[name] = complete_definition(schema[name], files)
    return {
        name: replace(item, categories=tuple(dict.fromkeys(map(compose_accents, item.categories))))
        for name, item in schema.items()
    }


def find_unstored_orders(names: tuple[str, ...]) -> Steps[set[str]]:
    """Return those of the columns `names` that a file marks as ordered, without their order."""
    found = yield from _read_file_definitions(names)
    return {
        name
        for name, files in found.items()
        if any(item.has_unstored_order and not item.is_partition for item in files)
    }


def _read_file_definitions(names: tuple[str, ...]) -> Steps[dict[str, list[ColumnDefinition]]]:
    found = (yield from run_exchange("types", FileDefinitionsRequest(names))) if names else {}
    return {name: decode_definitions(texts) for name, texts in found.items()}


def _adapt_saved_type(name: str, saved: ColumnType, definition: ColumnDefinition) -> ColumnType:
    """Return the `saved` type for data with `definition`."""
    source = definition.type
    if saved.kind == "stored":  # it takes any type that leaves the stored values as they are
        is_plain = not (saved.time_zone or definition.is_partition or source.has_local_zone)
        if source.kind == "number" or (is_plain and source.kind != "mixed"):
            saved = ColumnType(
                source.kind, source.time_zone, scale=saved.scale, is_raw=saved.is_raw
            )
    elif saved.kind == "text" != source.kind and definition.is_partition and not saved.is_raw:
        problem = (
            "has the type text in the saved model, but its directories now have the type"
            f" {source.kind}. If they spell the model's labels,"
        )
        raise RefusalError("invalid_value", ConversionError(problem, "text").describe(name), [name])
    return adapt_type(saved, source)


def _check_table_type(name: str, model_type: ColumnType, table_type: str) -> None:
    is_honoured = table_type == CHAR and (model_type.is_padded or model_type.kind != "text")
    if table_type and not (is_honoured or model_type.is_raw):
        error = refuse_stored_type(table_type, model_type.kind.replace("stored", "text"))
        raise RefusalError("invalid_value", error.describe(name), [name])


def check_saved_zones(design: Design) -> Steps[None]:
    """Refuse to fit a `design` whose saved types would read a column of a local zone in UTC."""
    roles, components = design.roles, parse_model(design.specification).list_components()
    used_names = ColumnPlan(roles, [item.expression for item in components]).names
    names = [
        name for name, item in roles.column_types if name in used_names and _ignores_zone(item)
    ]
    if names:
        yield from bind_column_types(roles, names, allows_utc_reading=False)


def bind_raw_times(design: Design) -> Steps[Design]:
    """Return `design` without `is_raw` in each zoned column of which no file has INT96."""
    names = [
        name for name, item in design.roles.column_types if item.is_raw and item.has_local_zone
    ]
    roles = (yield from bind_column_types(design.roles, names))[0] if names else design.roles
    return replace(design, roles=roles)


def _ignores_zone(saved: ColumnType, source: ColumnType | None = None) -> bool:
    """Return whether `saved` may read UTC as the local time of a column that has a local zone."""
    is_unzoned = saved.kind == "timestamp" and (saved.is_raw or saved.time_zone is None)
    needs_zone = source is None or (source.has_local_zone and not source.is_raw)
    return needs_zone and (is_unzoned or saved.kind == "stored")


def _check_clock(
    name: str,
    saved: ColumnType,
    source: ColumnType,
    files: list[ColumnDefinition],
    allows_utc_reading: bool,
) -> ColumnType:
    """Refuse a `saved` type that reads some `files` in UTC. It is not raw if that changes none.

    Such a type does not record whether its fit had local times. With `allows_utc_reading`, it may
    read all files in UTC, as `predict` would.
    """

    def is_in_utc(file: ColumnDefinition) -> bool:
        if saved.has_local_zone:
            return file.stored_type in INT96_TYPES
        if not file.type.time_zone:
            return source.source_zone not in (None, source.time_zone)
        is_local = file.type.has_local_zone and not (saved.time_zone or file.type.is_factor)
        return not is_local or file.is_partition or file.stored_type in INT96_TYPES

    files = [file for file in files if not file.has_only_nulls]
    readings = set(map(is_in_utc, files))
    if not (source.is_declared or saved.time_zone):  # earlier releases fitted such files in UTC
        allows_utc_reading |= all(file.stored_type == ZONED_INT96 for file in files)
    if any(readings) and not (allows_utc_reading and all(readings)):
        reading = "in UTC" if all(readings) else "as local times in some files and as UTC in others"
        message = (
            f"The saved model would read column {name!r} {reading}, although the dataset has the"
            f" zone {source.time_zone}. Fit a new model, without --design-from. If all files hold"
            f" local times, commit with --column-type {name}=timestamp instead."
        )
        raise RefusalError("invalid_model", message, [name])
    return replace(saved, is_raw=any(readings)) if saved.has_local_zone else saved


def check_bare_categoricals(
    components: Iterable[Component], roles: Roles, frozen: Design | None
) -> None:
    """Refuse a categorical of numbers that is not in `C()`, unless it is a factor of `frozen`."""
    factors = {factor.expression for factor in frozen.factors} if frozen else set()
    bare = {item.expression for item in components if item.kind == "inferred"} - factors
    for name, item in roles.column_types:
        if item.is_factor and item.kind == "number" and create_column(name) in bare:
            message = (
                f"Column {name!r} is a categorical of numbers, which pandas also makes of a"
                f" partition column. For a factor, write it in C(). For a slope, declare"
                f" {describe_declaration(name, 'number')}."
            )
            raise RefusalError("invalid_model", message, [name])


def check_exact_levels(observed: Factor, saved: Factor | None, roles: Roles) -> None:
    """Refuse a new level that a float32 may have rounded, unless a declared scale identifies it."""
    known = set(saved.levels if saved else ())
    for level in observed.levels if find_declared_scale(roles, observed.expression) is None else ():
        if level not in known and may_be_rounded(level, level in observed.float32_labels):
            problem = f"The level {level!r} of {observed.name} is a float32 of many digits."
            message = describe_rounding(problem, list_columns(observed.expression))
            raise RefusalError("invalid_value", message, [observed.name])


def _choose_order(definition: ColumnDefinition) -> tuple[str, ...]:
    """Ascending, padded periods such as `2024-01` need no order to compare with any other."""
    labels = [] if definition.is_unordered else list(map(str, definition.categories))
    return () if labels == sorted(labels) and find_automatic_formats(labels) else tuple(labels)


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
