"""The program that turns a model's text into a `Design` for the pooled rows."""

import dataclasses
from collections import Counter
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.nodes import Expression, create_column, find_innermost_argument
from fewround.model.average_levels import add_average_level
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Factor, Input, Roles, Smoothing, Term, Variable
from fewround.model.design.fusion import keep_groups
from fewround.model.design.periods import (
    add_later_periods,
    check_unseen_periods,
    has_declared_fallback,
    map_later_periods,
)
from fewround.model.design.selection import create_selection_roles
from fewround.model.formula.coding import CodedTerm, code_terms, count_columns
from fewround.model.formula.consistency import create_repeated_exposure_refusal
from fewround.model.formula.parser import (
    Component,
    FormulaTerm,
    ParsedModel,
    parse_factor,
    parse_model,
    parse_where,
)
from fewround.passes.binding.levels import InputQuery, RowTotals
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.programs.binding.bases import (
    Basis,
    center_surface,
    create_smooth_basis,
    fit_bases,
    list_spline_arguments,
    mark_saturated_outliers,
)
from fewround.programs.binding.column_scales import list_unit_names
from fewround.programs.binding.column_statistics import (
    ColumnStatistics,
    create_levels_request,
    create_typed_request,
    summarize_inputs,
)
from fewround.programs.binding.column_types import check_bare_categoricals, check_saved_zones
from fewround.programs.binding.levels import (
    check_declared_order,
    check_known_labels,
    check_label_types,
    check_reference,
    choose_levels,
    create_observed_factor,
    match_saved_forms,
    merge_label_forms,
)
from fewround.programs.binding.lookup_defaults import count_lookup_defaults
from fewround.programs.binding.monotonic_levels import (
    confirm_missing_orders,
    order_monotonic_levels,
)
from fewround.programs.binding.variables import (
    VariablePlan,
    factorize_expression,
    plan_variables,
)
from fewround.programs.binding.wide_terms import (
    add_graph_levels,
    check_frozen_refits,
    choose_wide_terms,
)
from fewround.protocol.exchange import ExchangeRunner, Steps, run_exchange
from fewround.protocol.results import ColumnScale, LookupDefault, MergedLevel
from fewround.protocol.specification import ModelSpecification

_OFFSET_ROUNDING = 1e-3  # relative; a stored logarithm may have been rounded
_MAXIMUM_SHIFT = 3.0  # in standard deviations from the mean
# These pass on a null, and do not limit the effect of their argument.
_UNBOUNDED_OPERATORS = frozenset(
    {"abs", "negative", "add", "subtract", "multiply", "sqrt", "power"}
    | {"log", "log2", "log10", "log1p"}
)


@dataclass(frozen=True, slots=True)
class BoundDesign:
    design: Design
    selected_row_count: int
    excluded_row_count: int
    totals: RowTotals
    merged_levels: list[MergedLevel]
    operand_ranges: tuple[Variable, ...] = ()  # see `FitResult`
    lookup_defaults: list[LookupDefault] | None = None
    column_scales: dict[str, ColumnScale] | None = None


@dataclass(frozen=True, slots=True)
class BoundOperands:
    design: Design  # with factors and bases, but without terms
    bases: dict[str, Basis]
    statistics: ColumnStatistics
    merged_levels: list[MergedLevel]


def bind_design(
    specification: ModelSpecification,
    frozen: Design | None = None,
    follows_data: bool = False,
    pending_periods: Sequence[MergedLevel] = (),
    run: ExchangeRunner = run_exchange,
    marks_outliers: bool = True,
) -> Steps[BoundDesign]:
    """Validate the selected rows and fix the state of every term, or take it from `frozen`.

    With `follows_data`, the levels of `frozen` change as `refit_levels.follow_levels` allows.
    `pending_periods` are merged although their factors name no fallback.
    The exchange "levels" always runs. "level_totals" follows for a fallback, `most_exposure` or a
    table's default, "moments" for an orthogonal polynomial, and "ranges" for products and powers of
    numbers, and for an offset beside an exposure. "knots" finds the quantiles of splines that
    `frozen` lacks. `run` runs the exchanges that a frozen design still needs.
    Without `marks_outliers`, no new spline has `has_saturated_outliers`.
    """
    model = parse_model(specification)
    operands = yield from bind_operands(
        specification, model, frozen, follows_data, pending_periods, run, (), marks_outliers
    )
    if frozen:
        yield from check_saved_zones(operands.design)
    defaults = yield from count_lookup_defaults(operands.design, model.list_components(), run)
    counts = count_operand_columns(model.terms, operands)
    wide = choose_wide_terms(specification, model, operands.design.factors, counts)
    check_frozen_refits(specification, model.terms, wide, follows_data)
    coded_terms, parameter_names, plans = code_operands(model.terms, operands, wide_names=wide)
    design, statistics = operands.design, operands.statistics
    design = replace(design, parameter_names=tuple(parameter_names))
    design = yield from _add_terms(design, coded_terms, plans, operands, run)
    design = keep_groups(design, frozen)
    if wide:
        terms = (replace(term, wide=wide.get(term.name)) for term in design.terms)
        design = replace(design, terms=tuple(terms))
    bound = _create_bound_design(design, statistics, operands.merged_levels)
    known = {item.expression for item in design.variables}
    names = {
        operand: item.name
        for item in model.list_components()
        for operand in _list_operands(item.expression)
        if item.name not in statistics.factors
    }
    ranges = tuple(  # a variable may keep the scale of an earlier fit, so columns are repeated
        statistics.numbers[operand].create_variable(Input(name, operand), True)
        for operand, name in names.items()
        if operand in statistics.numbers and (operand not in known or operand.operator == "column")
    )
    return dataclasses.replace(
        bound,
        operand_ranges=ranges,
        lookup_defaults=defaults or None,
        column_scales=statistics.column_scales or None,
    )


def bind_operands(
    specification: ModelSpecification,
    model: ParsedModel,
    frozen: Design | None,
    follows_data: bool = False,
    pending_periods: Sequence[MergedLevel] = (),
    run: ExchangeRunner = run_exchange,
    fixed_factors: Sequence[Factor] = (),
    marks_outliers: bool = True,
) -> Steps[BoundOperands]:
    """Run the part of `bind_design` that does not depend on how terms combine the operands.

    `fixed_factors` are returned unchanged, so the caller must validate their labels.
    """
    components = {component.name: component for component in model.list_components()}
    roles, queries = _list_inputs(model, frozen)
    statistics = yield from summarize_inputs(specification, roles, queries, run=run)
    if frozen is None:
        yield from confirm_missing_orders(components, statistics.factors)
    check_bare_categoricals(components.values(), statistics.roles, frozen)
    yield from _check_offset_values(specification, statistics.roles, run)
    design = Design(
        specification=specification,
        factors=(),
        variables=(),
        terms=(),
        parameter_names=(),
        roles=statistics.roles,
    )
    numeric = [
        component for name, component in components.items() if name not in statistics.factors
    ]
    if frozen:
        _check_frozen_kinds(model.list_components(), statistics, frozen)
    by_name = {factor.name: factor for factor in fixed_factors}
    observed = tuple(
        create_observed_factor(components[name], summary)
        for name, summary in statistics.factors.items()
        if name not in by_name
    )
    for factor in observed:
        component, summary = components[factor.name], statistics.factors[factor.name]
        check_reference(factor, component, summary, frozen)
        if frozen is None:
            check_declared_order(factor, component, summary, design.roles)
    truncated_names = {name for name, item in statistics.factors.items() if item.is_truncated}
    factors, merged_levels = yield from choose_levels(
        replace(design, factors=observed),
        components,
        frozen,
        follows_data,
        pending_periods,
        run,
        truncated_names,
    )
    for factor in factors:
        component, summary = components[factor.name], statistics.factors[factor.name]
        factor = add_graph_levels(factor, component, specification, follows_data)
        by_name[factor.name] = order_monotonic_levels(factor, component, summary, frozen)
    factors = tuple(by_name[name] for name in statistics.factors)
    design, bases = yield from fit_bases(design, numeric, statistics, frozen)
    for basis in bases.values():
        statistics.numbers.update(basis.summaries)
    for component in (x for term in model.terms for x in term.components if x.smooth):
        if frozen is None:
            design = yield from center_surface(component, design)
        if frozen is None and marks_outliers:
            design = yield from mark_saturated_outliers(component, design)
        bases[component.name] = create_smooth_basis(component, design, statistics)
        statistics.numbers.update(bases[component.name].summaries)
    if frozen and follows_data:
        _keep_shifts(statistics, frozen)
    return BoundOperands(replace(design, factors=factors), bases, statistics, merged_levels)


def create_validation_request(
    specification: ModelSpecification, frozen: Design
) -> Steps[SegmentLevelsRequest]:
    """Return the request with which `bind_design` validates the rows."""
    model = parse_model(specification)
    roles, queries = _list_inputs(model, frozen)
    return (yield from create_levels_request(specification, roles, queries))[0]


def recreate_validation_request(design: Design) -> SegmentLevelsRequest:
    """Do the same without an exchange, for a design that `bind_design` has just returned."""
    model = parse_model(design.specification)
    inputs = _list_inputs(model, design)
    return create_typed_request(design.specification, *inputs)


def _list_inputs(model: ParsedModel, frozen: Design | None) -> tuple[Roles, list[InputQuery]]:
    queries = _list_queries(model.list_components())
    queries += [  # to refuse a removed column that does not exist
        InputQuery(Input(f"-{name}", Expression("isnull", (create_column(name),))), "number")
        for name in model.removed_columns
    ]
    queries += [
        InputQuery(Input(name, create_column(name)), "magnitude") for name in list_unit_names(model)
    ]
    roles = model.roles
    if frozen and frozen.roles.has_frozen_offset:
        roles = replace(roles, offset=frozen.roles.offset, has_frozen_offset=True)
    return copy_column_types(roles, frozen.roles) if frozen else roles, queries


def code_operands(
    terms: Sequence[FormulaTerm],
    operands: BoundOperands,
    allows_overlap: bool = False,
    wide_names: Container[str] = (),
) -> tuple[list[CodedTerm], list[str], list[VariablePlan | None]]:
    """Return the coded terms, the parameter names, and the variable of each coded term."""
    bases, factors = operands.bases, operands.design.factors
    columns = {name: basis.columns for name, basis in bases.items()}
    coded_terms, names = code_terms(terms, factors, *_list_basis_columns(operands), wide_names)
    plans = plan_variables(coded_terms, columns, operands.statistics.numbers, allows_overlap)
    return coded_terms, names, plans


def count_operand_columns(terms: Sequence[FormulaTerm], operands: BoundOperands) -> Counter[str]:
    """Return the number of parameters of each of `terms`, by its name."""
    return count_columns(terms, operands.design.factors, *_list_basis_columns(operands))


def _list_basis_columns(operands: BoundOperands) -> tuple[dict[str, list[str]], set[str]]:
    """Return the column names of each numeric operand, and the operands that span a constant."""
    bases = operands.bases
    names = {name: [item.name for item in basis.columns] for name, basis in bases.items()}
    return names, {name for name, basis in bases.items() if basis.spans_constant}


def rebind_design(
    design: Design,
    where: str | None,
    extra_factors: Sequence[str] = (),
    *,
    scores_rows: bool = True,
    open_indices: Container[int] = (),
) -> Steps[BoundDesign]:
    """Validate the rows that `where` selects for a fitted design, whose parameters stay the same.

    `where` replaces the design's own. Each of `extra_factors`, a column's name or an expression,
    is appended to `design.factors` without a term; its null rows have the label "(null)".
    With `scores_rows`, a later period becomes a level with the parameters of the latest one. Such a
    design can be scored, but not fitted. The factors of `open_indices` score any other unknown
    label at the average level.
    """
    extras = [parse_factor(text, design.specification) for text in extra_factors]
    inputs = [Input(factor.name, factor.expression) for factor in design.factors]
    queries = [
        InputQuery(
            item,
            "factor",
            factor.missing_label is not None,
            has_fallback=has_declared_fallback(factor)
            or (index in open_indices and not factor.periods),
        )
        for index, (item, factor) in enumerate(zip(inputs, design.factors, strict=True))
    ]
    queries += [InputQuery(Input(item.name, item.expression), "factor", True) for item in extras]
    queries += [
        InputQuery(Input(item.name, item.expression), "number") for item in design.variables
    ]
    specification = replace(design.specification, where=where)
    statistics = yield from summarize_inputs(
        specification, replace(design.roles, where=parse_where(where, specification)), queries
    )
    for index, factor in enumerate(design.factors):
        component = Component(
            name=factor.name, expression=factor.expression, missing_label=factor.missing_label
        )
        observed = create_observed_factor(component, statistics.factors[factor.name])
        observed = match_saved_forms(observed, factor)
        check_label_types(observed, factor.levels)
        if scores_rows:
            design = add_later_periods(design, index, observed.levels)
        elif factor.fallback_index is None and (
            later := map_later_periods(factor, observed.levels)
        ):
            message = (
                f"{factor.name} has the later period {abbreviate_names(map(repr, later))}, for"
                " which the fit has no coefficient. Refit on these rows, and test that result."
            )
            raise RefusalError("invalid_value", message, [factor.name])
        is_known = set(observed.levels) <= set(design.factors[index].levels)
        if index in open_indices and (statistics.factors[factor.name].is_truncated or not is_known):
            known = set(design.factors[index].levels)
            check_unseen_periods(factor, [key for key in observed.levels if key not in known])
            design = add_average_level(design, index)
        if design.factors[index].fallback_index is None:
            rows = replace(design, specification=specification, roles=statistics.roles)
            yield from check_known_labels(rows, observed, design.factors[index].levels, factor)
    variables = tuple(
        replace(
            item,
            minimum=statistics.numbers[item.expression].minimum,
            maximum=statistics.numbers[item.expression].maximum,
        )
        for item in design.variables
    )
    factors = (*design.factors, *(_create_extra_factor(item, statistics) for item in extras))
    design = replace(
        design,
        specification=specification,
        roles=statistics.roles,
        factors=factors,
        variables=variables,
    )
    return _create_bound_design(design, statistics, [])


def _create_bound_design(
    design: Design, statistics: ColumnStatistics, merged_levels: list[MergedLevel]
) -> BoundDesign:
    row_counts = (statistics.selected_row_count, statistics.excluded_row_count)
    return BoundDesign(design, *row_counts, statistics.totals, merged_levels)


def _create_extra_factor(component: Component, statistics: ColumnStatistics) -> Factor:
    missing_label = "(null)" if component.missing_label is None else component.missing_label
    labelled = Component(
        name=component.name, expression=component.expression, missing_label=missing_label
    )
    observed = create_observed_factor(labelled, statistics.factors[component.name])
    return merge_label_forms(observed, labelled)


def _list_queries(components: Sequence[Component]) -> list[InputQuery]:
    """Return a query for each operand, and for the numbers inside it."""
    queries = []
    for component in components:
        item = Input(component.name, component.expression)
        if component.kind == "factor":
            allows_nulls, has_fallback = (
                component.missing_label is not None,
                component.fallback is not None,
            )
            queries.append(InputQuery(item, "factor", allows_nulls, has_fallback=has_fallback))
        else:
            queries.append(
                InputQuery(item, "inferred" if component.kind == "inferred" else "number")
            )
    numeric = [query.input for query in queries if query.kind != "factor"]
    covered = {item.expression for item in numeric}
    for item in numeric:
        for base in _list_operands(item.expression):
            if base not in covered:
                covered.add(base)
                queries.append(InputQuery(Input(item.name, base), "number"))
    return queries


def _list_operands(expression: Expression) -> list[Expression]:
    """Return the bases of the product `expression`, and the arguments of their functions."""
    operands = []
    for base in factorize_expression(expression)[1]:
        argument = find_innermost_argument(base, _UNBOUNDED_OPERATORS)
        inner = [] if argument == base else _list_operands(argument)
        # Each is validated, and a computed one, such as exp(x), may exceed the largest magnitude.
        operands += [base, *(x for x in inner if x.operator in ("column", "minimum", "maximum"))]
    return operands


def _check_offset_values(
    specification: ModelSpecification, roles: Roles, run: ExchangeRunner
) -> Steps[None]:
    """Refuse an offset whose values equal log(exposure), within `_OFFSET_ROUNDING`."""
    if roles.exposure is None or roles.offset is None:
        return
    logarithm = Expression("log", (roles.exposure.expression,))
    difference = Expression("subtract", (roles.offset.expression, logarithm))
    expressions = [logarithm, difference]
    queries = [InputQuery(Input(roles.offset.name, item), "number") for item in expressions]
    selection = create_selection_roles(roles)
    numbers = (
        yield from summarize_inputs(specification, selection, queries, "ranges", run)
    ).numbers
    size, error = (max(-numbers[x].minimum, numbers[x].maximum) for x in expressions)
    if error < _OFFSET_ROUNDING * size:
        raise create_repeated_exposure_refusal(roles.exposure, roles.offset)


def _keep_shifts(statistics: ColumnStatistics, frozen: Design) -> None:
    """Reuse each `Power.shift` of `frozen`, so that stored sums keep their keys.

    A shift that is far from the present values would make the powers ill-conditioned.
    """
    for power in (power for variable in frozen.variables for power in variable.powers):
        summary = statistics.numbers.get(power.expression) if power.shift else None
        if summary and abs(power.shift - summary.mean) <= _MAXIMUM_SHIFT * summary.deviation:
            statistics.numbers[power.expression] = dataclasses.replace(summary, mean=power.shift)


def _check_frozen_kinds(
    components: Sequence[Component], statistics: ColumnStatistics, frozen: Design
) -> None:
    """Refuse data that turns a numeric operand of `frozen` into a factor, or the reverse."""
    factor_names = {factor.name for factor in frozen.factors}
    earlier = parse_model(frozen.specification).list_components()
    for component in components:
        name = component.name
        is_factor, was_factor = name in statistics.factors, name in factor_names
        if is_factor != was_factor and (was_factor or component in earlier):
            old, new = ("numbers", "text") if is_factor else ("text", "numbers")
            message = (
                f"{name} had {old} in the earlier fit and has {new} now, which would change its"
                " term. Rewrite the files with the earlier type, or fit without the earlier design."
            )
            raise RefusalError("invalid_value", message, [name])


def _add_terms(
    design: Design,
    coded_terms: Sequence[CodedTerm],
    plans: Sequence[VariablePlan | None],
    operands: BoundOperands,
    run: ExchangeRunner,
) -> Steps[Design]:
    if not coded_terms:
        raise RefusalError("invalid_model", "The model has no parameters. Add an intercept.")
    is_penalized = design.specification.alpha or any(t.source.credibility for t in coded_terms)
    common_plans = [None if is_penalized or not plan else plan.common for plan in plans]
    distinct_plans = dict.fromkeys(filter(None, (*plans, *common_plans)))
    indices = {plan: index for index, plan in enumerate(distinct_plans)}
    numbers = operands.statistics.numbers
    if queries := [
        InputQuery(plan.input, "number") for plan in indices if plan.input.expression not in numbers
    ]:
        roles = create_selection_roles(design.roles)
        numbers = (
            numbers
            | (
                yield from summarize_inputs(design.specification, roles, queries, "ranges", run)
            ).numbers
        )
    terms = []
    for coded, plan, common in zip(coded_terms, plans, common_plans, strict=True):
        first, *others = coded.parameter_indices
        term = Term(
            name=coded.name,
            factor_indices=coded.factor_indices,
            variable_index=None if plan is None else indices[plan],
            parameter_indices=(-1 if common else first, *others),
            credibility=coded.source.credibility,
            smoothing=_find_smoothing(coded, operands.bases),
            fusion=next((component.fusion for component in coded.source.components), None),
            bounds=next((component.bounds for component in coded.source.components), None),
            direction=next((component.direction for component in coded.source.components), 0),
        )
        terms.append(term)
        if common:
            term = replace(term, factor_indices=(), parameter_indices=(first,), replaces_cell=True)
            terms.append(replace(term, variable_index=indices[common]))
    variables = [plan.create_variable(numbers) for plan in indices]
    variables += list_spline_arguments(design, operands.statistics)
    return replace(design, variables=tuple(variables), terms=tuple(terms))


def _find_smoothing(term: CodedTerm, bases: Mapping[str, Basis]) -> Smoothing | None:
    for name, index in term.numeric_columns:
        if smoothings := bases[name].smoothings:
            return smoothings[index]
    return None
