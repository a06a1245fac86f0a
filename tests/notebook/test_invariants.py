"""Invariants of models that are drawn from the table of supported combinations."""

import itertools
import os
import re

import numpy as np
import pandas as pd
import pytest
from msgspec import structs

import fewround
from fewround import RefusalError
from fewround.model.formula.combinations import SANDWICHES, Feature, find_conflict
from fewround.model.formula.parser import parse_model
from fewround.protocol.specification import ModelSpecification
from tests.support.combinations import create_rows
from tests.support.drawn_models import (
    COMMAND_FEATURES,
    FEATURE_OPTIONS,
    are_compatible,
    assert_same_fit,
    create_model,
    parametrize_models,
)
from tests.support.relativities import check_relativities

SEED = int(os.environ.get("FEWROUND_TEST_SEED", "0"))
ROWS = create_rows(2000, SEED)
PAIRS = [x | y for x, y in itertools.combinations(FEATURE_OPTIONS, 2) if are_compatible(x | y)]


def fit_model(model, rows=ROWS, **options):
    return fewround.fit(rows, model.formula, **model.options | options)


def create_outlying_rows(**columns):
    """Return rows that would move every knot, centre, level and reference if they counted."""
    rows = create_rows(1500, SEED + 1)
    rows = rows.assign(age=rows.age + 200, density=rows.density * 1e3, power=3, code="00")
    return rows.assign(area=np.where(rows.policy % 9, "D", "0"), **columns)


def assert_same_predictions(actual, expected):
    rows = ROWS.query("age > 20")
    assert list(actual.predict(rows)) == pytest.approx(list(expected.predict(rows)), 0.01, 0.01)


def test_every_feature_and_model_option_is_drawn():
    assert set(FEATURE_OPTIONS) == set(~COMMAND_FEATURES)
    drawn = {name for options in FEATURE_OPTIONS.values() for name in options}
    options = {field.name for field in structs.fields(ModelSpecification)}
    # Each model draws the first two, and `mean_bounds` changes no fit.
    options -= {"graphs", "frozen_refits"}  # those of wide factors; see tests/programs/wide
    options -= {"tables", "models", "attachments"}  # see tests/programs/attachments
    assert options - drawn == {"formula", "link", "mean_bounds"}


@pytest.mark.parametrize("features", PAIRS, ids=lambda features: features.name)
def test_pair_is_refused_only_if_the_table_lists_it(features):
    model = create_model(features)
    if conflict := find_conflict(features):
        with pytest.raises(RefusalError, match=re.escape(conflict.message)):
            fit_model(model)
    else:
        options = {k: tuple(v) if isinstance(v, list) else v for k, v in model.options.items()}
        assert (
            features in parse_model(ModelSpecification(formula=model.formula, **options)).features
        )


@parametrize_models(seed=SEED)
def test_terms_are_tested_only_if_the_table_supports_it(model):
    fit = fit_model(model)
    if conflict := find_conflict(model.features | Feature.TERMS_COMMAND):
        with pytest.raises(RefusalError, match=re.escape(conflict.message)):
            fewround.terms(fit, ROWS)
    else:
        has_test = not model.features & SANDWICHES
        for options in ({}, {"add": "C(day)"}, {"interactions": True}):
            for test in fewround.terms(fit, ROWS, **options)["terms"]:
                is_testable = test["degrees_of_freedom"] > 0
                is_testable &= bool(options) or not test["term"].startswith("fused")
                assert (test["p_value"] is not None) == (has_test and is_testable), test


@pytest.mark.parametrize("term", ["increasing(C(power))", "C(code, credibility=auto)", "s(age)"])
def test_added_term_with_a_penalty_is_refused(term):
    with pytest.raises(RefusalError, match="an added term has no penalty or constraint"):
        fewround.terms(fewround.fit(ROWS, "claims ~ area"), ROWS, [term])


@parametrize_models(seed=SEED + 1)
def test_start_does_not_matter(model):
    expected, other_rows = fit_model(model), create_rows(600, SEED + 2)
    other_rows["area"] = other_rows.area.map(dict(zip("ABCD", "DBAC", strict=True)))
    for start in (expected, fit_model(model, other_rows.assign(age=107 - other_rows.age))):
        assert_same_fit(fit_model(model, start=start), expected)


@parametrize_models(seed=SEED + 2)
def test_row_order_does_not_matter(model):
    assert_same_fit(fit_model(model, ROWS.sort_values(["area", model.response])), fit_model(model))


@parametrize_models(Feature.WEIGHTS, SEED)
def test_zero_weight_equals_an_absent_row(model):
    expected = fit_model(model)
    fit = fit_model(model, pd.concat([create_outlying_rows(weight=0.0), ROWS]))
    assert_same_fit(fit, expected)
    assert_same_predictions(fit, expected)
    if expected.result.holdout:
        for name in ("actual", "expected", "deviance", "exposure", "gini"):
            figures = [getattr(item.result.holdout, name) or 0 for item in (fit, expected)]
            assert figures[0] == pytest.approx(figures[1], rel=3e-3, abs=3e-3), name


@parametrize_models(Feature.WHERE, SEED)
def test_unselected_row_equals_an_absent_row(model):
    fit = fit_model(model, pd.concat([ROWS, create_outlying_rows(age=-500)]))
    expected = fit_model(model, ROWS.query(model.options["where"]), where=None)
    assert_same_fit(fit, expected)
    assert_same_predictions(fit, expected)


@parametrize_models(Feature.HOLDOUT, SEED)
def test_holdout_responses_cannot_change_the_fit(model):
    is_held_out = ROWS.eval(model.options["holdout"])
    responses = ROWS[model.response].mask(is_held_out, ROWS[model.response].max())
    fit, expected = fit_model(model, ROWS.assign(**{model.response: responses})), fit_model(model)
    assert fit.result.holdout.actual > expected.result.holdout.actual
    assert_same_fit(fit, expected)
    assert_same_fit(fit, fit_model(model, ROWS[~is_held_out], holdout=None))


@parametrize_models(seed=SEED + 3)
def test_actual_and_expected_equal_the_sums_over_the_selected_rows(model):
    fit, where = fit_model(model), "age > 20 and policy % 3 == 1"
    evaluation, rows = fewround.evaluate(fit, ROWS, where=where, by="fuel"), ROWS.query(where)
    weights = rows.get(model.options.get("weights"), pd.Series(1.0, rows.index))
    totals = {"actual": weights * rows[model.response], "expected": weights * fit.predict(rows)}
    groups = next(table for table in evaluation["tables"] if table["name"] == "fuel")["groups"]
    for name, values in totals.items():
        assert evaluation[name] == pytest.approx(values.sum()), name
        assert [group[name] for group in groups] == pytest.approx(
            list(values.groupby(rows.fuel).sum())
        )
        assert sum(group[name] for group in evaluation["lift"]) == pytest.approx(values.sum())


@parametrize_models(seed=SEED + 4)
def test_base_times_relativities_equals_predict(model):
    check_relativities(fit_model(model), ROWS.query("age > 20"))
