"""The step that compares a saved model's text labels with the types of the dataset's columns."""

from fewround.columns.definitions import infer_definition
from fewround.model.design.design import Design
from fewround.model.design.selection import ColumnPlan
from fewround.model.design.text_labels import check_label_kind, list_converting_columns
from fewround.model.formula.parser import ParsedModel, parse_model
from fewround.passes.binding.column_types import ColumnTypesRequest, decode_definitions
from fewround.protocol.exchange import Steps, run_exchange


def check_saved_labels(saved: Design, model: ParsedModel | None = None) -> Steps[None]:
    """Check the columns that `model`, by default that of `saved`, reads with the saved types."""
    if names := tuple(list_converting_columns(saved)):
        model = model or parse_model(saved.specification)
        plan = ColumnPlan(model.roles, [item.expression for item in model.list_components()])
        names = tuple(name for name in names if name in plan.names)
    if names:  # `resume_program` answers the exchange from the snapshot's schema, if it has one
        found = yield from run_exchange("types", ColumnTypesRequest(names))
        for name, texts in found.items():
            if not (definition := infer_definition(decode_definitions(texts))).has_only_nulls:
                check_label_kind(saved, name, definition.type.kind)
