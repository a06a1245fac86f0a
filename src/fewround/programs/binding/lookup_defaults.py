"""Counts the rows that take the default of a table's `lookup()`, or of a frozen wide term."""

from collections.abc import Iterable

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.lookup_tables import read_column, summarize_table
from fewround.expressions.lookups import KEY_STATES, create_default_test, create_key_test
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.model.design.design import Design, Factor, Roles
from fewround.model.design.selection import FROZEN_INPUT_PREFIX, list_role_inputs
from fewround.model.formula.parser import Component
from fewround.model.frozen_effects import list_frozen_lookups
from fewround.programs.binding.levels import sum_by_level
from fewround.protocol.exchange import ExchangeRunner, Steps
from fewround.protocol.results import LookupDefault


def count_lookup_defaults(
    design: Design, components: Iterable[Component], run: ExchangeRunner
) -> Steps[list[LookupDefault]]:
    """Refuse a table that has the key of no row.

    A lookup in the condition counts all rows, since it may select those that take its default.
    """
    where = design.roles.where
    in_condition = _list_key_tests([where.expression] if where else [])
    inputs = [item.expression for item in list_role_inputs(design.roles) if item]
    inputs += [item.expression for item in components]
    others = [test for test in _list_key_tests(inputs) if test not in in_condition]
    all_rows, entries = Roles(column_types=design.roles.column_types), []
    for roles, tests in ((all_rows, in_condition), (design.roles, others)):
        factors = tuple(
            Factor(name=_name_key(x), levels=KEY_STATES, expression=x, missing_label=KEY_STATES[-1])
            for x in tests
        )
        rows = replace(design, roles=roles, polynomials={}, splines={})
        totals = (yield from sum_by_level(rows, factors, run)) if factors else []
        for factor, (row_counts, *_) in zip(factors, totals, strict=True):
            listed_count, unlisted_count, _ = map(round, row_counts.tolist())
            if unlisted_count and not listed_count:
                raise _create_refusal(factor, unlisted_count)
            table = str(factor.expression.constants[1])
            entries.append(LookupDefault(table, factor.name, unlisted_count, listed_count))
    return entries + (yield from _count_unseen_labels(design, run))


def _count_unseen_labels(design: Design, run: ExchangeRunner) -> Steps[list[LookupDefault]]:
    """Return an entry for each frozen term that scores a label without an effect of its own."""
    tests = {
        name: create_default_test(node)
        for name, node in list_frozen_lookups(design.roles).items()
        if node.constants[0] is not None
    }
    factors = tuple(
        Factor(
            name=name,
            levels=(False, True, KEY_STATES[-1]),
            expression=test,
            missing_label=KEY_STATES[-1],
        )
        for name, test in tests.items()
    )
    rows = replace(design, polynomials={}, splines={})
    totals = (yield from sum_by_level(rows, factors, run)) if factors else []
    return [
        LookupDefault(FROZEN_INPUT_PREFIX, name, round(row_counts[1]), round(row_counts[0]))
        for name, (row_counts, *_) in zip(tests, totals, strict=True)
    ]


def _list_key_tests(expressions: Iterable[Expression]) -> list[Expression]:
    lookups = (node for node in iterate_nodes(expressions) if node.operator == "table_lookup")
    return list(dict.fromkeys(create_key_test(x) for x in lookups if x.constants[0] is not None))


def _name_key(test: Expression) -> str:
    return ", ".join(list_columns(test)) or "a constant"


def _create_refusal(factor: Factor, row_count: int) -> RefusalError:
    _, name, _, digest = map(str, factor.expression.constants)
    key_name = summarize_table(digest, name).key_name
    message = (
        f"The table {name!r} matches no row, so all {row_count:,} would take the default. Its keys"
        f" are in the column {key_name!r}, and begin with {read_column(digest).list_labels()[0]!r}."
        f" Spell them as the rows of {factor.name} do or, if they are in another column, write"
        f' {name} = {{file = "...", key = "COLUMN"}} under [tables].'
    )
    return RefusalError("invalid_model", message, [name])
