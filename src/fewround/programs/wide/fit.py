"""What follows the dense pilot in the fit of a model with wide factors."""

import math
from dataclasses import replace

import msgspec
import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.penalty import PenaltyGroup, select_free_terms
from fewround.model.design.wide_terms import split_design
from fewround.model.matrices import Decomposition, compute_semidefinite_root
from fewround.programs.binding.binding import BoundDesign
from fewround.programs.inference.coefficients import (
    compute_information_criteria,
    describe_coefficients,
    describe_penalty,
    list_covariances,
)
from fewround.programs.inference.covariance import Covariance
from fewround.programs.inference.likelihood import FittedEstimate, assess_fit
from fewround.programs.inference.sparse_periods import list_sparse_periods
from fewround.programs.inference.wald_tests import compute_term_tests
from fewround.programs.newton.credibility_dispersion import sum_saturated_likelihoods
from fewround.programs.newton.diagnosis import diagnose_design
from fewround.programs.newton.driver import RoundOutcome
from fewround.programs.newton.null_model import NullFit, complete_null_fit
from fewround.programs.newton.rounds import Doubts
from fewround.programs.pilot.pilot import Pilot
from fewround.programs.review.metrics import evaluate_holdout
from fewround.programs.wide.accuracy import WideSolution
from fewround.programs.wide.objective import create_wide_objective
from fewround.programs.wide.rounds import run_wide_rounds
from fewround.programs.wide.start import convert_any_start
from fewround.programs.wide.strengths import LinearModel, check_stationary_strengths
from fewround.programs.wide.structure import WideStructure, bind_structure
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps
from fewround.protocol.results import (
    FitDiagnostics,
    FitManifest,
    FitResult,
    PilotEntry,
    WideFactor,
    WideSummary,
    create_manifest,
)
from fewround.protocol.saved_fits import SavedFit


def fit_wide_terms(
    bound: BoundDesign,
    pilot: Pilot,
    entry: PilotEntry,
    start: SavedFit | None,
    doubts: Doubts,
    tolerance: float,
) -> Steps[FitResult]:
    """Fit all terms of `bound`, from `start` or else from the `pilot` of its dense terms."""
    dense = pilot.objective
    if doubts.can_be_aliased:
        yield from diagnose_design(select_free_terms(dense.design)[0])
    structure = yield from bind_structure(split_design(bound.design), dense.bounds.constant)
    null_fit = yield from complete_null_fit(dense, NullFit(dense.totals.null_intercept))
    dense = replace(dense, totals=replace(dense.totals, null_intercept=null_fit.intercept))
    is_estimated = any(item.term.credibility == "auto" for item in structure.terms)
    if is_estimated and dense.totals.saturated_log_likelihoods is None:
        dense = yield from sum_saturated_likelihoods(dense)
    if dense.has_estimated_dispersion:
        _check_residual_count(structure, dense.totals.observation_count)
    saved = start.strengths if start is not None and entry.method == "start" else {}
    objective = create_wide_objective(dense, structure, saved)
    has_strengths = all(item.term.name in saved for item, _ in objective.shrunk_terms)
    estimate = objective.extend_estimate(pilot.estimate)
    if start is not None and entry.method == "start":
        working = convert_any_start(bound.design, start)
        estimate = structure.center_graphs(structure.convert_from_design(working))
    solution, rounds = yield from run_wide_rounds(
        objective, estimate, null_fit.deviance, tolerance, has_strengths, doubts
    )
    manifest = create_manifest(
        FitManifest,
        excluded_row_count=bound.excluded_row_count,
        pilot=entry,
        diagnostics=_describe_diagnostics(solution, rounds, tolerance),
    )
    return (yield from _describe_fit(bound, solution, null_fit.deviance, manifest))


def _check_residual_count(structure: WideStructure, row_count: int) -> None:
    """Refuse a model whose rows cannot determine its dispersion."""
    free_count = structure.size - sum(
        len(item.design_indices) for item in structure.terms if item.prior
    )
    if row_count <= free_count:
        message = (
            f"The dispersion needs more rows than the model's {free_count:,} unshrunk parameters."
            " Shrink the wide factor with credibility=auto."
        )
        raise RefusalError(
            "invalid_model", message, [block.factor.name for block in structure.blocks]
        )
    for item in structure.terms:
        is_ridge = item.prior is not None and not item.prior.is_graph
        if is_ridge and item.term.credibility == "auto" and len(item.design_indices) >= row_count:
            message = (
                f"Each level of {item.term.name} has one row, so its variance cannot be told from"
                " the dispersion. Remove the term, or give its credibility as a number."
            )
            raise RefusalError("invalid_model", message, [item.term.name])


def _describe_fit(
    bound: BoundDesign, solution: WideSolution, null_deviance: float, manifest: FitManifest
) -> Steps[FitResult]:
    design, posterior, sums = bound.design, solution.posterior, solution.sums
    dense, structure, dispersion = (
        posterior.objective.dense,
        posterior.objective.structure,
        solution.dispersion,
    )
    estimate, count = structure.convert_to_design(sums.estimate), structure.dense_count
    # Workers need neither the names nor the graphs.
    scored = structs.replace(
        design, specification=dense.design.specification, parameter_names=("",) * len(estimate)
    )
    fitted = FittedEstimate(estimate, sums.deviance, solution.deviance_error_bound)
    figures = yield from assess_fit(replace(dense, design=scored), fitted)
    holdout = yield from evaluate_holdout(design, estimate)
    root = compute_semidefinite_root(solution.variances.dense)
    completed, alias_root = posterior.objective.complete_variances(solution.variances.coefficients)
    root = math.sqrt(dispersion) * np.hstack([root, alias_root])
    covariance, variances = Covariance(dense.transform, root), np.empty(len(estimate))
    variances[structure.design_indices] = dispersion * completed
    variances[:count] = covariance.matrix.diagonal()
    coefficients = np.concatenate([dense.transform @ estimate[:count], estimate[count:]])
    row_count, parameter_count = dense.totals.observation_count, posterior.degrees_of_freedom
    aic, bic = compute_information_criteria(figures.log_likelihood, parameter_count, row_count)
    conditional_root = Decomposition(posterior.curvature.dense).inverse_root
    is_untested = np.zeros(len(estimate), np.bool_)
    groups, degrees_of_freedom = _list_groups(solution)
    for group in groups:
        is_untested[group.indices] = True
    result = FitResult(
        model=design.specification,
        row_count=bound.selected_row_count,
        deviance=sums.deviance,
        null_deviance=null_deviance,
        dispersion=dispersion,
        pearson_chi2=sums.pearson,
        observation_count=row_count,
        actual_over_expected=figures.actual_over_expected,
        log_likelihood=figures.log_likelihood,
        log_likelihood_error=figures.log_likelihood_error,
        likelihood_dispersion=figures.likelihood_dispersion,
        aic=aic,
        bic=bic,
        residual_degrees_of_freedom=row_count - (parameter_count if groups else len(estimate)),
        coefficients=describe_coefficients(design, coefficients, variances, is_untested),
        term_tests=compute_term_tests(dense.design, estimate[:count], covariance),
        covariance=list_covariances(covariance.matrix),
        operand_ranges=msgspec.to_builtins(list(bound.operand_ranges)),
        column_scales=bound.column_scales,
        holdout=holdout,
        sparse_periods=list_sparse_periods(dense.design, conditional_root, dispersion) or None,
        merged_levels=bound.merged_levels,
        lookup_defaults=bound.lookup_defaults,
        design=msgspec.to_builtins(design),
        wide=_describe_wide_factors(solution),
        manifest=manifest,
    )
    if groups:
        if posterior.objective.is_estimated.any():
            point = sums.estimate, sums.gradient
            model = LinearModel(*point, *point, sums.deviance, sums.pearson)
            dispersion = model.estimate_dispersion(posterior)
            yield from check_stationary_strengths(
                posterior, solution.information, sums.estimate, dispersion
            )
        weight_total = bound.totals.weight_total
        result.penalty = describe_penalty(
            design, groups, degrees_of_freedom, dispersion, weight_total
        )
    return result


def _list_groups(solution: WideSolution) -> tuple[list[PenaltyGroup], FloatArray]:
    """Return the penalty's groups in the design's parameters, and their degrees of freedom."""
    posterior, objective = solution.posterior, solution.posterior.objective
    pairs = zip(objective.dense_groups, objective.strengths.tolist(), strict=False)
    groups = [replace(group, strength=strength) for group, strength in pairs]
    degrees_of_freedom = np.ones(objective.structure.size)
    shrinkage = objective.dense_weights.sum(axis=0) * posterior.dense_variances
    degrees_of_freedom[: len(shrinkage)] -= shrinkage
    for (item, prior), trace in zip(
        objective.shrunk_terms, posterior.traces[len(groups) :], strict=True
    ):
        indices, is_estimated = item.design_indices, item.term.credibility == "auto"
        degrees_of_freedom[indices] = (prior.rank - trace) / len(indices)  # only the sum is used
        strength, weights = objective.get_strength(item), np.ones(len(indices))
        groups.append(PenaltyGroup(item.term.name, indices, weights, strength, is_estimated))
    return groups, degrees_of_freedom


def _describe_wide_factors(solution: WideSolution) -> WideSummary:
    structure, heavy = solution.posterior.objective.structure, solution.information.heavy
    return WideSummary(
        factors=[
            WideFactor(
                terms=[item.term.name for item in block.terms],
                level_count=int(
                    np.count_nonzero(block.row_counts[: len(block.terms[0].factor.levels)])
                ),
            )
            for block in structure.blocks
        ],
        dense_coefficient_count=structure.dense_count,
        has_estimated_errors=len(structure.blocks) > 1,
        certificate=solution.minorant.kind,
        heavy_cell_count=len(heavy.keys) if heavy else 0,
    )


def _describe_diagnostics(
    solution: WideSolution, rounds: list[RoundOutcome], tolerance: float
) -> FitDiagnostics:
    is_proven = solution.minorant.kind == "exact"
    return FitDiagnostics(
        network_bytes=0,
        tolerance=tolerance,
        drift_bound=solution.drift_bound,
        standard_error_bound=math.expm1(solution.log_standard_error_bound) if is_proven else None,
        deviance_error_bound=solution.deviance_error_bound,
        condition_number=Decomposition(solution.variances.dense).compute_condition_number(),
        round_count=len(rounds),
        round_drift_bounds=[outcome.drift_bound for outcome in rounds],
        is_exact_fit=False,
    )
