"""`predict()` in a model, and the rating tables of a product, against pandas and statsmodels."""

import gc
import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
import statsmodels.formula.api as smf

import fewround
from fewround import Fit
from fewround.errors import RefusalError
from tests.support.wide_models import create_territory, list_grid_pairs
from tests.support.zoned_policies import (
    ZONE_TERMS,
    ZONED_FORMULA,
    assert_same_estimates,
    create_policies,
    create_zones,
)

ZONES = create_zones()
POLICIES = create_policies(ZONES)
POISSON = sm.families.Poisson()


@pytest.fixture(scope="module")
def fits():
    options = {"exposure": "years", "terms": ZONE_TERMS, "tables": {"zones": ZONES}}
    claims = {"family": "gamma", "where": "claims > 0"}
    return {
        "frequency": fewround.fit(POLICIES, ZONED_FORMULA, **options),
        "severity": fewround.fit(
            POLICIES, "I(amount / claims) ~ cover + bs(age, df=4)", weights="claims", **claims
        ),
        "total": fewround.fit(POLICIES, "amount ~ cover", exposure="claims", **claims),
    }


def test_tariff_is_fitted_to_the_technical_price_with_fixed_relativities(fits):
    formula = "I(predict(frequency) * predict(severity)) ~ age"
    formula += " + offset(log(lookup(cover, {'basic': 1, 'full': 1.5})))"
    tariff = fewround.fit(POLICIES, formula, exposure="years", dispersion="pearson", models=fits)
    rows = POLICIES.assign(
        price=fits["frequency"].predict(POLICIES) * fits["severity"].predict(POLICIES)
    )
    options = {"exposure": rows.years, "offset": np.log(np.where(rows.cover == "full", 1.5, 1))}
    assert_same_estimates(
        tariff, smf.glm("price ~ age", rows, family=POISSON, **options).fit(scale="X2")
    )
    assert f"model frequency: job {fits['frequency'].job_id}" in tariff.summary()
    assert len(tariff.predict(POLICIES[["age", "cover", "years"]])) == len(POLICIES)


@pytest.mark.parametrize(
    "options",
    [
        {"offset": "log(predict(frequency))"},
        {"offset": "log(predict('frequency', exposure=1))", "exposure": "years"},
    ],
)
def test_prediction_is_an_offset(fits, options):
    fit = fewround.fit(POLICIES, "claims ~ cover", models=fits, **options)
    offset = np.log(fits["frequency"].predict(POLICIES))
    pooled = smf.glm("claims ~ cover", POLICIES, family=POISSON, offset=offset).fit()
    assert_same_estimates(fit, pooled)
    np.testing.assert_allclose(fit.predict(POLICIES), pooled.mu, rtol=1e-3)


@pytest.mark.parametrize(
    "offset",
    [
        "log(predict(frequency) / predict(flat))",
        "log(predict(frequency)) - log(predict(flat))",
        "log(clip(predict(frequency) / predict(flat), 0.01, 100))",
        "log(predict(frequency) / years)",
    ],
)
def test_offset_in_which_the_exposure_cancels_is_accepted(fits, offset):
    models = fits | {"flat": fewround.fit(POLICIES, "claims ~ 1", exposure="years")}
    fit = fewround.fit(POLICIES, "claims ~ cover", models=models, offset=offset, exposure="years")
    log_means = np.log(fits["frequency"].predict(POLICIES))
    pooled = smf.glm("claims ~ cover", POLICIES, family=POISSON, offset=log_means).fit()
    np.testing.assert_allclose(fit.predict(POLICIES), pooled.mu, rtol=1e-3)


def test_prediction_is_a_number_a_band_and_a_condition(fits):
    formula = "claims ~ cut(predict(severity), [0, 800, inf]) + log(predict(frequency))"
    fit = fewround.fit(POLICIES, formula, where="predict(frequency) > 0.1", models=fits)
    rows = POLICIES.assign(**{name: fits[name].predict(POLICIES) for name in fits})
    rows = rows.query("frequency > 0.1")
    pooled = smf.glm("claims ~ I(severity > 800) + np.log(frequency)", rows, family=POISSON).fit()
    assert_same_estimates(fit, pooled)
    assert "log(predict(frequency))" in fit.render_report(fewround.evaluate(fit, POLICIES))
    assert fit.get_rating_tables(per_value=True).variable.count() == 1


def test_nested_models_and_their_tables_are_kept_in_the_result(tmp_path):
    zones = create_zones(seed=3)
    options = {"exposure": "years", "terms": ZONE_TERMS, "tables": {"zones": zones}}
    fit = fewround.fit(POLICIES, ZONED_FORMULA, **options)
    for formula in ("claims ~ cover", "claims ~ I(age > 50)"):
        fit.save(tmp_path / "inner.json")
        del fit
        gc.collect()
        models = {"inner": tmp_path / "inner.json"}
        fit = fewround.fit(POLICIES, formula, offset="log(predict(inner))", models=models)
    expected = Fit.load(tmp_path / "inner.json").predict(POLICIES)
    expected *= np.exp(fit.params.iloc[0] + fit.params.iloc[1] * (POLICIES.age > 50))
    fit.save(tmp_path / "outer.json")
    del fit
    gc.collect()
    loaded = Fit.load(tmp_path / "outer.json")
    np.testing.assert_allclose(loaded.predict(POLICIES), expected, rtol=1e-12)
    assert len(loaded.result.model.attachments) == 3 and loaded.verify() == []


@pytest.mark.parametrize(
    ("formula", "options"),
    [
        ("claims ~ C(cover, fallback='basic') * poly(age, 2)", {"where": "cover != 'new'"}),
        ("claims ~ C(postcode, credibility=5) + s(age)", {"where": "postcode < '01000'"}),
        ("claims ~ C(year)", {"where": "year < 2026"}),
        ("I(claims > 0) ~ age", {"family": "binomial", "link": "probit"}),
        ("amount ~ 1", {"family": "gaussian"}),
    ],
)
def test_value_is_that_of_predict(formula, options):
    rows = POLICIES.assign(
        year=2022 + POLICIES.id % 5, cover=POLICIES.cover.mask(POLICIES.age < 22, "new")
    )
    options = {
        key: x.replace("postcode <", "code_points(postcode) <") for key, x in options.items()
    }
    inner = fewround.fit(rows, formula, **options)
    outer = fewround.fit(
        rows, "years ~ 1", family="gaussian", offset="predict(m)", models={"m": inner}
    )
    np.testing.assert_allclose(
        outer.predict(rows) - outer.params.iloc[0], inner.predict(rows), rtol=1e-9
    )


def create_timed_policies():
    hours = pd.to_timedelta(np.arange(len(POLICIES)) % 2000, "h")
    starts = pd.Timestamp("2030-01-01", tz="Europe/Berlin") + hours
    return POLICIES.assign(start=starts, tonnes=POLICIES.id % 300 / 100)


def test_component_reads_a_time_in_its_zone():
    rows = create_timed_policies()
    inner = fewround.fit(rows, "claims ~ C(month(start))")
    outer = fewround.fit(rows, "claims ~ offset(log(predict(m)))", models={"m": inner})
    np.testing.assert_allclose(outer.predict(rows), inner.predict(rows), rtol=1e-3)


@pytest.mark.parametrize(
    ("term", "inner_type", "outer_type"),
    [
        ("C(tonnes)", {"tonnes": "number,scale=0"}, {"tonnes": "number,scale=1"}),
        ("C(month(start))", {"start": "timestamp"}, {"start": "timestamp:Asia/Tokyo"}),
    ],
)
def test_column_of_a_component_is_not_converted_twice(term, inner_type, outer_type):
    rows, formula = create_timed_policies(), "claims ~ offset(log(predict(m)))"
    models = {"m": fewround.fit(rows, f"claims ~ {term}", column_types=inner_type)}
    with pytest.raises(RefusalError, match="converted twice"):
        fewround.fit(rows, formula, models=models, column_types=outer_type)
    outer = fewround.fit(rows, formula, models=models, column_types=inner_type)
    np.testing.assert_allclose(outer.predict(rows), models["m"].predict(rows), rtol=1e-3)


def test_wide_fit_with_a_graph_is_a_component_and_a_frequency():
    rows = create_territory(30_000, 46, 10, rate=1.0)
    formula = "claims ~ C(postcode, credibility=50) + mrf(postcode, graph=grid, strength=50)"
    inner = fewround.fit(rows, formula, exposure="exposure", graphs={"grid": list_grid_pairs(46)})
    outer = fewround.fit(rows, "claims ~ age + offset(log(predict(m)))", models={"m": inner})
    offset = np.log(inner.predict(rows))
    assert_same_estimates(outer, smf.glm("claims ~ age", rows, family=POISSON, offset=offset).fit())
    assert len(outer.result.model.attachments) == 1
    severity = fewround.fit(rows, "I(age / 1) ~ fuel", family="gamma")
    frequency = fewround.fit(rows, "claims ~ age", exposure="exposure")
    formula = formula.replace("claims", "I(claims / 1)")
    wide_severity = fewround.fit(rows, formula, graphs={"grid": list_grid_pairs(46)})
    for first, second in ((inner, severity), (frequency, wide_severity)):
        assert first.get_rating_tables(severity=second).table.value_counts().iloc[0] == 46**2


@pytest.mark.parametrize("release", ["1", "2", "3", "4"])
def test_fit_of_an_earlier_release_is_a_component(release):
    directory = Path(__file__).parents[2] / "fixtures" / f"format-{release}"
    inner = Fit.load(directory / "results" / "gamma.json")
    rows = pd.concat(map(pd.read_parquet, sorted(directory.glob("data/*/claims/**/*.parquet"))))
    outer = fewround.fit(
        rows, "exposure ~ 1", family="gaussian", offset="predict(m)", models={"m": inner}
    )
    np.testing.assert_allclose(
        outer.predict(rows) - outer.params.iloc[0], inner.predict(rows), rtol=1e-9
    )


@pytest.mark.parametrize(
    ("formula", "options", "message"),
    [
        ("claims ~ offset(log(predict(frequency)))", {"exposure": "years"}, "a second time"),
        (
            "claims ~ offset(log(predict(frequency) ** 2 / predict(frequency)))",
            {"exposure": "years"},
            "a second time",
        ),
        ("I(predict(frequency) * predict(total)) ~ 1", {}, r"write predict\(total, exposure=1\)"),
        ("claims ~ predict(frequence)", {}, "no model 'frequence'. Did you mean 'frequency'"),
        ("claims ~ predict(frequency, exposure=years)", {}, "exposure can only be 1"),
        ("claims ~ predict(1 + age)", {}, r"a name under \[models\]"),
    ],
)
def test_unintended_combination_is_refused(fits, formula, options, message):
    with pytest.raises(RefusalError, match=message):
        fewround.fit(POLICIES, formula, models=fits, **options)


def test_row_that_a_component_cannot_score_is_refused_by_name(fits):
    rows = POLICIES.assign(cover=POLICIES.cover.mask(POLICIES.age == 40, "gold"))
    with pytest.raises(RefusalError, match=r"model severity has no prediction.* no level 'gold'"):
        fewround.fit(rows, "claims ~ log(predict(severity))", models=fits)
    with pytest.raises(RefusalError, match="'cover'"):
        fewround.fit(rows.drop(columns="cover"), "claims ~ log(predict(severity))", models=fits)


@pytest.mark.parametrize("source", [{"model": 1}, "0123456789abcdef"])
def test_source_that_is_no_fit_is_refused(source):
    with pytest.raises(RefusalError, match="The model 'm' is"):
        fewround.fit(POLICIES, "claims ~ predict(m)", models={"m": source})


def test_result_document_is_a_source(fits):
    models = [{"m": fits["frequency"]}, {"m": json.loads(json.dumps(fits["frequency"].document))}]
    first, second = (fewround.fit(POLICIES, "claims ~ predict(m)", models=x) for x in models)
    assert first.result.model == second.result.model


def price_from_tables(rows, policies):
    """Multiply each policy's relativities. Interpolation is exact at integer ages."""
    joined, price = policies.merge(ZONES, how="left", on="postcode"), 1.0
    for name, table in rows.groupby("table"):
        if name == "Intercept":
            price *= table.relativity.item()
        elif name == "age":
            price *= np.exp(np.interp(joined.age, table.level_1.astype(float), table.estimate))
        else:
            price *= joined[table.factor_1.iloc[0]].map(table.set_index("level_1").relativity)
    return price * joined.years


@pytest.mark.parametrize("name", ["severity", "total"])
def test_tables_of_a_frequency_and_a_severity_give_their_product(fits, name):
    rows = fits["frequency"].get_rating_tables(severity=fits[name])
    assert set(rows.table) == {"Intercept", "zone", "age", "cover", "offset(postcode)"}
    expected = fits["frequency"].predict(POLICIES) * fits[name].predict(POLICIES.assign(claims=1))
    np.testing.assert_allclose(price_from_tables(rows, POLICIES), expected, rtol=1e-3)


def test_common_factor_has_one_table_with_the_errors_of_both_fits():
    frequency = fewround.fit(POLICIES, "claims ~ cover", exposure="years")
    formula = "amount ~ C(cover, Treatment('full'))"
    severity = fewround.fit(POLICIES, formula, family="gamma", exposure="claims")
    rows = frequency.get_rating_tables(severity=severity).set_index("level_1")
    assert list(rows.table) == ["Intercept", "cover", "cover"]
    assert rows.estimate["full"] == pytest.approx(
        frequency.params.iloc[1] - severity.params.iloc[1]
    )
    error = np.hypot(frequency.bse.iloc[1], severity.bse.iloc[1])
    assert rows.standard_error["full"] == pytest.approx(error)
    with pytest.raises(RefusalError, match="Name the frequency model first"):
        severity.get_rating_tables(severity=frequency)
