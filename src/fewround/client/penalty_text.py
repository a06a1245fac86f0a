"""The part of a fit's text that describes its penalties."""

from fewround.client.text import format_table
from fewround.protocol.results import FitResult, PenaltySummary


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
    rows = [
        [
            entry.term,
            f"{entry.strength:.5g}",
            f"{entry.standard_deviation:.4g}",
            f"{entry.effective_degrees_of_freedom:.2f} of {entry.coefficient_count:,}",
        ]
        for entry in penalty.credibility
    ]
    if rows:
        header = ["Term", "Credibility", "Std. deviation", "Degrees of freedom"]
        lines += ["", format_table(header, rows)]
    return "\n".join(lines)
