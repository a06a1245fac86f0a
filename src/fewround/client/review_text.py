"""The text forms of a verification, a comparison and an evaluation."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TYPE_CHECKING

from fewround.client.summary import format_merged_level
from fewround.client.text import escape_text, format_columns, format_count, format_table
from fewround.protocol.impact import Impact
from fewround.protocol.results import EvaluationResult, FitResult
from fewround.results.impact_text import (
    describe_baseline,
    describe_cap,
    tabulate_double_lift,
    tabulate_impact_groups,
    tabulate_quantiles,
    tabulate_scores,
)
from fewround.results.premium_text import describe_pure_premium
from fewround.results.summary_tables import (
    UNKNOWN_BLOCK_CHANGES,
    list_setting_changes,
    tabulate_cells,
    tabulate_changes,
    tabulate_directories,
    tabulate_groups,
)

if TYPE_CHECKING:  # `fewround fit` imports this module, and needs no comparison
    from fewround.protocol.comparison import (
        BlockComparison,
        DevianceTest,
        FitComparison,
    )

LISTED_BLOCK_COUNT = 10


def format_verification(
    fit: FitResult, problems: list[str], differences: Mapping[str, float] | None
) -> str:
    if problems:
        lines = [f"  {escape_text(problem)}" for problem in problems]
        return "\n".join([f"Job {fit.job_id} FAILED verification:", *lines])
    manifest = fit.manifest
    text = (
        f"Job {fit.job_id} is verified: in {format_count(len(manifest.rounds), 'round')},"
        f" each of {format_count(manifest.snapshot_row_count, 'row')}"
        f" in {format_count(manifest.block_count, 'block')} contributed exactly once,"
        " at the round's estimate."
    )
    if differences is not None:
        text += (
            f"\nThe dense pass measured a drift of {differences['drift']:.2g} standard errors"
            f" (certified bound {manifest.diagnostics.drift_bound:.2g})."
        )
        if fit.covariance is None:
            return f"{text} The deviance is within {differences['deviance']:.2g}."
        text += (
            f" Standard errors are within {differences['standard_error']:.3%}, and the deviance"
            f" within {differences['deviance']:.2g}."
        )
    return text


def format_comparison(comparison: FitComparison) -> str:
    sides = {"first": comparison.first, "second": comparison.second}
    fits = [
        [side, fit.job_id, fit.dataset, fit.snapshot, f"{fit.row_count:,}", f"{fit.deviance:,.2f}"]
        for side, fit in sides.items()
    ]
    changes = [
        f"The {name} changed from {_format_setting(first)} to {_format_setting(second)}."
        for name, first, second in list_setting_changes(comparison.model_changes)
    ]
    changes += [
        f"{entry.factor} has the references {entry.first!r} and {entry.second!r};"
        f" both fits are shown relative to {entry.common!r}."
        for entry in comparison.references
    ]
    changes += [
        f"In the {side} fit, {format_merged_level(merge)}."
        for side, fit in sides.items()
        for merge in fit.merged_levels
    ]
    sections = [
        format_table(["Fit", "Job", "Dataset", "Snapshot", "Rows", "Deviance"], fits, 4),
        format_deviance_test(comparison.deviance_test),
        comparison.holdout.describe_change() if comparison.holdout else "",
        "\n".join(map(escape_text, changes)),
        format_columns(tabulate_changes(comparison.coefficients)),
        format_columns(tabulate_directories(comparison.directories)),
        format_block_changes(comparison.blocks),
    ]
    return "\n\n".join(filter(None, sections))


def format_deviance_test(test: DevianceTest | None) -> str:
    if test is None:
        return ""
    return (
        f"Deviance test: the {test.larger} fit lowers the deviance by"
        f" {test.deviance_change:,.2f} with"
        f" {format_count(test.degrees_of_freedom, 'more parameter')}. At its dispersion of"
        f" {test.dispersion:.6g}, chi-squared is {test.statistic:,.2f} and the p-value"
        f" {test.p_value:.3g}."
    )


def format_block_changes(blocks: BlockComparison | None) -> str:
    if blocks is None:
        return UNKNOWN_BLOCK_CHANGES
    changes = blocks.group_changes()
    counts = ", ".join(f"{len(entries):,} {kind}" for kind, entries in changes.items())
    lines = [f"Blocks: {blocks.unchanged_count:,} unchanged, {counts}"]
    for kind, entries in changes.items():
        for block in entries[:LISTED_BLOCK_COUNT]:
            row_counts = block.first_row_count, block.second_row_count
            sizes = " to ".join(f"{count:,}" for count in row_counts if count is not None)
            detail = f"{sizes} rows" if sizes else f"was {block.first_path}"
            lines.append(escape_text(f"  {kind:<9}  {block.path} ({detail})"))
        if (hidden_count := len(entries) - LISTED_BLOCK_COUNT) > 0:
            lines.append(f"  {kind:<9}  {hidden_count:,} more, which --json lists")
    return "\n".join(lines)


def format_evaluation(evaluation: EvaluationResult) -> str:
    if evaluation.impact:
        return _format_impact(evaluation, evaluation.impact)
    sections = [
        format_columns(tabulate_groups(table.name, table.groups))
        for table in sorted(evaluation.tables, key=lambda table: not table.is_in_model)
    ]
    sections += [
        format_columns(tabulate_cells(table.axes, table.cells))
        for table in evaluation.two_way_tables or ()
    ]
    sections.append(format_columns(tabulate_groups("Lift, by predicted rate", evaluation.lift)))
    return "\n\n".join([*sections, _format_totals(evaluation)])


def _format_impact(evaluation: EvaluationResult, impact: Impact) -> str:
    """Return the tables of the changes. Those of `by` are the last segments."""
    segments = sorted(impact.segments, key=lambda table: table.is_requested)
    tables = [
        *(tabulate_impact_groups(table.axes, table.groups) for table in segments),
        tabulate_impact_groups(["Band of change"], impact.distribution),
        tabulate_quantiles(impact),
        tabulate_double_lift(impact.double_lift),
        tabulate_scores(evaluation, impact),
    ]
    lines = [*describe_baseline(impact), f"Total change: {impact.change:+z.2%}."]
    lines += describe_cap(impact.cap, evaluation.exposure) if impact.cap else []
    footer = "\n".join([_format_totals(evaluation), *map(escape_text, lines)])
    return "\n\n".join([*map(format_columns, tables), footer])


def _format_totals(evaluation: EvaluationResult) -> str:
    row_filter = escape_text(f"Filter: {evaluation.where or 'none'}")
    if excluded_row_count := evaluation.manifest.excluded_row_count:
        row_filter += f" (excludes {format_count(excluded_row_count, 'row')})"
    deviance, severity = evaluation.deviance, evaluation.severity_job_id
    score = f"Pure premium with job {severity}" if deviance is None else f"Deviance {deviance:,.2f}"
    if evaluation.log_likelihood is not None:
        score = f"Log-likelihood {evaluation.log_likelihood:,.2f}"
    figures = [
        score,
        f"actual {evaluation.actual:,.1f}",
        f"expected {evaluation.expected:,.1f}",
    ]
    if evaluation.ratio is not None:
        figures.append(f"actual/expected {evaluation.ratio:.4f}")
    if evaluation.gini is not None:
        figures.append(f"Gini {evaluation.gini:.4f}")
    if evaluation.auc is not None:
        figures.append(f"AUC {evaluation.auc:.4f}")
    summary = (
        f"Job {evaluation.job_id} evaluated job {evaluation.fit_job_id} on"
        f" {format_count(evaluation.row_count, 'row')} of dataset"
        f" {evaluation.manifest.dataset}"
    )
    notes = map(escape_text, describe_pure_premium(evaluation))
    return "\n".join([escape_text(summary), row_filter, *notes, ", ".join(figures)])


def _format_setting(value: object) -> str:
    return "unset" if value is None else repr(value)
