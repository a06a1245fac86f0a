"""The delivery limit finds a bad part of a delivery, and a column in another unit."""

import numpy as np
import pandas as pd
import pytest

from fewround import Fit
from fewround.programs.refit.changes import Bounds
from tests.programs.test_limits import (
    OLD,
    PATHS,
    fit_claims,
    get_limits,
    list_broken_names,
    run_night,
)
from tests.support.fits import MODELS, create_policies, fit_family

BOUNDS = Bounds(None, 1.5)


def create_files(file_count, row_count, seed=1):
    rows = create_policies(file_count * row_count, seed)
    return {f"{i:04}": rows[i * row_count : (i + 1) * row_count] for i in range(file_count)}


@PATHS
@pytest.mark.parametrize("multiplier", [0, 3])
@pytest.mark.parametrize("files_per_month", [1, 25])
def test_bad_month_among_good_ones_breaks_the_limit(settings, multiplier, files_per_month):
    files = create_files(8 * files_per_month, 2000 // files_per_month)
    bad_paths = list(files)[2 * files_per_month : 3 * files_per_month]
    files |= {path: files[path].eval(f"claims = {multiplier} * claims") for path in bad_paths}
    limit = get_limits(run_night(fit_claims(**settings), files, BOUNDS))["delivery_ratio"]
    assert limit["status"] == "broken"
    assert limit["files"][0]["path"] in bad_paths


@pytest.mark.parametrize("family", MODELS)
def test_correct_small_files_pass(family):
    old = create_policies()
    document = run_night(
        fit_family(old, family, "area + age"), create_files(64, 20), BOUNDS, old=old
    )
    assert list_broken_names(document) == []


def test_files_that_are_sorted_by_claims_pass_after_two_accepted_nights():
    document, old, verdicts = fit_claims(), OLD, []
    for seed in range(1, 5):
        rows = create_policies(3000, seed)
        files = {"claims": rows.query("claims > 0"), "others": rows.query("claims == 0")}
        document = run_night(document, files, BOUNDS, old=old)
        old = pd.concat([old, rows], ignore_index=True)
        verdicts.append(bool(list_broken_names(document)))
    assert verdicts == [True, True, False, False]


def run_night_in_unit(term, unit):
    def add_mileage(frame):
        return frame.assign(mileage=np.random.default_rng(0).uniform(0, 25_000, len(frame)))

    old, new = add_mileage(OLD), add_mileage(create_policies(1500, 1))
    new["mileage"] *= unit
    return run_night(fit_claims(f"area + {term}", old), {"new": new}, old=old)


@pytest.mark.parametrize("term", ["mileage", "bs(mileage, df=4)", "fuel:mileage"])
@pytest.mark.parametrize("unit", [0.001, 1, 1000])
def test_weak_column_in_another_unit_breaks_the_limit(term, unit):
    document = run_night_in_unit(term, unit)
    assert ("delivery_ratio" in list_broken_names(document)) == (unit != 1)
    assert ("mileage are in another unit" in Fit(document).summary()) == (unit != 1)


@pytest.mark.xfail(strict=True, reason="README.md, Known issues: a similar or hidden unit")
@pytest.mark.parametrize(
    ("term", "unit"),
    [("mileage", 0.62), ("mileage", np.repeat([1, 0.001], 750)), ("log(mileage + 1)", 0.001)],
)
def test_weak_column_in_a_similar_or_hidden_unit_breaks_a_limit(term, unit):
    assert list_broken_names(run_night_in_unit(term, unit))
