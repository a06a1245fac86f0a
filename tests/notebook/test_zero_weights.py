"""A row with zero weight or exposure is an absent row, whatever its other values are."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from tests.support.combinations import refit_on_sources
from tests.support.rows import create_source


def create_observations(row_count=3000):
    generator = np.random.default_rng(0)
    age, exposure = generator.integers(18, 60, row_count), generator.uniform(0.5, 1, row_count)
    return pd.DataFrame(
        {
            "policy": np.arange(row_count) // 2,
            "year": generator.integers(2020, 2024, row_count),
            "age": age.astype(float),
            "value": generator.lognormal(size=row_count),
            "area": generator.choice(["b", "c", "d"], row_count),
            "exposure": exposure,
            "weight": generator.uniform(0.5, 2, row_count),
            "claims": generator.poisson(exposure * np.exp(-0.02 * age)).astype(float),
        }
    )


OBSERVATIONS = create_observations()


def add_zero_rows(column):
    """The added rows have extreme and invalid values, nulls, and labels that sort first."""
    rows = OBSERVATIONS.iloc[:2000].assign(age=1e6, value=-1.0, area="a", year=1999, claims=0.0)
    rows.loc[::7, ["policy", "age", "area", "claims"]] = None
    return pd.concat([rows.assign(**{column: 0.0}), OBSERVATIONS]).sample(frac=1, random_state=0)


@pytest.mark.parametrize("column", ["weight", "exposure"])
@pytest.mark.parametrize(
    ("predictors", "options"),
    [
        ("bs(age, df=5) + area", {}),
        ("cr(log(value), df=3, constraints='center') + poly(age, 2)", {"where": "year != 2021"}),
        ("age * value + C(area, fallback='b')", {"holdout": "year == 2023"}),
        ("age + area", {"alpha": 1e-3, "folds": 2, "fold_by": "year"}),
        ("age + C(area, credibility=10)", {}),
        ("age + area", {"cluster": "policy"}),
    ],
)
def test_fit_and_evaluation_equal_those_without_the_rows(column, predictors, options):
    options = {"exposure": "exposure", "weights": "weight", "tolerance": 1e-5, **options}
    frames = add_zero_rows(column), OBSERVATIONS
    actual, expected = (fewround.fit(x, f"claims ~ {predictors}", **options) for x in frames)
    pd.testing.assert_series_equal(actual.params, expected.params, atol=1e-5)
    pd.testing.assert_series_equal(actual.bse, expected.bse, rtol=1e-3)
    first, second = (fewround.evaluate(expected, frame, by="year") for frame in frames)
    assert first["gini"] == pytest.approx(second["gini"])
    for name, table in second.tables.items():
        pd.testing.assert_frame_equal(first.tables[name], table)
    actual, expected = actual.document, expected.document
    assert actual["row_count"] == expected["row_count"] + 2000
    for key in ("observation_count", "merged_levels"):
        assert actual[key] == expected[key]
    for key in ("holdout", "cross_validation"):
        if key in expected:
            assert actual[key]["deviance"] == pytest.approx(expected[key]["deviance"], rel=1e-5)
    ranges = [
        [item[key] for item in fit["design"]["variables"] for key in ("minimum", "maximum")]
        for fit in (actual, expected)
    ]
    if "*" not in predictors:  # the centres of a product come from a sample
        assert ranges[0] == pytest.approx(ranges[1])


@pytest.mark.parametrize("column", ["weight", "exposure"])
def test_refit_ignores_a_block_of_such_rows_and_its_new_levels(column):
    options = {"exposure": "exposure", "weights": "weight", "tolerance": 1e-5}
    fit = fewround.fit(OBSERVATIONS, "claims ~ bs(age, df=4) + area", **options)
    rows = add_zero_rows(column)
    is_first = (rows[column] == 0) & (rows.index % 2 == 0)
    sources = [create_source(rows[is_first]), create_source(rows[~is_first])]
    refit = refit_on_sources(refit_on_sources(fit, sources), sources)  # from stored sums
    pd.testing.assert_series_equal(refit.params, fit.params, atol=1e-5)
    assert (refit.result.row_count, refit.result.observation_count) == (5000, 3000)


def test_mean_cost_needs_no_filter():
    frame = OBSERVATIONS.assign(amount=OBSERVATIONS.claims * OBSERVATIONS.value)
    formula, options = "I(amount / claims) ~ area", {"family": "gamma", "weights": "claims"}
    expected = fewround.fit(frame, formula, where="claims > 0", **options)
    actual = fewround.fit(frame, formula, **options)
    pd.testing.assert_frame_equal(actual.conf_int(), expected.conf_int())


def test_rows_with_zero_weight_or_exposure_are_scored_and_described():
    fit = fewround.fit(OBSERVATIONS, "claims ~ age", exposure="exposure", weights="weight")
    rows = OBSERVATIONS.iloc[:3].assign(exposure=[1, 0, 1], weight=[1, 1, 0], age=30, claims=0)
    mean = np.exp(fit.params @ [1, 30])
    assert fit.predict(rows).tolist() == pytest.approx([mean, 0, mean])
    assert fewround.describe(rows, exposure="exposure", weights="weight")["row_count"] == 3


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"exposure": 0.0, "claims": 1.0}, "a claim has no exposure"),
        ({"weight": np.nan}, "'weight' has nulls"),
        ({"weight": -1.0}, "weight is negative"),
    ],
)
def test_invalid_multipliers_are_refused(values, message):
    frame = pd.concat([add_zero_rows("exposure"), OBSERVATIONS.iloc[:1].assign(**values)])
    with pytest.raises(RefusalError, match=message):
        fewround.fit(frame, "claims ~ age", exposure="exposure", weights="weight")
