"""The step that gives the columns of a model their types."""

from collections.abc import Iterable

from msgspec.structs import replace

from fewround.columns.definitions import infer_definition
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Roles
from fewround.passes.binding.column_types import ColumnTypesRequest, decode_definitions
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.schema import ColumnDefinition, ColumnType, Schema


def bind_column_types(roles: Roles, names: Iterable[str]) -> Steps[tuple[Roles, Schema]]:
    """Return `roles` with a type for each of `names` that the rows have, and their definitions.

    `resume_program` answers the exchange from the snapshot's schema, if it has one.
    """
    found = yield from run_exchange("types", ColumnTypesRequest(tuple(names)))
    schema = {}
    for name, texts in found.items():
        definitions = decode_definitions(texts)
        schema[name] = definitions[0] if len(definitions) == 1 else infer_definition(definitions)
    types = {name: _choose_model_type(item, roles) for name, item in schema.items()}
    return add_column_types(roles, types), schema


def _choose_model_type(definition: ColumnDefinition, roles: Roles) -> ColumnType:
    column_type = definition.type
    if roles.ignores_logical_types and definition.fraction_lengths:
        column_type = ColumnType("text")
    is_padded = definition.has_padded_integer or definition.has_padded_fraction
    if definition.is_partition and column_type.kind == "text" and not is_padded:
        return replace(column_type, is_declared=True)  # the number 1 can only stand for `zone=1`
    return column_type
