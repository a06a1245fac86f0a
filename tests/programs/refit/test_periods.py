"""What a refit, `predict` and `evaluate` do with a later period."""

import re

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import Fit, RefusalError
from fewround.programs.fit import fit_model
from fewround.programs.review.metrics import evaluate_fit
from fewround.programs.review.pure_premium import PremiumOptions
from fewround.programs.selection.term_tests import compute_term_changes
from fewround.protocol.results import EvaluationResult, FitResult
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.results.rating_tables import list_rating_rows
from tests.support.fits import complete_document, create_policies, fit_locally, split_frame
from tests.support.fixtures import convert_to_release
from tests.support.refits import fit_claims, get_levels, load_saved_fit, refit_locally
from tests.support.rows import run_program
from tests.support.term_tests import run_terms

MONTH = "period(month, cycle=12)"
# An operand for the column `month`, and consecutive periods whose sorted order is another one.
CALENDARS = [
    (MONTH, [11, 12, 1, 2, 3]),
    (MONTH, ["11", "12", "01", "02", "03"]),
    (MONTH, ["Nov", "Dec", "Jan", "Feb", "Mar"]),
    ("period(month, format='%Y-%m')", ["2031-8", "2031-9", "2031-10", "2031-11", "2031-12"]),
    ("month", ["Nov 2030", "Dec 2030", "Jan 2031", "Feb 2031", "Mar 2031"]),
]


def create_periods(column, labels, row_count=1500):
    """Each period has another claim rate, so that a wrong level changes the predictions."""
    frames = [create_policies(row_count, seed) for seed in range(len(labels))]
    return [
        frame.assign(claims=frame.claims * (index + 1), **{column: label})
        for index, (frame, label) in enumerate(zip(frames, labels, strict=True))
    ]


def evaluate_locally(document, frame, severity=None):
    options = severity and PremiumOptions(load_saved_fit(severity), "cost * claims", None, True)
    program = evaluate_fit(load_saved_fit(document), None, [], premium_options=options)
    return msgspec.convert(run_program(program, split_frame(frame)), EvaluationResult)


def fit_with_design(document, frame, formula, **settings):
    model = ModelSpecification(formula=formula, **settings)
    program = fit_model(model, FitOptions(), design_from=load_saved_fit(document))
    return run_program(program, split_frame(frame))


def list_merges(document):
    return [(item["level"], item["fallback"]) for item in document["merged_levels"]]


@pytest.mark.parametrize(("operand", "labels"), CALENDARS)
def test_period_without_a_claim_counts_as_the_latest(operand, labels):
    frames = create_periods("month", labels)
    document = fit_claims(pd.concat(frames[:2]), f"C({operand})")
    document = refit_locally(document, pd.concat(frames[:2]), frames[2])
    assert document["design"]["factors"][0]["periods"] == labels[:3]
    document = refit_locally(document, pd.concat(frames[:3]), frames[3][:5].assign(claims=0))
    assert list_merges(document) == [(labels[3], labels[2])]


def test_merged_period_does_not_make_other_labels_acceptable():
    *frames, new = create_periods("year", [2029, 2031, 2030])
    old, pending = pd.concat(frames), new[:5].assign(claims=0)
    fit = Fit(refit_locally(fit_claims(old, "C(year)"), old, pending))
    expected = fit.predict(new.assign(year=2031))
    for label in (2030, 2032):
        rows = new.assign(year=label)
        assert np.array_equal(fit.predict(rows), expected)
        assert evaluate_locally(fit.document, rows).expected == pytest.approx(expected.sum())
    for label in (2019, 9999):
        with pytest.raises(RefusalError, match=f"no level {label}"):
            fit.predict(new.assign(year=label))
        with pytest.raises(RefusalError, match=f"no level {label}"):
            evaluate_locally(fit.document, new.assign(year=label))


def test_term_tests_refuse_a_later_period():
    frames = create_periods("year", [2029, 2030, 2031])
    document, rows = fit_claims(pd.concat(frames[:2]), "C(year) + age"), pd.concat(frames)
    with pytest.raises(RefusalError, match=r"later period 2031.*Refit on these rows"):
        run_program(compute_term_changes(load_saved_fit(document), ()), split_frame(rows))
    refit = load_saved_fit(refit_locally(document, rows))
    tests = run_program(compute_term_changes(refit, ()), split_frame(rows))["terms"]
    assert [item["degrees_of_freedom"] for item in tests] == [2, 1]


@pytest.mark.parametrize("other_term", ["C(area, credibility=10)", "increasing(C(power))"])
def test_period_without_a_claim_is_merged_beside_a_penalized_term(other_term):
    frames = create_periods("month", [12, 1, 2])
    old = pd.concat(frames[:2])
    document = fit_claims(old, f"C({MONTH}) + {other_term}")
    assert list_merges(refit_locally(document, old, frames[2][:5].assign(claims=0))) == [(2, 1)]


@pytest.mark.parametrize("terms", [f"C({MONTH}) + age", f"{MONTH} * age"])
@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("has_stored_sums", [False, True])
def test_window_that_replaces_all_periods_is_refitted(terms, size, has_stored_sums):
    frames = create_periods("month", [10, 11, 12, 1])
    old, new = pd.concat(frames[:size]), pd.concat(frames[-size:])
    previous = fit_claims(old, terms)
    if has_stored_sums:
        previous = refit_locally(previous, old)
    document, expected = refit_locally(previous, new), fit_claims(new, terms)
    assert get_levels(document) == get_levels(expected)
    assert np.abs((Fit(document).params - Fit(expected).params) / Fit(expected).bse).max() < 2e-4
    previous_total = Fit(previous).predict(new.assign(month=old.month.max())).sum()
    rate_change = document["changes"]["rate_change"]
    assert rate_change == pytest.approx(new.claims.sum() / previous_total - 1, abs=1e-4)


def test_other_factor_whose_labels_are_all_replaced_is_refused():
    frame = create_policies()
    with pytest.raises(RefusalError, match="no level 'a'"):
        refit_locally(fit_claims(frame, "C(area)"), frame.assign(area=frame.area.str.lower()))


@pytest.mark.parametrize("replaces_window", [False, True])
def test_missing_claims_are_named_and_each_remedy_works(replaces_window):
    *frames, new = create_periods("month", ["2030-11", "2030-12", "2031-01"])
    old, empty = pd.concat(frames), new.assign(claims=0)
    previous = fit_claims(old, "month")
    with pytest.raises(RefusalError, match=r"'2031-01'.*missing from the delivery") as raised:
        refit_locally(previous, *([empty] if replaces_window else [old, empty]))
    assert "fallback" not in str(raised.value)
    assert len(get_levels(refit_locally(previous, old, new))[0]) == 3
    assert len(get_levels(refit_locally(previous, old))[0]) == 2
    with pytest.raises(RefusalError, match="claims of these periods were delivered") as raised:
        fit_claims(pd.concat([old, empty]), "month")
    assert "fallback" not in str(raised.value)


@pytest.mark.parametrize("terms", ["C({0}) + age", "fuel * C({0}) + C({0}):age"])
@pytest.mark.parametrize(("operand", "labels"), CALENDARS[::2])
def test_later_period_is_scored_as_the_latest(operand, labels, terms, caplog):
    frames = create_periods("month", labels)
    document, later = (
        fit_claims(pd.concat(frames[:3]), terms.format(operand)),
        pd.concat(frames[3:]),
    )
    expected = Fit(document).predict(later.assign(month=labels[2]))
    earlier_format = convert_to_release(document, "0.5.0")
    for factor in earlier_format["design"]["factors"]:
        del factor["periods"]
    for item in (document, earlier_format):
        assert np.array_equal(Fit(item).predict(later), expected)
        evaluation = evaluate_locally(item, later)
        assert evaluation.expected == pytest.approx(expected.sum())
        table = next(table for table in evaluation.tables if table.name == f"C({operand})")
        assert {group.label for group in table.groups} == set(labels[3:])
    assert f"3,000 rows of a later period used the latest period, {labels[2]!r}" in caplog.text


def test_holdout_of_a_later_period_is_scored_as_the_latest():
    frames = create_periods("month", [12, 1, 2])
    document = fit_locally(pd.concat(frames), f"claims ~ {MONTH}", holdout="month == 2")
    assert document["holdout"]["expected"] == pytest.approx(frames[1].claims.sum())


def test_pure_premium_scores_a_later_period_in_both_models():
    frames = create_periods("year", [2029, 2030, 2031])
    frequency = fit_claims(pd.concat(frames[:2]), "C(year)")
    severity = fit_locally(frames[0], "cost ~ C(year) + age", family="gamma", weights="claims")
    expected = Fit(frequency).predict(frames[2].assign(year=2030))
    expected *= Fit(severity).predict(frames[2].assign(year=2029))
    evaluation = evaluate_locally(frequency, frames[2], severity)
    assert evaluation.expected == pytest.approx(expected.sum())


@pytest.mark.parametrize(
    ("term", "column", "levels", "label"),
    [
        ("C(year)", "year", [2029, 2031], 2028),
        ("C(year)", "year", [2029, 2031], 2030),
        ("C(year)", "year", [2029, 2031], 9999),
        ("C(year, levels=[2029, 2030])", "year", [2029, 2030], 2031),
        (MONTH, "month", [11, 12], 99),
        (MONTH, "month", [11, 12], 0),
        (MONTH, "month", [12, 2], 1),
        (MONTH, "month", [1, 7], 8),
        (MONTH, "month", ["Nov", "Dec"], "Jna"),
        ("C(month)", "month", [11, 12], 1),
        ("C(zone)", "zone", [1, 2], 3),
        ("C(development_month)", "development_month", [22, 23], 999),
        ("C(waiting_period)", "waiting_period", [30, 90], 180),
        ("C(miles_per_month)", "miles_per_month", [500, 1000], 1200),
    ],
)
def test_other_unknown_labels_are_not_scored(term, column, levels, label):
    *frames, new = create_periods(column, [*levels, label])
    document = fit_claims(pd.concat(frames), term)
    with pytest.raises(RefusalError, match=f"no level {label!r}"):
        Fit(document).predict(new)
    with pytest.raises(RefusalError, match=f"no level {label!r}"):
        evaluate_locally(document, new)


@pytest.mark.parametrize("terms", ["power", "fuel:power", "I(power)", "rating"])
@pytest.mark.parametrize("was_text", [False, True])
def test_earlier_design_keeps_the_kind_of_each_term(terms, was_text):
    numbers = create_policies()
    text = numbers.assign(power=numbers.power.astype(str))
    old, new = (text, numbers) if was_text else (numbers, text)
    formula = f"claims ~ {terms}"
    settings = {"terms": {"rating": "power"}} if terms == "rating" else {}
    previous = convert_to_release(fit_locally(old, formula, **settings), "0.3.0")
    for fit in (refit_locally, lambda fit, rows: fit_with_design(fit, rows, formula, **settings)):
        if was_text:
            with pytest.raises(RefusalError, match="had text in the earlier fit"):
                fit(previous, new)
            continue
        # Text that spells numbers converts without loss, and other text is refused.
        estimates = [
            {entry["name"]: entry["estimate"] for entry in document["coefficients"]}
            for document in (fit(previous, new), previous)
        ]
        assert estimates[0] == pytest.approx(estimates[1], abs=1e-3)
        with pytest.raises(RefusalError, match="power"):
            fit(previous, new.assign(power=new.power + " kW"))


def test_earlier_design_allows_a_formula_that_changes_a_kind():
    frame = create_policies()
    previous = fit_locally(frame, "claims ~ power")
    document = fit_with_design(previous, frame, "claims ~ C(power) + fuel")
    assert document["deviance"] == pytest.approx(
        fit_locally(frame, "claims ~ C(power) + fuel")["deviance"]
    )


@pytest.mark.parametrize("merged_index", [2, 3])
def test_terms_and_tables_of_a_refit_include_its_merged_period(merged_index):
    frames = create_periods("month", ["2031-01", "2031-02", "2031-03", "2031-04"])
    frames[merged_index] = frames[merged_index][:5].assign(claims=0)
    earlier, frame = pd.concat(frames[:2]), pd.concat(frames)
    document = refit_locally(fit_claims(earlier, "C(month)"), earlier, pd.concat(frames[2:]))
    ((label, fallback),) = list_merges(document)
    relabelled = frame.replace({"month": {label: fallback}})
    (expected,) = run_terms(fit_claims(relabelled, "C(month)"), ["age"], relabelled)["terms"]
    (actual,) = run_terms(document, ["age"], frame)["terms"]
    assert actual["deviance_change"] == pytest.approx(expected["deviance_change"], rel=1e-3)
    fit, evaluation = msgspec.convert(document, FitResult), evaluate_locally(document, frame)
    evaluation.fit_job_id = fit.job_id
    evaluation.manifest = fit.manifest
    rows = {row["level_1"]: row for row in list_rating_rows(fit, evaluation)}
    exposure = relabelled.exposure[relabelled.month == fallback].sum()
    assert rows[fallback]["exposure"] == pytest.approx(exposure)
    assert (label in rows[fallback]["note"]) == (label < fallback)


def test_second_factor_of_a_column_does_not_inherit_the_saved_levels():
    frame = pd.concat(create_periods("code", ["A", "B", "C"]))
    merged = "C(code, levels=['A', 'B'], fallback='A')"
    for first, second in [(merged, "C(code)"), ("C(code)", merged)]:
        formula = f"claims ~ {first} + {second}:age"
        fit = fit_with_design(fit_claims(frame, first), frame, formula)
        assert fit["deviance"] == pytest.approx(fit_locally(frame, formula)["deviance"])


@pytest.mark.parametrize(
    ("labels", "declaration"),
    [
        ([11, 12, 1], "cycle=12"),
        (["Q3", "Q4", "Q1"], "cycle=4"),
        (["2024M9", "2024M10", "2024M11"], "format='%YM%m'"),
        (["0130", "0131", "0201"], "format='%m%d'"),
        (["301230", "311230", "010131"], "format='%d%m%y'"),
        ([22, 23, 24], "format='%n'"),
    ],
)
def test_refusal_of_an_undeclared_period_names_a_declaration_that_works(labels, declaration):
    *frames, new = create_periods("code", labels)
    old, call = pd.concat(frames), f"period(code, {declaration})"
    previous = fit_claims(old, "C(code)")
    for use_period in (Fit(previous).predict, lambda rows: refit_locally(previous, old, rows)):
        with pytest.raises(RefusalError, match=re.escape(call)):
            use_period(new)
    declared = fit_with_design(previous, old, f"claims ~ {call}", exposure="exposure")
    declared = complete_document(declared)
    assert np.array_equal(*map(Fit(declared).predict, (new, new.assign(code=labels[1]))))
    assert refit_locally(declared, old, new)["design"]["factors"][0]["periods"] == labels


@pytest.mark.parametrize(
    ("option", "labels", "placeholder"),
    [
        ("cycle=12", [11, 12, 1], 999),
        ("cycle=12", [11, 12, 1], 0),
        ("cycle=53", [51, 52, 1], -1),
        ("format='%Y-%m'", ["2030-11", "2030-12", "2031-01"], "unknown"),
    ],
)
def test_label_that_is_no_period_must_be_listed(option, labels, placeholder):
    other, *frames, new = create_periods("code", [placeholder, *labels])
    old, remedy = pd.concat(frames), f"placeholders=[{placeholder!r}]"
    with pytest.raises(RefusalError, match=re.escape(remedy)):
        fit_claims(pd.concat([old, other]), f"period(code, {option})")
    with pytest.raises(RefusalError, match=re.escape(remedy)):
        refit_locally(fit_claims(old, f"period(code, {option})"), old, other)
    document = refit_locally(fit_claims(old, f"period(code, {option}, {remedy})"), old, other)
    assert np.array_equal(*map(Fit(document).predict, (new, new.assign(code=labels[1]))))
    document = refit_locally(document, pd.concat([old, other]), new)
    assert document["design"]["factors"][0]["periods"] == labels


def test_limits_score_a_new_period_as_the_latest_beside_a_placeholder():
    *frames, new = create_periods("code", [999, 24, 48, 96, 120])
    term = "period(code, format='%n', placeholders=[999])"
    previous = fit_claims(old := pd.concat(frames), term)
    expected = Fit(previous).predict(new.assign(code=96)).sum()
    new_blocks = refit_locally(previous, old, new)["changes"]["new_blocks"]
    assert new_blocks["expected"] == pytest.approx(expected)


def test_summary_and_report_show_the_format():
    fit = Fit(fit_claims(pd.concat(create_periods("code", ["2030Q4", "2031Q1"])), "code"))
    note = "code has periods in the format %YQ%q, up to 2031Q1."
    assert note in str(fit.summary())
    assert note in fit.render_report()


@pytest.mark.parametrize(("operand", "labels"), CALENDARS)
def test_refit_constrains_a_new_period_after_the_others(operand, labels):
    frames = create_periods("month", labels)
    document = fit_claims(pd.concat(frames[:2]), f"increasing(C({operand}))")
    refitted = refit_locally(document, pd.concat(frames[:2]), pd.concat(frames[2:]))
    assert list(refitted["design"]["factors"][0]["monotonic_levels"]) == labels


def test_placeholder_has_a_level_only_with_fitted_rows():
    frames = create_periods("month", [11, 12, 999])
    fitted, term = pd.concat(frames[:2]), "period(month, cycle=12, placeholders=[999])"
    with pytest.raises(RefusalError, match=r"placeholders=\[999\]\), and fit the model to rows"):
        Fit(fit_claims(fitted, MONTH)).predict(frames[2])
    document = fit_claims(fitted, term)
    with pytest.raises(RefusalError, match="placeholder 999 has a level only if fitted rows"):
        Fit(document).predict(frames[2])
    prices = Fit(refit_locally(document, fitted, frames[2])).predict(frames[2])
    assert prices.sum() == pytest.approx(frames[2].claims.sum(), rel=0.01)


@pytest.mark.parametrize(
    ("operand", "labels"),
    [
        ("period(month, format='%YM%m')", ["2024M8", "2024M9", "2024M09"]),
        (MONTH, ["12", "01", "1"]),
        ("month", ["Nov 2030", "Dec 2030", "December 2030"]),
    ],
)
def test_second_spelling_of_a_period_is_refused(operand, labels):
    frames = create_periods("month", labels)
    old, rows = pd.concat(frames[:2]), pd.concat(frames)
    with pytest.raises(RefusalError, match="are one period") as refusal:
        refit_locally(fit_claims(old, f"C({operand})"), old, frames[2])
    if operand != "month":
        with pytest.raises(RefusalError, match="are one period"):
            fit_claims(rows, operand)
    remedy = re.search(r"period\(group.*\)", str(refusal.value))[0]
    assert len(fit_claims(rows, remedy)["design"]["factors"][0]["periods"]) == 2
