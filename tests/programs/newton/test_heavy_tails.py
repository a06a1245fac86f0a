"""No problem with a finite estimate and an acceptable condition number is refused."""

import numpy as np
import pandas as pd
import pytest
from formulaic import model_matrix
from scipy.optimize import linprog

from fewround.errors import RefusalError
from tests.support.heavy_tails import create_problem, solve_problem
from tests.support.oracle import fit_dense
from tests.support.portfolios import (
    BOUNDARY_FAMILIES,
    FAMILY_FIELDS,
    check_against_oracle,
    draw_response,
    fit_blocks,
    get_values,
    split_rows,
)


def check_splits(problem, expected):
    for blocks in problem.splits:
        result = fit_blocks(blocks, problem.formula, problem.family)
        table = expected.loc[get_values(result, "name")]
        errors = table.error.to_numpy() * np.sqrt(result["dispersion"])
        drift = np.abs(get_values(result, "estimate") - table.estimate.to_numpy()) / errors
        assert drift.max() <= result["manifest"]["diagnostics"]["drift_bound"] <= 0.01
        assert get_values(result, "standard_error") == pytest.approx(errors, rel=0.01)


def is_separated(frame, formula, family):
    """Solve the linear program for a direction that raises no row's loss and lowers one."""
    left, right = model_matrix(formula, frame)
    y, matrix = left.to_numpy(float)[:, 0], right.to_numpy(float)
    signs = np.where(y == 0, -1.0, 1.0 * (family == "binomial"))
    margins = matrix[signs != 0] * signs[signs != 0, None]
    program = linprog(
        -margins.sum(axis=0),
        A_ub=-margins,
        b_ub=np.zeros(len(margins)),
        A_eq=matrix[signs == 0],
        b_eq=np.zeros(np.count_nonzero(signs == 0)),
        bounds=(-1, 1),
    )
    return program.fun < -1e-6


@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_heavy_tailed_columns_are_fitted_whatever_the_split(family):
    problems = [create_problem(family, seed) for seed in (*range(48), 68, 80, 89)]
    solved = [
        (problem, solution[0]) for problem in problems if (solution := solve_problem(problem))
    ]
    assert len(solved) >= 44
    for problem, expected in solved:
        check_splits(problem, expected)


def test_outliers_whose_mean_overflows_at_the_estimate():
    problem = create_problem("negative_binomial", 1012, 200_000)
    expected, predictors = solve_problem(problem)
    assert predictors.max() > 1000
    check_splits(problem, expected)


def test_gamma_predictor_with_a_standard_deviation_of_15():
    generator = np.random.default_rng(5)
    x = generator.normal(size=200)
    frame = pd.DataFrame({"x": x, "y": generator.gamma(2, np.exp(15 * x))})

    result = fit_blocks(split_rows(frame, (1, 3, 6)), "y ~ x", "gamma")

    # R 4.2.2: glm(y ~ x, Gamma("log")), with standard errors of 0.05.
    assert get_values(result, "estimate") == pytest.approx([0.69757974, 14.97153274], abs=5e-4)


def test_logistic_quadratic_in_a_log_normal_column():
    generator, formula = np.random.default_rng(48), "y ~ x + I(x ** 2)"
    for _ in range(40):
        log_x = generator.normal(size=1000)
        frame = pd.DataFrame({"x": np.exp(log_x), "y": draw_response("binomial", log_x, generator)})
        result = fit_blocks(split_rows(frame, (1, 1, 1)), formula, "binomial")
        assert result["manifest"]["diagnostics"]["drift_bound"] <= 0.01
    check_against_oracle(result, fit_dense(frame, formula, "binomial"))


@pytest.mark.parametrize("family", BOUNDARY_FAMILIES)
def test_separation_agrees_with_a_linear_program(family):
    formula, outcomes = "y ~ x + z + u + x:z", []
    shift = {"binomial": 1, "tweedie": 5.5}.get(family, 2)  # few positive responses
    for seed in range(100):
        generator = np.random.default_rng(seed)
        frame = pd.DataFrame(generator.standard_t(3, (16, 3)), columns=list("xzu"))
        frame["u"] *= frame.index < 4
        frame["y"] = draw_response(family, np.minimum(frame.x - shift, 3), generator)
        outcome = "complete"
        try:
            fit_blocks(split_rows(frame, (1, 2)), formula, family)
        except RefusalError as error:
            outcome = error.reason.code
        assert (outcome == "separation") == is_separated(frame, formula, family), seed
        outcomes.append(outcome)
    counts = [outcomes.count(outcome) for outcome in ("separation", "complete")]
    assert min(counts) >= 10
    # In one Tweedie problem every row with a nonzero `u` has a mean below 1e-50 at the estimate.
    assert sum(counts) == (99 if family == "tweedie" else 100)
