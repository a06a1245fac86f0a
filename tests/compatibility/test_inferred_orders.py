"""Fits of release 0.5.0 keep the periods and the orders that it inferred."""

import json
import re
from pathlib import Path

import pandas as pd
import pytest

import fewround
from tests.fixtures.record_inferences import PERIODS, create_period_rows, create_text_rows
from tests.support.refits import refit_locally

RECORDS = json.loads((Path(__file__).parents[1] / "fixtures/inferences-0.5.0.json").read_bytes())
for_each_calendar = pytest.mark.parametrize(
    ("record", "column", "fitted", "later"),
    [(record, *item[1:]) for record, item in zip(RECORDS["periods"], PERIODS, strict=True)],
    ids=[str(item[2]) for item in PERIODS],
)
for_each_comparison = pytest.mark.parametrize("record", RECORDS["comparisons"])


def find_record(labels):
    return RECORDS["periods"][[item[2] for item in PERIODS].index(labels)]


@for_each_calendar
def test_periods_keep_their_prices(record, column, fitted, later):
    prices = dict(zip(fitted + later, record["prices"], strict=True))
    prices = {label: price for label, price in prices.items() if price is not None}
    actual = fewround.Fit(record["fit"]).predict({column: list(prices)})
    assert list(actual) == pytest.approx(list(prices.values()), rel=1e-12)


@for_each_calendar
def test_nightly_refits_add_each_period(record, column, fitted, later):
    document = record["fit"]
    for count in range(1, len(later) + 1):
        rows = create_period_rows(column, fitted + later[:count])
        document = refit_locally(document, pd.concat([rows] * 10))
    (factor,), (saved,) = document["design"]["factors"], record["fit"]["design"]["factors"]
    assert len(factor["levels"]) == len(fitted + later)
    if saved["periods"]:
        assert factor["periods"][: -len(later)] == saved["periods"]


@pytest.mark.parametrize(
    ("fitted", "label"),
    [([22, 23, 24], 999), ([22, 23, 24], 37), ([24, 48, 72], 96), ([11, 12, 1], 99)],
)
def test_number_beyond_the_periods_stays_refused(fitted, label):
    fit = fewround.Fit(find_record(fitted)["fit"])
    with pytest.raises(fewround.RefusalError, match=f"no level {label}"):
        fit.predict(dict.fromkeys(["month", "development_month"], (label,)))


def test_label_that_is_later_in_only_some_formats_is_refused():
    fit = fewround.Fit(find_record(["1030", "1130", "1230"])["fit"])
    with pytest.raises(fewround.RefusalError, match=re.escape("period(month, format='%m%y')")):
        fit.predict({"month": ["0930"]})


@for_each_comparison
def test_comparisons_keep_their_prices_and_rows(record):
    rows, saved = create_text_rows(), record["fit"]
    fit = fewround.Fit(saved)
    assert list(fit.predict(rows)) == pytest.approx(record["prices"], rel=1e-12)
    evaluation = fewround.evaluate(fit, rows, where=fit.result.model.fitted_condition)
    assert evaluation["deviance"] == pytest.approx(saved["deviance"])
    assert fit.document == saved
    assert fit.verify() == []


@for_each_comparison
def test_refit_and_fit_with_the_saved_design_keep_the_comparisons(record):
    rows, saved = pd.concat([create_text_rows()] * 10), fewround.Fit(record["fit"])
    options = {key: value for key, value in record["fit"]["model"].items() if value}
    documents = [refit_locally(refit_locally(record["fit"], rows), rows)]
    documents.append(fewround.fit(rows, **options, design_from=saved).document)
    for fit in map(fewround.Fit, documents):
        assert list(fit.params.index) == list(saved.params.index)
        assert fit.result.row_count == 10 * saved.result.row_count
        assert list(fit.predict(rows)) == pytest.approx(10 * record["prices"], rel=0.01)


def test_evaluation_orders_text_as_the_saved_holdout_does():
    fit = fewround.Fit(RECORDS["comparisons"][1]["fit"])
    evaluation = fewround.evaluate(fit, create_text_rows(), where="zone >= 'B'")
    assert evaluation["deviance"] == pytest.approx(fit.result.deviance)


def test_saved_order_of_unpadded_periods_covers_a_later_one():
    fit = fewround.Fit(RECORDS["comparisons"][6]["fit"])
    assert len(set(fit.predict({"numbered": ["2024M12", "2025M1"]}))) == 1


@pytest.mark.parametrize("label", ["2024-1", "2023M12", "Jan 2024", "01/2025"])
def test_saved_comparison_still_refuses_a_period_in_another_notation(label):
    fit = fewround.Fit(RECORDS["comparisons"][4]["fit"])
    with pytest.raises(fewround.RefusalError, match="another order as text"):
        fit.predict(pd.DataFrame({"month": [label]}))
