"""Probit, cloglog and the estimated shape agree with R's `glm` and `MASS::glm.nb` 7.3-58.

R fitted `create_panel` with `offset(log(exposure))`, `weights = weight` and an epsilon of 1e-11.
"""

import numpy as np
import pandas as pd
import pytest
from msgspec import structs

import fewround
from fewround.errors import RefusalError
from fewround.kernels.scores import compute_scores
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.inference.dense_derivatives import evaluate_rows
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification
from tests.support.batches import create_design
from tests.support.panels import create_panel, fit_panel, get_column, recompute_panel, split_panel

PANEL = create_panel()
ROLES = {"exposure": "exposure", "weights": "weight"}
# Estimates, standard errors, and the deviance, null deviance and fitted total.
REFERENCES = {
    "probit": (
        [0.480357853, 0.250779395, -0.027500983, -0.00603683688],
        [0.0166717534, 0.0132009882, 0.0134127797, 0.000260879435],
        [76995.9946, 78093.1778, 22461.8275],
    ),
    "cloglog": (
        [0.067927699, 0.302270962, -0.03441104, -0.00748634236],
        [0.0207871845, 0.0164367082, 0.0174068969, 0.000329179935],
        [76165.5614, 77207.7112, 22174.7333],
    ),
}
for_each_link = pytest.mark.parametrize("link", REFERENCES)


def specify_link(link):
    return ModelSpecification(formula="y ~ 1", family="binomial", link=link)


@for_each_link
@pytest.mark.parametrize("by", ["month", "claims", "area"])
def test_links_agree_with_r_within_their_bounds(link, by):
    estimates, errors, (deviance, null_deviance, total) = REFERENCES[link]
    sources = split_panel(PANEL, by)
    fit = fit_panel(sources, "has_claim", family="binomial", link=link, **ROLES)
    bound = fit["manifest"]["diagnostics"]["drift_bound"]
    assert np.abs((get_column(fit, "estimate") - estimates) / errors).max() <= bound + 1e-5
    np.testing.assert_allclose(get_column(fit), errors, rtol=0.005)
    assert [fit["deviance"], fit["null_deviance"]] == pytest.approx([deviance, null_deviance])
    actual = PANEL.weight @ PANEL.has_claim
    assert fit["actual_over_expected"] == pytest.approx(actual / total, rel=1e-4)
    assert (fit["coefficients"][1]["relativity"] is None) == (link == "probit")
    recomputation = recompute_panel(sources, fit)
    np.testing.assert_allclose(get_column(recomputation), errors, rtol=1e-4)
    assert recomputation["drift"] <= bound


@for_each_link
@pytest.mark.parametrize("response", [0.0, 0.3, 1.0])
def test_row_functions_agree_with_the_dense_formulas_and_the_kernel(link, response):
    specification, predictor = specify_link(link), np.linspace(-12, 5, 1001)
    family, responses = get_family(specification), np.full(1001, response)
    actual = family.evaluate_rows(responses, predictor)
    expected = evaluate_rows(specification, responses, predictor)
    np.testing.assert_allclose(actual, expected, rtol=1e-8, atol=1e-13)
    columns = [Column("float", values) for values in (responses, predictor)]
    batch = EncodedBatch(1001, (), (), columns[0], None, columns[1], None)
    design = structs.replace(create_design([], 0), specification=specification)
    scores = compute_scores(design, np.zeros(1), batch)
    np.testing.assert_allclose(scores, actual[0], rtol=1e-11, atol=1e-15)


@for_each_link
@pytest.mark.parametrize("response", [0.0, 1.0])
def test_curvature_rate_bounds_the_change_of_both_informations(link, response):
    family, predictor = get_family(specify_link(link)), np.arange(-45, 45, 0.002)
    rates = np.array(list(map(family.rate_function, predictor[:-1], predictor[1:])))
    for information in family.evaluate_rows(response, predictor)[1:3]:
        assert (np.abs(np.diff(np.log(information))) / 0.002 <= rates * (1 + 1e-6)).all()


@for_each_link
def test_links_converge_with_saturated_rows_and_refuse_separation(link):
    generator = np.random.default_rng(1)
    frame = PANEL.assign(x=generator.standard_t(2, len(PANEL)))
    mean = get_family(specify_link(link)).compute_mean(2 * frame.x)
    frame["y"] = (generator.random(len(frame)) < mean).astype(int)
    sources = split_panel(frame, "x")
    fit = fit_panel(sources, "y", "C(area) + x", family="binomial", link=link)
    assert recompute_panel(sources, fit)["drift"] <= fit["manifest"]["diagnostics"]["drift_bound"]
    separated = split_panel(frame.assign(y=1 * (frame.x > 0)))
    with pytest.raises(RefusalError) as refusal:
        fit_panel(separated, "y", "x", family="binomial", link=link)
    assert refusal.value.reason.code == "separation"


@pytest.mark.parametrize("by", ["month", "claims", "area"])
def test_estimated_shape_agrees_with_glm_nb(by):
    sources = split_panel(PANEL, by)
    fit = fit_panel(sources, family="negative_binomial", shape="auto", tolerance=1e-4, **ROLES)
    estimates = [0.535299375, 0.378754761, -0.0363275951, -0.0102160772]
    errors = [0.0209981427, 0.0166496385, 0.0175653638, 0.000333388592]
    assert np.abs((get_column(fit, "estimate") - estimates) / errors).max() < 2e-4
    np.testing.assert_allclose(get_column(fit), errors, rtol=1e-3)
    assert fit["model"]["shape"] == pytest.approx(0.796414385, abs=2e-4 * 0.013)
    assert fit["shape_estimate"]["standard_error"] == pytest.approx(0.0130097866, rel=1e-3)
    figures = [fit[key] for key in ("deviance", "null_deviance", "aic")]
    assert figures == pytest.approx([50614.6506, 52352.8902, 131851.963], abs=0.1)
    assert recompute_panel(sources, fit)["drift"] < 1e-4


@pytest.mark.parametrize("shape", [0.02, 40.0])
def test_shapes_far_from_the_start_are_found(shape):
    generator = np.random.default_rng(2)
    frame = PANEL.assign(claims=generator.poisson(generator.gamma(shape, 9 / shape, len(PANEL))))
    fit = fit_panel(split_panel(frame), family="negative_binomial", shape="auto")
    assert abs(fit["model"]["shape"] - shape) < 3 * fit["shape_estimate"]["standard_error"]


def test_counts_without_overdispersion_have_no_shape():
    with pytest.raises(RefusalError, match="Use the poisson family"):
        fit_panel(split_panel(PANEL), "has_claim", family="negative_binomial", shape="auto")


@pytest.mark.parametrize(("link", "ratio"), [("cloglog", 30), ("cloglog", 100), ("logit", 100)])
def test_interaction_of_levels_with_different_ranges_has_a_certificate(link, ratio):
    generator, row_count = np.random.default_rng(5 if ratio == 30 else 6), 300_000
    is_truck = generator.integers(0, 2, (2, row_count))[1]
    size = generator.lognormal(0, 0.7, row_count)
    has_claim = generator.random(row_count) < -np.expm1(-np.exp(-2.5 + 0.15 * size))
    values = size * np.where(is_truck, 1000 * ratio, 1000)
    frame = pd.DataFrame({"y": has_claim * 1, "is_truck": is_truck, "value": values})
    fit = fewround.fit(frame, "y ~ C(is_truck) * poly(value, 2)", family="binomial", link=link)
    assert fit.verify() == []
    for _, rows in frame.groupby("is_truck"):  # each level by itself is well conditioned
        expected = fewround.fit(
            rows, "y ~ poly(value, 2)", family="binomial", link=link, tolerance=1e-4
        )
        np.testing.assert_allclose(fit.predict(rows), expected.predict(rows), rtol=1e-3)
