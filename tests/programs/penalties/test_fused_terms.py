"""fused(): the penalized minimum, the choice of groups, and their use in later fits."""

import itertools

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm

import fewround
from fewround.errors import RefusalError
from fewround.programs.selection.level_groups import select_differences
from tests.support.penalized_oracle import minimize_densely
from tests.support.portfolios import (
    FAMILY_FIELDS,
    create_frame,
    fit_blocks,
    get_values,
    split_rows,
)
from tests.support.refits import complete_document, refit_locally

STEPS = np.array([0.5, 0.5, 0.5, 0, 0, 0, 0, -0.4, -0.4, 0.3, 0.3, 0.3])


def create_policies(row_count=40_000, seed=0, effects=STEPS):
    generator = np.random.default_rng(seed)
    age = generator.integers(len(effects), size=row_count)
    score = generator.normal(size=row_count) + 0.2 * age
    means = np.exp(effects[age] + 0.2 * score - 1.5)
    return pd.DataFrame({"age": age, "score": score, "y": generator.poisson(means)})


def get_groups(result):
    return result["penalty"]["fused"][0]["groups"]


@pytest.mark.parametrize("family", FAMILY_FIELDS)
@pytest.mark.parametrize("uses_alpha", [False, True])
def test_fused_lasso_is_within_its_certificate(family, uses_alpha):
    frame, strength = create_frame(family, effects=(0.2, 0.2, -0.3, -0.3, 0.5)), 12.0
    term = "fused(C(a))" if uses_alpha else f"fused(C(a), strength={strength})"
    options = {"alpha": strength / len(frame)} if uses_alpha else {}
    result = fit_blocks(split_rows(frame), f"y ~ {term} + x", family, **options)
    steps = [frame.a >= level for level in range(1, 5)]
    matrix = np.column_stack([np.ones(len(frame)), *steps, frame.x]).astype(float)
    means = np.append(0, matrix.mean(axis=0)[1:])
    ridge, lasso = np.diag([0] * 5 + [strength * uses_alpha]), [0, *[strength] * 4, 0]
    point, curvature, deviance = minimize_densely(frame, matrix - means, family, ridge, lasso)
    accumulation = np.eye(6)
    accumulation[1:5, 1:5], accumulation[0, 1:] = np.tri(4), -means[1:]
    variances = np.diag(accumulation @ np.linalg.inv(curvature) @ accumulation.T)
    drifts = np.abs(get_values(result, "estimate") - accumulation @ point)
    drift = (drifts / np.sqrt(result["dispersion"] * variances)).max()
    assert drift <= result["manifest"]["diagnostics"]["drift_bound"] <= 0.01
    assert result["deviance"] == pytest.approx(deviance, rel=1e-5)
    assert [group[0] for group in get_groups(result)] == [0, *(np.flatnonzero(point[1:5]) + 1)]
    assert result["covariance"] is None


@pytest.mark.parametrize("factor", ["age", "C(age, Treatment(8))"])
@pytest.mark.parametrize("intercept", ["1", "0"])
def test_groups_have_the_unpenalized_fit_of_the_true_bands(factor, intercept):
    frame = create_policies()
    fit = fewround.fit(frame, f"y ~ {intercept} + fused({factor}, groups=4) + score")
    assert get_groups(fit.document) == [[0, 1, 2], [3, 4, 5, 6], [7, 8], [9, 10, 11]]
    matrix = pd.get_dummies(STEPS[frame.age], dtype=float).assign(score=frame.score)
    expected = sm.GLM(frame.y, matrix, family=sm.families.Poisson()).fit()
    np.testing.assert_allclose(fit.predict(frame), expected.predict(), rtol=2e-4)
    assert fit.document["penalty"]["effective_degrees_of_freedom"] == pytest.approx(5)
    assert "3 to 6" in fit.summary()


def test_all_pairs_group_labels_without_an_order():
    labels = np.array(["oak", "elm", "<b>", "fir", "yew", "box"])
    frame = create_policies(effects=np.array([0, 0.5, -0.5, 0.5, 0, -0.5]))
    frame = frame.assign(region=labels[frame.age])
    result = fit_blocks(split_rows(frame), "y ~ fused(region, groups=3, pairs='all') + score")
    assert get_groups(result) == [["<b>", "box"], ["oak", "yew"], ["elm", "fir"]]
    with pytest.raises(RefusalError, match="no evident order"):
        fit_blocks([frame], "y ~ fused(region, groups=3)")


@pytest.mark.parametrize("level", [0, 5, 11])
@pytest.mark.parametrize("option", ["groups=4", "strength=20"])
def test_level_without_claims_joins_a_neighbor(level, option):
    frame = create_policies()
    frame = frame[(frame.age != level) | ((frame.y == 0) & (frame.index < 100))]
    groups = get_groups(fit_blocks([frame], f"y ~ fused(age, {option}) + score"))
    assert [level] not in groups


def test_group_without_claims_is_refused():
    frame = create_policies(effects=STEPS[:3])
    with pytest.raises(RefusalError) as refusal:
        fit_blocks([frame.assign(y=frame.y * (frame.age != 1))], "y ~ fused(age, groups=3)")
    assert refusal.value.reason.code == "separation"


def test_design_of_an_earlier_fit_keeps_its_groups():
    formula, changed = "y ~ fused(age, groups=4) + score", create_policies(effects=STEPS[::-1])
    first = fit_blocks([create_policies()], formula)
    assert get_groups(fit_blocks([changed], formula, design_from=first)) == get_groups(first)
    assert get_groups(fit_blocks([changed], formula, start=first)) != get_groups(first)


def test_refit_keeps_the_groups_and_gives_a_new_band_its_own():
    frame = create_policies()
    old, new = frame[frame.age < 11], frame[frame.age == 11]
    formula = f"y ~ fused(cut(age, {[value - 0.5 for value in range(13)]}), groups=3) + score"
    first = complete_document(fit_blocks([old], formula))
    *kept, added = get_groups(refit_locally(first, old, new))
    assert kept == get_groups(first)
    assert len(added) == 1


def test_fused_factor_of_too_many_levels_is_refused():
    frame = create_policies().assign(code=np.arange(40_000) % 2500)
    with pytest.raises(RefusalError, match=r"fused\(code"):
        fit_blocks([frame], "y ~ fused(code, groups=3)")


def test_path_of_alpha_starts_with_one_group():
    frame = create_policies(8000).assign(policy=range(8000))
    result = fit_blocks([frame], "y ~ fused(age)", alpha="auto", folds=3, fold_by="policy")
    first, second = (point["coefficients"][1:] for point in result["cross_validation"]["path"][:2])
    assert np.abs(first).max() < 1e-3 < np.abs(second).max()
    assert 4 <= len(get_groups(result)) <= 12


def test_selected_differences_are_the_best():
    generator, shares = np.random.default_rng(0), []
    for _ in range(200):
        root = np.diff(np.diag(generator.uniform(0.3, 2, 11)), axis=0)
        root = np.column_stack([root, generator.normal(0, 0.3, 10)])
        estimates, information = generator.normal(size=10), np.linalg.inv(root @ root.T)
        score = information @ estimates
        gains = {
            indices: score[list(indices)]
            @ np.linalg.solve(information[np.ix_(indices, indices)], score[list(indices)])
            for indices in itertools.combinations(range(10), 3)
        }
        shares.append(gains[tuple(select_differences(estimates, root, 3))] / max(gains.values()))
    assert min(shares) > 1 - 1e-6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the exact search has a work limit")
def test_eight_groups_of_sixty_levels_are_the_best():
    means = np.random.default_rng(12).normal(size=60).cumsum()
    selected = select_differences(np.diff(means), np.diff(np.eye(60), axis=0), 7)
    actual, expected = (
        sum(part.var() * len(part) for part in np.split(means, np.add(indices, 1)))
        for indices in (selected, [11, 15, 25, 32, 38, 54, 57])
    )
    assert actual <= expected


@pytest.mark.parametrize(
    ("term", "message"),
    [
        ("fused(age)", "needs groups=N, strength=S or a positive `alpha`"),
        ("fused(age, groups=1)", "from 2 to 100"),
        ("fused(age, groups=2.5)", "from 2 to 100"),
        ("fused(age, strength=-1)", "positive number"),
        ("fused(age, strength=1, groups=2)", "not both"),
        ("fused(age, strength=1, pairs='all')", "needs a number of groups"),
        ("fused(age, groups=2, pairs='some')", "'adjacent' or 'all'"),
        ("fused(age, groups=2):score", "interaction"),
        ("fused(bs(score, df=4), groups=2)", "one factor"),
        ("fused(C(age, credibility=3), groups=2)", "without another penalty"),
        ("increasing(fused(age, groups=2))", "monotonic term is one factor"),
    ],
)
def test_invalid_term_is_refused(term, message):
    with pytest.raises(RefusalError, match=message):
        fit_blocks([create_policies(100)], f"y ~ {term}")
