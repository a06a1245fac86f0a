"""The limits of a night, without a cluster: their figures, their causes and their verification."""

import copy

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import Fit, RefusalError
from fewround.programs.refit.changes import NO_BOUNDS, Bounds
from fewround.programs.refit.delivery_ratio import compute_usual_ratio
from fewround.programs.refit.refit import refit_model
from fewround.protocol.results import DeliveryStatistics, FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions
from tests.support.fits import MODELS, complete_document, create_policies, fit_family, fit_locally
from tests.support.refit_limits import (
    NEW,
    OLD,
    PATHS,
    TERMS,
    compute_rms_change,
    fit_claims,
    get_limits,
    list_broken_names,
    list_limit_problems,
    run_night,
)
from tests.support.rows import create_source, run_program


@pytest.mark.parametrize("family", MODELS)
def test_rms_change_is_that_of_the_predictions(family):
    old, new = create_policies(), create_policies(3000, seed=1).assign(density=50.0)
    previous = fit_family(old, family, TERMS)
    document = run_night(previous, {"new": new}, Bounds(0.001), old=old)
    rows = pd.concat([old, new], ignore_index=True)
    weights = rows.weight if "weights" in MODELS[family][1] else 1.0
    limit = get_limits(document)["rms_rate_change"]
    assert limit["value"] == pytest.approx(
        compute_rms_change(previous, document, rows, weights), rel=0.01
    )
    assert limit["terms"][0]["term"] == "log(density)"


@pytest.mark.parametrize("family", MODELS)
def test_noise_range_has_the_width_of_the_standard_error(family):
    response, old = MODELS[family][0], create_policies()
    previous = fit_family(old, family, TERMS)
    weights = old.weight if "weights" in MODELS[family][1] else 1.0
    document = run_night(previous, {"new": old}, old=old)
    residuals = weights * (old[response] - np.asarray(Fit(previous).predict(old)))
    blocks = document["changes"]["new_blocks"]
    width = (
        (blocks["upper"] - blocks["lower"]) * blocks["expected"] / 7 / np.hypot.reduce(residuals)
    )
    assert 0.6 < width < 1.2  # the generator ignores the weights and the shape


@PATHS
def test_ordinary_delivery_passes_with_at_most_one_exchange_over_its_files(settings):
    previous, limited, plain = fit_claims(**settings), [], []
    document = run_night(previous, NEW, exchanges=limited)
    assert {limit["status"] for limit in get_limits(document).values()} == {"passed"}
    assert get_limits(document)["delivery_ratio"]["bound"] == 1.5
    unlimited = run_night(previous, NEW, Bounds(), exchanges=plain)
    assert {limit["status"] for limit in get_limits(unlimited).values()} == {"not_set"}
    shared_names = [item.name for item in plain if item.name != "new_blocks"]
    assert [item.name for item in limited] == shared_names + ["new_parts"] * bool(settings)
    assert (limited[-1].block_ids if settings else limited[0].new_block_ids) == NEW.keys()
    assert ("rate_change" in [item.name for item in limited]) == bool(settings)


@PATHS
@pytest.mark.parametrize(
    "fault",
    [
        "claims = 0",
        "claims = claims * (policy % 3 == 0)",
        "claims = 2 * claims",
        "exposure = 12 * exposure",
    ],
)
def test_bad_files_break_the_delivery_limit_and_are_named(settings, fault):
    bad = {path: frame.eval(fault) for path, frame in NEW.items()}
    document = run_night(fit_claims(**settings), bad | {"good": create_policies(200, seed=3)})
    limit = get_limits(document)["delivery_ratio"]
    assert limit["status"] == "broken"
    assert document["changes"]["exceeds_max_rate_change"]
    assert {item["path"]: item["actual"] for item in limit["files"]} == {
        path: frame.claims.sum() for path, frame in bad.items()
    }
    # The reported value is the smallest bound that passes.
    relaxed = run_night(
        fit_claims(**settings),
        bad | {"good": create_policies(200, seed=3)},
        Bounds(None, limit["value"] * 1.001),
    )
    assert list_broken_names(relaxed) == []


@PATHS
def test_column_in_another_unit_breaks_the_rms_limit_and_its_term_is_named(settings):
    bad = {path: frame.eval("density = density / 1000") for path, frame in NEW.items()}
    previous, exchanges = fit_claims(**settings), []
    document = run_night(previous, bad, exchanges=exchanges)
    assert "mean_rate_change" not in list_broken_names(document)
    [entry] = get_limits(document)["rms_rate_change"]["terms"]
    rows = pd.concat([OLD, *bad.values()], ignore_index=True)
    step = (Fit(document).params - Fit(previous).params)["log(density)"]
    variance = np.cov(np.log(rows.density), aweights=Fit(document).predict(rows))
    assert entry["term"] == "log(density)"
    assert entry["change"] == pytest.approx(abs(step) * variance**0.5, rel=0.01)
    assert ("term_changes" in [item.name for item in exchanges]) == bool(settings)


@pytest.mark.parametrize("family", MODELS)
def test_small_deliveries_raise_no_false_alarm(family):
    old = create_policies(4000)
    previous = fit_family(old, family, "C(area)")
    for seed, row_count in enumerate([1, 2, 5, 10, 30, 100], 1):
        new = {"new": create_policies(row_count, seed)}
        assert list_broken_names(run_night(previous, new, Bounds(None, 1.5), old=old)) == []


def test_usual_ratio_follows_accepted_nights_of_similar_size():
    """A new day has 45% of its claims, and a restated quarter has all of them."""
    document, old, bounds = fit_claims(), OLD, Bounds(None, 1.5)

    def create_day(seed, share=0.45):
        frame = create_policies(3000, seed)
        return frame.assign(claims=np.random.default_rng(seed).binomial(frame.claims, share))

    verdicts = []
    for seed in (1, 2, 3):
        document = run_night(document, {"day": create_day(seed)}, bounds, old=old)
        old = pd.concat([old, create_day(seed)], ignore_index=True)
        verdicts.append(list_broken_names(document))
    assert verdicts == [["delivery_ratio"], [], []]
    assert len(document["changes"]["recent_deliveries"]) == 3
    for new, expected in [
        (create_day(4, 1.0), ["delivery_ratio"]),
        (create_day(4, 0.2), ["delivery_ratio"]),
        (create_policies(15_000, 4), []),
    ]:
        assert list_broken_names(run_night(document, {"new": new}, bounds, old=old)) == expected


def test_usual_ratio_adapts_to_a_lasting_change_within_three_nights():
    earlier, later = (DeliveryStatistics(row_count=1000, ratio=ratio) for ratio in (1.0, 0.5))
    ratios = [compute_usual_ratio([earlier] * 25 + [later] * count, 1000) for count in (1, 3, 4)]
    assert ratios == pytest.approx([1.0, 0.5**0.5, 0.5])


@pytest.mark.parametrize(("ratio", "expected"), [(1.1, 1), (0.8, 0.8), (0.25, 0.5), (0, 0.5)])
def test_first_accepted_anomaly_makes_no_ordinary_night_unusual(ratio, expected):
    recent = [DeliveryStatistics(row_count=1000, ratio=0.25)]
    assert compute_usual_ratio(recent, 1000, ratio) == pytest.approx(expected)


def test_one_accepted_anomaly_does_not_become_usual():
    odd = create_policies(3000, 1).eval("claims = 2 * claims")
    accepted, old = run_night(fit_claims(), {"odd": odd}), pd.concat([OLD, odd])
    assert list_broken_names(accepted) == ["delivery_ratio"]
    assert list_broken_names(run_night(accepted, NEW, old=old)) == []


@PATHS
def test_night_without_fitted_new_rows_passes(settings):
    previous, rows = fit_claims(where="age > 30", **settings), create_policies(100, 1)
    for new in ({}, {"young": rows.assign(age=20)}, {"void": rows.assign(exposure=0.0, claims=0)}):
        assert get_limits(run_night(previous, new))["delivery_ratio"]["value"] == 1


def test_unknown_delivery_breaks_a_stated_or_default_delivery_limit():
    saved = extract_saved_fit(msgspec.convert(fit_claims(), FitResult))
    cases = [(NO_BOUNDS, "not_set"), (Bounds(0.05), "broken"), (Bounds(0.05, 1.5), "broken")]
    for bounds, status in cases:
        program = refit_model(saved, None, bounds)
        document = complete_document(run_program(program, [create_source(OLD)]))
        assert get_limits(document)["delivery_ratio"]["status"] == status
        assert list_limit_problems(document) == []


@pytest.mark.parametrize("term", ["C(area, credibility=auto)", "fuel:C(area, credibility=50)"])
def test_previous_fit_gives_a_new_credibility_level_no_effect(term):
    old = OLD[:12_000].assign(claims=lambda x: x.claims * np.where(x.area == "A", 4, 1))
    new = create_policies(3000, 1).assign(area="E")
    previous = fit_claims(term, old)
    changes = run_night(previous, {"new": new}, old=old)["changes"]
    expected = new.exposure.sum() * np.exp(Fit(previous).params["Intercept"])
    assert changes["new_blocks"]["expected"] == pytest.approx(expected)
    totals = old.claims.sum() + np.array([new.claims.sum(), expected])
    assert changes["rate_change"] == pytest.approx(totals[0] / totals[1] - 1, abs=1e-4)
    assert [(item["level"], item["change"]) for item in changes["levels"]] == [("E", "added")]
    intercept = next(item for item in changes["shifts"] if item["name"] == "Intercept")
    assert intercept["previous"] == pytest.approx(Fit(previous).params["Intercept"])


def test_another_model_is_limited_against_the_previous_fit():
    previous, rows = fit_claims(), pd.concat([OLD, *NEW.values()], ignore_index=True)
    model = {"formula": f"claims ~ {TERMS} + C(code)", "exposure": "exposure"}
    assert list_broken_names(run_night(previous, NEW, model=model)) == []
    bad = {path: frame.assign(claims=0) for path, frame in NEW.items()}
    assert list_broken_names(run_night(previous, bad, model=model)) == ["delivery_ratio"]
    document = run_night(previous, NEW, model=model | {"formula": "claims ~ C(area) + fuel + age"})
    limit = get_limits(document)["rms_rate_change"]
    assert limit["value"] == pytest.approx(compute_rms_change(previous, document, rows))
    assert [item["term"] for item in limit["terms"]] == ["age", "log(density)"]
    assert document["changes"]["previous_job_id"] == "local"


@PATHS
@pytest.mark.parametrize("has_zero_exposure", [False, True])
def test_fit_of_an_earlier_release_is_reviewed_on_the_same_rows(settings, has_zero_exposure):
    """Before 0.4.0, a design had no multipliers, and no type for a numeric column."""
    previous, new = fit_claims(**settings), create_policies(1500, seed=1)
    if has_zero_exposure:
        new.loc[:99, ["exposure", "claims"]] = 0
    else:
        new = new.astype({"density": str})
    expected = run_night(previous, {"new": new})
    previous = copy.deepcopy(previous)
    for name in ("multipliers", "column_types"):
        del previous["design"]["roles"][name]
    actual = run_night(previous, {"new": new})
    assert not actual["changes"]["exceeds_max_rate_change"]
    for name, limit in get_limits(expected).items():
        assert get_limits(actual)[name] == pytest.approx(limit)


def test_model_with_other_zero_weights_is_reviewed_on_its_own_rows():
    old = OLD.assign(weight=OLD.policy % 3)
    model = {"formula": f"claims ~ {TERMS}", "exposure": "exposure", "weights": "weight"}
    previous = fit_claims()
    document = run_night(previous, {}, NO_BOUNDS, model, old)
    before, after = (old.weight @ Fit(item).predict(old) for item in (previous, document))
    assert document["changes"]["rate_change"] == pytest.approx(after / before - 1, abs=1e-5)


def test_previous_fit_that_cannot_score_the_rows_breaks_every_limit():
    model = {"formula": "claims ~ C(area)", "exposure": "exposure"}
    new = {"new": create_policies(100, 1).drop(columns="density")}
    limits = get_limits(run_night(fit_claims(), new, model=model)).values()
    assert [(limit["value"], limit["status"]) for limit in limits] == [(None, "broken")] * 3


def test_verification_finds_flags_that_contradict_the_figures():
    document = run_night(fit_claims(), {"new": create_policies(3000, 1).assign(claims=0)})
    assert list_broken_names(document) == ["delivery_ratio"]
    edits = [
        lambda x: x.update(exceeds_max_rate_change=False),
        lambda x: x.update(rate_change=-0.2),
        lambda x: x.update(max_rate_change=0.01),
        lambda x: x.update(limits=[]),
        lambda x: x.update(limits=x["limits"][:2], exceeds_max_rate_change=False),
        lambda x: x["limits"][1].update(value=0.2),
        lambda x: x["limits"][2].update(value=1.0),
        lambda x: x["limits"][2].update(bound=1e6),
        lambda x: x["new_blocks"].update(actual=900.0),
        lambda x: x["new_blocks"].update(upper=1.0),
    ]
    for index, edit in enumerate(edits):
        edited = copy.deepcopy(document)
        edit(edited["changes"])
        assert list_limit_problems(edited), index


@PATHS
def test_rate_change_is_that_of_the_saved_coefficients(settings):
    def create_rows(row_count, claim_counts):
        claims = np.concatenate([np.arange(row_count) < count for count in claim_counts])
        areas = np.repeat(["A", "B"], row_count)
        return pd.DataFrame({"claims": claims.astype(int), "area": areas, "exposure": 1.0})

    old, new = create_rows(10_000, [1000, 1000]), create_rows(1000, [118, 82])
    previous = fit_claims("area", old, **settings)
    previous["manifest"]["diagnostics"]["tolerance"] = FitOptions().tolerance
    document = run_night(previous, {"new": new}, old=old)
    before, after = (Fit(x).predict(pd.concat([old, new])).sum() for x in (previous, document))
    assert document["changes"]["rate_change"] == pytest.approx(after / before - 1, abs=1e-4)


@PATHS
def test_refit_of_powers_follows_a_corrected_placeholder(settings):
    terms, faulty = (
        "age + I(age ** 2)",
        OLD.assign(age=np.where(OLD.policy % 10, OLD.age, 99_999.0)),
    )
    document = run_night(fit_claims(terms, faulty, **settings), {})
    expected = Fit(fit_claims(terms, **settings))
    assert (abs(Fit(document).params - expected.params) / expected.bse).max() < 0.02


@pytest.mark.parametrize("family", ["poisson", "negative_binomial", "gamma", "tweedie"])
@pytest.mark.parametrize("predictor", [200, 353, 400, 5000])
def test_one_huge_prediction_breaks_a_limit_and_names_its_file(family, predictor):
    old, new = create_policies(), create_policies(1500, 1).astype({"age": float})
    previous = fit_family(old, family, "area + age")
    new.loc[0, "age"] = predictor / Fit(previous).params["age"]
    limit = get_limits(run_night(previous, {"new": new}, old=old))["delivery_ratio"]
    assert (limit["status"], limit["files"][0]["path"]) == ("broken", "new")


def test_claim_free_month_of_overdispersed_fleets_is_refused():
    generator = np.random.default_rng(0)
    rows = pd.DataFrame({"exposure": generator.lognormal(0.5, 2.5, 8000), "month": 203101})
    rows["claims"] = generator.poisson(
        0.1 * rows.exposure * generator.gamma(0.3, 1 / 0.3, len(rows))
    )
    rows.loc[4000:, "month"] = 203102
    previous = fit_claims("C(month)", rows)
    new = pd.DataFrame({"exposure": np.full(100, 3.0), "month": 203103, "claims": 0})
    assert 15 < Fit(previous).predict(new).sum() < 60
    with pytest.raises(RefusalError, match="claims are missing"):
        run_night(previous, {"new": new}, old=rows)
    assert run_night(previous, {"new": new[:10]}, old=rows)["merged_levels"]


def test_damage_ratio_with_total_losses_is_no_count():
    generator, row_count = np.random.default_rng(0), 20_000
    ratios = np.where(generator.random(row_count) < 0.15, 1, generator.uniform(0, 0.1, row_count))
    rows = pd.DataFrame({"ratio": ratios * (generator.random(row_count) < 0.05)})
    rows["month"] = np.resize([203101, 203102], row_count)
    previous = fit_locally(rows, "ratio ~ C(month)", family="tweedie", power=1.5)
    with pytest.raises(RefusalError, match="claims are missing"):
        run_night(previous, {"new": rows[:700].assign(ratio=0.0, month=203103)}, old=rows)
