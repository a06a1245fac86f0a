"""The tables that both the terminal and the report show. It must not import NumPy.

`client.text.format_columns` renders one as text, and `elements.create_table` for the page.
"""

import math
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

from msgspec import Struct
from msgspec.structs import replace

from fewround.errors import abbreviate_names
from fewround.protocol.results import (
    Coefficient,
    ConstraintEntry,
    CredibilityEntry,
    FitResult,
    FusedEntry,
    Group,
    PathPoint,
    Shift,
    SmoothEntry,
    TwoWayCell,
    exponentiate,
)

if TYPE_CHECKING:  # `fewround fit` imports this module, and needs no comparison
    from fewround.protocol.comparison import CoefficientChange, PathChange, SettingChange

LISTED_DIRECTORY_COUNT = 40
# Only a wide factor gives a table more rows than the first. It is then shortened to the second.
MAXIMUM_LISTED_ROW_COUNT, SHORTENED_ROW_COUNT = 2100, 50
UNKNOWN_BLOCK_CHANGES = (
    "Blocks: not compared, because a manifest is compact. Compare the two job ids instead."
)


class Column(Struct, frozen=True):
    title: str
    values: Sequence[Any]  # a string is shown as it is, and None is missing
    style: str = ""  # the format of its numbers; empty for a column of text
    has_fixed_style: bool = False  # otherwise the page rounds to significant digits
    is_printed: bool = True  # False omits it in the terminal


Columns = dict[str, Column]


def shorten_columns(columns: Columns) -> Columns:
    """Return a long table's rows with the most exposure or, without that column, its first rows."""
    row_count = max((len(column.values) for column in columns.values()), default=0)
    if row_count <= MAXIMUM_LISTED_ROW_COUNT:
        return columns
    sizes = columns["exposure"].values if "exposure" in columns else [0] * row_count
    indices = sorted(range(row_count), key=lambda index: -sizes[index])[:SHORTENED_ROW_COUNT]
    return {
        key: replace(column, values=[column.values[index] for index in indices])
        for key, column in columns.items()
    }


def tabulate_coefficients(coefficients: Sequence[Coefficient]) -> Columns:
    """A column without any value is omitted."""
    columns = _fill_columns(
        coefficients,
        name=Column("Coefficient", ()),
        estimate=Column("Estimate", (), "#.6g"),
        standard_error=Column("Std. error", (), "#.4g"),
        lower=Column("Lower", (), "#.6g", is_printed=False),
        upper=Column("Upper", (), "#.6g", is_printed=False),
        statistic=Column("Statistic", (), ".2f"),
        p_value=Column("p-value", (), ".4f"),
        relativity=Column("Relativity", (), "#.5g"),
    )
    return {key: x for key, x in columns.items() if any(y is not None for y in x.values)}


def tabulate_credibility(entries: Sequence[CredibilityEntry]) -> Columns:
    sources = ["estimated" if entry.is_estimated else "given" for entry in entries]
    counts = [f"{x.effective_degrees_of_freedom:.2f} of {x.coefficient_count:,}" for x in entries]
    return {
        "term": Column("Term", [entry.term for entry in entries]),
        "source": Column("Source", sources, is_printed=False),
        "strength": Column("Credibility", [entry.strength for entry in entries], ".5g"),
        "deviation": Column("Std. deviation", [x.standard_deviation for x in entries], ".4g"),
        "counts": Column("Degrees of freedom", counts, "s"),
    }


def tabulate_constraints(fit: FitResult, entries: Sequence[ConstraintEntry]) -> Columns:
    def describe_interval(lower: float | None, upper: float | None) -> str:
        if lower is None or upper is None:
            return f"at most {upper:.5g}" if lower is None else f"at least {lower:.5g}"
        return f"{lower:.5g} to {upper:.5g}"

    def describe_kind(entry: ConstraintEntry) -> str:
        if entry.kind != "bounded":
            return entry.kind
        text = describe_interval(*(ends := (entry.lower, entry.upper)))
        if fit.model.link in ("identity", "probit"):
            return text
        ratios = (None if end is None else exponentiate(end) for end in ends)
        return f"{text} (relativity {describe_interval(*ratios)})"

    counts = [f"{entry.free_count:,} of {entry.coefficient_count:,}" for entry in entries]
    return {
        "term": Column("Constrained term", [entry.term for entry in entries]),
        "kind": Column("Constraint", list(map(describe_kind, entries))),
        "counts": Column("Free parameters", counts, "s"),
    }


def tabulate_fused_levels(entries: Sequence[FusedEntry]) -> Columns:
    rows = [(entry, labels) for entry in entries for labels in entry.groups]
    texts = [
        f"{labels[0]} to {labels[-1]}"
        if entry.is_ordered and len(labels) > 2
        else abbreviate_names(map(str, labels), 20)
        for entry, labels in rows
    ]
    return {
        "term": Column("Fused term", [entry.term for entry, _ in rows]),
        "levels": Column("Levels with one coefficient", texts),
    }


def tabulate_smooths(entries: Sequence[SmoothEntry]) -> Columns:
    sources = ["estimated" if entry.is_estimated else "given" for entry in entries]
    strengths = [", ".join(f"{value:.4g}" for value in entry.strengths) for entry in entries]
    counts = [f"{x.effective_degrees_of_freedom:.2f} of {x.coefficient_count:,}" for x in entries]
    return {
        "term": Column("Smooth term", [entry.term for entry in entries]),
        "source": Column("Source", sources, is_printed=False),
        "strengths": Column("Strength", strengths, "s"),
        "counts": Column("Degrees of freedom", counts, "s"),
    }


def tabulate_path(fit: FitResult, path: Sequence[PathPoint]) -> Columns:
    counts = [sum(map(bool, point.coefficients)) for point in path]
    return {
        "choice": Column("", ["chosen" * (point.alpha == fit.model.alpha) for point in path]),
        "alpha": Column("Alpha", [point.alpha for point in path], ".4g"),
        "count": Column("Non-zero coefficients", counts, ",d"),
        "deviance": Column(
            "Deviance", [point.deviance for point in path], ",.2f", has_fixed_style=True
        ),
        "held_out": Column(
            "Cross-validated deviance",
            [point.held_out_deviance for point in path],
            ",.2f",
            has_fixed_style=True,
        ),
    }


def tabulate_groups(title: str, groups: Sequence[Group]) -> Columns:
    labels = Column(title, [str(group.label) for group in groups])
    return {"label": labels} | _tabulate_totals(groups)


def tabulate_cells(axes: Sequence[str], cells: Sequence[TwoWayCell]) -> Columns:
    labels = {
        f"label_{index}": Column(title, [str(cell.labels[index]) for cell in cells])
        for index, title in enumerate(axes)
    }
    return labels | _tabulate_totals(cells)


def format_ratio_interval(group: Group | TwoWayCell) -> str | None:
    if group.ratio_lower is None or group.ratio_upper is None:
        return None
    ends = group.ratio_lower, group.ratio_upper
    return " to ".join(format(end, ".3f" if abs(end) < 100 else ".3g") for end in ends)


def _tabulate_totals(groups: Sequence[Group | TwoWayCell]) -> Columns:
    columns = _fill_columns(
        groups,
        row_count=Column("Rows", (), ",d"),
        exposure=Column("Exposure", (), ",.1f"),
        actual=Column("Actual", (), ",.1f"),
        expected=Column("Expected", (), ",.1f"),
        ratio=Column("Actual/expected", (), ".3f", has_fixed_style=True),
    )
    if any(intervals := list(map(format_ratio_interval, groups))):
        columns["interval"] = Column("95% interval", intervals, "s")
    return columns


def tabulate_shifts(shifts: Sequence[Shift]) -> Columns:
    return _fill_columns(
        shifts,
        name=Column("Largest shifts", ()),
        previous=Column("Previous", (), "#.6g"),
        estimate=Column("Estimate", (), "#.6g"),
        shift=Column("Std. errors", (), "+.2f", has_fixed_style=True),
    )


def tabulate_changes(coefficients: Sequence["CoefficientChange"]) -> Columns:
    """List the coefficients of both fits by shift, or else by difference, and then the others.

    One that has changed although a constraint fixed it has no shift, and precedes those that have.
    The last column has the key "shift" or, if no coefficient has one, "difference".
    """

    def get_rank(entry: "CoefficientChange") -> tuple[float, ...]:
        sizes = (math.inf if x is None else -abs(x) for x in (entry.shift, entry.difference))
        is_released = entry.first and entry.first.standard_error == 0 and entry.difference
        return not (entry.first and entry.second), not is_released, *sizes

    entries = sorted(coefficients, key=get_rank)
    columns = {
        "name": Column("Coefficient", [entry.name for entry in entries]),
        "first": Column("First", [x.first and x.first.estimate for x in entries], "#.6g"),
        "second": Column("Second", [x.second and x.second.estimate for x in entries], "#.6g"),
    }
    key, title, style = "difference", "Difference", "+.4g"
    if any(entry.shift is not None for entry in entries):
        key, title, style = "shift", "Shift in s.e.", "+.2f"
        errors = [(side := x.first or x.second) and side.standard_error for x in entries]
        columns["standard_error"] = Column("Std. error", errors, "#.4g")
    changes = [
        (getattr(x, key) if x.second else "removed") if x.first else "added" for x in entries
    ]
    return columns | {key: Column(title, changes, style, has_fixed_style=True)}


def list_setting_changes(
    changes: Mapping[str, "SettingChange"],
) -> list[tuple[str, object, object]]:
    """Return each name with its two values, and for a table such as `terms`, each changed entry."""
    entries: list[tuple[str, object, object]] = []
    for key, change in changes.items():
        first, second = change.first or {}, change.second or {}
        if not (isinstance(first, dict) and isinstance(second, dict) and (first or second)):
            entries.append((key, change.first, change.second))
            continue
        prefix = "term" if key == "terms" else f"{key} of"
        entries += [
            (f"{prefix} {name}", first.get(name), second.get(name))
            for name in first | second
            if first.get(name) != second.get(name)
        ]
    return entries


def tabulate_directories(directories: Sequence["PathChange"]) -> Columns:
    entries = directories[:LISTED_DIRECTORY_COUNT]
    hidden_count = len(directories) - len(entries)
    footer = [f"{hidden_count:,} more, which --json lists"] if hidden_count else []
    columns = {"path": Column("Changed directory", [entry.path for entry in entries] + footer)}
    for side in ("first", "second"):
        row_counts = [getattr(entry, f"{side}_row_count") for entry in entries]
        columns[side] = Column(f"{side.capitalize()} rows", row_counts + [None] * len(footer), ",d")
    return columns


def _fill_columns(records: Sequence[object], **columns: Column) -> Columns:
    """Give each of `columns` the values of the attribute that its key names."""
    return {
        key: replace(column, values=[getattr(record, key) for record in records])
        for key, column in columns.items()
    }
