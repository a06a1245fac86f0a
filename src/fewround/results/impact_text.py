"""The sentences and tables of an impact analysis, for the terminal and the report."""

from collections.abc import Sequence

from fewround.protocol.impact import CapEffect, CapSide, Impact, ImpactGroup
from fewround.protocol.results import EvaluationResult
from fewround.results.summary_tables import Column, Columns

CHANGE_STYLE = "+z.1%"


def describe_baseline(impact: Impact) -> list[str]:
    """Return what the baseline is, its unit and level, and whether it was fitted to the rows."""
    source = f"the column {impact.baseline_column}"
    if impact.baseline_job_id is not None:
        source = f"the predictions of job {impact.baseline_job_id}"
    if impact.baseline_severity_job_id is not None:
        source += f" times job {impact.baseline_severity_job_id}"
    unit = f"per unit of {impact.baseline_divisor}" if impact.baseline_divisor else "per row"
    level = "not rebased"
    if impact.rebase_factor is not None:
        level = f"rebased to the expected total by the factor {impact.rebase_factor:.6g}"
    sentences = [f"Baseline: {source}, {unit}, {level}."]
    if impact.is_baseline_held_out:
        sentences.append("The baseline's conditions exclude all of these rows from its fit.")
    elif impact.is_baseline_held_out is not None:
        sentences.append("The baseline may have been fitted to these rows, which would favour it.")
    return sentences


def describe_cap(cap: CapEffect, exposure: float) -> list[str]:
    """Return the rows that `cap` limits, among a total of `exposure`, and its two factors."""

    def describe_side(side: CapSide, noun: str) -> str:
        return (
            f"{noun} in {side.row_count:,} {'row' if side.row_count == 1 else 'rows'}"
            f" ({side.exposure / exposure:.1%} of the exposure, {side.adjustment:+z,.1f})"
        )

    balance = "No factor before the cap restores it, because the total change is beyond the cap."
    if cap.balancing_factor is not None:
        balance = (
            f"Before the cap, the balancing factor {cap.balancing_factor:.5f}"
            f" (±{cap.balancing_factor_error_bound:.1g}) does so within the cap."
        )
    return [
        f"A cap of ±{100 * cap.share:g}% limits {describe_side(cap.increases, 'increases')}"
        f" and {describe_side(cap.decreases, 'decreases')}.",
        f"The capped total is {cap.capped:,.1f}, a change of {cap.change:+z.2%}."
        f" The off-balance factor {cap.off_balance_factor:.5f} restores the expected total.",
        balance,
    ]


def tabulate_impact_groups(titles: Sequence[str], groups: Sequence[ImpactGroup]) -> Columns:
    """Return a column for the labels of each axis in `titles`, and the totals of `groups`."""
    columns = {
        f"label_{index}": Column(title, [str(group.labels[index]) for group in groups])
        for index, title in enumerate(titles)
    }
    columns["row_count"] = Column("Rows", [group.row_count for group in groups], ",d")
    for key in ("exposure", "actual", "baseline", "expected"):
        columns[key] = Column(key.capitalize(), [getattr(group, key) for group in groups], ",.1f")
    changes = {"change": ("Change", [group.change for group in groups])}
    if capped := [x.capped / x.baseline - 1 for x in groups if x.capped is not None]:
        changes["capped"] = ("After cap", capped)
    return columns | {
        key: Column(title, values, CHANGE_STYLE, has_fixed_style=True)
        for key, (title, values) in changes.items()
    }


def tabulate_double_lift(groups: Sequence[ImpactGroup]) -> Columns:
    """Return the totals of `groups`, and the actual over each of the two predictions."""
    columns = tabulate_impact_groups(["Double lift"], groups)
    columns.pop("capped", None)
    for key in ("baseline", "expected"):
        ratios = [group.actual / getattr(group, key) for group in groups]
        columns[f"{key}_ratio"] = Column(f"Actual/{key}", ratios, ".3f", has_fixed_style=True)
    return columns


def tabulate_quantiles(impact: Impact) -> Columns:
    """Return the quantiles of the change by exposure, between its exact extremes."""
    quantiles = impact.quantiles
    labels = ["minimum", *(f"{item.share:.0%}" for item in quantiles), "maximum"]
    changes = [impact.minimum_change, *(item.change for item in quantiles), impact.maximum_change]
    bounds = [None, *(f"{100 * item.error_bound:.2g}%" for item in quantiles), None]
    return {
        "label": Column("Quantile by exposure", labels),
        "change": Column("Change", changes, "+z.2%", has_fixed_style=True),
        "bound": Column("Error bound", bounds, "s"),
    }


def tabulate_scores(evaluation: EvaluationResult, impact: Impact) -> Columns:
    """Return the total, the deviance and the Gini of the baseline and of the evaluated model."""
    totals = [impact.baseline, evaluation.expected]
    ratios = [evaluation.actual / total for total in totals]
    bounds = [impact.baseline_gini_error_bound, evaluation.gini_error_bound]
    columns = {
        "label": Column("Prediction", ["baseline", "expected"]),
        "total": Column("Total", totals, ",.1f"),
        "ratio": Column("Actual/total", ratios, ".4f", has_fixed_style=True),
        "deviance": Column(
            "Deviance", [impact.baseline_deviance, evaluation.deviance], ",.2f", True
        ),
        "gini": Column("Gini", [impact.baseline_gini, evaluation.gini], ".4f", True),
        "bound": Column("Error bound", [x if x is None else f"{x:.2g}" for x in bounds], "s"),
    }
    return {key: x for key, x in columns.items() if any(value is not None for value in x.values)}
