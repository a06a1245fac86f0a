"""The conversion between two models of one total, such as a claim count and a claim rate."""

from collections.abc import Iterator

from fewround.expressions.nodes import ONE, Expression, list_columns, list_summands
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Roles
from fewround.passes.refit.response_matches import ResponseMatchRequest
from fewround.programs.binding.variables import factorize_expression
from fewround.protocol.exchange import Steps, run_exchange

_MAXIMUM_UNIT_COUNT = 12


def find_response_multiplier(earlier: Roles, current: Roles) -> Steps[Expression | None]:
    """Return the factor from a mean of `earlier` to the unit of `current`, or None if it is 1.

    It is the ratio of two units that turns one response into the other in most rows with a claim.
    Without one, the forms of the models decide.
    """
    found = dict.fromkeys([ONE, *_iterate_units(earlier), *_iterate_units(current)])
    units = tuple(found)[:_MAXIMUM_UNIT_COUNT]
    old, new = earlier.response, current.response
    if not (old and new) or old.expression == new.expression or len(units) == 1:
        return None
    roles = add_column_types(current, dict(earlier.column_types))
    matches = yield from run_exchange("response_units", ResponseMatchRequest(roles, old, units))
    best = int(matches.counts.argmax())  # the first of equal counts, so 1 / 1 wins a tie
    pair = tuple(units[index] for index in divmod(best, len(units)))
    if 2 * matches.counts.max() <= matches.claim_row_count:
        pair = _infer_divisor(earlier, current), _infer_divisor(current, earlier)
    return None if pair[0] == pair[1] else Expression("divide", pair)


def _infer_divisor(roles: Roles, other: Roles) -> Expression:
    """A response is a rate only if `other` alone has an exposure or an offset."""
    other_is_rate = _get_divisor(other) != ONE or (
        other.weights and other.weights == roles.weights and not other.exposure
    )
    if roles.exposure or roles.offset or other_is_rate or not (other.exposure or other.offset):
        return ONE
    if roles.weights and other.exposure and roles.weights.expression == other.exposure.expression:
        return _get_divisor(roles, roles.weights.expression)
    return _get_divisor(roles)


def _get_divisor(roles: Roles, default: Expression | None = None) -> Expression:
    if roles.response and roles.response.expression.operator == "divide":
        return roles.response.expression.arguments[1]
    return default or ONE


def _iterate_units(roles: Roles) -> Iterator[Expression]:
    if not roles.exposure and list_columns(divisor := _get_divisor(roles)):
        yield divisor  # any other one, such as a loading, changes the prices
    if roles.exposure:
        yield roles.exposure.expression
    if roles.weights:
        yield roles.weights.expression
        yield from factorize_expression(roles.weights.expression)[1]
    if roles.offset:
        yield from (Expression("exp", (x,)) for x in list_summands(roles.offset.expression))
