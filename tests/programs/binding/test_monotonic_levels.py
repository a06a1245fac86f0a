"""The order of a monotonic factor's levels, and the levels that it constrains."""

import numpy as np
import pandas as pd
import pytest
from scipy.optimize import isotonic_regression

import fewround
from fewround.programs.binding.binding import bind_design
from fewround.protocol.schema import ColumnDefinition, ColumnType, encode_schema
from fewround.protocol.specification import ModelSpecification
from tests.support.rows import create_source, run_program

ROW_COUNT = 300  # of each level
RATES = [0.5, 1.5, 1.0, 3.0]  # the second and the third violate the order


def create_frame(labels, rates=RATES):
    generator = np.random.default_rng(0)
    counts = generator.poisson(np.repeat(rates, ROW_COUNT))
    return pd.DataFrame({"grade": pd.Series(labels).repeat(ROW_COUNT).to_list(), "y": counts})


def get_level_means(values):
    return np.asarray(values).reshape(-1, ROW_COUNT).mean(axis=1)


def predict_levels(frame, term, **options):
    fit = fewround.fit(frame.sample(frac=1, random_state=0), f"y ~ {term}", **options)
    return get_level_means(fit.predict(frame))


def compute_isotonic_rates(frame):
    return isotonic_regression(get_level_means(frame.y)).x


@pytest.mark.parametrize(
    "labels",
    [
        [2, 9, 10, 11],
        ["2", "9", "10", "11"],
        ["-10", "-2", "0.5", "3"],
        ["band 2", "band 9", "band 10", "band 100"],
        ["R-2", "R-9", "R-10", "R-11"],
        ["<5", "5-9", "10 to 19", "20+"],
        ["(0, 5]", "(5, 10]", "(10, 50]", "(50, 100]"],
        ["(-inf, 5]", "(5, 10]", "(10, 50]", "(50, inf]"],
        ["A", "B", "C", "D"],
        ["B", "C", "E", "G"],
        ["1. low", "2. medium", "9. high", "10. top"],
        ["a: <25", "b: 25-64", "c: 65+", "d: retired"],
        ["0.875", "1.125", "1.250", "2.000"],
        ["2030-9", "2030-10", "2031-1", "2031-2"],
        list(pd.date_range("2030-11-30", periods=4, freq="ME").date),
    ],
    ids=str,
)
@pytest.mark.parametrize("is_categorical", [False, True])
def test_evident_order_is_used(labels, is_categorical):
    frame = create_frame(labels).astype({"grade": "category"} if is_categorical else {})
    actual = predict_levels(frame, "increasing(C(grade))")
    assert actual == pytest.approx(compute_isotonic_rates(frame), rel=1e-3)


@pytest.mark.parametrize(
    "labels",
    [
        ["low", "medium", "high", "top"],
        ["AAA", "AA", "A", "B"],
        ["1", "2", "3", "many"],
        ["500", "1,500", "2,500", "3,500"],
        ["3 months", "6 months", "1 year", "2 years"],
        ["11-2030", "12-2030", "01-2031", "02-2031"],
        ["1", "01", "2", "3"],
        ["500", "1.500", "2.500", "3.500"],
        ["N", "L", "M", "V"],
        ["S: small", "M: medium", "L: large", "X: extra"],
        ["A1", "A2", "B1", "B2"],
    ],
    ids=str,
)
def test_other_text_needs_levels_or_an_ordered_categorical(labels):
    frame = create_frame(labels)
    for column in (frame.grade, frame.grade.astype("category")):
        with pytest.raises(fewround.RefusalError, match=r"no evident order.*levels=\["):
            fewround.fit(frame.assign(grade=column), "y ~ increasing(grade)")
    expected = pytest.approx(compute_isotonic_rates(frame), rel=1e-3)
    assert predict_levels(frame, f"increasing(C(grade, levels={labels}))") == expected
    ordered = frame.assign(grade=pd.Categorical(frame.grade, labels, ordered=True))
    assert predict_levels(ordered, "increasing(grade)") == expected


@pytest.mark.parametrize(
    ("options", "reference"), [("", "2"), (", Treatment(reference='11')", "11")]
)
def test_coefficients_are_listed_in_the_order_of_the_constraint(options, reference):
    labels = ["2", "9", "10", "11"]
    term = f"increasing(C(grade{options}))"
    coefficients = fewround.fit(create_frame(labels), f"y ~ {term}").result.coefficients
    expected = [f"{term}[T.{label}]" for label in labels if label != reference]
    assert [coefficient.name for coefficient in coefficients[1:]] == expected


def test_order_of_an_earlier_design_is_not_inherited():
    frame = create_frame(["2", "9", "10", "11"])
    earlier = fewround.fit(frame, "y ~ C(grade)")
    actual = predict_levels(frame, "increasing(C(grade))", design_from=earlier)
    assert actual == pytest.approx(compute_isotonic_rates(frame), rel=1e-3)


@pytest.mark.parametrize(
    ("labels", "options"),
    [
        (["A", "B", "C"], "missing='unknown'"),
        (["A", "B", "C"], "missing='unknown', levels=['unknown', 'A', 'B', 'C']"),
        (["A", "B", "C"], "missing='unknown', levels=['A', 'unknown', 'B', 'C']"),
        ([1, 2, 3], "missing=-1"),
        ([1, 2, 3], "missing=99"),
        ([1, 2, 3], "missing='unknown'"),
    ],
)
@pytest.mark.parametrize("null_rate", [0.1, 4.0])
def test_level_of_null_rows_alone_is_not_constrained(labels, options, null_rate):
    frame = create_frame([*labels, None], [*RATES[:3], null_rate])
    expected = [*compute_isotonic_rates(frame.dropna()), get_level_means(frame.y)[-1]]
    actual = predict_levels(frame, f"increasing(C(grade, {options}))")
    assert actual == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("labels", [["A", "B", "C"], [1, 2, 3]], ids=str)
@pytest.mark.parametrize("index", range(3))
def test_level_that_also_takes_null_rows_is_constrained(labels, index):
    frame = create_frame(labels, [2.0, 1.5, 1.0])
    is_null = (frame.grade == labels[index]) & (frame.index % 2 == 0)
    term = f"increasing(C(grade, missing={labels[index]!r}))"
    actual = predict_levels(frame.assign(grade=frame.grade.mask(is_null)), term)
    assert actual == pytest.approx([frame.y.mean()] * 3, rel=1e-3)


@pytest.mark.parametrize(
    ("operand", "labels"),
    [
        ("period(grade, format='%m%Y')", [112030, 122030, 12031, 22031]),
        ("period(grade, cycle=12)", [11, 12, 1, 2]),
        ("C(period(grade, cycle=12), fallback=11)", [11, 12, 1, 2]),
        ("C(period(grade, cycle=12), levels=[12, 11, 2, 1])", [12, 11, 2, 1]),
        ("period(grade, format='%b-%y')", ["Nov-30", "Dec-30", "Jan-31", "Feb-31"]),
        ("grade", ["Nov 2030", "Dec 2030", "Jan 2031", "Feb 2031"]),
        ("grade", ["30. Nov 2030", "31. Dec 2030", "1. Jan 2031", "2. Feb 2031"]),
    ],
)
def test_periods_are_constrained_in_time(operand, labels):
    frame = create_frame(labels)
    expected = compute_isotonic_rates(frame)
    assert predict_levels(frame, f"increasing({operand})") == pytest.approx(expected, rel=0.01)


def test_placeholder_is_not_constrained():
    frame = create_frame([11, 12, 1, 2, 999], [*RATES, 0.8])
    rates = predict_levels(frame, "increasing(period(grade, cycle=12, placeholders=[999]))")
    expected = [*compute_isotonic_rates(frame[:-ROW_COUNT]), frame.y[-ROW_COUNT:].mean()]
    assert rates == pytest.approx(expected, rel=0.01)


def test_cycle_without_a_beginning_needs_its_levels():
    frame = create_frame([7, 1], [1, 2])
    with pytest.raises(fewround.RefusalError, match="no evident order"):
        predict_levels(frame, "increasing(period(grade, cycle=12))")
    rates = predict_levels(frame, "increasing(C(period(grade, cycle=12), levels=[7, 1]))")
    assert rates == pytest.approx(get_level_means(frame.y), rel=0.01)


def test_label_outside_a_declared_order_does_not_cancel_it():
    frame = create_frame(["D", "C", "B", "A"])
    with pytest.raises(fewround.RefusalError, match="no evident order"):
        predict_levels(frame, "increasing(grade)", column_types={"grade": "D<C<B"})
    rates = predict_levels(frame, "increasing(grade)", column_types={"grade": "D<C<B<A"})
    assert rates == pytest.approx(compute_isotonic_rates(frame), rel=0.01)


def test_files_show_an_unstored_order_that_the_snapshot_lacks():
    """Release 0.6.0 has committed such a schema for an order of over 2,000 categories."""
    specification = ModelSpecification(formula="y ~ increasing(grade)")
    source = create_source(create_frame(["rank 4", "rank 3", "rank 2", "rank 1"]))
    assert run_program(bind_design(specification), [source])
    definition = ColumnDefinition(ColumnType("text"), has_unstored_order=True)
    source.file_schema = encode_schema({"grade": definition})
    with pytest.raises(fewround.RefusalError, match="over 2,000 categories"):
        run_program(bind_design(specification), [source])
