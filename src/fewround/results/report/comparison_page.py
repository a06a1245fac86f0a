"""The page that compares two fits."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from fewround.protocol.comparison import FitComparison
from fewround.protocol.limits import list_broken_limits
from fewround.protocol.results import FitResult
from fewround.results.comparison import compare_fits
from fewround.results.effects import Axis, FittedModel
from fewround.results.inference_text import get_drift_unit
from fewround.results.report.charts import format_number
from fewround.results.report.effect_sections import (
    create_effect_card,
    create_series,
    describe_conditions,
)
from fewround.results.report.layout import (
    Card,
    Page,
    Section,
    Table,
    Verdict,
    create_table,
    format_p_value,
)
from fewround.results.report.refit_section import add_limits, describe_changes, describe_shifts
from fewround.results.report.run_sections import LISTED_BLOCK_COUNT, format_bound, format_time
from fewround.results.summary_tables import (
    UNKNOWN_BLOCK_CHANGES,
    Columns,
    tabulate_changes,
    tabulate_directories,
)
from fewround.results.verification import verify_result

SIDES = ("first", "second")


def describe_comparison(first: FitResult, second: FitResult) -> Page:
    comparison = compare_fits(first, second)
    entries, blocks = comparison.coefficients, comparison.blocks
    columns, statements = tabulate_changes(entries), []
    key = "shift" if "shift" in columns else "difference"
    pairs = zip(columns["name"].values, columns[key].values, strict=True)
    if largest := next((pair for pair in pairs if isinstance(pair[1], float)), None):
        size = format(largest[1], columns[key].style) + " standard errors" * (key == "shift")
        statements.append(f"The largest {key} is {size}, of {largest[0]}.")
    if test := comparison.deviance_test:
        statements.append(
            f"Deviance test: the {test.larger} fit lowers the deviance by"
            f" {test.deviance_change:,.2f} (degrees of freedom: {test.degrees_of_freedom:,},"
            f" dispersion: {format_number(test.dispersion)},"
            f" p-value: {format_p_value(test.p_value)})."
        )
    if blocks is None:
        statements.append(UNKNOWN_BLOCK_CHANGES)
    else:
        counts = ", ".join(f"{len(x):,} {kind}" for kind, x in blocks.group_changes().items())
        statements.append(f"Blocks: {blocks.unchanged_count:,} unchanged, {counts}.")
    verdict = Verdict("Both fits are complete and verified", statements)
    verdict = add_limits(verdict, second, "The second fit")
    if first.changes and list_broken_limits(first.changes):
        verdict = add_limits(verdict, first, "The first fit")
    if problems := [
        f"The {side} fit: {problem}"
        for side, fit in zip(SIDES, (first, second), strict=True)
        for problem in verify_result(fit)
    ]:
        verdict = Verdict("A result failed verification. Do not use it.", problems, True)
    figures = {
        "Change in rows": f"{second.row_count - first.row_count:+,}",
        "Coefficients added": f"{sum(not entry.first for entry in entries):,}",
        "Coefficients removed": f"{sum(not entry.second for entry in entries):,}",
    }
    sections = [
        *describe_changes(second, has_shifts=False),
        _describe_fits(first, second, comparison),
        _describe_effects(FittedModel(first), FittedModel(second)),
        _describe_coefficients(columns),
        _describe_data_changes(comparison),
    ]
    subtitle = f"First: job {first.job_id} · Second: job {second.job_id}"
    formulas = [first.model.formula, second.model.formula]
    sections = [section for section in sections if section.cards]
    formulas = list(dict.fromkeys(formulas))
    return Page("Comparison of two fits", subtitle, verdict, formulas, figures, sections)


def _describe_fits(first: FitResult, second: FitResult, comparison: FitComparison) -> Section:
    def list_fields(fit: FitResult) -> dict[str, str]:
        manifest = fit.manifest
        drift_bound = format_bound(manifest.diagnostics.drift_bound)
        return {
            "Finished": format_time(manifest.finished_at),
            "Dataset": manifest.dataset,
            "Snapshot": manifest.snapshot,
            "Rows": format_number(fit.row_count),
            "Parameters": format_number(len(fit.coefficients)),
            "Deviance": format_number(fit.deviance, 7),
            "AIC": format_number(fit.aic, 7),
            "Drift bound": f"{drift_bound} {get_drift_unit(fit)}",
            "Merged levels": format_number(len(fit.merged_levels)),
        }

    cards = [Card("First", fields=list_fields(first)), Card("Second", fields=list_fields(second))]
    rows = [
        [key, *("–" if x is None else str(x) for x in (change.first, change.second))]
        for key, change in comparison.model_changes.items()
        if key != "formula"
    ]
    rows += [
        [f"reference of {entry.factor}", str(entry.first), str(entry.second)]
        for entry in comparison.references
    ]
    if rows:
        table = Table(["Setting", "First", "Second"], rows, 3)
        cards.append(Card("Changed settings", table, is_wide=True))
    return Section("fits", "Fits", "", cards)


def _describe_effects(first: FittedModel, second: FittedModel) -> Section:
    note = "The inputs of both fits, from a common base. Any interval is of 95% confidence."
    is_same_link = first.design.specification.link == second.design.specification.link
    cards = list(_compare_axes(first, second)) if is_same_link else []
    cards.sort(key=lambda card: card.line_chart is None)
    return Section("relativities", "Effects", note, cards)


def _compare_axes(first: FittedModel, second: FittedModel) -> Iterator[Card]:
    for name, old in first.axes.items():
        new = second.axes.get(name)
        if new is None or new.is_numeric != old.is_numeric:
            continue
        shared = [x for x in (old.base, new.base, *old.values) if _has_value(x, old, new)]
        if not shared:
            continue
        values = list(dict.fromkeys([*old.values, *new.values]))
        are_numbers = all(type(value) in (int, float) for value in values)
        values, base = sorted(values) if are_numbers else values, shared[0]
        axis = replace(old, values=values, accepts_null=False)
        held = second.list_held_values([name]) | first.list_held_values([name])
        axes = {key: [x.axes[key] for x in (first, second) if key in x.axes] for key in held}
        if not all(_has_value(value, *axes[key]) for key, value in held.items()):
            continue  # the coefficients still show the change
        series = []
        for side, model in zip(SIDES, (first, second), strict=True):
            known = [value for value in axis.values if _has_value(value, model.axes[name])]
            effects = model.compute_effects([held | {name: x} for x in known], held | {name: base})
            by_value = dict(zip(known, effects, strict=True))
            aligned = [by_value.get(value) for value in axis.values]
            series.append(create_series(model, side.capitalize(), aligned))
        yield create_effect_card(first, axis, series, describe_conditions({name: base}, held))


def _has_value(value: Any, *axes: Axis) -> bool:
    """Return whether `value` is a level of each of `axes`, or within its fitted range."""
    if value is None:
        return all(axis.base is None for axis in axes)
    return all(
        not isinstance(value, str) and axis.values[0] <= value <= axis.values[-1]
        if axis.is_numeric
        else value in axis.values
        for axis in axes
    )


def _describe_coefficients(columns: Columns) -> Section:
    note = "A difference is the second estimate minus the first, on common references."
    key, axis_title = "difference", "Difference"
    if "shift" in columns:
        note += " A shift is that in standard errors of the first: a scale, and not a test."
        key, axis_title = "shift", "Shift in standard errors"
    title = f"{len(columns[key].values):,} coefficients, by {key}"
    return Section(
        "coefficients", "Coefficients", note, [describe_shifts(title, columns, axis_title)]
    )


def _describe_data_changes(comparison: FitComparison) -> Section:
    if comparison.blocks is None:
        return Section("data", "Data", UNKNOWN_BLOCK_CHANGES, [])
    table = create_table(tabulate_directories(comparison.directories))
    cards = [Card("Changed directories", table)] if table.rows else []
    for kind, entries in comparison.blocks.group_changes().items():
        title = f"{kind.capitalize()} blocks"
        rows = [
            [
                (f"{entry.first_path} → " if entry.first_path else "") + entry.path,
                *map(format_number, (entry.first_row_count, entry.second_row_count)),
            ]
            for entry in entries[:LISTED_BLOCK_COUNT]
        ]
        note = f"the first {len(rows)} of {len(entries):,}" if len(rows) < len(entries) else ""
        if rows:
            cards.append(Card(title, Table(["Path", "First rows", "Second rows"], rows), note=note))
    return Section("data", "Data", "", cards)
