"""The program of `terms`: the tests of dropped terms, of added terms or of all interactions."""

import dataclasses
import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from scipy.special import chdtrc

from fewround.errors import RefusalError
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.formula.combinations import (
    CONSTRAINTS,
    PRIORS,
    SANDWICHES,
    Feature,
    check_combination,
)
from fewround.model.formula.parser import parse_model
from fewround.passes.pilot.settings import Settings
from fewround.programs.binding.binding import rebind_design
from fewround.programs.binding.wide_terms import check_wide_features
from fewround.programs.inference.chi_square import compute_tail_probability
from fewround.programs.inference.recomputation import restore_strengths
from fewround.programs.newton.driver import Iteration, State, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.objective import Objective
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.summary import bind_objective
from fewround.programs.selection.candidates import Candidate, bind_candidates, bind_interactions
from fewround.programs.selection.dropped_terms import (
    SUM_ROUNDING,
    DevianceChange,
    drop_terms,
    list_droppable_terms,
)
from fewround.programs.selection.score_tests import compute_scores
from fewround.programs.selection.submodels import ROUND_LIMIT, SubmodelSource
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Program, Steps
from fewround.protocol.results import Manifest, create_manifest
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.selection_results import TermChange, TermsResult, TestCondition

# In units of the dispersion: a larger decrease by the model's own terms would bias a score test.
_STATIONARY_DECREASE = 1e-3
_CONDITIONS: dict[TestCondition, Feature] = {"strengths": PRIORS, "constraints": CONSTRAINTS}


def compute_term_changes(
    fit: SavedFit, additions: Sequence[str], screens_interactions: bool = False
) -> Program:
    """Test each of `additions`, or each pair of the terms of `fit`, or else dropping each term."""
    fitted, coefficients = load_model(fit)
    features = parse_model(fitted.specification).features
    check_combination(features | Feature.TERMS_COMMAND)
    if wide_names := [term.name for term in fitted.terms if term.wide]:
        check_wide_features(Feature.TERMS_COMMAND, wide_names)
    estimate = convert_to_working(fitted, coefficients)
    untested: list[str] = []
    if screens_interactions:
        candidates, untested = yield from bind_interactions(fitted)
    else:
        candidates = yield from bind_candidates(fitted, additions)
    bound = yield from rebind_design(
        fitted, fitted.specification.fitted_condition, scores_rows=False
    )
    design = replace(bound.design, specification=fitted.specification)
    sampling = choose_sampling(Settings(), bound.totals.row_count)
    objective, _, _ = yield from bind_objective(design, bound.totals, sampling)
    if objective.penalty is not None:
        penalty = restore_strengths(objective.penalty, fit.strengths).fix_strengths()
        objective = dataclasses.replace(objective, penalty=penalty)
    if candidates:
        changes, dispersion = yield from _add_terms(objective, estimate, coefficients, candidates)
    else:
        full = yield from _refine_estimate(objective, estimate)
        dispersion, (names, untested) = (
            _estimate_step_dispersion(full),
            list_droppable_terms(design),
        )
        changes = yield from drop_terms(full, names, dispersion)
    entries = [_describe_change(item, dispersion, not features & SANDWICHES) for item in changes]
    return TermsResult(
        fit_job_id=fit.job_id,
        test="score" if candidates else "deviance",
        row_count=bound.selected_row_count,
        dispersion=dispersion,
        terms=_rank_interactions(entries, dispersion) if screens_interactions else entries,
        untested_terms=untested,
        conditions=[name for name, members in _CONDITIONS.items() if features & members] or None,
        manifest=create_manifest(Manifest, excluded_row_count=bound.excluded_row_count),
    )


def _add_terms(
    objective: Objective,
    estimate: FloatArray,
    coefficients: FloatArray,
    candidates: Sequence[Candidate],
) -> Steps[tuple[list[DevianceChange], float]]:
    """Return the score tests of `candidates`, and the dispersion."""
    scores = yield from compute_scores(objective, estimate, coefficients, candidates)
    if not scores.own_decrease <= _STATIONARY_DECREASE * scores.dispersion:
        step = yield from _refine_estimate(objective, estimate)
        coefficients = step.compute_coefficients()
        scores = yield from compute_scores(objective, step.estimate, coefficients, candidates)
    return [DevianceChange(*item) for item in scores.tests], scores.dispersion


def _estimate_step_dispersion(step: NewtonStep) -> float:
    count = float(step.penalized.degrees_of_freedom.sum()) if step.penalized else len(step.step)
    return step.objective.estimate_dispersion(step.sums.pearson, count)


def _describe_change(change: DevianceChange, dispersion: float, has_test: bool) -> TermChange:
    """Without `has_test`, as with robust errors, the p-value and statistic are None."""
    weights = np.ones(change.dimension) if change.weights is None else change.weights
    statistic = p_value = None
    if has_test and change.has_test and len(weights) and dispersion > 0:
        statistic = change.value / dispersion
        if change.weights is None:
            p_value = float(chdtrc(change.dimension, statistic))
        else:
            p_value = compute_tail_probability(statistic, weights)
    return TermChange(
        term=change.term,
        deviance_change=change.value,
        degrees_of_freedom=change.dimension,
        effective_degrees_of_freedom=change.effective_dimension,
        p_value=p_value,
        statistic=statistic,
        deviance_change_error_bound=change.error,
    )


def _rank_interactions(entries: Sequence[TermChange], dispersion: float) -> list[TermChange]:
    """Return `entries` from the most significant on, with Holm's adjustment of their p-values."""

    def get_rank(entry: TermChange) -> tuple[float, float]:
        """The standardized statistic orders p-values that underflow or are absent."""
        size = entry.degrees_of_freedom
        excess = (
            (entry.deviance_change - dispersion * size) / math.sqrt(size) if size else -math.inf
        )
        return 2.0 if entry.p_value is None else entry.p_value, -excess

    ranked, adjusted = sorted(entries, key=get_rank), 0.0
    test_count = sum(entry.p_value is not None for entry in entries)
    for index, entry in enumerate(ranked[:test_count]):
        adjusted = min(max(adjusted, (test_count - index) * (entry.p_value or 0.0)), 1.0)
        entry.adjusted_p_value = adjusted
    return ranked


def _refine_estimate(objective: Objective, estimate: FloatArray) -> Steps[NewtonStep]:
    """Return the full model's step. It takes one round, unless the rows are not the fit's."""

    def assess_step(iteration: Iteration, step: NewtonStep) -> Verdict:
        limit = _STATIONARY_DECREASE * _estimate_step_dispersion(step)
        limit += SUM_ROUNDING * step.sums.deviance
        return Verdict(step.certificate is not None and step.compute_squared_length() <= limit)

    iteration = Iteration(objective, objective.project_estimate(estimate))
    yield from run_newton(SubmodelSource("model"), [iteration], assess_step, ROUND_LIMIT)
    if iteration.state is State.CONVERGED and iteration.step is not None:
        return iteration.step
    message = "The model has no certified estimate on these rows. Fit it to this snapshot first."
    raise RefusalError("not_converged", message)
