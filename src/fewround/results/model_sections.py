"""The sections of the report that describe the model and its predictions."""

from collections.abc import Callable, Sequence
from typing import Any

from fewround.results.charts import Series, create_chart, format_number
from fewround.results.curves import list_curves
from fewround.results.layout import Card, Section, Table
from fewround.results.rating_tables import Cell, RatingTable, exponentiate, list_rating_tables

Document = dict[str, Any]

MAXIMUM_UNSORTED_LEVEL_COUNT = 40  # more levels than this are readable only in order of size


def describe_relativities(fit: Document, evaluation: Document | None) -> Section:
    link = fit["model"]["link"]
    name = {"log": "Relativity", "logit": "Odds ratio", "identity": "Effect"}[link]
    exposures = {  # a band is represented by its lower edge
        table["name"]: {
            group.get("lower", group["label"]): group["exposure"] for group in table["groups"]
        }
        for table in (evaluation["tables"] if evaluation else ())
    }
    numeric_exposures = {
        column: {key: size for key, size in sizes.items() if type(key) in (int, float)}
        for column, sizes in exposures.items()
    }
    exposure_name = _name_exposure(fit)
    tables = [table for table in list_rating_tables(fit) if not table.is_polynomial]
    cards = [
        _describe_rating_table(
            table, name, exposures.get(":".join(table.factor_names)), exposure_name
        )
        for table in [*tables, *list_curves(fit, numeric_exposures)]
        if table.factor_names
    ]
    rows = [
        [table.variable_name or table.name, *_format_cell(table.cells[0], name)]
        for table in tables
        if not table.factor_names
    ]
    if rows:
        header = ["Term", name, "Lower", "Upper"]
        note = "per unit of the term; the intercept has every number at zero"
        cards.append(Card("Base and numeric terms", Table(header, rows), note=note))
    title = {"Relativity": "Relativities"}.get(name, f"{name}s")
    note = (
        "Each level against its factor's reference, and each value of a numeric column against its"
        " most frequent band, with 95% confidence intervals. Interactions have their own charts."
    )
    return Section("relativities", title, note, cards)


def describe_evaluation(fit: Document, evaluation: Document | None) -> Section:
    title = "Actual against expected"
    if evaluation is None:
        note = f"This needs the rows: run `fewround report {fit['job_id']}` with the cluster."
        return Section("evaluation", title, note, [])
    manifest, exposure_name = evaluation["manifest"], _name_exposure(fit)
    where = f" where {evaluation['where']}" if evaluation["where"] else ""
    note = (
        f"Mean response on dataset {manifest['dataset']}, snapshot {manifest['snapshot']}{where}"
        f" (job {evaluation['job_id']}). All bars on this page are from these rows."
    )
    figures = {
        "Rows": format_number(evaluation["row_count"]),
        "Actual": format_number(evaluation["actual"]),
        "Expected": format_number(evaluation["expected"]),
        "Actual / expected": _format_ratio(evaluation["ratio"]),
        "Deviance": format_number(evaluation["deviance"], 6),
        "Gini": _format_ratio(evaluation["gini"]),
    }
    lift_note = "groups of similar size, by predicted rate"
    cards = [_describe_groups("Lift", evaluation["lift"], exposure_name, True, lift_note)]
    for table in sorted(evaluation["tables"], key=lambda table: table["is_in_model"]):
        groups = table["groups"]
        is_ordered = table["kind"] == "bands" or _are_ordered([group["label"] for group in groups])
        notes = [] if table["is_in_model"] else ["not in the model"]
        if not is_ordered and len(groups) > MAXIMUM_UNSORTED_LEVEL_COUNT:
            groups = sorted(groups, key=lambda group: _get_rate(group, "expected") or 0.0)
            notes.append(f"{len(groups):,} levels, sorted by expected rate")
        card = _describe_groups(table["name"], groups, exposure_name, is_ordered, "; ".join(notes))
        cards.append(card)
    return Section("evaluation", title, note, cards, figures)


def describe_terms(fit: Document) -> Section:
    rows = [
        [
            test["term"],
            format_number(test["statistic"]),
            format_number(test["degrees_of_freedom"]),
            _format_p_value(test["p_value"]),
        ]
        for test in fit["term_tests"]
    ]
    cards = [Card("Wald tests", Table(["Term", "χ²", "Degrees of freedom", "p-value"], rows))]
    merged = [
        [
            *(str(entry[key]) for key in ("factor", "level", "fallback")),
            entry["reason"].replace("_", "-"),
            *(format_number(entry[key]) for key in ("row_count", "exposure")),
        ]
        for entry in fit["merged_levels"]
    ]
    note = "Each test is of the hypothesis that all coefficients of a term are zero."
    if merged:
        header = ["Factor", "Level", "Merged into", "Reason", "Rows", "Exposure"]
        cards.append(Card("Merged levels", Table(header, merged, 4)))
    else:
        note += " No level was merged into a fallback."
    return Section("terms", "Terms", note, cards)


def describe_coefficients(fit: Document) -> Section:
    keys = ("estimate", "standard_error", "lower", "upper", "statistic")
    rows = [
        [
            entry["name"],
            *(format_number(entry[key]) for key in keys),
            _format_p_value(entry["p_value"]),
        ]
        for entry in fit["coefficients"]
    ]
    header = ["Coefficient", "Estimate", "Standard error", "Lower", "Upper", "Statistic", "p-value"]
    note = f"On the scale of the {fit['model']['link']} link, with 95% confidence intervals."
    card = Card(f"{len(rows):,} coefficients", Table(header, rows), is_wide=True)
    return Section("coefficients", "Coefficients", note, [card])


def _describe_rating_table(
    table: RatingTable, name: str, exposures: dict[Any, float] | None, exposure_name: str
) -> Card:
    cells, notes = (
        table.cells,
        [f"per unit of {table.variable_name}"] if table.variable_name else [],
    )
    is_ordered = len(table.factor_names) == 1 and _are_ordered([cell.levels[0] for cell in cells])
    if (
        not is_ordered
        and len(table.factor_names) == 1
        and len(cells) > MAXIMUM_UNSORTED_LEVEL_COUNT
    ):
        cells = sorted(cells, key=lambda cell: cell.estimate)
        notes.append(f"{len(cells):,} levels, sorted by {name.lower()}")
    if not any(cell.coefficient for cell in cells):
        notes.append("fixed")
    convert = _get_conversion(name)
    labels = [" × ".join(map(_format_level, cell.levels)) for cell in cells]
    intervals = [
        (convert(cell.coefficient["lower"]), convert(cell.coefficient["upper"]))
        if cell.coefficient
        else None
        for cell in cells
    ]
    header = ["Level", name, "Lower", "Upper"]
    rows = [[label, *_format_cell(cell, name)] for label, cell in zip(labels, cells, strict=True)]
    bars = None
    if exposures is not None:
        bars = Series(exposure_name, [exposures.get(cell.levels[0], 0.0) for cell in cells])
        header.append(exposure_name)
        rows = [[*row, format_number(size)] for row, size in zip(rows, bars.values, strict=True)]
    chart = create_chart(
        f"{name} by {table.name}",
        labels,
        [Series(name, [convert(cell.estimate) for cell in cells], intervals)],
        bars=bars,
        baseline=convert(0.0),
        is_logarithmic=name != "Effect",
        is_ordered=is_ordered,
    )
    return Card(table.name, Table(header, rows), chart, note="; ".join(notes))


def _describe_groups(
    title: str, groups: Sequence[Document], exposure_name: str, is_ordered: bool, note: str
) -> Card:
    labels = [str(group["label"]) for group in groups]
    series = [
        Series(key.capitalize(), [_get_rate(group, key) for group in groups])
        for key in ("expected", "actual")
    ]
    bars = Series(exposure_name, [group["exposure"] for group in groups])
    chart = create_chart(
        f"Actual and expected by {title}", labels, series, bars=bars, is_ordered=is_ordered
    )
    keys = ("exposure", "actual", "expected")
    rows = [
        [label, *(format_number(group[key]) for key in keys), _format_ratio(group["ratio"])]
        for label, group in zip(labels, groups, strict=True)
    ]
    header = ["Group", exposure_name, "Actual", "Expected", "Ratio"]
    return Card(title, Table(header, rows), chart, note=note)


def _name_exposure(fit: Document) -> str:
    model = fit["model"]
    return "Exposure" if model.get("exposure") else "Weight" if model.get("weights") else "Rows"


def _are_ordered(labels: Sequence[Any]) -> bool:
    """Numbers and the bands of `cut` lie on a scale; other labels do not."""
    return all(
        type(label) in (int, float) or (isinstance(label, str) and label.startswith(("(", "[")))
        for label in labels
    )


def _get_conversion(name: str) -> Callable[[float], float]:
    return float if name == "Effect" else lambda value: min(exponentiate(value), 1e300)


def _get_rate(group: Document, key: str) -> float | None:
    return group[key] / group["exposure"] if group["exposure"] else None


def _format_level(level: Any) -> str:
    return (
        "other"
        if level is None
        else format_number(level, 5)
        if isinstance(level, float)
        else str(level)
    )


def _format_cell(cell: Cell, name: str) -> list[str]:
    convert = _get_conversion(name)
    ends = [
        convert(cell.coefficient[key]) if cell.coefficient else None for key in ("lower", "upper")
    ]
    return [format_number(value, 5) for value in (convert(cell.estimate), *ends)]


def _format_ratio(value: float | None) -> str:
    return "–" if value is None else f"{value:.3f}"


def _format_p_value(value: float | None) -> str:
    return "–" if value is None else "< 0.0001" if value < 1e-4 else f"{value:.4f}"
