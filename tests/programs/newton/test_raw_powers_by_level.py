"""Raw powers of a year by level fit without main effects, as the same model with them does."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.results.comparison import compare_fits
from fewround.results.rating_tables import list_rating_tables
from tests.support.cluster import run_cluster

POWERS = "poly(year, 2, raw=True)"
FORMULA, EQUIVALENT = f"y ~ z + C(a):{POWERS}", f"y ~ z + {POWERS} + C(a):{POWERS}"


def create_rows(seed=0, row_count=6000):
    generator = np.random.default_rng(seed)
    levels, years = generator.integers(3, size=row_count), generator.integers(2015, 2025, row_count)
    rows = pd.DataFrame({"a": levels, "year": years, "z": generator.random(row_count)})
    effects = rows.z + levels * years * (years - 2020) / 1e5 + (years - 2018) ** 2 / 100
    return rows.assign(y=generator.poisson(np.exp(effects)))


ROWS = create_rows()


@pytest.fixture(scope="module")
def fit():
    return fewround.fit(ROWS, FORMULA)


def test_coefficients_and_errors_are_those_of_the_equivalent_model(fit):
    expected = fewround.fit(ROWS, EQUIVALENT)
    contrasts = pd.DataFrame(0.0, fit.params.index, expected.params.index)
    for name in ("Intercept", "z"):
        contrasts.loc[name, name] = 1
    for level, index in np.ndindex(3, 2):
        names = [f"{POWERS}[{index}]", *[f"C(a)[T.{level}]:{POWERS}[{index}]"] * (level > 0)]
        contrasts.loc[f"C(a)[{level}]:{POWERS}[{index}]", names] = 1
    errors = np.linalg.norm(contrasts @ np.array(expected.result.covariance_root), axis=1)
    assert list(fit.bse) == pytest.approx(errors, rel=0.01)
    assert np.abs((fit.params - contrasts @ expected.params) / errors).max() < 0.02
    assert list(fit.predict(ROWS)) == pytest.approx(list(expected.predict(ROWS)), rel=1e-3)
    assert fit.verify() == []


def test_tables_have_the_coefficient_of_each_level(fit):
    tables = list_rating_tables(fit.result)
    for index, table in enumerate(tables[-2:]):
        expected = [fit.params[f"C(a)[{level}]:{POWERS}[{index}]"] for level in range(3)]
        unit = float(table.variable_name.partition(" / ")[2] or 1)
        assert [cell.effect.estimate / unit for cell in table.cells] == pytest.approx(expected)


def test_reviews_agree_with_the_equivalent_model(fit):
    evaluation = fewround.evaluate(fit, ROWS)
    assert evaluation["expected"] == pytest.approx(fit.predict(ROWS).sum())
    assert "C(a)" in fit.render_report(evaluation)
    tests = {item["term"]: item for item in fewround.terms(fit, ROWS)["terms"]}
    expected = fewround.fit(ROWS, "y ~ z").result.deviance - fit.result.deviance
    assert tests[f"C(a):{POWERS}"]["deviance_change"] == pytest.approx(expected, rel=1e-3)
    other = fewround.fit(create_rows(1), FORMULA)
    changes = {item.name: item for item in compare_fits(fit.result, other.result).coefficients}
    differences = [changes[name].difference for name in fit.params.index]
    assert differences == pytest.approx(list(other.params - fit.params), rel=1e-6)


def test_refits_and_their_recomputation_give_the_pooled_fit(tmp_path):
    (directory := tmp_path / "data/w0/claims").mkdir(parents=True)
    frames = [ROWS, create_rows(1, 200), create_rows(2, 200)]
    ROWS.to_parquet(directory / "0.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
        for index in (1, 2):
            frames[index].to_parquet(directory / f"{index}.parquet")
            cluster.client.commit_dataset("claims")
            previous, fit = fit, cluster.client.refit(fit)
            rows = pd.concat(frames[: index + 1])
            expected = fewround.fit(rows, FORMULA)
            assert np.abs((fit.params - expected.params) / expected.bse).max() < 0.02
            rate_change = fit.predict(rows).sum() / previous.predict(rows).sum() - 1
            assert fit.result.changes.rate_change == pytest.approx(rate_change, abs=1e-4)
            for shift in fit.result.changes.shifts:
                assert shift.previous == pytest.approx(previous.params[shift.name], rel=1e-5)
        assert fit.verify(cluster.client.recompute(fit)) == []
