"""An independent check of a wide fit: a Newton step from NumPy's sums over the files.

Conjugate gradients solve for the step with exact products of the information, cross table included.
The fit's own pass supplies their preconditioner, and the standard errors.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.model.design.penalty import create_penalty, is_penalized
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.wide_terms import convert_to_coefficients, has_wide_terms, split_design
from fewround.model.families.families import get_family
from fewround.model.frozen_effects import freeze_design
from fewround.passes.inference.dense_derivatives import check_family_is_supported
from fewround.passes.wide.dense_products import DenseProducts, DenseProductsRequest
from fewround.passes.wide.level_sums import Border
from fewround.programs.binding.column_statistics import summarize_inputs
from fewround.programs.inference.recomputation import read_strengths, recompute_fit, refuse_penalty
from fewround.programs.newton.objective import ResponseTotals, create_objective
from fewround.programs.wide.accuracy import compute_variances
from fewround.programs.wide.information import Information
from fewround.programs.wide.level_solver import SingularMatrixError
from fewround.programs.wide.objective import WideObjective, create_wide_objective
from fewround.programs.wide.posterior import Posterior, create_posterior
from fewround.programs.wide.probes import INITIAL_PAIR_COUNT, Probes
from fewround.programs.wide.structure import bind_structure
from fewround.programs.wide.sums import sum_information
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Program, Steps, run_exchange
from fewround.protocol.results import (
    Manifest,
    RecomputationResult,
    RecomputedCoefficient,
    create_manifest,
)

_RESIDUAL_SHARE = 1e-3  # of the initial residual's norm
_PRODUCT_LIMIT = 100


def recompute_any_fit(fit: dict[str, Any]) -> Program:
    """Like `recompute_fit`, for a model that may have wide terms."""
    design, reported = load_model(fit)
    if not has_wide_terms(design):
        return (yield from recompute_fit(fit))
    if isinstance(wide := fit.get("wide"), dict) and wide.get("frozen"):
        return (yield from _recompute_frozen_fit(fit, design, reported))
    check_family_is_supported(design.specification)
    strengths = read_strengths(fit)[1] if is_penalized(design) else {}
    return (yield from _recompute_wide_fit(design, reported, strengths))


def _recompute_frozen_fit(fit: dict[str, Any], design: Design, reported: FloatArray) -> Program:
    """Recompute the dense coefficients. The frozen ones are given, so they have no drift."""
    frozen, names = (
        freeze_design(design, reported),
        {term.name for term in design.terms if term.wide},
    )
    count, penalty = len(frozen.parameter_names), None
    if is_penalized(frozen):
        read_strengths(fit)  # refuses a damaged one
        entries = [entry for entry in fit["penalty"]["credibility"] if entry["term"] not in names]
        penalty = fit["penalty"] | {"credibility": entries}
    result = yield from recompute_fit(
        {
            "design": msgspec.to_builtins(frozen),
            "coefficients": fit["coefficients"][:count],
            "penalty": penalty,
        }
    )
    assert isinstance(result, RecomputationResult)
    try:
        result.coefficients += msgspec.convert(
            [entry | {"drift": 0.0} for entry in fit["coefficients"][count:]],
            list[RecomputedCoefficient],
        )
    except msgspec.ValidationError as error:
        raise RefusalError("invalid_model", f"The saved fit is damaged: {error}.") from None
    return result


def _recompute_wide_fit(
    design: Design, reported: FloatArray, strengths: Mapping[str, Sequence[float]]
) -> Program:
    """Return the pooled fit at the `strengths` of each term, and the drift of `reported`."""
    statistics = yield from summarize_inputs(design.specification, design.roles, [])
    objective = yield from _load_objective(design, strengths)
    structure, dense = objective.structure, objective.dense
    estimate = structure.convert_from_design(convert_to_working(design, reported))
    gradient, sums = yield from _multiply_rows(objective, estimate, None)
    posterior, information = yield from _sum_curvature(objective, estimate, False)
    step, product = yield from _solve_step(posterior, estimate, gradient)
    dispersion, is_crossed = 1.0, len(structure.blocks) == 2
    if dense.has_estimated_dispersion:
        corrected = posterior
        if is_crossed:
            yield from (probes := Probes(posterior, information)).draw_pairs(INITIAL_PAIR_COUNT)
            corrected = probes.correct_posterior()
        dispersion = sums.pearson / max(sums.observation_count - corrected.degrees_of_freedom, 1)
    if not dense.family.is_canonical:
        posterior, information = yield from _sum_curvature(objective, estimate, True)
    errors = np.empty(structure.size)
    if is_crossed:
        variances = (yield from Probes(posterior, information).compute_variances()).coefficients
    else:
        variances = compute_variances(posterior, information, 0.0).coefficients
    alias_root = posterior.objective.alias_terms.coefficient_root
    variances[: structure.dense_count] += np.square(alias_root).sum(axis=1)
    errors[structure.design_indices] = np.maximum(np.sqrt(dispersion * variances), 1e-150)
    changes = convert_to_coefficients(design, structure.convert_to_design(step))
    units = errors.copy()
    for item, prior in objective.shrunk_terms:
        if prior.centered is not None and len(prior.centered) == 1:  # fixed at 0, without an error
            deviation = math.sqrt(dispersion / objective.get_strength(item))
            units[item.design_indices[prior.centered]] = deviation
    drifts = np.abs(changes) / units
    columns = (reported + changes).tolist(), errors.tolist(), drifts.tolist()
    zero_row_count = statistics.selected_row_count - statistics.totals.row_count
    return RecomputationResult(
        row_count=sums.observation_count + zero_row_count,
        drift=float(drifts.max()),
        deviance=float(sums.deviance - step @ (2 * gradient - product)),
        dispersion=float(dispersion),
        pearson_chi2=float(sums.pearson),
        model_standard_errors=units.tolist() if (units != errors).any() else None,
        coefficients=[
            RecomputedCoefficient(name=name, estimate=value, standard_error=error, drift=drift)
            for name, value, error, drift in zip(design.parameter_names, *columns, strict=True)
        ],
        manifest=create_manifest(Manifest),
    )


def _load_objective(
    design: Design, strengths: Mapping[str, Sequence[float]]
) -> Steps[WideObjective]:
    split = split_design(design)
    totals = ResponseTotals(  # no step of a recomputation reads them
        observation_count=0,
        saturated_log_likelihood=0.0,
        weight_total=1.0,
        mean_response=0.0,
        null_intercept=0.0,
        class_counts=(),
    )
    dense = create_objective(split.dense, get_family(design.specification), totals)
    dense = replace(dense, penalty=create_penalty(dense.design, dense.transform, 1.0))
    structure = yield from bind_structure(split, dense.bounds.constant)
    objective = create_wide_objective(dense, structure, {})
    names = objective.strength_names
    values = [value for name in dict.fromkeys(names) for value in strengths.get(name, ())]
    if len(values) != len(names):
        raise refuse_penalty("it has other terms")
    return objective.replace_strengths(np.array(values, np.float64))


def _sum_curvature(
    objective: WideObjective, estimate: FloatArray, is_expected: bool
) -> Steps[tuple[Posterior, Information]]:
    border = Border(is_expected=is_expected, is_precise=True, cells=objective.structure.cells)
    try:
        if information := (yield from sum_information(objective.structure, estimate, border)):
            return create_posterior(
                objective.scale_aliases(information.dense), information
            ), information
    except SingularMatrixError:
        pass
    raise RefusalError(
        "ill_conditioned",
        "The information matrix at the file's coefficients is singular on this snapshot, so they"
        " are not its pooled fit. Check that the file and the snapshot belong together.",
    )


def _multiply_rows(
    objective: WideObjective, estimate: FloatArray, direction: FloatArray | None
) -> Steps[tuple[FloatArray, DenseProducts]]:
    """Return the score, or the information times `direction`, in the order of the structure."""
    structure = objective.structure
    design = structs.replace(
        structure.split.design,
        specification=structure.split.dense.specification,
        parameter_names=("",) * structure.size,
    )
    moved = None if direction is None else structure.convert_to_design(direction)
    request = DenseProductsRequest(design, structure.convert_to_design(estimate), moved)
    sums = yield from run_exchange("recompute", request)
    return structure.swap_scores(sums.product[structure.design_indices]), sums


def _solve_step(
    posterior: Posterior, estimate: FloatArray, gradient: FloatArray
) -> Steps[tuple[FloatArray, FloatArray]]:
    """Return the Newton step from `estimate`, and the unpenalized information times it."""
    objective, curvature = posterior.objective, posterior.curvature
    step = objective.structure.center_graphs(estimate) - estimate
    total = np.zeros(len(estimate))
    if np.abs(step).max() > 1e-12:  # only an edited file breaks a constraint
        total, _ = yield from _multiply_rows(objective, estimate, step)
    center_graphs = objective.structure.center_graphs
    residual = center_graphs(gradient - total - objective.multiply_penalty(estimate + step))
    direction = curvature.solve(residual)
    square = initial = float(residual @ direction)
    for _ in range(_PRODUCT_LIMIT):
        if not math.sqrt(abs(square)) > _RESIDUAL_SHARE * math.sqrt(abs(initial)):
            break
        product, _ = yield from _multiply_rows(objective, estimate, direction)
        penalized = product + objective.multiply_penalty(direction)
        length = square / float(direction @ penalized)
        step, total = step + length * direction, total + length * product
        residual = center_graphs(residual - length * penalized)
        solved, previous = curvature.solve(residual), square
        square = float(residual @ solved)
        direction = solved + square / previous * direction
    return step, total
