"""The exact change of the deviance from dropping each term of a fit.

With a penalty, it is that of the penalized deviance at fixed strengths (journal/term-tests.md).
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from scipy.linalg import null_space

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design, Term
from fewround.model.formula.parser import parse_model
from fewround.model.matrices import compute_restriction
from fewround.programs.inference.active_constraints import Face, find_face, index_terms
from fewround.programs.newton.driver import Iteration, State, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.objective import Objective
from fewround.programs.selection.submodels import ROUND_LIMIT, SubmodelSource, split_submodels
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

# The error of a submodel's deviance, in units of the dispersion and as a share of its change.
_ABSOLUTE_ERROR = 1e-3
_RELATIVE_ERROR = 1e-6
SUM_ROUNDING = 1e-13
# A start whose deviance is above this multiple of the full model's is replaced by the null model.
_START_DEVIANCE_RATIO = 3.0
_NEGLIGIBLE_WEIGHT = 1e-12


@dataclass(frozen=True, slots=True)
class DevianceChange:
    term: str
    value: float
    dimension: int
    error: float | None = None  # None for the estimate of a score test
    # Of a shrunk term without an effect, `value` is the dispersion times Σ weights z².
    weights: FloatArray | None = None
    effective_dimension: float | None = None  # of a shrunk term
    has_test: bool = True


def list_droppable_terms(design: Design) -> tuple[list[str], list[str]]:
    """Return the terms that no other contains and whose bounds allow 0, and then the others."""
    terms = parse_model(design.specification).terms
    operands = {term.name: {x.name for x in term.components} for term in terms if term.components}
    untested = {name for name, own in operands.items() if any(own < x for x in operands.values())}
    for term in design.terms:
        if term.bounds and np.clip(0.0, *term.bounds.get_interval()):
            untested.add(term.name)
    names = [name for name in index_terms(design) if name in operands and name not in untested]
    return names, [name for name in operands if name in untested]


def drop_terms(
    full: NewtonStep, names: Sequence[str], dispersion: float
) -> Steps[list[DevianceChange]]:
    """Return the change of each of `names`, from the model of the certified step `full`."""
    objective, indices = full.objective, index_terms(full.objective.design)
    terms, face, changes = {term.name: term for term in objective.design.terms}, None, []
    if penalty := objective.penalty:
        coefficients, information = full.compute_coefficients(), full.sums.expected_hessian
        face = find_face(penalty, coefficients, information, dispersion)
    for batch in split_submodels(objective.design, names):
        submodels = {name: _create_submodel(objective, indices[name]) for name in batch}
        for name, value, error in (yield from _fit_submodels(full, submodels, dispersion)):
            change = DevianceChange(name, value, len(indices[name]), error)
            changes.append(
                _condition_on_face(change, terms[name], indices[name], face) if face else change
            )
    return changes


def _condition_on_face(
    change: DevianceChange, term: Term, indices: Sequence[int], face: Face
) -> DevianceChange:
    """Return `change` with the distribution that it has if `term` has no effect.

    Given its face, that of a monotonic term is χ² with the face's dimension. That of a bounded term
    is at most the unconstrained one. The groups of a fused term were chosen to maximize it.
    """
    dimension = face.count_dimensions(indices)
    change = replace(
        change, dimension=len(indices) if term.bounds else dimension, has_test=not term.fusion
    )
    if not (penalty := face.penalty.matrix[np.ix_(indices, indices)]).any():
        return change
    root = face.compute_term_root(indices)
    shares = 1 - np.linalg.eigvalsh(root.T @ penalty @ root)
    weights = shares[shares > _NEGLIGIBLE_WEIGHT]
    is_estimated = term.smoothing is not None and term.smoothing.strengths is None
    if is_estimated and not penalty.diagonal().all():  # the rows chose the weights beside a line
        weights = weights * (2 - weights)
    weights = np.append(weights, np.ones(change.dimension - dimension))  # no weight exceeds 1
    return replace(change, weights=weights, effective_dimension=max(float(shares.sum()), 0.0))


def _create_submodel(objective: Objective, indices: Sequence[int]) -> Objective:
    """Return `objective` with the coefficients `indices` fixed at 0."""
    transform = objective.transform
    if objective.penalty is not None:
        return replace(objective, penalty=objective.penalty.drop_coefficients(indices, transform))
    rows = compute_restriction(transform, indices)
    is_involved = np.count_nonzero(rows, axis=0) > 0
    identity = np.eye(len(transform))
    coupled = identity[:, is_involved] @ null_space(rows[:, is_involved], rcond=0.0)
    return replace(objective, subspace=np.hstack([identity[:, ~is_involved], coupled]))


def _fit_submodels(
    full: NewtonStep, submodels: Mapping[str, Objective], dispersion: float
) -> Steps[list[tuple[str, float, float]]]:
    """Return each submodel's name, its change of the deviance, and the error of that change.

    Each starts from the full model's quadratic, and all iterate in shared passes.
    """
    full_deviance, full_error = _predict_minimum(full)

    def assess_step(iteration: Iteration, step: NewtonStep) -> Verdict:
        if step.certificate is None:
            return Verdict(False)
        deviance, error = _predict_minimum(step)
        change = abs(deviance - full_deviance)
        return Verdict(error <= _ABSOLUTE_ERROR * dispersion + _RELATIVE_ERROR * change)

    iterations, estimates, limit = {}, {}, _START_DEVIANCE_RATIO * full.sums.deviance
    for name, submodel in submodels.items():
        start = compute_newton_step(submodel, full.sums)
        iterations[name] = Iteration(submodel, start.estimate, deviance_limit=limit)
        if start.penalized:
            estimates[name] = _predict_excess(start) - _predict_excess(full)
    yield from run_newton(SubmodelSource("terms"), [*iterations.values()], assess_step, ROUND_LIMIT)
    if names := [name for name, item in iterations.items() if item.state is State.FAILED]:
        message = (
            f"The model without {abbreviate_names(names)} has no certified estimate. Cap outlying"
            " numeric columns with clip() or take their logarithm."
        )
        raise RefusalError("not_converged", message, names)
    changes = []
    for name, iteration in iterations.items():
        assert iteration.step is not None
        deviance, error = _predict_minimum(iteration.step)
        change = deviance - full_deviance
        error += full_error + SUM_ROUNDING * (iteration.step.sums.magnitude + full_deviance)
        # The change of a strongly shrunk term can be below `error`, and its test needs its digits.
        if change < _ABSOLUTE_ERROR * dispersion + error and name in estimates:
            change, error = estimates[name], error + abs(estimates[name] - change)
        changes.append((name, max(change, 0.0), error))
    return changes


def _predict_excess(step: NewtonStep) -> float:
    """Return the penalized deviance at the end of `step`, less the deviance of its sums."""
    assert step.penalized is not None
    point = step.penalized.point
    return float(point @ step.penalized.penalty.matrix @ point) - step.penalized.deviance_decrease


def _predict_minimum(step: NewtonStep) -> tuple[float, float]:
    """Return the least penalized deviance of the model of `step`, and a bound on its error."""
    if step.penalized is None:
        return step.predict_deviance(step.sums)
    certificate = step.certificate
    assert certificate is not None
    squared_length, change = step.compute_squared_length(), certificate.log_weight_change
    error = squared_length * change * math.exp(change) / 3
    error += 2 * math.sqrt(squared_length) * certificate.rounding.score_error
    error += 2 * certificate.score_norm * certificate.distance  # by convexity
    return step.sums.deviance + _predict_excess(step), error
