"""`terms` at the strengths and active constraints of a fit, against dense computations."""

import numpy as np
import pandas as pd
import pytest
from formulaic import model_matrix
from msgspec.structs import replace
from scipy.stats import chi2
from statsmodels.stats.multitest import multipletests

import fewround
from fewround import RefusalError
from fewround.programs.selection.term_tests import compute_term_changes
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.fits import MODELS, create_policies, split_frame
from tests.support.rows import run_program

POLICIES = create_policies().assign(
    band=lambda frame: frame.age // 6, agent=lambda frame: frame.policy % 25
)


def fit_frame(terms, family="poisson", frame=POLICIES):
    response, settings = MODELS[family]
    return fewround.fit(frame, f"{response} ~ {terms}", family=family, tolerance=1e-4, **settings)


def compute_penalized_deviance(fit):
    return fit.deviance + sum(
        entry.strength * np.square(fit.params.filter(like=entry.term)).sum()
        for entry in (fit.result.penalty.credibility if fit.result.penalty else ())
    )


def compute_dense_information(fit, matrix):
    """Return the Poisson score and information of the columns of `matrix`."""
    means = fit.predict(POLICIES).to_numpy()
    return (POLICIES.claims.to_numpy() - means) @ matrix, matrix.T * means @ matrix


@pytest.mark.parametrize("family", MODELS)
def test_changes_are_those_of_fits_without_each_term(family):
    terms = [
        "C(agent, credibility=200)",
        "decreasing(C(band))",
        "bounded(C(area), -0.2, 0.3)",
        "increasing(bs(log(density), df=6))",
        "fuel",
        "poly(power, 2, raw=True)",
    ]
    fit = fit_frame(" + ".join(terms), family)
    result = fewround.terms(fit, POLICIES)
    assert result["conditions"] == ["strengths", "constraints"]
    assert result["dispersion"] == pytest.approx(fit.scale, rel=1e-4)
    assert [entry["term"] for entry in result["terms"]] == terms
    free_counts = {entry.term: entry.free_count for entry in fit.result.penalty.constraints}
    sizes = [25, free_counts[terms[1]], 3, free_counts[terms[3]], 1, 2]
    for entry, size in zip(result["terms"], sizes, strict=True):
        reduced = fit_frame(" + ".join(x for x in terms if x != entry["term"]), family)
        change = compute_penalized_deviance(reduced) - compute_penalized_deviance(fit)
        assert abs(entry["deviance_change"] - change) <= entry["deviance_change_error_bound"] + 2e-4
        assert entry["deviance_change_error_bound"] <= 3e-3 * fit.scale + 1e-6 * change
        assert entry["degrees_of_freedom"] == size
        if entry["term"] != terms[0]:
            assert entry["p_value"] == pytest.approx(chi2.sf(change / fit.scale, size), rel=0.02)


@pytest.mark.parametrize("strength", [20, 500, 1e9])
def test_shrunk_term_has_the_p_value_of_simulated_scores(strength):
    term = f"C(agent, credibility={strength})"
    fit = fit_frame(f"area + age + {term}")
    entry = fewround.terms(fit, POLICIES).terms.loc[term]
    matrix = np.c_[model_matrix("area + age", POLICIES), model_matrix("0 + C(agent)", POLICIES)]
    score, information = compute_dense_information(fit_frame("area + age"), matrix)
    overlap = information[5:, :5] @ np.linalg.solve(information[:5, :5], information[:5, 5:])
    variance = information[5:, 5:] - overlap
    inverse = np.linalg.inv(variance + strength * np.eye(25))
    assert entry.statistic == pytest.approx(score[5:] @ inverse @ score[5:], rel=0.03)
    draws = np.random.default_rng(0).multivariate_normal(np.zeros(25), variance, 100_000)
    expected = np.mean(np.sum(draws @ inverse * draws, axis=1) > entry.statistic)
    assert entry.p_value == pytest.approx(expected, abs=0.01)
    (summary,) = fit.result.penalty.credibility
    assert entry.effective_degrees_of_freedom == pytest.approx(
        summary.effective_degrees_of_freedom, rel=1e-3
    )


def test_estimated_strengths_stay_fixed():
    fit = fit_frame("C(area, credibility=auto) + s(age) + fuel")
    strengths = [values[0] for values in fit.result.penalty.get_strengths().values()]
    fixed = fit_frame("C(area, credibility={}) + s(age, strength={}) + fuel".format(*strengths))
    actual, expected = (fewround.terms(x, POLICIES).terms for x in (fit, fixed))
    for key in ("statistic", "effective_degrees_of_freedom"):
        assert list(actual[key]) == pytest.approx(list(expected[key]), rel=1e-3, nan_ok=True)
    assert actual.p_value.iloc[0] == pytest.approx(expected.p_value.iloc[0], rel=0.05, abs=0)
    wald = next(test for test in fit.result.term_tests if test.term == "fuel")
    assert actual.statistic["fuel"] == pytest.approx(wald.statistic, rel=5e-3)
    program = compute_term_changes(replace(extract_saved_fit(fit.result), strengths={}), ())
    with pytest.raises(RefusalError, match="its `penalty` is not that of its design"):
        run_program(program, split_frame(POLICIES))


def test_estimated_smoothness_raises_the_p_value():
    is_raised = (abs(POLICIES.policy % 50 - 25) < 10) & (POLICIES.policy % 19 == 0)
    frame = POLICIES.assign(claims=POLICIES.claims + is_raised)
    fit = fit_frame("s(discount) + s(policy % 50)", frame=frame)
    strengths = [values[0] for values in fit.result.penalty.get_strengths().values()]
    fixed = fit_frame(
        "s(discount, strength={}) + s(policy % 50, strength={})".format(*strengths), frame=frame
    )
    actual, expected = (fewround.terms(x, frame).terms.iloc[1] for x in (fit, fixed))
    assert actual.effective_degrees_of_freedom > 1.5
    assert actual.p_value > 1.2 * expected.p_value


def test_chosen_groups_and_bounds_without_zero_have_no_test():
    fit = fit_frame("fused(C(band), groups=3) + bounded(log(density), lower=0.01) + fuel")
    result = fewround.terms(fit, POLICIES)
    assert result["untested_terms"] == ["bounded(log(density), lower=0.01)"]
    assert list(result.terms.degrees_of_freedom) == [2, 1]
    assert list(result.terms.p_value.isna()) == [True, False]


def test_score_test_allows_for_the_prior_and_the_active_constraints():
    fit = fit_frame("C(agent, credibility=80) + increasing(age) + fuel")
    entry = fewround.terms(fit, POLICIES, "C(power)").terms.iloc[0]
    matrix = np.c_[
        model_matrix("0 + C(agent)", POLICIES), model_matrix("fuel + C(power)", POLICIES)
    ]
    score, information = compute_dense_information(fit, matrix)
    covariance = np.linalg.inv(information + np.diag([80] * 25 + [0] * 5))
    assert entry.statistic == pytest.approx(score[-3:] @ covariance[-3:, -3:] @ score[-3:], 1e-3)


@pytest.mark.parametrize(
    "terms", ["C(area) + fuel + log(density) + bs(age, df=4)", "0 + area + fuel + code"]
)
def test_screen_has_the_score_test_of_each_pair(terms):
    frame = POLICIES.assign(
        cost=POLICIES.cost * np.where((POLICIES.area == "B") & (POLICIES.fuel == "diesel"), 1.3, 1)
    )
    fit = fit_frame(terms, "gamma", frame)
    screen = fewround.terms(fit, frame, interactions=True).terms
    count = len(terms.removeprefix("0 + ").split(" + "))
    assert len(screen) == count * (count - 1) // 2
    assert screen.index[0].endswith("area):fuel" if count == 4 else "area:fuel")
    listed = fewround.terms(fit, frame, list(screen.index)).terms
    assert list(screen.degrees_of_freedom) == list(listed.degrees_of_freedom)
    assert list(screen.statistic) == pytest.approx(list(listed.statistic), rel=1e-6)
    assert screen.p_value.is_monotonic_increasing
    assert list(screen.adjusted_p_value) == pytest.approx(
        list(multipletests(screen.p_value, method="holm")[1])
    )


def test_screen_does_not_take_a_constrained_main_effect_for_an_interaction():
    terms = "increasing(C(band)) + C(area, credibility=1e5) + s(density) + bounded(fuel, lower=0)"
    screen = fewround.terms(fit_frame(terms), POLICIES, interactions=True).terms
    assert sorted(screen.degrees_of_freedom) == [3, 3, 9, 11, 33, 33]
    assert screen.adjusted_p_value.min() > 0.05


def test_screen_tests_the_measurable_columns_of_a_sparse_pair():
    frame = POLICIES[:300]
    fit = fit_frame("bs(density, df=6) + C(agent) + bs(age, df=9)", "gaussian", frame)
    screen = fewround.terms(fit, frame, interactions=True).terms
    assert len(screen) == 3 and screen.p_value.between(1e-3, 1).all()
    with pytest.raises(RefusalError, match="nearly spans"):
        fewround.terms(fit, frame, list(screen.index))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the statistic's tail is not χ²")
def test_screen_of_cells_with_under_one_claim_keeps_its_level():
    generator, (first, second) = np.random.default_rng(0), np.divmod(np.arange(225), 15)
    means, p_values = 0.5 * np.exp(3 * (first + second - 14) / 14), []
    while len(p_values) < 100:
        frame = pd.DataFrame({"a": first, "b": second, "n": generator.poisson(means)})
        frame = frame[
            (frame.groupby("a").n.transform("sum") > 0)
            & (frame.groupby("b").n.transform("sum") > 0)
        ]
        fit = fewround.fit(frame, "n ~ C(a) + C(b)")
        p_values.append(fewround.terms(fit, frame, interactions=True).terms.p_value.iloc[0])
    assert min(p_values) > 1e-4


def test_screen_omits_combined_and_large_pairs():
    fit = fit_frame("area * fuel + age + I(age ** 2) + C(policy % 60) + C(floor(density) % 50)")
    result = fewround.terms(fit, POLICIES, interactions=True)
    assert result["untested_terms"] == ["C(policy % 60):C(floor(density) % 50)"]
    assert len(result.terms) == 12
    assert not {"area:fuel", "age:I(age ** 2)"} & set(result.terms.index)
    with pytest.raises(RefusalError, match="has 0 pairs of terms"):
        fewround.terms(fit_frame("area * fuel"), POLICIES, interactions=True)
    with pytest.raises(RefusalError, match="omit `add`"):
        fewround.terms(fit, POLICIES, "code", interactions=True)
