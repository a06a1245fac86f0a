"""The log-likelihood of a solution."""

from fewround.passes.encoded_rows import create_null_design
from fewround.passes.likelihood import LikelihoodRequest
from fewround.programs.accuracy import Solution
from fewround.programs.context import FitContext
from fewround.protocol.exchange import Steps, run_exchange


def compute_log_likelihood(context: FitContext, solution: Solution) -> Steps[float | None]:
    """Return the log-likelihood, or None if it is unbounded, as for an exact Gaussian fit."""
    family, summary = context.family, context.summary
    if not family.has_dispersion_parameter:
        return summary.saturated_log_likelihood - solution.deviance / 2
    if solution.is_exact_fit:
        return None
    dispersion = family.get_likelihood_dispersion(
        solution.deviance, summary.informative_row_count, solution.dispersion
    )
    request = LikelihoodRequest(create_null_design(context.design), dispersion)
    result = yield from run_exchange("likelihood", request)
    if result.overflow_count:
        return None
    saturated = result.saturated_log_likelihood
    return family.compute_log_likelihood(solution.deviance, saturated, dispersion)
