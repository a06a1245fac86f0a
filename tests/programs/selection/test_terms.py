"""Drop-one and add-one tests against statsmodels and R, on sorted rows in several blocks."""

import numpy as np
import pytest
from scipy.stats import chi2

from fewround import RefusalError
from tests.support.fits import (
    MODELS,
    create_policies,
    fit_family,
    fit_locally,
    fit_statsmodels,
)
from tests.support.term_tests import POLICIES, run_terms

TERMS = ["C(area)", "fuel", "age", "log(density)", "poly(power, 2)"]
R_FIGURES = [290.9688, 20.7843, 232.1856, 88.8468, 1.2363, 8.3939]


@pytest.mark.parametrize("family", MODELS)
def test_dropped_terms_match_refits_by_statsmodels(family):
    exchanges = []
    result = run_terms(fit_family(POLICIES, family, " + ".join(TERMS)), exchanges=exchanges)
    full = fit_statsmodels(POLICIES, family, " + ".join(TERMS))
    assert [entry["term"] for entry in result["terms"]] == TERMS
    assert result["dispersion"] == pytest.approx(full.scale, rel=1e-4)
    for entry in result["terms"]:
        others = " + ".join(term for term in TERMS if term != entry["term"])
        reduced = fit_statsmodels(POLICIES, family, others)
        change, size = reduced.deviance - full.deviance, full.df_model - reduced.df_model
        assert abs(entry["deviance_change"] - change) <= entry["deviance_change_error_bound"] + 1e-7
        assert entry["deviance_change_error_bound"] <= 2e-3 * full.scale + 1e-6 * change
        assert entry["degrees_of_freedom"] == size
        assert entry["p_value"] == pytest.approx(chi2.sf(change / full.scale, size), rel=0.02)
    assert [exchange.name for exchange in exchanges].count("terms") <= 3


@pytest.mark.parametrize(
    ("terms", "reduced", "untested"),
    [
        (
            "C(area) * age + fuel",
            {"fuel": "C(area) * age", "C(area):age": "C(area) + age + fuel"},
            ["C(area)", "age"],
        ),
        ("age + I(age ** 2)", {"age": "I(age ** 2)", "I(age ** 2)": "age"}, []),
        ("bs(age, df=5) + fuel", {"bs(age, df=5)": "fuel", "fuel": "bs(age, df=5)"}, []),
        ("0 + age + power", {"age": "0 + power", "power": "0 + age"}, []),
        ("1", {}, []),
    ],
)
def test_terms_are_dropped_as_written(terms, reduced, untested):
    result = run_terms(fit_family(POLICIES, "poisson", terms))
    full = fit_statsmodels(POLICIES, "poisson", terms).deviance
    expected = {
        x: fit_statsmodels(POLICIES, "poisson", y).deviance - full for x, y in reduced.items()
    }
    actual = {entry["term"]: entry["deviance_change"] for entry in result["terms"]}
    assert actual == pytest.approx(expected, abs=5e-3)
    assert result["untested_terms"] == untested


def test_the_only_term_is_dropped_to_a_zero_predictor():
    (entry,) = run_terms(fit_family(POLICIES, "gaussian", "0 + age"))["terms"]
    total = (POLICIES.weight * (POLICIES.margin - POLICIES.discount) ** 2).sum()
    full = fit_statsmodels(POLICIES, "gaussian", "0 + age").deviance
    assert entry["deviance_change"] == pytest.approx(total - full)


def test_a_dominant_term_with_heavy_tails_is_dropped():
    generator = np.random.default_rng(1)
    frame = POLICIES.assign(x=generator.standard_t(2, len(POLICIES)))
    frame["claims"] = generator.poisson(frame.exposure * np.exp(1 + frame.x - 0.3 * frame.x**2))
    result = run_terms(fit_family(frame, "poisson", "x + I(x ** 2)"), frame=frame)
    full = fit_family(frame, "poisson", "x + I(x ** 2)")["deviance"]
    expected = [fit_family(frame, "poisson", x)["deviance"] - full for x in ("I(x ** 2)", "x")]
    assert [entry["deviance_change"] for entry in result["terms"]] == pytest.approx(
        expected, rel=1e-4
    )


ADDED = ["fuel", "log(density)", "C(area):age", "poly(power, 2)", "I(age ** 2)", "fuel * code"]


@pytest.mark.filterwarnings("ignore:score test has not been verified")
@pytest.mark.parametrize("family", MODELS)
def test_added_terms_match_score_tests_by_statsmodels(family):
    exchanges = []
    result = run_terms(fit_family(POLICIES, family, "C(area) + age"), ADDED, exchanges=exchanges)
    base = fit_statsmodels(POLICIES, family, "C(area) + age")
    for entry, term in zip(result["terms"], ADDED, strict=True):
        larger = fit_statsmodels(POLICIES, family, f"C(area) + age + {term}")
        columns = larger.model.data.orig_exog.drop(columns=base.params.index)
        test, size = (
            base.score_test(exog_extra=columns.to_numpy(), observed=False),
            columns.shape[1],
        )
        assert (entry["term"], entry["degrees_of_freedom"]) == (term, size)
        assert entry["statistic"] == pytest.approx(test.statistic[0], rel=1e-3, abs=1e-3)
        assert entry["p_value"] == pytest.approx(test.pvalue[0], rel=0.05)
    assert [exchange.name for exchange in exchanges].count("scores") == 1


def test_figures_of_r():
    """R 4.2.2: drop1(test = "LRT") and add1(test = "Rao") of the rate, weighted by exposure."""
    fit = fit_family(POLICIES, "poisson", "C(area) + fuel + age")
    dropped, added = run_terms(fit), run_terms(fit, ["log(density)", "C(area):fuel", "code"])
    changes = [entry["deviance_change"] for entry in dropped["terms"] + added["terms"]]
    assert changes == pytest.approx(R_FIGURES, abs=2e-3)


def test_aliased_columns_of_an_added_term_do_not_count():
    frame = POLICIES.assign(zone=POLICIES.area + (POLICIES.age > 50).astype(str))
    fit = fit_family(frame, "poisson", "C(area) + age")
    entries = run_terms(fit, ["zone", "age", "I(age + 1)", "poly(age, 2)"], frame)["terms"]
    assert [entry["degrees_of_freedom"] for entry in entries] == [4, 0, 0, 1]
    assert [entry["p_value"] is None for entry in entries] == [False, True, True, False]


def test_many_candidates_equal_single_ones():
    fit = fit_family(POLICIES, "poisson", "C(area) + age")
    terms = [f"bs(density, df={size})" for size in range(4, 12)] + ["C(age):fuel", "code"]
    together = run_terms(fit, terms)["terms"]
    for entry, term in zip(together, terms, strict=True):
        (single,) = run_terms(fit, [term])["terms"]
        for key in ("deviance_change", "degrees_of_freedom"):
            assert entry[key] == pytest.approx(single[key], rel=1e-6)


@pytest.mark.parametrize("add", [(), ("code",)])
def test_other_rows_than_the_fitted_ones_get_their_own_estimate(add):
    fit, frame = fit_family(POLICIES, "poisson", "C(area) + age"), create_policies(seed=4)
    expected = run_terms(fit_family(frame, "poisson", "C(area) + age"), add, frame)["terms"]
    for entry, other in zip(run_terms(fit, add, frame)["terms"], expected, strict=True):
        assert entry["deviance_change"] == pytest.approx(other["deviance_change"], abs=5e-3)


def test_the_holdout_is_not_tested():
    settings = {"exposure": "exposure", "where": "age > 25", "holdout": "policy % 4 == 0"}
    result = run_terms(fit_locally(POLICIES, "claims ~ age", **settings))
    rows = POLICIES.query("age > 25 and policy % 4 > 0")
    expected = np.subtract(*(fit_statsmodels(rows, "poisson", x).deviance for x in ("1", "age")))
    assert result["terms"][0]["deviance_change"] == pytest.approx(expected, abs=2e-3)


def test_robust_errors_leave_no_p_value_and_a_penalty_no_test():
    (entry,) = run_terms(fit_locally(POLICIES, "claims ~ age", covariance="robust"))["terms"]
    assert entry["deviance_change"] > 0 and entry["p_value"] is None
    with pytest.raises(RefusalError, match="not valid with alpha"):
        run_terms(fit_locally(POLICIES, "claims ~ age", alpha=0.1))


@pytest.mark.parametrize(
    ("term", "message"),
    [
        ("fule", "Did you mean 'fuel'"),
        ("income", "has nulls"),
        ("claims", "response"),
        ("fuel + offset(discount)", "no offset"),
        ("- age", "right of ~"),
        ("", "right of ~"),
    ],
)
def test_invalid_additions_are_refused(term, message):
    with pytest.raises(RefusalError, match=message):
        run_terms(fit_family(POLICIES, "poisson", "age"), [term])


def test_added_factor_has_the_levels_that_the_model_merges():
    frame = POLICIES.assign(code=np.resize(["A", "B", "C"], len(POLICIES)))
    fit = fit_locally(frame, "claims ~ C(code, levels=['A', 'B'], fallback='A')")
    tests = run_terms(fit, ["I(code == 'C')", "C(code)", "C(code, fallback='A')"], frame)["terms"]
    assert [item["degrees_of_freedom"] for item in tests] == [1, 1, 1]
    assert tests[0]["deviance_change"] == pytest.approx(tests[-1]["deviance_change"])
