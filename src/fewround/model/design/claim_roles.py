"""What a fit's design shows about its exposure, its claim count and the cost of one claim.

`predict()` in a formula, products of fits and the pure premium all use these rules.
"""

from fewround.errors import RefusalError
from fewround.expressions.lookups import LOOKUP_OPERATORS
from fewround.expressions.nodes import ONE, Expression, iterate_nodes, list_columns
from fewround.expressions.orders import ORDERING_OPERATORS
from fewround.expressions.source_text import find_source_text
from fewround.model.design.design import Design, Input
from fewround.model.design.predictions import load_component

# Their value is one of a few fixed numbers, so it is proportional to no column.
_DISCRETE_OPERATORS = (
    *LOOKUP_OPERATORS,
    *ORDERING_OPERATORS,
    *("equal", "not_equal", "in", "isnull", "not", "and", "or", "cut", "group"),
)
_ORDER_REMEDY = "Name the frequency model first, and then the severity model."
_SEVERITY_REMEDY = (
    "Fit the severity to the cost of one claim, as in I(amount / claims) with the weights claims,"
    " or I(amount / 1) for a table with one row for each claim."
)


def is_same_input(first: Input | None, second: Input) -> bool:
    """Return whether two inputs have one expression. A column's second constant is only a hint."""
    if first is None or first.expression.operator != "column":
        return first is not None and first.expression == second.expression
    own, other = first.expression, second.expression
    return other.operator == "column" and own.constants[0] == other.constants[0]


def split_response(design: Design) -> tuple[Input | None, Input | None]:
    """Return the numerator and the divisor of the response, or None twice if it is no quotient."""
    response = design.roles.response
    if response is None or response.expression.operator != "divide":
        return None, None
    text = (design.specification.terms or {}).get(response.name, response.name)
    numerator, divisor = (
        Input(find_source_text(text, item) or text, item) for item in response.expression.arguments
    )
    return numerator, divisor


def find_exposure_columns(design: Design) -> set[str]:
    """Return the columns of the exposure, or else those of the offset that may be an exposure.

    A stored offset such as `log_days` looks like `log_sum_insured`, so both count. The offset of a
    rate or of a mean cost has no exposure.
    """
    roles = design.roles
    if roles.exposure:
        return set(list_columns(roles.exposure.expression))
    if roles.offset is None or _list_unit_divisors(design):
        return set()
    return _find_scaling_columns(roles.offset.expression)


def find_prediction_exposure(node: Expression) -> set[str]:
    """Return `find_exposure_columns` for the value of the `predict` `node`."""
    return set() if node.constants[1] else find_exposure_columns(load_component(node)[0])


def find_outcome_columns(design: Design) -> set[str]:
    """Return the observed columns that the model predicts, such as the claim count of a rate."""

    def find_columns(node: Expression) -> set[str]:
        if node.operator in ("predict", *LOOKUP_OPERATORS):
            return set()
        if node.operator == "column":
            return set(list_columns(node))
        arguments = node.arguments[:1] if node.operator == "divide" else node.arguments
        return set[str]().union(*map(find_columns, arguments))

    response = design.roles.response
    return find_columns(response.expression) - find_exposure_columns(design) if response else set()


def _find_scaling_columns(node: Expression) -> set[str]:
    """Return the columns to whose magnitude `node` may be proportional."""
    if node.operator == "predict":
        return find_prediction_exposure(node)
    if node.operator == "column":
        return set(list_columns(node))
    arguments = () if node.operator in _DISCRETE_OPERATORS else node.arguments
    return set[str]().union(*map(_find_scaling_columns, arguments[node.operator == "where" :]))


def _list_unit_divisors(design: Design) -> list[Expression]:
    """Return the divisors in the response that state its unit: 1, or an expression of columns."""
    response = design.roles.response
    nodes = iterate_nodes([response.expression] if response else [])
    divisors = (node.arguments[1] for node in nodes if node.operator == "divide")
    return [item for item in divisors if item == ONE or list_columns(item)]


def check_product_roles(frequency: Design, severity: Design) -> None:
    """Refuse the pair unless `severity` without its exposure is shown to price one claim."""
    first, second = frequency.roles, severity.roles
    counts = find_outcome_columns(frequency)
    for item in (first.exposure, first.offset):
        if item and _reads_columns(item, find_outcome_columns(severity)):
            problem = f"The first fit multiplies by {item.name}, which a later one predicts."
            raise _create_refusal(f"{problem} {_ORDER_REMEDY}", item)
    item, is_count = second.exposure, find_exposure_columns(severity) <= counts
    if item and not (is_count or is_same_input(first.exposure, item)):
        problem = (
            f"A later fit has the exposure {item.name}, which the product would omit, and which the"
            " first fit does not predict."
        )
        has_rate = first.exposure or find_exposure_columns(frequency)
        remedy = _SEVERITY_REMEDY if has_rate else f"{_ORDER_REMEDY} {_SEVERITY_REMEDY}"
        raise _create_refusal(f"{problem} {remedy}", item)
    if (item := second.offset) and _reads_columns(item, counts):
        message = (
            f"The severity model's offset {item.name} reads the response of the frequency model, so"
            " the product would count it twice. Give it the claim count as its exposure instead."
        )
        raise _create_refusal(message, item)
    if item and _find_scaling_columns(item.expression) and not _is_per_claim(severity, counts):
        problem = (
            f"The severity model's offset {item.name} may contain the observed claim count, which"
            " the product would count twice."
        )
        raise _create_refusal(f"{problem} {_SEVERITY_REMEDY}", item)
    predictors = [Input(x.name, x.expression) for x in severity.factors]
    for item in (*predictors, *(Input(x.name, x.expression) for x in severity.variables)):
        if _reads_columns(item, counts):
            message = (
                f"The severity model's term {item.name} reads the response of the frequency model,"
                " which is unknown when a premium is predicted. Remove it from the model."
            )
            raise _create_refusal(message, item)


def _is_per_claim(severity: Design, counts: set[str]) -> bool:
    """Return whether the exposure or a divisor of the response is the claim count."""
    return bool(severity.roles.exposure) or any(
        counts.issuperset(list_columns(item))
        or is_same_input(severity.roles.weights, Input("", item))
        for item in _list_unit_divisors(severity)
    )


def _reads_columns(item: Input, names: set[str]) -> bool:
    return not names.isdisjoint(list_columns(item.expression))


def _create_refusal(message: str, item: Input) -> RefusalError:
    return RefusalError("invalid_model", message, [item.name])
