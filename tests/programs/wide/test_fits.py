"""Wide factors against the exact pooled fit, for each family and from bad starts."""

import numpy as np
import pytest

import fewround
from fewround.programs.binding import wide_terms
from fewround.programs.wide import rounds
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.combinations import refit_on_sources, verify_on_frame
from tests.support.rows import create_source
from tests.support.wide_models import (
    FAMILIES,
    POSTCODE,
    VEHICLE,
    check_against_pooled_fit,
    create_territory,
    fit_on_workers,
    list_grid_pairs,
)

ROWS = create_territory(200_000, 46, 300, rate=1.0, skew=0.3)
TERMS = {
    "shrunk": f"region + fuel + age + {POSTCODE}",
    "unshrunk": "fuel + age + C(postcode)",
    "crossed": f"region + brand + fuel + age + {POSTCODE} + {VEHICLE}",
}


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("terms", TERMS)
def test_fit_is_within_its_bounds(family, terms):
    response, options = FAMILIES[family]
    fit = fewround.fit(ROWS, f"{response} ~ {TERMS[terms]}", **options)
    pooled = check_against_pooled_fit(fit, ROWS)
    assert fit.result.wide.certificate == ("ridge" if terms == "crossed" else "exact")
    assert fit.result.manifest.diagnostics.round_count <= (8 if terms == "crossed" else 4)
    assert verify_on_frame(fit, ROWS) == []
    assert fit.predict(ROWS).to_numpy() == pytest.approx(
        pooled.means, rel=2e-3, abs=0.2 * (family == "gaussian")
    )
    if family in ("poisson", "binomial"):
        assert list(pooled.strength_updates.values()) == pytest.approx(
            [1] * len(pooled.strength_updates), abs=0.005
        )


@pytest.mark.parametrize(
    "terms",
    [
        f"brand + age + C(postcode) + {VEHICLE}",
        "age + C(postcode, Treatment('P00700')) + C(vehicle, credibility=20)",
        f"age + C(postcode, credibility=auto, within=[district, region]) + {VEHICLE}",
        "age + C(district) + C(postcode, credibility=15, within=C(district, credibility=50))",
        f"age + C(region, credibility=auto) + C(brand, credibility=5) + {POSTCODE} + {VEHICLE}",
        f"age + {POSTCODE} + C(district, credibility=auto)",
    ],
)
def test_structure_is_within_its_bounds(terms):
    fit = fit_on_workers(ROWS, f"claims ~ {terms}", exposure="exposure")
    check_against_pooled_fit(fit, ROWS)


@pytest.mark.parametrize("family", ["poisson", "gamma"])
def test_unshrunk_crossed_factors_are_certified_by_hubs(monkeypatch, family):
    monkeypatch.setattr(wide_terms, "_DENSE_BORDER_SIZE", 0)
    response, options = FAMILIES[family]
    fit = fit_on_workers(ROWS, f"{response} ~ fuel + age + C(postcode) + C(vehicle)", **options)
    assert fit.result.wide.certificate == "hubs"
    check_against_pooled_fit(fit, ROWS)


def test_small_second_unshrunk_factor_stays_dense():
    fit = fewround.fit(ROWS, "claims ~ C(postcode) + C(vehicle)", exposure="exposure")
    assert not fit.result.wide.has_estimated_errors
    check_against_pooled_fit(fit, ROWS)


@pytest.mark.parametrize("family", ["poisson", "tweedie"])
def test_heavy_cells_keep_errors_and_rounds(family):
    rows, (response, options) = create_territory(200_000, 46, 500, fleet_count=40), FAMILIES[family]
    rows["exposure"] *= 30
    rows["claims"] *= 30
    rows["loss"] *= 30
    terms = "region + brand + age + C(postcode, credibility=2) + C(vehicle, credibility=2)"
    fit = fit_on_workers(rows, f"{response} ~ {terms}", **options)
    assert fit.result.wide.heavy_cell_count >= 40
    check_against_pooled_fit(fit, rows)
    assert fit.result.manifest.diagnostics.round_count <= 16


def test_nearly_nested_factor_is_fitted_through_its_heavy_cells():
    rows = ROWS.assign(sector=ROWS.postcode.str[1:].astype(int) // 4)
    rows.loc[::200, "sector"] = rows.sector[::200].to_numpy()[::-1]
    fit = fit_on_workers(rows, f"claims ~ age + {POSTCODE} + C(sector, credibility=auto)")
    assert fit.result.wide.heavy_cell_count == 46**2
    check_against_pooled_fit(fit, rows)


def test_rounded_border_keeps_the_bounds(monkeypatch):
    monkeypatch.setattr(rounds, "_SMALL_BORDER_SIZE", 0)
    rows = ROWS.assign(exposure=ROWS.exposure * 1000)
    rows["claims"] = np.random.default_rng(0).poisson(rows.exposure * np.exp(rows.margin / 1000))
    terms = f"region + brand + longitude + age + {POSTCODE} + {VEHICLE}"
    fit = fit_on_workers(rows, f"claims ~ {terms}", tolerance=1e-4, exposure="exposure")
    check_against_pooled_fit(fit, rows)


@pytest.mark.parametrize("family", ["poisson", "binomial", "gamma", "tweedie"])
@pytest.mark.parametrize(
    ("terms", "shift", "noise"), [("crossed", 0, 0.5), ("unshrunk", -3, 2), ("crossed", 800, 0)]
)
def test_bad_start_gives_the_same_fit(family, terms, shift, noise):
    response, options = FAMILIES[family]
    formula = f"{response} ~ {TERMS[terms]}".replace("auto", "20")
    fit, generator = fewround.fit(ROWS, formula, **options), np.random.default_rng(0)
    start = extract_saved_fit(fit.result)
    start.coefficients[0].estimate += shift
    for entry in start.coefficients[fit.result.dense_coefficient_count :]:
        entry.estimate += generator.normal(0, noise)
    restarted = fit_on_workers(ROWS, formula, start, **options)
    assert (np.abs(restarted.params - fit.params) / fit.bse).max() < 0.02


@pytest.mark.parametrize("family", ["poisson", "tweedie", "gaussian"])
def test_wide_and_dense_fits_of_one_model_agree(monkeypatch, family):
    rows, (response, options) = create_territory(40_000, 16, 12), FAMILIES[family]
    formula = f"{response} ~ fuel + s(age, k=6) + {POSTCODE} + {VEHICLE}"
    dense = fewround.fit(rows, formula, **options)
    monkeypatch.setattr(wide_terms, "MAXIMUM_PARAMETER_COUNT", 100)
    wide = fewround.fit(rows, formula, **options)
    assert dense.result.wide is None
    assert wide.result.wide.dense_coefficient_count == 19
    assert (np.abs(wide.params - dense.params) / dense.bse).max() < 0.02
    assert np.abs(wide.bse / dense.bse - 1).max() < 0.02
    for name in ("deviance", "null_deviance", "aic", "scale", "edf"):
        assert getattr(wide, name) == pytest.approx(getattr(dense, name), rel=5e-3), name
    first, second = (
        {entry.term: entry.strength for entry in fit.result.penalty.credibility}
        for fit in (wide, dense)
    )
    assert first == pytest.approx(second, rel=0.02)
    restarted = fewround.fit(rows, formula, start=dense, **options)
    assert restarted.deviance == pytest.approx(wide.deviance, rel=1e-4)


def test_postcode_without_rows_gets_its_neighbours_estimate():
    rows, pairs = ROWS[ROWS.postcode != "P00100"], list_grid_pairs(46)
    formula = "claims ~ age + mrf(postcode, graph='grid')"
    fit = fewround.fit(rows, formula, exposure="exposure", graphs={"grid": pairs}, tolerance=1e-4)
    pooled = check_against_pooled_fit(fit, rows)
    assert list(pooled.strength_updates.values()) == pytest.approx([1], abs=0.005)
    effects = fit.params.filter(like="mrf").to_numpy()
    assert effects[100] == pytest.approx(effects[[54, 99, 101, 146]].mean(), abs=1e-6)
    assert effects.sum() == pytest.approx(0, abs=1e-9)


def test_islands_and_repeated_pairs_of_a_graph():
    islands = {"P00000", "P00001", "P00002", "P00500"}
    pairs = [pair for pair in list_grid_pairs(46) if len(islands.intersection(pair)) != 1]
    pairs += [("P00500", "P00500"), ("Q1", "Q2"), *(pair[::-1] for pair in pairs[:900])]
    terms = (
        f"mrf(postcode, graph=grid) + C(postcode, credibility=auto, within=district) + {VEHICLE}"
    )
    fit = fewround.fit(ROWS, f"claims ~ {terms}", exposure="exposure", graphs={"grid": pairs})
    check_against_pooled_fit(fit, ROWS)
    assert verify_on_frame(fit, ROWS) == []


def test_refit_in_which_every_graph_label_is_new_is_verified():
    """The main part is then one island, whose coefficient the constraint fixes at 0.

    The rounding errors of the fit and the recomputation can be equal, so one seed is not enough.
    """
    formula, problems = f"claims ~ age + mrf(postcode, graph=grid) + {POSTCODE}", []
    for seed in range(6):
        rows = create_territory(6000, 8, 10, rate=1.0, seed=seed)
        fit = fewround.fit(rows, formula, exposure="exposure", graphs={"grid": list_grid_pairs(8)})
        rows["postcode"] = rows.postcode.str.replace("P", "Q")
        problems += verify_on_frame(refit_on_sources(fit, [create_source(rows)]), rows)
    assert [text for text in problems if "pooled" in text] == []


def test_recomputation_finds_a_moved_level():
    fit = fewround.fit(ROWS, f"claims ~ {TERMS['crossed']}", exposure="exposure")
    moved = ROWS.copy()
    moved.loc[moved.postcode == "P00123", "exposure"] *= 1.01
    assert "[P00123] is 0.0" in " ".join(verify_on_frame(fit, moved))
