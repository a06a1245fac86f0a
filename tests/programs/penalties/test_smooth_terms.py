"""Smooth terms in fits, refits and the commands on their results, and their refusals."""

import copy
import re

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from fewround.model.design.saved import load_model
from fewround.programs import fit as fit_program
from fewround.programs.binding import bases
from fewround.programs.inference.recomputation import recompute_fit
from fewround.results.curves import evaluate_variable
from tests.support.combinations import refit_on_sources, verify_on_frame
from tests.support.fits import create_policies
from tests.support.relativities import check_relativities
from tests.support.rows import create_source, run_program
from tests.support.smooths import ROWS, predict_link

CYCLE = "s(hour, bs='cc', lower_bound=0, upper_bound=24)"
FORMULAS = [
    f"claims ~ fuel + s(age) + {CYCLE}",
    "claims ~ te(age, log(value)) + C(district, credibility=auto)",
    "claims ~ s(age) + s(value, strength=0.1) + ti(age, value, k=4)",
    "claims ~ te(age, hour, bs=['cr', 'cc'])",
]


@pytest.mark.parametrize("formula", FORMULAS)
def test_tables_report_and_recomputation_reproduce_the_fit(formula):
    fit = fewround.fit(ROWS, formula, exposure="exposure")
    check_relativities(fit, ROWS)
    check_relativities(fit, ROWS, fewround.evaluate(fit, ROWS))
    assert verify_on_frame(fit, ROWS) == []


@pytest.mark.parametrize("formula", FORMULAS)
def test_deferred_columns_give_the_fit_of_stored_ones(formula):
    """Batches of 16,384 rows or more compute their splines and products in the kernel's buffers."""
    rows = ROWS.assign(copies=4)
    fit = fewround.fit(pd.concat([rows] * 4), formula, exposure="exposure")
    expected = fewround.fit(rows, formula, exposure="exposure", weights="copies")
    np.testing.assert_allclose(fit.predict(rows), expected.predict(rows), rtol=2e-3)
    assert fit.deviance == pytest.approx(expected.deviance, rel=1e-5)
    assert verify_on_frame(fit, pd.concat([rows] * 4)) == []


def test_result_summary_and_report_describe_the_smooths():
    fit = fewround.fit(ROWS, f"claims ~ fuel + te(age, value) + {CYCLE}", exposure="exposure")
    tensor, cycle = fit.document["penalty"]["smooths"]
    assert (len(tensor["strengths"]), tensor["coefficient_count"]) == (2, 24)
    assert (cycle["term"], cycle["is_estimated"], cycle["coefficient_count"]) == (CYCLE, True, 8)
    assert fit.edf == pytest.approx(
        2 + sum(x["effective_degrees_of_freedom"] for x in (tensor, cycle))
    )
    assert fit.document["penalty"]["has_approximate_errors"]
    assert [test.term for test in fit.result.term_tests] == ["Intercept", "fuel"]
    assert fit.pvalues.notna().sum() == 2
    for text in (str(fit.summary()), fit.render_report()):
        assert "They are estimates, which omit the uncertainty of the estimated strengths." in text
        assert "It is cyclic: 0 and 24 are the same point." in text
        assert "Smooth term" in text


def test_reported_strengths_reproduce_the_fit():
    fit = fewround.fit(ROWS, "claims ~ te(age, value)")
    strengths = fit.result.penalty.smooths[0].strengths
    given = fewround.fit(ROWS, f"claims ~ te(age, value, strength={strengths})")
    assert np.abs((given.params.to_numpy() - fit.params) / fit.bse).max() < 0.02
    assert given.result.penalty.has_approximate_errors is None
    assert not given.result.penalty.smooths[0].is_estimated


def test_cycle_repeats_and_a_curve_continues_linearly():
    fit = fewround.fit(ROWS, f"claims ~ s(age) + {CYCLE}")
    cycle = predict_link(fit, pd.DataFrame({"age": 30, "hour": [-21, 3, 27, 0, 24, 24 - 1e-9]}))
    np.testing.assert_allclose(cycle, cycle[[1, 1, 1, 3, 3, 3]], atol=1e-8)
    line = predict_link(fit, pd.DataFrame({"age": [85, 90, 95], "hour": 0}))
    assert line[2] - line[1] == pytest.approx(line[1] - line[0])


@pytest.mark.parametrize("term", ["te(age, hour, k=[8, 6])", "ti(age, hour, k=8)", "s(age, k=8)"])
def test_column_ranges_cover_a_symmetric_piece(term, caplog):
    """Equally spaced knots give a middle piece whose cubic coefficient is rounding error."""
    age, hour = np.indices((73, 31)).reshape(2, -1)
    rows = pd.DataFrame({"age": age + 18, "hour": hour, "claims": (age + hour) % 3})
    fit = fewround.fit(rows, f"claims ~ {term}")
    design = load_model(fit.result)[0]
    for variable in (design.variables[item.variable_index] for item in design.terms[1:]):
        values = evaluate_variable(variable, {"age": age + 18, "hour": hour})
        assert variable.minimum <= values.min() and values.max() <= variable.maximum
    fit.predict(rows)
    assert "outside the fitted range" not in caplog.text


def test_trend_and_cycle_of_one_number():
    time = np.random.default_rng(0).uniform(2000, 2010, 3000)
    truth = 0.1 * (time - 2005) + np.sin(2 * np.pi * time)
    rows = pd.DataFrame({"time": time, "y": np.random.default_rng(1).normal(truth, 0.3)})
    formula = "y ~ s(time, k=5) + s(time, bs='cc', lower_bound=0, upper_bound=1)"
    fit = fewround.fit(rows, formula, family="gaussian")
    assert np.abs(fit.predict(rows) - truth).max() < 0.06


def test_straight_effect_has_one_degree_of_freedom():
    rows = ROWS.assign(y=0.01 * ROWS.age + np.tile([-1.0, 1.0], len(ROWS) // 2))
    rows = pd.concat([rows, rows.assign(y=0.02 * rows.age - rows.y)])  # residuals cancel by age
    fit, line = (fewround.fit(rows, f"y ~ {x}", family="gaussian") for x in ("s(age)", "age"))
    assert fit.edf == pytest.approx(2, abs=1e-3)
    np.testing.assert_allclose(fit.predict(rows), line.predict(rows), atol=1e-6)


@pytest.mark.parametrize("value_count", [2, 3, 5])
def test_fewer_values_than_knots(value_count):
    rows = ROWS.assign(band=ROWS.hour * value_count // 24)
    fit, levels = (fewround.fit(rows, f"claims ~ {term}") for term in ("s(band)", "C(band)"))
    assert 1.99 < fit.edf < value_count + 0.01
    assert levels.deviance - 0.01 < fit.deviance < levels.deviance + value_count


@pytest.mark.parametrize("unit", [1e-9, 1e9])
def test_unit_and_origin_do_not_matter(unit):
    rows, formula = ROWS.assign(age=(ROWS.age + 2000) * unit), "claims ~ te(age, value)"
    fit, expected = fewround.fit(rows, formula), fewround.fit(ROWS, formula)
    np.testing.assert_allclose(fit.predict(rows), expected.predict(ROWS), rtol=1e-3)


def test_named_smooth_of_a_date():
    rows = ROWS.assign(day=pd.Timestamp("2024-01-01") + pd.to_timedelta(ROWS.hour * 15, "D"))
    terms = {"season": "te(age, month(day), bs=['cr', 'cc'])"}
    fit = fewround.fit(rows, "claims ~ season", terms=terms)
    assert fit.result.penalty.smooths[0].term == "season"
    check_relativities(fit, rows)


def test_refit_keeps_the_knots_and_estimates_the_strengths():
    formula, first_rows = "claims ~ s(hour) + te(age, value)", ROWS[:3000].query("age < 70")
    first = fewround.fit(first_rows, formula)
    refit = refit_on_sources(first, [create_source(ROWS[:5000]), create_source(ROWS[5000:], "b")])
    expected = fewround.fit(ROWS, formula, design_from=first)
    assert refit.document["design"]["splines"] == first.document["design"]["splines"]
    assert refit.edf > first.edf + 1
    assert np.abs((refit.params - expected.params) / expected.bse).max() < 0.03


def test_comparison_of_smooths_with_other_knots():
    first = fewround.fit(ROWS, "claims ~ fuel + s(age) + te(value, hour)")
    second = fewround.fit(ROWS, "claims ~ fuel + s(age, k=15) + te(value, hour)")
    assert "s(age" in str(first.compare(second))
    assert "age" in first.render_comparison(second)


@pytest.mark.parametrize(
    "damage",
    [
        lambda document: document["penalty"].pop("smooths"),
        lambda document: document["penalty"]["smooths"][0]["strengths"].pop(),
        lambda document: document["design"]["terms"][2].update(smoothing=None),
        lambda document: document["design"]["terms"][2]["smoothing"].update(roughness=[1.0]),
        lambda document: document["design"]["terms"][2]["smoothing"].update(roughness=[-1.0, 1.0]),
    ],
)
def test_damaged_smooth_is_refused(damage):
    document = copy.deepcopy(fewround.fit(ROWS[:500], "claims ~ te(age, value)").document)
    damage(document)
    with pytest.raises(RefusalError, match="damaged"):
        run_program(recompute_fit(document), [create_source(ROWS[:500])])


@pytest.mark.parametrize(
    ("terms", "problem", "remedy"),
    [
        ("s(age, value, hour)", "use te()", "te(age, value, hour, k=3)"),
        ("s(age, value, bs='cc')", "one basis and one strength", "s(age, value, k=16)"),
        ("s(age, value, k=5)", "from 9 to 1936", "s(age, value, k=9, strength=2)"),
        ("s(age, 5)", "as in s(x, k=10)", "s(age, k=5)"),
        ("s(age, bs='tp')", "bs must be 'cr' (cubic) or 'cc'", "s(age, bs='cr')"),
        ("s(district, bs='re')", "C(x, credibility=auto)", "C(district, credibility=auto)"),
        ("s(age, sp=1)", "write strength=", "s(age, strength=1)"),
        ("s(age, fx=True)", "write cr(x, df=k)", "cr(age, df=10)"),
        ("s(age, by=fuel)", "an interaction with cr()", "cr(age, df=4) * fuel"),
        ("s(age):fuel", "cannot be part of an interaction", "cr(age, df=4):fuel"),
        ("increasing(s(age))", "one factor, number, cut() or bs()", "increasing(bs(age, df=4))"),
        ("s(age, k=2)", "k must be an integer from 3 to 50", "s(age, k=3)"),
        ("s(age, k=51)", "k must be an integer from 3 to 50", "s(age, k=50)"),
        ("s(hour, bs='cc', k=3)", "from 4 to 50", "s(hour, bs='cc', k=4)"),
        ("s(hour, bs='cc', upper_bound=24)", "needs both", CYCLE),
        ("s(age, strength=0)", "omit it to estimate it", "s(age)"),
        ("te(age, value, k=[4, 4, 4])", "a list of 2", "te(age, value, k=[4, 4])"),
        ("te(age, value, strength=[1, None])", "or for none", "te(age, value, strength=1)"),
        ("te(age, value, hour, k=20)", "product of k", "te(age, value, hour, k=3)"),
        ("te(age, age)", "must differ", "te(age)"),
        ("0 + te(age, value)", "needs the intercept", "te(age, value)"),
        ("s(age) + te(age, value)", "s(x) + s(z) + ti(x, z)", "s(age) + s(value) + ti(age, value)"),
        ("s(age) + s(age, k=5)", "smooth the same effect", "s(age)"),
        ("age + s(age)", "s(age)[1]", "s(age)"),
        ("s(fuel)", "fuel", "fuel"),
        ("s(0 * age)", "is no range", "s(age)"),
        ("te(age, claims)", "response", "te(age, value)"),
    ],
)
def test_refusal_and_its_remedy(terms, problem, remedy):
    with pytest.raises(RefusalError, match=re.escape(problem)):
        fewround.fit(ROWS[:2000], f"claims ~ {terms}")
    assert fewround.fit(ROWS[:2000], f"claims ~ {remedy}").verify() == []


def test_number_with_one_dominant_value_needs_bounds():
    generator = np.random.default_rng(0)
    values = generator.uniform(1, 2, 200_000) * (generator.random(200_000) < 0.08)
    rows = pd.DataFrame({"amount": values, "claims": generator.poisson(0.2, 200_000)})
    with pytest.raises(RefusalError, match="only 2 distinct knots"):
        fewround.fit(rows, "claims ~ s(amount)")
    assert fewround.fit(rows, "claims ~ s(amount, lower_bound=1)").edf < 5


def create_outlier_rows(outlier, claim_count):
    generator = np.random.default_rng(1)
    value = generator.uniform(size=4000)
    claims = generator.poisson(np.exp(0.6 * np.sin(6 * value) - 1))
    rows = pd.DataFrame({"value": value, "claims": claims, "age": generator.uniform(size=4000)})
    rows.loc[0, ["value", "claims"]] = outlier, claim_count
    return rows


@pytest.mark.parametrize(
    ("term", "outlier", "claim_count"),
    [
        ("te(age, value)", 1e9, 1),
        ("s(age) + s(value) + ti(age, value)", -1e9, 1),
        ("s(age) + s(value) + ti(age, value)", 1e7, 1),
    ],
)
def test_refusal_of_an_extreme_outlier_names_a_cap_that_works(term, outlier, claim_count):
    rows = create_outlier_rows(outlier, claim_count)
    with pytest.raises(RefusalError, match=re.escape(f"value reaches {outlier:g}")) as refusal:
        fewround.fit(rows, f"claims ~ {term}")
    assert refusal.value.reason.code == "ill_conditioned"
    capped = re.search(r"clip\(.*\)", refusal.value.reason.message)[0]
    fit = fewround.fit(rows, f"claims ~ {term.replace('value', capped)}")
    assert verify_on_frame(fit, rows) == []


def test_outlier_does_not_hide_the_aliasing_of_other_terms():
    rows = ROWS[:4000].assign(value=np.r_[1e4, ROWS.value[1:4000]], months=12 * ROWS.age)
    with pytest.raises(RefusalError, match="linear combinations of each other: age, months"):
        fewround.fit(rows, "claims ~ age + months + s(value)")


def test_surface_of_a_number_with_one_outlier_fits():
    generator = np.random.default_rng(1)
    value, age = generator.uniform(size=(2, 4000))
    claims = generator.poisson(np.exp(0.6 * np.sin(6 * value) + 0.5 * value * age))
    rows = pd.DataFrame({"age": age, "value": np.r_[1000, value[1:]], "claims": claims})
    assert verify_on_frame(fewround.fit(rows, "claims ~ te(age, value)"), rows) == []


def test_surface_of_a_number_with_a_distant_outlier_fits():
    rows = ROWS[:4000].assign(value=np.r_[1e5, ROWS.value[1:4000]])
    fit = fewround.fit(rows, "claims ~ te(age, value)")
    assert verify_on_frame(fit, rows) == []
    assert fit.deviance == pytest.approx(4693.107, abs=0.1)  # of mgcv's gam


def test_curve_with_a_claim_free_outlier_fits():
    rows = create_outlier_rows(1e5, 0)
    assert verify_on_frame(fewround.fit(rows, "claims ~ s(value)"), rows) == []


def test_curve_of_many_rows_with_a_claim_free_outlier_fits():
    generator = np.random.default_rng(0)
    ages = generator.integers(18, 86, 700_000)
    rows = pd.DataFrame(
        {"age": ages, "n": generator.poisson(0.03 * np.exp(0.3 * np.sin(ages / 9)))}
    )
    rows.loc[0] = 99_999, 0
    assert fewround.fit(rows, "n ~ s(age)").verify() == []


@pytest.mark.parametrize("outlier", [1e8, -1e8])
@pytest.mark.parametrize(("family", "response"), [("poisson", 0), ("binomial", 0), ("binomial", 1)])
def test_distant_outlier_at_a_boundary_of_the_response_fits(outlier, family, response):
    rows = create_outlier_rows(outlier, response)
    if family == "binomial":
        rows["claims"] = rows.claims.clip(upper=1)
    fit = fewround.fit(rows, "claims ~ s(value)", family=family)
    assert verify_on_frame(fit, rows) == []


def test_columns_for_a_claim_free_outlier_give_the_same_model(monkeypatch):
    rows = create_outlier_rows(300, 0)
    fit = fewround.fit(rows, "claims ~ s(value)")
    refit = refit_on_sources(fit, [create_source(rows)])
    assert (np.abs(refit.params - fit.params) / fit.bse).max() < 0.02
    monkeypatch.setattr(bases, "remove_inner_line", lambda *_: None)
    plain = fewround.fit(rows, "claims ~ s(value)")
    assert plain.document["design"]["variables"] != fit.document["design"]["variables"]
    assert np.asarray(fit.predict(rows[1:])) == pytest.approx(plain.predict(rows[1:]), rel=2e-3)
    assert fit.edf == pytest.approx(plain.edf, abs=0.02)


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="the columns of ti cannot be shifted")
def test_interaction_with_a_distant_outlier_fits():
    fewround.fit(create_outlier_rows(1e7, 1), "claims ~ s(age) + s(value) + ti(age, value)")


def test_surface_with_a_claim_free_outlier_converges():
    generator, count = np.random.default_rng(3), 20_000
    age, mileage = generator.integers(18, 80, count), generator.gamma(4, 3000, count).round()
    rows = pd.DataFrame({"age": age, "mileage": mileage, "value": generator.lognormal(size=count)})
    rows["claims"] = generator.poisson(0.3 * np.exp(np.exp((18 - age) / 10)))
    rows.loc[0, ["mileage", "claims"]] = 99_999_999, 0
    assert verify_on_frame(fewround.fit(rows, "claims ~ te(age, mileage)"), rows) == []


def test_every_curve_of_a_skewed_number_is_penalized():
    """mgcv leaves a curve unpenalized if its roughness is below 4.7e-11 of the largest."""
    generator = np.random.default_rng(1)
    amounts = generator.lognormal(0, 2.5, 2000)
    rows = pd.DataFrame({"amount": amounts, "claims": generator.poisson(1, 2000)})
    fit, line = (fewround.fit(rows, f"claims ~ {term}") for term in ("s(amount)", "amount"))
    roughness = [term.smoothing.roughness[0] for term in load_model(fit.result)[0].terms[1:]]
    assert 0 < roughness[1] < 4.7e-11 * roughness[-1]
    assert fit.edf == pytest.approx(2, abs=1e-3)
    np.testing.assert_allclose(fit.predict(rows), line.predict(rows), rtol=1e-3)


def test_separation_along_the_straight_line_is_refused():
    rows = ROWS.assign(has_claim=(ROWS.age > 40).astype(int))
    with pytest.raises(RefusalError) as refusal:
        fewround.fit(rows, "has_claim ~ s(age)", family="binomial")
    assert refusal.value.reason.code == "separation"


def test_range_without_claims_is_smoothed():
    rows = ROWS.assign(claims=ROWS.claims * (ROWS.age < 70))
    fit = fewround.fit(rows, "claims ~ s(age)")
    assert fit.predict(rows.query("age > 75")).max() < 0.01
    assert verify_on_frame(fit, rows) == []


def test_smooth_of_few_values_needs_no_intercept():
    """Its columns become a factor's in the exchange `laplace`, which then has no dense column."""
    rows = create_policies(20_000)
    formula = "claims ~ {} + area + s(age)"
    fit, expected = (fewround.fit(rows, formula.format(x), exposure="exposure") for x in "01")
    assert list(fit.predict(rows)) == pytest.approx(list(expected.predict(rows)), rel=1e-3)


def test_refit_of_the_same_rows_stays_at_the_higher_of_two_maxima():
    generator = np.random.default_rng(35)
    age, power = generator.integers((18, 40), (80, 201), (3000, 2)).T
    rates = 0.1 * np.exp(0.5 * np.exp((18 - age) / 10) + 0.3 * np.sin(power / 25))
    rows = pd.DataFrame({"age": age, "power": power, "claims": generator.poisson(rates)})
    fit = fewround.fit(rows, "claims ~ s(age) + s(power)")
    refit = refit_on_sources(fit, [create_source(rows)])
    assert ((refit.params - fit.params) / fit.bse).abs().max() < 0.05


@pytest.mark.parametrize(("seed", "predictor", "error"), [(57, 1.5073, 0.543), (112, 0.458, 0.407)])
def test_laplace_term_follows_the_strengths(seed, predictor, error):
    """mgcv's `gam` finds one maximum, with this `predictor` and `error` at the largest value."""
    generator, shape = np.random.default_rng(seed), [1, 2][seed % 2]
    rows = pd.DataFrame({"age": np.minimum(18 + generator.geometric(0.04, 1000), 85)})
    rows["value"] = generator.lognormal(0, 0.5, 1000).round(2)
    means = np.exp(np.exp((18 - rows.age) / 8) + 0.4 * np.log(rows.value))
    rows["cost"] = generator.gamma(shape, means / shape)
    prices = fewround.fit(rows, "cost ~ s(age) + s(value)", family="gamma").predict(rows)
    assert np.log(np.asarray(prices)[rows.value.argmax()]) == pytest.approx(
        predictor, abs=0.05 * error
    )


def create_small_gamma_rows(seed, row_count=150):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame({"a": generator.lognormal(0, 1, row_count)})
    rows["b"], rows["c"] = generator.random(row_count), generator.normal(0, 1, row_count)
    rows["unused"] = generator.integers(0, 10, row_count)
    rows["y"] = generator.gamma(0.5, np.exp(np.sin(4 * rows.b) * 0.7 + 0.3 * np.log(rows.a)))
    return rows


def test_slowly_changing_strength_is_not_a_stall():
    """The log strength of `s(a)` changes by about 0.01 in each of 8 consecutive rounds."""
    rows = create_small_gamma_rows(1159)
    fit = fewround.fit(rows, "y ~ s(a) + s(b) + s(c)", family="gamma")
    # The score of the unpenalized intercept is zero at the estimate.
    assert (rows.y / np.asarray(fit.predict(rows))).mean() == pytest.approx(1, abs=1e-3)


def test_limit_on_a_strength_change_grows_after_many_limited_rounds(monkeypatch):
    """Reversals reduce the limit to 0.06, while the log strength of `s(a)` must still rise by 8."""
    monkeypatch.setattr("fewround.programs.newton.rounds.MAXIMUM_ROUND_COUNT", 120)
    rows = create_small_gamma_rows(1008)
    fit = fewround.fit(rows, "y ~ s(a) + s(b) + s(c)", family="gamma")
    assert (rows.y / np.asarray(fit.predict(rows))).mean() == pytest.approx(1, abs=1e-3)


@pytest.mark.parametrize("seed", [1036, 1041])
def test_strength_of_a_straight_curve_falls_without_its_limit(seed):
    """Reversals have limited the change of the log strength of `s(a)`, which must fall by 8."""
    fit = fewround.fit(create_small_gamma_rows(seed), "y ~ s(a) + s(b) + s(c)", family="gamma")
    assert fit.result.manifest.diagnostics.round_count <= 24


@pytest.mark.parametrize("seed", range(4))
def test_tweedie_curve_with_a_claim_free_outlier_fits(seed):
    """Its last rounds predict tiny decreases, which are no stall."""
    generator = np.random.default_rng(seed)
    ages = generator.integers(18, 86, 5000)
    counts = generator.poisson(0.1 * np.exp(0.005 * (ages - 50)))
    rows = pd.DataFrame({"age": ages, "cost": counts * generator.gamma(2, 500, len(ages))})
    rows.loc[0] = 9999, 0
    fit = fewround.fit(rows, "cost ~ s(age)", family="tweedie", power=1.5)
    assert all(x.has_saturated_outliers for x in load_model(fit.result)[0].splines.values())
    assert verify_on_frame(fit, rows) == []


def test_refused_columns_for_a_saturated_outlier_are_replaced_by_the_plain_ones(monkeypatch):
    fit_terms = fit_program._fit_terms

    def refuse_marked_design(bound, *arguments):
        if any(item.has_saturated_outliers for item in bound.design.splines.values()):
            raise RefusalError("not_converged", "The fit has no certificate.")
        return fit_terms(bound, *arguments)

    monkeypatch.setattr(fit_program, "_fit_terms", refuse_marked_design)
    rows = create_outlier_rows(300, 0)
    assert verify_on_frame(fewround.fit(rows, "claims ~ s(value)"), rows) == []


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="such fits take 192 rounds or more")
def test_curve_with_equally_distant_outliers_on_both_sides_fits(monkeypatch):
    monkeypatch.setattr("fewround.programs.newton.rounds.MAXIMUM_ROUND_COUNT", 100)
    generator = np.random.default_rng(2)
    ages = generator.integers(18, 86, 3000)
    rows = pd.DataFrame({"age": ages, "n": generator.poisson(0.2 * np.exp(0.01 * (ages - 50)))})
    rows.loc[:1] = [(-9_999_999, 0), (9_999_999, 0)]
    fewround.fit(rows, "n ~ s(age, k=3)")
