"""The part of a fit's text that describes its penalties."""

from fewround.client.text import format_columns
from fewround.protocol.results import FitResult, PenaltySummary
from fewround.results.summary_tables import tabulate_credibility


def format_penalty(fit: FitResult, penalty: PenaltySummary) -> str:
    count = sum(entry.estimate != 0 for entry in fit.coefficients)
    lines = [
        f"Penalized fit: {penalty.effective_degrees_of_freedom:,.2f} effective degrees of freedom;"
        f" {count:,} of {len(fit.coefficients):,} coefficients are not zero"
    ]
    if fit.covariance is None:
        lines.append("With alpha or a monotonic term, no standard error or test is valid")
    else:
        lines.append("Standard errors are posterior standard deviations, given the credibility")
    if penalty.credibility:
        lines += ["", format_columns(tabulate_credibility(penalty.credibility))]
    return "\n".join(lines)
