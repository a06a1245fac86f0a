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
    rate or of a mean cost has no exposure, if `_has_stated_unit` shows that it is one.
    """
    roles = design.roles
    if roles.exposure:
        return set(list_columns(roles.exposure.expression))
    if roles.offset is None or _has_stated_unit(design, set(_list_weight_columns(design))):
        return set()
    return _find_scaling_columns(roles.offset.expression)


def find_prediction_exposure(node: Expression) -> set[str]:
    """Return `find_exposure_columns` for the value of the `predict` `node`."""
    return set() if node.constants[1] else find_exposure_columns(load_component(node)[0])


def find_outcome_columns(design: Design) -> set[str]:
    """Return the observed columns that the model may predict, such as the claim count of a rate."""
    return set[str]().union(*_list_outcomes(design))


def find_read_outcomes(design: Design, names: set[str]) -> set[str]:
    """Return those of the columns `names` from which a summand of the response follows.

    One column of `minimum(amount, sum_insured)` is a rating variable, so only both are an outcome.
    """
    return set[str]().union(*(item for item in _list_outcomes(design) if item <= names))


def _list_outcomes(design: Design) -> list[set[str]]:
    """Return the columns of each summand of the response, without its divisors and its exposure."""

    def list_summands(node: Expression) -> list[set[str]]:
        if node.operator in ("predict", *LOOKUP_OPERATORS):
            return []
        if node.operator == "column":
            return [set(list_columns(node))]
        arguments = node.arguments[:1] if node.operator == "divide" else node.arguments
        parts = list(filter(None, map(list_summands, arguments)))
        if node.operator == "where" and len(parts) > 1 and list_summands(arguments[0]):
            parts = parts[1:]  # the condition only selects among the outcomes
        summands = [summand for part in parts for summand in part]
        is_sum = len(parts) < 2 or node.operator in ("add", "where")
        return summands if is_sum else [set[str]().union(*summands)]

    response, exposure = design.roles.response, find_exposure_columns(design)
    return [item - exposure for item in list_summands(response.expression)] if response else []


def _find_scaling_columns(node: Expression) -> set[str]:
    """Return the columns to whose magnitude `node` may be proportional."""
    if node.operator == "predict":
        return find_prediction_exposure(node)
    if node.operator == "column":
        return set(list_columns(node))
    arguments = () if node.operator in _DISCRETE_OPERATORS else node.arguments
    return set[str]().union(*map(_find_scaling_columns, arguments[node.operator == "where" :]))


def _list_weight_columns(design: Design) -> list[str]:
    weights = design.roles.weights
    return list(list_columns(weights.expression)) if weights else []


def _list_divisors(design: Design) -> list[Expression]:
    response = design.roles.response
    nodes = iterate_nodes([response.expression] if response else [])
    return [node.arguments[1] for node in nodes if node.operator == "divide"]


def _has_stated_unit(design: Design, units: set[str]) -> bool:
    """Return whether the response is divided by 1, by the columns `units`, or by weights of them.

    Another divisor, such as a price index, says nothing about the exposure or the claim count.
    """
    weight_names = set(_list_weight_columns(design))
    for divisor in _list_divisors(design):
        names = set(list_columns(divisor))
        is_weighted = bool(weight_names) and weight_names <= names & units
        if divisor == ONE or is_weighted or (names and names <= units):
            return True
    return False


def find_other_unit(severity: Design, counts: set[str]) -> Input | None:
    """Return the weights if the response is a mean per unit of them, and they are not `counts`.

    They may be another table's claim count, or years, or a premium.
    """
    is_mean = _has_stated_unit(severity, set(_list_weight_columns(severity)))
    return severity.roles.weights if is_mean and not _has_stated_unit(severity, counts) else None


def create_unit_refusal(severity: Design, unit: Input) -> RefusalError:
    """Return the refusal for a result of `find_other_unit`."""
    assert severity.roles.response is not None
    message = (
        f"The severity model's response {severity.roles.response.name} is a mean per unit of"
        f" {unit.name}, which is not the frequency model's claim count. If it is the cost of one"
        f" claim, state that with a further divisor of 1, as in I(amount / n / 1)."
        " Otherwise divide by the claim count instead."
    )
    return _create_refusal(message, unit)


def check_product_roles(frequency: Design, severity: Design) -> None:
    """Refuse the pair unless `severity` without its exposure is shown to price one claim."""
    first, second = frequency.roles, severity.roles
    counts = find_outcome_columns(frequency)
    for item in (first.exposure, first.offset):
        if item and _reads_outcome(item, severity):
            problem = f"The first fit multiplies by {item.name}, which a later one predicts."
            raise _create_refusal(f"{problem} {_ORDER_REMEDY}", item)
    item, is_count = second.exposure, find_exposure_columns(severity) <= counts
    if (
        item
        and is_count
        and first.response
        and not _find_scaling_columns(first.response.expression)
    ):
        message = (
            f"A later fit has the exposure {item.name}, and the first fit predicts only whether"
            f" {first.response.name}. Fit the later one to the total of such rows, without an"
            " exposure."
        )
        raise _create_refusal(message, item)
    if item and not (is_count or is_same_input(first.exposure, item)):
        problem = (
            f"A later fit has the exposure {item.name}, which the product would omit, and which the"
            " first fit does not predict."
        )
        has_rate = first.exposure or find_exposure_columns(frequency)
        remedy = _SEVERITY_REMEDY if has_rate else f"{_ORDER_REMEDY} {_SEVERITY_REMEDY}"
        raise _create_refusal(f"{problem} {remedy}", item)
    if (item := second.offset) and _reads_outcome(item, frequency):
        message = (
            f"The severity model's offset {item.name} reads the response of the frequency model, so"
            " the product would count it twice. Give it the claim count as its exposure instead."
        )
        raise _create_refusal(message, item)
    is_mean = _has_stated_unit(severity, counts) or bool(find_other_unit(severity, counts))
    is_mean |= bool(second.exposure) and is_count
    if item and _find_scaling_columns(item.expression) and not is_mean:
        problem = (
            f"The severity model's offset {item.name} may contain the observed claim count, which"
            " the product would count twice."
        )
        raise _create_refusal(f"{problem} {_SEVERITY_REMEDY}", item)
    predictors = [Input(x.name, x.expression) for x in severity.factors]
    for item in (*predictors, *(Input(x.name, x.expression) for x in severity.variables)):
        if _reads_outcome(item, frequency):
            message = (
                f"The severity model's term {item.name} reads the response of the frequency model,"
                " which is unknown when a premium is predicted. Remove it from the model."
            )
            raise _create_refusal(message, item)
    check_claim_unit(frequency, severity)


def check_claim_unit(frequency: Design, severity: Design) -> None:
    """Refuse a `severity` that may be a total, or a mean per another unit than one claim.

    A probability is no count and no total. Weights of the count state that the response is a mean.
    """
    roles, counts = severity.roles, find_outcome_columns(frequency)
    families = frequency.specification.family, severity.specification.family
    if roles.response is None or "binomial" in families or _has_stated_unit(severity, counts):
        return
    if roles.exposure and find_exposure_columns(severity) <= counts:
        return
    if unit := find_other_unit(severity, counts):
        raise create_unit_refusal(severity, unit)
    if roles.weights and counts & _find_scaling_columns(roles.weights.expression):
        return
    if not (roles.where and _selects_single_claims(roles.where.expression, counts)):
        problem = (
            f"The severity model's response {roles.response.name} may be the total of a row's"
            " claims, which the product would multiply by their number again."
        )
        raise _create_refusal(f"{problem} {_SEVERITY_REMEDY}", roles.response)


def _selects_single_claims(condition: Expression, counts: set[str]) -> bool:
    if condition.operator == "and":
        return any(_selects_single_claims(item, counts) for item in condition.arguments)
    columns = [item for item in condition.arguments if item.operator == "column"]
    is_unit = condition.operator == "equal" and ONE in condition.arguments
    return is_unit and bool(columns) and set(list_columns(*columns)) == counts


def _reads_outcome(item: Input, design: Design) -> bool:
    return bool(find_read_outcomes(design, set(list_columns(item.expression))))


def _create_refusal(message: str, item: Input) -> RefusalError:
    return RefusalError("invalid_model", message, [item.name])
