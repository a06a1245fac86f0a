"""Fits of data frames, without a cluster."""

import pydoc

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import fewround
from fewround.notebook import frame_rows
from tests.support.fits import MODELS, create_policies, fit_statsmodels

TERMS = "C(area) + fuel + age"
POLICIES = create_policies()


@pytest.mark.parametrize("family", MODELS)
@pytest.mark.parametrize("convert", [pd.DataFrame, pa.table], ids=["pandas", "arrow"])
def test_fit_in_several_threads_matches_statsmodels(family, convert, monkeypatch):
    monkeypatch.setattr(frame_rows, "_BATCH_ROW_COUNT", 1100)
    response, settings = MODELS[family]
    fit = fewround.fit(convert(POLICIES), f"{response} ~ {TERMS}", family=family, **settings)
    expected = fit_statsmodels(POLICIES, family, TERMS)
    assert ((fit.params - expected.params) / expected.bse).abs().max(skipna=False) < 0.01
    assert fit.verify() == []


def test_saved_fit_predicts_and_starts_another(tmp_path):
    fewround.fit(POLICIES, f"claims ~ {TERMS}", exposure="exposure").save(tmp_path / "fit.json")
    fit = fewround.Fit.load(tmp_path / "fit.json")
    assert fit.predict(POLICIES).sum() == pytest.approx(POLICIES.claims.sum(), rel=1e-4)
    again = fewround.fit(POLICIES, f"claims ~ {TERMS}", exposure="exposure", start=fit)
    assert len(again.result.manifest.rounds) == 1


@pytest.mark.parametrize("labels", [["low", "medium", "high", "unused"], [30, 10, 20, 40]])
@pytest.mark.parametrize("convert", [pd.DataFrame, pa.table], ids=["pandas", "arrow"])
def test_ordered_categories_keep_their_order(labels, convert):
    bands = pd.Categorical.from_codes(POLICIES.policy % 3, labels, ordered=True)
    fit = fewround.fit(convert(POLICIES.assign(band=bands)), "claims ~ C(band)")
    assert list(fit.params.index) == ["Intercept", *(f"C(band)[T.{x}]" for x in labels[1:3])]


def test_columns_that_the_model_does_not_use_may_hold_anything():
    frame = POLICIES.assign(notes=[object()] * len(POLICIES))
    assert fewround.fit(frame, "claims ~ fuel").nobs == len(frame)


@pytest.mark.parametrize(
    ("frame", "formula", "options", "expected"),
    [
        (POLICIES, "claims ~ agee", {}, "age"),
        (POLICIES, "claims ~ income", {}, "nulls"),
        (POLICIES[:0], "claims ~ age", {}, "no rows"),
        (POLICIES, "claims ~ age", {"tolerance": 5}, "tolerance"),
        (
            POLICIES.assign(big=1e139),
            "big ~ age",
            {"family": "gaussian", "weights": "big"},
            "range",
        ),
    ],
)
def test_bad_input_is_refused_with_its_cause(frame, formula, options, expected):
    with pytest.raises(fewround.RefusalError, match=expected):
        fewround.fit(frame, formula, **options)


def test_evaluation_and_comparison_give_frames():
    first, second = (fewround.fit(POLICIES, f"claims ~ {terms}") for terms in ("fuel", TERMS))
    evaluation = fewround.evaluate(second, POLICIES, by="code")
    assert evaluation["deviance"] == pytest.approx(second.deviance, rel=1e-6)
    assert (
        evaluation.tables["code"].actual.to_dict()
        == POLICIES.groupby("code").claims.sum().to_dict()
    )
    assert evaluation.lift.row_count.sum() == len(POLICIES)
    coefficients = first.compare(second).coefficients
    assert coefficients.second_estimate["age"] == pytest.approx(second.params["age"])
    assert np.isnan(coefficients.first_estimate["age"])


def test_dir_and_help_show_the_interface():
    assert {"fit", "evaluate", "Client", "Fit"} <= set(dir(fewround))
    assert "without a cluster" in pydoc.render_doc(fewround)


@pytest.mark.parametrize(
    ("values", "labels"),
    [
        (pd.Categorical(POLICIES.policy % 3, [2, 0, 1]), ["0", "1"]),
        (pd.cut(POLICIES.policy % 12, [-1, 1, 9, 11]), ["(1, 9]", "(9, 11]"]),
        (
            pd.Categorical.from_codes(
                POLICIES.policy % 3, pd.period_range("2030-11", "2031-01", freq="M")
            ),
            ["2030-12", "2031-01"],
        ),
    ],
    ids=["integers", "intervals", "periods"],
)
def test_categorical_is_a_factor_whatever_its_name_and_labels(values, labels):
    frame = POLICIES.copy()
    frame[2020] = values
    has_numbers = frame[2020].cat.categories.dtype.kind == "i"
    fit = fewround.fit(frame, "claims ~ C(`2020`)" if has_numbers else "claims ~ `2020`")
    assert [name.partition("[T.")[2][:-1] for name in fit.params.index[1:]] == labels
    expected = frame.groupby(2020, observed=True).claims.transform("mean")
    np.testing.assert_allclose(fit.predict(frame), expected, rtol=1e-3)


def test_names_that_are_equal_as_text_are_refused():
    frame = POLICIES.assign(**{"1": POLICIES.age}).rename(columns={"power": 1})
    with pytest.raises(fewround.RefusalError, match="more than once"):
        fewround.fit(frame, "claims ~ `1`")
