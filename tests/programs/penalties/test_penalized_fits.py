"""Penalized fits against a dense coordinate descent, on partitioned and sorted rows."""

import numpy as np
import pandas as pd
import pytest
from formulaic import model_matrix

from fewround.errors import RefusalError
from fewround.programs.inference.recomputation import recompute_fit
from fewround.protocol.specification import FitOptions
from tests.support.penalized_oracle import minimize_densely
from tests.support.portfolios import (
    FAMILY_FIELDS,
    create_frame,
    fit_blocks,
    get_round_count,
    get_values,
    split_rows,
)
from tests.support.rows import create_source, run_program


def split_sorted(frame):
    return split_rows(frame.sort_values(["a", "x"]))


def check_fit(result, expected, curvature, deviance, accumulation=None):
    """Assert that the stated bounds hold, in units of the inverse penalized information."""
    accumulation = np.eye(len(expected)) if accumulation is None else accumulation
    inverse = (
        accumulation @ np.linalg.inv(curvature + 1e-6 * np.eye(len(expected))) @ accumulation.T
    )
    units = np.sqrt(result["dispersion"] * inverse.diagonal())
    drift = np.abs(get_values(result, "estimate") - accumulation @ expected) / units
    diagnostics = result["manifest"]["diagnostics"]
    assert drift.max() <= diagnostics["drift_bound"] <= diagnostics["tolerance"]
    assert abs(result["deviance"] - deviance) <= diagnostics["deviance_error_bound"] + 1e-6
    assert get_round_count(result) <= 2


@pytest.mark.parametrize("l1_ratio", [0, 0.5, 1])
@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_elastic_net_is_within_its_certificate(family, l1_ratio):
    frame, terms, alpha = create_frame(family), "C(a) * C(b) + x + I(10 * z + 20)", 0.004
    result = fit_blocks(
        split_sorted(frame), f"y ~ {terms}", family, alpha=alpha, l1_ratio=l1_ratio, weights="w"
    )
    names = list(get_values(result, "name"))
    matrix = np.array(model_matrix(terms, frame)[names], float)
    means = np.append(0, matrix.mean(axis=0)[1:])  # centring speeds up the coordinate descent
    strengths = alpha * frame.w.sum() * (np.arange(len(names)) > 0)
    ridge, lasso = np.diag(strengths * (1 - l1_ratio)), strengths * l1_ratio
    expected, *figures = minimize_densely(
        frame, matrix - means, family, ridge, lasso, weights=frame.w.to_numpy()
    )
    accumulation = np.eye(len(names))
    accumulation[0] -= means
    check_fit(result, expected, *figures, accumulation)
    is_zero = get_values(result, "estimate") == 0
    assert list(is_zero) == list(expected == 0) and is_zero.any() == (l1_ratio > 0)
    assert result["covariance"] is None and result["term_tests"] == []
    assert set(get_values(result, "standard_error")) == set(get_values(result, "p_value")) == {None}
    if l1_ratio == 1:
        assert result["penalty"]["effective_degrees_of_freedom"] == (~is_zero).sum()


def create_sparse_frame():
    """Level 4 has no claims, two cells have no rows, and `c` is aliased with `a`."""
    frame = create_frame("poisson").query("not (a == 0 and b == 1) and not (a == 3 and b == 2)")
    return frame.assign(y=frame.y.where(frame.a != 4, 0), c=frame.a // 2)


@pytest.mark.parametrize(
    ("terms", "l1_ratio"),
    [("C(a) * C(b) + C(c)", 0), ("C(a) * C(b) + C(c)", 0.5), ("C(a) * C(b)", 1)],
)
def test_penalty_identifies_aliased_and_separated_designs(terms, l1_ratio):
    frame = create_sparse_frame()
    with pytest.raises(RefusalError):
        fit_blocks(split_sorted(frame), f"y ~ {terms}")
    result = fit_blocks(split_sorted(frame), f"y ~ {terms}", alpha=0.001, l1_ratio=l1_ratio)
    matrix = np.array(model_matrix(terms, frame)[list(get_values(result, "name"))], float)
    strengths = 0.001 * len(frame) * (np.arange(matrix.shape[1]) > 0)
    ridge, lasso = np.diag(strengths * (1 - l1_ratio)), strengths * l1_ratio
    check_fit(result, *minimize_densely(frame, matrix, "poisson", ridge, lasso))


def test_lasso_refuses_a_solution_that_is_not_unique():
    frame = create_frame("poisson").eval("twin = x")
    with pytest.raises(RefusalError) as error:
        fit_blocks(split_rows(frame), "y ~ x + twin", alpha=0.001, l1_ratio=1)
    assert error.value.reason.code == "ill_conditioned"
    assert list(error.value.reason.terms) == ["x", "twin"] and "l1_ratio" in str(error.value)


def test_recomputation_has_exact_zeros_of_shifted_columns():
    blocks = split_rows(create_frame("poisson").eval("year = 2020 + 3 * b"))
    result = fit_blocks(blocks, "y ~ year + I(year**2) + x * z", alpha=0.05, l1_ratio=1)
    recomputed = run_program(recompute_fit(result), [create_source(block) for block in blocks])
    assert get_values(result, "estimate")[1] == 0
    assert recomputed["drift"] <= result["manifest"]["diagnostics"]["drift_bound"]


@pytest.mark.parametrize("formula", ["y ~ C(a) + x", "y ~ 0 + C(a) + x"])
def test_strong_lasso_removes_every_penalized_coefficient(formula):
    frame = create_frame("poisson")
    result = fit_blocks(split_rows(frame), formula, alpha=10, l1_ratio=1)
    estimates = dict(zip(get_values(result, "name"), get_values(result, "estimate"), strict=True))
    mean = np.exp(estimates.pop("Intercept", 0.0))
    assert set(estimates.values()) == {0.0}
    assert mean == pytest.approx(1 if "0 +" in formula else frame.y.mean())
    assert result["actual_over_expected"] == pytest.approx(frame.y.mean() / mean)


@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_given_credibility_shrinks_every_level(family):
    frame = create_frame(family)
    formula = "y ~ z + C(a, credibility=40) + C(a, credibility=40):x"
    result = fit_blocks(split_sorted(frame), formula, family)
    levels = pd.get_dummies(frame.a).to_numpy(float)
    matrix = np.column_stack([np.ones(len(frame)), frame.z, levels, levels * frame[["x"]].values])
    ridge = np.diag([0, 0] + [40.0] * 10)
    expected, curvature, deviance = minimize_densely(frame, matrix, family, ridge)
    check_fit(result, expected, curvature, deviance)
    errors = np.sqrt(result["dispersion"] * np.linalg.inv(curvature).diagonal())
    assert get_values(result, "standard_error") == pytest.approx(errors, rel=0.01)
    assert [value is None for value in get_values(result, "p_value")] == [False] * 2 + [True] * 10
    assert [test["term"] for test in result["term_tests"]] == ["Intercept", "z"]


def test_credibility_does_not_excuse_other_terms():
    with pytest.raises(RefusalError) as error:
        fit_blocks(split_rows(create_sparse_frame()), "y ~ C(a) + C(b, credibility=auto)")
    assert error.value.reason.code == "separation"
    assert list(error.value.reason.terms) == ["C(a)[T.4]"]


def test_shrunk_levels_without_claims_or_rows_are_not_merged():
    term = "C(a, credibility=5, levels=[0, 1, 2, 3, 4, 9], fallback=9)"
    result = fit_blocks(split_sorted(create_sparse_frame()), f"y ~ {term}")
    *_, claim_free, absent = get_values(result, "estimate")
    assert result["merged_levels"] == [] and -5 < claim_free < -1
    assert absent == pytest.approx(0, abs=1e-9)


def test_estimated_credibility_removes_a_factor_without_effect():
    frame = create_frame("poisson")
    frame = pd.concat([frame.assign(copy=index) for index in range(4)])
    result = fit_blocks(split_rows(frame), "y ~ x + C(copy, credibility=auto)")
    assert result["penalty"]["credibility"][0]["effective_degrees_of_freedom"] < 1e-3


@pytest.mark.parametrize("l1_ratio", [None, 0.5])
@pytest.mark.parametrize("family", ["poisson", "gamma", "binomial", "gaussian"])
@pytest.mark.parametrize(("function", "sign"), [("increasing", 1), ("decreasing", -1)])
@pytest.mark.parametrize(
    "term", ["C(a)", "bs(x, knots=[-1, -0.6, -0.3, 0, 0.3, 0.6, 1], degree=2)"]
)
def test_monotonic_term_is_the_constrained_maximum(term, function, sign, family, l1_ratio):
    frame = create_frame(family, slope=0.1 * sign)
    fields = {} if l1_ratio is None else {"alpha": 0.001, "l1_ratio": l1_ratio}
    result = fit_blocks(split_sorted(frame), f"y ~ z + {function}({term})", family, **fields)
    matrix = np.array(model_matrix(f"z + {term}", frame), float)
    size = matrix.shape[1]
    accumulation = np.eye(size)
    accumulation[2:, 2:] = sign * np.tri(size - 2)
    strengths = fields.get("alpha", 0) * len(frame) * (np.arange(size) > 0) / 2
    ridge, lasso = accumulation.T * strengths @ accumulation, strengths @ np.abs(accumulation)
    lower = [-np.inf] * 2 + [0] * (size - 2)
    centring = np.eye(size)
    centring[0, 1:] = -(matrix @ accumulation).mean(axis=0)[1:]
    accumulation = accumulation @ centring
    expected, *figures = minimize_densely(frame, matrix @ accumulation, family, ridge, lasso, lower)
    check_fit(result, expected, *figures, accumulation)
    differences = sign * np.diff(get_values(result, "estimate")[2:], prepend=0)
    assert differences.min() == 0 and list(differences == 0) == list(expected[2:] == 0)


def test_monotonic_predictions_do_not_depend_on_the_reference():
    blocks = split_sorted(create_frame("poisson"))
    terms = ["increasing(C(a))", "increasing(C(a, Treatment(reference=3)))", "0 + increasing(C(a))"]
    options = FitOptions(tolerance=1e-4)
    deviances = [fit_blocks(blocks, f"y ~ {term}", options=options)["deviance"] for term in terms]
    assert deviances == pytest.approx([deviances[0]] * 3, abs=0.01)


def test_monotonic_level_without_claims_is_refused_only_at_the_low_end():
    blocks = split_sorted(create_sparse_frame())
    estimates = get_values(fit_blocks(blocks, "y ~ increasing(C(a))"), "estimate")
    assert estimates[-1] == estimates[-2]
    with pytest.raises(RefusalError) as error:
        fit_blocks(blocks, "y ~ decreasing(C(a))")
    assert error.value.reason.code == "separation"


PENALIZED_MODELS = [
    ("y ~ C(a) * C(b) + x", {"alpha": 0.002, "l1_ratio": 1}),
    ("y ~ C(a, credibility=auto) * C(b, credibility=auto) + x", {}),
    ("y ~ increasing(C(a)) + C(b, credibility=auto) + x", {"alpha": 0.001, "l1_ratio": 0.3}),
]


@pytest.mark.parametrize("family", ["poisson", "gamma"])
@pytest.mark.parametrize(("formula", "fields"), PENALIZED_MODELS)
def test_recomputation_measures_the_drift_from_the_penalized_fit(formula, fields, family):
    blocks = split_sorted(create_frame(family))
    result = fit_blocks(blocks, formula, family, **fields)
    sources = [create_source(block) for block in blocks]
    recomputed = run_program(recompute_fit(result), sources)
    assert recomputed["drift"] <= result["manifest"]["diagnostics"]["drift_bound"]
    assert recomputed["deviance"] == pytest.approx(result["deviance"], rel=1e-5)
    result["coefficients"][2]["estimate"] += 0.05
    assert run_program(recompute_fit(result), sources)["drift"] > 0.1


@pytest.mark.parametrize(("formula", "fields"), PENALIZED_MODELS)
def test_start_from_the_same_model_needs_one_round(formula, fields):
    blocks = split_sorted(create_sparse_frame())
    first = fit_blocks(blocks, formula, **fields)
    second = fit_blocks(blocks, formula, start=first, **fields)
    assert get_round_count(second) == 1
    assert get_values(second, "estimate") == pytest.approx(get_values(first, "estimate"), abs=2e-3)


@pytest.mark.parametrize(("formula", "fields"), PENALIZED_MODELS)
def test_distant_start_converges(formula, fields):
    frame = create_sparse_frame()
    distant = frame.assign(y=np.exp(-3.0 * frame.a - 2 * frame.x))
    start = fit_blocks(split_rows(distant), "y ~ C(a) + x")
    expected = fit_blocks(split_rows(frame), formula, **fields)
    result = fit_blocks(split_rows(frame), formula, start=start, **fields)
    assert get_values(result, "estimate") == pytest.approx(
        get_values(expected, "estimate"), abs=3e-3
    )


@pytest.mark.parametrize(
    ("terms", "fields", "text"),
    [
        ("x", {"alpha": -1.0}, "alpha must be"),
        ("x", {"alpha": 1.0, "l1_ratio": 1.5}, "l1_ratio must be"),
        ("x", {"l1_ratio": 0.5}, "without alpha"),
        ("x", {"alpha": 1.0, "covariance": "robust"}, "not valid"),
        ("increasing(x)", {"cluster": "b"}, "not valid"),
        ("C(a, credibility=0)", {}, "auto or a positive number"),
        ("C(a, credibility=True)", {}, "auto or a positive number"),
        ("increasing(C(a)):x", {}, "interaction"),
        ("increasing(poly(x, 2))", {}, "a monotonic term is"),
        ("increasing(cr(x, df=4))", {}, "a monotonic term is"),
        ("increasing(decreasing(x))", {}, "a monotonic term is"),
        ("0 + increasing(C(a))", {"alpha": 0.1, "l1_ratio": 1.0}, "no reference level"),
    ],
)
def test_invalid_penalty_is_refused(terms, fields, text):
    with pytest.raises(RefusalError, match=text):
        fit_blocks([create_frame("poisson", 500)], f"y ~ {terms}", **fields)
