"""The text forms of a fit's holdout and cross-validation."""

from fewround.client.text import format_columns, format_count
from fewround.protocol.results import CrossValidation, FitResult, HoldoutFigures
from fewround.results.summary_tables import tabulate_path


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
    return ", ".join(figures)
