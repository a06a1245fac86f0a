"""Submodels iterate in batches of bounded memory, whose size does not change their results."""

import tracemalloc

import numpy as np
import pandas as pd
import pytest

from fewround.programs.selection import submodels
from fewround.programs.selection.term_tests import compute_term_changes
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.fits import fit_locally, parse_fit, split_frame
from tests.support.rows import run_program

GENERATOR, NAMES = np.random.default_rng(0), [f"x{index}" for index in range(40)]
FRAME = pd.DataFrame(GENERATOR.normal(size=(6000, len(NAMES))), columns=NAMES).assign(
    zone=np.arange(6000) % 200, fold=np.arange(6000) // 600, y=GENERATOR.poisson(3, 6000)
)


def compute_fold_deviances():
    options = {"alpha": (0.1, 0.03, 0.01, 0.001), "folds": 10, "fold_by": "fold"}
    path = fit_locally(FRAME, "y ~ C(zone)", 0.01, **options)["cross_validation"]["path"]
    return [[point["deviance"], *point["fold_deviances"]] for point in path]


def compute_deviance_changes():
    fit = parse_fit(fit_locally(FRAME, " + ".join(["y ~ C(zone)", *NAMES])))
    result = run_program(compute_term_changes(extract_saved_fit(fit), ()), split_frame(FRAME))
    return [entry["deviance_change"] for entry in result["terms"]]


@pytest.mark.parametrize("compute_figures", [compute_fold_deviances, compute_deviance_changes])
def test_batches_bound_the_memory(monkeypatch, compute_figures):
    expected = compute_figures()
    monkeypatch.setattr(submodels, "_BATCH_BYTES", 2**24, raising=False)
    tracemalloc.start()
    try:
        actual, (_, peak_bytes) = compute_figures(), tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 2**25
    np.testing.assert_allclose(actual, expected, rtol=2e-5, atol=0.04)
