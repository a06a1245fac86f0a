"""Impact analyses of data frames against pandas and statsmodels on the pooled rows."""

import re

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from tests.support.fits import MODELS, create_policies, create_statsmodels_family
from tests.support.impact import check_groups, check_impact, create_rows, label_bands

HOLDOUT = "policy % 3 == 0"
POLICIES = create_policies(40_000)  # more than a chunk, and than a batch with deferred splines
POLICIES["premium"] = 300 * np.random.default_rng(1).lognormal(0, 0.3, len(POLICIES))
POLICIES["margin"] += 5


def fit_model(formula, frame=POLICIES, **options):
    return fewround.fit(frame, formula, **options)


@pytest.fixture(scope="module")
def new():
    formula = "claims ~ C(area) + bs(age, df=4) + log(density)"
    return fit_model(formula, exposure="exposure", holdout=HOLDOUT)


@pytest.fixture(scope="module")
def old():
    formula = "claims ~ C(area, Treatment('C')) + fuel + cr(age, df=3) + C(power)"
    return fit_model(formula, exposure="exposure", holdout=HOLDOUT)


@pytest.fixture(scope="module")
def severity():
    options = {"family": "gamma", "weights": "claims", "where": "claims > 0", "holdout": HOLDOUT}
    return fit_model("I(loss / claims) ~ C(area) + age", **options)


@pytest.fixture(scope="module")
def rate():
    options = {"family": "tweedie", "power": 1.5, "weights": "exposure", "holdout": HOLDOUT}
    return fit_model("I(loss / exposure) ~ C(area) + fuel", **options)


@pytest.fixture(scope="module")
def holdout():
    return POLICIES.query(HOLDOUT)


def test_two_fits_on_their_holdout(new, old, holdout):
    by = ["channel", "income", "area:channel", "age:fuel", "income:density"]
    evaluation = fewround.evaluate(new, POLICIES, baseline=old, cap=0.05, by=by)
    predictions = new.predict(holdout), old.predict(holdout)
    rows = create_rows(holdout.exposure, holdout.claims, *predictions, cap=0.05)
    check_impact(evaluation, rows)
    impact, segments = evaluation["impact"], evaluation.segments
    assert set(segments) == {"C(area)", "fuel", "C(power)", "age", "density", *by}
    for frame in segments.values():
        keys = []
        for name in frame.index.names:
            values = holdout[name.removeprefix("C(").removesuffix(")")]
            is_banded = name in ("age", "income", "density")
            labels = frame.index.get_level_values(name)
            keys.append(label_bands(values, labels) if is_banded else values.fillna("(null)"))
        check_groups(frame, rows, keys)
    assert {table["name"] for table in impact["segments"] if table["is_requested"]} == set(by)
    alone = fewround.evaluate(old, POLICIES)
    assert impact["baseline_deviance"] == pytest.approx(alone["deviance"], rel=1e-9)
    assert impact["baseline_gini"] == pytest.approx(alone["gini"], abs=1e-9)
    assert (impact["baseline_job_id"], impact["baseline_unit"]) == (old.job_id, "row")
    assert impact["is_baseline_held_out"] and "rebase_factor" not in impact
    assert evaluation.double_lift.exposure.to_numpy() == pytest.approx(
        holdout.exposure.sum() / 10, rel=0.02
    )
    assert max(item["error_bound"] for item in impact["quantiles"]) < 0.002
    assert impact["cap"]["balancing_factor_error_bound"] < 1e-6


def test_baseline_leaves_the_evaluation_unchanged(new, old):
    plain = fewround.evaluate(new, POLICIES, by="channel")
    evaluation = fewround.evaluate(new, POLICIES, by="channel", baseline=old, rebase=True)
    for key in ("row_count", "exposure", "actual", "expected", "deviance", "gini"):
        assert evaluation[key] == pytest.approx(plain[key], rel=1e-12)
    pd.testing.assert_frame_equal(evaluation.lift, plain.lift)
    for name, table in plain.tables.items():
        pd.testing.assert_frame_equal(evaluation.tables[name], table)
    flags = {table["name"]: table["is_in_model"] for table in evaluation["tables"]}
    assert flags["C(area)"] and flags["age"] and not (flags["fuel"] or flags["channel"])
    with pytest.raises(AttributeError, match="pass `baseline`"):
        plain.segments  # noqa: B018


@pytest.mark.parametrize("family", MODELS)
@pytest.mark.parametrize("is_column", [False, True])
def test_every_family(family, is_column):
    response, settings = MODELS[family]
    fit, other = (
        fit_model(f"{response} ~ {terms}", family=family, **settings)
        for terms in ("C(area) + age", "fuel + log(density)")
    )
    frame = POLICIES.assign(current=other.predict(POLICIES))
    evaluation = fewround.evaluate(fit, frame, baseline="current" if is_column else other, cap=0.1)
    weights = frame[settings["weights"]] if "weights" in settings else np.ones(len(frame))
    exposure = frame[settings["exposure"]] if "exposure" in settings else 1.0
    columns = exposure, frame[response], fit.predict(frame), frame.current
    check_impact(evaluation, create_rows(*(weights * column for column in columns), cap=0.1))
    deviance = create_statsmodels_family(family).deviance(frame[response], frame.current, weights)
    impact = evaluation["impact"]
    assert impact["baseline_deviance"] == pytest.approx(deviance, rel=1e-8)
    assert impact["baseline_unit"] == ("weight" if "weights" in settings else "row")
    assert impact.get("is_baseline_held_out") is (None if is_column else False)


def test_baseline_of_another_family_and_exposure_is_scored_in_the_family_of_the_fit(new, holdout):
    other = fit_model("claims ~ fuel", family="negative_binomial", shape=2, offset="log(exposure)")
    evaluation = fewround.evaluate(new, POLICIES, baseline=other)
    means = other.predict(holdout)
    check_impact(
        evaluation, create_rows(holdout.exposure, holdout.claims, new.predict(holdout), means)
    )
    deviance = create_statsmodels_family("poisson").deviance(holdout.claims, means)
    assert evaluation["impact"]["baseline_deviance"] == pytest.approx(deviance)
    assert evaluation["impact"]["is_baseline_held_out"] is False


def test_baseline_with_another_link_and_an_exposure():
    fit, other = (
        fit_model(f"has_claim ~ {terms}", family="binomial", link="cloglog", exposure="exposure")
        for terms in ("C(area)", "age")
    )
    impact = fewround.evaluate(fit, POLICIES, baseline=other)["impact"]
    alone = fewround.evaluate(other, POLICIES)
    assert [impact[key] for key in ("baseline", "baseline_deviance", "baseline_gini")] == (
        pytest.approx([alone[key] for key in ("expected", "deviance", "gini")])
    )
    logit = fit_model("has_claim ~ fuel + age", family="binomial")
    evaluation = fewround.evaluate(logit, POLICIES, baseline=other)
    predictions = logit.predict(POLICIES), other.predict(POLICIES)
    check_impact(evaluation, create_rows(1.0, POLICIES.has_claim, *predictions))
    assert (
        fewround.evaluate(logit, POLICIES, baseline="premium")["impact"]["baseline_deviance"]
        is None
    )


@pytest.mark.parametrize("unit", [None, "row", "weight", "exposure"])
def test_units_of_a_column(unit):
    fit = fit_model("claims ~ C(area) + age", exposure="exposure", weights="weight")
    options = {"baseline": "premium / 1e3", "baseline_unit": unit, "cap": 0.3}
    evaluation, frame = fewround.evaluate(fit, POLICIES, **options), POLICIES
    multiplier, divisor = {
        "row": (1, None),
        "weight": (frame.weight, "weight"),
        "exposure": (frame.weight * frame.exposure, "weight × exposure"),
    }[unit or "weight"]
    columns = (frame.weight * item for item in (frame.exposure, frame.claims, fit.predict(frame)))
    check_impact(evaluation, create_rows(*columns, multiplier * frame.premium / 1e3, cap=0.3))
    impact = evaluation["impact"]
    assert (impact["baseline_column"], impact["baseline_unit"]) == (
        "premium / 1e3",
        unit or "weight",
    )
    assert impact.get("baseline_divisor") == divisor


def test_rebased_annual_premium(new, holdout):
    options = {"baseline": "premium", "baseline_unit": "exposure", "rebase": True, "cap": 0.15}
    evaluation = fewround.evaluate(new, POLICIES, **options)
    expected, premium = new.predict(holdout), holdout.premium * holdout.exposure
    factor, impact = expected.sum() / premium.sum(), evaluation["impact"]
    rows = create_rows(holdout.exposure, holdout.claims, expected, factor * premium, cap=0.15)
    check_impact(evaluation, rows)
    assert impact["rebase_factor"] == pytest.approx(factor)
    deviance = create_statsmodels_family("poisson").deviance(holdout.claims, rows.baseline)
    assert impact["baseline_deviance"] == pytest.approx(deviance)


def test_unit_without_its_column_is_refused():
    fit = fit_model("claims ~ C(area)", offset="log(exposure)")
    with pytest.raises(RefusalError, match="has no exposure and no weights"):
        fewround.evaluate(fit, POLICIES, baseline="premium", baseline_unit="exposure")
    evaluation = fewround.evaluate(
        fit, POLICIES, baseline="premium * exposure", baseline_unit="row"
    )
    assert evaluation["impact"]["baseline"] == pytest.approx(POLICIES.premium @ POLICIES.exposure)


def test_pure_premium_against_each_kind_of_baseline(new, old, severity, rate, holdout):
    old_severity = fit_model(
        "loss ~ fuel", family="gamma", exposure="claims", where="claims > 0", holdout=HOLDOUT
    )
    expected = new.predict(holdout) * severity.predict(holdout)
    for options, baseline in (
        ({"baseline": "premium", "baseline_unit": "exposure"}, holdout.premium * holdout.exposure),
        ({"baseline": rate, "baseline_unit": "exposure"}, rate.predict(holdout) * holdout.exposure),
        (
            {"baseline": old, "baseline_severity": old_severity},
            old.predict(holdout) * old_severity.predict(holdout.assign(claims=1)),
        ),
    ):
        evaluation = fewround.evaluate(new, POLICIES, severity=severity, cap=0.2, **options)
        rows = create_rows(holdout.exposure, holdout.loss, expected, baseline, cap=0.2)
        check_impact(evaluation, rows)
        assert evaluation["deviance"] is evaluation["impact"]["baseline_deviance"] is None
        assert evaluation["leak_check"] == "verified"
    assert evaluation["impact"]["baseline_severity_job_id"] == old_severity.job_id
    with pytest.raises(RefusalError, match=r"predicts claims, but .* of loss.*--baseline-severity"):
        fewround.evaluate(new, POLICIES, severity=severity, baseline=old)


@pytest.mark.parametrize(
    ("options", "unit"), [({"weights": "exposure"}, "weight"), ({}, "exposure")]
)
def test_pure_premium_of_a_rate_model_has_the_unit_of_its_prediction(severity, options, unit):
    frequency = fit_model("I(claims / exposure) ~ fuel", holdout=HOLDOUT, **options)
    frame = POLICIES.assign(premium=frequency.predict(POLICIES) * severity.predict(POLICIES))
    for baseline, expected_unit in (
        ({"baseline": "premium"}, unit),
        ({"baseline": "premium", "baseline_unit": unit}, unit),
        ({"baseline": "premium * exposure", "baseline_unit": "row"}, "row"),
        ({"baseline": frequency, "baseline_severity": severity}, "row"),
    ):
        impact = fewround.evaluate(frequency, frame, severity=severity, **baseline)["impact"]
        assert [impact["minimum_change"], impact["maximum_change"]] == pytest.approx([0, 0])
        assert impact["baseline_unit"] == expected_unit


@pytest.mark.parametrize("offset", ["log(exposure)", "stored + discount", "log(365 * exposure)"])
@pytest.mark.parametrize("unit", ["exposure", "weight"])
def test_baseline_with_the_exposure_in_its_offset_is_no_rate(rate, offset, unit):
    frame = POLICIES.assign(stored=np.log(POLICIES.exposure).round(4))
    other = fit_model("loss ~ age", frame, family="tweedie", power=1.5, offset=offset)
    with pytest.raises(RefusalError, match="State --baseline-unit row"):
        fewround.evaluate(rate, frame, baseline=other, baseline_unit=unit)
    impact = fewround.evaluate(rate, frame, baseline=other, baseline_unit="row")["impact"]
    assert impact["baseline"] == pytest.approx(other.predict(frame.query(HOLDOUT)).sum())


def test_rate_with_another_offset_keeps_it(new, holdout):
    other = fit_model("I(claims / exposure) ~ age", weights="exposure", offset="discount")
    impact = fewround.evaluate(new, POLICIES, baseline=other, baseline_unit="exposure")["impact"]
    assert impact["baseline"] == pytest.approx(other.predict(holdout) @ holdout.exposure)


def test_baseline_of_another_response_needs_its_unit(rate, holdout):
    amount = fit_model("loss ~ age", family="tweedie", power=1.5, exposure="exposure")
    with pytest.raises(RefusalError, match=r"predicts loss, but .*--baseline-unit"):
        fewround.evaluate(rate, POLICIES, baseline=amount)
    expected = rate.predict(holdout) * holdout.exposure
    rows = create_rows(holdout.exposure, holdout.loss, expected, amount.predict(holdout))
    for unit in ("row", "weight", "exposure"):  # the last two score it at an exposure of 1
        check_impact(fewround.evaluate(rate, POLICIES, baseline=amount, baseline_unit=unit), rows)


def test_fit_against_itself_changes_nothing(new):
    evaluation = fewround.evaluate(new, POLICIES, baseline=new, cap=0.1)
    impact = evaluation["impact"]
    assert (
        list(evaluation.distribution.index) == ["-1% to +1%"] and len(evaluation.double_lift) == 1
    )
    changes = [item["change"] for item in impact["quantiles"]]
    assert [*changes, impact["minimum_change"], impact["maximum_change"]] == pytest.approx([0] * 9)
    assert impact["cap"]["off_balance_factor"] == impact["cap"]["balancing_factor"] == 1


@pytest.mark.parametrize("seed", range(6))
def test_bounds_hold_for_tied_and_heavy_tailed_changes(seed):
    generator = np.random.default_rng(seed)
    frame = POLICIES[: int(generator.choice([200, 5000]))].assign(exposure=1.0)
    fit = fit_model("claims ~ fuel", frame, exposure="exposure")
    noise = (
        generator.standard_t(2, len(frame)) if seed % 2 else generator.integers(-2, 3, len(frame))
    )
    frame = frame.assign(premium=np.exp(0.13 * noise.clip(-60, 60)))
    evaluation = fewround.evaluate(fit, frame, baseline="premium", rebase=True, cap=0.2)
    expected = fit.predict(frame)
    baseline = frame.premium * expected.sum() / frame.premium.sum()
    check_impact(evaluation, create_rows(frame.exposure, frame.claims, expected, baseline, cap=0.2))


def test_rows_without_exposure_need_no_baseline(new):
    frame = POLICIES.copy()
    frame.loc[:99, ["exposure", "claims", "premium"]] = 0, 0, np.nan
    evaluation, kept = fewround.evaluate(new, frame, baseline="premium", where="True"), frame[100:]
    check_impact(
        evaluation, create_rows(kept.exposure, kept.claims, new.predict(kept), kept.premium)
    )


@pytest.mark.parametrize(
    ("value", "message", "remedy"),
    [
        (0.0, "baseline premium is zero or negative in 3 of", "premium > 0"),
        (-5.0, "baseline premium is zero or negative in 3 of", "premium > 0"),
        (np.nan, "'premium' has nulls", "notnull()"),
    ],
)
def test_row_without_a_relative_change_is_refused(new, holdout, value, message, remedy):
    frame = POLICIES.copy()
    frame.loc[[0, 3, 6, 7], "premium"] = value
    with pytest.raises(RefusalError, match=message) as error:
        fewround.evaluate(new, frame, baseline="premium")
    assert remedy in str(error.value)
    suggestion = re.search("--where '(.*)'", str(error.value))
    where = suggestion[1] if suggestion else f"{HOLDOUT} and notnull(premium)"
    evaluation = fewround.evaluate(new, frame, baseline="premium", where=where)
    assert evaluation["impact"]["baseline"] == pytest.approx(holdout.premium[3:].sum())


def test_negative_prediction_is_refused():
    fit = fit_model("discount ~ age", family="gaussian")
    with pytest.raises(RefusalError, match="The prediction is zero or negative"):
        fewround.evaluate(fit, POLICIES, baseline="premium")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"baseline": "premum"}, "Did you mean 'premium'"),
        ({"baseline": "fuel"}, "fuel must be a number"),
        ({"baseline": ""}, "baseline"),
        ({"baseline": "premium", "cap": 10}, r"\$\.cap"),
        ({"baseline": "premium", "baseline_unit": "year"}, "baseline_unit"),
        ({"baseline": "premium", "by": "area:fuel:power"}, "by two as in 'A:B'"),
        ({"cap": 0.1}, "`cap` needs a `baseline`"),
        ({"rebase": True}, "`rebase` needs a `baseline`"),
    ],
)
def test_invalid_options_are_refused(new, options, message):
    with pytest.raises(RefusalError, match=message):
        fewround.evaluate(new, POLICIES, **options)


def test_each_model_keeps_its_rule_for_unknown_labels():
    known = POLICIES[POLICIES.area != "D"]
    fit = fit_model("claims ~ C(area) + age", exposure="exposure")
    with pytest.raises(RefusalError, match=r"of baseline has .*'D'"):
        fewround.evaluate(fit, POLICIES, baseline=fit_model("claims ~ C(area)", known))
    for term in ("C(area, credibility=50)", "C(area, fallback='B')"):
        other = fit_model(f"claims ~ {term} + fuel", known, exposure="exposure")
        for first, second in ((fit, other), (other, fit)):
            predictions = first.predict(POLICIES), second.predict(POLICIES)
            rows = create_rows(POLICIES.exposure, POLICIES.claims, *predictions)
            evaluation = fewround.evaluate(first, POLICIES, baseline=second, by="area:fuel")
            check_impact(evaluation, rows)
            check_groups(evaluation.segments["area:fuel"], rows, [POLICIES.area, POLICIES.fuel])


def test_later_period_counts_as_the_latest_one_of_each_fit():
    frame = POLICIES.assign(year=2020 + POLICIES.policy % 5)
    fit, other = (
        fit_model(
            "claims ~ period(year, format='%Y') * fuel",
            frame[frame.year <= last],
            exposure="exposure",
        )
        for last in (2023, 2021)
    )
    rows = create_rows(frame.exposure, frame.claims, fit.predict(frame), other.predict(frame))
    check_impact(fewround.evaluate(fit, frame, baseline=other), rows)


def test_named_term_does_not_replace_the_column_of_a_segment():
    fit = fit_model("claims ~ age", exposure="exposure")
    other = fit_model(
        "claims ~ power", terms={"power": "cut(power, [0, 5, 9])"}, exposure="exposure"
    )
    evaluation = fewround.evaluate(fit, POLICIES, baseline=other, by="power:fuel")
    predictions = fit.predict(POLICIES), other.predict(POLICIES)
    rows = create_rows(POLICIES.exposure, POLICIES.claims, *predictions)
    check_groups(evaluation.segments["power:fuel"], rows, [POLICIES.power, POLICIES.fuel])


def test_baseline_is_a_file_if_its_name_says_so(new, old, tmp_path):
    old.save(tmp_path / "old.json")
    for baseline in (tmp_path / "old.json", str(tmp_path / "old.json")):
        impact = fewround.evaluate(new, POLICIES, baseline=baseline)["impact"]
        assert impact["baseline_job_id"] == old.job_id
    frame = POLICIES.rename(columns={"premium": "abcdef0123456789"})
    with pytest.raises(TypeError, match="not a job id"):
        fewround.evaluate(new, frame, baseline="abcdef0123456789")
    impact = fewround.evaluate(new, frame, baseline="`abcdef0123456789`")["impact"]
    assert impact["baseline"] == pytest.approx(POLICIES.query(HOLDOUT).premium.sum())


def test_report_draws_the_impact_and_escapes_labels(new, old):
    frame = POLICIES.assign(tag=np.where(POLICIES.age > 50, "<b>old</b>", "young"))
    evaluation = fewround.evaluate(new, frame, baseline=old, cap=0.1, by="tag:fuel")
    page = new.render_report(evaluation)
    for text in ("Distribution of changes", "Double lift", "Change by tag:fuel", old.job_id):
        assert text in page
    assert f"{evaluation['impact']['cap']['off_balance_factor']:.4f}" in page
    assert "&lt;b&gt;old&lt;/b&gt; : diesel" in page and "<b>" not in page
