"""The section of the report that compares the predictions with a baseline."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from fewround.protocol.impact import Impact, ImpactGroup, SegmentTable
from fewround.protocol.results import EvaluationResult, FitResult
from fewround.results.impact_text import (
    describe_baseline,
    describe_cap,
    tabulate_double_lift,
    tabulate_impact_groups,
    tabulate_quantiles,
    tabulate_scores,
)
from fewround.results.report.charts import (
    Series,
    create_level_chart,
    create_line_chart,
    create_value_scale,
    format_number,
)
from fewround.results.report.effect_sections import (
    MAXIMUM_UNSORTED_LEVEL_COUNT,
    get_exposure_name,
    is_numeric,
    is_ordered,
)
from fewround.results.report.elements import Card, Section, create_table
from fewround.results.report.model_sections import describe_evaluated_rows
from fewround.results.summary_tables import (
    MAXIMUM_LISTED_ROW_COUNT,
    SHORTENED_ROW_COUNT,
    Column,
    Columns,
)


def describe_impacts(fit: FitResult, evaluations: Sequence[EvaluationResult]) -> list[Section]:
    """Return a section for each evaluation that has a baseline."""
    pairs = [(evaluation, evaluation.impact) for evaluation in evaluations if evaluation.impact]
    return [
        _describe_impact(fit, *pair, f"impact-{index + 1}" if index else "impact")
        for index, pair in enumerate(pairs)
    ]


def _describe_impact(
    fit: FitResult, evaluation: EvaluationResult, impact: Impact, anchor: str
) -> Section:
    notes = [describe_evaluated_rows(fit, evaluation), *describe_baseline(impact)]
    figures = {
        "Baseline": format_number(impact.baseline),
        "Expected": format_number(evaluation.expected),
        "Total change": f"{impact.change:+z.2%}",
        "Smallest change": f"{impact.minimum_change:+z.1%}",
        "Largest change": f"{impact.maximum_change:+z.1%}",
    }
    if cap := impact.cap:
        notes += describe_cap(cap, evaluation.exposure)
        figures["Change after the cap"] = f"{cap.change:+z.2%}"
        figures["Off-balance factor"] = f"{cap.off_balance_factor:.4f}"
    exposure_name = get_exposure_name(fit)
    cards = [
        _describe_distribution(impact.distribution, exposure_name),
        _describe_double_lift(impact.double_lift, exposure_name),
        Card("Deviance and Gini", create_table(tabulate_scores(evaluation, impact))),
        Card("Quantiles of the change", create_table(tabulate_quantiles(impact))),
    ]
    for table in sorted(impact.segments, key=lambda table: not table.is_requested):
        cards.append(_describe_segments(table, exposure_name))
    return Section(anchor, "Impact", " ".join(notes), cards, figures)


def _describe_distribution(groups: Sequence[ImpactGroup], exposure_name: str) -> Card:
    total = sum(group.exposure for group in groups)
    shares = [group.exposure / total for group in groups]
    shared = tabulate_impact_groups(["Change"], groups)
    columns = {key: shared[key] for key in ("label_0", "row_count")}
    columns["share"] = Column("Share", shares, ".1%", has_fixed_style=True)
    title = f"Share of the {exposure_name.lower()}, in %"
    series = [Series(title, [100 * share for share in shares])]
    chart = create_level_chart(create_value_scale(title, series, 0), series, 0)
    return Card(
        "Distribution of changes", create_table(columns), level_chart=replace(chart, has_bars=True)
    )


def _describe_double_lift(groups: Sequence[ImpactGroup], exposure_name: str) -> Card:
    series = [
        Series(key.capitalize(), [getattr(group, key) / group.exposure for group in groups])
        for key in ("expected", "actual", "baseline")
    ]
    chart = create_line_chart(
        "Group, from the smallest change",
        range(1, len(groups) + 1),
        create_value_scale("Rate" if exposure_name == "Exposure" else "Mean", series, None),
        series,
        bars=Series(exposure_name, [group.exposure for group in groups]),
    )
    columns = tabulate_double_lift(groups)
    columns = {
        key: columns[key] for key in ("label_0", "change", "baseline_ratio", "expected_ratio")
    }
    note = "the better prediction is closer to the actual"
    return Card("Double lift", create_table(columns), line_chart=chart, note=note)


def _describe_segments(table: SegmentTable, exposure_name: str) -> Card:
    groups, note = table.groups, ""
    is_one_way = len(table.axes) == 1 and len(groups) <= MAXIMUM_LISTED_ROW_COUNT
    has_order = is_one_way and is_ordered([group.labels[0] for group in groups])
    if len(groups) > MAXIMUM_LISTED_ROW_COUNT:
        note = f"the {SHORTENED_ROW_COUNT} largest of {len(groups):,} segments"
        groups = sorted(groups, key=lambda group: -group.exposure)[:SHORTENED_ROW_COUNT]
    elif len(groups) > MAXIMUM_UNSORTED_LEVEL_COUNT and not has_order:
        groups = sorted(groups, key=lambda group: -group.change)
        note = f"{len(groups):,} segments, sorted by change"
    shared = tabulate_impact_groups([], groups)
    names = [" : ".join(map(str, group.labels)) for group in groups]
    changes: Columns = {key: shared[key] for key in ("change", "capped") if key in shared}
    exposures = [group.exposure for group in groups]
    columns: Columns = {"label": Column(table.name, names), **changes}
    columns["exposure"] = Column(exposure_name, exposures, "g")
    series = [Series(x.title, [100 * value for value in x.values]) for x in changes.values()]
    scale = create_value_scale("Change in %", series, 0)
    card = Card(f"Change by {table.name}", create_table(columns), note=note)
    labels: list[Any] = [group.labels[0] for group in groups]
    if not (is_one_way and is_numeric(labels)):
        return replace(card, level_chart=create_level_chart(scale, series, 0, exposures))
    bars = Series(exposure_name, exposures)
    chart = create_line_chart(table.name, labels, scale, series, baseline=0, bars=bars)
    return replace(card, line_chart=chart)
