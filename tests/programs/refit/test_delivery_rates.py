"""The change of the rates by each of several deliveries is that of a refit with only that one."""

import pandas as pd
import pytest

from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.delivery_groups import DeliveryGroup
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
    ("claims ~ C(area) + fuel + age", {"exposure": "exposure", "alpha": 0.01}),
    ("claims ~ C(area) + fuel + age", {"exposure": "exposure", "alpha": 0.002, "l1_ratio": 1}),
    ("claims ~ increasing(C(area)) + bounded(fuel, upper=0.01)", {"exposure": "exposure"}),
    ("claims ~ fused(C(area), strength=30) + fuel", {"exposure": "exposure"}),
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


@pytest.mark.parametrize("retained", ["ab", "a", ""])
def test_several_removals_are_exact_with_the_files_of_all_but_one(retained):
    removed = {"a": create_distorted_rows(12_000, 1), "b": create_distorted_rows(5000, 2, 1)}
    new = {name: create_policies(9000, seed) for seed, name in enumerate("abc", 3)}
    previous = fit_claims(frame=pd.concat([OLD, *removed.values()], ignore_index=True))
    fields = {
        x: {"removed_ids": {f"old {x}"}, "removed_share": len(removed[x]) / 107_000} for x in "ab"
    }
    replaced = {f"old {name}": removed[name] for name in retained}
    document = run_night(previous, new, create_bounds(**fields, c={}), replaced=replaced)
    expected = {}
    for name in new:
        rows = pd.concat([OLD, *(removed[x] for x in removed if x != name)], ignore_index=True)
        change = pytest.approx(compute_exact_change(previous, {name: new[name]}, rows), rel=0.2)
        expected[name] = change
    if not retained:  # either may have made both removals
        expected |= {
            x: pytest.approx(compute_exact_change(previous, {x: new[x]}), rel=0.2) for x in "ab"
        }
    assert document["changes"]["delivery_rate_changes"] == expected


@pytest.mark.parametrize("model", [None, {"formula": "claims ~ 1", "exposure": "exposure"}])
def test_new_month_gets_a_coefficient(model):
    old, rows = OLD.assign(month="2030-01"), create_policies(15_000, 1).assign(month="2030-02")
    previous = fit_claims("C(area) + C(month)", old)
    new = {"a": rows.assign(claims=rows.claims * (rows.index % 4 > 0)), "b": old[:10]}
    document = run_night(previous, new, create_bounds(a={}, b={}), model, old)
    expected = compute_exact_change(previous, {"a": new["a"]}, old)
    assert document["changes"]["delivery_rate_changes"]["a"] == pytest.approx(expected, rel=0.2)


@pytest.mark.parametrize(
    "terms", ["C(code, credibility=40)", "C(code, credibility=40) + C(model, credibility=auto)"]
)
@pytest.mark.parametrize("has_removal", [False, True])
def test_wide_effects_count(terms, has_removal):
    def add_codes(rows):
        return rows.assign(
            code=(rows.index % 2500).astype(str), model=(rows.index % 2203).astype(str)
        )

    old, rows = add_codes(OLD), add_codes(create_policies(20_000, 1))
    faulty = rows.assign(claims=rows.claims * (rows.index % 2 * 2))
    previous = fit_claims(f"fuel + {terms}", pd.concat([old, *[faulty] * has_removal]))
    assert previous["wide"]
    new = {
        "faulty": rows if has_removal else faulty,
        "correct": add_codes(create_policies(9000, 2)),
    }
    bounds = create_bounds(0.001, faulty={"removed_share": 0.18 * has_removal}, correct={})
    changes = run_night(previous, new, bounds, old=old)["changes"]["delivery_rate_changes"]
    expected = {
        "faulty": compute_exact_change(previous, {"faulty": new["faulty"]}, old),
        "correct": compute_exact_change(
            previous, {"correct": new["correct"]}, pd.concat([old, *[faulty] * has_removal])
        ),
    }
    assert changes == pytest.approx(expected, rel=0.2)


@pytest.mark.parametrize("is_held", [False, True])
def test_deliveries_that_cancel_are_measured_only_behind_a_hold(is_held):
    rows, exchanges = create_policies(20_000, 1), []
    new = {"a": rows.assign(claims=2 * rows.claims), "b": rows.assign(claims=0)}
    bounds = create_bounds(0.05, a={"is_held": is_held}, b={})
    document = run_night(fit_claims(), new, bounds, exchanges=exchanges)
    assert list_broken_names(document) == ["delivery_rate_change"] * is_held
    assert [item.name for item in exchanges].count("delivery_rates") == 4 * is_held


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"where": "age > 40"},
        {"formula": "I(claims - 1) ~ 1", "family": "gaussian", "exposure": None},
    ],
    ids=["terms", "rows", "response"],
)
def test_delivery_is_measured_under_the_model_before_an_update(settings):
    previous, new = fit_claims(), {"new": create_distorted_rows(12_000, 1)}
    model = {"formula": "claims ~ 1", "exposure": "exposure", **settings}
    actual = run_night(previous, new, model=model)["changes"]["delivery_rate_changes"]
    assert actual == pytest.approx({"": compute_exact_change(previous, new)}, rel=0.2)


def test_rows_that_the_model_before_an_update_cannot_fit_have_no_change():
    rows = create_policies(12_000, 1)
    new = {"new": rows.assign(claims=rows.claims - (rows.age <= 40))}
    model = {"formula": "claims ~ 1", "exposure": "exposure", "where": "age > 40"}
    assert run_night(fit_claims(), new, model=model)["changes"]["delivery_rate_changes"] == {
        "": None
    }
