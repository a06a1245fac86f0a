"""The text form of a complete fit."""

from fewround.client.refit_text import format_changes, format_reads
from fewround.client.text import escape_text, format_columns, format_count, format_submitter
from fewround.protocol.limits import describe_held_deliveries
from fewround.protocol.results import (
    CrossValidation,
    FitResult,
    HoldoutFigures,
    MergedLevel,
    PenaltySummary,
    WideSummary,
)
from fewround.protocol.specification import ATTACHED_OPTIONS, ModelSpecification
from fewround.results.inference_text import (
    describe_inference,
    explain_missing_errors,
    get_drift_unit,
)
from fewround.results.summary_tables import (
    MAXIMUM_LISTED_ROW_COUNT,
    SHORTENED_ROW_COUNT,
    tabulate_coefficients,
    tabulate_constraints,
    tabulate_credibility,
    tabulate_fused_levels,
    tabulate_path,
    tabulate_smooths,
)


def format_fit(fit: FitResult) -> str:
    sections = [
        format_model(fit.model),
        format_columns(tabulate_coefficients(fit.coefficients[: fit.dense_coefficient_count])),
        format_wide_factors(fit.wide) if fit.wide else "",
        format_merged_levels(fit.merged_levels),
        "\n".join(map(escape_text, fit.list_design_notes())),
        format_penalty(fit, fit.penalty) if fit.penalty else "",
        format_statistics(fit),
        format_validation(fit),
        "\n".join(map(escape_text, describe_held_deliveries(fit.held_deliveries))),
    ]
    if fit.changes:
        lines = [format_changes(fit.manifest.refit, fit.changes), format_reads(fit.manifest)]
        sections.append("\n".join(filter(None, lines)))
    return "\n\n".join(filter(None, sections))


def format_model(model: ModelSpecification) -> str:
    """Show the formula, the family and each option that differs from its default."""
    defaults = ModelSpecification(formula=model.formula, family="")
    settings = [
        f"{key}: {getattr(model, key)}"
        for key in model.__struct_fields__
        if key not in ("terms", "attachments", "mean_bounds", *ATTACHED_OPTIONS)
        and getattr(model, key) != getattr(defaults, key)
    ]
    for name, (lower, upper) in (model.mean_bounds or {}).items():
        settings.append(f"mean {name}: {lower:g} to {upper:g}")
    settings += [f"{key}: {text}" for key, text in model.describe_attachments().items()]
    lines = [" ".join(text.split()) for text in model.list_definitions()]
    return "\n".join(map(escape_text, [*lines, ", ".join(settings)]))


def format_wide_factors(wide: WideSummary) -> str:
    lines = [
        f"Wide factor with rows in {format_count(factor.level_count, 'level')}:"
        f" {' + '.join(factor.terms)}"
        for factor in wide.factors
    ]
    return "\n".join([*map(escape_text, lines), "`fewround tables` lists their coefficients"])


def format_merged_levels(merges: list[MergedLevel]) -> str:
    if len(merges) <= MAXIMUM_LISTED_ROW_COUNT:
        return "\n".join(map(format_merged_level, merges))
    footer = f"{len(merges) - SHORTENED_ROW_COUNT:,} more merged levels, which --json lists"
    return "\n".join([*map(format_merged_level, merges[:SHORTENED_ROW_COUNT]), footer])


def format_merged_level(merge: MergedLevel) -> str:
    subject = f"the {merge.reason.replace('_', '-')} level {merge.level!r}"
    return escape_text(
        f"{merge.factor}: {'each unlisted label' if merge.level is None else subject} "
        f"counts as {merge.fallback!r} ({format_count(merge.row_count, 'row')}, "
        f"exposure {merge.exposure:,.6g})"
    )


def format_checks(fit: FitResult) -> str:
    """Show the figures that reveal a biased total and overdispersion."""
    ratio, dispersion = fit.actual_over_expected, fit.pearson_dispersion
    return (
        f"Total actual/expected {'not available' if ratio is None else f'{ratio:.4f}'}, "
        f"Pearson dispersion {'not available' if dispersion is None else f'{dispersion:.6g}'}"
    )


def format_statistics(fit: FitResult) -> str:
    manifest = fit.manifest
    drift_bound = manifest.diagnostics.drift_bound
    excluded_row_count = manifest.excluded_row_count
    cause = "held out or excluded" if fit.holdout else "excluded by the filter"
    excluded = f" ({excluded_row_count:,} more {cause})" if excluded_row_count else ""
    criterion = "" if fit.aic is None else f", AIC {fit.aic:,.2f}"
    return "\n".join(
        [
            f"{format_count(fit.row_count, 'row')}{excluded} in "
            f"{format_count(manifest.block_count, 'block')} of dataset {manifest.dataset}, "
            f"snapshot {manifest.snapshot}",
            f"Deviance {fit.deviance:,.2f} (null {fit.null_deviance:,.2f}), "
            f"dispersion {fit.dispersion:.6g}{criterion}",
            format_checks(fit),
            *map(escape_text, describe_inference(fit)),
            f"Job {fit.job_id}{format_submitter(manifest.submitter)} took "
            f"{format_count(len(manifest.rounds), 'round')} and "
            f"{manifest.finished_at - manifest.submitted_at:.2f} s; each coefficient is "
            f"within {drift_bound:.2g} {get_drift_unit(fit)} of the pooled fit",
        ]
    )


def format_penalty(fit: FitResult, penalty: PenaltySummary) -> str:
    count = sum(entry.estimate != 0 for entry in fit.coefficients)
    lines = [
        f"Penalized fit: {penalty.effective_degrees_of_freedom:,.2f} effective degrees of freedom;"
        f" {count:,} of {len(fit.coefficients):,} coefficients are not zero"
    ]
    if fit.covariance is None:
        lines.append(explain_missing_errors(fit))
    if penalty.credibility:
        lines += ["", format_columns(tabulate_credibility(penalty.credibility))]
    if penalty.constraints:
        lines += ["", format_columns(tabulate_constraints(fit, penalty.constraints))]
    if penalty.fused:
        lines += ["", format_columns(tabulate_fused_levels(penalty.fused))]
    if penalty.smooths:
        lines += ["", format_columns(tabulate_smooths(penalty.smooths))]
    return "\n".join(lines)


def format_validation(fit: FitResult) -> str:
    lines = []
    if validation := fit.cross_validation:
        lines += [_format_path(fit, validation), _describe_folds(validation)]
    if fit.holdout:
        lines.append(_describe_holdout(fit, fit.holdout))
    return "\n".join(filter(None, lines))


def _format_path(fit: FitResult, validation: CrossValidation) -> str:
    if not validation.path:
        return ""
    text = f"{format_columns(tabulate_path(fit, validation.path))}\n"
    if validation.path[-1].alpha == fit.model.alpha:
        text += "The smallest alpha was chosen, so a smaller one may be better.\n"
    return text


def _describe_folds(validation: CrossValidation) -> str:
    drift = max(fold.drift_bound for fold in validation.folds)
    score = f"deviance {validation.deviance:,.2f}"
    if validation.log_likelihood is not None:  # deviances at different shapes are not comparable
        score = f"log-likelihood {validation.log_likelihood:,.2f}"
    return (
        f"Cross-validated {score} in {len(validation.folds)} folds,"
        f" whose fits are within {drift:.2g} standard errors of the pooled ones"
    )


def _describe_holdout(fit: FitResult, holdout: HoldoutFigures) -> str:
    name, held_out, fitted = "deviance", holdout.deviance, fit.deviance
    if holdout.log_likelihood is not None and fit.log_likelihood is not None:
        name, held_out, fitted = "log-likelihood", holdout.log_likelihood, fit.log_likelihood
    figures = [
        f"Holdout of {format_count(holdout.row_count, 'row')}: {name} {held_out:,.2f}"
        f" ({held_out / holdout.row_count:.6g} per row,"
        f" against {fitted / fit.row_count:.6g} in the fit)"
    ]
    figures += [] if holdout.ratio is None else [f"actual/expected {holdout.ratio:.4f}"]
    figures += [] if holdout.gini is None else [f"Gini {holdout.gini:.4f}"]
    figures += [] if holdout.auc is None else [f"AUC {holdout.auc:.4f}"]
    return ", ".join(figures)
