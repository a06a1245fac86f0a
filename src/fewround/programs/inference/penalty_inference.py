"""The fields of a result that a penalty adds, and the removal of those that it invalidates."""

import math

from msgspec import structs

from fewround.programs.newton.accuracy import Solution
from fewround.protocol.results import CredibilityEntry, FitResult, PenaltySummary


def apply_penalty_to_result(result: FitResult, solution: Solution) -> FitResult:
    """Keep the posterior errors of a model with credibility alone, and tests of its other terms."""
    step = solution.penalized
    assert step is not None
    penalty, dispersion = step.penalty, solution.credibility_dispersion or result.dispersion
    groups = [
        CredibilityEntry(
            term=group.term,
            strength=group.strength,
            is_estimated=group.is_estimated,
            standard_deviation=math.sqrt(dispersion / group.strength),
            coefficient_count=len(group.indices),
            effective_degrees_of_freedom=float(step.degrees_of_freedom[group.indices].sum()),
        )
        for group in penalty.groups
    ]
    summary = PenaltySummary(
        effective_degrees_of_freedom=float(step.degrees_of_freedom.sum()),
        weight_total=penalty.weight_total,
        credibility=groups,
    )
    coefficients = [
        structs.replace(entry, statistic=None, p_value=None) if is_restricted else entry
        for entry, is_restricted in zip(result.coefficients, penalty.is_restricted, strict=True)
    ]
    tests = [test for test in result.term_tests if all(test.term != g.term for g in groups)]
    result = structs.replace(result, penalty=summary, coefficients=coefficients, term_tests=tests)
    if penalty.has_valid_errors:
        return result
    absent = dict.fromkeys(("standard_error", "statistic", "p_value", "lower", "upper"))
    coefficients = [structs.replace(entry, **absent) for entry in coefficients]
    return structs.replace(result, coefficients=coefficients, term_tests=[], covariance=None)
