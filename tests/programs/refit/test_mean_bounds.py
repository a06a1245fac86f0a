"""A model's declared bounds hold for the mean of a column in each new file."""

import msgspec
import numpy as np
import pytest

import fewround
from fewround import Fit, RefusalError
from fewround.cli.arguments import UsageError
from fewround.cli.fit_command import MODEL_PARSERS, parse_mean_bounds
from fewround.cli.input_files import read_model_file
from fewround.programs.refit import mean_bounds
from fewround.programs.refit.changes import NO_BOUNDS
from fewround.programs.refit.refit import refit_model
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import ModelSpecification
from tests.support.fits import complete_document, create_policies
from tests.support.refit_limits import OLD, fit_claims, get_limits, list_broken_names, run_night
from tests.support.rows import create_source, run_program

MILEAGE_BOUNDS = {"mileage": (11_000, 14_000)}


def add_mileage(frame, unit=1):
    return frame.assign(mileage=unit * np.random.default_rng(0).uniform(0, 25_000, len(frame)))


def run_bounded_night(files, term="mileage", **settings):
    previous = fit_claims(
        f"area + {term}", add_mileage(OLD), mean_bounds=MILEAGE_BOUNDS, **settings
    )
    return run_night(previous, files, NO_BOUNDS, old=add_mileage(OLD))


@pytest.mark.parametrize(
    ("term", "unit"),
    [
        ("mileage", 0.62),
        ("mileage", np.repeat([1, 0.001], 750)),
        ("mileage", np.r_[[1000] * 3, [1] * 1497]),
        ("clip(mileage, 2000, 9000)", 1000),
        ("cut(mileage, [-1, 10000, inf])", 0.001),
    ],
)
def test_weak_column_in_another_unit_breaks_its_bounds(term, unit):
    files = {"good": add_mileage(create_policies(1500, 2))}
    assert list_broken_names(run_bounded_night(files, term)) == []
    files["bad"] = add_mileage(create_policies(1500, 1), unit)
    limit = get_limits(document := run_bounded_night(files, term))["column_means"]
    assert (limit["status"], limit["value"]) == ("broken", 1)
    expected = {
        "path": "bad",
        "column": "mileage",
        "mean": pytest.approx(files["bad"].mileage.mean()),
    }
    assert limit["means"] == [expected]
    assert "bad (mileage has the mean" in Fit(document).render_report()
    assert "mean mileage: 11000 to 14000" in Fit(document).summary()


def test_mean_is_of_the_selected_values_of_the_whole_file(monkeypatch):
    """Each batch of a sorted file is beyond a bound."""
    monkeypatch.setattr("fewround.model.design.encoding.compute_row_limit", lambda *_: 100)
    monkeypatch.setattr(mean_bounds, "_EXCHANGE_FILE_COUNT", 1)
    rows = add_mileage(create_policies(3000, 1)).sort_values("mileage")
    rows.loc[rows.index[::3], "mileage"] = np.nan
    rows.loc[rows.policy % 7 == 0, "mileage"] = 1e9
    files = {"a": rows, "b": rows.assign(mileage=np.nan)}
    settings = {"term": "fillna(mileage, 0)", "where": "policy % 7 != 0"}
    assert list_broken_names(run_bounded_night(files, **settings)) == []
    files["c"] = rows.eval("mileage = 2 * mileage")
    limit = get_limits(run_bounded_night(files, **settings))["column_means"]
    assert [mean["path"] for mean in limit["means"]] == ["c"]


def test_bounds_replace_the_check_for_a_rescaled_column():
    old, buildings, bicycles = (
        create_policies(row_count, seed) for seed, row_count in enumerate([40_000, 1500, 1500])
    )
    old["density"] = (old.density + 5000) * np.where(old.policy % 2, 1000, 1)
    buildings["density"] = (buildings.density + 5000) * 1000
    bicycles["density"] += 5000
    for settings, expected in (({}, ["density"]), ({"mean_bounds": {"density": (5e3, 1e8)}}, [])):
        previous = run_night(fit_claims(frame=old, **settings), {"buildings": buildings}, old=old)
        document = run_night(previous, {"buildings": buildings, "bicycles": bicycles}, old=old)
        assert document["changes"]["new_blocks"].get("rescaled_columns", []) == expected
        assert ("delivery_ratio" in list_broken_names(document)) == bool(expected)


@pytest.mark.parametrize(("unit", "status"), [(1, "passed"), (1.6, "broken")])
def test_bounds_hold_for_all_files_if_the_new_ones_are_unknown(unit, status):
    previous = fit_claims("mileage", add_mileage(OLD), mean_bounds=MILEAGE_BOUNDS)
    program = refit_model(extract_saved_fit(msgspec.convert(previous, FitResult)), None)
    document = complete_document(run_program(program, [create_source(add_mileage(OLD, unit), "a")]))
    assert get_limits(document)["column_means"]["status"] == status


@pytest.mark.parametrize("name", ["milage", "area", "age"])
def test_bounds_need_a_numeric_column_of_the_model(name):
    with pytest.raises(RefusalError, match=f"names '{name}', which is no numeric column"):
        fewround.fit(add_mileage(OLD), "claims ~ area + mileage", mean_bounds={name: (0, 1)})


def test_reversed_bounds_are_invalid():
    with pytest.raises(msgspec.ValidationError, match="lower and upper bound, in that order"):
        msgspec.convert({"formula": "y ~ x", "mean_bounds": {"x": [2, 1]}}, ModelSpecification)


def test_option_and_model_file_state_the_same_bounds(tmp_path):
    path = tmp_path / "model.toml"
    path.write_text("formula = 'y ~ x + z'\n[mean_bounds]\nx = [-1, 2.5]\nz = [0, 1e4]\n")
    assert read_model_file(path, MODEL_PARSERS)["mean_bounds"] == parse_mean_bounds(
        "x=-1:2.5, z=0:1e4"
    )
    path.write_text(path.read_text() + "exposure = 'years'\n")
    with pytest.raises(UsageError, match="Options belong above"):
        read_model_file(path, MODEL_PARSERS)


def test_infinite_value_that_the_model_accepts_breaks_the_bounds():
    new = add_mileage(create_policies(1500, 1))
    new.loc[7, "mileage"] = np.inf
    document = run_bounded_night({"new": new}, "clip(mileage, 2000, 9000)")
    assert list_broken_names(document) == ["column_means"]
