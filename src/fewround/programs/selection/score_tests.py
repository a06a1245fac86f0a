"""Score tests of terms that a fit lacks, from rounds of the model with many of them at zero."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.syntax import refuse_text
from fewround.model.design.design import Design, Factor, Input, Term, Variable
from fewround.model.formula.combinations import Feature, check_combination
from fewround.model.formula.consistency import check_response_is_not_predictor
from fewround.model.formula.parser import FormulaTerm, ParsedModel, parse_model
from fewround.model.matrices import Decomposition
from fewround.passes.newton.sums import Query
from fewround.programs.binding.binding import BoundOperands, bind_operands, code_operands
from fewround.programs.binding.variables import VariablePlan
from fewround.programs.selection.submodels import run_queries
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps
from fewround.protocol.specification import ModelSpecification

MAXIMUM_CANDIDATE_COUNT = 200
# A pass costs about the square of its terms, so it adds at least these and about as many as the
# model has.
_PASS_TERM_COUNT = 20
_PASS_PARAMETER_COUNT = 300
# A combination of a candidate's columns is aliased if the model leaves less of its square.
_ALIASED_SHARE = 1e-9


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


@dataclass(slots=True)
class Scores:
    # Each candidate's name, the decrease of the deviance that it predicts, and its rank.
    tests: list[tuple[str, float, int]] = field(default_factory=list)
    own_decrease: float = 0.0  # that of the model's own terms, which is zero at its estimate
    pearson: float = 0.0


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
    operands = yield from bind_operands(design.specification, union, design)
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
    coded_terms, names, plans = code_operands((*terms, *added), operands)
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
    return Candidate(name, columns, len(indices))


def _create_variable(plan: VariablePlan, operands: BoundOperands) -> Variable:
    """A score test needs no range, so a product of columns gets no pass to find it."""
    item, numbers = plan.input, operands.statistics.numbers
    if item.expression in numbers:
        return plan.create_variable(numbers)
    limits = dict.fromkeys(("minimum", "maximum", "center"), 0.0)
    return Variable(name=item.name, scale=1.0, expression=item.expression, powers=(), **limits)


def compute_scores(
    design: Design, estimate: FloatArray, candidates: Sequence[Candidate]
) -> Steps[Scores]:
    """Return Rao's statistics at unit dispersion, with the expected information, as R's `add1`."""
    scores, size = Scores(), len(estimate)
    for group in _group_candidates(design, candidates):
        extended = _extend_design(design, group)
        point = np.pad(estimate, (0, len(extended.parameter_names) - size))
        (sums,) = (yield from run_queries("scores", extended, [Query(point)])).list_sums()
        if sums is None:
            message = "The sums of an added term overflow. Cap its columns with clip()."
            raise RefusalError("invalid_value", message, [item.name for item in group])
        information = sums.expected_hessian
        root = Decomposition(information[:size, :size]).inverse_root
        own_score, start = sums.gradient[:size] @ root, size
        scores.own_decrease, scores.pearson = float(own_score @ own_score), sums.pearson
        for candidate in group:
            part = slice(start, start := start + candidate.parameter_count)
            overlap, own = information[part, :size] @ root, information[part, part]
            score = sums.gradient[part] - overlap @ own_score
            scales = np.sqrt(np.where(own.diagonal() > 0, own.diagonal(), 1.0))
            values, vectors = np.linalg.eigh((own - overlap @ overlap.T) / np.outer(scales, scales))
            is_kept = values > _ALIASED_SHARE
            decrease = np.sum(((score / scales) @ vectors[:, is_kept]) ** 2 / values[is_kept])
            scores.tests.append((candidate.name, float(decrease), int(is_kept.sum())))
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
    for candidate in candidates:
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
    )
