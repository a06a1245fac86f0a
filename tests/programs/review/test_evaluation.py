"""Evaluations against pandas and statsmodels on the pooled rows."""

import numpy as np
import pandas as pd
import pytest

from fewround import Fit, RefusalError
from fewround.programs.review.metric_groups import choose_edges
from fewround.programs.review.metrics import evaluate_fit
from tests.support.fits import (
    MODELS,
    create_policies,
    fit_family,
    fit_locally,
    fit_statsmodels,
    parse_fit,
    split_frame,
)
from tests.support.rows import create_partition_source, create_source, run_program

TERMS = "C(area) + fuel + age + log(density)"
TOTALS = ["row_count", "exposure", "actual", "expected"]


@pytest.fixture(scope="module")
def policies():
    return create_policies()


@pytest.fixture(scope="module")
def frequency(policies):
    return fit_family(policies, "poisson", TERMS)


def evaluate(fit, frame, where=None, by=()):
    return run_program(evaluate_fit(parse_fit(fit), where, by), split_frame(frame))


def compute_totals(frame, family, mean):
    response, settings = MODELS[family]
    weights = frame[settings["weights"]] if "weights" in settings else 1.0
    exposure = frame[settings["exposure"]] if "exposure" in settings else 1.0
    columns = [1, weights * exposure, weights * frame[response], weights * mean]
    return pd.DataFrame(dict(zip(TOTALS, columns, strict=True)))


def compute_exact_gini(totals):
    rates = (totals.expected / totals.exposure).astype(np.float32)  # equal up to rounding is a tie
    ordered = totals.groupby(rates).sum()
    x, y = (np.r_[0, ordered[key].cumsum() / ordered[key].sum()] for key in ("exposure", "actual"))
    return 1 - 2 * np.trapezoid(y, x)


def get_table(evaluation, name):
    (table,) = [table for table in evaluation["tables"] if table["name"] == name]
    return pd.DataFrame(table["groups"]).set_index("label")


def assert_groups_match(table, totals, keys):
    expected = totals.groupby(np.asarray(keys, object), sort=False).sum()
    assert set(table.index) == set(expected.index)
    np.testing.assert_allclose(table[TOTALS], expected.reindex(table.index), rtol=1e-5, atol=1e-3)


def assign_bands(values, labels):
    labels = [label for label in labels if label != "(null)"]
    lower_edges = [float(label[1:].split(",")[0]) for label in labels]
    indices = np.searchsorted(lower_edges, values.fillna(0), side="right") - 1
    return np.where(values.isna(), "(null)", np.array(labels)[indices])


@pytest.mark.parametrize("family", MODELS)
def test_figures_match_statsmodels(policies, family):
    evaluation = evaluate(fit_family(policies, family, TERMS), policies)
    reference = fit_statsmodels(policies, family, TERMS)
    totals = compute_totals(policies, family, reference.fittedvalues)
    assert evaluation["deviance"] == pytest.approx(reference.deviance, rel=1e-8)
    assert [evaluation[key] for key in TOTALS] == pytest.approx(list(totals.sum()), rel=1e-5)
    assert_groups_match(get_table(evaluation, "C(area)"), totals, policies.area)
    for name in ("age", "density"):
        table = get_table(evaluation, name)
        assert_groups_match(table, totals, assign_bands(policies[name], table.index))
        assert 8 <= len(table) <= 12
        assert table.exposure.max() < 0.2 * table.exposure.sum()
    if family == "gaussian":
        assert evaluation["gini"] is None  # the response has negative values
    else:
        error = abs(evaluation["gini"] - compute_exact_gini(totals))
        assert error < 5e-5
        assert error <= evaluation["gini_error_bound"] < 2e-3


def test_columns_outside_the_model(policies, frequency):
    by = ["channel", "income", "power", "C(age)", "cut(age, [0, 40, inf])", "age > 30", "area"]
    evaluation = evaluate(frequency, policies, by=by)
    totals = compute_totals(policies, "poisson", Fit(frequency).predict(policies))
    income = get_table(evaluation, "income")
    expected_keys = {
        "channel": policies.channel.fillna("(null)"),
        "income": assign_bands(policies.income, income.index),
        "power": policies.power,
        "C(age)": policies.age,
        "cut(age, [0, 40, inf])": np.where(policies.age <= 40, "(0, 40]", "(40, inf]"),
        "age > 30": policies.age > 30,
    }
    for name, keys in expected_keys.items():
        assert_groups_match(get_table(evaluation, name), totals, keys)
    outside = {table["name"] for table in evaluation["tables"] if not table["is_in_model"]}
    assert outside == {"channel", "income", "power"}
    assert "area" not in [table["name"] for table in evaluation["tables"]]  # C(area) is the same


def test_unknown_level_counts_as_the_fallback_and_by_shows_it(policies):
    frame = policies.rename(columns={"density": "people per km"})
    fit = fit_locally(frame, "claims ~ C(area, fallback='B') + log(`people per km`)")
    frame = frame.assign(area=frame.area.replace("D", "Z"))
    evaluation = evaluate(fit, frame, by=["area", "people per km"])
    counts = frame.area.value_counts()
    assert get_table(evaluation, "C(area, fallback='B')").row_count["B"] == counts.B + counts.Z
    assert get_table(evaluation, "area").row_count["Z"] == counts.Z
    assert len(evaluation["tables"]) == 3


def test_lift_groups_are_deciles_of_exposure(policies, frequency):
    lift = pd.DataFrame(evaluate(frequency, policies)["lift"])
    totals = compute_totals(policies, "poisson", Fit(frequency).predict(policies))
    ordered = totals.iloc[np.argsort(totals.expected / totals.exposure)]
    assert_groups_match(lift.set_index("label"), ordered, np.repeat(lift.label, lift.row_count))
    np.testing.assert_allclose(lift.exposure / lift.exposure.sum(), 0.1, atol=0.003)


def test_where_defaults_to_the_filter_of_the_fit_and_replaces_it(policies):
    fit = fit_locally(policies, f"claims ~ {TERMS}", exposure="exposure", where="policy % 5 > 0")
    training, holdout = evaluate(fit, policies), evaluate(fit, policies, "policy % 5 == 0")
    assert training["deviance"] == pytest.approx(fit["deviance"], rel=1e-6)
    assert (holdout["row_count"], holdout["manifest"]["excluded_row_count"]) == (2400, 9600)
    assert holdout["expected"] == pytest.approx(Fit(fit).predict(policies[::5]).sum())
    everything = evaluate(fit, policies, "True")
    assert everything["deviance"] == pytest.approx(training["deviance"] + holdout["deviance"])


@pytest.mark.parametrize("terms", ["1", "C(area)", "C(area) * fuel"])
def test_equal_predictions_are_ties(policies, terms):
    fit = fit_family(policies, "poisson", terms)
    ordered = policies.sort_values("claims", ignore_index=True)
    totals = compute_totals(ordered, "poisson", Fit(fit).predict(ordered))
    assert evaluate(fit, ordered)["gini"] == pytest.approx(compute_exact_gini(totals), abs=1e-12)


def test_result_does_not_depend_on_the_blocks(policies, frequency):
    whole = run_program(
        evaluate_fit(parse_fit(frequency), None, ["income"]), [create_source(policies)]
    )
    split = evaluate(frequency, policies.sort_values("density"), by=["income"])
    assert split["gini"] == pytest.approx(whole["gini"], abs=1e-9)
    for name in ("income", "density", "age"):
        pd.testing.assert_frame_equal(get_table(whole, name), get_table(split, name))


def test_condition_on_text_directories_that_look_like_integers(policies, frequency):
    months = {"09": policies[:1000], "10": policies[1000:]}
    sources = [create_partition_source(rows, "month", text) for text, rows in months.items()]
    result = run_program(evaluate_fit(parse_fit(frequency), "month == '10'", ()), sources)
    expected = run_program(evaluate_fit(parse_fit(frequency), None, ()), sources[1:])
    assert result["tables"] == expected["tables"]


def test_zero_exposure_and_extreme_values(frequency):
    frame = create_policies(40_000, seed=1).assign(constant=2.5, empty=np.nan)
    frame.loc[:99, ["exposure", "claims"]] = 0
    frame.loc[100:102, "income"] = [np.inf, -np.inf, 1e9]
    program = evaluate_fit(parse_fit(frequency), None, ["income", "constant", "empty"])
    evaluation = run_program(program, [create_source(frame)])
    assert evaluation["row_count"] == 40_000
    frame = frame[100:]
    totals = compute_totals(frame, "poisson", Fit(frequency).predict(frame))
    income = get_table(evaluation, "income")
    assert_groups_match(income, totals, assign_bands(frame.income, income.index))
    assert len(income) > 6
    assert list(get_table(evaluation, "constant").row_count) == [39_900]
    assert list(get_table(evaluation, "empty").index) == ["(null)"]


@pytest.mark.parametrize(
    ("changes", "by", "code", "text"),
    [
        ({}, ["chanel"], "invalid_model", "Did you mean 'channel'"),
        ({}, ["age"] * 101, "limit_exceeded", "limit is 100"),
        ({"area": "Z"}, [], "invalid_value", "'Z'"),
        ({"age": np.nan}, [], "null_value", "age"),
    ],
)
def test_refusals(policies, frequency, changes, by, code, text):
    with pytest.raises(RefusalError, match=text) as raised:
        evaluate(frequency, policies.assign(**changes), by=by)
    assert raised.value.reason.code == code


def test_edges_are_sorted_and_within_the_range():
    generator = np.random.default_rng(0)
    magnitudes = 10.0 ** generator.uniform(-12, 18, (500, 2)) * generator.choice([-1, 1], (500, 2))
    for minimum, maximum in [*np.sort(magnitudes), (-1e308, 1e308), (1e18, 1e18 + 256), (0, 0)]:
        edges = choose_edges(float(minimum), float(maximum), is_integer=False)
        assert list(edges) == sorted(edges)
        assert minimum <= edges[0] <= edges[-1] <= maximum


def test_boolean_column_of_the_model_is_tabulated(policies):
    frame = policies.assign(**{"is young": policies.age < 30})
    evaluation = evaluate(fit_family(frame, "poisson", "`is young`"), frame)
    (table,) = evaluation["tables"]
    assert table["is_in_model"]
    assert [group["ratio"] for group in table["groups"]] == pytest.approx([1, 1], rel=1e-4)


def test_grouping_with_too_many_levels_is_refused(policies, frequency):
    rows = pd.concat([policies] * 9).assign(policy=np.arange(9 * len(policies)))
    with pytest.raises(RefusalError, match="more than 100,000 levels") as raised:
        evaluate(frequency, rows, by=["C(policy)"])
    assert raised.value.reason.code == "limit_exceeded"
