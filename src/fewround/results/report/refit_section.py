"""What a fit changed from its previous one, and the limits on that change."""

from dataclasses import replace

from fewround.errors import abbreviate_names
from fewround.protocol.limits import (
    LIMIT_TITLES,
    describe_causes,
    describe_held_deliveries,
    format_bound,
    format_value,
    list_broken_limits,
    list_limits,
)
from fewround.protocol.results import FitResult, RefitChanges
from fewround.results.report.charts import (
    Series,
    create_level_chart,
    create_value_scale,
    format_number,
)
from fewround.results.report.layout import Card, Section, Table, Verdict, create_table
from fewround.results.report.model_sections import format_ratio
from fewround.results.summary_tables import Columns, tabulate_shifts

_OPTION_NAMES = {
    "mean_rate_change": "rate change",
    "rms_rate_change": "rate change",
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
    broken = list_broken_limits(fit.changes)
    statements = [
        f"{subject} follows job {_get_previous_job_id(fit, fit.changes)}. The change in the mean"
        f" rate is {format_value(list_limits(fit.changes)[0])}.",
        *(
            f"Broken limit. {LIMIT_TITLES[limit.name]}: {format_value(limit)}, against"
            f" {format_bound(limit)}."
            + (f" Largest in {causes}." if (causes := describe_causes(limit)) else "")
            for limit in broken
        ),
    ]
    if not broken:
        return replace(verdict, statements=[*verdict.statements, *statements])
    bounds = dict.fromkeys(f"{_OPTION_NAMES[x.name]} limit of {format_bound(x)}" for x in broken)
    title = f"Verified, but {subject.lower()} is beyond the {' and the '.join(bounds)}"
    title = verdict.title if verdict.is_failure else title
    return Verdict(title, [*statements, *verdict.statements], is_failure=True)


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
            "Actual": format_number(blocks.actual),
            "Expected": format_number(blocks.expected),
            "Actual / expected": format_ratio(blocks.ratio),
        }
        if blocks.part_ratio and blocks.part_ratio > 1:
            note += f" A part of the files differs by a factor of {blocks.part_ratio:.2f}."
        if names := ", ".join(blocks.rescaled_columns):
            note += f" The values of {names} are in another unit than the fitted ones."
        if blocks.usual_ratio is not None:
            figures["Usual actual / expected"] = format_ratio(blocks.usual_ratio)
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
        labels = abbreviate_names(f"{x.level} of {x.factor}" for x in fit.merged_levels)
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
