"""The conversion between two models of one total, such as a claim count and a claim rate."""

from collections.abc import Iterator

from fewround.expressions.nodes import Expression, create_constant, list_summands
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Roles
from fewround.passes.refit.response_matches import ResponseMatchRequest
from fewround.programs.binding.variables import factorize_expression
from fewround.protocol.exchange import Steps, run_exchange

_MAXIMUM_UNIT_COUNT = 12


def find_response_multiplier(earlier: Roles, current: Roles) -> Steps[Expression | None]:
    """Return the factor from a mean of `earlier` to the unit of `current`, or None if it is 1.

    It is the ratio of two units that turns one response into the other in most rows with a claim.
    """
    found = dict.fromkeys([create_constant(1), *_iterate_units(earlier), *_iterate_units(current)])
    units = tuple(found)[:_MAXIMUM_UNIT_COUNT]
    old, new = earlier.response, current.response
    if not (old and new) or old.expression == new.expression or len(units) == 1:
        return None
    roles = add_column_types(current, dict(earlier.column_types))
    matches = yield from run_exchange("response_units", ResponseMatchRequest(roles, old, units))
    best = int(matches.counts.argmax())  # the first of equal counts, so 1 / 1 wins a tie
    if not best or 2 * matches.counts.max() <= matches.claim_row_count:
        return None
    return Expression("divide", tuple(units[index] for index in divmod(best, len(units))))


def _iterate_units(roles: Roles) -> Iterator[Expression]:
    if roles.exposure:
        yield roles.exposure.expression
    if roles.weights:
        yield roles.weights.expression
        yield from factorize_expression(roles.weights.expression)[1]
    if roles.offset:
        yield from (Expression("exp", (x,)) for x in list_summands(roles.offset.expression))
