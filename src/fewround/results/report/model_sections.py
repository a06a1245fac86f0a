"""The sections of the report that describe the model's predictions, terms and coefficients."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import msgspec

from fewround.protocol.results import EvaluationResult, FitResult, Group
from fewround.results.effects import has_fitted_rows
from fewround.results.inference_text import get_interval_name
from fewround.results.premium_text import describe_pure_premium
from fewround.results.report.charts import (
    Scale,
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
from fewround.results.report.elements import Card, Section, Table, create_table, format_p_value
from fewround.results.report.two_way_cards import describe_two_way_table
from fewround.results.report.validation_section import format_score
from fewround.results.row_overlap import count_fitted_rows, has_same_files
from fewround.results.summary_tables import (
    MAXIMUM_LISTED_ROW_COUNT,
    SHORTENED_ROW_COUNT,
    Column,
    tabulate_coefficients,
    tabulate_groups,
)


def describe_evaluations(fit: FitResult, evaluations: Sequence[EvaluationResult]) -> list[Section]:
    """Return a section per evaluation, with holdouts first."""
    if not evaluations:
        note = f"This needs the rows: run `fewround report {fit.job_id}` with the cluster."
        return [Section("evaluation", "Actual against expected", note, [])]
    ordered = sorted(evaluations, key=lambda evaluation: has_fitted_rows(fit, evaluation))
    return [
        _describe_evaluation(fit, evaluation, f"evaluation-{index + 1}" if index else "evaluation")
        for index, evaluation in enumerate(ordered)
    ]


def describe_terms(fit: FitResult) -> Section:
    rows = [
        [
            test.term,
            format_number(test.statistic),
            format_number(test.degrees_of_freedom),
            format_p_value(test.p_value),
        ]
        for test in fit.term_tests
    ]
    cards = [Card("Wald tests", Table(["Term", "χ²", "Degrees of freedom", "p-value"], rows))]
    merged = [
        [
            *(str(getattr(entry, key)) for key in ("factor", "level_text", "fallback")),
            entry.reason.replace("_", "-"),
            *(format_number(getattr(entry, key)) for key in ("row_count", "exposure")),
        ]
        for entry in fit.merged_levels
    ]
    note = "Each test is of the hypothesis that all coefficients of a term are zero."
    if not rows:
        cards, note = [], "The penalty leaves no valid test of a term."
    if fit.wide:
        note += (
            " A wide factor has no test, because the covariance of its levels is not computed."
            " Beside one, no shrunk term has a test either, such as a smooth term."
        )
    elif fit.covariance and fit.penalty and fit.penalty.get_strengths():
        note += " `fewround terms` tests the shrunk terms."
    if merged:
        header = ["Factor", "Level", "Merged into", "Reason", "Rows", "Exposure"]
        cards.append(Card("Merged levels", Table(header, merged, 4)))
    else:
        note += " No level was merged into a fallback."
    notes = [note, *fit.list_design_notes()]
    return Section("terms", "Terms", " ".join(notes), cards)


def describe_coefficients(fit: FitResult) -> Section:
    columns = tabulate_coefficients(coefficients := fit.coefficients[: fit.dense_coefficient_count])
    columns.pop("relativity", None)  # not relative to the page's base
    intervals = f", with {get_interval_name(fit)}" if "lower" in columns else ""
    note = f"On the scale of the {fit.model.link} link{intervals}."
    if fit.wide:
        note += " Those of wide factors are shown as relativities above."
    card = Card(f"{len(coefficients):,} coefficients", create_table(columns), is_wide=True)
    return Section("coefficients", "Coefficients", note, [card])


def describe_evaluated_rows(fit: FitResult, evaluation: EvaluationResult) -> str:
    """Return which rows `evaluation` read, and how many of them were fitted."""
    manifest, (_, overlap) = evaluation.manifest, _describe_overlap(fit, evaluation)
    where = f" where {evaluation.where}" if evaluation.where else ""
    note = (
        f"{overlap}: dataset {manifest.dataset}, snapshot {manifest.snapshot}{where}"
        f" (job {evaluation.job_id})."
    )
    if evaluation.severity_job_id:
        note += f" These are claim amounts, with the severity of job {evaluation.severity_job_id}."
        note = " ".join([note, *describe_pure_premium(evaluation)])
    return note


def _describe_evaluation(fit: FitResult, evaluation: EvaluationResult, anchor: str) -> Section:
    suffix, note = _describe_overlap(fit, evaluation)[0], describe_evaluated_rows(fit, evaluation)
    figures = {
        "Rows": format_number(evaluation.row_count),
        "Actual": format_number(evaluation.actual),
        "Expected": format_number(evaluation.expected),
        "Actual / expected": format_ratio(evaluation.ratio),
        **format_score("", evaluation),
        "Gini": format_ratio(evaluation.gini),
    } | ({} if evaluation.auc is None else {"AUC": format_ratio(evaluation.auc)})
    lift = _describe_groups(
        fit, evaluation, "Group, from the lowest predicted rate", evaluation.lift
    )
    cards = [replace(lift, title="Lift", note="groups of similar size")]
    cards += map(describe_two_way_table, evaluation.two_way_tables or ())
    for table in sorted(evaluation.tables, key=lambda table: table.is_in_model):
        groups, notes = table.groups, [] if table.is_in_model else ["not in the model"]
        if len(groups) > MAXIMUM_LISTED_ROW_COUNT:
            notes.append(f"the {SHORTENED_ROW_COUNT} largest of {len(groups):,}")
            groups = sorted(groups, key=lambda group: -group.exposure)[:SHORTENED_ROW_COUNT]
        labels = [group.label for group in groups]
        if len(groups) < len(table.groups):
            groups = [msgspec.structs.replace(group, label=str(group.label)) for group in groups]
        elif len(groups) > MAXIMUM_UNSORTED_LEVEL_COUNT and not is_ordered(labels):
            groups = sorted(groups, key=lambda group: -(_get_rate(group, "expected") or 0.0))
            notes.append(f"{len(groups):,} levels, sorted by expected rate")
        cards.append(
            replace(_describe_groups(fit, evaluation, table.name, groups), note="; ".join(notes))
        )
    if evaluation.leak_check == "unverified":
        suffix += ", without a leak check"
    return Section(anchor, f"Actual against expected{suffix}", note, cards, figures)


def _describe_overlap(fit: FitResult, evaluation: EvaluationResult) -> tuple[str, str]:
    """Return the end of the section's title, and a statement of its rows that were fitted."""
    if has_fitted_rows(fit, evaluation):
        return "", "The fitted rows"
    (lower, upper), total = count_fitted_rows(fit, evaluation), evaluation.row_count
    if lower == total:
        return " on fitted rows", f"In sample, since all {total:,} of these rows were fitted"
    count = f"{lower:,}" if lower == upper else f"Between {lower:,} and {upper:,}"
    statement = f"{count} of these {total:,} rows were fitted" if upper else "Not the fitted rows"
    if not has_same_files(fit, evaluation):
        statement += ", unless other files repeat rows of the fit's files"
    if evaluation.severity_job_id and (upper or not has_same_files(fit, evaluation)):
        statement += " (the severity model may have been fitted to more of them)"
    return " on selected rows" if upper else " on other rows", statement


def _describe_groups(
    fit: FitResult, evaluation: EvaluationResult, name: str, groups: Sequence[Group]
) -> Card:
    labels: list[Any] = [group.label for group in groups]
    exposures = [group.exposure for group in groups]
    exposure_name = get_exposure_name(fit)
    series = [
        Series(f"{key.capitalize()} rate", [_get_rate(group, key) for group in groups])
        for key in ("expected", "actual")
    ]
    shared = tabulate_groups(name, groups)
    columns = {"label": shared["label"]} | {x.name: Column(x.name, x.values, "g") for x in series}
    columns |= {key: shared[key] for key in ("expected", "actual")}
    columns["ratio"] = msgspec.structs.replace(shared["ratio"], title="Actual / expected")
    columns |= {"interval": shared["interval"]} if "interval" in shared else {}
    columns["exposure"] = Column(exposure_name, exposures, "g")
    card = Card(name, create_table(columns), is_wide=True)
    response = fit.design["roles"]["response"]["name"]
    response = "claim amount" if evaluation.severity_job_id else response
    has_exposure = exposure_name == "Exposure"
    title = f"{response} per unit of exposure" if has_exposure else f"Mean of {response}"
    scale = create_value_scale(title, series, None)
    series[1] = replace(series[1], intervals=[_get_rate_interval(x, scale) for x in groups])
    if not is_numeric(labels):
        return replace(card, level_chart=create_level_chart(scale, series, sizes=exposures))
    chart = create_line_chart(name, labels, scale, series, bars=Series(exposure_name, exposures))
    return replace(card, line_chart=chart)


def _get_rate(group: Group, key: str) -> float | None:
    return float(getattr(group, key)) / group.exposure if group.exposure else None


def _get_rate_interval(group: Group, scale: Scale) -> tuple[float, float] | None:
    """Return that of the actual rate within `scale`, which a sparse group must not widen."""
    rate = _get_rate(group, "expected")
    if rate is None or group.ratio_lower is None or group.ratio_upper is None:
        return None
    ends = rate * group.ratio_lower, rate * group.ratio_upper
    return max(min(ends), scale.low), min(max(ends), scale.high)


def format_ratio(value: float | None) -> str:
    return "–" if value is None else f"{value:.3f}"
