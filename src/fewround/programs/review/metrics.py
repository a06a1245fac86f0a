"""The program that measures how well a fit predicts a set of rows."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import create_column, list_columns, resolve_alternatives
from fewround.model.average_levels import AVERAGE_LEVEL, find_open_factors
from fewround.model.design.design import Design, Input, Variable
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.selection import create_selection_roles
from fewround.model.design.upgrade.rewriter import inherit_condition
from fewround.model.families.families import get_family
from fewround.model.formula.parser import parse_factor, parse_where
from fewround.passes.group_totals import GroupTotals, GroupTotalsRequest, Scoring
from fewround.passes.review.score_ranges import ScoreRangeRequest, ScoreRanges
from fewround.programs.binding.binding import BoundDesign, rebind_design
from fewround.programs.binding.column_statistics import profile_inputs
from fewround.programs.review.metric_groups import (
    choose_edges,
    compute_gini,
    compute_lift,
    describe_group,
    describe_histogram,
    merge_bands,
)
from fewround.programs.review.pure_premium import PremiumOptions, PurePremium, multiply_models
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.exchange import Program, Steps, run_exchange
from fewround.protocol.results import (
    EvaluationResult,
    GroupTable,
    HoldoutFigures,
    Manifest,
    create_manifest,
)
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import join_conditions

MAXIMUM_BY_COUNT = 100
MAXIMUM_UNBANDED_RANGE = 30  # integers within a narrower range are tabulated by value
_UNSEEN_LABEL = "(unseen)"  # of the rows that a factor with credibility scores at its average level


@dataclass(frozen=True, slots=True)
class Banding:
    variable: Variable
    edges: FloatArray
    is_integer: bool


@dataclass(frozen=True, slots=True)
class EvaluatedModel:
    design: Design  # the only one of `sources`, or their product
    estimate: FloatArray  # the working parameters
    where: str | None  # selects the evaluated rows
    sources: list[Design]
    job_id: str = ""
    severity_job_id: str | None = None
    premium: PurePremium | None = None

    @property
    def link(self) -> str:
        return "log" if self.premium else get_family(self.design.specification).link

    @property
    def response(self) -> Input:
        response = self.premium.amount if self.premium else self.design.roles.response
        assert response is not None
        return response


def evaluate_fit(
    fit: SavedFit,
    where: str | None,
    by: Sequence[str],
    holdout: str | None = None,
    premium_options: PremiumOptions | None = None,
) -> Program:
    """Evaluate `fit`, or its product with a severity fit, on the rows of `where` and `holdout`.

    If `where` is None, `fit.model.where` applies, and `holdout` defaults to `fit.model.holdout`.
    """
    check_by_count(by)
    model = yield from load_evaluated_model(fit, where, holdout, premium_options)
    bandings, extra_factors = yield from choose_groupings(model.design, model.where, by)
    return (yield from _evaluate_rows(model, bandings, extra_factors))


def load_evaluated_model(
    fit: SavedFit, where: str | None, holdout: str | None, premium_options: PremiumOptions | None
) -> Steps[EvaluatedModel]:
    """Return the model and the rows that the same arguments of `evaluate_fit` stand for."""
    design, estimate = _load_working_model(fit)
    if where is None:
        model = design.specification
        where, holdout = model.where, model.holdout if holdout is None else holdout
    for condition in (where, holdout):  # each must be valid by itself
        parse_where(condition, design.specification)
    where = join_conditions(*(inherit_condition(text, design) for text in (where, holdout)))
    if premium_options is None:
        return EvaluatedModel(design, estimate, where, [design], fit.job_id)
    severity, severity_estimate = _load_working_model(premium_options.severity)
    premium = yield from multiply_models(fit, design, severity, premium_options, where)
    return EvaluatedModel(
        premium.design,
        np.concatenate([estimate, severity_estimate]),
        where,
        [design, severity],
        fit.job_id,
        premium_options.severity.job_id,
        premium,
    )


def evaluate_holdout(design: Design, estimate: FloatArray) -> Steps[HoldoutFigures | None]:
    """Return the figures of the holdout rows at the working `estimate`, or None without any."""
    model = design.specification
    if model.holdout is None:
        return None
    where = join_conditions(model.where, model.holdout)
    result = yield from _evaluate_rows(EvaluatedModel(design, estimate, where, [design]), [], [])
    return HoldoutFigures(**{key: getattr(result, key) for key in HoldoutFigures.__struct_fields__})


def check_by_count(by: Sequence[str]) -> None:
    if len(by) > MAXIMUM_BY_COUNT:
        message = f"`by` has {len(by)} entries, and the limit is {MAXIMUM_BY_COUNT}."
        raise RefusalError("limit_exceeded", message, ["by"])


def _load_working_model(fit: SavedFit) -> tuple[Design, FloatArray]:
    design, coefficients = load_model(fit)
    return design, convert_to_working(design, coefficients)


def _evaluate_rows(
    model: EvaluatedModel, bandings: Sequence[Banding], extra_factors: Sequence[str]
) -> Steps[EvaluationResult]:
    fitted, estimate = model.design, model.estimate
    open_indices = find_open_factors(fitted, model.sources)
    bound = yield from rebind_design(fitted, model.where, extra_factors, open_indices=open_indices)
    design = bound.design
    scored = replace(design, factors=design.factors[: len(fitted.factors)])
    ranges = yield from run_exchange("scores", ScoreRangeRequest(scored, estimate))
    request = GroupTotalsRequest(
        replace(design, variables=(*design.variables, *(item.variable for item in bandings))),
        tuple(item.edges for item in bandings),
        scoring=Scoring(estimate, *locate_scores(ranges), model.premium is not None),
    )
    sums = yield from run_exchange("evaluation", request)
    return summarize_evaluation(model, bound, bandings, ranges, sums)


def summarize_evaluation(
    model: EvaluatedModel,
    bound: BoundDesign,
    bandings: Sequence[Banding],
    ranges: ScoreRanges,
    sums: GroupTotals,
) -> EvaluationResult:
    """Return the result. `sums` has a table for each factor of `bound`, then for each banding."""
    fitted, premium = model.design, model.premium
    overall = describe_group(None, sums.scores.sum(axis=0))
    has_gini = ranges.responses.minimum >= 0 and overall.actual > 0
    gini, gini_error_bound = compute_gini(sums.scores) if has_gini else (None, None)
    log_likelihood = sums.saturated_log_likelihood - sums.deviance / 2
    return EvaluationResult(
        fit_job_id=model.job_id,
        where=model.where,
        row_count=bound.selected_row_count,
        exposure=overall.exposure,
        actual=overall.actual,
        expected=overall.expected,
        ratio=overall.ratio,
        deviance=None if premium else sums.deviance,
        log_likelihood=None if fitted.specification.shape is None else log_likelihood,
        gini=gini,
        gini_error_bound=gini_error_bound,
        lift=compute_lift(sums.scores),
        tables=_list_tables(fitted, bound.design, bandings, sums),
        severity_job_id=model.severity_job_id,
        amount=premium.amount.name if premium else None,
        claim_count=premium.claim_count if premium else None,
        leak_check=premium.leak_check if premium else None,
        manifest=create_manifest(Manifest, excluded_row_count=bound.excluded_row_count),
    )


def choose_groupings(
    design: Design, where: str | None, by: Sequence[str]
) -> Steps[tuple[list[Banding], list[str]]]:
    """Return the bandings and the extra factors for the numeric columns of `design` and `by`."""
    names = list_columns(*(variable.expression for variable in design.variables))
    inputs = {create_column(name): Input(name, create_column(name)) for name in names}
    known = {
        x.expression for x in design.factors if x.fallback_index is None and x.missing_label is None
    }
    factors = {factor.name: factor.expression for factor in design.factors}
    categorical = []
    for text in dict.fromkeys(by):
        component = parse_factor(text, design.specification)
        if component.expression in known or component.name in names:
            continue
        if component.name in factors:
            terms = design.specification.terms
            is_same = factors[component.name] == component.expression
            if not terms or (is_same and component.name not in terms):
                continue
            text = f"I({text})"  # a named term has the name of this column
        if text.replace(" ", "").startswith("C("):
            categorical.append(text)
        else:
            inputs[component.expression] = Input(text, component.expression)
    roles = replace(
        create_selection_roles(design.roles), where=parse_where(where, design.specification)
    )
    if not inputs:
        return [], categorical
    profile = yield from profile_inputs(roles, list(inputs.values()))
    bandings, column_names = [], set(map(str, profile.present_columns))
    for item, summary in zip(inputs.values(), profile.summaries, strict=True):
        kinds, extremes = summary.kinds, summary.extremes or Range(0.0, 0.0)  # no finite value
        if not kinds or not kinds <= {"integer", "float"}:
            is_listed = item.name in by or item.name not in names or kinds == {"boolean"}
            categorical += [item.name] if is_listed and item.expression not in known else []
            continue
        minimum, maximum = extremes.minimum, extremes.maximum
        if kinds == {"integer"} and maximum - minimum < MAXIMUM_UNBANDED_RANGE:
            categorical += [] if item.expression in known else [item.name]
            continue
        variable = Variable(
            name=item.name,
            minimum=minimum,
            maximum=maximum,
            center=0.0,
            scale=1.0,
            expression=resolve_alternatives(item.expression, column_names),
        )
        is_integer = kinds == {"integer"}
        bandings.append(Banding(variable, choose_edges(minimum, maximum, is_integer), is_integer))
    return bandings, [f"I({text})" if text in factors else text for text in categorical]


def locate_scores(ranges: ScoreRanges) -> tuple[float, float]:
    """Return the mean of the scores and twice their standard deviation."""
    mean, mean_square = ranges.total / ranges.row_count, ranges.square_total / ranges.row_count
    spread, variance = ranges.scores.maximum - ranges.scores.minimum, mean_square - mean * mean
    if variance > 1e-12 * mean_square:
        return mean, 2 * math.sqrt(variance)
    return mean, max(spread, 1e-9 * abs(mean)) or 1.0  # `variance` is only rounding error


def _list_tables(
    fitted: Design, design: Design, bandings: Sequence[Banding], sums: GroupTotals
) -> list[GroupTable]:
    inputs: list[Any] = [*fitted.factors, *fitted.variables]
    model_columns = set(list_columns(*(item.expression for item in inputs)))
    tables, histograms = [], {}
    for index, factor in enumerate(design.factors):
        labels = (_UNSEEN_LABEL if level is AVERAGE_LEVEL else level for level in factor.levels)
        pairs = zip(labels, sums.tables[index], strict=True)
        groups = [describe_group(label, totals) for label, totals in pairs if totals[0]]
        tables.append((factor.name, factor.expression, "levels", groups))
    for item, totals in zip(bandings, sums.tables[len(design.factors) :], strict=True):
        groups = merge_bands(totals, item.edges, item.variable.minimum)
        tables.append((item.variable.name, item.variable.expression, "bands", groups))
        if item.variable.name in model_columns:
            bins = (totals, item.edges, item.variable.minimum, item.is_integer)
            histograms[item.variable.name] = describe_histogram(*bins)
    return [
        GroupTable(
            name=name,
            kind=kind,
            is_in_model=model_columns.issuperset(list_columns(expression)),
            groups=groups,
            histogram=histograms.get(name),
        )
        for name, expression, kind, groups in tables
    ]
