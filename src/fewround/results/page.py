"""The HTML report: one page without scripts or external resources."""

from typing import Any

import jinja2

from fewround.errors import RefusalError
from fewround.results import charts
from fewround.results.charts import format_number
from fewround.results.model_sections import (
    describe_coefficients,
    describe_evaluation,
    describe_relativities,
    describe_terms,
)
from fewround.results.run_sections import describe_convergence, describe_manifest, format_time
from fewround.results.verification import verify_result

Document = dict[str, Any]

_ENVIRONMENT = jinja2.Environment(
    loader=jinja2.PackageLoader("fewround.results"),
    autoescape=True,
    trim_blocks=True,
    undefined=jinja2.StrictUndefined,
)
_ENVIRONMENT.globals.update(
    {name: getattr(charts, name) for name in ("LEFT", "RIGHT_MARGIN", "TOP", "BOTTOM")}
)


def render_report(fit: Document, evaluation: Document | None = None) -> str:
    """Without `evaluation`, the page has no exposure bars and no actual against expected."""
    if evaluation is not None and evaluation["fit_job_id"] != fit["job_id"]:
        raise RefusalError(
            "invalid_model",
            f"Job {evaluation['job_id']} evaluated job {evaluation['fit_job_id']}, not job"
            f" {fit['job_id']}. Run `fewround evaluate {fit['job_id']}`.",
        )
    model, manifest = fit["model"], fit["manifest"]
    problems = verify_result(fit)
    settings = [f"{key}: {value}" for key, value in model.items() if key != "formula" and value]
    sections = [
        describe_relativities(fit, evaluation),
        describe_evaluation(fit, evaluation),
        describe_terms(fit),
        describe_coefficients(fit),
        describe_convergence(fit),
        describe_manifest(fit, is_verified=not problems),
    ]
    return _ENVIRONMENT.get_template("report.html").render(
        title=f"{fit['design']['roles']['response']['name']} in {manifest['dataset']}",
        subtitle=" · ".join(
            [f"Job {fit['job_id']}", format_time(manifest["finished_at"]), *settings]
        ),
        formula=model["formula"],
        problems=problems,
        figures={
            "Rows": format_number(fit["row_count"]),
            "Parameters": format_number(len(fit["coefficients"])),
            "Deviance": format_number(fit["deviance"], 6),
            "Null deviance": format_number(fit["null_deviance"], 6),
            "AIC": format_number(fit["aic"], 6),
            "Dispersion": format_number(fit["dispersion"]),
        },
        sections=sections,
    )
