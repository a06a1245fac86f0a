"""The check that a frequency precedes a severity in a product of fits."""

from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.model.design.design import Design, Input


def check_product_order(frequency: Design, severity: Design) -> None:
    """The product keeps the exposure of `frequency`, and scores `severity` for one claim."""
    first, second = frequency.roles, severity.roles
    remedy = "Name the frequency model first, and then the severity model."
    for item in (first.exposure, first.offset):
        if item and _share_column(item, second.response):
            message = (
                f"The first fit multiplies by {item.name}, which a later one predicts. {remedy}"
            )
            raise RefusalError("invalid_model", message, [item.name])
    item = second.exposure
    if item and not (first.exposure or _share_column(item, first.response)):
        message = (
            f"A later fit has the exposure {item.name}, which the product would omit, and which the"
            f" first fit does not predict. {remedy}"
        )
        raise RefusalError("invalid_model", message, [item.name])
    check_severity_offset(frequency, severity)


def check_severity_offset(frequency: Design, severity: Design) -> None:
    if (item := severity.roles.offset) and _share_column(item, frequency.roles.response):
        message = (
            f"The severity model's offset {item.name} reads the response of the frequency model, so"
            " the product would count it twice. Give it the claim count as its exposure instead."
        )
        raise RefusalError("invalid_model", message, [item.name])


def _share_column(item: Input, other: Input | None) -> bool:
    names = list_columns(other.expression) if other else []
    return not set(names).isdisjoint(list_columns(item.expression))
