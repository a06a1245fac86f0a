"""Counts and ranges of expressions in the selected rows."""

from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan
from fewround.passes.review.condition_counts import ConditionCountsRequest
from fewround.programs.binding.column_statistics import profile_inputs
from fewround.programs.binding.column_types import bind_column_types
from fewround.protocol.aggregate import Range
from fewround.protocol.exchange import Steps, run_exchange


def count_true_rows(
    selection: Roles, *conditions: Expression, block_ids: frozenset[str] | None = None
) -> Steps[list[int]]:
    """A count is 0 if its condition cannot be evaluated. `block_ids` restricts the rows."""
    plan = ColumnPlan(selection, conditions)
    roles, _ = yield from bind_column_types(selection, plan.names, plan.find_ordered_names())
    request = ConditionCountsRequest(roles, conditions)
    return list(map(int, (yield from run_exchange("columns", request, block_ids=block_ids))))


def find_ranges(selection: Roles, *expressions: Expression) -> Steps[tuple[Range, ...]]:
    """A range is empty if its expression cannot be evaluated on the selected rows."""
    profile = yield from profile_inputs(selection, [Input("", item) for item in expressions])
    return tuple(summary.extremes for summary in profile.summaries)


def create_call(operator: str, *operands: Expression | float) -> Expression:
    arguments = (x if isinstance(x, Expression) else create_constant(x) for x in operands)
    return Expression(operator, tuple(arguments))
