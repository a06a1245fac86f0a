"""`s(x, z)`: a surface with one strength, and its map."""

import re

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.combinations import verify_on_frame
from tests.support.wide_models import POSTCODE, create_territory


@pytest.fixture(scope="module")
def rows():
    generator = np.random.default_rng(0)
    east, north = generator.uniform([-4, 42], [8, 48], (60_000, 2)).T
    effect = 0.5 * np.sin(east / 2) * np.cos(north - 45)
    claims = generator.poisson(0.3 * np.exp(effect))
    return pd.DataFrame({"east": east, "north": north, "effect": effect, "claims": claims})


def test_surface_recovers_the_effect_with_one_strength(rows):
    fit = fewround.fit(rows, "claims ~ s(east, north)")
    (entry,) = fit.result.penalty.smooths
    assert (len(entry.strengths), entry.coefficient_count) == (1, 48)
    assert np.std(np.log(fit.predict(rows)) - rows.effect) < 0.06
    assert verify_on_frame(fit, rows) == []
    fixed = fewround.fit(rows, f"claims ~ s(north, east, k=40, strength={entry.strengths[0]})")
    assert list(fixed.predict(rows)) == pytest.approx(list(fit.predict(rows)), rel=1e-3)


def test_fit_does_not_depend_on_the_common_unit(rows):
    first = fewround.fit(rows, "claims ~ s(east, north, k=25)")
    second = fewround.fit(rows, "claims ~ s(111 * east, 111 * north, k=25)")
    assert second.edf == pytest.approx(first.edf, rel=0.01)
    assert second.deviance == pytest.approx(first.deviance, abs=0.2)


def test_map_shades_follow_the_effect(rows):
    page = fewround.fit(rows, "claims ~ s(east, north)").render_report()
    cells = np.array(re.findall(r'<rect x="(\d+)" y="(\d+)".*?--shade: (.*?)"', page), float)
    east, north = -4 + (cells[:, 0] + 0.5) / 4, 48 - (cells[:, 1] + 0.5) / 8
    assert len(cells) > 2200
    assert np.corrcoef(cells[:, 2], np.sin(east / 2) * np.cos(north - 45))[0, 1] > 0.97


def test_surface_of_centroids_beside_their_wide_factor():
    rows = create_territory(100_000, 46, 10)
    fit = fewround.fit(rows, f"claims ~ s(longitude, latitude, k=25) + {POSTCODE}")
    assert verify_on_frame(fit, rows) == []
    assert 5 < fit.result.penalty.smooths[0].effective_degrees_of_freedom < 24
    assert "Map of s(longitude, latitude, k=25)" in fit.render_report()
