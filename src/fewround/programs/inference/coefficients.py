"""Intervals, tests and information criteria, as fields of the result document."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design, has_basis_column
from fewround.model.design.fusion import list_fitted_groups
from fewround.model.design.penalty import Mask, PenaltyGroup
from fewround.model.matrices import EPSILON
from fewround.programs.inference.active_constraints import Face, describe_constraints, find_face
from fewround.programs.newton.accuracy import Solution
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.rounding import compute_resolution, compute_user_magnitudes
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import (
    NORMAL_QUANTILE,
    Coefficient,
    CredibilityEntry,
    FitResult,
    FusedEntry,
    PenaltySummary,
    SmoothEntry,
)

_CANCELLATION = 1e4  # a variance from the covariance loses the square of this factor
_MAXIMUM_EXPONENT = 709.0
_PREDICTOR_ROUNDING = 1e-5  # the relative error that saved coefficients may give the predictors


def describe_coefficients(
    design: Design, coefficients: FloatArray, variances: FloatArray, is_untested: Mask | None = None
) -> list[Coefficient]:
    """The coefficients of `is_untested`, and those of smooth terms, have no statistic."""
    lacks_test = np.zeros(len(variances), np.bool_) if is_untested is None else is_untested.copy()
    lacks_test[[term.parameter_indices[0] for term in design.terms if term.smoothing]] = True
    has_relativity = design.specification.link not in ("identity", "probit")
    errors = [None if math.isnan(x) else x for x in np.sqrt(variances).tolist()]
    basis_indices = {
        index
        for term in design.terms
        if has_basis_column(design, term)
        for index in term.parameter_indices
    }
    rows: list[Coefficient] = []
    for name, estimate, error, is_omitted in zip(
        design.parameter_names, coefficients.tolist(), errors, lacks_test.tolist(), strict=True
    ):
        statistic = estimate / error if error and not is_omitted else None
        is_representable = has_relativity and estimate < _MAXIMUM_EXPONENT
        is_representable &= len(rows) not in basis_indices
        rows.append(
            Coefficient(
                name=name,
                estimate=estimate,
                standard_error=error,
                statistic=statistic,
                p_value=None if statistic is None else math.erfc(abs(statistic) / math.sqrt(2)),
                lower=None if error is None else estimate - NORMAL_QUANTILE * error,
                upper=None if error is None else estimate + NORMAL_QUANTILE * error,
                relativity=math.exp(estimate) if is_representable else None,
            )
        )
    return rows


def compute_saved_root(objective: Objective, root: FloatArray) -> list[list[float]] | None:
    """Return the working `root` of the covariance for the user's coefficients, if those cancel."""
    if not any(power.shift for item in objective.design.variables for power in item.powers):
        return None
    transform = objective.transform
    if (np.abs(np.linalg.inv(transform)) @ np.abs(transform).sum(axis=1)).max() < _CANCELLATION:
        return None
    rows: list[list[float]] = np.nan_to_num(transform @ root).tolist()
    return rows


def list_covariances(covariance: FloatArray) -> list[list[float | None]]:
    """Return the rows of `covariance`, with None for NaN."""
    entries = covariance.astype(object)
    entries[np.isnan(covariance)] = None
    rows: list[list[float | None]] = entries.tolist()
    return rows


def check_coefficient_precision(objective: Objective, solution: Solution, tolerance: float) -> None:
    """Refuse coefficients whose terms cancel, so that in float64 they give other predictions."""
    transform, sums, rate = objective.transform, solution.sums, objective.family.curvature_rate
    errors = np.abs(np.linalg.solve(transform, solution.coefficients) - solution.estimate)
    magnitudes = np.maximum(compute_user_magnitudes(transform, solution.estimate), errors / EPSILON)
    predictor_norm = compute_resolution(rate, sums, np.abs(solution.estimate)) / EPSILON
    limit = max(tolerance * math.sqrt(solution.dispersion), _PREDICTOR_ROUNDING * predictor_norm)
    if compute_resolution(rate, sums, magnitudes) <= limit:
        return
    design = objective.design
    shifted = [i for i, x in enumerate(design.variables) if any(p.shift for p in x.powers)]
    variable_indices = shifted or range(len(design.variables))
    names = list(
        dict.fromkeys(x.name for x in design.terms if x.variable_index in variable_indices)
    )
    message = (
        f"The coefficients of {abbreviate_names(names)} cancel beyond the precision of float64, so"
        " they would not reproduce the fit's predictions. Use poly() without raw=True, or subtract"
        " a typical value, as in I(year - 2020)."
    )
    raise RefusalError("ill_conditioned", message, names)


def compute_information_criteria(
    log_likelihood: float | None, parameter_count: float, row_count: int
) -> tuple[float | None, float | None]:
    """Return the AIC and the BIC."""
    if log_likelihood is None:
        return None, None
    return (
        2 * parameter_count - 2 * log_likelihood,
        math.log(row_count) * parameter_count - 2 * log_likelihood,
    )


def find_solution_face(solution: Solution) -> Face | None:
    """Return None for a model without constraints."""
    if solution.penalized is None or not (penalty := solution.penalized.penalty).has_constraints:
        return None
    information = solution.sums.expected_hessian
    return find_face(penalty, solution.coefficients, information, solution.dispersion)


def apply_penalty_to_result(
    result: FitResult, design: Design, solution: Solution, face: Face | None
) -> FitResult:
    """Keep the errors of shrunk and constrained coefficients, and the tests of the others."""
    step = solution.penalized
    assert step is not None
    penalty, dispersion = step.penalty, solution.credibility_dispersion or result.dispersion
    summary = describe_penalty(
        design,
        penalty.groups,
        step.degrees_of_freedom,
        dispersion,
        penalty.weight_total,
        penalty.has_valid_errors,
    )
    fused = [
        FusedEntry(
            term=term.name,
            is_ordered=not term.fusion.is_unordered,
            groups=list_fitted_groups(design, term, solution.coefficients),
        )
        for term in design.terms
        if term.fusion
    ]
    constraints = describe_constraints(design, face) if face else None
    summary = structs.replace(summary, fused=fused or None, constraints=constraints)
    coefficients = [
        structs.replace(entry, statistic=None, p_value=None) if lacks_test else entry
        for entry, lacks_test in zip(result.coefficients, penalty.is_restricted, strict=True)
    ]
    result = structs.replace(result, penalty=summary, coefficients=coefficients)
    if penalty.has_valid_errors:
        return result
    absent = dict.fromkeys(("standard_error", "statistic", "p_value", "lower", "upper"))
    coefficients = [structs.replace(entry, **absent) for entry in coefficients]
    return structs.replace(
        result, coefficients=coefficients, term_tests=[], covariance=None, covariance_root=None
    )


def describe_penalty(
    design: Design,
    groups: Sequence[PenaltyGroup],
    degrees_of_freedom: FloatArray,
    dispersion: float,
    weight_total: float,
    has_valid_errors: bool = True,
) -> PenaltySummary:
    """`degrees_of_freedom` are those of each coefficient."""
    entries = [
        CredibilityEntry(
            term=group.term,
            strength=group.strength,
            is_estimated=group.is_estimated,
            standard_deviation=math.sqrt(dispersion / group.strength),
            coefficient_count=len(group.indices),
            effective_degrees_of_freedom=float(degrees_of_freedom[group.indices].sum()),
        )
        for group in groups
        if not group.is_smooth
    ]
    is_approximate = has_valid_errors and any(group.is_estimated for group in groups)
    return PenaltySummary(
        effective_degrees_of_freedom=float(degrees_of_freedom.sum()),
        weight_total=weight_total,
        credibility=entries,
        smooths=_describe_smooths(design, groups, degrees_of_freedom) or None,
        has_approximate_errors=is_approximate or None,
    )


def _describe_smooths(
    design: Design, all_groups: Sequence[PenaltyGroup], degrees_of_freedom: FloatArray
) -> list[SmoothEntry]:
    entries = []
    for name in dict.fromkeys(term.name for term in design.terms if term.smoothing):
        indices = [term.parameter_indices[0] for term in design.terms if term.name == name]
        groups = [group for group in all_groups if group.term == name]
        entry = SmoothEntry(
            term=name,
            strengths=[group.strength for group in groups],
            is_estimated=groups[0].is_estimated,
            coefficient_count=len(indices),
            effective_degrees_of_freedom=float(degrees_of_freedom[indices].sum()),
        )
        entries.append(entry)
    return entries
