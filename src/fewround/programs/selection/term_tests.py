"""The program of `terms`, and the exact deviance test of dropping each term of a fit."""

import dataclasses
from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace
from scipy.linalg import null_space
from scipy.special import chdtrc

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.formula.combinations import Feature, check_combination, find_conflict
from fewround.model.formula.parser import parse_model
from fewround.model.matrices import compute_restriction
from fewround.passes.pilot.settings import Settings
from fewround.programs.binding.binding import rebind_design
from fewround.programs.binding.wide_terms import check_wide_features
from fewround.programs.newton.driver import Iteration, State, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.objective import Objective
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.summary import bind_objective
from fewround.programs.selection.score_tests import bind_candidates, compute_scores
from fewround.programs.selection.submodels import ROUND_LIMIT, SubmodelSource, split_submodels
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Program, Steps
from fewround.protocol.results import Manifest, create_manifest
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.selection_results import TermChange, TermsResult

# The error of a submodel's deviance, in units of the dispersion and as a share of its change.
_ABSOLUTE_ERROR = 1e-3
_RELATIVE_ERROR = 1e-6
_SUM_ROUNDING = 1e-13
# A start whose deviance is above this multiple of the full model's is replaced by the null model.
_START_DEVIANCE_RATIO = 3.0
# In units of the dispersion: a larger decrease by the model's own terms would bias a score test.
_STATIONARY_DECREASE = 1e-3


def compute_term_changes(fit: SavedFit, additions: Sequence[str]) -> Program:
    """Test adding each of `additions` or, if there are none, dropping each term of `fit`."""
    fitted, coefficients = load_model(fit)
    features = parse_model(fitted.specification).features
    check_combination(features | Feature.TERMS_COMMAND)
    if wide_names := [term.name for term in fitted.terms if term.wide]:
        check_wide_features(Feature.TERMS_COMMAND, wide_names)
    estimate = convert_to_working(fitted, coefficients)
    candidates = yield from bind_candidates(fitted, additions)
    bound = yield from rebind_design(
        fitted, fitted.specification.fitted_condition, scores_rows=False
    )
    design = replace(bound.design, specification=fitted.specification)
    sampling = choose_sampling(Settings(), bound.totals.row_count)
    objective, _, _ = yield from bind_objective(design, bound.totals, sampling)
    describe_change = partial(_describe_change, not find_conflict(features | Feature.DEVIANCE_TEST))
    untested: list[str] = []
    if candidates:
        scores = yield from compute_scores(objective, estimate, candidates)
        dispersion = _estimate_dispersion(objective, scores.pearson)
        if not scores.own_decrease <= _STATIONARY_DECREASE * dispersion:
            estimate = (yield from _refine_estimate(objective, estimate)).estimate
            scores = yield from compute_scores(objective, estimate, candidates)
            dispersion = _estimate_dispersion(objective, scores.pearson)
        changes = [describe_change(*item, None, dispersion) for item in scores.tests]
    else:
        full = yield from _refine_estimate(objective, estimate)
        dispersion = _estimate_dispersion(objective, full.sums.pearson)
        indices, untested = _list_droppable_terms(design)
        changes = []
        for names in split_submodels(design, list(indices)):
            bases = {name: _find_subspace(objective.transform, indices[name]) for name in names}
            for name, change, error in (
                yield from _fit_subspaces(objective, full, bases, dispersion)
            ):
                changes.append(describe_change(name, change, len(indices[name]), error, dispersion))
    return TermsResult(
        fit_job_id=fit.job_id,
        test="score" if candidates else "deviance",
        row_count=bound.selected_row_count,
        dispersion=dispersion,
        terms=changes,
        untested_terms=untested,
        manifest=create_manifest(Manifest, excluded_row_count=bound.excluded_row_count),
    )


def _estimate_dispersion(objective: Objective, pearson: float) -> float:
    return (
        pearson / objective.residual_degrees_of_freedom if objective.has_estimated_dispersion else 1
    )


def _describe_change(
    has_valid_test: bool,
    term: str,
    change: float,
    size: int,
    error: float | None,
    dispersion: float,
) -> TermChange:
    """Without `has_valid_test`, as with robust errors, the p-value and statistic are None."""
    statistic = change / dispersion if has_valid_test and size and dispersion > 0 else None
    return TermChange(
        term=term,
        deviance_change=change,
        degrees_of_freedom=size,
        p_value=None if statistic is None else float(chdtrc(size, statistic)),
        statistic=statistic,
        deviance_change_error_bound=error,
    )


def _list_droppable_terms(design: Design) -> tuple[dict[str, list[int]], list[str]]:
    """Return the parameters of each term that no other contains, and the names of the others."""
    terms = parse_model(design.specification).terms
    operands = {term.name: {item.name for item in term.components} for term in terms}
    contained = [name for name, own in operands.items() if any(own < x for x in operands.values())]
    indices: dict[str, list[int]] = {}
    for term in design.terms:
        if operands.get(term.name) and term.name not in contained:
            indices.setdefault(term.name, []).extend(i for i in term.parameter_indices if i >= 0)
    return indices, [name for name in contained if operands[name]]


def _find_subspace(transform: FloatArray, indices: Sequence[int]) -> FloatArray:
    """Return an orthonormal basis of the working parameters whose coefficients `indices` are 0."""
    rows = compute_restriction(transform, indices)
    is_involved = np.count_nonzero(rows, axis=0) > 0
    identity = np.eye(len(transform))
    coupled = identity[:, is_involved] @ null_space(rows[:, is_involved], rcond=0.0)
    return np.hstack([identity[:, ~is_involved], coupled])


def _refine_estimate(objective: Objective, estimate: FloatArray) -> Steps[NewtonStep]:
    """Return the full model's step. It takes one round, unless the rows are not the fit's."""

    def assess_step(iteration: Iteration, step: NewtonStep) -> Verdict:
        dispersion = _estimate_dispersion(objective, step.sums.pearson)
        limit = _STATIONARY_DECREASE * dispersion + _SUM_ROUNDING * step.sums.deviance
        return Verdict(step.certificate is not None and step.compute_squared_length() <= limit)

    iteration = Iteration(objective, estimate)
    yield from run_newton(SubmodelSource("model"), [iteration], assess_step, ROUND_LIMIT)
    if iteration.state is State.CONVERGED and iteration.step is not None:
        return iteration.step
    message = "The model has no certified estimate on these rows. Fit it to this snapshot first."
    raise RefusalError("not_converged", message)


def _fit_subspaces(
    objective: Objective, full: NewtonStep, bases: Mapping[str, FloatArray], dispersion: float
) -> Steps[list[tuple[str, float, float]]]:
    """Return each submodel's name, its change of the deviance, and the error of that change.

    Each starts from the full model's quadratic, and all iterate in shared passes.
    """

    def assess_step(iteration: Iteration, step: NewtonStep) -> Verdict:
        if step.certificate is None:
            return Verdict(False)
        deviance, error = step.predict_deviance(step.sums)
        change = abs(deviance - full.sums.deviance)
        return Verdict(error <= _ABSOLUTE_ERROR * dispersion + _RELATIVE_ERROR * change)

    iterations, limit = {}, _START_DEVIANCE_RATIO * full.sums.deviance
    for name, basis in bases.items():
        submodel = dataclasses.replace(objective, subspace=basis)
        start = compute_newton_step(submodel, full.sums).estimate
        iterations[name] = Iteration(submodel, start, deviance_limit=limit)
    yield from run_newton(SubmodelSource("terms"), [*iterations.values()], assess_step, ROUND_LIMIT)
    if names := [name for name, item in iterations.items() if item.state is State.FAILED]:
        message = (
            f"The model without {abbreviate_names(names)} has no certified estimate. Cap outlying"
            " numeric columns with clip() or take their logarithm."
        )
        raise RefusalError("not_converged", message, names)
    return [(name, *_compute_change(full, x.step)) for name, x in iterations.items() if x.step]


def _compute_change(full: NewtonStep, submodel: NewtonStep) -> tuple[float, float]:
    (deviance, error), (full_deviance, full_error) = (
        x.predict_deviance(x.sums) for x in (submodel, full)
    )
    error += full_error + _SUM_ROUNDING * (submodel.sums.magnitude + full_deviance)
    return max(deviance - full_deviance, 0.0), error
