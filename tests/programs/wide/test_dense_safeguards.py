"""A wide fit completes, or is refused with its cause, wherever its dense form is."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from tests.support.combinations import refit_on_sources, verify_on_frame, verify_refit
from tests.support.nested_models import (
    create_nested_model,
    draw_nested_rows,
    measure_drift,
    measure_error_ratio,
)
from tests.support.rows import create_source

NESTED = "C(postcode, credibility=auto, within=[district])"


def fit_both_forms(rows, terms, is_crossed=False):
    model = create_nested_model(rows, "claims", terms, is_crossed)
    return [fewround.fit(rows, formula) for formula in (model.wide_formula, model.dense_formula)]


def test_separating_number_is_named():
    rows = draw_nested_rows(0)
    rows["is_vintage"] = 1.0 * ((rows.claims == 0) & (rows.index < 100))
    with pytest.raises(RefusalError, match="is_vintage predicts the response exactly"):
        fewround.fit(rows, f"claims ~ is_vintage + {NESTED}")


def test_extremes_that_no_row_has_together_do_not_prevent_a_certificate():
    generator, count = np.random.default_rng(2), 20_000
    rows = pd.DataFrame({"postcode": generator.integers(60, size=count)})
    rows["fuel"] = generator.choice(6, count, p=[0.6, 0.2, 0.1, 0.05, 0.04, 0.01]).astype(str)
    rows["bonus"] = 50 + (generator.random(count) < 0.4) * generator.exponential(20, count).round()
    rates = 0.002 * rows.bonus * np.exp(generator.normal(0, 0.3, 60)[rows.postcode])
    rows = rows.assign(district=rows.postcode // 6, claims=generator.poisson(rates))
    assert measure_drift(*fit_both_forms(rows, "fuel * bs(bonus, df=4)")) < 0.05


@pytest.mark.parametrize("is_crossed", [False, True])
@pytest.mark.parametrize("scale", [10_000, 200_000])
def test_uncentred_slopes_of_a_parent_fit_with_many_claims(scale, is_crossed):
    rows, terms = draw_nested_rows(17), "year + C(district, credibility=auto):year"
    means = scale * fit_both_forms(rows, terms)[1].predict(rows)
    rows["claims"] = np.random.default_rng(0).poisson(means)
    wide, dense = fit_both_forms(rows, terms, is_crossed)
    assert measure_drift(wide, dense) < 0.05 and measure_error_ratio(wide, dense) < 0.01
    assert verify_on_frame(wide, rows) == []


def test_fallback_takes_a_new_label_of_another_parent():
    rows = draw_nested_rows(0)
    fit = fewround.fit(rows, "claims ~ C(postcode, credibility=9, fallback=0, within=[district])")
    sources = [create_source(rows), create_source(rows[:20].assign(postcode=60, district=9))]
    assert refit_on_sources(fit, sources).result.row_count == len(rows) + 20


@pytest.mark.parametrize("is_crossed", [False, True])
def test_fallback_of_several_parents_has_the_result_of_the_dense_form(is_crossed):
    rows, new_rows = draw_nested_rows(0), draw_nested_rows(1, 300)
    new_rows["postcode"] = 60 + new_rows.district
    model, sources = create_nested_model(rows, "claims", "age", is_crossed), [rows, new_rows]
    formulas = (
        formula.replace("C(postcode,", "C(postcode, fallback=0,")
        for formula in (model.wide_formula, model.dense_formula)
    )
    wide, dense = (
        refit_on_sources(fewround.fit(rows, formula), list(map(create_source, sources)))
        for formula in formulas
    )
    assert measure_drift(wide, dense) < 0.05
    assert verify_refit(wide, pd.concat(sources)) == []


def test_label_of_two_parents_is_named_although_it_takes_the_fallback():
    rows = draw_nested_rows(0)
    fit = fewround.fit(rows, "claims ~ C(postcode, credibility=9, fallback=0, within=[district])")
    with pytest.raises(RefusalError, match="The level 60 of"):
        refit_on_sources(fit, [create_source(rows), create_source(rows[:20].assign(postcode=60))])
