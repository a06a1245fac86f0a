"""A gamma refit whose passes share one exchange has the result of the general path."""

import functools

import pandas as pd
import pytest

from fewround import Fit
from fewround.errors import RefusalError
from fewround.programs.refit import refit
from fewround.programs.refit.changes import Bounds
from tests.support.fits import create_policies, fit_locally
from tests.support.refit_limits import (
    DEFAULT_BOUNDS,
    OLD,
    TERMS,
    compute_rms_change,
    get_limits,
    list_broken_names,
    run_night,
)

SMALL_NIGHT = {"new.parquet": create_policies(100, 1)}
MODELS = {
    "plain": {},
    "weights": {"weights": "weight", "where": "claims > 0"},
    "exposure": {"exposure": "exposure"},
    "offset": {"offset": "discount"},
    "fixed-dispersion": {"dispersion": "fixed"},
}


@functools.cache
def fit_costs(name="plain", terms=TERMS):
    return fit_locally(OLD, f"cost ~ {terms}", tolerance=0.01, family="gamma", **MODELS[name])


def check_night(previous, new, monkeypatch, bounds=DEFAULT_BOUNDS, old=OLD):
    """Return the result and the names of its exchanges, as its manifest lists them."""
    exchanges = []
    actual = run_night(previous, new, bounds, old=old, exchanges=exchanges)
    with monkeypatch.context() as patch:
        patch.setattr(refit, "supports_severity_rounds", lambda _: False)
        expected = run_night(previous, new, bounds, old=old)
    fit, reference = Fit(actual), Fit(expected)
    assert ((fit.params - reference.params) / reference.bse).abs().max() < 1e-6
    assert fit.bse.to_numpy() == pytest.approx(reference.bse.to_numpy(), rel=1e-7)
    for name in ("deviance", "null_deviance", "dispersion", "log_likelihood", "row_count"):
        assert actual[name] == pytest.approx(expected[name], rel=1e-9), name
    ratio = expected["actual_over_expected"]
    assert actual["actual_over_expected"] == pytest.approx(ratio, abs=1e-8)
    changes, limits = expected["changes"], get_limits(expected)
    assert actual["changes"]["rate_change"] == pytest.approx(changes["rate_change"], abs=1e-8)
    for name, limit in get_limits(actual).items():
        assert limit["status"] == limits[name]["status"]
        assert limit["value"] == pytest.approx(limits[name]["value"], rel=1e-3, abs=1e-8)
    assert actual["changes"]["new_blocks"] == changes["new_blocks"]
    return actual, [item.details.name or item.name for item in exchanges]


@pytest.mark.parametrize("name", MODELS)
def test_ordinary_night_has_one_exchange(name, monkeypatch):
    assert check_night(fit_costs(name), SMALL_NIGHT, monkeypatch)[1] == ["round"]


@pytest.mark.parametrize(
    "terms", ["bs(age, df=4) + C(power)", "poly(age, 2) + fuel * log(density)"]
)
def test_values_beyond_the_fitted_range_need_no_other_kind_of_exchange(terms, monkeypatch):
    new = create_policies(100, 1)
    new.loc[0, "age"] = OLD.age.max() + 1
    _, names = check_night(fit_costs(terms=terms), {"new.parquet": new}, monkeypatch)
    assert set(names) <= {"round", "moments", "ranges"}


def test_large_night_only_adds_rounds(monkeypatch):
    new = create_policies(30_000, 1)
    new["cost"] *= 1 + 0.1 * (new.area == "A")
    assert check_night(fit_costs(), {"new.parquet": new}, monkeypatch)[1] == ["round", "round"]


def test_new_level_takes_the_general_path_without_repeating_the_first_passes(monkeypatch):
    old, terms = OLD.assign(month="2028-01"), "fuel + period(month, format='%Y-%m')"
    old.loc[::2, "month"] = "2028-02"
    previous = fit_locally(old, f"cost ~ {terms}", family="gamma")
    new = {"new.parquet": create_policies(2000, 1).assign(month="2028-03")}
    actual, names = check_night(previous, new, monkeypatch, old=old)
    assert len(actual["coefficients"]) == len(previous["coefficients"]) + 1
    assert names[0] == "levels"
    assert {"levels", "new_parts"}.isdisjoint(names[1:])


@pytest.mark.parametrize("share", [0.9999, 1.0001])
def test_exact_sums_decide_a_limit_that_the_change_is_near(share, monkeypatch):
    new = create_policies(500, 1)
    new["cost"] *= 1 + 0.2 * (new.area == "A")
    night, rows = {"new.parquet": new}, pd.concat([OLD, new])
    change = compute_rms_change(fit_costs(), run_night(fit_costs(), night), rows)
    actual, names = check_night(fit_costs(), night, monkeypatch, Bounds(share * change, 10.0))
    assert "rate_change" in names
    assert ("rms_rate_change" in list_broken_names(actual)) == (share < 1)


def test_distant_start_takes_the_general_path(monkeypatch):
    old = OLD.assign(cost=OLD.cost * (1 + 1e4 * (OLD.area == "A")))
    assert "summary" in check_night(fit_costs(), SMALL_NIGHT, monkeypatch, old=old)[1]


@pytest.mark.parametrize(
    ("column", "value", "message"),
    [("cost", 0.0, "positive"), ("density", None, "null"), ("area", "E", "no level 'E'")],
)
def test_invalid_row_is_refused_with_its_file(column, value, message):
    new = create_policies(100, 1)
    new.loc[3, column] = value
    with pytest.raises(RefusalError, match=rf"{message}.*new\.parquet"):
        run_night(fit_costs(), {"new.parquet": new})
