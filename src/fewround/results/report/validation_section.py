"""The section of the report with a fit's holdout, folds and penalty path."""

from fewround.protocol.results import CrossValidation, EvaluationResult, FitResult, HoldoutFigures
from fewround.results.report.charts import format_number
from fewround.results.report.elements import Card, Section, Table, create_table
from fewround.results.summary_tables import tabulate_path


def format_score(
    prefix: str, figures: CrossValidation | EvaluationResult | HoldoutFigures
) -> dict[str, str]:
    """Return the figure that ranks models. Deviances at different shapes are not comparable."""
    if figures.log_likelihood is None:
        return {f"{prefix}deviance".capitalize(): format_number(figures.deviance, 6)}
    return {f"{prefix}log-likelihood".capitalize(): format_number(figures.log_likelihood, 6)}


def list_validation_figures(fit: FitResult) -> dict[str, str]:
    """Return the figures of the fit's holdout and folds, by title."""
    figures = {}
    if holdout := fit.holdout:
        figures["Holdout rows"] = format_number(holdout.row_count)
        figures |= format_score("Holdout ", holdout)
        figures["Holdout actual/expected"] = format_number(holdout.ratio)
        figures["Holdout Gini"] = format_number(holdout.gini)
        figures |= {} if holdout.auc is None else {"Holdout AUC": format_number(holdout.auc)}
    if validation := fit.cross_validation:
        figures |= format_score("Cross-validated ", validation)
    return figures


def describe_validation(fit: FitResult) -> list[Section]:
    """Return the section, unless the fit has neither a holdout nor folds."""
    figures, cards = list_validation_figures(fit), []
    if validation := fit.cross_validation:
        rows = [
            [str(index), format_number(fold.row_count), f"{fold.deviance:,.2f}"]
            for index, fold in enumerate(validation.folds)
        ]
        cards.append(Card("Folds", Table(["Fold", "Rows", "Deviance"], rows)))
        table = create_table(tabulate_path(fit, validation.path))
        cards += [Card("Penalty path", table)] if table.rows else []
    note = "Each figure is of rows that were left out of the fit that predicts them."
    return [Section("validation", "Validation", note, cards, figures)] if figures else []
