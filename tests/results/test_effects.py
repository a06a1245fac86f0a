"""Curves, interactions and per-value rating tables against the rows and against `predict`."""

import copy

import msgspec
import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import Fit, RefusalError
from fewround.results.curves import find_column_range
from fewround.results.effects import FittedModel
from fewround.results.report.effect_sections import describe_relativities
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies, fit_locally

TERMS = "poly(age, 3) * fuel + log(density) + bonus + I(bonus ** 2) + year * power + area"


@pytest.fixture(scope="module")
def policies():
    frame, generator = create_policies(), np.random.default_rng(1)
    frame["bonus"] = np.minimum(50 + generator.geometric(0.03, len(frame)) - 1, 230)
    frame["year"] = generator.integers(2018, 2025, len(frame))
    return frame


@pytest.fixture(scope="module")
def deployment(policies, tmp_path_factory):
    root = tmp_path_factory.mktemp("data")
    (root / "worker" / "policies").mkdir(parents=True)
    policies.to_parquet(root / "worker" / "policies" / "a.parquet")
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster, cluster.client.fit("policies", f"claims ~ {TERMS}", exposure="exposure")


def list_cards(fit):
    cards = describe_relativities(fit.result, FittedModel(fit.result))[0].cards
    return {card.title: card for card in cards}


@pytest.mark.parametrize(
    ("terms", "column"),
    [
        ("age", "age"),
        ("poly(age, 4)", "age"),
        ("poly(year, 3)", "year"),
        ("year + I(year ** 2) + I(year ** 3)", "year"),
        ("log(density)", "density"),
        ("I(1 / density)", "density"),
        ("sqrt(bonus - 50)", "bonus"),
        ("poly(log(density), 2)", "density"),
        ("log(100 - age)", "age"),
        ("fuel:discount", "discount"),
    ],
)
def test_curve_covers_the_fitted_range_without_an_evaluation(policies, terms, column):
    fit = Fit(fit_locally(policies, f"claims ~ {terms}"))
    values, rows = FittedModel(fit.result).axes[column].values, policies[column]
    np.testing.assert_allclose([values[0], values[-1]], [rows.min(), rows.max()], rtol=1e-7)
    assert len(list_cards(fit)[column].line_chart.positions) == len(values)


@pytest.mark.parametrize("term", ["abs(discount)", "lookup(code, {'01': 2, '10': 3, '11': 7})"])
def test_term_without_a_known_range_is_listed_per_unit(policies, term):
    fit = Fit(fit_locally(policies, f"claims ~ {term}"))
    (card,) = list_cards(fit).values()
    assert float(card.table.rows[1][1]) == pytest.approx(np.exp(fit.params.iloc[1]), rel=1e-4)


def test_main_effects_and_interactions_are_ratios_of_predictions(policies, deployment):
    _, fit = deployment
    cards, axes = list_cards(fit), FittedModel(fit.result).axes
    typical = {name: axis.base for name, axis in axes.items()} | {"exposure": 1.0}

    def predict_ratios(name, **point):
        rows = pd.DataFrame(typical | point | {name: axes[name].values})
        return fit.predict(rows) / fit.predict(typical).iloc[0]

    assert typical["year"] == 2021
    assert cards["power"].note.endswith("at year = 2021")
    assert cards["fuel"].note.endswith(f"at age = {typical['age']:g}")
    for name in axes:
        (series,) = (cards[name].line_chart or cards[name].level_chart).series
        np.testing.assert_allclose(series.values, predict_ratios(name), rtol=1e-8)
    for series, fuel in zip(
        cards["age × fuel"].line_chart.series, ("diesel", "petrol"), strict=True
    ):
        np.testing.assert_allclose(series.values, predict_ratios("age", fuel=fuel), rtol=1e-8)
    (card,) = (card for title, card in cards.items() if "year" in title and "power" in title)
    main, other = card.title.split(" × ")
    assert len(card.line_chart.series) == policies.power.nunique()
    for series in card.line_chart.series:
        expected = predict_ratios(main, **{other: float(series.name)})
        np.testing.assert_allclose(series.values, expected, rtol=1e-8)


def test_missing_standard_error_omits_the_interval(deployment):
    result = copy.deepcopy(deployment[1].result)
    result.coefficients = [
        msgspec.structs.replace(entry, standard_error=None) if "bonus" in entry.name else entry
        for entry in result.coefficients
    ]
    cards = {x.title: x for x in describe_relativities(result, FittedModel(result))[0].cards}
    assert cards["bonus"].table.header == ["bonus", "Relativity"]
    assert cards["density"].table.header == ["density", "Relativity", "Lower", "Upper"]


def test_tables_have_each_value_with_its_exposure(policies, deployment):
    cluster, fit = deployment
    tables = pd.DataFrame(cluster.run_json("tables", fit.job_id, "--per-value")["rows"])
    pd.testing.assert_frame_equal(
        tables, fit.get_rating_tables(cluster.client.evaluate(fit), per_value=True)
    )
    for name in ("age", "bonus", "year"):
        rows = tables[tables.table == name]
        values = range(policies[name].min(), policies[name].max() + 1)
        assert rows.level_1.tolist() == list(map(str, values))
        expected = policies.groupby(name).exposure.sum().reindex(values, fill_value=0)
        np.testing.assert_allclose(rows.exposure, expected, rtol=1e-9)
    rows = tables[tables.table == "density"].dropna(subset="exposure")
    edges = [*rows.level_1.astype(float), np.inf]
    expected, _ = np.histogram(policies.density, edges, weights=policies.exposure)
    np.testing.assert_allclose(rows.exposure, expected, atol=1e-8)
    assert rows.exposure.sum() == pytest.approx(policies.exposure.sum())


def test_product_of_per_value_tables_is_the_prediction(policies):
    formula = "claims ~ poly(age, 3) * fuel + log(bonus) + year + I(year ** 2) + area"
    fit = Fit(fit_locally(policies, formula, exposure="exposure"))
    tables, product = fit.get_rating_tables(per_value=True), policies.exposure
    assert tables.variable.isna().all()
    for _, rows in tables.groupby("table"):
        names = rows.iloc[0][["factor_1", "factor_2"]].dropna().tolist()
        keys = rows[["level_1", "level_2"]].to_numpy()[:, : len(names)]
        relativities = dict(zip(map(tuple, keys), rows.relativity, strict=True))
        product = product * [relativities[tuple(x)] for x in policies[names].astype(str).to_numpy()]
    np.testing.assert_allclose(product, fit.predict(policies), rtol=1e-7)


def test_tables_refuse_the_exposure_of_a_holdout(deployment):
    cluster, fit = deployment
    with pytest.raises(RefusalError, match="did not evaluate the fitted rows"):
        fit.get_rating_tables(cluster.client.evaluate(fit, where="age > 30"))


def test_curve_names_the_factors_of_its_column_that_it_omits(policies):
    cards = list_cards(Fit(fit_locally(policies, "claims ~ age + cut(age, [0, 25, inf])")))
    assert "without cut(age, [0, 25, inf])" in cards["age"].note


def test_indicator_is_held_at_a_value_that_rows_have(policies):
    frame = policies.assign(is_urban=policies.density > 200)
    cards = list_cards(Fit(fit_locally(frame, "claims ~ age * is_urban")))
    assert cards["age"].note.endswith("at is_urban = 1")
    assert [series.name for series in cards["age × is_urban"].line_chart.series] == ["0", "1"]


def test_comparison_of_nested_fits_states_the_deviance_test(deployment):
    cluster, fit = deployment
    smaller = cluster.client.fit("policies", "claims ~ area", exposure="exposure")
    expected = f"second fit lowers the deviance by {smaller.deviance - fit.deviance:,.2f}"
    assert expected in smaller.render_comparison(fit)


def test_curve_of_a_smooth_term_starts_at_a_minimum_with_many_digits():
    generator = np.random.default_rng(0)
    values = np.r_[5.123456789e-5, 1, generator.uniform(0.01, 1, 1000)]
    rows = pd.DataFrame({"x": values, "y": generator.poisson(np.exp(np.sin(5 * values)))})
    design = FittedModel(fewround.fit(rows, "y ~ s(x)").result).design
    assert find_column_range(design, "x").minimum == pytest.approx(values[0], abs=1e-6)
