"""The section of the report with a fit's holdout, folds and penalty path."""

from fewround.protocol.results import FitResult
from fewround.results.charts import format_number
from fewround.results.layout import Card, Section, Table


def describe_validation(fit: FitResult) -> list[Section]:
    """Return the section, unless the fit has neither a holdout nor folds."""
    figures, cards = {}, []
    if holdout := fit.holdout:
        figures["Holdout rows"] = format_number(holdout.row_count)
        figures["Holdout deviance"] = format_number(holdout.deviance, 6)
        figures["Holdout actual/expected"] = format_number(holdout.ratio)
        figures["Holdout Gini"] = format_number(holdout.gini)
    if validation := fit.cross_validation:
        figures["Cross-validated deviance"] = format_number(validation.deviance, 6)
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
    note = "Each deviance is of rows that were left out of the fit that predicts them."
    return [Section("validation", "Validation", note, cards, figures)] if figures else []
