"""Sums and ranges of expressions in the selected rows."""

from functools import partial, reduce

from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan
from fewround.passes.review.expression_sums import ExpressionSumsRequest
from fewround.programs.binding.column_statistics import profile_inputs
from fewround.programs.binding.column_types import bind_plan_types
from fewround.protocol.aggregate import Range
from fewround.protocol.exchange import Steps, run_exchange


def sum_expressions(selection: Roles, *expressions: Expression) -> Steps[list[float]]:
    """Return the total of each expression, or 0 if it cannot be evaluated on the selected rows."""
    plan = ColumnPlan(selection, expressions)
    roles, _ = yield from bind_plan_types(plan)
    totals = yield from run_exchange("columns", ExpressionSumsRequest(roles, expressions))
    return list(map(float, totals))


def find_ranges(selection: Roles, *expressions: Expression) -> Steps[tuple[Range, ...]]:
    """Return the range of each expression, which is empty if it cannot be evaluated."""
    profile = yield from profile_inputs(selection, [Input("", item) for item in expressions])
    return tuple(summary.extremes for summary in profile.summaries)


def create_call(operator: str, *operands: Expression | float) -> Expression:
    arguments = (
        item if isinstance(item, Expression) else create_constant(item) for item in operands
    )
    return Expression(operator, tuple(arguments))


def create_indicator(*conditions: Expression) -> Expression:
    """Return 1 where all `conditions` are true, and 0 where one is false or null."""
    condition = reduce(partial(create_call, "and"), conditions, create_constant(True))
    return create_call("where", create_call("fillna", condition, False), 1, 0)


def create_claim_test(count: Input) -> Expression:
    return create_call("greater", count.expression, 0)
