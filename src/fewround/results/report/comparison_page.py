"""The page that compares two fits."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

from fewround.expressions.nodes import list_columns
from fewround.protocol.comparison import CoefficientChange, FitComparison
from fewround.protocol.limits import list_broken_limits
from fewround.protocol.results import FitResult
from fewround.results.comparison import compare_fits
from fewround.results.effects import NULL, Axis, FittedModel
from fewround.results.inference_text import describe_inference, get_drift_unit, get_interval_name
from fewround.results.report.charts import format_number
from fewround.results.report.effect_sections import (
    create_effect_card,
    create_series,
    describe_conditions,
)
from fewround.results.report.elements import (
    Card,
    Page,
    Section,
    Table,
    Verdict,
    create_table,
    format_p_value,
)
from fewround.results.report.refit_section import (
    add_limits,
    describe_changes,
    describe_shifts,
    has_previous_fit,
)
from fewround.results.report.run_sections import LISTED_BLOCK_COUNT, format_bound, format_time
from fewround.results.report.validation_section import list_validation_figures
from fewround.results.summary_tables import (
    MAXIMUM_LISTED_ROW_COUNT,
    SHORTENED_ROW_COUNT,
    UNKNOWN_BLOCK_CHANGES,
    list_setting_changes,
    shorten_columns,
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
    statements += [comparison.holdout.describe_change()] if comparison.holdout else []
    if blocks is None:
        statements.append(UNKNOWN_BLOCK_CHANGES)
    else:
        counts = ", ".join(f"{len(x):,} {kind}" for kind, x in blocks.group_changes().items())
        statements.append(f"Blocks: {blocks.unchanged_count:,} unchanged, {counts}.")
    sentences = describe_inference(first), describe_inference(second)
    statements += [f"Both fits: {text}" for text in sentences[0] if text in sentences[1]]
    for side, own, other in zip(SIDES, sentences, sentences[::-1], strict=True):
        statements += [f"The {side} fit: {text}" for text in own if text not in other]
    is_consecutive = has_previous_fit(second, first)
    is_broken = second.changes and list_broken_limits(second.changes)
    if second.changes and not is_consecutive:
        statements.append("The second fit's limits are against a third job, not the first fit.")
    verdict = Verdict("Both fits are complete and verified", statements)
    if is_consecutive or is_broken:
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
        *(describe_changes(second, has_shifts=False) if is_consecutive else ()),
        _describe_fits(first, second, comparison),
        _describe_effects(
            FittedModel(first), FittedModel(second), _describe_intervals(first, second)
        ),
        _describe_coefficients(entries),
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
            **list_validation_figures(fit),
            "Drift bound": f"{drift_bound} {get_drift_unit(fit)}",
            "Merged levels": format_number(len(fit.merged_levels)),
        }

    cards = [Card("First", fields=list_fields(first)), Card("Second", fields=list_fields(second))]
    rows = [
        [name, *("–" if value is None else str(value) for value in values)]
        for name, *values in list_setting_changes(comparison.model_changes)
        if name != "formula"
    ]
    rows += [
        [f"reference of {entry.factor}", str(entry.first), str(entry.second)]
        for entry in comparison.references
    ]
    if rows:
        table = Table(["Setting", "First", "Second"], rows, 3)
        cards.append(Card("Changed settings", table, is_wide=True))
    return Section("fits", "Fits", "", cards)


def _describe_intervals(first: FitResult, second: FitResult) -> str:
    """Return a sentence on each kind of interval that the charts have."""
    pairs = zip(SIDES, (first, second), strict=True)
    names = {side: get_interval_name(fit) for side, fit in pairs if fit.covariance is not None}
    if len(names) == len(SIDES) and len(set(names.values())) == 1:
        return f" Both have {names['first']}."
    return "".join(f" The {side} fit has {name}." for side, name in names.items())


def _describe_effects(first: FittedModel, second: FittedModel, interval_note: str) -> Section:
    note = f"The inputs of both fits, from a common base.{interval_note}"
    is_same_link = first.design.specification.link == second.design.specification.link
    cards = list(_compare_axes(first, second)) if is_same_link else []
    titles = {card.title for card in cards}
    charted = {
        (x.is_numeric, first.get_expression(x.name)) for x in map(first.axes.__getitem__, titles)
    }
    if omitted := [
        name
        for model in (first, second)
        for name, axis in model.axes.items()
        if (axis.is_numeric, model.get_expression(name)) not in charted
    ]:
        note += f" See the coefficients for {', '.join(dict.fromkeys(omitted))}."
    offsets = (first.design.roles.offset, second.design.roles.offset)
    if len({offset and offset.expression for offset in offsets}) > 1:
        note += " The fits have different offsets, which no chart includes."
    cards.sort(key=lambda card: card.line_chart is None)
    return Section("relativities", "Effects", note, cards)


def _compare_axes(first: FittedModel, second: FittedModel) -> Iterator[Card]:
    for old in (axis for axis in first.axes.values() if not axis.is_wide):
        if (
            (new := _find_matching_axis(first, old, second)) is None
            or new.is_numeric != old.is_numeric
            or new.is_wide
        ):
            continue
        shared = [x for x in (old.base, new.base, *old.values) if _has_value(x, old, new)]
        if not shared:
            continue
        values = list(dict.fromkeys([*old.values, *new.values]))
        are_numbers = all(type(value) in (int, float) for value in values)
        values, base = sorted(values) if are_numbers else values, shared[0]
        axis = replace(old, values=values, accepts_null=old.accepts_null or new.accepts_null)
        if (points := _choose_held_values(first, old, second, new)) is None:
            continue  # the coefficients still show the change
        series, note = [], describe_conditions({old.name: base}, points[1] | points[0])
        for side, model, own, held in zip(SIDES, (first, second), (old, new), points, strict=True):
            known = [x for x in axis.values if _has_value(x, own)] + [NULL] * own.accepts_null
            origin = held | {own.name: base}
            effects = model.compute_effects([held | {own.name: x} for x in known], origin)
            by_value = dict(zip(known, effects, strict=True))
            aligned = [by_value.get(value) for value in axis.list_table_values()]
            series.append(create_series(model, side.capitalize(), aligned))
            if omitted := model.list_omitted_inputs(own):
                note += f"; the {side} fit without {', '.join(omitted)}"
        yield create_effect_card(first, axis, series, note)


def _find_matching_axis(model: FittedModel, axis: Axis, other: FittedModel) -> Axis | None:
    """Return `other`'s axis with the expression of `axis`, and if possible its kind and name."""
    expression = model.get_expression(axis.name)
    matches = (x for x in other.axes.values() if other.get_expression(x.name) == expression)
    return min(
        matches, key=lambda x: (x.is_numeric != axis.is_numeric, x.name != axis.name), default=None
    )


def _choose_held_values(
    first: FittedModel, old: Axis, second: FittedModel, new: Axis
) -> list[dict[str, Any]] | None:
    """Return one point of the interacting inputs, by the names of each fit, if they share one."""
    points: list[dict[str, Any]] = [{}, {}]
    for index, model, axis, other in ((1, second, new, first), (0, first, old, second)):
        for name, value in model.list_held_values([axis.name]).items():
            own, points[index][name] = model.axes.get(name), value
            if own is None and name in other.base_values:
                points[1 - index][name] = value
            elif own and (match := _find_matching_axis(model, own, other)):
                shared = [x for x in (value, match.base, *own.values) if _has_value(x, own, match)]
                if not shared:
                    return None
                points[index][name] = points[1 - index][match.name] = shared[0]
    held = [set(map(x.get_expression, y)) for x, y in zip((first, second), points, strict=True)]
    for expressions, others in (held, held[::-1]):
        if set(list_columns(*(expressions - others))) & set(list_columns(*others)):
            return None  # such as `age` and `cut(age)`, whose bases may contradict each other
    return points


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


def _describe_coefficients(entries: Sequence[CoefficientChange]) -> Section:
    """Return the coefficients of both fits, by the size of their change, and then the others."""
    shared = [entry for entry in entries if entry.first and entry.second]
    columns = shorten_columns(tabulate_changes(shared))
    note = "A difference is the second estimate minus the first, on common references."
    key, axis_title = "difference", "Difference"
    if "shift" in columns:
        note += " A shift is that in standard errors of the first: a scale, and not a test."
        key, axis_title = "shift", "Shift in standard errors"
    title = f"{len(shared):,} coefficients, by {key}"
    if len(columns["name"].values) < len(shared):
        title = f"The first {len(columns['name'].values)} of {title}"
    cards = [describe_shifts(title, columns, axis_title)] if shared else []
    for kind, estimates in (
        ("Added", {entry.name: entry.second for entry in entries if not entry.first}),
        ("Removed", {entry.name: entry.first for entry in entries if not entry.second}),
    ):
        rows = [
            [name, format_number(item.estimate), format_number(item.standard_error)]
            for name, item in estimates.items()
            if item
        ]
        table = Table(["Coefficient", "Estimate", "Std. error"], rows)
        count = f"{len(rows):,}"
        if len(rows) > MAXIMUM_LISTED_ROW_COUNT:
            table = replace(table, rows=rows[:SHORTENED_ROW_COUNT])
            count = f"the first {SHORTENED_ROW_COUNT} of {count}"
        cards += [Card(f"{kind} coefficients", table, note=count)] if rows else []
    return Section("coefficients", "Coefficients", note, cards)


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
