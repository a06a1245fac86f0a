"""An independent check of a wide fit: a Newton step from NumPy's sums over the files.

Conjugate gradients solve for the step with exact products of the information, cross table included.
The fit's own pass supplies their preconditioner and the standard errors. Some of those, in each
term, are then solved for with the same products, and the strengths are tested for stationarity.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.average_levels import find_open_factors
from fewround.model.design.design import Design
from fewround.model.design.penalty import create_penalty, is_penalized
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.wide_terms import (
    IndexArray,
    convert_to_coefficients,
    has_wide_terms,
    split_design,
)
from fewround.model.families.families import get_family
from fewround.model.frozen_effects import freeze_design
from fewround.passes.binding.levels import RowTotals
from fewround.passes.encoded_rows import create_null_design
from fewround.passes.inference.dense_derivatives import check_family_is_supported
from fewround.passes.pilot.settings import Settings
from fewround.passes.wide.dense_products import DenseProducts, DenseProductsRequest
from fewround.passes.wide.level_sums import Border
from fewround.programs.binding.binding import rebind_design
from fewround.programs.binding.column_statistics import summarize_inputs
from fewround.programs.inference.recomputation import (
    read_strengths,
    recompute_fit,
    require_strengths,
)
from fewround.programs.newton.credibility_dispersion import sum_saturated_likelihoods
from fewround.programs.newton.objective import create_objective
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.summary import summarize_rows
from fewround.programs.wide.accuracy import compute_variances
from fewround.programs.wide.exact_curvature import sum_products
from fewround.programs.wide.information import Information
from fewround.programs.wide.laplace_term import renew_laplace_term
from fewround.programs.wide.level_solver import SingularMatrixError
from fewround.programs.wide.objective import WideObjective, create_wide_objective
from fewround.programs.wide.posterior import Posterior, create_posterior
from fewround.programs.wide.probes import INITIAL_PAIR_COUNT, Probes
from fewround.programs.wide.strengths import LinearModel, list_moving_terms
from fewround.programs.wide.structure import WideStructure, bind_structure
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
_TRACE_ERROR_SHARE = 0.005  # of a term's degrees of freedom; a tenth of what makes it move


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
    result.frozen_deviance_error = yield from _measure_frozen_error(design, frozen, reported)
    return result


def _measure_frozen_error(design: Design, frozen: Design, reported: FloatArray) -> Steps[float]:
    """Return the deviance with the offset of `frozen`, less that with the levels of `evaluate`."""
    where, open_indices = design.specification.where, find_open_factors(design)
    scored = (yield from rebind_design(design, where, open_indices=open_indices)).design
    estimate, deviances = convert_to_working(design, reported), []
    for item in (frozen, structs.replace(scored, roles=design.roles)):
        size = len(item.parameter_names)
        item = structs.replace(
            item, specification=frozen.specification, parameter_names=("",) * size
        )
        sums = yield from run_exchange("recompute", DenseProductsRequest(item, estimate[:size]))
        deviances.append(float(sums.deviance))
    return deviances[0] - deviances[1]


def _recompute_wide_fit(
    design: Design, reported: FloatArray, strengths: Mapping[str, Sequence[float]]
) -> Program:
    """Return the pooled fit at the `strengths` of each term, and the drift of `reported`."""
    statistics = yield from summarize_inputs(design.specification, design.roles, [])
    objective = yield from _load_objective(design, strengths, statistics.totals)
    structure, dense = objective.structure, objective.dense
    estimate = structure.convert_from_design(convert_to_working(design, reported))
    scores, sums = yield from _multiply_rows(objective, estimate, None)
    posterior, information = yield from _sum_curvature(objective, estimate, False)
    step, product = yield from _solve_step(posterior, estimate, gradient := scores[:, 0])
    probes = Probes(posterior, information) if len(structure.blocks) == 2 else None
    corrected = (yield from _correct_traces(probes)) if probes else posterior
    dispersion = 1.0
    if dense.has_estimated_dispersion:
        dispersion = sums.pearson / max(sums.observation_count - corrected.degrees_of_freedom, 1)
    moving_terms = []
    if objective.is_estimated.any():
        model = LinearModel(estimate, gradient, estimate, gradient, sums.deviance, sums.pearson)
        corrected = yield from renew_laplace_term(corrected, information, estimate)
        reml_dispersion = model.estimate_dispersion(corrected)
        moving_terms = yield from list_moving_terms(
            corrected, information, estimate, reml_dispersion
        )
    if not dense.family.is_canonical:
        posterior, information = yield from _sum_curvature(objective, estimate, True)
        probes = probes and Probes(posterior, information)
    errors = np.empty(structure.size)
    if probes:
        variances = (yield from probes.compute_variances()).coefficients
    else:
        variances = compute_variances(posterior, information, 0.0).coefficients
    indices = _choose_checked_indices(structure, variances)
    variances[indices] = yield from _solve_variances(posterior, estimate, indices)
    variances, alias_root = posterior.objective.complete_variances(variances)
    variances[: structure.dense_count] += np.square(dense.transform @ alias_root).sum(axis=1)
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
        moving_terms=moving_terms or None,
        coefficients=[
            RecomputedCoefficient(name=name, estimate=value, standard_error=error, drift=drift)
            for name, value, error, drift in zip(design.parameter_names, *columns, strict=True)
        ],
        manifest=create_manifest(Manifest),
    )


def _load_objective(
    design: Design, strengths: Mapping[str, Sequence[float]], row_totals: RowTotals
) -> Steps[WideObjective]:
    split, family = split_design(design), get_family(design.specification)
    null_design = create_null_design(split.dense)
    summary = yield from summarize_rows(
        null_design, choose_sampling(Settings(), row_totals.row_count)
    )
    dense = create_objective(split.dense, family, summary.describe_responses(family, row_totals))
    dense = replace(dense, penalty=create_penalty(dense.design, dense.transform, 1.0))
    structure = yield from bind_structure(split, dense.bounds.constant)
    objective = create_wide_objective(dense, structure, {})
    if objective.is_estimated.any():
        objective = replace(objective, dense=(yield from sum_saturated_likelihoods(dense)))
    values = require_strengths(objective.strength_names, strengths)
    return objective.replace_strengths(np.array(values, np.float64))


def _correct_traces(probes: Probes) -> Steps[Posterior]:
    """Return the posterior whose traces are accurate enough to judge its strengths."""
    posterior, pair_count = probes.completed_posterior, INITIAL_PAIR_COUNT
    limits = _TRACE_ERROR_SHARE * np.maximum(posterior.objective.ranks - posterior.traces, 1.0)
    while len(limits):
        yield from probes.draw_pairs(pair_count)
        if not (probes.estimate_trace_errors() > limits).any():
            return probes.correct_posterior()
        pair_count *= 2
    return posterior


def _choose_checked_indices(structure: WideStructure, variances: FloatArray) -> IndexArray:
    """Return the most precise coefficient of each term, and random ones."""
    generator, indices = np.random.default_rng(0), []
    for parameters in (slice(0, structure.dense_count), *(x.parameters for x in structure.terms)):
        if len(candidates := parameters.start + np.flatnonzero(variances[parameters] > 0)):
            indices += [candidates[variances[candidates].argmin()], generator.choice(candidates)]
    return np.unique(np.array(indices, np.intp))


def _solve_variances(
    posterior: Posterior, estimate: FloatArray, indices: IndexArray
) -> Steps[FloatArray]:
    """Return the variances at `indices`, from NumPy's products of the expected information."""
    structure, count = posterior.objective.structure, posterior.objective.structure.dense_count
    rows = np.zeros((structure.size, len(indices)))
    rows[indices, np.arange(len(indices))] = 1.0
    rows[:count] = posterior.objective.dense.transform.T @ rows[:count]
    rows = structure.center_graphs(structure.swap_scores(rows))
    solutions, _ = yield from _solve_columns(posterior, estimate, rows, is_expected=True)
    return np.abs(sum_products(rows, solutions))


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
    objective: WideObjective,
    estimate: FloatArray,
    directions: FloatArray | None,
    is_expected: bool = False,
) -> Steps[tuple[FloatArray, DenseProducts]]:
    """Return the score, or the information times `directions`, as columns of the structure."""
    structure = objective.structure
    design = structs.replace(
        structure.split.design,
        specification=structure.split.dense.specification,
        parameter_names=("",) * structure.size,
    )
    moved = (
        None
        if directions is None
        else np.array(list(map(structure.convert_to_design, directions.T)))
    )
    request = DenseProductsRequest(
        design, structure.convert_to_design(estimate), moved, is_expected
    )
    sums = yield from run_exchange("recompute", request)
    return structure.swap_scores(sums.products.T[structure.design_indices]), sums


def _solve_step(
    posterior: Posterior, estimate: FloatArray, gradient: FloatArray
) -> Steps[tuple[FloatArray, FloatArray]]:
    """Return the Newton step from `estimate`, and the unpenalized information times it."""
    objective = posterior.objective
    step = objective.structure.center_graphs(estimate) - estimate
    total = np.zeros(len(estimate))
    if np.abs(step).max() > 1e-12:  # only an edited file breaks a constraint
        total = (yield from _multiply_rows(objective, estimate, step[:, None]))[0][:, 0]
    residual = gradient - total - objective.multiply_penalty(estimate + step)
    steps, totals = yield from _solve_columns(posterior, estimate, residual[:, None], False)
    return step + steps[:, 0], total + totals[:, 0]


def _solve_columns(
    posterior: Posterior, estimate: FloatArray, matrix: FloatArray, is_expected: bool
) -> Steps[tuple[FloatArray, FloatArray]]:
    """Return the solutions for `matrix`, and the unpenalized information times them."""
    objective, curvature = posterior.objective, posterior.curvature
    solutions, totals, directions = np.zeros((3, *matrix.shape))
    residuals, initial, previous = matrix, None, np.full(matrix.shape[1], np.inf)
    for _ in range(_PRODUCT_LIMIT):
        solved = curvature.solve(residuals := objective.structure.center_graphs(residuals))
        squares = sum_products(residuals, solved)
        initial = np.abs(squares) if initial is None else initial
        if not (is_open := np.abs(squares) > _RESIDUAL_SHARE**2 * initial).any():
            break
        directions = solved + squares / np.where(is_open, previous, np.inf) * directions
        moved = directions[:, is_open]
        products, _ = yield from _multiply_rows(objective, estimate, moved, is_expected)
        penalized = products + np.apply_along_axis(objective.multiply_penalty, 0, moved)
        lengths, previous = squares[is_open] / sum_products(moved, penalized), squares
        solutions[:, is_open] += lengths * moved
        totals[:, is_open] += lengths * products
        residuals[:, is_open] -= lengths * penalized
    return solutions, totals
