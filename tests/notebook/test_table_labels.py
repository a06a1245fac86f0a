"""Each table and label of a result means one thing."""

import pandas as pd
import pytest

import fewround
from tests.support.fits import create_policies

POLICIES = create_policies(2000)


def test_extremes_of_a_timestamp_are_local_times():
    frame = pd.DataFrame({"start": pd.date_range("2024-01-01", periods=3, tz="Europe/Paris")})
    assert fewround.describe(frame)["columns"][0]["minimum"].startswith("2024-01-01")


def test_column_with_the_name_of_a_term_has_its_own_table():
    fit = fewround.fit(POLICIES, "claims ~ age", terms={"age": "cut(age, [0, 40, inf])"})
    tables = fewround.evaluate(fit, POLICIES, by="age")["tables"]
    assert [(x["name"], x["kind"]) for x in tables] == [("age", "levels"), ("I(age)", "bands")]


def test_missing_label_that_prints_as_another_level_is_refused():
    frame = POLICIES.assign(prior=(POLICIES.age % 3).astype("Int64").where(POLICIES.age > 25))
    with pytest.raises(fewround.RefusalError, match="but the same name"):
        fewround.fit(frame, "claims ~ C(prior, missing='0')")
    assert len(fewround.fit(frame, "claims ~ C(prior, missing=0)").params) == 3
