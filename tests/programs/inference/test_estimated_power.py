"""`power = "auto"`, against the profile likelihood of statsmodels."""

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from scipy.optimize import minimize_scalar

import fewround
from fewround import RefusalError
from fewround.kernels.fused import plan
from fewround.passes.inference.power import PowerRequest
from fewround.protocol.aggregate import unpack_result
from tests.support.combinations import refit_on_sources, verify_on_frame
from tests.support.designs import bind_tables
from tests.support.fits import split_frame
from tests.support.policy_months import create_monthly_frames, create_monthly_sources, pack_frames
from tests.support.rows import compute_reply
from tests.support.segment_sources import SegmentedSource

OPTIONS = {"family": "tweedie", "exposure": "exposure", "weights": "weight"}


def create_losses(power, row_count=1500, unit=100.0):
    generator = np.random.default_rng(0)
    x, exposure = generator.normal(size=row_count), generator.uniform(0.2, 1, row_count)
    weight, means = generator.integers(1, 4, row_count), exposure * np.exp(0.3 * x)
    dispersions = 4 / weight
    counts = generator.poisson(means ** (2 - power) / (dispersions * (2 - power)))
    scales = dispersions * (power - 1) * means ** (power - 1)
    loss = unit * generator.gamma(counts * (2 - power) / (power - 1), scales)
    return pd.DataFrame({"x": x, "exposure": exposure, "weight": weight, "loss": loss})


def compute_profile_likelihood(frame, power):
    family, matrix = sm.families.Tweedie(var_power=power), sm.add_constant(frame.x)
    model = sm.GLM(frame.loss, matrix, family, exposure=frame.exposure, var_weights=frame.weight)
    fit = model.fit(tol=1e-12)

    def compute_loss(log_ratio):
        return -model.loglike(fit.params.to_numpy(), fit.scale * np.exp(log_ratio))

    return -minimize_scalar(compute_loss, bounds=(-1, 1), options={"xatol": 1e-7}).fun


@pytest.mark.parametrize("power", [1.25, 1.5, 1.8])
def test_power_maximizes_the_profile_likelihood(power):
    frame = create_losses(power)
    fit = fewround.fit(frame, "loss ~ x", power="auto", **OPTIONS)
    estimate, error = fit.result.model.power, fit.result.power_estimate.standard_error
    left, middle, right = (
        compute_profile_likelihood(frame, estimate + share * error) for share in (-0.2, 0, 0.2)
    )
    assert abs(right - left) / 0.4 < 0.012  # the distance from the maximum, in standard errors
    assert (2 * middle - left - right) / 0.04 == pytest.approx(1, abs=0.03)
    assert fit.llf == pytest.approx(middle, abs=0.01)
    fixed = fewround.fit(frame, "loss ~ x", power=estimate, **OPTIONS)
    assert fit.aic == pytest.approx(fixed.aic + 2, abs=0.02)
    assert list(fit.bse) == pytest.approx(list(fixed.bse), rel=0.01)
    assert f"The power {estimate:.6g} is a maximum likelihood estimate" in fit.render_report()
    assert not verify_on_frame(fit, frame)


@pytest.mark.parametrize("unit", [1e-6, 1e9])
def test_power_does_not_depend_on_the_unit(unit):
    first, second = (
        fewround.fit(create_losses(1.1, unit=x), "loss ~ x", power="auto", **OPTIONS).result
        for x in (1, unit)
    )
    assert abs(first.model.power - second.model.power) < 0.02 * first.power_estimate.standard_error


def test_refit_estimates_the_power_again():
    first = fewround.fit(create_losses(1.3), "loss ~ x", power="auto", **OPTIONS)
    refit = refit_on_sources(first, split_frame(create_losses(1.7))).result
    assert abs(refit.model.power - 1.7) < 3 * refit.power_estimate.standard_error


def test_deviances_of_segments_are_those_of_the_files(monkeypatch):
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0)
    frames = create_monthly_frames()
    options = {"family": "tweedie", "power": 1.5, "exposure": "exposure"}
    design = bind_tables("claims ~ region + value", pd.concat(frames), **options).design
    request = PowerRequest(design, np.full(len(design.parameter_names), -0.3), (1.2, 1.7))
    segmented = SegmentedSource(create_monthly_sources(frames), [pack_frames(frames)])
    actual, *parts = (
        unpack_result(compute_reply(request, source), request.create_result()).deviances
        for source in (segmented, *create_monthly_sources(frames))
    )
    assert segmented.file_row_count == 0
    assert actual == pytest.approx(sum(parts), rel=1e-11)


@pytest.mark.parametrize(
    ("response", "options", "message"),
    [
        ("counts", {}, "rises at the power 1.01.*Use the poisson family"),
        ("costs", {}, "rises at the power 1.99.*Use the gamma family"),
        ("I(0 * loss)", {"alpha": 1.0, "formula": "0 + x"}, "Every response is 0"),
        ("loss", {"family": "gamma"}, "has no power"),
        ("loss", {"formula": "C(policy, credibility=1)"}, "an estimated `power`"),
    ],
)
def test_model_without_a_power_is_refused(response, options, message):
    generator, options = np.random.default_rng(1), {"family": "tweedie"} | options
    frame = create_losses(1.5, 2500).assign(
        counts=generator.poisson(0.5, 2500),
        costs=generator.lognormal(size=2500),
        policy=range(2500),
    )
    with pytest.raises(RefusalError, match=message):
        fewround.fit(frame, f"{response} ~ {options.pop('formula', 'x')}", power="auto", **options)
