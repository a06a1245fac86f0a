"""The answer does not depend on the layout, the settings, the units or the start."""

import json

import numpy as np
import pandas as pd
import pytest

from fewround.errors import RefusalError
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.families.families import get_family
from fewround.passes.pilot.settings import Settings
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.designs import encode_tables
from tests.support.oracle import fit_dense
from tests.support.portfolios import (
    FAMILY_FIELDS,
    FORMULA,
    check_against_oracle,
    create_frame,
    fit_blocks,
    get_round_count,
    get_values,
    split_rows,
)

ALL_FAMILIES = pytest.mark.parametrize("family", FAMILY_FIELDS)


def fit_and_check(frame, family, formula=FORMULA, **fields):
    result = fit_blocks(split_rows(frame), formula, family, **fields)
    check_against_oracle(
        result, fit_dense(frame, formula, family, **FAMILY_FIELDS[family], **fields)
    )
    return result


def measure_drift(result, expected):
    differences = get_values(result, "estimate") - get_values(expected, "estimate")
    return np.abs(differences / get_values(expected, "standard_error")).max()


@ALL_FAMILIES
def test_splitting_reordering_and_settings_keep_the_estimate(family):
    frame, fields = create_frame(family), {"weights": "w", "offset": "o"}
    formula = "y ~ C(a) * C(b) + x + C(b):z"
    expected = fit_dense(frame, formula, family, **FAMILY_FIELDS[family], **fields)
    generator = np.random.default_rng(0)
    for index, column in enumerate(["y", "a", "x", "w", "b", "e"]):
        blocks = split_rows(frame.sort_values(column), generator.random(1 + 4 * index) ** 4)
        result = fit_blocks(
            [blocks[position] for position in generator.permutation(len(blocks))],
            formula,
            family,
            options=FitOptions(tolerance=[1e-5, 0.01, 1][index % 3], order=index // 2),
            settings=Settings(sampling_interval=[1, 20][index % 2], minimum_sample_row_count=1),
            **fields,
        )
        check_against_oracle(result, expected)
        assert result["manifest"]["pilot"]["order"] == index // 2


@ALL_FAMILIES
@pytest.mark.parametrize("formula", ["y ~ 1", "y ~ 0 + x + z", "y ~ 0 + C(a) + x", "y ~ C(b):x"])
def test_models_without_the_usual_terms(family, formula):
    fit_and_check(create_frame(family), family, formula, offset="o")


@ALL_FAMILIES
def test_strong_effects(family):
    effects = (0, -3, -2, 3, 2) if family == "binomial" else (3, 0, -3, 9, 6)
    fit_and_check(create_frame(family, effects=effects), family)
    fit_and_check(create_frame(family, slope=3), family)


@ALL_FAMILIES
def test_heavy_tailed_column(family):
    frame = create_frame(family)
    fit_and_check(frame.assign(x=np.exp(3 * frame.x)), family)
    fit_and_check(frame.assign(x=frame.x / frame.o), family)


@ALL_FAMILIES
def test_offset_that_does_not_fit_the_data(family):
    frame = create_frame(family)
    fit_and_check(frame.assign(o=10 * frame.o), family, offset="o")


@ALL_FAMILIES
@pytest.mark.parametrize("shift", [-1000, 30, 1000])
def test_constant_in_the_offset_moves_only_the_intercept(family, shift):
    frame = create_frame(family)
    result = fit_blocks(split_rows(frame.assign(o=frame.o + shift)), family=family, offset="o")
    result["coefficients"][0]["estimate"] += shift
    check_against_oracle(
        result, fit_dense(frame, FORMULA, family, **FAMILY_FIELDS[family], offset="o")
    )


@pytest.mark.parametrize("unit", [1e-12, 1e12])
@pytest.mark.parametrize("family", ["poisson", "gamma", "tweedie", "gaussian"])
def test_response_units(family, unit):
    frame, fields = create_frame(family), {"dispersion": "pearson"} if family == "poisson" else {}
    expected = fit_dense(frame, FORMULA, family, **FAMILY_FIELDS[family], **fields)

    result = fit_blocks(split_rows(frame.assign(y=frame.y * unit)), family=family, **fields)

    estimates = get_values(result, "estimate")
    if family == "gaussian":
        estimates /= unit
    else:
        estimates[0] -= np.log(unit)
    assert np.abs((estimates - expected.estimates) / expected.standard_errors).max() <= 0.01
    assert get_round_count(result) <= 2


@pytest.mark.parametrize("outlier", [1e5, 1e9, 1e12])
@pytest.mark.parametrize(
    ("family", "response", "sign"),
    [("poisson", 0, -1), ("tweedie", 0, -1), ("binomial", 0, -1), ("binomial", 1, 1)],
)
def test_outlier_that_agrees_with_the_model_has_no_influence(family, response, sign, outlier):
    frame = create_frame(family)
    expected = fit_dense(frame, FORMULA, family, **FAMILY_FIELDS[family])
    # A centre is the mean of a strided sample, which always has the first row.
    row = frame[:1].assign(x=sign * outlier, y=float(response))

    result = fit_blocks(split_rows(pd.concat([row, frame])), family=family)

    assert expected.measure_drift(result["coefficients"]) <= 0.01
    assert result["actual_over_expected"] == pytest.approx(1, abs=0.01)
    if outlier >= 1e9:
        (variable,) = (item for item in load_model(result)[0].variables if item.name == "x")
        assert abs(variable.center) < 100
        assert result["manifest"]["diagnostics"]["condition_number"] < 1e5


@ALL_FAMILIES
def test_outlier_that_contradicts_the_model(family):
    frame = create_frame(family)
    frame.loc[frame.y.idxmin(), "x"] = 1e6
    fit_and_check(frame, family)


@pytest.mark.parametrize("family", ["gaussian", "gamma"])
def test_exact_fit(family):
    frame = create_frame(family)
    predictor = 2 + 0.5 * frame.x - 0.25 * (frame.b == 1)
    frame["y"] = predictor if family == "gaussian" else np.exp(predictor)

    result = fit_blocks(split_rows(frame), "y ~ C(b) + x", family)

    json.dumps(result, allow_nan=False)
    assert get_values(result, "estimate") == pytest.approx([2, -0.25, 0, 0.5], abs=1e-12)
    assert result["dispersion"] < 1e-25
    assert result["manifest"]["diagnostics"]["is_exact_fit"]
    assert result["log_likelihood"] is None


@pytest.mark.parametrize("value", [0.0, 7.3])
def test_constant_gaussian_response(value):
    result = fit_blocks(split_rows(create_frame("gaussian").assign(y=value)), "y ~ x", "gaussian")

    json.dumps(result, allow_nan=False)
    assert get_values(result, "estimate") == pytest.approx([value, 0], abs=1e-12)
    assert result["null_deviance"] < 1e-20


def test_gaussian_residuals_far_below_the_response():
    frame = create_frame("gaussian")
    expected = fit_dense(frame, FORMULA, "gaussian")

    result = fit_blocks(split_rows(frame.assign(y=frame.y + 1e9)), family="gaussian")

    result["coefficients"][0]["estimate"] -= 1e9
    assert expected.measure_drift(result["coefficients"]) <= 0.01
    assert result["dispersion"] == pytest.approx(expected.dispersion, rel=1e-5)
    assert result["null_deviance"] == pytest.approx(expected.null_deviance, rel=1e-5)


def test_level_with_one_claim_has_an_accurate_standard_error():
    frame = create_frame("poisson")
    frame.loc[frame.a == 4, "y"] = 0.0
    frame.loc[(frame.a == 4).idxmax(), "y"] = 1.0
    result = fit_blocks(split_rows(frame), options=FitOptions(tolerance=1))
    check_against_oracle(result, fit_dense(frame, FORMULA))


@ALL_FAMILIES
def test_start_from_the_same_fit_needs_one_round_and_no_pilot(family):
    blocks, exchanges = split_rows(create_frame(family)), []
    earlier = json.loads(json.dumps(fit_blocks(blocks, family=family)))

    result = fit_blocks(blocks, family=family, start=earlier, exchanges=exchanges)

    assert get_round_count(result) == 1
    assert "pilot" not in [exchange.name for exchange in exchanges]
    assert measure_drift(result, earlier) <= 0.01


def test_start_survives_a_change_of_reference():
    blocks = split_rows(create_frame("poisson"))
    earlier = fit_blocks(blocks, "y ~ C(a) * C(b) + C(b) * x + I(x ** 2)")
    a, b = "C(a, Treatment(reference=2))", "C(b, Treatment(reference=1))"

    result = fit_blocks(blocks, f"y ~ {a} * {b} + {b} * x + I(x ** 2)", start=earlier)

    assert result["manifest"]["pilot"]["estimate"] == pytest.approx(
        get_values(result, "estimate"), abs=1e-3
    )
    assert get_round_count(result) == 1


@pytest.mark.parametrize(
    ("earlier_terms", "terms"),
    [
        ("poly(x, 3)", "poly(x, 3)"),
        ("C(b) * poly(x, 2) + poly(x, 2):z + z", "C(b) * poly(x, 2) + poly(x, 2):z + z"),
        ("poly(x, 2)", "x + I(x ** 2)"),
        ("x + I(x ** 2)", "poly(x, 3)"),
    ],
)
def test_start_predicts_what_an_earlier_polynomial_predicts(earlier_terms, terms):
    frame = create_frame("poisson")
    frame["x"] += 20
    earlier = fit_blocks([frame[frame.x > 19.5][:2000]], f"y ~ {earlier_terms}")

    result = fit_blocks(split_rows(frame), f"y ~ {terms}", start=earlier)

    def predict_rows(document, coefficients):
        design = load_model(document)[0]
        (batch,) = encode_tables(design, frame)
        return compute_predictor(design, convert_to_working(design, coefficients), batch)

    assert predict_rows(result, result["manifest"]["pilot"]["estimate"]) == pytest.approx(
        predict_rows(earlier, get_values(earlier, "estimate")), abs=1e-8
    )


@pytest.mark.parametrize(
    ("family", "predictor", "slope"),
    [
        ("poisson", -2000.0, -3.0),
        ("gamma", 2000.0, 1.0),
        ("negative_binomial", -2000.0, -3.0),
        ("negative_binomial", 2000.0, 2.0),
    ],
)
def test_loss_is_linear_where_the_mean_is_not_representable(family, predictor, slope):
    specification = ModelSpecification(formula="y ~ 1", family=family, **FAMILY_FIELDS[family])
    predictors = np.array([predictor / 20, predictor])

    rows = get_family(specification).evaluate_rows(np.full(2, 3.0), predictors)

    assert rows[0] == pytest.approx([-slope] * 2)
    assert np.diff(rows[3]) == pytest.approx(2 * slope * np.diff(predictors))
    assert np.all(rows[4] < 1e290)


def test_start_survives_new_levels_and_terms():
    frame = create_frame("poisson")
    earlier = fit_blocks([frame[frame.a.between(1, 3)]], "y ~ C(a) + x + w")

    result = fit_blocks(split_rows(frame), start=earlier)

    check_against_oracle(result, fit_dense(frame, FORMULA))
    assert get_round_count(result) <= 3


@ALL_FAMILIES
@pytest.mark.parametrize("formula", [FORMULA, "y ~ 0 + x + z"])
@pytest.mark.parametrize("size", [3.0, 30.0, 300.0, -1e6])
def test_start_far_from_the_estimate(family, formula, size):
    frame = create_frame(family)
    earlier = fit_blocks([frame], formula, family)
    for index, coefficient in enumerate(earlier["coefficients"]):
        coefficient["estimate"] = size * (-1) ** index

    result = fit_blocks(split_rows(frame), formula, family, start=earlier)

    check_against_oracle(result, fit_dense(frame, formula, family, **FAMILY_FIELDS[family]))


@pytest.mark.parametrize("slope", [-45, -25, 25, 45])
def test_start_that_saturates_the_rows_of_a_sparse_column(slope):
    frame = create_frame("binomial")
    frame["x"] = frame.x.where(frame.index < 16, 0.0)
    earlier = fit_blocks([frame], family="binomial")
    next(entry for entry in earlier["coefficients"] if entry["name"] == "x")["estimate"] = slope

    result = fit_blocks(split_rows(frame), family="binomial", start=earlier)

    check_against_oracle(result, fit_dense(frame, FORMULA, "binomial"))
    assert get_round_count(result) <= 7


def test_start_with_another_link_is_refused():
    frame = create_frame("poisson")
    with pytest.raises(RefusalError, match="identity link") as caught:
        fit_blocks([frame], start=fit_blocks([frame], family="gaussian"))
    assert caught.value.reason.code == "invalid_model"


def test_design_from_keeps_the_reference():
    frame, formula = create_frame("poisson"), "y ~ C(a, Treatment(reference=most_exposure))"
    earlier = json.loads(json.dumps(fit_blocks([frame], formula)))
    changed = pd.concat([frame, *[frame[frame.a == 2]] * 2])

    result = fit_blocks([changed], formula, design_from=earlier)

    assert list(get_values(result, "name")) == list(get_values(earlier, "name"))
    assert list(get_values(fit_blocks([changed], formula), "name")) != list(
        get_values(earlier, "name")
    )
