"""`changes` reports what moved, and nothing else."""

import numpy as np
import pandas as pd
import pytest

from fewround import RefusalError
from tests.support.fits import MODELS, create_policies, fit_locally
from tests.support.refit_limits import (
    compute_rms_change,
    fit_claims,
    get_limits,
    list_broken_names,
    run_night,
)

ROWS = create_policies().eval("year = 2020 + policy % 10")
# Terms of different groups share no column, so any combination has full rank.
TERM_GROUPS = (
    (
        "C(area) + area:age",
        "C(area, Treatment(reference='B')) + C(area):age",
        "C(area, fallback='B') * age",
        "C(area, credibility=20) + bs(age, df=4)",
        "area * fuel + cr(age, df=3, constraints='center')",
        "C(area, levels=['B', 'C'], fallback='B') + poly(age, 3)",
    ),
    ("code * poly(year, 3, raw=True)", "year + I(year**2) + I(year**3)", "C(year)", "code:year"),
    ("log(density)", "C(cut(density, [0, 400, inf]))", "C(channel, missing='none')"),
)
LINKS = [(name, {}) for name in MODELS]
LINKS += [("binomial", {"link": link}) for link in ("probit", "cloglog")]


@pytest.mark.parametrize("seed", range(32))
def test_refit_of_unchanged_rows_has_no_change(seed):
    generator = np.random.default_rng(seed)
    family, link = LINKS[seed % 2 and seed // 2 % len(LINKS)]  # half have stored sums
    terms = " + ".join(generator.choice(group) for group in TERM_GROUPS)
    response, settings = MODELS[family]
    previous = fit_locally(ROWS, f"{response} ~ {terms}", 0.01, family=family, **settings, **link)
    changes = (document := run_night(previous, {}, old=ROWS))["changes"]
    assert max(abs(entry["shift"]) for entry in changes["shifts"]) < 0.02
    assert max(abs(limit["value"]) for limit in changes["limits"][:2]) < 1e-3
    assert changes["levels"] == list_broken_names(document) == []


def test_another_spelling_of_the_model_has_no_change():
    model = {"formula": "claims ~ C(area, Treatment('B')) + area:age", "exposure": "exposure"}
    previous = fit_claims("area + area:age", ROWS)
    changes = run_night(previous, {}, model=model, old=ROWS)["changes"]
    assert max(abs(entry["shift"]) for entry in changes["shifts"]) < 0.02


@pytest.mark.parametrize("families", [("gamma", "gaussian"), ("gaussian", "gamma")])
def test_equal_predictions_under_another_link_have_no_change(families):
    previous = fit_locally(ROWS, "cost ~ area", family=families[0])
    document = run_night(
        previous, {}, model={"formula": "cost ~ area", "family": families[1]}, old=ROWS
    )
    assert get_limits(document)["rms_rate_change"]["value"] < 1e-3


def test_rms_change_covers_the_rows_of_a_merged_level():
    previous = fit_claims("C(area, fallback='B') + age", ROWS)
    rows = ROWS.assign(claims=ROWS.claims * (ROWS.area != "D"))
    document = run_night(previous, {"new": rows[6000:]}, old=rows[:6000])
    value = get_limits(document)["rms_rate_change"]["value"]
    assert value == pytest.approx(compute_rms_change(previous, document, rows), rel=0.01)
    assert [(x["level"], x["change"]) for x in document["changes"]["levels"]] == [("D", "removed")]


def test_delivery_noise_is_that_of_the_new_family():
    settings = {"family": "tweedie", "exposure": "exposure"}
    new = {"new": create_policies(1000, 1).eval("loss = 3 * loss")}
    model = {"formula": "loss ~ area", "power": 1.2, **settings}
    same, other = (
        run_night(
            fit_locally(ROWS, "loss ~ area", power=power, **settings), new, model=model, old=ROWS
        )
        for power in (1.2, 1.9)
    )
    assert "delivery_ratio" in list_broken_names(other)
    assert other["changes"]["new_blocks"] == pytest.approx(same["changes"]["new_blocks"], rel=0.03)


def test_removed_period_is_listed_beside_a_merged_one():
    previous, kept = fit_claims("C(year, Treatment(2025))", ROWS), ROWS.query("year > 2020")
    document = run_night(previous, {"new": ROWS[:5].assign(year=2030, claims=0)}, old=kept)
    assert [x["level"] for x in document["merged_levels"]] == [2030]
    assert [(x["level"], x["change"]) for x in document["changes"]["levels"]] == [(2020, "removed")]


@pytest.mark.parametrize("family", ["poisson", "tweedie"])
def test_claim_free_period_of_aggregated_rows_is_refused(family):
    response, settings = MODELS[family]
    old = ROWS.eval("year = 2028 + policy % 3").groupby(["year", "fuel"], as_index=False)
    old = old[[response, "exposure"]].sum()
    previous = fit_locally(pd.concat([old] * 4), f"{response} ~ C(year)", family=family, **settings)
    with pytest.raises(RefusalError, match="claims are missing"):
        run_night(previous, {"new": old[:2].assign(year=2031, **{response: 0})}, old=old)


@pytest.mark.parametrize(
    ("response", "settings"),
    [
        ("claims", {}),
        ("claims", {"weights": "365 * weight"}),
        ("loss", {}),
        ("loss", {"family": "tweedie", "power": 1.5}),
        ("loss", {"dispersion": "pearson"}),
    ],
)
def test_claim_free_period_is_judged_with_its_offset(response, settings):
    old = ROWS.assign(duration=np.log(ROWS.exposure))
    previous = fit_locally(old, f"{response} ~ C(year)", offset="duration", **settings)
    new = old[:500].assign(year=2030, duration=np.log(0.01), **{response: 0})
    assert [x["level"] for x in run_night(previous, {"new": new}, old=old)["merged_levels"]] == [
        2030
    ]
    with pytest.raises(RefusalError, match="claims are missing"):
        run_night(previous, {"new": new.assign(duration=np.log(0.2))}, old=old)


@pytest.mark.parametrize("types", [(int, str), (str, int)])
def test_factor_whose_column_type_changed_has_no_shift(types):
    rows = ROWS.assign(code=ROWS.area.astype("category").cat.codes)
    earlier, current = (rows.astype({"code": item}) for item in types)
    formula = "claims ~ C(code)"
    previous = fit_locally(earlier, formula)
    changes = run_night(previous, {}, model={"formula": formula}, old=current)["changes"]
    assert max(abs(item["shift"]) for item in changes["shifts"]) < 0.01
    assert changes["levels"] == []
