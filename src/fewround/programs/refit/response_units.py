"""The conversion between two models of one total, such as a claim count and a claim rate."""

from fewround.expressions.nodes import ONE, Expression, create_product, list_summands
from fewround.model.design.design import Roles
from fewround.programs.binding.variables import factorize_expression


def find_response_multiplier(earlier: Roles, current: Roles) -> Expression | None:
    """Return the factor from a mean of `earlier` to the unit of `current`, or None if it is 1."""
    (old_total, old_divisor), (new_total, new_divisor) = map(_split_response, (earlier, current))
    if old_total != new_total:
        old_divisor, new_divisor = (
            _infer_divisor(earlier, current),
            _infer_divisor(current, earlier),
        )
    return None if old_divisor == new_divisor else Expression("divide", (old_divisor, new_divisor))


def _split_response(roles: Roles) -> tuple[Expression, Expression]:
    """Return the numerator and the divisor of the response."""
    total, divisors = roles.response.expression if roles.response else ONE, [ONE]
    while total.operator == "divide":
        total, divisors = total.arguments[0], [*divisors, total.arguments[1]]
    return total, create_product(divisors)


def _infer_divisor(roles: Roles, other: Roles) -> Expression:
    """A response is a rate if its weights replace the exposure, offset or divisor of `other`."""
    if roles.weights is None or roles.exposure:
        return ONE
    weights = roles.weights.expression
    candidates = [other.exposure.expression] if other.exposure else []
    if offset := other.offset != roles.offset and other.offset:
        summands = list_summands(offset.expression)
        candidates += [x.arguments[0] for x in summands if x.operator == "log"]
    factors = {weights, *factorize_expression(weights)[1]}
    has_one_quotient = [_split_response(x)[1] for x in (roles, other)].count(ONE) == 1
    is_replaced = other.exposure or (offset and not roles.offset) or has_one_quotient
    default = weights if is_replaced and roles.weights != other.weights else ONE
    return next((x for x in candidates if x in factors), default)
