"""An estimated shape does not depend on the start."""

import copy

import pytest

from fewround.programs.fit import fit_model
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.portfolios import create_frame, parse_fit
from tests.support.rows import create_source, run_program


def test_start_whose_means_are_all_zero_gives_the_same_shape():
    frame = create_frame("negative_binomial")
    model = ModelSpecification(formula="y ~ C(a) + x", family="negative_binomial", shape="auto")
    expected = run_program(fit_model(model, FitOptions()), [create_source(frame)])
    start = copy.deepcopy(expected)
    start["coefficients"][0]["estimate"] = -900.0
    result = run_program(fit_model(model, FitOptions(), parse_fit(start)), [create_source(frame)])
    assert result["model"]["shape"] == pytest.approx(expected["model"]["shape"], rel=1e-3)
