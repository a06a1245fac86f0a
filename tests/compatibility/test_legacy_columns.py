"""Fits of release 0.4.0 keep their prices and holdouts on values that are now read differently.

Running this module with that release wrote the fixtures.
"""

import json
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import fewround
from fewround.model.design.saved import load_model
from tests.support.designs import bind_tables
from tests.support.fixtures import convert_to_release, order_by_code_point

FIXTURE_PATH = Path(__file__).parents[1] / "fixtures" / "legacy-columns.json"
INDICES = np.arange(120)
TABLE = pa.table(
    {
        "y": 1 + INDICES % 3 + INDICES % 7,
        "region": ["Bern", "Gene\u0300ve", "Zu\u0308rich"] * 40,
        "mixed": ["Bern", "Z\u00fcrich", "Zu\u0308rich"] * 40,
        "fleet": [f"Socie\u0301te\u0301 {index}" for index in INDICES],
        "policy": pa.array(
            [Decimal(2 * 10**17 + 7 * n) for n in range(120)], pa.decimal128(38, 10)
        ),
        "risk": pa.DictionaryArray.from_arrays(
            INDICES % 3, ["low", "medium", "high"], ordered=True
        ),
    }
)
MODELS = {
    "decomposed": {"formula": "y ~ C(region, Treatment('Gene\u0300ve'), fallback='Gene\u0300ve')"},
    "group": {"formula": "y ~ group(region, {'Ze\u0301ro': ['Bern']})"},
    "both forms": {"formula": "y ~ mixed"},
    "text holdout": {"formula": "y ~ region", "holdout": "hash(fleet) % 3 == 0"},
    "decimal holdout": {"formula": "y ~ region", "holdout": "hash(policy) % 3 == 0"},
    "comparison": {"formula": "y ~ I(risk >= 'medium')"},
}


def read_fixture(name):
    return json.loads(FIXTURE_PATH.read_bytes())[name]


@pytest.mark.parametrize("name", MODELS)
def test_prices_and_fitted_rows_are_unchanged(name):
    fixture = read_fixture(name)
    fit = fewround.Fit(fixture["fit"])
    assert list(fit.predict(TABLE[:3])) == pytest.approx(fixture["prices"])
    assert fewround.evaluate(fit, TABLE)["deviance"] == pytest.approx(fixture["deviance"])


@pytest.mark.parametrize("name", MODELS)
def test_saved_levels_match_composed_labels(name):
    fixture = read_fixture(name)
    table = TABLE.set_column(1, "region", [["Bern", "Gen\u00e8ve", "Z\u00fcrich"] * 40])
    fit, (saved, _) = fewround.Fit(fixture["fit"]), load_model(fixture["fit"])
    assert list(fit.predict(table[:3])) == pytest.approx(fixture["prices"])
    assert fewround.evaluate(fit, table)["deviance"] == pytest.approx(fixture["deviance"])
    model = saved.specification
    options = {"holdout": model.holdout, "terms": model.terms}
    bound = bind_tables(model.formula, TABLE, table, frozen=saved, **options)
    assert (bound.design.parameter_names, bound.merged_levels) == (saved.parameter_names, [])
    assert bound.selected_row_count == 2 * fixture["fit"]["row_count"]


@pytest.mark.parametrize("term", ["C(x, fallback='2.5')", "I(x == '{}')", "I(x in ['{}'])"])
@pytest.mark.parametrize(("value", "label"), [(True, "true"), (500, "500")])
def test_value_stands_for_the_label_of_a_directory_once_it_is_declared(term, value, label):
    """Release 0.4.0 saved the text of directories as declared."""
    document = fewround.fit(
        {"x": [label, "2.5"] * 50, "y": [1, 3] * 50}, f"y ~ {term.format(label)}"
    ).document
    document = convert_to_release(document, "0.4.0")
    dict(document["design"]["roles"]["column_types"])["x"]["is_declared"] = True
    fit = fewround.Fit(document)
    with pytest.raises(fewround.RefusalError, match="x=text"):
        fit.predict({"x": [value]})
    assert fit.predict({"x": [value]}, column_types={"x": "text"}).equals(
        fit.predict({"x": [label]})
    )


def test_new_condition_does_not_inherit_the_reading_of_a_saved_holdout():
    saved = fewround.Fit(read_fixture("decimal holdout")["fit"])
    fit = fewround.fit(TABLE, "y ~ region", design_from=saved, where="hash(policy) % 2 == 0")
    expected = fewround.fit(TABLE, "y ~ region", where="hash(policy) % 2 == 0")
    assert fit.result.deviance == pytest.approx(expected.result.deviance)
    fit = fewround.fit(TABLE, **MODELS["decimal holdout"], design_from=saved, where="y > 0")
    assert fit.result.model.holdout == "hash(legacy(policy)) % 3 == 0"
    assert fit.result.row_count == saved.result.row_count


def test_new_condition_follows_the_order_of_a_column_that_a_saved_term_compares():
    saved = fewround.Fit(read_fixture("comparison")["fit"])
    fit = fewround.fit(TABLE, **MODELS["comparison"], design_from=saved, where="risk >= 'low'")
    assert fit.result.row_count == len(TABLE)


def test_evaluation_follows_the_order_of_a_column_that_a_saved_term_compares():
    saved = fewround.Fit(read_fixture("comparison")["fit"])
    result = fewround.evaluate(saved, TABLE, where="risk >= 'medium'", by=["risk > 'medium'"])
    assert result["row_count"] == 80
    assert result["expected"] == pytest.approx(saved.predict(TABLE)[INDICES % 3 > 0].sum())
    assert [group["row_count"] for group in result["tables"][-1]["groups"]] == [40, 40]


@pytest.mark.parametrize("name", ["text holdout", "decimal holdout"])
def test_evaluation_can_select_the_complement_of_a_saved_holdout(name):
    saved = fewround.Fit(read_fixture(name)["fit"])
    result = fewround.evaluate(saved, TABLE, where=MODELS[name]["holdout"].replace("==", ">"))
    assert result["row_count"] == saved.result.row_count
    assert result["ratio"] == pytest.approx(1, abs=1e-3)


def test_saved_term_keeps_its_reading_beside_an_equal_new_condition():
    saved, where = fewround.Fit(read_fixture("comparison")["fit"]), "risk >= 'medium'"
    expected = fewround.fit(TABLE, "y ~ I(risk == 'medium')", where=where)
    for _ in range(2):  # the second fit inherits both readings
        saved = fewround.fit(TABLE, MODELS["comparison"]["formula"], design_from=saved, where=where)
        assert saved.result.row_count == fewround.evaluate(saved, TABLE)["row_count"] == 80
        assert list(saved.predict(TABLE)) == pytest.approx(list(expected.predict(TABLE)), rel=0.01)


def test_new_term_follows_the_order_of_a_column_that_a_saved_term_compares():
    saved = fewround.Fit(read_fixture("comparison")["fit"])
    fit = fewround.fit(TABLE, "y ~ I(risk > 'low')", design_from=saved)
    low, medium, high = fit.predict({"risk": ["low", "medium", "high"]})
    assert low != medium == high
    (added,) = fewround.terms(saved, TABLE, "I(risk > 'low')")["terms"]
    assert added["degrees_of_freedom"] == 1  # by code point, it equals the saved term


def test_clusters_keep_the_digits_of_a_column_that_a_saved_holdout_hashes():
    saved = fewround.Fit(read_fixture("decimal holdout")["fit"])
    options = {**MODELS["decimal holdout"], "design_from": saved}
    table = TABLE.append_column("index", [INDICES])
    actual, expected = (fewround.fit(table, cluster=x, **options) for x in ("policy", "index"))
    assert actual.result.row_count == saved.result.row_count
    assert list(actual.bse) == pytest.approx(list(expected.bse), rel=0.01)


def create_legacy_fit(table, formula, **options):
    """Return the fit as 0.4.0 saved it, for a `table` that both releases read alike."""
    with order_by_code_point():
        document = fewround.fit(table, formula, **options).document
    return fewround.Fit(convert_to_release(document, "0.4.0"))


@pytest.mark.parametrize("term", ["I(x >= 0.9166667)", "cut(x, [0, 0.9166667, 2], right=False)"])
def test_float32_on_an_edge_of_seven_digits_keeps_its_price(term):
    values = np.array([0.5, 11 / 12, 1], np.float32)
    fit = create_legacy_fit({"x": values.astype(np.float64), "y": [1, 1, 4]}, f"y ~ {term}")
    assert list(fit.predict(pa.table({"x": values}))) == pytest.approx([1, 1, 4], rel=0.01)


def test_pure_premium_keeps_the_prices_of_an_earlier_severity_model():
    table = TABLE.append_column("cost", [100.0 + 200 * (INDICES % 3 == 1) + INDICES % 5])
    unordered = table.set_column(5, "risk", table["risk"].cast(pa.string()))
    formula = "cost ~ I(risk >= 'medium')"
    severity = create_legacy_fit(unordered, formula, family="gamma", weights="y")
    frequency = fewround.fit(table, "y ~ risk")
    expected = np.sum(frequency.predict(table) * severity.predict(table))
    evaluation = fewround.evaluate(
        frequency, table, severity=severity, amount="cost * y", allow_different_data=True
    )
    assert evaluation["expected"] == pytest.approx(expected)
    frequency = fewround.fit(table, "y ~ I(risk > 'low')")  # in the order of the categories
    expected = np.sum(frequency.predict(table) * severity.predict(table))
    evaluation = fewround.evaluate(
        frequency, table, severity=severity, amount="cost * y", allow_different_data=True
    )
    assert evaluation["expected"] == pytest.approx(expected)


def record_fixture(model):
    fit = fewround.fit(TABLE, **model)
    fit.save(FIXTURE_PATH)
    return {
        "fit": json.loads(FIXTURE_PATH.read_bytes()),
        "prices": list(fit.predict(TABLE[:3])),
        "deviance": fewround.evaluate(fit, TABLE)["deviance"],
    }


if __name__ == "__main__":
    FIXTURE_PATH.write_text(json.dumps({name: record_fixture(x) for name, x in MODELS.items()}))
