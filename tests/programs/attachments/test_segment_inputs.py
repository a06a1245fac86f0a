"""Fits that read segments, and keep the values of tables and components, equal those of frames."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.kernels.fused import computed, inputs, plan
from fewround.model.attachments import resolve_attachments
from fewround.programs.fit import fit_model
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.panels import get_column
from tests.support.policy_months import create_monthly_frames, create_monthly_sources, pack_frames
from tests.support.rows import run_program
from tests.support.segment_sources import SegmentedSource

FRAMES = create_monthly_frames(6000, 4)
ROWS = pd.concat(FRAMES)


@pytest.fixture(scope="module")
def source():
    return SegmentedSource(create_monthly_sources(FRAMES), [pack_frames(FRAMES)])


@pytest.fixture(autouse=True)
def compute_every_input(monkeypatch):
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0)
    monkeypatch.setattr(inputs, "_MAXIMUM_ATTACHED_COUNT", 0)
    computed._ARRAYS.clear_values()


def check_fit(source, formula, **options):
    model = resolve_attachments(ModelSpecification(formula=formula, exposure="exposure", **options))
    actual = run_program(fit_model(model.remove_attachments(), FitOptions()), [source])
    expected = fewround.fit(ROWS, formula, exposure="exposure", **options)
    assert np.max(np.abs(get_column(actual, "estimate") - expected.params) / expected.bse) < 0.02
    assert actual["deviance"] == pytest.approx(expected.deviance, rel=1e-5)


def test_each_table_and_reference_has_its_own_values(source):
    for seed, reference in ((0, "A"), (1, "A"), (1, "B")):
        generator = np.random.default_rng(seed)
        zones = {"territory": [f"t{index}" for index in range(270)]}
        zones["zone"] = generator.choice(list("ABC"), 270).tolist()
        zones["loading"] = generator.uniform(0.5, 2, 270).tolist()
        levels = [reference, *sorted(set("ABC") - {reference})]
        formula = f"claims ~ C(lookup(territory, zones.zone), levels={levels})"
        formula += " + offset(log(lookup(territory, zones.loading)))"
        check_fit(source, formula, tables={"zones": zones})
    assert len(computed._ARRAYS.list_keys()) >= 5


@pytest.mark.parametrize("terms", ["fuel + mileage", "region + value", "mileage * C(year)"])
def test_each_component_has_its_own_values(source, terms):
    base = fewround.fit(ROWS, f"claims ~ {terms}", exposure="exposure")
    formula = "claims ~ cover + offset(log(predict(base, exposure=1)))"
    check_fit(source, formula, models={"base": base.document})
