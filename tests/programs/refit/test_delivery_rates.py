"""The change of the rates by each of several deliveries is that of a refit with only that one."""

import pandas as pd
import pytest

from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.delivery_rates import DeliveryGroup
from tests.support.fits import create_policies, fit_locally
from tests.support.refit_limits import OLD, fit_claims, get_limits, list_broken_names, run_night

MODELS = [
    ("claims ~ C(area) + fuel + log(density)", {"exposure": "exposure"}),
    ("claims ~ 0 + C(area)", {"exposure": "exposure"}),
    ("claims ~ C(area, credibility=2000) + fuel", {"exposure": "exposure"}),
    ("claims ~ C(area, credibility=auto) + s(age)", {"exposure": "exposure"}),
    ("claims ~ C(area) + age", {"family": "negative_binomial", "shape": "auto"}),
    ("claims ~ C(area) + age", {"family": "tweedie", "power": 1.5}),
    ("claims ~ C(area) + age", {"family": "gaussian"}),
    ("I(claims > 0) ~ C(area) + age", {"family": "binomial"}),
]


def create_distorted_rows(row_count, seed, area_index=0):
    """The rows of one area have no claims."""
    rows = create_policies(row_count, seed)
    return rows.assign(claims=rows.claims * (rows.area != sorted(set(OLD.area))[area_index]))


def create_bounds(bound=0.01, **fields):
    return Bounds(bound, 1e9, {name: DeliveryGroup({name}, **x) for name, x in fields.items()})


def compute_exact_change(previous, new, old=OLD):
    return get_limits(run_night(previous, new, old=old))["rms_rate_change"]["value"]


@pytest.mark.parametrize(("formula", "settings"), MODELS, ids=str)
def test_each_change_is_that_of_its_own_refit(formula, settings):
    previous = fit_locally(OLD, formula, **settings)
    new = {"faulty": create_distorted_rows(12_000, 1), "correct": create_policies(30_000, 2)}
    document = run_night(previous, new, create_bounds(0.001, faulty={}, correct={}))
    expected = {name: compute_exact_change(previous, {name: new[name]}) for name in new}
    assert document["changes"]["delivery_rate_changes"] == pytest.approx(expected, rel=0.2)


def test_removal_counts_only_for_its_delivery():
    removed, added = create_distorted_rows(12_000, 1), create_policies(3000, 2)
    previous = fit_claims(frame=(rows := pd.concat([OLD, removed], ignore_index=True)))
    bounds = create_bounds(added={})
    bounds.deliveries["removal"] = DeliveryGroup(set(), removed_share=12_000 / 83_000)
    expected = {
        "added": compute_exact_change(previous, {"added": added}, rows),
        "removal": compute_exact_change(previous, {}),
    }
    changes = run_night(previous, {"added": added}, bounds)["changes"]
    assert changes["delivery_rate_changes"] == pytest.approx(expected, rel=0.2)


def test_several_removals_have_no_change_of_their_own():
    new = {name: create_distorted_rows(9000, seed) for seed, name in enumerate("abc", 1)}
    bounds = create_bounds(a={"removed_share": 0.1}, b={"replaces_removal": True}, c={})
    assert list(run_night(fit_claims(), new, bounds)["changes"]["delivery_rate_changes"]) == ["c"]


@pytest.mark.parametrize("is_held", [False, True])
def test_deliveries_that_cancel_are_measured_only_behind_a_hold(is_held):
    rows, exchanges = create_policies(20_000, 1), []
    new = {"a": rows.assign(claims=2 * rows.claims), "b": rows.assign(claims=0)}
    bounds = create_bounds(0.05, a={"is_held": is_held}, b={})
    document = run_night(fit_claims(), new, bounds, exchanges=exchanges)
    assert list_broken_names(document) == ["delivery_rate_change"] * is_held
    assert [item.name for item in exchanges].count("delivery_rates") == 4 * is_held


@pytest.mark.parametrize("settings", [{}, {"where": "age > 40"}], ids=["terms", "rows"])
def test_delivery_is_measured_under_the_model_before_an_update(settings):
    previous, new = fit_claims(), {"new": create_distorted_rows(12_000, 1)}
    model = {"formula": "claims ~ 1", "exposure": "exposure", **settings}
    expected = None if settings else {"": compute_exact_change(previous, new)}
    actual = run_night(previous, new, model=model)["changes"].get("delivery_rate_changes")
    assert actual == (expected and pytest.approx(expected, rel=0.2))
