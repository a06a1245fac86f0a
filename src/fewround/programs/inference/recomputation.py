"""An independent check of a fit: Newton's method on the sums of a dense design matrix."""

from collections.abc import Mapping, Sequence
from typing import Any, cast

import msgspec
import numpy as np
from msgspec.structs import asdict

from fewround.errors import RefusalError
from fewround.model.design.aliases import create_indicator_design
from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.design.penalty import Penalty, create_penalty, is_penalized, match_strengths
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.families.families import get_family
from fewround.model.matrices import compute_semidefinite_root
from fewround.passes.binding.levels import LevelsRequest
from fewround.passes.inference.dense_derivatives import check_family_is_supported
from fewround.passes.inference.dense_sums import DenseSums, DenseSumsRequest
from fewround.programs.binding.column_statistics import summarize_inputs
from fewround.programs.inference.active_constraints import find_face
from fewround.programs.inference.cluster_sketch import sketch_covariance
from fewround.programs.inference.covariance import Covariance
from fewround.programs.newton.penalized_step import (
    SubspaceDecomposition,
    solve_penalized_step,
)
from fewround.programs.newton.quadratic_model import create_quadratic_model
from fewround.protocol.aggregate import FloatArray, Result
from fewround.protocol.exchange import Program, Request, Steps, run_exchange
from fewround.protocol.results import (
    Manifest,
    PenaltySummary,
    RecomputationResult,
    RecomputedCoefficient,
    create_manifest,
)

# A Newton step measures the drift to second order. Another pass follows a step, in standard
# errors, within this range: a shorter one is accurate, and a longer one exceeds every tolerance.
REFINED_STEP_RANGE = (0.02, 3.0)
MAXIMUM_PASS_COUNT = 6


def recompute_fit(fit: dict[str, Any]) -> Program:
    """Return the pooled estimate, standard errors and deviance, and the drift of `fit`."""
    design, reported = load_model(fit)
    check_family_is_supported(design.specification)
    reported_estimate = convert_to_working(design, reported)  # refuses a singular transform
    transform = get_coefficient_transform(design)
    model, roles = design.specification, design.roles
    statistics = yield from summarize_inputs(model, roles, [], "levels", _read_files)
    estimate, penalty = reported, (yield from _load_penalty(fit, design, transform))
    for _ in range(MAXIMUM_PASS_COUNT):
        request = DenseSumsRequest(design, convert_to_working(design, estimate))
        sums = yield from run_exchange("recompute", request)
        expected = sums.observed if sums.expected is None else sums.expected
        if penalty is None:
            working_step = _invert_information(sums.observed) @ sums.score
            inverse, parameter_count = _invert_information(expected), float(len(reported))
            variances = np.sum(transform @ inverse * transform, axis=1)
        else:
            working_step, variances, parameter_count = _recompute_penalized_step(
                penalty,
                transform,
                reported_estimate,
                request.estimate,
                sums.score,
                sums.observed,
                expected,
            )
        dispersion = 1.0
        if not get_family(design.specification).has_fixed_dispersion:
            dispersion = sums.pearson / max(sums.observation_count - parameter_count, 1)
        # An exact fit has no dispersion, and a coefficient that a penalty fixes has no error.
        errors = np.where(variances > 0, np.maximum(np.sqrt(dispersion * variances), 1e-150), 1.0)
        step = transform @ working_step
        estimate = estimate + step
        if not REFINED_STEP_RANGE[0] < np.max(np.abs(step) / errors) < REFINED_STEP_RANGE[1]:
            break
    drifts = np.abs(reported - estimate) / errors
    covariance = None  # only if its errors are not the unit of drift
    if penalty is None:
        covariance = yield from _recompute_sandwich(fit, request, sums, inverse)
    elif penalty.has_constraints and penalty.has_valid_errors:
        face = find_face(penalty, reported, expected, dispersion)
        covariance = face.compute_covariance(transform)
    chosen = np.sqrt(np.fmax(covariance.matrix.diagonal(), 1e-300)) if covariance else errors
    columns = (design.parameter_names, estimate.tolist(), chosen.tolist(), drifts.tolist())
    # The pass counts its own rows. Those with a zero weight or exposure never reach it.
    zero_row_count = statistics.selected_row_count - statistics.totals.row_count
    return RecomputationResult(
        row_count=sums.observation_count + zero_row_count,
        drift=float(drifts.max()),
        deviance=sums.deviance
        - float(working_step @ (2 * sums.score - sums.observed @ working_step)),
        dispersion=dispersion,
        pearson_chi2=sums.pearson,
        model_standard_errors=errors.tolist() if covariance else None,
        sketch_error=covariance.sketch_error if covariance else None,
        coefficients=[
            RecomputedCoefficient(name=name, estimate=value, standard_error=error, drift=drift)
            for name, value, error, drift in zip(*columns, strict=True)
        ],
        manifest=create_manifest(Manifest),
    )


def _read_files(name: str, request: Request[Result]) -> Steps[Result]:
    """Run the validation without segments, whose content a recomputation must check."""
    return run_exchange(name, cast(Request[Result], LevelsRequest(**asdict(request))))


def _recompute_sandwich(
    fit: dict[str, Any], request: DenseSumsRequest, sums: DenseSums, inverse: FloatArray
) -> Steps[Covariance | None]:
    if request.design.specification.cluster is not None:
        arguments = (request.design, request.estimate, inverse, sums.observation_count)
        covariance = yield from sketch_covariance(*arguments, is_dense=True)
        is_kept = np.array([item.get("standard_error") is not None for item in fit["coefficients"]])
        return covariance.select_coefficients(is_kept)
    if sums.score_products is None:
        return None
    root = inverse @ compute_semidefinite_root(sums.score_products)
    return Covariance(get_coefficient_transform(request.design), root)


def _invert_information(information: FloatArray) -> FloatArray:
    scale = np.sqrt(np.maximum(np.diag(information), 1e-300))
    try:
        inverse_root = np.linalg.inv(np.linalg.cholesky(information / np.outer(scale, scale)))
    except np.linalg.LinAlgError:
        raise RefusalError(
            "ill_conditioned",
            "The information matrix at the file's coefficients is singular on this snapshot, so"
            " they are not its pooled fit. Check that the file and the snapshot belong together.",
        ) from None
    inverse: FloatArray = inverse_root.T @ inverse_root / np.outer(scale, scale)
    return inverse


def _load_penalty(
    fit: dict[str, Any], design: Design, transform: FloatArray
) -> Steps[Penalty | None]:
    """Return the penalty of a saved fit, at the strengths that it reports."""
    if not is_penalized(design):
        return None
    counts = None
    if indicators := create_indicator_design(design):
        request = DenseSumsRequest(indicators, np.zeros(len(transform)))
        counts = (yield from run_exchange("cells", request)).observed
    weight_total, strengths = read_strengths(fit)
    penalty = create_penalty(design, transform, weight_total, shared_counts=counts)
    return restore_strengths(penalty, strengths)


def restore_strengths(penalty: Penalty, strengths: Mapping[str, Sequence[float]]) -> Penalty:
    """Return `penalty` with the saved `strengths` of each term."""
    terms = [group.term for group in penalty.groups]
    return penalty.replace_strengths(require_strengths(terms, strengths))


def require_strengths(terms: Sequence[str], saved: Mapping[str, Sequence[float]]) -> list[float]:
    """Like `match_strengths`, but refuse unless `saved` has exactly the strengths of `terms`."""
    values = [value for value in match_strengths(terms, saved) if value is not None]
    if not len(terms) == len(values) == sum(map(len, saved.values())):
        raise _refuse_penalty("it has other terms")
    return values


def read_strengths(fit: dict[str, Any]) -> tuple[float, dict[str, list[float]]]:
    """Return the weight total of a penalized fit, and the strengths of each term."""
    try:
        summary = msgspec.convert(fit.get("penalty"), PenaltySummary)
    except ValueError as error:
        raise _refuse_penalty(str(error)) from None
    return summary.weight_total, summary.get_strengths()


def _refuse_penalty(problem: str) -> RefusalError:
    message = f"The saved fit is damaged: its `penalty` is not that of its design ({problem})."
    return RefusalError("invalid_model", message)


def _recompute_penalized_step(
    penalty: Penalty,
    transform: FloatArray,
    reported: FloatArray,
    estimate: FloatArray,
    score: FloatArray,
    observed: FloatArray,
    expected: FloatArray,
) -> tuple[FloatArray, FloatArray, float]:
    """Return the step from `estimate`, the squared units of drift, and the degrees of freedom.

    A coefficient has the unit 0 if its coordinates are zero both after the step and in `reported`.
    """
    model = create_quadratic_model(penalty, estimate, score, observed)
    step = solve_penalized_step(penalty, model)
    if step is None:
        message = "The information matrix at the file's coefficients is indefinite."
        raise RefusalError("ill_conditioned", message)
    saved = create_quadratic_model(penalty, reported, score, expected)
    is_included = step.is_active | saved.find_nonzero_coordinates()
    decomposition = SubspaceDecomposition(penalty, saved, is_included)
    root = np.where(
        penalty.is_restricted[:, None],
        penalty.accumulation @ decomposition.coordinate_root,
        transform @ decomposition.inverse_root,
    )
    variances = np.sum(root**2, axis=1)
    return step.step, variances, float(step.degrees_of_freedom.sum())
