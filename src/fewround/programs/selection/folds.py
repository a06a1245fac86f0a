"""The assignment of rows to the folds of a cross-validation."""

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Factor, Input
from fewround.model.design.selection import create_selection_roles
from fewround.model.formula.parser import Component, parse_factor
from fewround.passes.binding.levels import InputQuery
from fewround.programs.binding.column_statistics import summarize_inputs
from fewround.programs.binding.levels import create_observed_factor
from fewround.protocol.exchange import Steps

# It differs from the default, so that folds are independent of a holdout by `hash(COLUMN)`.
FOLD_SEED = 1009
# A column with at most this many values has them dealt to the folds, since hashes would collide.
MAXIMUM_DEALT_COUNT = 100
_BUCKET_COUNT = 256


def add_fold_factor(design: Design) -> Steps[Design]:
    """Return `design` with a last factor whose level index, modulo `folds`, is a row's fold."""
    specification = design.specification
    name, fold_count = specification.fold_by, specification.folds
    assert name is not None and fold_count is not None
    roles = create_selection_roles(design.roles)
    key = parse_factor(name, specification).expression
    is_null = InputQuery(Input(name, Expression("isnull", (key,))), "number")
    # Workers return only buckets of hashes, since the values may identify policies.
    bucket = Input(name, _create_bucket(key, _BUCKET_COUNT))
    buckets = InputQuery(bucket, "factor", allows_nulls=True, level_limit=MAXIMUM_DEALT_COUNT)
    statistics = yield from summarize_inputs(specification, roles, [is_null, buckets], "fold_keys")
    ((expression, summary),) = statistics.numbers.items()
    if summary.maximum:
        message = (
            f"`fold_by` ({name}) has nulls or NaN. Exclude those rows with notnull() in `where`, or"
            " give them a value with fillna()."
        )
        raise RefusalError("null_value", message, [name])
    (key,) = expression.arguments  # by now either a column or an expression
    levels = tuple(range(fold_count))
    factor = Factor(name=name, levels=levels, expression=_create_bucket(key, fold_count))
    if len(statistics.factors[name].labels) <= MAXIMUM_DEALT_COUNT:
        values = InputQuery(Input(name, key), "factor")
        statistics = yield from summarize_inputs(
            specification, statistics.roles, [values], "fold_keys"
        )
        if len(statistics.factors[name].labels) <= MAXIMUM_DEALT_COUNT:
            component = Component(name=name, expression=key)
            factor = create_observed_factor(component, statistics.factors[name])
    if len(factor.levels) < fold_count:
        message = (
            f"`folds` is {fold_count}, but `fold_by` ({name}) has only {len(factor.levels)}"
            " distinct values. Lower `folds`, or name a column such as the policy number."
        )
        raise RefusalError("invalid_model", message, ["fold_by"])
    roles = copy_column_types(design.roles, statistics.roles)
    return replace(design, factors=(*design.factors, factor), roles=roles)


def _create_bucket(key: Expression, count: int) -> Expression:
    hashed = Expression("hash", (key,), (FOLD_SEED,))
    return Expression("remainder", (hashed, create_constant(count)))
