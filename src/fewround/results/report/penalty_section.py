"""The section of the report that describes a fit's penalties."""

from fewround.protocol.results import FitResult, PenaltySummary
from fewround.results.inference_text import (
    describe_constraints,
    describe_posterior,
    explain_missing_errors,
)
from fewround.results.report.charts import format_number
from fewround.results.report.elements import Card, Section, create_table
from fewround.results.summary_tables import (
    tabulate_constraints,
    tabulate_credibility,
    tabulate_fused_levels,
    tabulate_smooths,
)


def describe_penalty(fit: FitResult, penalty: PenaltySummary) -> Section:
    figures = {
        "Effective degrees of freedom": format_number(penalty.effective_degrees_of_freedom),
        "Non-zero coefficients": format_number(sum(x.estimate != 0 for x in fit.coefficients)),
    }
    notes = [describe_posterior(penalty)] if penalty.get_strengths() else []
    notes += [describe_constraints(penalty)] if penalty.constraints else []
    note = " ".join(notes)
    if fit.covariance is None:
        note = (
            f"{explain_missing_errors(fit)}. The bound on the distance from the pooled fit is in"
            " units of the inverse penalized information."
        )
    table = create_table(tabulate_credibility(penalty.credibility))
    cards = [Card("Terms with credibility", table, is_wide=True)] if table.rows else []
    if penalty.constraints:
        table = create_table(tabulate_constraints(fit, penalty.constraints))
        cards.append(Card("Constraints", table, is_wide=True))
    if penalty.fused:
        table = create_table(tabulate_fused_levels(penalty.fused))
        cards.append(Card("Fused levels", table, is_wide=True))
    if penalty.smooths:
        table = create_table(tabulate_smooths(penalty.smooths))
        cards.append(Card("Smooth terms", table, is_wide=True))
    return Section("penalty", "Penalty", note, cards, figures)
