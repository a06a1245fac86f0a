"""The order of periods, and what a refit, `predict` and `evaluate` do with a later one."""

import copy

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import Fit, RefusalError
from fewround.expressions.nodes import create_column
from fewround.model.design.design import Factor
from fewround.model.design.periods import map_later_periods, order_periods
from fewround.programs.fit import fit_model
from fewround.programs.review.metrics import evaluate_fit
from fewround.programs.review.pure_premium import PremiumOptions
from fewround.programs.selection.term_tests import compute_term_changes
from fewround.protocol.results import EvaluationResult, FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.results.rating_tables import list_rating_rows
from tests.programs.test_refit import fit_claims, get_levels, refit_locally
from tests.programs.test_terms import run_terms
from tests.support.fits import create_policies, fit_locally, split_frame
from tests.support.rows import run_program

# A column's name and consecutive periods, whose sorted order is mostly another one.
CALENDARS = [
    ("month", [11, 12, 1, 2, 3]),
    ("month", ["11", "12", "01", "02", "03"]),
    ("month", ["8", "9", "10", "11", "12"]),
    ("month", ["Nov", "Dec", "Jan", "Feb", "Mar"]),
    ("period", ["November", "Dezember", "Januar", "Februar", "März"]),
    ("month", ["Nov 2030", "Dec 2030", "Jan 2031", "Feb 2031", "Mar 2031"]),
    ("month", ["11/2030", "12/2030", "1/2031", "2/2031", "3/2031"]),
    ("quarter", ["Q3 2030", "Q4 2030", "Q1 2031", "Q2 2031", "Q3 2031"]),
    ("week", [51, 52, 1, 2, 3]),
    ("week", ["W8", "W9", "W10", "W11", "W12"]),
    ("code", ["2031-8", "2031-9", "2031-10", "2031-11", "2031-12"]),
    ("code", [203011, 203012, 20311, 20312, 20313]),
    ("code", ["2031-W8", "2031-W9", "2031-W10", "2031-W11", "2031-W12"]),
    ("development_month", [22, 23, 24, 25, 26]),
    ("month", ["112030", "122030", "012031", "022031", "032031"]),
    ("month", [111998, 121998, 11999, 21999, 31999]),
    ("month", ["1130", "1230", "0131", "0231", "0331"]),
    ("quarter", ["Q32030", "Q42030", "Q12031", "Q22031", "Q32031"]),
    ("development_month", [197, 198, 199, 200, 201]),
    ("period", [2021011, 2021012, 2022001, 2022002, 2023001]),
    ("year", [20202021, 20212022, 20222023, 20232024, 20242025]),
    ("quarter", ["0921", "1221", "0322", "0622", "0922"]),
]


def create_factor(name, labels):
    return Factor(name=name, levels=tuple(sorted(labels)), expression=create_column(name))


def create_periods(column, labels, row_count=1500):
    """Each period has another claim rate, so that a wrong level changes the predictions."""
    frames = [create_policies(row_count, seed) for seed in range(len(labels))]
    return [
        frame.assign(claims=frame.claims * (index + 1), **{column: label})
        for index, (frame, label) in enumerate(zip(frames, labels, strict=True))
    ]


def load_saved_fit(document):
    return document and extract_saved_fit(msgspec.convert(document, FitResult))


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


@pytest.mark.parametrize(("name", "labels"), [*CALENDARS, ("quarter", ["Q3", "Q4", "Q1", "Q2"])])
def test_labels_give_the_order_of_any_window(name, labels):
    for start in range(len(labels) - 2):
        window = labels[start : start + 3]
        factor = create_factor(name, window)
        assert list(order_periods(factor)) == window
        for label in labels[start + 3 :]:
            assert map_later_periods(factor, [label]) == {label: factor.levels.index(window[-1])}


@pytest.mark.parametrize(("name", "cycle_length"), [("month", 12), ("week", 52), ("period", 13)])
def test_rolling_window_keeps_its_order_over_several_years(name, cycle_length):
    generator = np.random.default_rng(cycle_length)
    window, previous = [1, 2], None
    for _ in range(200):
        factor = create_factor(name, window)
        periods = order_periods(factor, previous)
        assert list(periods) == window
        previous = msgspec.structs.replace(factor, periods=periods)
        if len(window) == cycle_length or generator.random() < 0.2:
            window = window[1:] or window
        else:
            window = [*window, window[-1] % cycle_length + 1]


@pytest.mark.parametrize(
    ("name", "earlier", "label", "expected"),
    [
        ("month", [11, 12], 10, [10, 11, 12]),
        ("period", [4, 6], 5, [4, 5, 6]),
        ("code", [2030, 2031], 2029, [2029, 2030, 2031]),
    ],
)
def test_period_that_is_delivered_late_is_not_the_latest(name, earlier, label, expected):
    factor = create_factor(name, [*earlier, label])
    assert list(order_periods(factor, create_factor(name, earlier))) == expected


@pytest.mark.parametrize(("column", "labels"), [*CALENDARS[:4], CALENDARS[10]])
def test_period_without_a_claim_counts_as_the_latest(column, labels):
    frames = create_periods(column, labels)
    document = fit_claims(pd.concat(frames[:2]), f"C({column})")
    document = refit_locally(document, pd.concat(frames[:2]), frames[2])
    assert document["design"]["factors"][0]["periods"] == labels[:3]
    document = refit_locally(document, pd.concat(frames[:3]), frames[3][:5].assign(claims=0))
    assert list_merges(document) == [(labels[3], labels[2])]


def test_dates_that_end_with_the_year_keep_their_order_in_a_refit():
    labels = ["30122030", "31122030", "01012031"]
    previous = create_factor("date", labels[:2])
    assert list(order_periods(previous)) == labels[:2]
    previous = msgspec.structs.replace(previous, periods=tuple(labels[:2]))
    assert list(order_periods(create_factor("date", labels), previous)) == labels


@pytest.mark.parametrize(
    ("labels", "placeholder"),
    [
        *(([1, 2, 3, 4], code) for code in (999, 998, 99, 0, -1, -2)),
        ([12, 1, 2, 3], 0),
        (["112030", "122030", "012031", "022031"], "unknown"),
        (["Jan", "Feb", "Mar", "Apr"], "unknown"),
        (["01", "02", "03", "04"], "00"),
        ([203101, 203102, 203103, 203104], 999999),
    ],
)
def test_placeholder_is_not_the_latest_period(labels, placeholder):
    previous, factor = (create_factor("month", labels[:3] + x) for x in ([], [placeholder]))
    factor = msgspec.structs.replace(factor, periods=order_periods(factor, previous))
    assert list(factor.periods) == labels[:3]
    assert map_later_periods(factor, labels[3:]) == {labels[3]: factor.levels.index(labels[2])}


@pytest.mark.parametrize(
    "labels",
    [
        [96, 97, 98, 99],
        [9, 10, 11, 0],
        [-4, -3, -2, -1],
        ["jan", "feb", "apr", "mei"],
        [2031010, 2031011, 2031012, 2032001],
        ["0630", "0731", "0831", "0930"],
    ],
)
def test_label_that_continues_the_periods_is_the_latest(labels):
    previous, factor = create_factor("month", labels[:3]), create_factor("month", labels)
    assert list(order_periods(factor, previous)) == labels


def test_months_that_count_from_zero_end_with_the_largest():
    previous = None
    for count in range(2, 16):
        factor = create_factor("month", range(count))
        previous = msgspec.structs.replace(factor, periods=order_periods(factor, previous))
        assert previous.periods[-1] == count - 1


@pytest.mark.parametrize("label_type", [str, int])
@pytest.mark.parametrize(
    ("date_format", "frequencies"),
    [
        *((x, ["D", "W", "MS", "ME"]) for x in ("%d%m%y", "%d%m%Y", "%m%d%y", "%m%d%Y")),
        *((x, ["D", "W", "MS", "QE", "YE"]) for x in ("%y%m%d", "%Y%m%d")),
        *((x, ["W"]) for x in ("%V%G", "%V%g", "%G%V", "%g%V")),
        *((x, ["MS", "QE"]) for x in ("%m%Y", "%m%y", "%Y%m", "%y%m")),
    ],
)
def test_dates_of_digits_are_ordered_by_time(date_format, frequencies, label_type):
    generator = np.random.default_rng(0)
    for index in range(200):
        year = 2024 + generator.integers(15)
        start = pd.Timestamp(year, 12, 31) - pd.Timedelta(days=generator.integers(1, 3 + 2 * index))
        count, frequency = generator.integers(4, 30), str(generator.choice(frequencies))
        dates = pd.date_range(start, periods=count, freq=frequency)
        earlier, *labels, later = (label_type(x.strftime(date_format)) for x in dates)
        factor = create_factor("period", labels)
        assert list(order_periods(factor)) == labels
        latest = factor.levels.index(labels[-1])
        # Week 13 may be an invalid month, and 3101 after 3052 a code.
        may_refuse = date_format.startswith(("%V", "%y", "%g"))
        expected = [{later: latest}, {}] if may_refuse else [{later: latest}]
        assert map_later_periods(factor, [earlier, later]) in expected, labels


@pytest.mark.parametrize(
    ("name", "labels"),
    [("week", [51, 52, 0, 1, 2]), ("month", [10, 11, 0, 1]), ("week", [0, 1, 2, 3])],
)
def test_zero_precedes_the_first_period_of_a_year(name, labels):
    periods = order_periods(create_factor(name, labels))
    assert [x for x in periods if x] == [x for x in labels if x]
    assert periods[-1] == labels[-1]


@pytest.mark.parametrize("labels", [["301230", "311230", "010131"], ["512030", "522030", "012031"]])
def test_digits_that_begin_with_a_day_or_a_week_have_no_wrong_order(labels):
    assert list(order_periods(create_factor("period", labels))) in ([], labels)


def test_day_and_month_without_a_year_have_no_wrong_order():
    labels = ["3001", "3101", "0102"]
    assert list(order_periods(create_factor("period", labels))) in ([], labels)


@pytest.mark.parametrize(("date_format", "absent"), [("15%m%y", ()), ("%y%m15", (1, 2))])
def test_dates_with_two_plausible_orders_have_none(date_format, absent):
    months = pd.date_range("2025-07-01", periods=12, freq="MS")
    labels = [x.strftime(date_format) for x in months if x.month not in absent]
    assert order_periods(create_factor("date", labels)) == ()


def test_next_month_with_a_short_leading_year_is_later():
    factor = create_factor("date", ["261001", "261101", "261201"])
    assert map_later_periods(factor, ["260901", "270101", "999999"]) == {"270101": 2}


def test_january_with_a_short_leading_year_is_later():
    assert map_later_periods(create_factor("month", [2610, 2611, 2612]), [2701]) == {2701: 2}


@pytest.mark.parametrize(
    "labels",
    [
        ["1230", "1231", "0101"],
        ["3103", "3004", "3105"],
        [111, 112, 101],
        [1112, 1212, 113],
        [1030, 1230, 131, 231],
    ],
)
def test_four_digits_that_do_not_ascend_have_no_wrong_order(labels):
    assert list(order_periods(create_factor("period", labels))) in ([], labels)


@pytest.mark.parametrize(
    "labels",
    [[2603, 2604, 2701], [2651, 2652, 2701], [2111, 2112, 2201, 2202], [1052, 1053, 1054]],
)
def test_four_digits_that_ascend_have_a_next_period(labels):
    factor = create_factor("period", labels[:-1])
    expected = {labels[-1]: len(labels) - 2}
    assert map_later_periods(factor, [labels[0] - 1, labels[-1], 9999]) == expected


def test_saved_numeric_order_of_ambiguous_digits_does_not_score_a_smaller_label():
    factor = create_factor("date", ["3001", "3101", "0102"])
    factor = msgspec.structs.replace(factor, periods=factor.levels)
    assert map_later_periods(factor, ["0202"]) == {}


@pytest.mark.xfail(strict=True, reason="They are also the months of 2015 without September.")
def test_one_day_of_eleven_months_has_no_wrong_order():
    labels = [1500 + month for month in (10, 11, 12, *range(1, 9))]
    test_four_digits_that_do_not_ascend_have_no_wrong_order(labels)


def test_annual_dates_that_end_with_the_year_are_periods():
    factor = create_factor("date", ["31122021", "31122022", "31122023"])
    assert map_later_periods(factor, ["31122020", "31122024"]) == {"31122024": 2}


@pytest.mark.parametrize("label", ["01032031", "02012031"])
def test_single_date_does_not_decide_whether_day_or_month_is_first(label):
    assert map_later_periods(create_factor("date", ["01022031"]), [label]) == {label: 0}


def test_terms_in_months_are_no_dates():
    assert order_periods(create_factor("month", [180, 240, 360])) == (180, 240, 360)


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


def test_arrival_orders_labels_that_show_no_time():
    frames = create_periods("period", ["winter", "spring", "summer", "autumn", "frost"])
    old, pending = pd.concat(frames[:2]), frames[3][:5].assign(claims=0)
    document = fit_claims(old, "period")
    with pytest.raises(RefusalError, match="which other period is the latest"):
        refit_locally(document, old, pending)
    with pytest.raises(RefusalError, match="no level 'autumn'"):
        Fit(document).predict(pending)
    old = pd.concat(frames[:3])
    document = refit_locally(refit_locally(document, old), old, pending)
    assert list_merges(document) == [("autumn", "summer")]
    document = refit_locally(document, pd.concat([old, pending]), frames[4])
    document = refit_locally(document, pd.concat(frames))  # the claims of autumn arrive last
    assert document["design"]["factors"][0]["periods"] == ["summer", "autumn", "frost"]


@pytest.mark.parametrize("other_term", ["C(area, credibility=10)", "increasing(C(power))"])
def test_period_without_a_claim_is_merged_beside_a_penalized_term(other_term):
    frames = create_periods("month", [12, 1, 2])
    old = pd.concat(frames[:2])
    document = fit_claims(old, f"C(month) + {other_term}")
    assert list_merges(refit_locally(document, old, frames[2][:5].assign(claims=0))) == [(2, 1)]


@pytest.mark.parametrize("terms", ["C(month) + age", "C(month) * age"])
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
@pytest.mark.parametrize(("column", "labels"), [CALENDARS[0], CALENDARS[3], CALENDARS[10]])
def test_later_period_is_scored_as_the_latest(column, labels, terms, caplog):
    frames = create_periods(column, labels)
    document, later = fit_claims(pd.concat(frames[:3]), terms.format(column)), pd.concat(frames[3:])
    expected = Fit(document).predict(later.assign(**{column: labels[2]}))
    earlier_format = copy.deepcopy(document)
    for factor in earlier_format["design"]["factors"]:
        del factor["periods"]
    for item in (document, earlier_format):
        assert np.array_equal(Fit(item).predict(later), expected)
        evaluation = evaluate_locally(item, later)
        assert evaluation.expected == pytest.approx(expected.sum())
        table = next(table for table in evaluation.tables if table.name == f"C({column})")
        assert {group.label for group in table.groups} == set(labels[3:])
    assert f"3,000 rows of a later period used the latest period, {labels[2]!r}" in caplog.text


def test_holdout_of_a_later_period_is_scored_as_the_latest():
    frames = create_periods("month", [12, 1, 2])
    document = fit_locally(pd.concat(frames), "claims ~ C(month)", holdout="month == 2")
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
        ("C(month)", "month", [11, 12], 99),
        ("C(month)", "month", [12, 2], 1),
        ("month", "month", ["Nov", "Dec"], "Jna"),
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
    previous = fit_locally(old, formula, **settings)
    del previous["design"]["roles"]["column_types"]  # as release 0.3.0 saved it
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The digits have several orders.")
def test_next_day_without_a_year_is_later():
    factor = create_factor("date", ["0129", "0130", "0131"])
    assert map_later_periods(factor, ["0201"]) == {"0201": 2}
