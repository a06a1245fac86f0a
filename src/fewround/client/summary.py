"""The text form of a complete fit."""

from __future__ import annotations

from fewround.client.text import escape_text, format_count, format_table, format_value

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

MODEL_SETTINGS = ("family", "link", "power", "shape", "exposure", "offset", "weights", "where")
COEFFICIENT_COLUMNS = {
    "estimate": ("Estimate", "#.6g"),
    "standard_error": ("Std. error", "#.4g"),
    "statistic": ("Statistic", ".2f"),
    "p_value": ("p-value", ".4f"),
    "relativity": ("Relativity", "#.5g"),
}


def format_fit(document: dict[str, Any]) -> str:
    sections = [
        format_model(document["model"]),
        format_coefficients(document["coefficients"]),
        "\n".join(map(format_merged_level, document["merged_levels"])),
        format_statistics(document),
    ]
    return "\n\n".join(filter(None, sections))


def format_model(model: dict[str, Any]) -> str:
    settings = [f"{key}: {model[key]}" for key in MODEL_SETTINGS if model.get(key) is not None]
    return f"{escape_text(' '.join(model['formula'].split()))}\n{escape_text(', '.join(settings))}"


def format_coefficients(coefficients: list[dict[str, Any]]) -> str:
    keys = [key for key in COEFFICIENT_COLUMNS if any(c.get(key) is not None for c in coefficients)]
    rows = [
        [
            coefficient["name"],
            *(format_value(coefficient[key], COEFFICIENT_COLUMNS[key][1]) for key in keys),
        ]
        for coefficient in coefficients
    ]
    return format_table(["Coefficient", *(COEFFICIENT_COLUMNS[key][0] for key in keys)], rows)


def format_merged_level(merge: dict[str, Any]) -> str:
    return escape_text(
        f"{merge['factor']}: the {merge['reason'].replace('_', '-')} level {merge['level']!r} "
        f"counts as {merge['fallback']!r} ({format_count(merge['row_count'], 'row')}, "
        f"exposure {merge['exposure']:,.6g})"
    )


def format_statistics(document: dict[str, Any]) -> str:
    manifest = document["manifest"]
    drift_bound = manifest["diagnostics"]["drift_bound"]
    excluded_row_count = manifest.get("excluded_row_count")
    excluded = (
        f" ({excluded_row_count:,} more excluded by the filter)" if excluded_row_count else ""
    )
    criterion = "" if document.get("aic") is None else f", AIC {document['aic']:,.2f}"
    return "\n".join(
        [
            f"{format_count(document['row_count'], 'row')}{excluded} in "
            f"{format_count(len(manifest['blocks']), 'block')} of dataset {manifest['dataset']}, "
            f"snapshot {manifest['snapshot']}",
            f"Deviance {document['deviance']:,.2f} (null {document['null_deviance']:,.2f}), "
            f"dispersion {document['dispersion']:.6g}{criterion}",
            f"Job {document['job_id']} took {format_count(len(manifest['rounds']), 'round')} and "
            f"{manifest['finished_at'] - manifest['submitted_at']:.2f} s; each coefficient is "
            f"within {drift_bound:.2g} standard errors of the pooled fit",
        ]
    )
