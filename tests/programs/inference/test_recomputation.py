"""The dense pass against statsmodels, on correct and on altered coefficients."""

import copy
import subprocess
import sys

import numpy as np
import pytest

from fewround import RefusalError
from fewround.passes.inference.dense_sums import CHUNK_ROW_COUNT
from fewround.programs.inference import recomputation
from fewround.programs.inference.recomputation import recompute_fit
from tests.support.fits import (
    MODELS,
    create_policies,
    fit_family,
    fit_locally,
    fit_statsmodels,
    split_frame,
)
from tests.support.rows import create_source, run_program

TERMS = "C(area) * fuel + age + I(age ** 2) + fuel:log(density)"


@pytest.fixture(scope="module")
def policies():
    return create_policies()


@pytest.mark.parametrize("family", MODELS)
@pytest.mark.parametrize("shift", [0.0, 0.005, 0.5])
def test_drift_and_figures_match_statsmodels(policies, family, shift):
    fit, reference = fit_family(policies, family, TERMS), fit_statsmodels(policies, family, TERMS)
    for entry in fit["coefficients"]:
        entry["estimate"] = float(reference.params[entry["name"]])
    fit["coefficients"][3]["estimate"] += shift * float(reference.bse.iloc[3])
    result = run_program(recompute_fit(fit), split_frame(policies))
    assert result["drift"] == pytest.approx(shift, rel=1e-3, abs=2e-5)
    assert result["row_count"] == len(policies)
    assert result["deviance"] == pytest.approx(reference.deviance, rel=1e-8)
    errors = [entry["standard_error"] for entry in result["coefficients"]]
    np.testing.assert_allclose(errors, reference.bse, rtol=1e-3)


def test_rows_without_weight_or_exposure_count_as_in_the_fit(policies):
    frame = policies.copy()
    frame.loc[:999, ["exposure", "claims"]] = 0
    frame.loc[1000:2999, "weight"] = 0
    settings = {"exposure": "exposure", "weights": "weight", "dispersion": "pearson"}
    fit = fit_locally(frame, f"claims ~ {TERMS}", where="age > 20", **settings)
    result = run_program(recompute_fit(fit), split_frame(frame))
    assert result["row_count"] == (frame.age > 20).sum()
    for fitted, recomputed in zip(fit["coefficients"], result["coefficients"], strict=True):
        assert recomputed["drift"] < 1e-3
        assert fitted["standard_error"] == pytest.approx(recomputed["standard_error"], rel=1e-3)
    assert fit["deviance"] == pytest.approx(result["deviance"], abs=1e-3)


def test_gamma_response_far_below_its_mean_keeps_its_score(policies):
    frame = policies.assign(amount=np.where(policies.index % 5, 1 + policies.index % 7, 1e-30))
    fit = fit_locally(frame, "amount ~ age", family="gamma")
    assert run_program(recompute_fit(fit), split_frame(frame))["drift"] < 0.01


def test_batch_of_several_chunks():
    frame = create_policies(2 * CHUNK_ROW_COUNT + 1)
    fit = fit_family(frame, "gamma", TERMS)
    result = run_program(recompute_fit(fit), [create_source(frame)])
    assert result["drift"] < 1e-4


def test_inconsistent_design_is_refused_before_it_reaches_a_worker(policies):
    fit = fit_family(policies, "poisson", "C(area) + age")
    changes = [
        ("parameter_indices", [-1, 1, 2, 99]),
        ("parameter_indices", [1, 2, 3]),
        ("factor_indices", [7]),
        ("variable_index", 5),
        ("name", None),
    ]
    for key, value in changes:
        damaged = copy.deepcopy(fit)
        damaged["design"]["terms"][1][key] = value
        with pytest.raises(RefusalError, match="damaged"):
            next(recompute_fit(damaged))


def test_rows_with_zero_weight_are_not_observations(policies):
    frame = policies.assign(weight=policies.index % 2)
    fit = fit_family(frame, "gamma", "age")
    result = run_program(recompute_fit(fit), split_frame(frame))
    assert result["dispersion"] == pytest.approx(fit["dispersion"], rel=1e-3)


def test_family_without_formulas_is_refused(policies):
    fit = fit_family(policies, "poisson", "age")
    fit["design"]["specification"]["family"] = "inverse_gaussian"
    with pytest.raises(RefusalError, match="no formulas for the family 'inverse_gaussian'"):
        next(recompute_fit(fit))


def test_no_kernel_is_imported():
    script = "import sys, fewround.programs.inference.recomputation; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not [name for name in modules if name.startswith("fewround.kernels")]


def test_row_count_is_that_of_the_rows_that_the_dense_pass_reads(policies, monkeypatch):
    fit, sources = fit_family(policies, "poisson", TERMS), split_frame(policies)
    summarize_inputs = recomputation.summarize_inputs

    def remove_rows_after_validation(*arguments):
        statistics = yield from summarize_inputs(*arguments)
        del sources[0]
        return statistics

    monkeypatch.setattr(recomputation, "summarize_inputs", remove_rows_after_validation)
    result = run_program(recompute_fit(fit), sources)
    assert result["row_count"] == sum(source.row_count for source in sources) < len(policies)
