"""The columns of terms that a fit lacks: those that the user lists, or all pairs of its terms."""

import dataclasses
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.expressions.syntax import refuse_text
from fewround.limits import MAXIMUM_PARAMETER_COUNT
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import (
    Design,
    Factor,
    Input,
    Roles,
    Term,
    Variable,
    create_unscaled_variable,
)
from fewround.model.formula.combinations import PENALTIES
from fewround.model.formula.consistency import check_response_is_not_predictor
from fewround.model.formula.parser import Component, FormulaTerm, ParsedModel, parse_model
from fewround.programs.binding.binding import (
    BoundOperands,
    bind_operands,
    code_operands,
    count_operand_columns,
)
from fewround.programs.binding.variables import VariablePlan
from fewround.protocol.exchange import Steps
from fewround.protocol.specification import ModelSpecification

MAXIMUM_CANDIDATE_COUNT = 200
MAXIMUM_PAIR_COUNT = 1000
_SMOOTH_INNER_KNOT_COUNT = 2  # of the spline that stands for a smooth term in an interaction


@dataclass(frozen=True, slots=True)
class _Columns:
    """A `Term` with its own inputs, and parameter indices that count within its candidate."""

    factors: tuple[Factor, ...]
    variable: Variable | None
    parameter_indices: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Candidate:
    name: str
    columns: list[_Columns]
    parameter_count: int
    roles: Roles  # with the reading of its columns
    main_effects: tuple[str, ...] = ()  # terms of the model that its test takes as unpenalized


def bind_candidates(design: Design, texts: Sequence[str]) -> Steps[list[Candidate]]:
    """Return the columns that each text adds to the formula. They share the binding's passes."""
    if len(texts) > MAXIMUM_CANDIDATE_COUNT:
        message = f"`add` has {len(texts)} terms, and the limit is {MAXIMUM_CANDIDATE_COUNT}."
        raise RefusalError("limit_exceeded", message, ["add"])
    if not texts:
        return []
    model = parse_model(design.specification)
    additions = {text: _parse_addition(design.specification, model, text) for text in texts}
    operands = yield from _bind_terms(design, model, [*itertools.chain(*additions.values())])
    return [_code_candidate(text, model.terms, item, operands) for text, item in additions.items()]


def bind_interactions(design: Design) -> Steps[tuple[list[Candidate], list[str]]]:
    """Return the interaction of each two main effects, and the names of too large ones."""
    model = parse_model(design.specification)
    pairs = _list_pairs(model)
    if not 0 < len(pairs) <= MAXIMUM_PAIR_COUNT:
        message = (
            f"The model has {len(pairs):,} pairs of terms without an interaction, and a screen"
            f" takes 1 to {MAXIMUM_PAIR_COUNT:,}. Name the terms to test with `add`."
        )
        raise RefusalError(
            "limit_exceeded" if pairs else "invalid_model", message, ["interactions"]
        )
    plain = {term: _remove_penalty(term.components[0]) for pair in pairs for term in pair}
    splines = [FormulaTerm(x.name, (x,)) for term, x in plain.items() if x.name != term.name]
    operands = yield from _bind_terms(design, model, splines)
    intercept, candidates, names = [term for term in model.terms if not term.components], [], []
    for first, second in pairs:
        term = FormulaTerm(f"{first.name}:{second.name}", (plain[first], plain[second]))
        terms = [*intercept, *(FormulaTerm(item.name, (item,)) for item in term.components)]
        counts = count_operand_columns([*terms, term], operands)
        if max(len(design.parameter_names) + counts[term.name], counts.total()) > (
            MAXIMUM_PARAMETER_COUNT
        ):
            names.append(term.name)
            continue
        candidate = _code_candidate(term.name, terms, [term], operands)
        candidates.append(dataclasses.replace(candidate, main_effects=(first.name, second.name)))
    if not candidates:
        message = (
            f"With any interaction, the model has more than {MAXIMUM_PARAMETER_COUNT} parameters."
            " Combine levels with group() or cut(), and test those terms with `add`."
        )
        raise RefusalError("limit_exceeded", message, names)
    return candidates, names


def _list_pairs(model: ParsedModel) -> list[tuple[FormulaTerm, FormulaTerm]]:
    """Return the pairs of main effects that share no column, and that no term combines."""
    columns, effects = {}, []
    for term in model.terms:
        margins = [margin for item in term.components for margin in item.list_margins()]
        columns[term] = set(list_columns(*(margin.expression for margin in margins)))
        effects += [term] if len(margins) == 1 and columns[term] else []
    return [
        (first, second)
        for first, second in itertools.combinations(effects, 2)
        if columns[first].isdisjoint(columns[second])
        and not any(columns[first] | columns[second] <= names for names in columns.values())
    ]


def _remove_penalty(component: Component) -> Component:
    """Return the operand that stands for `component` in an interaction."""
    if component.smooth is None:
        return dataclasses.replace(
            component, credibility=None, direction=0, fusion=None, bounds=None
        )
    (margin,) = component.list_margins()
    assert margin.spline is not None
    options = replace(
        margin.spline,
        quantile_count=min(margin.spline.quantile_count, _SMOOTH_INNER_KNOT_COUNT),
        spans_constant=True,
        is_centered=False,
        smooth_basis=None,
    )
    return dataclasses.replace(margin, name=f"cr({component.name})", spline=options)


def _bind_terms(
    design: Design, model: ParsedModel, added: Sequence[FormulaTerm]
) -> Steps[BoundOperands]:
    union = ParsedModel(model.roles, (*model.terms, *added), (), model.features)
    return (
        yield from bind_operands(design.specification, union, design, fixed_factors=design.factors)
    )


def _parse_addition(
    specification: ModelSpecification, model: ParsedModel, text: str
) -> list[FormulaTerm]:
    if not text.strip() or text.lstrip().startswith(("-", "~")):
        raise refuse_text(text, "an added term is written as on the right of ~, such as C(a):b")
    formula = f"`(response)` ~ 0 + {text}"
    addition = parse_model(specification.create_in_scope(formula, terms=specification.terms))
    if addition.features & PENALTIES:
        raise refuse_text(text, "an added term has no penalty or constraint; test its plain form")
    if addition.roles.offset or addition.removed_columns:
        raise refuse_text(text, "an added term has no offset() and removes no term")
    assert model.roles.response is not None
    inputs = (Input(item.name, item.expression) for item in addition.list_components())
    check_response_is_not_predictor(model.roles.response, inputs)
    known = {frozenset(term.components) for term in model.terms}
    return [term for term in addition.terms if frozenset(term.components) not in known]


def _code_candidate(
    name: str, terms: Sequence[FormulaTerm], added: Sequence[FormulaTerm], operands: BoundOperands
) -> Candidate:
    coded_terms, names, plans = code_operands((*terms, *added), operands, allows_overlap=True)
    added_names = {term.name for term in added}
    pairs = [pair for pair in zip(coded_terms, plans, strict=True) if pair[0].name in added_names]
    indices = [index for term, _ in pairs for index in term.parameter_indices if index >= 0]
    first = len(names) - len(indices)
    columns = [
        _Columns(
            tuple(operands.design.factors[index] for index in term.factor_indices),
            _create_variable(plan, operands) if plan else None,
            tuple(max(index - first, -1) for index in term.parameter_indices),
        )
        for term, plan in pairs
    ]
    return Candidate(name, columns, len(indices), operands.design.roles)


def _create_variable(plan: VariablePlan, operands: BoundOperands) -> Variable:
    """A score test needs no range, so a product of columns gets no pass to find it."""
    item, numbers = plan.input, operands.statistics.numbers
    if item.expression in numbers:
        return plan.create_variable(numbers)
    # Any centre gives the same span. One near the mean keeps the digits of the product's variation.
    means = ((numbers[x.expression].mean if x.expression in numbers else 0.0) for x in plan.powers)
    factors = ((mean - x.shift) ** x.exponent for mean, x in zip(means, plan.powers, strict=True))
    center = plan.multiplier * math.prod(factors) if plan.is_centered else 0.0
    return replace(create_unscaled_variable(item), center=center)


def extend_design(design: Design, candidates: Sequence[Candidate]) -> Design:
    """Append the candidates' columns, which may repeat each other."""
    factors, variables = list(design.factors), list(design.variables)
    terms, size = list(design.terms), len(design.parameter_names)
    roles = design.roles
    for candidate in candidates:
        roles = add_column_types(roles, dict(candidate.roles.column_types))
        for columns in candidate.columns:
            factors += [factor for factor in columns.factors if factor not in factors]
            variables += [x for x in [columns.variable] if x and x not in variables]
            term = Term(
                name=candidate.name,
                factor_indices=tuple(map(factors.index, columns.factors)),
                variable_index=variables.index(columns.variable) if columns.variable else None,
                parameter_indices=tuple(i + size * (i >= 0) for i in columns.parameter_indices),
            )
            terms.append(term)
        size += candidate.parameter_count
    names = design.parameter_names + ("",) * (size - len(design.parameter_names))
    return replace(
        design,
        factors=tuple(factors),
        variables=tuple(variables),
        terms=tuple(terms),
        parameter_names=names,
        roles=roles,
    )
