"""Two crossed factors with few rows in each level, against the exact pooled fit."""

import numpy as np
import pytest

import fewround
from fewround import RefusalError
from fewround.programs.binding import wide_terms
from fewround.programs.wide import exact_curvature, recycled_directions
from tests.support.combinations import verify_on_frame
from tests.support.wide_models import (
    FAMILIES,
    POSTCODE,
    VEHICLE,
    check_against_pooled_fit,
    create_sparse_rows,
    fit_on_workers,
    list_grid_pairs,
)

TERMS = f"age + {POSTCODE} + {VEHICLE}"


@pytest.fixture(autouse=True)
def _make_small_factors_wide(monkeypatch):
    monkeypatch.setattr(wide_terms, "MAXIMUM_PARAMETER_COUNT", 100)
    monkeypatch.setattr(wide_terms, "_DENSE_BORDER_SIZE", 0)


def add_heavy_rows(rows):
    """Three of them are the only rows of both of their levels."""
    rows.loc[:9, ["weight", "exposure", "claims", "loss"]] *= 100
    rows.loc[:2, ["postcode", "vehicle"]] = np.arange(9000, 9003)[:, None].repeat(2, axis=1)
    return rows


def separate_groups(rows):
    """Each vehicle occurs in one of eight groups of postcodes, which no term names."""
    return rows.assign(vehicle=rows.vehicle // 8 * 8 + rows.postcode % 8)


CASES = {
    "four rows": lambda: create_sparse_rows(2400, (600, 300), (0.5, 0.5)),
    "two rows": lambda: create_sparse_rows(1200, (600, 500), (0.8, 0.8), rate=3),
    "one row": lambda: create_sparse_rows(900, (3000, 600), (0.6, 0.6), rate=3),
    "zipf": lambda: create_sparse_rows(5000, (700, 300), (0.4, 0.4), skew=1.0),
    "weak factor": lambda: create_sparse_rows(3000, (700, 250), (0.8, 0.15)),
    "no effect": lambda: create_sparse_rows(3000, (700, 250), (0.5, 0.0)),
    "heavy rows": lambda: add_heavy_rows(create_sparse_rows(4000, (600, 250), (0.4, 0.4))),
    "periods": lambda: create_sparse_rows(12_000, (600, 250), (0.5, 0.5), period_count=8),
    "groups": lambda: separate_groups(create_sparse_rows(12_000, (500, 240), (0.7, 0.7), rate=20)),
    "large effects": lambda: create_sparse_rows(5000, (500, 250), (2.0, 2.0)),
}


def check_fit(fit, rows):
    assert fit.result.wide.has_estimated_errors
    pooled = check_against_pooled_fit(fit, rows)
    assert fit.edf == pytest.approx(pooled.degrees_of_freedom, rel=2e-3)
    assert max(map(abs, pooled.strength_steps.values()), default=0) <= 0.005


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("case", CASES)
def test_errors_and_strengths_are_exact(case, family):
    rows, (response, options) = CASES[case](), FAMILIES[family]
    check_fit(fit := fewround.fit(rows, f"{response} ~ {TERMS}", **options), rows)
    if case in ("zipf", "heavy rows"):
        assert verify_on_frame(fit, rows) == []


@pytest.mark.parametrize("family", ["poisson", "gamma"])
@pytest.mark.parametrize(
    "terms",
    [
        "age + C(postcode, credibility=0.1) + C(vehicle, credibility=0.1)",
        f"C(brand) + C(postcode, credibility=auto, within=[district]) + {VEHICLE}",
        f"age + C(brand, credibility=auto) + {POSTCODE} + {VEHICLE}",
        f"age + mrf(label, graph=grid) + {VEHICLE}",
        "age + mrf(label, graph=grid) + C(policy, credibility=auto)",
    ],
)
def test_structure_has_exact_errors_on_several_workers(terms, family):
    rows, (response, options) = create_sparse_rows(3000, (576, 250), (0.6, 0.6)), FAMILIES[family]
    rows = rows.assign(
        label=np.char.mod("P%05d", rows.postcode), policy=(rows.vehicle + 250 * rows.age) % 900
    )
    graphs = {"grid": list_grid_pairs(24)} if "mrf" in terms else None
    fit = fit_on_workers(rows, f"{response} ~ {terms}", graphs=graphs, **options)
    check_fit(fit, rows)


@pytest.mark.parametrize(
    "terms", [f"C(postcode) + {VEHICLE}", f"{POSTCODE} + C(vehicle)", "C(postcode) + C(vehicle)"]
)
def test_unshrunk_factors_have_exact_errors(terms):
    rows = create_sparse_rows(6000, (400, 220), (0.5, 0.5), skew=0.3)
    check_fit(fit_on_workers(rows, f"cost ~ age + {terms}", family="gamma", weights="weight"), rows)


def test_heavy_cells_among_sparse_rows_have_exact_errors():
    rows = create_sparse_rows(18_000, (500, 250), (0.5, 0.5), period_count=12)
    fit = fewround.fit(rows, f"claims ~ C(brand) + {TERMS}", exposure="exposure")
    assert fit.result.wide.heavy_cell_count > 100
    check_fit(fit, rows)


def test_exact_traces_move_strengths_that_the_completion_has_estimated():
    rows = create_sparse_rows(96_000, (400, 220), (0.3, 0.3), period_count=80, rate=0.3)
    rows = rows.sample(frac=1, random_state=0)
    check_fit(fit_on_workers(rows, f"claims ~ {TERMS}", exposure="exposure"), rows)


@pytest.mark.parametrize("family", ["poisson", "gamma", "gaussian"])
def test_strengths_are_those_of_the_dense_method(monkeypatch, family):
    rows, (response, options) = CASES["four rows"](), FAMILIES[family]
    formula = f"{response} ~ {TERMS}".replace("age", "s(age)" if family == "gaussian" else "age")
    wide = fewround.fit(rows, formula, **options)
    monkeypatch.undo()
    dense = fewround.fit(rows, formula, **options)
    assert dense.result.wide is None
    strengths = [
        [item.strength for item in fit.result.penalty.credibility] for fit in (wide, dense)
    ]
    assert strengths[0] == pytest.approx(strengths[1], rel=0.01)
    assert np.abs((wide.params - dense.params) / dense.bse)[-800:].max() < 0.02
    assert np.abs(wide.bse / dense.bse - 1)[-800:].max() < 0.01
    assert wide.edf == pytest.approx(dense.edf, rel=3e-3)


def test_information_without_a_solution_is_refused(monkeypatch):
    monkeypatch.setattr(exact_curvature, "_ITERATION_LIMIT", 2)
    with pytest.raises(RefusalError, match="hardly separate the effects"):
        fewround.fit(CASES["two rows"](), f"margin ~ {TERMS}", family="gaussian")


@pytest.mark.parametrize("family", ["poisson", "gaussian", "tweedie"])
@pytest.mark.parametrize("other", ["", " + C(policy, credibility=auto)"])
def test_solutions_converge_although_islands_give_the_constraint_a_multiplier(other, family):
    rows, (response, options) = create_sparse_rows(12_000, (150, 9), (0.5, 0.1)), FAMILIES[family]
    rows = rows.assign(label=np.char.mod("P%05d", rows.postcode), policy=rows.index % 700)
    terms = f"age + mrf(label, graph=grid) + C(label, credibility=auto, within=district){other}"
    pairs = list_grid_pairs(12) + [(f"P{index:05d}",) * 2 for index in range(144, 150)]
    fit = fewround.fit(rows, f"{response} ~ {terms}", graphs={"grid": pairs}, **options)
    check_against_pooled_fit(fit, rows)
    assert verify_on_frame(fit, rows) == []


def fit_unequal_exposures(deviation, seed=0):
    """`deviation` is that of the log exposures."""
    rows = create_sparse_rows(1500, (300, 300), (0, 0), seed=seed)
    generator = np.random.default_rng(seed)
    effects = generator.normal(0, 0.5, (2, 300))
    rows["exposure"] = generator.lognormal(0, deviation, len(rows))
    rates = np.exp(effects[0, rows.postcode] + effects[1, rows.vehicle])
    rows["claims"] = generator.poisson(rows.exposure * rates)
    return fewround.fit(rows, f"claims ~ {TERMS}", exposure="exposure"), rows


def count_exchanges(deviation):
    return len(fit_unequal_exposures(deviation)[0].result.manifest.exchanges)


def test_very_unequal_exposures_need_at_most_three_times_the_exchanges():
    assert count_exchanges(2.5) <= 3 * count_exchanges(0.5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few slow directions can be kept")
def test_unequal_exposures_of_many_levels_need_at_most_three_times_the_exchanges(monkeypatch):
    """This limit keeps a direction for 8% of the levels, as the real one does for 5,000 levels."""
    monkeypatch.setattr(recycled_directions, "_MAXIMUM_ENTRY_COUNT", 300 * 25)
    assert count_exchanges(2.5) <= 3 * count_exchanges(0.5)


@pytest.mark.parametrize(("deviation", "seed"), [(2.5, 1), (4, 1), (4, 3), (5, 3)])
def test_very_unequal_exposures_have_exact_errors(deviation, seed):
    check_fit(*fit_unequal_exposures(deviation, seed))


def test_directions_beyond_their_memory_limit_are_dropped(monkeypatch):
    monkeypatch.setattr(recycled_directions, "_MAXIMUM_ENTRY_COUNT", 300 * 40)
    check_fit(*fit_unequal_exposures(2.5))


@pytest.mark.parametrize("seed", range(3))
def test_many_rows_with_a_million_times_the_exposure_have_exact_errors(seed):
    rows, generator = create_sparse_rows(600, (300, 300), (0, 0)), np.random.default_rng(seed)
    rows["exposure"] = np.where(generator.random(len(rows)) < 0.2, 1e6, 1.0)
    effects = generator.normal(0, 0.4, (2, 300))
    rates = np.exp(effects[0, rows.postcode] + effects[1, rows.vehicle])
    rows["claims"] = generator.poisson(rows.exposure * rates)
    formula = f"claims ~ {TERMS}".replace("auto", "0.1")
    check_against_pooled_fit(fewround.fit(rows, formula, exposure="exposure"), rows)
