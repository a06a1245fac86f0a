"""The program of a fit: levels, summary, pilot and rounds."""

import math
from typing import Any

import msgspec
from msgspec import structs

from fewround.model.design.design import Design
from fewround.model.design.saved import load_model
from fewround.model.families.families import get_family
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.settings import Settings
from fewround.programs.binding.binding import BoundDesign, bind_design
from fewround.programs.inference.coefficients import (
    compute_information_criteria,
    compute_term_tests,
    describe_coefficients,
    list_covariances,
)
from fewround.programs.inference.likelihood import assess_fit
from fewround.programs.inference.penalty_inference import apply_penalty_to_result
from fewround.programs.inference.sandwich import (
    adjust_term_tests,
    check_cluster_column,
    compute_covariance,
    resolve_covariance,
)
from fewround.programs.newton.context import FitContext, create_fit_context
from fewround.programs.newton.credibility_dispersion import (
    add_saturated_likelihoods,
    has_dispersion_feedback,
)
from fewround.programs.newton.initial_estimate import compute_initial_estimate
from fewround.programs.newton.refinement import SampleSolver
from fewround.programs.newton.rounds import Convergence, run_rounds
from fewround.programs.newton.shape import estimate_shape
from fewround.programs.pilot.partial_score import correct_pilot
from fewround.programs.pilot.penalized_pilot import find_penalized_pilot
from fewround.programs.pilot.pilot import adapt_settings, run_pilot
from fewround.programs.pilot.sampling_interval import (
    choose_sampling,
    choose_score_share,
)
from fewround.programs.pilot.start import check_start, convert_start
from fewround.programs.review.metrics import evaluate_holdout
from fewround.programs.selection.cross_validation import cross_validate
from fewround.programs.selection.penalty_path import select_alpha
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Program, Steps
from fewround.protocol.results import (
    CrossValidation,
    FitDiagnostics,
    FitManifest,
    FitResult,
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
    frozen = None if design_from is None else _load_frozen_design(design_from, specification)
    start_design = None if start is None else load_model(start)[0]
    bound = yield from bind_design(specification, frozen, start=start_design)
    return (yield from fit_design(bound, options, start, settings))


def _load_frozen_design(fit: SavedFit, specification: ModelSpecification) -> Design:
    """Factors are matched by name, so one whose name has another definition now must lose it."""
    design = load_model(fit)[0]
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
    specification = bound.design.specification
    settings = adapt_settings(settings or Settings(), bound.design, options.order)
    sampling = choose_sampling(settings, bound.observation_count)
    design = yield from check_cluster_column(bound.design)
    context = yield from create_fit_context(design, sampling)
    context = yield from add_saturated_likelihoods(context)
    validation = None
    if specification.has_path:
        context, validation = yield from select_alpha(context, options.tolerance)
    if context.penalty is not None and (start is None or has_dispersion_feedback(context)):
        context, estimate, pilot = yield from find_penalized_pilot(context, context.penalty)
    elif start is None:
        estimate, pilot = yield from find_pilot(context, settings, options.tolerance)
        if specification.shape != "auto":
            estimate = yield from correct_pilot(context, estimate, pilot, options.tolerance)
    else:
        estimate = convert_start(context.design, start)
        pilot = {"method": "start", "order": None, "start": start.job_id}
    pilot["estimate"] = (context.transform @ estimate).tolist()
    shape_estimate = None
    if specification.shape == "auto":
        convergence, shape_estimate = yield from estimate_shape(
            context, estimate, options.tolerance
        )
    else:
        samplings = select_round_samplings(context.sampling, pilot)
        convergence = yield from run_rounds(context, estimate, options.tolerance, *samplings)
    return (yield from describe_fit(bound, convergence, pilot, options, shape_estimate, validation))


def describe_fit(
    bound: BoundDesign,
    convergence: Convergence,
    pilot: dict[str, Any],
    options: FitOptions,
    shape_estimate: ShapeEstimate | None = None,
    validation: CrossValidation | None = None,
) -> Steps[FitResult]:
    """Run all that follows the rounds. `pilot` is the manifest's entry."""
    context, solution = convergence.context, convergence.solution
    figures = yield from assess_fit(context, solution)
    covariance = yield from compute_covariance(context, solution)
    holdout = yield from evaluate_holdout(context.design, solution.estimate)
    if context.design.specification.folds and validation is None:
        validation = yield from cross_validate(context, solution, options.tolerance)
    coefficients = solution.coefficients
    step, row_count = solution.penalized, context.summary.informative_row_count
    parameter_count = len(coefficients) if step is None else float(step.degrees_of_freedom.sum())
    aic, bic = compute_information_criteria(
        figures.log_likelihood, parameter_count + bool(shape_estimate), row_count
    )
    tests = compute_term_tests(context.design, coefficients, covariance.matrix)
    result = FitResult(
        model=context.design.specification,
        row_count=bound.selected_row_count,
        deviance=solution.deviance,
        null_deviance=convergence.null_deviance,
        dispersion=solution.dispersion,
        pearson_chi2=solution.pearson,
        observation_count=context.summary.informative_row_count,
        actual_over_expected=figures.actual_over_expected,
        log_likelihood=figures.log_likelihood,
        log_likelihood_error=figures.log_likelihood_error,
        likelihood_dispersion=figures.likelihood_dispersion,
        aic=aic,
        bic=bic,
        residual_degrees_of_freedom=row_count - parameter_count,
        coefficients=describe_coefficients(context.design, coefficients, covariance.matrix),
        term_tests=adjust_term_tests(context.design, covariance, tests),
        covariance=list_covariances(covariance.matrix),
        sketch_error=covariance.sketch_error,
        cluster_count=covariance.cluster_count,
        shape_estimate=shape_estimate,
        holdout=holdout,
        cross_validation=validation,
        merged_levels=bound.merged_levels,
        design=msgspec.to_builtins(context.design),
        manifest=create_manifest(
            FitManifest,
            excluded_row_count=bound.excluded_row_count,
            pilot=pilot,
            diagnostics=_describe_diagnostics(convergence, options.tolerance),
        ),
    )
    return result if step is None else apply_penalty_to_result(result, solution)


def find_pilot(
    context: FitContext, settings: Settings, tolerance: float
) -> Steps[tuple[FloatArray, dict[str, Any]]]:
    """Return the pilot estimate and its manifest entry."""
    sampling, solver = context.sampling, create_sample_solver(context)
    start, row_count = (
        compute_initial_estimate(context.design, context.family, context.bounds, context.summary),
        context.summary.informative_row_count,
    )
    pilot = yield from run_pilot(solver, context.design, sampling, settings, start, row_count)
    share = 0.0 if pilot.is_biased else choose_score_share(context, pilot.estimate, tolerance)
    return pilot.estimate, {
        **structs.asdict(settings),
        **pilot.entry,
        "sampling_interval": sampling.interval,
        "score_share": share,
        "is_first_hessian_sampled": share > 0,
    }


def create_sample_solver(context: FitContext) -> SampleSolver:
    information, count = context.event_information, context.event_count
    return SampleSolver(context.family, context.bounds, context.mean_response, information, count)


def select_round_samplings(
    sampling: Sampling, pilot: dict[str, Any]
) -> tuple[Sampling | None, Sampling | None]:
    """Return the `sampling` and `tail_sampling` of `run_rounds`, given `manifest.pilot`."""
    corrects_step = pilot["method"] == "pooled_sample" and sampling.interval > 1
    return (
        sampling if pilot.get("is_first_hessian_sampled") else None,
        sampling if corrects_step else None,
    )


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
