"""Score tests of terms that a fit lacks, from rounds of the model with many of them at zero."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.syntax import refuse_text
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Design, Factor, Input, Roles, Term, Variable
from fewround.model.formula.combinations import Feature, check_combination
from fewround.model.formula.consistency import check_response_is_not_predictor
from fewround.model.formula.parser import FormulaTerm, ParsedModel, parse_model
from fewround.model.matrices import Decomposition, compute_column_norms
from fewround.passes.newton.sums import Query
from fewround.programs.binding.binding import BoundOperands, bind_operands, code_operands
from fewround.programs.binding.variables import VariablePlan
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.newton.rounding import bound_relative_error
from fewround.programs.selection.submodels import run_queries
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps
from fewround.protocol.specification import ModelSpecification

MAXIMUM_CANDIDATE_COUNT = 200
# A pass costs about the square of its terms, so it adds at least these and about as many as the
# model has.
_PASS_TERM_COUNT = 20
_PASS_PARAMETER_COUNT = 300
# A combination of a candidate's columns is aliased if the model leaves of its square no more than
# the bound on its rounding error, and is tested from this multiple of that bound on.
_SIGNIFICANT_ERROR_RATIO = 50.0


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


@dataclass(slots=True)
class Scores:
    # Each candidate's name, the decrease of the deviance that it predicts, and its rank.
    tests: list[tuple[str, float, int]] = field(default_factory=list)
    own_decrease: float = 0.0  # that of the model's own terms, which is zero at its estimate
    pearson: float = 0.0
    unresolved_names: list[str] = field(default_factory=list)  # neither aliased nor measurable


def bind_candidates(design: Design, texts: Sequence[str]) -> Steps[list[Candidate]]:
    """Return the columns that each text adds to the formula. They share the binding's passes."""
    if len(texts) > MAXIMUM_CANDIDATE_COUNT:
        message = f"`add` has {len(texts)} terms, and the limit is {MAXIMUM_CANDIDATE_COUNT}."
        raise RefusalError("limit_exceeded", message, ["add"])
    if not texts:
        return []
    model = parse_model(design.specification)
    additions = {text: _parse_addition(design.specification, model, text) for text in texts}
    terms = (*model.terms, *(term for item in additions.values() for term in item))
    union = ParsedModel(model.roles, terms, (), model.features)
    operands = yield from bind_operands(
        design.specification, union, design, fixed_factors=design.factors
    )
    return [_code_candidate(text, model.terms, item, operands) for text, item in additions.items()]


def _parse_addition(
    specification: ModelSpecification, model: ParsedModel, text: str
) -> list[FormulaTerm]:
    if not text.strip() or text.lstrip().startswith(("-", "~")):
        raise refuse_text(text, "an added term is written as on the right of ~, such as C(a):b")
    formula = f"`(response)` ~ 0 + {text}"
    addition = parse_model(ModelSpecification(formula=formula, terms=specification.terms))
    check_combination(addition.features | Feature.TERMS_COMMAND)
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
    return Variable(
        name=item.name,
        minimum=0.0,
        maximum=0.0,
        center=center,
        scale=1.0,
        expression=item.expression,
    )


def compute_scores(
    objective: Objective, estimate: FloatArray, candidates: Sequence[Candidate]
) -> Steps[Scores]:
    """Return Rao's statistics at unit dispersion, with the expected information, as R's `add1`."""
    scores, design = Scores(), objective.design
    for group in _group_candidates(design, candidates):
        extended = _extend_design(design, group)
        point = np.pad(estimate, (0, len(extended.parameter_names) - len(estimate)))
        for is_precise in (False, True):  # only precise sums can show that a column is aliased
            query = Query(point, is_precise=is_precise)
            (sums,) = (yield from run_queries("scores", extended, [query])).list_sums()
            if sums is None:
                message = "The sums of an added term overflow. Cap its columns with clip()."
                raise RefusalError("invalid_value", message, [item.name for item in group])
            part = _test_candidates(objective, sums, group)
            column_count = np.count_nonzero(sums.expected_hessian.diagonal()[len(estimate) :])
            if sum(rank for *_, rank in part.tests) == column_count:
                break
        if names := part.unresolved_names:
            message = (
                f"The model nearly spans a column of {abbreviate_names(names)}, so rounding would"
                " decide its test. Use poly() for powers, or centre numbers, as in I(year - 2020)."
            )
            raise RefusalError("ill_conditioned", message, names)
        scores = Scores(scores.tests + part.tests, part.own_decrease, part.pearson)
    return scores


def _test_candidates(objective: Objective, sums: RoundSums, group: Sequence[Candidate]) -> Scores:
    information, size = sums.expected_hessian, len(objective.design.parameter_names)
    root = Decomposition(information[:size, :size]).inverse_root
    norms, error = compute_column_norms(information), bound_relative_error(objective, sums)
    own_score, start = sums.gradient[:size] @ root, size
    scores = Scores([], float(own_score @ own_score), sums.pearson)
    for candidate in group:
        part = slice(start, start := start + candidate.parameter_count)
        overlap, own = information[part, :size] @ root, information[part, part]
        scales = np.where(norms[part] > 0, norms[part], 1.0)
        values, vectors = np.linalg.eigh((own - overlap @ overlap.T) / np.outer(scales, scales))
        directions = vectors / scales[:, None]
        # Each value is the square of a difference of columns, and these are the norms that cancel.
        sizes = np.abs(vectors).sum(axis=0) + norms[:size] @ np.abs(root @ (overlap.T @ directions))
        ratios = values / (error * sizes**2)
        is_kept = ratios >= _SIGNIFICANT_ERROR_RATIO
        if (ratios[~is_kept] > 1).any():
            scores.unresolved_names.append(candidate.name)
        score = (sums.gradient[part] - overlap @ own_score) @ directions[:, is_kept]
        scores.tests.append((candidate.name, float(np.sum(score**2 / values[is_kept])), len(score)))
    return scores


def _group_candidates(design: Design, candidates: Sequence[Candidate]) -> Iterator[list[Candidate]]:
    term_limit = max(len(design.terms), _PASS_TERM_COUNT)
    parameter_limit = max(len(design.parameter_names), _PASS_PARAMETER_COUNT)
    group: list[Candidate] = []
    for candidate in candidates:
        group.append(candidate)
        is_full = sum(len(item.columns) for item in group) > term_limit
        if len(group) > 1 and (is_full or sum(x.parameter_count for x in group) > parameter_limit):
            yield group[:-1]
            group = [candidate]
    yield group


def _extend_design(design: Design, candidates: Sequence[Candidate]) -> Design:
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
