"""Refits that keep the wide effects of the last full fit."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import Fit, RefusalError
from fewround.programs.jobs import create_program
from fewround.protocol.api import RefitSubmission
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.combinations import verify_on_frame
from tests.support.fits import complete_document
from tests.support.rows import create_source, run_program
from tests.support.wide_models import (
    FAMILIES,
    POSTCODE,
    VEHICLE,
    check_against_pooled_fit,
    create_territory,
    list_grid_pairs,
)

ROWS = create_territory(120_000, 46, 300, rate=1.0, skew=0.2)
NIGHTS = [create_territory(600, 46, 300, rate=1.0, skew=0.2, seed=seed) for seed in (1, 2, 3)]
NESTED = "C(postcode, credibility=auto, within=[district]) + mrf(postcode, graph=grid)"


def refit(fit, sources, exchanges=None):
    saved = extract_saved_fit(fit.result)
    program = create_program(RefitSubmission(dataset="frame", fit=saved), {"fit": saved}, None)
    return Fit(complete_document(run_program(program, sources, exchanges)))


def check_frozen_refit(frozen, full, rows, dense_formula, options):
    """Compare with the ordinary fit that has the wide effects of `full` as a column."""
    count = frozen.result.dense_coefficient_count
    assert frozen.result.coefficients[count:] == full.result.coefficients[count:]
    dense = fewround.fit(rows, dense_formula, **options)
    for entry, own in zip(dense.result.coefficients, full.result.coefficients, strict=False):
        entry.estimate = own.estimate
    dense._verified_result = dense.result
    rows = rows.assign(effects=np.log(full.predict(rows) / dense.predict(rows)))
    expected = fewround.fit(rows, f"{dense_formula} + offset(effects)", **options)
    assert (np.abs(frozen.params[:count] - expected.params) / expected.bse).max() < 0.02
    assert list(frozen.bse[:count]) == pytest.approx(list(expected.bse), rel=0.01)
    assert list(frozen.predict(rows)) == pytest.approx(list(expected.predict(rows)), rel=1e-3)
    assert frozen.deviance == pytest.approx(expected.deviance, rel=1e-5)


def test_frozen_refits_use_stored_sums_until_the_next_full_one():
    nights = [NIGHTS[0].replace({"vehicle": {NIGHTS[0].vehicle[0]: 999}}), *NIGHTS[1:]]
    options = {"exposure": "exposure", "offset": "age / 1000"}
    formula, graphs = f"claims ~ fuel + {NESTED} + age + {VEHICLE}", {"grid": list_grid_pairs(46)}
    fit = full = fewround.fit(ROWS, formula, **options, graphs=graphs, frozen_refits=2)
    sources = [create_source(ROWS)]
    for count, night in enumerate(nights[:2], 1):
        sources.append(create_source(night))
        fit = refit(fit, sources, exchanges := [])
        assert (fit.result.wide.frozen.job_id, fit.result.wide.frozen.refit_count) == (
            full.job_id,
            count,
        )
        assert f"are frozen at those of job {full.job_id}, in refit {count} of 2" in fit.summary()
        assert fit.result.penalty.credibility == full.result.penalty.credibility
        check_frozen_refit(
            fit, full, pd.concat([ROWS, *nights[:count]]), "claims ~ fuel + age", options
        )
    assert [item.details.read_row_count for item in exchanges if item.name == "round"] == [600]
    assert abs(fit.result.changes.rate_change) < 0.002
    fit = refit(fit, [*sources, create_source(nights[2])])
    assert fit.result.wide.frozen is None
    assert f"{VEHICLE}[999]" in fit.params
    assert refit(fit, sources).result.wide.frozen.refit_count == 1


def test_full_refit_after_frozen_ones_is_the_pooled_fit():
    fit = fewround.fit(ROWS, f"claims ~ age + {POSTCODE}", exposure="exposure", frozen_refits=1)
    sources = [create_source(rows) for rows in (ROWS, *NIGHTS)]
    fit = refit(refit(fit, sources[:2]), sources)
    check_against_pooled_fit(fit, pd.concat([ROWS, *NIGHTS]))


@pytest.mark.parametrize(
    ("family", "dense", "wide"),
    [
        ("gamma", "age", "postcode"),
        ("tweedie", "C(fuel, credibility=9)", "C(number, credibility=auto, missing='none')"),
    ],
)
def test_frozen_refit_of_another_family_is_verified(family, dense, wide):
    rows, (response, options) = pd.concat([ROWS, NIGHTS[0]], ignore_index=True), FAMILIES[family]
    rows["number"] = rows.postcode.str[1:].astype("Int64").mask(rows.policy % 100 == 0)
    full = fewround.fit(rows[:-600], f"{response} ~ {dense} + {wide}", **options, frozen_refits=3)
    frozen = refit(full, [create_source(rows)])
    check_frozen_refit(frozen, full, rows, f"{response} ~ {dense}", options)
    problems = verify_on_frame(frozen, rows)
    assert not [text for text in problems if "pooled" in text or "basis" in text]


def test_new_label_of_an_unshrunk_frozen_factor_is_refused():
    fit = fewround.fit(ROWS, "cost ~ postcode", family="gamma", frozen_refits=1)
    with pytest.raises(RefusalError, match=r"new label of postcode.*--new-fit"):
        refit(fit, [create_source(ROWS), create_source(NIGHTS[0].assign(postcode="new"))])


def create_daily_rows(days, create_labels):
    days = np.resize(days, 300 * len(days))
    claims = np.random.default_rng(days[0]).poisson(0.2 * np.exp(np.sin(days) + (days == 69)))
    return pd.DataFrame({"day": create_labels(days), "week": days // 7, "claims": claims})


def convert_to_dates(days):
    return (pd.Timestamp("2030-01-07") + pd.to_timedelta(days, "D")).date


@pytest.mark.parametrize("create_labels", [convert_to_dates, lambda days: 2000 + days])
@pytest.mark.parametrize("new_days", [range(7), range(70, 77), [0, 30, 69, 70]], ids=str)
def test_unseen_period_has_the_effect_that_predict_gives_it(create_labels, new_days):
    parts = [create_daily_rows(np.array(x), create_labels) for x in (range(7, 70), new_days)]
    formula = "claims ~ C(day, credibility=auto, within=[week])"
    full = fewround.fit(parts[0], formula, frozen_refits=1)
    frozen, rows = refit(full, list(map(create_source, parts))), pd.concat(parts)
    assert frozen.predict(rows).sum() == pytest.approx(rows.claims.sum(), rel=1e-4)


@pytest.mark.parametrize("unit", ["date", "timestamp"])
def test_missing_label_of_a_time_factor_keeps_its_effect(unit):
    rows = create_daily_rows(np.arange(20), convert_to_dates)
    rows["day"] = pd.to_datetime(rows.day) + pd.Timedelta("1h") if unit == "timestamp" else rows.day
    rows.loc[rows.week == 2, "day"] = None
    term = "C(day, credibility=auto, within=[week], missing='none')"
    fit = fewround.fit(rows, f"claims ~ {term}", frozen_refits=1)
    frozen = refit(fit, [create_source(rows)])
    assert frozen.deviance == pytest.approx(fit.deviance, rel=1e-5)


def test_label_outside_the_listed_levels_is_refused():
    rows = create_daily_rows(np.arange(20), lambda days: days)
    term = f"C(day, credibility=auto, within=[week], levels={list(range(20))})"
    fit = fewround.fit(rows, f"claims ~ {term}", frozen_refits=1)
    with pytest.raises(RefusalError, match="new label of day"):
        refit(fit, [create_source(rows), create_source(rows[:5].assign(day=20))])


def test_earlier_period_of_an_unshrunk_frozen_factor_is_refused():
    days = np.arange(7, 2110)
    rows = pd.DataFrame({"day": convert_to_dates(np.tile(days, 3))})
    rows["cost"] = np.random.default_rng(0).gamma(2, 1, len(rows))
    fit = fewround.fit(rows, "cost ~ C(day)", family="gamma", frozen_refits=1)
    earlier, later = (rows[:1].assign(day=convert_to_dates([day])) for day in (0, 2110))
    assert refit(fit, [create_source(rows), create_source(later)]).result.wide.frozen
    with pytest.raises(RefusalError, match="new label of day"):
        refit(fit, [create_source(rows), create_source(earlier)])


def test_freezing_needs_a_wide_factor():
    with pytest.raises(RefusalError, match="has no wide factor"):
        fewround.fit(ROWS, f"claims ~ {VEHICLE}", frozen_refits=1)


def test_frozen_refit_reports_the_row_count_at_the_average_level():
    rows = ROWS.assign(postcode=ROWS.postcode.str[1:])
    unseen_rows = rows[:137].assign(postcode=rows.postcode[:137].str.removeprefix("0"))
    full = fewround.fit(rows, f"claims ~ age + {POSTCODE}", exposure="exposure", frozen_refits=1)
    frozen = refit(full, [create_source(rows), create_source(unseen_rows)])
    assert "137 rows with an unseen level used the average level" in frozen.summary()
