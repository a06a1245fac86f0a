"""No bound is below the true error, from any point and for any design."""

from dataclasses import astuple

import numpy as np
import pytest

from fewround.kernels.predictor import compute_predictor
from fewround.model.matrices import Decomposition
from fewround.passes.newton.sums import Query
from fewround.passes.pilot.settings import Settings
from fewround.programs.newton.accuracy import assess_step
from fewround.programs.newton.certificate import certify_step
from fewround.programs.newton.newton_step import compute_newton_step
from fewround.programs.newton.round_sums import correct_intercept
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.summary import bind_objective
from fewround.programs.selection.submodels import run_queries
from tests.support.designs import bind_tables, encode_tables
from tests.support.oracle import fit_dense
from tests.support.portfolios import FAMILY_FIELDS, FORMULA, create_frame
from tests.support.rows import create_source, run_program

FORMULAS = [FORMULA, "y ~ C(a) * C(b) + C(b):x", "y ~ 0 + x + z", "y ~ 0 + C(a)", "y ~ 1"]


def create_objective(frame, formula, family, **fields):
    bound = bind_tables(formula, frame, family=family, **FAMILY_FIELDS[family], **fields)
    sources = [create_source(frame)]
    program = bind_objective(bound.design, bound.totals, choose_sampling(Settings(), len(frame)))
    return run_program(program, sources)[0], sources


def evaluate_sums(objective, sources, estimate):
    return run_program(
        run_queries("round", objective.design, [Query(estimate)]), sources
    ).list_sums()[0]


@pytest.mark.parametrize("formula", FORMULAS)
@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_bounds_cover_true_errors_from_perturbed_points(family, formula):
    frame, fields = create_frame(family, 2500, seed=1), {"weights": "w", "offset": "o"}
    objective, sources = create_objective(frame, formula, family, **fields)
    expected = fit_dense(frame, formula, family, **FAMILY_FIELDS[family], **fields)
    generator = np.random.default_rng(0)
    root, certified_count = np.linalg.cholesky(expected.covariance), 0
    for index, size in enumerate(np.geomspace(1e-3, 3, 40)):
        # Alternate between a move in all directions and a move of one coefficient.
        move = root @ generator.normal(size=len(root))
        if index % 2:
            move = expected.standard_errors * (np.arange(len(root)) == index // 2 % len(root))
        start = np.linalg.solve(objective.transform, expected.estimates + size * move)
        sums = evaluate_sums(objective, sources, start)
        sums = correct_intercept(objective, sums) if index % 3 else sums
        solution = assess_step(compute_newton_step(objective, sums))
        if solution is None:
            continue
        certified_count += 1
        errors = objective.transform @ solution.estimate - expected.estimates
        assert np.abs(errors / expected.standard_errors).max() <= solution.drift_bound
        ratios = (
            np.linalg.norm(objective.transform @ solution.covariance_root, axis=1)
            / expected.standard_errors
        )
        assert np.abs(np.log(ratios)).max() <= solution.log_standard_error_bound + 1e-8
        assert abs(solution.deviance - expected.deviance) <= solution.deviance_error_bound + 1e-8
    assert certified_count >= 20


@pytest.mark.parametrize("formula", FORMULAS[:2])
def test_level_wise_score_bound_is_valid_and_tighter(formula):
    frame = create_frame("poisson", 30_000)
    frame = frame[(frame.a != 4) | (frame.index < 1500)]  # a level with about 30 rows
    objective, sources = create_objective(frame, formula, "poisson")
    optimum = np.linalg.solve(objective.transform, fit_dense(frame, formula).estimates)
    generator, ratios = np.random.default_rng(0), []
    root = Decomposition(evaluate_sums(objective, sources, optimum).hessian).inverse_root
    for _ in range(20):
        start = optimum + root @ generator.normal(0, 0.1, len(root))
        sums = evaluate_sums(objective, sources, start)
        decomposition = Decomposition(sums.hessian)
        step, local_root = decomposition.solve(sums.gradient), decomposition.inverse_root
        level_wise, plain = (
            certify_step(objective.bounds, 1.0, sums.hessian, local_root, step, is_level_wise=flag)
            for flag in (True, False)
        )
        score = evaluate_sums(objective, sources, start + step).gradient
        assert np.linalg.norm(score @ local_root) <= level_wise.score_norm <= plain.score_norm
        ratios.append(level_wise.score_norm / plain.score_norm)
    assert min(ratios) < 0.8  # it gains when the rare level has the largest step


@pytest.mark.parametrize("is_level_wise", [True, False])
@pytest.mark.parametrize("rate", [0.25, 4.0])
def test_certificate_is_invariant_to_the_unit_of_the_predictor(rate, is_level_wise):
    """The loss f(rate * predictor) has that curvature rate, and is the same model."""
    frame = create_frame("poisson", 30_000)
    frame = frame[(frame.a != 4) | (frame.index < 1500)]
    objective, sources = create_objective(frame, FORMULA, "poisson")
    start = np.linalg.solve(objective.transform, fit_dense(frame, FORMULA).estimates)
    start[4] += 0.05
    sums = evaluate_sums(objective, sources, start)

    def certify_scaled(rate):
        hessian = rate**2 * sums.hessian
        decomposition = Decomposition(hessian)
        step, root = decomposition.solve(rate * sums.gradient), decomposition.inverse_root
        return astuple(
            certify_step(objective.bounds, rate, hessian, root, step, is_level_wise=is_level_wise)
        )[:3]

    assert certify_scaled(rate) == pytest.approx(certify_scaled(1.0), rel=1e-9)


@pytest.mark.parametrize("formula", [*FORMULAS, "y ~ x * z + I(x ** 3) + C(a):C(b)"])
def test_predictor_bounds_cover_every_row(formula):
    frame = create_frame("gaussian", 2000)
    objective, _ = create_objective(frame, formula, "gaussian")
    (batch,) = encode_tables(objective.design, frame)
    for parameters in np.random.default_rng(0).normal(size=(20, len(objective.transform))):
        predictors = compute_predictor(objective.design, parameters, batch)
        assert predictors.max() <= objective.bounds.bound_above(parameters) + 1e-9
        assert np.abs(predictors).max() <= objective.bounds.bound_magnitude(parameters) + 1e-9


@pytest.mark.parametrize("family", ["poisson", "gamma", "tweedie"])
def test_intercept_correction_equals_a_pass_at_the_shifted_point(family):
    objective, sources = create_objective(create_frame(family), FORMULA, family, weights="w")
    start = np.random.default_rng(0).normal(0.3, 0.2, len(objective.transform))

    shifted = correct_intercept(objective, evaluate_sums(objective, sources, start))

    expected = evaluate_sums(objective, sources, shifted.estimate)
    assert abs(shifted.estimate[0] - start[0]) > 0.1
    assert expected.gradient[0] == pytest.approx(0, abs=1e-7)
    for field in ("gradient", "hessian", "expected_hessian", "deviance", "pearson"):
        assert getattr(shifted, field) == pytest.approx(getattr(expected, field), abs=1e-7)
