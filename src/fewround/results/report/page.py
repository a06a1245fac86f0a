"""The HTML pages of a fit, a comparison and a refusal: one file without scripts or resources."""

import jinja2

from fewround.errors import Reason
from fewround.protocol.models import ModelResult
from fewround.protocol.results import EvaluationResult, FitResult
from fewround.results.effects import FittedModel
from fewround.results.report.charts import format_number
from fewround.results.report.comparison_page import describe_comparison
from fewround.results.report.effect_sections import describe_relativities
from fewround.results.report.elements import (
    LEVEL_CHART_WIDTH,
    Card,
    Page,
    Section,
    Table,
    Verdict,
    quote_label,
)
from fewround.results.report.impact_section import describe_impacts
from fewround.results.report.model_sections import (
    describe_coefficients,
    describe_evaluations,
    describe_terms,
)
from fewround.results.report.penalty_section import describe_penalty
from fewround.results.report.refit_section import add_limits, describe_changes
from fewround.results.report.run_sections import (
    describe_convergence,
    describe_manifest,
    describe_verdict,
    format_time,
)
from fewround.results.report.validation_section import describe_validation
from fewround.results.verification import verify_result

_ENVIRONMENT = jinja2.Environment(
    loader=jinja2.PackageLoader("fewround.results.report"),
    autoescape=True,
    trim_blocks=True,
    undefined=jinja2.StrictUndefined,
)
_ENVIRONMENT.globals |= {"zip": zip, "level_chart_width": LEVEL_CHART_WIDTH}
_ENVIRONMENT.filters["label"] = quote_label


def render_report(
    fit: FitResult, *evaluations: EvaluationResult, night: ModelResult | None = None
) -> str:
    """Each evaluation adds actual against expected, and one of the fitted rows adds exposure.

    `night` is the model's result that has `fit`, if the caller knows one.
    """
    model, manifest = FittedModel(fit, evaluations), fit.manifest
    problems = verify_result(fit)
    figures = {
        "Rows": format_number(fit.row_count),
        "Parameters": format_number(len(fit.coefficients)),
        "Deviance": format_number(fit.deviance, 6),
        "Null deviance": format_number(fit.null_deviance, 6),
        "AIC": format_number(fit.aic, 6),
        "Dispersion": format_number(fit.dispersion),
    }
    if fit.pearson_dispersion is not None:
        figures["Pearson dispersion"] = format_number(fit.pearson_dispersion)
    if fit.actual_over_expected is not None:
        figures["Total actual/expected"] = format_number(fit.actual_over_expected)
    subtitle = [f"Job {fit.job_id}", format_time(manifest.finished_at), *_list_settings(fit)]
    response = fit.design["roles"]["response"]["name"]
    verdict = add_limits(describe_verdict(fit, problems), fit)
    if night and night.is_accepted and not problems:
        verdict = _add_acceptance(verdict, night)
    page = Page(
        f"{response} in {manifest.dataset}",
        " · ".join(subtitle),
        verdict,
        fit.model.list_definitions(),
        figures,
        [
            *describe_changes(fit),
            *describe_impacts(fit, evaluations),
            *describe_relativities(fit, model),
            *describe_validation(fit),
            *describe_evaluations(fit, evaluations),
            *([describe_penalty(fit, fit.penalty)] if fit.penalty else []),
            describe_terms(fit),
            describe_coefficients(fit),
            describe_convergence(fit),
            describe_manifest(fit, is_verified=not problems),
        ],
    )
    return _render_page(page)


def render_comparison(first: FitResult, second: FitResult) -> str:
    return _render_page(describe_comparison(first, second))


def render_refusal(
    job_id: str, reason: Reason, dataset: str | None = None, formula: str | None = None
) -> str:
    outlook = (
        "The same job can succeed once the cause is gone."
        if reason.retryable
        else "The same job on the same rows will be refused again."
    )
    statements = [reason.message, f"There is no result, not even a partial one. {outlook}"]
    table = Table(["Coefficient, column or path"], [[term] for term in reason.terms])
    cards = [Card(f"{len(table.rows):,} named in the reason", table, is_wide=True)]
    page = Page(
        f"Job {job_id} was refused",
        f"Dataset {dataset}" if dataset else "",
        Verdict(f"Refused: {reason.code}", statements, is_failure=True),
        [formula] if formula else [],
        {},
        [Section("causes", "At fault", "", cards)] if table.rows else [],
    )
    return _render_page(page)


def _add_acceptance(verdict: Verdict, night: ModelResult) -> Verdict:
    submitter = f" by {night.accepted_by}" if night.accepted_by else ""
    statement = f"This result was accepted{submitter}, and is published for {night.delivery}."
    return Verdict("Verified, and accepted after a hold", [statement, *verdict.statements])


def _list_settings(fit: FitResult) -> list[str]:
    model = fit.model.list_settings()
    del model["formula"], model["terms"]
    return [f"{key}: {value}" for key, value in model.items() if value]


def _render_page(page: Page) -> str:
    return _ENVIRONMENT.get_template("report.html").render(page=page)
