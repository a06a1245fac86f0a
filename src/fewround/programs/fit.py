"""The program of a fit: levels, summary, pilot and rounds."""

import math
from dataclasses import replace
from typing import Any

import msgspec
from msgspec import structs

from fewround.errors import RefusalError, suggest_match
from fewround.model.design.design import Design
from fewround.model.design.saved import load_model
from fewround.model.design.upgrade.rewriter import inherit_operators
from fewround.model.design.wide_terms import has_wide_terms, split_design
from fewround.model.families.families import get_family
from fewround.model.formula.term_algebra import expand_formula
from fewround.passes.pilot.settings import Settings
from fewround.programs.binding.binding import BoundDesign, bind_design
from fewround.programs.binding.smooth_outliers import explain_outlier_refusals
from fewround.programs.inference.coefficients import (
    apply_penalty_to_result,
    check_coefficient_precision,
    compute_information_criteria,
    compute_saved_root,
    describe_coefficients,
    find_solution_face,
    list_covariances,
)
from fewround.programs.inference.likelihood import KnownLikelihood, assess_fit
from fewround.programs.inference.power import estimate_power
from fewround.programs.inference.sandwich import (
    check_cluster_column,
    compute_covariance,
    resolve_covariance,
)
from fewround.programs.inference.sparse_periods import list_sparse_periods
from fewround.programs.inference.wald_tests import compute_term_tests
from fewround.programs.newton.credibility_dispersion import (
    add_saturated_likelihoods,
    has_dispersion_feedback,
)
from fewround.programs.newton.rounds import Convergence, run_rounds
from fewround.programs.newton.shape import estimate_shape
from fewround.programs.pilot.partial_score import correct_pilot
from fewround.programs.pilot.pilot import Pilot, adapt_settings, find_pilot, fits_in_summary
from fewround.programs.pilot.sampling_interval import (
    choose_quorum_share,
    choose_sampling,
    limit_segment_rows,
    request_exact_score,
)
from fewround.programs.pilot.start import check_start
from fewround.programs.pilot.summary import bind_objective
from fewround.programs.review.metrics import evaluate_holdout
from fewround.programs.selection.cross_validation import cross_validate
from fewround.programs.selection.level_groups import choose_groups
from fewround.programs.selection.penalty_path import select_alpha
from fewround.programs.stored_basis import create_first_basis
from fewround.programs.wide.fit import fit_wide_terms
from fewround.programs.wide.start import convert_any_start
from fewround.protocol.aggregate import Result
from fewround.protocol.exchange import QUORUM_SHARE, Program, Request, Steps, run_exchange
from fewround.protocol.results import (
    CrossValidation,
    FitDiagnostics,
    FitManifest,
    FitResult,
    PilotEntry,
    ShapeEstimate,
    create_manifest,
)
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import FitOptions, ModelSpecification


def fit_model(
    specification: ModelSpecification,
    options: FitOptions,
    start: SavedFit | None = None,
    design_from: SavedFit | None = None,
    settings: Settings | None = None,
) -> Program:
    """Fit a model. `start` and `design_from` are the results of earlier fits."""
    link = get_family(specification).link
    specification = resolve_covariance(structs.replace(specification, link=link))
    if start is not None:
        check_start(link, start)
    frozen = None
    if design_from is not None:
        saved = load_model(design_from)[0]
        left, right, _ = expand_formula(specification.formula)
        names = {operand.text for term in (*left, *right) for operand in term}
        specification = inherit_operators(specification, names, saved)
        frozen = _unname_redefined_factors(saved, specification)
    requests: list[Request[Any]] = []

    def run_binding_exchange(name: str, request: Request[Result]) -> Steps[Result]:
        if name != "levels":
            requests.append(request)
        return run_exchange(name, request)

    bound = yield from bind_design(specification, frozen, run=run_binding_exchange)
    _check_mean_bounds(bound.design)
    try:
        fit = yield from fit_design(bound, options, start, settings)
    except RefusalError as error:
        is_marked = any(item.has_saturated_outliers for item in bound.design.splines.values())
        if frozen or not is_marked or error.reason.code != "ill_conditioned":
            raise
        # An outlier keeps some information if the other rows' curve rises toward it.
        bound = yield from bind_design(specification, marks_outliers=False)
        fit = yield from fit_design(bound, options, start, settings)
    fit.binding_requests.extend(requests)
    return fit


def _check_mean_bounds(design: Design) -> None:
    names = [name for name, item in design.roles.column_types if item.kind in ("number", "boolean")]
    for name in design.specification.mean_bounds or ():
        if name not in names:
            message = f"`mean_bounds` names {name!r}, which is no numeric column of the model."
            raise RefusalError("invalid_model", message + suggest_match(name, names), [name])


def _unname_redefined_factors(design: Design, specification: ModelSpecification) -> Design:
    """Factors are matched by name, so one whose name has another definition now must lose it."""
    earlier, current = (model.terms or {} for model in (design.specification, specification))
    names = {name for name in earlier | current if earlier.get(name) != current.get(name)}
    factors = (structs.replace(x, name="") if x.name in names else x for x in design.factors)
    return structs.replace(design, factors=tuple(factors))


def fit_design(
    bound: BoundDesign,
    options: FitOptions,
    start: SavedFit | None = None,
    settings: Settings | None = None,
) -> Steps[FitResult]:
    """Run all that follows the binding. A refit shares it, and so has every model option."""
    with explain_outlier_refusals(bound.design):
        return (yield from _fit_terms(bound, options, start, settings))


def _fit_terms(
    bound: BoundDesign, options: FitOptions, start: SavedFit | None, settings: Settings | None
) -> Steps[FitResult]:
    specification, is_wide = bound.design.specification, has_wide_terms(bound.design)
    design = split_design(bound.design).dense if is_wide else bound.design  # that of the pilot
    settings = adapt_settings(settings or Settings(), design, options.order)
    sampling = limit_segment_rows(choose_sampling(settings, bound.totals.row_count), design)
    design = yield from check_cluster_column(design)
    design = yield from choose_groups(design, bound.totals, sampling, settings)
    has_fits = start is None and fits_in_summary(design, sampling, settings)
    if has_fits and not is_wide:
        sampling = request_exact_score(sampling, design)
    objective, summary, doubts = yield from bind_objective(
        design,
        bound.totals,
        sampling,
        settings if has_fits else None,
        choose_quorum_share(sampling) if has_fits else QUORUM_SHARE,
    )
    objective = yield from add_saturated_likelihoods(objective)
    tolerance, validation, parameter_estimate = options.tolerance, None, None
    if specification.has_path:
        objective, validation = yield from select_alpha(objective, tolerance)
    if start is None or has_dispersion_feedback(objective):
        pilot = yield from find_pilot(objective, summary, settings)
        if not specification.estimates_family_parameter and not is_wide:
            pilot = yield from correct_pilot(pilot, summary, tolerance)
    else:
        entry = PilotEntry(method="start", order=None, start=start.job_id)
        if objective.penalty:
            objective = replace(
                objective, penalty=objective.penalty.start_strengths(start.strengths)
            )
        pilot = Pilot(objective, convert_any_start(objective.design, start), entry)
    entry = structs.replace(pilot.entry, estimate=(objective.transform @ pilot.estimate).tolist())
    if is_wide:
        return (yield from fit_wide_terms(bound, pilot, entry, start, doubts, tolerance))
    arguments = (pilot.objective, pilot.estimate, tolerance, doubts)
    if specification.shape == "auto":
        convergence, parameter_estimate = yield from estimate_shape(*arguments)
    elif specification.power == "auto":
        convergence, parameter_estimate = yield from estimate_power(*arguments)
    else:
        convergence = yield from run_rounds(*arguments, pilot.hessian_sampling, pilot.tail_sampling)
    fit = yield from describe_fit(
        bound, convergence, entry, options, parameter_estimate, validation
    )
    fit.manifest.next_basis = create_first_basis(convergence)
    return fit


def describe_fit(
    bound: BoundDesign,
    convergence: Convergence,
    pilot: PilotEntry,
    options: FitOptions,
    parameter_estimate: ShapeEstimate | None = None,
    validation: CrossValidation | None = None,
    likelihood: KnownLikelihood | None = None,
) -> Steps[FitResult]:
    """Run all that follows the rounds."""
    objective, solution = convergence.objective, convergence.solution
    shape_estimate = parameter_estimate if objective.family.parameter_name == "shape" else None
    check_coefficient_precision(objective, solution, options.tolerance)
    figures = yield from assess_fit(objective, solution, likelihood)
    if face := find_solution_face(solution):
        covariance = face.compute_covariance(objective.transform)
    else:
        covariance = yield from compute_covariance(objective, solution)
    holdout = yield from evaluate_holdout(objective.design, solution.estimate)
    if objective.design.specification.folds and validation is None:
        validation = yield from cross_validate(
            objective, solution, options.tolerance, shape_estimate is not None
        )
    coefficients = solution.coefficients
    step, row_count = solution.penalized, objective.totals.observation_count
    parameter_count = len(coefficients) if step is None else float(step.degrees_of_freedom.sum())
    aic, bic = compute_information_criteria(
        figures.log_likelihood, parameter_count + bool(parameter_estimate), row_count
    )
    result = FitResult(
        model=objective.design.specification,
        row_count=bound.selected_row_count,
        deviance=solution.deviance,
        null_deviance=convergence.null_deviance,
        dispersion=solution.dispersion,
        pearson_chi2=solution.pearson,
        observation_count=objective.totals.observation_count,
        actual_over_expected=figures.actual_over_expected,
        log_likelihood=figures.log_likelihood,
        log_likelihood_error=figures.log_likelihood_error,
        likelihood_dispersion=figures.likelihood_dispersion,
        aic=aic,
        bic=bic,
        residual_degrees_of_freedom=row_count - parameter_count,
        coefficients=describe_coefficients(
            objective.design, coefficients, covariance.matrix.diagonal()
        ),
        term_tests=compute_term_tests(objective.design, solution.estimate, covariance, face),
        covariance=list_covariances(covariance.matrix),
        covariance_root=compute_saved_root(objective, covariance.root),
        operand_ranges=msgspec.to_builtins(list(bound.operand_ranges)),
        column_scales=bound.column_scales,
        sketch_error=covariance.sketch_error,
        cluster_count=covariance.cluster_count,
        shape_estimate=shape_estimate,
        power_estimate=None if shape_estimate else parameter_estimate,
        holdout=holdout,
        cross_validation=validation,
        sparse_periods=list_sparse_periods(
            objective.design, solution.decomposition.inverse_root, solution.dispersion
        )
        or None,
        merged_levels=bound.merged_levels,
        lookup_defaults=bound.lookup_defaults,
        design=msgspec.to_builtins(objective.design),
        manifest=create_manifest(
            FitManifest,
            excluded_row_count=bound.excluded_row_count,
            pilot=pilot,
            diagnostics=_describe_diagnostics(convergence, options.tolerance),
        ),
    )
    return apply_penalty_to_result(result, objective.design, solution, face) if step else result


def _describe_diagnostics(convergence: Convergence, tolerance: float) -> FitDiagnostics:
    solution = convergence.solution
    return FitDiagnostics(
        network_bytes=0,
        tolerance=tolerance,
        drift_bound=solution.drift_bound,
        standard_error_bound=math.expm1(solution.log_standard_error_bound),
        deviance_error_bound=solution.deviance_error_bound,
        condition_number=solution.decomposition.compute_condition_number(),
        round_count=len(convergence.rounds),
        round_drift_bounds=[outcome.drift_bound for outcome in convergence.rounds],
        is_exact_fit=solution.is_exact_fit,
    )
