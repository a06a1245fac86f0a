"""A fit is within its own bounds of a reference in extended precision, where rounding matters."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.errors import RefusalError
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from tests.support.combinations import refit_on_sources
from tests.support.extended_precision import fit_reference
from tests.support.panels import fit_panel, get_column, recompute_panel
from tests.support.rows import create_source

ROW_COUNT = 3_000_000


def fit_cells(cells, order, terms, **settings):
    """Fit `row_count` copies of each row of `cells`, sorted by the column `order`, in one task."""
    cells = cells.sort_values(order, ascending=False, kind="stable")
    frame = pd.DataFrame(
        {name: np.repeat(cells[name].to_numpy(), cells.row_count) for name in cells}
    )
    sources = [create_source(frame, batch_row_count=2**20)]
    return fit_panel(sources, "y", terms, weights="weight", **settings)


def check_bounds(fit, reference):
    diagnostics = fit["manifest"]["diagnostics"]
    drift = reference.measure_drift(get_column(fit, "estimate"))
    assert drift <= diagnostics["drift_bound"] <= diagnostics["tolerance"]
    error = np.abs(get_column(fit) / reference.standard_errors - 1).max()
    assert error <= diagnostics["standard_error_bound"] <= 0.01
    assert abs(fit["deviance"] - reference.deviance) <= diagnostics["deviance_error_bound"]


def create_cells(seed, level_shares, year_shares):
    generator = np.random.default_rng(seed)
    level, year, y = np.indices((len(level_shares), 3, 2)).reshape(3, -1)
    rates = generator.uniform(0.03, 0.1) * np.exp(0.1 * level + 0.05 * year)
    shares = (
        np.take(level_shares, level) * np.take(year_shares, year) * np.where(y, rates, 1 - rates)
    )
    counts = generator.multinomial(ROW_COUNT, shares / shares.sum())
    columns = {"level": level, "year": year + 2022, "square": (year + 2022) ** 2, "y": y}
    return pd.DataFrame(columns | {"row_count": counts, "weight": 1}, dtype=np.int32)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("order", ["year", "y"])
@pytest.mark.parametrize("family", ["poisson", "gaussian"])
def test_uncentred_square_of_sorted_rows(family, order, seed):
    cells = create_cells(seed, [0.5, 0.5], [0.01, 0.49, 0.5])
    fit = fit_cells(cells, order, "C(level) * (year + square)", family=family)
    level, year, square = cells.level, cells.year, cells.square
    matrix = np.c_[np.ones(len(cells)), level, year, square, level * year, level * square]
    row_count = ROW_COUNT if family == "gaussian" else None
    assert fit["manifest"]["diagnostics"]["condition_number"] > 1e9
    check_bounds(fit, fit_reference(matrix, cells.y, cells.row_count, 0, row_count))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("order", ["year", "y"])
def test_reference_level_with_one_claim_beside_large_weights(order, seed):
    cells = create_cells(seed, [0, 0.5, 0.5], [1, 1, 1])
    cells.loc[cells.level == 0, "row_count"] = np.int32([24, 1, 24, 0, 24, 0])
    cells.loc[cells.level > 0, "weight"] = 1500
    fit = fit_cells(cells, order, "C(level) + year")
    matrix = np.c_[np.ones(len(cells)), cells.level == 1, cells.level == 2, cells.year]
    check_bounds(fit, fit_reference(matrix, cells.y, 1.0 * cells.row_count * cells.weight))


@pytest.mark.parametrize(
    ("strength", "weight"), [(3000, 1), (10, 1), (10, 10_000), (0.001, 10_000)]
)
def test_credibility_of_uncentred_slopes(strength, weight):
    cells = create_cells(0, [0.5, 0.5], [1, 1, 1]).assign(weight=weight)
    fit = fit_cells(cells, "year", f"C(level, credibility={strength}) * year")
    levels = np.c_[np.ones(len(cells)), np.eye(2)[cells.level]]
    matrix = np.c_[levels, levels * cells.year.to_numpy()[:, None]]
    ridge_weights = [0, strength, strength] * 2
    check_bounds(fit, fit_reference(matrix, cells.y, 1.0 * weight * cells.row_count, ridge_weights))


@pytest.mark.parametrize(
    ("weight", "nesting"),
    [
        (20_000, "undetected"),
        (20_000, "inexact"),
        (20_000, "exact"),
        (2_000_000, "exact"),
        (10**7, "exact"),
    ],
)
def test_credibility_of_slopes_that_are_nested_in_a_factor(monkeypatch, weight, nesting):
    if nesting == "undetected":
        monkeypatch.setattr(
            "fewround.programs.pilot.summary.create_indicator_design", lambda _: None
        )
    generator = np.random.default_rng(0)
    district, year = generator.integers([12, 11], size=(1000, 2)).T
    year, y = year + 2015, generator.poisson(0.4, len(year))
    zone = district % 4
    zone[0] = (zone[0] + (nesting == "inexact")) % 4
    frame = pd.DataFrame({"district": district, "zone": zone, "year": year, "y": y})
    terms = "C(district, credibility=2500) * year + C(zone) * year"
    fit = fit_panel([create_source(frame.assign(weight=weight))], "y", terms, weights="weight")
    columns = {f"C(district, credibility=2500)[{i}]": district == i for i in range(12)}
    columns |= {f"C(zone)[T.{i}]": zone == i for i in range(1, 4)}
    columns |= {f"{name}:year": column * year for name, column in columns.items()}
    columns |= {"Intercept": np.ones(len(y)), "year": year}
    names = get_column(fit, "name")
    matrix = np.column_stack([columns[name] for name in names])
    ridge_weights = [2500 * ("district" in name) for name in names]
    assert (fit["manifest"]["diagnostics"]["condition_number"] > 1e10) == (nesting == "undetected")
    assert recompute_panel([create_source(frame.assign(weight=weight))], fit)["drift"] < 0.01
    check_bounds(fit, fit_reference(matrix, y, np.full(len(y), 1.0 * weight), ridge_weights))


def test_refit_that_needs_precise_sums_reads_the_rows():
    cells = create_cells(0, [0.5, 0.5], [0.01, 0.49, 0.5])
    cells["row_count"] //= 30
    frame = cells.loc[cells.index.repeat(cells.row_count)].reset_index(drop=True)
    fit = fewround.fit(frame, "y ~ C(level) * (year + square)")
    refit = refit_on_sources(fit, [create_source(frame)])
    assert refit.result.manifest.diagnostics.standard_error_bound < 0.002
    np.testing.assert_allclose(refit.bse, fit.bse, rtol=0.002)


def test_error_of_merging_does_not_grow_with_the_number_of_replies():
    merged = merge_aggregates([Aggregate(np.array([0.1]))] * 2**15)
    assert merged.sums[0] == pytest.approx(0.1 * 2**15, rel=1e-15, abs=0)


@pytest.mark.parametrize("factor", [1e-9, 1e-8, 1e8, 1e9])
def test_start_in_other_units_is_no_exact_fit(factor):
    generator = np.random.default_rng(1)
    frame = pd.DataFrame({"x": generator.normal(size=20_000)})
    frame["y"] = generator.gamma(10, np.exp(5 + 0.1 * frame.x))
    start = fewround.fit(frame, f"I(y * {factor}) ~ x", family="gamma")
    fit = fewround.fit(frame, "y ~ x", family="gamma", start=start)
    np.testing.assert_allclose(fit.bse, start.bse, rtol=0.01)


def test_residuals_of_500_rounding_errors_are_no_exact_fit():
    x, noise = np.random.default_rng(0).normal(size=(2, 5000))
    with pytest.raises(RefusalError, match="centre a response"):
        fewround.fit(pd.DataFrame({"x": x, "y": 1e13 + x + noise}), "y ~ x", family="gaussian")


@pytest.mark.parametrize("shape", [2, 10])
def test_deviance_at_an_estimated_shape_is_that_of_the_exact_one(shape):
    generator = np.random.default_rng(0)
    columns = {"x": generator.normal(size=6000), "y": generator.negative_binomial(shape, 0.9, 6000)}
    exact, *fits = (
        fewround.fit(columns, "y ~ x", family="negative_binomial", shape="auto", **options).result
        for options in ({"tolerance": 1e-5}, {}, {"start": fewround.fit(columns, "I(2 * y) ~ x")})
    )
    assert [fit.deviance for fit in fits] == pytest.approx([exact.deviance] * 2, rel=1e-5)
