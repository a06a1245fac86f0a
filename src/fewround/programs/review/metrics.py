"""The program that measures how well a fit predicts a set of rows."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from fewround.expressions.nodes import list_columns
from fewround.model.average_levels import AVERAGE_LEVEL, find_open_factors
from fewround.model.design.design import Design, Input, Variable, create_unscaled_variable
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.upgrade.rewriter import inherit_condition
from fewround.model.families.families import get_family
from fewround.model.formula.parser import parse_where
from fewround.passes.group_totals import GroupTotals, GroupTotalsRequest, Scoring, Severity
from fewround.passes.review.score_ranges import ScoreRangeRequest, ScoreRanges
from fewround.programs.binding.binding import BoundDesign, rebind_design
from fewround.programs.review.groupings import (
    Groupings,
    TablePlan,
    check_by_count,
    choose_all_groupings,
    plan_tables,
)
from fewround.programs.review.metric_groups import (
    compute_auc,
    compute_gini,
    compute_lift,
    describe_cell,
    describe_group,
    describe_histogram,
    merge_bands,
)
from fewround.programs.review.pure_premium import PremiumOptions, PurePremium, multiply_models
from fewround.programs.review.ratio_intervals import RatioIntervals
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Program, Steps, run_exchange
from fewround.protocol.results import (
    EvaluationResult,
    Group,
    GroupTable,
    HoldoutFigures,
    Manifest,
    TwoWayTable,
    create_manifest,
)
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import join_conditions

_UNSEEN_LABEL = "(unseen)"  # of the rows that a factor with credibility scores at its average level


@dataclass(frozen=True, slots=True)
class EvaluatedModel:
    design: Design  # the only one of `sources`, or their product
    estimate: FloatArray  # the working parameters
    where: str | None  # selects the evaluated rows
    sources: list[Design]
    job_id: str = ""
    severity_job_id: str | None = None
    premium: PurePremium | None = None
    dispersion: float | None = None  # of the fit; a pure premium has that of the evaluated rows

    @property
    def link(self) -> str:
        return "log" if self.premium else get_family(self.design.specification).link

    @property
    def cost_variables(self) -> tuple[Variable, ...]:
        """They must be the last variables of the design that `create_scoring` gets."""
        offset = self.premium.severity_offset if self.premium else None
        return (create_unscaled_variable(offset),) if offset else ()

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
    groupings = yield from choose_all_groupings(model.design, model.sources, model.where, by)
    return (yield from _evaluate_rows(model, groupings))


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
        return EvaluatedModel(
            design, estimate, where, [design], fit.job_id, dispersion=fit.dispersion
        )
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
    result = yield from _evaluate_rows(
        EvaluatedModel(design, estimate, where, [design]), Groupings()
    )
    return HoldoutFigures(**{key: getattr(result, key) for key in HoldoutFigures.__struct_fields__})


def _load_working_model(fit: SavedFit) -> tuple[Design, FloatArray]:
    design, coefficients = load_model(fit)
    return design, convert_to_working(design, coefficients)


def _evaluate_rows(model: EvaluatedModel, groupings: Groupings) -> Steps[EvaluationResult]:
    fitted, estimate = model.design, model.estimate
    extra_factors = groupings.list_extra_factors(fitted)
    open_indices = find_open_factors(fitted, model.sources)
    extended = replace(fitted, variables=(*fitted.variables, *model.cost_variables))
    bound = yield from rebind_design(
        extended, model.where, extra_factors, open_indices=open_indices
    )
    design = bound.design
    scored = replace(design, factors=design.factors[: len(fitted.factors)])
    ranges = yield from run_exchange("scores", ScoreRangeRequest(scored, estimate))
    plan = yield from plan_tables(design, groupings)
    request = GroupTotalsRequest(
        plan.design, plan.edges, plan.tables, create_scoring(model, design, ranges)
    )
    sums = yield from run_exchange("evaluation", request)
    return summarize_evaluation(model, bound, plan, ranges, sums)


def summarize_evaluation(
    model: EvaluatedModel,
    bound: BoundDesign,
    plan: TablePlan,
    ranges: ScoreRanges,
    sums: GroupTotals,
) -> EvaluationResult:
    """Return the result from the `sums` of the tables of `plan`."""
    fitted, premium = model.design, model.premium
    overall = describe_group(None, sums.scores.sum(axis=0))
    has_gini = ranges.responses.minimum >= 0 and overall.actual > 0
    gini, gini_error_bound = compute_gini(sums.scores) if has_gini else (None, None)
    auc, auc_error_bound = compute_auc(sums.outcomes)
    intervals, tables = _choose_intervals(model, overall, sums), sums.list_tables()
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
        auc=auc,
        auc_error_bound=auc_error_bound,
        lift=compute_lift(np.hstack([sums.scores, sums.score_extras]), intervals),
        tables=_list_tables(fitted, plan, tables, intervals),
        two_way_tables=list(_iterate_two_way_tables(plan, tables, intervals)) or None,
        severity_job_id=model.severity_job_id,
        amount=premium.amount.name if premium else None,
        claim_count=premium.claim_count if premium else None,
        leak_check=premium.leak_check if premium else None,
        manifest=create_manifest(Manifest, excluded_row_count=bound.excluded_row_count),
    )


def create_scoring(model: EvaluatedModel, design: Design, ranges: ScoreRanges) -> Scoring:
    center, scale = locate_scores(ranges)
    is_binomial = not model.premium and model.design.specification.family == "binomial"
    shift, square = (value / ranges.row_count for value in ranges.log_exposure_totals)
    spread = 2 * math.sqrt(max(square - shift * shift, 0.0))
    severity = None
    if model.premium:
        is_severity = np.arange(len(model.estimate)) >= len(model.sources[0].parameter_names)
        offset_index = len(design.variables) - 1 if model.cost_variables else None
        severity = Severity(model.estimate * is_severity, offset_index)
    has_dispersion = model.dispersion is not None or model.premium is not None
    return Scoring(
        model.estimate,
        center,
        scale,
        severity,
        has_variances=has_dispersion and model.design.specification.family != "poisson",
        outcome_bins=(center + shift, math.hypot(scale, spread)) if is_binomial else None,
    )


def _choose_intervals(
    model: EvaluatedModel, overall: Group, sums: GroupTotals
) -> RatioIntervals | None:
    if model.premium:
        return RatioIntervals(
            "poisson", sums.residual_square_total / (overall.expected or math.inf)
        )
    family = model.design.specification.family
    return None if model.dispersion is None else RatioIntervals(family, model.dispersion)


def locate_scores(ranges: ScoreRanges) -> tuple[float, float]:
    """Return the mean of the scores and twice their standard deviation."""
    mean, mean_square = ranges.total / ranges.row_count, ranges.square_total / ranges.row_count
    spread, variance = ranges.scores.maximum - ranges.scores.minimum, mean_square - mean * mean
    if variance > 1e-12 * mean_square:
        return mean, 2 * math.sqrt(variance)
    return mean, max(spread, 1e-9 * abs(mean)) or 1.0  # `variance` is only rounding error


def _iterate_two_way_tables(
    plan: TablePlan, sums: Sequence[FloatArray], intervals: RatioIntervals | None
) -> Iterator[TwoWayTable]:
    for (name, names, cells), axes in zip(plan.iterate_pairs(sums), plan.pair_axes, strict=True):
        used = [{labels[index] for labels, _ in cells} for index in range(len(axes))]
        yield TwoWayTable(
            name=name,
            axes=names,
            labels=[
                [x for x in axis.labels if x in own] for axis, own in zip(axes, used, strict=True)
            ],
            cells=[describe_cell(labels, totals, intervals) for labels, totals in cells],
        )


def _list_tables(
    fitted: Design, plan: TablePlan, sums: Sequence[FloatArray], intervals: RatioIntervals | None
) -> list[GroupTable]:
    inputs: list[Any] = [*fitted.factors, *fitted.variables]
    model_columns = set(list_columns(*(item.expression for item in inputs)))
    tables, histograms = [], {}
    for index, factor in enumerate(factors := plan.one_way_factors):
        labels = (_UNSEEN_LABEL if level is AVERAGE_LEVEL else level for level in factor.levels)
        pairs = zip(labels, sums[index], strict=True)
        groups = [describe_group(label, totals, intervals) for label, totals in pairs if totals[0]]
        tables.append((factor.name, factor.expression, "levels", groups))
    for item, totals in zip(plan.groupings.bandings, sums[len(factors) :], strict=False):
        groups = merge_bands(totals, item.edges, item.variable.minimum, intervals)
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
