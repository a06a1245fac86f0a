"""The families and the oracle agree with finite differences and with statsmodels."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
import statsmodels.formula.api as smf
from scipy.special import gammaln, logsumexp

from fewround.errors import RefusalError
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import FAMILIES_BY_NAME
from fewround.model.formula.parser import check_specification
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification
from tests.support.batches import FAMILY_OPTIONS, create_design, create_family, draw_response
from tests.support.oracle import fit_dense

REFERENCE_FAMILIES = {
    "poisson": sm.families.Poisson(),
    "binomial": sm.families.Binomial(),
    "gamma": sm.families.Gamma(sm.families.links.Log()),
    "tweedie": sm.families.Tweedie(var_power=1.4),
    "gaussian": sm.families.Gaussian(),
    "negative_binomial": sm.families.NegativeBinomial(alpha=1 / 2.5),
}
for_each_family = pytest.mark.parametrize("name", FAMILIES_BY_NAME)


def create_batch(**arrays):
    columns = {role: Column("float", np.asarray(values, float)) for role, values in arrays.items()}
    roles = map(columns.get, ("response", "exposure", "offset", "weights"))
    return EncodedBatch(len(arrays["response"]), (), (), *roles)


@for_each_family
def test_derivatives_match_finite_differences(name):
    family, generator, step = create_family(name), np.random.default_rng(0), 1e-5
    response = draw_response(generator, name, 200, 1.0).astype(float)
    predictor = generator.uniform(-4, 4, 200)
    score, observed, expected, _, _ = family.evaluate_rows(response, predictor)
    above, below = (family.evaluate_rows(response, predictor + shift) for shift in (step, -step))
    slopes = [(high - low) / (2 * step) for high, low in zip(above, below, strict=True)]
    np.testing.assert_allclose(-slopes[3] / 2, score, rtol=1e-6, atol=1e-8)
    np.testing.assert_allclose(-slopes[0], observed, rtol=1e-6)
    assert np.all(np.abs(slopes[1]) <= family.curvature_rate * observed * (1 + 1e-6))
    # The observed information is linear in the response, and the loss is zero at the mean.
    mean = family.compute_mean(predictor)
    at_mean = family.evaluate_rows(mean, predictor)
    np.testing.assert_allclose(at_mean[1], expected)
    np.testing.assert_allclose(at_mean[3], 0, atol=1e-12)
    np.testing.assert_allclose(family.apply_link(mean), predictor)
    assert family.is_canonical == np.allclose(observed, expected)


@for_each_family
def test_oracle_and_log_likelihood_match_statsmodels(name):
    family, generator = create_family(name), np.random.default_rng(1)
    frame = pd.DataFrame(generator.uniform(0.5, 2, (600, 4)), columns=["x", "e", "o", "w"])
    frame = frame.assign(y=draw_response(generator, name, 600, 0.8), a=generator.choice(3, 600))
    exposure = "e" if family.link == "log" else None
    options = {"offset": frame.o, "var_weights": frame.w, "exposure": frame.get(exposure)}
    model = smf.glm("y ~ C(a) + x", frame, family=REFERENCE_FAMILIES[name], **options)
    expected = model.fit(scale=None if family.has_fixed_dispersion else "X2", tol=1e-13)
    roles = {"exposure": exposure, "offset": "o", "weights": "w"}
    actual = fit_dense(frame, "y ~ C(a) + x", name, **roles, **FAMILY_OPTIONS[name])
    np.testing.assert_allclose(actual.estimates, expected.params[actual.names], atol=1e-6)
    np.testing.assert_allclose(actual.standard_errors, expected.bse[actual.names], rtol=1e-6)
    assert actual.deviance == pytest.approx(expected.deviance)
    assert actual.dispersion == pytest.approx(expected.scale)
    null_model = smf.glm("y ~ 1", frame, family=REFERENCE_FAMILIES[name], **options)
    assert actual.null_deviance == pytest.approx(null_model.fit().deviance)

    dispersion = 0.7 if family.has_dispersion_parameter else 1.0
    batches = [create_batch(response=frame.y, weights=frame.w)]
    saturated = compute_saturated_log_likelihood(family, dispersion, batches)
    log_likelihood = saturated - actual.deviance / (2 * dispersion)
    assert log_likelihood == pytest.approx(model.loglike(expected.params, scale=dispersion))


@for_each_family
def test_rows_without_weight_or_exposure_add_no_likelihood(name):
    family = create_family(name)
    padded = create_batch(response=[0.5, 1, 0, 0.3], weights=[2, 1, 1, 0], exposure=[1, 1, 0, 1])
    plain = create_batch(response=[0.5, 1], weights=[2, 1])
    actual, expected = (compute_saturated_log_likelihood(family, 2, [b]) for b in (padded, plain))
    assert actual == expected


@pytest.mark.parametrize(("power", "weight"), [(1.01, 30), (1.01, 1e-6), (1.01, 1e4), (1.005, 0.8)])
def test_tweedie_likelihood_is_right_where_its_argument_overflows(power, weight):
    family = replace(create_family("tweedie"), parameter=power)
    counts, rate, shape = np.arange(1, 20_000), weight / (2 - power), (2 - power) / (power - 1)
    poisson = counts * np.log(rate) - rate - gammaln(counts + 1)
    gamma = counts * shape * np.log(rate * shape) - rate * shape - gammaln(counts * shape)
    batches = [create_batch(response=[1.0], weights=[weight])]
    actual = compute_saturated_log_likelihood(family, 1.0, batches)
    assert actual == pytest.approx(logsumexp(poisson + gamma), abs=1e-7)


def test_binomial_sums_are_exact_for_extreme_predictors():
    batch = create_batch(response=[1, 0, 0, 1], offset=[3e4, -3e4, 2e4, -1e3])
    actual = compute_sums(create_design([], 0), create_family("binomial"), [0.0], [batch])
    assert actual.deviance == pytest.approx(2 * (2e4 + 1e3))
    assert actual.gradient[0] == pytest.approx(0) and actual.hessian[0, 0] == pytest.approx(0)


@pytest.mark.parametrize(
    ("name", "valid_responses"),
    [
        ("poisson", [0, 0.5, 1, 2]),
        ("binomial", [0, 0.5, 1]),
        ("gamma", [0.5, 1, 2]),
        ("tweedie", [0, 0.5, 1, 2]),
        ("gaussian", [-1, 0, 0.5, 1, 2]),
        ("negative_binomial", [0, 0.5, 1, 2]),
    ],
)
def test_domain(name, valid_responses):
    responses = np.array([-np.inf, -1, 0, 0.5, 1, 2, np.inf, np.nan])
    assert (
        responses[create_family(name).find_valid_responses(responses)].tolist() == valid_responses
    )


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"family": "poison"}, "Did you mean 'poisson'"),
        ({"family": "gamma", "link": "inverse"}, "has the log link"),
        ({"family": "tweedie"}, "none was given"),
        ({"family": "tweedie", "power": 2}, "less than 2, or 'auto', but it is 2"),
        ({"family": "negative_binomial", "shape": 0}, "greater than 0"),
        ({"family": "negative_binomial", "shape": np.nan}, "it is nan"),
        ({"power": 1.5}, "has no power"),
        ({"family": "gaussian", "exposure": "e"}, "as weights or as an offset"),
    ],
)
def test_invalid_family_options_are_refused(options, message):
    with pytest.raises(RefusalError, match=message) as raised:
        check_specification(ModelSpecification(formula="y ~ 1", **options))
    assert raised.value.reason.code == "invalid_model"
