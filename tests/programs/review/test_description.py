"""`describe` against pandas, on sorted rows in several blocks."""

import datetime

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from fewround.client.frames import Description
from fewround.programs.review.description import describe_dataset
from fewround.protocol.api import DescriptionSubmission
from fewround.protocol.specification import ModelSpecification
from tests.support.fits import create_policies, split_frame
from tests.support.rows import create_partition_source, create_source, run_program

POLICIES = create_policies().sort_values(["area", "age"], ignore_index=True)
ROLES = {"response": "claims", "exposure": "exposure"}


def describe(*by, sources=None, **settings):
    program = describe_dataset(DescriptionSubmission(dataset="policies", by=by, **settings))
    return Description(run_program(program, sources or split_frame(POLICIES)))


def check_table(table, rows, keys):
    groups = rows.groupby(keys, observed=True)
    expected = groups.agg(
        row_count=("claims", "size"), exposure=("exposure", "sum"), response=("claims", "sum")
    )
    expected["rate"] = expected.response / expected.exposure
    assert set(table.index) == set(expected.index)
    np.testing.assert_allclose(table.loc[expected.index], expected)


def assign_bands(values, labels):
    labels = [label for label in dict.fromkeys(labels) if label != "(null)"]
    labels.sort(key=lambda label: float(label[1:].split(",")[0]))
    edges = [*(float(label[1:].split(",")[0]) for label in labels), np.inf]
    return pd.cut(values, edges, right=False, labels=labels).astype(object).fillna("(null)")


def test_schema_covers_every_column_in_order():
    start = pd.Series(pd.date_range("2024-01-01", periods=len(POLICIES), freq="h"))
    frame = POLICIES.assign(start=start.dt.date, flag=POLICIES.age > 40, pair=[[1]] * len(start))
    description = describe(sources=split_frame(frame))
    columns = description.columns
    assert list(columns.index) == list(frame.columns)
    assert columns.null_count.to_dict() == frame.isna().sum().to_dict()
    types = columns.type[["area", "age", "income", "start", "flag", "pair"]]
    assert list(types) == ["text", "integer", "float", "date", "boolean", "unsupported"]
    for name in ("age", "income"):
        assert list(columns.loc[name, ["minimum", "maximum"]]) == [
            frame[name].min(),
            frame[name].max(),
        ]
    assert columns.minimum["start"] == str(datetime.date(2024, 1, 1))
    assert (description["row_count"], description["response"]) == (len(frame), None)


def test_schema_shows_files_that_disagree():
    sources = [
        create_source(pd.DataFrame({"a": [1, 2], "b": [1.5, 2]})),
        create_source(pd.DataFrame({"a": ["x"]})),
    ]
    columns = describe(sources=sources).columns
    assert columns[["type", "null_count"]].values.tolist() == [["integer or text", 0], ["float", 1]]


def test_infinite_values_are_in_the_outer_bands_and_not_null():
    values = np.r_[[-np.inf] * 2, np.linspace(0, 1, 500), [np.inf] * 5, [np.nan] * 3]
    description = describe("x", sources=split_frame(pd.DataFrame({"x": values})))
    assert list(description.columns.loc["x", ["minimum", "maximum", "null_count"]]) == [0, 1, 3]
    row_counts = {x["labels"][0]: x["row_count"] for x in description["tables"][0]["cells"]}
    assert row_counts.pop("(null)") == 3
    last_edge = float(list(row_counts)[-1][1:].split(",")[0])
    assert list(row_counts.values())[-1] == np.count_nonzero(values >= last_edge)
    assert sum(row_counts.values()) == 507


def test_one_way_and_two_way_tables():
    by = ("area", "power", "channel", "density", "area:fuel", "income:C(age)", "age:density")
    description = describe(*by, where="policy % 3 > 0", **ROLES)
    rows, tables = (
        POLICIES[POLICIES.policy % 3 > 0].fillna({"channel": "(null)"}),
        description.tables,
    )
    assert list(tables) == list(by)
    for name in ("area", "power", "channel", "area:fuel"):
        check_table(tables[name], rows, name.split(":"))
    density = assign_bands(rows.density, tables["density"].index)
    check_table(tables["density"], rows, [density])
    assert tables["density"].exposure.max() < 2 * tables["density"].exposure.min()
    income = assign_bands(rows.income, tables["income:C(age)"].index.get_level_values(0))
    check_table(tables["income:C(age)"], rows, [income, "age"])
    age = assign_bands(rows.age, tables["age:density"].index.get_level_values(0))
    check_table(tables["age:density"], rows, [age, density])
    assert description["rate"] == pytest.approx(rows.claims.sum() / rows.exposure.sum())


def test_weights_and_the_roles_of_a_model():
    settings = {"weights": "claims", "where": "claims > 0", "holdout": "policy % 2 == 0"}
    model = ModelSpecification(formula="I(loss / claims) ~ age", family="gamma", **settings)
    rows = POLICIES.query("claims > 0 and policy % 2 > 0").groupby("area")
    rates = describe("area", model=model).tables["area"].rate
    np.testing.assert_allclose(rates, rows.loss.sum() / rows.claims.sum())


def test_colons_in_names_and_expressions():
    frame = POLICIES.assign(**{"a:b": POLICIES.fuel})
    by = ["a:b", "`a:b`:area", "group(area, {'A:B': ['A', 'B']}):fuel"]
    tables = fewround.describe(frame, by, response="margin").tables
    assert [len(tables[name]) for name in by] == [2, 8, 6]
    assert tables["a:b"].response.sum() == pytest.approx(frame.margin.sum())


def test_partition_values_that_are_text():
    sources = [create_partition_source({"claims": [1, 2]}, "month", text) for text in ("01", "12")]
    description = describe("month", response="claims", sources=sources)
    assert description.tables["month"].response.to_dict() == {"01": 3, "12": 3}
    assert description.columns.type["month"] == "text"


@pytest.mark.parametrize(
    ("by", "settings", "message"),
    [
        ("arae", {}, "Did you mean 'area'"),
        ("area:fuel:code", {}, "by two"),
        ("area:area", {}, "by two"),
        ("area:", {}, "by two"),
        ("area", {"response": "fuel"}, "must be a number"),
        ("area", {"response": "clams"}, "Did you mean 'claims'"),
        ("area", {"exposure": "margin"}, "Exposure is negative"),
        ("C(policy % 400):C(policy % 401)", {}, "160,400 cells"),
    ],
)
def test_invalid_requests_are_refused(by, settings, message):
    with pytest.raises(RefusalError, match=message):
        describe(by, **settings)


@pytest.mark.parametrize("weights", [None, "weight"])
def test_several_responses_have_the_totals_of_separate_jobs(weights):
    names, by = ["claims", "loss", "age > 50", "clip(margin, 0, 1)", "power"], ("area:age", "power")
    settings = {"exposure": "exposure", "weights": weights, "where": "fuel == 'diesel'"}
    description = describe(*by, response=(*names, "loss"), **settings)
    assert description["response_names"] == names
    for index, name in enumerate(names):
        expected = describe(*by, response=name, **settings)
        for key in ("response", "rate"):
            assert description[f"{key}s"][index] == pytest.approx(expected[key])
            for axes in by:
                values = description.tables[axes][f"{key}_{name}"]
                pd.testing.assert_series_equal(
                    values, expected.tables[axes][key], check_names=False
                )
    rows = POLICIES.query("fuel == 'diesel'")
    assert description["responses"][1] == pytest.approx((rows.loss * rows.get(weights, 1)).sum())


@pytest.mark.parametrize(
    ("response", "code"),
    [("income", "null_value"), ("area", "invalid_model"), ("absent", "invalid_model")],
)
def test_each_response_is_validated(response, code):
    for responses in (["claims", response], [response, "claims"]):
        with pytest.raises(RefusalError, match=response) as error:
            fewround.describe(POLICIES, "fuel", response=responses)
        assert error.value.reason.code == code
