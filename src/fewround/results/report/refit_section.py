"""What a fit changed from its previous one, and the limits on that change."""

from dataclasses import replace

from fewround.errors import abbreviate_names
from fewround.protocol.limits import (
    LIMIT_TITLES,
    describe_causes,
    describe_held_deliveries,
    describe_removal,
    describe_rescaled_columns,
    format_bound,
    format_value,
    list_broken_limits,
    list_findings,
    list_limits,
)
from fewround.protocol.results import FitResult, Limit, RefitChanges
from fewround.results.report.charts import (
    Series,
    create_level_chart,
    create_value_scale,
    format_number,
)
from fewround.results.report.elements import Card, Section, Table, Verdict, create_table
from fewround.results.report.model_sections import format_ratio
from fewround.results.summary_tables import Columns, tabulate_shifts

_OPTION_NAMES = {
    "mean_rate_change": "rate change",
    "rms_rate_change": "rate change",
    "delivery_rate_change": "rate change",
    "delivery_ratio": "delivery ratio",
}
_LEVEL_CHANGES = {"added": "new", "removed": "removed", "reference": "the new reference"}


def add_limits(verdict: Verdict, fit: FitResult, subject: str = "This fit") -> Verdict:
    """Return `verdict` with the changes of `fit`, as a failure if it breaks a limit or is held."""
    if held := describe_held_deliveries(fit.held_deliveries):
        title = f"Verified, but {subject.lower()} has the rows of a held delivery"
        title = verdict.title if verdict.is_failure else title
        verdict = Verdict(title, [*held, *verdict.statements], is_failure=True)
    if fit.changes is None:
        return verdict
    changes, broken = fit.changes, list_broken_limits(fit.changes)
    statements = [
        f"{subject} follows job {_get_previous_job_id(fit, changes)}. The change in the mean"
        f" rate is {format_value(list_limits(changes)[0])}.",
        *list_findings(changes),
        *map(_describe_broken_limit, broken),
    ]
    if not broken:
        passed = [limit for limit in list_limits(changes) if limit.status == "passed"]
        outcome = (
            f"is within the {_name_limits(passed)}" if passed else "has no limit on its changes"
        )
        title = verdict.title if verdict.is_failure else f"{verdict.title}. {subject} {outcome}"
        return replace(verdict, title=title, statements=[*verdict.statements, *statements])
    title = f"Verified, but {subject.lower()} is beyond the {_name_limits(broken)}"
    title = verdict.title if verdict.is_failure else title
    return Verdict(title, [*statements, *verdict.statements], is_failure=True)


def _name_limits(limits: list[Limit]) -> str:
    names = (
        f"{_OPTION_NAMES[limit.name]} limit of {format_bound(limit)}"
        if limit.name in _OPTION_NAMES
        else "bounds on its columns' means"
        for limit in limits
    )
    return " and the ".join(dict.fromkeys(names))


def _describe_broken_limit(limit: Limit) -> str:
    text = f"Broken limit. {LIMIT_TITLES[limit.name]}: {format_value(limit)}"
    if limit.name == "column_means":
        return f"{text}. They include {describe_causes(limit)}."
    causes = describe_causes(limit)
    return f"{text}, against {format_bound(limit)}." + (causes and f" Largest in {causes}.")


def describe_changes(fit: FitResult, has_shifts: bool = True) -> list[Section]:
    """Return the section, if the fit has a previous one. A comparison has its own shifts."""
    if (changes := fit.changes) is None:
        return []
    note, figures = f"Job {fit.job_id} against job {_get_previous_job_id(fit, changes)}.", {}
    if (blocks := changes.new_blocks) is None:
        note += " The new rows are unknown: the store lacks the previous snapshot, or the"
        note += " previous fit cannot score them."
    elif not blocks.block_count:
        note += " No file is new."
    else:
        note += " The figures are of the new and restated files, under the previous fit."
        figures = {
            "New files": format_number(blocks.block_count),
            "New rows": format_number(blocks.row_count),
            "Fitted new rows": format_number(blocks.fitted_row_count),
            "Actual": format_number(blocks.actual),
            "Expected": format_number(blocks.expected),
            "Actual / expected": (format_ratio if (blocks.ratio or 0) < 1e6 else format_number)(
                blocks.ratio
            ),
        }
        if blocks.fitted_row_count in (None, blocks.row_count):
            del figures["Fitted new rows"]
        else:
            note += " Actual and expected cover only the rows that the model fits."
        if blocks.largest_part_ratio > 1:
            note += f" A part of the files differs by a factor of {blocks.largest_part_ratio:.2f}."
        if sentence := describe_rescaled_columns(blocks):
            note += f" {sentence}"
        if blocks.usual_ratio is not None:
            figures["Usual actual / expected"] = format_ratio(blocks.usual_ratio)
    if removed := changes.removed_blocks:
        note += f" {describe_removal(removed)}"
        figures["Removed files"] = format_number(removed.block_count)
        figures["Removed rows"] = format_number(removed.row_count)
    rows = [
        [LIMIT_TITLES[x.name], x.status.replace("_", " "), format_value(x), format_bound(x)]
        for x in list_limits(changes)
    ]
    cards = [Card("Limits", Table(["Limit", "Status", "Value", "Bound"], rows, 2))]
    fallbacks = {(x.factor, x.level): f"; counts as {x.fallback}" for x in fit.merged_levels}
    rows = [
        [x.factor, str(x.level), _LEVEL_CHANGES[x.change] + fallbacks.get((x.factor, x.level), "")]
        for x in changes.levels
    ]
    if rows:
        cards.append(Card("Changed levels", Table(["Factor", "Level", "Change"], rows, 3)))
    else:
        note += " No level gained or lost a coefficient."
    if fit.merged_levels:
        labels = abbreviate_names(f"{x.level_text} of {x.factor}" for x in fit.merged_levels)
        note += f" These labels count as a fallback, since this fit or an earlier one: {labels}."
    if has_shifts and changes.shifts:
        columns = tabulate_shifts(changes.shifts)
        cards.append(
            describe_shifts("Coefficients", columns, "Shift in this fit's standard errors")
        )
    elif has_shifts:
        note += " No coefficient has a shift in standard errors: report both fits together."
    return [Section("changes", "Changes", note, cards, figures)]


def describe_shifts(title: str, columns: Columns, axis_title: str) -> Card:
    """Return `columns`, with a chart of the numbers in the last one if it has any."""
    *_, column = columns.values()
    series = [Series(axis_title, [None if isinstance(x, str) else x for x in column.values])]
    chart = create_level_chart(create_value_scale(axis_title, series, 0), series, 0)
    has_chart = bool(series[0].list_numbers())
    return Card(
        title, create_table(columns), level_chart=chart if has_chart else None, is_wide=True
    )


def has_previous_fit(fit: FitResult, previous: FitResult) -> bool:
    return fit.changes is not None and _get_previous_job_id(fit, fit.changes) == previous.job_id


def _get_previous_job_id(fit: FitResult, changes: RefitChanges) -> str | None:
    return fit.manifest.refit.job_id if fit.manifest.refit else changes.previous_job_id
