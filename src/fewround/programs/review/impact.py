"""The program of an impact analysis: an evaluation that also compares each row with a baseline."""

import dataclasses
import math
import shlex
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.model.average_levels import find_open_factors
from fewround.model.design.design import Design
from fewround.model.formula.parser import parse_factor
from fewround.passes.histograms import TOTAL_NAMES
from fewround.passes.review.impact import (
    ImpactRangeRequest,
    ImpactRanges,
    ImpactRequest,
    ImpactTotals,
)
from fewround.passes.review.impact_loops import CAP_SIDES
from fewround.programs.binding.binding import rebind_design
from fewround.programs.review.baselines import (
    BoundBaseline,
    bind_column_baseline,
    bind_fit_baseline,
)
from fewround.programs.review.change_histograms import (
    compute_double_lift,
    compute_quantiles,
    create_ratio_histogram,
    describe_cap,
    describe_impact_group,
    list_change_bands,
)
from fewround.programs.review.groupings import (
    TablePlan,
    check_by_count,
    choose_all_groupings,
    plan_tables,
)
from fewround.programs.review.merged_designs import split_terms
from fewround.programs.review.metric_groups import BAND_COUNT, compute_gini, merge_bins
from fewround.programs.review.metrics import (
    EvaluatedModel,
    create_scoring,
    load_evaluated_model,
    locate_scores,
    summarize_evaluation,
)
from fewround.programs.review.pure_premium import PremiumOptions
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Program, Steps, run_exchange
from fewround.protocol.impact import BaselineUnit, Impact, SegmentTable
from fewround.protocol.results import EvaluationResult, GroupTable
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import join_conditions

# Of the logarithms of ratios. Differences that are only rounding errors then share a bin.
_MINIMUM_BIN_SCALE = 1e-6


@dataclass(frozen=True, slots=True)
class ImpactOptions:
    """The fields of `EvaluationSubmission` about the baseline."""

    baseline: SavedFit | str  # a string is a column or an expression
    severity: SavedFit | None = None
    unit: BaselineUnit | None = None
    rebases: bool = False
    cap: float | None = None


def analyze_impact(
    fit: SavedFit,
    where: str | None,
    by: Sequence[str],
    holdout: str | None,
    premium_options: PremiumOptions | None,
    options: ImpactOptions,
) -> Program:
    """Return the result of `evaluate_fit` with `impact`."""
    check_by_count(by)
    model = yield from load_evaluated_model(fit, where, holdout, premium_options)
    bound_baseline, sources = yield from _bind_baseline(model, premium_options, options)
    merged = bound_baseline.design
    groupings = yield from choose_all_groupings(merged, sources, model.where, by)
    variables = *merged.variables, *bound_baseline.variables, *model.cost_variables
    bound = yield from rebind_design(
        replace(merged, variables=variables),
        model.where,
        groupings.list_extra_factors(merged),
        open_indices=find_open_factors(merged, sources),
    )
    scored = replace(bound.design, factors=bound.design.factors[: len(merged.factors)])
    design, baseline_design = split_terms(scored, model.design)
    baseline = bound_baseline.baseline
    baseline = replace(baseline, design=None if baseline.estimate is None else baseline_design)
    request = ImpactRangeRequest(design, model.estimate, model.link, baseline, options.rebases)
    ranges = yield from run_exchange("scores", request)
    _check_positive_means(ranges, model.where, bound_baseline)

    plan = yield from plan_tables(replace(design, factors=bound.design.factors), groupings)
    design = plan.design
    if baseline.design:
        inputs = {"factors": design.factors, "variables": design.variables}
        baseline = replace(baseline, design=replace(baseline.design, **inputs))
    rebase_factor = ranges.expected / ranges.baseline if options.rebases else 1.0
    center, scale = locate_scores(ranges.log_ratios)
    totals_request = ImpactRequest(
        design,
        plan.edges,
        plan.tables,
        create_scoring(model, bound.design, ranges.scores),
        link=model.link,
        baseline=baseline,
        baseline_bins=locate_scores(ranges.baseline_scores),
        ratio_bins=(center, max(scale, _MINIMUM_BIN_SCALE)),
        rebase_factor=rebase_factor,
        cap=options.cap,
        has_deviance=model.premium is None and rebase_factor * ranges.probabilities.maximum < 1,
    )
    totals = yield from run_exchange("impact", totals_request)
    assert isinstance(totals, ImpactTotals)

    sums, width = totals.evaluation, len(TOTAL_NAMES)
    tables = tuple(table[:, :width] for table in sums.tables)
    sums = dataclasses.replace(sums, tables=tables, scores=sums.scores[:, :width])
    result = summarize_evaluation(model, bound, plan, ranges.scores, sums)
    segments = _list_segments(result, plan, totals, options)
    impact = _describe_impact(result, totals_request, ranges, totals, segments)
    return replace(result, impact=_describe_baseline(impact, bound_baseline, options))


def _bind_baseline(
    model: EvaluatedModel, premium_options: PremiumOptions | None, options: ImpactOptions
) -> Steps[tuple[BoundBaseline, list[Design]]]:
    """Return the baseline, and the fitted designs that its merged design has."""
    if isinstance(options.baseline, str):
        baseline = yield from bind_column_baseline(model, options.baseline, options.unit)
        return baseline, model.sources
    pair = None
    if premium_options and options.severity:
        pair = dataclasses.replace(premium_options, severity=options.severity)
    try:
        other = yield from load_evaluated_model(options.baseline, model.where or "True", None, pair)
    except RefusalError as error:
        reason = error.reason
        raise RefusalError(reason.code, f"Baseline: {reason.message}", reason.terms) from None
    baseline = yield from bind_fit_baseline(model, other, options.unit)
    return baseline, [*model.sources, *other.sources]


def _check_positive_means(ranges: ImpactRanges, where: str | None, baseline: BoundBaseline) -> None:
    """Refuse rows whose relative change is undefined."""
    subject, row_count, remedy = "baseline", ranges.invalid_baseline_count, "with --where"
    if not row_count:
        subject, row_count = "prediction", ranges.invalid_prediction_count
    elif baseline.baseline.estimate is None:
        (column,) = baseline.variables
        subject, text = f"baseline {column.name}", column.name
        if not text.isidentifier():
            is_column = column.expression.operator == "column"
            text = f"`{column.expression.constants[0]}`" if is_column else f"({text})"
        remedy += f" {shlex.quote(str(join_conditions(where, f'{text} > 0')))}"
    if row_count:
        message = (
            f"The {subject} is zero or negative in {row_count:,} of the evaluated rows, which"
            f" therefore have no relative change. Select the other rows {remedy}."
        )
        raise RefusalError("invalid_value", message, ["baseline"])


def _list_segments(
    result: EvaluationResult,
    plan: TablePlan,
    totals: ImpactTotals,
    options: ImpactOptions,
) -> list[SegmentTable]:
    """Return a table for each of `result.tables`, with its groups, and then the two-way tables."""
    sums, design, groupings = totals.evaluation.tables, plan.design, plan.groupings
    has_cap, segments = options.cap is not None, []
    requested = {
        parse_factor(text, design.specification).expression for text in groupings.one_way_texts
    }
    expressions = [factor.expression for factor in plan.one_way_factors]
    expressions += [item.variable.expression for item in groupings.bandings]
    for table, expression, rows in zip(result.tables, expressions, sums, strict=False):
        groups = [
            describe_impact_group([group.label], row, has_cap)
            for group, row in zip(table.groups, _merge_rows(table, rows), strict=True)
        ]
        is_requested = expression in requested or table.name in groupings.one_way_texts
        segments.append(
            SegmentTable(
                name=table.name, axes=[table.name], is_requested=is_requested, groups=groups
            )
        )
    for name, texts, cells in plan.iterate_pairs(sums):
        groups = [describe_impact_group(labels, row, has_cap) for labels, row in cells]
        segments.append(SegmentTable(name=name, axes=texts, is_requested=True, groups=groups))
    return segments


def _merge_rows(table: GroupTable, rows: FloatArray) -> list[FloatArray]:
    """Return the totals of each of `table.groups`, from those of its levels or fine bands."""
    if table.kind == "bands":
        rows = np.vstack([merge_bins(rows[:-1], BAND_COUNT)[1], rows[-1]])
    return [row for row in rows if row[0]]


def _describe_impact(
    result: EvaluationResult,
    request: ImpactRequest,
    ranges: ImpactRanges,
    totals: ImpactTotals,
    segments: list[SegmentTable],
) -> Impact:
    factor, cap, log_ratios = request.rebase_factor, request.cap, ranges.log_ratios.scores
    bins, changes = (
        totals.ratios,
        totals.changes.reshape(-1, len(CAP_SIDES), totals.changes.shape[1]),
    )
    histogram = create_ratio_histogram(bins, request.ratio_bins, log_ratios, factor)
    overall = describe_impact_group([], bins.sum(axis=0), has_cap=False)
    gini, gini_error_bound = (
        (None, None) if result.gini is None else compute_gini(totals.baseline_scores)
    )
    return Impact(
        baseline_unit=request.baseline.unit,
        baseline=overall.baseline,
        change=overall.change,
        minimum_change=math.exp(log_ratios.minimum) / factor - 1,
        maximum_change=math.exp(log_ratios.maximum) / factor - 1,
        baseline_deviance=totals.baseline_deviance if request.has_deviance else None,
        baseline_gini=gini,
        baseline_gini_error_bound=gini_error_bound,
        rebase_factor=factor,
        quantiles=compute_quantiles(histogram),
        distribution=list_change_bands(changes.sum(axis=1), cap is not None),
        double_lift=compute_double_lift(histogram, cap is not None),
        segments=segments,
        cap=None if cap is None else describe_cap(cap, changes.sum(axis=0), histogram),
    )


def _describe_baseline(impact: Impact, baseline: BoundBaseline, options: ImpactOptions) -> Impact:
    """Return `impact` with the resolved meaning of its baseline."""
    source = options.baseline
    return replace(
        impact,
        baseline_job_id=None if isinstance(source, str) else source.job_id,
        baseline_severity_job_id=options.severity.job_id if options.severity else None,
        baseline_column=source if isinstance(source, str) else None,
        baseline_unit=baseline.unit,
        baseline_divisor=" × ".join(item.name for item in baseline.divisors) or None,
        is_baseline_held_out=baseline.is_held_out,
        rebase_factor=impact.rebase_factor if options.rebases else None,
    )
