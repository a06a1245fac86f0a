"""The section of the report with a fit's holdout, folds and penalty path."""

from fewround.protocol.results import CrossValidation, EvaluationResult, FitResult, HoldoutFigures
from fewround.results.charts import format_number
from fewround.results.layout import Card, Section, Table


def format_score(
    prefix: str, figures: CrossValidation | EvaluationResult | HoldoutFigures
) -> dict[str, str]:
    """Return the figure that ranks models. Deviances at different shapes are not comparable."""
    if figures.log_likelihood is None:
        return {f"{prefix}deviance".capitalize(): format_number(figures.deviance, 6)}
    return {f"{prefix}log-likelihood".capitalize(): format_number(figures.log_likelihood, 6)}


def describe_validation(fit: FitResult) -> list[Section]:
    """Return the section, unless the fit has neither a holdout nor folds."""
    figures, cards = {}, []
    if holdout := fit.holdout:
        figures["Holdout rows"] = format_number(holdout.row_count)
        figures |= format_score("Holdout ", holdout)
        figures["Holdout actual/expected"] = format_number(holdout.ratio)
        figures["Holdout Gini"] = format_number(holdout.gini)
    if validation := fit.cross_validation:
        figures |= format_score("Cross-validated ", validation)
        rows = [
            [str(index), format_number(fold.row_count), f"{fold.deviance:,.2f}"]
            for index, fold in enumerate(validation.folds)
        ]
        cards.append(Card("Folds", Table(["Fold", "Rows", "Deviance"], rows)))
        rows = [
            [
                format_number(point.alpha) + " (chosen)" * (point.alpha == fit.model.alpha),
                format_number(sum(map(bool, point.coefficients))),
                f"{point.held_out_deviance - validation.deviance:,.2f}",
            ]
            for point in validation.path
        ]
        header = ["Alpha", "Non-zero coefficients", "Deviance above the chosen"]
        cards += [Card("Penalty path", Table(header, rows))] if rows else []
    note = "Each figure is of rows that were left out of the fit that predicts them."
    return [Section("validation", "Validation", note, cards, figures)] if figures else []
