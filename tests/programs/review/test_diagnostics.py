"""Two-way tables, the intervals of actual against expected, and the AUC, on the pooled rows."""

import numpy as np
import pandas as pd
import pytest
from scipy import stats

import fewround
from fewround import RefusalError
from tests.support.fits import MODELS, create_policies, create_statsmodels_family

POLICIES = create_policies()


def fit_frame(family, terms="area + age", frame=POLICIES, **options):
    response, settings = MODELS[family]
    return fewround.fit(frame, f"{response} ~ {terms}", family=family, **settings | options)


def sum_cells(fit, family, keys):
    response, settings = MODELS[family]
    weights, means = POLICIES.get(settings.get("weights"), 1.0), fit.predict(POLICIES)
    variances = fit.scale * create_statsmodels_family(family).variance(means.to_numpy())
    columns = {"actual": POLICIES[response], "expected": means, "variance": variances}
    return pd.DataFrame(columns).mul(weights, axis=0).groupby(keys).sum()


def compute_expected_interval(family, cells):
    ratio, count = cells.actual / cells.expected, cells.expected**2 / cells.variance
    if family == "gaussian":
        return stats.norm.interval(0.95, ratio, count**-0.5)
    if family == "gamma":
        return [ratio / x for x in stats.gamma.interval(0.95, count, scale=1 / count)][::-1]
    degrees = 2 * ratio * count
    lower, upper = stats.chi2.ppf(0.025, degrees), stats.chi2.ppf(0.975, degrees + 2)
    return np.nan_to_num(lower) / (2 * count), upper / (2 * count)


@pytest.mark.parametrize("family", MODELS)
def test_tables_have_the_totals_and_intervals_of_their_cells(family):
    fit = fit_frame(family)
    tables = fewround.evaluate(fit, POLICIES, by=["area:channel", "fuel:density", "code"]).tables
    labels = tables["fuel:density"].index.unique("density")
    edges = [*(float(label[1:].split(",")[0]) for label in labels), np.inf]
    bands = pd.cut(POLICIES.density, edges, right=False, labels=labels).astype(str)
    for name, keys in (
        ("area:channel", [POLICIES.area, POLICIES.channel.fillna("(null)")]),
        ("fuel:density", [POLICIES.fuel, bands]),
        ("code", POLICIES.code),
    ):
        expected = sum_cells(fit, family, keys)
        assert len(tables[name]) == len(expected)
        table = tables[name].loc[expected.index]
        np.testing.assert_allclose(table[["actual", "expected"]], expected.iloc[:, :2])
        intervals = compute_expected_interval(family, expected)
        np.testing.assert_allclose(table[["ratio_lower", "ratio_upper"]].T, intervals, rtol=1e-7)


@pytest.mark.parametrize("family", MODELS)
def test_baseline_changes_no_table_or_score(family):
    frame, by = POLICIES.assign(margin=POLICIES.margin + 5, premium=0.5), ["fuel:age", "power"]
    fit = fit_frame(family, frame=frame)
    plain, impact = (fewround.evaluate(fit, frame, by=by, baseline=x) for x in (None, "premium"))
    for name in by:
        pd.testing.assert_frame_equal(impact.tables[name], plain.tables[name])
    pd.testing.assert_frame_equal(impact.lift, plain.lift)
    assert impact.get("auc") == pytest.approx(plain.get("auc"))
    assert ("auc" in plain) == (family == "binomial")


def test_intervals_of_a_pure_premium_cover_the_true_ratio():
    frame = create_policies(60_000)
    frequency = fit_frame("poisson", "area + fuel + age + log(density)", frame)
    severity = fewround.fit(
        frame,
        "I(loss / claims) ~ area + fuel + age + log(density)",
        family="gamma",
        where="claims > 0",
    )
    evaluation = fewround.evaluate(frequency, frame, severity=severity, by="power:C(policy % 100)")
    cells = evaluation.tables["power:C(policy % 100)"]
    assert 0.92 < ((cells.ratio_lower < 1) & (cells.ratio_upper > 1)).mean() < 0.99


@pytest.mark.parametrize("terms", ["vehicle", "offset(log(value))"])
def test_intervals_of_a_pure_premium_widen_with_the_cost_of_a_claim(terms):
    generator, count = np.random.default_rng(0), 100_000
    rows = pd.DataFrame({"vehicle": generator.choice(["car", "truck"], count, p=[0.9, 0.1])})
    rows["district"], rows["value"] = np.arange(count) % 200, np.where(rows.vehicle == "car", 1, 10)
    rows["claims"] = generator.poisson(0.5, count)
    rows["amount"] = generator.gamma(rows.claims, 1000 * rows.value)
    frequency = fewround.fit(rows, "claims ~ vehicle")
    severity = fewround.fit(rows, f"amount ~ {terms}", family="gamma", exposure="claims")
    by = "C(district):vehicle"
    cells, compared = (
        fewround.evaluate(frequency, rows, severity=severity, by=by, baseline=baseline).tables[by]
        for baseline in (None, "2 * value")
    )
    pd.testing.assert_frame_equal(cells, compared)
    shares = ((cells.ratio_lower > 1) | (cells.ratio_upper < 1)).groupby(level=1).mean()
    assert shares.between(0.01, 0.08).all() and len(shares) == 2


@pytest.mark.parametrize("terms", ["1", "area", "area + age + log(density)"])
@pytest.mark.parametrize("options", [{}, {"link": "cloglog", "exposure": "exposure"}])
def test_auc_is_the_mann_whitney_statistic_of_the_predictions(terms, options):
    fit = fit_frame("binomial", terms, holdout="policy % 3 == 0", **options)
    rows = POLICIES.query("policy % 3 == 0")
    rows = rows.loc[rows.index.repeat(rows.weight)].reset_index()
    means = fit.predict(rows).round(12)
    groups = means[rows.has_claim == 1], means[rows.has_claim == 0]
    expected = stats.mannwhitneyu(*groups).statistic / np.prod(list(map(len, groups)))
    evaluation = fewround.evaluate(fit, POLICIES)
    assert abs(evaluation["auc"] - expected) <= min(evaluation["auc_error_bound"], 5e-5)
    assert fit.result.holdout.auc == pytest.approx(evaluation["auc"])
    assert f"AUC {evaluation['auc']:.4f}" in fit.summary()
    assert "Holdout AUC" in fit.render_report(evaluation)
    assert "auc" not in fewround.evaluate(fit, POLICIES, where="has_claim == 0")


def test_report_shades_only_the_cells_of_a_missing_interaction():
    is_raised = (POLICIES.area == "A") & (POLICIES.power == 5)
    frame = POLICIES.assign(
        claims=POLICIES.claims * (1 + is_raised), area=POLICIES.area.replace("D", "<b>")
    )
    fit = fit_frame("poisson", "area + fuel + age + log(density)", frame)
    evaluation = fewround.evaluate(fit, frame, by=["area:power", "C(age):C(policy % 20)"])
    cells, page = evaluation.tables["area:power"], fit.render_report(evaluation)
    assert cells.ratio_lower["A", 5] > 1.3
    assert page.count('class="shaded"') == ((cells.ratio_lower > 1) | (cells.ratio_upper < 1)).sum()
    assert "cells whose intervals are furthest from 1" in page
    assert "<b>" not in page


@pytest.mark.parametrize("by", ["area:fuel:code", "area:area", "area:", "C(policy):C(age)"])
def test_invalid_table_is_refused(by):
    with pytest.raises(RefusalError, match=r"as in 'A:B'|the limit is 100,000"):
        fewround.evaluate(fit_frame("poisson"), POLICIES, by=by)
